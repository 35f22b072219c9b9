//! An event costs no more than what it changes, however much else waits.

use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, ActorRequest, Life, Part, Resources};
use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, FromTracer, Hold, LaunchDebug, Marker, Pace, Paused, Reason,
    SessionRoute, StopId,
};
use hopstep_protocol::peer::{Haste, Leeway, Message, Run, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, Readiness, Reply, ToWorker, Waiting};
use hopstep_protocol::{Call, JobId, Member, Mint, Outcome, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::{MemoryUse, Runtime, Settings};

use super::executor::Scene;
use super::work::assert_linear;
use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

const ROUTE: SessionRoute = SessionRoute { session: SESSION, via: NODE };

/// A client whose marked tasks are on one node.
struct Caller {
    client: Runtime<SimHost>,
    tasks: Vec<TaskId>,
    mint: Mint,
}

impl Caller {
    fn launch(width: usize) -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&Member { name: "n0".into(), ..the_node() });
        client.on_worker(WorkerId::CLIENT, FromWorker::Debug(Box::new(FromTracer::Enlist(ROUTE))));
        let mut caller = Self { client, tasks: Vec::new(), mint: Mint::new(CLIENT, WorkerId::CLIENT) };
        (0..width).for_each(|_| _ = caller.launch_one(|_| {}));
        caller.client.settle();
        caller
    }

    fn launch_one(&mut self, change: impl FnOnce(&mut Call)) -> TaskId {
        let mut call = call(self.mint.task(1));
        call.options.node = Some("n0".into());
        change(&mut call);
        let debug = Some(Box::new(LaunchDebug { marking: Some(ROUTE), ..Default::default() }));
        let task = *self.tasks.push_mut(call.task);
        self.client
            .on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug }));
        task
    }

    fn wait_for_one(&mut self) {
        let (by, objects) = (Ticket::CLIENT, self.tasks.iter().map(|task| task.result(0)).collect());
        let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: true };
        self.client.on_worker(WorkerId::CLIENT, FromWorker::Wait { waiting, count: 1 });
        self.client.settle();
    }

    fn hear(&mut self, after: Duration, message: Message) {
        self.client.set_time(self.client.now + after);
        self.client.on_message(NODE, message);
        self.client.settle();
    }

    fn pauses(&mut self, index: usize) {
        let (task, hold) = (self.tasks[index], Hold::new(Pace::Paused, Pace::Paused));
        let hold = AgentMessage::Hold { task, attempt: 1, hold, lag: Default::default() };
        self.hear(Duration::ZERO, Message::Debug(Box::new(Debug::Agent(hold))));
    }

    fn returns(&mut self, index: usize, after: Duration) {
        let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(Vec::new(), false))].into());
        let (task, transfer) = (self.tasks[index], Default::default());
        self.hear(after, Message::Done { task, attempt: 1, verdict, transfer });
    }

    fn answer(&self) -> Option<&[u32]> {
        self.client.host.told.iter().find_map(|(_, message)| match message {
            ToWorker::Reply { reply: Reply::Ready(ready), .. } => Some(&ready[..]),
            _ => None,
        })
    }
}

#[test]
fn results_that_come_behind_a_paused_one_do_not_each_cost_the_whole_wait() {
    assert_linear(|width| {
        let mut caller = Caller::launch(width);
        caller.wait_for_one();
        caller.pauses(0);
        caller.returns(1, SECOND);
        (2..width).for_each(|index| caller.returns(index, Duration::from_micros(20)));
        assert_eq!(caller.answer(), None);
        caller.returns(0, Duration::ZERO);
        assert_eq!(caller.answer(), Some(&[0][..]));
    });
}

#[test]
fn a_long_wait_tells_of_all_that_was_ready_so_that_the_next_need_not_ask() {
    let mut caller = Caller::launch(100);
    (10..90).for_each(|index| caller.returns(index, SECOND));
    caller.client.set_time(caller.client.now + SECOND);
    caller.wait_for_one();
    assert_eq!(caller.answer(), Some(&Vec::from_iter(10..90)[..]));
}

#[test]
fn a_queue_hears_of_one_pace_however_many_of_its_holders_wait_for_a_pause() {
    let news = |holders: usize| {
        let mut caller = Caller::launch(1);
        let life = Life { name: None, is_detached: false, concurrency: None, description: "".into() };
        let queue =
            caller.launch_one(|it| it.options.change_process(|it| it.actor = Some(Part::Life(life.into()))));
        caller.client.on_worker(WorkerId::CLIENT, FromWorker::Actors(ActorRequest::HoldQueue(queue).into()));
        caller.client.settle();
        let started = ActorMessage::Started { actor: queue, epoch: 1, concurrency: 1 };
        caller.hear(Duration::ZERO, Message::Actors(started.into()));
        let table = caller.tasks[0].result(0);
        for _ in 0..holders {
            caller.launch_one(|it| (it.deps, it.args.refs) = (vec![table], vec![queue.result(0)]));
        }
        caller.client.settle();
        caller.client.host.sent.clear();
        caller.pauses(0);
        (0..10).for_each(|_| caller.hear(SECOND / 10, Message::HasWork));
        caller.client.host.sent.iter().filter(|(_, it)| matches!(it, Message::Debug(_))).count()
    };
    assert!(news(0) < news(1));
    assert_eq!(news(1000), news(1));
}

