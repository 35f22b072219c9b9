//! Making calls: `.remote()`, and saved jobs.

use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::actors::ActorRequest;
use hopstep_protocol::limits::{LAUNCH_RATION, LAUNCH_RATION_BYTES, MAX_VALUE_BYTES};
use hopstep_protocol::saved::{JobState, Naming, clipped};
use hopstep_protocol::worker::{AskRoom, FromWorker, Launch, Reply};
use hopstep_protocol::{Call, JobId, Options, Outcome, Role, TaskId, Ticket};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyOSError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyString, PyTuple};

use crate::definitions::Definitions;
use crate::function::{RemoteFunction, WithOptions};
use crate::link::{Caller, Port, Slot};
use crate::pickling::{self, Pickled};
use crate::refs::ObjectRef;
use crate::worker::attempts;
use crate::{errors, imported, state, surveys, waits};

pub fn launch(
    function: &Bound<'_, RemoteFunction>,
    options: &Options,
    args: &Bound<'_, PyTuple>,
    kwargs: Option<&Bound<'_, PyDict>>,
) -> PyResult<Py<PyAny>> {
    let py = function.py();
    let caller = Caller::here(py)?;
    wait_for_room(py, &caller)?;
    let task = caller.new_id(options.returns);
    let invocation = Invocation { function, options, args, kwargs };
    invocation.with_launch(&caller, task, |launch| {
        if let Some(attempt) = &caller.attempt {
            attempt.ration.spend(&launch);
            attempt.launches.store(attempt.launches.load(Relaxed) + 1, Relaxed);
        }
        caller.link.send(FromWorker::Launch(launch));
        Ok(())
    })?;
    results(py, &caller, task, options)
}

#[inline]
pub fn results(py: Python<'_>, caller: &Caller, task: TaskId, options: &Options) -> PyResult<Py<PyAny>> {
    let result = |index| {
        let mut result = ObjectRef::of_launch(&caller.link, task, index);
        *result.is_of_method.get_mut() = options.callee().is_some();
        result.untracked(py).inspect(|result| crate::log_records::note_result(py, task, result))
    };
    match options.returns {
        0 => Ok(py.None()),
        1 => result(0),
        returns => (0..returns).map(result).collect::<PyResult<Vec<_>>>()?.into_py_any(py),
    }
}

/// What an attempt has launched since its node last said that there was room. It changes only under Python's lock.
#[derive(Default)]
pub struct Ration {
    launches: AtomicUsize,
    bytes: AtomicUsize,
}

impl Ration {
    pub fn spend(&self, launch: &Launch) {
        self.launches.store(self.launches.load(Relaxed) + 1, Relaxed);
        self.spend_bytes(launch.call.args.bytes.len());
    }

    fn spend_bytes(&self, bytes: usize) {
        self.bytes.store(self.bytes.load(Relaxed) + bytes, Relaxed);
    }

    fn is_spent(&self) -> bool {
        self.launches.load(Relaxed) >= LAUNCH_RATION || self.bytes.load(Relaxed) >= LAUNCH_RATION_BYTES
    }

    fn renew(&self) {
        self.launches.store(0, Relaxed);
        self.bytes.store(0, Relaxed);
    }
}

pub fn wait_for_room(py: Python<'_>, caller: &Caller) -> PyResult<()> {
    if let Port::Client(client) = &caller.link.port {
        return client.wait_for_room(py);
    }
    let Some(attempt) =
        caller.attempt.as_ref().filter(|attempt| attempt.ration.is_spent() && !attempt.is_cleaning_up(py))
    else {
        return Ok(());
    };
    // The first question keeps the slot, so that other tasks come between two launches only under overload.
    for slot in [Slot::Kept, Slot::Freed] {
        let (by, request) = (attempt.ticket, caller.new_request());
        let ask = AskRoom { by, request, blocks: slot == Slot::Freed, aside: attempts::is_side_thread() };
        if matches!(caller.ask(py, request, FromWorker::AskRoom(ask), slot)?, Reply::Room(true)) {
            break;
        }
    }
    attempt.ration.renew();
    Ok(())
}

