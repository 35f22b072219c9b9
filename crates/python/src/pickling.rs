//! Values to payloads and back, keeping track of the refs inside them.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use hopstep_discreet::Uncollected;
use hopstep_plain::{LONG_BYTES, PROTOCOL};
use hopstep_protocol::limits::{MAX_PICKLE_BYTES, MAX_VALUE_BYTES};
use hopstep_protocol::{ObjectId, Payload, TaskId};
use hopstep_ring::FileName;
use pyo3::exceptions::{PyAttributeError, PyNotImplementedError, PyRuntimeError, PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyBytes, PyDict, PyTuple};
use rustc_hash::FxHashMap;

use crate::buffers::{self, Buffers};
use crate::link::Link;
use crate::pickle_files::{Sink, Source};
use crate::refs::ObjectRef;
use crate::worker::Worker;
use crate::{flat, imported};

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
    dump_as(value, false, MAX_PICKLE_BYTES, what)
}

/// `dump` with a limit of the caller's.
pub fn dump_within(value: &Bound<'_, PyAny>, limit: usize, what: impl Fn() -> String) -> PyResult<Pickled> {
    dump_as(value, false, limit, what)
}

/// `dump` for `(args, kwargs, ())`.
pub fn dump_arguments<'py>(
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
    what: impl Fn() -> String,
) -> PyResult<Pickled> {
    let (py, mut refs) = (args.py(), Vec::new());
    // SAFETY: `noting` runs no Python code.
    if let Some(bytes) = unsafe { hopstep_plain::write_arguments(args, kwargs, noting(&mut refs)) } {
        return within(Pickled { bytes, refs }, MAX_VALUE_BYTES, what);
    }
    let all = (args, kwargs.cloned().unwrap_or_else(|| PyDict::new(py)), ()).into_pyobject(py)?;
    dump_by_python(&all, false, MAX_VALUE_BYTES, &what)
}

/// `dump` for what a ref will resolve to. Its large buffers lie beside the pickle.
pub fn dump_value(value: &Bound<'_, PyAny>, what: impl Fn() -> String) -> PyResult<Pickled> {
    dump_as(value, true, MAX_VALUE_BYTES, what)
}

fn dump_as(
    value: &Bound<'_, PyAny>,
    has_buffers: bool,
    limit: usize,
    what: impl Fn() -> String,
) -> PyResult<Pickled> {
    match dump_plain(value) {
        Some(pickled) => within(pickled, limit, what),
        None => dump_by_python(value, has_buffers, limit, &what),
    }
}

fn within(pickled: Pickled, limit: usize, what: impl Fn() -> String) -> PyResult<Pickled> {
    if pickled.bytes.len() > limit {
        Err(too_large(&what(), pickled.bytes.len(), limit))
    } else {
        Ok(pickled)
    }
}

fn dump_by_python(
    value: &Bound<'_, PyAny>,
    has_buffers: bool,
    limit: usize,
    what: &dyn Fn() -> String,
) -> PyResult<Pickled> {
    let pickled = dump_any(value, has_buffers, limit).map_err(|error| explain(value.py(), error, &what()))?;
    pickled.map_err(|size| too_large(&what(), size, limit))
}

pub fn too_large(what: &str, size: usize, limit: usize) -> PyErr {
    let limit = if limit < 1 << 30 { format!("{} MiB", limit >> 20) } else { format!("{} GiB", limit >> 30) };
    PyValueError::new_err(format!("{what} would take {} MiB, and the limit is {limit}", size >> 20))
}

fn dump_plain(value: &Bound<'_, PyAny>) -> Option<Pickled> {
    let mut refs = Vec::new();
    // SAFETY: `noting` runs no Python code.
    let bytes = unsafe { hopstep_plain::write(value, noting(&mut refs)) }?;
    Some(Pickled { bytes, refs })
}

/// Gives the id of an object that is a usable ref, and adds that to `refs`.
fn noting(refs: &mut Vec<Py<ObjectRef>>) -> impl FnMut(&Bound<'_, PyAny>) -> Option<[u8; 16]> {
    |other| {
        let found = other.cast_exact::<ObjectRef>().ok().filter(|found| found.get().live_id().is_ok())?;
        // Its pickle says so, which a plain one cannot.
        if found.get().is_of_method.load(std::sync::atomic::Ordering::Relaxed) {
            return None;
        }
        refs.push(found.clone().unbind());
        Some(found.get().id.0.to_bytes())
    }
}

/// Gives the size alone, if that is past the limit.
fn dump_any(value: &Bound<'_, PyAny>, has_buffers: bool, limit: usize) -> PyResult<Result<Pickled, usize>> {
    let outer = DUMPING.replace(Some(Vec::new()));
    let sink = match pickle(
        value,
        imported!(value.py(), "hopstep._pickles._pickler", "Pickler")?,
        has_buffers,
        limit,
    ) {
        Err(error) if error.is_instance_of::<PyTypeError>(value.py()) && Worker::get().is_some() => {
            crate::group::forget_members();
            imported!(value.py(), "hopstep._pickles._pickler", "Careful")
                .and_then(|it| pickle(value, it, has_buffers, limit))
        }
        sink => sink,
    };
    let refs = DUMPING.replace(outer).unwrap_or_default();
    let sink = sink?;
    Ok(if sink.is_whole() {
        Ok(Pickled { bytes: sink.bytes.into_boxed_slice().into(), refs })
    } else {
        Err(sink.size)
    })
}

