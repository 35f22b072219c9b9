//! A node whose tasks have children that run elsewhere.

use std::num::Saturating;
use std::sync::Arc;

use hopstep_protocol::actors::{ActorMessage, StandbyMessage};
use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, Elapsed, Guard, GuardNotice, Hold, Marker, Notice, Pace, ProbeId,
    Refusal, SessionRoute, Sole, StepId, SweepTarget, Token,
};
use hopstep_protocol::peer::{
    Leeway, Loan, Message, Provenance, Resolved, ReturnedRef, ReturnedRefState, Run, TrailMessage, Transfer,
    Verdict,
};
use hopstep_protocol::saved::{Assigned, SavedJob};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{
    Ancestor, Blob, Call, JobId, Member, Mint, ObjectId, Origin, Outcome, PeerId, Spec, Submission, TaskId,
    Ticket, WorkerId, wire,
};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, CODE, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

/// It owns the node's tasks, and runs their children.
const OTHER: PeerId = PeerId::node(2);

type Running = (WorkerId, Ticket);

struct Scene {
    node: Runtime<SimHost>,
    mint: Mint,
}

impl Scene {
    fn new() -> Self {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
        let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
        node.on_member(&the_node());
        node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        node.on_message(CLIENT, Message::Blob(code));
        Self { node, mint: Mint::new(CLIENT, WorkerId::CLIENT) }
    }

    fn hear(&mut self, message: Message) {
        self.node.on_message(OTHER, message);
        self.node.settle();
    }

    fn send(&mut self, loans: Vec<Loan>, marker: Option<Marker>) {
        let task = self.mint.task(1);
        self.send_call(call(task), loans, marker);
    }

    fn send_call(&mut self, call: Call, loans: Vec<Loan>, marker: Option<Marker>) {
        let (job, marker) = (JobId(call.task), marker.map(Box::new));
        let spec = Spec { call, job, depth: 2, callers: 0, lineage: Default::default() }.into();
        self.hear(Message::Run(Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: Vec::new(),
            loans,
            marker,
        }));
    }

    fn start(&mut self) -> Running {
        let offered = self.node.host.told.drain(..).find_map(|(worker, message)| match message {
            ToWorker::Run(offer) => Some((worker, offer.ticket)),
            _ => None,
        });
        self.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        offered.expect("a task is offered")
    }

    fn launch(&mut self, (worker, by): Running, deps: Vec<ObjectId>) -> TaskId {
        let task = self.mint.task(1);
        let mut call = Call { deps, ..call(task) };
        call.options.node = Some("other".into());
        self.node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
        self.node.settle();
        task
    }

    fn returns(&mut self, (worker, ticket): Running, refs: Vec<ObjectId>) {
        let ending = Ending::Returned([Value::plain(0).pickle(refs, false)].into_iter().collect());
        self.node.on_worker(worker, FromWorker::Finished { ticket, ending, spent: Default::default() });
        self.node.settle();
    }

    fn child_returns(&mut self, task: TaskId, object: ObjectId, state: ReturnedRefState) {
        let verdict = Verdict::Returned([boxed(vec![object])].into());
        let transfer = Transfer {
            returned_refs: vec![ReturnedRef { history: None, object, state }],
            ..Transfer::default()
        };
        self.hear(Message::Done { task, attempt: 1, verdict, transfer });
    }

    fn at(&mut self, second: u32) -> &mut Self {
        self.node.set_time(second * SECOND);
        self.node.settle();
        self
    }

    fn hear_agent(&mut self, from: PeerId, message: AgentMessage) {
        self.node.on_message(from, Message::Debug(Box::new(Debug::Agent(message))));
        self.node.settle();
    }

    fn claim_sent_to(&mut self, arbiter: PeerId, wanted: ObjectId) -> u64 {
        let claim = self.sent_to(arbiter).find_map(|it| match it {
            Debug::Agent(AgentMessage::Claim { claim, object, .. }) if *object == wanted => Some(*claim),
            _ => None,
        });
        claim.expect("the arbiter is asked")
    }

    fn child_goes(&mut self, task: TaskId, pace: Pace, lag: i64, age: i64) {
        let [lag, age] = [lag, age].map(|seconds| Saturating(seconds * 1_000_000_000));
        let lag = Elapsed { lag, age, ..Elapsed::default() };
        self.hear_agent(OTHER, AgentMessage::Hold { task, attempt: 1, hold: Hold::new(pace, pace), lag });
    }

    fn child_ends(&mut self, task: TaskId) {
        let (verdict, transfer) = (Verdict::Returned([boxed(Vec::new())].into()), Transfer::default());
        self.hear(Message::Done { task, attempt: 1, verdict, transfer });
    }

    fn sent_to(&self, peer: PeerId) -> impl Iterator<Item = &Debug> {
        self.node.host.sent.iter().filter_map(move |(to, message)| match message {
            Message::Debug(debug) if *to == peer => Some(&**debug),
            _ => None,
        })
    }

    fn last_transfer(&self) -> &Transfer {
        let mut sent = self.node.host.sent.iter().rev();
        let last = sent
            .find_map(|it| if let Message::Done { transfer, .. } = &it.1 { Some(transfer) } else { None });
        last.expect("a task has ended")
    }
}