pub struct Invocation<'a, 'py> {
    pub function: &'a Bound<'py, RemoteFunction>,
    pub options: &'a Options,
    pub args: &'a Bound<'py, PyTuple>,
    pub kwargs: Option<&'a Bound<'py, PyDict>>,
}

impl Invocation<'_, '_> {
    /// Gives `send` the launch, and keeps all that it names alive meanwhile.
    fn with_launch<T>(
        &self,
        caller: &Caller,
        task: TaskId,
        send: impl FnOnce(Launch) -> PyResult<T>,
    ) -> PyResult<T> {
        let py = self.function.py();
        #[cfg(feature = "debugger")]
        let _unseen = crate::debug::gate::before_launch(py)?;
        self.function.get().check_signature(self.args, self.kwargs)?;
        let (mut pickled, deps) = self.pickle_arguments(None)?;
        let has_refs = !(deps.is_empty() && pickled.refs.is_empty());
        if matches!(caller.link.port, Port::Client(_)) {
            crate::files::before_launch(py)?;
        }
        let shipped = RemoteFunction::ship(self.function, &caller.link)?;
        let refs = deps.iter().chain(&pickled.refs).chain(shipped.captured_refs());
        if let Some(changes) = Definitions::default().and(refs).changes(py)? {
            pickled = self.pickle_arguments(Some(changes))?.0;
        }
        if has_refs
            && JobId(task).client().is_none()
            && pickled.refs.iter().any(|it| it.get().is_handle.load(Relaxed))
        {
            return Err(refuse_handle());
        }
        if JobId(task).client().is_none() {
            // A function outlasts its calls here, and the node may have forgotten which of its refs are handles.
            for handle in shipped.captured_refs().iter().filter(|it| it.get().is_handle.load(Relaxed)) {
                caller.link.note(FromWorker::Actors(Box::new(ActorRequest::Hold(handle.get().id.0))));
            }
        }
        let mut args = pickled.take_payload();
        // Last, as pickling can import modules, and shows what the task can reach.
        let (code, stored, _alive) = match &caller.link.port {
            Port::Client(client) => {
                let has_refs = has_refs || !shipped.captured_refs().is_empty();
                let (code, counters) = state::code(self.function, shipped.scope(), has_refs)?;
                crate::log_records::note_launch(py, task, self.options.returns, false)?;
                let counters = match JobId(task).client() {
                    Some(_) => counters,
                    None => crate::log_records::copies::add_to(py, counters)?,
                };
                args.refs.extend(pickling::ids(&code.captured));
                (code.blob.id, counters, Some((client.code(&caller.link, &code.blob), code)))
            }
            Port::Worker(worker) => {
                args.refs.extend(state::captured());
                (worker.code, state::stored::current(), None)
            }
        };
        let shipped = self.function.get().ship_with(shipped, stored);
        args.refs.extend(shipped.captured());
        let deps = deps.iter().map(|dep| dep.get().live_id()).collect::<PyResult<_>>()?;
        let mut options = self.options.clone();
        crate::trace_context::inject(py, &mut options)?;
        crate::labels::inherit(py, caller, &mut options)?;
        options.tenant.is_low =
            matches!(&caller.link.port, Port::Client(client) if client.has_low_priority.load(Relaxed));
        options.tenant.is_engineer =
            matches!(&caller.link.port, Port::Client(client) if client.identity().role == Role::Engineer);
        caller.attempt.iter().for_each(|attempt| attempt.ration.spend_bytes(shipped.undefined_bytes()));
        #[cfg(feature = "debugger")]
        if let Port::Client(client) = &caller.link.port {
            use hopstep_protocol::tapes::Taping;
            let is_sampled = options.tenant.taping == Taping::Unasked && client.recorded().includes(task);
            if is_sampled || crate::debug::gate::is_debugged(py)? {
                options.tenant.taping = Taping::On;
            }
        }
        let call = Call { task, code, function: shipped.define(), args, deps, options };
        self.send_call(caller, call, send)
    }

