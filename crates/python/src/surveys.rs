//! Questions to the whole cluster, from a client or a task, and the rights that a task has in them.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_client::retrying::{self, Refusal};
use hopstep_client::{Cancellation, Surveyor};
use hopstep_protocol::saved::{JobState, forbidden_result};
use hopstep_protocol::survey::{Answer, Question, Response, Survey};
use hopstep_protocol::worker::{FromWorker, Reply, Waiting};
use hopstep_protocol::{JobId, TASK_USER_VARIABLE};
use pyo3::exceptions::{PyConnectionError, PyPermissionError};
use pyo3::prelude::*;

use crate::link::{Caller, Slot};
use crate::refs::ObjectRef;
use crate::worker::attempts;
use crate::{errors, imported};

pub struct Asker<'py>(pub Python<'py>, pub Caller);

impl Asker<'_> {
    fn doze(&self, time: Duration) -> PyResult<()> {
        self.0.detach(|| std::thread::sleep(time));
        self.0.check_signals()
    }
}

impl Surveyor for Asker<'_> {
    type Error = PyErr;

    fn survey(&mut self, survey: Survey) -> PyResult<Vec<Response>> {
        let Self(py, caller) = self;
        let request = caller.new_request();
        let message = FromWorker::Survey { by: caller.ticket(), request, survey: Box::new(survey) };
        match caller.ask(*py, request, message, Slot::Kept)? {
            Reply::Responses(responses) => Ok(responses),
            other => Err(errors::unexpected(&other)),
        }
    }

    #[cfg(feature = "debugger")]
    fn run(&mut self, call: hopstep_protocol::survey::FailedCall) -> PyResult<hopstep_protocol::Outcome> {
        use hopstep_client::replay::{Replay, only_outcome};
        let Self(py, caller) = self;
        let (link, by, request) = (&caller.link, caller.live_ticket(*py)?, caller.new_request());
        let mut replay = Replay::new(call, &mut link.mint.lock());
        crate::debug::confined::before_launch(*py, "check of --code", &mut replay.call)?;
        let _defined = Vec::from_iter(replay.blobs.iter().map(|blob| link.define(blob)));
        let result = replay.call.task.result(0);
        replay.launch(by, None).for_each(|message| link.send(message));
        let _result = ObjectRef::granted(link, result);
        let get = FromWorker::Get(Waiting { aside: false, ..Waiting::aside(by, request, result, None) });
        caller.ask(*py, request, get, Slot::Freed).map(only_outcome)
    }

    fn with_job_open<T>(&mut self, job: JobId, ask: impl FnOnce(&mut Self) -> T) -> T {
        self.1.link.note(FromWorker::OpenJob(job));
        let _result = ObjectRef::granted(&self.1.link, job.result());
        ask(self)
    }

    /// A task waits for no ref, and so frees its slot. The tasks that it is waiting out may need that.
    fn sleep(&mut self, time: Duration) -> PyResult<()> {
        let Self(py, caller) = self;
        if caller.attempt.is_none() {
            return self.doze(time);
        }
        let request = caller.new_request();
        let waiting = Waiting {
            by: caller.live_ticket(*py)?,
            request,
            objects: Vec::new(),
            timeout: Some(time),
            aside: attempts::is_side_thread(),
            #[cfg(feature = "debugger")]
            marking: false,
        };
        caller.ask(*py, request, FromWorker::Wait { waiting, count: 1 }, Slot::Freed).map(drop)
    }

    fn poll_result(&mut self, job: JobId, after: Duration) -> PyResult<bool> {
        self.doze(after)?;
        let Self(py, caller) = self;
        let request = caller.new_request();
        let waiting = Waiting::aside(caller.live_ticket(*py)?, request, job.result(), Some(Duration::ZERO));
        let reply = caller.ask(*py, request, FromWorker::Wait { waiting, count: 1 }, Slot::Kept)?;
        Ok(matches!(reply, Reply::Ready(ready) if !ready.is_empty()))
    }
}

pub fn cancel_job(py: Python<'_>, job: JobId) -> PyResult<bool> {
    let mut asker = Asker(py, Caller::here(py)?);
    match asker.cancel_job(job)? {
        // An earlier cancel has left it in doubt, and it still is.
        Cancellation::NotRunning { may_run_on } if !may_run_on.is_empty() && job.client().is_none() => {
            Ok(asker.await_result(job, Duration::from_secs(1))? == Some(Ok(true)))
        }
        Cancellation::Forbidden(why) => Err(PyPermissionError::new_err(why)),
        Cancellation::NotSaved(why) => Err(errors::RefusedError::new_err(why)),
        Cancellation::ClientIsSilent { had_tasks, .. } => Ok(had_tasks),
        Cancellation::InDoubt { had_tasks: true, .. } => Ok(true),
        Cancellation::InDoubt { why, .. } => Err(PyConnectionError::new_err(why)),
        outcome => Ok(outcome == Cancellation::Cancelled),
    }
}

fn error_of(refusal: Refusal) -> PyErr {
    match refusal {
        Refusal::Forbidden(..) => PyPermissionError::new_err(refusal.to_string()),
        Refusal::Other(why) => errors::RefusedError::new_err(why),
    }
}

/// It waits while the voters have no leader, as `submit` does.
pub fn job_of_key(py: Python<'_>, first: JobId) -> PyResult<Option<(JobId, JobState)>> {
    retrying::job_of_key(&mut Asker(py, Caller::here(py)?), first)?.map_err(error_of)
}

pub fn retry_job(py: Python<'_>, job: JobId, code: Option<&Path>, force: bool) -> PyResult<JobId> {
    retrying::retry(&mut Asker(py, Caller::here(py)?), job, code, force, |it| tell(py, it))?.map_err(error_of)
}

pub fn await_tasks(py: Python<'_>, job: JobId) -> PyResult<()> {
    retrying::await_tasks(&mut Asker(py, Caller::here(py)?), job, false, |it| tell(py, it))?.map_err(error_of)
}

pub fn tell(py: Python<'_>, notice: String) {
    let stderr = py.import("sys").and_then(|sys| sys.getattr("stderr"));
    let _ = stderr.and_then(|it| it.call_method1("write", (format!("hopstep: {notice}\n"),)));
}

/// Raises if this is an engineer's task, and the open job is another user's. Nodes check a client's role themselves.
pub fn check_reader(py: Python<'_>, job: JobId) -> PyResult<()> {
    let caller = Caller::here(py)?;
    if !caller.attempt.as_ref().is_some_and(|attempt| attempt.tenant.is_engineer) {
        return Ok(());
    }
    match Asker(py, caller).ask_own_runtime(Question::MayRead(job))? {
        Some(Answer::Forbidden(user)) => Err(PyPermissionError::new_err(forbidden_result(job, &user))),
        _ => Ok(()),
    }
}

/// Tells the processes that a worker's tasks start whose they are. All of one worker's tasks have one user.
pub fn publish_user(py: Python<'_>, user: &str) -> PyResult<()> {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if !IS_DONE.load(Relaxed) {
        // Not through `os.putenv`, where a new variable can cost the worker its fork server.
        imported!(py, "posix", "putenv")?.call1((TASK_USER_VARIABLE, user))?;
        let known = imported!(py, "os", "environb")?.getattr("_data")?;
        known.set_item(TASK_USER_VARIABLE.as_bytes(), user.as_bytes())?;
        hopstep_client::mark_as_task_of(user)?;
        IS_DONE.store(true, Relaxed);
    }
    Ok(())
}
