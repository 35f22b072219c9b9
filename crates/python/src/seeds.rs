//! In a client: which seeds of 128 bits came from the system. A digest looks the same, and must be kept.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyCFunction;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::imported;

const WORDS: usize = 1 << 17;

static URANDOM: OnceLock<ffi::PyCFunction> = OnceLock::new();
/// A Bloom filter, as a program may draw any number. When it is full, every seed passes for the system's.
static DRAWN: [AtomicU64; WORDS] = [const { AtomicU64::new(0) }; WORDS];

/// It goes by the low bits, which `uuid4` leaves as they are.
fn bits(seed: u128) -> impl Iterator<Item = (&'static AtomicU64, u64)> {
    let hashes = (0..4).map(move |it| xxh3_64_with_seed(&seed.to_le_bytes()[..6], it));
    hashes.map(|it| (&DRAWN[(it >> 6) as usize % WORDS], 1 << (it % 64)))
}

fn note(seed: u128) {
    bits(seed).for_each(|(word, bit)| _ = word.fetch_or(bit, Relaxed));
}

#[pyfunction]
pub fn is_systems_seed(seed: u128) -> bool {
    crate::worker::Worker::get().is_some() || bits(seed).all(|(word, bit)| word.load(Relaxed) & bit != 0)
}

/// The start of a native function, in every CPython.
#[repr(C)]
struct Function {
    base: ffi::PyObject,
    method: *const ffi::PyMethodDef,
}

unsafe extern "C" fn urandom(module: *mut ffi::PyObject, size: *mut ffi::PyObject) -> *mut ffi::PyObject {
    // SAFETY: these are the arguments that Python had for it, and it gives bytes or null.
    unsafe {
        let drawn = URANDOM.wait()(module, size);
        if !drawn.is_null() && ffi::PyBytes_Size(drawn) == 16 {
            let bytes = ffi::PyBytes_AsString(drawn).cast::<[u8; 16]>().read();
            note(u128::from_be_bytes(bytes));
            note(u128::from_le_bytes(bytes));
        }
        drawn
    }
}

/// As `hopstep` is imported. `os.urandom` stays the same object, so all that hold it are seen.
#[pyfunction]
pub fn watch_system_seeds(py: Python<'_>) -> PyResult<()> {
    if let Ok(function) = imported!(py, "posix", "urandom")?.cast_exact::<PyCFunction>() {
        // SAFETY: its type and its flags are checked, Python's lock is held, and the new definition is never freed.
        unsafe {
            let slot = &raw mut (*function.as_ptr().cast::<Function>()).method;
            let mut method = **slot;
            if method.ml_flags == ffi::METH_O && URANDOM.set(method.ml_meth.PyCFunction).is_ok() {
                method.ml_meth.PyCFunction = urandom;
                *slot = Box::leak(Box::new(method));
            }
        }
    }
    // Nothing tells where numpy's earlier seeds came from.
    let numpy = imported!(py, "sys", "modules")?.get_item("numpy.random");
    let Ok(kind) = numpy.and_then(|it| it.getattr("SeedSequence")) else { return Ok(()) };
    let objects = imported!(py, "gc", "get_objects")?.call0()?.try_iter()?.flatten();
    objects
        .filter(|it| it.get_type().is(&kind))
        .filter_map(|it| it.getattr("entropy").ok()?.extract().ok())
        .for_each(note);
    Ok(())
}
