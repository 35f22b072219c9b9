//! Tells the node what a task may have done outside its process, so that no retry adopts work which it has wiped out.
//!
//! `calls` explains what goes through the C library. Any other write shows in the kernel's count for the task's thread.
//! A process gets this only with its first task that needs it, and keeps it.

mod calls;
mod linking;

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{Deed, Deeds, FileName, FromTracer};
use hopstep_protocol::worker::FromWorker;
use hopstep_tracer::Flag;
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyString};

use self::linking::Seen;
use crate::worker::Worker;

/// Attempts that share a process are each given all that any of them does.
static WATCHES: Mutex<Vec<Watch>> = Mutex::new(Vec::new());
/// The process that listens. Its forks have the detours too, but must not write to its ring.
static LISTENER: AtomicU32 = AtomicU32::new(0);
/// Something happened where no lock could be taken.
static IS_UNTOLD: AtomicBool = AtomicBool::new(false);

thread_local! {
    static WRITES: AtomicU64 = const { AtomicU64::new(0) };
    static IS_OBSERVING: Cell<bool> = const { Cell::new(false) };
}

struct Watch {
    ticket: Ticket,
    thread: i32,
    /// That thread's `WRITES`. It ends its watch before it ends.
    writes: &'static AtomicU64,
    /// How many of its writes had been unexplained at the start.
    earlier: Option<i64>,
    is_in_retry: bool,
    logs: Vec<FileName>,
    told: Deeds,
}

impl Watch {
    fn unexplained(&self) -> Option<i64> {
        let mut counts = [0; 256];
        let mut file = std::fs::File::open(format!("/proc/self/task/{}/io", self.thread)).ok()?;
        let length = std::io::Read::read(&mut file, &mut counts).ok()?;
        let count =
            str::from_utf8(&counts[..length]).ok()?.lines().find_map(|it| it.strip_prefix("syscw: "))?;
        Some(count.parse::<i64>().ok()? - self.writes.load(Relaxed) as i64)
    }

    fn tell(&mut self, deed: Deed) {
        let deed = match deed {
            Deed::Used(name) if self.logs.contains(&name) => Deed::Logged(name),
            other => other,
        };
        if let Some(worker) = Worker::get().filter(|_| self.told.add(deed)) {
            worker.send(&FromWorker::Debug(Box::new(FromTracer::Did(self.ticket, deed))));
        }
    }
}

/// For this thread's attempt, until `end_watch`.
pub fn watch(py: Python<'_>, ticket: Ticket, is_in_retry: bool) {
    let logs = log_files(py).unwrap_or_default();
    LISTENER.store(std::process::id(), Relaxed);
    intercept_new();
    // SAFETY: see `Watch::writes`.
    let writes = WRITES.with(|it| unsafe { &*std::ptr::from_ref(it) });
    let thread = rustix::thread::gettid().as_raw_nonzero().get();
    let mut watch =
        Watch { ticket, thread, writes, earlier: None, is_in_retry, logs, told: Deeds::default() };
    watch.earlier = watch.unexplained();
    with_watches(|all| {
        if all.is_empty() {
            IS_UNTOLD.store(false, Relaxed);
        }
        all.push(watch);
        Flag::Deeds.set(true);
    });
}

pub fn end_watch(ticket: Ticket) {
    settle(ticket);
    with_watches(|all| {
        all.retain(|it| it.ticket != ticket);
        Flag::Deeds.set(!all.is_empty());
    });
}

/// Tells of what only the counts show, as the attempt is about to pause, wait or end.
pub fn settle(ticket: Ticket) {
    settle_where(|it| it.ticket == ticket);
}

pub fn before_wait() {
    settle_where(|_| true);
}

/// Only a retry's deeds are judged at its launches.
pub fn before_launch() {
    settle_where(|it| it.is_in_retry);
}

fn settle_where(is_due: impl Fn(&Watch) -> bool) {
    if with_watches(|all| all.iter().any(&is_due)) != Some(true) {
        return;
    }
    // A library that native code has loaded may have been called since.
    let is_unknown = intercept_new() | IS_UNTOLD.swap(false, Relaxed);
    with_watches(|all| {
        for watch in all {
            let is_explained =
                || watch.unexplained().zip(watch.earlier).is_some_and(|(now, then)| now <= then);
            if is_unknown || is_due(watch) && !is_explained() {
                watch.tell(Deed::Unknown);
            }
        }
    });
}

/// Says whether any of the libraries that were loaded since the last call can reach outside.
fn intercept_new() -> bool {
    static SEEN: Mutex<Seen> = Mutex::new(Seen::new());
    let mut seen = SEEN.lock();
    seen.take_new().iter().filter(|it| calls::intercept(it)).count() > 0
}

/// `None` in a fork, and in a signal's handler that has interrupted this.
fn with_watches<T>(work: impl FnOnce(&mut Vec<Watch>) -> T) -> Option<T> {
    if LISTENER.load(Relaxed) != std::process::id() || IS_OBSERVING.replace(true) {
        return None;
    }
    let result = work(&mut WATCHES.lock());
    IS_OBSERVING.set(false);
    Some(result)
}

fn count_write() {
    WRITES.with(|it| it.fetch_add(1, Relaxed));
}

/// The program's `errno` is kept.
fn observe(look: impl FnOnce(&mut dyn FnMut(Deed))) {
    // A child of `vfork` shares this memory, so its parent hears of it.
    if LISTENER.load(Relaxed) != std::process::id() {
        note_later();
        return;
    }
    // SAFETY: it is this thread's own.
    let (errno, earlier) = unsafe { (libc::__errno_location(), *libc::__errno_location()) };
    look(&mut tell_all);
    // SAFETY: as above.
    unsafe { *errno = earlier };
}

pub fn tell_all(deed: Deed) {
    if with_watches(|all| all.iter_mut().for_each(|it| it.tell(deed))).is_none() {
        note_later();
    }
}

fn note_later() -> Option<Deed> {
    IS_UNTOLD.store(true, Relaxed);
    None
}

/// Those that the handlers of `logging` have. It runs none of the program's code.
fn log_files(py: Python<'_>) -> Option<Vec<FileName>> {
    let modules = crate::imported!(py, "sys", "modules").ok()?.cast::<PyDict>().ok()?;
    let logging = modules.get_item(intern!(py, "logging")).ok()??.cast_into::<PyModule>().ok()?;
    let handlers = logging.dict().get_item(intern!(py, "_handlerList")).ok()??.cast_into::<PyList>().ok()?;
    let get =
        crate::imported!(py, "builtins", "object").ok()?.getattr(intern!(py, "__getattribute__")).ok()?;
    let file_of = |weak: Bound<'_, PyAny>| {
        let variables = get.call1((weak.call0().ok()?, intern!(py, "__dict__"))).ok()?;
        let path = variables.cast_into::<PyDict>().ok()?.get_item(intern!(py, "baseFilename")).ok()??;
        Some(calls::name_of(path.cast_into::<PyString>().ok()?.to_str().ok()?.as_bytes()))
    };
    Some(handlers.iter().filter_map(file_of).collect())
}
