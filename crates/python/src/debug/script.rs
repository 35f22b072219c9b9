//! A script under `hopstep debug`. Its threads are marked work from its first statement to its end.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::SessionRoute;
use pyo3::exceptions::{PyException, PyValueError};
use pyo3::prelude::*;

static ENLISTED: AtomicBool = AtomicBool::new(false);

/// Calls `script` as marked work of the session that `route` names, as "session:via" in hex.
/// `own_cluster` is the debugger's, if no other was named.
#[pyfunction]
pub fn run_enlisted(route: &str, own_cluster: Option<PathBuf>, script: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = script.py();
    let route = route
        .split_once(':')
        .and_then(|(session, via)| {
            Some(SessionRoute { session: session.parse().ok()?, via: via.parse().ok()? })
        })
        .ok_or_else(|| PyValueError::new_err(format!("{route:?} does not name a debug session")))?;
    crate::client::debugged::connect(py, own_cluster)?;
    // Its text is read now, as the file may be edited during a pause.
    crate::bundle::read_ahead(py);
    trace_new_threads(py)?;
    py.import("hopstep._paced")?;
    super::clock::pace_waits(py)?;
    super::subprocesses::watch(py)?;
    ENLISTED.store(true, Relaxed);
    hopstep_tracer::enlist(py, route);
    let result = script.call0();
    if !ENLISTED.load(Relaxed) {
        return result.map(drop);
    }
    let error = result.as_ref().err().filter(|error| error.is_instance_of::<PyException>(py));
    let returned = hopstep_tracer::script_returned(py, error);
    // Python waits for the script's other threads, and then runs the newest of these first.
    py.import("atexit")?.call_method1("register", (wrap_pyfunction!(leave, py)?,))?;
    result.and(returned)
}

#[pyfunction]
fn leave(py: Python<'_>) -> PyResult<()> {
    if ENLISTED.swap(false, Relaxed) { hopstep_tracer::leave(py, Ticket::CLIENT, None) } else { Ok(()) }
}

/// While this lives, the calling thread is debugged as one of the script's.
pub struct ScriptThread<'py>(Python<'py>);

impl<'py> ScriptThread<'py> {
    /// `None` outside a debugged script, and on a thread that already is, as under gevent.
    pub fn start(py: Python<'py>) -> Option<Self> {
        (ENLISTED.load(Relaxed) && !hopstep_tracer::is_traced(py)).then(|| {
            hopstep_tracer::thread_started(py, Ticket::CLIENT, None);
            Self(py)
        })
    }
}

impl Drop for ScriptThread<'_> {
    fn drop(&mut self) {
        hopstep_tracer::thread_ended(self.0);
    }
}

/// Takes the place of `Thread._bootstrap_inner`, which is a thread's whole life.
#[pyfunction]
fn run_thread(bootstrap: &Bound<'_, PyAny>, thread: &Bound<'_, PyAny>) -> PyResult<()> {
    let _traced = ScriptThread::start(thread.py());
    bootstrap.call1((thread,)).map(drop)
}

fn trace_new_threads(py: Python<'_>) -> PyResult<()> {
    const BOOTSTRAP: &str = "_bootstrap_inner";
    let class = py.import("threading")?.getattr("Thread")?;
    let traced = (wrap_pyfunction!(run_thread, py)?, class.getattr(BOOTSTRAP)?);
    let functools = py.import("functools")?;
    let method = functools.call_method1("partialmethod", (functools.call_method1("partial", traced)?,))?;
    class.setattr(BOOTSTRAP, method)
}

pub fn is_enlisted() -> bool {
    ENLISTED.load(Relaxed)
}

/// A forked child is not being debugged.
pub fn disown() {
    ENLISTED.store(false, Relaxed);
}
