//! Whether the client has set, by other code, a place that is the worker's own.
//!
//! This only ever raises. It follows the client's code as the task's is followed.

use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyInt, PyString};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lookups::some_items;
use super::places::changes;
use super::steps::{Code, CodeId, How, Verb, name};
use super::things::{DERIVED, GIVEN, Id, Key, MOCK, Thing, Things};
use super::walk::{Facts, Walk, Write};
use crate::imported;
use crate::state::part::dict_of;
use crate::state::shape::is_constant;

type WithGlobals<'py> = (Bound<'py, PyAny>, Bound<'py, PyDict>);

/// What the client's own code may have done.
#[derive(Default)]
pub struct Client {
    pub facts: Facts,
    /// The code that is under way, and the top levels that a worker does not run.
    running: FxHashSet<CodeId>,
    /// The writes that change each place, at any depth.
    within: FxHashMap<Key, Vec<usize>>,
}

impl Client {
    /// It starts from the script, what is running, and modules that only a library imports.
    pub fn walk<'py>(things: &mut Things<'py>, task: &Facts) -> PyResult<Self> {
        let homes: FxHashSet<&str> = task.homes.iter().map(|it| &**it).collect();
        let roots = imported!(things.py, "hopstep._modules._rule", "clients_code")?.call1((homes,))?;
        let (functions, tops): (Vec<Bound<'py, PyAny>>, Vec<WithGlobals<'py>>) = roots.extract()?;
        let mut called: Vec<_> = functions.iter().map(|it| things.of(it)).collect();
        let mut walk = Walk::new(things, Vec::new(), Some(task));
        for (code, globals) in &tops {
            let (module, home, package) = walk.home_of(globals);
            called.extend(walk.top_level(code, module, &home, &package));
        }
        let (facts, mut within) = (walk.run(&[], &called)?, FxHashMap::<_, Vec<_>>::default());
        let mut around = FxHashMap::default();
        for (index, write) in facts.writes.iter().enumerate() {
            let places =
                around.entry(write.place).or_insert_with(|| things.around(write.place, &facts, true));
            for place in places.iter().filter(|it| **it != write.place).chain([&write.place]) {
                within.entry(*place).or_default().push(index);
            }
        }
        Ok(Self { facts, running: tops.iter().map(|(code, _)| code.as_ptr().addr()).collect(), within })
    }

    fn writes_within(&self, place: Key) -> impl Iterator<Item = &Write> {
        self.within.get(&place).into_iter().flatten().map(|it| &self.facts.writes[*it])
    }
}

pub struct Conflicts<'a, 'py> {
    pub things: &'a mut Things<'py>,
    pub task: &'a Facts,
    pub client: &'a Client,
    /// When the task first reads anything of its own. What it writes before that is no lazy set-up.
    pub first_test: usize,
    /// The client has code that sets these, which has not had its effect yet.
    pub watched: Vec<Key>,
}

