//! Each debugged result carries the time at which it would have ended with no pause.
//!
//! A pending result has a clock, and cannot end before the time that this reads. The clock goes at the pace that its
//! source last gave, and each word from the source sets it. The last word comes just before the value.

pub mod jobs;
mod owner;

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, History, Pace, Paced, Timeline, Trail};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, PeerId, Spec, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects::{Waiter, is_lost};
use hopstep_runtime::view::owner::OwnedState;

pub(crate) use self::owner::{
    bound_lag, credit_delay, hear_executors_lag, inherit_lag, lag_by_arguments, leave_out_redone_work,
    on_dispatched, on_verdict, take_head_start, time_arguments, time_failure, time_returned_refs,
};
use crate::holds::Timed;
use crate::holds::pace::{Clock, LONG_AGO, NEGLIGIBLE, Time, ZERO, time};
use crate::race::Reader;
use crate::runtime::Host;
use crate::send::tell_agent;
use crate::state::existing_watch;
use crate::{holds, race};

#[derive(Default)]
pub struct ResultTime {
    pub clock: Clock,
    /// The ways by which the clock's pace and its reading have come.
    pub held_by: Trail,
    set_by: Trail,
    ended: Option<Time>,
    /// For how long before that it may have waited to be read, through a stall of this process.
    pub unread_for: Time,
    /// A value has come, and no source has dated it since. Fetching that again after a fault does not make it later.
    has_come: bool,
    /// The clock counts every pause that came before the result. Otherwise it is only the real time.
    is_known: bool,
    /// Its launcher's lag at the launch.
    pub inherited: Time,
    /// The part of that for which the launcher is known to have stood still.
    pub sure_lag: Time,
    /// The part of its lag that its source does not know of. `None` until a new source has spoken.
    untold: Option<Time>,
    /// As `History::is_taken_over`.
    is_taken_over: bool,
    /// It comes from work whose lag nobody counted, or it was cancelled.
    is_misdated: bool,
    pub is_adopted: bool,
    pub timeline: Timeline,
    pub saved_job: Option<JobId>,
    /// The attempt that launched it, until that is renewed.
    pub launcher: Option<Ticket>,
    attempts: owner::Attempts,
    /// The lag of the client's thread that last waited for it. A client has no clock to keep that on.
    pub waiters_lag: Time,
}

impl ResultTime {
    pub fn end(&mut self, now: Duration, unread_for: Duration, is_lost: bool) {
        self.clock.set_pace(Pace::Normal, now);
        if !self.has_come || is_lost {
            (self.ended, self.unread_for) = (Some(self.clock.read(now)), time(unread_for));
        }
        self.has_come = !is_lost;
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
    /// How much of its reader's lag an unknown result's time has allowed for already.
    pub allowed: Time,
}

impl Arrival {
    pub fn unknown(at: Time) -> Self {
        Self { at, lost: ZERO, is_known: false, not_before: LONG_AGO, allowed: ZERO }
    }

    /// Of an unknown result, nothing says that faults delayed it any less than they did its reader.
    pub fn lost_for(self, readers: Time) -> Time {
        if self.is_known { self.lost } else { self.lost.max(readers) }
    }

