//! A shallow copy of what an object holds. Comparing it by identity shows any change.

use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyBytes, PyComplex, PyDict, PyFloat, PyInt, PyList, PyModule, PySet, PyString, PyTuple, PyType,
};
use pyo3::{ffi, intern};

use super::baseline::is_program_name;
use super::code::{home, is_code, is_function};
use super::digest::Digest;
use super::version::{list_holds, version};
use super::watch::SLIGHT;
use crate::bundle::{self, MAIN};
use crate::function::RemoteFunction;
use crate::imported;

/// A container with more items is watched and shipped as a whole.
const MAX_COPIED_ITEMS: usize = 10_000;
/// A dict with more is compared only once its version differs. An object's `__dict__` with few entries can
/// change without that.
const MAX_UNVERSIONED_ITEMS: usize = 64;
/// Modules whose classes only hold their users' data.
const HOLDERS: [&str; 5] = ["types", "argparse", "collections", "queue", "asyncio.queues"];
/// Modules whose objects never change, if they have a hash.
const VALUES: [&str; 5] = ["datetime", "decimal", "fractions", "pathlib", "uuid"];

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
    /// The entries of a `__dict__`.
    Vars,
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
    digest: Option<Arc<Digest>>,
    /// That of a large dict, when it last held these entries.
    version: Option<AtomicU64>,
}

/// Whether it holds nothing, and never changes.
pub fn is_constant(object: &Bound<'_, PyAny>) -> bool {
    object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_none()
        || object.is_exact_instance_of::<PyBool>()
        || object.is_exact_instance_of::<PyBytes>()
        || object.is_exact_instance_of::<PyComplex>()
}

/// Whether a copy is as good as the object itself.
pub fn is_value(object: &Bound<'_, PyAny>) -> bool {
    if let Ok(tuple) = object.cast_exact::<PyTuple>() {
        return tuple.iter().all(|item| is_constant(&item));
    }
    let is_enum = || object.get_type().is_subclass(imported!(object.py(), "enum", "Enum")?);
    is_constant(object) || is_library_value(object) || is_enum().unwrap_or(false)
}

fn is_library_value(object: &Bound<'_, PyAny>) -> bool {
    is_value_class(&object.get_type()) && object.hash().is_ok()
}

/// Whether those of its objects that have a hash never change.
pub fn is_value_class(class: &Bound<'_, PyType>) -> bool {
    home(class).is_some_and(|home| VALUES.contains(&bundle::top_level(&home)))
}

/// Whether a function or a class is defined by the client's own code.
pub fn is_own(object: &Bound<'_, PyAny>) -> bool {
    home(object).is_some_and(|home| home == MAIN || bundle::is_shipped(&home))
}

/// What a field that is not set is copied as.
pub fn unset(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    imported!(py, "hopstep._state", "Unset")
}

/// Copies all that can change in `object`. A module has no parts, as only some of its globals matter.
pub fn parts(object: &Bound<'_, PyAny>) -> PyResult<Vec<Part>> {
    let (py, class) = (object.py(), object.get_type());
    let is_a = |other: &Bound<'_, PyAny>| class.is_subclass(other).unwrap_or(false);
    let fields = |names: &[&str]| Part::fields(object, names.iter().map(|name| PyString::intern(py, name)));
    let mut parts = Vec::new();
    if let Some(kind) = container_kind(object)? {
        parts.push(Part::container(object, kind)?);
        // It keeps its order apart from the dict's.
        if is_a(imported!(py, "collections", "OrderedDict")?) && object.len()? <= MAX_COPIED_ITEMS {
            parts.push(Part::keyless(Kind::Set, object, members(object, usize::MAX).into_iter()));
        }
        if class.hasattr("__dict__")? && is_own(&class) {
            parts.extend(Part::vars(object));
        }
    } else if object.is_instance_of::<PyModule>() || is_code(object) || is_library_value(object) {
    } else if object.is_instance_of::<PyType>() {
        if is_own(object) {
            parts.extend(dict_of(object).map(|dict| Part::class(&dict)));
            parts
                .push(Part::links(object, object.cast::<PyType>()?.bases().iter().chain([class.into_any()])));
        }
    } else if is_function(object) {
        // A library's function may be a decorator's wrapper.
        let copy = fields(&["__code__", "__defaults__", "__kwdefaults__", "__closure__"])?;
        parts.push(Part { kind: Kind::Function, ..copy });
        parts.extend(Part::vars(object).filter(|_| is_own(object)));
    } else if is_a(imported!(py, "_thread", "_local")?) {
        parts.extend(thread_dict(object).map(|dict| Part::new(Kind::ThreadVars, object, dict.iter())));
        parts.push(Part::links(object, [class.into_any()].into_iter()));
    } else if is_a(imported!(py, "_queue", "SimpleQueue")?) {
        parts.push(Part::container(object, Kind::Sequence)?);
    } else if is_event(&class) {
        parts.extend(
            dict_of(object).map(|dict| Part::globals(&dict, |name| ["_flag", "_value"].contains(&name))),
        );
    } else if is_a(imported!(py, "types", "CellType")?) {
        parts.push(fields(&["cell_contents"])?);
    } else if is_a(imported!(py, "types", "MethodType")?) {
        parts.push(fields(&["__self__", "__func__"])?);
    } else if is_a(imported!(py, "functools", "partial")?) {
        parts.push(fields(&["func", "args", "keywords"])?);
    } else if is_a(imported!(py, "builtins", "property")?) {
        parts.push(fields(&["fget", "fset"])?);
    } else if object.is_instance_of::<RemoteFunction>()
        || is_a(imported!(py, "builtins", "staticmethod")?)
        || is_a(imported!(py, "builtins", "classmethod")?)
        || is_a(imported!(py, "functools", "_lru_cache_wrapper")?)
    {
        parts.push(fields(&["__wrapped__"])?);
    } else if is_own(&class) || home(&class).is_some_and(|home| HOLDERS.contains(&&*home)) {
        parts.extend(Part::vars(object));
        parts.push(Part::fields(object, slots(&class)?.into_iter())?);
        parts.push(Part::links(object, [class.into_any()].into_iter()));
    } else {
        parts.push(Part::whole(object)?);
    }
    Ok(parts)
}

