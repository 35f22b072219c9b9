//! Context variables. A task starts with those that imports have set, and what it sets itself ends with it.

use std::ffi::c_int;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use pyo3::{ffi, intern};

use crate::import_contexts::{self, IS_IN_COPY};
use crate::imported;
use crate::state::dict_of;

// Every CPython exports these, though they are outside the stable ABI.
unsafe extern "C" {
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// One task's copy of its thread's context.
pub struct Context<'py> {
    copy: Bound<'py, PyAny>,
    modules: usize,
}

fn modules(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    imported!(py, "sys", "modules")
}

/// As a plug-in is, by `exec_module`. importlib marks the spec of each module that it runs itself.
fn is_run_by_hand(module: &Bound<'_, PyAny>) -> PyResult<bool> {
    let spec = dict_of(module).map(|it| it.get_item("__spec__")).transpose()?.flatten();
    let Some(spec) = spec.as_ref().and_then(dict_of) else { return Ok(false) };
    let is_source = spec.get_item("origin")?.is_some_and(|it| it.to_string().ends_with(".py"));
    Ok(is_source && !spec.contains("_initializing")?)
}

impl<'py> Context<'py> {
    /// Call this once the task's function and arguments are loaded, as that imports their modules.
    pub fn new(py: Python<'py>) -> PyResult<Self> {
        let context = Self { copy: import_contexts::copy(py)?, modules: modules(py)?.len()? };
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
        let modules = modules(self.copy.py())?;
        import_contexts::end_task(&self.copy)?;
        if modules.len()? <= self.modules {
            return Ok(());
        }
        // Nothing shows which variables such a module has set, so all are kept.
        let all = modules.cast::<PyDict>()?.values();
        if all.iter().skip(self.modules).any(|it| is_run_by_hand(&it).unwrap_or(false)) {
            for item in self.copy.call_method0("items")?.try_iter()? {
                let (variable, value): (Bound<PyAny>, Bound<PyAny>) = item?.extract()?;
                variable.call_method1("set", (value,))?;
            }
        }
        Ok(())
    }
}
