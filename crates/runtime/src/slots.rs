//! Giving queued attempts to workers.
//!
//! A busy worker is offered its next few tasks ahead of time, so that it never waits for the node. Offers are
//! taken back when a slot is free, or when the task in front blocks or turns out to be long.
//!
//! A task that blocks keeps its process. So one that is known to block soon goes to a process of its own at once,
//! without a slot, and the kernel shares the core meanwhile. That keeps the other tasks back to back in one process.

use std::time::Duration;

use hopstep_protocol::limits::SEATS;
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::worker::{Offer, Readiness, ToWorker};
use hopstep_protocol::{Outcome, Ticket, WorkerId};

use crate::executor::{Attempt, AttemptState};
use crate::habits::Habit;
use crate::lanes::LaneId;
use crate::shares::Share;
use crate::timers::Alarm;
use crate::worker::Worker;
use crate::{Host, Runtime};

const TICK: Duration = Duration::from_millis(1);
/// A task that keeps its worker for this many ticks has nothing queued behind it, and in a shared worker shares
/// Python's lock with the tasks that have woken.
const LONG_TICKS: u32 = 3;
/// How many brief tasks may be under way for each slot. The node may hear of their blocking only at its next tick.
const BRIEF_PER_SLOT: u32 = 8;
/// Slots that a client has lately kept busy.
const LIGHT_CLIENT: f32 = 0.1;
const DEADLOCK_PATIENCE: Duration = Duration::from_secs(1);

/// What the workers that share a set of slots are doing.
#[derive(Default)]
struct Usage {
    /// Those that count against the slots.
    busy: u32,
    /// Those of them that have not blocked. Any number of the others may have woken at once.
    leaves: u32,
    milli_cpus: u64,
    /// The part of that which will not be over in a moment.
    lasting_milli_cpus: u64,
    /// The same for the lane that asks.
    own_lasting_milli_cpus: u64,
    /// Whether any may keep its slot for long.
    has_long_tasks: bool,
    /// The asking lane's tasks that are under way without a slot.
    brief: u32,
}

enum Spot {
    Idle(WorkerId),
    /// An idle worker, and no slot.
    Aside(WorkerId),
    Behind(WorkerId),
    NewWorker,
}

