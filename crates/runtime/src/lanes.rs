//! Queued attempts and idle workers, kept apart by whose they are.

use hopstep_protocol::{PeerId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use crate::queue::DepthQueue;

/// No worker ever serves two lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LaneId {
    /// One client's unmarked work. All of these share the node's slots.
    Client(u64),
    /// The work that one session has marked. It has as many slots again.
    Session(PeerId),
}

impl LaneId {
    pub fn is_production(self) -> bool {
        matches!(self, Self::Client(_))
    }

    pub fn shares_slots_with(self, other: Self) -> bool {
        self == other || self.is_production() && other.is_production()
    }
}

#[derive(Default)]
struct Lane {
    queue: DepthQueue<Ticket>,
    /// Its workers that can start a task, the most recently used last.
    idle: Vec<WorkerId>,
    workers: u32,
}

#[derive(Default)]
pub struct Lanes {
    all: FxHashMap<LaneId, Lane>,
    /// The lanes whose queues are not empty.
    backlogged: Vec<LaneId>,
    /// The workers that have a runnable attempt.
    busy: Vec<WorkerId>,
}

/// Which list a worker is on. One whose task is blocked is on neither.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Listing {
    #[default]
    Unlisted,
    Idle,
    Busy,
}

impl Lanes {
    /// `is_first` is for an attempt that has had its turn in the queue.
    pub fn push(&mut self, id: LaneId, depth: u32, ticket: Ticket, is_first: bool) {
        let queue = &mut self.all.entry(id).or_default().queue;
        if queue.is_empty() {
            self.backlogged.push(id);
        }
        if is_first { queue.push_front(depth, ticket) } else { queue.push(depth, ticket) }
    }

    pub fn peek(&mut self, id: LaneId) -> Option<Ticket> {
        self.all.get_mut(&id)?.queue.peek()
    }

    /// It is quick for an attempt near the front.
    pub fn remove(&mut self, id: LaneId, ticket: Ticket) {
        let Some(lane) = self.all.get_mut(&id) else { return };
        lane.queue.remove(ticket);
        if lane.queue.is_empty() {
            self.backlogged.retain(|other| *other != id);
            if lane.workers == 0 {
                self.all.remove(&id);
            }
        }
    }

    pub fn backlogged(&self) -> &[LaneId] {
        &self.backlogged
    }

    pub fn production_queues(&self) -> impl Iterator<Item = &DepthQueue<Ticket>> {
        self.backlogged.iter().filter(|id| id.is_production()).map(|id| &self.all[id].queue)
    }

    pub fn queued(&self) -> usize {
        self.backlogged.iter().map(|id| self.all[id].queue.len()).sum()
    }

    pub fn busy(&self) -> &[WorkerId] {
        &self.busy
    }

    /// The most recently used comes first.
    pub fn idle(&self, id: LaneId) -> impl Iterator<Item = WorkerId> + Clone + '_ {
        self.all.get(&id).into_iter().flat_map(|lane| lane.idle.iter().rev().copied())
    }

    pub fn count_workers(&self, id: LaneId) -> u32 {
        self.all.get(&id).map_or(0, |lane| lane.workers)
    }

    pub fn add_worker(&mut self, id: LaneId) {
        self.all.entry(id).or_default().workers += 1;
    }

    /// For a worker that is unlisted.
    pub fn remove_worker(&mut self, id: LaneId) {
        let Some(lane) = self.all.get_mut(&id) else { return };
        lane.workers -= 1;
        if lane.workers == 0 && lane.queue.is_empty() {
            self.all.remove(&id);
        }
    }

    pub fn move_worker(&mut self, id: LaneId, worker: WorkerId, from: Listing, to: Listing) {
        if let Some(list) = self.list(id, from) {
            let index = list.iter().rposition(|other| *other == worker);
            list.remove(index.expect("a worker knows which list it is on"));
        }
        self.list(id, to).into_iter().for_each(|list| list.push(worker));
    }

    fn list(&mut self, id: LaneId, listing: Listing) -> Option<&mut Vec<WorkerId>> {
        match listing {
            Listing::Unlisted => None,
            Listing::Idle => self.all.get_mut(&id).map(|lane| &mut lane.idle),
            Listing::Busy => Some(&mut self.busy),
        }
    }
}
