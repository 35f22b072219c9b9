//! In a race, a result is credited only with time that the debugger really cost it.
//!
//! Summing the pace that one has been told would also count a wait that was needed anyway, or a pause that is long
//! over. So an attempt's lag is measured where it runs, and every word on its pace carries the figure. The sum stands
//! in only until the next word, and the last comes before the value.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, History, LagReport, Pace};
use hopstep_protocol::{ObjectId, PeerId, TaskId};

use super::holds::Timed;
use super::pace::Lag;
use crate::objects::Waiter;
use crate::owner::OwnedState;
use crate::{Host, Runtime};

/// A smaller correction is not worth a message of its own.
pub(super) const NEGLIGIBLE: Duration = Duration::from_millis(10);

impl<H: Host> Runtime<H> {
    /// Notes that a task has been sent to an executor, or is no longer there.
    pub(super) fn track_executor(&mut self, task: TaskId) {
        let Some(owned) = self.owned.get(&task) else { return };
        let source = match owned.state {
            OwnedState::Sent(executor) => Some((executor, owned.attempt)),
            OwnedState::Needs(_) | OwnedState::Ready => None,
            OwnedState::Inherited(_) => return,
        };
        let (now, mut behind) = (self.now, None);
        for id in owned.spec.call.results() {
            let watch = self.objects.get(&id).map(|object| object.debug.watch.as_deref());
            let Some((lag, launcher)) =
                watch.map(|it| it.map(|it| (it.lag, it.launcher)).unwrap_or_default())
            else {
                continue;
            };
            if lag.source() == source {
                continue;
            }
            let is_evicted = lag.source().is_some_and(|(executor, _)| self.peers.is_gone(executor));
            // With no debugger it would have set out when its last argument came.
            let owned = &self.owned[&task];
            let deps = &owned.spec.call.deps;
            let (earliest, latest) = self.arrival(deps.iter().copied(), deps.len(), launcher, lag.inherited);
            let launched = owned.debug.launched_at.saturating_sub(lag.inherited);
            let came = deps.iter().filter_map(|id| Some(self.timed_result(*id)?.0)).max();
            let least = came.unwrap_or_default().saturating_sub(latest.max(launched));
            self.correct_lag(id, |lag| {
                lag.lose_source(is_evicted, now);
                if let Some(source) = source {
                    lag.set_exact(
                        lag.exact(now).max(least).min(now.saturating_sub(earliest.max(launched))),
                        now,
                    );
                    lag.begin_at(source, now);
                    behind = Some(lag.exact(now));
                }
            });
        }
        if let Some(((executor, _), behind)) = source.zip(behind) {
            self.tell_lateness(executor, task, behind);
        }
    }

    /// With this, the lags of all that an attempt borrows and launches count from the same run with no debugger.
    fn tell_lateness(&mut self, executor: PeerId, task: TaskId, behind: Duration) {
        let Some(state) = &self.owned[&task].debug.state else { return };
        let lasts = state.timed_until.saturating_sub(self.now);
        let is_news = match &state.marker {
            Some(marker) => marker.adopt.is_none() && behind > NEGLIGIBLE,
            None => !lasts.is_zero(),
        };
        if is_news {
            self.tell_agent(executor, AgentMessage::KeepTime { task, behind, lasts });
        }
    }

    pub(super) fn hear_executors_lag(&mut self, from: PeerId, task: TaskId, attempt: u32, theirs: LagReport) {
        self.track_executor(task);
        let now = self.now;
        for id in self.owned[&task].spec.call.results() {
            self.correct_lag(id, |lag| lag.hear((from, attempt), theirs, now));
        }
    }

    pub(super) fn hear_lenders_lag(&mut self, from: PeerId, id: ObjectId, theirs: LagReport) {
        let task = self.objects.get(&id).and_then(|object| self.owned.get(&object.task?));
        if task.is_none_or(|owned| owned.state == OwnedState::Inherited(from)) {
            let now = self.now;
            self.correct_lag(id, |lag| lag.hear_lender(from, theirs, now));
        }
    }

