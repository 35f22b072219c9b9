//! Sees a client clear a container or pop a key, which leaves no trace if there was nothing to remove.
//!
//! Its tasks' copies may be full. See journal/502-clearing-an-empty-container.md.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};

use parking_lot::Mutex;
use pyo3::ffi::{self, PyMethodDefPointer as Pointer, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType};
use rustc_hash::FxHashSet;

use super::churn::{self, Cause};
use crate::{bundle, imported};

const FAST_WITH_NAMES: c_int = ffi::METH_FASTCALL | ffi::METH_KEYWORDS;

/// Each is a module, a class, a method, how that is called, and what takes its place.
const METHODS: [(&str, &str, &str, c_int, Pointer); 9] = [
    ("builtins", "dict", "clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<0> }),
    ("builtins", "list", "clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<1> }),
    ("builtins", "set", "clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<2> }),
    ("collections", "deque", "clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<3> }),
    ("collections", "OrderedDict", "clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<4> }),
    ("functools", "_lru_cache_wrapper", "cache_clear", ffi::METH_NOARGS, Pointer { PyCFunction: clear::<5> }),
    ("builtins", "set", "discard", ffi::METH_O, Pointer { PyCFunction: discard::<6> }),
    ("builtins", "dict", "pop", ffi::METH_FASTCALL, Pointer { PyCFunctionFast: pop::<7> }),
    (
        "collections",
        "OrderedDict",
        "pop",
        FAST_WITH_NAMES,
        Pointer { PyCFunctionFastWithKeywords: pop_by_name::<8> },
    ),
];

static ORIGINALS: [OnceLock<Original>; METHODS.len()] = [const { OnceLock::new() }; METHODS.len()];
/// That of the latest states. No Python runs under this lock.
static WATCHED: LazyLock<Mutex<Watched>> = LazyLock::new(Mutex::default);
static LOADED: LazyLock<Mutex<FxHashSet<usize>>> = LazyLock::new(Mutex::default);
/// The address of one that has been cleared since the last launch, or 0.
static CLEARED: AtomicUsize = AtomicUsize::new(0);

struct Original(Pointer);

// SAFETY: it points to a function.
unsafe impl Send for Original {}
// SAFETY: the same.
unsafe impl Sync for Original {}

/// By address.
#[derive(Default)]
pub struct Watched {
    pub objects: FxHashSet<usize>,
    /// The containers inside those that are a library's.
    pub inner: FxHashSet<usize>,
    /// The code that tasks run. What that clears, they clear for themselves.
    pub code: FxHashSet<usize>,
    /// The attributes of the decorators' wrappers round that code, each with its wrapper's code. Tasks run that too.
    pub of_wrappers: FxHashSet<(usize, usize)>,
}

thread_local! {
    /// Another thread may be a writer's, which clears its empty buffer at each tick.
    static HAS_LAUNCHED: Cell<bool> = const { Cell::new(false) };
}

/// The start of a native method's descriptor, in every CPython.
#[repr(C)]
struct Descriptor {
    base: PyObject,
    class_and_names: [*mut PyObject; 3],
    method: *const ffi::PyMethodDef,
}

unsafe extern "C" fn clear<const INDEX: usize>(object: *mut PyObject, none: *mut PyObject) -> *mut PyObject {
    if HAS_LAUNCHED.get() {
        note_removal(object);
        note_clear(object.addr());
    }
    // SAFETY: these are the arguments that Python had for it.
    unsafe { (ORIGINALS[INDEX].wait().0.PyCFunction)(object, none) }
}

unsafe extern "C" fn discard<const INDEX: usize>(
    object: *mut PyObject,
    item: *mut PyObject,
) -> *mut PyObject {
    note_removal(object);
    // SAFETY: as in `clear`.
    unsafe { (ORIGINALS[INDEX].wait().0.PyCFunction)(object, item) }
}

unsafe extern "C" fn pop<const INDEX: usize>(
    object: *mut PyObject,
    given: *mut *mut PyObject,
    count: ffi::Py_ssize_t,
) -> *mut PyObject {
    note_removal(object);
    // SAFETY: as in `clear`.
    unsafe { (ORIGINALS[INDEX].wait().0.PyCFunctionFast)(object, given, count) }
}

unsafe extern "C" fn pop_by_name<const INDEX: usize>(
    object: *mut PyObject,
    given: *const *mut PyObject,
    count: ffi::Py_ssize_t,
    names: *mut PyObject,
) -> *mut PyObject {
    note_removal(object);
    // SAFETY: as in `clear`.
    unsafe { (ORIGINALS[INDEX].wait().0.PyCFunctionFastWithKeywords)(object, given, count, names) }
}

fn note_removal(container: *mut PyObject) {
    if LOADED.lock().contains(&container.addr()) {
        CLEARED.store(container.addr(), Relaxed);
    }
}

fn note_clear(address: usize) {
    let watched = WATCHED.lock();
    let (is_reached, is_inner) = (watched.objects.contains(&address), watched.inner.contains(&address));
    drop(watched);
    // SAFETY: a method is called with Python's lock held.
    let py = unsafe { Python::assume_attached() };
    if is_reached || is_inner {
        let (caller, asked_for, between) = programs_call(py).unwrap_or_default();
        let watched = WATCHED.lock();
        let is_by_tasks_too = watched.code.contains(&caller)
            || between.into_iter().any(|code| watched.of_wrappers.contains(&(address, code)));
        // A library also clears its own containers as it works.
        if (is_reached || asked_for.contains("clear")) && !is_by_tasks_too {
            CLEARED.store(address, Relaxed);
        }
    }
}

/// The address of the program's innermost code, the name of any library's function that this has called, and the
/// addresses of all the libraries' code from there on.
fn programs_call(py: Python<'_>) -> PyResult<(usize, String, Vec<usize>)> {
    let mut between = Vec::new();
    let (mut frame, mut called) = (imported!(py, "sys", "_getframe")?.call0()?, String::new());
    loop {
        let (code, outer) = (frame.getattr("f_code")?, frame.getattr("f_back")?);
        let home: String = frame.getattr("f_globals")?.get_item("__name__")?.extract()?;
        if !bundle::is_library(&home) || outer.is_none() {
            return Ok((code.as_ptr().addr(), called, between));
        }
        between.push(code.as_ptr().addr());
        (frame, called) = (outer, code.getattr("co_name")?.extract()?);
    }
}

/// For a container in which workers keep what they have loaded.
pub fn watch_loaded(container: &Bound<'_, PyAny>) -> PyResult<()> {
    LOADED.lock().insert(container.as_ptr().addr());
    wrap_methods(container.py())
}

/// The same for a mapping of a library's, whose `pop` touches no container if it lacks the key.
pub fn watch_pops(mapping: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, class) = (mapping.py(), mapping.get_type());
    let is_mapping = class
        .mro()
        .iter()
        .any(|it| imported!(py, "_collections_abc", "MutableMapping").is_ok_and(|base| it.is(base)));
    if !is_mapping || super::shape::is_own(&class) {
        return Ok(());
    }
    LOADED.lock().insert(mapping.as_ptr().addr());
    let plain = class.getattr("pop")?;
    if !super::is_function(&plain) {
        return Ok(());
    }
    class.setattr("pop", Pop { class: class.clone().unbind(), plain: plain.unbind() })
}

/// Stands in for that method.
#[pyclass(frozen, module = "hopstep._core")]
struct Pop {
    class: Py<PyType>,
    plain: Py<PyAny>,
}

#[pymethods]
impl Pop {
    fn __get__<'py>(
        this: &Bound<'py, Self>,
        object: Option<&Bound<'py, PyAny>>,
        _class: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        match object {
            Some(object) => imported!(this.py(), "types", "MethodType")?.call1((this, object)),
            None => Ok(this.clone().into_any()),
        }
    }

    #[pyo3(signature = (*args, **named))]
    fn __call__(&self, args: &Bound<'_, PyTuple>, named: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        let mapping = args.get_item(0).map_or(0, |it| it.as_ptr().addr());
        let is_loaded = LOADED.lock().contains(&mapping);
        // The library also pops, to evict.
        let is_clients = |(caller, through, _): (usize, String, _)| {
            through.is_empty() && !WATCHED.lock().code.contains(&caller)
        };
        if is_loaded && programs_call(args.py()).is_ok_and(is_clients) {
            CLEARED.store(mapping, Relaxed);
        }
        self.plain.call(args.py(), args, named)
    }

    fn __getattr__(&self, py: Python<'_>, name: &str) -> PyResult<Py<PyAny>> {
        self.plain.getattr(py, name)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        (imported!(py, "builtins", "getattr")?, (&self.class, "pop")).into_pyobject(py)
    }
}

pub fn forget_loaded() {
    LOADED.lock().clear();
}

/// At each launch: whether one has been cleared since the last.
pub fn take(py: Python<'_>) -> bool {
    HAS_LAUNCHED.set(true);
    let address = CLEARED.swap(0, Relaxed);
    if address != 0 {
        churn::blame(|| Some(Cause::in_object(py, address, None)));
    }
    address != 0
}

/// Beside those of the other states, unless it `is_alone`.
pub fn watch(py: Python<'_>, watched: Watched, is_alone: bool) -> PyResult<()> {
    if !watched.objects.is_empty() {
        wrap_methods(py)?;
    }
    let mut all = WATCHED.lock();
    if is_alone {
        *all = Watched::default();
    }
    all.objects.extend(watched.objects);
    all.inner.extend(watched.inner);
    all.code.extend(watched.code);
    all.of_wrappers.extend(watched.of_wrappers);
    Ok(())
}

/// Each descriptor stays the same object, so nothing in Python can tell.
fn wrap_methods(py: Python<'_>) -> PyResult<()> {
    for ((module, class, name, flags, wrapper), original) in
        METHODS.into_iter().zip(&ORIGINALS).filter(|(_, it)| it.get().is_none())
    {
        let descriptor = py.import(module)?.getattr(class)?.getattr(name)?;
        // SAFETY: its type and its flags are checked, Python's lock is held, and the new definition is never freed.
        unsafe {
            if original.get().is_some() || descriptor.get_type_ptr() != &raw mut ffi::PyMethodDescr_Type {
                continue;
            }
            let slot = &raw mut (*descriptor.as_ptr().cast::<Descriptor>()).method;
            let mut method = **slot;
            if method.ml_flags == flags {
                original.get_or_init(|| Original(method.ml_meth));
                method.ml_meth = wrapper;
                *slot = Box::leak(Box::new(method));
            }
        }
    }
    Ok(())
}
