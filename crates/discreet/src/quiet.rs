//! Keeps hopstep's own warnings from the program, which may be recording warnings or raising them.

use std::cell::Cell;

use pyo3::exceptions::PyWarning;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};

use crate::{import, loaded};

thread_local! {
    static DEPTH: Cell<u32> = const { Cell::new(0) };
}

/// Stands for a filter's pattern. The filters are the whole process's, and other threads' warnings must pass.
#[pyclass(frozen)]
struct OnQuietThread;

#[pymethods]
impl OnQuietThread {
    #[pyo3(name = "match")]
    fn matches(&self, _message: &Bound<'_, PyAny>) -> bool {
        DEPTH.get() > 0
    }
}

/// While this lives, the calling thread's warnings are ignored.
pub struct Quiet<'py> {
    filters: Bound<'py, PyList>,
    silence: Bound<'py, PyTuple>,
}

impl<'py> Quiet<'py> {
    pub fn begin(py: Python<'py>) -> PyResult<Self> {
        let warnings = loaded(py, "warnings").map_or_else(|| import(py, "warnings"), Ok)?;
        let filters = warnings.getattr(intern!(py, "filters"))?.cast_into::<PyList>()?;
        let silence = (intern!(py, "ignore"), OnQuietThread, py.get_type::<PyWarning>(), py.None(), 0);
        let silence = silence.into_pyobject(py)?;
        filters.insert(0, &silence)?;
        DEPTH.set(DEPTH.get() + 1);
        Ok(Self { filters, silence })
    }
}

impl Drop for Quiet<'_> {
    fn drop(&mut self) {
        DEPTH.set(DEPTH.get() - 1);
        // Another thread may have changed the filters meanwhile.
        if let Some(index) = self.filters.iter().position(|filter| filter.is(&self.silence)) {
            _ = self.filters.del_item(index);
        }
    }
}
