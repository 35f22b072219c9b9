//! Giving queued attempts to workers.
//!
//! A busy worker is offered its next few tasks ahead of time, so that it never waits for the node. Offers are
//! taken back when a slot is free, or when the task in front blocks or turns out to be long.
//!
//! A task that blocks keeps its process. So one that is known to block soon goes to a process of its own at once,
//! without a slot, and the kernel shares the core meanwhile. That keeps the other tasks back to back in one process.

use std::time::Duration;

use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::worker::{Offer, Readiness, ToWorker};
use hopstep_protocol::{Outcome, Ticket, WorkerId};
use smallvec::SmallVec;

use super::blocking_history::BlockingHistory;
use super::shares::Share;
use super::{
    Attempt, AttemptState, admission, deadlines, fence, intake, late_readers, running, rushes, shares,
    start_ups, starting,
};
use crate::agent::{DebugAttempt, Records};
use crate::lanes::{LaneId, Place};
use crate::timers::Alarm;
use crate::workers::{Turn, Worker};
use crate::{Host, Runtime, agent, objects, workers};

const TICK: Duration = Duration::from_millis(1);
/// A task that keeps its worker for this many ticks has nothing queued behind it, and in a shared worker shares
/// Python's lock with the tasks that have woken.
const LONG_TICKS: u32 = 3;
/// How many brief tasks may be under way for each slot. The node may hear of their blocking only at its next tick.
const BRIEF_PER_SLOT: u32 = 8;
/// Slots that a client has lately kept busy.
const LIGHT_CLIENT: f32 = 0.1;
const DEADLOCK_PATIENCE: Duration = Duration::from_secs(1);
/// While this much waits to be sent to an owner, its tasks do not start. Their results would only pile up here.
const MOST_UNSENT_BYTES: usize = 64 << 20;
const UNSENT_POLL: Duration = Duration::from_millis(5);

/// What the workers that share a set of slots are doing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct SlotUse {
    /// Those that count against the slots.
    busy: u32,
    /// Those of them that have not blocked. Any number of the others may have woken at once.
    leaves: u32,
    leaf_milli_cpus: u64,
    milli_cpus: u64,
    /// The part of that which will not be over in a moment.
    lasting_milli_cpus: u64,
    /// The same for the lane that asks.
    own_lasting_milli_cpus: u64,
    /// Those that may keep their slots for long.
    long_tasks: u32,
    /// The asking lane's tasks that are under way without a slot.
    brief: u32,
}

/// One look at the busy workers, which serves a run of offers in one lane. A look for each would grow with the slots.
struct Census {
    lane: LaneId,
    usage: SlotUse,
    /// The lane's workers that an offer might go behind, and how many runnable attempts each has.
    open: SmallVec<[(WorkerId, u32); 8]>,
}

impl Census {
    fn take(rt: &Runtime<impl Host>, share: &Share) -> Self {
        let mut census = Self { lane: share.lane, usage: SlotUse::default(), open: SmallVec::new() };
        for (id, worker) in busy_workers(rt, share.lane) {
            census.usage.count(worker, 1, share.lane, share.is_low, rt.now);
            if worker.lane == share.lane && !worker.may_block {
                census.open.push((id, worker.runnable));
            }
        }
        census
    }

    /// Counts a worker that has just had an offer.
    fn count_again(&mut self, id: WorkerId, worker: &Worker, is_low: bool, now: Duration) {
        self.usage.count(worker, 1, self.lane, is_low, now);
        match self.open.iter_mut().find(|(other, _)| *other == id) {
            Some((_, runnable)) => *runnable = worker.runnable,
            None => self.open.extend((!worker.may_block).then_some((id, worker.runnable))),
        }
    }
}

enum Spot {
    Idle(WorkerId),
    /// An idle worker, and no slot.
    Aside(WorkerId),
    Behind(WorkerId),
    NewWorker,
}

