//! Finds modules without running the program's hooks.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};

/// A module that the job has imported. It imports nothing.
pub fn loaded<'py>(py: Python<'py>, module: &str) -> Option<Bound<'py, PyModule>> {
    // SAFETY: the call returns a borrowed reference to `sys.modules`.
    let modules = unsafe { Bound::from_borrowed_ptr(py, ffi::PyImport_GetModuleDict()) };
    modules.cast::<PyDict>().ok()?.get_item(module).ok()??.cast_into().ok()
}

/// `py.import` calls the `__import__` of the running frame, which the job may have removed or replaced.
pub fn import<'py>(py: Python<'py>, module: &str) -> PyResult<Bound<'py, PyModule>> {
    let (name, none) = (PyString::new(py, module), std::ptr::null_mut());
    // SAFETY: each takes this name, or null for the rest, and returns a new reference or null.
    let found = unsafe {
        // Names to take from a package would run Python, whose events come back to a caller that holds a lock.
        Bound::from_owned_ptr_or_err(
            py,
            ffi::PyImport_ImportModuleLevelObject(name.as_ptr(), none, none, none, 0),
        )?;
        Bound::from_owned_ptr_or_err(py, ffi::PyImport_GetModule(name.as_ptr()))
    };
    Ok(found?.cast_into()?)
}