fn pickle(
    value: &Bound<'_, PyAny>,
    pickler: &Bound<'_, PyAny>,
    has_buffers: bool,
    limit: usize,
) -> PyResult<Sink> {
    let py = value.py();
    let sink = Bound::new(py, Sink::new(limit))?;
    let buffers = has_buffers.then(|| Bound::new(py, Buffers::default())).transpose()?;
    let pickler = pickler.call1((&sink, PROTOCOL, &buffers))?;
    pickler.call_method1(intern!(py, "dump"), (value,))?;
    let pickle = std::mem::take(&mut *sink.borrow_mut());
    match buffers {
        Some(buffers) => buffers.borrow().join(py, pickle, limit),
        None => Ok(pickle),
    }
}

/// Any other kind than pickling's own may be a signal handler's, which the program means to catch.
fn explain(py: Python<'_>, error: PyErr, what: &str) -> PyErr {
    let kind = error.get_type(py);
    let is_own = error.is_instance_of::<PyTypeError>(py)
        || error.is_instance_of::<PyAttributeError>(py)
        || error.is_instance_of::<PyNotImplementedError>(py)
        || kind.is(py.get_type::<PyValueError>())
        || kind.is(py.get_type::<PyRuntimeError>())
        || imported!(py, "_pickle", "PickleError").is_ok_and(|it| error.is_instance(py, it));
    if !is_own {
        let _ = error.add_note(py, format!("It was raised while {what} was being pickled."));
        return error;
    }
    let explained = PyTypeError::new_err(format!("could not pickle {what}: {}", error.value(py)));
    explained.set_cause(py, Some(error));
    explained
}

/// For loading this many bytes of pickles, if they are many. The collector would walk the growing value again and again.
pub fn uncollected_over(py: Python<'_>, bytes: usize) -> Option<Uncollected<'_>> {
    (bytes >= LONG_BYTES).then(|| Uncollected::now(py)).flatten()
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

    /// For a pickle whose refs this process has already.
    pub fn of_held(bytes: Bytes, refs: Vec<Py<ObjectRef>>) -> Self {
        Self { bytes, refs: refs.into_iter().map(|it| (it.get().id, it)).collect() }
    }

    /// Unpickles it. This works once.
    pub fn load<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let bytes = std::mem::take(&mut self.bytes);
        if let Some(name) = FileName::in_place_of(&bytes) {
            return flat::load(py, name, || match py.detach(|| name.map())? {
                pages if buffers::has_buffers(&pages) => self.load_pages(py, pages.into()),
                pages => self.load_pickle(py, Bytes::from_owner(pages), Vec::new()),
            });
        }
        if buffers::has_buffers(&bytes) {
            return self.load_pages(py, buffers::copy_to_pages(&bytes)?);
        }
        self.load_pickle(py, bytes, Vec::new())
    }

    fn load_pages<'py>(&mut self, py: Python<'py>, pages: buffers::Pages) -> PyResult<Bound<'py, PyAny>> {
        let (pickle, buffers) = buffers::split(py, pages)?;
        self.load_pickle(py, pickle, buffers)
    }

    fn load_pickle<'py>(
        &mut self,
        py: Python<'py>,
        bytes: Bytes,
        buffers: Views<'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let bytes = crate::briefings::take(py, bytes)?;
        let _uncollected = uncollected_over(py, bytes.len());
        let granted = |id| Some(self.refs.get(&ObjectId(TaskId::from_bytes(id)))?.bind(py).as_any().clone());
        if let Some(value) = hopstep_plain::read(py, &bytes, granted) {
            return Ok(value);
        }
        let (value, scope) = load_in(py, bytes, buffers, Loading::Payload(std::mem::take(&mut self.refs)));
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
    match load_in(py, bytes, Vec::new(), Loading::Functions(link.clone(), Vec::new())) {
        (value, Some(Loading::Functions(_, refs))) => Ok((value?, refs)),
        _ => unreachable!("each load restores the scope that it found"),
    }
}

type Views<'py> = Vec<Bound<'py, PyAny>>;

fn load_in<'py>(
    py: Python<'py>,
    bytes: Bytes,
    buffers: Views<'py>,
    scope: Loading,
) -> (PyResult<Bound<'py, PyAny>>, Option<Loading>) {
    let outer = LOADING.replace(Some(scope));
    let value = unpickle(py, bytes, buffers);
    (value, LOADING.replace(outer))
}

fn unpickle<'py>(py: Python<'py>, bytes: Bytes, buffers: Views<'py>) -> PyResult<Bound<'py, PyAny>> {
    let keywords = (!buffers.is_empty()).then(|| [("buffers", buffers)].into_py_dict(py)).transpose()?;
    if bytes.len() < LONG_BYTES {
        imported!(py, "_pickle", "loads")?.call((PyBytes::new(py, &bytes),), keywords.as_ref())
    } else {
        imported!(py, "_pickle", "load")?.call((Source(bytes),), keywords.as_ref())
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

/// For tests: the pickle of plain data, or else `None`.
#[pyfunction]
pub fn _dump_plain<'py>(value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyBytes>> {
    dump_plain(value).map(|pickled| PyBytes::new(value.py(), &pickled.bytes))
}

/// For tests: `(value,)`, or `None` for a pickle that is left to Python.
#[pyfunction]
pub fn _load_plain<'py>(py: Python<'py>, pickle: &[u8]) -> Option<(Bound<'py, PyAny>,)> {
    hopstep_plain::read(py, pickle, |_| None).map(|value| (value,))
}
