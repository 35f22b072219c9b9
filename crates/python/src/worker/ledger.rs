//! Which of an attempt's refs are still alive. Any that outlives it could reach a later task, so the node must hear of it.
//! So must it of one that another task of a shared worker takes meanwhile.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use hopstep_protocol::ObjectId;
use hopstep_protocol::worker::{FromWorker, Take};
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;
use slab::Slab;

use super::{Worker, attempts};
use crate::imported;

/// Enough for most tasks.
const FIRST_REFS: usize = 16;

/// How many `Kept`s have been sent. It changes under the schedule's lock.
static REPORTS: AtomicU64 = AtomicU64::new(0);

struct Refs {
    live: Mutex<Slab<ObjectId>>,
    /// The number of the `Kept` that has named them.
    report: OnceLock<u64>,
}

#[derive(Default)]
pub struct Ledger {
    /// Made at the attempt's first ref.
    refs: OnceLock<Arc<Refs>>,
    /// What the node has been told of other attempts' refs.
    taken: Mutex<FxHashSet<(ObjectId, bool)>>,
}

/// A ref is in the ledger while this lives.
pub struct Entry(Arc<Refs>, usize);

impl Ledger {
    pub fn enter(&self, id: ObjectId) -> Entry {
        let new = || Arc::new(Refs { live: Slab::with_capacity(FIRST_REFS).into(), report: OnceLock::new() });
        let refs = self.refs.get_or_init(new);
        Entry(refs.clone(), refs.live.lock().insert(id))
    }

    fn live(&self) -> Option<&Arc<Refs>> {
        self.refs.get().filter(|refs| Arc::strong_count(refs) > 1)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.live.lock().remove(self.1);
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
            let kept = refs.live.lock().iter().map(|(_, id)| *id).collect();
            let mut schedule = self.schedule.lock();
            schedule.unanswered_parks += 1;
            refs.report.get_or_init(|| REPORTS.fetch_add(1, Relaxed) + 1);
            drop(schedule);
            self.post(&FromWorker::Kept(kept));
            self.announce();
        }
    }

    /// The calling thread uses a ref, which is in this ledger or in none.
    #[inline]
    pub fn note_use(&self, object: ObjectId, entry: &Mutex<Option<Entry>>, is_passed_on: bool) {
        let Some(attempt) = self.main.is_none().then(attempts::of_this_thread).flatten() else { return };
        let is_own = |refs: &Arc<Refs>| attempt.ledger.refs.get().is_some_and(|own| Arc::ptr_eq(own, refs));
        let report = match &*entry.lock() {
            Some(Entry(refs, _)) if !is_own(refs) => refs.report.get().copied(),
            _ => return,
        };
        let is_answered = |report| {
            let schedule = self.schedule.lock();
            report + u64::from(schedule.unanswered_parks) <= REPORTS.load(Relaxed)
        };
        if !report.is_some_and(is_answered) && attempt.ledger.taken.lock().insert((object, is_passed_on)) {
            self.post(&FromWorker::Took(Take { by: attempt.ticket, object, is_passed_on }));
        }
    }
}
