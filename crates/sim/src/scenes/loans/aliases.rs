//! A node where an adopted task's ref has the retry's value, though only the channel to its owner was lost.

use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, FromTracer, Marker, Paused, Reading, Readings, Reason,
    SessionRoute, StopId,
};
use hopstep_protocol::peer::{
    Dep, Estate, Heirloom, HeirloomState, Loan, Message, Resolved, Run, Standing, Verdict,
};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{
    Blob, Call, JobId, Mint, ObjectId, Outcome, Payload, PeerId, Spec, TaskId, Ticket, WorkerId,
};
use hopstep_runtime::{Runtime, Settings};

use crate::host::SimHost;
use crate::scenes::{CLIENT, CODE, NODE, SESSION, call, the_node};
use crate::value::Value;

const OWNER: PeerId = PeerId::node(2);
const ADOPTER: PeerId = PeerId::node(3);
const REAL: usize = 1;
const RETRYS: usize = 2;

type Running = (WorkerId, Ticket);

struct Scene {
    node: Runtime<SimHost>,
    mint: Mint,
    old: ObjectId,
    new: ObjectId,
    /// A ref whose value can hold the old one.
    outer: ObjectId,
    job: JobId,
    paused: Ticket,
    worker: WorkerId,
}

fn marker(adopt: Option<Ticket>) -> Option<Box<Marker>> {
    Some(Box::new(Marker { adopt, ..Marker::new(SessionRoute { session: SESSION, via: NODE }) }))
}

fn boxed(refs: Vec<ObjectId>) -> Payload {
    Value::plain(0).pickle(refs, false)
}

fn resolved(number: usize) -> Resolved {
    Resolved { outcome: Outcome::Value(Value::plain(number).pickle(Vec::new(), false)), arbiter: None }
}

