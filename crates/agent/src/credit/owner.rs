//! How an owner times its task's results, over all the task's attempts.
//!
//! A result's time is the executor's word, plus what that took to come. Its time with no fault is the first launch plus
//! the last attempt's age. The difference is what faults took, wherever they struck.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Elapsed, Hold, Pace, Start, Timeline};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner::AttemptEnd;

use super::{ResultTime, earliest_pending, result_time, saved_job_of, set_result, time_result};
use crate::holds::pace::{LONG_AGO, NEGLIGIBLE, TOLERANCE, Time, ZERO, stands_still, time};
use crate::race;
use crate::race::Reader;
use crate::runtime::{Host, Owned};
use crate::send::tell_agent;
use crate::state::{attempt_state, change_task, existing_watch};

/// What only the owner of a result's task knows of its time.
#[derive(Default)]
pub struct Attempts {
    /// When the task would have set out with no fault. An attempt that raises moves it.
    clean_start: Option<Time>,
    /// What its attempts that timed out took. That counts as lost unless the last one times out too.
    timed_out: Time,
    /// When the last attempt would have set out, and how late it did.
    dispatched: Option<(Time, Time)>,
    /// The last attempt was late, and was not told.
    is_untimed: bool,
    /// The last attempt whose executor has given its lag.
    heard_from: Option<u32>,
    /// Its age, if its last word was that it is paused.
    paused_at_age: Option<Time>,
    /// As `Elapsed::is_undisturbed`.
    was_undisturbed: bool,
}

impl ResultTime {
    /// With no fault it would have got this far at `clean`. A small difference is the network's usual delay.
    fn count_faults(&mut self, at: Time, clean: Time) {
        if (at - clean - self.timeline.lost).abs() > TOLERANCE {
            self.timeline.lost = at - clean;
        }
    }

    /// A later owner's retry goes back to the earliest that it knows of.
    pub(super) fn note_earlier_owners_word(&mut self, at: Time) {
        self.attempts.clean_start.get_or_insert(at - self.timeline.lost);
    }
}

/// A launch after a pause is late by as much, even if the session has detached since.
pub(crate) fn inherit_lag(rt: &mut Runtime<impl Host>, launcher: Ticket, task: TaskId) {
    race::end_turns(rt, launcher);
    race::bound_replay(rt, launcher);
    let (now, reader) = (rt.now, race::reader(rt, launcher));
    let lag = race::clock_of(rt, launcher).map(|clock| clock.lag(now));
    let sure_lag = lag.and(attempt_state(rt, launcher)).map(|state| state.time.sure_lag(now));
    let spec = rt.owner[&task].spec.clone();
    let argument = earliest_pending(rt, reader, &spec.call.deps).map(|(at, _)| at);
    if lag.is_none() && argument.is_none() {
        return;
    }
    if let Some(until) = race::passes_time_on_until(rt, launcher).filter(|until| now < *until) {
        change_task(rt, task, |state| state.timed_until = until);
    }
    spec.call.deps.iter().for_each(|id| time_result(rt, *id));
    for id in spec.call.results() {
        let (inherited, timeline) = (lag.unwrap_or_default(), reader.timeline);
        let (launcher, saved_job) = (reader.ticket, reader.saved_job);
        let mut result =
            ResultTime { is_known: true, inherited, timeline, launcher, saved_job, ..Default::default() };
        result.sure_lag = sure_lag.unwrap_or_default();
        result.clock.set(argument.into_iter().fold(time(now) - inherited, Ord::min), now);
        rt.objects.change_debug(id, |object| object.debug.watch_mut().time = result);
    }
}

/// A task is as late as its arguments, even if its launcher has no clock.
pub(crate) fn time_arguments(rt: &mut Runtime<impl Host>, task: TaskId) {
    let (now, spec) = (rt.now, rt.owner[&task].spec.clone());
    spec.call.deps.iter().for_each(|id| time_result(rt, *id));
    let (ticket, timeline) = time_of_task(rt, task).map(|it| (it.launcher, it.timeline)).unwrap_or_default();
    let reader = Reader { ticket, timeline, saved_job: saved_job_of(&spec) };
    if let Some((earliest, _)) = earliest_pending(rt, reader, &spec.call.deps) {
        set_results(rt, task, |result| result.clock.read(now).min(earliest));
    }
}

