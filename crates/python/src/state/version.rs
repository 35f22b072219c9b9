//! Proves quickly that a dict or a list has not changed.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList};

type Callback = extern "C" fn(c_int, *mut PyObject, *mut PyObject, *mut PyObject) -> c_int;
type AddWatcher = unsafe extern "C" fn(Callback) -> c_int;
type WatchDict = unsafe extern "C" fn(c_int, *mut PyObject) -> c_int;

/// The start of a dict in Python 3.11, which has no watchers.
#[repr(C)]
struct TaggedDict {
    base: PyObject,
    used: ffi::Py_ssize_t,
    version_tag: u64,
}

/// The start of a list, in every CPython.
#[repr(C)]
struct List {
    base: ffi::PyVarObject,
    items: *const usize,
}

/// Whether the list has these very items.
pub fn list_holds(list: &Bound<'_, PyList>, items: &[Py<PyAny>]) -> bool {
    let length = items.len();
    // SAFETY: both are arrays of that many pointers, and Python's lock is held.
    let addresses = |start: *const usize| unsafe { std::slice::from_raw_parts(start, length) };
    // SAFETY: it is a list.
    let start = unsafe { (*list.as_ptr().cast::<List>()).items };
    list.len() == length && (length == 0 || addresses(start) == addresses(items.as_ptr().cast()))
}

/// Counts of changes, by address. Dicts that share one only cause each other needless comparisons.
static CHANGES: [AtomicU64; 1021] = [const { AtomicU64::new(0) }; 1021];
static WATCHER: OnceLock<Option<(c_int, WatchDict)>> = OnceLock::new();

fn changes(dict: *mut PyObject) -> &'static AtomicU64 {
    &CHANGES[dict as usize % CHANGES.len()]
}

extern "C" fn count(_event: c_int, dict: *mut PyObject, _key: *mut PyObject, _value: *mut PyObject) -> c_int {
    changes(dict).fetch_add(1, Relaxed);
    0
}

/// A number that differs after any change to the dict's entries. `None` if Python has no watcher left to give.
pub fn version(dict: &Bound<'_, PyDict>) -> Option<u64> {
    // SAFETY: Python's lock is held, and the layout and the signatures are those of the version that is running.
    unsafe {
        if ffi::Py_Version < 0x030c_0000 {
            return Some((*dict.as_ptr().cast::<TaggedDict>()).version_tag);
        }
        let (id, watch) = (*WATCHER.get_or_init(|| {
            // They are looked up, as 3.11 could not load a library that links to them.
            let find = |name: &std::ffi::CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
            let add = std::mem::transmute::<*mut c_void, Option<AddWatcher>>(find(c"PyDict_AddWatcher"))?;
            let watch = std::mem::transmute::<*mut c_void, Option<WatchDict>>(find(c"PyDict_Watch"))?;
            let id = add(count);
            ffi::PyErr_Clear();
            (id >= 0).then_some((id, watch))
        }))?;
        assert_eq!(watch(id, dict.as_ptr()), 0, "any dict can be watched");
        Some(changes(dict.as_ptr()).load(Relaxed))
    }
}
