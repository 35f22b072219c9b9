//! Each debugged result carries the time at which it would have ended with no pause.
//!
//! A pending result has a clock, and cannot end before the time that this reads. The clock goes at the pace that its
//! source last gave, and each word from the source sets it. The last word comes just before the value.
//! Only lags are sent, so machines' clocks need not agree.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, History, Pace};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::holds::Timed;
use super::pace::{Clock, LONG_AGO, NEGLIGIBLE, Time, ZERO, duration, time};
use crate::objects::Waiter;
use crate::owner::OwnedState;
use crate::{Host, Runtime};

#[derive(Default)]
pub struct ResultTime {
    pub clock: Clock,
    ended: Option<Time>,
    /// The clock counts every pause that came before the result. Otherwise it is only the real time.
    is_known: bool,
    /// Its launcher's lag at the launch.
    pub inherited: Time,
    /// The part of its lag that its source does not know of. `None` until a new source has spoken.
    untold: Option<Time>,
    dispatched: Option<Time>,
    /// The age of the attempt that its launch adopted. It is never further ahead of the real time.
    head_start: Time,
    /// Its task has lost an attempt to a fault.
    met_fault: bool,
    /// The lag of the client's thread that last waited for it. A client has no clock to keep that on.
    pub waiters_lag: Time,
}

impl ResultTime {
    fn starting_behind(lag: Time, now: Duration) -> Self {
        let mut clock = Clock::default();
        clock.set(time(now) - lag, now);
        Self { clock, is_known: true, inherited: lag, ..Self::default() }
    }

    pub fn end(&mut self, now: Duration) {
        self.clock.set_pace(Pace::Normal, now);
        self.ended = Some(self.clock.read(now));
    }
}

/// When a result ended or, if it is pending, the earliest that it can.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Time,
    pub is_known: bool,
}

impl Arrival {
    /// An unknown result may have been held up by all the pauses that gave its reader this `lag`.
    pub fn earliest(self, lag: Time) -> Time {
        if self.is_known { self.at } else { self.at - lag }
    }
}

impl<H: Host> Runtime<H> {
    pub(super) fn result_time(&self, id: ObjectId) -> Option<&ResultTime> {
        Some(&self.objects.get(&id)?.debug.watch.as_ref()?.time)
    }

    pub(super) fn arrival(&self, id: ObjectId) -> Arrival {
        let result = self.result_time(id);
        let at = match self.outcome(id) {
            None if self.is_pending(id) => result.map(|it| it.clock).unwrap_or_default().read(self.now),
            _ => result.and_then(|it| it.ended).unwrap_or(LONG_AGO),
        };
        // A cancellation would have cut a failure short, if a pause had not delayed it.
        let is_cut_short = matches!(self.outcome(id), Some(Outcome::Failed(..)));
        // A saved job counts only its own pauses, and not those before its `submit`.
        let is_job =
            JobId::with_result(id).is_some() && self.objects.get(&id).is_some_and(|it| it.task.is_none());
        Arrival { at, is_known: !is_cut_short && !is_job && result.is_some_and(|it| it.is_known) }
    }

    pub(super) fn is_late(&self, id: ObjectId) -> bool {
        self.is_pending(id) && self.result_time(id).is_some_and(|it| it.clock.is_late(self.now))
    }

    /// The earliest that any of the pending ones can end, if that is in the past.
    pub(super) fn earliest_pending(&self, objects: &[ObjectId]) -> Option<Time> {
        objects.iter().filter(|id| self.is_late(**id)).map(|id| self.arrival(*id).at).min()
    }

    /// Has the end of a pending result noted.
    pub(super) fn time_result(&mut self, id: ObjectId) {
        let Some(object) = self.objects.get(&id).filter(|it| it.outcome.is_none()) else { return };
        // A task that was launched elsewhere, or by a child, may have been late with nobody counting.
        let depth = object.task.and_then(|task| Some(self.owned.get(&task)?.spec.depth));
        let childs_depth = match object.maker {
            Some(Ticket::CLIENT) | None => Some(0),
            Some(by) => self.attempts.get(&by).map(|it| it.spec.depth + 1),
        };
        let is_known = depth.is_some() && depth == childs_depth && object.lender.is_none();
        self.objects.entry(id).and_modify(|object| object.debug.watch_mut().time.is_known |= is_known);
    }

    pub(super) fn note_fault(&mut self, task: TaskId) {
        for id in self.owned.get(&task).map(|owned| owned.spec.call.results()).into_iter().flatten() {
            if let Some(watch) = self.existing_watch(id) {
                watch.time.met_fault = true;
            }
        }
    }

