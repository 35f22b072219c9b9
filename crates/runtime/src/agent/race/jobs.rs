//! A pause between `submit` and `result` must not let a saved job meet a deadline.
//!
//! Nobody may be watching a job as it ends, so its owner tells its submitter how long it took. That is only a lower
//! bound on the result's time. Without it, the job counts from the first wait for it.

use hopstep_protocol::debug::{AgentMessage, AttemptAt};
use hopstep_protocol::{JobId, ObjectId, Outcome, TaskId, Ticket};

use super::Reader;
use crate::agent::pace::{LONG_AGO, Time, time};
use crate::{Host, Runtime};

/// A job, by its submitter's clock.
#[derive(Clone, Copy)]
pub struct Submitted {
    at: Time,
    /// The submitter's lag then.
    lag: Time,
    ended: Time,
}

impl<H: Host> Runtime<H> {
    /// With no debugger, the `submit` would have waited until these arguments came.
    #[cold]
    pub(crate) fn debugger_submitting(&mut self, by: Ticket, job: JobId, arguments: &[(ObjectId, Outcome)]) {
        let (now, reader, Some(clock)) = (self.now, self.reader(by), self.clock_of(by)) else { return };
        let arrivals = arguments.iter().map(|(id, _)| self.arrival_for(reader, *id).earliest(clock.lag(now)));
        let at = arrivals.fold(clock.read(now), Ord::max);
        self.set_clock(by, at);
        let submitted = Submitted { at, lag: time(now) - at, ended: LONG_AGO };
        self.change_attempt(by, |state| _ = state.time.jobs.entry(job).or_insert(submitted));
    }

    /// An attempt of a task has ended, after the task had taken this long with no debugger and no fault.
    pub(in crate::agent) fn tell_submitter(&mut self, task: TaskId, took: Time) {
        let job = JobId(task);
        let marker = self.owned.get(&task).filter(|it| it.spec.job == job).and_then(|it| it.debug.marker());
        let Some(marker) = marker.filter(|_| job.client().is_none()) else { return };
        let submitter = marker.submitters.last().and_then(|chain| chain.last()).map(|who| who.at);
        let scripts =
            self.saved.listeners(job).into_iter().map(|peer| AttemptAt { peer, ticket: Ticket::CLIENT });
        for AttemptAt { peer, ticket } in submitter.map_or_else(|| scripts.collect(), |at| vec![at]) {
            if !self.peers.is_gone(peer) {
                self.tell_agent(peer, AgentMessage::JobTook { job, ticket, took });
            }
        }
    }

    pub(in crate::agent) fn hear_job_took(&mut self, job: JobId, ticket: Ticket, took: Time) {
        let state = self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut());
        if let Some(it) = state.and_then(|state| state.time.jobs.get_mut(&job)) {
            // A job with a key may have begun before this `submit`.
            it.ended = (it.at + took).min(time(self.now) - it.lag);
        }
    }

    /// The earliest that this can have come, if it is the result of a job that the reader has submitted.
    pub(super) fn end_of_own_job(&self, reader: Reader, id: ObjectId) -> Option<Time> {
        let job =
            JobId::with_result(id).filter(|_| !matches!(self.outcome(id), Some(Outcome::Failed(..))))?;
        Some(self.attempt_state(reader.ticket?)?.time.jobs.get(&job)?.ended)
    }
}
