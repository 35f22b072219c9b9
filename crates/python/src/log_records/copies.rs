//! What a saved job needs to handle its records when no client does: copies of the handlers, and the context of its launch.
//!
//! They go with the job's function, and so cost no new worker. See journal/2560-a-saved-jobs-records.md.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopstep_client::Surveyor;
use hopstep_protocol::survey::{Answer, Question, Survey};
use hopstep_protocol::{BlobId, JobId};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyTuple};

use super::{HAS_FILTERS, spool};
use crate::imported;
use crate::link::Caller;
use crate::state::stored::State;
use crate::surveys::Asker;
use crate::worker::{mailbox, output};

/// A client that has come since then would only take the copies' work over.
const UNHEARD_FOR: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// Long enough for the job to get another owner, and its submitter another gateway.
const RECEIPT_WITHIN: Duration = Duration::from_secs(10);

/// The context variables and thread-locals that the script's logging holds. In a worker, their copies, by the same numbers.
static VARIABLES: Mutex<Vec<(usize, Py<PyAny>)>> = Mutex::new(Vec::new());
/// In a worker: the handlers' pickles by their places, and the pickle of the variables' values.
static GIVEN: Mutex<Option<(Py<PyDict>, Py<PyBytes>)>> = Mutex::new(None);
static UNHEARD: Mutex<Option<(JobId, Instant)>> = Mutex::new(None);
/// The job whose last receipt did not come in time.
static SILENT: Mutex<Option<JobId>> = Mutex::new(None);

thread_local! {
    static IS_WITHOUT_CLIENT: Cell<bool> = const { Cell::new(false) };
}

fn variables(py: Python<'_>) -> Vec<(usize, Bound<'_, PyAny>)> {
    VARIABLES.lock().iter().map(|(number, it)| (*number, it.bind(py).clone())).collect()
}

fn is_local(variable: &Bound<'_, PyAny>) -> PyResult<bool> {
    Ok(variable.get_type().is(imported!(variable.py(), "threading", "local")?))
}

/// In a client: a pickle's reducer for one of those.
#[pyfunction]
pub fn reduce_log_variable<'py>(variable: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyTuple>> {
    let (py, options) = (variable.py(), PyDict::new(variable.py()));
    let number = {
        let mut all = VARIABLES.lock();
        let (known, next) = (all.iter().position(|it| it.1.is(variable)), all.len());
        all.extend(known.is_none().then(|| (next, variable.clone().unbind())));
        known.unwrap_or(next)
    };
    let name = if is_local(variable)? { None } else { Some(variable.getattr("name")?) };
    let empty = imported!(py, "contextvars", "Context")?.call0()?;
    if let Some(default) =
        name.as_ref().and_then(|_| empty.call_method1("run", (variable.getattr("get").ok()?,)).ok())
    {
        options.set_item("default", default)?;
    }
    (imported!(py, "hopstep._core", "copy_log_variable")?, (number, name, options)).into_pyobject(py)
}

/// In a worker. Saved jobs' pickles name it.
#[pyfunction]
pub fn copy_log_variable<'py>(
    number: usize,
    name: Option<&str>,
    options: &Bound<'py, PyDict>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = options.py();
    if let Some((_, known)) = variables(py).into_iter().find(|it| it.0 == number) {
        return Ok(known);
    }
    let copy = match name {
        Some(name) => imported!(py, "contextvars", "ContextVar")?.call((name,), Some(options))?,
        None => imported!(py, "threading", "local")?.call0()?,
    };
    VARIABLES.lock().push((number, copy.clone().unbind()));
    Ok(copy)
}

/// In a client. Gives what is to go with the function of the job that it is about to submit.
#[cold]
pub fn add_to(py: Python<'_>, counters: Option<Arc<State>>) -> PyResult<Option<Arc<State>>> {
    if !HAS_FILTERS.load(Relaxed) {
        return Ok(counters);
    }
    let (handlers, values) =
        (imported!(py, "hopstep._process._logging", "copies")?.call0()?, PyDict::new(py));
    let all = variables(py);
    if all.is_empty() && handlers.is_empty()? {
        return Ok(counters);
    }
    for (number, it) in all {
        let value = if is_local(&it)? { it.getattr("__dict__") } else { it.call_method0("get") };
        value.ok().map(|value| values.set_item(number, value)).transpose()?;
    }
    let values = imported!(py, "hopstep._process._log_spares", "whole")?.call1((values,))?;
    let counters = counters.map(|it| PyBytes::new(py, &it.bytes));
    // This protocol has no frames, so its pickle can be the arguments of a call.
    let arguments = imported!(py, "pickle", "dumps")?.call1(((handlers, values, counters), 3))?;
    let arguments: &[u8] = arguments.extract()?;
    let call = b"\x80\x03chopstep._core\ntake_log_copies\n";
    let bytes = Bytes::from([call, &arguments[2..arguments.len() - 1], b"R."].concat());
    Ok(Some(Arc::new(State { id: BlobId::of(&bytes), bytes, captured: Vec::new() })))
}

/// In a worker. Saved jobs' pickles name it.
#[pyfunction]
pub fn take_log_copies(
    py: Python<'_>,
    handlers: Py<PyDict>,
    values: Py<PyBytes>,
    counters: Option<Py<PyBytes>>,
) -> PyResult<()> {
    let earlier = GIVEN.lock().replace((handlers, values));
    drop(earlier);
    counters.map(|it| imported!(py, "pickle", "loads")?.call1((it,))).transpose().map(drop)
}

