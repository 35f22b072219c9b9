//! Follows code over the client's objects, without running any, to find what it reads and writes.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use pyo3::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::calls::Arguments;
use super::steps::{Code, CodeId, How, Name, Slot, Step, Verb, name};
use super::things::{DERIVED, GIVEN, Id, Key, Thing, Things, UNKNOWN, Value, derived, taint};

/// Code may read what later code stores, so it is followed again until nothing is new.
const MOST_TURNS: usize = 3;
/// A new container's further keys are not told apart.
const MOST_SLOTS: usize = 24;

/// A piece of code, and the index of one of its steps.
pub type Site = (CodeId, usize);

pub struct Function {
    pub code: Arc<Code>,
    /// The module that has its globals, or a stand-in for one.
    pub module: Id,
    pub home: Name,
    pub package: Name,
    pub cells: Vec<(Name, Id)>,
    pub defaults: Vec<(Name, Id)>,
}

pub struct Frame {
    pub function: usize,
    /// For each parameter.
    pub given: Vec<Value>,
    pub caller: Option<CodeId>,
    pub is_certain: bool,
    pub result: Value,
    pub turn: usize,
}

#[derive(Clone, Copy, Default)]
pub struct At {
    pub frame: Option<usize>,
    pub step: usize,
    pub is_certain: bool,
    pub is_target: bool,
    pub is_discarded: bool,
    pub is_guess: bool,
    pub has_called_library: bool,
    pub depth: usize,
}

pub struct Write {
    pub place: Key,
    pub how: How,
    pub value: Value,
    pub key: Value,
    pub code: Arc<Code>,
    pub frame: usize,
    pub index: usize,
    pub caller: Option<CodeId>,
    pub home: Name,
    /// Its step is, and so is each call that leads to it.
    pub is_certain: bool,
    pub time: usize,
}

/// Of something that an import made.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Read {
    pub place: Key,
    pub slot: Slot,
    pub offset: usize,
}

/// One piece of code, as it is called with some arguments.
pub struct Run {
    pub code: Arc<Code>,
    /// The frames that it calls, and at which offsets. Guesses are left out.
    pub calls: FxHashSet<(usize, usize)>,
    /// The frames and steps that call it. `None` is for the start of the walk.
    pub callers: FxHashSet<Option<(usize, usize)>>,
    pub reads: FxHashSet<Read>,
    pub writes: Vec<usize>,
}

/// What a walk has found.
#[derive(Default)]
pub struct Facts {
    pub writes: Vec<Write>,
    /// When each was first read.
    pub reads: FxHashMap<Key, usize>,
    /// Where each object was found.
    pub found_in: FxHashMap<Id, FxHashSet<Key>>,
    /// Where each constant was found. `None` is for the code itself.
    pub sources: FxHashMap<Id, FxHashSet<Option<Key>>>,
    /// The caches whose `cache_clear` is named.
    pub cleared: FxHashSet<Id>,
    /// The program's objects that the client gives to libraries.
    pub handed: FxHashSet<Id>,
    /// The objects that are given to a library, or else with the name of their own method that is called.
    pub lent: FxHashSet<Key>,
    /// By frame.
    pub runs: Vec<Run>,
    /// The frames of each piece of code that can run.
    pub runs_of: FxHashMap<CodeId, Vec<usize>>,
    /// By parameter.
    pub given: FxHashMap<(CodeId, usize), Value>,
    /// The code that looks into each container, and the part of it that takes items out.
    pub readers: FxHashSet<(CodeId, Id)>,
    pub takers: FxHashSet<(CodeId, Id)>,
    /// The texts that each call gives to a library, and whether it gives anything from outside.
    pub texts: FxHashMap<Site, Value>,
    /// The calls of a library's functions that are made only for their effect.
    pub effects: FxHashSet<Site>,
    /// The frames and offsets at which a task launches a child.
    pub launches: FxHashSet<(usize, usize)>,
    /// Cached functions and properties, with their code.
    pub cached: Vec<(Key, Arc<Code>)>,
    pub homes: FxHashSet<Name>,
    /// The new containers that are given any items.
    pub filled: FxHashSet<Id>,
    /// The program's classes whose objects the first functions may return.
    pub returned: Vec<Id>,
    by_place: FxHashMap<Key, Vec<usize>>,
}

