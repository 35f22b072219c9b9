//! A debugged attempt's clock, which leaves out pauses. `time.monotonic` reads it, and its timeouts go by it.
//!
//! The runtime keeps the clock, and tells of each change. A process that is told of none is left alone.

mod functions;
mod imports;
pub mod outside;
pub mod polls;
pub mod threads;
mod waits;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Pace};
use hopstep_protocol::worker::{FromWorker, RequestId};
use hopstep_tracer::import;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::link::Link;
use crate::worker::{Attempt, Worker, attempts};

/// The runtime's own deadlines allow for as much.
const UNNOTICED: f64 = 0.1;

/// Times are seconds of the real monotonic clock.
#[derive(Clone, Copy, Default)]
struct Clock {
    rate: f64,
    told_at: f64,
    lag: f64,
    last_read: f64,
    /// How far behind it was as the task's code began. `lag` is what it has lost since.
    at_start: f64,
    /// How far behind it was as a reading last gave the real time, and whether they do so no more.
    hidden: f64,
    is_shown: bool,
    /// Its loops may be polling for a paused task.
    is_near_pause: bool,
}

impl Clock {
    /// The runtime's clock can go back, and this one then stands still. It creeps, as code divides by lengths of time.
    fn read_at(&mut self, now: f64) -> f64 {
        let lag = self.lag + (now - self.told_at) * (1.0 - self.rate);
        self.last_read = (now - lag).max((self.last_read + 1e-9).next_up()).min(now);
        self.last_read
    }

    fn lost_at(&mut self, now: f64) -> f64 {
        now - self.read_at(now)
    }

    /// What `time.monotonic` gives. Until a pause that is the real time, however the debugger slows the task.
    fn shown_at(&mut self, now: f64) -> f64 {
        // Not `now` less the lag, whose rounding could go back.
        let reading = self.read_at(now) - self.at_start;
        if !self.is_shown {
            self.hidden = now - reading;
        }
        (reading + self.hidden).min(now)
    }
}

fn real_time() -> f64 {
    waits::read(libc::CLOCK_MONOTONIC).as_secs_f64()
}

static CLOCKS: Mutex<BTreeMap<Ticket, Clock>> = Mutex::new(BTreeMap::new());
/// The bits of the latest reading that any thread has had. Positive floats are in the order of their bits.
static LATEST: AtomicU64 = AtomicU64::new(0);
static IS_ARMED: AtomicBool = AtomicBool::new(false);

/// A process that the task forks would never hear of a resume, so it goes by the real time.
#[inline]
pub fn is_armed() -> bool {
    IS_ARMED.load(Relaxed) && !hopstep_tracer::in_sandbox()
}

fn clock_of(ticket: Ticket) -> Option<Clock> {
    CLOCKS.lock().get(&ticket).copied()
}

fn lost_by(ticket: Ticket) -> f64 {
    CLOCKS.lock().get_mut(&ticket).map_or(0.0, |clock| clock.lost_at(real_time()))
}

fn shown_by(ticket: Ticket, now: f64) -> f64 {
    CLOCKS.lock().get_mut(&ticket).map_or(now, |clock| clock.shown_at(now))
}

/// From now on its readings leave out what it loses.
fn show(ticket: Ticket) {
    CLOCKS.lock().entry(ticket).and_modify(|clock| clock.is_shown = true);
}

/// An event loop may have a tight timeout round the ref. Production's is noted too, as it may wait for a pause later.
#[inline]
pub fn note_future(request: RequestId) {
    threads::note_future(request);
    ticket().into_iter().for_each(show);
}

/// A launch runs unseen, so this cannot go by `ticket`.
pub fn lag_for_launch() -> Duration {
    let (now, ticket) = (real_time(), attempts::ticket_of_this_thread().unwrap_or(Ticket::CLIENT));
    Duration::try_from_secs_f64(now - shown_by(ticket, now)).unwrap_or_default()
}

/// What `time.monotonic` gives the calling thread at this real time.
fn reading(now: f64) -> f64 {
    let reading = match ticket() {
        None if hopstep_tracer::is_unseen() => return now,
        Some(ticket) if is_own_thread() => shown_by(ticket, now),
        Some(ticket) => threads::reading(ticket, now),
        // Its imports go by its clock too.
        None => {
            match attempts::ticket_of_this_thread().filter(|it| is_own_thread() && clock_of(*it).is_some()) {
                Some(ticket) => shown_by(ticket, now),
                None => threads::reading_for_no_task(now),
            }
        }
    };
    LATEST.fetch_max(reading.to_bits(), Relaxed);
    reading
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
    let is_running = |it: &Arc<Attempt>| !it.is_interrupted() && it.threads.lock().own.is_some();
    let script = super::script::is_enlisted().then_some(Ticket::CLIENT);
    attempts::of_this_thread().filter(is_running).map(|it| it.ticket).or(script)
}

fn is_own_thread() -> bool {
    match Worker::get() {
        Some(_) => !attempts::is_side_thread(),
        None => is_main_thread(),
    }
}

fn is_main_thread() -> bool {
    // SAFETY: neither call takes anything.
    unsafe { libc::gettid() == libc::getpid() }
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
        IS_ARMED.store(false, Relaxed);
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
    IS_ARMED.store(true, Relaxed);
    Ok(())
}

/// A marked task begins as late as its launcher, so that their readings agree. But no reading in this process goes back.
/// It is called before the task's imports, and again after them.
pub fn begin(ticket: Ticket, lag: Duration, offered_at: Duration) {
    let (now, latest) = (real_time(), f64::from_bits(LATEST.load(Relaxed)));
    let set_up = waits::read(libc::CLOCK_BOOTTIME).saturating_sub(offered_at);
    let mut clocks = CLOCKS.lock();
    let clock = clocks.entry(ticket).or_insert(Clock { rate: 1.0, told_at: now, ..Clock::default() });
    clock.at_start = lag.saturating_add(set_up).as_secs_f64().min(now - latest).max(0.0);
    clock.is_shown |= lag.as_secs_f64() > UNNOTICED;
}

pub fn set(py: Python<'_>, ticket: Ticket, pace: Pace, lag_nanos: i64, is_near_pause: bool) {
    let is_running =
        |worker: &Worker| worker.attempt(ticket).is_some_and(|it| it.threads.lock().own.is_some());
    if !Worker::get().is_none_or(is_running) {
        return;
    }
    let (rate, lag, now, lost) = (pace.rate(), lag_nanos as f64 / 1e9, real_time(), lost_by(ticket));
    let old = clock_of(ticket).unwrap_or_default();
    // A leap comes from a result that an earlier pause has made late.
    let is_shown = old.is_shown || pace == Pace::Paused || is_near_pause || lag - lost > UNNOTICED;
    let clock = Clock { rate, told_at: now, lag, last_read: now - lost, is_shown, is_near_pause, ..old };
    CLOCKS.lock().insert(ticket, clock);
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
    waits::hold_alarm(false);
}
