//! What a value may be as code is followed: the client's objects, and stand-ins for what the code would make.
//!
//! Nothing here runs any of the program's code.

use std::hash::Hash;
use std::ops::{BitOr, BitOrAssign};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PyType};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::steps::{Name, name};
use crate::imported;
use crate::state::origins::origin_of;
use crate::state::part::{dict_of, field, thread_dict};
use crate::state::shape::{Shape, is_constant, is_own, shape_of};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u32);

const MOST_MINOR: usize = 12;

/// An argument from outside.
pub const GIVEN: Id = Id(0);
/// What is made from one.
pub const DERIVED: Id = Id(1);
pub const UNKNOWN: Id = Id(2);
/// What a library that is given a place's name may put there by itself.
pub const MOCK: Id = Id(3);

/// A holder, and an attribute's name, or `None` for its items.
pub type Key = (Id, Option<Name>);

/// A sorted set.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Value(SmallVec<[Id; 4]>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Thing {
    /// One of the four above.
    Vague,
    Real(usize),
    /// An object of a class, or else a container, that the code would make at a site.
    New(Option<Id>, u64),
    /// An index into the walk's functions.
    Function(usize),
    /// A function, and its first argument.
    Bound(Id, Id),
    /// A new container whose items are a function and its first arguments.
    Partial(Id),
    /// One that is not the program's.
    Method(Id, Name),
    /// What `vars` gives.
    Variables(Id),
    Super(Id),
    /// An attribute by a computed name, which has this in it. It counts only where the program calls it.
    Unnamed(Id, Name),
}

pub struct Real<'py> {
    pub object: Bound<'py, PyAny>,
    pub shape: Shape,
    pub is_constant: bool,
    /// An import of the program's has made it, so a worker has its like.
    pub is_imported: bool,
    /// It is a function of the program's, or a wrapper that a library has made for one.
    pub is_followed: bool,
}

pub struct Things<'py> {
    pub py: Python<'py>,
    all: Vec<Thing>,
    reals: Vec<Real<'py>>,
    by_address: FxHashMap<usize, Id>,
    stand_ins: FxHashMap<Thing, Id>,
    of_classes: FxHashMap<(Id, Name), Option<(Id, Id)>>,
    /// Whether each of these objects of libraries is only data.
    pub data: FxHashMap<Id, bool>,
}

impl Value {
    pub const NOTHING: Self = Self(SmallVec::new_const());

    pub fn iter(&self) -> impl Iterator<Item = Id> + Clone {
        self.0.iter().copied()
    }

    /// Those that are not vague.
    pub fn known(&self) -> impl Iterator<Item = Id> + Clone {
        self.iter().filter(|it| *it > MOCK)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, id: Id) -> bool {
        self.0.binary_search(&id).is_ok()
    }

    pub fn without(&self, ids: &[Id]) -> Self {
        Self(self.iter().filter(|it| !ids.contains(it)).collect())
    }

    pub fn is_from_outside(&self) -> bool {
        self.0.first().is_some_and(|it| *it <= DERIVED)
    }

    pub fn is_vague(&self) -> bool {
        self.0.first().is_some_and(|it| *it <= MOCK)
    }

    /// What is known of a part of it, before anything is looked up.
    pub fn part(&self) -> Self {
        taint([self]) | self.has(UNKNOWN).then_some(UNKNOWN)
    }

    /// Says whether it has grown.
    pub fn add(&mut self, other: &Self) -> bool {
        let before = self.len();
        if before == 0 {
            self.clone_from(other);
        } else if !other.iter().all(|it| self.has(it)) {
            self.0.extend_from_slice(&other.0);
            self.0.sort();
            self.0.dedup();
        }
        self.len() > before
    }
}

/// Whether any of them comes from outside.
pub fn taint<'a>(values: impl IntoIterator<Item = &'a Value>) -> Value {
    values.into_iter().any(Value::is_from_outside).then_some(DERIVED).into()
}

/// Something unknown that is made from them.
pub fn derived<'a>(values: impl IntoIterator<Item = &'a Value>) -> Value {
    taint(values) | UNKNOWN
}

impl From<Id> for Value {
    fn from(id: Id) -> Self {
        Self(smallvec::smallvec![id])
    }
}

impl From<Option<Id>> for Value {
    fn from(id: Option<Id>) -> Self {
        Self(id.into_iter().collect())
    }
}

impl FromIterator<Id> for Value {
    fn from_iter<T: IntoIterator<Item = Id>>(ids: T) -> Self {
        let mut ids: SmallVec<_> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        Self(ids)
    }
}

impl FromIterator<Value> for Value {
    fn from_iter<T: IntoIterator<Item = Value>>(values: T) -> Self {
        values.into_iter().flat_map(|it| it.0).collect()
    }
}

impl<T: Into<Value>> BitOrAssign<T> for Value {
    fn bitor_assign(&mut self, other: T) {
        self.add(&other.into());
    }
}

impl<T: Into<Value>> BitOr<T> for Value {
    type Output = Self;

    fn bitor(mut self, other: T) -> Self {
        self |= other;
        self
    }
}

