//! The Python extension: task API and worker loop.

#[cfg(feature = "debugger")]
mod debug;
#[cfg(feature = "debugger")]
mod session;

use pyo3::prelude::*;

/// The `cluster.json` of this process's client, which is started if there is none yet.
#[allow(dead_code)]
pub(crate) fn cluster_file(_py: Python<'_>) -> PyResult<std::path::PathBuf> {
    todo!()
}

#[pymodule]
fn _core(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    #[cfg(feature = "debugger")]
    session::register(module)?;
    Ok(())
}
