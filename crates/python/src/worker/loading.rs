//! The limits on loading a task that has a timeout, which starts only as its function is called.
//!
//! Any other task says that it is loading only if that comes to an import, as an ancestor may have a timeout.

use std::cell::Cell;
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::worker::{FromWorker, IMPORT_GRACE};
use parking_lot::Mutex;

use super::Worker;

/// How much longer than its timeout a task may take to load its arguments between imports.
const ARGUMENTS_GRACE: Duration = Duration::from_secs(15);

/// One for the process, as a task may wait for the import of another's thread.
static LOADING: Mutex<Loading> = Mutex::new(Loading { importing: 0, in_arguments: Vec::new() });

thread_local! {
    /// The task that this thread loads, until it has come to an import.
    static UNTOLD: Cell<Option<Ticket>> = const { Cell::new(None) };
}

struct Loading {
    /// How many threads are in an import.
    importing: usize,
    in_arguments: Vec<Ticket>,
}

impl Loading {
    fn limit(&self, worker: &Worker, ticket: Ticket) {
        let grace = if self.importing > 0 { IMPORT_GRACE } else { ARGUMENTS_GRACE };
        worker.send(&FromWorker::Loading(ticket, grace));
    }
}

/// Gives what `load` does, and whether the node has been told of it.
#[inline]
pub fn tell_if_importing<T>(ticket: Ticket, load: impl FnOnce() -> T) -> (T, bool) {
    UNTOLD.set(Some(ticket));
    (load(), UNTOLD.take().is_none())
}

pub fn limit_function(worker: &Worker, ticket: Ticket) {
    worker.send(&FromWorker::Loading(ticket, IMPORT_GRACE));
}

/// While this lives, the attempt's limit follows the process's imports.
pub struct Arguments(Ticket);

impl Arguments {
    pub fn limit(worker: &Worker, ticket: Ticket) -> Self {
        let mut loading = LOADING.lock();
        loading.in_arguments.push(ticket);
        loading.limit(worker, ticket);
        Self(ticket)
    }
}

impl Drop for Arguments {
    fn drop(&mut self) {
        LOADING.lock().in_arguments.retain(|ticket| *ticket != self.0);
    }
}

/// This thread's outermost import has begun, or ended.
pub fn note_importing(worker: &Worker, is_importing: bool) {
    UNTOLD.take().into_iter().for_each(|ticket| limit_function(worker, ticket));
    let mut loading = LOADING.lock();
    loading.importing = if is_importing { loading.importing + 1 } else { loading.importing - 1 };
    loading.in_arguments.iter().for_each(|ticket| loading.limit(worker, *ticket));
}
