//! What a library's object held as its import ended, some steps down. One that cannot be pickled is sent as the difference.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet, PyWeakrefMethods, PyWeakrefReference};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::origins::{mark, origin_of};
use super::part::{dict_of, members, unset};
use super::shape::{Shape, is_constant, shape_of};
use super::steps::item_step;

const DEEPEST: usize = 4;
const MOST_ENTRIES: usize = 200;
/// Past this, no further object is opened.
const MOST_MARKS: usize = 600;

/// The first is the object's own.
pub struct Insides(Vec<FxHashMap<String, Entry>>);

struct Entry {
    mark: u64,
    /// An address alone may be used again.
    weak: Option<Py<PyWeakrefReference>>,
    was_blank: bool,
    /// The index of what it held.
    inside: Option<usize>,
}

/// A holder, a step, its name or key, and what is there now. The last two are `Unset` if that has gone.
type Hop<'py> = (Bound<'py, PyAny>, String, Bound<'py, PyAny>, Bound<'py, PyAny>);
/// The way to it, and whether nothing or a false constant was there.
pub type Change<'py> = (Vec<Hop<'py>>, bool);

fn hops<'py>(holder: &Bound<'py, PyAny>) -> Option<Vec<Hop<'py>>> {
    let items = holder.cast::<PyDict>().ok().cloned();
    let dict = items.clone().or_else(|| dict_of(holder)).filter(|it| it.len() <= MOST_ENTRIES)?;
    let step = |key: &Bound<'py, PyAny>| match items {
        Some(_) => item_step(key),
        None => key.extract::<&str>().ok().map(|it| format!(".{it}")),
    };
    Some(
        dict.copy()
            .ok()?
            .iter()
            .filter_map(|(key, it)| Some((holder.clone(), step(&key)?, key, it)))
            .collect(),
    )
}

fn mark_of(value: &Bound<'_, PyAny>) -> u64 {
    if value.is_exact_instance_of::<PyList>() || value.is_exact_instance_of::<PySet>() {
        return FxBuildHasher.hash_one(members(value, MOST_ENTRIES).iter().map(mark).collect::<Vec<_>>());
    }
    mark(value)
}

impl Insides {
    pub fn of(root: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mut queue = VecDeque::from_iter(hops(root).map(|it| (it, 1)));
        let (mut all, mut count) = (Vec::new(), 0);
        while let Some((held, depth)) = queue.pop_front() {
            let mut entries = FxHashMap::default();
            for (_, step, _, value) in held {
                let is_open = matches!(shape_of(&value)?, Shape::Opaque | Shape::Record) && !value.is(root);
                let below =
                    (is_open && depth < DEEPEST && count < MOST_MARKS).then(|| hops(&value)).flatten();
                let weak =
                    below.as_ref().and_then(|_| PyWeakrefReference::new(&value).ok()).map(Bound::unbind);
                let inside = below.map(|it| {
                    count += it.len();
                    queue.push_back((it, depth + 1));
                    all.len() + queue.len()
                });
                let was_blank = is_constant(&value) && !value.is_truthy()?;
                entries.insert(step, Entry { mark: mark_of(&value), weak, was_blank, inside });
            }
            all.push(entries);
        }
        Ok(Self(all))
    }

    pub fn changes<'py>(&self, root: &Bound<'py, PyAny>) -> PyResult<Vec<Change<'py>>> {
        let (py, mut found) = (root.py(), Vec::new());
        let mut stack = Vec::from_iter(self.0.first().map(|it| (it, root.clone(), Vec::new())));
        while let Some((before, holder, way)) = stack.pop() {
            let Some(now) = hops(&holder) else { continue };
            let then = |hop: Hop<'py>| way.iter().cloned().chain([hop]).collect::<Vec<_>>();
            for step in before.keys().filter(|step| now.iter().all(|it| it.1 != **step)) {
                found.push((
                    then((holder.clone(), step.clone(), unset(py)?.clone(), unset(py)?.clone())),
                    false,
                ));
            }
            for hop in now {
                let (old, value) = (before.get(&hop.1), hop.3.clone());
                let is_alive = |it: &Entry| it.weak.as_ref().is_none_or(|it| it.bind(py).upgrade().is_some());
                match old.filter(|it| it.mark == mark_of(&value) && is_alive(it)) {
                    None => found.push((then(hop), old.is_none_or(|it| it.was_blank))),
                    // One that has an origin has its own changes.
                    Some(&Entry { inside: Some(index), .. })
                        if origin_of(&value).is_none_or(|_| value.is_exact_instance_of::<PyDict>()) =>
                    {
                        stack.push((&self.0[index], value, then(hop)));
                    }
                    Some(_) => {}
                }
            }
        }
        Ok(found)
    }
}
