//! A node that runs paused tasks.

use std::time::Duration;

use hopstep_protocol::debug::{
    Adoption, AgentMessage, Command, Config, Debug, FromTracer, LaunchCommand, LaunchNotice, Marker, Motion,
    Notice, Pace, Paused, Progress, Reason, SessionRoute, StepError, StepId, StopId, Stray, ToTracer, Token,
};
use hopstep_protocol::peer::{Abort, Leeway, Loan, Message, Provenance, Run, Verdict};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{
    Blob, Call, Demand, JobId, Lapse, Member, Mint, PeerId, Spec, TaskId, Ticket, WorkerId,
};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, CODE, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

pub struct Scene {
    pub node: Runtime<SimHost>,
    pub owner: PeerId,
    tasks: Mint,
}

impl Scene {
    pub fn new() -> Self {
        Self::new_as(&the_node())
    }

    pub fn new_as(member: &Member) -> Self {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
        let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        node.on_member(member);
        node.on_message(CLIENT, Message::Blob(code));
        Self { node, owner: CLIENT, tasks: Mint::new(CLIENT, WorkerId::CLIENT) }
    }

    fn send_a_marked_task(&mut self) {
        self.send_with(Marker::new(SessionRoute { session: SESSION, via: NODE }));
    }

    /// Gives the version of the attempt's key, unless it is over.
    fn watch(&mut self, ticket: Ticket) -> Option<u64> {
        self.command(Command::Launch(Box::new(LaunchCommand::Watch { ticket, was_lost: true })));
        let Some(Notice::Launch(notice)) = self.notices().last() else { panic!("the watch is answered") };
        if let LaunchNotice::OrphanKey { version, .. } = **notice { Some(version) } else { None }
    }

    fn adopt(&mut self, ticket: Ticket, version: u64) {
        let (task, (renames, loans, step)) = (self.tasks.task(1), Default::default());
        let adopt = AgentMessage::Adopt(Box::new(Adoption {
            ticket,
            version,
            task,
            attempt: 1,
            renames,
            loans,
            step,
            passive: false,
        }));
        self.node.on_message(self.owner, Message::Debug(Box::new(Debug::Agent(adopt))));
    }

    pub fn send_with(&mut self, marker: Marker) {
        let task = self.tasks.task(1);
        self.send_task(task, Some(marker));
    }

    fn send_task(&mut self, task: TaskId, marker: Option<Marker>) {
        let spec =
            Spec { call: call(task), job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }
                .into();
        let marker = marker.map(Box::new);
        let run = Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: Vec::new(),
            loans: Vec::new(),
            marker,
        };
        self.node.on_message(self.owner, Message::Run(run));
    }

    /// Starts a marked task, which pauses at once.
    pub fn pause_a_task(&mut self) -> (WorkerId, StopId) {
        self.send_a_marked_task();
        self.pause_what_was_sent()
    }

    pub fn pause_what_was_sent(&mut self) -> (WorkerId, StopId) {
        self.command(Command::Configure(Config { version: 1, ..Config::default() }));
        let (worker, ticket) = self.offered();
        self.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        let stop = StopId { ticket, serial: 1 };
        let paused = Paused {
            stop,
            reason: Reason::Hardcoded,
            step: None,
            frames: Vec::new(),
            args: String::new(),
            call: None,
        };
        self.tracer_says(worker, FromTracer::Paused(paused));
        self.node.host.told.clear();
        (worker, stop)
    }

    pub fn offered(&self) -> (WorkerId, Ticket) {
        let offered = self.node.host.told.iter().find_map(|(worker, message)| match message {
            ToWorker::Run(offer) => Some((*worker, offer.ticket)),
            _ => None,
        });
        offered.expect("a task is offered")
    }

    pub fn worker_says(&mut self, worker: WorkerId, message: FromWorker) {
        self.node.on_worker(worker, message);
        self.node.settle();
    }

    pub fn returns(&mut self, worker: WorkerId, ticket: Ticket) {
        let ending = Ending::Returned([Value::plain(0).pickle(Vec::new(), false)].into_iter().collect());
        self.worker_says(worker, FromWorker::Finished { ticket, ending, spent: Default::default() });
    }

    pub fn pass(&mut self, until: Duration) {
        self.node.set_time(until);
        self.node.host.now = until;
        self.node.settle();
    }

    pub fn command(&mut self, command: Command) {
        self.node.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
        self.node.settle();
    }

    pub fn tracer_says(&mut self, worker: WorkerId, message: FromTracer) {
        self.worker_says(worker, FromWorker::Debug(Box::new(message)));
    }

    pub fn debug_messages(&self) -> impl Iterator<Item = &Debug> {
        let sent = self.node.host.sent.iter();
        sent.filter_map(
            |(_, message)| if let Message::Debug(debug) = message { Some(&**debug) } else { None },
        )
    }

    pub fn notices(&self) -> impl Iterator<Item = &Notice> {
        self.debug_messages()
            .filter_map(|it| if let Debug::Notice(notice) = it { Some(notice) } else { None })
    }

    /// The session tells a node with no lease that its threads may move.
    fn vouch(&mut self) {
        let asked =
            self.notices().find_map(|it| if let Notice::Unsure(nonce) = it { Some(*nonce) } else { None });
        self.command(Command::Sure(asked.expect("the node has asked")));
    }

    fn offers_a_task_by(&mut self, second: u64) -> bool {
        self.node.set_time(Duration::from_secs(second));
        self.node.settle();
        self.orders().iter().any(|order| matches!(order, ToWorker::Run(_)))
    }

    /// The orders that workers have had since the last look.
    fn orders(&mut self) -> Vec<ToWorker> {
        self.node.host.told.drain(..).map(|(_, message)| message).collect()
    }
}