pub struct Walk<'a, 'py> {
    pub py: Python<'py>,
    pub things: &'a mut Things<'py>,
    /// With those of a task, this is a walk of the client's code.
    pub task: Option<&'a Facts>,
    pub facts: Facts,
    pub at: At,
    /// What is not known may be an object of one of these.
    pub classes: Vec<Id>,
    pub made_classes: FxHashSet<Id>,
    pub guesses: FxHashMap<Name, Value>,
    /// The results of this turn's calls that have many possible callees.
    pub wide_calls: FxHashMap<(Value, Arguments), Value>,
    pub by_part: FxHashMap<(Id, Name), Value>,
    pub stored: FxHashMap<Key, Value>,
    pub items: FxHashMap<Id, Vec<(Slot, Value)>>,
    pub functions: Vec<Function>,
    pub function_at: FxHashMap<u64, usize>,
    pub frames: Vec<Frame>,
    pub frame_for: FxHashMap<(usize, CodeId, Vec<Value>), usize>,
    pub counts: FxHashMap<CodeId, usize>,
    pub waiting: VecDeque<usize>,
    pub unimported: FxHashMap<String, Value>,
    /// By module: the functions that have replaced themselves in these globals.
    pub replaced: FxHashMap<Id, Vec<(Name, Id)>>,
    pub mentioned: Option<FxHashSet<String>>,
    /// What a library has been taken to call the methods of, in each turn.
    pub called_back: FxHashSet<(Id, usize)>,
    pub with_unnamed: FxHashSet<(Id, usize)>,
    pub operated: FxHashSet<(Id, usize)>,
    pub turn: usize,
    pub has_grown: bool,
    write_at: FxHashMap<(Key, usize, usize), usize>,
    clock: usize,
    error: Option<PyErr>,
}

impl Write {
    pub fn step(&self) -> &Step {
        &self.code.steps[self.index]
    }

    pub fn site(&self) -> Site {
        (self.code.id(), self.index)
    }

    pub fn location(&self) -> String {
        let name = self.code.path.split(".<").next().filter(|it| *it != "<module>");
        match (&*self.home, name) {
            ("__main__", Some(name)) => format!("the script's {name}"),
            ("__main__", None) => "the script".to_owned(),
            (home, Some(name)) => format!("{home}.{name}"),
            (home, None) => format!("the import of {home}"),
        }
    }

    pub fn is_clear(&self) -> bool {
        let is_named = |it: &Step| matches!(&it.verb, Verb::Attribute(name) if &**name == "clear");
        self.how == How::Removes && self.code.input(self.step(), 0).any(is_named)
    }

    /// Whether it is sure to leave nothing of what was there.
    pub fn replaces(&self, place: Key) -> bool {
        let is_whole = self.is_clear() || self.how == How::Assigns && place.1.is_some();
        self.is_certain && is_whole && self.place == place
    }
}

impl Facts {
    pub fn writes_to(&self, place: Key) -> impl Iterator<Item = &Write> + Clone {
        let all = self.by_place.get(&place).into_iter().flatten().map(|it| &self.writes[*it]);
        all.filter(|it| it.how != How::Uses)
    }

    /// Whether the code has that constant only from places that it writes, and so a worker's would not.
    pub fn is_echo(&self, constant: Id) -> bool {
        let is_written = |it: &Option<Key>| it.is_some_and(|it| self.writes_to(it).next().is_some());
        self.sources.get(&constant).is_some_and(|all| all.iter().all(is_written))
    }

