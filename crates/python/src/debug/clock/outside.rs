//! A subprocess, or a thread that works, goes on while its task's clock stands still.
//!
//! With no pause the task might have waited for it as long. So the runtime is told to doubt that much of the lag.

use std::cell::Cell;
use std::fs;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::FromTracer;
use parking_lot::Mutex;
use rustix::process::{WaitId, WaitIdOptions, waitid};

use super::{NEGLIGIBLE, is_own_thread, lost_by, tell, ticket};

thread_local! {
    /// What the clock had lost as this thread's work was last looked at, and how much is still to be told.
    static LOST: Cell<f64> = const { Cell::new(0.0) };
    static UNTOLD: Cell<f64> = const { Cell::new(0.0) };
}

/// The subprocesses that there were during a pause, and what the clock had lost before it.
static SUBPROCESSES: Mutex<Vec<(Ticket, String, f64)>> = Mutex::new(Vec::new());

pub(super) fn doubt(ticket: Ticket, lag: f64) {
    tell(FromTracer::Doubts { ticket, lag_nanos: (lag * 1e9) as i64 });
}

/// Since the last call this thread `has_worked`, or else has waited for a lock or a ref.
pub fn note_work(has_worked: bool) {
    let Some(ticket) = ticket().filter(|_| !is_own_thread()) else { return };
    let lost = lost_by(ticket);
    let lost_since = (lost - LOST.replace(lost)).max(0.0);
    UNTOLD.set(UNTOLD.get() + if has_worked { lost_since } else { 0.0 });
    if UNTOLD.get() > NEGLIGIBLE {
        doubt(ticket, UNTOLD.take());
    }
}

/// A wait that was put off has stood still with the clock.
pub(super) fn note_put_off(by: f64) {
    LOST.set(LOST.get() + by);
}

/// Those that have not been waited for.
pub fn subprocesses() -> Vec<String> {
    // A shared worker can have thousands of threads, and seldom has a subprocess.
    if waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_err() {
        return Vec::new();
    }
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    lists.collect::<String>().split_whitespace().map(|id| format!("/proc/{id}")).collect()
}

pub fn has_been_waited_for(subprocess: &str) -> bool {
    !fs::exists(subprocess).unwrap_or_default()
}

pub(super) fn note_subprocesses(ticket: Ticket, lost: f64) {
    let mut known = SUBPROCESSES.lock();
    known.retain(|(its, ..)| super::clock_of(*its).is_some());
    for found in subprocesses() {
        if !known.iter().any(|(its, other, _)| *its == ticket && *other == found) {
            known.push((ticket, found, lost));
        }
    }
}

/// Before a wait for refs.
#[cold]
pub fn before_request() {
    note_work(true);
    let Some(ticket) = ticket() else { return };
    let is_over =
        |(its, subprocess, _): &mut (Ticket, String, f64)| *its == ticket && has_been_waited_for(subprocess);
    let earliest = SUBPROCESSES.lock().extract_if(.., is_over).map(|(.., lost)| lost).reduce(f64::min);
    earliest.into_iter().for_each(|lost| doubt(ticket, lost_by(ticket) - lost));
}