#[test]
fn a_replaced_attempt_is_woken_by_nothing_until_its_node_has_a_lease() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    scene.node.host.has_lease = false;
    scene.command(Command::Move { stop, motion: Motion::Continue, step: StepId(1), by: None });
    scene.command(Command::Discard(stop.ticket));
    scene.vouch();
    scene.command(Command::End);
    let orders = scene.orders();
    assert!(orders.is_empty(), "{orders:?}");

    scene.node.host.has_lease = true;
    scene.pass(SECOND);
    let orders = scene.orders();
    assert!(matches!(orders[0], ToWorker::Interrupt(ticket) if ticket == stop.ticket), "{orders:?}");
}

#[test]
fn a_move_that_is_overdue_or_too_far_ahead_waits_for_its_renewal() {
    for by in [SECOND, 9 * SECOND] {
        let (mut scene, step) = (Scene::new(), StepId(1));
        let (_, stop) = scene.pause_a_task();
        // The turn began before the freeze.
        scene.node.host.now = 2 * SECOND;
        scene.command(Command::Move { stop, motion: Motion::Next, step, by: Some(by) });
        assert!(scene.orders().is_empty());
        assert!(scene.notices().any(|notice| matches!(notice, Notice::Overdue(_))));
        scene.command(Command::Renew { step, by: 3 * SECOND });
        assert!(
            matches!(&scene.orders()[..], [ToWorker::Debug(it)] if matches!(**it, ToTracer::Move { .. }))
        );
    }
}

#[test]
fn a_session_is_told_the_time_each_minute_while_it_holds_a_thread() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    [1, 61, 121].into_iter().for_each(|second| scene.pass(second * SECOND));
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.pass(200 * SECOND);
    let told =
        scene.notices().filter_map(|it| if let Notice::Clock(at) = it { Some(at.as_secs()) } else { None });
    assert_eq!(told.collect::<Vec<_>>(), [0, 61, 121]);
}

#[test]
fn an_overdue_move_is_answered_though_its_thread_has_left_by_the_renewal() {
    let (mut scene, step) = (Scene::new(), StepId(1));
    let (worker, stop) = scene.pause_a_task();
    scene.command(Command::Move { stop, motion: Motion::Next, step, by: Some(Duration::ZERO) });
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.returns(worker, stop.ticket);
    scene.command(Command::Renew { step, by: SECOND });
    assert!(scene.notices().any(|notice| matches!(notice, Notice::Progress(_, Progress::Failed(..)))));
}

