//! `into` a saved job. The step is not stored: it goes ahead of the job to the node that will accept it.

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{AgentMessage, Halt, StepError};
use hopstep_protocol::saved::JobStatus;
use hopstep_runtime::Runtime;

use crate::adoption::twin_jobs;
use crate::attach::reservations;
use crate::runtime::Host;
use crate::send::{fail_step, report_waiting, tell_agent};
use crate::steps::{halt, stored};
use crate::subscriptions;

fn too_late(job: JobId) -> String {
    format!("saved job {job} had been submitted already: attach to it if it is still running")
}

/// Just before the job is submitted here.
pub(crate) fn halt_coming_job(rt: &mut Runtime<impl Host>, job: JobId, halt: Halt) {
    let (token, gateway) = (halt.token, rt.host.gateway());
    if rt.agent.sessions.get(&token.route.session).is_some_and(|it| it.submitted.contains(&job)) {
        return fail_step(rt, token, StepError::TaskFinished, too_late(job));
    }
    report_waiting(rt, token, Some(gateway), format!("job {job} to be saved"));
    tell_agent(rt, gateway, AgentMessage::HaltJob { job, halt });
}

pub(crate) fn await_job(rt: &mut Runtime<impl Host>, job: JobId, halt: Halt) {
    // An earlier job may never have come.
    rt.agent.coming_jobs.retain(|_, halt| rt.agent.sessions.contains_key(&halt.token.route.session));
    if subscriptions::subscribe(rt, halt.token.route)
        && let Some(other) = rt.agent.coming_jobs.insert(job, halt)
    {
        fail_step(rt, other.token, StepError::Overtaken, "a later step is to stop the same job");
    }
}

pub(crate) fn on_job_assigned(rt: &mut Runtime<impl Host>, job: JobId) {
    twin_jobs::hold_job_if_twin(rt, job);
    if let Some(halt) = rt.agent.coming_jobs.remove(&job) {
        halt::halt_task(rt, job.0.result(0), halt);
    }
}

/// A new job is assigned before its status comes, so a step that still waits has missed.
pub(crate) fn on_job_status(rt: &mut Runtime<impl Host>, job: JobId, status: &JobStatus) {
    stored::hand_out_stored(rt, job, status);
    reservations::begin_saved_attaches(rt, job);
    if *status != JobStatus::Unknown
        && let Some(halt) = rt.agent.coming_jobs.remove(&job)
    {
        let why = match status {
            JobStatus::Refused(why) | JobStatus::Outdated(why) => format!("the job was not saved: {why}"),
            _ => too_late(job),
        };
        fail_step(rt, halt.token, StepError::TaskFinished, why);
    }
}