    /// Whether the task can read what was there before it, in spite of its `writes`.
    pub fn finds_earlier<'a>(&self, place: Key, mut writes: impl Iterator<Item = &'a Write>) -> bool {
        self.reads.get(&place).is_some_and(|read| {
            !writes.any(|it| it.time < *read && it.replaces(place))
                || self.launches.iter().any(|it| self.is_read_by_child(place, *it))
        })
    }

    /// A child has another process, so only its own writes come before its reads.
    fn is_read_by_child(&self, place: Key, (frame, offset): (usize, usize)) -> bool {
        let called = self.runs[frame].calls.iter().filter(|(at, _)| *at == offset);
        let mut stack: Vec<_> = called.map(|(_, it)| *it).collect();
        let mut frames: FxHashSet<_> = stack.iter().copied().collect();
        while let Some(frame) = stack.pop() {
            stack.extend(self.runs[frame].calls.iter().map(|(_, it)| *it).filter(|it| frames.insert(*it)));
        }
        frames.iter().any(|it| self.runs[*it].reads.iter().any(|it| it.place == place))
            && !self
                .writes_to(place)
                .any(|it| frames.contains(&it.frame) && it.step().is_certain && it.how != How::Adds)
    }

    /// Whether only an error leads to it.
    pub fn is_recovery(&self, write: &Write) -> bool {
        let (mut stack, mut seen) = (vec![Some((write.frame, write.index))], FxHashSet::default());
        while let Some(caller) = stack.pop() {
            let Some((frame, step)) = caller else { return false };
            if !self.runs[frame].code.steps[step].is_recovery && seen.insert(frame) {
                stack.extend(&self.runs[frame].callers);
            }
        }
        true
    }

    pub fn runs(&self, code: impl Into<Option<CodeId>>) -> bool {
        code.into().is_some_and(|it| self.runs_of.contains_key(&it))
    }
}

impl<'a, 'py> Walk<'a, 'py> {
    pub fn new(things: &'a mut Things<'py>, classes: Vec<Id>, task: Option<&'a Facts>) -> Self {
        let (facts, at, by_part, wide_calls, guesses, stored, items, functions, function_at, frames) =
            Default::default();
        let (
            frame_for,
            counts,
            waiting,
            unimported,
            mentioned,
            called_back,
            with_unnamed,
            operated,
            write_at,
        ) = Default::default();
        let (py, made_classes) = (things.py, classes.iter().copied().collect());
        Self {
            py,
            things,
            task,
            facts,
            at,
            classes,
            made_classes,
            guesses,
            by_part,
            wide_calls,
            stored,
            items,
            functions,
            function_at,
            frames,
            frame_for,
            counts,
            waiting,
            unimported,
            mentioned,
            called_back,
            with_unnamed,
            operated,
            replaced: FxHashMap::default(),
            turn: 0,
            has_grown: true,
            write_at,
            clock: 0,
            error: None,
        }
    }

    /// `first` are sure to be called.
    pub fn run(mut self, first: &[Id], others: &[Id]) -> PyResult<Facts> {
        let given = Arguments::any(if self.task.is_some() { UNKNOWN } else { GIVEN });
        let mut returned = Value::NOTHING;
        while self.turn < MOST_TURNS && std::mem::take(&mut self.has_grown) {
            self.turn += 1;
            self.guesses.clear();
            self.wide_calls.clear();
            for (index, function) in first.iter().chain(others).enumerate() {
                self.at.is_certain = index < first.len();
                returned |= self.call(&(*function).into(), &given);
            }
            while let Some(frame) = self.waiting.pop_front() {
                self.enter(frame);
            }
        }
        self.facts.returned = self.classes_in(&returned);
        self.facts.filled = self.items.into_keys().collect();
        self.error.map_or(Ok(self.facts), Err)
    }

    fn classes_in(&self, value: &Value) -> Vec<Id> {
        let mut held = FxHashMap::<Id, Value>::default();
        let items =
            self.items.iter().flat_map(|(holder, items)| items.iter().map(move |(_, it)| (holder, it)));
        for (holder, value) in items.chain(self.stored.iter().map(|((holder, _), it)| (holder, it))) {
            held.entry(*holder).or_default().add(value);
        }
        let (mut found, mut stack): (FxHashSet<_>, Vec<_>) = (value.iter().collect(), value.iter().collect());
        while let Some(id) = stack.pop() {
            stack.extend(held.get(&id).into_iter().flat_map(Value::iter).filter(|it| found.insert(*it)));
        }
        let class = |it| if let Thing::New(class, _) = self.things.get(it) { class } else { None };
        found.into_iter().filter_map(class).collect::<Value>().iter().collect()
    }

