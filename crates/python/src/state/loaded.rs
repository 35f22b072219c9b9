//! Sees the client drop or replace what a set-up has loaded. Workers have their own, so new ones must load it again.
//!
//! See journal/1400-a-refreshed-table-stayed-old.md.

use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyWeakrefMethods, PyWeakrefReference};
use rustc_hash::FxHashMap;

use super::churn::{self, Cause};
use super::clears;
use super::digest::digest_buffer;
use super::part::{container_kind, dict_of, field, members, thread_dict};
use super::shape::{Shape, is_constant, shape_of};
use super::version::version;

/// How far below a library's object its containers are looked for, and among how many objects.
const DEEPEST: usize = 3;
const MOST_INNER: usize = 64;

/// A holder, and an attribute's name or `None` for its items.
pub type Place<'py> = (Bound<'py, PyAny>, Option<String>, Growth);
type Key = (usize, Option<String>, Growth);

/// What a new item means.
#[pyclass(frozen, from_py_object, module = "hopstep._core")]
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Growth {
    Plain,
    /// It may stand for an old one that workers have.
    Counts,
    /// It may push another out.
    Evicts,
}

/// It outlasts verdicts, as workers do. What it holds is dropped outside the lock.
static ALL: LazyLock<Mutex<FxHashMap<Key, Arc<Loaded>>>> = LazyLock::new(Mutex::default);

pub struct Loaded {
    holder: Held,
    name: Option<Py<PyAny>>,
    growth: Growth,
    /// That of an array.
    digest: Option<u64>,
    seen: Mutex<Seen>,
}

struct Seen {
    /// That of a dict.
    version: Option<u64>,
    values: Vec<Held>,
}

/// An address alone may be used again. A file or a connection must still end when the program drops it.
enum Held {
    Weak(Py<PyWeakrefReference>),
    Strong(Py<PyAny>),
}

impl Held {
    fn new(object: &Bound<'_, PyAny>) -> Self {
        let is_plain = is_constant(object) || object.is_exact_instance_of::<PyDict>();
        match (!is_plain).then(|| PyWeakrefReference::new(object)) {
            Some(Ok(weak)) => Self::Weak(weak.unbind()),
            _ => Self::Strong(object.clone().unbind()),
        }
    }

    fn is(&self, object: &Bound<'_, PyAny>) -> bool {
        match self {
            Self::Weak(_) => self.get(object.py()).is_some_and(|it| it.is(object)),
            Self::Strong(held) => held.is(object),
        }
    }

    fn get<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyAny>> {
        match self {
            Self::Weak(weak) => weak.bind(py).upgrade(),
            Self::Strong(object) => Some(object.bind(py).clone()),
        }
    }
}

impl Loaded {
    fn new((holder, name, growth): &Place<'_>) -> Self {
        let name = name.as_ref().map(|it| PyString::intern(holder.py(), it).into_any().unbind());
        let version = version_of(holder, name.as_ref());
        let values = read(holder, name.as_ref()).iter().map(Held::new).collect();
        Self {
            holder: Held::new(holder),
            name,
            growth: *growth,
            digest: digest_buffer(holder),
            seen: Mutex::new(Seen { version, values }),
        }
    }

    fn has_moved(&self, py: Python<'_>) -> bool {
        let Some(holder) = self.holder.get(py) else { return false };
        if digest_buffer(&holder) != self.digest {
            return true;
        }
        let version = version_of(&holder, self.name.as_ref());
        if version.is_some() && version == self.seen.lock().version {
            return false;
        }
        let Some((count, added)) = self.additions(&holder) else {
            return self.growth != Growth::Evicts || self.has_replaced(&holder, version);
        };
        if !added.is_empty() && (self.growth == Growth::Counts || self.name.is_some()) {
            return true;
        }
        let mut added = added.iter().map(Held::new).collect();
        let mut seen = self.seen.lock();
        // Another thread may have noted them meanwhile.
        if seen.values.len() == count {
            seen.values.append(&mut added);
            seen.version = version;
        }
        false
    }

    /// How many were seen, and those that follow them. `None` unless they are all still in their places.
    fn additions<'py>(&self, holder: &Bound<'py, PyAny>) -> Option<(usize, Vec<Bound<'py, PyAny>>)> {
        // No Python runs under the lock.
        if let Some(dict) = holder.cast::<PyDict>().ok().filter(|_| self.name.is_none()) {
            let seen = self.seen.lock();
            return Some((seen.values.len(), entries_after(dict, &seen.values)?));
        }
        let mut now = read(holder, self.name.as_ref());
        let seen = self.seen.lock();
        let count = seen.values.len();
        let are_kept = now.len() >= count && std::iter::zip(&seen.values, &now).all(|(old, it)| old.is(it));
        are_kept.then(|| (count, now.split_off(count)))
    }

    /// For a dict that evicts: whether it has shrunk, or has another value for a key.
    fn has_replaced(&self, holder: &Bound<'_, PyAny>, version: Option<u64>) -> bool {
        let (py, now) = (holder.py(), read(holder, self.name.as_ref()));
        let latest = Seen { version, values: now.iter().map(Held::new).collect() };
        let old = std::mem::replace(&mut *self.seen.lock(), latest).values;
        let Some(dict) = holder.cast::<PyDict>().ok().filter(|_| self.name.is_none()) else { return true };
        let under = |key: &Held| dict.get_item(key.get(py)?).ok()?;
        now.len() < old.len()
            || old.chunks_exact(2).any(|it| under(&it[0]).is_some_and(|now| !it[1].is(&now)))
    }
}

