//! How a walk reads and writes globals, attributes and items.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet, PyTuple};
use rustc_hash::FxHashMap;

use super::calls::Arguments;
use super::steps::{Code, How, Name, Slot, Step, Verb, name};
use super::things::{Id, Thing, UNKNOWN, Value, derived};
use super::walk::{Function, Walk};
use crate::function::{RemoteFunction, WithOptions};
use crate::state::part::dict_of;
use crate::state::shape::{Shape, is_constant};
use crate::{bundle, imported};

/// Of a larger table, the first are taken to be like the rest.
const MOST_ITEMS: usize = 1000;
/// Of the objects that one computed name may be looked up in.
const MOST_UNNAMED: usize = 16;

/// Those under these keys, or else the first that are no constants. `None` if it is no built-in container.
pub fn some_items<'py>(
    holder: &Bound<'py, PyAny>,
    keys: Option<&[Bound<'py, PyAny>]>,
) -> Option<Vec<Bound<'py, PyAny>>> {
    let py = holder.py();
    let at = |length: usize| {
        let indexes = keys?.iter().map(|it| it.extract::<isize>().ok());
        indexes
            .map(|it| it.map(|it| if it < 0 { length.wrapping_add_signed(it) } else { it as usize }))
            .collect::<Option<Vec<_>>>()
    };
    let first = |items: &mut dyn Iterator<Item = Bound<'py, PyAny>>| {
        items.take(MOST_ITEMS).filter(|it| !is_constant(it)).collect()
    };
    Some(if let Ok(dict) = holder.cast::<PyDict>() {
        match keys {
            Some(keys) => keys.iter().filter_map(|it| dict.get_item(it).ok()?).collect(),
            None => first(&mut dict.iter().map(|(_, it)| it)),
        }
    } else if let Ok(list) = holder.cast::<PyList>() {
        at(list.len()).map_or_else(
            || first(&mut list.iter()),
            |at| at.iter().flat_map(|it| list.get_item(*it)).collect(),
        )
    } else if let Ok(tuple) = holder.cast::<PyTuple>() {
        at(tuple.len()).map_or_else(
            || first(&mut tuple.iter()),
            |at| at.iter().flat_map(|it| tuple.get_item(*it)).collect(),
        )
    } else {
        let deque = imported!(py, "collections", "deque").ok()?;
        let base = [py.get_type::<PySet>().into_any(), deque.clone()].into_iter();
        let base = base.into_iter().find(|it| holder.get_type().is_subclass(it).unwrap_or(false))?;
        first(&mut base.call_method1("__iter__", (holder,)).ok()?.try_iter().ok()?.map_while(Result::ok))
    })
}

