//! On Python 3.11 any allocation can run a finalizer, and with it another thread.

use pyo3::prelude::*;

/// While this lives, Python's cycle collector waits.
pub struct Uncollected<'py>(Python<'py>);

impl<'py> Uncollected<'py> {
    /// `None` if the collector is off already.
    pub fn now(py: Python<'py>) -> Option<Self> {
        // SAFETY: Python's lock is held.
        (unsafe { pyo3::ffi::PyGC_Disable() } == 1).then(|| Self(py))
    }
}

impl Drop for Uncollected<'_> {
    fn drop(&mut self) {
        // SAFETY: `self.0` shows that Python's lock is held.
        unsafe { pyo3::ffi::PyGC_Enable() };
    }
}
