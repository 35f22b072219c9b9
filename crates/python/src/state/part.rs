//! A shallow copy of what an object holds. Comparing it by identity shows any change.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet, PyString, PyTuple, PyType};
use pyo3::{ffi, intern};

use super::code::is_function;
use super::digest::{Digest, Reading, referents};
use super::shape::{Shape, fixed_fields, is_own, shape_of};
use super::version::{list_holds, version};
use super::watch::SLIGHT;
use crate::function::RemoteFunction;
use crate::imported;

/// A container with more items is watched as a whole.
const MAX_COPIED_ITEMS: usize = 10_000;
/// A dict with more is compared only once its version differs. An object's `__dict__` with few entries can
/// change without that.
const MAX_UNVERSIONED_ITEMS: usize = 64;
/// The flags of code that has `*args` or `**kwargs`.
const STARRED: c_int = 0x4 | 0x8;
/// What Python keeps in a module or a class, and each process has its own of.
const MACHINERY: [&str; 24] = [
    "__name__",
    "__file__",
    "__spec__",
    "__loader__",
    "__package__",
    "__path__",
    "__cached__",
    "__builtins__",
    "__warningregistry__",
    "__annotations__",
    "__annotate__",
    "__annotate_func__",
    "__annotations_cache__",
    "__conditional_annotations__",
    "__dict__",
    "__weakref__",
    "__module__",
    "__slots__",
    "__slotnames__",
    "__orig_bases__",
    "__parameters__",
    "__type_params__",
    "__static_attributes__",
    "_abc_impl",
];

// Every CPython exports these, though they are outside the stable ABI. Each gives a borrowed object, or null.
unsafe extern "C" {
    fn PyFunction_GetCode(function: *mut ffi::PyObject) -> *mut ffi::PyObject;
    fn PyFunction_GetDefaults(function: *mut ffi::PyObject) -> *mut ffi::PyObject;
    fn PyFunction_GetKwDefaults(function: *mut ffi::PyObject) -> *mut ffi::PyObject;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A dict's entries.
    Items,
    /// The entries of an object's `__dict__`, which may be replaced, as may its class.
    Vars {
        class: usize,
    },
    /// What a `threading.local` holds for the thread that asks.
    ThreadVars,
    /// Some entries of a `__dict__`. No other may appear or go.
    Globals,
    /// Attributes that are not in a `__dict__`.
    Fields,
    /// The code, defaults, keyword defaults and closure of a function.
    Function,
    /// What a list or a deque holds.
    Sequence,
    Set,
    /// What a tuple holds.
    Fixed,
    /// Code that the object leads to, by no path.
    Links,
    /// Everything below the object.
    Whole(u64),
}

pub struct Part {
    pub kind: Kind,
    /// The object, or its `__dict__`.
    store: Py<PyAny>,
    length: usize,
    /// One for each value, if the kind has keys.
    pub keys: Vec<Py<PyAny>>,
    pub values: Vec<Py<PyAny>>,
    /// Where each global was in its dict, which is quicker to look at than a name.
    positions: Vec<ffi::Py_ssize_t>,
    /// Names that must stay out of the dict.
    absent: Vec<Py<PyString>>,
    /// The keys whose values do not matter.
    ignored: Vec<Py<PyAny>>,
    digest: Option<Arc<Digest>>,
    /// That of a large dict, when it last held these entries.
    version: Option<AtomicU64>,
}

#[pyfunction]
pub fn is_program_global(name: &str) -> bool {
    !MACHINERY.contains(&name)
}

/// What a field that is not set is copied as.
pub fn unset(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    imported!(py, "hopstep._modules._contents", "Unset")
}

/// Copies all that can change in `object`. A module has no parts, as only some of its globals matter.
pub fn parts(object: &Bound<'_, PyAny>) -> PyResult<Vec<Part>> {
    copy(object, true)
}

/// The same, less any digest.
pub fn open_parts(object: &Bound<'_, PyAny>) -> PyResult<Vec<Part>> {
    copy(object, false)
}

