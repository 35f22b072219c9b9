//! When a stop has to wait for a probe, and when it need not.

use std::time::Duration;

use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, FromTracer, Marker, Motion, Notice, Pace, Paused, ProbeId, Reason,
    SessionRoute, StepId, StopId,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, WorkerId};

use super::executor::Scene;
use super::{CLIENT, NODE, SESSION, call, the_node};

const OWNER: PeerId = PeerId::node(2);
const STEP: StepId = StepId(1);
const MS: Duration = Duration::from_millis(1);

impl Scene {
    fn below_a_node() -> Self {
        let mut scene = Self::new();
        scene.owner = OWNER;
        scene
    }

    fn to_agents(&self) -> impl Iterator<Item = &AgentMessage> {
        self.debug_messages()
            .filter_map(|it| if let Debug::Agent(message) = it { Some(message) } else { None })
    }

    fn probes(&self) -> Vec<ProbeId> {
        let id = |it: &_| if let AgentMessage::Probe { id, .. } = it { Some(*id) } else { None };
        self.to_agents().filter_map(id).collect()
    }

    fn reported(&self) -> Vec<Pace> {
        let pace = |it: &_| if let AgentMessage::Hold { hold, .. } = it { Some(hold.below) } else { None };
        self.to_agents().filter_map(pace).collect()
    }

    fn shown(&self) -> usize {
        self.notices().filter(|notice| matches!(notice, Notice::Paused(_))).count()
    }

    fn hear(&mut self, message: AgentMessage) {
        self.node.on_message(OWNER, Message::Debug(Box::new(Debug::Agent(message))));
        self.node.settle();
    }

    fn answer_probe(&mut self) {
        self.hear(AgentMessage::Probed(self.probes().pop().expect("a probe has set out")));
    }

    /// Leaves a stop that has been shown, and forgets what was sent until then.
    fn begin_a_step(&mut self) -> (WorkerId, StopId) {
        let (worker, stop) = self.pause_a_task();
        assert_eq!(self.shown(), 0);
        self.answer_probe();
        assert_eq!(self.shown(), 1);
        self.node.host.sent.clear();
        self.command(Command::Move { stop, motion: Motion::Next, step: STEP, by: None });
        self.tracer_says(worker, FromTracer::Resumed(stop));
        (worker, StopId { serial: 2, ..stop })
    }

    fn land(&mut self, worker: WorkerId, stop: StopId) {
        let (frames, args) = Default::default();
        let paused = Paused { stop, reason: Reason::Step, step: Some(STEP), frames, args, call: None };
        self.tracer_says(worker, FromTracer::Paused(paused));
    }
}

#[test]
fn a_short_step_never_lets_go_of_the_timers_above_and_is_shown_at_once() {
    let mut scene = Scene::below_a_node();
    let (worker, landing) = scene.begin_a_step();
    scene.pass(5 * MS);
    scene.land(worker, landing);
    assert_eq!((scene.shown(), scene.probes().len(), scene.reported()), (1, 0, vec![Pace::Paused]));
}

#[test]
fn a_long_step_lets_them_run_and_its_landing_waits_for_a_probe_of_its_own() {
    let mut scene = Scene::below_a_node();
    let (worker, landing) = scene.begin_a_step();
    scene.pass(50 * MS);
    assert_eq!(scene.reported(), [Pace::Normal]);
    scene.land(worker, landing);
    let own = scene.probes()[0];
    scene.hear(AgentMessage::Probed(ProbeId { rises: own.rises - 1, ..own }));
    assert_eq!(scene.shown(), 0);
    scene.answer_probe();
    assert_eq!(scene.shown(), 1);
}

#[test]
fn a_task_that_ends_during_a_step_leaves_its_owner_no_hold() {
    let mut scene = Scene::below_a_node();
    let (worker, landing) = scene.begin_a_step();
    scene.returns(worker, landing.ticket);
    assert_eq!(scene.reported(), [Pace::Normal]);
}

#[test]
fn the_probe_for_an_into_makes_its_round_before_the_child_starts() {
    let mut scene = Scene::below_a_node();
    let route = SessionRoute { session: SESSION, via: NODE };
    scene.send_with(Marker { step: Some(STEP), ..Marker::new(route) });
    scene.node.settle();
    scene.answer_probe();
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (worker, ticket) = scene.offered();
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    scene.worker_says(worker, FromWorker::Started(ticket));
    scene.land(worker, StopId { ticket, serial: 1 });
    assert_eq!((scene.shown(), scene.probes().len()), (1, 1));
    assert!(scene.reported().iter().all(|pace| *pace >= Pace::Stopped), "{:?}", scene.reported());
}

