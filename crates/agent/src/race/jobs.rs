//! A pause between `submit` and `result` must not let a saved job meet a deadline.
//!
//! Nobody may be watching a job as it ends. A task's job is owned by the task's node, which notes its end. Any other
//! owner tells a marked submitter how long it took, which is a lower bound on the result's time. Without either, the job
//! counts from the first wait for it.

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Trail};
use hopstep_protocol::{JobId, ObjectId, Outcome, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::saved::Purpose;

use super::{
    Reader, arrival_for, begin_keeping_order, charge_wait, clock_of, passes_time_on_until, reader, set_back,
    set_clock,
};
use crate::credit;
use crate::credit::Arrival;
use crate::credit::jobs::Submission;
use crate::holds::pace::{LONG_AGO, NEGLIGIBLE, Time, ZERO, time};
use crate::runtime::Host;
use crate::send::tell_agent;
use crate::state::{attempt_state, change_attempt};

/// A job, by its submitter's clock.
#[derive(Clone, Copy)]
pub struct Submitted {
    at: Time,
    /// The submitter's lag then.
    lag: Time,
    ended: Time,
}

impl Submitted {
    pub(super) fn real_time(&self) -> Time {
        self.at + self.lag
    }
}

#[cold]
pub(crate) fn on_begins_submit(rt: &mut Runtime<impl Host>, by: Ticket) {
    super::end_turns(rt, by);
    super::await_futures(rt, by);
    super::bound_replay(rt, by);
    if let Some(state) = rt.executor.debug_mut(by).and_then(|it| it.debug.record.as_mut()) {
        state.time.submit_began = state.time.uncharged.read(rt.now);
    }
}

/// With no debugger, the `submit` would have waited until these arguments came.
#[cold]
pub(crate) fn on_submitting(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    job: JobId,
    arguments: &[(ObjectId, Outcome)],
) {
    let lag = end_submit(rt, by, job, arguments).unwrap_or_default();
    let lasts = passes_time_on_until(rt, by).unwrap_or_default().saturating_sub(rt.now);
    if by != Ticket::CLIENT {
        rt.agent.submissions.insert(job, Submission { by: Some(by), lag, lasts });
    } else if lag > NEGLIGIBLE {
        tell_agent(rt, rt.host.gateway(), AgentMessage::LateJob { job, lag, lasts });
    }
}

/// Gives the submitter's lag, if it has a clock.
fn end_submit(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    job: JobId,
    arguments: &[(ObjectId, Outcome)],
) -> Option<Time> {
    let (now, reader, mut clock) = (rt.now, reader(rt, by), clock_of(rt, by)?);
    change_attempt(rt, by, |state| {
        state.time.set_back_by = Trail::default();
        clock.set(state.time.submit_floor.take().into_iter().fold(clock.read(now), Ord::max), now);
    });
    let arrivals = arguments.iter().map(|(id, _)| arrival_for(rt, reader, *id).earliest(clock.lag(now)));
    let at = arrivals.fold(clock.read(now), Ord::max);
    charge_wait(rt, by, attempt_state(rt, by).map_or(ZERO, |state| state.time.submit_began), None);
    set_clock(rt, by, at);
    let submitted = Submitted { at, lag: time(now) - at, ended: LONG_AGO };
    change_attempt(rt, by, |state| _ = state.time.jobs.entry(job).or_insert(submitted));
    Some(submitted.lag)
}

/// As `wait_from_behind`, for an argument of a `submit` or a ref in a job's result.
pub(crate) fn gather_from_behind(rt: &mut Runtime<impl Host>, key: u64, id: ObjectId) {
    match rt.gatherings.get(&key).map(|gathering| &gathering.purpose) {
        Some(&Purpose::Finish { job, .. }) => credit::jobs::gather_from_behind(rt, job, id),
        Some(&Purpose::Submit { by, .. }) => {
            let Some(earliest) = credit::earliest_pending(rt, reader(rt, by), &[id]) else { return };
            if by != Ticket::CLIENT {
                begin_keeping_order(rt, by);
            }
            if let Some(floor) = clock_of(rt, by).map(|clock| clock.read(rt.now)) {
                change_attempt(rt, by, |state| _ = state.time.submit_floor.get_or_insert(floor));
                set_back(rt, by, earliest);
            }
        }
        None => {}
    }
}

/// An attempt of a task has ended, after the task had taken this long with no debugger and no fault.
pub(crate) fn tell_submitter(rt: &mut Runtime<impl Host>, task: TaskId, took: Time) {
    let job = JobId(task);
    let marker = rt.owner.get(&task).filter(|it| it.spec.job == job).and_then(|it| it.debug.marker());
    let Some(marker) = marker.filter(|_| job.client().is_none()) else { return };
    let submitter = marker.submitters.last().and_then(|chain| chain.last()).map(|who| who.at);
    let scripts = rt.saved.listeners(job).into_iter().map(|peer| AttemptAt { peer, ticket: Ticket::CLIENT });
    for AttemptAt { peer, ticket } in submitter.map_or_else(|| scripts.collect(), |at| vec![at]) {
        if !rt.peers.is_gone(peer) {
            tell_agent(rt, peer, AgentMessage::JobTook { job, ticket, took });
        }
    }
}

pub(crate) fn hear_job_took(rt: &mut Runtime<impl Host>, job: JobId, ticket: Ticket, took: Time) {
    let state = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut());
    if let Some(it) = state.and_then(|state| state.time.jobs.get_mut(&job)) {
        // A job with a key may have begun before this `submit`.
        it.ended = (it.at + took).min(time(rt.now) - it.lag);
    }
}

pub(crate) fn note_end_of_own_job(rt: &mut Runtime<impl Host>, by: Ticket, job: JobId, at: Time) {
    if let Some(state) = rt.executor.debug_mut(by).and_then(|it| it.debug.record.as_mut()) {
        state.time.ended_jobs.insert(job, at);
    }
}

/// What more is known of a result's time, if it is that of a job which the reader has submitted.
pub(super) fn arrival_of_own_job(
    rt: &Runtime<impl Host>,
    reader: Reader,
    id: ObjectId,
    arrival: Arrival,
) -> Option<Arrival> {
    let job =
        JobId::with_result(id).filter(|_| !matches!(rt.objects.outcome(id), Some(Outcome::Failed(..))))?;
    let it = &attempt_state(rt, reader.ticket?)?.time;
    let is_running = rt.saved.running(job).is_some_and(|running| running.debug.submitter == reader.ticket);
    match it.ended_jobs.get(&job).copied().or(is_running.then_some(arrival.at)) {
        Some(at) => Some(Arrival { at, allowed: -LONG_AGO, ..arrival }),
        None => {
            // A retry has joined the job of a lost attempt, whose clock holds the fault that this one's leaves out.
            let allowed = if reader.timeline.is_renewed { ZERO } else { arrival.allowed };
            Some(Arrival { not_before: it.jobs.get(&job)?.ended, allowed, ..arrival })
        }
    }
}
