//! A debugged attempt's clock, which leaves out pauses. Its threads' timeouts go by it.
//!
//! The runtime keeps the clock, and tells of each change. A process that is told of none is left alone.

mod functions;
pub mod imports;
pub mod outside;
pub mod polls;
pub mod readings;
pub mod threads;
mod waits;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Pace};
use hopstep_protocol::worker::FromWorker;
use hopstep_tracer::Flag;
use hopstep_tracer::import;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::link::Link;
use crate::worker::{Attempt, Worker, attempts};

/// The runtime's own deadlines allow for as much.
const UNNOTICED: f64 = 0.1;
const NEGLIGIBLE: f64 = 0.02;

/// Times are seconds of the real monotonic clock.
#[derive(Clone, Copy)]
struct Clock {
    rate: f64,
    is_paused: bool,
    told_at: f64,
    lag: f64,
    last_read: f64,
    shown: readings::Shown,
    /// Its loops may be polling for a paused task.
    is_near_pause: bool,
}

impl Clock {
    /// The runtime's clock can go back, and this one then stands still. It creeps, as code divides by lengths of time.
    fn lost_at(&mut self, now: f64) -> f64 {
        let lag = self.lag + (now - self.told_at) * (1.0 - self.rate);
        self.last_read = (now - lag).max((self.last_read + 1e-9).next_up()).min(now);
        now - self.last_read
    }
}

fn real_time() -> f64 {
    waits::read(libc::CLOCK_MONOTONIC).as_secs_f64()
}

static CLOCKS: Mutex<BTreeMap<Ticket, Clock>> = Mutex::new(BTreeMap::new());

/// A process that the task forks would never hear of a resume, so it goes by the real time.
#[inline]
pub fn is_armed() -> bool {
    Flag::Clock.is_set() && !hopstep_tracer::in_sandbox()
}

fn clock_of(ticket: Ticket) -> Option<Clock> {
    CLOCKS.lock().get(&ticket).copied()
}

fn lost_by(ticket: Ticket) -> f64 {
    CLOCKS.lock().get_mut(&ticket).map_or(0.0, |clock| clock.lost_at(real_time()))
}

/// A worker goes back to production after a task that a pause has touched.
fn is_timed(ticket: Ticket) -> bool {
    hopstep_tracer::is_active() || clock_of(ticket).is_some()
}

/// The attempt or the script whose own code this thread is running.
fn ticket() -> Option<Ticket> {
    if !is_armed() || hopstep_tracer::is_unseen() {
        return None;
    }
    let is_running = |it: &Arc<Attempt>| !it.is_interrupted() && it.threads.own().is_some();
    let script = super::script::is_enlisted().then_some(Ticket::CLIENT);
    attempts::of_this_thread().filter(is_running).map(|it| it.ticket).or(script)
}

fn is_own_thread() -> bool {
    match Worker::get() {
        Some(_) => !attempts::is_side_thread(),
        // SAFETY: neither call takes anything.
        None => unsafe { libc::gettid() == libc::getpid() },
    }
}

fn tell(message: FromTracer) {
    if let Some(link) = Link::current() {
        link.send_now(FromWorker::Debug(Box::new(message)));
    }
}

/// A thread, or a pool's job, begins or ends its work for a task.
#[inline]
pub fn note_side_work(has_ended: bool) {
    if !has_ended {
        threads::begin_work();
    }
    if is_armed() {
        outside::note_work(has_ended);
    }
}

/// It imports nothing, as a paused thread may be in the middle of an import.
pub(super) fn module<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    import(py, "sys")?.getattr("modules")?.get_item(name)
}

/// Puts this process's timeouts under the clocks. Only a worker and a debugged script have the modules for that:
/// a session's client must be able to wait out its own pauses.
pub fn arm(py: Python<'_>) -> PyResult<()> {
    extern "C" fn in_child() {
        Flag::Clock.set(false);
    }
    // Only once, as a signal's handler can run in any Python code, and its exception would be lost here.
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    if HAS_BEGUN.swap(true, Relaxed) {
        return Ok(());
    }
    let _unseen = hopstep_tracer::unseen();
    polls::install(py)?;
    functions::install(py)?;
    imports::redirect();
    // SAFETY: the handler only stores to an atomic.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    Flag::Clock.set(true);
    Ok(())
}

pub fn set(py: Python<'_>, ticket: Ticket, pace: Pace, lag_nanos: i64, is_near_pause: bool) {
    let is_running = |worker: &Worker| worker.attempt(ticket).is_some_and(|it| it.threads.own().is_some());
    if !Worker::get().is_none_or(is_running) {
        return;
    }
    let (rate, lag, now, lost) = (pace.rate(), lag_nanos as f64 / 1e9, real_time(), lost_by(ticket));
    let is_close = |old: &Clock| old.rate == 1.0 && rate == 1.0 && (lag - old.lag).abs() < NEGLIGIBLE;
    // So small a correction would only make a stopwatch jump.
    let lag = clock_of(ticket).filter(is_close).map_or(lag, |old| old.lag);
    let mut shown = clock_of(ticket).map(|old| old.shown).unwrap_or_default();
    // A leap comes from a result that an earlier pause has made late.
    shown.is_shown |= pace == Pace::Paused || is_near_pause || lag - lost > UNNOTICED;
    // A run from a tape reads the tape's times, so only its waits leave the pauses out.
    shown.is_shown &= super::tape::replay::get().is_none();
    let clock = Clock {
        rate,
        is_paused: pace == Pace::Paused,
        told_at: now,
        lag,
        last_read: now - lost,
        shown,
        is_near_pause,
    };
    CLOCKS.lock().insert(ticket, clock);
    if shown.is_shown {
        readings::note_moment(ticket, now, readings::left_out(ticket, now));
    }
    if !is_armed() && arm(py).is_ok() {
        imports::restart_waits();
    }
    if pace == Pace::Paused {
        outside::note_subprocesses(ticket, lost);
    }
    waits::hold_alarm(pace == Pace::Paused);
}

/// The task's function has returned.
#[cold]
pub fn forget(ticket: Ticket) {
    CLOCKS.lock().remove(&ticket);
    readings::forget(ticket);
    threads::begin_work();
    waits::hold_alarm(false);
}
