//! Giving queued attempts to workers.
//!
//! A lane is a queue with its own workers and its own count of slots: one for production, and one for each
//! session. A busy worker is offered its next few tasks ahead of time, so that it never waits for the node.
//! Offers are taken back when another worker is idle, or when the task in front turns out to be long.

use std::time::Duration;

use hopstep_protocol::limits::SEATS;
use hopstep_protocol::worker::{Offer, ToWorker};
use hopstep_protocol::{Outcome, PeerId, Ticket, WorkerId};

use crate::executor::{Attempt, AttemptState};
use crate::queue::DepthQueue;
use crate::timers::Alarm;
use crate::workers::Worker;
use crate::{Host, Runtime};

const TICK: Duration = Duration::from_millis(1);
/// A task that keeps its worker for this many ticks has nothing queued behind it, and shares Python's lock with
/// the tasks that have woken.
const LONG_TICKS: u32 = 3;
const DEADLOCK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lane {
    pub session: Option<PeerId>,
    pub queue: DepthQueue<Ticket>,
    pub workers: Vec<WorkerId>,
}

/// What a lane's workers are doing.
#[derive(Default)]
struct Usage {
    milli_cpus: u64,
    busy: u32,
    exclusive: u32,
    started: u32,
}

enum Spot {
    Idle(WorkerId),
    Behind(WorkerId),
    NewWorker,
}

impl<H: Host> Runtime<H> {
    pub(crate) fn lane_mut(&mut self, session: Option<PeerId>) -> &mut Lane {
        let index = self.lanes.iter().position(|lane| lane.session == session).unwrap_or_else(|| {
            self.lanes.push(Lane { session, ..Lane::default() });
            self.lanes.len() - 1
        });
        &mut self.lanes[index]
    }