#[test]
fn a_follow_whose_tracer_speaks_after_it_was_disarmed_does_not_move_the_thread() {
    let (mut scene, step) = (Scene::new(), StepId(1));
    let (worker, stop) = scene.pause_a_task();
    scene.command(Command::Move { stop, motion: Motion::Follow(None), step, by: Some(SECOND) });
    scene.command(Command::Disarm(step));
    scene.tracer_says(worker, FromTracer::Follow { ticket: stop.ticket, step, object: None });
    scene.orders();
    let token = Token::new(SessionRoute { session: SESSION, via: NODE }, step);
    let armed = Debug::Agent(AgentMessage::Armed { token, refusal: None });
    scene.node.on_message(CLIENT, Message::Debug(Box::new(armed)));
    let is_refusal = |order: &ToTracer| matches!(order, ToTracer::Armed { success: false, .. });
    assert!(matches!(&scene.orders()[..], [ToWorker::Debug(order)] if is_refusal(order)));
}

#[test]
fn a_follow_that_is_armed_after_its_move_has_run_out_leaves_the_thread_paused() {
    let (mut scene, step) = (Scene::new(), StepId(1));
    let (worker, stop) = scene.pause_a_task();
    scene.command(Command::Move { stop, motion: Motion::Follow(None), step, by: Some(SECOND) });
    scene.tracer_says(worker, FromTracer::Follow { ticket: stop.ticket, step, object: None });
    scene.pass(4 * SECOND);
    scene.orders();
    let token = Token::new(SessionRoute { session: SESSION, via: NODE }, step);
    let armed = Debug::Agent(AgentMessage::Armed { token, refusal: None });
    scene.node.on_message(CLIENT, Message::Debug(Box::new(armed)));
    scene.command(Command::Disarm(step));
    scene.pass(5 * SECOND);
    assert!(matches!(&scene.orders()[..], [ToWorker::Debug(it)] if matches!(**it, ToTracer::Disarm(_))));
}

#[test]
fn a_node_that_got_no_word_asks_again() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    scene.node.host.has_lease = false;
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
    scene.node.host.sent.clear();
    scene.pass(SECOND);
    scene.vouch();
    let is_a_move = |it: &_| matches!(it, ToWorker::Debug(it) if matches!(**it, ToTracer::Move { .. }));
    assert!(scene.orders().iter().any(is_a_move));
}

#[test]
fn a_replaced_attempt_does_not_hold_up_its_neighbour() {
    let mut scene = Scene::new();
    let ((_, replaced), (_, neighbour)) = (scene.pause_a_task(), scene.pause_a_task());
    scene.node.host.has_lease = false;
    scene.command(Command::Discard(replaced.ticket));
    scene.command(Command::Move { stop: neighbour, motion: Motion::Next, step: StepId(1), by: None });
    scene.vouch();
    let orders = scene.orders();
    let moves_neighbour =
        |order: &ToTracer| matches!(order, ToTracer::Move { stop, .. } if *stop == neighbour);
    assert!(matches!(&orders[..], [ToWorker::Debug(order)] if moves_neighbour(order)), "{orders:?}");
}

#[test]
fn a_step_fails_if_its_task_ends_and_its_worker_exits_before_the_tracer_has_it() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
    scene.command(Command::Disarm(StepId(1)));
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(2), by: None });
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.returns(worker, stop.ticket);
    scene.node.on_worker_exit(worker, "killed");
    scene.node.settle();
    assert!(
        scene.notices().any(|notice| matches!(notice, Notice::Progress(StepId(2), Progress::Failed(..))))
    );
}

#[test]
fn only_a_node_is_believed_that_a_session_has_ended() {
    for (sender, is_believed) in [(CLIENT, false), (PeerId::node(2), true)] {
        let mut scene = Scene::new();
        scene.send_a_marked_task();
        scene.node.on_message(sender, Message::Debug(Box::new(Debug::Agent(AgentMessage::Ended(SESSION)))));
        assert_eq!(scene.offers_a_task_by(1), is_believed);
        scene.command(Command::Rest);
        assert_eq!(scene.notices().any(|it| matches!(it, Notice::Expired)), is_believed);
    }
}

