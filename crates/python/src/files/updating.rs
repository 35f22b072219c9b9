//! A file of the client's that a worker's import opens with `"r+"`.
//!
//! Its position is not the client's, so a task may overwrite rows only at a place that it has chosen. One that is
//! computed from that position is no choice.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use pyo3::prelude::*;
use pyo3::types::PyWeakrefReference;

use crate::errors::StateError;
use crate::imported;

/// It rises as a task ends in which a place has been chosen.
static TASK: AtomicU64 = AtomicU64::new(1);

#[pyclass(frozen, module = "hopstep._core")]
struct Guard {
    raw: Py<PyWeakrefReference>,
    problem: String,
    is_buffered: bool,
    /// It lasts beyond the task, as a seek within the buffer never comes here.
    may_overwrite: AtomicBool,
    has_told: AtomicBool,
    /// The `TASK` that last chose a place.
    placed_by: AtomicU64,
}

#[pyfunction]
pub fn guard_updates(raw: &Bound<'_, PyAny>, problem: String, is_buffered: bool) -> PyResult<()> {
    let (may_overwrite, has_told, placed_by) = Default::default();
    let weak = PyWeakrefReference::new(raw)?.unbind();
    let guard = Guard { raw: weak, problem, is_buffered, may_overwrite, has_told, placed_by };
    let guard = Bound::new(raw.py(), guard)?.into_any();
    ["write", "tell", "seek"].into_iter().try_for_each(|it| raw.setattr(it, guard.getattr(it)?))
}

pub fn end_task() {
    TASK.fetch_add(1, Relaxed);
}

fn is_importing(py: Python<'_>) -> PyResult<bool> {
    for frame in imported!(py, "hopstep._files.writers", "running")?.call0()?.try_iter()? {
        if imported!(py, "hopstep._files.writers", "is_import")?.call1((frame?,))?.is_truthy()? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn plain(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    imported!(py, "io", "FileIO")
}

impl Guard {
    fn is_open_to_choice(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.placed_by.load(Relaxed) != TASK.load(Relaxed) && !is_importing(py)?)
    }

    fn note(&self, is_chosen: bool) {
        self.may_overwrite.store(is_chosen, Relaxed);
        self.has_told.store(!is_chosen, Relaxed);
    }
}

fn link_to(raw: &Bound<'_, PyAny>) -> PyResult<String> {
    Ok(format!("/proc/self/fd/{}", raw.call_method0("fileno")?))
}

#[pymethods]
impl Guard {
    fn write<'py>(&self, data: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, raw) = (data.py(), self.raw.bind(data.py()).call0()?);
        if !self.may_overwrite.load(Relaxed)
            && plain(py)?.call_method1("tell", (&raw,))?.lt(std::fs::metadata(link_to(&raw)?)?.len())?
            && !is_importing(py)?
        {
            return Err(StateError::new_err(self.problem.clone()));
        }
        plain(py)?.call_method1("write", (raw, data))
    }

    fn tell<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        // Buffers and hopstep ask too.
        let is_programs = || {
            let code = imported!(py, "sys", "_getframe")?.call0()?.getattr("f_code")?;
            let is_own = imported!(py, "hopstep._files.writers", "is_programs")?;
            let file = code.getattr("co_filename")?;
            PyResult::Ok(code.getattr("co_names")?.contains("tell")? && is_own.call1((file,))?.is_truthy()?)
        };
        if is_programs().unwrap_or(false) && self.is_open_to_choice(py)? {
            self.note(false);
        }
        plain(py)?.call_method1("tell", (self.raw.bind(py).call0()?,))
    }

    #[pyo3(signature = (offset, whence = libc::SEEK_SET, /))]
    fn seek<'py>(&self, py: Python<'py>, offset: i64, whence: i32) -> PyResult<Bound<'py, PyAny>> {
        let raw = self.raw.bind(py).call0()?;
        // A buffer makes a step of a seek within it, and each flush steps to where it is.
        let is_step = whence == libc::SEEK_CUR && !(self.is_buffered && offset != 0);
        let is_chosen = whence == libc::SEEK_END || !(is_step || self.has_told.load(Relaxed));
        if is_chosen && self.is_open_to_choice(py)? {
            let path = std::fs::read_link(link_to(&raw)?)?.into_os_string();
            if !imported!(py, "hopstep._files.leaving", "is_anothers")?.call1((path,))?.is_truthy()? {
                self.note(true);
                self.placed_by.store(TASK.load(Relaxed), Relaxed);
                super::settle_files_soon();
            }
        }
        plain(py)?.call_method1("seek", (raw, offset, whence))
    }
}
