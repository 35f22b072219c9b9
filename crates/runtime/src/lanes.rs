//! Queued attempts and idle workers, kept apart by whose they are.

use std::time::Duration;

use hopstep_protocol::{PeerId, Tenant, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use crate::queue::DepthQueue;

/// About how far back a lane's use of slots counts.
const MEMORY: Duration = Duration::from_millis(400);
/// A lane is dwarfed by one that keeps this many slots busy, and this many times as many as it does.
const HEAVY: f32 = 0.5;
const DWARFED_BY: f32 = 8.0;
/// The time includes start-ups and a shared core, so tasks of 2 ms often average over 5. See journal/2961-beside-a-batch.md.
const SHORT_TASK: Duration = Duration::from_millis(25);

/// No worker ever serves two lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LaneId {
    /// One client's unmarked work. All of these share the node's slots.
    Client(u64),
    /// The work that one session has marked. All of these share as many slots again.
    Session(PeerId),
}

impl LaneId {
    pub fn is_production(self) -> bool {
        matches!(self, Self::Client(_))
    }

    pub fn session(self) -> Option<PeerId> {
        if let Self::Session(session) = self { Some(session) } else { None }
    }

    pub fn shares_slots_with(self, other: Self) -> bool {
        self.is_production() == other.is_production()
    }
}

#[derive(Default)]
struct Lane {
    queue: DepthQueue<Ticket>,
    /// Its workers that can start a task, the most recently used last.
    idle: Vec<WorkerId>,
    workers: u32,
    /// That of its latest task.
    tenant: Tenant,
    /// How many of its workers are busy, and the moving average of that as of `averaged_at`.
    running: u32,
    recent: f32,
    /// How many tasks it has started in the time that `recent` covers.
    starts: f32,
    averaged_at: Duration,
}

impl Lane {
    fn recent_at(&self, now: Duration) -> f32 {
        let elapsed = (now - self.averaged_at).as_secs_f32() / MEMORY.as_secs_f32();
        self.recent + (self.running as f32 - self.recent) * elapsed / (1.0 + elapsed)
    }

    fn starts_at(&self, now: Duration) -> f32 {
        self.starts / (1.0 + (now - self.averaged_at).as_secs_f32() / MEMORY.as_secs_f32())
    }

    fn is_active(&self) -> bool {
        self.running > 0 || !self.queue.is_empty()
    }
}

/// What a lane's share is worked out from.
pub struct LaneUse<'a> {
    pub user: &'a str,
    pub is_low: bool,
    pub running: u32,
    pub recent: f32,
    /// Its tasks have lately kept a slot for less than `SHORT_TASK`, on average.
    pub has_short_tasks: bool,
    pub has_queue: bool,
}

#[derive(Default)]
pub struct Lanes {
    all: FxHashMap<LaneId, Lane>,
    now: Duration,
    /// The lanes that have a busy worker or a queue, and those that have a queue.
    active: Vec<LaneId>,
    backlogged: Vec<LaneId>,
    /// The workers that have a runnable attempt.
    busy: Vec<WorkerId>,
    /// How many clients have a worker for unmarked work.
    clients: u32,
}

/// Where an attempt joins the others of its depth.
#[derive(Clone, Copy)]
pub enum Place {
    /// It has had its turn in the queue.
    First,
    Last,
    OnPile,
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
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn push(&mut self, id: LaneId, tenant: &Tenant, depth: u32, ticket: Ticket, place: Place) {
        let lane = self.all.entry(id).or_default();
        if !lane.is_active() {
            self.active.push(id);
        }
        if lane.queue.is_empty() {
            self.backlogged.push(id);
        }
        if lane.tenant.client != tenant.client {
            lane.tenant = tenant.clone();
        }
        match place {
            Place::First => lane.queue.push_front(depth, ticket),
            Place::Last => lane.queue.push(depth, ticket),
            Place::OnPile => lane.queue.push_on_pile(depth, ticket, |_| false),
        }
    }

    pub fn peek(&mut self, id: LaneId) -> Option<Ticket> {
        self.all.get_mut(&id)?.queue.peek()
    }

    /// Removes an attempt that is about to be offered to a worker.
    pub fn take(&mut self, id: LaneId, ticket: Ticket) {
        self.all.entry(id).and_modify(|lane| lane.starts += 1.0);
        self.remove(id, ticket);
        self.all.entry(id).and_modify(|lane| lane.queue.note_served());
    }