#[test]
fn an_into_needs_no_probe_if_the_owner_holds_the_child_already_and_it_lands_soon() {
    for (wait, shown_and_probes) in [(5 * MS, (1, 0)), (50 * MS, (0, 1))] {
        let mut scene = Scene::below_a_node();
        let route = SessionRoute { session: SESSION, via: NODE };
        scene.send_with(Marker { step: Some(STEP), ..Marker::new(route) });
        scene.hear(AgentMessage::HeldAbove(Mint::new(CLIENT, WorkerId::CLIENT).task(1)));
        scene.node.host.sent.retain(|(to, _)| *to != OWNER);
        scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
        let (worker, ticket) = scene.offered();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        scene.worker_says(worker, FromWorker::Started(ticket));
        scene.pass(wait);
        scene.land(worker, StopId { ticket, serial: 1 });
        assert_eq!((scene.shown(), scene.probes().len()), shown_and_probes);
    }
}

#[test]
fn an_owner_that_has_said_so_holds_the_child_though_the_step_ends_before_any_report() {
    for (wait, is_said) in [(5 * MS, true), (50 * MS, false)] {
        let mut scene = Scene::below_a_node();
        scene.node.on_member(&Member { name: "n2".into(), peer: OWNER, ..the_node() });
        let (worker, StopId { ticket, .. }) = scene.begin_a_step();
        scene.pass(wait);
        let (task, mut child) = (Mint::new(NODE, worker).task(1), call(Mint::new(NODE, worker).task(1)));
        child.options.node = Some("n2".into());
        scene.node.on_worker(worker, FromWorker::Launch(Launch { by: ticket, call: child, debug: None }));
        scene.tracer_says(worker, FromTracer::Free { ticket, chosen: Some((task, STEP)) });
        assert_eq!(scene.to_agents().any(|it| matches!(it, AgentMessage::HeldAbove(_))), is_said);
        scene.command(Command::Disarm(STEP));
        scene.pass(100 * MS);
        assert_eq!(scene.reported().last(), Some(&Pace::Stopped));
    }
}

#[test]
fn a_task_that_may_be_a_reader_probes_at_once_and_soon_lets_go_if_it_is_not() {
    let mut scene = Scene::below_a_node();
    let (worker, stop) = scene.pause_a_task();
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    scene.node.host.sent.clear();
    scene.hear(AgentMessage::MayLand(Mint::new(CLIENT, WorkerId::CLIENT).task(1)));
    assert_eq!((scene.probes().len(), scene.reported()), (1, vec![Pace::Stopped]));
    scene.pass(50 * MS);
    assert_eq!(scene.reported(), [Pace::Stopped, Pace::Normal]);
}

#[test]
fn a_probe_ends_at_an_ancestor_whose_own_hold_has_passed() {
    let mut scene = Scene::below_a_node();
    let (worker, stop) = scene.pause_a_task();
    let task = Mint::new(NODE, worker).task(1);
    scene.worker_says(worker, FromWorker::Launch(Launch { by: stop.ticket, call: call(task), debug: None }));
    let own = scene.probes()[0];
    let mut is_passed_on = |message| {
        scene.hear(message);
        scene.node.host.sent.clear();
        scene.hear(AgentMessage::Probe { task, origin: OWNER, id: own });
        let is_answered = scene.to_agents().any(|it| matches!(it, AgentMessage::Probed(_)));
        assert_eq!(scene.probes().is_empty(), is_answered);
        !is_answered
    };
    assert!(is_passed_on(AgentMessage::Probed(ProbeId { rises: own.rises + 1, ..own })));
    assert!(!is_passed_on(AgentMessage::Probed(own)));
}

#[test]
fn a_child_is_not_stopped_for_a_step_that_has_ended() {
    for has_ended in [false, true] {
        let mut scene = Scene::below_a_node();
        let (worker, StopId { ticket, .. }) = scene.begin_a_step();
        let task = Mint::new(NODE, worker).task(1);
        scene.worker_says(worker, FromWorker::Launch(Launch { by: ticket, call: call(task), debug: None }));
        if has_ended {
            scene.command(Command::Disarm(STEP));
        }
        scene.node.host.sent.clear();
        scene.tracer_says(worker, FromTracer::Free { ticket, chosen: Some((task, STEP)) });
        assert_eq!(scene.notices().any(|it| matches!(it, Notice::Progress(STEP, _))), !has_ended);
    }
}