    /// A reader knows what befell its own children only.
    pub(super) fn may_have_met_fault(&self, id: ObjectId, reader: Ticket) -> bool {
        self.objects.get(&id).is_none_or(|it| it.maker != Some(reader) || it.lender.is_some())
            || self.result_time(id).is_some_and(|it| it.met_fault)
    }

    /// A saved job's clock starts afresh, so times inside it mean nothing outside.
    pub(crate) fn forget_time(&mut self, id: ObjectId) {
        if let Some(watch) = self.existing_watch(id) {
            (watch.time.is_known, watch.time.ended) = (false, None);
        }
    }

    /// A launch after a pause is late by as much, even if the session has detached since.
    pub(super) fn inherit_lag(&mut self, launcher: Ticket, task: TaskId) {
        let now = self.now;
        let parent = self.attempt_state(launcher).filter(|state| state.ordered).map(|state| &state.time);
        let (lag, timed_until) = parent.map(|it| (it.clock.lag(now), it.passes_on_until(now))).unzip();
        let is_unsure = parent.is_some_and(|it| it.unsure_lag.is_some());
        let spec = self.owned[&task].spec.clone();
        let argument = self.earliest_pending(&spec.call.deps);
        if lag.is_none() && argument.is_none() {
            return;
        }
        if let Some(until) = timed_until.filter(|until| now < *until) {
            self.change_task(task, |state| (state.timed_until, state.is_time_unsure) = (until, is_unsure));
        }
        spec.call.deps.iter().for_each(|id| self.time_result(*id));
        for id in spec.call.results() {
            let mut result = ResultTime::starting_behind(lag.unwrap_or_default(), now);
            result.clock.set(argument.into_iter().fold(result.clock.read(now), Ord::min), now);
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().time = result);
        }
    }

    /// With no debugger the task would have set out when its last argument came. Its executor counts on from there.
    #[cold]
    pub(crate) fn debugger_dispatched(&mut self, task: TaskId, executor: PeerId) {
        let (now, Some(owned)) = (self.now, self.owned.get(&task)) else { return };
        let Some(result) = owned.spec.call.results().find_map(|id| self.result_time(id)) else { return };
        let arguments = owned.spec.call.deps.iter().map(|id| self.arrival(*id).earliest(result.inherited));
        // An heir's retry was launched long before it came here.
        let launched =
            if owned.attempt == 1 { time(owned.debug.launched_at) - result.inherited } else { LONG_AGO };
        let start = arguments.fold(result.clock.read(now).min(time(now)).max(launched), Ord::max);
        let (lag, state) = (time(now) - start, owned.debug.state.as_deref());
        let lasts = state.map_or(Duration::ZERO, |state| state.timed_until.saturating_sub(now));
        let is_unsure = state.is_some_and(|state| state.is_time_unsure);
        let tells = lag > NEGLIGIBLE && (owned.debug.marker().is_some() || !lasts.is_zero());
        let untold = Some(if tells { ZERO } else { lag });
        self.set_results(task, |result| {
            (result.untold, result.dispatched, result.head_start) = (untold, Some(start), ZERO);
            start
        });
        if tells {
            self.tell_agent(
                executor,
                AgentMessage::KeepTime { task, behind: duration(lag), lasts, is_unsure },
            );
        }
    }

    pub(super) fn hear_executors_lag(&mut self, task: TaskId, lag: Duration) {
        let now = self.now;
        self.set_results(task, |result| {
            // With no dispatch noted, the task was not late when it left.
            let by_clock = result.dispatched.map(|_| result.clock.lag(now) - time(lag));
            let untold = *result.untold.get_or_insert(by_clock.unwrap_or_default());
            (time(now) - untold - time(lag)).min(time(now) + result.head_start)
        });
    }

    /// An adopted attempt counts as having begun with its new launch, and as being this old.
    pub(super) fn take_head_start(&mut self, task: TaskId, age: Duration) {
        let now = time(self.now);
        self.set_results(task, |result| {
            (result.untold, result.head_start) = (None, time(age));
            *result.dispatched.get_or_insert(now) + time(age)
        });
    }

    fn set_results(&mut self, task: TaskId, time_of: impl Fn(&mut ResultTime) -> Time) {
        for id in self.owned.get(&task).map(|owned| owned.spec.call.results()).into_iter().flatten() {
            self.set_result(id, &time_of);
        }
    }

    /// Each of a saved job's owners counts from its own start, so its first figure takes no lag away.
    pub(super) fn hear_jobs_lag(&mut self, owner: PeerId, id: ObjectId, lag: Option<Duration>) {
        let watch = self.existing_watch(id);
        if let Some(watch) = watch.filter(|watch| watch.paced_by != Some(owner)) {
            watch.time.untold = None;
        }
        let (now, Some(lag)) = (self.now, lag.map(time)) else { return };
        self.set_result(id, |result| {
            let by_clock = (result.clock.lag(now) - lag).max(ZERO);
            time(now) - *result.untold.get_or_insert(by_clock) - lag
        });
    }

    pub(super) fn hear_lenders_lag(&mut self, from: PeerId, id: ObjectId, lag: Duration) {
        let (now, Some(object)) = (self.now, self.objects.get(&id)) else { return };
        let task = object.task.and_then(|task| self.owned.get(&task));
        if task.is_none_or(|owned| owned.state == OwnedState::Inherited(from)) {
            self.set_result(id, |_| time(now) - time(lag));
        }
    }

    /// Sets a pending result's clock, and sets back those of the tasks that take it as an argument.
    fn set_result(&mut self, id: ObjectId, time_of: impl FnOnce(&mut ResultTime) -> Time) {
        let now = self.now;
        let mut readers = self.set_one_result(id, time_of);
        // Not by recursion, as a chain of arguments can be very long.
        while let Some((id, latest)) = readers.pop() {
            readers.extend(self.set_one_result(id, |result| result.clock.read(now).min(latest)));
        }
    }

    fn set_one_result(
        &mut self,
        id: ObjectId,
        time_of: impl FnOnce(&mut ResultTime) -> Time,
    ) -> Vec<(ObjectId, Time)> {
        let mut readers = Vec::new();
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.outcome.is_none()) else {
            return readers;
        };
        let result = &mut object.debug.watch_mut().time;
        let (old, new) = (result.clock.read(self.now), time_of(result));
        result.clock.set(new, self.now);
        result.is_known = true;
        if (new - old).abs() <= NEGLIGIBLE {
            return readers;
        }
        let waiters = object.waiters.clone();
        // A borrower passes on only steps forward, as one back could go round between two of them for ever.
        if new > old || object.task.is_some() {
            self.tell_borrowers_lag(id, &waiters);
        }
        for waiter in waiters {
            match waiter {
                Waiter::Request(key) if new > old => self.agent.unsettled.push_back(Timed::Request(key)),
                Waiter::Request(key) => self.wait_from_behind(key, new),
                Waiter::Task(task) if new < old => {
                    let results = self.owned.get(&task).map(|owned| owned.spec.call.results());
                    readers.extend(results.into_iter().flatten().map(|id| (id, new)));
                }
                _ => {}
            }
        }
        readers
    }

    /// How long ago the result would have got this far, or ended.
    pub(super) fn lag_of(&self, id: ObjectId) -> Option<Duration> {
        let arrival = Some(self.arrival(id)).filter(|it| it.is_known && it.at != LONG_AGO)?;
        Some(duration(time(self.now) - arrival.at))
    }

    pub(crate) fn history_of(&self, id: ObjectId) -> Option<History> {
        self.lag_of(id).map(|lag| History { lag })
    }

    /// A borrower may ask long after a pause, or after the result has come.
    pub(super) fn tell_history(&mut self, peer: PeerId, id: ObjectId) {
        if let Some(history) = self.history_of(id) {
            self.tell_agent(peer, AgentMessage::History { object: id, history });
        }
    }

    pub(crate) fn take_history(&mut self, from: PeerId, id: ObjectId, history: History) {
        if self.objects.get(&id).is_some_and(|it| it.asked == Some(from)) {
            self.hear_lenders_lag(from, id, history.lag);
        }
    }

    pub(super) fn tell_borrowers_lag(&mut self, id: ObjectId, waiters: &[Waiter]) {
        let pace = self.object_pace(id);
        for &waiter in waiters {
            match waiter {
                Waiter::Borrower(peer) | Waiter::Heir(peer) => self.tell_pace(peer, id, pace),
                Waiter::Job(job) => self.tell_job_watchers(job, pace),
                _ => {}
            }
        }
    }

    pub(super) fn tell_pace(&mut self, peer: PeerId, id: ObjectId, pace: Pace) {
        self.tell_agent(peer, AgentMessage::Pace { object: id, pace, lag: self.lag_of(id) });
    }
}