fn copy(object: &Bound<'_, PyAny>, has_digests: bool) -> PyResult<Vec<Part>> {
    let (py, class) = (object.py(), object.get_type());
    let is_a = |other: &Bound<'_, PyAny>| class.is_subclass(other).unwrap_or(false);
    let fields = |names: &[&str]| Part::fields(object, names.iter().map(|name| PyString::intern(py, name)));
    let whole = || has_digests.then(|| Part::whole(object)).transpose();
    let its_class = || Part::links(object, [class.clone().into_any()].into_iter());
    let mut parts = Vec::new();
    match shape_of(object)? {
        Shape::Value => {}
        Shape::Fixed => match fixed_fields(object)? {
            [] => {
                let is_view = class.is(imported!(py, "types", "MappingProxyType")?);
                let held = if is_view { referents(object) } else { members(object, MAX_COPIED_ITEMS + 1) };
                let kind =
                    if is_view || object.is_instance_of::<PyTuple>() { Kind::Fixed } else { Kind::Links };
                match held.len() {
                    ..=MAX_COPIED_ITEMS => parts.push(Part::keyless(kind, object, held.into_iter())),
                    _ => parts.extend(whole()?),
                }
                parts.extend(
                    is_own(&class)
                        .then(|| Part::vars(object).into_iter().chain([its_class()]))
                        .into_iter()
                        .flatten(),
                );
            }
            names => parts.push(fields(names)?),
        },
        Shape::Class => {
            parts.extend(dict_of(object).map(|dict| Part::globals(&dict, is_program_global)));
            let bases = object.cast::<PyType>()?.bases();
            parts.push(Part::links(object, bases.iter().chain([class.into_any()])));
        }
        Shape::Function => {
            // A library's function may be a decorator's wrapper.
            let copy = fields(&["__code__", "__defaults__", "__kwdefaults__", "__closure__"])?;
            parts.push(Part { kind: Kind::Function, ..copy });
            parts.extend(Part::vars(object));
        }
        Shape::Cell => parts.push(fields(&["cell_contents"])?),
        Shape::Wrapper => {
            parts.push(fields(&["__wrapped__"])?);
            // A step leads to what an import has put in a getter, but a cache is watched only if it is shared.
            if !has_digests && is_getter(object) {
                parts.extend(Part::container(object, Kind::Sequence, 1));
            } else if has_digests && !object.is_instance_of::<RemoteFunction>() {
                let values = imported!(py, "hopstep._modules._caches", "watched")?.call1((object,))?;
                parts.push(Part::links(object, members(&values, usize::MAX).into_iter()));
            }
        }
        Shape::Record | Shape::Member => {
            if let Some(kind) = container_kind(object)? {
                match Part::container(object, kind, MAX_COPIED_ITEMS) {
                    Some(part) => parts.push(part),
                    None => parts.extend(whole()?),
                }
            }
            // It keeps its order apart from the dict's.
            if is_a(imported!(py, "collections", "OrderedDict")?) && object.len()? <= MAX_COPIED_ITEMS {
                parts.push(Part::keyless(Kind::Set, object, members(object, usize::MAX).into_iter()));
            }
            if is_a(imported!(py, "collections", "defaultdict")?) {
                parts.push(fields(&["default_factory"])?);
            }
            if !(class.is(py.get_type::<PyDict>()) || class.is(py.get_type::<PyList>())) {
                parts.extend(Part::vars(object));
                parts.push(Part::fields(object, slots(&class)?.into_iter())?);
                parts.push(its_class());
            }
        }
        Shape::Local => {
            parts.extend(thread_dict(object).map(|dict| Part::new(Kind::ThreadVars, object, dict.iter())));
            parts.push(its_class());
        }
        Shape::Event => parts.extend(
            dict_of(object).map(|dict| Part::globals(&dict, |name| ["_flag", "_value"].contains(&name))),
        ),
        shape @ (Shape::Queue | Shape::Variable) => {
            parts.extend(Part::container(object, Kind::Sequence, usize::MAX - 1));
            // For its default.
            parts.extend(
                (shape == Shape::Variable).then(|| Part::links(object, referents(object).into_iter())),
            );
        }
        Shape::Opaque => parts.extend(whole()?),
    }
    Ok(parts)
}