/// `again` is for an attempt that has had its turn in the queue.
pub fn enqueue(rt: &mut Runtime<impl Host>, ticket: Ticket, again: bool) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let (lane, awaited) = (attempt.lane(), attempt.debug.is_awaited());
    attempt.state = AttemptState::Queued { lane };
    let depth = if awaited { u32::MAX } else { attempt.spec.depth };
    let place = if attempt.is_rushed { Place::OnPile } else { Place::Last };
    let place = if awaited || again { Place::First } else { place };
    rt.lanes.push(lane, &attempt.spec.call.options.tenant, depth, ticket, place);
}

/// Takes an attempt out of its queue or its offer cell, so that it is `Preparing`. False if it has started.
pub fn unschedule(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    match attempt.state {
        AttemptState::Preparing(_) => return true,
        AttemptState::Running(_) => return false,
        AttemptState::Queued { lane } => rt.lanes.remove(lane, ticket),
        AttemptState::Deferred => {
            rt.executor.admission.withdraw(&attempt.spec, ticket);
            agent::awaits_resume(rt, ticket, false);
        }
        AttemptState::Offered { worker, cell } if rt.host.take_back(worker, cell) => {
            running::leave_worker(rt, ticket);
        }
        AttemptState::Offered { .. } => {
            running::note_started(rt, ticket);
            return false;
        }
    }
    rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.state = AttemptState::Preparing(0));
    true
}

/// Queues a worker's newest offers again, and says whether any was still to be had.
pub fn take_offers_back(rt: &mut Runtime<impl Host>, worker: WorkerId, most: usize) -> bool {
    let offers = rt.workers[&worker].offers.iter().rev().take(most);
    let mut taken = false;
    for ticket in offers.copied().collect::<Vec<_>>() {
        if unschedule(rt, ticket) {
            enqueue(rt, ticket, true);
            taken = true;
        }
    }
    taken
}

pub fn fill_slots(rt: &mut Runtime<impl Host>) {
    admission::readmit(rt);
    fill_lanes(rt);
    if !rt.lanes.has_production_queue() && steal(rt) {
        fill_lanes(rt);
    }
    starting::bypass_starting_workers(rt);
}

fn fill_lanes(rt: &mut Runtime<impl Host>) {
    if !rt.lanes.has_queue() {
        return;
    }
    let mut shares = shares::shares(rt);
    let mut census = None;
    while let Some(share) = shares.next() {
        if !fill_one(rt, share, &mut census) {
            let lane = share.lane;
            shares.close(lane, rt.lanes.peek(lane).is_some());
        }
    }
}

