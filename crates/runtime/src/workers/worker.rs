//! What a node knows of one worker process.

use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::worker::{BRIEF_TURN, OfferCell, Profile, Readiness};
use hopstep_protocol::{BlobId, Call, Function, JobId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::loaded::LoadedGroups;
use super::parking::Parked;
use crate::lanes::{LaneId, Lanes, Listing};

/// A turn that has lasted this long counts against the slots, however it began.
const LONG_TURN: Duration = BRIEF_TURN.saturating_mul(2);
const MAX_WINDOW: u32 = MAX_OFFERS as u32;

/// Where a worker is in its life. It only moves down this list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    Serving,
    /// It takes no more work, and is told to exit after its last attempt.
    Draining,
    Exiting,
    Killed,
    Exited,
}

/// Attempts share a process only within one of these.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Circle {
    Any,
    /// Those that a neighbour has crashed, and that can bear that again.
    Bystanders,
    /// Those of one job that may run only once.
    Job(JobId),
}

pub struct Worker {
    pub lane: LaneId,
    pub profile: Profile,
    pub life: Life,
    pub readiness: Readiness,
    /// From when it was asked for until it could first run a task. Empty until then.
    pub starting: Range<Duration>,
    /// From the start of the turn in which an import last turned out to be slow, to that import's end.
    pub slow_import: Range<Duration>,
    listing: Listing,
    pub grants: crate::ref_map::Holds,
    /// The function groups that it has been sent, and the blobs that it has made itself.
    pub(super) blobs: LoadedGroups,
    pub(super) defined: FxHashSet<BlobId>,
    /// Of the functions that have `max_calls`.
    calls: FxHashMap<Function, u32>,
    /// Attempts that it has been offered and is not known to have started, oldest first.
    pub offers: Vec<Ticket>,
    /// Offer cells that have been used and are free again. The rest follow those that are taken.
    free_cells: Vec<usize>,
    pub(super) offers_made: u64,
    /// Its attempts; those that want the slot; and those that were interrupted and have yet to end.
    pub alive: u32,
    pub runnable: u32,
    pub interrupted: u32,
    pub milli_cpus: u32,
    /// Its latest task is likely to block or has, so nothing is queued behind it.
    pub may_block: bool,
    /// That task has started or resumed without a slot, and has yet to block.
    pub is_aside: bool,
    /// That task is cancelled, and only finishes an import.
    pub is_unwanted: bool,
    /// It was forked ahead of its first task, which is not to blame for what it imported meanwhile.
    pub was_preforked: bool,
    /// How many runnable attempts it may have.
    pub window: u32,
    /// How often its slot has changed hands since the last tick, and for how many ticks it has not.
    turns: u32,
    pub still_ticks: u32,
    pub turn_began: Duration,
    pub last_turn: Duration,
    /// Its last turn was short, so the next is likely to be.
    pub is_quick: bool,
    last_running: Option<Ticket>,
    /// In a shared worker: a reply came for a task while another had the slot.
    pub(super) has_woken_tasks: bool,
    /// It has yet to answer an interrupt, so something may be stuck holding Python's lock.
    pub is_unresponsive: bool,
    /// It has left an offer unclaimed for long, and has not been heard of since.
    pub(super) is_silent: bool,
    pub idle_since: Duration,
    /// It is running its exit handlers, so a kill could lose what its tasks wrote.
    pub is_cleaning_up: bool,
    /// It is draining only for the debugger's sake.
    pub is_set_aside: bool,
    /// That of its latest task.
    pub depth: u32,
    pub circle: Circle,
    /// Those that it ran as it said that it is leaving. Their threads may run until it exits.
    pub(super) last_jobs: Vec<JobId>,
    /// Those that may have started one of its subprocesses.
    pub(super) spawning_jobs: Vec<JobId>,
    /// While a ref that has outlived its task here may have no value.
    pub(super) parked: Option<Box<Parked>>,
}

