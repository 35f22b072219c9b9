//! A debugged attempt's clock, which leaves out pauses. `asyncio` and `hopstep._paced` time their waits by it.
//!
//! The runtime keeps the clock, and tells of each change. A process that is told of none is left alone.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Pace};
use hopstep_protocol::worker::FromWorker;
use hopstep_tracer::import;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::IntoPyDict;

use crate::link::Link;
use crate::worker::{Worker, attempts};

/// Times are seconds of `time.monotonic`.
struct Clock {
    ticket: Ticket,
    /// A process that the task forks would never hear of a resume, so it goes by the real time.
    process: u32,
    rate: f64,
    told_at: f64,
    lag: f64,
    /// Its lag when it was put to use. Until then its readers went by the real time.
    unused_lag: f64,
    /// The runtime's clock can go back, and this one then stands still.
    last_read: f64,
}

impl Clock {
    fn lag_at(&self, now: f64) -> f64 {
        self.lag + (now - self.told_at) * (1.0 - self.rate)
    }
}

static CLOCKS: Mutex<Vec<Clock>> = Mutex::new(Vec::new());
static IS_IN_USE: AtomicBool = AtomicBool::new(false);

pub fn real_time(py: Python<'_>) -> PyResult<f64> {
    static MONOTONIC: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let find = || import(py, "time")?.getattr("monotonic").map(Bound::unbind);
    MONOTONIC.get_or_try_init(py, find)?.call0(py)?.extract(py)
}

/// `time.monotonic`, less the time that the debugger has cost the calling task.
#[pyfunction]
fn paced(py: Python<'_>) -> PyResult<f64> {
    read(py, |clock, now| now - clock.lag_at(now))
}

/// The real time on any thread but the task's own. A heartbeat's must go on through a pause.
#[pyfunction]
fn paced_on_own_thread(py: Python<'_>) -> PyResult<f64> {
    if is_own_thread() { paced(py) } else { real_time(py) }
}

fn is_own_thread() -> bool {
    match Worker::get() {
        Some(_) => attempts::of_this_thread().is_some() && !attempts::is_side_thread(),
        // SAFETY: neither call takes anything.
        None => unsafe { libc::gettid() == libc::getpid() },
    }
}

#[pyfunction]
fn note_blocked(is_blocked: bool, has_timed_out: bool) {
    let ticket = attempts::of_this_thread().map_or(Ticket::CLIENT, |it| it.ticket);
    let is_timed = hopstep_tracer::is_active() || CLOCKS.lock().iter().any(|clock| clock.ticket == ticket);
    if let Some(link) = Link::current().filter(|_| is_timed && is_own_thread()) {
        let had_one_thread =
            attempts::of_this_thread().is_some_and(|it| it.threads.lock().take_most_at_once() <= 1);
        let message = if is_blocked {
            FromTracer::Blocks(ticket)
        } else {
            FromTracer::Wakes { ticket, has_timed_out, had_one_thread }
        };
        link.send(FromWorker::Debug(Box::new(message)));
    }
}

/// For `asyncio`, whose loop may have begun by the real time. It never goes back.
#[pyfunction]
fn monotonic(py: Python<'_>) -> PyResult<f64> {
    read(py, |clock, now| {
        clock.last_read = clock.last_read.max(now - clock.lag_at(now) + clock.unused_lag);
        clock.last_read
    })
}

/// The task's own thread has had `paced` since `pace_waits`, and would leap by the unused lag.
#[pyfunction]
fn for_futures(py: Python<'_>) -> PyResult<f64> {
    if is_own_thread() { paced(py) } else { monotonic(py) }
}

fn read(py: Python<'_>, reading: impl FnOnce(&mut Clock, f64) -> f64) -> PyResult<f64> {
    let (now, ticket) = (real_time(py)?, attempts::of_this_thread().map_or(Ticket::CLIENT, |it| it.ticket));
    // A module's own thread outlives its tasks, so it leaves out only its own stops, and only while their task lasts.
    let is_live = |its| Worker::get().is_some_and(|worker| worker.attempt(its).is_some());
    let parked = hopstep_tracer::time_parked().filter(|(its, _)| !is_own_thread() && is_live(*its));
    let unclocked = now - parked.map_or(0.0, |(_, time)| time.as_secs_f64());
    let is_ours = |clock: &&mut Clock| {
        clock.ticket == ticket
            && clock.process == std::process::id()
            && (ticket == Ticket::CLIENT || is_live(ticket))
    };
    Ok(CLOCKS.lock().iter_mut().find(is_ours).map_or(unclocked, |clock| reading(clock, now)))
}

/// Before a debugged task starts, as a wait that has begun in real time ends so. Only a worker and a debugged
/// script have the module: a session's client must be able to wait out its own pauses.
pub fn pace_waits(py: Python<'_>) -> PyResult<()> {
    // Only once, as a signal's handler can run in any Python code, and its exception would be lost here.
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if IS_DONE.load(Relaxed) {
        return Ok(());
    }
    let _unseen = hopstep_tracer::unseen();
    let module = import(py, "sys")?.getattr("modules")?.get_item("hopstep._paced")?;
    let (clock, loops_clock) = (wrap_pyfunction!(paced_on_own_thread, py)?, wrap_pyfunction!(paced, py)?);
    module.call_method1("install", (clock, loops_clock, wrap_pyfunction!(note_blocked, py)?))?;
    IS_DONE.store(true, Relaxed);
    Ok(())
}

/// It imports neither, as a paused thread may be in the middle of an import.
fn put_to_use(py: Python<'_>) -> PyResult<()> {
    let modules = import(py, "sys")?.getattr("modules")?;
    let (asyncio, futures) = (modules.get_item("asyncio")?, modules.get_item("concurrent.futures._base")?);
    asyncio.getattr("BaseEventLoop")?.setattr("time", wrap_pyfunction!(monotonic, py)?)?;
    let names = [("monotonic", wrap_pyfunction!(for_futures, py)?)].into_py_dict(py)?;
    futures.setattr("time", import(py, "types")?.getattr("SimpleNamespace")?.call((), Some(&names))?)
}

pub fn set(py: Python<'_>, ticket: Ticket, pace: Pace, lag_nanos: i64) {
    let Ok(now) = real_time(py) else { return };
    let _ = pace_waits(py);
    let was_in_use = IS_IN_USE.load(Relaxed);
    // That fails until `asyncio` has been imported, which every future does.
    IS_IN_USE.store(was_in_use || put_to_use(py).is_ok(), Relaxed);
    let mut clocks = CLOCKS.lock();
    if !was_in_use {
        clocks.iter_mut().for_each(|clock| (clock.unused_lag, clock.last_read) = (clock.lag_at(now), now));
    }
    let old = clocks.iter().find(|clock| clock.ticket == ticket);
    let (unused_lag, last_read) = old.map_or((0.0, now), |old| (old.unused_lag, old.last_read));
    let is_live = |other| Worker::get().is_some_and(|worker| worker.attempt(other).is_some());
    clocks.retain(|clock| clock.ticket != ticket && is_live(clock.ticket));
    let (rate, lag) = (pace.rate(), lag_nanos as f64 / 1e9);
    clocks.push(Clock {
        ticket,
        process: std::process::id(),
        rate,
        told_at: now,
        lag,
        unused_lag,
        last_read,
    });
}
