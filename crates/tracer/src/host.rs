//! What the tracer needs from the process that it lives in.

use std::sync::Arc;

use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::{Labels, ObjectId, Ticket};
use parking_lot::RwLock;
use pyo3::ffi;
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

    /// The id of `value`, if it is a ref. It must not run user code or wait for a lock.
    fn object_id(&self, value: &Bound<'_, PyAny>) -> Option<ObjectId>;

    /// If `value` is a remote function, the `function` and `callable` that its `Launching` has. It must not run user code.
    fn launched_by<'py>(&self, value: &Bound<'py, PyAny>) -> Option<(String, Bound<'py, PyAny>)>;

    /// The threads of an attempt, its own first: from when it has loaded until just before `leave`.
    /// Threads that it started count until just before `thread_ended`. Empty for any other ticket.
    fn threads(&self, py: Python<'_>, ticket: Ticket) -> Vec<ThreadHandle>;

    /// Whether this is a worker that has one task at a time.
    fn runs_one_task(&self) -> bool;

    /// The bytes of a client's own file, as the import that had this spec found them.
    fn imported_bytes(&self, file: &str, spec: &Bound<'_, PyAny>) -> Option<Vec<u8>>;

    /// In an actor, the call that the calling code works for.
    fn call(&self, py: Python<'_>) -> Option<Ticket>;

    /// Those of the call that a thread works for, by default the calling one. It has entered that thread's context.
    fn labels(&self, py: Python<'_>, thread: Option<ThreadHandle>) -> Labels;

    /// The arguments of a recorded attempt that were refs.
    fn given(&self, ticket: Ticket) -> Vec<crate::Given>;
}

static HOST: RwLock<Option<Arc<dyn Host>>> = RwLock::new(None);

/// Sets the process's host, in place of any earlier one. It does not touch Python.
pub fn install(host: Arc<dyn Host>) {
    *HOST.write() = Some(host);
}

pub(crate) fn host() -> Option<Arc<dyn Host>> {
    HOST.read().clone()
}

pub(crate) fn send(message: FromTracer) {
    if let Some(host) = host() {
        host.send(message);
    }
}

pub(crate) fn object_id(value: &Bound<'_, PyAny>) -> Option<ObjectId> {
    host()?.object_id(value)
}

// Every CPython exports these, though the stable ABI does not list them.
unsafe extern "C" {
    fn PyInterpreterState_ThreadHead(interpreter: *mut ffi::PyInterpreterState) -> *mut ffi::PyThreadState;
    fn PyThreadState_Next(state: *mut ffi::PyThreadState) -> *mut ffi::PyThreadState;
}

/// Names a Python thread, for as long as its thread state lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ThreadHandle(pub usize);

impl ThreadHandle {
    #[inline]
    pub fn current(_py: Python<'_>) -> Self {
        // SAFETY: the token shows that this thread has a thread state.
        Self(unsafe { ffi::PyThreadState_Get() } as usize)
    }

    /// The thread state, if it still exists. It stays valid while the caller keeps Python's lock.
    pub(crate) fn state(self, py: Python<'_>) -> Option<*mut ffi::PyThreadState> {
        let wanted = self.0 as *mut ffi::PyThreadState;
        if self == Self::current(py) {
            return Some(wanted);
        }
        Self::all(py).contains(&self).then_some(wanted)
    }

    pub(crate) fn all(_py: Python<'_>) -> Vec<Self> {
        let living = |state: *mut ffi::PyThreadState| (!state.is_null()).then_some(state);
        // SAFETY: a thread state is only deleted under Python's lock, which this thread holds.
        unsafe {
            let first = living(PyInterpreterState_ThreadHead(ffi::PyInterpreterState_Get()));
            // One is made without it, and 3.11 lists it before filling it in. Looking for a thread that cannot exist
            // takes the list's lock, and so waits until `first` is whole.
            ffi::PyThreadState_SetAsyncExc(-1, std::ptr::null_mut());
            let states = std::iter::successors(first, |state| living(PyThreadState_Next(*state)));
            states.map(|state| Self(state as usize)).collect()
        }
    }
}
