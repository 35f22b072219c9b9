//! The time that the debugger gives back to a `deadline=`.
//!
//! A hold keeps a deadline from passing, as it does a timeout. The waits that ended meanwhile are charged afterwards.
//! A task gets at least the lag of its result, as it can wait for one whose pause was over before its own launch.

use std::time::Duration;

use hopstep_protocol::debug::{Hold, Pace};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::{executor, owner, saved};

use super::pace::{Clock, TOLERANCE, Time, ZERO, duration, stands_still, time};
use crate::Alarm;
use crate::credit::{self, result_time};
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm};
use crate::state::{AttemptRecord, attempt_state, change_attempt, existing_watch};

/// Says whether the pace has changed.
pub(super) fn set_pace(clock: &mut Clock, hold: Hold, now: Duration) -> bool {
    let (old, new) = (clock.pace, hold.below.max(hold.result));
    clock.set_pace(if stands_still(new) { Pace::Stopped } else { new }, now);
    clock.pace != old
}

/// A saved job's next owner counts its deadline from the start that the store has, which would charge it the pause.
pub(super) fn forget_saved_start_if_held(rt: &mut Runtime<impl Host>, task: TaskId, hold: Hold) {
    if stands_still(hold.below.max(hold.result)) {
        saved::forget_start(rt, JobId(task));
    }
}

pub(crate) fn time_taken_from_task(rt: &Runtime<impl Host>, task: TaskId) -> Duration {
    let Some(owned) = rt.owner.get(&task) else { return Duration::ZERO };
    let held = owned.debug.record.as_ref().map_or(ZERO, |state| state.deadline.lag(rt.now));
    let result = owned.spec.call.results().find_map(|id| result_time(rt, id));
    duration(held.max(result.map_or(ZERO, |it| it.clock.lag(rt.now) - it.inherited)))
}

/// With no debugger it would have failed on time, even if the pause that put that off did not hold its result.
pub(super) fn date_if_missed(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let is_late = matches!(rt.objects.outcome(id), Some(Outcome::Failed(Failure::Late, _)));
    let task =
        rt.objects.get(&id).and_then(|it| it.task).filter(|task| is_late && rt.owner.contains_key(task));
    let Some((now, taken)) = task.map(|task| (rt.now, time_taken_from_task(rt, task))) else { return };
    if let Some(result) = existing_watch(rt, id).map(|watch| &mut watch.time) {
        result.clock.set(time(now) - result.inherited - time(taken), now);
    }
}

/// For a task that is about to be sent. One of its arguments may have come too late while another was paused.
pub(crate) fn is_late_by_arguments(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let is_timed = |it: &crate::runtime::Owned| {
        it.attempt <= 1 && it.debug.record.as_ref().is_some_and(|it| it.times_arguments)
    };
    let left = owner::time_left(rt, task).filter(|_| is_timed(&rt.owner[&task]));
    let Some((left, lag)) = left.and_then(|left| Some((left, credit::lag_by_arguments(rt, task)?))) else {
        return false;
    };
    let owed = time(time_taken_from_task(rt, task)) - lag - TOLERANCE;
    let Some(state) =
        rt.owner.debug_mut(task).and_then(|it| it.debug.record.as_mut()).filter(|_| owed > ZERO)
    else {
        return left.is_zero();
    };
    state.deadline.set(time(rt.now) - lag - TOLERANCE, rt.now);
    credit::bound_lag(rt, task, lag);
    rt.timers.cancel(crate::runtime::Alarm::Deadline(task));
    owner::watch_deadline(rt, task);
    owed >= time(left)
}

/// The executor does not see all that slows marked work, so its count allows for more than the owner's.
/// Just after a wait has raised for a deadline, which may be the attempt's own, the doubt goes the other way.
pub(crate) fn time_taken_from_attempt(rt: &Runtime<impl Host>, ticket: Ticket) -> Duration {
    attempt_state(rt, ticket).map_or(Duration::ZERO, |it| {
        let taken = it.deadline.lag(rt.now).max(it.time.own_lag(rt.now));
        let has_read_late = it.read_late_at.is_some_and(|at| rt.now < at + 2 * duration(TOLERANCE));
        duration(if has_read_late { (taken - TOLERANCE).max(ZERO) } else { taken.max(ZERO) + TOLERANCE })
    })
}

pub(crate) fn note_reading(rt: &mut Runtime<impl Host>, by: Ticket, objects: &[ObjectId]) {
    let first = objects.first().and_then(|id| rt.objects.outcome(*id));
    if matches!(first, Some(Outcome::Failed(Failure::Late, _))) && attempt_state(rt, by).is_some() {
        let now = rt.now;
        change_attempt(rt, by, |state| state.read_late_at = Some(now));
    }
}

fn excused(state: &AttemptRecord, now: Duration) -> Time {
    (state.deadline.lag(now) - state.time.own_lag(now)).max(ZERO)
}

/// With no debugger the attempt would have timed out sooner, by as long as its own code ran above a pause.
pub(crate) fn date_timeout(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let now = rt.now;
    change_attempt(rt, ticket, |it| it.time.clock.set(it.time.clock.read(now) - excused(it, now), now));
}

/// Until its deadline or timeout would pass with no debugger, and how much longer it has for its own code above a pause.
fn excuse(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<(Time, Time)> {
    let state = attempt_state(rt, ticket)?;
    let timeout = state.timer.left(crate::runtime::Alarm::Attempt(ticket), &rt.timers, rt.now);
    let left =
        executor::time_left(rt, ticket).filter(|left| !left.is_zero()).into_iter().chain(timeout).min()?;
    let excused = excused(state, rt.now);
    let grows = stands_still(state.children.slowest().pace);
    (grows || excused > TOLERANCE).then(|| (time(left) - excused, excused))
}

/// How late its error will be, once only a pause below it has kept its deadline from passing. Its readers wait for that.
pub(super) fn put_off_by(rt: &Runtime<impl Host>, ticket: Ticket) -> Time {
    excuse(rt, ticket).filter(|(left, _)| *left <= ZERO).map_or(ZERO, |(_, excused)| excused)
}

/// Has the owner told when that comes about, and says whether it has.
pub(super) fn watch_if_put_off(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let Some((left, _)) = excuse(rt, ticket).filter(|_| rt.executor.is_working(ticket)) else { return false };
    if left > ZERO {
        cancel_alarm(rt, Alarm::PutOff(ticket));
        set_alarm(rt, Alarm::PutOff(ticket), duration(left.max(TOLERANCE)));
    }
    left <= ZERO
}

pub(crate) fn stop_watching(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    cancel_alarm(rt, Alarm::PutOff(ticket));
}

pub(crate) fn report_put_off(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if watch_if_put_off(rt, ticket) {
        change_attempt(rt, ticket, |state| state.unreported = true);
    }
}
