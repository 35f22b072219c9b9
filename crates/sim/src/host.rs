//! The world as a runtime sees it. It only queues; the world acts on that after the turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::warming::Lesson;
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::worker::{OfferCell, Profile, ToWorker};
use hopstep_protocol::{Identity, PeerId, Role, Silence, Ticket, WorkerId};
use hopstep_runtime::Host;

use crate::worker::Worker;

pub struct SimHost {
    me: PeerId,
    pub gateway: PeerId,
    pub has_lease: bool,
    pub now: Duration,
    /// For how long each peer has left a message unanswered.
    pub unanswered: BTreeMap<PeerId, Duration>,
    pub workers: BTreeMap<WorkerId, Worker>,
    pub sent: Vec<(PeerId, Message)>,
    pub told: Vec<(WorkerId, ToWorker)>,
    pub asked: Vec<JobRequest>,
    pub held_open: BTreeSet<PeerId>,
    /// Held open since the last tick, so that a silence is reported afresh.
    pub newly_held: BTreeSet<PeerId>,
    pub silences: Vec<Silence>,
    /// For scenes: the guests that have another gateway, and those that it would seldom ping.
    pub strangers: BTreeSet<PeerId>,
    pub idle: BTreeSet<PeerId>,
    pub briefing: Vec<Message>,
    /// For scenes: the gateway through which each guest was last heard.
    pub routes: BTreeMap<PeerId, PeerId>,
    /// For scenes: how much waits to be sent to each peer.
    pub backlog: usize,
    /// For scenes: what its fork servers have been taught.
    pub lessons: Vec<Lesson>,
    /// For scenes.
    pub are_workers_computing: bool,
}

pub fn identity() -> Identity {
    Identity { user: "ada".into(), role: Role::Oncall }
}

/// Each machine's clock starts somewhere else.
pub fn clock_offset(peer: PeerId) -> Duration {
    Duration::from_secs(peer.0 % 1000)
}

impl SimHost {
    pub fn new(me: PeerId, gateway: PeerId) -> Self {
        let (now, unanswered, workers, sent, told, asked, held_open, newly_held, silences) =
            Default::default();
        Self {
            me,
            gateway,
            has_lease: true,
            now,
            unanswered,
            workers,
            sent,
            told,
            asked,
            held_open,
            newly_held,
            silences,
            strangers: BTreeSet::new(),
            idle: BTreeSet::new(),
            briefing: Vec::new(),
            routes: BTreeMap::new(),
            backlog: 0,
            lessons: Vec::new(),
            are_workers_computing: false,
        }
    }
}

impl Host for SimHost {
    type Agent = hopstep_agent::Agent;

    fn send(&mut self, to: PeerId, message: Message) {
        self.sent.push((to, message));
    }

    fn tell(&mut self, worker: WorkerId, message: ToWorker) {
        if let (ToWorker::Run(offer), Some(worker)) = (&message, self.workers.get_mut(&worker)) {
            assert!(
                worker.cells.iter().all(|cell| cell.index() != offer.cell.index()),
                "a seat is filled twice"
            );
            worker.cells.insert(offer.cell);
        }
        self.told.push((worker, message));
    }

    fn gateway(&self) -> PeerId {
        self.gateway
    }

    fn route_hint(&mut self, _guest: PeerId, _via: PeerId) {}

    fn backlog(&self, _to: PeerId) -> usize {
        self.backlog
    }

    fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.routes.get(&guest).copied()
    }

    fn hold_open(&mut self, session: PeerId, on: bool) {
        self.newly_held.extend(on.then_some(session));
        _ = if on { self.held_open.insert(session) } else { self.held_open.remove(&session) };
    }

    fn set_briefing(&mut self, briefing: Vec<Message>) {
        self.briefing = briefing;
    }

    fn report_silences(&mut self, silences: Vec<Silence>) {
        self.silences = silences;
    }

    fn is_gateway_of(&self, guest: PeerId) -> bool {
        !self.strangers.contains(&guest)
    }

    fn set_idle(&mut self, guest: PeerId, idle: bool) {
        _ = if idle { self.idle.insert(guest) } else { self.idle.remove(&guest) };
    }

    fn unanswering(&self, at_least: Duration) -> Vec<PeerId> {
        self.unanswered.iter().filter(|(_, time)| **time >= at_least).map(|(peer, _)| *peer).collect()
    }

    fn clock(&self) -> Duration {
        self.now
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        guest.is_guest().then(identity)
    }

    fn start_worker(&mut self, worker: WorkerId, _: Option<PeerId>, _: &Profile, _: hopstep_protocol::Needs) {
        self.workers.insert(worker, Worker::new(self.me, worker));
    }

    fn lesson(&self, _: hopstep_protocol::BlobId) -> Lesson {
        self.lessons.last().cloned().unwrap_or_default()
    }

    fn learn(&mut self, _: &Profile, _: hopstep_protocol::Needs, lesson: Lesson) {
        self.lessons.push(lesson);
    }

    fn is_computing(&self, _: WorkerId) -> bool {
        self.are_workers_computing
    }

    fn kill_worker(&mut self, worker: WorkerId) {
        self.workers.entry(worker).and_modify(|worker| worker.is_dead = true);
    }

    fn take_back(&mut self, worker: WorkerId, cell: OfferCell) -> bool {
        self.workers.get_mut(&worker).is_none_or(|worker| worker.cells.remove(&cell))
    }

    fn running(&self, worker: WorkerId) -> Option<Ticket> {
        self.workers.get(&worker)?.running()
    }

    fn ask_control(&mut self, request: JobRequest) {
        self.asked.push(request);
    }

    fn has_lease(&self) -> bool {
        self.has_lease
    }
}
