//! A pause must not decide which refs a `wait` returns.
//!
//! In marked work, results are ordered by when they would have come with no debugger. A wait goes on for as long
//! as a pending result could still turn out to be among the first. A result that came during the waiter's pause,
//! but would have come after its timeout, does not count.

use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::{Reply, Waiting};
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::Alarm;
use super::credit::NEGLIGIBLE;
use super::pace::Lag;
use super::state::{RequestDebug, RequestRecord, Watch};
use crate::requests::{Goal, Request};
use crate::{Host, Runtime};

/// How often a wait looks at a result that is catching up.
const LOOK_AGAIN: Duration = Duration::from_millis(5);
/// Marked work is a little slower in ways that are not measured, which must not cause a timeout.
const TOLERANCE: Duration = Duration::from_millis(100);
/// What a job launches is timed for this long after its session has left it. It must not pay for ever.
const AFTERMATH: Duration = Duration::from_secs(60);

impl<H: Host> Runtime<H> {
    pub(crate) fn debug_request(&self, waiting: &Waiting) -> RequestDebug {
        let state = self.attempt_state(waiting.by).filter(|state| state.ordered);
        let blocks = waiting.timeout.is_none_or(|timeout| !timeout.is_zero());
        RequestDebug(((state.is_some() || waiting.marking) && blocks).then(|| {
            let lag = state.map_or(Duration::ZERO, |state| state.lag.at(self.now));
            let began = self.now.saturating_sub(lag);
            // The lag may be another thread's, which must not use up this one's timeout.
            let is_alone = self.attempts.get(&waiting.by).is_none_or(|attempt| attempt.waits <= 1);
            let ordered_until = waiting.timeout.filter(|_| is_alone).map(|it| began.saturating_add(it));
            Box::new(RequestRecord {
                ordered_from: Some(began),
                ordered_until,
                behind: lag,
                ..Default::default()
            })
        }))
    }

    /// A wait can order only results whose times are noted, and some of its results may be unmarked.
    #[cold]
    pub(crate) fn debugger_waiting(&mut self, key: u64) {
        let Some(request) = self.requests.get(&key).filter(|request| request.debug.keeps_order()) else {
            return;
        };
        for id in &request.objects {
            self.objects.entry(*id).and_modify(|object| _ = object.debug.watch_mut());
        }
        self.wait_from_behind(key, self.greatest_lag(&request.objects));
    }

    /// One who waits for a late result may turn out to be as late. `catch_up` settles that.
    pub(super) fn wait_from_behind(&mut self, key: u64, lag: Duration) {
        if let Some(request) = self.requests.get(&key).filter(|request| request.debug.keeps_order()) {
            self.set_clock(request.by, Duration::ZERO, self.now.saturating_sub(lag));
        }
    }

    fn greatest_lag(&self, objects: &[ObjectId]) -> Duration {
        let pending = objects.iter().filter(|id| self.is_pending(**id));
        pending.map(|id| self.exact_lag(*id)).max().unwrap_or_default()
    }

    /// An attach may find the attempt in the middle of a wait.
    pub(super) fn begin_keeping_order(&mut self, ticket: Ticket) {
        self.change_attempt(ticket, |state| state.ordered = true);
        if self.attempts.get(&ticket).is_some_and(|attempt| attempt.waits > 0) {
            let waits =
                self.requests.iter_mut().filter(|(_, request)| request.by == ticket && request.blocks);
            let mut keys = Vec::new();
            for (key, request) in waits {
                request.debug.0.get_or_insert_default().ordered_from.get_or_insert(self.now);
                keys.push(*key);
            }
            keys.into_iter().for_each(|key| self.debugger_waiting(key));
        }
    }

