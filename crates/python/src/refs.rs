//! `ObjectRef`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

#[cfg(feature = "debugger")]
use hopstep_protocol::debug::{FromTracer, Look};
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{ObjectId, TaskId};
use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple, PyType};

#[cfg(feature = "debugger")]
use crate::debug::names;
use crate::definitions::Definitions;
use crate::link::{Link, Port};
use crate::worker::attempts::enter_in_ledger;
#[cfg(feature = "debugger")]
use crate::worker::attempts::{runs_marked_task, ticket_of_this_thread};
use crate::worker::ledger::Entry;
use crate::{imported, pickling};

/// Names a task's result or a `put` value, and keeps it alive.
#[pyclass(frozen, weakref, eq, module = "hopstep")]
pub struct ObjectRef {
    pub id: ObjectId,
    pub link: Arc<Link>,
    /// False for a ref that a shipped function captured: each call of the function holds that one, until one keeps it.
    granted: AtomicBool,
    entry: Mutex<Option<Entry>>,
    /// An earlier `wait` has found it ready.
    pub is_ready: AtomicBool,
    /// It is inside an actor's handle.
    pub is_handle: AtomicBool,
    /// It is the result of an actor's method.
    pub is_of_method: AtomicBool,
    pub definitions: Definitions,
    /// Which of its task's results it is, if a `.remote()` in this process gave it.
    pub result_index: Option<u16>,
    /// The attempt that got it. An adoption gives that attempt's refs new ids.
    #[cfg(feature = "debugger")]
    holder: Option<hopstep_protocol::Ticket>,
    #[cfg(feature = "debugger")]
    has_told_of_hash: AtomicBool,
}

#[cfg(feature = "debugger")]
impl ObjectRef {
    pub fn present_id(&self) -> ObjectId {
        self.holder.map_or(self.id, |ticket| names::present(ticket, self.id))
    }

    fn identity(&self) -> ObjectId {
        self.holder.map_or(self.id, |ticket| names::first(ticket, self.id))
    }

    fn seen_id(&self) -> ObjectId {
        self.look(Look::Id)
    }

    /// Production hashes too many refs to tell of that, so an attached task counts as having hashed them all.
    fn hashed_id(&self) -> ObjectId {
        if self.result_index.is_none() && runs_marked_task() && !self.has_told_of_hash.swap(true, Relaxed) {
            return self.look(Look::Hash);
        }
        self.present_id()
    }

    /// An adoption must not change what a task has seen of an id.
    fn look(&self, look: Look) -> ObjectId {
        let Some(ticket) = ticket_of_this_thread().or(self.holder) else { return self.id };
        let object = names::present(ticket, self.id);
        self.link.note(FromWorker::Debug(Box::new(FromTracer::SawId { ticket, object, look })));
        object
    }

    /// Text that goes straight to the task's output decides nothing, so it may name the ref as it was.
    /// Production must not pay for finding out where it goes.
    fn shown_id(&self, py: Python<'_>) -> PyResult<ObjectId> {
        if !runs_marked_task() {
            return Ok(self.seen_id());
        }
        let Some(ticket) = ticket_of_this_thread().or(self.holder) else { return Ok(self.id) };
        let is_only_output = imported!(py, "hopstep._debugged._printing", "is_only_output")?;
        let is_output = is_only_output.call1((hopstep_tracer::reader_of_variables(py)?,))?.is_truthy()?;
        Ok(if is_output { names::present(ticket, self.id) } else { self.seen_id() })
    }
}

#[cfg(not(feature = "debugger"))]
impl ObjectRef {
    fn identity(&self) -> ObjectId {
        self.id
    }

    fn seen_id(&self) -> ObjectId {
        self.id
    }

    fn hashed_id(&self) -> ObjectId {
        self.id
    }

    fn shown_id(&self, _: Python<'_>) -> PyResult<ObjectId> {
        Ok(self.id)
    }
}

impl ObjectRef {
    pub fn holding(mut self, definitions: Definitions) -> Self {
        self.definitions = definitions;
        self
    }

    #[inline]
    fn new(link: &Arc<Link>, id: ObjectId, granted: bool) -> Self {
        let (entry, _holder) = granted.then(|| enter_in_ledger(id)).flatten().unzip();
        Self {
            id,
            link: link.clone(),
            granted: granted.into(),
            entry: entry.into(),
            is_ready: AtomicBool::new(false),
            is_handle: AtomicBool::new(false),
            is_of_method: AtomicBool::new(false),
            definitions: Definitions::RECEIVED,
            result_index: None,
            #[cfg(feature = "debugger")]
            holder: if granted { _holder } else { ticket_of_this_thread() },
            #[cfg(feature = "debugger")]
            has_told_of_hash: AtomicBool::new(false),
        }
    }

    /// Takes over one of this process's grants.
    pub fn granted(link: &Arc<Link>, id: ObjectId) -> Self {
        Self::new(link, id, true)
    }