/// Deals with the lane's first attempt. False if that has to wait, or there is none.
fn fill_one(rt: &mut Runtime<impl Host>, share: &mut Share, last_census: &mut Option<Census>) -> bool {
    let lane = share.lane;
    // It is put back only after a plain offer, as anything else may change any worker.
    let census = last_census.take().filter(|census| census.lane == lane && lane.is_production());
    let Some(ticket) = rt.lanes.peek(lane) else { return false };
    if deadlines::drops_if_late(rt, ticket) {
        return true;
    }
    if rt.host.backlog(rt.executor.attempts[&ticket].owner) > MOST_UNSENT_BYTES {
        rt.timers.set(Alarm::Balance, rt.now + UNSENT_POLL);
        return false;
    }
    if !lane.is_production() {
        if agent::fences_start(rt, ticket) {
            return false;
        }
        agent::choosing_worker(rt, ticket);
    } else if !rt.host.has_lease() && fence::defers_start(rt, ticket) {
        return true;
    }
    let history = rt.executor.blocking_history.of(rt.executor.attempts[&ticket].spec.call.function);
    if !admission::admit(rt, lane, ticket, history) {
        return true;
    }
    let mut census = census.unwrap_or_else(|| Census::take(rt, share));
    debug_assert_eq!(census.usage, usage_of(rt, lane, share.is_low));
    let attempt = &rt.executor.attempts[&ticket];
    let must_claim = attempt.reads_marked_result();
    let mut spot = find_spot(rt, attempt, history, share, &census, attempt.debug.is_awaited());
    if spot.is_none() && running::is_shared(rt, attempt) && may_be_deadlocked(rt, lane, attempt.spec.depth) {
        spot = find_spot(rt, &rt.executor.attempts[&ticket], history, share, &census, true);
    }
    let Some(spot) = spot else { return false };
    let is_job = history.may_block() && intake::begins_job(rt, ticket);
    let is_rushed_job = is_job && rt.executor[&ticket].is_rushed;
    if is_rushed_job && rushes::holds_back(rt, ticket, share, has_slot(rt, &census.usage, 1000)) {
        return false;
    }
    if matches!(spot, Spot::NewWorker) && workers::thrift::puts_off_fork(rt, lane, ticket) {
        return false;
    }
    rt.lanes.take(lane, ticket);
    if must_claim && agent::claims_arguments(rt, ticket) {
        return true;
    }
    if is_job {
        intake::note_job(rt, ticket, lane);
    }
    if is_rushed_job {
        rushes::note_start(rt, ticket, lane);
    }
    share.running += u32::from(!matches!(spot, Spot::Behind(_)));
    let worker = match spot {
        Spot::Idle(worker) | Spot::Aside(worker) | Spot::Behind(worker) => worker,
        Spot::NewWorker => running::start_worker(rt, lane, ticket),
    };
    if rt.workers[&worker].runnable > 0 {
        census.usage.count(&rt.workers[&worker], -1, lane, share.is_low, rt.now);
    }
    offer_to(rt, worker, ticket, history, matches!(spot, Spot::Aside(_)));
    if !must_claim && !matches!(spot, Spot::NewWorker) {
        census.count_again(worker, &rt.workers[&worker], share.is_low, rt.now);
        *last_census = Some(census);
    }
    true
}

fn busy_workers(rt: &Runtime<impl Host>, lane: LaneId) -> impl Iterator<Item = (WorkerId, &Worker)> + Clone {
    let busy = rt.lanes.busy().iter().map(|id| (*id, &rt.workers[id]));
    busy.filter(move |(_, worker)| worker.lane.shares_slots_with(lane))
}

pub fn busy_in_production(rt: &Runtime<impl Host>) -> impl Iterator<Item = (WorkerId, &Worker)> + Clone {
    busy_workers(rt, LaneId::Client(0))
}

fn usage_of(rt: &Runtime<impl Host>, lane: LaneId, is_low: bool) -> SlotUse {
    let mut usage = SlotUse::default();
    busy_workers(rt, lane).for_each(|(_, worker)| usage.count(worker, 1, lane, is_low, rt.now));
    usage
}

impl SlotUse {
    /// Adds a busy worker, or with a `sign` of -1 takes it out. Work of low priority holds no slot against other work.
    #[inline]
    fn count(&mut self, worker: &Worker, sign: i32, lane: LaneId, is_low: bool, now: Duration) {
        // An import holds a slot only against its own client, whose other new workers would import too.
        // A worker that is slow to start waits for a fork server's import.
        let (is_long, is_own) = (worker.is_in_long_turn(now), worker.lane == lane);
        let is_importing =
            worker.readiness == Readiness::Importing || worker.readiness == Readiness::Starting && is_long;
        if is_importing && !is_own || worker.is_unwanted || worker.profile.is_low && !is_low {
            return;
        }
        let one = |sum: &mut u32, counts: bool| *sum = sum.wrapping_add_signed(sign * i32::from(counts));
        if worker.is_aside && !is_long {
            return one(&mut self.brief, is_own);
        }
        let milli_cpus = i64::from(sign) * i64::from(worker.milli_cpus);
        let cpus =
            |sum: &mut u64, counts: bool| *sum = sum.wrapping_add_signed(milli_cpus * i64::from(counts));
        let is_lasting = is_long || !worker.may_block;
        one(&mut self.busy, true);
        one(&mut self.leaves, !worker.may_block);
        one(&mut self.long_tasks, is_long || is_lasting && !worker.is_quick);
        cpus(&mut self.milli_cpus, true);
        cpus(&mut self.leaf_milli_cpus, !worker.may_block);
        cpus(&mut self.lasting_milli_cpus, is_lasting);
        cpus(&mut self.own_lasting_milli_cpus, is_lasting && is_own);
    }
}

