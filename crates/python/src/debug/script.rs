//! A script under `hopstep debug`. Its threads are marked work from its first statement to its end.

use std::path::PathBuf;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{SessionRoute, StepId};
use hopstep_tracer::Flag;
use pyo3::exceptions::{PyException, PyRuntimeError, PyValueError};
use pyo3::prelude::*;

/// Calls `script` as marked work of the session that `route` names, as "session:via" in hex.
/// `own_cluster` is the debugger's, if no other was named. `prepare` is called once the debugger has made its imports.
#[pyfunction]
pub fn run_enlisted(
    route: &str,
    own_cluster: Option<PathBuf>,
    prepare: &Bound<'_, PyAny>,
    script: &Bound<'_, PyAny>,
) -> PyResult<()> {
    let py = script.py();
    hopstep_tracer::check_python(py).map_err(PyRuntimeError::new_err)?;
    hopstep_discreet::guard_tracemalloc(py)?;
    let route = route
        .split_once(':')
        .and_then(|(session, via)| {
            Some(SessionRoute { session: session.parse().ok()?, via: via.parse().ok()? })
        })
        .ok_or_else(|| PyValueError::new_err(format!("{route:?} does not name a debug session")))?;
    crate::client::debugged::connect(py, own_cluster)?;
    // Its text is read now, as the file may be edited during a pause.
    crate::bundle::read_ahead(py);
    py.import("hopstep._debugged._loops")?;
    py.import("hopstep._debugged._paced")?;
    super::clock::arm(py)?;
    super::subprocesses::watch(py)?;
    prepare.call0()?;
    Flag::Script.set(true);
    hopstep_tracer::enlist(py, route);
    let result = script.call0();
    if !Flag::Script.is_set() {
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
    if Flag::Script.set(false) { hopstep_tracer::leave(py, Ticket::CLIENT, None) } else { Ok(()) }
}

/// While this lives, the calling thread is debugged as one of the script's.
pub struct ScriptThread<'py>(Python<'py>);

impl<'py> ScriptThread<'py> {
    pub fn start(py: Python<'py>) -> Option<Self> {
        start_script_thread(py).then(|| Self(py))
    }
}

impl Drop for ScriptThread<'_> {
    fn drop(&mut self) {
        end_script_thread(self.0);
    }
}

/// Debugs the calling thread as one of the script's, until `end_script_thread`. False outside a
/// debugged script, and on a thread that already is one, as under gevent.
#[pyfunction]
pub fn start_script_thread(py: Python<'_>) -> bool {
    let is_new = Flag::Script.is_set() && !hopstep_tracer::is_traced(py);
    if is_new {
        super::clock::threads::begin_work();
        hopstep_tracer::thread_started(py, Ticket::CLIENT, None);
    }
    is_new
}

#[pyfunction]
pub fn end_script_thread(py: Python<'_>) {
    hopstep_tracer::thread_ended(py);
}

/// The `into` that is running the calling thread's line, for work that this gives to another thread.
#[pyfunction]
pub fn searching_step(py: Python<'_>) -> Option<u64> {
    hopstep_tracer::searching_step(py).map(|step| step.0)
}

/// The calling thread's launches now count in that step, or in none.
#[pyfunction]
pub fn serve_step(py: Python<'_>, step: Option<u64>) {
    hopstep_tracer::serve(py, step.map(StepId));
}

pub fn is_enlisted() -> bool {
    Flag::Script.is_set()
}

/// A forked child is not being debugged.
pub fn disown() {
    Flag::Script.set(false);
}
