//! The owner of a job whose node falls silent, and the races between its two attempts and an attach.

use hopstep_protocol::debug::{
    Access, AgentMessage, Command, Debug, Guard, Halt, Hold, Pace, Reason, SessionRoute, StepId, Stray, Token,
};
use hopstep_protocol::peer::{Abort, CancelMode, Message, Transfer, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Failure, JobId, Member, Mint, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SESSION, call, the_node};
use crate::host::SimHost;

#[derive(Debug, PartialEq)]
enum Sent {
    Run(PeerId, u32),
    Abort(PeerId),
    Mark(PeerId),
}

struct Scene {
    client: Runtime<SimHost>,
    task: TaskId,
    first: PeerId,
    other: PeerId,
}

impl Scene {
    fn new(max_retries: u32) -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        let nodes = [1, 2].map(PeerId::node);
        for peer in nodes {
            client.on_member(&Member { name: peer.to_string(), peer, ..the_node() });
        }
        let task = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
        let mut launch = Launch { by: Ticket::CLIENT, call: call(task), debug: None };
        launch.call.options.max_retries = max_retries;
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        let mut scene = Self { client, task, first: nodes[0], other: nodes[1] };
        if scene.sent() != [Sent::Run(scene.first, 1)] {
            std::mem::swap(&mut scene.first, &mut scene.other);
        }
        scene
    }

    fn backed_up() -> Self {
        let mut scene = Self::new(3);
        assert_eq!(scene.quiet(true), [Sent::Run(scene.other, 2)]);
        scene
    }

    fn sent(&mut self) -> Vec<Sent> {
        self.client.settle();
        let sent = self.client.host.sent.drain(..).filter_map(|(to, message)| match message {
            Message::Run(run) => Some(Sent::Run(to, run.attempt)),
            Message::Abort { .. } => Some(Sent::Abort(to)),
            Message::Debug(it) if matches!(*it, Debug::Agent(AgentMessage::Mark { .. })) => {
                Some(Sent::Mark(to))
            }
            _ => None,
        });
        sent.collect()
    }

    fn quiet(&mut self, quiet: bool) -> Vec<Sent> {
        self.client.on_peer_quiet(self.first, quiet);
        self.sent()
    }

    fn done(&mut self, from: PeerId, attempt: u32, verdict: Verdict) -> Vec<Sent> {
        let transfer = Transfer::default();
        self.client.on_message(from, Message::Done { task: self.task, attempt, verdict, transfer });
        self.sent()
    }

    fn waits_for_a_pause(&mut self, from: PeerId, attempt: u32) -> Vec<Sent> {
        let hold = Hold::new(Pace::Normal, Pace::Paused);
        let word = AgentMessage::Hold { task: self.task, attempt, hold, lag: Default::default() };
        self.client.on_message(from, Message::Debug(Box::new(Debug::Agent(word))));
        self.sent()
    }

    fn command(&mut self, command: Command) {
        self.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
    }

    fn attach(&mut self) -> Vec<Sent> {
        let job = JobId(self.task);
        for command in [Command::Attach { job, passive: false }, Command::Confirm { job, is_wanted: true }] {
            self.command(command);
        }
        self.sent()
    }
}

fn final_verdict() -> Verdict {
    Verdict::Failed(Failure::Cancelled, String::new())
}

#[test]
fn a_task_without_retries_gets_no_backup() {
    assert_eq!(Scene::new(0).quiet(true), []);
}

#[test]
fn an_original_is_cancelled_in_the_same_way_as_its_backup() {
    let Scene { mut client, task, first, other } = Scene::backed_up();
    let mode = CancelMode { is_forced: true, keeps_children: true };
    client.on_worker(WorkerId::CLIENT, FromWorker::CancelAs(task.result(0), mode));
    let transfer = Transfer::default();
    client.on_message(other, Message::Done { task, attempt: 2, verdict: final_verdict(), transfer });
    client.settle();
    for node in [first, other] {
        let orders = client.host.sent.iter().filter(|(to, _)| *to == node).filter_map(|(_, it)| match it {
            Message::CancelMode(_, mode) => Some((Some(*mode), None)),
            Message::Abort { why, .. } => Some((None, Some(*why))),
            _ => None,
        });
        assert_eq!(Vec::from_iter(orders), [(Some(mode), None), (None, Some(Abort::Cancelled))]);
    }
}

#[test]
fn a_marked_task_gets_no_backup() {
    let mut scene = Scene::new(3);
    assert_eq!(scene.attach(), [Sent::Mark(scene.first)]);
    assert_eq!(scene.quiet(true), []);
}

#[test]
fn an_attach_withdraws_the_backup_and_marks_the_original() {
    let mut scene = Scene::backed_up();
    assert_eq!(scene.attach(), [Sent::Abort(scene.other), Sent::Mark(scene.first)]);
    assert_eq!(scene.done(scene.other, 2, final_verdict()), []);
    assert_eq!(scene.client.stats().tasks_owned, 1);
}