    /// The first error ends the walk.
    pub fn checked<T>(&mut self, result: PyResult<T>) -> Option<T> {
        result.map_err(|error| self.error.get_or_insert(error)).ok()
    }

    pub fn function(&self) -> Option<&Function> {
        Some(&self.functions[self.frames[self.at.frame?].function])
    }

    pub fn code(&self) -> Option<CodeId> {
        Some(self.function()?.code.id())
    }

    /// The same each time that this step is taken in this frame.
    pub fn make(
        &mut self,
        class: Option<Id>,
        items: impl IntoIterator<Item = (Slot, Value)>,
        tag: impl Hash,
    ) -> Id {
        let new = self.stand_in(class, (self.at.frame, self.at.step, tag));
        items.into_iter().for_each(|(slot, value)| self.put(new, slot, &value));
        new
    }

    pub fn stand_in(&mut self, class: Option<Id>, site: impl Hash) -> Id {
        self.things.one(Thing::New(class, FxBuildHasher.hash_one(site)))
    }

    fn put(&mut self, new: Id, slot: Slot, value: &Value) {
        let items = self.items.entry(new).or_default();
        let slot = if items.len() < MOST_SLOTS || items.iter().any(|(it, _)| *it == slot) {
            slot
        } else {
            Slot::Any
        };
        match items.iter_mut().find(|(it, _)| *it == slot) {
            Some((_, held)) => self.has_grown |= self.things.add(held, value),
            None => items.push((slot, value.clone())),
        }
    }

    /// What is in that place now, or what the code stores there.
    pub fn found(&mut self, place: Key, mut value: Value) -> Value {
        self.clock += 1;
        if place.1.is_some() {
            self.note_read(place, Slot::Any);
        }
        for id in value.iter() {
            if self.things.is_constant(id) {
                self.note_source(id, Some(place));
                continue;
            }
            self.facts.found_in.entry(id).or_default().insert(place);
            if !self.at.is_target {
                self.facts.reads.entry((id, None)).or_insert(self.clock);
            }
        }
        if !self.at.is_target && !self.things.is_new(place.0) {
            self.facts.reads.entry(place).or_insert(self.clock);
        }
        value.add(self.stored.get(&place).unwrap_or(&Value::NOTHING));
        value
    }

    pub fn note_read(&mut self, place: Key, slot: Slot) {
        if let Some(frame) = self.at.frame.filter(|_| self.task.is_none() && self.things.is_imported(place.0))
        {
            let run = &mut self.facts.runs[frame];
            run.reads.insert(Read { place, slot, offset: run.code.steps[self.at.step].offset });
        }
    }

    pub fn note_source(&mut self, constant: Id, place: Option<Key>) -> Id {
        if self.task.is_none() {
            self.facts.sources.entry(constant).or_default().insert(place);
        }
        constant
    }

    pub fn write(&mut self, place: Key, how: How, value: &Value, key: &Value) {
        if self.things.is_new(place.0) && place.1.is_none() {
            for slot in self.slots(key).unwrap_or_else(|| vec![Slot::Any]) {
                self.put(place.0, slot, value);
            }
        } else if self.things.is_new(place.0) {
            self.has_grown |= self.things.add(self.stored.entry(place).or_default(), value);
        } else if let Some(index) =
            self.at.frame.filter(|_| self.things.real(place.0).is_some_and(|it| !it.is_constant))
        {
            self.has_grown |=
                self.things.add(self.stored.entry(place).or_default(), &value.without(&[GIVEN, DERIVED]));
            self.clock += 1;
            let (frame, writes) = (&self.frames[index], &mut self.facts.writes);
            let number = *self.write_at.entry((place, index, self.at.step)).or_insert_with(|| {
                let Function { code, home, .. } = &self.functions[frame.function];
                let (is_certain, time) = (frame.is_certain && self.at.is_certain, self.clock);
                let (value, key, caller) = (Value::NOTHING, Value::NOTHING, frame.caller);
                self.facts.by_place.entry(place).or_default().push(writes.len());
                self.facts.runs[index].writes.push(writes.len());
                writes.push(Write {
                    frame: index,
                    place,
                    how,
                    value,
                    key,
                    code: code.clone(),
                    index: self.at.step,
                    caller,
                    home: *home,
                    is_certain,
                    time,
                });
                writes.len() - 1
            });
            writes[number].value.add(value);
            writes[number].key.add(key);
        }
    }

