//! Sees a client clear a container, which leaves no trace if that was empty, or is filled as before.
//!
//! Its tasks' copies may be full. See journal/502-clearing-an-empty-container.md.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};

use parking_lot::Mutex;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

/// Each is a module, a class and a method that takes no arguments.
const METHODS: [(&str, &str, &str, ffi::PyCFunction); 6] = [
    ("builtins", "dict", "clear", clear::<0>),
    ("builtins", "list", "clear", clear::<1>),
    ("builtins", "set", "clear", clear::<2>),
    ("collections", "deque", "clear", clear::<3>),
    ("collections", "OrderedDict", "clear", clear::<4>),
    ("functools", "_lru_cache_wrapper", "cache_clear", clear::<5>),
];

static ORIGINALS: [OnceLock<ffi::PyCFunction>; METHODS.len()] = [const { OnceLock::new() }; METHODS.len()];
/// That of the latest states. No Python runs under this lock.
static WATCHED: LazyLock<Mutex<Watched>> = LazyLock::new(Mutex::default);
static IS_CLEARED: AtomicBool = AtomicBool::new(false);

/// By address.
#[derive(Default)]
pub struct Watched {
    pub objects: FxHashSet<usize>,
    /// The code that tasks run. What that clears, they clear for themselves.
    pub code: FxHashSet<usize>,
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
    if HAS_LAUNCHED.get() && WATCHED.lock().objects.contains(&object.addr()) {
        let caller = running_code();
        IS_CLEARED.fetch_or(!WATCHED.lock().code.contains(&caller), Relaxed);
    }
    // SAFETY: these are the arguments that Python had for it.
    unsafe { ORIGINALS[INDEX].wait()(object, none) }
}

fn running_code() -> usize {
    // SAFETY: Python's lock is held. The frame is borrowed, and keeps its code alive.
    unsafe {
        let frame = ffi::PyEval_GetFrame();
        if frame.is_null() {
            return 0;
        }
        let code = ffi::PyFrame_GetCode(frame);
        ffi::Py_DECREF(code.cast());
        code.addr()
    }
}

/// At each launch: whether one has been cleared since the last.
pub fn take() -> bool {
    HAS_LAUNCHED.set(true);
    IS_CLEARED.swap(false, Relaxed)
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
    all.code.extend(watched.code);
    Ok(())
}

/// Each descriptor stays the same object, so nothing in Python can tell.
fn wrap_methods(py: Python<'_>) -> PyResult<()> {
    for ((module, class, name, wrapper), original) in METHODS.into_iter().zip(&ORIGINALS) {
        let descriptor = py.import(module)?.getattr(class)?.getattr(name)?;
        // SAFETY: its type and its flags are checked, Python's lock is held, and the new definition is never freed.
        unsafe {
            if original.get().is_some() || descriptor.get_type_ptr() != &raw mut ffi::PyMethodDescr_Type {
                continue;
            }
            let slot = &raw mut (*descriptor.as_ptr().cast::<Descriptor>()).method;
            let mut method = **slot;
            if method.ml_flags == ffi::METH_NOARGS {
                original.get_or_init(|| method.ml_meth.PyCFunction);
                method.ml_meth.PyCFunction = wrapper;
                *slot = Box::leak(Box::new(method));
            }
        }
    }
    Ok(())
}