fn boxed(refs: Vec<ObjectId>) -> Outcome {
    Outcome::Value(Value::plain(0).pickle(refs, false))
}

#[test]
fn a_ref_that_comes_back_takes_the_refs_in_its_value_along() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let maker = scene.start();
    let child = scene.launch(maker, Vec::new());
    scene.returns(maker, vec![child.result(0)]);
    let pending = scene.last_transfer().returned_refs[0].state.clone();
    let (inner, value) = (scene.mint.object(), Resolved { outcome: boxed(Vec::new()), arbiter: None });
    scene.child_returns(child, inner, ReturnedRefState::Ready(value));

    scene.send(Vec::new(), None);
    let later_owner = scene.start();
    let carrier = scene.launch(later_owner, Vec::new());
    scene.child_returns(carrier, child.result(0), pending);
    scene.returns(later_owner, vec![inner]);
    assert!(matches!(&scene.last_transfer().returned_refs[..], [it] if it.object == inner));
}

#[test]
fn a_lost_later_owners_ref_is_let_go_though_it_has_been_borrowed_again() {
    let mut scene = Scene::new();
    let loan = |object| vec![Loan { object, owner: OTHER, provenance: Provenance::Original }];
    let argument = scene.mint.object();
    scene.send(loan(argument), None);
    let maker = scene.start();
    let result = scene.launch(maker, vec![argument]).result(0);
    scene.returns(maker, vec![result]);
    scene.node.on_peer_lost(OTHER);
    scene.node.settle();

    scene.send(loan(result), None);
    let borrower = scene.start();
    scene.returns(borrower, Vec::new());
    scene.node.on_worker_exit(borrower.0, "killed");
    scene.node.set_time(61 * SECOND);
    scene.node.settle();
    assert_eq!(scene.node.stats().objects, 0);
}

#[test]
fn a_match_that_a_catch_holds_does_not_lose_its_unmarked_parents_race() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let judge @ (worker, by) = scene.start();
    let [slow, quick] = [(); 2].map(|()| scene.launch(judge, Vec::new()));
    let objects = vec![slow.result(0), quick.result(0)];
    let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
    scene.node.on_worker(worker, FromWorker::Wait { waiting, count: 1 });
    let hold = Hold::new(Pace::Stopped, Pace::Stopped);
    let held = AgentMessage::Hold { task: quick, attempt: 1, hold, lag: Default::default() };
    scene.hear(Message::Debug(Box::new(Debug::Agent(held))));
    scene.node.set_time(SECOND);
    for task in [slow, quick] {
        let (verdict, transfer) = (Verdict::Returned([boxed(Vec::new())].into()), Transfer::default());
        scene.hear(Message::Done { task, attempt: 1, verdict, transfer });
    }
    let ready = scene.node.host.told.iter().find_map(|(_, message)| match message {
        ToWorker::Reply { reply: Reply::Ready(ready), .. } => Some(&ready[..]),
        _ => None,
    });
    assert_eq!(ready, Some(&[1][..]));
}

#[test]
fn a_task_that_returns_a_saved_jobs_pending_ref_gives_its_caller_no_right_to_abandon_it() {
    let mut scene = Scene::new();
    let (top, child) = (TaskId { origin: 1 << 62 | 7, serial: 1 }, Mint::new(OTHER, WorkerId(1)).task(1));
    let (user, blobs, objects, marker) = Default::default();
    let mut job = SavedJob { call: call(top), user, blobs, objects, marker, naming: Default::default() };
    job.call.options.node = Some("other".into());
    scene.node.on_job_assigned(Assigned { job, takeovers: 0, retries: Default::default() });
    scene.node.settle();
    let (object, spec) = (
        child.result(0),
        Spec { call: call(child), job: JobId(top), depth: 1, callers: 0, lineage: Default::default() }.into(),
    );
    let state = ReturnedRefState::Pending {
        spec,
        line: vec![OTHER],
        attempt: 1,
        retries_used: 0,
        is_joining: false,
        left: None,
        debug: Default::default(),
    };
    scene.child_returns(top, object, state);

    scene.send(vec![Loan { object, owner: OTHER, provenance: Provenance::Original }], None);
    let holder = scene.start();
    scene.returns(holder, vec![object]);
    let Transfer { loans, returned_refs, .. } = scene.last_transfer();
    assert_eq!((loans.len(), returned_refs.len()), (1, 0));
}

