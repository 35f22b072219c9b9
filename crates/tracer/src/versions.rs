//! The Pythons that can be debugged. Each release changes the bytecode, and can hide a breakpoint in a new way.

use std::sync::OnceLock;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::inspect::known::import;

/// Raise it once tests/tracer and tests/debugger pass on the next.
const NEWEST_TESTED: (u8, u8) = (3, 15);

/// The major and minor version. `version_info` prints and parses a text at each call.
pub(crate) fn python_version(py: Python<'_>) -> (u8, u8) {
    static VERSION: OnceLock<(u8, u8)> = OnceLock::new();
    *VERSION.get_or_init(|| {
        let version = py.version_info();
        (version.major, version.minor)
    })
}

/// Says why nothing is debugged on this Python, if it has not been tested.
pub fn check_python(py: Python<'_>) -> Result<(), String> {
    static VERSION: PyOnceLock<u32> = PyOnceLock::new();
    let version = VERSION.get_or_try_init(py, || import(py, "sys")?.getattr("hexversion")?.extract());
    let [major, minor, ..] = version.map_err(|error| error.to_string())?.to_be_bytes();
    if (major, minor) <= NEWEST_TESTED {
        return Ok(());
    }
    Err(format!(
        "this hopstep cannot debug on Python {major}.{minor}, which it has not been tested with: \
         upgrade hopstep, or use Python {}.{} or earlier. Tasks still run",
        NEWEST_TESTED.0, NEWEST_TESTED.1
    ))
}