/// A node with a million seats, whose tasks each take some.
struct Hall {
    scene: Scene,
    mint: Mint,
}

const SEATS: u64 = 1_000_000;

fn seats(count: u64) -> Resources {
    [("seat".into(), count)].into()
}

impl Hall {
    fn new() -> Self {
        let scene = Scene::new_as(&Member { resources: seats(SEATS), ..the_node() });
        Self { scene, mint: Mint::new(CLIENT, WorkerId::CLIENT) }
    }

    fn send(&mut self, wanted: u64, marker: Option<Marker>) {
        self.send_with(seats(wanted), marker, Haste::default());
    }

    fn holdings(&self) -> Vec<u64> {
        hopstep_runtime::view::resources::holders(&self.scene.node).map(|(_, held)| held["seat"]).collect()
    }

    fn send_with(&mut self, wanted: Resources, marker: Option<Marker>, haste: Haste) {
        let mut call = call(self.mint.task(1));
        call.options.change_process(|process| {
            process.resources.extend(wanted.into_iter().filter(|(_, amount)| *amount > 0))
        });
        let spec =
            Spec { job: JobId(call.task), call, depth: 0, callers: 0, lineage: Default::default() }.into();
        let (sharing, deps, loans) = Default::default();
        let marker = marker.map(Box::new);
        let run = Run { spec, attempt: 1, sharing, leeway: Leeway::None, haste, deps, loans, marker };
        self.scene.node.on_message(CLIENT, Message::Run(run));
        self.scene.node.settle();
    }

    fn start(&mut self) -> (WorkerId, Ticket) {
        let offered = self.scene.offered();
        self.scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        self.scene.node.host.told.clear();
        offered
    }
}

#[test]
fn tasks_that_come_to_wait_for_a_paused_ones_resource_are_each_held_once() {
    assert_linear(|width| {
        let mut hall = Hall::new();
        hall.send(SEATS, Some(Marker::new(ROUTE)));
        hall.scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
        let (worker, ticket) = hall.start();
        let (stop, (step, frames, args, call)) = (StopId { ticket, serial: 1 }, Default::default());
        let paused = Paused { stop, reason: Reason::Hardcoded, step, frames, args, call };
        hall.scene.tracer_says(worker, FromTracer::Paused(paused));
        hall.scene.node.host.sent.clear();
        (0..width).for_each(|_| hall.send(1, None));
        let holds =
            hall.scene.debug_messages().filter(|it| matches!(it, Debug::Agent(AgentMessage::Hold { .. })));
        assert_eq!(holds.count(), width);
    });
}

#[test]
fn a_release_does_not_go_through_every_amount_that_is_wanted() {
    assert_linear(|width| {
        let mut hall = Hall::new();
        (0..width as u64).for_each(|less| hall.send(SEATS - less, None));
        for _ in 0..width {
            let (worker, ticket) = hall.start();
            hall.scene.returns(worker, ticket);
        }
        assert!(hall.scene.node.executor.is_empty());
    });
}

#[test]
fn a_small_demand_behind_very_many_large_ones_still_gets_what_is_free() {
    let mut hall = Hall::new();
    [2, SEATS - 2].into_iter().for_each(|wanted| hall.send(wanted, None));
    (3..200).chain([2]).for_each(|wanted| hall.send(wanted, None));
    let (worker, ticket) = hall.start();
    hall.scene.returns(worker, ticket);
    hall.scene.pass(SECOND);
    assert_eq!(hall.holdings(), [SEATS - 2, 2]);
}

#[test]
fn a_task_that_has_waited_on_another_node_keeps_its_place() {
    let mut hall = Hall::new();
    [SEATS, SEATS - 1].into_iter().for_each(|wanted| hall.send(wanted, None));
    hall.send_with(seats(SEATS - 2), None, Haste { age_ms: 100, ..Haste::default() });
    let (worker, ticket) = hall.start();
    hall.scene.returns(worker, ticket);
    assert_eq!(hall.holdings(), [SEATS - 2]);
}

/// All the seats have been wanted for a second, and a later task has had one.
fn passed_over() -> Hall {
    let mut hall = Hall::new();
    [1, SEATS, 2].into_iter().for_each(|wanted| hall.send(wanted, None));
    hall.scene.pass(SECOND);
    hall.send(3, None);
    assert_eq!(hall.holdings(), [1, 2]);
    hall
}

