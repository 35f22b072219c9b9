//! Which pickle gives a worker's copy of a script's class its attributes. See `hopstep._pickles._classes`.

use pyo3::intern;
use pyo3::prelude::*;

use crate::imported;

/// From here on, the first pickle that holds a class sets it again.
pub fn begin_task(py: Python<'_>) -> PyResult<()> {
    imported!(py, "hopstep._pickles._turns", "begin")?.call0().map(drop)
}

/// For the load of a task's own arguments.
pub fn in_arguments<T>(py: Python<'_>, load: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let (loading, flag) =
        (imported!(py, "hopstep._pickles._classes", "_loading")?, intern!(py, "is_arguments"));
    loading.setattr(flag, true)?;
    let loaded = load();
    loading.setattr(flag, false).and(loaded)
}

/// The classes and globals of a pickle that is loaded once and serves many tasks.
pub struct Held(Py<PyAny>);

impl Held {
    pub fn of<T>(py: Python<'_>, load: impl FnOnce() -> PyResult<T>) -> PyResult<(T, Self)> {
        let held = imported!(py, "hopstep._pickles._classes", "Held")?.call0()?;
        held.call_method0("__enter__")?;
        let loaded = load();
        held.call_method0("__exit__")?;
        Ok((loaded?, Self(held.unbind())))
    }

    /// Makes them as that pickle's last task left them, for a task that has begun.
    pub fn enter(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call_method0(py, intern!(py, "restore")).map(drop)
    }
}
