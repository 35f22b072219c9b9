//! The task's other threads and its subprocesses. A copy has none, so Python would say wrongly how they stand.

use std::fs;

use pyo3::exceptions::PyPermissionError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::frames::instance_dict;
use crate::inspect::display::type_name;
use crate::inspect::known::{import, loaded};

/// What `threading` knew before the fork.
pub(super) struct Threads<'py> {
    module: Bound<'py, PyModule>,
    active: Bound<'py, PyDict>,
    main: Bound<'py, PyAny>,
}

/// In place of a thread's handle, from Python 3.13.
#[pyclass(frozen)]
struct Running;

#[pymethods]
impl Running {
    fn is_done(&self) -> bool {
        false
    }

    fn join(&self, _timeout: &Bound<'_, PyAny>) -> PyResult<()> {
        Err(PyPermissionError::new_err("an expression cannot wait for the task's threads"))
    }
}

impl<'py> Threads<'py> {
    pub fn note(py: Python<'py>) -> Option<Self> {
        let module = loaded(py, "threading")?;
        let active = module.getattr("_active").ok()?.cast::<PyDict>().ok()?.copy().ok()?;
        Some(Self { main: module.getattr("_main_thread").ok()?, module, active })
    }

    /// Undoes the hook that has marked them as ended.
    pub fn show_as_running(self) -> PyResult<()> {
        let (py, now) = (self.module.py(), self.module.getattr("_active")?);
        for (ident, thread) in &self.active {
            let Some(fields) = instance_dict(&thread).filter(|_| !now.contains(&ident).unwrap_or(true))
            else {
                continue;
            };
            if fields.contains("_tstate_lock")? {
                let lock = import(py, "_thread")?.call_method0("allocate_lock")?;
                lock.call_method0("acquire")?;
                fields.set_item("_tstate_lock", lock)?;
                fields.set_item("_is_stopped", false)?;
            } else if let Some((name, _)) = fields.iter().find(|(_, it)| type_name(it) == "_ThreadHandle") {
                fields.set_item(name, Running)?;
            }
            now.set_item(ident, thread)?;
        }
        self.module.setattr("_main_thread", self.main)
    }
}

/// Both take a wait that is refused for a child that still runs.
pub(super) fn guard_polls(py: Python<'_>) -> PyResult<()> {
    let modules = ["subprocess", "multiprocessing.popen_fork"];
    for class in modules.into_iter().filter_map(|name| loaded(py, name)?.getattr("Popen").ok()) {
        let method =
            import(py, "functools")?.call_method1("partialmethod", (wrap_pyfunction!(poll, py)?,))?;
        class.setattr("poll", method)?;
    }
    Ok(())
}

#[pyfunction]
fn poll(child: &Bound<'_, PyAny>) -> PyResult<Option<i32>> {
    let (code, id): (Option<i32>, u32) =
        (child.getattr("returncode")?.extract()?, child.getattr("pid")?.extract()?);
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
    if code.is_none() && stat.rsplit_once(") ").is_none_or(|(_, state)| state.starts_with('Z')) {
        return Err(PyPermissionError::new_err(format!(
            "process {id} has ended, and only the task can collect it"
        )));
    }
    Ok(code)
}