fn saved_job() -> Option<JobId> {
    output::live_attempt().map(|(_, it)| it.job).filter(|it| it.client().is_none())
}

/// In a worker: the pickle of the client's handler at this place, if a record would not reach the submitter.
#[pyfunction]
pub fn handler_for_unheard<'py>(place: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
    let py = place.py();
    let handlers = GIVEN.lock().as_ref().map(|it| it.0.bind(py).clone());
    let found = handlers.map(|it| it.get_item(place)).transpose()?.flatten();
    Ok(if found.is_some() && is_unheard(py)? { found } else { None })
}

/// In a saved job's task: gives the copies of variables their values at the launch, or those that the task has given
/// their namesakes. False if some value could not travel.
#[pyfunction]
pub fn enter_log_variables(py: Python<'_>, only_if_unheard: bool) -> PyResult<bool> {
    let values = GIVEN.lock().as_ref().map(|it| it.1.bind(py).clone());
    let Some(values) = values.filter(|it| saved_job().is_some() && !it.as_bytes().is_empty()) else {
        return Ok(false);
    };
    if only_if_unheard && !is_unheard(py)? {
        return Ok(false);
    }
    let values = imported!(py, "pickle", "loads")?.call1((values,))?.cast_into::<PyDict>()?;
    let context = imported!(py, "contextvars", "copy_context")?.call0()?;
    let (all, set) =
        (variables(py), context.call_method0("keys")?.try_iter()?.collect::<PyResult<Vec<_>>>()?);
    let others = PyList::new(py, set.iter().filter(|it| !all.iter().any(|ours| ours.1.is(it))))?;
    for (number, copy) in &all {
        let value = values.get_item(number)?;
        if is_local(copy)? {
            let own = copy.getattr("__dict__")?;
            own.call_method0("clear")?;
            value.map(|it| own.call_method1("update", (it,))).transpose()?;
            continue;
        }
        let name = copy.getattr("name")?;
        let namesake =
            others.iter().find(|it| it.getattr("name").and_then(|it| it.eq(&name)).unwrap_or(false));
        let value = namesake.map(|it| it.call_method0("get")).transpose()?.or(value);
        value.map(|it| copy.call_method1("set", (it,))).transpose()?;
    }
    Ok(true)
}

/// In a worker: false if a saved job's submitter has not confirmed the records that this task has sent.
#[pyfunction]
pub fn await_receipt(py: Python<'_>) -> PyResult<bool> {
    #[cfg(feature = "debugger")]
    if hopstep_tracer::in_sandbox() {
        return Ok(true);
    }
    let attempt = output::live_attempt().filter(|(_, it)| it.job.client().is_none());
    let Some((_, attempt)) = attempt.filter(|_| spool::of_parent().is_none()) else { return Ok(true) };
    let call = mailbox::with_current_call(py, |it| it.is_makers.then_some(it.ticket)).flatten();
    // A frozen submitter holds a task up only once.
    let waits = *SILENT.lock() != Some(attempt.job);
    let question = Question::Receipt { ticket: call.unwrap_or(attempt.ticket), waits };
    let survey = Survey { question, asks_nodes: false, clients: Vec::new(), within: RECEIPT_WITHIN };
    let answer = Asker(py, Caller::here(py)?).survey(survey)?.pop().and_then(|it| it.answer);
    *SILENT.lock() = (!matches!(answer, Some(Answer::Count(_)))).then_some(attempt.job);
    Ok(matches!(answer, Some(Answer::Count(1))))
}

/// In a worker: whether the last receipt that was due has still not come.
#[pyfunction]
pub fn is_submitter_silent(py: Python<'_>) -> PyResult<bool> {
    let is_silent = || saved_job().is_some_and(|it| *SILENT.lock() == Some(it));
    Ok(is_silent() && !await_receipt(py)? && is_silent())
}

/// In a worker: calls it as though the submitter had gone.
#[pyfunction]
pub fn without_client<'py>(work: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let (outer, outcome) = (IS_WITHOUT_CLIENT.replace(true), work.call0());
    IS_WITHOUT_CLIENT.set(outer);
    outcome
}

/// It asks along the way that a record takes. Where that is not known, the record is sent.
#[pyfunction]
pub fn is_unheard(py: Python<'_>) -> PyResult<bool> {
    #[cfg(feature = "debugger")]
    if hopstep_tracer::in_sandbox() {
        return Ok(false);
    }
    let Some(job) = saved_job() else { return Ok(false) };
    if IS_WITHOUT_CLIENT.get() || UNHEARD.lock().is_some_and(|it| it.0 == job && it.1.elapsed() < UNHEARD_FOR)
    {
        return Ok(true);
    }
    let mut asker = Asker(py, Caller::here(py)?);
    let (mut clients, mut question) = (Vec::new(), Question::Listeners(job, None));
    loop {
        let survey = Survey { question, asks_nodes: false, clients, within: ANSWER_WITHIN };
        (clients, question) = match asker.survey(survey)?.pop().and_then(|it| it.answer) {
            Some(Answer::Above(peer, task)) => (vec![peer], Question::Listeners(job, Some(task))),
            Some(Answer::Through(gateway, client)) => (vec![gateway], Question::IsConnected(client)),
            Some(Answer::Count(0)) => break,
            _ => return Ok(false),
        };
    }
    *UNHEARD.lock() = Some((job, Instant::now()));
    Ok(true)
}
