//! Tells the engineer that breakpoints do not stop a subprocess.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;

#[pyfunction]
fn note(py: Python<'_>) {
    hopstep_tracer::before_subprocess(py);
}

/// Before debugged code runs. A worker has the module already, as a paused thread may be in an import.
pub fn watch(py: Python<'_>) -> PyResult<()> {
    static IS_WATCHING: AtomicBool = AtomicBool::new(false);
    if IS_WATCHING.swap(true, Relaxed) {
        return Ok(());
    }
    let _unseen = hopstep_tracer::unseen();
    let module = hopstep_tracer::import(py, "hopstep._debugged._subprocesses")?;
    module.call_method1("watch", (wrap_pyfunction!(note, py)?,)).map(drop)
}
