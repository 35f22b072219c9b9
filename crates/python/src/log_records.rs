//! A log record that a worker cannot filter, or put in its file, goes to the client's own logging.
//!
//! It takes the way of printing, but nothing else may show it. See journal/1558-records-go-to-the-clients-filters.md.

mod errors;
pub mod inputs;
pub mod spool;

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::{Printed, TaskId};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::imported;
use crate::worker::output;

/// The first task that had it, the addresses of its values, and itself.
type Context = (TaskId, Vec<usize>, Py<PyAny>);

const MOST_CONTEXTS: usize = 64;

static HAS_FILTERS: AtomicBool = AtomicBool::new(false);
/// A filter may need the request that a launch was made for.
static CONTEXTS: Mutex<VecDeque<Context>> = Mutex::new(VecDeque::new());

/// In a client.
#[pyfunction]
pub fn note_log_filters() {
    HAS_FILTERS.store(true, Relaxed);
}

#[inline]
pub fn note_launch(py: Python<'_>, task: TaskId) -> PyResult<()> {
    if !HAS_FILTERS.load(Relaxed) {
        return Ok(());
    }
    let context = imported!(py, "contextvars", "copy_context")?.call0()?;
    let values =
        Vec::from_iter(context.call_method0("values")?.try_iter()?.flatten().map(|it| it.as_ptr().addr()));
    let mut all = CONTEXTS.lock();
    if all.back().is_none_or(|it| it.0.origin != task.origin || it.1 != values) {
        all.push_back((task, values, context.clone().unbind()));
    }
    let oldest = (all.len() > MOST_CONTEXTS).then(|| all.pop_front());
    drop(all);
    drop(oldest);
    Ok(())
}

fn context_of(py: Python<'_>, task: TaskId) -> PyResult<Bound<'_, PyAny>> {
    let is_earlier = |it: &&(TaskId, _, _)| it.0.origin == task.origin && it.0.serial <= task.serial;
    let found = CONTEXTS
        .lock()
        .iter()
        .filter(is_earlier)
        .max_by_key(|it| it.0.serial)
        .map(|it| it.2.bind(py).clone());
    match found {
        Some(context) => context.call_method0("copy"),
        None => imported!(py, "contextvars", "Context")?.call0(),
    }
}

/// In a worker: whether a record might not reach the client. If it can, only an exact copy of a filter will do.
#[pyfunction]
pub fn needs_spare(is_exact: bool) -> bool {
    match output::live_attempt() {
        Some((_, attempt)) => is_exact && attempt.job.client().is_none(),
        None => is_exact || spool::of_parent().is_none(),
    }
}

/// In a worker. `place` says which of the client's loggers or handlers is to have a record with these fields.
#[pyfunction]
pub fn send_record<'py>(place: &Bound<'py, PyAny>, fields: &Bound<'py, PyDict>) -> PyResult<()> {
    let (py, fields) = (place.py(), fields.copy()?);
    let dump = |it: &Bound<'py, PyAny>| imported!(py, "pickle", "dumps")?.call1((it,));
    let record = imported!(py, "logging", "makeLogRecord")?.call1((&fields,))?;
    if let Some(error) = fields.get_item("exc_info")?.filter(|it| it.is_truthy().unwrap_or(false)) {
        let formatter = imported!(py, "logging", "Formatter")?.call0()?;
        fields.set_item("exc_text", formatter.call_method1("formatException", (&error,))?)?;
        fields.set_item("exc_info", errors::pack(error.get_item(1)?, error.get_item(2)?).ok())?;
    }
    // Each has its text too, in case it has no pickle or that does not load.
    let fields = fields.iter().map(|(name, it)| (name, dump(&it).ok(), it.str().ok()));
    let all = (place, record.call_method0("getMessage").ok(), Vec::from_iter(fields)).into_pyobject(py)?;
    let text = dump(&all)?.call_method0("hex")?.extract()?;
    match spool::of_parent() {
        Some(spool) => spool::add(spool, text)?,
        None => output::send_record(text),
    }
    Ok(())
}

/// In the client. Gives what is to be said in its place, if a filter has raised.
pub fn take<'py>(py: Python<'py>, printed: &Printed) -> PyResult<Option<String>> {
    let load = |it: &Bound<'py, PyAny>| imported!(py, "pickle", "loads")?.call1((it,));
    let (place, message, sent): (Bound<PyAny>, Bound<PyAny>, Vec<[Bound<PyAny>; 3]>) =
        load(&imported!(py, "binascii", "unhexlify")?.call1((&printed.text,))?)?.extract()?;
    let (fields, mut is_whole) = (PyDict::new(py), true);
    for [name, pickled, text] in sent {
        let value = load(&pickled);
        is_whole &= value.is_ok() || !(name.eq("msg")? || name.eq("args")?);
        fields.set_item(name, value.unwrap_or(text))?;
    }
    let error = fields.get_item("exc_info")?.and_then(|it| errors::unpack(&it).ok());
    // A formatter would take that text in place of its own.
    if error.is_some() {
        fields.set_item("exc_text", py.None())?;
    }
    fields.set_item("exc_info", error)?;
    if !is_whole {
        fields.set_item("msg", message)?;
        fields.set_item("args", ())?;
    }
    let record = imported!(py, "logging", "makeLogRecord")?.call1((fields,))?;
    let take = imported!(py, "hopstep._process._logging", "take")?;
    let Err(error) = context_of(py, printed.task)?.call_method1("run", (take, place, &record)) else {
        return Ok(None);
    };
    let (file, line) = (record.getattr("pathname")?, record.getattr("lineno")?);
    let kind = error.get_type(py).name()?;
    Ok(Some(format!(
        "hopstep: a task's log record from {file}:{line} is left out, as a filter raised {kind}\n"
    )))
}