    /// An unknown result may have been held up by all the pauses that gave its reader this `lag`.
    pub fn earliest(self, lag: Time) -> Time {
        if self.is_known { self.at } else { self.not_before.max(self.at - (lag - self.allowed).max(ZERO)) }
    }
}

pub fn saved_job_of(spec: &Spec) -> Option<JobId> {
    spec.job.client().is_none().then_some(spec.job)
}

pub(crate) fn result_time(rt: &Runtime<impl Host>, id: ObjectId) -> Option<&ResultTime> {
    Some(&rt.objects.get(&id)?.debug.watch.as_ref()?.time)
}

/// By a clock that was never adopted. Readers go by `arrival_for`.
pub(crate) fn arrival(rt: &Runtime<impl Host>, id: ObjectId) -> Arrival {
    let result = result_time(rt, id);
    let at = match rt.objects.outcome(id) {
        None if rt.objects.is_pending(id) => result.map(|it| it.clock).unwrap_or_default().read(rt.now),
        _ => result.and_then(|it| it.ended).unwrap_or(LONG_AGO),
    };
    // Only these failures come at a point in the task's own work.
    let is_timed = |it: &Failure| {
        matches!(it, Failure::TimedOut | Failure::Crashed | Failure::OutOfMemory | Failure::Late)
    };
    let is_cut_short = matches!(rt.objects.outcome(id), Some(Outcome::Failed(it, _)) if !is_timed(it));
    // Whoever submitted a saved job may have been late with nobody counting.
    let is_job = JobId::with_result(id).is_some() && rt.objects.get(&id).is_some_and(|it| it.task.is_none());
    let known = result.filter(|it| it.is_known && !it.is_misdated && !is_cut_short && !is_job);
    let Timeline { lost, shift, .. } = known.map(|it| it.timeline).unwrap_or_default();
    let at = if at == LONG_AGO { at } else { at + shift };
    // Only a fault keeps a cancellation or a loss from coming at once.
    let lost = if is_cut_short { -LONG_AGO } else { lost + shift };
    // What a later owner counts does not stand for the pauses before it, which its reader may have met.
    let counted =
        |it: &ResultTime| if it.is_taken_over { it.untold.unwrap_or_default() } else { it.clock.lag(rt.now) };
    let allowed = result.filter(|_| is_job).map_or(ZERO, counted).max(ZERO);
    Arrival { at, lost, is_known: known.is_some(), not_before: LONG_AGO, allowed }
}

pub(crate) fn is_late(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    rt.objects.is_pending(id) && result_time(rt, id).is_some_and(|it| it.clock.is_late(rt.now))
}

/// The earliest that any of the pending ones can end, if that is in the past, and the way that this has come.
///
/// One that has its time from the reader's own clock says nothing new, and the two could set each other back for ever.
pub(crate) fn earliest_pending(
    rt: &Runtime<impl Host>,
    reader: Reader,
    objects: &[ObjectId],
) -> Option<(Time, Trail)> {
    let if_late = |id: &ObjectId| {
        let (it, trail) = (race::arrival_for(rt, reader, *id), result_time(rt, *id)?.set_by);
        let is_past = it.is_known && it.at < time(rt.now) - NEGLIGIBLE;
        let is_own =
            reader.ticket.is_some_and(|ticket| trail.has_come_back_to(AttemptAt { peer: rt.me, ticket }));
        (it.at != LONG_AGO && (is_past || is_late(rt, *id)) && !is_own).then_some((it.at, trail))
    };
    objects.iter().filter(|id| rt.objects.is_pending(**id)).filter_map(if_late).min()
}

/// With no pause to delay it, the cancellation might have come before the result did.
pub(crate) fn note_cancellation(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if let Some(watch) = existing_watch(rt, id) {
        watch.time.is_misdated = true;
    }
}

/// For a result that a wait finds ready. It may have come before anybody noted when.
pub(crate) fn note_ready(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if rt.objects.outcome(id).is_some_and(|outcome| !is_lost(outcome)) {
        rt.objects.change_debug(id, |object| object.debug.watch_mut().time.has_come = true);
    }
}

/// Has the end of a pending result noted.
pub(crate) fn time_result(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.get(&id).filter(|it| it.outcome.is_none()) else { return };
    // A task that was launched elsewhere, or by a child, may have been late with nobody counting.
    let depth = object.task.and_then(|task| Some(rt.owner.get(&task)?.spec.depth));
    let childs_depth = match object.maker {
        Some(Ticket::CLIENT) | None => Some(0),
        Some(by) => rt.executor.get(&by).map(|it| it.spec.depth + 1),
    };
    let is_known = depth.is_some() && depth == childs_depth && object.lender.is_none();
    let job = object.task.and_then(|task| saved_job_of(&rt.owner.get(&task)?.spec));
    let Some(result) = rt.objects.debug_mut(id).map(|it| &mut it.debug.watch_mut().time) else {
        return;
    };
    if is_known {
        (result.is_known, result.saved_job) = (true, job);
    }
}

/// Each of a saved job's owners counts from its own start, so its first figure takes no lag away.
pub(crate) fn hear_jobs_lag(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    id: ObjectId,
    history: Option<History>,
) {
    let watch = existing_watch(rt, id);
    if let Some(watch) = watch.filter(|watch| watch.paced_by != Some(owner)) {
        watch.time.untold = None;
    }
    let (now, Some(History { lag, setback, trail, is_taken_over, .. })) = (rt.now, history) else { return };
    set_result(rt, id, |result| {
        (result.set_by, result.is_taken_over) = (trail, is_taken_over);
        let by_clock = (result.clock.lag(now) - (lag - setback)).max(ZERO);
        time(now) - *result.untold.get_or_insert(by_clock) - lag
    });
}

pub(crate) fn hear_lenders_lag(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId, history: History) {
    let History { lag, lost, saved_job, trail, .. } = history;
    let lost = lost + race::stall_just_ended(rt);
    let (now, Some(object)) = (rt.now, rt.objects.get(&id)) else { return };
    let task = object.task.and_then(|task| rt.owner.get(&task));
    if task.is_none_or(|owned| owned.state == OwnedState::Inherited(from)) {
        set_result(rt, id, |result| {
            // The lender has allowed for any adoption.
            (result.timeline.lost, result.timeline.shift, result.saved_job) = (lost, ZERO, saved_job);
            result.set_by = trail;
            result.note_earlier_owners_word(time(now) - lag);
            time(now) - lag
        });
    }
}

/// Sets a pending result's clock, and sets back those of the tasks that take it as an argument.
fn set_result(rt: &mut Runtime<impl Host>, id: ObjectId, time_of: impl FnOnce(&mut ResultTime) -> Time) {
    let now = rt.now;
    let mut readers = set_one_result(rt, id, time_of);
    let trail = result_time(rt, id).map(|it| it.set_by).unwrap_or_default();
    // Not by recursion, as a chain of arguments can be very long.
    while let Some((id, latest)) = readers.pop() {
        readers.extend(set_one_result(rt, id, |result| {
            if latest < result.clock.read(now) {
                result.set_by = trail;
            }
            result.clock.read(now).min(latest)
        }));
    }
}

fn set_one_result(
    rt: &mut Runtime<impl Host>,
    id: ObjectId,
    time_of: impl FnOnce(&mut ResultTime) -> Time,
) -> Vec<(ObjectId, Time)> {
    let mut readers = Vec::new();
    let Some(object) = rt.objects.debug_mut(id).filter(|object| object.outcome.is_none()) else {
        return readers;
    };
    let result = &mut object.debug.watch_mut().time;
    let (old, old_lost) = (result.clock.read(rt.now), result.timeline.lost);
    let new = time_of(result);
    let has_lost_more = result.timeline.lost > old_lost + NEGLIGIBLE;
    result.clock.set(new, rt.now);
    (result.is_known, result.has_come) = (true, false);
    if (new - old).abs() <= NEGLIGIBLE && !has_lost_more {
        return readers;
    }
    let waiters = object.waiters.to_vec();
    // A borrower passes on only steps forward, as one back could go round between two of them for ever.
    if new > old + NEGLIGIBLE || has_lost_more && new >= old - NEGLIGIBLE || object.task.is_some() {
        tell_borrowers_lag(rt, id, &waiters);
    }
    for waiter in waiters {
        match waiter {
            Waiter::Request(key) => {
                if new < old || has_lost_more {
                    race::wait_from_behind(rt, key, Some(id));
                }
                rt.agent.unsettled.push_back(Timed::Request(key));
            }
            Waiter::Gathering(key) if new < old => race::gather_from_behind(rt, key, id),
            Waiter::Task(task) if new < old => {
                let results = rt.owner.get(&task).map(|owned| owned.spec.call.results());
                readers.extend(results.into_iter().flatten().map(|id| (id, new)));
            }
            _ => {}
        }
    }
    readers
}

pub(crate) fn history_of(rt: &Runtime<impl Host>, id: ObjectId) -> Option<History> {
    let arrival = Some(arrival(rt, id)).filter(|it| it.is_known && it.at != LONG_AGO)?;
    let &ResultTime { saved_job, set_by: trail, .. } = result_time(rt, id)?;
    Some(History {
        lag: time(rt.now) - arrival.at,
        lost: arrival.lost,
        saved_job,
        setback: ZERO,
        is_taken_over: false,
        trail,
    })
}

/// A borrower may ask long after a pause, or after the result has come.
pub(crate) fn tell_history(rt: &mut Runtime<impl Host>, peer: PeerId, id: ObjectId) {
    if let Some(history) = history_of(rt, id) {
        tell_agent(rt, peer, AgentMessage::History { object: id, history });
    }
}

pub(crate) fn take_history(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId, history: History) {
    if rt.objects.get(&id).is_some_and(|it| it.asked == Some(from)) {
        hear_lenders_lag(rt, from, id, history);
    }
}

pub(crate) fn tell_borrowers_lag(rt: &mut Runtime<impl Host>, id: ObjectId, waiters: &[Waiter]) {
    let pace = holds::paced(rt, id);
    for &waiter in waiters {
        match waiter {
            Waiter::Borrower(peer) | Waiter::LaterOwner(peer) => tell_pace(rt, peer, id, pace),
            Waiter::Job(job) => holds::tell_job_watchers(rt, job, pace),
            _ => {}
        }
    }
}

pub(crate) fn tell_pace(rt: &mut Runtime<impl Host>, peer: PeerId, id: ObjectId, pace: Paced) {
    tell_agent(rt, peer, AgentMessage::Pace { object: id, pace, lag: history_of(rt, id) });
}
