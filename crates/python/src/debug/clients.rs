//! A client has no clock, as its threads may serve unrelated callers. It is told which of its waits are held.

use std::cell::Cell;
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::worker::{FromWorker, RequestId};
use parking_lot::Mutex;
use pyo3::prelude::*;

use super::MARKING;
use super::clock::{module, outside};
use crate::link::Link;

/// What there was beside a held wait. Whatever has moved since may have taken any part of the pause.
static SUBPROCESSES: Mutex<Vec<String>> = Mutex::new(Vec::new());
static THREADS: Mutex<Vec<(i32, Option<String>)>> = Mutex::new(Vec::new());
/// Since the last wait began, one has been held or may have ended late.
static IS_TURN_WANTED: AtomicBool = AtomicBool::new(false);

pub fn expect_turn() {
    IS_TURN_WANTED.store(true, Relaxed);
}

fn this_thread() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}

/// It changes whenever the thread runs.
fn progress_of(thread: i32) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/self/task/{thread}/status")).ok()?;
    Some(status.lines().filter(|line| line.contains("ctxt_switches")).collect())
}

pub fn note_held(py: Python<'_>, request: RequestId, is_held: bool) -> PyResult<()> {
    if is_held && MARKING.get(py).is_some() && THREADS.lock().is_empty() {
        let mut threads = Vec::new();
        for thread in module(py, "threading")?.call_method0("enumerate")?.try_iter()? {
            let thread = thread?;
            let id: Option<i32> = thread.getattr("native_id")?.extract()?;
            if !thread.getattr("daemon")?.is_truthy()? {
                threads.extend(id.map(|id| (id, progress_of(id))));
            }
        }
        (*THREADS.lock(), *SUBPROCESSES.lock()) = (threads, outside::subprocesses());
        expect_turn();
    }
    module(py, "hopstep._debugged._held_awaits")?.call_method1("note_held", (request, is_held)).map(drop)
}

/// The calling thread drives a session, which is not the program's work.
pub fn note_engineer() {
    THREADS.lock().retain(|(thread, _)| *thread != this_thread());
}

/// Only a wait that follows on the same thread, with nothing done beside it, is as late as a pause has made the last.
#[inline]
pub fn note_turn(link: &Link, request: RequestId) {
    // Each thread remembers its last wait's number, which takes no system call. Both change under Python's lock.
    static WAITS: AtomicU64 = AtomicU64::new(1);
    thread_local!(static LAST_HERE: Cell<u64> = const { Cell::new(0) });
    let last = WAITS.fetch_add(1, Relaxed);
    let is_same_thread = LAST_HERE.replace(last + 1) == last;
    if IS_TURN_WANTED.load(Relaxed) {
        take_turn(link, request, is_same_thread);
    }
}

#[cold]
fn take_turn(link: &Link, request: RequestId, is_same_thread: bool) {
    IS_TURN_WANTED.store(false, Relaxed);
    let own = this_thread();
    let has_run = THREADS.lock().drain(..).any(|(other, then)| other != own && progress_of(other) != then);
    let has_ended = SUBPROCESSES.lock().drain(..).any(|it| outside::has_been_waited_for(&it));
    if is_same_thread && !has_run && !has_ended {
        // It goes with the wait. Waking the client's thread for it would slow every wait (journal 1210).
        link.note(FromWorker::Debug(Box::new(FromTracer::WaitsAgain(request))));
    }
}