impl<'py> Things<'py> {
    pub fn new(py: Python<'py>) -> Self {
        let (reals, by_address, stand_ins, of_classes, data) = Default::default();
        Self { py, all: vec![Thing::Vague; 4], reals, by_address, stand_ins, of_classes, data }
    }

    fn push(&mut self, thing: Thing) -> Id {
        self.all.push(thing);
        Id(self.all.len() as u32 - 1)
    }

    pub fn of(&mut self, object: &Bound<'py, PyAny>) -> Id {
        if let Some(known) = self.by_address.get(&object.as_ptr().addr()) {
            return *known;
        }
        let (shape, is_imported) = (shape_of(object).unwrap_or(Shape::Opaque), origin_of(object).is_some());
        let is_wrapper = || object.getattr("__code__")?.getattr("co_qualname")?.contains("<locals>");
        let is_followed =
            shape == Shape::Function && (is_own(object) || is_imported && is_wrapper().unwrap_or(false));
        let id = self.push(Thing::Real(self.reals.len()));
        self.reals.push(Real {
            object: object.clone(),
            shape,
            is_constant: is_constant(object),
            is_imported,
            is_followed,
        });
        self.by_address.insert(object.as_ptr().addr(), id);
        id
    }

    /// Equal stand-ins are one.
    pub fn one(&mut self, thing: Thing) -> Id {
        self.stand_ins.get(&thing).copied().unwrap_or_else(|| {
            let id = self.push(thing);
            self.stand_ins.insert(thing, id);
            id
        })
    }

    pub fn get(&self, id: Id) -> Thing {
        self.all[id.0 as usize]
    }

