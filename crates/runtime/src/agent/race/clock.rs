//! An attempt's clock. It stops while the attempt is paused or waits for something that is, and its waits set it.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{Pace, ToTracer};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use rustc_hash::FxHashSet;

use crate::agent::pace::{Clock, NEGLIGIBLE, Tally, Time, ZERO, duration, time};
use crate::executor::AttemptState;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// What a job launches is timed for this long after its session has left it. It must not pay for ever.
const AFTERMATH: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct AttemptTime {
    pub clock: Clock,
    /// Its lag is the part of `clock`'s that is a guess: the attempt's own thread may have been running meanwhile.
    guessed: Clock,
    /// The lag that it began with.
    inherited: Time,
    /// The latest end of any of its waits. Its result comes no sooner.
    latest: Option<Time>,
    /// `None` while it is marked.
    timed_until: Option<Duration>,
    /// The paces of the waits that block its own thread.
    pub blocked: Tally,
    /// Its waits would have used up its timeout.
    pub is_overdue: bool,
    /// Its lag when it was adopted, or began as or below a retry after a fault. One clock may have stood still through
    /// a fault that others were charged for. So this lag sets order, and with `read_past_fault` no jump is charged.
    pub unsure_lag: Option<Time>,
    /// It has waited for a result that a fault may have delayed. Only then is its clock's jump not its own doing.
    pub(super) read_past_fault: bool,
    /// Its worker has yet to hear of a change.
    has_changed: bool,
    /// Its ordered requests.
    pub(super) requests: FxHashSet<u64>,
    /// Its futures whose results are here, by when they would have come.
    pub(super) ready: BTreeSet<(Time, u64)>,
}

impl AttemptTime {
    pub fn passes_on_until(&self, now: Duration) -> Duration {
        self.timed_until.unwrap_or(now.saturating_add(AFTERMATH))
    }

    pub(super) fn sure_lag(&self, now: Duration) -> Time {
        (self.clock.lag(now) - self.guessed.lag(now) - self.unsure_lag.unwrap_or_default()).max(ZERO)
    }

    /// The lag of its result.
    pub fn lag(&self, now: Duration) -> Duration {
        duration(time(now) - self.latest.into_iter().fold(self.clock.read(now), Ord::max))
    }

    /// `own` is what the debugger does to the attempt itself, and `pace` includes what it waits for.
    pub fn set_pace(&mut self, own: Pace, pace: Pace, is_marked: bool, now: Duration) {
        let is_sure = own.max(self.blocked.slowest()) >= Pace::Stopped;
        self.guessed.set_pace(if is_sure { Pace::Normal } else { pace }, now);
        self.has_changed |= pace != self.clock.pace;
        self.clock.set_pace(pace, now);
        self.timed_until = (!is_marked).then(|| self.passes_on_until(now));
    }
}

impl<H: Host> Runtime<H> {
    pub(super) fn clock_of(&self, ticket: Ticket) -> Option<Clock> {
        self.attempt_state(ticket).filter(|state| state.ordered).map(|state| state.time.clock)
    }

    /// The attempt has been launched by one that was late.
    pub(in crate::agent) fn keep_time(
        &mut self,
        owner: PeerId,
        task: TaskId,
        behind: Duration,
        lasts: Duration,
        is_unsure: bool,
    ) {
        let (now, Some(ticket)) = (self.now, self.attempts.ticket_of(owner, task)) else { return };
        // An adopted attempt keeps the clock that its children go by.
        if self.attempts.get(&ticket).is_none_or(|it| it.known_as != (it.spec.call.task, it.number)) {
            return;
        }
        self.change_attempt(ticket, |state| {
            let it = &mut state.time;
            it.unsure_lag = is_unsure.then_some(time(behind));
            it.clock.set(it.clock.read(now) + it.inherited - time(behind), now);
            (it.inherited, it.timed_until) = (time(behind), Some(now.saturating_add(lasts.min(AFTERMATH))));
        });
        self.begin_keeping_order(ticket);
    }

    /// For how long an attempt would have run by now with no debugger.
    pub(in crate::agent) fn undebugged_age(&self, ticket: Ticket) -> Duration {
        let lost = self.attempt_state(ticket).map(|it| it.time.clock.lag(self.now) - it.time.inherited);
        duration(time(self.now - self.attempts[&ticket].arrived) - lost.unwrap_or_default())
    }

    /// Its timeout goes by its clock, so what the clock skips is spent.
    pub(super) fn set_clock(&mut self, ticket: Ticket, to: Time) {
        let (now, Some(state)) =
            (self.now, self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut()))
        else {
            return;
        };
        let skipped = to - state.time.clock.read(now);
        if skipped != ZERO {
            state.time.clock.set(to, now);
            let is_excused = state.time.unsure_lag.is_some() && state.time.read_past_fault;
            let spent = if is_excused { skipped.min(ZERO) } else { skipped };
            state.time.is_overdue = state.timer.spend(spent, Alarm::Attempt(ticket), &mut self.timers, now);
            let is_news = skipped.abs() > NEGLIGIBLE;
            self.change_attempt(ticket, |state| {
                state.unreported |= is_news;
                state.time.has_changed |= is_news;
            });
        }
    }

    /// With no debugger, one of the attempt's requests would have been answered at `ended`.
    pub(super) fn end_request_at(
        &mut self,
        ticket: Ticket,
        key: u64,
        ended: Time,
        is_future: bool,
        is_beside_a_hold: bool,
    ) {
        let Some(state) = self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut()) else { return };
        let it = &mut state.time;
        it.requests.remove(&key);
        // A thread that runs on through a pause would drag the clock along with it.
        if is_beside_a_hold && !is_future {
            return;
        }
        let (current, latest) = (it.clock.read(self.now), it.latest.into_iter().fold(ended, Ord::max));
        it.latest = Some(latest);
        let mut target = if is_future { ended } else { latest };
        // The clock must not pass a result that the attempt still waits for.
        if target > current + NEGLIGIBLE {
            let others = self.attempt_state(ticket).into_iter().flat_map(|state| &state.time.requests);
            let pending = others.filter_map(|key| self.earliest_pending(&self.requests.get(key)?.objects));
            target = pending.fold(target, Ord::min).max(current);
        } else if is_future || !it.requests.is_empty() {
            target = current;
        }
        self.set_clock(ticket, target);
    }

    /// The attempt's pace has been worked out.
    pub(in crate::agent) fn clock_settled(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let Some(state) = attempt.debug.0.as_mut().filter(|state| state.ordered) else { return };
        if state.time.is_overdue && state.timer.pace == Pace::Normal {
            return self.attempt_timed_out(ticket);
        }
        if let AttemptState::Running(worker) = attempt.state
            && std::mem::take(&mut state.time.has_changed)
        {
            let Clock { pace, .. } = state.time.clock;
            let lag = state.time.clock.lag(self.now) - state.time.inherited;
            self.tell_tracer(worker, ToTracer::Clock { ticket, pace, lag_nanos: lag.0 });
        }
        self.release_futures(ticket);
    }
}
