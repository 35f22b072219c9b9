//! Context variables. A task starts with those that imports have set, and what it sets itself ends with it.

use std::ffi::c_int;

use pyo3::prelude::*;
use pyo3::{ffi, intern};

use crate::imported;

// Every CPython exports these, though they are outside the stable ABI.
unsafe extern "C" {
    fn PyContext_CopyCurrent() -> *mut ffi::PyObject;
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// One task's copy of its thread's context.
pub struct Context<'py> {
    copy: Bound<'py, PyAny>,
    modules: usize,
}

fn count_modules(py: Python<'_>) -> PyResult<usize> {
    imported!(py, "sys", "modules")?.len()
}

impl<'py> Context<'py> {
    /// Call this once the task's function and arguments are loaded, as that imports their modules.
    pub fn new(py: Python<'py>) -> PyResult<Self> {
        let context = Self {
            // SAFETY: it gives a new reference, or null with an error set.
            copy: unsafe { Bound::from_owned_ptr_or_err(py, PyContext_CopyCurrent()) }?,
            modules: count_modules(py)?,
        };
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
        let outcome = work();
        // SAFETY: as above.
        checked(unsafe { PyContext_Exit(self.copy.as_ptr()) }).and(outcome)
    }

    /// A module that the task has imported is never run again, so what it may have set is kept for later tasks.
    pub fn end(self) -> PyResult<()> {
        if count_modules(self.copy.py())? != self.modules {
            for item in self.copy.call_method0("items")?.try_iter()? {
                let (variable, value): (Bound<PyAny>, Bound<PyAny>) = item?.extract()?;
                variable.call_method1("set", (value,))?;
            }
        }
        Ok(())
    }
}