    pub fn real(&self, id: Id) -> Option<&Real<'py>> {
        if let Thing::Real(index) = self.get(id) { Some(&self.reals[index]) } else { None }
    }

    pub fn object(&self, id: Id) -> Option<Bound<'py, PyAny>> {
        self.real(id).map(|it| it.object.clone())
    }

    pub fn shape(&self, id: Id) -> Option<Shape> {
        self.real(id).map(|it| it.shape)
    }

    pub fn is_new(&self, id: Id) -> bool {
        matches!(self.get(id), Thing::New(..))
    }

    pub fn is_constant(&self, id: Id) -> bool {
        self.real(id).is_some_and(|it| it.is_constant)
    }

    pub fn is_imported(&self, id: Id) -> bool {
        self.real(id).is_some_and(|it| it.is_imported)
    }

    pub fn is_followed(&self, id: Id) -> bool {
        self.real(id).is_some_and(|it| it.is_followed)
    }

    pub fn is_module(&self, id: Id) -> bool {
        self.real(id).is_some_and(|it| it.object.is_instance_of::<PyModule>())
    }

    pub fn is_class(&self, id: Id) -> bool {
        self.real(id).is_some_and(|it| it.object.is_instance_of::<PyType>())
    }

    pub fn is_cache(&self, id: Id) -> bool {
        self.is_a(id, imported!(self.py, "functools", "_lru_cache_wrapper"))
    }

    /// `isinstance` would run a proxy's code.
    pub fn is_a(&self, id: Id, class: PyResult<&Bound<'py, PyAny>>) -> bool {
        self.real(id).is_some_and(|it| {
            class.and_then(|class| it.object.get_type().is_subclass(class)).unwrap_or(false)
        })
    }

    pub fn is_queue(&self, id: Id) -> bool {
        self.shape(id) == Some(Shape::Queue) || self.is_a(id, imported!(self.py, "queue", "Queue"))
    }

    /// Whether it has the methods of a built-in container.
    pub fn is_box(&self, id: Id) -> bool {
        let py = self.py;
        matches!(self.get(id), Thing::New(None, _) | Thing::Variables(_))
            || matches!(self.shape(id), Some(Shape::Record | Shape::Opaque | Shape::Queue))
                && (self.is_a(id, imported!(py, "collections.abc", "MutableMapping"))
                    || self.is_a(id, imported!(py, "collections.abc", "MutableSequence"))
                    || self.is_a(id, imported!(py, "collections.abc", "MutableSet"))
                    || self.is_queue(id))
    }

    pub fn kind(&mut self, id: Id) -> Option<Id> {
        let class = match self.get(id) {
            Thing::Real(index) => self.reals[index].object.get_type(),
            Thing::New(Some(class), _) => return Some(class),
            Thing::New(None, _) => self.py.get_type::<PyList>(),
            _ => return None,
        };
        Some(self.of(&class))
    }

    /// Its class, if that is the program's.
    pub fn own_kind(&mut self, id: Id) -> Option<Id> {
        self.kind(id).filter(|it| self.shape(*it) == Some(Shape::Class))
    }

    /// The class, and its bases.
    pub fn line(&mut self, class: Id) -> Vec<Id> {
        let bases = self.object(class).and_then(|it| Some(it.cast_into::<PyType>().ok()?.mro()));
        bases.into_iter().flatten().map(|it| self.of(&it)).collect()
    }

    /// The class's own entry of that name. A built-in class has its dict elsewhere.
    pub fn entry(&mut self, class: Id, name: Name) -> Option<Id> {
        let (object, name) = (self.object(class)?, name.object(self.py));
        let found = if object.get_type().is(self.py.get_type::<PyType>()) {
            object.getattr(pyo3::intern!(self.py, "__dict__")).ok()?.get_item(name).ok()
        } else {
            dict_of(&object)?.get_item(name).ok()?
        };
        Some(self.of(&found?))
    }

    /// The class or the base that has it, and what that has.
    pub fn of_class(&mut self, class: Id, name: Name) -> Option<(Id, Id)> {
        self.of_classes.get(&(class, name)).copied().unwrap_or_else(|| {
            let found = self.line(class).into_iter().find_map(|it| Some((it, self.entry(it, name)?)));
            self.of_classes.insert((class, name), found);
            found
        })
    }

    pub fn of_its_class(&mut self, id: Id, name: Name) -> Option<Id> {
        let class = self.kind(id)?;
        Some(self.of_class(class, name)?.1)
    }

    /// One of a real object's own, and not its class's.
    pub fn attribute(&mut self, id: Id, name: Name) -> Option<Id> {
        let (py, object) = (self.py, self.object(id)?);
        if self.is_class(id) {
            return self.entry(id, name);
        }
        let is_slot = self.of_its_class(id, name).is_some_and(|it| self.is_slot(it));
        let found = match self.shape(id)? {
            Shape::Local => thread_dict(&object)?.get_item(name.object(py)).ok()?,
            shape if is_slot || shape == Shape::Cell => field(&object, name.object(py).as_any().as_unbound()),
            _ => dict_of(&object)?.get_item(name.object(py)).ok()?,
        };
        Some(self.of(&found?))
    }

    pub fn is_slot(&self, id: Id) -> bool {
        self.is_a(id, imported!(self.py, "types", "MemberDescriptorType"))
    }

    /// All that it has in its `__dict__`. A library's class has none that matter.
    pub fn variables(&mut self, id: Id) -> Vec<(Name, Id)> {
        let is_librarys = self.is_class(id) && self.shape(id) != Some(Shape::Class);
        let dict = self.object(id).filter(|_| !is_librarys).and_then(|it| dict_of(&it)?.copy().ok());
        dict.into_iter().flatten().filter_map(|(name, it)| Some((Name::of(&name)?, self.of(&it)))).collect()
    }

    pub fn wrapped(&mut self, id: Id) -> Option<Id> {
        self.attribute(id, name!(self.py, "__wrapped__"))
    }

    /// Whether it is followed, or wraps what is.
    pub fn leads_to_own_code(&mut self, id: Id) -> bool {
        let layers: Vec<_> = std::iter::successors(Some(id), |it| self.wrapped(*it)).take(8).collect();
        layers.into_iter().any(|it| self.is_followed(it))
    }

    /// Whether it is a function of the program's, or a class's or a static method of one.
    pub fn is_method(&mut self, id: Id) -> bool {
        let inner =
            (self.shape(id) == Some(Shape::Fixed)).then(|| self.attribute(id, name!(self.py, "__func__")));
        self.is_followed(inner.flatten().unwrap_or(id))
    }

    pub fn module(&mut self, name: &str) -> Option<Id> {
        let found =
            imported!(self.py, "sys", "modules").ok()?.cast::<PyDict>().ok()?.get_item(name).ok()??;
        Some(self.of(&found))
    }

    /// Past a few, new objects and constants count as unknown. That keeps a walk's cost in proportion to the code.
    pub fn widened(&self, value: Value) -> Value {
        let is_minor = |it: Id| {
            matches!(self.get(it), Thing::New(..) | Thing::Method(..)) && !self.is_method_of_real(it)
                || self.is_constant(it)
        };
        if value.len() <= MOST_MINOR {
            return value;
        }
        match value.iter().filter(|it| is_minor(*it)).nth(MOST_MINOR) {
            Some(first) => {
                value.iter().filter(|it| *it < first || !is_minor(*it)).collect::<Value>() | UNKNOWN
            }
            None => value.clone(),
        }
    }

    /// Says whether it has grown.
    pub fn add(&self, value: &mut Value, more: &Value) -> bool {
        let before = value.len();
        if value.add(more) {
            *value = self.widened(std::mem::take(value));
        }
        value.len() > before
    }

    fn is_method_of_real(&self, id: Id) -> bool {
        matches!(self.get(id), Thing::Method(holder, _) if !self.is_new(holder))
    }

    /// Only the imports' objects in it, and whether it comes from outside.
    pub fn gist(&self, value: &Value) -> Value {
        value.known().filter(|it| self.is_imported(*it)).collect::<Value>() | derived([value])
    }

    /// `None` if it may be anything else.
    pub fn constants(&self, value: &Value) -> Option<Vec<Bound<'py, PyAny>>> {
        let each = value.iter().filter(|it| *it != GIVEN);
        let found = each.map(|it| self.real(it).filter(|it| it.is_constant).map(|it| it.object.clone()));
        found.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    }

    pub fn names(&self, value: &Value) -> Option<Vec<Name>> {
        Some(self.constants(value)?.iter().filter_map(Name::of).collect())
    }
}
