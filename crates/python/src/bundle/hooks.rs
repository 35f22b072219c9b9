//! Tells the collector as each import or reload ends. Both hooks are native, so they add no frame to a traceback
//! or a warning.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict};

use super::collect::{keep_text, modules, notice_import, notice_imports};
use crate::files::fence;
use crate::import_contexts;
use crate::worker::{Worker, late_variables, variables};

/// Stands in for `ModuleSpec._initializing`, which importlib clears as an import ends. Unlike a loader's wrapper,
/// it sees every kind of loader, and the imports that are already under way.
#[pyclass(frozen, module = "hopstep._core")]
struct Initializing;

#[pymethods]
impl Initializing {
    /// With no `__get__`, the flag is still read straight from the spec's dict.
    fn __set__(&self, spec: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = spec.py();
        spec.getattr(intern!(py, "__dict__"))?
            .cast::<PyDict>()?
            .set_item(intern!(py, "_initializing"), value)?;
        let is_beginning = value.is_truthy()?;
        if is_beginning {
            fence::note_import_began();
            Worker::get().inspect(|_| import_contexts::note_import_began(py));
        }
        let noted = note(spec, is_beginning);
        // An import that cannot begin is not told to end.
        if !is_beginning || noted.is_err() {
            Worker::get().inspect(|_| import_contexts::note_import_ended(py));
            fence::note_import_ended();
        }
        noted
    }

    /// What a spec without the flag gives.
    fn __bool__(&self) -> bool {
        false
    }
}

fn note(spec: &Bound<'_, PyAny>, is_beginning: bool) -> PyResult<()> {
    match Worker::get() {
        Some(worker) => late_variables::hide_from_import(worker, spec, is_beginning)?,
        None => {
            // A module need not have a file.
            _ = late_variables::note_import(spec, is_beginning);
            variables::note_import(spec, is_beginning)?;
        }
    }
    match (Worker::get(), is_beginning) {
        (Some(worker), true) => worker.note_import_began(spec)?,
        (Some(worker), false) => {
            worker.note_import_ended();
            crate::files::note_import(spec)?;
        }
        // It only spares a later error, so it must not fail the import.
        (None, true) => _ = crate::state::note_import_began(spec),
        (None, false) => ended(spec)?,
    }
    crate::state::note_workers_import(spec, is_beginning)
}

fn ended(spec: &Bound<'_, PyAny>) -> PyResult<()> {
    if Worker::get().is_some() {
        return Ok(());
    }
    let name = spec.getattr(intern!(spec.py(), "name"))?;
    match (modules(spec.py())?.get_item(&name)?, name.extract()) {
        (Some(module), Ok(name)) => notice_import(name, &module),
        _ => Ok(()),
    }
}

/// Called as `hopstep` is imported.
#[pyfunction]
pub fn watch_imports(py: Python<'_>) -> PyResult<()> {
    let bootstrap = py.import("importlib._bootstrap")?;
    let exec = bootstrap.getattr("_exec")?.unbind();
    let reload = PyCFunction::new_closure(py, Some(c"_exec"), None, move |args, kwargs| {
        let spec = args.get_item(0)?;
        if Worker::get().is_none() {
            late_variables::note_import(&spec, true)?;
        }
        let reloaded = exec.call(args.py(), args, kwargs);
        match reloaded {
            Ok(_) => ended(&spec)?,
            Err(_) => keep_text(spec.getattr("name")?.extract()?, &spec),
        }
        reloaded
    })?;
    notice_imports(py)?;
    // It notes what the process has inherited.
    py.import("hopstep._process._settings")?;
    late_variables::begin(py)?;
    bootstrap.setattr("_exec", reload)?;
    bootstrap.getattr("ModuleSpec")?.setattr("_initializing", Initializing)
}
