//! The way of a log record from a task to its client's handlers.
//!
//! It is that of printing, but nothing else may show a record. See journal/2430-records-reach-the-clients-handlers.md.

pub mod copies;
pub mod errors;
pub mod inputs;
mod launches;
pub mod spool;

use std::io::{self, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use hopstep_protocol::{Printed, Stream, TaskId};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyString};

use crate::imported;
use crate::worker::attempts::{self, TaskContext};
use crate::worker::{mailbox, output};

static HAS_FILTERS: AtomicBool = AtomicBool::new(false);
/// Some records wait for the client's main thread.
static HAS_WAITING: AtomicBool = AtomicBool::new(false);
/// A `ContextVar`: the task whose record the client's logging is handling.
static TASK: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

/// In a client.
#[pyfunction]
pub fn note_log_filters() {
    HAS_FILTERS.store(true, Relaxed);
}

/// In a client. `ids` is how many the launch has taken.
#[inline]
pub fn note_launch(py: Python<'_>, task: TaskId, ids: u32, is_method: bool) -> PyResult<()> {
    if HAS_FILTERS.load(Relaxed) { launches::note(py, task, ids, is_method) } else { Ok(()) }
}

#[inline]
pub fn note_result(py: Python<'_>, task: TaskId, result: &Py<PyAny>) {
    if HAS_FILTERS.load(Relaxed) {
        launches::keep_while_held(task, result.bind(py));
    }
}

/// In a worker: whether this thread's task would end with its client. A saved job or an actor may outlive it.
#[pyfunction]
pub fn has_client() -> bool {
    attempts::of_this_thread().is_some_and(|it| !it.has_ended() && !it.is_actor && it.job.client().is_some())
}

/// In a worker: whether what this thread prints goes to a client.
#[pyfunction]
pub fn is_in_task() -> bool {
    output::live_attempt().is_some()
}

/// In a worker: whether a record might not reach the client. If it can, only an exact copy of a filter will do.
#[pyfunction]
pub fn needs_spare(is_exact: bool) -> bool {
    if is_in_task() { is_exact && !has_client() } else { is_exact || spool::of_parent().is_none() }
}

/// In a worker.
#[pyfunction]
pub fn send_record(packed: &Bound<'_, PyBytes>) -> PyResult<()> {
    // Nothing that is typed in the debugger may leave a trace.
    #[cfg(feature = "debugger")]
    if hopstep_tracer::in_sandbox() {
        return Ok(());
    }
    let encoded = imported!(packed.py(), "binascii", "b2a_base64")?.call1((packed,))?;
    let call = mailbox::with_current_call(packed.py(), |it| it.is_makers.then_some((it.ticket, it.job)));
    Ok(spool::send(String::from_utf8_lossy(encoded.extract()?).into_owned(), call.flatten())?)
}

/// In a worker: `text` holds nothing that has yet to pass a filter. The node's log has it too if the record itself
/// may find no client.
#[pyfunction]
pub fn show_record(text: &Bound<'_, PyString>, is_sent: bool) {
    let (py, text) = (text.py(), text.to_string_lossy().into_owned());
    if is_sent && !has_client() {
        _ = io::stderr().write_all(text.as_bytes());
    }
    if let Some((worker, attempt)) = output::live_attempt() {
        worker.send(&output::message(attempt.ticket, mailbox::current_call(py), Stream::Logged, text));
    }
}

/// In the client. Gives what is to be said of any failure.
pub fn take(py: Python<'_>, printed: &Printed, drops_printing: bool) -> String {
    let run = || -> PyResult<String> {
        let packed = imported!(py, "binascii", "a2b_base64")?.call1((&printed.text,))?;
        let take = imported!(py, "hopstep._process._log_records", "take")?;
        let (context, handlers) = launches::of(py, printed.task)?;
        context.call_method1("run", (take, packed, drops_printing, handlers))?.extract()
    };
    run().unwrap_or_else(|error| {
        let kind = error.get_type(py).name().map(|it| it.to_string()).unwrap_or_default();
        format!("hopstep: a task's log record is left out, as its handling raised {kind}\n")
    })
}

/// In the client: `current()` gives this in the present context.
#[pyfunction]
pub fn stand_in_for_task(task: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = task.py();
    let new = || imported!(py, "contextvars", "ContextVar")?.call1(("hopstep_record",)).map(Bound::unbind);
    TASK.get_or_try_init(py, new)?.call_method1(py, "set", (task,)).map(drop)
}

pub fn task_of_record(py: Python<'_>) -> PyResult<Option<TaskContext>> {
    let Some(variable) = TASK.get(py) else { return Ok(None) };
    let task = variable.bind(py).call_method1("get", (py.None(),))?;
    Ok(task.cast::<TaskContext>().ok().map(|it| it.get().clone_ref(py)))
}

#[pyfunction]
pub fn note_waiting_records() {
    HAS_WAITING.store(true, SeqCst);
}

/// In the client, as a wait ends.
#[inline]
pub fn take_waiting(py: Python<'_>) {
    if !HAS_WAITING.load(SeqCst) {
        return;
    }
    HAS_WAITING.store(false, SeqCst);
    if let Err(error) =
        imported!(py, "hopstep._process._log_records", "take_waiting").and_then(|it| it.call0())
    {
        error.write_unraisable(py, None);
    }
}
