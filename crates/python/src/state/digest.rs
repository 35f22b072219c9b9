//! A digest of all that an object holds, for one that is too large to copy or whose insides are a library's.
//!
//! It runs no Python code. State that native code keeps to itself, such as a generator of random numbers, is unseen.

use std::ffi::{c_int, c_void};
use std::hash::Hasher;
use std::mem::MaybeUninit;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PyType};
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};

use super::budget::Budget;
use super::code::is_function;
use super::part::is_constant;
use crate::imported;

/// A larger buffer is taken for a mapped file, which reading would load.
const MAX_BUFFER_BYTES: usize = 256 << 20;

/// The live ones, by their object's address.
static DIGESTS: LazyLock<Mutex<FxHashMap<usize, Weak<Digest>>>> = LazyLock::new(Mutex::default);

/// An object's latest digest. All that watch the object share it, and so share its budget.
pub struct Digest {
    object: Py<PyAny>,
    latest: Mutex<Arc<Reading>>,
    budget: Budget,
}

pub struct Reading {
    pub value: u64,
    /// The functions and classes at which it stopped.
    pub code: Vec<Py<PyAny>>,
    length: usize,
}

impl Digest {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<(Arc<Self>, Arc<Reading>)> {
        let address = object.as_ptr() as usize;
        let known = DIGESTS.lock().get(&address).and_then(Weak::upgrade);
        if let Some(known) = known {
            let reading = known.read(object.py());
            return Ok((known, reading));
        }
        let reading = Arc::new(Reading::of(object)?);
        let (object, latest) = (object.clone().unbind(), Mutex::new(reading.clone()));
        let digest = Arc::new(Self { object, latest, budget: Budget::default() });
        DIGESTS.lock().insert(address, Arc::downgrade(&digest));
        Ok((digest, reading))
    }

    pub fn read(&self, py: Python<'_>) -> Arc<Reading> {
        let (object, earlier) = (self.object.bind(py), self.latest.lock().clone());
        let renew = || {
            let Ok(reading) = Reading::of(object) else { return false };
            let has_changed = reading.value != earlier.value;
            let replaced = std::mem::replace(&mut *self.latest.lock(), Arc::new(reading));
            drop(replaced);
            has_changed
        };
        _ = if length(object) == earlier.length { self.budget.spend(py, renew) } else { renew() };
        self.latest.lock().clone()
    }
}

impl Drop for Digest {
    fn drop(&mut self) {
        DIGESTS.lock().remove(&(self.object.as_ptr() as usize));
    }
}

impl Reading {
    fn of(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (value, code) = digest(object)?;
        Ok(Self { value, code: code.into_iter().map(Bound::unbind).collect(), length: length(object) })
    }
}

fn length(object: &Bound<'_, PyAny>) -> usize {
    let of_list = || object.cast::<PyList>().map_or(0, |list| list.len());
    object.cast::<PyDict>().map_or_else(|_| of_list(), |dict| dict.len())
}

fn digest<'py>(root: &Bound<'py, PyAny>) -> PyResult<(u64, Vec<Bound<'py, PyAny>>)> {
    let logger = imported!(root.py(), "logging", "Logger")?.cast::<PyType>()?;
    let (mut hasher, mut seen, mut code) = (FxHasher::default(), FxHashSet::default(), Vec::new());
    let mut stack = vec![root.clone()];
    while let Some(object) = stack.pop() {
        hasher.write_usize(object.as_ptr() as usize);
        if is_constant(&object) {
            // An address alone may have been used again.
            hasher.write_isize(object.hash()?);
            continue;
        }
        // SAFETY: both are live objects.
        let (holders, is_logger) = unsafe {
            (ffi::Py_REFCNT(object.as_ptr()), ffi::PyObject_TypeCheck(object.as_ptr(), logger.as_type_ptr()))
        };
        // Held only by the stack and one other, it cannot be met twice.
        if holders > 2 && !seen.insert(object.as_ptr())
            || is_logger != 0
            || object.is_instance_of::<PyModule>()
        {
            continue;
        }
        if object.is_instance_of::<PyType>() || is_function(&object) {
            code.push(object);
        } else if let Ok(dict) = object.cast::<PyDict>() {
            stack.extend(dict.iter().flat_map(<[_; 2]>::from));
        } else {
            hasher.write_u64(digest_buffer(&object));
            push_referents(&object, &mut stack);
        }
    }
    Ok((hasher.finish(), code))
}

fn digest_buffer(object: &Bound<'_, PyAny>) -> u64 {
    let mut view = MaybeUninit::<ffi::Py_buffer>::uninit();
    let flags = ffi::PyBUF_ANY_CONTIGUOUS | ffi::PyBUF_WRITABLE;
    // SAFETY: a contiguous buffer is `len` bytes, which stay in place until it is released.
    unsafe {
        if ffi::PyObject_CheckBuffer(object.as_ptr()) == 0 {
            return 0;
        }
        if ffi::PyObject_GetBuffer(object.as_ptr(), view.as_mut_ptr(), flags) != 0 {
            ffi::PyErr_Clear();
            return 0;
        }
        let (start, length) = (view.assume_init_ref().buf.cast(), view.assume_init_ref().len as usize);
        let is_read = (1..=MAX_BUFFER_BYTES).contains(&length);
        let bytes = if is_read { std::slice::from_raw_parts(start, length) } else { &[] };
        let digest = xxhash_rust::xxh3::xxh3_64(bytes);
        ffi::PyBuffer_Release(view.as_mut_ptr());
        digest
    }
}

/// `gc.get_referents`, without its list and its audit event.
fn push_referents<'py>(object: &Bound<'py, PyAny>, stack: &mut Vec<Bound<'py, PyAny>>) {
    unsafe extern "C" fn visit(referent: *mut ffi::PyObject, stack: *mut c_void) -> c_int {
        // SAFETY: `stack` is the caller's, and the collector's protocol gives a live object under Python's lock.
        unsafe {
            let referent = Bound::from_borrowed_ptr(Python::assume_attached(), referent);
            (*stack.cast::<Vec<Bound<'_, PyAny>>>()).push(referent);
        }
        0
    }
    // SAFETY: the object is no class, so its type's flag says that it can be traversed.
    unsafe {
        let class = ffi::Py_TYPE(object.as_ptr());
        let slot = ffi::PyType_GetSlot(class, ffi::Py_tp_traverse);
        if ffi::PyType_GetFlags(class) & ffi::Py_TPFLAGS_HAVE_GC != 0 && !slot.is_null() {
            let traverse = std::mem::transmute::<*mut c_void, ffi::traverseproc>(slot);
            traverse(object.as_ptr(), visit, std::ptr::from_mut(stack).cast());
        }
    }
}
