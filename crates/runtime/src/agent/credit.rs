//! Each debugged result carries the time at which it would have ended with no pause.
//!
//! A pending result has a clock, and cannot end before the time that this reads. The clock goes at the pace that its
//! source last gave, and each word from the source sets it. The last word comes just before the value.

mod owner;

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, History, Pace, Timeline};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, Spec, Ticket};

use super::holds::Timed;
use super::pace::{Clock, LONG_AGO, NEGLIGIBLE, Time, ZERO, time};
use super::race::Reader;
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
    /// It comes from work whose lag nobody counted.
    is_misdated: bool,
    pub timeline: Timeline,
    pub saved_job: Option<JobId>,
    /// The attempt that launched it, until that is renewed.
    pub launcher: Option<Ticket>,
    attempts: owner::Attempts,
    /// The lag of the client's thread that last waited for it. A client has no clock to keep that on.
    pub waiters_lag: Time,
}

impl ResultTime {
    pub fn end(&mut self, now: Duration) {
        self.clock.set_pace(Pace::Normal, now);
        self.ended = Some(self.clock.read(now));
    }
}

/// When a result ended or, if it is pending, the earliest that it can.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Time,
    /// How much of that faults took.
    pub lost: Time,
    pub is_known: bool,
    /// A bound on an unknown result's time, by its reader's clock.
    pub not_before: Time,
}

impl Arrival {
    pub fn unknown(at: Time) -> Self {
        Self { at, lost: ZERO, is_known: false, not_before: LONG_AGO }
    }

    /// An unknown result may have been held up by all the pauses that gave its reader this `lag`.
    pub fn earliest(self, lag: Time) -> Time {
        if self.is_known { self.at } else { self.not_before.max(self.at - lag) }
    }
}

pub fn saved_job_of(spec: &Spec) -> Option<JobId> {
    spec.job.client().is_none().then_some(spec.job)
}

impl<H: Host> Runtime<H> {
    pub(super) fn result_time(&self, id: ObjectId) -> Option<&ResultTime> {
        Some(&self.objects.get(&id)?.debug.watch.as_ref()?.time)
    }

    /// By a clock that was never adopted. Readers go by `arrival_for`.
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
        let known = result.filter(|it| it.is_known && !it.is_misdated && !is_cut_short && !is_job);
        let Timeline { lost, shift, .. } = known.map(|it| it.timeline).unwrap_or_default();
        let at = if at == LONG_AGO { at } else { at + shift };
        Arrival { at, lost: lost + shift, is_known: known.is_some(), not_before: LONG_AGO }
    }

    pub(super) fn is_late(&self, id: ObjectId) -> bool {
        self.is_pending(id) && self.result_time(id).is_some_and(|it| it.clock.is_late(self.now))
    }

    /// The earliest that any of the pending ones can end, if that is in the past.
    pub(super) fn earliest_pending(&self, reader: Reader, objects: &[ObjectId]) -> Option<Time> {
        let pending = objects.iter().filter(|id| self.is_pending(**id));
        let arrivals = pending.map(|id| (self.arrival_for(reader, *id), self.is_late(*id)));
        let is_past = |it: &Arrival| it.is_known && it.at < time(self.now) - NEGLIGIBLE;
        let late = arrivals.filter(|(it, is_late)| it.at != LONG_AGO && (*is_late || is_past(it)));
        late.map(|(it, _)| it.at).min()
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
        let job = object.task.and_then(|task| saved_job_of(&self.owned.get(&task)?.spec));
        let Some(result) = self.objects.get_mut(&id).map(|it| &mut it.debug.watch_mut().time) else { return };
        if is_known {
            (result.is_known, result.saved_job) = (true, job);
        }
    }

    /// Each of a saved job's owners counts from its own start, so its first figure takes no lag away.
    pub(super) fn hear_jobs_lag(&mut self, owner: PeerId, id: ObjectId, history: Option<History>) {
        let watch = self.existing_watch(id);
        if let Some(watch) = watch.filter(|watch| watch.paced_by != Some(owner)) {
            watch.time.untold = None;
        }
        let (now, Some(History { lag, .. })) = (self.now, history) else { return };
        self.set_result(id, |result| {
            let by_clock = (result.clock.lag(now) - lag).max(ZERO);
            time(now) - *result.untold.get_or_insert(by_clock) - lag
        });
    }

    pub(super) fn hear_lenders_lag(&mut self, from: PeerId, id: ObjectId, history: History) {
        let History { lag, lost, saved_job } = history;
        let lost = lost + self.stall_just_ended();
        let (now, Some(object)) = (self.now, self.objects.get(&id)) else { return };
        let task = object.task.and_then(|task| self.owned.get(&task));
        if task.is_none_or(|owned| owned.state == OwnedState::Inherited(from)) {
            self.set_result(id, |result| {
                (result.timeline.lost, result.saved_job) = (lost, saved_job);
                result.note_earlier_owners_word(time(now) - lag);
                time(now) - lag
            });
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
        let (old, old_lost) = (result.clock.read(self.now), result.timeline.lost);
        let new = time_of(result);
        let has_lost_more = result.timeline.lost > old_lost + NEGLIGIBLE;
        result.clock.set(new, self.now);
        result.is_known = true;
        if (new - old).abs() <= NEGLIGIBLE && !has_lost_more {
            return readers;
        }
        let waiters = object.waiters.clone();
        // A borrower passes on only steps forward, as one back could go round between two of them for ever.
        if new > old + NEGLIGIBLE || has_lost_more && new >= old - NEGLIGIBLE || object.task.is_some() {
            self.tell_borrowers_lag(id, &waiters);
        }
        for waiter in waiters {
            match waiter {
                Waiter::Request(key) => {
                    if new < old || has_lost_more {
                        self.wait_from_behind(key);
                    }
                    self.agent.unsettled.push_back(Timed::Request(key));
                }
                Waiter::Task(task) if new < old => {
                    let results = self.owned.get(&task).map(|owned| owned.spec.call.results());
                    readers.extend(results.into_iter().flatten().map(|id| (id, new)));
                }
                _ => {}
            }
        }
        readers
    }

    pub(crate) fn history_of(&self, id: ObjectId) -> Option<History> {
        let arrival = Some(self.arrival(id)).filter(|it| it.is_known && it.at != LONG_AGO)?;
        let saved_job = self.result_time(id)?.saved_job;
        Some(History { lag: time(self.now) - arrival.at, lost: arrival.lost, saved_job })
    }

    /// A borrower may ask long after a pause, or after the result has come.
    pub(super) fn tell_history(&mut self, peer: PeerId, id: ObjectId) {
        if let Some(history) = self.history_of(id) {
            self.tell_agent(peer, AgentMessage::History { object: id, history });
        }
    }

    pub(crate) fn take_history(&mut self, from: PeerId, id: ObjectId, history: History) {
        if self.objects.get(&id).is_some_and(|it| it.asked == Some(from)) {
            self.hear_lenders_lag(from, id, history);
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
        self.tell_agent(peer, AgentMessage::Pace { object: id, pace, lag: self.history_of(id) });
    }
}
