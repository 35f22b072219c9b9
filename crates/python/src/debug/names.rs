//! The ids of an adopted attempt's refs. Each has become the ref that its adopter passed, and shows that id.
//!
//! Messages keep the old ids, which the node replaces. No adoption changes a hash that has been taken.

use std::collections::BTreeMap;

use hopstep_protocol::debug::Renames;
use hopstep_protocol::{ObjectId, Ticket};
use hopstep_tracer::Flag;
use parking_lot::Mutex;

#[derive(Default)]
struct Names {
    /// From each new id to the one that the attempt began with.
    first: Renames,
    /// From that one to the latest.
    present: Renames,
}

impl Names {
    fn first(&self, id: ObjectId) -> ObjectId {
        self.first.get(&id).copied().unwrap_or(id)
    }
}

/// Locked only with Python's lock held, so a fork never finds it taken. A ref can outlive its attempt.
static NAMES: Mutex<BTreeMap<Ticket, Names>> = Mutex::new(BTreeMap::new());

pub fn rename(ticket: Ticket, renames: &Renames) {
    Flag::Renamed.set(true);
    let mut all = NAMES.lock();
    let names = all.entry(ticket).or_default();
    for (old, new) in renames {
        let first = names.first(*old);
        names.first.entry(*new).or_insert(first);
        names.present.insert(first, *new);
    }
}

#[inline]
fn look_up(ticket: Ticket, find: impl FnOnce(&Names) -> Option<ObjectId>) -> Option<ObjectId> {
    if Flag::Renamed.is_set() {
        hopstep_tracer::out_of_line(|| NAMES.lock().get(&ticket).and_then(find))
    } else {
        None
    }
}

/// What refs are compared by.
#[inline]
pub fn first(ticket: Ticket, id: ObjectId) -> ObjectId {
    look_up(ticket, |names| Some(names.first(id))).unwrap_or(id)
}

/// What the ref is called in the rest of the cluster.
#[inline]
pub fn present(ticket: Ticket, id: ObjectId) -> ObjectId {
    look_up(ticket, |names| names.present.get(&names.first(id)).copied()).unwrap_or(id)
}
