//! Reads a function's variables, and disturbs nothing.
//!
//! Before Python 3.13, reading `f_locals` rewrites the dict that `locals()` gave the task, and leaves a snapshot
//! on the frame that keeps deleted variables alive. Either can change what a job does.
//! `PyFrame_GetVar` runs pending signal handlers as it words the error for one that is not bound.

use std::ffi::c_int;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple};
use pyo3::{ffi, intern};

use crate::frames::Live;
use crate::versions::python_version;

/// The start of `PyFrameObject` in 3.11 and 3.12.
#[repr(C)]
struct FrameObject {
    base: ffi::PyObject,
    back: *const Self,
    frame: *const InterpreterFrame,
}

/// `_PyInterpreterFrame` in 3.11 and 3.12, which no release of either changes.
#[repr(C)]
pub(crate) struct InterpreterFrame {
    /// The code is the fifth in 3.11, and the first in 3.12.
    pub pointers: [*mut ffi::PyObject; 8],
    pub stack_top: c_int,
    /// In 3.11 the second is its owner.
    pub flags: [u8; 4],
    pub variables: [*mut ffi::PyObject; 0],
}

#[pyfunction]
fn variables<'py>(frame: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyDict>> {
    let found = PyDict::new(frame.py());
    copy(&Live(frame), &found).map(|()| found)
}

/// For the package's own Python code: a function from a function's frame to its variables.
pub fn reader_of_variables(py: Python<'_>) -> PyResult<&Py<PyAny>> {
    static READER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    READER.get_or_try_init(py, || Ok(wrap_pyfunction!(variables, py)?.into_any().unbind()))
}

/// Adds the variables that are bound in a function's frame.
pub(crate) fn copy<'py>(frame: &Live<'py>, into: &Bound<'py, PyDict>) -> PyResult<()> {
    let (py, code) = (into.py(), frame.code().0);
    if python_version(py) >= (3, 13) {
        let items = frame.0.getattr(intern!(py, "f_locals"))?.call_method0(intern!(py, "items"))?;
        return into.update(PyDict::from_sequence(&items)?.as_mapping());
    }
    let names = |group| -> PyResult<Bound<'py, PyTuple>> { Ok(code.getattr(group)?.cast_into()?) };
    let plain = names(intern!(py, "co_varnames"))?;
    let (cells, free) = (names(intern!(py, "co_cellvars"))?, names(intern!(py, "co_freevars"))?);
    // This is the order of the frame's slots.
    let own_cells: Vec<_> = cells.iter().filter(|name| !plain.contains(name).unwrap_or(false)).collect();
    let first_free = plain.len() + own_cells.len();
    let own = PyDict::new(py);
    for (slot, name) in plain.iter().chain(own_cells).chain(&free).enumerate() {
        let value = match in_slot(frame, slot)? {
            Some(cell) if (slot >= first_free || cells.contains(&name)?) && is_cell(&cell) => {
                cell.getattr("cell_contents").ok()
            }
            value => value,
        };
        // In 3.12 a comprehension's variable hides a free one of its name.
        if let Some(value) = value.filter(|_| !own.contains(&name).unwrap_or(false)) {
            own.set_item(name, value)?;
        }
    }
    into.update(own.as_mapping())
}

fn is_cell(value: &Bound<'_, PyAny>) -> bool {
    value.get_type().name().is_ok_and(|name| name == "cell")
}

fn in_slot<'py>(frame: &Live<'py>, slot: usize) -> PyResult<Option<Bound<'py, PyAny>>> {
    // SAFETY: only 3.11 and 3.12 get here, and the layout is checked against the frame's code. `slot` counts that code's
    // variables, each of which is null or a live object. A cleared frame has a stack top of 0.
    unsafe {
        let inner = (*frame.0.as_ptr().cast::<FrameObject>()).frame;
        if (*inner).pointers[if python_version(frame.0.py()) >= (3, 12) { 0 } else { 4 }]
            != frame.code().0.as_ptr()
        {
            return Err(PyRuntimeError::new_err("this Python's frames have an unknown layout"));
        }
        let value = (&raw const (*inner).variables).cast::<*mut ffi::PyObject>().add(slot).read();
        Ok(Bound::from_borrowed_ptr_or_opt(
            frame.0.py(),
            if (*inner).stack_top == 0 { std::ptr::null_mut() } else { value },
        ))
    }
}
