//! Rare orders of events that a seed once found, played to one node by hand, as seeds drift with the code.

use std::time::Duration;

use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, FromTracer, Marker, Motion, Notice, Paused, Progress, Reason,
    SessionRoute, StepId, StopId, ToTracer,
};
use hopstep_protocol::peer::{Message, Run};
use hopstep_protocol::worker::{Ending, FromWorker, ToWorker};
use hopstep_protocol::{Blob, BlobId, Call, Function, JobId, Mint, PeerId, Spec, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use crate::host::SimHost;
use crate::value::Value;

const NODE: PeerId = PeerId::node(1);
const CLIENT: PeerId = PeerId::guest(0xa1);
const SESSION: PeerId = PeerId::guest(0xe1);
const CODE: BlobId = BlobId([1; 16]);

struct Scene {
    node: Runtime<SimHost>,
    tasks: Mint,
}

impl Scene {
    fn new() -> Self {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
        let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        node.on_message(CLIENT, Message::Blob(code));
        Self { node, tasks: Mint::new(CLIENT, WorkerId::CLIENT) }
    }

    fn send_a_marked_task(&mut self) {
        let (task, function) = (self.tasks.task(1), Function { group: CODE, index: 0 });
        let (args, deps, options) = Default::default();
        let spec = Spec {
            call: Call { task, code: CODE, function, args, deps, options },
            job: JobId(task),
            depth: 0,
        };
        let marker = Some(Box::new(Marker::new(SessionRoute { session: SESSION, via: NODE })));
        let run = Run { spec, attempt: 1, solo: false, deps: Vec::new(), loans: Vec::new(), marker };
        self.node.on_message(CLIENT, Message::Run(run));
    }

    /// Starts a marked task, which pauses at once.
    fn pause_a_task(&mut self) -> (WorkerId, StopId) {
        self.send_a_marked_task();
        self.command(Command::Configure(Config { version: 1, ..Config::default() }));
        let offered = self.node.host.told.iter().find_map(|(worker, message)| match message {
            ToWorker::Run(offer) => Some((*worker, offer.ticket)),
            _ => None,
        });
        let (worker, ticket) = offered.expect("the task is offered");
        let stop = StopId { ticket, serial: 1 };
        let paused =
            Paused { stop, reason: Reason::Hardcoded, step: None, frames: Vec::new(), args: String::new() };
        self.tracer_says(worker, FromTracer::Paused(paused));
        self.node.host.told.clear();
        (worker, stop)
    }

    fn command(&mut self, command: Command) {
        self.node.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
        self.node.settle();
    }

    fn tracer_says(&mut self, worker: WorkerId, message: FromTracer) {
        self.node.on_worker(worker, FromWorker::Debug(Box::new(message)));
        self.node.settle();
    }

    fn notices(&self) -> impl Iterator<Item = &Notice> {
        self.node.host.sent.iter().filter_map(|(_, message)| match message {
            Message::Debug(debug) => {
                if let Debug::Notice(notice) = &**debug {
                    Some(notice)
                } else {
                    None
                }
            }
            _ => None,
        })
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
    scene.command(Command::Move { stop, motion: Motion::Continue, step: StepId(1) });
    scene.command(Command::Discard(stop.ticket));
    scene.vouch();
    scene.command(Command::End);
    let orders = scene.orders();
    assert!(orders.is_empty(), "{orders:?}");

    scene.node.host.has_lease = true;
    scene.node.set_time(Duration::from_secs(1));
    scene.node.settle();
    let orders = scene.orders();
    assert!(matches!(orders[0], ToWorker::Interrupt(ticket) if ticket == stop.ticket), "{orders:?}");
}

#[test]
fn a_replaced_attempt_does_not_hold_up_its_neighbour() {
    let mut scene = Scene::new();
    let ((_, replaced), (_, neighbour)) = (scene.pause_a_task(), scene.pause_a_task());
    scene.node.host.has_lease = false;
    scene.command(Command::Discard(replaced.ticket));
    scene.command(Command::Move { stop: neighbour, motion: Motion::Next, step: StepId(1) });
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
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(1) });
    scene.command(Command::Disarm(StepId(1)));
    scene.command(Command::Move { stop, motion: Motion::Next, step: StepId(2) });
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let ending = Ending::Returned([Value::plain(0).pickle(Vec::new(), false)].into_iter().collect());
    scene.node.on_worker(worker, FromWorker::Finished { ticket: stop.ticket, ending });
    scene.node.on_worker_exit(worker, "killed");
    scene.node.settle();
    assert!(
        scene.notices().any(|notice| matches!(notice, Notice::Progress(StepId(2), Progress::Failed(..))))
    );
}

#[test]
fn marked_work_is_not_unmarked_on_the_judgement_of_a_node_with_no_lease() {
    for is_told_by_the_owner in [false, true] {
        let mut scene = Scene::new();
        scene.node.host.has_lease = false;
        scene.send_a_marked_task();
        scene.node.on_peer_lost(SESSION);
        assert!(!scene.offers_a_task_by(60));
        if is_told_by_the_owner {
            let ended = Debug::Agent(AgentMessage::Ended(SESSION));
            scene.node.on_message(CLIENT, Message::Debug(Box::new(ended)));
        } else {
            scene.node.host.has_lease = true;
        }
        assert!(scene.offers_a_task_by(61));
    }
}
