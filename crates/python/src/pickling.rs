//! Values to payloads and back, keeping track of the refs inside them.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::limits::MAX_VALUE_BYTES;
use hopstep_protocol::{ObjectId, Payload};
use pyo3::exceptions::{PyException, PyRuntimeError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use rustc_hash::FxHashMap;

use crate::imported;
use crate::link::Link;
use crate::pickle_files::{Sink, Source};
use crate::refs::ObjectRef;

const PROTOCOL: u8 = 5;
/// Past this many objects, looking for plain data costs more than setting up cloudpickle does.
const PLAIN_OBJECTS: u32 = 256;

/// A pickle or a `bytes` of this size goes through `pickle_files`, which saves a copy.
const LONG_BYTES: usize = 64 << 10;

enum Loading {
    /// A payload, whose refs have been granted.
    Payload(FxHashMap<ObjectId, Py<ObjectRef>>),
    /// A group of functions, and the refs found in it so far.
    Functions(Arc<Link>, Vec<Py<ObjectRef>>),
}

thread_local! {
    static DUMPING: RefCell<Option<Vec<Py<ObjectRef>>>> = const { RefCell::new(None) };
    static LOADING: RefCell<Option<Loading>> = const { RefCell::new(None) };
}

/// A pickle that keeps its refs alive. Drop it only after its payload has been sent.
pub struct Pickled {
    pub bytes: Bytes,
    pub refs: Vec<Py<ObjectRef>>,
}

impl Pickled {
    pub fn take_payload(&mut self) -> Payload {
        Payload { bytes: std::mem::take(&mut self.bytes), refs: ids(&self.refs).collect() }
    }
}

pub fn ids(refs: &[Py<ObjectRef>]) -> impl Iterator<Item = ObjectId> + '_ {
    refs.iter().map(|held| held.get().id)
}

/// Pickles `value`. Errors call it `what`.
pub fn dump(value: &Bound<'_, PyAny>, what: impl Fn() -> String) -> PyResult<Pickled> {
    let py = value.py();
    let outer = DUMPING.replace(Some(Vec::new()));
    let bytes = pickle(value);
    let refs = DUMPING.replace(outer).unwrap_or_default();
    let bytes = bytes.map_err(|error| explain(py, error, &what()))?;
    if bytes.len() > MAX_VALUE_BYTES {
        let (size, limit) = (bytes.len() >> 20, MAX_VALUE_BYTES >> 20);
        let problem = format!("{} would take {size} MiB, and the limit is {limit} MiB", what());
        return Err(PyValueError::new_err(problem));
    }
    Ok(Pickled { bytes, refs })
}

fn pickle(value: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    let py = value.py();
    if is_plain(value, &mut { PLAIN_OBJECTS }) {
        let pickle = imported!(py, "_pickle", "dumps")?.call1((value, PROTOCOL))?;
        return Ok(Bytes::copy_from_slice(pickle.cast::<PyBytes>()?.as_bytes()));
    }
    let sink = Bound::new(py, Sink::default())?;
    let pickler = imported!(py, "hopstep._pickler", "Pickler")?.call1((&sink, PROTOCOL))?;
    pickler.call_method1(intern!(py, "dump"), (value,))?;
    Ok(std::mem::take(&mut sink.borrow_mut().0).into_boxed_slice().into())
}

fn explain(py: Python<'_>, error: PyErr, what: &str) -> PyErr {
    if !error.is_instance_of::<PyException>(py) {
        return error;
    }
    let explained = PyTypeError::new_err(format!("could not pickle {what}: {}", error.value(py)));
    explained.set_cause(py, Some(error));
    explained
}

