//! `ObjectRef`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{ObjectId, TaskId};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyType};

use crate::link::Link;
use crate::{imported, pickling};

/// Names a task's result or a `put` value, and keeps it alive.
#[pyclass(frozen, weakref, eq, hash, module = "hopstep")]
pub struct ObjectRef {
    pub id: ObjectId,
    pub link: Arc<Link>,
    /// False for a ref that a shipped function captured: each call of the function holds that one.
    granted: bool,
    /// An earlier `wait` has found it ready.
    pub is_ready: AtomicBool,
}

impl ObjectRef {
    /// Takes over one of this process's grants.
    pub fn granted(link: &Arc<Link>, id: ObjectId) -> Self {
        Self { id, link: link.clone(), granted: true, is_ready: AtomicBool::new(false) }
    }

    pub fn captured(link: &Arc<Link>, id: ObjectId) -> Self {
        Self { id, link: link.clone(), granted: false, is_ready: AtomicBool::new(false) }
    }

    /// The id, if the ref can still be used.
    pub fn live_id(&self) -> PyResult<ObjectId> {
        if self.link.is_open() {
            return Ok(self.id);
        }
        #[cfg(feature = "debugger")]
        if hopstep_tracer::in_sandbox() {
            return Err(PyRuntimeError::new_err(
                "the debugger's expressions cannot read a ref: `p REF` or `describe` shows its value",
            ));
        }
        Err(PyRuntimeError::new_err(format!(
            "{} belongs to a client that has shut down, or to the process that this one was forked from",
            self.__repr__()
        )))
    }
}

impl Drop for ObjectRef {
    fn drop(&mut self) {
        if self.granted {
            self.link.note(FromWorker::Release(self.id));
        }
    }
}

impl PartialEq for ObjectRef {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl std::hash::Hash for ObjectRef {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

#[pymethods]
impl ObjectRef {
    fn hex(&self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.id.0.to_bytes()))
    }

    fn binary<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.id.0.to_bytes())
    }

    /// A `concurrent.futures.Future` of the value.
    fn future<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        imported!(slf.py(), "hopstep._futures", "future_of")?.call1((slf,))
    }

    fn __await__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        imported!(slf.py(), "hopstep._futures", "value_of")?.call1((slf,))?.call_method0("__await__")
    }

    fn __repr__(&self) -> String {
        format!("ObjectRef({})", self.id)
    }

    fn __copy__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __deepcopy__(slf: Py<Self>, _memo: &Bound<'_, PyAny>) -> Py<Self> {
        slf
    }

    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyAny>, (Bound<'py, PyBytes>,))> {
        pickling::record_ref(slf)?;
        Ok((imported!(slf.py(), "hopstep._core", "_ref")?.clone(), (slf.get().binary(slf.py()),)))
    }

    #[classmethod]
    fn __class_getitem__<'py>(class: &Bound<'py, PyType>, item: Bound<'py, PyAny>) -> PyResult<Py<PyAny>> {
        Ok(imported!(class.py(), "types", "GenericAlias")?.call1((class, item))?.unbind())
    }
}

/// Restores a pickled ref.
#[pyfunction]
pub fn _ref(py: Python<'_>, id: [u8; 16]) -> PyResult<Py<ObjectRef>> {
    pickling::restore_ref(py, ObjectId(TaskId::from_bytes(id)))
}
