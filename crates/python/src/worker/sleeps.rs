//! A task's `time.sleep` shows its node when it is due to end. A stall before then has cost the task nothing.

use std::time::Duration;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use super::{Worker, attempts};

static ORIGINAL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

/// It comes before any of the user's modules is imported, as one may keep the function.
pub fn install(py: Python<'_>) -> PyResult<()> {
    let time = py.import("time")?;
    ORIGINAL.get_or_try_init(py, || time.getattr("sleep").map(Bound::unbind))?;
    time.setattr("sleep", wrap_pyfunction!(sleep, &time)?)
}

/// Delays execution for this many seconds.
#[pyfunction]
#[pyo3(signature = (seconds, /))]
fn sleep(seconds: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
    let py = seconds.py();
    let sleep = || ORIGINAL.get(py).expect("set before this can be called").call1(py, (seconds,));
    let length = seconds.extract().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    // Another thread may sleep for ever beside the task. A forked copy is not the worker, and an expression's has no ring.
    let is_the_task = attempts::of_this_thread().is_some() && !attempts::is_side_thread();
    match Worker::get().filter(|worker| is_the_task && worker.link().is_open()).zip(length) {
        Some((worker, length)) => worker.signals.sleeping(length, sleep),
        None => sleep(),
    }
}
