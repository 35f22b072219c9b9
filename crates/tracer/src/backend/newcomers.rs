//! Traces each new thread from its first frame, on Python 3.11, whoever started it.
//!
//! 3.11 tells nobody of a thread, and a native library's has a new thread state for each call back. But before
//! its first frame it asks the arena allocator for a stack, and that can be wrapped (journal/823).

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;

use super::{chain, settrace};
use crate::ThreadHandle;
use crate::guard::is_active;

type Allocate = unsafe extern "C" fn(*mut c_void, usize) -> *mut c_void;

/// `PyObjectArenaAllocator`.
#[repr(C)]
struct Allocator {
    context: *mut c_void,
    allocate: Allocate,
    free: usize,
}

// Every CPython exports these, though the stable ABI does not list them.
unsafe extern "C" {
    fn PyObject_GetArenaAllocator(allocator: *mut Allocator);
    fn PyObject_SetArenaAllocator(allocator: *mut Allocator);
}

static INNER: OnceLock<Allocate> = OnceLock::new();
static IS_WANTED: AtomicBool = AtomicBool::new(false);

pub(super) fn trace_them(_py: Python<'_>, is_wanted: bool) {
    IS_WANTED.store(is_wanted, Relaxed);
    if is_wanted && INNER.get().is_none() {
        let mut allocator = MaybeUninit::uninit();
        // SAFETY: the first call fills it in. Python's lock is held, so no thread is using the allocator.
        unsafe {
            PyObject_GetArenaAllocator(allocator.as_mut_ptr());
            let allocator = allocator.assume_init();
            INNER.get_or_init(|| allocator.allocate);
            PyObject_SetArenaAllocator(&mut Allocator { allocate, ..allocator });
        }
    }
}

/// # Safety
/// Only CPython may call it, as its arena allocator.
unsafe extern "C" fn allocate(context: *mut c_void, size: usize) -> *mut c_void {
    // SAFETY: CPython holds its lock.
    let py = unsafe { Python::assume_attached() };
    if IS_WANTED.load(Relaxed) && is_active() && chain::is_new_thread(py) {
        // Neither calls into Python, as `sync` has been through both.
        chain::set(py, ThreadHandle::current(py), true);
        settrace::note(ThreadHandle::current(py));
    }
    // SAFETY: the context is the inner allocator's own.
    unsafe { INNER.wait()(context, size) }
}