#[test]
fn a_step_withdraws_a_backup_that_has_not_been_sent() {
    let mut scene = Scene::new(3);
    scene.client.on_peer_quiet(scene.other, true);
    assert_eq!(scene.quiet(true), []);
    let route = SessionRoute { session: SESSION, via: NODE };
    let token = Token { route, step: StepId(1), access: Access::Everybody };
    let halt = Halt { token, reason: Reason::Into, origin: None };
    let order = AgentMessage::HaltTask { object: scene.task.result(0), halt };
    scene.client.on_message(scene.other, Message::Debug(Box::new(Debug::Agent(order))));
    scene.client.on_peer_quiet(scene.other, false);
    assert_eq!(scene.sent(), []);
    assert!(!scene.client.owner.has_backup(scene.task));
}

#[test]
fn the_first_verdict_ends_the_other_attempt() {
    let mut scene = Scene::backed_up();
    assert_eq!(scene.done(scene.other, 2, final_verdict()), [Sent::Abort(scene.first)]);
    assert_eq!(scene.client.stats().tasks_owned, 0);

    let mut scene = Scene::backed_up();
    assert_eq!(scene.done(scene.first, 1, final_verdict()), [Sent::Abort(scene.other)]);
    assert_eq!(scene.client.stats().tasks_owned, 0);
}

#[test]
fn the_first_attempt_to_meet_a_pause_ends_the_other_and_holds_the_result() {
    for (is_backup, attempt) in [(false, 1), (true, 2)] {
        let mut scene = Scene::backed_up();
        let (held, ended) = if is_backup { (scene.other, scene.first) } else { (scene.first, scene.other) };
        assert_eq!(scene.waits_for_a_pause(held, attempt), [Sent::Abort(ended)]);
        assert_eq!(scene.quiet(false), []);
        assert_eq!(hopstep_agent::is_result_held(&scene.client, scene.task.result(0)), Some(true));
    }
}

#[test]
fn a_withdrawn_backup_keeps_its_number() {
    let mut scene = Scene::backed_up();
    assert_eq!(scene.quiet(false), [Sent::Abort(scene.other)]);
    assert!(matches!(scene.done(scene.first, 1, Verdict::Bystander)[..], [Sent::Run(_, 3)]));
}

#[test]
fn the_loss_of_the_silent_node_starts_no_third_attempt() {
    let mut scene = Scene::backed_up();
    scene.client.on_peer_lost(scene.first);
    assert_eq!(scene.sent(), []);
}

#[test]
fn a_retry_that_waited_for_room_asks_the_session_that_has_attached_since() {
    let mut scene = Scene::new(3);
    scene.client.on_peer_quiet(scene.other, true);
    assert_eq!(scene.quiet(true), []);
    scene.client.on_peer_lost(scene.first);
    assert_eq!(scene.sent(), []);
    assert_eq!(scene.attach(), []);
    assert_eq!(scene.quiet(false), []);
    let clearance = Debug::Command(super::clear(scene.task, None, false));
    scene.client.on_message(SESSION, Message::Debug(Box::new(clearance)));
    assert_eq!(scene.sent(), [Sent::Run(scene.first, 2)]);
}

#[test]
fn a_node_that_once_failed_to_start_a_worker_is_asked_again_before_a_lost_one_is_waited_for() {
    let mut scene = Scene::new(3);
    let (first, other) = (scene.first, scene.other);
    assert_eq!(scene.done(first, 1, Verdict::Declined(Failure::Crashed)), [Sent::Run(other, 1)]);
    scene.client.on_member(&Member { name: other.to_string(), peer: other, up: false, ..the_node() });
    assert_eq!(scene.sent(), [Sent::Run(first, 2)]);
    assert_eq!(scene.done(first, 2, Verdict::Declined(Failure::Crashed)), []);
}

#[test]
fn an_attach_names_a_backup_that_was_withdrawn_before_it() {
    let mut scene = Scene::backed_up();
    assert_eq!(scene.quiet(false), [Sent::Abort(scene.other)]);
    scene.command(Command::Attach { job: JobId(scene.task), passive: true });
    let marker = scene.client.owner[&scene.task].debug.marker().expect("the task is marked");
    assert_eq!(
        marker.fingerprint.strays,
        [Stray { owner: CLIENT, node: scene.other, task: scene.task, attempt: 2 }]
    );
}

#[test]
fn a_marked_retry_names_the_attempt_that_was_cut_off() {
    let mut scene = Scene::new(3);
    scene.attach();
    scene.client.on_peer_lost(scene.first);
    let marker = scene.client.owner[&scene.task].debug.marker().expect("the task is marked");
    assert_eq!(
        marker.fingerprint.strays,
        [Stray { owner: CLIENT, node: scene.first, task: scene.task, attempt: 1 }]
    );
}

#[test]
fn a_client_sends_its_guards_ahead_of_a_retry() {
    let mut scene = Scene::new(3);
    let (origin, leaves, started, tasks) = Default::default();
    let guards = vec![Guard {
        job: JobId::saved(b"old"),
        account: JobId::saved(b"old"),
        origin,
        leaves,
        started,
        tasks,
        standstill: Default::default(),
    }];
    scene.command(Command::Guard { id: 0, guards });
    scene.client.on_member(&Member {
        name: scene.first.to_string(),
        peer: scene.first,
        up: false,
        ..the_node()
    });
    scene.client.settle();
    let mut sent = scene.client.host.sent.iter().filter(|(to, _)| *to == scene.other).map(|(_, it)| it);
    let is_guards = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Guards { .. }));
    assert!(matches!(sent.next(), Some(Message::Debug(it)) if is_guards(it)));
    assert!(matches!(sent.next(), Some(Message::Run(_))));
}
