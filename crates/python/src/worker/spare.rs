//! Importing modules ahead of a worker's first task. An import that turns out to need a task costs the process, so
//! that no task meets a module in another state than its own import would have left.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::worker::FromWorker;

use super::Worker;

/// Keeps the slot meanwhile. No attempt in a worker has this ticket.
const IMPORTER: Ticket = Ticket::CLIENT;

static IS_IMPORTING: AtomicBool = AtomicBool::new(false);

impl Worker {
    /// On the thread that goes on to run the first task, which is where its imports would have run.
    pub(super) fn import_ahead(&'static self, modules: Vec<String>) {
        self.schedule.lock().keep_slot(IMPORTER);
        self.spawn_after(None, move |py| {
            IS_IMPORTING.store(true, Relaxed);
            if self.unfit.is_none() && modules.iter().any(|module| py.import(module).is_err()) {
                give_up();
            }
            if !self.link().is_open() {
                // This is a child that an import has forked.
                give_up();
            }
            IS_IMPORTING.store(false, Relaxed);
            self.post(&FromWorker::Debug(Box::new(FromTracer::Imported)));
            self.schedule.lock().free_slot(IMPORTER);
        });
    }
}

/// For code that has asked for its task, and has none.
pub fn give_up_if_importing() {
    if IS_IMPORTING.load(Relaxed) {
        give_up();
    }
}

fn give_up() -> ! {
    // SAFETY: `_exit` takes no pointer and runs no handler.
    unsafe { libc::_exit(0) }
}
