//! Gets Python's lock for a look at a slow call, though that may be inside native code (journal/2681).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_protocol::debug::{Examination, Finding, FromTracer};
use hopstep_protocol::worker::FromWorker;
use parking_lot::{Condvar, Mutex};
use pyo3::prelude::*;

use crate::worker::{Worker, ending};

/// Python code hands its lock over every 5 ms.
const ASK_EVERY: Duration = Duration::from_millis(20);
/// The longest that a task waits for one look.
const YIELD_FOR: Duration = Duration::from_millis(250);

/// How many looks are under way.
static LOOKS: Mutex<usize> = Mutex::new(0);
static ALL_DONE: Condvar = Condvar::new();

/// On the thread that reads the node's messages, which must not wait for the lock.
pub fn examine(worker: &Worker, order: Examination) {
    let called_at = worker.attempt(order.ticket).map(|it| Duration::from_nanos(it.called_at.load(Relaxed)));
    let ran = called_at.filter(|at| !at.is_zero()).map(|at| hopstep_ring::monotonic().saturating_sub(at));
    let finding = match (called_at, ran) {
        (None, _) => Finding::NoMatch,
        (_, Some(ran)) if ran >= order.after => return look(order),
        (_, ran) => Finding::Early(order.after - ran.unwrap_or_default()),
    };
    worker.post(&FromWorker::Debug(Box::new(FromTracer::Examined { id: order.id, finding })));
    worker.announce();
}

/// With no thread to spare there is no answer, and the node reads the stack from outside.
fn look(order: Examination) {
    let _ = ending::spawn_without_signals(move || {
        let mut looks = LOOKS.lock();
        *looks += 1;
        if *looks == 1 {
            let _ = ending::spawn_without_signals(ask_for_lock);
        }
        drop(looks);
        hopstep_tracer::examine(&order, || {
            *LOOKS.lock() -= 1;
            ALL_DONE.notify_all();
        });
    });
}

/// A regular expression keeps the lock, but runs the handlers of signals.
fn ask_for_lock() {
    while ALL_DONE.wait_while_for(&mut LOOKS.lock(), |looks| *looks > 0, ASK_EVERY).timed_out() {
        ending::have_handler_run();
    }
}

/// In that handler, on the main thread.
pub fn yield_lock(py: Python<'_>) {
    if !hopstep_tracer::in_sandbox() && *LOOKS.lock() > 0 {
        py.detach(|| _ = ALL_DONE.wait_while_for(&mut LOOKS.lock(), |looks| *looks > 0, YIELD_FOR));
    }
}
