//! Keeps one function's large values from slowing the launches of others.

use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use super::churn::Cause;
use super::part::Part;
use super::reach::Scope;
use super::verdict::Left;
use super::watch::{SLIGHT, any_changed};

/// Copies of the objects that any of the client's tasks can reach.
pub struct Objects {
    /// Each with its object's address.
    parts: Vec<(usize, Part)>,
    is_slight: bool,
    /// The indexes in reach of each scope. They hold while those parts are unchanged.
    by_scope: Mutex<FxHashMap<u128, Arc<[usize]>>>,
}

impl Objects {
    pub fn new(mut parts: Vec<(usize, Part)>) -> Self {
        parts.retain(|(_, part)| part.cost() > 0);
        let is_slight = parts.iter().map(|(_, part)| part.cost()).sum::<usize>() <= SLIGHT;
        Self { parts, is_slight, by_scope: Mutex::default() }
    }

    pub fn have_been_assigned(&self, py: Python<'_>) -> bool {
        self.parts.iter().any(|(_, part)| part.shows_assignments(py) && !part.is_current(py, false))
    }

    pub fn cause_of_change(&self, py: Python<'_>) -> Option<Cause> {
        let (address, part) = self.parts.iter().find(|(_, part)| !part.is_current(py, true))?;
        Some(Cause::in_part(py, *address, part))
    }

    /// Whether one has changed that `scope` can reach, or with no scope, any.
    pub fn have_changed(&self, py: Python<'_>, scope: Option<&Scope>) -> PyResult<bool> {
        let mut all = self.parts.iter().map(|(_, part)| part);
        if self.is_slight {
            return Ok(all.any(|part| !part.is_current(py, true)));
        }
        let Some(scope) = scope else { return Ok(any_changed(py, all)) };
        let known = self.by_scope.lock().get(&scope.id).cloned();
        let indexes = match known {
            Some(indexes) => indexes,
            None => {
                let (reached, _) = scope.addresses(py, &Left::default())?;
                let indexes: Arc<[_]> =
                    (0..self.parts.len()).filter(|&it| reached.contains(&self.parts[it].0)).collect();
                self.by_scope.lock().insert(scope.id, indexes.clone());
                indexes
            }
        };
        Ok(!indexes.is_empty() && any_changed(py, indexes.iter().map(|&index| &self.parts[index].1)))
    }
}
