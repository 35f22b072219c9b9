//! When a worker process is started, interrupted or ended, and what its attempts do to it.

use std::time::Duration;

use hopstep_protocol::limits::SEATS;
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::{CLEAN_UP_TIME, Profile, ToWorker};
use hopstep_protocol::{Failure, Mint, Needs, Ticket, WorkerId};

use crate::executor::{Attempt, AttemptState};
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::worker::{Life, Worker};
use crate::{Host, Runtime};

const IDLE_LIFE: Duration = Duration::from_secs(60);
/// The same, once workers use half of the memory that they may.
pub const PRESSED_IDLE_LIFE: Duration = Duration::from_secs(2);

impl<H: Host> Runtime<H> {
    /// A task that a neighbour may have crashed, or that may run only once, shares only when processes are scarce.
    pub(crate) fn is_shared(&self, attempt: &Attempt) -> bool {
        attempt.spec.call.options.process().shared && (!attempt.solo || self.admission.is_crowded())
    }

    /// One more worker in this lane, for this attempt.
    pub(crate) fn start_worker(&mut self, lane: LaneId, ticket: Ticket) -> WorkerId {
        self.note_fork(ticket);
        let attempt = &self.attempts[&ticket];
        self.fork_worker(lane, Profile::of(&attempt.spec.call, self.is_shared(attempt)))
    }

    pub(crate) fn fork_worker(&mut self, lane: LaneId, profile: Profile) -> WorkerId {
        self.last_worker += 1;
        let id = WorkerId(self.last_worker);
        let code = self.blobs.get(profile.code).cloned();
        self.host.start_worker(
            id,
            &profile,
            code.as_ref().map(|code| Needs::of(&code.bytes)).unwrap_or_default(),
        );
        if let Some(code) = code {
            let (node, mint) = (self.name.clone(), Mint::new(self.me, id));
            self.host.tell(id, ToWorker::Setup { node, mint, code, profile: profile.clone() });
        }
        self.lanes.add_worker(lane);
        let worker = self.workers.entry(id).insert_entry(Worker::new(lane, profile, self.now)).into_mut();
        worker.relist(id, &mut self.lanes);
        self.timers.set(Alarm::Reap, self.now + IDLE_LIFE);
        id
    }