#[test]
fn a_probe_ends_though_a_faulty_peer_has_made_a_task_its_own_parent() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let (worker, by) = scene.start();
    let task = scene.mint.task(1);
    let mut call = call(task);
    call.options.node = Some(the_node().name.into());
    scene.node.on_worker(worker, FromWorker::Launch(Launch { by, call: call.clone(), debug: None }));
    scene.returns((worker, by), vec![task.result(0)]);
    let running = scene.start();
    let child = scene.launch(running, Vec::new());
    let spec = Spec { call, job: JobId(task), depth: 3, callers: 0, lineage: Default::default() }.into();
    let state = ReturnedRefState::Pending {
        spec,
        line: vec![OTHER],
        attempt: 1,
        retries_used: 0,
        is_joining: false,
        left: None,
        debug: Default::default(),
    };
    scene.child_returns(child, task.result(0), state);

    scene.node.host.sent.clear();
    let probe = AgentMessage::Probe { task, origin: OTHER, id: ProbeId { ticket: Ticket(1), rises: 0 } };
    scene.hear(Message::Debug(Box::new(Debug::Agent(probe))));
    let is_answer = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Probed(_)));
    assert!(matches!(&scene.node.host.sent[..], [(OTHER, Message::Debug(it))] if is_answer(it)));
}

#[test]
fn a_task_is_not_charged_for_its_arguments_work_before_its_launch() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let parent = scene.start();
    let first = scene.launch(parent, Vec::new());
    // It waits for a pause in another job, so its parent is not above one, and has no clock.
    let (hold, lag) = (Hold::new(Pace::Normal, Pace::Paused), Elapsed::default());
    scene.hear_agent(OTHER, AgentMessage::Hold { task: first, attempt: 1, hold, lag });
    let second = scene.at(4).launch(parent, vec![first.result(0)]);
    scene.at(10).child_goes(first, Pace::Normal, 10, 0);
    scene.at(12).child_ends(first);
    let lag = scene.sent_to(OTHER).find_map(|it| match it {
        Debug::Agent(AgentMessage::KeepTime { task, start, .. }) if *task == second => Some(start.lag.0),
        _ => None,
    });
    assert_eq!(lag, Some(8_000_000_000));
}

#[test]
fn a_future_that_is_cancelled_no_longer_sets_its_tasks_clock_back() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let judge @ (worker, by) = scene.start();
    let [slow, quick] = [(); 2].map(|()| scene.launch(judge, Vec::new()));
    let waiting = |request, task: TaskId| Waiting {
        by,
        request,
        objects: vec![task.result(0)],
        timeout: None,
        aside: true,
        marking: false,
    };
    for (request, task) in [(1, slow), (2, quick)] {
        scene.node.on_worker(worker, FromWorker::Wait { waiting: waiting(request, task), count: 1 });
    }
    [Pace::Stopped, Pace::Normal].into_iter().for_each(|pace| scene.child_goes(slow, pace, 0, 0));
    [slow, quick].into_iter().for_each(|task| scene.at(2).child_goes(task, Pace::Paused, 0, 2));
    scene.at(17).child_goes(quick, Pace::Normal, 15, 2);
    scene.child_ends(quick);
    scene.child_goes(slow, Pace::Normal, 16, 1);
    scene.node.on_worker(worker, FromWorker::Withdraw(1));
    let get = Waiting { timeout: Some(SECOND * 5 / 2), aside: false, ..waiting(3, slow) };
    scene.at(17).node.on_worker(worker, FromWorker::Get(get));
    scene.at(17).at(20).child_ends(slow);
    let has_got = |it: &ToWorker| matches!(it, ToWorker::Reply { request: 3, reply: Reply::Got(_), .. });
    assert!(scene.node.host.told.iter().any(|(_, it)| has_got(it)));
}

#[test]
fn a_task_that_ends_above_a_pause_says_so_ahead_of_its_result() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let parent = scene.start();
    let child = scene.launch(parent, Vec::new());
    scene.child_goes(child, Pace::Paused, 0, 0);
    scene.returns(parent, Vec::new());
    let done = scene.node.host.sent.iter().position(|(_, it)| matches!(it, Message::Done { .. }));
    scene.node.host.sent.truncate(done.expect("it has ended"));
    let names_it = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Leaves { held, .. }) if held[..] == [(NODE, child, Pace::Paused)]);
    assert!(scene.sent_to(OTHER).any(names_it));
}

