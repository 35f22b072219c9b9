//! Values that an attempt has put, with refs inside. While nobody else has such a box, an adoption can replace its refs.

use hopstep_protocol::debug::Renames;
use hopstep_protocol::{ObjectId, Outcome, Payload, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects::{self, INLINE_BYTES};

use crate::adoption::renaming::{Use, given_refs, note_use, rename_in};
use crate::runtime::Host;
use crate::state::change_attempt;

/// The refs in any further box count as passed on.
const MAX_BOXES: usize = 1024;

pub(super) fn note_put(rt: &mut Runtime<impl Host>, by: Ticket, id: ObjectId, value: &Payload) {
    let Some(given) = given_refs(rt, by).filter(|_| !value.refs.is_empty()) else { return };
    // A large value's memory may be shared with the worker.
    if value.bytes.len() <= INLINE_BYTES && given.boxes.len() < MAX_BOXES {
        change_attempt(rt, by, |state| _ = state.refs.boxes.insert(id));
    } else {
        note_use(rt, by, value.refs.iter().copied(), Use::PassedOn);
        note_shown(rt, by, value.refs.iter().copied());
    }
}

/// Others may read these refs from now on, and so all that the boxes among them hold.
pub(super) fn note_shown(rt: &mut Runtime<impl Host>, by: Ticket, refs: impl IntoIterator<Item = ObjectId>) {
    let Some(given) = given_refs(rt, by).filter(|given| !given.boxes.is_empty()) else { return };
    let mut unvisited: Vec<_> = refs.into_iter().filter(|id| given.boxes.contains(id)).collect();
    while let Some(id) = unvisited.pop() {
        let mut is_box = false;
        change_attempt(rt, by, |state| is_box = state.refs.boxes.remove(&id));
        let inner = rt.objects.outcome(id).filter(|_| is_box).map(Outcome::refs).unwrap_or_default().to_vec();
        note_use(rt, by, inner.iter().copied(), Use::PassedOn);
        unvisited.extend(inner);
    }
}

pub(super) fn rename_in_boxes(rt: &mut Runtime<impl Host>, ticket: Ticket, renames: &Renames) {
    for id in given_refs(rt, ticket).map(|given| given.boxes.clone()).unwrap_or_default() {
        if let Some(Outcome::Value(mut value)) = rt.objects.outcome(id).cloned()
            && !rename_in(&mut value, renames).is_empty()
        {
            objects::replace_unshared(rt, id, value);
        }
    }
}