/// What the node asks of the voters after this many seconds of silence, with a task that waits for the config.
fn demand_after(seconds: u32, has_lease: bool) -> Demand {
    let mut scene = Scene::new();
    scene.node.host.has_lease = has_lease;
    scene.send_a_marked_task();
    scene.node.on_peer_quiet(SESSION, true);
    (0..=seconds).for_each(|second| scene.pass(second * SECOND));
    assert!(!scene.orders().iter().any(|order| matches!(order, ToWorker::Run(_))));
    scene.node.host.silences[0].demand
}

#[test]
fn a_node_only_reports_a_silent_session_and_demands_nothing_while_it_has_no_lease() {
    assert_eq!([1, 10, 60].map(|it| demand_after(it, true)), [Demand::Wait, Demand::Release, Demand::End]);
    assert_eq!(demand_after(600, false), Demand::Wait);
}

#[test]
fn a_release_resumes_a_pause_unless_the_session_has_been_heard_since() {
    for is_back in [false, true] {
        let mut scene = Scene::new();
        scene.pause_a_task();
        scene.node.on_peer_quiet(SESSION, true);
        scene.node.on_peer_quiet(SESSION, !is_back);
        scene.node.on_lapse(Lapse::Released { session: SESSION, peer: NODE });
        let is_a_move = |it: &_| matches!(it, ToWorker::Debug(it) if matches!(**it, ToTracer::Move { .. }));
        assert_eq!(scene.orders().iter().any(is_a_move), !is_back);
        assert_eq!(scene.notices().any(|it| matches!(it, Notice::Resumed(_))), !is_back);
    }
}

#[test]
fn a_silent_session_with_no_work_is_forgotten_and_not_reported() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.returns(worker, stop.ticket);
    scene.node.on_peer_quiet(SESSION, true);
    scene.pass(SECOND);
    assert!(scene.node.host.silences.is_empty() && scene.node.host.held_open.is_empty());
    scene.pause_a_task();
    assert!(scene.node.host.held_open.contains(&SESSION));
}

#[test]
fn a_task_that_fell_behind_in_a_wait_that_timed_out_gets_its_result_in_the_next() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    let (by, child) = (stop.ticket, Mint::new(NODE, worker).task(1));
    let get = |request| {
        let (objects, timeout) = (vec![child.result(0)], Some(SECOND));
        FromWorker::Get(Waiting { by, request, objects, timeout, aside: false, marking: false })
    };
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call: call(child), debug: None }));
    scene.worker_says(worker, get(1));
    let (childs_worker, childs_ticket) = scene.offered();
    scene.worker_says(childs_worker, FromWorker::Started(childs_ticket));
    scene.tracer_says(worker, FromTracer::Pace { ticket: by, pace: Pace::Stopped });
    scene.pass(SECOND);
    scene.tracer_says(worker, FromTracer::Pace { ticket: by, pace: Pace::Normal });

    scene.worker_says(worker, get(2));
    scene.pass(SECOND * 3 / 2);
    scene.returns(childs_worker, childs_ticket);
    let orders = scene.orders();
    let is_answer =
        |order: &ToWorker| matches!(order, ToWorker::Reply { request: 2, reply: Reply::Got(_), .. });
    assert!(orders.iter().any(is_answer), "{orders:?}");
}

#[test]
fn two_words_on_one_stop_reach_the_session_in_order() {
    let mut scene = Scene::new();
    scene.owner = PeerId::node(2);
    let (worker, stop) = scene.pause_a_task();
    let (frames, args) = Default::default();
    let again = Paused { stop, reason: Reason::Pause, step: Some(StepId(1)), frames, args, call: None };
    scene.tracer_says(worker, FromTracer::Paused(again));
    let probe = scene.debug_messages().filter_map(|message| match message {
        Debug::Agent(AgentMessage::Probe { id, .. }) => Some(*id),
        _ => None,
    });
    let answer = Debug::Agent(AgentMessage::Probed(probe.last().expect("each word has a probe")));
    scene.node.on_message(scene.owner, Message::Debug(Box::new(answer)));
    let steps = scene.notices().filter_map(|it| {
        if let Notice::Paused(it) = it { Some((it.paused.step, it.has_more)) } else { None }
    });
    assert_eq!(steps.collect::<Vec<_>>(), [(None, true), (Some(StepId(1)), false)]);
}

