//! What a worker does around each task if its packages differ from the client's.

use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{Stream, Ticket};
use pyo3::prelude::*;

use super::Worker;
use crate::imported;

pub fn check(function: &Bound<'_, PyAny>) -> PyResult<()> {
    imported!(function.py(), "hopstep._workers._versions", "check")?.call1((function,)).map(drop)
}

/// The error that takes the place of the task's outcome, if it has asked for a package that is far off.
#[cold]
pub fn judge(py: Python<'_>, worker: &Worker, by: Ticket, error: Option<&PyErr>) -> PyResult<Option<PyErr>> {
    for text in imported!(py, "hopstep._workers._versions", "notices")?.call0()?.extract::<Vec<String>>()? {
        worker.post(&FromWorker::Output { by, stream: Stream::Notice, text });
    }
    let error = error.map(|it| it.clone_ref(py).into_value(py));
    let found = imported!(py, "hopstep._workers._versions", "judge")?.call1((error,))?;
    let Some((error, is_spoilt)) = found.extract::<Option<(Bound<PyAny>, bool)>>()? else { return Ok(None) };
    if is_spoilt {
        worker.schedule.lock().close();
        worker.post(&FromWorker::Leaving);
    }
    Ok(Some(PyErr::from_value(error)))
}