#[test]
fn a_timeout_stays_stopped_when_a_child_ends_above_a_pause() {
    let (mut scene, third) = (Scene::new(), PeerId::node(3));
    scene.send(Vec::new(), None);
    let top @ (_, ticket) = scene.start();
    let (child, paused) = (scene.launch(top, Vec::new()), scene.mint.task(1));
    scene.child_goes(child, Pace::Paused, 0, 0);
    scene.hear_agent(OTHER, AgentMessage::Leaves { task: child, held: vec![(third, paused, Pace::Paused)] });
    scene.child_ends(child);
    assert_eq!(hopstep_agent::is_attempt_held(&scene.node, ticket), Some(true));
    assert!(scene.sent_to(third).any(|it| matches!(it, Debug::Agent(AgentMessage::AskBelow { .. }))));
    scene.hear_agent(
        third,
        AgentMessage::Below { ancestors: vec![ticket], others: None, task: paused, pace: Pace::Normal },
    );
    assert_eq!(hopstep_agent::is_attempt_held(&scene.node, ticket), Some(false));
}

#[test]
fn an_adoption_renews_the_descendants_whose_parents_have_ended() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let adopted @ (_, ticket) = scene.start();
    let child = scene.launch(adopted, Vec::new());
    scene.hear(Message::Trail(TrailMessage::Laid(child, Ticket(7))));
    scene.child_goes(child, Pace::Paused, 0, 0);
    scene.child_ends(child);
    let task = scene.node.executor[&ticket].known_as.0;
    scene.hear_agent(OTHER, AgentMessage::Renewed { task, by: Saturating(1) });
    let renews =
        |it: &Debug| matches!(it, Debug::Agent(AgentMessage::RenewedBelow { ticket: Ticket(7), .. }));
    assert!(scene.sent_to(OTHER).any(renews));
}

#[test]
fn a_task_gives_up_its_slot_while_the_voters_are_slow_to_save_its_job() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let (worker, by) = scene.start();
    scene.node.on_worker(worker, FromWorker::Started(by));
    let launch = Launch { by, call: call(JobId::saved(b"key").0), debug: None };
    scene.node.on_worker(worker, FromWorker::Submit { request: 1, launch, naming: Default::default() });
    scene.at(1).send(Vec::new(), None);
    assert_ne!(scene.start().0, worker);
}

#[test]
fn a_sweep_for_a_job_that_has_ended_marks_nothing_beside_another_sessions_tasks() {
    let (mut scene, second) = (Scene::new(), PeerId::guest(0xe2));
    let job = JobId(scene.mint.task(1));
    let marker = Marker { passive: true, ..Marker::new(SessionRoute { session: SESSION, via: NODE }) };
    for marker in [None, Some(Box::new(marker))] {
        let (spec, ends) = (
            Spec { call: call(scene.mint.task(1)), job, depth: 1, callers: 0, lineage: Default::default() }
                .into(),
            marker.is_none(),
        );
        let (deps, loans) = Default::default();
        scene.hear(Message::Run(Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps,
            loans,
            marker,
        }));
        let parent = scene.start();
        scene.launch(parent, Vec::new());
        if ends {
            scene.returns(parent, Vec::new());
        }
    }
    let sweep = Command::Sweep { id: 7, jobs: vec![SweepTarget::new(job, false)] };
    scene.node.on_message(second, Message::Debug(Box::new(Debug::Command(sweep))));
    scene.node.settle();
    let found = scene
        .sent_to(second)
        .find_map(|it| if let Debug::Notice(Notice::Swept(7, jobs)) = it { Some(&jobs[..]) } else { None });
    assert!(matches!(found, Some([(_, Err(Refusal::Taken { session: SESSION, .. }))])), "{found:?}");
}

