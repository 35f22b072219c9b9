//! The state that comes with a function: a client's counters, or all that 0.4.0 stored with a saved job. It stays in place until a task comes with another.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use hopstep_protocol::{BlobId, Ticket};
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use crate::link::Link;
use crate::refs::ObjectRef;
use crate::worker::{Attempt, attempts};
use crate::{imported, pickling};

static APPLIED: Mutex<Option<Arc<State>>> = Mutex::new(None);
static OF_SHARED: LazyLock<Mutex<FxHashMap<Ticket, OfTask>>> = LazyLock::new(Mutex::default);
static HAS_SHARED: AtomicBool = AtomicBool::new(false);

type OfTask = (Weak<Attempt>, Arc<State>);

/// A pickle that makes the client's changes as it is loaded.
pub struct State {
    pub id: BlobId,
    pub bytes: Bytes,
    /// The refs in it. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
}

/// In a shared worker, a task's children get its own, though a neighbour may have put another in place since.
pub fn current() -> Option<Arc<State>> {
    if !HAS_SHARED.load(Relaxed) {
        return APPLIED.lock().clone();
    }
    let ticket = attempts::of_this_thread()?.ticket;
    OF_SHARED.lock().get(&ticket).map(|it| it.1.clone())
}

/// In a shared worker, once its task's state is in place.
pub fn keep_for_task(py: Python<'_>) -> PyResult<()> {
    let (Some(state), attempt) = (APPLIED.lock().clone(), attempts::required()?) else { return Ok(()) };
    HAS_SHARED.store(true, Relaxed);
    let mut all = OF_SHARED.lock();
    let is_full = all.len() == all.capacity();
    let ended: Option<Vec<_>> = is_full.then(|| all.extract_if(|_, it| it.0.strong_count() == 0).collect());
    all.insert(attempt.ticket, (Arc::downgrade(&attempt), state));
    drop(all);
    drop(ended);
    imported!(py, "hopstep._modules._counters", "enter_thread")?.call0().map(drop)
}

/// Undoes the state that is in place.
pub fn leave(py: Python<'_>) -> PyResult<()> {
    leave_for(py, None)
}

fn leave_for(py: Python<'_>, wanted: Option<BlobId>) -> PyResult<()> {
    let left = APPLIED.lock().take_if(|applied| Some(applied.id) != wanted);
    if left.is_some() {
        imported!(py, "hopstep._saved.v0_4", "undo")?.call0()?;
    }
    Ok(())
}

/// Puts this state in place, unless it is. If that fails, none is.
pub fn enter(py: Python<'_>, link: &Arc<Link>, id: BlobId, bytes: &Bytes) -> PyResult<()> {
    leave_for(py, Some(id))?;
    if APPLIED.lock().is_none() {
        let (_, captured) = pickling::load_functions(py, link, bytes.clone())?;
        let earlier = APPLIED.lock().replace(Arc::new(State { id, bytes: bytes.clone(), captured }));
        drop(earlier);
    }
    Ok(())
}