impl Scene {
    /// A task that holds the old ref is paused.
    fn new() -> Self {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 4, user: String::new(), seed: 0 };
        let (mut node, mut mint) =
            (Runtime::new(settings, SimHost::new(NODE, NODE)), Mint::new(CLIENT, WorkerId::CLIENT));
        node.on_member(&the_node());
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        node.on_message(CLIENT, Message::Blob(code));
        let (old, new, outer, job) = (mint.object(), mint.object(), mint.object(), JobId(mint.task(1)));
        let mut scene =
            Self { node, mint, old, new, outer, job, paused: Ticket::CLIENT, worker: WorkerId::CLIENT };
        scene.job = JobId(scene.send(OWNER, old, OWNER, marker(None)));
        let configure = Command::Configure(Config { version: 1, ..Config::default() });
        scene.hear(SESSION, Message::Debug(Box::new(Debug::Command(configure))));
        let (worker, ticket) = scene.start_and_pause();
        Self { paused: ticket, worker, ..scene }
    }

    fn start_and_pause(&mut self) -> Running {
        let (worker, ticket) = self.start();
        let (stop, reason) = (StopId { ticket, serial: 1 }, Reason::Hardcoded);
        let paused = Paused { stop, reason, step: None, frames: Vec::new(), args: String::new() };
        self.worker_says(worker, FromWorker::Debug(Box::new(FromTracer::Paused(paused))));
        (worker, ticket)
    }

    fn hear(&mut self, from: PeerId, message: Message) {
        self.node.on_message(from, message);
        self.node.settle();
    }

    fn worker_says(&mut self, worker: WorkerId, message: FromWorker) {
        self.node.on_worker(worker, message);
        self.node.settle();
    }

    fn run(&mut self, object: ObjectId, owner: PeerId, marker: Option<Box<Marker>>) -> Run {
        let task = self.mint.task(1);
        let spec =
            Spec { call: Call { args: boxed(vec![object]), ..call(task) }, job: JobId(task), depth: 0 };
        let loans = vec![Loan { object, owner, standing: Standing::Title }];
        Run { spec: spec.into(), attempt: 1, solo: false, deps: Vec::new(), loans, marker }
    }

    fn send(&mut self, from: PeerId, object: ObjectId, owner: PeerId, marker: Option<Box<Marker>>) -> TaskId {
        let run = self.run(object, owner, marker);
        let task = run.spec.call.task;
        self.hear(from, Message::Run(run));
        task
    }

    fn send_inside_a_value(&mut self, marker: Option<Box<Marker>>) -> TaskId {
        let task = self.send(CLIENT, self.outer, ADOPTER, marker);
        self.hear(CLIENT, Message::Fetch(self.outer));
        let value = Resolved { outcome: Outcome::Value(boxed(vec![self.old])), arbiter: None };
        let loans = vec![Loan { object: self.old, owner: OWNER, standing: Standing::Title }];
        let estate = Estate { loans, ..Estate::default() };
        self.hear(ADOPTER, Message::Value { object: self.outer, value, estate });
        task
    }

    fn start(&mut self) -> Running {
        let offered = self.node.host.told.drain(..).find_map(|(worker, message)| match message {
            ToWorker::Run(offer) => Some((worker, offer.ticket)),
            _ => None,
        });
        let (worker, ticket) = offered.expect("a task is offered");
        self.node.host.workers.values_mut().for_each(|worker| worker.seats.clear());
        self.worker_says(worker, FromWorker::Started(ticket));
        (worker, ticket)
    }

    fn lose_the_channel_and_adopt(&mut self) {
        self.node.on_peer_lost(OWNER);
        self.send(ADOPTER, self.new, ADOPTER, marker(Some(self.paused)));
    }

    fn values_come(&mut self) {
        for (from, object, number) in [(ADOPTER, self.new, RETRYS), (OWNER, self.old, REAL)] {
            self.hear(from, Message::Value { object, value: resolved(number), estate: Estate::default() });
        }
    }

    fn get(&mut self, (worker, by): Running) -> Option<usize> {
        let objects = vec![self.old];
        let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
        self.worker_says(worker, FromWorker::Get(waiting));
        self.values_come();
        self.node.host.told.iter().find_map(|(_, message)| match message {
            ToWorker::Reply { reply: Reply::Got(outcomes), .. } => {
                Some(Value::of(outcomes[0].payload()?).number)
            }
            _ => None,
        })
    }

    fn returns(&mut self, (worker, ticket): Running, refs: Vec<ObjectId>) {
        let ending = Ending::Returned([boxed(refs)].into_iter().collect());
        self.worker_says(worker, FromWorker::Finished { ticket, ending });
    }

    fn end_of(&self, wanted: TaskId) -> Option<(&Verdict, &Estate)> {
        self.node.host.sent.iter().find_map(|(_, message)| match message {
            Message::Done { task, verdict, estate, .. } if *task == wanted => Some((verdict, estate)),
            _ => None,
        })
    }

    fn readings(&self) -> Option<&Readings> {
        self.node.host.sent.iter().find_map(|(_, message)| {
            let Message::Debug(debug) = message else { return None };
            if let Debug::Agent(AgentMessage::Read { readings, .. }) = &**debug {
                Some(readings)
            } else {
                None
            }
        })
    }
}

#[test]
fn a_loan_from_the_real_owner_replaces_an_alias() {
    for has_a_value in [true, false] {
        let mut scene = Scene::new();
        scene.lose_the_channel_and_adopt();
        if has_a_value {
            scene.values_come();
        }
        scene.send(CLIENT, scene.old, OWNER, None);
        let reader = scene.start();
        assert_eq!(scene.get(reader), Some(REAL));
    }
}

#[test]
fn a_ref_that_is_lost_again_has_its_alias_back() {
    let mut scene = Scene::new();
    scene.lose_the_channel_and_adopt();
    scene.send(CLIENT, scene.old, OWNER, marker(None));
    let reader = scene.start();
    scene.node.on_peer_lost(OWNER);
    assert_eq!(scene.get(reader), Some(RETRYS));
}

#[test]
fn a_marked_task_that_meets_anothers_alias_asks_for_an_audit() {
    let mut scene = Scene::new();
    scene.send(CLIENT, scene.old, OWNER, marker(None));
    let reader = scene.start();
    scene.lose_the_channel_and_adopt();
    assert_eq!(scene.get(reader), Some(RETRYS));
    scene.returns(reader, Vec::new());
    assert_eq!(scene.readings().expect("it has read a ref").aliases, [(scene.old, scene.old)]);
}

#[test]
fn an_unmarked_task_of_another_job_never_reads_an_alias() {
    let mut scene = Scene::new();
    let task = scene.send(CLIENT, scene.old, OWNER, None);
    let reader = scene.start();
    scene.lose_the_channel_and_adopt();
    assert_eq!(scene.get(reader), None);
    assert!(matches!(scene.end_of(task), Some((Verdict::LostRef, _))));
}

