//! What the tracer needs from the process that it lives in.

use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::{ObjectId, Ticket};
use pyo3::prelude::*;

/// Implemented by a worker and by a client. No method may call back into the tracer.
pub trait Host: Send + Sync {
    /// Sends at once, in order with the process's other messages.
    /// It is called from any thread, with or without Python's lock, and must never release or take that lock.
    fn send(&self, message: FromTracer);

    /// The calling thread is about to stay paused. If it has the slot, other tasks may now use it.
    fn free_slot(&self, py: Python<'_>, ticket: Ticket);

    /// Undoes `free_slot`, on the same thread. It may release Python's lock and wait.
    fn retake_slot(&self, py: Python<'_>, ticket: Ticket);

    /// The id of `value`, if it is a ref. Neither this nor a ref's `repr` may run user code or take a lock.
    fn object_id(&self, value: &Bound<'_, PyAny>) -> Option<ObjectId>;

    /// The threads of an attempt, its own first: from when its seat is won until just before `leave`.
    /// Threads that it started count until just before `thread_ended`. Empty for any other ticket.
    fn threads(&self, py: Python<'_>, ticket: Ticket) -> Vec<ThreadHandle>;
}

/// Names a Python thread, for as long as its thread state lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ThreadHandle(usize);

impl ThreadHandle {
    #[inline]
    pub fn current(_py: Python<'_>) -> Self {
        // SAFETY: the token shows that this thread has a thread state.
        Self(unsafe { pyo3::ffi::PyThreadState_Get() } as usize)
    }
}
