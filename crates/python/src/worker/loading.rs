//! The limits on loading a task that has a timeout, which starts only as its function is called.

use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::worker::FromWorker;
use parking_lot::Mutex;

use super::Worker;

/// How much longer than its timeout a task may take to import, and to load its arguments between imports.
const IMPORT_GRACE: Duration = Duration::from_secs(300);
const ARGUMENTS_GRACE: Duration = Duration::from_secs(15);

/// One for the process, as a task may wait for the import of another's thread.
static LOADING: Mutex<Loading> = Mutex::new(Loading { importing: 0, in_arguments: Vec::new() });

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
    let mut loading = LOADING.lock();
    loading.importing = if is_importing { loading.importing + 1 } else { loading.importing - 1 };
    loading.in_arguments.iter().for_each(|ticket| loading.limit(worker, *ticket));
}
