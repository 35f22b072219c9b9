//! A client that waits, in marked work, for the first of two tasks on a node.

use std::num::Saturating;
use std::time::Duration;

use hopstep_protocol::debug::{
    Access, AgentMessage, AttemptAt, Command, Debug, Elapsed, FromTracer, Hold, LaunchDebug, Pace,
    SessionRoute, StepId, Time, ToTracer, Token,
};
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{Failure, Member, Mint, Outcome, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

const ROUTE: SessionRoute = SessionRoute { session: SESSION, via: NODE };
const STEP: Token = Token { route: ROUTE, step: StepId(1), access: Access::Everybody };
const SLOW: usize = 0;
const QUICK: usize = 1;

struct Scene {
    client: Runtime<SimHost>,
    tasks: [TaskId; 2],
    node: PeerId,
    attempt: u32,
    now: Duration,
}

fn time(duration: Duration) -> Time {
    Saturating(duration.as_nanos() as i64)
}

impl Scene {
    fn new() -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&Member { slots: 2, ..the_node() });
        client.on_worker(WorkerId::CLIENT, FromWorker::Debug(Box::new(FromTracer::Enlist(ROUTE))));
        let (by, mut mint) = (Ticket::CLIENT, Mint::new(CLIENT, WorkerId::CLIENT));
        let tasks = [mint.task(1), mint.task(1)];
        for task in tasks {
            let debug = Some(Box::new(LaunchDebug { marking: Some(ROUTE), ..Default::default() }));
            client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call: call(task), debug }));
        }
        let objects = tasks.iter().map(|task| task.result(0)).collect();
        let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: true };
        client.on_worker(WorkerId::CLIENT, FromWorker::Wait { waiting, count: 1 });
        client.settle();
        Self { client, tasks, node: NODE, attempt: 1, now: Duration::ZERO }
    }

    fn at(&mut self, seconds: u32) -> &mut Self {
        self.now = SECOND * seconds;
        self.client.set_time(self.now);
        self.client.settle();
        self
    }

    fn hear(&mut self, message: Message) {
        self.client.on_message(self.node, message);
        self.client.settle();
    }

    fn hear_agent(&mut self, message: AgentMessage) {
        self.hear(Message::Debug(Box::new(Debug::Agent(message))));
    }

    fn goes(&mut self, racer: usize, pace: Pace, lag: Duration) {
        let (task, hold) = (self.tasks[racer], Hold::new(pace, pace));
        let lag = Elapsed { lag: time(lag), ..Elapsed::default() };
        self.hear_agent(AgentMessage::Hold { task, attempt: self.attempt, hold, lag });
    }

    fn returns(&mut self, racer: usize) {
        let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(Vec::new(), false))].into());
        self.hear(Message::Done {
            task: self.tasks[racer],
            attempt: self.attempt,
            verdict,
            transfer: Default::default(),
        });
    }

    /// The quick task is paused from the start, and the slow one is done after two seconds.
    fn stuck() -> Self {
        let mut scene = Self::new();
        scene.goes(QUICK, Pace::Paused, Duration::ZERO);
        scene.at(2).returns(SLOW);
        scene
    }

    fn lose_the_node(&mut self) {
        (self.node, self.attempt) = (PeerId::node(2), 2);
        self.client.on_member(&Member { name: "other".into(), peer: self.node, slots: 2, ..the_node() });
        self.client.on_member(&Member { up: false, ..the_node() });
        self.client.settle();
    }

    fn retry_elsewhere(&mut self, is_held: bool) {
        self.lose_the_node();
        for task in self.tasks {
            for command in [Command::Retry(task, 1), super::clear(task, None, is_held)] {
                self.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
                self.client.settle();
            }
        }
        self.client.settle();
    }

    /// Both racers adopt attempts on another node.
    fn adopt_elsewhere(&mut self) {
        self.lose_the_node();
        let at = Some(AttemptAt { peer: self.node, ticket: Ticket(7) });
        for task in self.tasks {
            for command in [Command::Retry(task, 1), super::clear(task, at, true)] {
                self.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
                self.client.settle();
            }
        }
    }

    fn has_run_for(&mut self, racer: usize, age: Duration) {
        let by = Elapsed { age: time(age), ..Elapsed::default() };
        self.hear_agent(AgentMessage::HeadStart { task: self.tasks[racer], by });
    }

    /// What the client's event loop was last told.
    fn lag(&self) -> Option<Time> {
        self.client.host.told.iter().rev().find_map(|(_, message)| match message {
            ToWorker::Debug(order) => match **order {
                ToTracer::Clock { lag_nanos, .. } => Some(Saturating(lag_nanos)),
                _ => None,
            },
            _ => None,
        })
    }

    fn winner(&self) -> Option<usize> {
        self.client.host.told.iter().find_map(|(_, message)| match message {
            ToWorker::Reply { reply: Reply::Ready(ready), .. } => Some(ready[0] as usize),
            _ => None,
        })
    }
}

