//! Which values on a node have a pending ref inside them, at any depth. A process that keeps one keeps that ref too.

use hopstep_protocol::ObjectId;
use smallvec::SmallVec;

use crate::ref_map::Pages;
use crate::{Host, Runtime};

/// A loop may put one ref into any number of values. The first that are still held are remembered, and the last.
const MOST_AROUND_ONE: usize = 16;
/// Each task of a mass cancel is searched for, so a long chain of values is not followed to its end.
const MOST_FOUND: usize = 64;

/// For each ref that is pending or has refs in its value, the values that it is directly in. Some may have been freed.
#[derive(Default)]
pub(super) struct Nesting(Pages<SmallVec<[ObjectId; 1]>>);

impl Nesting {
    #[inline]
    pub(super) fn forget(&mut self, id: ObjectId) {
        if !self.0.is_empty() {
            self.0.remove(id);
        }
    }
}

pub(super) fn note_inside(rt: &mut Runtime<impl Host>, outer: ObjectId, inner: ObjectId) {
    if rt.me.is_guest() || rt.objects.outcome(inner).is_some_and(|it| it.refs().is_empty()) {
        return;
    }
    let around = rt.objects.nesting.0.get_or_insert_with(inner, SmallVec::new);
    around.retain(|id| rt.objects.table.contains_key(id));
    around.truncate(MOST_AROUND_ONE - 1);
    around.push(outer);
}

/// The values that lead to any of these refs, nearest first.
pub fn values_around(rt: &Runtime<impl Host>, mut refs: impl Iterator<Item = ObjectId>) -> Vec<ObjectId> {
    let (mut found, mut unvisited) = (Vec::new(), 0..);
    while let Some(id) = refs.next().or_else(|| found.get(unvisited.next()?).copied()) {
        for outer in rt.objects.nesting.0.get(id).into_iter().flatten() {
            if found.len() < MOST_FOUND && !found.contains(outer) {
                found.push(*outer);
            }
        }
    }
    found
}