impl<'py> Walk<'_, 'py> {
    pub fn global(&mut self, module: Id, name: Name) -> Value {
        match self.things.attribute(module, name) {
            None if let Some(builtin) =
                self.things.module("builtins").and_then(|it| self.things.attribute(it, name)) =>
            {
                self.found((module, Some(name)), Value::NOTHING) | builtin
            }
            found => self.found((module, Some(name)), found.into()) | self.replaced(module, name),
        }
    }

    /// The function that a worker has in that global, if the client's has put something else there.
    fn replaced(&mut self, module: Id, name: Name) -> Option<Id> {
        if self.task.is_some() || !self.things.is_imported(module) || !self.things.is_module(module) {
            return None;
        }
        if !self.replaced.contains_key(&module) {
            let all = self.all_replaced(module);
            let all = self.checked(all)?;
            self.replaced.insert(module, all);
        }
        self.replaced[&module].iter().find(|(it, _)| *it == name).map(|(_, it)| *it)
    }

    fn all_replaced(&mut self, module: Id) -> PyResult<Vec<(Name, Id)>> {
        let Some(globals) = self.things.object(module).and_then(|it| dict_of(&it)) else { return Ok(vec![]) };
        let ((_, home, package), mut found) = (self.home_of(&globals), Vec::new());
        let text = bundle::imported_text(&home);
        let all = imported!(self.py, "hopstep._modules._rule", "self_replacing")?.call1((text,))?;
        for (name, code) in all.extract::<Vec<(String, Bound<'py, PyAny>)>>()? {
            let name = Name::new(self.py, &name);
            if self.things.is_changed((module, Some(name)))? {
                found.extend(self.top_level(&code, module, &home, &package).map(|it| (name, it)));
            }
        }
        Ok(found)
    }

    /// A module, or with no `names` the package at its top.
    pub fn import(&mut self, name: &str, level: usize, names: &[Name]) -> Value {
        let package = self.function().map_or("", |it| &it.package);
        let parent = package.rsplitn(level, '.').last().unwrap_or_default();
        let name = [parent, name].join(".").trim_matches('.').to_owned();
        let found = self.module(&name);
        for last in names {
            let below = self.module(&format!("{name}.{last:?}"));
            found.iter().for_each(|it| _ = self.stored.entry((it, Some(*last))).or_default().add(&below));
        }
        match name.rsplit_once('.').filter(|_| names.is_empty()) {
            Some((package, last)) => {
                self.import(package, 0, &[Name::new(self.py, last)]);
                self.import(package, 0, &[])
            }
            None => found,
        }
    }

    /// One that only tasks import may call the set-ups of others.
    pub fn module(&mut self, name: &str) -> Value {
        if let Some(known) =
            self.things.module(name).map(Value::from).or_else(|| self.unimported.get(name).cloned())
        {
            return known;
        }
        let Some((text, is_package)) = bundle::shipped_source(name).filter(|_| self.task.is_none()) else {
            return Value::NOTHING;
        };
        let module = self.stand_in(None, name);
        self.unimported.insert(name.to_owned(), module.into());
        let package = if is_package { name } else { name.rsplit_once('.').map_or("", |(it, _)| it) };
        let compiled =
            imported!(self.py, "hopstep._modules._rule", "compiled").and_then(|it| it.call1((text,)));
        if let Some(code) = self.checked(compiled).filter(|it| !it.is_none()) {
            let top = self.top_level(&code, module, name, package);
            self.maybe_call(&top.into(), &Arguments::default());
        }
        module.into()
    }

    /// Code that has no function: a module's, or that of a frame.
    pub fn top_level(
        &mut self,
        code: &Bound<'py, PyAny>,
        module: Id,
        home: &str,
        package: &str,
    ) -> Option<Id> {
        let (code, home, package) =
            (self.checked(Code::of(code))?, Name::new(self.py, home), Name::new(self.py, package));
        let site = (code.id(), module, "top");
        Some(
            self.add_function(
                site,
                Function { code, module, home, package, cells: vec![], defaults: vec![] },
            ),
        )
    }

    /// What that attribute may be of an unknown object, which may be of any of `classes`.
    fn guessed(&mut self, name: Name) -> Value {
        if let Some(known) = self.guesses.get(&name) {
            return known.clone();
        }
        self.guesses.insert(name, Value::NOTHING);
        let mut classes = self.classes.clone();
        classes.retain(|it| {
            self.things
                .of_class(*it, name)
                .is_some_and(|(owner, _)| self.things.shape(owner) == Some(Shape::Class))
        });
        let objects = classes.into_iter().map(|it| self.stand_in(Some(it), ())).collect();
        let value = self.guessing(|it| it.attribute(&objects, name));
        self.guesses.insert(name, value.clone());
        value
    }

    pub fn attribute(&mut self, holders: &Value, name: Name) -> Value {
        let (py, mut values, mut by_class) = (self.py, vec![holders.part()], Vec::new());
        if holders.is_vague() {
            values.push(self.guessed(name));
        }
        self.facts.cleared.extend(holders.known().filter(|_| &*name == "cache_clear"));
        for id in holders.known() {
            let object = self.things.object(id);
            let is_remote = object.as_ref().is_some_and(|it| {
                it.is_instance_of::<RemoteFunction>() || it.is_instance_of::<WithOptions>()
            });
            values.push(match (self.things.get(id), &*name) {
                (Thing::Real(_), _) if self.things.is_constant(id) => UNKNOWN.into(),
                (Thing::Super(of), _) => self.inherited(of, name),
                (Thing::Method(holder, _), _) => self.things.one(Thing::Method(holder, name)).into(),
                (Thing::Variables(_), _) => self.things.one(Thing::Method(id, name)).into(),
                (Thing::Real(_), _) if is_remote => self.things.one(Thing::Method(id, name)).into(),
                (Thing::Real(_) | Thing::New(..), "__dict__") => self.things.one(Thing::Variables(id)).into(),
                (Thing::Real(_) | Thing::New(..), "__class__") => self.things.kind(id).into(),
                (Thing::Real(_), "__name__") if self.things.shape(id) == Some(Shape::Function) => object
                    .and_then(|it| it.getattr(name.object(py)).ok())
                    .map(|it| self.things.of(&it))
                    .into(),
                (Thing::Real(_), _)
                    if self.things.is_class(id)
                        && let Some((owner, found)) = self.things.of_class(id, name) =>
                {
                    let held = self.found((id, Some(name)), Value::NOTHING)
                        | self.found((owner, Some(name)), found.into());
                    self.unwrap_method(found, id, name).unwrap_or(held)
                }
                (Thing::Real(_) | Thing::New(..), _) => {
                    let own = self.things.attribute(id, name);
                    if own.is_none() || self.may_be_lazy(id, name) {
                        by_class.extend(self.things.kind(id).map(|class| (class, id)));
                    }
                    self.found((id, Some(name)), own.into()) | self.replaced(id, name)
                }
                _ => UNKNOWN.into(),
            });
        }
        for (class, receivers) in grouped(by_class) {
            if let Some((_, found)) = self.things.of_class(class, name) {
                values.push(self.bind(found, class, &receivers, name));
                continue;
            }
            let (hook, text) = (name!(py, "__getattr__"), [self.things.of(name.object(py)).into()]);
            values.push(self.hook(&receivers, hook, &text));
            for id in receivers.iter() {
                if !self.things.is_module(id) {
                    let is_plain = self.things.is_new(id) && self.stored.contains_key(&(id, Some(name)));
                    values.push((!is_plain).then(|| self.things.one(Thing::Method(id, name))).into());
                } else if let Some(getter) = self.things.attribute(id, hook) {
                    values.push(self.call(&getter.into(), &Arguments::of(&text)));
                }
            }
        }
        values.into_iter().collect()
    }

    /// Whether a descriptor, `__getattr__` or the method of that name may have put that attribute there.
    fn may_be_lazy(&mut self, id: Id, name: Name) -> bool {
        let (things, hook) = (&mut *self.things, name!(self.py, "__getattr__"));
        if let Some(found) = things.of_its_class(id, name) {
            let code = things.object(found).filter(|_| things.is_followed(found) && things.is_imported(id));
            let code = code.and_then(|it| Code::of(&it.getattr("__code__").ok()?).ok());
            let sets = |it: &Step| matches!(it.verb, Verb::SetAttribute(it) if it == name);
            return code.is_some_and(|it| it.steps.iter().any(sets))
                || things.shape(found) != Some(Shape::Function)
                    && things.of_its_class(found, name!(self.py, "__get__")).is_some();
        }
        let hook = things.attribute(id, hook).or_else(|| things.of_its_class(id, hook));
        hook.is_some_and(|it| things.is_followed(it))
            && things
                .object(id)
                .and_then(|it| super::places::changes(&it))
                .is_some_and(|it| it.contains_key(&format!(".{name:?}")))
    }

    fn inherited(&mut self, of: Id, name: Name) -> Value {
        let mut value = Value::from(self.things.one(Thing::Method(of, name)));
        let class = if self.things.is_class(of) { Some(of) } else { self.things.kind(of) };
        let (Some(class), Some(function)) = (class, self.function()) else { return value };
        let defined_in = function.cells.iter().find(|(it, _)| &**it == "__class__").map(|(_, it)| *it);
        let defined_in = defined_in.and_then(|it| self.things.attribute(it, name!(self.py, "cell_contents")));
        let line = self.things.line(class);
        let above = &line[line.iter().position(|it| Some(*it) == defined_in).unwrap_or(0)..];
        if let Some(found) = above.iter().skip(1).find_map(|it| self.things.entry(*it, name)) {
            value = self.bind(found, class, &of.into(), name);
        }
        value
    }

    /// For a static or a class's method.
    fn unwrap_method(&mut self, found: Id, class: Id, name: Name) -> Option<Value> {
        let is_static = self.things.is_a(found, imported!(self.py, "builtins", "staticmethod"));
        let is_wrapped = is_static || self.things.is_a(found, imported!(self.py, "builtins", "classmethod"));
        let function = is_wrapped.then(|| self.things.attribute(found, name!(self.py, "__func__")))??;
        let is_librarys = !self.things.leads_to_own_code(function);
        Some(Value::from(match (is_static, is_librarys) {
            (true, _) => function,
            (false, true) => self.things.one(Thing::Method(class, name)),
            (false, false) => self.things.one(Thing::Bound(function, class)),
        }))
    }

    /// What a class's attribute is to its objects.
    pub fn bind(&mut self, found: Id, class: Id, receivers: &Value, name: Name) -> Value {
        let (py, as_first) = (self.py, || Arguments::of(std::slice::from_ref(receivers)));
        if let Some(value) = self.unwrap_method(found, class, name) {
            return value;
        }
        if self.things.is_a(found, imported!(py, "builtins", "property"))
            && let Some(getter) = self.things.attribute(found, name!(py, "fget"))
            && (self.things.is_followed(getter) || self.things.is_cache(getter))
        {
            return self.call(&getter.into(), &as_first());
        }
        let is_callable = self.things.object(found).is_some_and(|it| it.is_callable());
        if is_callable && self.things.leads_to_own_code(found) {
            return receivers.iter().map(|it| self.things.one(Thing::Bound(found, it))).collect();
        }
        if self.things.is_slot(found) {
            return Value::NOTHING;
        }
        if self.things.of_its_class(found, name!(py, "__get__")).is_none() {
            return self.attribute(&class.into(), name);
        }
        let mut value = self.hook(&found.into(), name!(py, "__get__"), &[receivers.clone(), class.into()]);
        let mut functions: Vec<_> = if is_callable { vec![] } else { self.things.variables(found) };
        functions.retain(|(_, it)| self.things.is_followed(*it));
        if value.is_empty() {
            value = functions.iter().map(|(_, it)| self.maybe_call(&(*it).into(), &as_first())).collect();
        }
        let is_cached = self.things.is_a(found, imported!(py, "functools", "cached_property"));
        let may_store = !is_callable && self.things.of_its_class(found, name!(py, "__set__")).is_none();
        for id in receivers.iter() {
            if is_cached || may_store && !functions.is_empty() && self.things.attribute(id, name).is_some() {
                self.write((id, Some(name)), How::Caches, &value, &Value::NOTHING);
                functions.iter().for_each(|(_, it)| self.note_cached((id, Some(name)), *it));
            }
        }
        if value.is_empty() {
            receivers.iter().map(|it| self.things.one(Thing::Method(it, name))).collect()
        } else {
            value
        }
    }

    /// Calls a special method, where that is the program's.
    pub fn hook(&mut self, holders: &Value, name: Name, given: &[Value]) -> Value {
        let things = &mut *self.things;
        let methods = holders
            .known()
            .filter_map(|id| Some((things.of_its_class(id, name).filter(|it| things.is_followed(*it))?, id)));
        let calls = grouped(methods.collect()).into_iter();
        calls
            .map(|(method, receivers)| {
                self.maybe_call(&method.into(), &Arguments::of(given).after([receivers]))
            })
            .collect()
    }

    pub fn assign(&mut self, holders: &Value, name: Name, how: How, value: &Value) {
        for id in holders.known() {
            let property = self
                .things
                .of_its_class(id, name)
                .filter(|it| self.things.is_a(*it, imported!(self.py, "builtins", "property")));
            match (
                self.things.get(id),
                property.and_then(|it| self.things.attribute(it, name!(self.py, "fset"))),
            ) {
                (_, Some(setter)) if self.things.is_followed(setter) => {
                    self.call(&setter.into(), &Arguments::of(&[id.into(), value.clone()]));
                }
                (Thing::Method(holder, _), _) => self.store_within(holder, How::Assigns, value),
                _ => self.write((id, Some(name)), how, value, &Value::NOTHING),
            }
        }
    }

    /// Somewhere in a library's object.
    fn store_within(&mut self, holder: Id, how: How, value: &Value) {
        if self.things.shape(holder) == Some(Shape::Opaque) {
            self.write((holder, None), how, value, &Value::NOTHING);
        }
    }

    pub fn all_items(&mut self, holders: &Value) -> Value {
        self.items_of(holders, &Value::NOTHING)
    }

    pub fn items_of(&mut self, holders: &Value, key: &Value) -> Value {
        let (keys, slots) = (self.things.constants(key), self.slots(key));
        let mut found: Vec<_> = holders.part().iter().collect();
        for id in holders.known() {
            match self.things.get(id) {
                Thing::New(..) => {
                    let is_wanted =
                        |slot| slot == Slot::Any || slots.as_ref().is_none_or(|it| it.contains(&slot));
                    let items = self.items.get(&id).into_iter().flatten().filter(|(it, _)| is_wanted(*it));
                    found.extend(items.flat_map(|(_, it)| it.iter()));
                }
                Thing::Variables(of) if keys.is_some() || self.things.is_module(of) => {
                    found.extend(self.named(&of.into(), key).iter())
                }
                _ => {
                    found.push(UNKNOWN);
                    let object = self
                        .things
                        .object(id)
                        .filter(|_| found.len() < 2 * MOST_ITEMS && !self.things.is_constant(id));
                    let Some(items) = object.and_then(|it| some_items(&it, keys.as_deref())) else {
                        continue;
                    };
                    let items = items.iter().map(|it| self.things.of(it)).collect();
                    slots
                        .as_deref()
                        .unwrap_or(&[Slot::Any])
                        .iter()
                        .for_each(|it| self.note_read((id, None), *it));
                    found.extend((self.found((id, None), items) | self.default_item(id, key)).iter());
                    self.facts.readers.extend(self.code().map(|it| (it, id)));
                    self.facts.takers.extend(self.code().map(|it| (it, id)));
                }
            }
        }
        found.into_iter().collect()
    }

    fn default_item(&mut self, id: Id, key: &Value) -> Value {
        if !self.things.is_a(id, imported!(self.py, "collections", "defaultdict")) {
            return Value::NOTHING;
        }
        if self.at.is_target {
            self.write((id, None), How::Adds, &derived([key]), key);
        }
        let factory = self
            .things
            .attribute(id, name!(self.py, "default_factory"))
            .filter(|it| self.things.is_followed(*it));
        factory.map(|it| self.maybe_call(&it.into(), &Arguments::default())).unwrap_or_default()
    }

    /// A computed name may be that of any function or method.
    pub fn named(&mut self, holders: &Value, name: &Value) -> Value {
        if let Some(names) = self.things.names(name) {
            return names.into_iter().map(|it| self.attribute(holders, it)).collect::<Value>() | UNKNOWN;
        }
        let (part, mut value) = (self.constant_part().unwrap_or(name!(self.py, "")), Value::from(UNKNOWN));
        for id in holders.known().take(if self.task.is_none() { MOST_UNNAMED } else { 0 }) {
            let like =
                if let Thing::New(class, _) = self.things.get(id) { self.stand_in(class, ()) } else { id };
            value |= self.things.one(Thing::Unnamed(like, part));
        }
        value
    }

    /// Its functions or its methods whose names have that part.
    pub fn code_named(&mut self, id: Id, part: Name) -> Value {
        if !self.by_part.contains_key(&(id, part)) {
            let class = if self.things.is_class(id) { Some(id) } else { self.things.own_kind(id) };
            let spaces = if self.things.is_module(id) {
                vec![id]
            } else {
                class.map(|it| self.things.line(it)).unwrap_or_default()
            };
            let mut all: Vec<_> = spaces.into_iter().flat_map(|it| self.things.variables(it)).collect();
            all.retain(|(name, it)| {
                !name.starts_with("__") && name.contains(&*part) && self.things.is_method(*it)
            });
            let code = all.into_iter().map(|(name, _)| self.attribute(&id.into(), name)).collect();
            self.by_part.insert((id, part), code);
        }
        self.by_part[&(id, part)].clone()
    }

    /// The longest of the name that this step is given, as in `"do_" + verb`.
    fn constant_part(&self) -> Option<Name> {
        let code = &self.function()?.code;
        let step = &code.steps[self.at.step];
        let given = code.input(step, 1).chain(code.input(step, 2));
        let made = given.flat_map(|it| {
            if matches!(it.verb, Verb::Local) { code.input(it, 0).collect() } else { vec![it] }
        });
        let parts =
            made.filter(|it| matches!(it.verb, Verb::Computed)).flat_map(|it| it.inputs.iter().flatten());
        let texts = parts.filter_map(|it| code.steps[*it].text(self.py)?.split('%').next());
        texts.max_by_key(|it| it.len()).map(|it| Name::new(self.py, it))
    }

    /// With `has_hooks`, the program's `__setitem__` or `__delitem__` does it.
    pub fn store(&mut self, holders: &Value, key: &Value, how: How, value: &Value, has_hooks: bool) {
        let py = self.py;
        let hook = if how == How::Removes { name!(py, "__delitem__") } else { name!(py, "__setitem__") };
        for id in holders.known() {
            match self.things.get(id) {
                Thing::Variables(of) => {
                    for name in self.things.names(key).unwrap_or_else(|| vec![name!(py, "*")]) {
                        self.assign(&of.into(), name, how, value);
                    }
                }
                Thing::Method(holder, _) => self.store_within(holder, how, value),
                _ if has_hooks
                    && self.things.of_its_class(id, hook).is_some_and(|it| self.things.is_followed(it)) =>
                {
                    self.hook(&id.into(), hook, &[key.clone(), value.clone()]);
                }
                _ => self.write((id, None), how, value, key),
            }
        }
    }
}

/// The seconds of each first, in the order in which the firsts come.
pub fn grouped(pairs: Vec<(Id, Id)>) -> Vec<(Id, Value)> {
    let (mut groups, mut indexes) = (Vec::<(Id, Vec<Id>)>::new(), FxHashMap::default());
    for (first, second) in pairs {
        let index = *indexes.entry(first).or_insert(groups.len());
        groups.extend((index == groups.len()).then(|| (first, Vec::new())));
        groups[index].1.push(second);
    }
    groups.into_iter().map(|(first, seconds)| (first, seconds.into_iter().collect())).collect()
}
