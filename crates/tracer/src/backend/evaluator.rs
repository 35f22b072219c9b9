//! Events for catches on Python 3.11, from a frame evaluator (PEP 523) that is installed while a watched task runs.
//!
//! A trace function slows every instruction of its thread. So it is on only in a frame that has a catch's line, and
//! off in what that calls. A result needs none, as its frame is still whole when it comes back here (journal/945).

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use pyo3::ffi;
use pyo3::prelude::*;

use super::{arguments, chain, resize, settrace};
use crate::ThreadHandle;
use crate::fast_locals::InterpreterFrame;
use crate::frames::{Code, Live, address};
use crate::guard::{contained, is_active};
use crate::pace::{WINDOW, cpu_time};
use crate::strays::runs_one_task;
use crate::watches::{self, Interest};

type Evaluator =
    unsafe extern "C" fn(*mut ffi::PyThreadState, *mut InterpreterFrame, c_int) -> *mut ffi::PyObject;

// Every CPython exports these, though the stable ABI does not list them.
unsafe extern "C" {
    fn _PyInterpreterState_GetEvalFrameFunc(interpreter: *mut ffi::PyInterpreterState) -> Evaluator;
    fn _PyInterpreterState_SetEvalFrameFunc(interpreter: *mut ffi::PyInterpreterState, evaluator: Evaluator);
    fn _PyEval_EvalFrameDefault(
        thread: *mut ffi::PyThreadState,
        frame: *mut InterpreterFrame,
        throws: c_int,
    ) -> *mut ffi::PyObject;
}

/// Statics, so that each has one address.
static OURS: Evaluator = evaluate;
static PYTHONS: Evaluator = _PyEval_EvalFrameDefault;

/// Under an evaluator each Python call takes C stack, which deep recursion would run out of.
const MAX_DEPTH: u32 = 100;
const TOO_DEEP: &str = "a thread beside them is over 100 calls deep, on Python 3.11";
/// A call is too brief to time. So this many at once are charged a generous guess, in seconds of CPU for each.
const CALLS_CHARGED: u32 = 4096;
const CALL_COST: f64 = 200e-9;
/// Even a loop of empty calls has some time of its own.
const MOST_LOST: f64 = 0.8;
const OWNED_BY_THREAD: u8 = 0;
const OWNED_BY_GENERATOR: u8 = 1;

/// How many frames are running with the evaluator taken away.
static ASIDE: AtomicUsize = AtomicUsize::new(0);
/// How often the evaluator has been installed or taken away.
static CHANGES: AtomicUsize = AtomicUsize::new(0);

struct Thread {
    /// The frame whose calls all come to the evaluator, for as long as `CHANGES` stays at this.
    followed: Cell<Option<(usize, usize)>>,
    depth: Cell<u32>,
    /// It has the trace function for a catch.
    has_lines: Cell<bool>,
    /// It is in the tracer's own work.
    is_busy: Cell<bool>,
    calls: Cell<u32>,
    /// When the first of those was, and the thread's CPU time then.
    calls_began: Cell<Option<(Instant, f64)>>,
}

thread_local! {
    static THREAD: Thread = const {
        Thread {
            followed: Cell::new(None),
            depth: Cell::new(0),
            has_lines: Cell::new(false),
            is_busy: Cell::new(false),
            calls: Cell::new(0),
            calls_began: Cell::new(None),
        }
    };
}

/// Another tool's evaluator, such as a compiler's, is left in place.
pub(super) fn sync(_py: Python<'_>) {
    let (from, to) =
        if watches::is_on() && ASIDE.load(Relaxed) == 0 { (PYTHONS, OURS) } else { (OURS, PYTHONS) };
    // SAFETY: Python's lock is held.
    unsafe {
        let interpreter = ffi::PyInterpreterState_Get();
        if std::ptr::fn_addr_eq(_PyInterpreterState_GetEvalFrameFunc(interpreter), from) {
            _PyInterpreterState_SetEvalFrameFunc(interpreter, to);
            CHANGES.fetch_add(1, Relaxed);
        }
    }
}

/// For a task that has just come to be watched.
pub(super) fn report_if_displaced(py: Python<'_>) {
    // SAFETY: Python's lock is held.
    let theirs = unsafe { _PyInterpreterState_GetEvalFrameFunc(ffi::PyInterpreterState_Get()) };
    if ![OURS, PYTHONS].into_iter().any(|it| std::ptr::fn_addr_eq(it, theirs)) {
        watches::report_blindness(py, false, "another tool evaluates their frames, on Python 3.11");
    } else if ASIDE.load(Relaxed) > 0 {
        watches::report_blindness(py, false, TOO_DEEP);
    }
}

impl Thread {
    /// Gives what it was before.
    fn set_lines(&self, py: Python<'_>, is_wanted: bool) -> bool {
        let before = self.has_lines.replace(is_wanted);
        if before != is_wanted {
            let me = ThreadHandle::current(py);
            resize::exempt(py);
            chain::put(py, me, is_wanted || is_active() && settrace::traced().contains(&me));
        }
        before
    }

    fn count_call(&self, py: Python<'_>) {
        if !self.calls.replace(self.calls.get().wrapping_add(1)).is_multiple_of(CALLS_CHARGED) {
            return;
        }
        let (now, cpu) = (Instant::now(), cpu_time());
        if let Some((then, cpu_then)) = self.calls_began.replace(Some((now, cpu))) {
            let share = (f64::from(CALLS_CHARGED) * CALL_COST / (cpu - cpu_then)).min(MOST_LOST);
            // Any longer, and the thread was asleep, not waiting for a core.
            let lost = (now - then).min(WINDOW).mul_f64(share);
            chain::keeping_thread(py, || Python::try_attach(|py| watches::charge(py, lost)));
        }
    }

