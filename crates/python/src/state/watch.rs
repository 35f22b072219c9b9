//! Tells a launch whether anything has changed since some copies were made.

use pyo3::prelude::*;

use super::budget::Budget;
use super::part::{Kind, Part};

/// How much is compared at every launch whatever the budget, beside globals, in `Part::cost`.
const ALWAYS: usize = 200;

#[derive(Default)]
pub struct Watch {
    /// Globals of a script, which gains others as it runs.
    used: Vec<Part>,
    small: Vec<Part>,
    large: Vec<Part>,
    budget: Budget,
}

impl Watch {
    pub fn new(used: Vec<Part>, mut parts: Vec<Part>) -> Self {
        parts.retain(|part| part.cost() > 0);
        parts.sort_by_key(|part| part.cost());
        let mut total = 0_usize;
        let (small, large) = parts.into_iter().partition(|part| {
            part.kind == Kind::Globals
                || !part.is_seldom_changed && {
                    total = total.saturating_add(part.cost());
                    total <= ALWAYS
                }
        });
        Self { used, small, large, budget: Budget::default() }
    }

    /// For Python's collector.
    pub fn references(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.used.iter().chain(&self.small).chain(&self.large).flat_map(Part::references)
    }

    pub fn has_changed(&self, py: Python<'_>) -> bool {
        let differ = |parts: &[Part], is_exact| !parts.iter().all(|part| part.is_current(py, is_exact));
        differ(&self.used, false)
            || differ(&self.small, true)
            || !self.large.is_empty() && self.budget.spend(py, || differ(&self.large, true))
    }
}