#[test]
fn a_large_demand_that_small_ones_have_passed_gets_what_comes_free() {
    let mut hall = passed_over();
    for _ in 0..2 {
        let (worker, ticket) = hall.start();
        hall.scene.returns(worker, ticket);
    }
    assert_eq!(hall.holdings(), [SEATS]);
}

#[test]
fn it_does_so_though_the_holders_wait_for_something_else() {
    let mut hall = passed_over();
    let (worker, by) = hall.start();
    let waiting = Waiting {
        by,
        request: 1,
        objects: Vec::new(),
        timeout: Some(9 * SECOND),
        aside: false,
        marking: true,
    };
    hall.scene.worker_says(worker, FromWorker::Wait { waiting, count: 0 });
    hall.scene.pass(SECOND * 5 / 4);
    assert_eq!(hall.holdings(), [1, 2]);
}

#[test]
fn a_demand_for_two_things_is_not_passed_for_ever_by_those_for_one() {
    let both = Resources::from([("seat".into(), 1), ("crane".into(), 1)]);
    let scene = Scene::new_as(&Member { resources: both.clone(), ..the_node() });
    let mut hall = Hall { scene, mint: Mint::new(CLIENT, WorkerId::CLIENT) };
    let crane = Resources::from([("crane".into(), 1)]);
    for wanted in [crane, both, seats(1), seats(1)] {
        hall.send_with(wanted, None, Haste::default());
    }
    hall.scene.pass(SECOND);
    let crane = hall.start();
    hall.scene.returns(crane.0, crane.1);
    hall.send_with([("crane".into(), 1)].into(), None, Haste::default());
    let seat = hall.start();
    hall.scene.returns(seat.0, seat.1);
    let holders = hopstep_runtime::view::resources::holders(&hall.scene.node);
    assert_eq!(Vec::from_iter(holders.map(|(_, held)| held.len())), [2]);
}

#[test]
fn small_demands_do_not_wait_for_ever_with_a_large_one() {
    let mut hall = passed_over();
    hall.scene.pass(SECOND * 3 / 2);
    assert_eq!(hall.holdings(), [1, 2, 3]);
}

#[test]
fn a_frozen_worker_loses_its_offer_and_is_told_to_exit_only_once_it_answers() {
    let mut hall = Hall::new();
    hall.send(0, None);
    let (frozen, first) = hall.start();
    hall.scene.worker_says(frozen, FromWorker::Readiness(Readiness::Ready));
    hall.scene.returns(frozen, first);
    hall.send(0, None);
    let (_, second) = hall.scene.offered();
    hall.scene.node.host.told.clear();
    hall.scene.pass(10 * SECOND);
    hall.scene.node.on_lag(Default::default());
    (1..30).for_each(|round| hall.scene.pass(10 * round * SECOND));
    assert!(matches!(hall.scene.offered(), (worker, ticket) if worker != frozen && ticket == second));
    let exits = |hall: &Hall| hall.scene.node.host.told.iter().any(|it| matches!(it, (_, ToWorker::Exit)));
    assert!(!exits(&hall));
    hall.scene.worker_says(frozen, FromWorker::Pulse);
    assert!(exits(&hall));
}

/// A node with this many sixteenths of its memory in use, where the first call of a function is paused.
fn paused_on_a_full_node(sixteenths: u64) -> Hall {
    let mut hall = Hall::new();
    let (limit, used) = (16 << 30, sixteenths << 30);
    hall.scene.pause_a_task();
    hall.scene.node.on_memory(MemoryUse { limit, used, left: limit - used, workers: Vec::new() });
    hall.mint.task(1);
    hall.scene.node.host.sent.clear();
    hall
}

#[test]
fn a_pause_on_a_full_node_does_not_keep_its_functions_turn() {
    for (sixteenths, is_marked, starts) in
        [(13, false, true), (13, true, true), (14, false, true), (14, true, false)]
    {
        let mut hall = paused_on_a_full_node(sixteenths);
        hall.send(0, is_marked.then(|| Marker::new(ROUTE)));
        (1..5).for_each(|round| hall.scene.pass(round * SECOND / 20));
        let has_started = hall.scene.node.host.told.iter().any(|(_, it)| matches!(it, ToWorker::Run(_)));
        let is_held = hall.scene.debug_messages().any(
            |it| matches!(it, Debug::Agent(AgentMessage::Hold { hold, .. }) if hold.result >= Pace::Stopped),
        );
        assert_eq!(has_started, starts, "{sixteenths} {is_marked}");
        assert!(has_started || is_held, "its timeouts must stop while it waits for the resume");
    }
}