    #[inline(always)]
    pub fn send_call<T>(
        &self,
        caller: &Caller,
        call: Call,
        send: impl FnOnce(Launch) -> PyResult<T>,
    ) -> PyResult<T> {
        #[cfg(feature = "debugger")]
        if hopstep_tracer::is_engaged() || caller.tape().is_some() {
            return self.send_debugged(caller, call, send);
        }
        send(Launch {
            by: self.sender(caller)?,
            call,
            #[cfg(feature = "debugger")]
            debug: None,
        })
    }

    /// A cancel does not reach a task's calls of actors, so it may make them as it cleans up.
    #[inline(always)]
    fn sender(&self, caller: &Caller) -> PyResult<Ticket> {
        match caller
            .attempt
            .as_ref()
            .filter(|it| it.is_cleaning_up(self.function.py()) && self.options.callee().is_some())
        {
            Some(attempt) => Ok(attempt.ticket),
            None => caller.live_ticket(self.function.py()),
        }
    }

    /// Shows the call to the tape and the tracer on its way to `send`.
    #[cfg(feature = "debugger")]
    #[cold]
    #[inline(never)]
    fn send_debugged<T>(
        &self,
        caller: &Caller,
        mut call: Call,
        send: impl FnOnce(Launch) -> PyResult<T>,
    ) -> PyResult<T> {
        let py = self.function.py();
        crate::debug::confined::before_launch(py, self.function.get().name(), &mut call)?;
        if let Some(tape) = caller.tape() {
            tape.note_launch(self.function, &call)?;
        }
        let marking = crate::debug::gate::marking(py)?;
        if marking.is_some() || hopstep_tracer::is_active() {
            use hopstep_protocol::actors::Part;
            let (task, name, kwargs) = (call.task, self.function.get().name(), self.kwargs);
            // A constructor's first argument is the actor's concurrency.
            let (function, callable, args) = &match self.options.actor() {
                None => {
                    (name, crate::decorated::known_as(self.function.get().function(py)?), self.args.clone())
                }
                Some(Part::Life(_)) => {
                    (name, py.None().into_bound(py), self.args.get_slice(1, self.args.len()))
                }
                Some(_) => {
                    (name.rsplit('.').next().unwrap_or(name), py.None().into_bound(py), self.args.clone())
                }
            };
            let edits = marking.map_or(0, |route| crate::session::edits_of(route.session));
            let may_stop = || crate::debug::actors::may_stop(py, caller, self.options);
            let may_stop = self.options.actor().map(|_| &may_stop as _);
            let launching = hopstep_tracer::Launching {
                task,
                function,
                callable,
                args,
                kwargs,
                marking,
                edits,
                may_stop,
            };
            return hopstep_tracer::launch(launching, |debug| {
                send(Launch { by: self.sender(caller)?, call, debug })
            })?;
        }
        send(Launch { by: self.sender(caller)?, call, debug: None })
    }

