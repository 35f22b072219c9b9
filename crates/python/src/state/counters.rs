//! The values that each launch carries with its function, as they move too often to be part of a state.

use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::BlobId;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use pyo3::{ffi, intern};

use super::reach::Reached;
use super::stored::State;
use crate::imported;

/// A `hopstep._modules._counters.Moving`, if that has any.
pub struct Counters(Option<Py<PyAny>>);

/// One of them has become something else, which only a new state can carry.
pub struct Stale;

impl Counters {
    /// They are watched no longer.
    pub fn take<'py>(moving: Bound<'py, PyAny>, reached: &mut Reached<'py>) -> PyResult<Self> {
        let slots: Vec<(Bound<'_, PyAny>, Bound<'_, PyAny>)> =
            moving.getattr(intern!(moving.py(), "slots"))?.extract()?;
        slots.iter().for_each(|(holder, name)| reached.ignore(holder, name));
        Ok(Self((!slots.is_empty()).then(|| moving.unbind())))
    }

    pub fn read(&self, py: Python<'_>) -> PyResult<Result<Option<Arc<State>>, Stale>> {
        let Some(moving) = &self.0 else { return Ok(Ok(None)) };
        let Ok(pickle) = moving.bind(py).call0()?.cast_into::<PyBytes>() else { return Ok(Err(Stale)) };
        let bytes = Bytes::copy_from_slice(pickle.as_bytes());
        Ok(Ok(Some(Arc::new(State { id: BlobId::of(&bytes), bytes, captured: Vec::new() }))))
    }
}

/// The start of an `itertools.count`, in every CPython.
#[repr(C)]
struct Count {
    base: ffi::PyObject,
    next: ffi::Py_ssize_t,
    /// Null while it goes up by one, and `next` can hold it.
    large_next: *mut ffi::PyObject,
}

/// In place, as anything may hold it.
#[pyfunction]
pub fn set_count(count: &Bound<'_, PyAny>, next: ffi::Py_ssize_t) -> PyResult<()> {
    let raw = count.as_ptr().cast::<Count>();
    // SAFETY: it has that type, and Python's lock is held.
    unsafe {
        if !count.get_type().is(imported!(count.py(), "itertools", "count")?) || !(*raw).large_next.is_null()
        {
            return Err(PyTypeError::new_err("only a count that goes up by one can be set"));
        }
        (*raw).next = next;
    }
    Ok(())
}
