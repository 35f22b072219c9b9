//! Where a worker's own value would not be the client's, though only the task's code has written it.
//!
//! This only ever raises. See journal/1408-a-workers-own-ids-and-folders.md.

use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::conflicts::Conflicts;
use super::loads::{is_tally, parameters_behind};
use super::set_ups::{SetUp, work_of};
use super::steps::{How, Step, Verb};
use super::things::{Id, Key};
use super::walk::{Facts, Write};
use crate::state::shape::Shape;
use crate::state::steps::steps;

/// A place, the object there, and those of its attributes that the task reads unless it is a library's.
pub type Lent<'py> = (Bound<'py, PyAny>, Option<String>, Bound<'py, PyAny>, Option<Vec<String>>);

impl<'py> Conflicts<'_, 'py> {
    /// Whether the task hands out numbers from it, as the client has. A worker would begin them again.
    pub fn hands_out_numbers(&self, place: Key, writes: &[&Write]) -> bool {
        writes.iter().filter(|it| it.place == place).any(|write| {
            let (code, reads) = (&write.code, &self.task.runs[write.frame].reads);
            if place.1.is_none() {
                let name = |it: &Step| code.formula(self.things.py, &it.inputs[1], 3);
                let holder = match write.step().verb {
                    Verb::SetItem => Some(name(write.step())),
                    _ => code
                        .input(write.step(), 0)
                        .find_map(|it| Some(code.formula(self.things.py, it.inputs.first()?, 3))),
                };
                let is_its_length = |it: &&Step| {
                    matches!(it.verb, Verb::Call(_))
                        && it.inputs.len() == 2
                        && code
                            .input(it, 0)
                            .any(|it| matches!(it.verb, Verb::Global(name) if &*name == "len"))
                        && Some(name(it)) == holder
                };
                let value = if matches!(write.step().verb, Verb::SetItem) { 0 } else { 2 };
                return write.how == How::Assigns
                    && code.behind(write.index, value).iter().any(is_its_length);
            }
            let offsets = reads.iter().filter(|it| it.place == place).map(|it| (write.frame, it.offset));
            (write.how == How::Adds || is_tally(self.task, write))
                && write.step().is_certain
                && is_in_result(self.task, offsets.collect())
        })
    }

    /// Whether an item holds a constant that only the client gave to the memo, beside its key.
    pub fn keeps_an_argument(&self, write: &Write) -> bool {
        let in_value = parameters_behind(write, 0);
        let given = self.beside_key(write).filter(|(index, _)| in_value.contains(index));
        let of_task = |index| self.task.given.get(&(write.code.id(), index));
        let constants: Vec<_> = given
            .flat_map(|(index, it)| {
                it.known()
                    .filter(move |it| of_task(index).is_some_and(|all| !all.has(*it) && !all.is_vague()))
            })
            .filter_map(|it| self.things.object(it))
            .collect();
        let held = |it: &Bound<'py, PyAny>| steps(it).into_iter().flatten().map(|(_, it)| it);
        let items = self
            .things
            .object(write.place.0)
            .filter(|_| !constants.is_empty())
            .into_iter()
            .flat_map(|it| held(&it));
        items.flat_map(|it| held(&it).chain([it])).any(|it| constants.iter().any(|constant| constant.is(&it)))
    }

    /// Whether it makes a folder of its own, which code that no task runs asks for too.
    pub fn shares_a_new_folder(&self, set_up: &SetUp) -> bool {
        let (task, client) = (self.task, &self.client.facts);
        let code = &task.runs[set_up.frame].code;
        let is_maker =
            |it: &&Step| matches!(it.verb, Verb::Global(name) | Verb::Attribute(name) if &*name == "mkdtemp");
        let returns = (0..code.steps.len()).filter(|it| matches!(code.steps[*it].verb, Verb::Return { .. }));
        let kept: Vec<_> = set_up.store.map_or_else(|| returns.collect(), |it| vec![it]);
        let frames = client.runs_of.get(&code.id()).into_iter().flatten();
        let mut callers = frames.flat_map(|it| client.runs[*it].callers.iter().flatten());
        kept.into_iter().any(|it| code.behind(it, 0).iter().any(is_maker))
            && self.holds_a_path(set_up.guard)
            && callers.any(|(frame, step)| {
                let caller = &client.runs[*frame].code;
                !task.runs(caller.id()) && !caller.steps[*step].is_discarded
            })
    }

    fn holds_a_path(&self, (holder, name): Key) -> bool {
        let ask = crate::imported!(self.things.py, "hopstep._modules._lent", "holds_a_path");
        ask.and_then(|it| it.call1((self.things.object(holder), name.as_deref()))?.is_truthy())
            .unwrap_or(false)
    }

    /// The objects in `left` on which only the client has let a library work.
    pub fn lent(&self, left: &FxHashSet<Key>, set_ups: &[SetUp]) -> Vec<Lent<'py>> {
        let (things, task, client) = (&*self.things, self.task, &self.client.facts);
        let in_set_ups: FxHashSet<_> = work_of(set_ups, task).writes.iter().map(|it| it.time).collect();
        let is_written =
            |id: Id| task.writes.iter().any(|it| it.place.0 == id && !in_set_ups.contains(&it.time));
        let objects: FxHashSet<_> = client.lent.difference(&task.lent).map(|(it, _)| *it).collect();
        let mut found = Vec::new();
        for id in objects.into_iter().filter(|it| !things.is_imported(*it) && !is_written(*it)) {
            let read = task.reads.keys().filter(|it| it.0 == id).filter_map(|it| Some(it.1?.to_string()));
            let read = (things.shape(id) == Some(Shape::Record)).then(|| read.collect::<Vec<_>>());
            for (holder, name) in
                client.found_in.get(&id).into_iter().flatten().filter(|it| left.contains(it))
            {
                let both = things.object(*holder).zip(things.object(id));
                found.extend(
                    both.map(|(holder, it)| (holder, name.map(|it| it.to_string()), it, read.clone())),
                );
            }
        }
        found
    }
}

/// Whether the value of one of these steps, each a frame and an offset, is a part of what the task returns.
fn is_in_result(task: &Facts, mut stack: Vec<(usize, usize)>) -> bool {
    let mut seen = FxHashSet::default();
    while let Some((frame, offset)) = stack.pop() {
        let (run, mut parts, mut is_returned) = (&task.runs[frame], FxHashSet::default(), false);
        for (index, step) in run.code.steps.iter().enumerate() {
            let takes_one = step.inputs.iter().flatten().any(|it| parts.contains(it));
            let keeps = matches!(
                step.verb,
                Verb::Local | Verb::Computed | Verb::InPlace | Verb::Container(_) | Verb::Merge { .. }
            );
            parts.extend((step.offset == offset || takes_one && keeps).then_some(index));
            is_returned |= takes_one && matches!(step.verb, Verb::Return { .. });
        }
        for caller in run.callers.iter().filter(|it| is_returned && seen.insert(**it)) {
            let Some((frame, step)) = *caller else { return true };
            stack.push((frame, task.runs[frame].code.steps[step].offset));
        }
    }
    false
}
