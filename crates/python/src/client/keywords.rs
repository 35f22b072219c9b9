//! The keywords of Ray's `init` that hopstep's signature does not name. Each changes nothing here, or is refused.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;

/// They set up Ray's own logger, dashboard and stores.
const WITHOUT_EFFECT: &[&str] = &[
    "_memory",
    "_redis_password",
    "configure_logging",
    "dashboard_host",
    "dashboard_port",
    "include_dashboard",
    "logging_format",
    "logging_level",
    "object_store_memory",
];
/// A false value asks for nothing.
const ONLY_IF_FALSE: &[&str] = &[
    "_system_config",
    "_temp_dir",
    "enable_resource_isolation",
    "job_config",
    "labels",
    "local_mode",
    "logging_config",
    "storage",
];

pub fn check(name: &str, value: &Bound<'_, PyAny>) -> PyResult<()> {
    if WITHOUT_EFFECT.contains(&name) || ONLY_IF_FALSE.contains(&name) && !value.is_truthy()? {
        return Ok(());
    }
    Err(PyTypeError::new_err(format!("hopstep.init() does not support {name:?}")))
}
