//! Worker processes: what each holds, and when one is started, drained or killed.

use std::time::Duration;

use hopstep_protocol::limits::SEATS;
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::{Seat, ToWorker};
use hopstep_protocol::{BlobId, Failure, Mint, ObjectId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::executor::{Attempt, AttemptState};
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// An interrupted task that is still running after this long costs its process.
const INTERRUPT_PATIENCE: Duration = Duration::from_millis(500);
/// After this many such waits with Python's lock never free, the neighbours cannot finish either.
const DEAF_CHECKS: u32 = 6;
const IDLE_LIFE: Duration = Duration::from_secs(60);
const MAX_WINDOW: u32 = SEATS as u32;

#[derive(Default)]
pub struct Worker {
    /// `None` for a client's own process.
    pub code: Option<BlobId>,
    pub grants: FxHashMap<ObjectId, u32>,
    /// The function groups that it has been sent, and the blobs that it has made itself.
    pub blobs: FxHashSet<BlobId>,
    pub defined: FxHashSet<BlobId>,
    /// Attempts that it has been offered and is not known to have started, oldest first.
    pub offers: Vec<Ticket>,
    /// Seats that have been used and are free again. The rest follow those that are taken.
    free_seats: Vec<usize>,
    offers_made: u64,
    /// Its attempts; those that want the slot; and those that were interrupted and have yet to end.
    pub alive: u32,
    pub runnable: u32,
    interrupted: u32,
    pub milli_cpus: u32,
    /// Its one attempt must stay alone.
    pub exclusive: bool,
    /// Attempts that have been paused in it. Some may have resumed since.
    pub paused: Vec<Ticket>,
    /// It takes no more work, and ends with its last attempt.
    pub draining: bool,
    /// It was forked ahead of its first task, which is not to blame for what it imported meanwhile.
    pub was_spare: bool,
    killed: bool,
    exited: bool,
    /// How many runnable attempts it may have.
    pub window: u32,
    /// How often its slot has changed hands since the last tick, and for how many ticks it has not.
    turns: u32,
    pub still_ticks: u32,
    pub turn_began: Duration,
    last_running: Option<Ticket>,
    /// A reply came for a task while another had the slot.
    pub has_woken_tasks: bool,
    /// How many checks have gone by since an interrupt that it has not answered.
    deaf_checks: Option<u32>,
    pub idle_since: Duration,
}

impl Worker {
    pub fn client() -> Self {
        Self { alive: 1, runnable: 1, ..Self::default() }
    }

    pub fn takes_offers(&self) -> bool {
        !(self.exclusive || self.draining || self.interrupted > 0 || self.offers.len() == SEATS)
    }

    #[cfg(feature = "debugger")]
    pub fn is_vacant_for(&self, code: BlobId) -> bool {
        self.alive == 0 && self.code == Some(code) && self.takes_offers()
    }

    pub fn has_work_waiting(&self) -> bool {
        self.runnable > 1 && (self.has_woken_tasks || !self.offers.is_empty())
    }

    pub fn seat(&mut self, ticket: Ticket, milli_cpus: u32, exclusive: bool, now: Duration) -> Seat {
        self.offers_made += 1;
        let seat = Seat::new(self.offers_made, self.free_seats.pop().unwrap_or(self.offers.len()));
        self.offers.push(ticket);
        if self.runnable == 0 {
            (self.still_ticks, self.turn_began) = (0, now);
        }
        self.alive += 1;
        self.runnable += 1;
        (self.milli_cpus, self.exclusive) = (milli_cpus, exclusive);
        seat
    }

    fn vacate(&mut self, ticket: Ticket, seat: Seat) {
        if let Some(index) = self.offers.iter().position(|offer| *offer == ticket) {
            self.free_seats.push(seat.index());
            self.offers.remove(index);
        }
    }

    fn end_turn(&mut self, now: Duration) {
        self.turns += 1;
        (self.still_ticks, self.turn_began) = (0, now);
    }

    /// Gives the number of ticks for which one task has kept the slot.
    pub fn note_tick(&mut self, running: Option<Ticket>) -> u32 {
        let turns = std::mem::take(&mut self.turns);
        // About two ticks' worth of work, as the node may not look in between.
        self.window = ((self.window + 2 * turns + 3) / 2).clamp(2, MAX_WINDOW);
        let same = std::mem::replace(&mut self.last_running, running) == running && turns == 0;
        self.still_ticks = if same { self.still_ticks + 1 } else { 0 };
        self.still_ticks
    }
}

impl<H: Host> Runtime<H> {
    /// One more worker in this lane, for this attempt.
    pub(crate) fn start_worker(&mut self, lane: usize, ticket: Ticket) -> WorkerId {
        let code = self.attempts[&ticket].spec.call.code;
        #[cfg(feature = "debugger")]
        if let Some(vacant) = self.take_vacant_worker(lane, ticket) {
            return vacant;
        }
        // Every run of an edited script leaves workers that nothing will use again.
        let empty = self.lanes[lane].workers.iter().filter(|id| self.workers[id].alive == 0).copied();
        if empty.clone().count() as u32 > self.slots + 2 {
            let oldest = empty.min_by_key(|id| self.workers[id].idle_since);
            oldest.into_iter().for_each(|id| self.kill(id));
        }
        let id = self.fork_worker(code);
        self.lanes[lane].workers.push(id);
        id
    }

    pub(crate) fn fork_worker(&mut self, code: BlobId) -> WorkerId {
        self.last_worker += 1;
        let id = WorkerId(self.last_worker);
        self.workers
            .insert(id, Worker { code: Some(code), window: 4, idle_since: self.now, ..Worker::default() });
        self.host.start_worker(id);
        if let Some(code) = self.blobs.get(code).cloned() {
            self.host
                .tell(id, ToWorker::Setup { node: self.name.clone(), mint: Mint::new(self.me, id), code });
        }
        self.timers.set(Alarm::Reap, self.now + IDLE_LIFE);
        id
    }

    /// Applies a change to an attempt, and keeps its worker's counts in step.
    fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Attempt, &mut Worker)) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let Some(worker) = attempt.worker().and_then(|id| self.workers.get_mut(&id)) else { return };
        worker.runnable -= u32::from(attempt.is_runnable());
        change(attempt, worker);
        worker.runnable += u32::from(attempt.is_runnable());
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
        let now = self.now;
        self.update(ticket, |attempt, worker| {
            attempt.waits += 1;
            worker.end_turn(now);
        });
    }

    pub(crate) fn end_wait(&mut self, ticket: Ticket) {
        let (mut behind, mut stuck) = (false, None);
        self.update(ticket, |attempt, worker| {
            attempt.waits = attempt.waits.saturating_sub(1);
            behind = worker.runnable > 0;
            worker.has_woken_tasks |= behind;
            stuck = attempt.worker().filter(|_| worker.interrupted > 0);
            if !behind {
                (worker.milli_cpus, worker.still_ticks) = (attempt.spec.call.options.milli_cpus, 0);
            }
        });
        if let Some(worker) = stuck {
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
        worker.alive -= 1;
        worker.runnable -= u32::from(attempt.is_runnable());
        worker.interrupted -= u32::from(attempt.given_up);
        if worker.alive == 0 {
            (worker.exclusive, worker.idle_since) = (false, self.now);
            if worker.draining {
                self.kill(id);
            }
        }
    }

    pub(crate) fn note_finished(&mut self, ticket: Ticket) {
        let now = self.now;
        self.update(ticket, |_, worker| worker.end_turn(now));
    }

    /// Asks a running attempt to end. Its slot goes to another process meanwhile.
    pub(crate) fn interrupt(&mut self, ticket: Ticket) {
        let Some(id) = self.attempts[&ticket].worker() else { return };
        self.update(ticket, |attempt, worker| {
            attempt.given_up = true;
            worker.interrupted += 1;
            worker.deaf_checks.get_or_insert(0);
        });
        if self.workers[&id].exited {
            return;
        }
        self.host.tell(id, ToWorker::Interrupt(ticket));
        self.host.tell(id, ToWorker::Nudge);
        self.drop_requests(|request| request.by == ticket);
        self.take_offers_back(id, SEATS);
        self.timers.set(Alarm::Stuck(id), self.now + INTERRUPT_PATIENCE);
    }

    pub(crate) fn note_responsive(&mut self, id: WorkerId) {
        self.workers.entry(id).and_modify(|worker| worker.deaf_checks = None);
    }

    pub(crate) fn check_stuck(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get_mut(&id).filter(|worker| worker.interrupted > 0) else { return };
        worker.deaf_checks = worker.deaf_checks.map(|checks| checks + 1);
        let (alone, deaf) = (worker.alive == worker.interrupted, worker.deaf_checks >= Some(DEAF_CHECKS));
        if alone
            || deaf
                && !self.attempts_on(id).into_iter().any(|ticket| self.attempts[&ticket].debug.is_protected())
        {
            self.kill(id);
        } else {
            self.timers.set(Alarm::Stuck(id), self.now + INTERRUPT_PATIENCE);
        }
    }

    /// No other task starts beside a paused one if that can be helped, as it could keep Python's lock for ever.
    #[cfg(feature = "debugger")]
    pub(crate) fn make_way_for_pause(&mut self, id: WorkerId, ticket: Ticket) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        worker.paused.retain(|other| *other != ticket && self.attempts.contains_key(other));
        worker.paused.push(ticket);
        self.take_offers_back(id, SEATS);
    }

    /// The worker finishes what it has started, and takes nothing more.
    #[cfg(feature = "debugger")]
    pub(crate) fn drain(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get_mut(&id).filter(|worker| worker.code.is_some()) else { return };
        worker.draining = true;
        if worker.alive == 0 {
            self.kill(id);
        }
        self.take_offers_back(id, SEATS);
    }

    fn kill(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get_mut(&id).filter(|worker| !worker.killed && !worker.exited) else {
            return;
        };
        (worker.killed, worker.draining) = (true, true);
        self.leave_lane(id);
        self.host.kill_worker(id);
    }

    fn leave_lane(&mut self, id: WorkerId) {
        self.lanes.iter_mut().for_each(|lane| lane.workers.retain(|worker| *worker != id));
    }

    pub(crate) fn reap_workers(&mut self) {
        let idle = self
            .workers
            .iter()
            .filter(|(_, worker)| worker.alive == 0 && self.now >= worker.idle_since + IDLE_LIFE);
        for id in idle.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.kill(id);
        }
        if !self.workers.is_empty() {
            self.timers.set(Alarm::Reap, self.now + IDLE_LIFE / 2);
        }
    }

    pub(crate) fn attempts_on(&self, id: WorkerId) -> Vec<Ticket> {
        let on_it = self.attempts.iter().filter(|(_, attempt)| attempt.worker() == Some(id));
        let mut tickets: Vec<_> = on_it.map(|(ticket, _)| *ticket).collect();
        tickets.sort_unstable();
        tickets
    }

    /// After the last of its messages.
    pub fn on_worker_exit(&mut self, id: WorkerId, how: &str) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        (worker.exited, worker.draining) = (true, true);
        let (by_us, was_spare) = (worker.killed, worker.was_spare);
        self.leave_lane(id);
        self.balance.note_input();
        self.debugger_lost_worker(id);
        self.drop_requests(|request| request.worker == id);
        // With no task to blame, the first offer takes it: a worker that cannot start must not loop for ever.
        let tickets = self.attempts_on(id);
        let first_offer =
            tickets.iter().all(|ticket| matches!(self.attempts[ticket].state, AttemptState::Offered { .. }));
        let culprit = self.host.running(id).filter(|running| tickets.contains(running));
        let culprit = culprit
            .or(tickets
                .first()
                .copied()
                .filter(|_| if first_offer { !was_spare } else { tickets.len() == 1 }))
            .filter(|_| !by_us);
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
        for (object, count) in self.workers.remove(&id).map(|worker| worker.grants).unwrap_or_default() {
            self.release_all(std::iter::repeat_n(object, count as usize));
        }
    }
}
