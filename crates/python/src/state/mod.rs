//! The client's state that its tasks can see: what it has changed in its own modules since their import, and its
//! logging levels. That travels with each function, and a worker puts it in place before a task.
//!
//! See journal/123-module-state.md.

mod applied;
mod baseline;
mod code;
mod digest;
mod edits;
mod environment;
mod part;
mod reach;
mod scope;
mod version;
mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub use applied::{enter, leave};
pub use baseline::{origin_of, record, record_late, reloads};
use bytes::Bytes;
pub use code::{importable_as, is_function};
pub use environment::record_environment;
use hopstep_protocol::BlobId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use reach::Reached;
pub use reach::{Scope, note_pickled, watch_by_value};
use scope::Objects;
pub use watch::Watch;

use crate::link::Link;
use crate::refs::ObjectRef;
use crate::{imported, pickling};

/// Rises whenever more comes within the reach of tasks, or a module is imported.
static EPOCH: AtomicU64 = AtomicU64::new(0);
static LATEST: Mutex<Option<Arc<Latest>>> = Mutex::new(None);

/// A pickle that makes the client's changes as it is loaded.
pub struct State {
    pub id: BlobId,
    pub bytes: Bytes,
    /// The refs in it. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
}

/// A state, which holds for as long as the epoch is the same and the copies show no change.
struct Latest {
    epoch: u64,
    watch: Watch,
    objects: Objects,
    state: Option<Arc<State>>,
}

pub fn invalidate() {
    EPOCH.fetch_add(1, Relaxed);
}

/// The state for a launch, or `None` if nothing differs from what the imports leave. A task passes on its own.
///
/// Given a scope, it may be out of date in what that cannot reach.
pub fn current(py: Python<'_>, link: &Link, scope: Option<&Scope>) -> PyResult<Option<Arc<State>>> {
    if link.is_worker() {
        return Ok(applied::current());
    }
    let latest = LATEST.lock().clone();
    if let Some(latest) = latest.filter(|it| it.epoch == EPOCH.load(Relaxed) && !it.watch.has_changed(py)) {
        let has_refs = latest.state.as_ref().is_some_and(|state| !state.captured.is_empty());
        if !latest.objects.have_changed(py, scope.filter(|_| !has_refs))? {
            return Ok(latest.state.clone());
        }
    }
    loop {
        let epoch = EPOCH.load(Relaxed);
        let reached = reach::explore(py)?;
        let state = pack(py, &reached)?;
        // Pickling can show more code, which reads more globals.
        if epoch == EPOCH.load(Relaxed) {
            let (watch, objects) = reached.into_watch(py)?;
            let latest = Latest { epoch, watch, objects, state: state.clone() };
            let earlier = LATEST.lock().replace(Arc::new(latest));
            drop(earlier);
            return Ok(state);
        }
    }
}

/// Raises if the ref is of a client that has shut down.
#[pyfunction]
pub fn check_ref(found: &Bound<'_, ObjectRef>) -> PyResult<()> {
    found.get().live_id().map(drop)
}

fn pack(py: Python<'_>, reached: &Reached<'_>) -> PyResult<Option<Arc<State>>> {
    let all = (edits::by_module(py, reached)?, baseline::modules(), environment::changes(reached));
    let packed = imported!(py, "hopstep._state", "pack")?.call1(all)?;
    if packed.is_none() {
        return Ok(None);
    }
    let pickled = pickling::dump(&packed, || "the module globals that the client has changed".into())?;
    Ok(Some(Arc::new(State { id: BlobId::of(&pickled.bytes), bytes: pickled.bytes, captured: pickled.refs })))
}