#[test]
fn a_step_that_failed_while_its_node_was_frozen_leaves_its_task_paused() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    scene.node.host.has_lease = false;
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
    scene.command(Command::Disarm(StepId(1)));
    scene.vouch();
    let orders = scene.orders();
    assert!(
        matches!(&orders[..], [ToWorker::Debug(order)] if matches!(**order, ToTracer::Disarm(_))),
        "{orders:?}"
    );
}

#[test]
fn a_child_that_loses_a_ref_twice_has_its_parent_retried() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    scene.command(Command::End);
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let (by, other, mut mint) = (stop.ticket, PeerId::node(2), Mint::new(NODE, worker));
    scene.node.on_member(&Member { name: "other".into(), peer: other, ..the_node() });
    let (object, task) = (mint.object(), mint.task(1));
    scene.worker_says(worker, FromWorker::Put { by, object, value: Default::default() });
    let mut call = Call { args: Value::plain(0).pickle(vec![object], false), ..call(task) };
    call.options.node = Some("other".into());
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    let objects = vec![task.result(0)];
    let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
    scene.worker_says(worker, FromWorker::Get(waiting));
    for attempt in [1, 2] {
        let done = Message::Done { task, attempt, verdict: Verdict::LostRef, transfer: Default::default() };
        scene.node.on_message(other, done);
        scene.node.settle();
    }
    let last = scene.node.host.sent.iter().rfind(|(_, message)| matches!(message, Message::Done { .. }));
    assert!(matches!(last, Some((_, Message::Done { verdict: Verdict::LostRef, .. }))), "{last:?}");
}

#[test]
fn a_step_into_the_read_of_a_lost_ref_waits_a_minute_for_an_adoption_and_no_longer() {
    let mut scene = Scene::new();
    let (lender, task) = (PeerId::node(2), scene.tasks.task(1));
    let object = Mint::new(lender, WorkerId(1)).object();
    let member = Member { name: "lender".into(), peer: lender, ..the_node() };
    scene.node.on_member(&member);
    let call = Call { args: Value::plain(0).pickle(vec![object], false), ..call(task) };
    let (spec, marker) = (
        Spec { call, job: JobId(task), depth: 1, callers: 0, lineage: Default::default() },
        Marker::new(SessionRoute { session: SESSION, via: NODE }),
    );
    let (loans, marker) =
        (vec![Loan { object, owner: lender, provenance: Provenance::Original }], Some(Box::new(marker)));
    scene.node.on_message(
        lender,
        Message::Run(Run {
            spec: spec.into(),
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: Vec::new(),
            loans,
            marker,
        }),
    );
    let (worker, stop) = scene.pause_what_was_sent();
    scene.node.on_member(&Member { up: false, ..member });

    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let waiting = Waiting {
        by: stop.ticket,
        request: 1,
        objects: vec![object],
        timeout: None,
        aside: false,
        marking: false,
    };
    scene.worker_says(worker, FromWorker::Get(waiting));
    let is_ended_at = |second: &u32| {
        scene.pass(*second * SECOND);
        scene.orders().iter().any(|order| matches!(order, ToWorker::Interrupt(_)))
    };
    assert_eq!((1..200).find(is_ended_at), Some(60));
}

#[test]
fn an_adopter_gets_the_result_of_a_task_that_its_old_owner_had_cancelled() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    let task = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
    scene.node.on_message(CLIENT, Message::Abort { task, why: Abort::Cancelled });
    scene.owner = PeerId::node(2);
    let version = scene.watch(stop.ticket).expect("it is paused");
    scene.adopt(stop.ticket, version);
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.returns(worker, stop.ticket);
    let verdicts = scene.node.host.sent.iter().filter_map(|(to, message)| match message {
        Message::Done { verdict, .. } => Some((*to, matches!(verdict, Verdict::Returned(_)))),
        _ => None,
    });
    assert_eq!(verdicts.collect::<Vec<_>>(), [(CLIENT, false), (scene.owner, true)]);
}

