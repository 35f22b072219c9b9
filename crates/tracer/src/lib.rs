//! Stops, steps and inspects Python threads.
//!
//! A process has one tracer. It calls `install` once, passes each `ToTracer` to `handle`, and calls the hooks
//! from the threads that run tasks. While nothing is debugged, a hook costs one load and one branch.
//!
//! A hook that returns `PyResult` may pause its thread, so its caller must hold no lock.
//! Its only error is the one given to `interrupt`.
#![allow(unused_variables)]

mod host;

use hopstep_protocol::debug::{Catch, LaunchDebug, Reason, SessionRoute, StepId, ToTracer};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};
pub use host::{Host, ThreadHandle};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType};

/// Sets the process's host, in place of any earlier one. It does not touch Python.
pub fn install(host: std::sync::Arc<dyn Host>) {}

/// Acts on a message from the agent. It never waits for a task or for an evaluation.
pub fn handle(py: Python<'_>, message: ToTracer) {}

/// For `OfferDebug::Marked`: on the task's thread, with its arguments loaded, just before `function` is called.
pub fn enter(
    ticket: Ticket,
    session: PeerId,
    stop: Option<(Option<StepId>, Reason)>,
    function: &Bound<'_, PyAny>,
) {
}

/// Makes the calling thread's code marked work, as `Ticket::CLIENT`: sends `Enlist` and waits for the answer.
/// With `stop_at_entry`, the first line of user code pauses. `leave` undoes it.
pub fn enlist(py: Python<'_>, route: SessionRoute, stop_at_entry: bool) {}

/// For every attempt, marked or not: on its thread, after its function and before `Finished` is sent.
/// `error` is the task's own exception, with its traceback. An interrupt does not count as one.
pub fn leave(py: Python<'_>, ticket: Ticket, error: Option<&PyErr>) -> PyResult<()> {
    Ok(())
}

/// On a thread that an attempt has started, before any of its user code.
pub fn thread_started(py: Python<'_>, ticket: Ticket) {}

/// On such a thread, before it ends.
pub fn thread_ended(py: Python<'_>) {}

/// One `.remote()` or `submit`.
pub struct Launching<'a, 'py> {
    pub task: TaskId,
    /// The function's bare name.
    pub function: &'a str,
    pub args: &'a Bound<'py, PyTuple>,
    pub kwargs: Option<&'a Bound<'py, PyDict>>,
    /// Set on a client's thread inside `marking()`.
    pub marking: Option<SessionRoute>,
}

/// Wraps the sending of a launch, whose arguments are already pickled. `send` gets `Launch::debug`.
pub fn launch<T>(
    launching: Launching<'_, '_>,
    send: impl FnOnce(Option<Box<LaunchDebug>>) -> T,
) -> PyResult<T> {
    Ok(send(None))
}

/// Before a `Get` or `Wait` is sent, unless its timeout is zero.
pub fn before_wait(py: Python<'_>, objects: &[ObjectId]) -> PyResult<()> {
    Ok(())
}

/// After any `Get` or `Wait`, with the slot retaken, just before user code gets the value or exception.
/// `landed` is the step of a `Reply::Landed`.
pub fn after_wait(py: Python<'_>, ticket: Ticket, landed: Option<StepId>) -> PyResult<()> {
    Ok(())
}

/// What `sys.breakpointhook` does: pauses marked work, and nothing else.
pub fn breakpoint(py: Python<'_>) -> PyResult<()> {
    Ok(())
}

/// For `ToWorker::Interrupt`: each paused thread of the attempt wakes and raises `exception`.
pub fn interrupt(ticket: Ticket, exception: &Bound<'_, PyType>) {}

/// For `OfferDebug::Test`: the session and id of the first catch that this call matches. No user code runs.
pub fn test_catches(
    catches: &[(PeerId, Catch)],
    function: &Bound<'_, PyAny>,
    args: &Bound<'_, PyTuple>,
    kwargs: Option<&Bound<'_, PyDict>>,
) -> Option<(PeerId, u32)> {
    None
}

/// While this lives, no step or breakpoint stops the thread in Python code. Hold one in each API call that runs
/// Python code of its own, as in pickling. The hooks above still work.
pub struct Unseen(());

pub fn unseen() -> Unseen {
    Unseen(())
}

/// Whether this process is the forked copy in which an expression runs. There, the task API must raise
/// before it takes any lock or sends anything, and a dropped ref must do nothing.
pub fn in_sandbox() -> bool {
    false
}
