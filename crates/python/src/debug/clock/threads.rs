//! A task's other threads. Each begins at the task's clock and runs on in real time, so that a heartbeat goes on.
//!
//! It stands still with the task only while it is at a stop, or waits for a ref or for what the task may do.

use std::cell::RefCell;

use hopstep_protocol::Ticket;
use hopstep_protocol::worker::RequestId;
use pyo3::prelude::*;

use super::{NEGLIGIBLE, clock_of, is_own_thread, module, outside, readings, real_time, ticket};
use crate::link::{Link, Port};

#[derive(Default)]
struct Thread {
    lag: f64,
    /// As `lag` was last worked out: the task's, and for how long the thread had been at stops.
    tasks_lag: f64,
    parked: f64,
    /// Its futures and awaits that were open then, or have been made since.
    futures: Vec<RequestId>,
    has_had_future: bool,
    has_polled: bool,
}

/// A native thread can call Python as it exits, when its own is already gone.
fn with_thread<T: Default>(work: impl FnOnce(&mut Thread) -> T) -> T {
    thread_local! {
        static THREAD: RefCell<Thread> = RefCell::default();
    }
    THREAD.try_with(|thread| work(&mut thread.borrow_mut())).unwrap_or_default()
}

pub(super) fn parked() -> f64 {
    hopstep_tracer::time_parked().as_secs_f64()
}

fn is_open(request: RequestId) -> bool {
    Link::current().is_some_and(|link| match &link.port {
        Port::Client(client) => client.awaits(request),
        Port::Worker(worker) => worker.awaits(request),
    })
}

pub fn begin_work() {
    let lag = ticket().map_or(0.0, |ticket| readings::left_out(ticket, real_time()));
    with_thread(|it| *it = Thread { lag, tasks_lag: lag, parked: parked(), ..Thread::default() });
}

/// The calling thread's, which since the last call `has_waited` for the task or a ref, or else has done anything.
pub(super) fn lag(tasks_lag: f64, has_waited: bool) -> f64 {
    with_thread(|it| {
        let has_waited = has_waited || it.has_polled || !it.futures.is_empty();
        let lost = if has_waited { tasks_lag - it.tasks_lag } else { parked() - it.parked };
        (it.lag, it.tasks_lag, it.parked) = ((it.lag + lost).min(tasks_lag).max(0.0), tasks_lag, parked());
        // Each is dropped once, so this takes constant time on average.
        while it.futures.pop_if(|it| !is_open(*it)).is_some() {}
        it.lag
    })
}

fn side_ticket() -> Option<Ticket> {
    ticket().filter(|_| !is_own_thread())
}

pub fn catch_up(has_waited: bool) {
    if let Some(ticket) = side_ticket() {
        lag(readings::left_out(ticket, real_time()), has_waited);
    }
}

/// As a threaded actor's call ends. During another's stop, says for how much of it this thread has worked.
///
/// The clock hears late of a resume, which may have freed a lock that this call waited for. So the tracer is asked.
pub fn report_work(call: Ticket) {
    let Some((ticket, clock)) = side_ticket().and_then(|it| Some((it, clock_of(it)?))) else { return };
    let Some(stopped) = hopstep_tracer::age_of_stops() else { return };
    let (now, tasks_lag) = (real_time(), readings::left_out(ticket, real_time()));
    let worked = (tasks_lag - lag(tasks_lag, false)).min(now - clock.told_at).min(stopped.as_secs_f64());
    if clock.is_paused && worked > NEGLIGIBLE {
        outside::doubt(call, worked);
    }
}

/// Production's is noted too, as it may wait for a pause later.
#[inline]
pub fn note_future(request: RequestId) {
    catch_up(false);
    let is_listed = crate::worker::attempts::is_side_thread() || side_ticket().is_some();
    with_thread(|it| {
        it.has_had_future = true;
        if is_listed && it.futures.len() == it.futures.capacity() {
            it.futures.retain(|it| is_open(*it));
            it.futures.reserve(it.futures.len());
        }
        it.futures.extend(is_listed.then_some(request));
    });
}

pub(super) fn has_had_future() -> bool {
    with_thread(|it| it.has_had_future)
}

/// Whether its request counts as a poll beside a pause. A daemon's does not, as the task does not wait for that.
pub(super) fn note_request(py: Python<'_>, is_poll: bool) -> bool {
    let polls = is_poll && (is_own_thread() || has_had_future() || ask(py, "is_helper"));
    with_thread(|it| it.has_polled = polls);
    polls
}

pub(super) fn try_ask(py: Python<'_>, question: &str) -> PyResult<bool> {
    let _unseen = hopstep_tracer::unseen();
    module(py, "hopstep._debugged._loops")?.call_method0(question)?.is_truthy()
}

fn ask(py: Python<'_>, question: &str) -> bool {
    try_ask(py, question).unwrap_or_default()
}

/// Whether its sleep or timed wait is a timeout, and no rest between two beats.
pub(super) fn waits_once(py: Python<'_>) -> bool {
    ask(py, "waits_once")
}

/// The same, for a timed wait for a lock that is under way.
pub(super) fn is_in_timeout() -> bool {
    ask_in_wait(if with_thread(|it| it.futures.is_empty()) { "waits_once" } else { "can_give_up" })
}

pub(super) fn ask_in_wait(question: &str) -> bool {
    in_wait(|py| ask(py, question))
}

pub(super) fn in_wait<T>(work: impl FnOnce(Python<'_>) -> T) -> T {
    // SAFETY: a task is running, so the interpreter is. It has let go of its lock for this wait, unknown to PyO3.
    unsafe {
        let state = pyo3::ffi::PyGILState_Ensure();
        let answer = Python::attach(work);
        pyo3::ffi::PyGILState_Release(state);
        answer
    }
}