    /// `again` is for an attempt that has had its turn in the queue.
    pub(crate) fn enqueue(&mut self, ticket: Ticket, again: bool) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let (lane, depth, awaited) = (attempt.debug.lane(), attempt.spec.depth, attempt.debug.is_awaited());
        attempt.state = AttemptState::Queued { lane };
        let queue = &mut self.lane_mut(lane).queue;
        match (awaited, again) {
            (true, _) => queue.push_front(u32::MAX, ticket),
            (false, true) => queue.push_front(depth, ticket),
            (false, false) => queue.push(depth, ticket),
        }
    }

    /// Takes an attempt out of its queue or its seat, so that it is `Preparing`. False if it has started.
    pub(crate) fn unschedule(&mut self, ticket: Ticket) -> bool {
        match self.attempts[&ticket].state {
            AttemptState::Preparing(_) => return true,
            AttemptState::Running(_) => return false,
            AttemptState::Queued { lane } => self.lane_mut(lane).queue.remove(ticket),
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

    pub(crate) fn fill_lanes(&mut self) {
        let mut index = 0;
        while index < self.lanes.len() {
            // A session's workers are offered nothing ahead, so there is nothing to steal.
            if index == 0 || !self.lanes[index].queue.is_empty() {
                self.fill(index);
            }
            let lane = &self.lanes[index];
            if index > 0 && lane.queue.is_empty() && lane.workers.is_empty() {
                self.lanes.swap_remove(index);
            } else {
                index += 1;
            }
        }
    }

    fn fill(&mut self, lane: usize) {
        let mut may_steal = true;
        loop {
            let Some(ticket) = self.lanes[lane].queue.peek() else {
                if std::mem::take(&mut may_steal) && self.steal(lane) {
                    continue;
                }
                return;
            };
            #[cfg(feature = "debugger")]
            if lane > 0 {
                self.end_spares_unfit_for(ticket);
            }
            let usage = self.usage(lane);
            let attempt = &self.attempts[&ticket];
            let must_claim = reads_marked_result(attempt);
            let mut spot = self.find_spot(lane, attempt, &usage, attempt.debug.is_awaited());
            if spot.is_none() && self.may_be_deadlocked(lane, attempt.spec.depth) {
                spot = self.find_spot(lane, &self.attempts[&ticket], &usage, true);
            }
            let Some(spot) = spot else { return };
            self.lanes[lane].queue.pop();
            if must_claim && self.must_claim_arguments(ticket) {
                continue;
            }
            let worker = match spot {
                Spot::Idle(worker) | Spot::Behind(worker) => worker,
                Spot::NewWorker => self.start_worker(lane, ticket),
            };
            let exclusive = self.attempts[&ticket].solo
                && self.workers[&worker].alive == 0
                && self.allows_exclusive(&usage);
            self.offer(worker, ticket, exclusive);
        }
    }

    fn usage(&self, lane: usize) -> Usage {
        let mut usage = Usage::default();
        for worker in self.lanes[lane].workers.iter().map(|worker| &self.workers[worker]) {
            usage.started += worker.alive;
            usage.exclusive += u32::from(worker.exclusive);
            if worker.runnable > 0 {
                usage.busy += 1;
                usage.milli_cpus += u64::from(worker.milli_cpus);
            }
        }
        usage
    }

    /// Tasks that ask for little or no CPU, and tasks that must be alone, each get this many processes.
    fn spare_processes(&self) -> u32 {
        4 * self.slots + 12
    }

    fn allows_exclusive(&self, usage: &Usage) -> bool {
        usage.exclusive < self.spare_processes()
    }

    fn has_slot(&self, usage: &Usage, milli_cpus: u32) -> bool {
        let fits = usage.milli_cpus + u64::from(milli_cpus) <= u64::from(self.slots) * 1000;
        usage.busy == 0 || (fits || milli_cpus == 0) && usage.busy < self.spare_processes()
    }

    /// Whether each slot may be waiting for a lock that a blocked task in the same process holds. Only a deeper
    /// task can then be the one that they all wait for.
    fn may_be_deadlocked(&mut self, lane: usize, depth: u32) -> bool {
        let mut still_since = Duration::ZERO;
        for &id in &self.lanes[lane].workers {
            let worker = &self.workers[&id];
            if worker.runnable == 0 {
                continue;
            }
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
    fn find_spot(&self, lane: usize, attempt: &Attempt, usage: &Usage, awaited: bool) -> Option<Spot> {
        let call = &attempt.spec.call;
        if attempt.spec.depth == 0 && !self.has_room_for_job(usage.started) && !awaited {
            return None;
        }
        let workers = self.lanes[lane].workers.iter().map(|id| (*id, &self.workers[id]));
        let open = workers.filter(|(_, worker)| worker.code == Some(call.code) && worker.takes_offers());
        if awaited || self.has_slot(usage, call.options.milli_cpus) {
            let may_spread = (self.lanes[lane].workers.len() as u32) < self.spare_processes();
            let holds_pause = |worker: &Worker| {
                worker.paused.iter().any(|it| self.attempts.get(it).is_some_and(|it| it.debug.is_protected()))
            };
            let idle = open
                .clone()
                .filter(|(_, worker)| worker.runnable == 0 && !(may_spread && holds_pause(worker)));
            let idle = idle.min_by_key(|(_, worker)| worker.alive);
            // Sharing with blocked tasks delays them when they wake, so it is for when there are enough processes.
            let shares = || {
                let alone = attempt.solo && self.allows_exclusive(usage);
                !alone && (awaited || open.count() >= self.slots as usize)
            };
            let idle = idle.filter(|(_, worker)| worker.alive == 0 || shares());
            return Some(idle.map_or(Spot::NewWorker, |(id, _)| Spot::Idle(id)));
        }
        let oversubscribed = usage.milli_cpus > u64::from(self.slots) * 1000;
        // In a session's lane, the task in front may pause at any moment.
        let waits_for_idle =
            attempt.solo || lane > 0 || reads_marked_result(attempt) || has_large_inputs(attempt);
        if oversubscribed || waits_for_idle {
            return None;
        }
        let busy = open.filter(|(_, worker)| worker.takes_offer_behind(call.options.milli_cpus));
        busy.min_by_key(|(_, worker)| worker.runnable).map(|(id, _)| Spot::Behind(id))
    }

    /// With a slot free and nothing queued, takes back half of what waits behind the busiest worker.
    fn steal(&mut self, lane: usize) -> bool {
        let workers = self.lanes[lane].workers.iter().map(|id| (*id, &self.workers[id]));
        let crowded = workers.filter(|(_, worker)| worker.runnable > 1 && !worker.offers.is_empty());
        let Some((id, worker)) = crowded.max_by_key(|(_, worker)| worker.runnable) else { return false };
        self.has_slot(&self.usage(lane), worker.milli_cpus)
            && self.take_offers_back(id, worker.runnable as usize / 2)
    }

    fn offer(&mut self, id: WorkerId, ticket: Ticket, exclusive: bool) {
        let (Some(worker), Some(attempt)) = (self.workers.get_mut(&id), self.attempts.get_mut(&ticket))
        else {
            return;
        };
        let call = &attempt.spec.call;
        let seat = worker.seat(ticket, call.options.milli_cpus, exclusive, self.now);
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

    pub(crate) fn keep_ticking(&mut self) {
        self.timers.set(Alarm::Tick, self.now + TICK);
    }

    /// Sizes each worker's offers to its speed, and frees what is stuck behind a long task.
    pub(crate) fn tick(&mut self) {
        let crowded = self.workers.iter().filter(|(_, worker)| worker.has_work_waiting());
        for id in crowded.map(|(id, _)| *id).collect::<Vec<_>>() {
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
    let deps = attempt.deps.iter().flatten().map(|value| value.outcome.size());
    attempt.spec.call.args.bytes.len() + deps.sum::<usize>() > crate::objects::INLINE_BYTES
}
