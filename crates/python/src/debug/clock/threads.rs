//! A task's other threads. Each begins at the task's clock and runs on in real time, so that a heartbeat goes on.
//!
//! It stands still with the task only while it waits for a ref itself, or is at a stop.

use std::cell::{Cell, RefCell};

use hopstep_protocol::Ticket;
use hopstep_protocol::worker::RequestId;
use pyo3::prelude::*;

use super::{CLOCKS, is_main_thread, is_own_thread, module, real_time, shown_by, ticket};
use crate::link::{Link, Port};

#[derive(Default)]
struct Thread {
    lag: f64,
    last_read: f64,
    /// As `lag` was last worked out: the task's, and for how long the thread had been at stops.
    tasks_lag: f64,
    parked: f64,
    /// Its futures and awaits that were open then, or have been made since.
    futures: Vec<RequestId>,
    has_polled: bool,
    is_watchdog: Option<bool>,
}

/// A native thread can call Python as it exits, when its own is already gone.
fn with_thread<T: Default>(work: impl FnOnce(&mut Thread) -> T) -> T {
    thread_local! {
        static THREAD: RefCell<Thread> = RefCell::default();
    }
    THREAD.try_with(|thread| work(&mut thread.borrow_mut())).unwrap_or_default()
}

fn lag_of(ticket: Ticket, now: f64) -> f64 {
    now - shown_by(ticket, now)
}

fn parked() -> f64 {
    hopstep_tracer::time_parked().as_secs_f64()
}

impl Thread {
    fn catch_up(&mut self, ticket: Ticket, now: f64, has_waited: bool) {
        let (tasks_lag, parked) = (lag_of(ticket, now), parked());
        let has_waited = has_waited || self.has_polled || !self.futures.is_empty();
        let lost = if has_waited { tasks_lag - self.tasks_lag } else { parked - self.parked };
        (self.lag, self.tasks_lag, self.parked) =
            ((self.lag + lost).min(tasks_lag).max(0.0), tasks_lag, parked);
        // Each is dropped once, so this takes constant time on average.
        while self.futures.pop_if(|it| !is_open(*it)).is_some() {}
    }
}

fn is_open(request: RequestId) -> bool {
    Link::current().is_some_and(|link| match &link.port {
        Port::Client(client) => client.awaits(request),
        Port::Worker(worker) => worker.awaits(request),
    })
}

pub fn begin_work() {
    let lag = ticket().map_or(0.0, |ticket| lag_of(ticket, real_time()));
    with_thread(|it| *it = Thread { lag, tasks_lag: lag, parked: parked(), ..Thread::default() });
}

/// Since the last call it `has_waited` for refs, or else has done anything.
pub fn catch_up(has_waited: bool) {
    if let Some(ticket) = ticket().filter(|_| !is_own_thread()) {
        with_thread(|it| it.catch_up(ticket, real_time(), has_waited));
    }
}

pub(super) fn reading(ticket: Ticket, now: f64) -> f64 {
    let read = |it: &mut Thread| {
        it.catch_up(ticket, now, false);
        it.last_read = (now - it.lag).max((it.last_read + 1e-9).next_up());
        Some(it.last_read)
    };
    with_thread(read).unwrap_or(now)
}

/// A module's thread leaves out only its own stops, and is on time again once the task is over.
pub(super) fn reading_for_no_task(now: f64) -> f64 {
    thread_local! {
        /// The task, and for how long the thread had been at stops before it.
        static BESIDE: Cell<Option<(Ticket, f64)>> = const { Cell::new(None) };
    }
    let (parked, clocks) = (parked(), CLOCKS.lock());
    let known = BESIDE.get().filter(|(ticket, _)| clocks.contains_key(ticket));
    BESIDE.set(known.or_else(|| Some((*clocks.keys().next_back()?, parked))));
    // The main thread's stops were its tasks'.
    now - known.filter(|it| parked > it.1 && !is_main_thread()).map_or(0.0, |it| parked - it.1)
}

#[inline]
pub(super) fn note_future(request: RequestId) {
    if crate::worker::attempts::is_side_thread() || crate::debug::script::is_enlisted() {
        with_thread(|it| {
            if it.futures.len() == it.futures.capacity() {
                it.futures.retain(|it| is_open(*it));
                it.futures.reserve(it.futures.len());
            }
            it.futures.push(request);
        });
    }
}

/// It has polled a ref beside a pause. False for a daemon, which the task does not wait for.
pub(super) fn note_poll(py: Python<'_>) -> bool {
    let polls = is_own_thread() || !is_its(py, "is_daemon");
    with_thread(|it| it.has_polled = polls);
    polls
}

fn is_its(py: Python<'_>, test: &str) -> bool {
    let _unseen = hopstep_tracer::unseen();
    module(py, "hopstep._debugged._paced")
        .and_then(|it| it.call_method0(test)?.is_truthy())
        .unwrap_or_default()
}

/// For a timed wait for a lock that has run out in real time.
pub(super) fn has_timeouts() -> bool {
    catch_up(false);
    let (has_future, is_watchdog) = with_thread(|it| (!it.futures.is_empty(), it.is_watchdog));
    // SAFETY: a task is running, so the interpreter is. It has let go of its lock for this wait, unknown to PyO3.
    let is_watchdog = is_watchdog.unwrap_or_else(|| unsafe {
        let state = pyo3::ffi::PyGILState_Ensure();
        let answer = Python::attach(|py| is_its(py, "is_watchdog"));
        pyo3::ffi::PyGILState_Release(state);
        answer
    });
    with_thread(|it| it.is_watchdog = Some(is_watchdog));
    has_future || is_watchdog
}
