//! How a walk follows a call into the program's own code.

use std::hash::BuildHasher;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use rustc_hash::FxBuildHasher;

use super::lookups::grouped;
use super::steps::{Code, Name, Slot, is_one_of, name};
use super::things::{GIVEN, Id, Key, Thing, UNKNOWN, Value, taint};
use super::walk::{Facts, Frame, Function, Run, Walk};
use crate::imported;
use crate::state::part::dict_of;
use crate::state::shape::{Shape, is_own};

/// Past the first, calls of a function differ only by the imports' objects that they are given. Past the second, not at all.
const MOST_EXACT_CALLS: usize = 8;
const MOST_CALLS: usize = 64;
/// A call with more is followed once for each set of the imports' objects that it is given.
const MOST_CALLEES: usize = 8;
/// A deeper call waits its turn, which keeps the native stack shallow.
const DEEPEST: usize = 32;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Arguments {
    pub positional: Vec<Value>,
    pub named: Vec<(Name, Value)>,
    /// For all the parameters that those leave out.
    pub rest: Value,
}

impl Arguments {
    pub fn of(positional: &[Value]) -> Self {
        Self { positional: positional.to_vec(), ..Self::default() }
    }

    pub fn any(rest: impl Into<Value>) -> Self {
        Self { rest: rest.into(), ..Self::default() }
    }

    pub fn after(mut self, first: impl IntoIterator<Item = Value>) -> Self {
        self.positional.splice(..0, first);
        self
    }

    pub fn at(&self, index: usize) -> Value {
        self.positional.get(index).cloned().unwrap_or_default()
    }

    pub fn all(&self) -> impl Iterator<Item = &Value> {
        self.positional.iter().chain(self.named.iter().map(|(_, it)| it)).chain([&self.rest])
    }
}