pub fn container_kind(object: &Bound<'_, PyAny>) -> PyResult<Option<Kind>> {
    Ok(if object.is_instance_of::<PyDict>() {
        Some(Kind::Items)
    } else if object.is_instance_of::<PySet>() {
        Some(Kind::Set)
    } else {
        let is_deque = object.get_type().is_subclass(imported!(object.py(), "collections", "deque")?)?;
        (is_deque || object.is_instance_of::<PyList>()).then_some(Kind::Sequence)
    })
}

fn slots<'py>(class: &Bound<'py, PyType>) -> PyResult<Vec<Bound<'py, PyString>>> {
    let member = imported!(class.py(), "types", "MemberDescriptorType")?;
    let dicts = class.mro().iter().filter_map(|base| dict_of(&base));
    let dicts = dicts.filter(|dict| dict.contains("__slots__").unwrap_or(false));
    let found = dicts.flatten().filter(|(_, value)| value.get_type().is(member));
    Ok(found.filter_map(|(name, _)| name.cast_into().ok()).collect())
}

/// The real `__dict__`, of a class too, whatever the object's own attribute look-up does.
pub fn dict_of<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    // SAFETY: it gives a new reference, or null with an error set.
    let dict = unsafe {
        Bound::from_owned_ptr_or_err(object.py(), ffi::PyObject_GenericGetDict(object.as_ptr(), null_mut()))
    };
    dict.ok()?.cast_into().ok()
}

/// `dict_of`, or an empty one.
#[pyfunction]
pub fn variables_of<'py>(object: &Bound<'py, PyAny>) -> Bound<'py, PyDict> {
    dict_of(object).unwrap_or_else(|| PyDict::new(object.py()))
}

pub fn thread_dict<'py>(local: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    local.getattr(intern!(local.py(), "__dict__")).ok()?.cast_into().ok()
}

pub fn field<'py>(object: &Bound<'py, PyAny>, name: &Py<PyAny>) -> Option<Bound<'py, PyAny>> {
    // SAFETY: it gives a new reference, or null with an error set.
    unsafe {
        Bound::from_owned_ptr_or_err(
            object.py(),
            ffi::PyObject_GenericGetAttr(object.as_ptr(), name.as_ptr()),
        )
    }
    .ok()
}

