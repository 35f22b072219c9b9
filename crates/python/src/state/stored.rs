//! The state that comes with a function: a client's counters, or all that 0.4.0 stored with a saved job. It stays in place until a task comes with another.

use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::BlobId;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::link::Link;
use crate::refs::ObjectRef;
use crate::{imported, pickling};

static APPLIED: Mutex<Option<Arc<State>>> = Mutex::new(None);

/// A pickle that makes the client's changes as it is loaded.
pub struct State {
    pub id: BlobId,
    pub bytes: Bytes,
    /// The refs in it. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
}

pub fn current() -> Option<Arc<State>> {
    APPLIED.lock().clone()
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