    /// A launch after a pause is late by as much, even if the session has detached since.
    pub(super) fn inherit_lag(&mut self, launcher: Ticket, task: TaskId) {
        let state = self.attempt_state(launcher).filter(|state| state.ordered);
        let inherited = state.map(|state| state.lag.at(self.now));
        let timed_until = state.map(|state| state.timed_until.unwrap_or(self.now.saturating_add(AFTERMATH)));
        if let Some(until) = timed_until.filter(|until| self.now < *until) {
            self.change_task(task, |state| state.timed_until = until);
        }
        let call = &self.owned[&task].spec.call;
        let mut lag = Lag::starting_from(inherited.unwrap_or_default());
        // Until it is sent, it may be as late as an argument.
        lag.set(lag.inherited.max(self.greatest_lag(&call.deps)), self.now);
        for id in call.results().filter(|_| inherited.is_some() || !lag.at(self.now).is_zero()) {
            self.objects.entry(id).and_modify(|object| {
                let watch = object.debug.watch_mut();
                (watch.lag, watch.launcher) = (lag, inherited.map(|_| launcher));
            });
        }
    }

    /// The attempt has been launched by one that was debugged.
    pub(super) fn keep_time(&mut self, owner: PeerId, task: TaskId, behind: Duration, lasts: Duration) {
        let Some(&ticket) = self.tickets.get(&(owner, task)) else { return };
        // Our clock may not go back that far.
        let (now, behind) = (self.now, behind.min(self.attempts[&ticket].arrived));
        self.change_attempt(ticket, |state| {
            state.timed_until = state.marker.is_none().then(|| now.saturating_add(lasts.min(AFTERMATH)));
            state.lag.set(state.lag.own(now).saturating_add(behind), now);
            state.lag.inherited = behind;
        });
        self.begin_keeping_order(ticket);
    }

    /// For how long an attempt would have run by now with no debugger.
    pub(super) fn undebugged_age(&self, ticket: Ticket) -> Duration {
        let lag = self.attempt_state(ticket).map(|state| state.lag).unwrap_or_default();
        (self.now - self.attempts[&ticket].arrived).saturating_sub(lag.own(self.now))
    }

    /// A failure has no time of its own, as it may be a cancellation that the pause delayed.
    pub(super) fn timed_result(&self, id: ObjectId) -> Option<(Duration, &Watch)> {
        let object = self.objects.get(&id).filter(|it| !matches!(it.outcome, Some(Outcome::Failed(..))))?;
        let watch = object.debug.watch.as_deref()?;
        Some((watch.resolved_at?, watch))
    }

    /// The earliest and the latest that `needed` of these results would have come with no debugger, by the clock of
    /// one who was `behind` on beginning to wait. What another launched may have been behind by as much.
    pub(super) fn arrival(
        &self,
        results: impl Iterator<Item = ObjectId>,
        needed: usize,
        by: Option<Ticket>,
        behind: Duration,
    ) -> (Duration, Duration) {
        let bounds = |id| {
            let Some((resolved_at, watch)) = self.timed_result(id) else { return (Duration::ZERO, self.now) };
            let latest = resolved_at.saturating_sub(watch.lag.exact(self.now));
            (if watch.launcher == by { latest } else { latest.saturating_sub(behind) }, latest)
        };
        let (mut earliest, mut latest): (Vec<_>, Vec<_>) = results.map(bounds).unzip();
        if needed == 0 || latest.len() < needed {
            return (earliest.into_iter().take(needed).max().unwrap_or_default(), self.now);
        }
        (*earliest.select_nth_unstable(needed - 1).1, *latest.select_nth_unstable(needed - 1).1)
    }

    /// Whether a result is here only because the request's task was paused for longer than its timeout.
    /// That is known only by the clock of the attempt that launched it.
    pub(crate) fn is_too_early(&self, request: &Request, id: ObjectId) -> bool {
        let until = request.debug.0.as_ref().and_then(|state| state.ordered_until);
        until.is_some_and(|until| {
            self.timed_result(id).is_some_and(|(resolved_at, watch)| {
                watch.launcher == Some(request.by)
                    && resolved_at.saturating_sub(watch.lag.at(self.now)) > until.saturating_add(TOLERANCE)
            })
        })
    }

