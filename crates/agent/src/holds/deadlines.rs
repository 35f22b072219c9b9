//! The time that the debugger gives back to a `deadline=`.
//!
//! That is the time for which holds have stopped it, or the lag of the task's result if that is more: a task can wait
//! for one whose pause was over before its own launch.

use std::time::Duration;

use hopstep_protocol::debug::{Hold, Pace};
use hopstep_protocol::{Failure, ObjectId, Outcome, TaskId, Ticket};
use hopstep_runtime::Runtime;

use super::pace::{Clock, ZERO, duration, stands_still, time};
use crate::credit::result_time;
use crate::runtime::Host;
use crate::state::{attempt_state, existing_watch};

/// Says whether the pace has changed.
pub(super) fn set_pace(clock: &mut Clock, hold: Hold, now: Duration) -> bool {
    let (old, new) = (clock.pace, hold.below.max(hold.result));
    clock.set_pace(if stands_still(new) { Pace::Stopped } else { new }, now);
    clock.pace != old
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

pub(crate) fn time_taken_from_attempt(rt: &Runtime<impl Host>, ticket: Ticket) -> Duration {
    let state = attempt_state(rt, ticket);
    duration(state.map_or(ZERO, |state| state.deadline.lag(rt.now).max(state.time.own_lag(rt.now))))
}
