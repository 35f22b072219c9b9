//! What a call tells its actor of the files that the client has written, and the set-ups that it has run, since the
//! actor was made. A task has those with its function. See journal/3503-a-call-told-its-actor-nothing.md.
//!
//! Each call has all of it, as an actor that restarts knows only what it was made with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::TaskId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyWeakrefMethods, PyWeakrefReference};
use xxhash_rust::xxh3::xxh3_64;

use crate::function::RemoteFunction;
use crate::link::{Link, Port};
use crate::state::Watch;
use crate::{files, imported};

/// The arguments' pickle follows these opcodes, a length in eight bytes, the briefing, and `POP`. No value's begins so.
const PUSH: &[u8] = b"\x80\x05N0\x8e";
const POP: &[u8] = b"0";
const MOST_REMEMBERED: usize = 1 << 16;

/// The latest actors that this process has made.
static MADE: Mutex<BTreeMap<TaskId, Made>> = Mutex::new(BTreeMap::new());
/// In an actor: the hashes of those that it has read.
static READ: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

#[derive(Clone)]
struct Made {
    /// That of the files' description which came with its class.
    edition: u64,
    class: Arc<Class>,
}

struct Class {
    life: Py<PyWeakrefReference>,
    set_ups: Mutex<Option<Arc<SetUps>>>,
}

/// Those of a class that the client has run.
struct SetUps {
    /// Empty for none.
    pickle: Bytes,
    /// It shows that the client may have run another, as does a new edition, for an import.
    watch: Watch,
    edition: u64,
}

/// `edition` is from before the launch.
pub fn note_actor(actor: TaskId, life: &Bound<'_, RemoteFunction>, edition: u64) -> PyResult<()> {
    let weak = PyWeakrefReference::new(life)?.unbind();
    let mut made = MADE.lock();
    let known = made.values().rev().take(64).find(|it| it.class.life.is(&weak)).map(|it| it.class.clone());
    let class = known.unwrap_or_else(|| Arc::new(Class { life: weak, set_ups: Mutex::default() }));
    made.insert(actor, Made { edition, class });
    let oldest = (made.len() > MOST_REMEMBERED).then(|| made.pop_first());
    drop(made);
    drop(oldest);
    Ok(())
}

impl Class {
    fn set_ups(&self, py: Python<'_>, link: &Arc<Link>) -> PyResult<Bytes> {
        let (known, edition) = (self.set_ups.lock().clone(), files::edition());
        if let Some(known) = known.as_ref().filter(|it| it.edition == edition && !it.watch.has_changed(py)) {
            return Ok(known.pickle.clone());
        }
        let life = self.life.bind(py).upgrade_as::<RemoteFunction>()?;
        // A class that can no longer be pickled must not fail its actors' calls.
        let found = life.and_then(|it| RemoteFunction::ship(&it, link).ok()?.scope().set_ups(&it).ok());
        let (pickle, watch) = found
            .unwrap_or_else(|| (known.map(|it| it.pickle.clone()).unwrap_or_default(), Watch::default()));
        let earlier =
            self.set_ups.lock().replace(Arc::new(SetUps { pickle: pickle.clone(), watch, edition }));
        drop(earlier);
        Ok(pickle)
    }
}

/// What is to come before a call's arguments, if anything.
pub fn before_call(py: Python<'_>, link: &Arc<Link>, actor: TaskId) -> PyResult<Option<Vec<u8>>> {
    let (made, mut set_ups) = (MADE.lock().get(&actor).cloned(), Bytes::new());
    if matches!(link.port, Port::Client(_)) {
        files::before_launch(py)?;
        set_ups = made.as_ref().map(|it| it.class.set_ups(py, link)).transpose()?.unwrap_or_default();
    }
    let is_known = made.is_some_and(|it| it.edition == files::edition());
    let written = if is_known { Bytes::new() } else { files::described(Bytes::new()) };
    if written.is_empty() && set_ups.is_empty() {
        return Ok(None);
    }
    let (length, first) = ((8 + set_ups.len() + written.len()) as u64, set_ups.len() as u64);
    Ok(Some([PUSH, &length.to_le_bytes(), &first.to_le_bytes(), &set_ups, &written, POP].concat()))
}

fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u64::from_le_bytes(*length) as usize)
}

/// Gives the pickle without it. It comes first, as loading the arguments can import modules.
#[inline]
pub fn take(py: Python<'_>, pickle: Bytes) -> PyResult<Bytes> {
    let Some((briefing, rest)) = pickle.strip_prefix(PUSH).and_then(split) else { return Ok(pickle) };
    // Another client's files and imports are not those of the actor's code.
    if crate::worker::mailbox::with_current_call(py, |call| call.is_makers) == Some(true) {
        read(py, briefing)?;
    }
    Ok(pickle.slice_ref(rest.strip_prefix(POP).unwrap_or(rest)))
}

fn read(py: Python<'_>, briefing: &[u8]) -> PyResult<()> {
    let hash = xxh3_64(briefing);
    let is_new = !READ.lock().contains(&hash);
    let Some((set_ups, written)) = split(briefing).filter(|_| is_new) else { return Ok(()) };
    files::learn(py, written)?;
    if !set_ups.is_empty() {
        imported!(py, "hopstep._files.late_set_ups", "learn")?.call1((PyBytes::new(py, set_ups),))?;
    }
    READ.lock().insert(hash);
    Ok(())
}