/// Whether `value` holds only built-in data and refs, so that it needs nothing of cloudpickle's.
fn is_plain(value: &Bound<'_, PyAny>, budget: &mut u32) -> bool {
    let Some(left) = budget.checked_sub(1) else { return false };
    *budget = left;
    if value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyInt>()
        || value.is_exact_instance_of::<PyFloat>()
        || value.is_none()
    {
        true
    } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        tuple.iter_borrowed().all(|item| is_plain(&item, budget))
    } else if let Ok(dict) = value.cast_exact::<PyDict>() {
        dict.iter().all(|(key, item)| is_plain(&key, budget) && is_plain(&item, budget))
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        list.iter().all(|item| is_plain(&item, budget))
    } else if let Ok(bytes) = value.cast_exact::<PyBytes>() {
        bytes.as_bytes().len() < LONG_BYTES
    } else {
        value.is_exact_instance_of::<PyBool>() || value.is_exact_instance_of::<ObjectRef>()
    }
}

/// A payload whose grants this process has taken over. They last while it does, or what it loaded.
pub struct Received {
    bytes: Bytes,
    refs: FxHashMap<ObjectId, Py<ObjectRef>>,
}

impl Received {
    pub fn new(py: Python<'_>, link: &Arc<Link>, payload: Payload) -> PyResult<Self> {
        let wrap = |id| Ok((id, Py::new(py, ObjectRef::granted(link, id))?));
        Ok(Self { bytes: payload.bytes, refs: payload.refs.into_iter().map(wrap).collect::<PyResult<_>>()? })
    }

    /// Unpickles it. This works once.
    pub fn load<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let scope = Loading::Payload(std::mem::take(&mut self.refs));
        let (value, scope) = load_in(py, std::mem::take(&mut self.bytes), scope);
        if let Some(Loading::Payload(refs)) = scope {
            self.refs = refs;
        }
        value
    }
}

/// Unpickles functions, and gives the refs that they captured.
pub fn load_functions<'py>(
    py: Python<'py>,
    link: &Arc<Link>,
    bytes: Bytes,
) -> PyResult<(Bound<'py, PyAny>, Vec<Py<ObjectRef>>)> {
    match load_in(py, bytes, Loading::Functions(link.clone(), Vec::new())) {
        (value, Some(Loading::Functions(_, refs))) => Ok((value?, refs)),
        _ => unreachable!("each load restores the scope that it found"),
    }
}

fn load_in(py: Python<'_>, bytes: Bytes, scope: Loading) -> (PyResult<Bound<'_, PyAny>>, Option<Loading>) {
    let outer = LOADING.replace(Some(scope));
    let value = unpickle(py, bytes);
    (value, LOADING.replace(outer))
}

fn unpickle(py: Python<'_>, bytes: Bytes) -> PyResult<Bound<'_, PyAny>> {
    if bytes.len() < LONG_BYTES {
        imported!(py, "_pickle", "loads")?.call1((PyBytes::new(py, &bytes),))
    } else {
        imported!(py, "_pickle", "load")?.call1((Source(bytes),))
    }
}

pub fn record_ref(found: &Bound<'_, ObjectRef>) -> PyResult<()> {
    found.get().live_id()?;
    DUMPING.with_borrow_mut(|refs| refs.as_mut().map(|refs| refs.push(found.clone().unbind()))).ok_or_else(
        || {
            PyTypeError::new_err(
                "an ObjectRef can only be pickled by hopstep, in a task's arguments or result or in put(): \
             nothing would keep the value of any other copy alive",
            )
        },
    )
}

pub fn restore_ref(py: Python<'_>, id: ObjectId) -> PyResult<Py<ObjectRef>> {
    // Taken out meanwhile, as making an object can run a finaliser that unpickles.
    let mut scope = LOADING.take();
    let restored = match &mut scope {
        Some(Loading::Payload(refs)) => refs.get(&id).map(|granted| Ok(granted.clone_ref(py))),
        Some(Loading::Functions(link, refs)) => {
            Some(Py::new(py, ObjectRef::captured(link, id)).inspect(|made| refs.push(made.clone_ref(py))))
        }
        None => None,
    };
    LOADING.set(scope);
    restored.unwrap_or_else(|| {
        Err(PyRuntimeError::new_err(format!(
            "ObjectRef({id}) was pickled or unpickled outside hopstep, so nothing has kept its value alive"
        )))
    })
}