    /// `None` if the key may be any.
    pub fn slots(&self, key: &Value) -> Option<Vec<Slot>> {
        let slots: Vec<_> = self.things.constants(key)?.iter().map(Slot::of).collect();
        (!slots.contains(&Slot::Any)).then_some(slots)
    }

    pub fn enter(&mut self, frame: usize) {
        let signals = self.py.check_signals();
        if self.checked(signals).is_none() || self.error.is_some() {
            return;
        }
        let (outer, code) = (self.at, self.functions[self.frames[frame].function].code.clone());
        let mut values: Vec<Value> = Vec::with_capacity(code.steps.len());
        for (index, step) in code.steps.iter().enumerate() {
            let Step { is_certain, is_target, is_discarded, .. } = *step;
            self.at = At {
                frame: Some(frame),
                step: index,
                is_certain,
                is_target,
                is_discarded,
                is_guess: false,
                has_called_library: false,
                depth: outer.depth + 1,
            };
            let join = |made: &super::steps::Made| match made[..] {
                [one] => values[one].clone(),
                _ => made.iter().flat_map(|it| values[*it].iter()).collect(),
            };
            let inputs: Vec<Value> = step.inputs.iter().map(join).collect();
            let value = self.take(&code, step, frame, &inputs).unwrap_or_else(|| derived(&inputs));
            values.push(self.things.widened(value));
        }
        self.at = outer;
    }

    /// `None` if nothing is known of its value.
    fn take(&mut self, code: &Code, step: &Step, frame: usize, inputs: &[Value]) -> Option<Value> {
        let (py, module) = (self.py, self.function()?.module);
        let how = match step.inputs.first() {
            Some(value) if value.is_empty() => How::Removes,
            _ if code.input(step, 0).any(|it| matches!(it.verb, Verb::InPlace)) => How::Adds,
            _ => How::Assigns,
        };
        match &step.verb {
            Verb::Local => return Some(inputs[0].clone()),
            Verb::Constant(constant) => {
                let constant = self.things.of(constant.bind(py));
                return Some(self.note_source(constant, None).into());
            }
            Verb::Parameter(index) => return Some(self.frames[frame].given[*index].clone()),
            Verb::Global(name) => return Some(self.global(module, *name)),
            Verb::Cell(name) => {
                let cell = self.cell(*name);
                let contents = self.things.attribute(cell, name!(py, "cell_contents"));
                return Some(self.found((cell, Some(name!(py, "cell_contents"))), contents.into()));
            }
            Verb::Attribute(name) => return Some(self.attribute(&inputs[0], *name)),
            Verb::Item => {
                let got = self.hook(&inputs[0], name!(py, "__getitem__"), &inputs[1..]);
                let missing = self.hook(&inputs[0], name!(py, "__missing__"), &inputs[1..]);
                return Some(got | missing | self.items_of(&inputs[0], &inputs[1]) | taint(&inputs[1..]));
            }
            Verb::Each => {
                let iterators = self.hook(&inputs[0], name!(py, "__iter__"), &[]) | inputs[0].clone();
                return Some(self.all_items(&iterators) | self.hook(&iterators, name!(py, "__next__"), &[]));
            }
            Verb::SetGlobal(name) => self.write((module, Some(*name)), how, &inputs[0], &Value::NOTHING),
            Verb::SetCell(name) => {
                let place = (self.cell(*name), Some(name!(py, "cell_contents")));
                self.write(place, how, &inputs[0], &Value::NOTHING);
            }
            Verb::SetAttribute(name) => {
                let text = self.things.of(name.object(py));
                self.hook(&inputs[1], name!(py, "__setattr__"), &[text.into(), inputs[0].clone()]);
                self.assign(&inputs[1], *name, how, &inputs[0]);
                if inputs[1].known().next().is_none() {
                    self.assign_unknown(*name, how, &inputs[0]);
                }
            }
            Verb::SetItem => self.store(&inputs[1], &inputs[2], how, &inputs[0], true),
            Verb::InPlace => {
                let things = &mut *self.things;
                let is_changed =
                    |it: &Id| things.is_box(*it) || things.of_its_class(*it, name!(py, "__iadd__")).is_some();
                let changed: Value = inputs[0].known().filter(is_changed).collect();
                let added = self.all_items(&inputs[1]);
                self.store(&changed, &Value::NOTHING, How::Adds, &added, false);
                return Some(changed | derived(inputs));
            }
            Verb::Container(slots) => {
                return Some(
                    taint(inputs) | self.make(None, slots.iter().copied().zip(inputs.iter().cloned()), ()),
                );
            }
            Verb::Merge { is_list } => {
                return Some(taint(inputs) | self.merge(&inputs[0], &inputs[1], *is_list));
            }
            Verb::Call(names) => {
                let (positional, named) = inputs[1..].split_at(inputs.len() - 1 - names.len());
                let named = names.iter().copied().zip(named.iter().cloned()).collect();
                return Some(self.call(&inputs[0], &Arguments { named, ..Arguments::of(positional) }));
            }
            Verb::Spread => {
                let given = Arguments { rest: taint(&inputs[1..]), ..self.spread(&inputs[1..]) };
                return Some(self.call(&inputs[0], &given));
            }
            Verb::Function(inner) => return self.define(code, inner.bind(py)).map(Value::from),
            Verb::Import { module, level, names } => return Some(self.import(module, *level, names)),
            Verb::Computed => inputs.iter().for_each(|it| self.operate(it)),
            Verb::Contains => {
                for id in inputs[1].known() {
                    self.facts.reads.entry((id, None)).or_insert(self.clock);
                }
                self.facts.readers.extend(inputs[1].known().map(|it| (code.id(), it)));
                self.hook(&inputs[1], name!(py, "__contains__"), &inputs[..1]);
            }
            Verb::Return { is_yield } => {
                let value = inputs[0].clone()
                    | is_yield.then(|| self.make(None, [(Slot::Any, inputs[0].clone())], ()));
                self.has_grown |= self.things.add(&mut self.frames[frame].result, &value);
            }
        }
        None
    }