    /// `None` if the task was interrupted meanwhile. Its exception is then set.
    fn work<T: Default>(&self, py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> Option<T> {
        let was_busy = self.is_busy.replace(true);
        // PyO3 only frees objects at once on a thread that it knows to be attached.
        let attached =
            || Python::try_attach(|py| contained(py, work).map_err(|error| error.restore(py)).ok());
        let outcome = chain::keeping_thread(py, attached);
        self.is_busy.set(was_busy);
        outcome.unwrap_or_else(|| Some(T::default()))
    }
}

/// For the trace function, at each line. Whether the thread has paused, or `None` if an exception is set.
#[inline]
pub(super) fn on_line(frame: &Live<'_>) -> Option<bool> {
    THREAD.with(|thread| {
        if !thread.has_lines.get() || thread.is_busy.get() {
            return Some(false);
        }
        let (py, line) = (frame.0.py(), frame.line());
        if !watches::is_on() || !watches::has_lines() {
            thread.set_lines(py, false);
            return Some(false);
        }
        let code = address(&frame.code().0);
        if watches::interest(code).is_none() {
            thread.work(py, || watches::bind(&frame.code(), &frame.globals()?))?;
        }
        match watches::has_site(code, |sites| sites.has_line(line)) {
            true => thread.work(py, || watches::on_line(frame, line, false)),
            false => thread.work(py, || {
                watches::count_line(py);
                Ok(false)
            }),
        }
    })
}

/// # Safety
/// Only CPython 3.11 may call it, as its frame evaluator.
unsafe extern "C" fn evaluate(
    state: *mut ffi::PyThreadState,
    frame: *mut InterpreterFrame,
    mut throws: c_int,
) -> *mut ffi::PyObject {
    // SAFETY: CPython holds its lock, and passes a live frame.
    let (py, [_, globals, _, _, code, ..], [_, owner, ..]) =
        unsafe { (Python::assume_attached(), (*frame).pointers, (*frame).flags) };
    // SAFETY: it gets what CPython would have given it, or else an exception that is set, to throw into a generator.
    let run = |throws| unsafe { _PyEval_EvalFrameDefault(state, frame, throws) };
    // SAFETY: it is only given the frame's own objects, and its result.
    let borrowed = |object| unsafe { Bound::from_borrowed_ptr(py, object) };
    THREAD.with(|thread| {
        if !watches::is_on() || thread.is_busy.get() {
            // A forked child still has the evaluator.
            sync(py);
            return run(throws);
        }
        thread.count_call(py);
        let caller = chain::innermost(py);
        let is_followed = thread.followed.get() == Some((caller, CHANGES.load(Relaxed)));
        if is_followed && owner == OWNED_BY_THREAD {
            let caller = caller as *mut InterpreterFrame;
            // SAFETY: such a frame is new, and its caller is alive and followed.
            let (release, its_code) =
                unsafe { (|| arguments::release(py, caller, frame), (*caller).pointers[4]) };
            if !release() {
                let Some(()) = thread.work(py, || arguments::learn(&Code(borrowed(its_code)))) else {
                    return null_mut();
                };
                release();
            }
        }
        let mut interest = watches::interest(code as usize);
        if interest.is_none() && throws == 0 {
            match thread.work(py, || watches::bind(&Code(borrowed(code)), borrowed(globals).cast()?)) {
                Some(()) => interest = watches::interest(code as usize),
                None if owner == OWNED_BY_GENERATOR => throws = 1,
                None => return null_mut(),
            }
        }
        let Interest { lines, returns } = interest.unwrap_or_default();
        let is_deep = thread.depth.get() >= MAX_DEPTH;
        let steps_aside = is_deep || returns && runs_one_task() && !watches::has_lines();
        let callers_lines = thread.set_lines(py, lines || is_deep);
        if is_deep {
            watches::report_blindness(py, true, TOO_DEEP);
        }
        if steps_aside {
            ASIDE.fetch_add(1, Relaxed);
            sync(py);
        }
        thread.depth.set(thread.depth.get() + 1);
        thread.followed.set(Some((frame as usize, CHANGES.load(Relaxed))));
        let value = run(throws);
        thread.depth.set(thread.depth.get() - 1);
        if steps_aside {
            ASIDE.fetch_sub(1, Relaxed);
            sync(py);
        }
        let mut is_interrupted = false;
        if returns && !value.is_null() {
            let test = || match Live::current(py) {
                Some(frame) if !settrace::is_yielding(&frame)? => {
                    watches::on_return(&frame, &borrowed(value))
                }
                _ => Ok(()),
            };
            // SAFETY: the frame has just run on this thread, and its caller has yet to clear it.
            is_interrupted =
                unsafe { chain::back_in(py, frame as usize, || thread.work(py, test)) }.is_none();
        }
        thread.set_lines(py, callers_lines);
        thread.followed.set(is_followed.then(|| (caller, CHANGES.load(Relaxed))));
        if is_interrupted {
            // SAFETY: the reference is ours.
            unsafe { ffi::Py_DecRef(value) };
            return null_mut();
        }
        value
    })
}