/// `None` unless it begins with these keys and values. It reads only their addresses, as a memo may be large.
fn entries_after<'py>(dict: &Bound<'py, PyDict>, seen: &[Held]) -> Option<Vec<Bound<'py, PyAny>>> {
    let (mut seen, mut added) = (seen.iter(), Vec::new());
    let (mut place, mut key, mut value) = (0, std::ptr::null_mut(), std::ptr::null_mut());
    // SAFETY: it is a dict, and Python's lock is held.
    while unsafe { pyo3::ffi::PyDict_Next(dict.as_ptr(), &mut place, &mut key, &mut value) } != 0 {
        for object in [key, value] {
            // SAFETY: the dict holds it, and no Python runs meanwhile.
            let object = unsafe { Borrowed::from_ptr(dict.py(), object) };
            match seen.next() {
                Some(old) if !old.is(&object) => return None,
                Some(_) => {}
                None => added.push(object.to_owned()),
            }
        }
    }
    seen.next().is_none().then_some(added)
}

fn version_of(holder: &Bound<'_, PyAny>, name: Option<&Py<PyAny>>) -> Option<u64> {
    holder.cast().ok().filter(|_| name.is_none()).and_then(version)
}

/// It runs no lazy property, and none of a mapping's own methods.
fn read<'py>(holder: &Bound<'py, PyAny>, name: Option<&Py<PyAny>>) -> Vec<Bound<'py, PyAny>> {
    match (name, holder.cast::<PyDict>()) {
        (Some(name), _) => Vec::from_iter(match variables(holder) {
            Some(dict) => dict.get_item(name).ok().flatten(),
            None => field(holder, name),
        }),
        (None, Ok(dict)) => dict.iter().flat_map(<[_; 2]>::from).collect(),
        (None, _) if is_container(holder) => members(holder, usize::MAX),
        _ => Vec::new(),
    }
}

/// A thread's variables are watched as their dict.
fn variables<'py>(holder: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    holder.cast_exact().ok().cloned().or_else(|| dict_of(holder))
}

fn is_container(object: &Bound<'_, PyAny>) -> bool {
    container_kind(object).is_ok_and(|it| it.is_some())
}

/// The built-in containers in which a library's object keeps its items.
pub fn inner_containers<'py>(object: &Bound<'py, PyAny>) -> Vec<Bound<'py, PyAny>> {
    let (mut found, mut level) = (Vec::new(), vec![object.clone()]);
    for _ in 0..DEEPEST {
        let held = level.iter().filter_map(dict_of).flat_map(|it| it.values());
        let (containers, mut others): (Vec<_>, Vec<_>) =
            held.filter(|it| !is_constant(it)).take(MOST_INNER).partition(is_container);
        others.retain(|it| shape_of(it).is_ok_and(|it| it == Shape::Opaque));
        found.extend(containers);
        level = others;
    }
    found
}

/// Each is watched from the first verdict that names it.
pub fn watch(places: Vec<Place<'_>>) -> PyResult<Vec<Arc<Loaded>>> {
    let mut watches = Vec::new();
    for (holder, name, growth) in places {
        let mut holders = vec![holder.clone()];
        match shape_of(&holder)? {
            // Each launching thread has another value.
            Shape::Local => holders = Vec::from_iter(thread_dict(&holder).map(Bound::into_any)),
            Shape::Opaque | Shape::Record if name.is_none() && !is_container(&holder) => {
                clears::watch_pops(&holder)?;
                holders
                    .extend(inner_containers(&holder).into_iter().filter(|it| it.is_instance_of::<PyDict>()));
            }
            _ => {}
        }
        for holder in holders {
            let emptied =
                if name.is_some() { variables(&holder).map(Bound::into_any) } else { Some(holder.clone()) };
            emptied.filter(|_| growth != Growth::Evicts).map(|it| clears::watch_loaded(&it)).transpose()?;
            let key = (holder.as_ptr().addr(), name.clone(), growth);
            let known = ALL.lock().get(&key).cloned().filter(|it| it.holder.get(holder.py()).is_some());
            let loaded = known.unwrap_or_else(|| Arc::new(Loaded::new(&(holder, name.clone(), growth))));
            let earlier = ALL.lock().insert(key, loaded.clone());
            drop(earlier);
            watches.push(loaded);
        }
    }
    Ok(watches)
}

/// Later launches get new workers if one of these has moved.
pub fn check(py: Python<'_>, watches: &[Arc<Loaded>]) {
    if let Some(Loaded { holder, name, .. }) = watches.iter().map(Arc::as_ref).find(|it| it.has_moved(py)) {
        let name = name.as_ref().and_then(|it| it.extract(py).ok());
        churn::blame(|| Some(Cause::in_object(py, holder.get(py)?.as_ptr().addr(), name)));
        super::reset();
        release();
    }
}

pub fn check_all(py: Python<'_>) {
    let all: Vec<_> = ALL.lock().values().cloned().collect();
    check(py, &all);
}

pub fn release() {
    let all = std::mem::take(&mut *ALL.lock());
    clears::forget_loaded();
    drop(all);
}
