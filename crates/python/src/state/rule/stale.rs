//! Whether the client has run a set-up, and only then changed a setting that it reads.
//!
//! A worker's would use the new setting, which neither the plain call nor Ray does. This only ever raises.

use std::sync::LazyLock;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::conflicts::Conflicts;
use super::lookups::some_items;
use super::places::changes;
use super::set_ups::SetUp;
use super::steps::{How, Slot, name};
use super::things::Key;
use super::walk::{Facts, Read, Write};
use crate::state::origins::reloads;
use crate::state::shape::is_constant;

/// The hash of each setting at the first launch that found a set-up done, by its label and the count of reloads.
type Seen = FxHashMap<(String, Slot, u64), isize>;

/// By the label of the set-up's guard. The text does not show the order of a loop's turns, or of a notebook's cells.
static SEEN: LazyLock<Mutex<FxHashMap<String, Seen>>> = LazyLock::new(Mutex::default);

/// The client has reset it, or has not run it.
pub fn forget(guard: &str) {
    SEEN.lock().remove(guard);
}

impl Conflicts<'_, '_> {
    /// One such setting.
    pub fn later_setting(&mut self, set_up: &SetUp) -> PyResult<Option<Key>> {
        let (task, client) = (self.task, &self.client.facts);
        let is_renewed = client.cleared.contains(&set_up.guard.0)
            || client.writes_to(set_up.guard).any(|it| !task.runs(it.code.id()) || it.how == How::Removes)
            || self.is_loaded_again(set_up.guard);
        if is_renewed {
            return Ok(None);
        }
        let frames = client.runs_of.get(&task.runs[set_up.frame].code.id());
        let runs = first_offsets(client, frames.into_iter().flatten().map(|it| (*it, set_up.block.start)));
        for Read { place, slot, .. } in settings_of(set_up, task) {
            let by_any_name = client.writes_to((place.0, Some(name!(self.things.py, "*"))));
            let mut writes: Vec<_> = client.writes_to(place).chain(by_any_name).collect();
            writes.retain(|it| self.may_replace(it, slot) && self.may_have_run(it));
            let is_later = |write: &&Write| {
                let sets = first_offsets(client, [(write.frame, write.step().offset)]);
                let orders: Vec<_> = sets.iter().filter_map(|(it, at)| Some(runs.get(it)?.cmp(at))).collect();
                orders.iter().any(|it| it.is_lt()) && orders.iter().all(|it| it.is_le())
            };
            if self.has_moved(set_up.guard, place, slot) == Some(true)
                || !writes.is_empty() && writes.iter().all(is_later) && self.has_changed(place, slot)?
            {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Since an earlier launch that found the set-up done. `None` if it is no constant.
    fn has_moved(&mut self, guard: Key, place: Key, slot: Slot) -> Option<bool> {
        let things = &mut *self.things;
        let mut value = things.value_in(place).and_then(|it| things.object(it))?;
        if let Slot::Word(key) = slot {
            value = some_items(&value, Some(&[key.object(things.py).clone().into_any()]))?.pop()?;
        }
        let hash = is_constant(&value).then(|| value.hash().ok())??;
        let (guard, setting) = (things.label(guard), (things.label(place), slot, reloads()));
        Some(*SEEN.lock().entry(guard).or_default().entry(setting).or_insert(hash) != hash)
    }

    fn may_replace(&self, write: &Write, slot: Slot) -> bool {
        let keys = self.things.constants(&write.key).filter(|_| slot != Slot::Any);
        (write.place.1.is_some() || write.how == How::Assigns)
            && keys.is_none_or(|all| all.iter().any(|it| Slot::of(it) == slot))
    }

    /// If any key may have been read, a new one does not count.
    fn has_changed(&mut self, place: Key, slot: Slot) -> PyResult<bool> {
        if place.1.is_some() {
            return self.things.is_changed(place);
        }
        let changes = self.things.object(place.0).and_then(|it| changes(&it)).unwrap_or_default();
        Ok(changes.iter().any(|(step, was_empty)| match slot {
            Slot::Word(word) => step.trim_matches(['[', ']', '\'', '"']) == &*word,
            _ => !step.is_empty() && !was_empty,
        }))
    }
}

/// Those from which it may make what it keeps.
fn settings_of(set_up: &SetUp, task: &Facts) -> Vec<Read> {
    let first = &task.runs[set_up.frame];
    let behind = |input| {
        set_up
            .store
            .iter()
            .flat_map(|it| first.code.behind(*it, input))
            .map(|it| it.offset)
            .collect::<FxHashSet<_>>()
    };
    let (value, key) = (behind(0), behind(2));
    // Where no branch encloses it, its function's other work is no part of it.
    let is_enclosed = set_up.store.is_none() || set_up.block.start > 0;
    let is_part = |frame, offset| {
        frame != set_up.frame || value.contains(&offset) || is_enclosed && set_up.block.contains(&offset)
    };
    let (mut stack, mut seen, mut reads) = (vec![set_up.frame], FxHashSet::default(), Vec::<Read>::new());
    while let Some(frame) = stack.pop() {
        let run = &task.runs[frame];
        reads.extend(run.reads.iter().filter(|it| is_part(frame, it.offset)));
        for &(offset, callee) in run.calls.iter().filter(|(at, _)| is_part(frame, *at)) {
            let is_aside = task.runs[callee].writes.iter().all(|it| task.writes[*it].how == How::Uses)
                && run.code.steps.iter().any(|it| it.offset == offset && it.is_discarded);
            stack.extend((!is_aside && seen.insert(callee)).then_some(callee));
        }
    }
    // One that has a setting in its key, or looks at it first, runs again by itself.
    let is_looked_at = |at| key.contains(&at) || at < set_up.block.start && !value.contains(&at);
    let tested: FxHashSet<_> =
        first.reads.iter().filter(|it| is_looked_at(it.offset)).map(|it| (it.place, it.slot)).collect();
    reads.retain(|it| !tested.contains(&(it.place, it.slot)) && task.writes_to(it.place).next().is_none());
    reads
}

/// For each frame that leads to one of these offsets in these frames, its first offset that does.
fn first_offsets(facts: &Facts, ends: impl IntoIterator<Item = (usize, usize)>) -> FxHashMap<usize, usize> {
    let (mut stack, mut found) = (Vec::from_iter(ends), FxHashMap::default());
    while let Some((frame, offset)) = stack.pop() {
        let first = found.entry(frame).or_insert_with(|| {
            let callers = facts.runs[frame].callers.iter().flatten();
            stack.extend(callers.map(|(it, step)| (*it, facts.runs[*it].code.steps[*step].offset)));
            offset
        });
        *first = offset.min(*first);
    }
    found
}
