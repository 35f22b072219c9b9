//! Interrupting the main thread's task, and ending the process.

use std::io;
use std::mem::MaybeUninit;
use std::ptr::null_mut;

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;

use super::{Worker, attempts};
use crate::imported;

/// Not `SIGINT`, which a task or its library may handle or ignore.
fn interrupt_signal() -> i32 {
    libc::SIGRTMAX() - 4
}

/// Call this on the main thread.
pub fn catch_interrupts(py: Python<'_>) -> PyResult<()> {
    let handler = wrap_pyfunction!(on_interrupt, py)?;
    imported!(py, "_signal", "signal")?.call1((interrupt_signal(), handler)).map(drop)
}

/// Wakes the thread from a sleep or a lock, and has it run `on_interrupt`.
pub fn interrupt(main: libc::pthread_t) {
    // SAFETY: the main thread lives as long as the process.
    unsafe { libc::pthread_kill(main, interrupt_signal()) };
}

#[pyfunction]
fn on_interrupt(py: Python<'_>, _signal: i32, _frame: &Bound<'_, PyAny>) -> PyResult<()> {
    let Some(attempt) = attempts::of_this_thread().filter(|attempt| attempt.awaits_interrupt()) else {
        return Ok(());
    };
    let error = attempt.why_over(py);
    // The tracer has raised it already in a task that was paused. A second would cut the clean-up short.
    let is_unwinding = imported!(py, "sys", "exception")?.call0()?.is_instance_of::<PyKeyboardInterrupt>();
    if is_unwinding { Ok(()) } else { Err(error) }
}

/// Signals for the process must reach the main thread, as only that runs Python's handlers.
pub fn spawn_without_signals(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` and the first `pthread_sigmask` each fill the set that is read afterwards.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let spawned = std::thread::Builder::new()
            .name("hopstep-control".into())
            .stack_size(super::STACK_BYTES)
            .spawn(run);
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), null_mut());
        spawned.map(drop)
    }
}

/// Does what a script's end does for its files and `atexit`, without touching the pages shared with the fork server.
pub fn exit(py: Python<'_>, worker: &Worker) -> ! {
    worker.announce();
    if let Err(error) = imported!(py, "hopstep._exit", "clean_up").and_then(|clean_up| clean_up.call0()) {
        error.write_unraisable(py, None);
    }
    // SAFETY: a null stream means every one, and the other call takes no pointer.
    unsafe {
        libc::fflush(null_mut());
        // Freeing a process's memory takes a millisecond or more, and many may end at once.
        libc::nice(19);
    }
    exit_now(0)
}

pub fn exit_now(code: i32) -> ! {
    // SAFETY: `_exit` takes no pointer and runs no handler.
    unsafe { libc::_exit(code) }
}