    fn cell(&mut self, name: Name) -> Id {
        let outer = self.function().and_then(|it| it.cells.iter().find(|(it, _)| *it == name));
        outer.map(|(_, cell)| *cell).unwrap_or_else(|| self.stand_in(None, (self.at.frame, name)))
    }

    fn define(&mut self, outer: &Code, inner: &Bound<'py, PyAny>) -> Option<Id> {
        let (code, &Function { module, home, package, .. }) =
            (self.checked(Code::of(inner))?, self.function()?);
        let cells = code.free.iter().map(|it| (*it, self.cell(*it))).collect();
        let function = Function { code, module, home, package, cells, defaults: Vec::new() };
        let made = self.add_function((self.at.frame, self.at.step), function);
        // Only text tells what this defines, and any of that may be called.
        if !outer.is_function && self.things.is_new(module) {
            self.maybe_call(&made.into(), &Arguments::any(UNKNOWN));
        }
        Some(made)
    }

    pub fn add_function(&mut self, site: impl Hash, function: Function) -> Id {
        let index = *self.function_at.entry(FxBuildHasher.hash_one(site)).or_insert_with(|| {
            self.functions.push(function);
            self.functions.len() - 1
        });
        self.things.one(Thing::Function(index))
    }

    fn merge(&mut self, first: &Value, second: &Value, is_list: bool) -> Id {
        let held = |value: &Value| {
            value.known().flat_map(|it| self.items.get(&it)).flatten().cloned().collect::<Vec<_>>()
        };
        let (mut items, more) = (held(first), held(second));
        let ends = items.iter().map(|(it, _)| if let Slot::Index(index) = it { index + 1 } else { 0 });
        let shift = ends.max().filter(|_| is_list).unwrap_or(0);
        items.extend(more.into_iter().map(|(slot, value)| match slot {
            Slot::Index(index) => (Slot::Index(index + shift), value),
            _ => (slot, value),
        }));
        let others: Value = second.iter().filter(|it| !self.things.is_new(*it)).collect();
        items.extend(others.known().next().map(|_| (Slot::Any, self.all_items(&others))));
        self.make(None, items, ())
    }
}