/// How much sooner the last of a task's arguments would have come with no debugger, beyond its launcher's lag.
pub(crate) fn lag_by_arguments(rt: &Runtime<impl Host>, task: TaskId) -> Option<Time> {
    let (owned, result) = (&rt.owner[&task], time_of_task(rt, task)?);
    let came = owned.spec.call.deps.iter().map(|id| race::arrival_for(rt, reader_of(owned, result), *id));
    let launched = time(owned.launched_at) - result.inherited;
    let lag = result.clock.lag(rt.now);
    Some(time(rt.now) - came.map(|it| it.earliest(lag)).fold(launched, Ord::max) - result.inherited)
}

pub(crate) fn bound_lag(rt: &mut Runtime<impl Host>, task: TaskId, most: Time) {
    let now = rt.now;
    set_results(rt, task, |result| result.clock.read(now).max(time(now) - result.inherited - most));
}

fn reader_of(owned: &Owned, result: &ResultTime) -> Reader {
    Reader { ticket: result.launcher, timeline: result.timeline, saved_job: saved_job_of(&owned.spec) }
}

/// With no debugger the task would have set out when its last argument came. Its executor counts on from there.
#[cold]
pub(crate) fn on_dispatched(rt: &mut Runtime<impl Host>, task: TaskId, executor: PeerId) {
    time_dispatch(rt, task, executor);
    // No session says when an unmarked retry is back at the pause, so its results go by its clock alone.
    if rt.owner.get(&task).is_some_and(|it| it.debug.record.is_some() && it.debug.marker().is_none()) {
        change_task(rt, task, |state| state.reported = Hold::default());
    }
}

fn time_dispatch(rt: &mut Runtime<impl Host>, task: TaskId, executor: PeerId) {
    let (now, Some(owned)) = (rt.now, rt.owner.get(&task)) else { return };
    let Some(result) = time_of_task(rt, task) else { return };
    let reader = reader_of(owned, result);
    let launched = time(owned.launched_at) - result.inherited;
    // A later owner's retry was launched long before it came here.
    let mut start = result.clock.read(now).max(if owned.attempt == 1 { launched } else { LONG_AGO });
    let (mut clean, mut is_renewed) = (launched.min(start) - result.timeline.lost, false);
    for id in &owned.spec.call.deps {
        let argument = race::arrival_for(rt, reader, *id);
        let at = argument.earliest(result.inherited);
        (start, clean) = (start.max(at), clean.max(at - argument.lost_for(result.timeline.lost)));
        // It sets out after that fault, as the retry did.
        is_renewed |= result_time(rt, *id).is_some_and(|it| it.timeline.is_renewed);
    }
    let clean = result.attempts.clean_start.unwrap_or(clean);
    // A crash above a pause must not make the callers time out, so this retry begins where the lost attempt did.
    let is_held = owned.debug.record.as_ref().is_some_and(|it| stands_still(it.reported.result));
    let mut redone = result.timeline.redone;
    if owned.attempt > 1 && is_held {
        redone = redone.max(start - result.attempts.dispatched.map_or(launched, |(earlier, _)| earlier));
        start = start.min(clean + result.timeline.lost);
    }

    let (lag, attempt) = (time(now) - start, owned.attempt);
    let own = owned.debug.record.as_ref().map(|state| state.timed_until);
    let until = own.max(owned.launcher.and_then(|launcher| race::passes_time_on_until(rt, launcher)));
    // A task that the debugger has held is timed however long that took, and whoever launched it.
    let renewed = own.map_or(Duration::ZERO, |_| race::AFTERMATH);
    let lasts = until.filter(|until| now < *until).map_or(renewed, |until| until - now);
    let (is_timed, is_late) = (owned.debug.marker().is_some() || !lasts.is_zero(), lag.abs() > NEGLIGIBLE);
    let is_adopting = owned.debug.is_adopting();
    set_results(rt, task, |result| {
        result.count_faults(start, clean);
        result.timeline.is_renewed |= is_renewed;
        result.timeline.redone = redone;
        result.untold = Some(if is_timed && is_late { ZERO } else { lag });
        let (clean_start, dispatched) = (Some(clean), Some((start, lag)));
        let is_untimed = is_late && !is_timed;
        let timed_out = result.attempts.timed_out;
        result.attempts = Attempts { clean_start, dispatched, is_untimed, timed_out, ..Default::default() };
        start
    });
    let timeline = time_of_task(rt, task).map(|result| result.timeline).unwrap_or_default();
    if is_timed && (is_late || is_adopting || timeline != Timeline::default()) {
        let start = Start { lag: if is_late { lag } else { ZERO }, timeline, lasts };
        tell_agent(rt, executor, AgentMessage::KeepTime { task, attempt, start });
    }
}