impl Part {
    fn new<'py>(
        kind: Kind,
        store: &Bound<'py, PyAny>,
        entries: impl Iterator<Item = (Bound<'py, PyAny>, Bound<'py, PyAny>)>,
    ) -> Self {
        let (keys, values): (Vec<_>, _) = entries.map(|(key, value)| (key.unbind(), value.unbind())).unzip();
        Self {
            kind,
            store: store.clone().unbind(),
            length: keys.len(),
            keys,
            values,
            positions: Vec::new(),
            absent: Vec::new(),
            ignored: Vec::new(),
            digest: None,
            version: None,
        }
    }

    fn keyless<'py>(
        kind: Kind,
        store: &Bound<'py, PyAny>,
        values: impl Iterator<Item = Bound<'py, PyAny>>,
    ) -> Self {
        let values: Vec<_> = values.map(Bound::unbind).collect();
        Self {
            kind,
            store: store.clone().unbind(),
            length: values.len(),
            keys: Vec::new(),
            values,
            positions: Vec::new(),
            absent: Vec::new(),
            ignored: Vec::new(),
            digest: None,
            version: None,
        }
    }

    fn links<'py>(object: &Bound<'py, PyAny>, code: impl Iterator<Item = Bound<'py, PyAny>>) -> Self {
        Self::keyless(Kind::Links, object, code)
    }

    pub fn vars(object: &Bound<'_, PyAny>) -> Option<Self> {
        let class = object.get_type().as_ptr().addr();
        dict_of(object).map(|dict| Self::new(Kind::Vars { class }, object, dict.iter()))
    }

    /// The entries of `dict` that are `wanted`.
    pub fn globals(dict: &Bound<'_, PyDict>, wanted: impl Fn(&str) -> bool) -> Self {
        let entries = dict.iter().filter(|(name, _)| name.extract().is_ok_and(&wanted));
        let mut part = Self { length: dict.len(), ..Self::new(Kind::Globals, dict, entries) };
        let (mut before, mut position, mut key) = (0, 0, null_mut());
        // SAFETY: it is a dict, and the borrowed key is only compared.
        while unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, null_mut()) } != 0 {
            if part.keys.get(part.positions.len()).is_some_and(|wanted| wanted.as_ptr() == key) {
                part.positions.push(before);
            }
            before = position;
        }
        part.positions.resize(part.keys.len(), 0);
        part
    }

    /// What `dict` has under these names, or that it has nothing.
    pub fn named(dict: &Bound<'_, PyDict>, names: &[String]) -> Self {
        let part = Self::globals(dict, |name| names.iter().any(|it| it == name));
        let is_there =
            |name: &Bound<'_, PyString>| part.keys.iter().any(|key| name.as_any().eq(key).unwrap_or(false));
        let names = names.iter().map(|name| PyString::intern(dict.py(), name));
        Self { absent: names.filter(|name| !is_there(name)).map(Bound::unbind).collect(), ..part }
    }

    fn fields<'py>(
        object: &Bound<'py, PyAny>,
        names: impl Iterator<Item = Bound<'py, PyString>>,
    ) -> PyResult<Self> {
        let unset = unset(object.py())?;
        let entries = names.map(Bound::into_any).map(|name| {
            let value = field(object, name.as_unbound()).unwrap_or_else(|| unset.clone());
            (name, value)
        });
        Ok(Self::new(Kind::Fields, object, entries))
    }

    /// `None` if it has more than `most` items.
    pub fn container(object: &Bound<'_, PyAny>, kind: Kind, most: usize) -> Option<Self> {
        if let Ok(dict) = object.cast::<PyDict>() {
            return (dict.len() <= most).then(|| {
                let version = (dict.len() > MAX_UNVERSIONED_ITEMS).then(|| version(dict)).flatten();
                Self { version: version.map(AtomicU64::new), ..Self::new(kind, object, dict.iter()) }
            });
        }
        let values = members(object, most + 1);
        (values.len() <= most).then(|| Self::keyless(kind, object, values.into_iter()))
    }

    /// For a dict that is no object's `__dict__`, however small it is.
    pub fn versioned(self, py: Python<'_>) -> Self {
        let version = self.store.bind(py).cast::<PyDict>().ok().and_then(version);
        Self { version: version.filter(|_| self.is_current(py, true)).map(AtomicU64::new), ..self }
    }

    /// Its values are the code that it holds.
    pub fn whole(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (digest, reading) = Digest::of(object)?;
        Ok(Self::digested(object, digest, &reading))
    }

    pub fn digested(object: &Bound<'_, PyAny>, digest: Arc<Digest>, reading: &Reading) -> Self {
        let code = reading.code.iter().map(|code| code.bind(object.py()).clone());
        Self { kind: Kind::Whole(reading.value), digest: Some(digest), ..Self::links(object, code) }
    }

    /// The same for all parts that would compare the same.
    pub fn reading(&self) -> Option<(usize, u64)> {
        let Kind::Whole(value) = self.kind else { return None };
        Some((Arc::as_ptr(self.digest.as_ref()?).addr(), value))
    }

    /// The same watch, for another object that leads to this one.
    pub fn share(&self, py: Python<'_>) -> Self {
        let code = self.values.iter().map(|it| it.bind(py).clone());
        Self { kind: self.kind, digest: self.digest.clone(), ..Self::links(self.store.bind(py), code) }
    }

    /// About how long `is_current` takes, in the time of one dict entry. Zero if it cannot change.
    pub fn cost(&self) -> usize {
        match self.kind {
            Kind::Fixed | Kind::Links => 0,
            Kind::Function => 3,
            Kind::Items if self.version.is_some() => 3,
            Kind::Items | Kind::Vars { .. } | Kind::Globals | Kind::Sequence => 2 + self.values.len(),
            Kind::Fields => 4 * self.values.len(),
            Kind::Set | Kind::ThreadVars => 10 + 2 * self.values.len(),
            // It may be of any size.
            Kind::Whole(_) => SLIGHT + 1,
        }
    }

    /// Whether it only changes as the program puts another object there. A library changes its own objects as they
    /// are used, and each thread has its own variables.
    pub fn shows_assignments(&self, py: Python<'_>) -> bool {
        !matches!(self.kind, Kind::Whole(_) | Kind::ThreadVars)
            && (self.kind != Kind::Sequence
                || shape_of(self.store.bind(py)).is_ok_and(|it| it != Shape::Variable))
    }

    /// Whether the object still holds the same. Globals may have been added unless `is_exact`.
    pub fn is_current(&self, py: Python<'_>, is_exact: bool) -> bool {
        let store = self.store.bind(py);
        let mut entries = self.keys.iter().zip(&self.values);
        // SAFETY: each call is made on a store of its type, and its borrowed results are only compared.
        unsafe {
            match self.kind {
                Kind::Fixed | Kind::Links => true,
                Kind::Vars { class } => {
                    ffi::Py_TYPE(store.as_ptr()).addr() == class
                        && dict_of(store).is_some_and(|dict| self.has_entries_of(&dict))
                }
                Kind::Items => {
                    let dict = store.cast_unchecked();
                    let versions = self.version.as_ref().and_then(|known| Some((known, version(dict)?)));
                    if versions.is_some_and(|(known, now)| known.load(Relaxed) == now) {
                        return true;
                    }
                    let is_same = self.has_entries_of(dict);
                    if let Some((known, now)) = versions.filter(|_| is_same) {
                        known.store(now, Relaxed);
                    }
                    is_same
                }
                Kind::ThreadVars => thread_dict(store).is_some_and(|dict| self.has_entries_of(&dict)),
                Kind::Function => {
                    let function = store.as_ptr();
                    let now = [
                        PyFunction_GetCode(function),
                        PyFunction_GetDefaults(function),
                        PyFunction_GetKwDefaults(function),
                    ];
                    let is_same = |(now, old): (*mut ffi::PyObject, &Py<PyAny>)| {
                        now == old.as_ptr() || now.is_null() && old.is_none(py)
                    };
                    now.into_iter().zip(&self.values).all(is_same)
                }
                Kind::Globals => {
                    (!is_exact || ffi::PyDict_Size(store.as_ptr()) as usize == self.length)
                        && self
                            .absent
                            .iter()
                            .all(|name| ffi::PyDict_GetItem(store.as_ptr(), name.as_ptr()).is_null())
                        && entries.zip(&self.positions).all(|((name, old), &(mut position))| {
                            let (mut key, mut value) = (null_mut(), null_mut());
                            ffi::PyDict_Next(store.as_ptr(), &mut position, &mut key, &mut value);
                            if key != name.as_ptr() {
                                value = ffi::PyDict_GetItem(store.as_ptr(), name.as_ptr());
                            }
                            value == old.as_ptr() || self.ignores(name)
                        })
                }
                Kind::Fields => entries.all(|(name, old)| match field(store, name) {
                    _ if self.ignores(name) => true,
                    Some(value) => value.is(old),
                    None => unset(py).is_ok_and(|unset| unset.is(old)),
                }),
                Kind::Sequence if store.is_instance_of::<PyList>() => {
                    list_holds(store.cast_unchecked(), &self.values)
                }
                Kind::Sequence | Kind::Set => {
                    let now = members(store, self.length + 1);
                    now.iter().map(Bound::as_ptr).eq(self.values.iter().map(Py::as_ptr))
                }
                Kind::Whole(old) => self.digest.as_ref().is_some_and(|it| it.read(py).value == old),
            }
        }
    }

    pub fn address(&self) -> usize {
        self.store.as_ptr().addr()
    }

    /// That of a global or an attribute which now has another value.
    pub fn changed_name(&self, py: Python<'_>) -> Option<String> {
        let store = self.store.bind(py);
        let dict = store.cast::<PyDict>().ok().cloned().or_else(|| dict_of(store))?;
        let mut entries = self.keys.iter().zip(&self.values).filter(|(name, _)| !self.ignores(name));
        entries.find_map(|(name, old)| {
            let text: String = name.extract(py).ok()?;
            dict.get_item(&text).ok()?.is_none_or(|it| !it.is(old)).then_some(text)
        })
    }

    /// Lets the attribute or the global of this name change.
    pub fn ignore(&mut self, name: &Bound<'_, PyAny>) {
        let keys = self.keys.iter().filter(|_| self.kind != Kind::Items);
        self.ignored
            .extend(keys.filter(|key| name.eq(key).unwrap_or(false)).map(|key| key.clone_ref(name.py())));
    }

    pub fn ignores(&self, key: &Py<PyAny>) -> bool {
        self.ignored.iter().any(|it| it.is(key))
    }

    fn has_entries_of(&self, dict: &Bound<'_, PyDict>) -> bool {
        let (mut position, mut key, mut value) = (0, null_mut(), null_mut());
        dict.len() == self.length
            && self.keys.iter().zip(&self.values).all(|(old_key, old_value)| {
                // SAFETY: it is a dict, and the borrowed results are only compared.
                unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut value) };
                key == old_key.as_ptr() && (value == old_value.as_ptr() || self.ignores(old_key))
            })
    }

    pub fn references(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.keys.iter().chain(&self.values).chain([&self.store])
    }

    /// The objects that it leads to.
    pub fn held(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.values.iter().chain(self.keys.iter().filter(|_| self.kind == Kind::Items))
    }
}