#[test]
fn late_word_of_the_end_of_set_up_is_no_head_start() {
    let mut scene = Scene::new();
    scene.goes(SLOW, Pace::Stopped, Duration::ZERO);
    scene.at(1).goes(QUICK, Pace::Paused, Duration::ZERO);
    scene.at(2).goes(SLOW, Pace::Normal, SECOND / 50);
    scene.returns(SLOW);
    assert_eq!(scene.winner(), None);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 8);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn a_death_during_set_up_is_no_head_start() {
    let mut scene = Scene::new();
    scene.goes(SLOW, Pace::Stopped, Duration::ZERO);
    scene.at(3).retry_elsewhere(false);
    scene.goes(SLOW, Pace::Normal, Duration::ZERO);
    scene.goes(QUICK, Pace::Paused, Duration::ZERO);
    scene.at(5).returns(SLOW);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 6);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn late_word_of_a_pause_is_not_charged_to_the_paused_task() {
    let mut scene = Scene::new();
    scene.at(2).goes(QUICK, Pace::Paused, Duration::ZERO);
    scene.at(3).returns(SLOW);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 9);
    scene.at(11).returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn late_word_that_a_pause_goes_on_is_not_charged_to_the_paused_task() {
    let mut scene = Scene::stuck();
    scene.at(6).goes(QUICK, Pace::Paused, SECOND * 3);
    assert_eq!(scene.winner(), None);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 9);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn a_hold_that_the_executor_never_spoke_of_is_no_head_start() {
    let mut scene = Scene::new();
    scene.retry_elsewhere(true);
    scene.goes(QUICK, Pace::Paused, Duration::ZERO);
    scene.at(2).returns(SLOW);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 8);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn a_retry_is_credited_with_no_more_work_than_was_lost() {
    let mut scene = Scene::new();
    scene.goes(SLOW, Pace::Paused, Duration::ZERO);
    scene.retry_elsewhere(true);
    scene.goes(QUICK, Pace::Paused, Duration::ZERO);
    let (task, hold) = (scene.tasks[SLOW], Hold::new(Pace::Paused, Pace::Normal));
    let lag = Elapsed { age: time(2 * SECOND), ..Elapsed::default() };
    scene.at(2).hear_agent(AgentMessage::Hold { task, attempt: 2, hold, lag });
    scene.returns(SLOW);
    scene.at(9).goes(QUICK, Pace::Normal, SECOND * 8);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn the_wait_for_an_ended_sessions_last_word_is_not_charged_to_a_retry() {
    let mut scene = Scene::new();
    scene.goes(QUICK, Pace::Paused, Duration::ZERO);
    scene.at(1).returns(SLOW);
    scene.lose_the_node();
    scene.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(Command::End))));
    scene.client.settle();
    scene.at(3).returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn a_follow_decides_no_race() {
    let mut scene = Scene::stuck();
    let objects = vec![scene.tasks[SLOW].result(0)];
    scene.hear_agent(AgentMessage::Arm {
        objects: objects.clone(),
        token: STEP,
        origin: NODE,
        has_value: false,
    });
    let poll = Command::PollStep { step: STEP.step, followed: objects };
    scene.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(poll))));
    assert_eq!(scene.at(14).winner(), None);
}

#[test]
fn a_get_whose_value_came_too_late_does_not_sit_out_its_timeout() {
    let mut scene = Scene::stuck();
    scene.at(20).goes(QUICK, Pace::Normal, SECOND * 19);
    scene.returns(QUICK);
    let (by, objects, timeout) = (Ticket::CLIENT, vec![scene.tasks[SLOW].result(0)], Some(SECOND / 2));
    let waiting = Waiting { by, request: 2, objects, timeout, aside: false, marking: true };
    scene.client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
    let last = scene.client.host.told.last();
    assert!(matches!(last, Some((_, ToWorker::Reply { reply: Reply::TimedOut, .. }))), "{last:?}");
}

#[test]
fn late_word_of_an_adoption_is_no_head_start() {
    let mut scene = Scene::new();
    scene.adopt_elsewhere();
    scene.has_run_for(QUICK, SECOND);
    scene.at(3).has_run_for(SLOW, 2 * SECOND);
    scene.goes(SLOW, Pace::Normal, 3 * SECOND);
    scene.returns(SLOW);
    scene.returns(QUICK);
    assert_eq!(scene.winner(), Some(QUICK));
}

#[test]
fn a_clock_that_an_adoption_has_put_ahead_gains_no_more_from_a_failure() {
    let mut scene = Scene::new();
    scene.adopt_elsewhere();
    scene.has_run_for(QUICK, 10 * SECOND);
    scene.has_run_for(SLOW, 11 * SECOND);
    scene.returns(QUICK);
    assert_eq!(scene.lag(), Some(-time(10 * SECOND)));

    let (task, verdict) = (scene.tasks[SLOW], Verdict::Failed(Failure::Refused, String::new()));
    let objects = vec![task.result(0)];
    let waiting =
        Waiting { by: Ticket::CLIENT, request: 2, objects, timeout: None, aside: false, marking: true };
    scene.client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
    scene.hear(Message::Done { task, attempt: 2, verdict, transfer: Default::default() });
    assert_eq!(scene.lag(), Some(-time(11 * SECOND)));
}