#[test]
fn a_follow_of_a_cancelled_orphan_blames_no_machine() {
    let (mut scene, step) = (Scene::new(), StepId(1));
    let (worker, stop) = scene.pause_a_task();
    let task = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
    scene.node.on_message(CLIENT, Message::Abort { task, why: Abort::Cancelled });
    scene.node.on_peer_lost(CLIENT);
    scene.command(Command::Move { stop, motion: Motion::Follow(None), step, by: Some(SECOND) });
    scene.tracer_says(worker, FromTracer::Follow { ticket: stop.ticket, step, object: None });
    let errors = scene.notices().filter_map(|it| match it {
        Notice::Progress(_, Progress::Failed(error, _)) => Some(error),
        _ => None,
    });
    assert!(matches!(errors.collect::<Vec<_>>()[..], [StepError::TaskFinished]));
}

#[test]
fn only_an_orphans_latest_key_can_be_adopted_and_only_once() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    let [old, new] = [(); 2].map(|()| scene.watch(stop.ticket).expect("it is paused"));
    for (version, bounces) in [(old, 1), (new, 1), (new, 2)] {
        scene.adopt(stop.ticket, version);
        let is_bounce = |it: &Message| matches!(it, Message::Done { verdict: Verdict::Bounced(None), .. });
        assert_eq!(scene.node.host.sent.iter().filter(|(_, message)| is_bounce(message)).count(), bounces);
    }
}

#[test]
fn a_maker_that_now_only_borrows_a_ref_does_not_keep_its_later_owner_waiting() {
    let mut scene = Scene::new();
    let (object, later_owner) = (Mint::new(NODE, WorkerId(9)).object(), PeerId::node(2));
    let task = scene.tasks.task(1);
    let (spec, loans) = (
        Spec { call: call(task), job: JobId(task), depth: 0, callers: 0, lineage: Default::default() },
        vec![Loan { object, owner: later_owner, provenance: Provenance::Original }],
    );
    let run = Run {
        spec: spec.into(),
        attempt: 1,
        sharing: Default::default(),
        leeway: Leeway::PassOn,
        haste: Default::default(),
        deps: Vec::new(),
        loans,
        marker: None,
    };
    scene.node.on_message(later_owner, Message::Run(run));
    scene.node.on_message(later_owner, Message::Inherit(object));
    let sent = &scene.node.host.sent;
    assert!(
        matches!(&sent[..], [(_, Message::Value { value, .. })] if !value.outcome.is_value()),
        "{sent:?}"
    );
}

#[test]
fn an_attach_that_comes_before_the_last_sessions_end_goes_on_after_it() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    let (next, task) = (PeerId::guest(0xe2), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let marker = Marker::new(SessionRoute { session: next, via: NODE });
    let mark = AgentMessage::Mark { job: JobId(task), task, marker };
    scene.node.on_message(CLIENT, Message::Debug(Box::new(Debug::Agent(mark))));
    scene.node.host.has_lease = true;
    scene.command(Command::End);
    let traces = |(to, message): &(WorkerId, ToWorker)| {
        let ToWorker::Debug(message) = message else { return false };
        matches!(**message, ToTracer::Trace { ticket, session } if (*to, ticket, session) == (worker, stop.ticket, next))
    };
    assert!(scene.node.host.told.iter().any(traces));
}

#[test]
fn a_node_says_that_an_unknown_orphan_is_over() {
    let mut scene = Scene::new();
    scene.pause_a_task();
    assert_eq!(scene.watch(Ticket(999)), None);
}

#[test]
fn a_result_that_a_silent_session_watches_can_still_be_adopted() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.returns(worker, stop.ticket);
    let version = scene.watch(stop.ticket).expect("its result is kept");
    scene.node.on_peer_quiet(SESSION, true);
    scene.pass(SECOND);
    scene.node.host.sent.clear();
    scene.adopt(stop.ticket, version);
    let is_result = |it: &Message| matches!(it, Message::Done { verdict: Verdict::Returned(_), .. });
    assert!(scene.node.host.sent.iter().any(|(_, message)| is_result(message)));
}