/// Tasks that ask for little or no CPU get only so many processes.
pub fn most_busy(slots: u32) -> u32 {
    4 * slots + 12
}

fn has_slot(rt: &Runtime<impl Host>, usage: &SlotUse, milli_cpus: u32) -> bool {
    let fits = usage.milli_cpus + u64::from(milli_cpus) <= u64::from(rt.slots) * 1000;
    usage.busy == 0 || (fits || milli_cpus == 0) && usage.busy < most_busy(rt.slots)
}

/// Whether a lane may start a task though no slot is free. If its tasks or the others are short, the kernel shares
/// the core as fairly, and saves handing a slot over through the node.
fn may_borrow(rt: &Runtime<impl Host>, share: &Share, usage: &SlotUse, milli_cpus: u32) -> bool {
    // No engineer waits for another's task, which may never end.
    if !share.lane.is_production() && share.running == 0 {
        return true;
    }
    let is_within_share =
        usage.own_lasting_milli_cpus + u64::from(milli_cpus) <= u64::from(share.whole_slots()) * 1000;
    // Another client's many small shares of a CPU do not keep out a lane's first task.
    let most = 2 * rt.slots + 2;
    is_within_share
        && !share.is_low
        && !share.has_all(rt.slots)
        && (usage.leaves < most || share.running == 0 && usage.leaf_milli_cpus < u64::from(most) * 1000)
        && (share.is_light() || (share.has_short_tasks || usage.long_tasks == 0) && !share.must_yield)
}

/// Whether each slot may be waiting for a lock that a blocked task in the same shared worker holds. Only a
/// deeper task can then be the one that they all wait for.
fn may_be_deadlocked(rt: &mut Runtime<impl Host>, lane: LaneId, depth: u32) -> bool {
    let mut still_since = Duration::ZERO;
    for (id, worker) in busy_workers(rt, lane) {
        let running = || rt.executor.attempts.get(&rt.host.running(id)?);
        if worker.alive == worker.runnable || running().is_some_and(|running| running.spec.depth >= depth) {
            return false;
        }
        still_since = still_since.max(worker.turn_began);
    }
    let due = still_since + DEADLOCK_PATIENCE;
    if rt.now < due {
        rt.timers.set(Alarm::Deadlock, due);
    }
    rt.now >= due && depth > 0
}