    /// Pickles `(args, kwargs, places)`. Each top-level ref gives way to `None`, and its position or keyword
    /// is listed in `places`. `changes` follow those, only so that the task loads them.
    pub fn pickle_arguments(
        &self,
        changes: Option<Bound<'_, PyAny>>,
    ) -> PyResult<(Pickled, Vec<Py<ObjectRef>>)> {
        let py = self.function.py();
        let what = || format!("the arguments of {}", self.function.get().name());
        let has_ref_arg = self.args.iter_borrowed().any(|arg| arg.is_exact_instance_of::<ObjectRef>());
        let has_ref_keyword =
            self.kwargs.into_iter().flatten().any(|it| it.1.is_exact_instance_of::<ObjectRef>());
        if !has_ref_arg && !has_ref_keyword && changes.is_none() {
            return Ok((pickling::dump_arguments(self.args, self.kwargs, what)?, Vec::new()));
        }
        let (mut deps, mut places) = (Vec::new(), Vec::new());
        let mut args = self.args.clone();
        if has_ref_arg {
            let list = args.to_list();
            for (index, arg) in args.iter().enumerate() {
                if let Ok(dep) = arg.cast_into_exact::<ObjectRef>() {
                    deps.push(dep.unbind());
                    places.push(index.into_py_any(py)?);
                    list.set_item(index, py.None())?;
                }
            }
            args = list.to_tuple();
        }
        let mut kwargs = self.kwargs.map_or_else(|| PyDict::new(py), Bound::clone);
        if has_ref_keyword {
            kwargs = kwargs.copy()?;
            for (key, arg) in self.kwargs.into_iter().flatten() {
                if let Ok(dep) = arg.cast_into_exact::<ObjectRef>() {
                    deps.push(dep.unbind());
                    kwargs.set_item(&key, py.None())?;
                    places.push(key.unbind());
                }
            }
        }
        places.extend(changes.map(Bound::unbind));
        let all = (args, kwargs, PyTuple::new(py, places)?).into_pyobject(py)?;
        Ok((pickling::dump_within(&all, MAX_VALUE_BYTES, what)?, deps))
    }
}

/// A `result` that waits for less is a poll, which may not live to see an answer of its own.
const POLL_SECONDS: f64 = 1.0;

/// A job. Only a saved one has a `result`.
#[pyclass(frozen, eq, hash, module = "hopstep")]
pub struct Job {
    id: JobId,
    /// The ref of a `result` that timed out. Its fetch goes on, for the next call to find, however late that is.
    fetching: Mutex<Option<Py<ObjectRef>>>,
}

impl Job {
    fn new(id: JobId) -> Self {
        Self { id, fetching: Mutex::default() }
    }

    fn link(py: Python<'_>) -> PyResult<std::sync::Arc<crate::link::Link>> {
        let link = Caller::here(py)?.link;
        if let Port::Client(client) = &link.port {
            client.check_cluster_keeps_jobs("job()")?;
        }
        Ok(link)
    }

    fn fetch<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
        let link = Self::link(py)?;
        if timeout.is_none_or(|it| it >= POLL_SECONDS) {
            link.note(FromWorker::DoubtAnswer(self.id));
        }
        link.note(FromWorker::OpenJob(self.id));
        let result = Bound::new(py, ObjectRef::granted(&link, self.id.result()))?;
        let outcome = waits::get(&result, timeout);
        let is_late =
            outcome.as_ref().is_err_and(|error| error.is_instance_of::<errors::GetTimeoutError>(py));
        // The job's own error can be a `GetTimeoutError` too.
        let permitted = surveys::check_reader(py, self.id);
        self.keep_fetching(is_late.then(|| result.unbind()));
        permitted?;
        outcome
    }

    /// Gives the old ref, so that it is dropped outside the lock.
    fn keep_fetching(&self, fetching: Option<Py<ObjectRef>>) -> Option<Py<ObjectRef>> {
        std::mem::replace(&mut self.fetching.lock(), fetching)
    }
}

impl PartialEq for Job {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Hash for Job {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

#[pymethods]
impl Job {
    #[getter]
    fn id(&self) -> String {
        self.id.to_string()
    }

    /// Waits for the job's result, which is saved before it is returned.
    #[pyo3(signature = (timeout=None))]
    fn result<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Bound<'py, PyAny>> {
        if self.id.client().is_some() {
            let why = format!("job {} is not a saved job: only submit() makes those", self.id);
            return Err(PyValueError::new_err(why));
        }
        match self.fetch(py, timeout) {
            // That may be the answer to an earlier call, from before the job was submitted.
            Err(error)
                if timeout.is_none_or(|it| it >= POLL_SECONDS)
                    && error.is_instance_of::<errors::ObjectLostError>(py) =>
            {
                self.fetch(py, timeout)
            }
            outcome => outcome,
        }
    }