#[test]
fn a_node_with_no_lease_starts_a_marked_task_only_on_its_sessions_word() {
    let mut scene = Scene::new();
    scene.node.host.has_lease = false;
    scene.send_a_marked_task();
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    assert!(!scene.offers_a_task_by(0));
    scene.vouch();
    assert!(scene.offers_a_task_by(0));
}

#[test]
fn a_task_that_waits_for_its_sessions_word_holds_its_callers() {
    let mut scene = Scene::new();
    let last_pace = |scene: &Scene| {
        let holds = scene.debug_messages().filter_map(|it| match it {
            Debug::Agent(AgentMessage::Hold { hold, .. }) => Some(hold.result),
            _ => None,
        });
        holds.last()
    };
    scene.node.host.has_lease = false;
    scene.send_a_marked_task();
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    scene.pass(SECOND / 10);
    assert_eq!(last_pace(&scene), Some(Pace::Stopped));
    scene.vouch();
    let (worker, ticket) = scene.offered();
    scene.worker_says(worker, FromWorker::Started(ticket));
    scene.pass(SECOND);
    assert_eq!(last_pace(&scene), Some(Pace::Normal));
}

#[test]
fn a_task_that_a_step_is_on_its_way_to_does_not_start_once_its_owner_is_lost() {
    let mut scene = Scene::new();
    scene.send_with(Marker {
        step: Some(StepId(1)),
        ..Marker::new(SessionRoute { session: SESSION, via: NODE })
    });
    scene.node.settle();
    scene.node.on_peer_lost(CLIENT);
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    assert!(!scene.offers_a_task_by(1));
}

#[test]
fn a_passive_task_is_traced_once_a_debugged_launch_has_adopted_it() {
    let mut scene = Scene::new();
    scene.send_with(Marker { passive: true, ..Marker::new(SessionRoute { session: SESSION, via: NODE }) });
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (worker, ticket) = scene.offered();
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    scene.worker_says(worker, FromWorker::Started(ticket));
    let version = scene.watch(ticket).expect("it runs");
    scene.adopt(ticket, version);
    let traces = |it: &_| matches!(it, ToWorker::Debug(it) if matches!(**it, ToTracer::Trace { .. }));
    assert!(scene.orders().iter().any(traces));
}

#[test]
fn a_cancellation_that_waited_for_a_pause_needs_a_lease_or_the_sessions_word() {
    let mut scene = Scene::new();
    let (worker, stop) = scene.pause_a_task();
    let task = scene.node.executor[&stop.ticket].known_as.0;
    scene.node.on_message(CLIENT, Message::Abort { task, why: Abort::Cancelled });
    scene.node.host.has_lease = false;
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let interrupts = |scene: &mut Scene| scene.orders().iter().any(|it| matches!(it, ToWorker::Interrupt(_)));
    assert!(!interrupts(&mut scene));
    scene.vouch();
    assert!(interrupts(&mut scene));
}

#[test]
fn an_offer_that_a_step_is_on_its_way_to_is_taken_back_once_its_owner_is_lost() {
    let mut scene = Scene::new();
    scene.send_with(Marker {
        step: Some(StepId(1)),
        ..Marker::new(SessionRoute { session: SESSION, via: NODE })
    });
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (_, ticket) = scene.offered();
    scene.node.on_peer_lost(CLIENT);
    assert!(!scene.node.executor.is_working(ticket));
}

#[test]
fn the_owner_that_loses_a_task_to_an_adopter_is_told_so_and_not_that_a_machine_has_gone() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    let version = scene.watch(stop.ticket).expect("it runs");
    scene.adopt(stop.ticket, version);
    let says_so = |it: &Message| matches!(it, Message::Done { verdict: Verdict::Failed(_, why), .. } if why.contains("was replaced"));
    assert!(scene.node.host.sent.iter().any(|(_, it)| says_so(it)));
}

