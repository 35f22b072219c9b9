//! The places in which a worker keeps what it has loaded. Their values tell when the client loads that again.

use rustc_hash::{FxHashMap, FxHashSet};

use super::conflicts::Conflicts;
use super::set_ups::{SetUp, work_of};
use super::steps::{How, Step, Verb};
use super::things::{GIVEN, Key, Value};
use super::walk::{Facts, Write};

impl<'a> Conflicts<'a, '_> {
    /// Those in or below `own`, each with whether an item that is new to the client may be a worker's old one.
    pub fn loaded(&self, own: &FxHashSet<Key>, set_ups: &[SetUp]) -> FxHashMap<Key, bool> {
        let (things, task) = (&*self.things, self.task);
        let in_set_ups: FxHashSet<_> = work_of(set_ups, task).writes.iter().map(|it| it.time).collect();
        // A count, a buffer and a scratch list keep nothing that was loaded.
        let kept = task.writes.iter().filter(|it| match it.how {
            How::Assigns | How::Caches => {
                (!it.is_certain || in_set_ups.contains(&it.time)) && !is_tally(task, it)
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
        let may_renew = |it: &Write| match it.how {
            How::Removes => !task.runs(it.code.id()),
            _ => self.beside_key(it).next().is_some(),
        };
        places
            .into_iter()
            .filter(is_loaded)
            .map(|it| (it, self.client.facts.writes_to(it).any(may_renew)))
            .collect()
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

/// Whether it only adds to what is there.
fn is_tally(task: &Facts, write: &Write) -> bool {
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