impl Conflicts<'_, '_> {
    pub fn is_set_by_other_code(&mut self, place: Key) -> PyResult<bool> {
        for write in self.client.writes_within(place) {
            if self.sets(write)? && (!self.task.runs(write.code.id()) || self.is_a_setting(write)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An empty value that the client has given it is as good as the import's.
    pub fn is_reset(&mut self, place: Key) -> bool {
        let (value, task) = (self.things.value_in(place), self.task);
        let mut resets = self.client.writes_within(place).filter(|it| !task.runs(it.code.id()));
        self.things.is_blank(value) && resets.any(|it| self.may_have_run(it))
    }

    /// `writes` are the task's.
    pub fn check(&mut self, place: Key, writes: &[&Write]) -> PyResult<Option<String>> {
        if !self.task.finds_earlier(place, writes.iter().copied()) {
            return Ok(None);
        }
        let by_any_name = self.is_plain(place).then(|| (place.0, Some(name!(self.things.py, "*"))));
        let client = self.client;
        for write in [place].into_iter().chain(by_any_name).flat_map(|it| client.writes_within(it)) {
            if !(self.is_a_setting(write) && self.sets(write)?) {
                continue;
            }
            if self.may_have_run(write) {
                let (label, location) = (self.things.label(place), write.location());
                let why = writes
                    .first()
                    .map_or("it is a cache".to_owned(), |it| format!("{} writes it too", it.location()));
                return Ok(Some(format!(
                    "the client has set {label}, in {location}, but {why}, so a worker has its own. Call \
                     hopstep.share(\"{label}\") to send the client's value, or hopstep.per_worker(\"{label}\") to \
                     let each worker have its own"
                )));
            }
            if !write.is_clear() {
                self.watched.extend([place, write.place]);
            }
        }
        let is_repeated =
            self.hands_out_numbers(place, writes) && client.writes_within(place).next().is_some();
        Ok(is_repeated.then(|| {
            let label = self.things.label(place);
            format!(
                "the client has taken numbers from {label}, and each worker would give them out again. Call \
                 hopstep.share(\"{label}\") to let tasks go on from the client's, or hopstep.per_worker(\"{label}\") to \
                 let each worker have its own"
            )
        }))
    }

    /// Whether it is like the settings that a file's keys name.
    fn is_plain(&mut self, place: Key) -> bool {
        let value = self.things.value_in(place).and_then(|it| self.things.object(it));
        place.1.is_some_and(|it| !it.starts_with('_'))
            && value.is_some_and(|it| {
                it.is_exact_instance_of::<PyString>()
                    || it.is_exact_instance_of::<PyInt>()
                    || it.is_exact_instance_of::<PyFloat>()
            })
    }

    /// A library's method that is called for its effect is taken to change its object.
    fn sets(&mut self, write: &Write) -> PyResult<bool> {
        let holder = write.place.0;
        let is_meant = self.client.running.contains(&write.code.id())
            || write.value.is_from_outside()
            || self.things.is_imported(holder);
        let is_method =
            !write.value.is_empty() && self.things.shape(holder) == Some(crate::state::shape::Shape::Opaque);
        Ok(write.how != How::Uses || is_method && is_meant && self.things.is_data(holder)?)
    }

    /// Whether a task's own code would not come to the same.
    fn is_a_setting(&self, write: &Write) -> bool {
        if write.how == How::Caches || self.is_memo(write) {
            return self.keeps_an_argument(write);
        }
        let (py, task, is_given) = (self.things.py, self.task, write.value.is_from_outside());
        let (tasks, read) = (|| task.writes_to(write.place), task.reads.get(&write.place));
        if !task.runs(write.code.id()) {
            let formula = |it: &Write| it.step().inputs.first().map(|made| it.code.formula(py, made, 6));
            return (write.how != How::Adds || read.is_some())
                && (self.client.running.contains(&write.code.id())
                    || is_given
                    || !self.is_lazy(write)
                    || tasks().all(|it| formula(it) != formula(write)));
        }
        if !task.finds_earlier(write.place, tasks()) {
            return false;
        }
        let is_direct = !task.runs(write.caller);
        let is_untested = tasks().all(|it| it.caller.is_some() && it.time < self.first_test);
        match write.how {
            How::Adds | How::Uses => is_given && is_direct,
            _ if is_given => {
                let has_its_own = tasks().any(|it| it.site() == write.site() && it.value.is_from_outside());
                !has_its_own || is_direct && !self.is_lazy(write) && (write.value.has(GIVEN) || is_untested)
            }
            How::Assigns if is_direct && tasks().next().is_some() => {
                // A worker that lacks a connection meets the error. One that lacks a token or a mode may not.
                let now = self
                    .things
                    .object(write.place.0)
                    .and_then(|it| dict_of(&it)?.get_item(write.place.1?.object(py)).ok()?);
                let is_only_recovered = now.is_some_and(|it| is_constant(&it))
                    && tasks().all(|it| task.is_recovery(it))
                    && !self.client.facts.is_recovery(write);
                is_untested || only_switches(py, &write.code) || is_only_recovered
            }
            _ => false,
        }
    }

    /// Whether its own function has tested first, as a lazy set-up does.
    fn is_lazy(&self, write: &Write) -> bool {
        let has_looked = self.client.facts.readers.contains(&(write.code.id(), write.place.0));
        write.code.tests_before(write.index) || has_looked && !write.step().is_certain
    }

    /// Whether the client has code that loads it again, whatever it holds.
    pub fn is_loaded_again(&self, place: Key) -> bool {
        let is_clients = |it: &Write| !self.task.runs(it.code.id()) || !self.task.runs(it.caller);
        let is_loaded =
            |it: &Write| it.how == How::Assigns && is_clients(it) && !self.is_lazy(it) && !self.is_memo(it);
        self.client.facts.writes_to(place).any(is_loaded)
    }

    /// It stores, under what it is given, what it has made of that, if that is not there yet.
    fn is_memo(&self, write: &Write) -> bool {
        let (step, is_call) = (write.step(), matches!(write.step().verb, Verb::Call(_)));
        let is_computed = !write.value.has(GIVEN) || write.value == write.key;
        let is_lazy = !step.is_certain || write.how != How::Adds && (is_call || write.code.has_handlers);
        let is_looked_up = is_call || self.client.facts.readers.contains(&(write.code.id(), write.place.0));
        write.key.is_from_outside()
            && is_computed
            && (is_lazy && is_looked_up
                || self.client.facts.takers.contains(&(write.code.id(), write.place.0)))
    }

    /// Whether what is there now can be its work.
    pub fn may_have_run(&mut self, write: &Write) -> bool {
        let (things, (holder, name)) = (&mut *self.things, write.place);
        let Some(object) = things.object(holder) else { return false };
        let now: Vec<Id> = match (write.how, name) {
            (How::Adds | How::Uses, _) => return true,
            (_, Some(name)) if &*name == "*" => return true,
            (How::Removes, Some(name)) => return things.attribute(holder, name).is_none(),
            (_, Some(name)) => things.attribute(holder, name).into_iter().collect(),
            (How::Removes, None) => {
                return changes(&object)
                    .iter()
                    .flatten()
                    .any(|(step, was_empty)| !step.is_empty() && !was_empty);
            }
            (_, None) => match things.constants(&write.key).and_then(|keys| some_items(&object, Some(&keys)))
            {
                Some(items) => items.iter().map(|it| things.of(it)).collect(),
                None => return true,
            },
        };
        let made = write.value.without(&[GIVEN, DERIVED]);
        now.into_iter().any(|it| made.is_empty() || made.iter().any(|made| self.may_be(it, made)))
    }

    /// Whether an object of the client's can be one that a write would store.
    fn may_be(&mut self, now: Id, made: Id) -> bool {
        let things = &mut *self.things;
        match things.get(made) {
            _ if made == MOCK => things.attribute(now, name!(things.py, "_mock_children")).is_some(),
            Thing::New(Some(class), _) => things.kind(now) == Some(class),
            Thing::New(None, _) => things.is_blank(Some(now)) || self.client.facts.filled.contains(&made),
            Thing::Real(_) if things.is_constant(made) => {
                let both = things.object(now).zip(things.object(made));
                both.is_some_and(|(now, made)| {
                    now.get_type().is(made.get_type()) && now.eq(made).unwrap_or(true)
                })
            }
            _ => true,
        }
    }
}

/// Whether it sets a flag, and nothing up.
fn only_switches(py: Python<'_>, code: &Code) -> bool {
    let acts = |verb: &Verb| {
        matches!(
            verb,
            Verb::SetGlobal(_)
                | Verb::SetCell(_)
                | Verb::SetAttribute(_)
                | Verb::SetItem
                | Verb::Call(_)
                | Verb::Spread
                | Verb::Import { .. }
        )
    };
    let [step] = code.steps.iter().filter(|it| acts(&it.verb)).collect::<Vec<_>>()[..] else { return false };
    code.input(step, 0)
        .any(|it| matches!(&it.verb, Verb::Constant(it) if it.bind(py).is_exact_instance_of::<PyBool>()))
}