#[test]
fn an_order_to_pause_waits_at_the_node_while_the_threads_move_does() {
    for is_called_off in [false, true] {
        let mut scene = Scene::new();
        let (_, stop) = scene.pause_a_task();
        scene.node.host.has_lease = false;
        scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
        let task = scene.node.executor[&stop.ticket].known_as.0;
        scene.command(Command::Pause { task, step: StepId(2) });
        let pauses = |orders: Vec<ToWorker>| {
            let last = orders
                .into_iter()
                .filter_map(|it| if let ToWorker::Debug(it) = it { Some(*it) } else { None });
            last.filter_map(|it| match it {
                ToTracer::Move { .. } => Some(false),
                ToTracer::Pause { .. } => Some(true),
                _ => None,
            })
            .collect::<Vec<_>>()
        };
        assert!(pauses(scene.orders()).is_empty());
        if is_called_off {
            scene.command(Command::Disarm(StepId(1)))
        } else {
            scene.vouch()
        }
        assert_eq!(pauses(scene.orders()), if is_called_off { &[true][..] } else { &[false, true] });
    }
}

#[test]
fn an_attempt_that_was_cut_off_never_starts_once_its_node_has_dropped_it() {
    for (is_dropped, has_come) in [(true, true), (true, false), (false, true)] {
        let (mut scene, task) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
        let stray = Stray { owner: CLIENT, node: NODE, task, attempt: if is_dropped { 1 } else { 2 } };
        if has_come {
            scene.send_a_marked_task();
        }
        scene.command(Command::Launch(Box::new(LaunchCommand::Drop(stray))));
        let is_answer =
            |it: &Notice| matches!(it, Notice::Launch(it) if matches!(**it, LaunchNotice::Dropped(_)));
        assert!(scene.notices().any(is_answer));
        if !has_come {
            scene.send_a_marked_task();
        }
        scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
        assert_eq!(scene.offers_a_task_by(1), !is_dropped);
    }
}

#[test]
fn a_running_attempt_is_dropped_only_once_its_worker_has_taken_the_interrupt() {
    for is_owner_first in [false, true] {
        let mut scene = Scene::new();
        let task = scene.tasks.task(1);
        scene.send_task(task, None);
        scene.node.settle();
        let (worker, ticket) = scene.offered();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        if is_owner_first {
            scene.node.on_message(CLIENT, Message::Abort { task, why: Abort::Abandoned });
        }
        let stray = Stray { owner: CLIENT, node: NODE, task, attempt: 1 };
        scene.command(Command::Launch(Box::new(LaunchCommand::Drop(stray))));
        let is_answer =
            |it: &Notice| matches!(it, Notice::Launch(it) if matches!(**it, LaunchNotice::Dropped(_)));
        scene.pass(SECOND);
        assert!(!scene.notices().any(is_answer));
        scene.worker_says(worker, FromWorker::Interrupted(ticket));
        scene.pass(2 * SECOND);
        assert!(scene.notices().any(is_answer));
    }
}

#[test]
fn a_node_with_no_lease_takes_no_sessions_word_once_a_hold_may_have_run_out() {
    // After 4 s of the pause with no lease, another node may have counted 8.
    for (hold, moves) in [(9, true), (7, false)] {
        let mut scene = Scene::new();
        let (_, stop) = scene.pause_a_task();
        let holds = [(scene.node.executor[&stop.ticket].spec.job, hold * SECOND)].into();
        scene.command(Command::Configure(Config { version: 2, holds, ..Config::default() }));
        scene.node.host.has_lease = false;
        scene.pass(4 * SECOND);
        scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1), by: None });
        let asked = scene.notices().find_map(|it| match it {
            Notice::Unsure(nonce) | Notice::Adrift(nonce) => Some(*nonce),
            _ => None,
        });
        asked.into_iter().for_each(|nonce| scene.command(Command::Sure(nonce)));
        let is_move =
            |it: &ToWorker| matches!(it, ToWorker::Debug(it) if matches!(**it, ToTracer::Move { .. }));
        assert_eq!(scene.orders().iter().any(is_move), moves);
    }
}
