//! What keeps the tracer out of the job's way.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;

use pyo3::prelude::*;

use crate::flags::{Flag, out_of_line};
use crate::interrupts;

thread_local! {
    static UNSEEN: Cell<u32> = const { Cell::new(0) };
}

/// Whether any attempt in this process is traced.
#[inline]
pub fn is_active() -> bool {
    Flag::Tracing.is_set()
}

pub(crate) fn set_active(active: bool) {
    extern "C" fn in_child() {
        Flag::Tracing.set(false);
    }
    // A process that a task forks has no agent, so nothing could ever resume it.
    static ON_FORK: Once = Once::new();
    ON_FORK.call_once(|| {
        // SAFETY: the handler only stores to an atomic.
        unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    });
    Flag::Tracing.set(active);
}

/// Whether this process is the forked copy in which an expression runs. There, the task API must raise
/// before it takes any lock or sends anything, and a dropped ref must do nothing.
#[inline]
pub fn in_sandbox() -> bool {
    Flag::Sandbox.is_set()
}

pub(crate) fn become_sandbox() {
    Flag::Sandbox.set(true);
    Flag::Tracing.set(false);
}

/// While this lives, no step or breakpoint stops the thread in Python code. Hold one in each API call that runs
/// Python code of its own, as in pickling. The hooks still work.
pub struct Unseen {
    counted: bool,
}

#[inline]
pub fn unseen() -> Unseen {
    let counted = is_active();
    if counted {
        out_of_line(|| UNSEEN.set(UNSEEN.get() + 1));
    }
    Unseen { counted }
}

impl Drop for Unseen {
    #[inline]
    fn drop(&mut self) {
        if self.counted {
            out_of_line(|| UNSEEN.set(UNSEEN.get().saturating_sub(1)));
        }
    }
}

pub fn is_unseen() -> bool {
    UNSEEN.get() > 0
}

/// Runs the tracer's own work, so that its failure never reaches the job. Interrupts do.
pub(crate) fn contained<T: Default>(py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let outcome = catch_unwind(AssertUnwindSafe(work));
    interrupts::raise_kept()?;
    match outcome {
        Ok(Err(error)) if !interrupts::is_interrupt(py, &error) => {
            eprintln!("hopstep: the tracer failed, and the task runs on: {error}");
            Ok(T::default())
        }
        Ok(result) => result,
        Err(_already_printed) => Ok(T::default()),
    }
}
