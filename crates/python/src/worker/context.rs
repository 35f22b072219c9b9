//! Context variables. A task starts with those that imports have set, and what it sets itself ends with it.

use std::ffi::c_int;

use pyo3::prelude::*;
use pyo3::{ffi, intern};

use crate::import_contexts::{self, IS_IN_COPY};
use crate::imported;

// Every CPython exports these, though they are outside the stable ABI.
unsafe extern "C" {
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// One task's copy of its thread's context.
pub struct Context<'py> {
    copy: Bound<'py, PyAny>,
}

impl<'py> Context<'py> {
    /// Call this once the task's function and arguments are loaded, as that imports their modules.
    pub fn new(py: Python<'py>) -> PyResult<Self> {
        let context = Self { copy: import_contexts::copy(py)? };
        // `decimal` changes its variable's value in place.
        if context.copy.len()? > 0 && imported!(py, "sys", "modules")?.contains(intern!(py, "decimal"))? {
            let (get, set) =
                (imported!(py, "decimal", "getcontext")?, imported!(py, "decimal", "setcontext")?);
            let copy = get.call0()?.call_method0(intern!(py, "copy"))?;
            context.run(|| set.call1((copy,)))?;
        }
        Ok(context)
    }

    pub fn run<T>(&self, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let checked = |status| if status < 0 { Err(PyErr::fetch(self.copy.py())) } else { Ok(()) };
        // SAFETY: Python's lock is held, and the object is a context.
        checked(unsafe { PyContext_Enter(self.copy.as_ptr()) })?;
        let (outer, outcome) = (IS_IN_COPY.replace(true), work());
        IS_IN_COPY.set(outer);
        // SAFETY: as above.
        checked(unsafe { PyContext_Exit(self.copy.as_ptr()) }).and(outcome)
    }

    /// A module that the task has imported is never run again, so what it has set is kept for later tasks.
    pub fn end(self) -> PyResult<()> {
        import_contexts::catch_up(self.copy.py())
    }
}
