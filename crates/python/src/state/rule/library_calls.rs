//! What a walk assumes of a call into Python itself, or into a library.

use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyString};

use super::calls::Arguments;
use super::steps::{How, Name, Slot, is_one_of, mutation, name};
use super::things::{DERIVED, GIVEN, Id, MOCK, Thing, Things, UNKNOWN, Value, derived, taint};
use super::walk::Walk;
use crate::function::{RemoteFunction, WithOptions};
use crate::state::code::home;
use crate::state::digest::code_in;
use crate::state::shape::Shape;
use crate::{bundle, imported};

/// Their classes call none of a subclass's methods by a name that they find there.
const PLAIN_BASES: &str = "abc builtins collections collections.abc enum typing";
/// The special methods that are meant only to read.
const OPERATORS: &str = "eq lt gt le ge hash bool len iter next getitem str repr format int float neg fspath array \
    add sub mul matmul truediv floordiv mod pow and or radd rsub rmul rtruediv";

impl<'py> Walk<'_, 'py> {
    pub fn call_method(&mut self, holder: Id, name: Name, given: &Arguments) -> Value {
        let (one, first, second) = (Value::from(holder), given.at(0), given.at(1));
        let (object, is_box, unknown) =
            (self.things.object(holder), self.things.is_box(holder), derived(given.all()));
        let with_options = object.as_ref().and_then(|it| {
            Some(it.cast::<WithOptions>().ok()?.get().function.bind(self.py).clone().into_any())
        });
        if let Some(remote) = with_options.or(object.filter(|it| it.is_instance_of::<RemoteFunction>())) {
            let remote = self.things.of(&remote);
            if &*name == "options" {
                return one;
            }
            // A task's children have its state. The client runs none of its tasks' code.
            if self.task.is_none() {
                self.note_launch();
                self.call_wrapped(remote, given);
            }
            return unknown;
        }
        let how = match &*name {
            "get" | "get_nowait" if self.things.is_queue(holder) => Some(How::Removes),
            "set" if self.things.shape(holder) == Some(Shape::Event) => Some(How::Assigns),
            "clear" if self.things.shape(holder) == Some(Shape::Event) => Some(How::Removes),
            _ => mutation(&name).filter(|_| is_box),
        };
        match (&*name, how) {
            ("__enter__" | "__aenter__", _) => one | unknown,
            ("__setattr__", _) => self.set_by_name(&one, &first, &second),
            (method, Some(how)) => {
                let is_keyed = is_one_of(method, "setdefault __setitem__");
                let mut stored = if is_keyed { second } else { given.all().cloned().collect() };
                if is_one_of(method, "update extend") {
                    stored = self.all_items(&stored) | stored.has(GIVEN).then_some(GIVEN) | UNKNOWN;
                }
                let key = if is_keyed || method == "add" { first } else { Value::NOTHING };
                self.store(&one, &key, how, &stored, false);
                if self.at.is_discarded { unknown } else { unknown | self.all_items(&one) }
            }
            ("get" | "__getitem__", _) if is_box => self.items_of(&one, &first) | second | unknown,
            ("values" | "items" | "copy", _) if is_box => {
                let mut items = self.all_items(&one);
                if &*name == "items" {
                    items = self
                        .make(None, [(Slot::Index(0), UNKNOWN.into()), (Slot::Index(1), items)], name)
                        .into();
                }
                unknown | self.make(None, [(Slot::Any, items)], ())
            }
            _ => {
                self.note_use(holder, Some(name), &unknown);
                self.call_back(holder);
                self.call_library(given)
            }
        }
    }

    fn note_launch(&mut self) {
        let site = self.at.frame.map(|it| (it, self.facts.runs[it].code.steps[self.at.step].offset));
        self.facts.launches.extend(site);
    }

    fn set_by_name(&mut self, holders: &Value, name: &Value, value: &Value) -> Value {
        let views = holders.known().map(|it| self.things.one(Thing::Variables(it))).collect();
        self.store(&views, name, if value.is_empty() { How::Removes } else { How::Assigns }, value, false);
        UNKNOWN.into()
    }

    /// A library's method may call the methods that override its own, and the code that it holds.
    fn call_back(&mut self, id: Id) {
        if !self.called_back.insert((id, self.turn)) {
            return;
        }
        if let Some(class) = self.things.own_kind(id) {
            let (own, theirs): (Vec<_>, Vec<_>) = self
                .things
                .line(class)
                .into_iter()
                .partition(|it| self.things.shape(*it) == Some(Shape::Class));
            for (name, _) in own.into_iter().flat_map(|it| self.things.variables(it)).collect::<Vec<_>>() {
                if !name.starts_with("__")
                    && theirs.iter().any(|it| self.things.of_class(*it, name).is_some())
                {
                    self.hook(&id.into(), name, &[]);
                }
            }
            self.call_unnamed(class, &id.into());
        } else if self.things.shape(id) == Some(Shape::Class) {
            let new = self.make(Some(id), [], ());
            self.call_unnamed(id, &new.into());
        } else if let Some(object) = self.things.object(id)
            && self.things.shape(id) == Some(Shape::Opaque)
            && self.things.is_imported(id)
            && self.task.is_none()
        {
            let mut held: Vec<_> = self
                .checked(code_in(&object))
                .iter()
                .flatten()
                .map(|it| self.things.of(it.bind(self.py)))
                .collect();
            held.retain(|it| self.things.is_followed(*it));
            self.maybe_call(&held.into_iter().collect(), &Arguments::any(DERIVED));
        }
    }

    /// A library's base class may call the methods that no code names, such as validators.
    pub fn call_unnamed(&mut self, class: Id, receivers: &Value) {
        if !self.with_unnamed.insert((class, self.turn)) {
            return;
        }
        let (own, theirs): (Vec<_>, Vec<_>) =
            self.things.line(class).into_iter().partition(|it| self.things.shape(*it) == Some(Shape::Class));
        if theirs.iter().all(|it| {
            self.things.object(*it).and_then(|it| home(&it)).is_some_and(|it| is_one_of(&it, PLAIN_BASES))
        }) {
            return;
        }
        for (name, found) in own.into_iter().flat_map(|it| self.things.variables(it)).collect::<Vec<_>>() {
            if self.things.is_method(found) && !name.starts_with("__") && !self.is_mentioned(&name) {
                let method = self.bind(found, class, receivers, name);
                self.maybe_call(&method, &Arguments::any(UNKNOWN));
            }
        }
    }

    /// Whether the program's text has it after a dot.
    fn is_mentioned(&mut self, name: &str) -> bool {
        let read = || {
            let texts = bundle::imported_texts();
            let after_dots = texts.values().flat_map(|it| it.split('.').skip(1));
            after_dots
                .filter_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_').next())
                .map(str::to_owned)
                .collect()
        };
        self.mentioned.get_or_insert_with(read).contains(name)
    }

    /// An operator or a library may call any of the `OPERATORS`.
    pub fn operate(&mut self, operands: &Value) {
        for id in operands.known() {
            let Some(class) = self.things.own_kind(id) else { continue };
            if !self.operated.insert((if self.things.is_imported(id) { id } else { class }, self.turn)) {
                continue;
            }
            let all: Vec<_> =
                self.things.line(class).into_iter().flat_map(|it| self.things.variables(it)).collect();
            for (name, _) in all
                .into_iter()
                .filter(|(it, _)| it.starts_with("__") && is_one_of(it.trim_matches('_'), OPERATORS))
            {
                self.hook(&id.into(), name, &[]);
            }
        }
    }

    /// For anything that is called and is not the program's.
    pub fn call_native(&mut self, id: Id, given: &Arguments) -> Value {
        let (py, first, second) = (self.py, given.at(0), given.at(1));
        let address = self.things.real(id).map(|it| it.object.as_ptr());
        let is = |other: PyResult<&Bound<'py, PyAny>>| other.is_ok_and(|it| Some(it.as_ptr()) == address);
        let name = if is(imported!(py, "functools", "partial")) {
            "partial".to_owned()
        } else if is(imported!(py, "importlib", "import_module")) {
            "import_module".to_owned()
        } else {
            self.builtin_name(id).unwrap_or_default()
        };
        match name.as_str() {
            "getattr" | "hasattr" => self.named(&first, &second) | given.at(2),
            "setattr" | "delattr" => self.set_by_name(&first, &second, &given.at(2)),
            "vars" | "globals" => {
                let of = if given.positional.is_empty() {
                    self.function().map(|it| it.module).into()
                } else {
                    first
                };
                of.part() | of.known().map(|it| self.things.one(Thing::Variables(it))).collect::<Value>()
            }
            "super" => {
                let of =
                    self.at.frame.and_then(|it| self.frames[it].given.first()).cloned().unwrap_or_default();
                of.known().map(|it| self.things.one(Thing::Super(it))).collect()
            }
            "type" => first.part() | first.known().filter_map(|it| self.things.kind(it)).collect::<Value>(),
            "partial" => {
                self.call_library(given);
                let positional =
                    given.positional.iter().cloned().enumerate().map(|(at, it)| (Slot::Index(at), it));
                let parts = self.make(
                    None,
                    positional.chain(given.named.iter().map(|(name, it)| (Slot::Word(*name), it.clone()))),
                    (),
                );
                self.things.one(Thing::Partial(parts)).into()
            }
            "import_module" => {
                self.things.names(&first).iter().flatten().map(|it| self.module(it)).collect::<Value>()
                    | UNKNOWN
            }
            "next" => self.all_items(&first) | self.hook(&first, name!(py, "__next__"), &[]) | second,
            "enumerate" | "zip" => {
                let columns =
                    if name == "zip" { given.positional.clone() } else { vec![UNKNOWN.into(), first] };
                let row: Vec<_> = columns
                    .iter()
                    .enumerate()
                    .map(|(at, it)| (Slot::Index(at), self.all_items(it)))
                    .collect();
                let row = self.make(None, row, "row");
                self.make(None, [(Slot::Any, row.into())], ()).into()
            }
            "iter" | "list" | "tuple" | "set" | "sorted" | "reversed" => {
                self.call_library(given);
                let items = (!first.is_empty()).then(|| (Slot::Any, self.all_items(&first)));
                taint([&first]) | self.make(None, items, ())
            }
            _ if is(imported!(py, "hopstep._core", "remote"))
                || is(imported!(py, "hopstep._core", "submit")) =>
            {
                self.note_launch();
                if self.task.is_some() { UNKNOWN.into() } else { self.call_library(given) }
            }
            "isinstance" | "issubclass" | "callable" | "id" => derived(given.all()),
            "print" => {
                given.all().for_each(|it| self.operate(it));
                UNKNOWN.into()
            }
            _ => {
                self.facts
                    .effects
                    .extend(self.code().filter(|_| self.at.is_discarded).map(|it| (it, self.at.step)));
                self.call_library(given)
            }
        }
    }

    fn builtin_name(&mut self, id: Id) -> Option<String> {
        let (py, object) = (self.py, self.things.object(id)?);
        let root = self.things.of(&py.get_type::<PyAny>());
        if self.things.of_class(root, name!(py, "__setattr__")) == Some((root, id)) {
            return Some("setattr".to_owned());
        }
        let is_native = object.is_exact_instance_of::<PyCFunction>()
            || object.is_exact_instance_of::<pyo3::types::PyType>();
        let name = Name::of(&is_native.then(|| object.getattr(name!(py, "__name__").object(py)))?.ok()?)?;
        let builtins = self.things.module("builtins")?;
        (self.things.attribute(builtins, name) == Some(id)).then(|| name.to_string())
    }

    /// It may call the code that it is given, with the rest.
    pub fn call_library(&mut self, given: &Arguments) -> Value {
        let value = derived(given.all());
        // Each of a call's many possible callees would do the same again.
        if std::mem::replace(&mut self.at.has_called_library, true) {
            return value;
        }
        for (index, argument) in given.all().enumerate() {
            self.operate(argument);
            let (code, data): (Vec<_>, Vec<_>) = argument.known().partition(|it| self.is_code(*it));
            if !code.is_empty() {
                let listed: Vec<_> =
                    given.named.iter().filter(|(it, _)| &**it == "args").map(|(_, it)| it.clone()).collect();
                let after = given.positional.iter().skip(index + 1).cloned();
                let rest = Arguments { rest: value.clone(), ..self.spread(&listed).after(after) };
                self.maybe_call(&code.into_iter().collect(), &rest);
            }
            for id in data {
                self.note_use(id, None, &Value::NOTHING);
                self.note_patch(id, index, given);
                self.hand_over(id);
                if let Some(code) = self.code().filter(|_| self.things.is_constant(id)) {
                    *self.facts.texts.entry((code, self.at.step)).or_default() |= taint([&value]) | id;
                }
            }
        }
        value
    }

    fn is_code(&mut self, id: Id) -> bool {
        match (self.things.get(id), self.things.shape(id)) {
            (Thing::Function(_) | Thing::Bound(..) | Thing::Partial(_), _)
            | (_, Some(Shape::Function | Shape::Wrapper)) => true,
            (_, Some(Shape::Fixed)) => self
                .things
                .object(id)
                .is_some_and(|it| it.is_callable() && !it.is_instance_of::<PyCFunction>()),
            _ => self
                .things
                .of_its_class(id, name!(self.py, "__call__"))
                .is_some_and(|it| self.things.is_followed(it)),
        }
    }

    /// `given` is empty unless the call is of one of its own methods.
    fn note_use(&mut self, id: Id, method: Option<Name>, given: &Value) {
        if !matches!(self.things.shape(id), Some(Shape::Record | Shape::Opaque)) {
            return;
        }
        if self.task.map_or(method.is_some(), |it| !it.runs(self.code())) {
            self.facts.lent.insert((id, method));
        }
        if self.at.is_discarded {
            self.write((id, None), How::Uses, given, &Value::NOTHING);
        }
    }

    /// A library that the client gives a place's name may set it, as `mock.patch` does. So may a task's, in a library's class.
    fn note_patch(&mut self, id: Id, index: usize, given: &Arguments) -> Option<()> {
        let text = self.things.object(id).filter(|_| index < given.positional.len())?;
        let text = text.cast_exact::<PyString>().ok()?.to_str().ok()?;
        let (holders, name) = match (index, text.rsplit_once('.')) {
            (0, Some((home, name))) => {
                let class = |things: &mut Things<'py>| {
                    let (module, class) = home.rsplit_once('.')?;
                    things.module(module).and_then(|it| things.attribute(it, Name::new(things.py, class)))
                };
                (self.things.module(home).or_else(|| class(self.things))?.into(), name)
            }
            (1, None) if !text.contains(' ') => (given.at(0), text),
            _ => return None,
        };
        let (name, value) =
            (Name::new(self.py, name), given.positional.get(index + 1).cloned().unwrap_or(MOCK.into()));
        for holder in holders.known() {
            let is_librarys = self.things.is_class(holder) && self.things.shape(holder) == Some(Shape::Value);
            if (self.task.is_some() || is_librarys) && self.things.attribute(holder, name).is_some() {
                self.write((holder, Some(name)), How::Assigns, &value, &Value::NOTHING);
            }
        }
        Some(())
    }
}