/// With `awaited`, the attempt starts even if there is no free slot.
fn find_spot<H: Host>(
    rt: &Runtime<H>,
    attempt: &Attempt<H::Agent>,
    history: BlockingHistory,
    share: &Share,
    Census { usage, open, .. }: &Census,
    awaited: bool,
) -> Option<Spot> {
    let (lane, call, is_shared) = (attempt.lane(), &attempt.spec.call, running::is_shared(rt, attempt));
    let (milli_cpus, capacity) = (call.options.milli_cpus, u64::from(rt.slots) * 1000);
    let fits = |(_, worker): &(WorkerId, &Worker)| {
        worker.profile.fits(call, is_shared)
            && (!is_shared || worker.alive == 0 || worker.circle == attempt.circle())
    };
    let mut idle = rt.lanes.idle(lane).map(|id| (id, &rt.workers[&id])).filter(fits);
    let is_over_share = share.is_low || usage.own_lasting_milli_cpus > u64::from(share.whole_slots()) * 1000;
    let must_shrink =
        share.must_yield && !share.is_light() || is_over_share && usage.lasting_milli_cpus > capacity;
    let is_warming_up = rt.executor.late_readers.concern(attempt, rt.now);
    if !is_shared && !is_warming_up && history.is_brief() && milli_cpus <= 1000 && !must_shrink {
        if let Some((id, _)) = rt.workers.ending(rt.now).filter(|(_, it)| it.lane == lane).find(fits)
            && may_queue_in_worker(attempt)
        {
            return Some(Spot::Aside(id));
        }
        let for_parents = idle.clone().find(|(_, worker)| worker.may_block);
        if let Some((id, _)) = for_parents.filter(|_| usage.brief < BRIEF_PER_SLOT * rt.slots) {
            return Some(Spot::Aside(id));
        }
    }
    if awaited
        || !share.must_yield && has_slot(rt, usage, milli_cpus)
        || may_borrow(rt, share, usage, milli_cpus)
    {
        let idle = if is_shared {
            // Sharing with blocked tasks delays them when they wake, so it is for when there are enough processes.
            let may_share =
                || busy_workers(rt, lane).filter(fits).count() + idle.clone().count() >= rt.slots as usize;
            idle.clone().min_by_key(|(_, worker)| worker.alive).filter(|(_, it)| it.alive == 0 || may_share())
        } else if is_warming_up {
            late_readers::choose(idle, attempt.spec.depth)
        } else {
            // Parents and leaves keep to their own processes, whose caches are warm for them.
            idle.clone()
                .take(16)
                .find(|(_, worker)| worker.may_block == history.may_block())
                .or_else(|| idle.next())
        };
        return Some(idle.map_or(Spot::NewWorker, |(id, _)| Spot::Idle(id)));
    }
    if must_shrink || history.may_block() && !is_shared || !may_queue_in_worker(attempt) {
        return None;
    }
    let (mut best, mut fewest) = (None, u32::MAX);
    for &(id, runnable) in open {
        let is_open = |worker| fits(&(id, worker)) && worker.takes_offer_behind(milli_cpus);
        if runnable < fewest && is_open(&rt.workers[&id]) {
            (best, fewest) = (Some(Spot::Behind(id)), runnable);
        }
    }
    best
}

/// In a session's lane, the task in front may pause at any moment.
fn may_queue_in_worker(attempt: &Attempt<impl Records>) -> bool {
    attempt.lane().is_production()
        && attempt.spec.call.options.process().memory == 0
        && !attempt.reads_marked_result()
        && !has_large_inputs(attempt)
}

/// With a slot free, takes back half of what waits behind production's busiest worker.
fn steal(rt: &mut Runtime<impl Host>) -> bool {
    let crowded =
        busy_in_production(rt).filter(|(_, it)| it.runnable > 1 && !it.offers.is_empty() && !it.is_aside);
    let Some((id, worker)) = crowded.max_by_key(|(_, worker)| worker.runnable) else { return false };
    has_slot(rt, &usage_of(rt, worker.lane, worker.profile.is_low), worker.milli_cpus)
        && take_offers_back(rt, id, worker.runnable as usize / 2)
}

