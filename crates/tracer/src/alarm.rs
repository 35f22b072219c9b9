//! Work that must happen later, or away from the thread that asks for it.

use std::time::Duration;

use pyo3::prelude::*;

use crate::guard::contained;

/// Runs `work` on a thread of its own, without Python's lock. The work must check that it is still wanted.
pub(crate) fn after(delay: Duration, work: impl FnOnce() + Send + 'static) {
    let spawned = std::thread::Builder::new().name("hopstep-tracer".to_owned()).spawn(move || {
        std::thread::sleep(delay);
        work();
    });
    if let Err(error) = spawned {
        eprintln!("hopstep: the tracer cannot start a thread: {error}");
    }
}

/// Takes Python's lock for `work`, unless the interpreter is ending.
pub(crate) fn attached<T: Default>(work: impl FnOnce(Python<'_>) -> PyResult<T>) -> T {
    hopstep_discreet::attach(|py| contained(py, || work(py)).unwrap_or_default()).unwrap_or_default()
}