impl<H: Host> Runtime<H> {
    /// `again` is for an attempt that has had its turn in the queue.
    pub(crate) fn enqueue(&mut self, ticket: Ticket, again: bool) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let (lane, awaited) = (attempt.lane(), attempt.debug.is_awaited());
        attempt.state = AttemptState::Queued { lane };
        let depth = if awaited { u32::MAX } else { attempt.spec.depth };
        self.lanes.push(lane, &attempt.spec.call.options.tenant, depth, ticket, awaited || again);
    }

    /// Takes an attempt out of its queue or its seat, so that it is `Preparing`. False if it has started.
    pub(crate) fn unschedule(&mut self, ticket: Ticket) -> bool {
        let attempt = &self.attempts[&ticket];
        match attempt.state {
            AttemptState::Preparing(_) => return true,
            AttemptState::Running(_) => return false,
            AttemptState::Queued { lane } => self.lanes.remove(lane, ticket),
            AttemptState::Deferred => self.admission.withdraw(&attempt.spec, ticket),
            AttemptState::Offered { worker, seat } if self.host.take_back(worker, seat) => {
                self.leave_worker(ticket)
            }
            AttemptState::Offered { .. } => {
                self.note_started(ticket);
                return false;
            }
        }
        self.attempts.entry(ticket).and_modify(|attempt| attempt.state = AttemptState::Preparing(0));
        true
    }

    /// Queues a worker's newest offers again, and says whether any was still to be had.
    pub(crate) fn take_offers_back(&mut self, worker: WorkerId, most: usize) -> bool {
        let offers = self.workers[&worker].offers.iter().rev().take(most);
        let mut taken = false;
        for ticket in offers.copied().collect::<Vec<_>>() {
            if self.unschedule(ticket) {
                self.enqueue(ticket, true);
                taken = true;
            }
        }
        taken
    }

    pub(crate) fn fill_slots(&mut self) {
        self.readmit();
        self.fill_lanes();
        if !self.lanes.has_production_queue() && self.steal() {
            self.fill_lanes();
        }
        self.bypass_starting_workers();
    }

    fn fill_lanes(&mut self) {
        if !self.lanes.has_queue() {
            return;
        }
        let mut shares = self.shares();
        while let Some(share) = shares.next() {
            if !self.fill_one(share) {
                let lane = share.lane;
                shares.close(lane, self.lanes.peek(lane).is_some());
            }
        }
    }

    /// Deals with the lane's first attempt. False if that has to wait, or there is none.
    fn fill_one(&mut self, share: &mut Share) -> bool {
        let lane = share.lane;
        let Some(ticket) = self.lanes.peek(lane) else { return false };
        #[cfg(feature = "debugger")]
        if !lane.is_production() {
            self.end_spares_unfit_for(ticket);
        }
        let habit = self.habits.of(self.attempts[&ticket].spec.call.function);
        if !self.admit(lane, ticket, habit) {
            return true;
        }
        let (usage, attempt) = (self.usage(lane, share.is_low), &self.attempts[&ticket]);
        let must_claim = reads_marked_result(attempt);
        let mut spot = self.find_spot(attempt, habit, share, &usage, attempt.debug.is_awaited());
        if spot.is_none() && self.is_shared(attempt) && self.may_be_deadlocked(lane, attempt.spec.depth) {
            spot = self.find_spot(&self.attempts[&ticket], habit, share, &usage, true);
        }
        let Some(spot) = spot else { return false };
        self.lanes.remove(lane, ticket);
        if must_claim && self.must_claim_arguments(ticket) {
            return true;
        }
        if habit.may_block() && self.begins_job(ticket) {
            self.note_job(ticket, lane);
        }
        share.running += u32::from(!matches!(spot, Spot::Behind(_)));
        let worker = match spot {
            Spot::Idle(worker) | Spot::Aside(worker) | Spot::Behind(worker) => worker,
            Spot::NewWorker => self.start_worker(lane, ticket),
        };
        self.offer(worker, ticket, habit, matches!(spot, Spot::Aside(_)));
        true
    }

    pub(crate) fn busy_workers(&self, lane: LaneId) -> impl Iterator<Item = (WorkerId, &Worker)> + Clone {
        let busy = self.lanes.busy().iter().map(|id| (*id, &self.workers[id]));
        busy.filter(move |(_, worker)| worker.lane.shares_slots_with(lane))
    }

    pub(crate) fn busy_in_production(&self) -> impl Iterator<Item = (WorkerId, &Worker)> + Clone {
        self.busy_workers(LaneId::Client(0))
    }

    /// Work of low priority holds no slot against other work.
    fn usage(&self, lane: LaneId, is_low: bool) -> Usage {
        let mut usage = Usage::default();
        for (_, worker) in self.busy_workers(lane).filter(|(_, worker)| is_low || !worker.profile.is_low) {
            // An import holds a slot only against its own client, whose other new workers would import too.
            if worker.readiness == Readiness::Importing && worker.lane != lane {
                continue;
            }
            let is_long = worker.is_in_long_turn(self.now);
            if worker.is_aside && !is_long {
                usage.brief += u32::from(worker.lane == lane);
                continue;
            }
            usage.busy += 1;
            usage.leaves += u32::from(!worker.may_block);
            usage.milli_cpus += u64::from(worker.milli_cpus);
            if is_long || !worker.may_block {
                usage.lasting_milli_cpus += u64::from(worker.milli_cpus);
                usage.own_lasting_milli_cpus += u64::from(worker.milli_cpus) * u64::from(worker.lane == lane);
                usage.has_long_tasks |= is_long || !worker.is_brisk;
            }
        }
        usage
    }

    fn has_slot(&self, usage: &Usage, milli_cpus: u32) -> bool {
        let fits = usage.milli_cpus + u64::from(milli_cpus) <= u64::from(self.slots) * 1000;
        // Tasks that ask for little or no CPU get only so many processes.
        usage.busy == 0 || (fits || milli_cpus == 0) && usage.busy < 4 * self.slots + 12
    }

    /// Whether a lane may start a task though no slot is free. Among short tasks that is always fair, and saves
    /// handing a slot over through the node.
    fn may_borrow(&self, share: &Share, usage: &Usage, milli_cpus: u32) -> bool {
        // No engineer waits for another's task, which may never end.
        if !share.lane.is_production() && share.running == 0 {
            return true;
        }
        let is_within_share =
            usage.own_lasting_milli_cpus + u64::from(milli_cpus) <= u64::from(share.whole_slots()) * 1000;
        is_within_share
            && !share.is_low
            && !share.has_all(self.slots)
            && usage.leaves < 2 * self.slots + 2
            && (share.is_light() || !usage.has_long_tasks && !share.must_yield)
    }

    /// Whether each slot may be waiting for a lock that a blocked task in the same shared worker holds. Only a
    /// deeper task can then be the one that they all wait for.
    fn may_be_deadlocked(&mut self, lane: LaneId, depth: u32) -> bool {
        let mut still_since = Duration::ZERO;
        for (id, worker) in self.busy_workers(lane) {
            let running = || self.attempts.get(&self.host.running(id)?);
            if worker.alive == worker.runnable || running().is_some_and(|running| running.spec.depth >= depth)
            {
                return false;
            }
            still_since = still_since.max(worker.turn_began);
        }
        let due = still_since + DEADLOCK_PATIENCE;
        if self.now < due {
            self.timers.set(Alarm::Deadlock, due);
        }
        self.now >= due && depth > 0
    }

    /// With `awaited`, the attempt starts even if there is no free slot.
    fn find_spot(
        &self,
        attempt: &Attempt,
        habit: Habit,
        share: &Share,
        usage: &Usage,
        awaited: bool,
    ) -> Option<Spot> {
        let (lane, call, is_shared) = (attempt.lane(), &attempt.spec.call, self.is_shared(attempt));
        let (milli_cpus, capacity) = (call.options.milli_cpus, u64::from(self.slots) * 1000);
        let fits = |(_, worker): &(WorkerId, &Worker)| worker.profile.fits(call, is_shared);
        let mut idle = self.lanes.idle(lane).map(|id| (id, &self.workers[&id])).filter(fits);
        let is_over_share =
            share.is_low || usage.own_lasting_milli_cpus > u64::from(share.whole_slots()) * 1000;
        let must_shrink =
            share.must_yield && !share.is_light() || is_over_share && usage.lasting_milli_cpus > capacity;
        if !is_shared && habit.is_brief() && milli_cpus <= 1000 && !must_shrink {
            let for_parents = idle.clone().find(|(_, worker)| worker.may_block);
            if let Some((id, _)) = for_parents.filter(|_| usage.brief < BRIEF_PER_SLOT * self.slots) {
                return Some(Spot::Aside(id));
            }
        }
        if awaited
            || !share.must_yield && self.has_slot(usage, milli_cpus)
            || self.may_borrow(share, usage, milli_cpus)
        {
            let idle = if is_shared {
                // Sharing with blocked tasks delays them when they wake, so it is for when there are enough processes.
                let may_share = || {
                    self.busy_workers(lane).filter(fits).count() + idle.clone().count() >= self.slots as usize
                };
                idle.clone()
                    .min_by_key(|(_, worker)| worker.alive)
                    .filter(|(_, it)| it.alive == 0 || may_share())
            } else {
                // Parents and leaves keep to their own processes, whose caches are warm for them.
                idle.clone()
                    .take(16)
                    .find(|(_, worker)| worker.may_block == habit.may_block())
                    .or_else(|| idle.next())
            };
            return Some(idle.map_or(Spot::NewWorker, |(id, _)| Spot::Idle(id)));
        }
        // In a session's lane, the task in front may pause at any moment.
        let waits_for_idle = habit.may_block() && !is_shared
            || !lane.is_production()
            || call.options.process().memory > 0
            || reads_marked_result(attempt)
            || has_large_inputs(attempt);
        if must_shrink || waits_for_idle {
            return None;
        }
        let open =
            self.busy_workers(lane).filter(|(_, it)| it.lane == lane && it.takes_offer_behind(milli_cpus));
        open.filter(fits).min_by_key(|(_, worker)| worker.runnable).map(|(id, _)| Spot::Behind(id))
    }

    /// With a slot free, takes back half of what waits behind production's busiest worker.
    fn steal(&mut self) -> bool {
        let crowded = self.busy_in_production().filter(|(_, it)| it.runnable > 1 && !it.offers.is_empty());
        let Some((id, worker)) = crowded.max_by_key(|(_, worker)| worker.runnable) else { return false };
        self.has_slot(&self.usage(worker.lane, worker.profile.is_low), worker.milli_cpus)
            && self.take_offers_back(id, worker.runnable as usize / 2)
    }

    pub(crate) fn offer(&mut self, id: WorkerId, ticket: Ticket, habit: Habit, is_aside: bool) {
        let (Some(worker), Some(attempt)) = (self.workers.get_mut(&id), self.attempts.get_mut(&ticket))
        else {
            return;
        };
        let seat = worker.seat(ticket, &attempt.spec.call, self.now);
        (worker.may_block, worker.is_aside) = (habit.may_block() && !worker.profile.is_shared, is_aside);
        worker.relist(id, &mut self.lanes);
        self.admission.reserve(&attempt.spec);
        attempt.state = AttemptState::Offered { worker: id, seat };
        let deps = attempt.deps.iter().flatten().filter_map(|value| Outcome::payload(&value.outcome));
        let offer = Offer {
            ticket,
            seat,
            spec: attempt.spec.clone(),
            attempt: attempt.number,
            deps: deps.cloned().collect(),
            #[cfg(feature = "debugger")]
            debug: None,
        };
        if worker.runnable > 1 {
            self.keep_ticking();
        }
        self.ship_functions(id, offer.spec.call.function.group);
        for object in offer.spec.call.args.refs.iter().chain(offer.deps.iter().flat_map(|dep| &dep.refs)) {
            self.grant(id, *object);
        }
        #[cfg(feature = "debugger")]
        let offer = if self.agent.is_dormant() {
            offer
        } else {
            Offer { debug: self.debug_offer(id, ticket), ..offer }
        };
        self.host.tell(id, ToWorker::Run(offer));
    }

    /// Whether work waits in a worker, so that the runtime is woken every tick.
    pub fn is_ticking(&self) -> bool {
        self.timers.is_set(Alarm::Tick)
    }

    /// Whether every slot has its next task waiting in its worker, so that nothing is gained by waking at once.
    pub fn is_stocked(&self) -> bool {
        self.is_ticking()
            && !self.has_light_client()
            && self.busy_in_production().filter(|(_, it)| it.runnable > 1).count() >= self.slots as usize
    }

    /// Such a client's work is waited for one hop at a time.
    fn has_light_client(&self) -> bool {
        self.lanes
            .active()
            .any(|(lane, usage)| lane.is_production() && !usage.is_low && usage.recent < LIGHT_CLIENT)
    }

    pub(crate) fn keep_ticking(&mut self) {
        self.timers.set(Alarm::Tick, self.now + TICK);
    }

    /// Sizes each worker's offers to its speed, and frees what is stuck behind a long task.
    pub(crate) fn tick(&mut self) {
        let crowded = self.lanes.busy().iter().filter(|id| self.workers[id].has_work_waiting());
        for id in crowded.copied().collect::<Vec<_>>() {
            self.keep_ticking();
            let running = self.host.running(id);
            let Some(worker) = self.workers.get_mut(&id) else { continue };
            if worker.note_tick(running) < LONG_TICKS {
                continue;
            }
            if std::mem::take(&mut worker.has_woken_tasks) {
                self.host.tell(id, ToWorker::Nudge);
            }
            self.take_offers_back(id, SEATS);
            self.balance.note_input();
        }
    }
}

impl Worker {
    fn takes_offer_behind(&self, milli_cpus: u32) -> bool {
        (1..self.window).contains(&self.runnable)
            && self.takes_offers()
            && !self.may_block
            && self.is_brisk
            && self.milli_cpus == milli_cpus
            && self.still_ticks < LONG_TICKS
    }
}

/// Such an attempt is not offered early, because its claim must come at the moment when it starts.
fn reads_marked_result(attempt: &Attempt) -> bool {
    attempt.deps.iter().flatten().any(crate::agent::needs_claim)
}

/// Such an attempt is not offered early, because every offer copies its inputs, and one that is taken back is
/// copied again.
fn has_large_inputs(attempt: &Attempt) -> bool {
    // The largest are mapped, not copied.
    let deps =
        attempt.deps.iter().flatten().map(|value| value.outcome.size()).filter(|size| *size < SHARED_BYTES);
    attempt.spec.call.args.bytes.len() + deps.sum::<usize>() > crate::objects::INLINE_BYTES
}