/// The job's owner becomes the arbiter of the stored result, and decides for the other too.
#[test]
fn a_follow_has_one_arbiter_if_one_of_two_results_is_stored() {
    let (mut scene, third) = (Scene::new(), PeerId::node(3));
    scene.send(Vec::new(), None);
    let (worker, by) = scene.start();
    let task = scene.mint.task(2);
    let mut call = call(task);
    (call.options.node, call.options.returns) = (Some("other".into()), 2);
    scene.node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    let token = Token::new(SessionRoute { session: SESSION, via: NODE }, StepId(1));
    let objects = vec![task.result(0), task.result(1)];
    scene.at(0).hear_agent(OTHER, AgentMessage::Arm { objects, token, origin: OTHER, has_value: false });
    let verdict = Verdict::Returned([boxed(Vec::new()), boxed(Vec::new())].into_iter().collect());
    scene.hear(Message::Done { task, attempt: 1, verdict, transfer: Transfer::default() });
    let grants = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Claimed { token: Some(_), .. }));
    scene.hear_agent(OTHER, AgentMessage::Claim { claim: 1, object: task.result(0), is_for_store: true });
    assert!(scene.sent_to(OTHER).any(grants));
    scene.hear_agent(third, AgentMessage::Claim { claim: 1, object: task.result(1), is_for_store: false });
    assert!(!scene.sent_to(third).any(grants), "the job's owner may have told its own reader to stop");
    let claim = scene.claim_sent_to(OTHER, task.result(0));
    scene.hear_agent(OTHER, AgentMessage::Claimed { claim, object: task.result(0), token: Some(token) });
    assert!(scene.sent_to(third).any(grants));
}

#[test]
fn a_node_that_hears_late_of_a_follow_owns_up_to_its_read() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let (worker, by) = scene.start();
    let (job, object) = (JobId(scene.mint.task(1)), scene.mint.task(1).result(0));
    // As for a value from the store, nobody is known to watch it.
    scene
        .node
        .on_worker(worker, FromWorker::Put { by, object, value: Value::plain(0).pickle(Vec::new(), false) });
    let get = Waiting { by, request: 1, objects: vec![object], timeout: None, aside: false, marking: false };
    scene.node.on_worker(worker, FromWorker::Get(get));
    scene
        .at(0)
        .hear_agent(OTHER, AgentMessage::FollowedInStore { job, object, arbiter: OTHER, is_followed: true });
    scene.claim_sent_to(OTHER, object);
}

#[test]
fn a_child_on_the_same_node_is_renewed_before_the_next_message_is_read() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let (worker, by) = scene.start();
    let child = scene.mint.task(1);
    let mut call = call(child);
    (call.options.node, call.options.milli_cpus) = (Some(the_node().name.into()), 0);
    scene.node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    let objects = vec![child.result(0)];
    scene.node.on_worker(
        worker,
        FromWorker::Get(Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false }),
    );
    let running = scene.at(0).start();
    let leaf = scene.launch(running, Vec::new());
    scene.child_goes(leaf, Pace::Paused, 0, 0);
    let renewed = AgentMessage::Renewed { task: scene.node.executor[&by].known_as.0, by: Saturating(1) };
    scene.node.on_message(OTHER, Message::Debug(Box::new(Debug::Agent(renewed))));
    let renews = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Renewed { task, .. }) if *task == leaf);
    assert!(scene.sent_to(OTHER).any(renews));
}

#[test]
fn a_child_that_fails_for_a_lost_ref_does_not_blame_the_owner_of_its_result() {
    let mut scene = Scene::new();
    scene.send(Vec::new(), None);
    let (parent @ (worker, by), object) = (scene.start(), scene.mint.object());
    scene.node.on_worker(worker, FromWorker::Put { by, object, value: Default::default() });
    let task = scene.launch(parent, vec![object]);
    for attempt in [1, 2] {
        scene.hear(Message::Done { task, attempt, verdict: Verdict::LostRef, transfer: Transfer::default() });
    }
    let Some(Outcome::Failed(_, why)) = scene.node.objects.outcome(task.result(0)) else {
        panic!("it fails")
    };
    assert_eq!(*why, format!("task {task} needs a ref that was lost with its owner"));
}

/// The job ends with the ref that was never held, so it has no lag at all.
#[test]
fn a_jobs_ref_that_nobody_timed_is_not_credited_with_the_hold_of_another() {
    let (mut scene, job) = (Scene::new(), JobId::saved(b"key"));
    let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
    call.options.node = Some("n0".into());
    scene.node.on_member(&Member { name: "n0".into(), ..the_node() });
    scene.node.on_job_assigned(Assigned {
        job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
        takeovers: 0,
        retries: Default::default(),
    });
    scene.hear(Message::WatchJob(job));
    let top = scene.start();
    let [held, slow] = [(); 2].map(|()| scene.launch(top, Vec::new()));
    scene.returns(top, vec![held.result(0), slow.result(0)]);
    scene.child_goes(held, Pace::Stopped, 0, 0);
    scene.at(2).child_ends(slow);
    scene.child_goes(held, Pace::Normal, 2, 0);
    scene.child_ends(held);
    let lags = scene.sent_to(OTHER).filter_map(|it| match it {
        Debug::Agent(AgentMessage::Pace { lag, .. }) => Some(lag.as_ref()?.lag),
        _ => None,
    });
    assert_eq!(lags.last(), Some(Saturating(0)));
}