#[test]
fn nor_does_an_unmarked_task_of_the_same_job() {
    let mut scene = Scene::new();
    let run = scene.run(scene.old, OWNER, None);
    let (call, job) = (run.spec.call.clone(), scene.job);
    let task = call.task;
    scene.hear(CLIENT, Message::Run(Run { spec: Spec { call, job, depth: 0 }.into(), ..run }));
    scene.lose_the_channel_and_adopt();
    assert!(matches!(scene.end_of(task), Some((Verdict::LostRef, _))));
}

#[test]
fn nor_does_one_that_has_the_ref_inside_a_value() {
    let mut scene = Scene::new();
    let task = scene.send_inside_a_value(None);
    scene.lose_the_channel_and_adopt();
    assert!(matches!(scene.end_of(task), Some((Verdict::LostRef, _))));
}

#[test]
fn a_value_with_an_alias_inside_is_fetched_again_for_a_later_task() {
    let mut scene = Scene::new();
    scene.send_inside_a_value(marker(None));
    scene.lose_the_channel_and_adopt();
    scene.node.host.sent.clear();
    scene.send(CLIENT, scene.outer, ADOPTER, None);
    scene.hear(CLIENT, Message::Fetch(scene.outer));
    assert!(
        scene.node.host.sent.iter().any(|(_, it)| matches!(it, Message::Fetch(id) if *id == scene.outer))
    );
}

#[test]
fn only_a_later_task_that_was_lent_the_alias_may_keep_it() {
    for (standing, is_ended) in [(Standing::Lost, true), (Standing::Copy, true), (Standing::Alias, false)] {
        let mut scene = Scene::new();
        scene.lose_the_channel_and_adopt();
        let mut run = scene.run(scene.old, ADOPTER, None);
        let task = run.spec.call.task;
        run.loans[0].standing = standing;
        scene.hear(CLIENT, Message::Run(run));
        assert_eq!(matches!(scene.end_of(task), Some((Verdict::LostRef, _))), is_ended, "{standing:?}");
    }
}

#[test]
fn an_alias_is_nobodys_argument() {
    let mut scene = Scene::new();
    let run = scene.run(scene.old, OWNER, marker(None));
    let (task, job) = (run.spec.call.task, run.spec.job);
    let spec = Spec { call: Call { deps: vec![scene.old], ..call(task) }, job, depth: 0 }.into();
    scene.hear(CLIENT, Message::Run(Run { spec, deps: vec![Dep::Lent], ..run }));
    scene.lose_the_channel_and_adopt();
    scene.values_come();
    assert!(matches!(scene.end_of(task), Some((Verdict::LostRef, _))));
}

#[test]
fn a_task_that_returns_anothers_alias_only_lends_it() {
    let mut scene = Scene::new();
    let task = scene.send(CLIENT, scene.old, OWNER, marker(None));
    let holder = scene.start();
    scene.lose_the_channel_and_adopt();
    scene.values_come();
    scene.returns(holder, vec![scene.old]);
    let (_, estate) = scene.end_of(task).expect("it has ended");
    assert!(matches!(estate.loans[..], [Loan { standing: Standing::Alias, .. }]), "{estate:?}");
}

#[test]
fn an_heirloom_replaces_an_alias() {
    let mut scene = Scene::new();
    scene.lose_the_channel_and_adopt();
    scene.values_come();
    let (object, inside) = (scene.mint.object(), scene.old);
    scene.send(CLIENT, object, OWNER, None);
    let reader = scene.start();
    scene.hear(CLIENT, Message::Fetch(object));
    let heirlooms =
        vec![Heirloom { history: None, object: inside, state: HeirloomState::Ready(resolved(REAL)) }];
    let value = Resolved { outcome: Outcome::Value(boxed(vec![inside])), arbiter: None };
    scene.hear(OWNER, Message::Value { object, value, estate: Estate { heirlooms, ..Estate::default() } });
    assert_eq!(scene.get(reader), Some(REAL));
}