pub fn members<'py>(container: &Bound<'py, PyAny>, most: usize) -> Vec<Bound<'py, PyAny>> {
    if let Ok(list) = container.cast::<PyList>() {
        list.iter().take(most).collect()
    } else if let Ok(tuple) = container.cast::<PyTuple>() {
        tuple.iter().take(most).collect()
    } else if let Some(items) = hidden_items(container) {
        items
    } else {
        container.try_iter().into_iter().flatten().map_while(Result::ok).take(most).collect()
    }
}

/// A cached function with no parameters, which is how a program makes its one object of a kind.
fn is_getter(object: &Bound<'_, PyAny>) -> bool {
    let py = object.py();
    let has_none = || {
        imported!(py, "functools", "_lru_cache_wrapper").ok().filter(|it| object.get_type().is(*it))?;
        let function = object.getattr(intern!(py, "__wrapped__")).ok().filter(is_function)?;
        let code = function.getattr(intern!(py, "__code__")).ok()?;
        let number = |name| code.getattr(name).ok()?.extract::<c_int>().ok();
        let starred = number(intern!(py, "co_flags"))? & STARRED;
        Some(number(intern!(py, "co_argcount"))? + number(intern!(py, "co_kwonlyargcount"))? + starred == 0)
    };
    has_none().unwrap_or(false)
}