fn submitted_by(task: TaskId, number: u32) -> Arc<Origin> {
    let submitted = Some(Submission { function: "f".into(), turn: 1 });
    let attempt = (OTHER, Ticket(number.into()));
    Origin::below(None, Ancestor { job: JobId(task), task, depth: 0, attempt, number, submitted })
}

/// Whether a node that has just joined starts a retry's twin of a paused job, after this word of the job's guard.
fn starts_twin_job(takeovers: u32, word: impl Fn(&mut Scene, Vec<Guard>)) -> bool {
    let mut scene = Scene::new();
    let (task, [old, new]) = (scene.mint.task(1), [b"old", b"new"].map(|it| JobId::saved(it)));
    let (origin, (leaves, started, tasks)) = (Origin::clone(&submitted_by(task, 1)), Default::default());
    word(
        &mut scene,
        vec![Guard {
            job: old,
            account: old,
            origin,
            leaves,
            started,
            tasks,
            standstill: Default::default(),
        }],
    );
    let (mut call, (user, blobs, objects, marker)) = (call(new.0), Default::default());
    (call.options.node, call.options.origin) = (Some("other".into()), Some(submitted_by(task, 2)));
    scene.node.on_job_assigned(Assigned {
        job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
        takeovers,
        retries: Default::default(),
    });
    scene.node.settle();
    // A later owner first waits for an offer of the running job.
    scene.at(1).node.host.sent.iter().any(|(_, it)| matches!(it, Message::Run(_)))
}

#[test]
fn a_node_starts_a_twin_job_unless_the_session_has_sent_its_guard() {
    assert!(starts_twin_job(0, |_, _| {}));
    assert!(!starts_twin_job(0, |scene, guards| {
        let command = Debug::Command(Command::Guard { id: 0, guards });
        scene.node.on_message(SESSION, Message::Debug(Box::new(command)));
    }));
}

#[test]
fn a_node_that_has_just_joined_holds_a_twin_job_on_the_word_of_the_retrys_owner() {
    assert!(!starts_twin_job(0, |scene, guards| {
        let route = SessionRoute { session: SESSION, via: NODE };
        scene.hear_agent(CLIENT, AgentMessage::Guards { route, guards });
        let asks = |it: &Debug| matches!(it, Debug::Notice(Notice::Guard(GuardNotice::Borrowed)));
        assert!(scene.sent_to(SESSION).any(asks));
    }));
}

#[test]
fn a_node_that_takes_over_a_twin_job_as_it_joins_holds_it_on_the_leaders_briefing() {
    for has_ended in [false, true] {
        let starts = starts_twin_job(1, |scene, guards| {
            let mut leader = Scene::new();
            for command in
                [Command::Guard { id: 0, guards }].into_iter().chain(has_ended.then_some(Command::End))
            {
                leader.node.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
            }
            leader.node.host.briefing.drain(..).for_each(|message| scene.node.on_message(NODE, message));
        });
        assert_eq!(starts, has_ended);
    }
}

#[test]
fn a_job_from_below_an_earlier_attempt_in_the_middle_waits_and_another_branchs_does_not() {
    // The parent of each submitter, how many launches came before it, and whether the jobs' calls are equal.
    for (branch, turn, is_equal, waits) in [(0, 0, false, true), (0, 1, true, true), (1, 0, false, false)] {
        let mut scene = Scene::new();
        let (job, parents) = (JobId(scene.mint.task(1)), [(); 2].map(|()| scene.mint.task(1)));
        let submitter = |parent: TaskId, number: u64, turn: usize| {
            let mut mint = Mint::new(OTHER, WorkerId(1)).for_attempt(Ticket(number), parent, 1);
            let task = std::iter::repeat_with(|| mint.task(1)).nth(turn).unwrap();
            let submitted = Some(Submission { function: "f".into(), turn: 1 });
            Ancestor { job, task, depth: 2, attempt: (OTHER, Ticket(10 + number)), number: 1, submitted }
        };
        let retry = Ancestor {
            job,
            task: parents[0],
            depth: 1,
            attempt: (OTHER, Ticket(2)),
            number: 2,
            submitted: None,
        };
        let paused = Origin::below(Some(&Origin::below(None, retry)), submitter(parents[0], 2, 0));
        let mut assign = |key: &[u8], origin, marker| {
            let (mut call, (user, blobs, objects)) = (call(JobId::saved(key).0), Default::default());
            (call.options.node, call.options.origin) = (Some("other".into()), Some(origin));
            call.options.tenant.client = CLIENT.0;
            let job = SavedJob { call, user, blobs, objects, marker, naming: Default::default() };
            scene.node.host.sent.clear();
            scene.node.on_job_assigned(Assigned { job, takeovers: 0, retries: Default::default() });
            scene.node.settle();
            let leaves = scene.sent_to(SESSION).find_map(|it| match it {
                Debug::Notice(Notice::Guard(GuardNotice::Leaves(job, leaves))) => {
                    Some((*job, leaves.clone()))
                }
                _ => None,
            });
            if let Some((job, mut leaves)) = leaves {
                leaves.extend((!is_equal).then_some(0));
                let (origin, (started, tasks, standstill)) = (Origin::clone(&paused), Default::default());
                let guards = vec![Guard { job, account: job, origin, leaves, started, tasks, standstill }];
                let command = Debug::Command(Command::Guard { id: 0, guards });
                scene.node.on_message(SESSION, Message::Debug(Box::new(command)));
            }
            scene.node.host.sent.iter().any(|(_, it)| matches!(it, Message::Run(_)))
        };
        let marker = wire::encode_one(&Marker::new(SessionRoute { session: SESSION, via: NODE }));
        assign(b"paused", paused.clone(), Some(marker.into()));
        let starts = assign(b"old", Origin::below(None, submitter(parents[branch], 1, turn)), None);
        assert_eq!(starts, !waits, "{branch}, {turn}, {is_equal}");
    }
}