/// An event's flag travels. Its lock and its waiters are each process's own.
fn is_event(class: &Bound<'_, PyType>) -> bool {
    home(class).is_some_and(|home| ["threading", "asyncio.locks"].contains(&&*home))
        && class.name().is_ok_and(|name| name == "Event")
}

fn container_kind(object: &Bound<'_, PyAny>) -> PyResult<Option<Kind>> {
    Ok(if object.is_instance_of::<PyDict>() {
        Some(Kind::Items)
    } else if object.is_instance_of::<PyTuple>() {
        Some(Kind::Fixed)
    } else if object.is_instance_of::<PySet>() {
        Some(Kind::Set)
    } else {
        let is_deque = object.get_type().is(imported!(object.py(), "collections", "deque")?);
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
fn dict_of<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    // SAFETY: it gives a new reference, or null with an error set.
    let dict = unsafe {
        Bound::from_owned_ptr_or_err(object.py(), ffi::PyObject_GenericGetDict(object.as_ptr(), null_mut()))
    };
    dict.ok()?.cast_into().ok()
}

fn thread_dict<'py>(local: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    local.getattr(intern!(local.py(), "__dict__")).ok()?.cast_into().ok()
}

fn field<'py>(object: &Bound<'py, PyAny>, name: &Py<PyAny>) -> Option<Bound<'py, PyAny>> {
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
            digest: None,
            version: None,
        }
    }

    /// Code that the object leads to, by no path.
    fn links<'py>(object: &Bound<'py, PyAny>, code: impl Iterator<Item = Bound<'py, PyAny>>) -> Self {
        Self { length: 0, ..Self::keyless(Kind::Fixed, object, code) }
    }

    pub fn vars(object: &Bound<'_, PyAny>) -> Option<Self> {
        dict_of(object).map(|dict| Self::new(Kind::Vars, &dict, dict.iter()))
    }

    /// The entries of `dict` that are `wanted`.
    pub fn globals(dict: &Bound<'_, PyDict>, wanted: impl Fn(&str) -> bool) -> Self {
        Self::some_of(dict, |name, _| wanted(name))
    }

    /// A class's entries, less what Python and its libraries keep there.
    fn class(dict: &Bound<'_, PyDict>) -> Self {
        Self::some_of(dict, |name, value| is_program_name(name) && name != "_abc_impl" || is_function(value))
    }

    fn some_of(dict: &Bound<'_, PyDict>, wanted: impl Fn(&str, &Bound<'_, PyAny>) -> bool) -> Self {
        let entries =
            dict.iter().filter(|(name, value)| name.extract().is_ok_and(|name| wanted(name, value)));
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

    pub fn container(object: &Bound<'_, PyAny>, kind: Kind) -> PyResult<Self> {
        if let Ok(dict) = object.cast::<PyDict>() {
            let is_large = dict.len() > MAX_COPIED_ITEMS;
            let copy = || {
                let version = (dict.len() > MAX_UNVERSIONED_ITEMS).then(|| version(dict)).flatten();
                Self { version: version.map(AtomicU64::new), ..Self::new(kind, object, dict.iter()) }
            };
            return if is_large { Self::whole(object) } else { Ok(copy()) };
        }
        let values = members(object, MAX_COPIED_ITEMS + 1);
        // A queue cannot be pickled as a whole.
        if values.len() > MAX_COPIED_ITEMS && object.try_iter().is_ok() {
            return Self::whole(object);
        }
        Ok(Self::keyless(kind, object, values.into_iter()))
    }

    /// Its values are the code that it holds.
    pub fn whole(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (digest, reading) = Digest::of(object)?;
        let code = reading.code.iter().map(|code| code.bind(object.py()).clone());
        Ok(Self { kind: Kind::Whole(reading.value), digest: Some(digest), ..Self::links(object, code) })
    }

    /// With a digest as the object is now.
    pub fn renewed(self, object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let Kind::Whole(_) = self.kind else { return Ok(self) };
        Self::whole(object)
    }

    /// The key or index that leads to its value at `index`, in a worker too.
    pub fn step<'py>(&self, py: Python<'py>, index: usize) -> Option<Bound<'py, PyAny>> {
        match self.kind {
            Kind::Set | Kind::Whole(_) => None,
            Kind::Sequence | Kind::Fixed => (index < self.length).then(|| PyInt::new(py, index).into_any()),
            _ => Some(self.keys[index].bind(py).clone()),
        }
    }

    /// About how long `is_current` takes, in the time of one dict entry. Zero if it cannot change.
    pub fn cost(&self) -> usize {
        match self.kind {
            Kind::Fixed => 0,
            Kind::Function => 3,
            Kind::Items if self.version.is_some() => 3,
            Kind::Items | Kind::Vars | Kind::Globals | Kind::Sequence => 2 + self.values.len(),
            Kind::Fields => 4 * self.values.len(),
            Kind::Set | Kind::ThreadVars => 10 + 2 * self.values.len(),
            // It may be of any size.
            Kind::Whole(_) => SLIGHT + 1,
        }
    }

    /// Whether the object still holds the same. Globals may have been added unless `is_exact`.
    pub fn is_current(&self, py: Python<'_>, is_exact: bool) -> bool {
        let store = self.store.bind(py);
        let mut entries = self.keys.iter().zip(&self.values);
        // SAFETY: each call is made on a store of its type, and its borrowed results are only compared.
        unsafe {
            match self.kind {
                Kind::Fixed => true,
                Kind::Items | Kind::Vars => {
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
                        && entries.zip(&self.positions).all(|((name, old), &(mut position))| {
                            let (mut key, mut value) = (null_mut(), null_mut());
                            ffi::PyDict_Next(store.as_ptr(), &mut position, &mut key, &mut value);
                            if key != name.as_ptr() {
                                value = ffi::PyDict_GetItem(store.as_ptr(), name.as_ptr());
                            }
                            value == old.as_ptr()
                        })
                }
                Kind::Fields => entries.all(|(name, old)| match field(store, name) {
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

    fn has_entries_of(&self, dict: &Bound<'_, PyDict>) -> bool {
        let (mut position, mut key, mut value) = (0, null_mut(), null_mut());
        dict.len() == self.length
            && self.keys.iter().zip(&self.values).all(|(old_key, old_value)| {
                // SAFETY: it is a dict, and the borrowed results are only compared.
                unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut value) };
                (key, value) == (old_key.as_ptr(), old_value.as_ptr())
            })
    }

    pub fn references(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.keys.iter().chain(&self.values).chain([&self.store])
    }

    /// Whether this copy and a later one of the same object hold the same.
    pub fn equals(&self, later: &Self) -> bool {
        let same =
            |old: &[Py<PyAny>], new: &[Py<PyAny>]| old.iter().map(Py::as_ptr).eq(new.iter().map(Py::as_ptr));
        self.kind == later.kind && same(&self.keys, &later.keys) && same(&self.values, &later.values)
    }
}

fn members<'py>(container: &Bound<'py, PyAny>, most: usize) -> Vec<Bound<'py, PyAny>> {
    if let Ok(list) = container.cast::<PyList>() {
        list.iter().take(most).collect()
    } else if let Ok(tuple) = container.cast::<PyTuple>() {
        tuple.iter().take(most).collect()
    } else if imported!(container.py(), "_queue", "SimpleQueue")
        .is_ok_and(|it| container.get_type().is_subclass(it).unwrap_or(false))
    {
        let queued =
            imported!(container.py(), "hopstep._state", "queued").and_then(|it| it.call1((container,)));
        queued.map(|items| members(&items, usize::MAX)).unwrap_or_default()
    } else {
        container.try_iter().into_iter().flatten().map_while(Result::ok).take(most).collect()
    }
}