impl<'py> Walk<'_, 'py> {
    /// What `*` and `**` make of these containers.
    pub fn spread(&self, containers: &[Value]) -> Arguments {
        let mut given = Arguments::default();
        for (slot, value) in
            containers.iter().flat_map(Value::known).flat_map(|it| self.items.get(&it)).flatten()
        {
            match *slot {
                Slot::Index(index) => {
                    given
                        .positional
                        .resize(given.positional.len().max(index + 1).min(DEEPEST), UNKNOWN.into());
                    given
                        .positional
                        .get_mut(index)
                        .into_iter()
                        .for_each(|it| *it = it.without(&[UNKNOWN]) | value.clone());
                }
                Slot::Word(name) => match given.named.iter_mut().find(|(it, _)| *it == name) {
                    Some((_, earlier)) => _ = earlier.add(value),
                    None => given.named.push((name, value.clone())),
                },
                _ => {}
            }
        }
        given
    }

    pub fn maybe_call(&mut self, callee: &Value, given: &Arguments) -> Value {
        let was_certain = std::mem::take(&mut self.at.is_certain);
        let value = self.call(callee, given);
        self.at.is_certain = was_certain;
        value
    }

    /// For calls that nothing but a name suggests.
    pub fn guessing(&mut self, call: impl FnOnce(&mut Self) -> Value) -> Value {
        let outer = self.at;
        (self.at.is_certain, self.at.is_guess) = (false, true);
        let value = call(self);
        (self.at.is_certain, self.at.is_guess) = (outer.is_certain, outer.is_guess);
        value
    }

    pub fn call(&mut self, callee: &Value, given: &Arguments) -> Value {
        if callee.len() <= MOST_CALLEES {
            return self.call_each(callee, given);
        }
        let is_method = |it: &Id| matches!(self.things.get(*it), Thing::Method(..) | Thing::Vague);
        let (methods, code): (Vec<_>, Vec<_>) = callee.iter().partition(is_method);
        let gist = Arguments {
            positional: given.positional.iter().map(|it| self.things.gist(it)).collect(),
            named: given.named.iter().map(|(name, it)| (*name, self.things.gist(it))).collect(),
            rest: given.rest.clone(),
        };
        let call = (code.into_iter().collect(), gist);
        if !self.wide_calls.contains_key(&call) {
            self.wide_calls.insert(call.clone(), Value::NOTHING);
            let result = self.guessing(|it| it.call_each(&call.0, &call.1));
            self.wide_calls.insert(call.clone(), result);
        }
        self.wide_calls[&call].clone() | self.call_each(&methods.into_iter().collect(), given)
    }

    fn call_each(&mut self, callee: &Value, given: &Arguments) -> Value {
        if self.at.depth > 2 * DEEPEST {
            return UNKNOWN.into();
        }
        self.at.depth += 1;
        let (mut values, mut bound) = (Vec::new(), Vec::new());
        if callee.is_vague() || callee.is_empty() {
            values.push(self.call_library(given) | taint([callee]));
        }
        for id in callee.known() {
            match self.things.get(id) {
                Thing::Bound(function, receiver) => bound.push((function, receiver)),
                _ => values.push(self.call_one(id, given)),
            }
        }
        for (function, receivers) in grouped(bound) {
            let is_guessed =
                |it| matches!(self.things.get(it), Thing::New(_, site) if site == FxBuildHasher.hash_one(()));
            let (is_guess, given) = (
                callee.is_vague() && receivers.iter().all(is_guessed),
                given.clone().after([receivers.clone()]),
            );
            values.push(if is_guess {
                self.guessing(|it| it.call_one(function, &given))
            } else {
                self.call_one(function, &given)
            });
        }
        self.at.depth -= 1;
        values.into_iter().collect()
    }

    fn call_one(&mut self, id: Id, given: &Arguments) -> Value {
        let py = self.py;
        match self.things.get(id) {
            Thing::Function(index) => return self.call_function(index, given),
            Thing::Unnamed(holder, part) => {
                let code = self.code_named(holder, part);
                return self.guessing(|it| it.call(&code, given));
            }
            Thing::Method(holder, name) => return self.call_method(holder, name, given),
            Thing::Partial(parts) => {
                let mut first = self.spread(&[parts.into()]);
                let function = first.positional.drain(..first.positional.len().min(1)).collect::<Value>();
                // One that holds itself would never end.
                let function = function
                    .iter()
                    .filter(|it| *it < id || !matches!(self.things.get(*it), Thing::Partial(_)))
                    .collect();
                let named = [given.named.clone(), first.named].concat();
                return self.call(&function, &Arguments { named, ..given.clone().after(first.positional) });
            }
            _ if self.things.is_constant(id) => return Value::NOTHING,
            _ => {}
        }
        if let Some(function) = self.followed(id) {
            let is_wrapper = self.things.object(id).is_some_and(|it| !is_own(&it));
            let value = self.call_function(function, given);
            return if is_wrapper { value | self.call_wrapped(id, given) } else { value };
        }
        if self.things.shape(id) == Some(Shape::Class) {
            return self.construct(id, given);
        }
        if self.things.is_cache(id) {
            return self.call_cached(id, given);
        }
        if let Some(value) = self.call_fixed(id, given) {
            return value;
        }
        if let Some(method) =
            self.things.of_its_class(id, name!(py, "__call__")).filter(|it| self.things.is_followed(*it))
        {
            return self.call_one(method, &given.clone().after([id.into()]));
        }
        if self.things.wrapped(id).is_some() {
            return self.call_wrapped(id, given);
        }
        self.call_native(id, given)
    }

    /// For a method or a partial function that the client has.
    fn call_fixed(&mut self, id: Id, given: &Arguments) -> Option<Value> {
        let (py, object) =
            (self.py, self.things.object(id).filter(|_| self.things.shape(id) == Some(Shape::Fixed))?);
        if self.things.is_a(id, imported!(py, "functools", "partial")) {
            let first: Vec<Bound<'_, PyAny>> = object.getattr("args").ok()?.extract().ok()?;
            let mut given = given.clone().after(first.iter().map(|it| self.things.of(it).into()));
            let keywords = object.getattr("keywords").ok()?.cast_into::<PyDict>().ok()?.copy().ok()?;
            given.named.extend(
                keywords.iter().filter_map(|(name, it)| Some((Name::of(&name)?, self.things.of(&it).into()))),
            );
            let function = self.things.of(&object.getattr("func").ok()?);
            return Some(self.call(&function.into(), &given));
        }
        let receiver = self.things.of(&object.getattr(name!(py, "__self__").object(py)).ok()?);
        if let Some(function) = self.things.attribute(id, name!(py, "__func__")) {
            return Some(self.call(&function.into(), &given.clone().after([receiver.into()])));
        }
        let name = self.things.is_box(receiver).then(|| Name::of(&object.getattr("__name__").ok()?))??;
        Some(self.call_method(receiver, name, given))
    }

    fn call_cached(&mut self, id: Id, given: &Arguments) -> Value {
        if let Some(function) = self.things.wrapped(id) {
            self.note_cached((id, None), function);
        }
        let read = imported!(self.py, "hopstep._modules._caches", "first_results");
        let results =
            read.and_then(|it| it.call1((self.things.object(id),))?.extract::<Vec<Bound<'_, PyAny>>>());
        let results = self.checked(results).iter().flatten().map(|it| self.things.of(it)).collect();
        self.found((id, None), results) | self.call_wrapped(id, given)
    }

    pub fn note_cached(&mut self, place: Key, function: Id) {
        if let Some(index) = self.followed(function)
            && !self.things.is_new(place.0)
            && self.facts.cached.iter().all(|(it, _)| *it != place)
        {
            self.facts.cached.push((place, self.functions[index].code.clone()));
        }
    }

    pub fn call_wrapped(&mut self, wrapper: Id, given: &Arguments) -> Value {
        self.things
            .wrapped(wrapper)
            .map(|it| self.maybe_call(&it.into(), given) | UNKNOWN)
            .unwrap_or_default()
    }

    /// Its index among the functions.
    fn followed(&mut self, id: Id) -> Option<usize> {
        let object = self.things.object(id).filter(|_| self.things.is_followed(id))?;
        if let Some(known) = self.function_at.get(&(object.as_ptr().addr() as u64)) {
            return Some(*known);
        }
        let function = self.describe(&object);
        let function = self.checked(function)?;
        self.functions.push(function);
        self.function_at.insert(object.as_ptr().addr() as u64, self.functions.len() - 1);
        Some(self.functions.len() - 1)
    }

    fn describe(&mut self, function: &Bound<'py, PyAny>) -> PyResult<Function> {
        let code = Code::of(&function.getattr("__code__")?)?;
        let tuple = |name| function.getattr(name).map(|it| it.cast_into::<PyTuple>().into_iter().flatten());
        let cells =
            code.free.iter().copied().zip(tuple("__closure__")?.map(|it| self.things.of(&it))).collect();
        let last = code.parameters[..code.positional].iter().rev().copied().zip(tuple("__defaults__")?.rev());
        let keywords =
            function.getattr("__kwdefaults__")?.cast_into::<PyDict>().ok().map(|it| it.copy()).transpose()?;
        let keywords = keywords.into_iter().flatten().filter_map(|(name, it)| Some((Name::of(&name)?, it)));
        let defaults = last.chain(keywords).map(|(name, it)| (name, self.things.of(&it))).collect();
        let (module, home, package) = self.home_of(&function.getattr("__globals__")?.cast_into()?);
        Ok(Function { code, module, home, package, cells, defaults })
    }

    /// The module that has these globals, its name, and its package's.
    pub fn home_of(&mut self, globals: &Bound<'py, PyDict>) -> (Id, Name, Name) {
        let name = |key| {
            globals.get_item(key).ok().flatten().and_then(|it| Name::of(&it)).unwrap_or(name!(self.py, ""))
        };
        let (home, package) = (name("__name__"), name("__package__"));
        let module = self.things.module(&home);
        let module = module.filter(|it| {
            self.things.object(*it).and_then(|it| dict_of(&it)).is_some_and(|it| it.is(globals))
        });
        (module.unwrap_or_else(|| self.detached(globals)), home, package)
    }

    /// A stand-in for a module, for globals that no module has.
    fn detached(&mut self, globals: &Bound<'py, PyDict>) -> Id {
        let module = self.stand_in(None, globals.as_ptr());
        for (name, value) in globals.copy().into_iter().flatten() {
            let (name, value) = (Name::of(&name), self.things.of(&value));
            *self.stored.entry((module, name)).or_default() |= value;
        }
        module
    }

    fn call_function(&mut self, function: usize, given: &Arguments) -> Value {
        let (code, caller) = (self.functions[function].code.clone(), self.code());
        let bound = self.bind_parameters(function, given);
        for (index, value) in bound.iter().enumerate() {
            self.facts.given.entry((code.id(), index)).or_default().add(value);
        }
        self.facts.homes.insert(self.functions[function].home);
        let mut key = (function, caller.unwrap_or(0), bound.clone());
        let count = self.counts.entry(code.id()).or_default();
        if *count >= MOST_EXACT_CALLS && !self.frame_for.contains_key(&key) {
            key = (
                function,
                self.task.is_some_and(|it| it.runs(caller)).into(),
                bound.iter().map(|it| self.things.gist(it)).collect(),
            );
            if *count >= MOST_CALLS && !self.frame_for.contains_key(&key) {
                key.2.clear();
            }
        }
        let is_certain = self.at.is_certain && self.at.frame.is_none_or(|it| self.frames[it].is_certain);
        let index = *self.frame_for.entry(key).or_insert_with(|| {
            *count += 1;
            self.facts.runs_of.entry(code.id()).or_default().push(self.frames.len());
            let (calls, callers, reads, writes) = Default::default();
            self.facts.runs.push(Run { code, calls, callers, reads, writes });
            self.frames.push(Frame {
                function,
                given: bound.clone(),
                caller,
                is_certain,
                result: Value::NOTHING,
                turn: 0,
            });
            self.frames.len() - 1
        });
        if let Some(run) = self.at.frame.filter(|_| !self.at.is_guess).map(|it| &mut self.facts.runs[it]) {
            run.calls.insert((run.code.steps[self.at.step].offset, index));
        }
        self.facts.runs[index].callers.insert(self.at.frame.map(|it| (it, self.at.step)));
        let frame = &mut self.frames[index];
        frame
            .given
            .iter_mut()
            .zip(&bound)
            .for_each(|(ours, more)| self.has_grown |= self.things.add(ours, more));
        if std::mem::replace(&mut frame.turn, self.turn) != self.turn {
            if self.at.depth < DEEPEST { self.enter(index) } else { self.waiting.push_back(index) }
        }
        self.frames[index].result.clone() | taint(given.all())
    }

    fn bind_parameters(&mut self, function: usize, given: &Arguments) -> Vec<Value> {
        let code = self.functions[function].code.clone();
        let plain = code.parameters.len() - usize::from(code.has_rest) - usize::from(code.has_keywords);
        // Those of the task, if this is a call that only the client makes.
        let task = self.task.filter(|it| !it.runs(self.code()));
        let (mut bound, mut named) = (Vec::new(), given.named.clone());
        for (index, name) in code.parameters[..plain].iter().enumerate() {
            let by_name = named.iter().position(|(it, _)| it == name).map(|it| named.remove(it).1);
            bound.push(
                match (
                    given.positional.get(index).filter(|_| index < code.positional).cloned().or(by_name),
                    task,
                ) {
                    (Some(value), Some(task)) if !is_one_of(name, "self cls") => {
                        self.given_by_client(&value, task, (code.id(), index))
                    }
                    (Some(value), _) => value,
                    (None, _) => {
                        let default = self.functions[function].defaults.iter().find(|(it, _)| it == name);
                        given.rest.clone()
                            | default.copied().map_or(UNKNOWN, |(_, it)| self.note_source(it, None))
                    }
                },
            );
        }
        let rest = given
            .positional
            .iter()
            .skip(code.positional)
            .enumerate()
            .map(|(at, it)| (Slot::Index(at), it.clone()));
        let keywords = named.into_iter().map(|(name, it)| (Slot::Word(name), it));
        for items in
            [code.has_rest.then(|| rest.collect::<Vec<_>>()), code.has_keywords.then(|| keywords.collect())]
                .into_iter()
                .flatten()
        {
            let items: Vec<_> =
                items.into_iter().map(|(slot, it)| (slot, it | task.map(|_| GIVEN))).collect();
            let outside = taint(items.iter().map(|(_, it)| it).chain([&given.rest]));
            bound.push(outside | self.make(None, items, (code.id(), bound.len())));
        }
        bound
    }

    /// It counts as given, unless it is all that the task's code ever gives.
    fn given_by_client(&self, value: &Value, task: &Facts, parameter: (usize, usize)) -> Value {
        let (ours, theirs) =
            (value.without(&[GIVEN]), task.given.get(&parameter).cloned().unwrap_or_default());
        let texts = |value| {
            Some(
                self.things
                    .constants(value)?
                    .iter()
                    .map(|it| format!("{it:?}"))
                    .collect::<std::collections::BTreeSet<_>>(),
            )
        };
        let is_equal = texts(&ours).is_some_and(|it| Some(it) == texts(&theirs));
        let is_same = is_equal || ours == theirs && !ours.has(UNKNOWN);
        if is_same && !theirs.iter().any(|it| task.is_echo(it)) { ours } else { ours | GIVEN }
    }

    fn construct(&mut self, class: Id, given: &Arguments) -> Value {
        let py = self.py;
        if self.made_classes.insert(class) && self.task.is_none() {
            self.classes.push(class);
        }
        let new = self.make(Some(class), [], ());
        let mut made = Value::from(new);
        let maker = self
            .things
            .of_class(class, name!(py, "__new__"))
            .and_then(|(_, it)| self.things.attribute(it, name!(py, "__func__")));
        for maker in [self.things.of_its_class(class, name!(py, "__call__")), maker].into_iter().flatten() {
            if self.things.is_followed(maker) {
                made |= self.call_one(maker, &given.clone().after([class.into()])).without(&[UNKNOWN]);
            }
        }
        let fill = self.attribute(&made.known().collect(), name!(py, "__init__"));
        self.call(&fill, given);
        if !self.things.of_its_class(new, name!(py, "__init__")).is_some_and(|it| self.things.is_followed(it))
        {
            given
                .named
                .iter()
                .for_each(|(name, it)| self.assign(&new.into(), *name, super::steps::How::Assigns, it));
        }
        self.hook(&made, name!(py, "__post_init__"), &[]);
        self.call_unnamed(class, &new.into());
        made | taint(given.all())
    }
}