/// Whether the first attempt of a task starts while `SESSION` has its second paused.
fn starts_beside_its_paused_retry(marked_by: Option<PeerId>, has_ended: bool) -> bool {
    let (mut scene, session) = (Scene::new(), marked_by.unwrap_or(SESSION));
    let (task, route) = (scene.mint.clone().task(1), SessionRoute { session, via: NODE });
    let (function, retry) = ("f".into(), Some((task, 2)));
    let sole = Sole { job: JobId(task), depth: 2, callers: 0, function, retry_above: None, retry };
    let mut tell =
        |from, command| scene.node.on_message(from, Message::Debug(Box::new(Debug::Command(command))));
    for (from, sole) in [(session, [].into()), (SESSION, [(sole, 1)].into())] {
        let (job, (origin, leaves, started, tasks, standstill)) = (JobId::saved(b"any"), Default::default());
        tell(
            from,
            Command::Guard {
                id: 0,
                guards: vec![Guard { job, account: job, origin, leaves, started, tasks, standstill }],
            },
        );
        tell(from, Command::Configure(Config { version: 1, sole, ..Config::default() }));
    }
    scene.send(Vec::new(), marked_by.map(|_| Marker::new(route)));
    if has_ended {
        scene.node.on_message(SESSION, Message::Debug(Box::new(Debug::Command(Command::End))));
    }
    scene.at(1).node.host.told.iter().any(|(_, it)| matches!(it, ToWorker::Run(_)))
}

/// An attach misses work whose owner has given it up, and two sessions can each have a part of a job.
#[test]
fn an_earlier_attempt_of_the_paused_task_waits_whoever_has_marked_it() {
    for marked_by in [Some(SESSION), Some(PeerId::guest(77)), None] {
        for has_ended in [false, true] {
            assert_eq!(starts_beside_its_paused_retry(marked_by, has_ended), has_ended, "{marked_by:?}");
        }
    }
}

#[test]
fn a_saved_job_that_waits_only_for_another_jobs_ref_can_be_attached_by_one_session() {
    let (mut scene, job, second) = (Scene::new(), JobId::saved(b"key"), PeerId::guest(77));
    let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
    call.options.node = Some("other".into());
    scene.node.on_job_assigned(Assigned {
        job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
        takeovers: 0,
        retries: Default::default(),
    });
    let object = scene.at(0).mint.object();
    let loans = vec![Loan { object, owner: OTHER, provenance: Provenance::Original }];
    let (verdict, transfer) =
        (Verdict::Returned([boxed(vec![object])].into()), Transfer { loans, ..Transfer::default() });
    scene.hear(Message::Done { task: job.0, attempt: 1, verdict, transfer });
    for session in [SESSION, second] {
        let attach = Debug::Command(Command::Attach { job, passive: false });
        scene.node.on_message(session, Message::Debug(Box::new(attach)));
        scene.node.on_job_status(job, hopstep_protocol::saved::JobStatus::Running { owner: NODE });
        let confirm = Debug::Command(Command::Confirm { job, is_wanted: true });
        scene.node.on_message(session, Message::Debug(Box::new(confirm)));
    }
    assert!(scene.at(0).sent_to(SESSION).any(|it| matches!(it, Debug::Notice(Notice::Attached { .. }))));
    let is_refusal =
        |it: &Debug| matches!(it, Debug::Notice(Notice::AttachRefused(_, Refusal::Taken { .. })));
    assert!(scene.sent_to(second).any(is_refusal));
}