pub(crate) fn hear_executors_lag(rt: &mut Runtime<impl Host>, task: TaskId, attempt: u32, elapsed: Elapsed) {
    let (now, first_launch) = (rt.now, launch_before_retries(rt, task));
    let stall = race::stall_just_ended(rt);
    let record = rt.owner.get(&task).and_then(|owned| owned.debug.record.as_ref());
    let paused_at_age = record.is_some_and(|it| it.reported.result == Pace::Paused).then_some(elapsed.age);
    set_results(rt, task, |result| {
        let mut at = time(now) - result.untold.unwrap_or_default() - elapsed.lag;
        // It has not moved, so a delay to this word has cost it nothing.
        let before = std::mem::replace(&mut result.attempts.paused_at_age, paused_at_age);
        if before.is_some() && before == paused_at_age {
            at = at.min(result.clock.read(now));
        }
        // For a task that nobody timed as it left.
        let began = at - result.timeline.lost - elapsed.age - stall;
        let clean = *result.attempts.clean_start.get_or_insert(first_launch.unwrap_or(began).min(began));
        result.count_faults(at, clean + elapsed.age);
        (result.attempts.heard_from, result.set_by) = (Some(attempt), elapsed.trail);
        result.attempts.was_undisturbed = elapsed.is_undisturbed;
        at
    });
}

/// The executor has counted what was `redone`, and the results' readers are not to.
///
/// That is only for as long as the task's lost attempts took. No result comes sooner than it would with no fault.
pub(crate) fn leave_out_redone_work(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    elapsed: Elapsed,
    redone: Time,
) {
    let now = rt.now;
    set_results(rt, task, |result| {
        let clean = result.attempts.clean_start.map_or(LONG_AGO, |start| start + elapsed.age);
        let most = time(now) - elapsed.lag - clean;
        result.untold = result.untold.map(|untold| most.clamp(untold, untold + redone));
        result.clock.read(now)
    });
}

/// An adopted attempt counts as having begun with its new launch, and as being `age` old when it was `lag` behind.
pub(crate) fn take_head_start(rt: &mut Runtime<impl Host>, task: TaskId, Elapsed { lag, age, .. }: Elapsed) {
    let (now, attempt) = (time(rt.now), rt.owner.get(&task).map(|owned| owned.attempt));
    set_results(rt, task, |result| {
        let (start, late_by) = *result.attempts.dispatched.get_or_insert((now, ZERO));
        // As of the dispatch, since this word may have been slower to come than the next.
        (result.untold, result.attempts.heard_from) = (Some(late_by - age - lag), attempt);
        result.is_adopted = true;
        start + age
    });
}

/// The debugger is about to keep a task back for this long, with no hold.
pub(crate) fn credit_delay(rt: &mut Runtime<impl Host>, task: TaskId, delay: Duration) {
    let now = rt.now;
    set_results(rt, task, |result| result.clock.read(now) - time(delay));
}