    /// Ends the job and all its tasks, for good. False if none was running.
    fn cancel(&self, py: Python<'_>) -> PyResult<bool> {
        if self.id.client().is_none() {
            Self::link(py)?;
        }
        surveys::cancel_job(py, self.id)
    }

    /// Runs a failed or cancelled saved job's call again as a new job, which its key then names.
    #[pyo3(signature = (*, code=None, force=false))]
    fn retry(&self, py: Python<'_>, code: Option<std::path::PathBuf>, force: bool) -> PyResult<Self> {
        Self::link(py)?;
        surveys::retry_job(py, self.id, code.as_deref(), force).map(Self::new)
    }

    /// Writes the records of a job that has ended to one file, which the debugger can open.
    fn keep(&self, py: Python<'_>, path: std::path::PathBuf) -> PyResult<()> {
        crate::recording::keep(py, self.id, &path)
    }

    fn __repr__(&self) -> String {
        format!("Job({})", self.id)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        (imported!(py, "hopstep._core", "job")?, (self.id(),)).into_pyobject(py)
    }
}

/// The job with this id, or that this ref belongs to, or that this user's key now names.
#[pyfunction]
#[pyo3(signature = (job_id=None, *, key=None))]
pub fn job(job_id: Option<&Bound<'_, PyAny>>, key: Option<&Bound<'_, PyAny>>) -> PyResult<Job> {
    let job_id = match (job_id, key) {
        (Some(job_id), None) => job_id,
        (None, Some(key)) => return job_of_key(key),
        _ => return Err(PyTypeError::new_err("job() takes either a job's id or key=")),
    };
    if let Ok(found) = job_id.cast_exact::<ObjectRef>() {
        return crate::recording::job_of(job_id.py(), found.get()).map(Job::new);
    }
    let job_id: &str = job_id.extract()?;
    job_id.parse().map(Job::new).map_err(|error| PyValueError::new_err(format!("{error}")))
}

fn job_of_key(key: &Bound<'_, PyAny>) -> PyResult<Job> {
    let (py, shared_id) = (key.py(), saved_id(Some(key_bytes(key)?))?);
    Job::link(py)?;
    match surveys::job_of_key(py, for_user(shared_id, &Caller::here(py)?))? {
        Some((job, _)) => Ok(Job::new(job)),
        None => Err(errors::ObjectLostError::new_err(format!(
            "no saved job of this user has the key {key:?}: it was never submitted, or is past its retention time"
        ))),
    }
}

fn for_user(shared_id: JobId, caller: &Caller) -> JobId {
    match (&caller.link.port, &caller.attempt) {
        (Port::Client(client), _) => shared_id.for_user(&client.identity().user),
        (_, attempt) => shared_id.for_user(attempt.as_ref().map_or("", |attempt| &attempt.tenant.user)),
    }
}

/// The job that the key names, if it has failed, once its tasks have ended.
fn failed_job(py: Python<'_>, first: JobId) -> PyResult<Option<JobId>> {
    // A record has the id that came of this.
    #[cfg(feature = "debugger")]
    if crate::debug::tape::replay::get().is_some() {
        return Ok(None);
    }
    if let Port::Client(client) = &Caller::here(py)?.link.port {
        client.check_cluster_keeps_jobs("submit()")?;
    }
    let Some((old, JobState::Failed)) = surveys::job_of_key(py, first)? else { return Ok(None) };
    surveys::await_tasks(py, old).map(|()| Some(old))
}

/// Runs `function(*args, **kwargs)` as a saved job, and returns once it is saved. A user's key gives the same job.
#[pyfunction]
#[pyo3(signature = (function, /, *args, key=None, if_failed=None, **kwargs))]
pub fn submit<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    key: Option<&Bound<'py, PyAny>>,
    if_failed: Option<&str>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Job> {
    let (py, given) = (function.py(), function);
    let WithOptions { function, options } = WithOptions::of(function)?;
    if options.returns != 1 {
        return Err(PyValueError::new_err("a saved job has one result, so num_returns must be 1"));
    }
    let bytes = key.map(key_bytes).transpose()?;
    let (shared_id, caller) = (saved_id(bytes)?, Caller::here(py)?);
    let first = for_user(shared_id, &caller);
    // Before anything is sent. A job that this very call has made must not be taken for one to retry.
    let retry_of = match (if_failed, key) {
        (None, _) => None,
        (Some("retry"), Some(_)) => failed_job(py, first)?,
        (Some("retry"), None) => return Err(PyValueError::new_err("if_failed needs a key")),
        (Some(other), _) => {
            return Err(PyValueError::new_err(format!("if_failed is \"retry\" or None, not {other:?}")));
        }
    };
    let id = retry_of.map_or(first, JobId::retried);
    let naming = Naming { key: bytes.map(|it| clipped(&String::from_utf8_lossy(it))), retry_of };
    #[cfg(feature = "debugger")]
    let id = caller.tape().map_or(id, |tape| tape.job_id(id));
    let request = caller.new_request();
    let invocation = Invocation { function: function.bind(py), options: &options, args, kwargs };
    let submit =
        |launch| caller.ask(py, request, FromWorker::Submit { request, launch, naming }, Slot::Freed);
    match invocation.with_launch(&caller, id.0, submit)? {
        Reply::Saved(Ok(())) => Ok(Job::new(id)),
        Reply::HasHandle => Err(refuse_handle()),
        Reply::SavedAsShared => Ok(Job::new(shared_id)),
        Reply::SavedAs(job) => Ok(Job::new(job)),
        // The failed job has expired meanwhile.
        Reply::Saved(Err(_)) if retry_of.is_some() && surveys::job_of_key(py, first)?.is_none() => {
            self::submit(given, args, key, if_failed, kwargs)
        }
        Reply::Saved(Err(why)) => Err(errors::RefusedError::new_err(why)),
        Reply::Got(argument) => {
            let error = match &argument[..] {
                [Outcome::Failed(failure, why)] => errors::of_failure(*failure, why.clone()),
                [Outcome::Raised(error)] => PyErr::from_value(
                    crate::pickling::Received::new(py, &caller.link, error.clone())?.load(py)?,
                ),
                _ => return Err(errors::unexpected(&Reply::Got(argument))),
            };
            // A key's job stands whatever the arguments of a later call are.
            match key.map(|_| surveys::job_of_key(py, first)).transpose()?.flatten() {
                Some((job, _)) if Some(job) != retry_of => Ok(Job::new(job)),
                _ => Err(error),
            }
        }
        other => Err(errors::unexpected(&other)),
    }
}

fn refuse_handle() -> PyErr {
    PyTypeError::new_err(
        "a saved job outlives an actor's handle, so it cannot take one: use get_actor() in the job",
    )
}

fn key_bytes<'a>(key: &'a Bound<'_, PyAny>) -> PyResult<&'a [u8]> {
    if let Ok(text) = key.cast::<PyString>() {
        Ok(text.to_str()?.as_bytes())
    } else if let Ok(bytes) = key.cast::<PyBytes>() {
        Ok(bytes.as_bytes())
    } else {
        Err(PyTypeError::new_err(format!("key must be a string, not {key:?}")))
    }
}

fn saved_id(key: Option<&[u8]>) -> PyResult<JobId> {
    let Some(key) = key else {
        // From the system, as a generator's state would be shared with forked processes.
        let mut random = [0; 32];
        getrandom::fill(&mut random).map_err(|error| PyOSError::new_err(error.to_string()))?;
        return Ok(JobId::saved(&random));
    };
    #[cfg(feature = "debugger")]
    if let Some(scope) = crate::client::debugged::key_scope() {
        return Ok(JobId::saved(&[b"\0scope ", scope.as_bytes(), b"\0", key].concat()));
    }
    Ok(JobId::saved(key))
}
