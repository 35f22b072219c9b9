//! How a saved job's owner times the job. It begins as late as its submitter is, and ends with the last of the refs in
//! its result. While it gathers those, it has a clock that goes as that of a task in a `get` would.

use std::time::Duration;

use hopstep_protocol::debug::{History, Pace, Paced, Timeline, Trail};
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::{JobId, ObjectId, Outcome, Ticket};
use hopstep_runtime::Runtime;

use super::{earliest_pending, history_of, time_result};
use crate::attach::reservations::SavedMarker;
use crate::holds::pace::{Clock, NEGLIGIBLE, Tally, Time, ZERO, time};
use crate::race::Reader;
use crate::runtime::Host;
use crate::state::change_task;
use crate::steps::stored;
use crate::{holds, race};

/// What a job's owner is told just ahead of the job.
#[derive(Clone, Copy)]
pub struct Submission {
    /// The attempt, if it is here.
    pub by: Option<Ticket>,
    pub lag: Time,
    /// As `Start::lasts`.
    pub lasts: Duration,
}

#[derive(Default)]
pub struct JobRecord {
    /// What its watchers have been told.
    pub told: Paced,
    pub submitter: Option<Ticket>,
    /// As the store has it. It says whose the job is once this node has none of its tasks.
    pub marker: Option<SavedMarker>,
    is_taken_over: bool,
    /// Once its top-level task has ended.
    gathering: Option<Box<Gathering>>,
}

#[derive(Default)]
struct Gathering {
    clock: Clock,
    set_back_by: Trail,
    refs: Tally,
    /// The latest end so far, from when it first fell behind.
    latest: Option<Time>,
}

fn gathering_of(rt: &mut Runtime<impl Host>, job: JobId) -> Option<&mut Gathering> {
    rt.saved.debug_mut(job)?.gathering.as_deref_mut()
}

fn reader(job: JobId) -> Reader {
    Reader { ticket: None, timeline: Timeline::default(), saved_job: Some(job) }
}

pub(crate) fn on_job_assigned(rt: &mut Runtime<impl Host>, job: JobId) {
    let is_taken_over = rt.owner.get(&job.0).is_some_and(|top| top.attempt > 1);
    rt.saved.debug_mut(job).into_iter().for_each(|record| record.is_taken_over = is_taken_over);
    let Some(Submission { by, lag, lasts }) = rt.agent.submissions.remove(&job) else { return };
    rt.saved.debug_mut(job).into_iter().for_each(|record| record.submitter = by);
    if lag > NEGLIGIBLE {
        let now = rt.now;
        change_task(rt, job.0, |state| state.timed_until = now.saturating_add(lasts.min(race::AFTERMATH)));
        rt.objects.change_debug(job.0.result(0), |object| {
            let result = &mut object.debug.watch_mut().time;
            (result.is_known, result.inherited, result.saved_job) = (true, lag, Some(job));
            result.clock.set(time(now) - lag, now);
        });
    }
}

pub(crate) fn on_job_status(rt: &mut Runtime<impl Host>, job: JobId, status: &JobStatus) {
    // A new job is assigned before its status comes.
    if *status != JobStatus::Unknown {
        rt.agent.submissions.remove(&job);
    }
    let record = rt.saved.running(job).map(|it| &it.debug).filter(|_| matches!(status, JobStatus::Done(..)));
    if let Some((Some(by), Some(gathering))) = record.map(|it| (it.submitter, it.gathering.as_ref())) {
        race::note_end_of_own_job(rt, by, job, gathering.clock.read(rt.now));
    }
}

/// Its top-level task has ended.
pub(crate) fn begin_gathering(rt: &mut Runtime<impl Host>, job: JobId) {
    let (now, lag) = (rt.now, history_of(rt, job.0.result(0)).map(|it| it.lag));
    let mut gathering = Gathering::default();
    if let Some(lag) = lag {
        gathering.clock.set(time(now) - lag, now);
        gathering.latest = Some(time(now) - lag);
    }
    if let Some(record) = rt.saved.debug_mut(job) {
        record.gathering = Some(gathering.into());
    }
}

