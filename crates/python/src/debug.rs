//! Where the task API and the worker meet the tracer.

use hopstep_protocol::debug::SessionRoute;
use pyo3::prelude::*;

/// Sets the session that marks what this thread (or asyncio task) launches, and returns the one before.
#[allow(dead_code)]
pub(crate) fn set_marking(_py: Python<'_>, _route: Option<SessionRoute>) -> PyResult<Option<SessionRoute>> {
    todo!()
}