/// An attempt that never spoke of its lag has none, whatever has held the result's clock since it was sent.
#[cold]
pub(crate) fn on_verdict(rt: &mut Runtime<impl Host>, task: TaskId, attempt: u32) {
    crate::marking::turns::pass_turn_on(rt, task);
    if time_of_task(rt, task).is_some_and(|it| it.is_known && it.attempts.heard_from != Some(attempt)) {
        let (now, stall) = (time(rt.now), race::stall_just_ended(rt));
        let first_launch = launch_before_retries(rt, task);
        set_results(rt, task, |result| {
            result.timeline.lost += match (result.attempts.dispatched, first_launch) {
                (None, Some(launched)) => now - launched,
                _ => stall,
            };
            now - result.attempts.dispatched.map_or(ZERO, |(_, lag)| lag)
        });
    }
    if let Some((result, owned)) = time_of_task(rt, task).zip(rt.owner.get(&task)) {
        let clean = result.clock.read(rt.now) - result.timeline.lost;
        race::tell_submitter(rt, task, clean + result.inherited - time(owned.launched_at));
    }
}

/// For a task that was retried before anybody timed it. Any of the time since may be a fault's.
fn launch_before_retries(rt: &Runtime<impl Host>, task: TaskId) -> Option<Time> {
    rt.owner.get(&task).filter(|it| it.attempt > 1).map(|it| time(it.launched_at))
}

/// An exception is the program's own, and so is its time. So is a timeout that no retry beats, or that came in the
/// task's own code. Otherwise the work fits, and a fault may be what the attempt was waiting out.
pub(crate) fn time_failure(rt: &mut Runtime<impl Host>, task: TaskId, end: AttemptEnd, is_retried: bool) {
    let now = rt.now;
    for id in results_of(rt, task) {
        let Some(result) = existing_watch(rt, id).map(|watch| &mut watch.time) else { continue };
        let clean = result.clock.read(now) - result.timeline.lost;
        match (end, result.attempts.clean_start) {
            (AttemptEnd::TimedOut, _) if is_retried && result.attempts.was_undisturbed => {
                result.attempts.clean_start = Some(clean)
            }
            (AttemptEnd::TimedOut, Some(start)) if is_retried => {
                let took = (clean - start).max(ZERO);
                result.attempts.timed_out += took;
                set_result(rt, id, |result| {
                    result.timeline.lost += took;
                    result.clock.read(now)
                });
            }
            (AttemptEnd::TimedOut, Some(_)) => result.timeline.lost -= result.attempts.timed_out,
            (AttemptEnd::TimedOut | AttemptEnd::Raised, _) => result.attempts.clean_start = Some(clean),
            _ => result.timeline.is_renewed = true,
        }
    }
}

/// An attempt that was not told of its lag has dated the refs that it returns wrongly.
pub(crate) fn time_returned_refs(rt: &mut Runtime<impl Host>, source: TaskId, objects: &[ObjectId]) {
    if time_of_task(rt, source).is_some_and(|it| it.attempts.is_untimed || it.is_misdated) {
        for id in objects {
            rt.objects.change_debug(*id, |it| it.debug.watch_mut().time.is_misdated = true);
        }
    }
}

fn results_of(rt: &Runtime<impl Host>, task: TaskId) -> Vec<ObjectId> {
    rt.owner.get(&task).map(|owned| owned.spec.call.results().collect()).unwrap_or_default()
}

fn time_of_task(rt: &Runtime<impl Host>, task: TaskId) -> Option<&ResultTime> {
    rt.owner.get(&task)?.spec.call.results().find_map(|id| result_time(rt, id))
}

fn set_results(rt: &mut Runtime<impl Host>, task: TaskId, time_of: impl Fn(&mut ResultTime) -> Time) {
    let saved_job = rt.owner.get(&task).and_then(|owned| saved_job_of(&owned.spec));
    for id in results_of(rt, task) {
        set_result(rt, id, |result| {
            result.saved_job = saved_job;
            time_of(result)
        });
    }
}
