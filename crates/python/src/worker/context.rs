//! Context variables. A task starts with those that imports have set, and what it sets itself ends with it.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple};

use crate::imported;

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
            copy: imported!(py, "_contextvars", "copy_context")?.call0()?,
            modules: count_modules(py)?,
        };
        // `decimal` changes its variable's value in place.
        if context.copy.len()? > 0 && imported!(py, "sys", "modules")?.contains(intern!(py, "decimal"))? {
            let (get, set) =
                (imported!(py, "decimal", "getcontext")?, imported!(py, "decimal", "setcontext")?);
            context.run(set, [get.call0()?.call_method0(intern!(py, "copy"))?.as_borrowed()], None)?;
        }
        Ok(context)
    }

    pub fn run<'a>(
        &'a self,
        function: &'a Bound<'py, PyAny>,
        args: impl IntoIterator<Item = Borrowed<'a, 'py, PyAny>>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static RUN: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = function.py();
        let run = RUN.get_or_try_init(py, || self.copy.get_type().getattr("run").map(Bound::unbind))?;
        let mut call =
            smallvec::SmallVec::<[_; 8]>::from_iter([self.copy.as_borrowed(), function.as_borrowed()]);
        call.extend(args);
        run.bind(py).call(PyTuple::new(py, call)?, kwargs)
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
