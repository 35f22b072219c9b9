//! A place is a global, an attribute, or the items of a container, in something that an import made.
//!
//! A worker's import makes the same, so only a place can be the worker's own.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet};
use rustc_hash::FxHashSet;

use super::things::{Id, Key, Things};
use super::walk::Facts;
use crate::imported;
use crate::state::origins::{is_untouched, origin_of};
use crate::state::shape::Shape;

/// The steps that lead elsewhere than they did after its import, if an import made it.
pub fn changes(object: &Bound<'_, PyAny>) -> Option<BTreeMap<String, bool>> {
    origin_of(object)?.changes(object).ok()
}

impl Things<'_> {
    /// A library's object is never taken apart.
    pub fn place(&self, (holder, name): Key) -> Key {
        let is_whole =
            matches!(self.shape(holder), Some(Shape::Opaque | Shape::Event)) || self.is_queue(holder);
        (holder, name.filter(|_| !is_whole))
    }

    pub fn value_in(&mut self, (holder, name): Key) -> Option<Id> {
        name.map_or(Some(holder), |it| self.attribute(holder, it))
    }

    pub fn is_of_cache(&self, (holder, name): Key) -> bool {
        name.is_none() && self.is_cache(holder)
    }

    /// As `share` takes it.
    pub fn label(&self, (holder, name): Key) -> String {
        let path = self.object(holder).map(|object| match origin_of(&object) {
            Some(origin) => origin.path().concat(),
            None if self.is_cache(holder) => format!(
                "__main__.{}",
                object.getattr("__qualname__").map(|it| it.to_string()).unwrap_or_default()
            ),
            None => "__main__".to_owned(),
        });
        path.into_iter().chain(name.map(|it| it.to_string())).collect::<Vec<_>>().join(".")
    }

    /// Whether it is absent, false or empty.
    pub fn is_blank(&self, value: Option<Id>) -> bool {
        let Some((id, object)) = value.zip(value.and_then(|it| self.object(it))) else { return true };
        let (py, deque) = (self.py, imported!(self.py, "collections", "deque").cloned());
        let bases =
            [py.get_type::<PyDict>(), py.get_type::<PyList>(), py.get_type::<PySet>()].map(Bound::into_any);
        let size = match bases.into_iter().chain(deque).find(|it| self.is_a(id, Ok(it))) {
            Some(base) => base.call_method1("__len__", (object,)),
            None if self.is_cache(id) => {
                object.call_method0("cache_info").and_then(|it| it.getattr("currsize"))
            }
            None if self.is_constant(id) => Ok(object),
            None => return false,
        };
        size.and_then(|it| it.is_truthy()).is_ok_and(|it| !it)
    }

    /// Since its import. Nobody saw the end of one that came before hopstep's.
    pub fn is_changed(&mut self, place: Key) -> PyResult<bool> {
        let (value, object) = (self.value_in(place), self.object(place.0));
        let origin = object.as_ref().and_then(origin_of).filter(|_| !self.is_of_cache(place));
        let (Some(object), Some(origin)) = (object, origin) else { return Ok(!self.is_blank(value)) };
        if !imported!(self.py, "hopstep._modules._early", "before")?.contains(origin.path()[0])?
            && !self.is_blank(value)
        {
            return Ok(true);
        }
        if self.is_a(place.0, imported!(self.py, "queue", "Queue")) {
            return Ok(!is_untouched(&object)?);
        }
        let changes = origin.changes(&object)?;
        Ok(place.1.map_or(!changes.is_empty(), |name| changes.contains_key(&format!(".{name:?}"))))
    }

    /// Whether all that a change to it does is in it, as is not so for a connection or a logger.
    pub fn is_data(&mut self, id: Id) -> PyResult<bool> {
        if self.shape(id) != Some(Shape::Opaque) {
            return Ok(true);
        }
        if !self.data.contains_key(&id) {
            let is_data = imported!(self.py, "hopstep._modules._rule", "is_data")?
                .call1((self.object(id),))?
                .is_truthy()?;
            self.data.insert(id, is_data);
        }
        Ok(self.data[&id])
    }

    /// The places that a write changes: its own, or those that lead to what it changes.
    pub fn around(&self, written: Key, facts: &Facts, through_objects: bool) -> Vec<Key> {
        let (mut stack, mut seen, mut places) = (vec![written], FxHashSet::default(), Vec::new());
        while let Some((holder, name)) = stack.pop() {
            if self.is_imported(holder) || self.is_cache(holder) {
                places.push(self.place((holder, name)));
            } else if !self.is_module(holder)
                && (through_objects || name.is_none() || self.shape(holder) == Some(Shape::Opaque))
            {
                stack
                    .extend(facts.found_in.get(&holder).into_iter().flatten().filter(|it| seen.insert(**it)));
            }
        }
        places.sort_by(|one, other| (one.0, one.1.as_deref()).cmp(&(other.0, other.1.as_deref())));
        places
    }
}