    pub fn of_launch(link: &Arc<Link>, task: TaskId, index: u32) -> Self {
        let mut result = Self::granted(link, task.result(index)).holding(Definitions::default());
        result.result_index = Some(index as u16);
        result
    }

    pub fn captured(link: &Arc<Link>, id: ObjectId) -> Self {
        Self::new(link, id, false)
    }

    /// The collector can find no cycle through a ref, and took a fifth of a burst's time to walk them.
    pub fn untracked(self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let object = Py::new(py, self)?.into_any();
        // SAFETY: the object is alive, and only one that the collector tracks is untracked.
        unsafe {
            if pyo3::ffi::PyObject_GC_IsTracked(object.as_ptr()) != 0 {
                pyo3::ffi::PyObject_GC_UnTrack(object.as_ptr().cast());
            }
        }
        Ok(object)
    }

    /// False if it was one already.
    pub fn become_handle(&self) -> bool {
        !self.is_handle.swap(true, Relaxed)
    }

    pub fn is_granted(&self) -> bool {
        self.granted.load(Relaxed)
    }

    /// Gets a captured ref a grant of its own. A call must still hold it.
    pub fn keep(&self) {
        if !self.granted.swap(true, Relaxed) {
            *self.entry.lock() = enter_in_ledger(self.id).map(|(entry, _)| entry);
            self.link.note(FromWorker::Keep(self.id));
        }
    }

    /// The id, if the ref can still be used, for a caller that may pass it on.
    pub fn live_id(&self) -> PyResult<ObjectId> {
        self.id_for(true)
    }

    /// The same, for one that only waits for it or cancels it.
    pub fn id_to_read(&self) -> PyResult<ObjectId> {
        self.id_for(false)
    }

    fn id_for(&self, is_passed_on: bool) -> PyResult<ObjectId> {
        if self.link.is_open() {
            if let Port::Worker(worker) = self.link.port {
                worker.note_use(self.id, &self.entry, is_passed_on);
            }
            return Ok(self.id);
        }
        #[cfg(feature = "debugger")]
        if hopstep_tracer::in_sandbox() {
            return Err(PyRuntimeError::new_err(
                "the debugger's expressions cannot read a ref: `p REF` or `describe` shows its value",
            ));
        }
        Err(PyRuntimeError::new_err(format!(
            "ObjectRef({}) belongs to a client that has shut down, or to the process that this one was forked from",
            self.seen_id()
        )))
    }
}

impl Drop for ObjectRef {
    fn drop(&mut self) {
        if self.is_granted() {
            self.link.note(FromWorker::Release(self.id));
        }
    }
}

impl PartialEq for ObjectRef {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

#[pymethods]
impl ObjectRef {
    fn __hash__(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self.hashed_id().0.place())
    }

    fn hex(&self, py: Python<'_>) -> PyResult<String> {
        Ok(format!("{:032x}", u128::from_be_bytes(self.shown_id(py)?.0.to_bytes())))
    }

    fn binary<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.seen_id().0.to_bytes())
    }

    /// A `concurrent.futures.Future` of the value.
    fn future<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        imported!(slf.py(), "hopstep._futures", "future_of")?.call1((slf,))
    }

    fn __await__<'py>(slf: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        imported!(slf.py(), "hopstep._futures", "value_of")?.call1((slf,))?.call_method0("__await__")
    }

    fn __repr__(&self, py: Python<'_>) -> PyResult<String> {
        Ok(format!("ObjectRef({})", self.shown_id(py)?))
    }

    fn __copy__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __deepcopy__(slf: Py<Self>, _memo: &Bound<'_, PyAny>) -> Py<Self> {
        slf
    }

    fn __reduce__<'py>(slf: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyAny>, Bound<'py, PyTuple>)> {
        pickling::record_ref(slf)?;
        let id = PyBytes::new(slf.py(), &slf.get().id.0.to_bytes());
        let args = match slf.get().is_of_method.load(Relaxed) {
            true => (id, true).into_pyobject(slf.py())?,
            false => (id,).into_pyobject(slf.py())?,
        };
        Ok((imported!(slf.py(), "hopstep._core", "_ref")?.clone(), args))
    }

    #[classmethod]
    fn __class_getitem__<'py>(class: &Bound<'py, PyType>, item: Bound<'py, PyAny>) -> PyResult<Py<PyAny>> {
        Ok(imported!(class.py(), "types", "GenericAlias")?.call1((class, item))?.unbind())
    }
}

/// Restores a pickled ref.
#[pyfunction]
#[pyo3(signature = (id, is_of_method=false))]
pub fn _ref(py: Python<'_>, id: [u8; 16], is_of_method: bool) -> PyResult<Py<ObjectRef>> {
    let restored = pickling::restore_ref(py, ObjectId(TaskId::from_bytes(id)))?;
    restored.get().is_of_method.store(is_of_method, Relaxed);
    Ok(restored)
}