impl Worker {
    pub(super) fn new(lane: LaneId, profile: Profile, now: Duration) -> Self {
        let (grants, blobs, defined, calls, offers, free_cells) = Default::default();
        Self {
            lane,
            profile,
            life: Life::Serving,
            readiness: Readiness::Starting,
            starting: now..now,
            slow_import: Range::default(),
            listing: Listing::Unlisted,
            grants,
            blobs,
            defined,
            calls,
            offers,
            free_cells,
            offers_made: 0,
            alive: 0,
            runnable: 0,
            interrupted: 0,
            milli_cpus: 0,
            may_block: false,
            is_aside: false,
            is_unwanted: false,
            was_preforked: false,
            window: 4,
            turns: 0,
            still_ticks: 0,
            turn_began: now,
            last_turn: Duration::ZERO,
            is_quick: false,
            last_running: None,
            has_woken_tasks: false,
            is_unresponsive: false,
            is_silent: false,
            idle_since: now,
            is_cleaning_up: false,
            is_set_aside: false,
            depth: 0,
            circle: Circle::Any,
            last_jobs: Vec::new(),
            spawning_jobs: Vec::new(),
            parked: None,
        }
    }

    /// A client's own process. It is in no lane's lists.
    pub(super) fn client() -> Self {
        let profile = Profile { is_shared: true, ..Profile::plain(0, BlobId([0; 16])) };
        Self { alive: 1, runnable: 1, ..Self::new(LaneId::Client(0), profile, Duration::ZERO) }
    }

    /// The process of a task that is blocked is that task's alone.
    pub fn takes_offers(&self) -> bool {
        self.life == Life::Serving
            && self.parked.is_none()
            && self.offers.len() < MAX_OFFERS
            && (self.profile.is_shared || self.runnable == self.alive)
    }

    pub(super) fn drain(&mut self) {
        (self.life, self.is_set_aside) = (self.life.max(Life::Draining), false);
    }

    /// Call this after any change to its counts or its life.
    pub(super) fn relist(&mut self, id: WorkerId, lanes: &mut Lanes) {
        let listing = match self.runnable {
            _ if id == WorkerId::CLIENT || self.life >= Life::Killed => Listing::Unlisted,
            1.. => Listing::Busy,
            0 if self.takes_offers() => Listing::Idle,
            0 => Listing::Unlisted,
        };
        if listing != self.listing {
            lanes.move_worker(self.lane, id, std::mem::replace(&mut self.listing, listing), listing);
        }
    }

    pub fn has_work_waiting(&self) -> bool {
        self.runnable > 1 && (self.has_woken_tasks || !self.offers.is_empty())
    }

    pub(super) fn cell(&mut self, ticket: Ticket, call: &Call, now: Duration) -> OfferCell {
        assert!(self.takes_offers() && self.profile.fits(call, self.profile.is_shared));
        self.offers_made += 1;
        let cell = OfferCell::new(self.offers_made, self.free_cells.pop().unwrap_or(self.offers.len()));
        self.offers.push(ticket);
        if self.runnable == 0 {
            (self.still_ticks, self.turn_began, self.is_unwanted) = (0, now, false);
        }
        self.alive += 1;
        self.runnable += 1;
        self.milli_cpus = call.options.milli_cpus;
        if let most @ 1.. = call.options.process().max_calls {
            let calls = self.calls.entry(call.function).or_default();
            *calls += 1;
            if *calls >= most {
                self.drain();
            }
        }
        cell
    }

    pub(super) fn vacate(&mut self, ticket: Ticket, cell: OfferCell) {
        if let Some(index) = self.offers.iter().position(|offer| *offer == ticket) {
            self.free_cells.push(cell.index());
            self.offers.remove(index);
        }
    }

    pub fn is_in_long_turn(&self, now: Duration) -> bool {
        now >= self.turn_began + LONG_TURN
    }

    pub(super) fn end_turn(&mut self, now: Duration) {
        (self.turns, self.is_unwanted) = (self.turns + 1, false);
        self.is_quick = !self.is_in_long_turn(now);
        self.last_turn = now - self.turn_began.max(self.starting.end);
        (self.still_ticks, self.turn_began, self.is_aside) = (0, now, false);
    }

    /// Gives the number of ticks for which one task has kept the slot.
    pub(super) fn note_tick(&mut self, running: Option<Ticket>) -> u32 {
        let turns = std::mem::take(&mut self.turns);
        // About two ticks' worth of work, as the node may not look in between.
        self.window = ((self.window + 2 * turns + 3) / 2).clamp(2, MAX_WINDOW);
        let same = std::mem::replace(&mut self.last_running, running) == running && turns == 0;
        self.still_ticks = if same { self.still_ticks + 1 } else { 0 };
        self.still_ticks
    }

    /// The code and functions that it has, or has made.
    pub fn blobs_in_use(&self) -> impl Iterator<Item = &BlobId> {
        self.blobs.held().chain(&self.defined).chain([&self.profile.code])
    }
}