    /// Applies a change to an attempt, and keeps its worker's counts in step.
    fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Attempt, &mut Worker)) -> Option<WorkerId> {
        let attempt = self.attempts.get_mut(&ticket)?;
        let id = attempt.worker()?;
        let worker = self.workers.get_mut(&id)?;
        worker.runnable -= u32::from(attempt.is_runnable());
        change(attempt, worker);
        worker.runnable += u32::from(attempt.is_runnable());
        worker.relist(id, &mut self.lanes);
        Some(id)
    }

    /// Any word from an attempt shows that it has won its seat.
    pub(crate) fn note_started(&mut self, ticket: Ticket) {
        self.update(ticket, |attempt, worker| {
            if let AttemptState::Offered { worker: id, seat } = attempt.state {
                worker.vacate(ticket, seat);
                attempt.state = AttemptState::Running(id);
            }
        });
    }

    /// One of the attempt's threads blocks or pauses, which frees its slot.
    pub(crate) fn begin_wait(&mut self, ticket: Ticket) {
        self.note_started(ticket);
        let (now, mut is_first, mut strands_offers) = (self.now, None, false);
        let worker = self.update(ticket, |attempt, worker| {
            attempt.waits += 1;
            worker.end_turn(now);
            worker.may_block = !worker.profile.is_shared;
            strands_offers = worker.may_block && !worker.offers.is_empty();
            if ticket != Ticket::CLIENT && attempt.footprint.is_none() {
                is_first = Some(worker.profile.is_shared);
            }
        });
        if let Some((is_shared, attempt)) = is_first.zip(self.attempts.get_mut(&ticket)) {
            self.habits.note_blocked(attempt.spec.call.function);
            attempt.footprint = Some(self.admission.note_blocked(&attempt.spec, is_shared));
        }
        if let Some(worker) = worker.filter(|id| strands_offers && self.take_offers_back(*id, SEATS)) {
            self.host.tell(worker, ToWorker::Nudge);
        }
    }

    pub(crate) fn end_wait(&mut self, ticket: Ticket) {
        let (now, mut behind, mut is_stuck) = (self.now, false, false);
        let function = self.attempts.get(&ticket).map(|attempt| attempt.spec.call.function);
        let is_brief = function.is_some_and(|function| self.habits.of(function).is_brief());
        let worker = self.update(ticket, |attempt, worker| {
            attempt.waits = attempt.waits.saturating_sub(1);
            behind = worker.runnable > 0;
            worker.has_woken_tasks |= behind;
            is_stuck = worker.interrupted > 0;
            if !behind {
                (worker.milli_cpus, worker.still_ticks) = (attempt.spec.call.options.milli_cpus, 0);
                (worker.turn_began, worker.is_aside) = (now, is_brief && !worker.profile.is_shared);
            }
        });
        if let Some(worker) = worker.filter(|_| is_stuck) {
            self.host.tell(worker, ToWorker::Nudge);
        } else if behind {
            self.keep_ticking();
        }
    }

    pub(crate) fn leave_worker(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let Some((id, worker)) = attempt.worker().and_then(|id| Some((id, self.workers.get_mut(&id)?)))
        else {
            return;
        };
        if let AttemptState::Offered { seat, .. } = attempt.state {
            worker.vacate(ticket, seat);
        }
        attempt.state = AttemptState::Preparing(0);
        self.admission.release(&attempt.spec, attempt.footprint.take(), self.now);
        worker.alive -= 1;
        worker.runnable -= u32::from(attempt.is_runnable());
        worker.interrupted -= u32::from(attempt.given_up);
        worker.relist(id, &mut self.lanes);
        if worker.alive == 0 {
            worker.idle_since = self.now;
            if worker.life == Life::Draining {
                self.retire(id);
            }
        }
    }

    pub(crate) fn note_finished(&mut self, ticket: Ticket) {
        let (now, mut never_blocked) = (self.now, None);
        self.update(ticket, |attempt, worker| {
            worker.end_turn(now);
            never_blocked = Some(attempt.spec.call.function).filter(|_| attempt.footprint.is_none());
        });
        never_blocked.into_iter().for_each(|function| self.habits.note_never_blocked(function));
    }

    /// Asks a running attempt to end. Its slot goes to another process, and its own is never used again: an
    /// interrupt can leave a lock held or a module half imported.
    pub(crate) fn interrupt(&mut self, ticket: Ticket) {
        let interrupted = self.update(ticket, |attempt, worker| {
            attempt.given_up = true;
            worker.interrupted += 1;
            worker.is_deaf = true;
            worker.drain();
        });
        let Some(id) = interrupted.filter(|id| self.workers[id].life < Life::Exited) else { return };
        self.drop_requests(|request| request.by == ticket);
        if self.attempts[&ticket].manner.is_forced && self.workers[&id].alive == 1 {
            return self.kill(id);
        }
        self.host.tell(id, ToWorker::Interrupt(ticket));
        self.host.tell(id, ToWorker::Nudge);
        self.take_offers_back(id, SEATS);
        self.timers.cancel(Alarm::Stuck(id));
        self.timers.set(Alarm::Stuck(id), self.now + CLEAN_UP_TIME);
    }

    pub(crate) fn note_responsive(&mut self, id: WorkerId) {
        self.workers.entry(id).and_modify(|worker| worker.is_deaf = false);
    }

    /// The time to clean up is over. Only a shared worker's other tasks can put the kill off.
    pub(crate) fn check_stuck(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get(&id) else { return };
        let is_protected = |ticket: Ticket| self.attempts[&ticket].debug.is_protected();
        if worker.alive == worker.interrupted
            || worker.is_deaf && !self.attempts_on(id).into_iter().any(is_protected)
        {
            self.kill(id);
        } else if worker.interrupted > 0 {
            self.timers.set(Alarm::Stuck(id), self.now + CLEAN_UP_TIME);
        }
    }

    /// The worker finishes what it has started, and takes nothing more.
    pub(crate) fn drain(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get_mut(&id).filter(|_| id != WorkerId::CLIENT) else { return };
        worker.drain();
        worker.relist(id, &mut self.lanes);
        if worker.alive == 0 {
            self.retire(id);
        }
        self.take_offers_back(id, SEATS);
    }

    /// For a client or a session that has gone.
    pub(crate) fn drain_lane(&mut self, lane: LaneId) {
        if self.lanes.count_workers(lane) > 0 {
            self.workers_where(|worker| worker.lane == lane).into_iter().for_each(|id| self.drain(id));
        }
    }

    /// Has an empty worker flush its files and leave.
    fn retire(&mut self, id: WorkerId) {
        if self.move_on(id, Life::Exiting) {
            self.host.tell(id, ToWorker::Exit);
            // One that was interrupted has a deadline already. Any other may have threads to wait for.
            self.timers.set(Alarm::Stuck(id), self.now + IDLE_LIFE);
        }
    }

    pub(crate) fn kill(&mut self, id: WorkerId) {
        if self.move_on(id, Life::Killed) {
            self.host.kill_worker(id);
        }
    }

    /// False if the worker had come that far already.
    fn move_on(&mut self, id: WorkerId, life: Life) -> bool {
        let Some(worker) = self.workers.get_mut(&id).filter(|worker| worker.life < life) else {
            return false;
        };
        worker.life = life;
        worker.relist(id, &mut self.lanes);
        true
    }

    pub(crate) fn workers_where(&self, is_wanted: impl Fn(&Worker) -> bool) -> Vec<WorkerId> {
        let wanted = self.workers.iter().filter(|(_, worker)| is_wanted(worker));
        let mut ids: Vec<_> = wanted.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    }

    pub(crate) fn reap_workers(&mut self) {
        let unused =
            self.workers_where(|worker| worker.alive == 0 && self.now >= worker.idle_since + IDLE_LIFE);
        unused.into_iter().for_each(|id| self.drain(id));
        if !self.workers.is_empty() {
            self.timers.set(Alarm::Reap, self.now + IDLE_LIFE / 2);
        }
    }

    pub(crate) fn attempts_on(&self, id: WorkerId) -> Vec<Ticket> {
        if self.workers.get(&id).is_some_and(|worker| worker.alive == 0) {
            return Vec::new();
        }
        let on_it = self.attempts.iter().filter(|(_, attempt)| attempt.worker() == Some(id));
        let mut tickets: Vec<_> = on_it.map(|(ticket, _)| *ticket).collect();
        tickets.sort_unstable();
        tickets
    }

    /// After the last of its messages.
    pub fn on_worker_exit(&mut self, id: WorkerId, how: &str) {
        let Some(&Worker { life, was_spare, lane, .. }) = self.workers.get(&id) else { return };
        self.move_on(id, Life::Exited);
        self.timers.cancel(Alarm::Stuck(id));
        self.balance.note_input();
        self.debugger_lost_worker(id);
        let tickets = self.attempts_on(id);
        self.drop_requests(|request| request.worker == id);
        // With no task to blame, the first offer takes it: a worker that cannot start must not loop for ever.
        let first_offer =
            tickets.iter().all(|ticket| matches!(self.attempts[ticket].state, AttemptState::Offered { .. }));
        let culprit = self.host.running(id).filter(|running| tickets.contains(running));
        let culprit = culprit
            .or(tickets
                .first()
                .copied()
                .filter(|_| if first_offer { !was_spare } else { tickets.len() == 1 }))
            .filter(|_| life != Life::Killed);
        for ticket in tickets {
            if culprit == Some(ticket) {
                let call = &self.attempts[&ticket].spec.call;
                let (function, task, node) = (self.function_name(call), call.task, &self.name);
                let why = format!("the worker that ran {function} (task {task}) on {node} died: {how}");
                self.give_up(ticket, Some(Verdict::Failed(Failure::Crashed, why)));
            } else if self.unschedule(ticket) {
                self.enqueue(ticket, true);
                continue;
            } else {
                self.give_up(ticket, Some(Verdict::Bystander));
            }
            self.remove_attempt(ticket);
        }
        self.lanes.remove_worker(lane);
        for (object, count) in self.workers.remove(&id).map(|worker| worker.grants).unwrap_or_default() {
            self.release_all(std::iter::repeat_n(object, count as usize));
        }
    }
}
