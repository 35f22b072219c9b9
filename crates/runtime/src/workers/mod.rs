//! The workers: the processes of this node, what each holds, and when each starts and ends.

mod bursts;
mod life;
mod loaded;
mod parking;
mod silence;
pub mod thrift;
mod turns;
mod worker;

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::worker::Readiness;
use hopstep_protocol::{BlobId, ObjectId, PeerId, WorkerId};
use rustc_hash::FxHashMap;

pub use self::bursts::{NEXT_TURN, take_turn};
pub use self::life::{
    check_stuck, drain, drain_lane, fork_worker, has_leftovers_of, kill, note_empty, note_exit, note_leaving,
    note_subprocess, reap_workers, remove_worker, retire_some, set_aside, ship_functions, workers_where,
};
pub use self::parking::{contents_of, look_at_parked, look_soon, park};
pub use self::silence::{go_round_silent, note_answer};
pub use self::turns::{Leaving, Turn, Waking};
pub use self::worker::{Circle, Life, Worker};

pub struct Workers {
    ending: Vec<WorkerId>,
    /// A worker is here from its fork until its exit has been dealt with.
    table: FxHashMap<WorkerId, Worker>,
    /// How many have ever been started.
    started: u32,
    bursts: bursts::Bursts,
    /// Empty ones that wait their turn to exit.
    to_retire: VecDeque<WorkerId>,
}

read_only!(Workers.table: FxHashMap<WorkerId, Worker>);

impl Workers {
    /// A client's own process counts as a worker.
    pub fn new(me: PeerId) -> Self {
        let own_process = me.is_guest().then(|| (WorkerId::CLIENT, Worker::client()));
        let (ending, bursts, to_retire) = Default::default();
        Self { table: own_process.into_iter().collect(), started: 0, ending, bursts, to_retire }
    }

    pub fn count_started(&self) -> u32 {
        self.started
    }

    /// The worker gets one more hold on the ref. False if it has exited.
    pub fn add_grant(&mut self, id: WorkerId, object: ObjectId) -> bool {
        self.table.get_mut(&id).map(|worker| worker.grants.count_up(object)).is_some()
    }

    /// Says whether the worker is parked. `None` if it had no hold on the ref.
    pub fn remove_grant(&mut self, id: WorkerId, object: ObjectId) -> Option<bool> {
        let worker = self.table.get_mut(&id)?;
        worker.grants.count_down(object).then_some(worker.parked.is_some())
    }

    pub fn note_defined(&mut self, id: WorkerId, blob: BlobId) {
        self.table.entry(id).and_modify(|worker| _ = worker.defined.insert(blob));
    }

    pub fn note_forgotten(&mut self, id: WorkerId, blob: BlobId) {
        self.table.entry(id).and_modify(|worker| _ = worker.defined.remove(&blob));
    }

    pub fn note_readiness(&mut self, id: WorkerId, readiness: Readiness, now: Duration) {
        let Some(worker) = self.table.get_mut(&id) else { return };
        match (std::mem::replace(&mut worker.readiness, readiness), readiness) {
            (Readiness::Importing, _) => worker.slow_import.end = now,
            (_, Readiness::Importing) => worker.slow_import = worker.turn_began..now,
            _ => {}
        }
        if readiness == Readiness::Ready && worker.starting.is_empty() {
            worker.starting.end = now;
        }
    }

    /// It has answered an interrupt.
    pub fn note_cleaning_up(&mut self, id: WorkerId) {
        self.table.entry(id).and_modify(|worker| worker.is_cleaning_up = true);
    }

    pub fn note_responsive(&mut self, id: WorkerId) {
        self.table.entry(id).and_modify(|worker| worker.is_unresponsive = false);
    }

    /// An idle worker is about to be needed, so it counts as just used.
    pub fn keep_idle(&mut self, id: WorkerId, now: Duration) {
        self.table.entry(id).and_modify(|worker| worker.idle_since = now);
    }

    /// It was forked ahead of its first task.
    pub fn note_prefork(&mut self, id: WorkerId) {
        self.table.entry(id).and_modify(|worker| worker.was_preforked = true);
    }
}