/// What a task reports of the old ref, if it returns the ref of a running child that it had passed that to.
fn reading_of_a_returned_call(is_launched_first: bool) -> Reading {
    let mut scene = Scene::new();
    let (by, task) = (scene.paused, scene.mint.task(1));
    let launch = Launch { by, call: Call { args: boxed(vec![scene.old]), ..call(task) }, debug: None };
    if !is_launched_first {
        scene.lose_the_channel_and_adopt();
    }
    scene.worker_says(scene.worker, FromWorker::Launch(launch));
    if is_launched_first {
        scene.lose_the_channel_and_adopt();
    }
    scene.values_come();
    scene.returns((scene.worker, by), vec![task.result(0)]);
    scene.readings().expect("it has returned a ref").returned[0].1.clone()
}

#[test]
fn a_returned_child_that_had_a_ref_before_its_alias_may_have_read_anything() {
    assert_eq!(reading_of_a_returned_call(true), Reading::Unknown);
    assert!(matches!(reading_of_a_returned_call(false), Reading::Value { .. }));
}

#[test]
fn an_alias_never_comes_to_borrow_from_its_own_heir() {
    let mut scene = Scene::new();
    scene.lose_the_channel_and_adopt();
    scene.values_come();
    scene.returns((scene.worker, scene.paused), vec![scene.old]);
    scene.node.host.sent.clear();
    scene.send(ADOPTER, scene.old, ADOPTER, None);
    assert!(scene.node.host.sent.iter().any(|(_, it)| matches!(it, Message::Repay(id) if *id == scene.old)));
}

#[test]
fn a_task_that_keeps_meeting_an_alias_is_not_retried_for_ever() {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    let (by, object, task) = (Ticket::CLIENT, mint.object(), mint.task(1));
    client.on_worker(WorkerId::CLIENT, FromWorker::Put { by, object, value: boxed(Vec::new()) });
    let mut call = Call { args: boxed(vec![object]), ..call(task) };
    call.options.max_retries = 1;
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call, debug: None }));
    for attempt in 1..10 {
        client.settle();
        let read = vec![(object, Reading::Value { digest: [0; 32], refs: Vec::new() })];
        let readings =
            Readings { given: vec![object], read, aliases: vec![(object, object)], ..Readings::default() };
        let read = AgentMessage::Read { task, attempt, readings };
        client.on_message(NODE, Message::Debug(Box::new(Debug::Agent(read))));
        let verdict = Verdict::Returned([resolved(RETRYS).outcome].into());
        client.on_message(NODE, Message::Done { task, attempt, verdict, estate: Estate::default() });
    }
    // One free run for the audit, one as a bystander, and one retry. Only a lost ref earns a process of its own.
    let runs = client
        .host
        .sent
        .iter()
        .filter_map(|(_, it)| if let Message::Run(run) = it { Some(run.solo) } else { None });
    assert_eq!(runs.collect::<Vec<_>>(), [false, false, true, true]);
}

#[test]
fn two_refs_never_stand_in_for_each_other() {
    let mut scene = Scene::new();
    scene.send(ADOPTER, scene.new, OWNER, marker(None));
    let (_, second) = scene.start_and_pause();
    scene.send(ADOPTER, scene.new, OWNER, marker(Some(scene.paused)));
    scene.send(ADOPTER, scene.old, OWNER, marker(Some(second)));
    scene.node.on_peer_lost(OWNER);
    let third = scene.mint.object();
    for adopted in [scene.paused, second] {
        scene.send(CLIENT, third, ADOPTER, marker(Some(adopted)));
    }
    scene.hear(ADOPTER, Message::Value { object: third, value: resolved(RETRYS), estate: Estate::default() });
    assert_eq!(scene.get((scene.worker, scene.paused)), Some(RETRYS));
}

#[test]
fn a_ref_is_not_lost_when_this_nodes_own_loan_of_it_comes_round() {
    let mut scene = Scene::new();
    let object = scene.new;
    let task = scene.send(CLIENT, object, CLIENT, None);
    let running = scene.start();
    let loans = vec![Loan { object, owner: NODE, standing: Standing::Title }];
    let relend = AgentMessage::Relend { task: scene.job.0, loans };
    scene.hear(OWNER, Message::Debug(Box::new(Debug::Agent(relend))));
    scene.returns(running, vec![object]);
    assert!(matches!(scene.end_of(task), Some((Verdict::Returned(_), _))));
}