#[test]
fn a_timed_task_that_ends_above_a_pause_leaves_no_alarm() {
    let mut scene = Scene::new();
    let mut timed = call(scene.mint.task(1));
    timed.options.timeout = Some(1000 * SECOND);
    scene.send_call(timed, Vec::new(), None);
    let parent = scene.start();
    scene.node.on_worker(parent.0, FromWorker::Started(parent.1));
    let child = scene.launch(parent, Vec::new());
    scene.child_goes(child, Pace::Paused, 0, 0);
    let alarm = hopstep_runtime::view::timers::Alarm::Agent(hopstep_agent::Alarm::PutOff(parent.1));
    assert!(scene.node.timers.is_set(alarm));
    scene.returns(parent, Vec::new());
    assert!(!scene.node.timers.is_set(alarm));
}

/// Their arguments do not fit in one message, so only this node knows of the children.
#[test]
#[should_panic(expected = "open bug")]
fn a_raising_tasks_children_are_passed_up_however_large() {
    let passed_up = |bytes_each: usize| {
        let mut scene = Scene::new();
        let mut parent = call(TaskId { origin: 1 << 62 | 7, serial: 1 });
        parent.options.tenant.joins = true;
        scene.send_call(parent, Vec::new(), None);
        let (worker, by) = scene.start();
        // Nothing touches these pages.
        let arguments = bytes::Bytes::from(vec![0; bytes_each]);
        for _ in 0..10 {
            let mut call = call(scene.mint.task(1));
            (call.args.bytes, call.options.node) = (arguments.clone(), Some("other".into()));
            scene.node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
        }
        let ending = Ending::Raised { error: Value::plain(0).pickle(Vec::new(), false), retry: false };
        scene.node.on_worker(worker, FromWorker::Finished { ticket: by, ending, spent: Default::default() });
        scene.node.settle();
        scene.last_transfer().returned_refs.len()
    };
    assert_eq!(passed_up(1), 10);
    assert_eq!(passed_up(1 << 30), 10, "open bug: some stay behind");
}

/// The join has left it out, as the result then led to it.
#[test]
fn a_child_goes_up_with_a_value_that_led_to_it_through_a_task_that_has_just_ended() {
    let mut scene = Scene::new();
    let mut parent = call(TaskId { origin: 1 << 62 | 7, serial: 1 });
    parent.options.tenant.joins = true;
    scene.send_call(parent, Vec::new(), None);
    let parent = scene.start();
    let (booking, confirmation) = (scene.launch(parent, Vec::new()), scene.mint.task(1));
    let mut call = call(confirmation);
    (call.args.refs, call.options.node) = (vec![booking.result(0)], Some("other".into()));
    scene.node.on_worker(parent.0, FromWorker::Launch(Launch { by: parent.1, call, debug: None }));
    let objects = vec![confirmation.result(0)];
    let waiting = Waiting { by: parent.1, request: 1, objects, timeout: None, aside: false, marking: false };
    scene.node.on_worker(parent.0, FromWorker::Join(waiting));
    scene.node.settle();
    scene.child_ends(confirmation);
    scene.returns(parent, vec![confirmation.result(0)]);
    let mut passed = scene.last_transfer().returned_refs.iter().map(|it| &it.state);
    assert!(
        passed.any(|it| matches!(it, ReturnedRefState::Pending { spec, .. } if spec.call.task == booking))
    );
}

#[test]
fn an_unread_child_loses_its_standby_when_a_session_takes_it() {
    let mut scene = Scene::new();
    let task = scene.mint.task(1);
    scene.send_call(call(task), Vec::new(), None);
    let parent = scene.start();
    scene.launch(parent, Vec::new());
    scene.returns(parent, Vec::new());
    let appointments = |scene: &Scene| {
        let change = |(_, message): &(PeerId, Message)| match message {
            Message::Actors(it) => match **it {
                ActorMessage::Standby(StandbyMessage::Appoint(..)) => 1,
                ActorMessage::Standby(StandbyMessage::Dismiss(_)) => -1,
                _ => 0,
            },
            _ => 0,
        };
        scene.node.host.sent.iter().map(change).sum::<i32>()
    };
    assert_eq!(appointments(scene.at(1)), 1);
    let sweep = Command::Sweep { id: 7, jobs: vec![SweepTarget::new(JobId(task), false)] };
    scene.node.on_message(SESSION, Message::Debug(Box::new(Debug::Command(sweep))));
    assert_eq!(appointments(scene.at(1)), 0);
}
