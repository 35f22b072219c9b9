//! A script under `hopstep debug`. It is connected before it starts, and stays so until it ends.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::SessionRoute;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;

use crate::client::ClientPort;
use crate::link::Link;

static ENLISTED: AtomicBool = AtomicBool::new(false);
/// Whether the script believes that it has called `init`.
static INITIALISED: AtomicBool = AtomicBool::new(false);

/// Calls `script` as marked work of the session that `route` names, as "session:via" in hex.
#[pyfunction]
pub fn run_enlisted(route: &str, script: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = script.py();
    let route = route
        .split_once(':')
        .and_then(|(session, via)| {
            Some(SessionRoute { session: session.parse().ok()?, via: via.parse().ok()? })
        })
        .ok_or_else(|| PyValueError::new_err(format!("{route:?} does not name a debug session")))?;
    Link::ensure(py)?;
    ENLISTED.store(true, Relaxed);
    hopstep_tracer::enlist(py, route);
    let result = script.call0();
    let error =
        result.as_ref().err().filter(|error| !error.is_instance_of::<pyo3::exceptions::PySystemExit>(py));
    let left =
        if ENLISTED.swap(false, Relaxed) { hopstep_tracer::leave(py, Ticket::CLIENT, error) } else { Ok(()) };
    result.and(left)
}

/// Whether this `init` is the script's own, which gets the connection that is already there.
pub fn takes_init(port: &ClientPort, wanted: Option<&Path>) -> PyResult<bool> {
    if !awaits_init() {
        return Ok(false);
    }
    if let Some(other) =
        wanted.filter(|file| file.canonicalize().ok() != port.cluster_file.canonicalize().ok())
    {
        return Err(PyRuntimeError::new_err(format!(
            "the script asks for the cluster {0}, but is being debugged on {1}: pass --cluster {0} to the debugger",
            other.display(),
            port.cluster_file.display()
        )));
    }
    INITIALISED.store(true, Relaxed);
    Ok(true)
}

pub fn awaits_init() -> bool {
    ENLISTED.load(Relaxed) && !INITIALISED.load(Relaxed)
}

/// Whether this `shutdown` must leave the connection open, as the debugger still needs it.
pub fn takes_shutdown() -> bool {
    INITIALISED.store(false, Relaxed);
    ENLISTED.load(Relaxed)
}

/// A forked child is not being debugged.
pub fn disown() {
    ENLISTED.store(false, Relaxed);
}