pub(super) fn offer_to(
    rt: &mut Runtime<impl Host>,
    id: WorkerId,
    ticket: Ticket,
    history: BlockingHistory,
    is_aside: bool,
) {
    let Some(attempt) = rt.executor.attempts.get_mut(&ticket) else { return };
    let (depth, circle) = (attempt.spec.depth, attempt.circle());
    let turn = Turn { may_block: history.may_block(), is_aside, depth, circle, now: rt.now };
    let (cell, worker) = rt.workers.note_offer(id, ticket, &attempt.spec.call, turn, &mut rt.lanes);
    rt.executor.admission.reservations.reserve(ticket, &attempt.spec);
    attempt.state = AttemptState::Offered { worker: id, cell };
    let deps = attempt.deps.iter().flatten().filter_map(|value| Outcome::payload(&value.outcome));
    let mut offer = Offer {
        ticket,
        cell,
        spec: attempt.spec.clone(),
        attempt: attempt.number,
        // A pause would give it more time.
        due: attempt.due.filter(|_| !attempt.debug.is_touched()),
        deps: deps.cloned().collect(),
        #[cfg(feature = "debugger")]
        debug: None,
    };
    let starts_up = attempt.is_below_timeout && worker.readiness == Readiness::Starting;
    if worker.runnable > 1 || is_aside && rt.arrival_rate.is_at_longest_run() {
        keep_ticking(rt);
    }
    start_ups::note_offer(rt, ticket);
    if starts_up {
        start_ups::begin(rt, ticket, false);
    }
    workers::ship_functions(rt, id, offer.spec.call.function.group);
    for object in offer.spec.call.args.refs.iter().chain(offer.deps.iter().flat_map(|dep| &dep.refs)) {
        objects::grant(rt, id, *object);
    }
    agent::offering(rt, id, &mut offer);
    rt.host.tell(id, ToWorker::Run(offer));
}

pub fn is_ticking(rt: &Runtime<impl Host>) -> bool {
    rt.timers.is_set(Alarm::Tick)
}

pub fn is_stocked(rt: &Runtime<impl Host>) -> bool {
    is_ticking(rt)
        && !has_light_client(rt)
        && busy_in_production(rt).filter(|(_, it)| it.runnable > 1 && !it.is_aside).count()
            >= rt.slots as usize
}

/// Such a client's work is waited for one hop at a time.
pub fn has_light_client(rt: &Runtime<impl Host>) -> bool {
    rt.lanes
        .active()
        .any(|(lane, usage)| lane.is_production() && !usage.is_low && usage.recent < LIGHT_CLIENT)
}

pub(super) fn keep_ticking(rt: &mut Runtime<impl Host>) {
    rt.timers.set(Alarm::Tick, rt.now + TICK);
}

/// Sizes each worker's offers to its speed, and frees what is stuck behind a long task.
pub fn tick(rt: &mut Runtime<impl Host>) {
    let crowded = rt.lanes.busy().iter().filter(|id| rt.workers[id].has_work_waiting());
    for id in crowded.copied().collect::<Vec<_>>() {
        keep_ticking(rt);
        let running = rt.host.running(id);
        if rt.workers.note_tick(id, running) < LONG_TICKS {
            continue;
        }
        if rt.workers.take_woken(id) {
            rt.host.tell(id, ToWorker::Nudge);
        }
        // Large inputs may still be on their way. Sent again each time, they would never arrive.
        let worker = &rt.workers[&id];
        let first = worker.offers.first().filter(|_| worker.runnable as usize == worker.offers.len());
        let is_receiving = first.is_some_and(|ticket| has_large_inputs(&rt.executor.attempts[ticket]));
        take_offers_back(rt, id, worker.offers.len() - usize::from(is_receiving));
        rt.balance.note_input();
    }
}

impl Worker {
    fn takes_offer_behind(&self, milli_cpus: u32) -> bool {
        (1..self.window).contains(&self.runnable)
            && self.takes_offers()
            && !self.may_block
            && self.is_quick
            && self.milli_cpus == milli_cpus
            && self.still_ticks < LONG_TICKS
    }
}

impl<A: Records> Attempt<A> {
    /// Such an attempt is not offered early, because its claim must come at the moment when it starts.
    pub(crate) fn reads_marked_result(&self) -> bool {
        self.deps.iter().flatten().any(|value| value.arbiter().is_some())
    }
}

/// Such an attempt is not offered early, because every offer copies its inputs, and one that is taken back is
/// copied again.
fn has_large_inputs(attempt: &Attempt<impl Records>) -> bool {
    // The largest are mapped, not copied.
    let deps =
        attempt.deps.iter().flatten().map(|value| value.outcome.size()).filter(|size| *size < SHARED_BYTES);
    attempt.spec.call.args.bytes.len() + deps.sum::<usize>() > crate::objects::INLINE_BYTES
}
