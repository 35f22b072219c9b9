//! Importing modules ahead of a worker's first task. An import that turns out to need a task costs the process, so
//! that no task meets a module in another state than its own import would have left.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::debug::FromTracer;
use hopstep_protocol::worker::FromWorker;
use pyo3::prelude::*;

use super::Worker;
use super::ending::exit_now;
use crate::debug::{clock, confined, tape};

static IS_IMPORTING: AtomicBool = AtomicBool::new(false);

impl Worker {
    /// On the thread that goes on to run the first task, which is where its imports would have run.
    #[cold]
    #[inline(never)]
    pub(super) fn import_ahead(&self, py: Python<'_>, modules: &[String]) {
        IS_IMPORTING.store(true, Relaxed);
        let import = || modules.iter().try_for_each(|module| py.import(module).map(drop));
        let has_failed = self.unfit.is_none() && crate::files::ahead_of_task(py, import).is_err();
        // With the link closed, this is a child that an import has forked.
        if has_failed || !self.link().is_open() {
            exit_now(0);
        }
        IS_IMPORTING.store(false, Relaxed);
        self.post(&FromWorker::Debug(Box::new(FromTracer::Imported)));
        self.get_ready(py);
    }

    /// Does what the first marked task would otherwise do while a step waits for it.
    fn get_ready(&self, py: Python<'_>) {
        self.check_preloads(py);
        // A run from a tape has no clock.
        if self.unfit.is_none() && !confined::is_confined() {
            let _ = tape::get_ready(py).and_then(|()| clock::arm(py));
        }
    }
}

/// For code that has asked for its task, and has none.
pub fn give_up_if_importing() {
    if IS_IMPORTING.load(Relaxed) {
        exit_now(0);
    }
}