/// Its clock is about to fall behind, so the ends of all that it still waits for are noted. Gives those.
fn begin_timing(rt: &mut Runtime<impl Host>, job: JobId) -> Vec<ObjectId> {
    let now = rt.now;
    let Some(gathering) = gathering_of(rt, job).filter(|it| it.latest.is_none()) else { return Vec::new() };
    gathering.latest = Some(time(now));
    let its = rt.gatherings.values().filter(|it| it.finishes() == Some(job));
    let awaited: Vec<_> = its.flat_map(|it| it.awaited()).collect();
    awaited.iter().for_each(|id| time_result(rt, *id));
    awaited
}

pub(crate) fn shift_gathered(rt: &mut Runtime<impl Host>, job: JobId, from: Paced, to: Paced) {
    // The job has no lag so far. So whichever of its own tasks this hold delays will be held too.
    for id in begin_timing(rt, job) {
        let task = rt.objects.get(&id).and_then(|it| rt.owner.get(&it.task?));
        if task.is_some_and(|owned| owned.spec.job == job) && rt.objects.is_pending(id) {
            rt.objects.change_debug(id, |object| {
                let result = &mut object.debug.watch_mut().time;
                (result.is_known, result.saved_job) = (true, Some(job));
            });
        }
    }
    let (now, Some(gathering)) = (rt.now, gathering_of(rt, job)) else { return };
    let old = gathering.refs.slowest();
    gathering.refs.shift(from, to);
    let new = gathering.refs.slowest();
    if new != old {
        gathering.clock.set_pace(new.pace, now);
        holds::tell_job_watchers(rt, job, new);
    }
}

/// As `race::wait_from_behind`.
pub(crate) fn gather_from_behind(rt: &mut Runtime<impl Host>, job: JobId, id: ObjectId) {
    let Some((earliest, trail)) = earliest_pending(rt, reader(job), &[id]) else { return };
    begin_timing(rt, job);
    let now = rt.now;
    if let Some(gathering) = gathering_of(rt, job).filter(|it| earliest < it.clock.read(now) - NEGLIGIBLE) {
        gathering.clock.set(earliest, now);
        gathering.set_back_by = trail;
        let pace = gathering.refs.slowest();
        holds::tell_job_watchers(rt, job, pace);
    }
}

pub(crate) fn on_gathering_value(rt: &mut Runtime<impl Host>, job: JobId, id: ObjectId, outcome: &Outcome) {
    let now = rt.now;
    let Some((lag, latest)) = gathering_of(rt, job).and_then(|it| Some((it.clock.lag(now), it.latest?)))
    else {
        return;
    };
    let came = race::arrival_for(rt, reader(job), id).earliest(lag);
    gathering_of(rt, job).into_iter().for_each(|it| it.latest = Some(latest.max(came)));
    outcome.refs().iter().for_each(|inner| time_result(rt, *inner));
}

pub(crate) fn on_gathered(rt: &mut Runtime<impl Host>, job: JobId) {
    let (now, Some(gathering)) = (rt.now, gathering_of(rt, job)) else { return };
    if let Some(latest) = gathering.latest.filter(|it| (*it - gathering.clock.read(now)).abs() > NEGLIGIBLE) {
        gathering.clock.set(latest, now);
        holds::tell_job_watchers(rt, job, Pace::Normal.into());
    }
    // It is kept from the store until somebody asks for it, which is the debugger's time.
    if stored::is_result_followed(rt, job) {
        begin_timing(rt, job);
        gathering_of(rt, job).into_iter().for_each(|it| it.clock.set_pace(Pace::Stopped, now));
    }
}

pub(crate) fn history_of_job(rt: &Runtime<impl Host>, job: JobId) -> Option<History> {
    let &JobRecord { ref gathering, is_taken_over, .. } = &rt.saved.running(job)?.debug;
    if let Some(gathering) = gathering {
        let (lag, trail) = (gathering.clock.lag(rt.now), gathering.set_back_by);
        return gathering.latest.map(|_| History {
            lag,
            lost: ZERO,
            saved_job: Some(job),
            setback: ZERO,
            is_taken_over,
            trail,
        });
    }
    let history = history_of(rt, job.0.result(0))?;
    let owned_for = rt.owner.get(&job.0).map(|owned| time(rt.now) - time(owned.launched_at));
    let setback = owned_for.map_or(ZERO, |most| (history.lag - most).max(ZERO));
    Some(History { setback, is_taken_over, ..history })
}