    /// With no debugger the task would have waited until these results came, and no longer.
    pub(super) fn catch_up(&mut self, request: &Request) {
        let Some(state) = &request.debug.0 else { return };
        let Some(began) = state.ordered_from else { return };
        let (objects, count) = match request.goal {
            // It ends at the first error.
            Goal::Values { next } => (&request.objects[..request.objects.len().min(next + 1)], usize::MAX),
            Goal::Ready { count, .. } => (&request.objects[..], count as usize),
        };
        let came =
            objects.iter().copied().filter(|id| !self.is_pending(*id) && !self.is_too_early(request, *id));
        let (earliest, latest) = self.arrival(came, count.min(objects.len()), Some(request.by), state.behind);
        self.set_clock(request.by, earliest.max(began), latest.max(began));
    }

    /// With no debugger the wait would have lasted until its timeout too.
    pub(crate) fn debugger_timed_out(&mut self, key: u64) {
        let request = self.requests.get(&key);
        if let Some((by, until)) = request.and_then(|it| Some((it.by, it.debug.0.as_ref()?.ordered_until?))) {
            self.set_clock(by, until, until);
        }
    }

    /// With no debugger, the attempt would have got to where it is between these two times.
    fn set_clock(&mut self, ticket: Ticket, earliest: Duration, latest: Duration) {
        let now = self.now;
        let Some(old) = self.attempt_state(ticket).map(|state| state.lag.at(now)) else { return };
        let new = old.max(now.saturating_sub(latest)).min(now.saturating_sub(earliest));
        if new != old {
            self.change_attempt(ticket, |state| {
                state.unreported |= old.abs_diff(new) > NEGLIGIBLE;
                state.lag.set(new, now);
            });
        }
    }

    /// For a wait that has enough results. Replies and returns true, unless a pending one may be ahead of them.
    #[cold]
    pub(crate) fn finish_in_order(&mut self, key: u64) -> bool {
        let request = &self.requests[&key];
        let (Goal::Ready { count, .. }, Some(state)) = (request.goal, &request.debug.0) else { return false };
        let began = state.ordered_from.unwrap_or_default();
        let mut order = Vec::with_capacity(request.objects.len());
        for (index, id) in (0u32..).zip(&request.objects).filter(|(_, id)| !self.is_too_early(request, **id))
        {
            let watch = self.objects.get(id).and_then(|object| object.debug.watch.as_deref());
            let pending = self.is_pending(*id);
            let lag = watch.map(|watch| watch.lag).unwrap_or_default();
            let real = if pending { Some(self.now) } else { watch.and_then(|watch| watch.resolved_at) };
            let real = real.unwrap_or_default();
            // A lender says nothing of unmarked work. If that comes at once, it would have with no pause too.
            let is_untold =
                lag.source().is_none() && self.objects.get(id).is_some_and(|it| it.task.is_none());
            let is_prompt = real <= began.saturating_add(state.behind).saturating_add(TOLERANCE);
            let lost = if is_untold && is_prompt { state.behind } else { lag.exact(self.now) };
            let time = real.saturating_add(lag.head_start).saturating_sub(lost);
            // What was ready when the wait began goes in list order, as it does with no debugger.
            order.push((time.max(began), pending && time >= began, index, pending.then_some(lag.pace)));
        }
        order.retain(|(.., pending)| !state.urged || pending.is_none());
        if order.len() < request.objects.len().min(count as usize) {
            // All that it lacks has come, but too late.
            let is_over = !request.objects.iter().any(|id| self.is_pending(*id));
            if is_over {
                self.request_timed_out(key);
            }
            return is_over;
        }
        order.sort_unstable();
        order.truncate(count as usize);
        let Some(fastest) = order.iter().filter_map(|(.., pending)| *pending).min() else {
            let mut ready: Vec<_> = order.into_iter().map(|(_, _, index, _)| index).collect();
            ready.sort_unstable();
            self.reply(key, Reply::Ready(ready));
            return true;
        };
        if fastest < Pace::Stopped {
            self.set_alarm(Alarm::Order(key), LOOK_AGAIN);
        }
        false
    }
}
