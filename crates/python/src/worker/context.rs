//! Context variables. A task starts with those that imports and set-ups have set, and what it sets itself ends with it.

use std::ffi::c_int;

use pyo3::prelude::*;
use pyo3::{ffi, intern};

use crate::{import_contexts, imported};

// Every CPython exports these, though they are outside the stable ABI.
unsafe extern "C" {
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// One task's copy of its thread's context.
pub struct Context<'py> {
    first: Bound<'py, PyAny>,
    copy: Bound<'py, PyAny>,
}

impl<'py> Context<'py> {
    /// Call this once the task's function and arguments are loaded, as that imports their modules.
    pub fn new(py: Python<'py>) -> PyResult<Self> {
        let context = Self { first: import_contexts::copy(py)?, copy: import_contexts::copy(py)? };
        // `decimal` changes its variable's value in place.
        if context.copy.len()? > 0 && imported!(py, "sys", "modules")?.contains(intern!(py, "decimal"))? {
            let (get, set) =
                (imported!(py, "decimal", "getcontext")?, imported!(py, "decimal", "setcontext")?);
            import_contexts::unnoted(|| {
                let copy = get.call0()?.call_method0(intern!(py, "copy"))?;
                context.run(|| set.call1((copy,)))
            })?;
        }
        if import_contexts::is_pending() {
            context.run(|| imported!(py, "hopstep._workers._contexts", "borrow")?.call0())?;
        }
        Ok(context)
    }

    pub fn run<T>(&self, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let checked = |status| if status < 0 { Err(PyErr::fetch(self.copy.py())) } else { Ok(()) };
        // SAFETY: Python's lock is held, and the object is a context.
        checked(unsafe { PyContext_Enter(self.copy.as_ptr()) })?;
        let outcome = import_contexts::in_task(&self.first, &self.copy, work);
        // SAFETY: as above.
        checked(unsafe { PyContext_Exit(self.copy.as_ptr()) }).and(outcome)
    }

    /// Gives `work` a copy for the task's coroutine, as a context cannot be entered twice.
    pub fn run_loop<T>(&self, work: impl FnOnce(&Bound<'py, PyAny>) -> PyResult<T>) -> PyResult<T> {
        self.run(|| {
            let own = import_contexts::copy(self.copy.py())?;
            import_contexts::in_task(&self.first, &own, || work(&own))
        })
    }

    pub fn end(self) -> PyResult<()> {
        import_contexts::end_task(&self.first)
    }
}
