//! Which of an attempt's refs are still alive. Any that outlives it could reach a later task, so the node must hear of it.

use std::sync::{Arc, OnceLock};

use hopstep_protocol::ObjectId;
use hopstep_protocol::worker::FromWorker;
use parking_lot::Mutex;
use pyo3::prelude::*;
use slab::Slab;

use super::Worker;
use crate::imported;

/// Enough for most tasks.
const FIRST_REFS: usize = 16;

type Refs = Arc<Mutex<Slab<ObjectId>>>;

/// Made at the attempt's first ref.
#[derive(Default)]
pub struct Ledger(OnceLock<Refs>);

/// A ref is in the ledger while this lives.
pub struct Entry(Refs, usize);

impl Ledger {
    pub fn enter(&self, id: ObjectId) -> Entry {
        let refs = self.0.get_or_init(|| Arc::new(Slab::with_capacity(FIRST_REFS).into()));
        Entry(refs.clone(), refs.lock().insert(id))
    }

    fn live(&self) -> Option<&Refs> {
        self.0.get().filter(|refs| Arc::strong_count(refs) > 1)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.lock().remove(self.1);
    }
}

impl Worker {
    /// For an attempt that has ended, before the next may start.
    pub(super) fn park_if_kept(&self, py: Python<'_>, ledger: &Ledger) {
        if ledger.live().is_none() {
            return;
        }
        // The task's garbage may be all that holds them, as an exception's frames do.
        if let Err(error) = imported!(py, "gc", "collect").and_then(|collect| collect.call1((1,))) {
            error.write_unraisable(py, None);
        }
        if let Some(refs) = ledger.live() {
            let kept = refs.lock().iter().map(|(_, id)| *id).collect();
            self.schedule.lock().unanswered_parks += 1;
            self.post(&FromWorker::Kept(kept));
            self.announce();
        }
    }
}