    /// An adopted attempt is credited neither with what it had done, nor with the lag that it had.
    pub(super) fn take_head_start(&mut self, task: TaskId, by: Duration) {
        self.track_executor(task);
        for id in self.owned.get(&task).map(|owned| owned.spec.call.results()).into_iter().flatten() {
            self.correct_lag(id, |lag| lag.adopt(by));
        }
    }

    pub(super) fn exact_lag(&self, id: ObjectId) -> Duration {
        let watch = self.objects.get(&id).and_then(|object| object.debug.watch.as_ref());
        watch.map_or(Duration::ZERO, |watch| watch.lag.exact(self.now))
    }

    fn correct_lag(&mut self, id: ObjectId, change: impl FnOnce(&mut Lag)) {
        let now = self.now;
        let mut dependents = self.change_lag(id, change);
        // Not by recursion, as a chain of arguments can be very long.
        while let Some((id, least)) = dependents.pop() {
            dependents.extend(self.change_lag(id, |lag| lag.set_exact(lag.exact(now).max(least), now)));
        }
    }

    /// Tells a result's waiters of a change. Gives the results that may now be as late, with that lag.
    fn change_lag(&mut self, id: ObjectId, change: impl FnOnce(&mut Lag)) -> Vec<(ObjectId, Duration)> {
        let mut dependents = Vec::new();
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.outcome.is_none()) else {
            return dependents;
        };
        let lag = &mut object.debug.watch_mut().lag;
        let old = lag.exact(self.now);
        change(lag);
        let new = lag.exact(self.now);
        if old.abs_diff(new) <= NEGLIGIBLE {
            return dependents;
        }
        let waiters = object.waiters.clone();
        // A borrower passes on only cuts, as a rise could go round between two of them for ever.
        if new < old || object.task.is_some() {
            self.tell_borrowers_lag(id, &waiters);
        }
        for waiter in waiters {
            match waiter {
                Waiter::Request(key) if new < old => self.agent.unsettled.push_back(Timed::Request(key)),
                Waiter::Request(key) => self.wait_from_behind(key, new),
                Waiter::Task(task) if new > old => {
                    let results = self.owned.get(&task).map(|owned| owned.spec.call.results());
                    dependents.extend(results.into_iter().flatten().map(|id| (id, new)));
                }
                _ => {}
            }
        }
        dependents
    }

    pub(crate) fn history_of(&self, id: ObjectId) -> Option<History> {
        let watch = self.objects.get(&id)?.debug.watch.as_ref().filter(|it| it.lag.source().is_some())?;
        let ready_for = watch.resolved_at.filter(|_| !self.is_pending(id)).map(|at| self.now - at);
        Some(History { lag: LagReport { lost: watch.lag.exact(self.now), taken_at: self.now }, ready_for })
    }

    /// A borrower may ask long after a pause, or after the result has come.
    pub(super) fn tell_history(&mut self, peer: PeerId, id: ObjectId) {
        if let Some(history) = self.history_of(id) {
            self.tell_agent(peer, AgentMessage::History { object: id, history });
        }
    }

    pub(crate) fn take_history(&mut self, from: PeerId, id: ObjectId, History { lag, ready_for }: History) {
        let object = self.objects.get_mut(&id).filter(|it| it.outcome.is_none() && it.asked == Some(from));
        if let Some(object) = object {
            object.debug.watch_mut().lag.came_at = ready_for.map(|time| self.now.saturating_sub(time));
            self.hear_lenders_lag(from, id, lag);
        }
    }

    pub(super) fn tell_borrowers_lag(&mut self, id: ObjectId, waiters: &[Waiter]) {
        for peer in waiters.iter().filter_map(|waiter| waiter.peer()) {
            self.tell_pace(peer, id, self.object_pace(id));
        }
    }

    pub(super) fn tell_pace(&mut self, peer: PeerId, id: ObjectId, pace: Pace) {
        let watch = self.objects.get(&id).and_then(|object| object.debug.watch.as_ref());
        let lag = watch.map(|watch| LagReport { lost: watch.lag.exact(self.now), taken_at: self.now });
        self.tell_agent(peer, AgentMessage::Pace { object: id, pace, lag });
    }
}
