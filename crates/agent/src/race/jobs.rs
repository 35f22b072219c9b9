//! A pause between `submit` and `result` must not let a saved job meet a deadline.
//!
//! Nobody may be watching a job as it ends, so its owner tells its submitter how long it took. That is only a lower
//! bound on the result's time. Without it, the job counts from the first wait for it.

use hopstep_protocol::debug::{AgentMessage, AttemptAt};
use hopstep_protocol::{JobId, ObjectId, Outcome, TaskId, Ticket};
use hopstep_runtime::Runtime;

use super::{Reader, arrival_for, charge_wait, clock_of, reader, set_clock};
use crate::pace::{LONG_AGO, Time, ZERO, time};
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

#[cold]
pub(crate) fn on_begins_submit(rt: &mut Runtime<impl Host>, by: Ticket) {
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
    let (now, reader, Some(clock)) = (rt.now, reader(rt, by), clock_of(rt, by)) else { return };
    let arrivals = arguments.iter().map(|(id, _)| arrival_for(rt, reader, *id).earliest(clock.lag(now)));
    let at = arrivals.fold(clock.read(now), Ord::max);
    charge_wait(rt, by, attempt_state(rt, by).map_or(ZERO, |state| state.time.submit_began), None);
    set_clock(rt, by, at);
    let submitted = Submitted { at, lag: time(now) - at, ended: LONG_AGO };
    change_attempt(rt, by, |state| _ = state.time.jobs.entry(job).or_insert(submitted));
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

/// The earliest that this can have come, if it is the result of a job that the reader has submitted.
pub(super) fn end_of_own_job(rt: &Runtime<impl Host>, reader: Reader, id: ObjectId) -> Option<Time> {
    let job =
        JobId::with_result(id).filter(|_| !matches!(rt.objects.outcome(id), Some(Outcome::Failed(..))))?;
    Some(attempt_state(rt, reader.ticket?)?.time.jobs.get(&job)?.ended)
}
