//! Shares a thread's one trace function with the task's own, on Python 3.11. Ours is installed, and calls theirs.
//!
//! The object that goes with it stays the task's, so `sys.gettrace` gives what it would.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::settrace;
use crate::guard::is_active;
use crate::{ThreadHandle, alarm};

pub(super) type TraceFunction =
    unsafe extern "C" fn(*mut ffi::PyObject, *mut ffi::PyObject, c_int, *mut ffi::PyObject) -> c_int;
type AuditHook = unsafe extern "C" fn(*const c_char, *mut ffi::PyObject, *mut c_void) -> c_int;

unsafe extern "C" {
    /// Every CPython exports it, though the stable ABI does not list it.
    fn PySys_AddAuditHook(hook: AuditHook, data: *mut c_void) -> c_int;
}

/// How 3.11's `PyThreadState` begins.
#[repr(C)]
struct ThreadState {
    links: [usize; 3],
    counts: [c_int; 5],
    /// How many trace functions it is in.
    tracing: c_int,
    tracing_what: c_int,
    c_frame: *mut CFrame,
    profile_function: usize,
    trace_function: Option<TraceFunction>,
    objects: [usize; 7],
    gilstate_counter: c_int,
}

/// How its `_PyCFrame` begins.
#[repr(C)]
struct CFrame {
    use_tracing: u8,
    current_frame: usize,
}

static THEIRS: Mutex<FxHashMap<ThreadHandle, TraceFunction>> =
    Mutex::new(FxHashMap::with_hasher(FxBuildHasher));
static ANY_THEIRS: AtomicBool = AtomicBool::new(false);
/// Ours has been replaced, and is about to be put back.
static IS_CHANGING: AtomicBool = AtomicBool::new(false);

/// The calling thread's own trace function.
#[inline]
pub(super) fn theirs(py: Python<'_>) -> Option<TraceFunction> {
    ANY_THEIRS.load(Relaxed).then(|| THEIRS.lock().get(&ThreadHandle::current(py)).copied()).flatten()
}

/// Puts ours in front of the thread's own, or takes it away.
pub(super) fn set(py: Python<'_>, thread: ThreadHandle, is_wanted: bool) {
    static AUDIT: Once = Once::new();
    // SAFETY: Python's lock is held, and the hook lives for good.
    AUDIT.call_once(|| _ = unsafe { PySys_AddAuditHook(audit, null_mut()) });
    put(py, thread, is_wanted);
}

/// The same, but ours is not put back if the task replaces it. That takes an audit hook, which can never be removed.
pub(super) fn put(py: Python<'_>, thread: ThreadHandle, is_wanted: bool) {
    let Some(state) = thread.state(py) else { return };
    // `_PyEval_SetTrace` would run audit hooks first, and the thread could end meanwhile.
    // SAFETY: the thread state is alive, this is 3.11, and this thread holds Python's lock.
    let state = unsafe { &mut *state.cast::<ThreadState>() };
    let (present, ours) = (state.trace_function, settrace::TRACE);
    if present.is_some_and(|it| std::ptr::fn_addr_eq(it, ours)) == is_wanted {
        return;
    }
    let earlier = THEIRS.lock().remove(&thread);
    if is_wanted && let Some(present) = present {
        THEIRS.lock().insert(thread, present);
        ANY_THEIRS.store(true, Relaxed);
    }
    state.trace_function = if is_wanted { Some(ours) } else { earlier };
    let has_events = state.tracing == 0 && (state.trace_function.is_some() || state.profile_function != 0);
    // SAFETY: a live thread state always has a C frame.
    unsafe { (*state.c_frame).use_tracing = if has_events { u8::MAX } else { 0 } };
}

/// Whether the calling thread has neither a frame nor a trace function.
pub(super) fn is_new_thread(_py: Python<'_>) -> bool {
    // SAFETY: the token shows that this thread has a thread state, and this is 3.11.
    unsafe {
        let state = ffi::PyThreadState_Get().cast::<ThreadState>();
        (*(*state).c_frame).current_frame == 0 && (*state).trace_function.is_none()
    }
}

/// A native thread runs finalisers as its state is deleted. If `work` attached then, it would delete that again.
pub(super) fn keeping_thread<T>(_py: Python<'_>, work: impl FnOnce() -> T) -> T {
    // SAFETY: the token shows that this thread has a thread state, and this is 3.11.
    let count =
        |change| unsafe { (*ffi::PyThreadState_Get().cast::<ThreadState>()).gilstate_counter += change };
    count(1);
    let result = work();
    count(-1);
    result
}

/// The address of the calling thread's innermost interpreter frame, or 0.
pub(super) fn innermost(_py: Python<'_>) -> usize {
    // SAFETY: the token shows that this thread has a thread state, and this is 3.11.
    unsafe { (*(*ffi::PyThreadState_Get().cast::<ThreadState>()).c_frame).current_frame }
}

/// Makes `frame` the calling thread's innermost again, for the time of `work`.
///
/// # Safety
/// It is a whole interpreter frame that the thread's innermost one has just called.
pub(super) unsafe fn back_in<T>(_py: Python<'_>, frame: usize, work: impl FnOnce() -> T) -> T {
    // SAFETY: the token shows that this thread has a thread state, and this is 3.11.
    let enter = |frame| unsafe {
        std::mem::replace(
            &mut (*(*ffi::PyThreadState_Get().cast::<ThreadState>()).c_frame).current_frame,
            frame,
        )
    };
    let caller = enter(frame);
    let result = work();
    enter(caller);
    result
}

/// It hears of a new trace function just before that is set. Only the main thread runs pending calls.
unsafe extern "C" fn audit(event: *const c_char, _: *mut ffi::PyObject, _: *mut c_void) -> c_int {
    extern "C" fn pending(_: *mut c_void) -> c_int {
        alarm::attached(put_back);
        0
    }
    // SAFETY: CPython passes a C string, and the other calls take no pointers but to a function.
    unsafe {
        if is_active()
            && CStr::from_ptr(event) == c"sys.settrace"
            && !IS_CHANGING.swap(true, Relaxed)
            && (libc::gettid() != libc::getpid() || ffi::Py_AddPendingCall(Some(pending), null_mut()) < 0)
        {
            alarm::after(Duration::ZERO, || alarm::attached(put_back));
        }
    }
    0
}

fn put_back(py: Python<'_>) -> PyResult<()> {
    IS_CHANGING.store(false, Relaxed);
    settrace::traced().into_iter().for_each(|thread| set(py, thread, true));
    Ok(())
}
