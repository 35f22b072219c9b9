//! The places in which a worker keeps what it has loaded. Their values tell when the client loads that again.

use pyo3::prelude::*;
use pyo3::types::PyInt;
use rustc_hash::{FxHashMap, FxHashSet};

use super::conflicts::Conflicts;
use super::set_ups::{SetUp, work_of};
use super::steps::{How, Step, Verb, is_one_of};
use super::things::{GIVEN, Key, Value};
use super::walk::{Facts, Write};
use crate::state::loaded::Growth;
use crate::state::shape::Shape;

impl<'a> Conflicts<'a, '_> {
    /// Those in or below `own`.
    pub fn loaded(&self, own: &FxHashSet<Key>, set_ups: &[SetUp]) -> FxHashMap<Key, Growth> {
        let (things, task) = (&*self.things, self.task);
        let in_set_ups: FxHashSet<_> = work_of(set_ups, task).writes.iter().map(|it| it.time).collect();
        // A count, a buffer and a scratch list keep nothing that was loaded.
        let kept = task.writes.iter().filter(|it| match it.how {
            How::Assigns | How::Caches => {
                (!it.is_certain || in_set_ups.contains(&it.time) || may_keep(task, it))
                    && !is_tally(task, it)
                    && (it.how == How::Caches || !is_statistic(things.py, task, it))
            }
            How::Adds => {
                let is_tested =
                    !it.step().is_certain && task.reads.get(&it.place).is_some_and(|read| *read < it.time);
                it.place.1.is_none()
                    && !matches!(it.step().verb, Verb::SetItem)
                    && (is_tested || in_set_ups.contains(&it.time))
            }
            How::Removes | How::Uses => false,
        });
        let places: FxHashSet<_> = kept
            .map(|it| things.place(it.place))
            .chain(set_ups.iter().filter(|it| it.store.is_none()).map(|it| it.guard))
            .collect();
        let is_loaded = |place: &Key| {
            task.finds_earlier(*place, task.writes_to(*place))
                && things.around(*place, task, true).iter().any(|it| own.contains(it))
        };
        let is_eviction = |it: &Write| {
            let stores = |code| {
                task.writes_to(it.place).any(|it| it.how == How::Assigns && Some(it.code.id()) == code)
            };
            it.how == How::Removes && !it.is_clear() && (stores(Some(it.code.id())) || stores(it.caller))
        };
        let may_renew = |it: &Write| match it.how {
            How::Removes => !(is_eviction(it) || task.runs(it.code.id()) && task.runs(it.caller)),
            How::Assigns => self.beside_key(it).next().is_some(),
            _ => false,
        };
        let growth = |place: Key| match place {
            (_, Some(_)) => Growth::Counts,
            _ if self.client.facts.writes_to(place).any(may_renew) => Growth::Counts,
            _ if things.shape(place.0) == Some(Shape::Opaque) || task.writes_to(place).any(is_eviction) => {
                Growth::Evicts
            }
            _ => Growth::Plain,
        };
        places.into_iter().filter(is_loaded).map(|it| (it, growth(it))).collect()
    }

    /// The constants that only the client gives to the function that stores an item, and that are not in its key.
    pub fn beside_key(&self, write: &Write) -> impl Iterator<Item = (usize, &'a Value)> {
        let (in_key, given) = (parameters_behind(write, 2), &self.client.facts.given);
        let others = (0..write.code.parameters.len()).filter(move |it| !in_key.contains(it));
        others
            .filter_map(|index| Some((index, given.get(&(write.code.id(), index))?)))
            .filter(|(_, it)| it.has(GIVEN) && self.things.constants(it).is_some())
    }
}

pub fn parameters_behind(write: &Write, input: usize) -> Vec<usize> {
    let behind = write.code.behind(write.index, input).into_iter();
    behind.filter_map(|it| if let Verb::Parameter(index) = it.verb { Some(index) } else { None }).collect()
}

/// Whether it may leave what is there, as `setdefault` and `table = table or load()` do.
fn may_keep(task: &Facts, write: &Write) -> bool {
    let mut reads = task.runs[write.frame].reads.iter().filter(|it| it.place == write.place);
    let mut inputs = write.code.input(write.step(), 0);
    inputs.any(|it| matches!(it.verb, Verb::Attribute(name) if &*name == "setdefault"))
        || reads.any(|read| write.code.input(write.step(), 0).any(|it| it.offset == read.offset))
}

/// Whether it only adds to what is there.
pub fn is_tally(task: &Facts, write: &Write) -> bool {
    let reads = task.runs[write.frame].reads.iter().filter(|it| it.place == write.place);
    let is_sum = |it: &Step| {
        matches!(it.verb, Verb::Computed)
            && it
                .inputs
                .iter()
                .flatten()
                .any(|it| reads.clone().any(|read| read.offset == write.code.steps[*it].offset))
    };
    write.code.input(write.step(), 0).any(is_sum)
}

/// Whether it begins a count, or notes a value that it has compared with the last, as for a high-water mark.
fn is_statistic(py: Python<'_>, task: &Facts, write: &Write) -> bool {
    let (code, step) = (&write.code, write.step());
    let is_read = |it: &Step| {
        task.runs[write.frame].reads.iter().any(|read| read.place == write.place && read.offset == it.offset)
    };
    let takes_the_last = |it: &Step| it.inputs.iter().flatten().any(|it| is_read(&code.steps[*it]));
    let is_number =
        |it: &Step| matches!(&it.verb, Verb::Constant(it) if it.bind(py).is_exact_instance_of::<PyInt>());
    if matches!(step.verb, Verb::Call(_)) {
        return code.input(step, 2).any(is_number);
    }
    let Some(stored) = step.inputs.first().map(|it| code.formula(py, it, 4)) else { return false };
    let compares = |it: &Step| {
        matches!(it.verb, Verb::Computed)
            && takes_the_last(it)
            && it.inputs.iter().any(|it| code.formula(py, it, 4) == stored)
    };
    let is_extreme = |it: &Step| {
        takes_the_last(it)
            && code
                .input(it, 0)
                .any(|it| matches!(it.verb, Verb::Global(name) if is_one_of(&name, "max min")))
    };
    code.input(step, 0).all(|it| is_extreme(it) || write.place.1.is_none() && is_number(it))
        || code.steps[..write.index].iter().any(compares)
}
