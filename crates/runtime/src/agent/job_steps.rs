//! `into` a saved job. The step is not stored: it goes ahead of the job to the node that will accept it.

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{AgentMessage, Halt, StepError};
use hopstep_protocol::saved::JobStatus;

use crate::{Host, Runtime};

fn too_late(job: JobId) -> String {
    format!("saved job {job} had been submitted already: attach to it if it is still running")
}

impl<H: Host> Runtime<H> {
    /// Just before the job is submitted here.
    pub(super) fn halt_coming_job(&mut self, job: JobId, halt: Halt) {
        let (token, gateway) = (halt.token, self.host.gateway());
        if self.agent.sessions.get(&token.route.session).is_some_and(|it| it.submitted.contains(&job)) {
            return self.fail_step(token, StepError::TaskFinished, too_late(job));
        }
        self.report_waiting(token, Some(gateway), format!("job {job} to be saved"));
        self.tell_agent(gateway, AgentMessage::HaltJob { job, halt });
    }

    pub(super) fn await_job(&mut self, job: JobId, halt: Halt) {
        // An earlier job may never have come.
        self.agent.coming_jobs.retain(|_, halt| self.agent.sessions.contains_key(&halt.token.route.session));
        if self.subscribe(halt.token.route)
            && let Some(other) = self.agent.coming_jobs.insert(job, halt)
        {
            self.fail_step(other.token, StepError::Invalid, "a later step is to stop the same job");
        }
    }

    pub(crate) fn debugger_job_assigned(&mut self, job: JobId) {
        self.hold_job_if_twin(job);
        if let Some(halt) = self.agent.coming_jobs.remove(&job) {
            self.halt_task(job.0.result(0), halt);
        }
    }

    /// A new job is assigned before its status comes, so a step that still waits has missed.
    pub(crate) fn debugger_job_status(&mut self, job: JobId, status: &JobStatus) {
        self.hand_out_stored(job, status);
        self.begin_saved_attaches(job);
        if *status != JobStatus::Unknown
            && let Some(halt) = self.agent.coming_jobs.remove(&job)
        {
            let why = match status {
                JobStatus::Refused(why) => format!("the job was not saved: {why}"),
                _ => too_late(job),
            };
            self.fail_step(halt.token, StepError::TaskFinished, why);
        }
    }
}