/// What iterating would not give: a queue's items, a class's subclasses, or the value of a context variable or a
/// getter, if that has one.
#[pyfunction]
pub fn hidden_items<'py>(object: &Bound<'py, PyAny>) -> Option<Vec<Bound<'py, PyAny>>> {
    let (py, class) = (object.py(), object.get_type());
    if object.is_instance_of::<PyType>() {
        py.get_type::<PyType>().call_method1(intern!(py, "__subclasses__"), (object,)).ok()?.extract().ok()
    } else if class.is(imported!(py, "_contextvars", "ContextVar").ok()?) {
        Some(Vec::from_iter(
            imported!(py, "_contextvars", "copy_context").ok()?.call0().ok()?.get_item(object).ok(),
        ))
    } else if class.is_subclass(imported!(py, "_queue", "SimpleQueue").ok()?).ok()? {
        imported!(py, "hopstep._modules._contents", "queued").ok()?.call1((object,)).ok()?.extract().ok()
    } else if is_getter(object) {
        // A bounded cache shows each key and then its value. Any other has the value in its dict.
        let (held, key) = (referents(object), PyTuple::empty(py));
        let after_key = held.iter().skip_while(|it| !it.is(&key)).nth(1).cloned();
        let in_dict = || held.iter().find_map(|it| it.cast_exact::<PyDict>().ok()?.get_item(&key).ok()?);
        Some(Vec::from_iter(after_key.or_else(in_dict)))
    } else {
        None
    }
}