    /// It is quick for an attempt near the front.
    pub fn remove(&mut self, id: LaneId, ticket: Ticket) {
        let Some(lane) = self.all.get_mut(&id) else { return };
        lane.queue.remove(ticket);
        if lane.queue.is_empty() {
            self.backlogged.retain(|other| *other != id);
            if !lane.is_active() {
                self.active.retain(|other| *other != id);
            }
            if lane.workers == 0 {
                self.all.remove(&id);
            }
        }
    }

    pub fn has_queue(&self) -> bool {
        !self.backlogged.is_empty()
    }

    pub fn has_production_queue(&self) -> bool {
        self.production_queues().next().is_some()
    }

    pub fn active(&self) -> impl Iterator<Item = (LaneId, LaneUse<'_>)> {
        self.active.iter().map(|id| {
            let lane @ Lane { tenant, running, .. } = &self.all[id];
            let (recent, has_queue) = (lane.recent_at(self.now), !lane.queue.is_empty());
            let has_short_tasks =
                recent * MEMORY.as_secs_f32() < lane.starts_at(self.now) * SHORT_TASK.as_secs_f32();
            let (user, is_low, running) = (&tenant.user, tenant.is_low, *running);
            (*id, LaneUse { user, is_low, running, recent, has_short_tasks, has_queue })
        })
    }

    /// Whether another lane has lately used many times as much of the slots.
    pub fn is_dwarfed(&self, id: LaneId) -> bool {
        let own = self.all.get(&id).map_or(0.0, |lane| lane.recent_at(self.now));
        self.active().any(|(_, other)| other.recent > HEAVY.max(DWARFED_BY * own))
    }

    pub fn user(&self, id: LaneId) -> &str {
        &self.all[&id].tenant.user
    }

    /// Each client's unmarked attempts, and whether it has low priority.
    pub fn client_queues(&self) -> impl Iterator<Item = (u64, bool, &DepthQueue<Ticket>)> {
        self.active.iter().filter_map(|id| match (id, &self.all[id]) {
            (LaneId::Client(client), lane) => Some((*client, lane.tenant.is_low, &lane.queue)),
            (LaneId::Session(_), _) => None,
        })
    }

    pub fn queues(&self) -> impl Iterator<Item = &DepthQueue<Ticket>> {
        self.backlogged.iter().map(|id| &self.all[id].queue)
    }

    /// How many of the sessions' attempts run or are queued.
    #[inline]
    pub fn marked_runnable(&self) -> u32 {
        let lanes = self.active.iter().filter(|id| !id.is_production()).map(|id| &self.all[id]);
        lanes.map(|lane| lane.running + lane.queue.len() as u32).sum()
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

    pub fn count_clients(&self) -> u32 {
        self.clients
    }

    /// How many attempts the lane has queued, or has lately started.
    pub fn count_latest(&self, id: LaneId) -> usize {
        self.all.get(&id).map_or(0, |lane| lane.queue.len() + lane.starts_at(self.now) as usize)
    }

    pub fn add_worker(&mut self, id: LaneId) {
        let lane = self.all.entry(id).or_default();
        self.clients += u32::from(lane.workers == 0 && id.is_production());
        lane.workers += 1;
    }

    /// For a worker that is unlisted.
    pub fn remove_worker(&mut self, id: LaneId) {
        let Some(lane) = self.all.get_mut(&id) else { return };
        lane.workers -= 1;
        self.clients -= u32::from(lane.workers == 0 && id.is_production());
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
        let change = i32::from(to == Listing::Busy) - i32::from(from == Listing::Busy);
        let Some(lane) = self.all.get_mut(&id).filter(|_| change != 0) else { return };
        let was_active = lane.is_active();
        (lane.recent, lane.starts) = (lane.recent_at(self.now), lane.starts_at(self.now));
        lane.averaged_at = self.now;
        lane.running = lane.running.strict_add_signed(change);
        match (was_active, lane.is_active()) {
            (false, true) => self.active.push(id),
            (true, false) => self.active.retain(|other| *other != id),
            _ => {}
        }
    }

    fn list(&mut self, id: LaneId, listing: Listing) -> Option<&mut Vec<WorkerId>> {
        match listing {
            Listing::Unlisted => None,
            Listing::Idle => self.all.get_mut(&id).map(|lane| &mut lane.idle),
            Listing::Busy => Some(&mut self.busy),
        }
    }
}
