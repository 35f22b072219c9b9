//! Tells a launch whether anything has changed since some copies were made. It always looks, whatever that costs.
//!
//! See journal/127-no-stale-launch.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::part::Part;

/// Up to this `Part::cost` in all, comparing is not worth timing or avoiding.
pub const SLIGHT: usize = 400;
/// The user is told once comparisons of this length have taken `TELL_AFTER` in all.
const SLOW: Duration = Duration::from_micros(200);
const TELL_AFTER: Duration = Duration::from_secs(5);

static SLOW_MICROS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub struct Watch {
    /// Globals of a script, which gains others as it runs.
    used: Vec<Part>,
    parts: Vec<Part>,
    is_slight: bool,
}

impl Watch {
    pub fn new(used: Vec<Part>, mut parts: Vec<Part>) -> Self {
        parts.retain(|part| part.cost() > 0);
        let is_slight = parts.iter().map(Part::cost).sum::<usize>() <= SLIGHT;
        Self { used, parts, is_slight }
    }

    pub fn used(&self) -> &[Part] {
        &self.used
    }

    /// For Python's collector.
    pub fn references(&self) -> impl Iterator<Item = &Py<PyAny>> {
        self.used.iter().chain(&self.parts).flat_map(Part::references)
    }

    /// It leaves out a new name, which may be one that Python added as it pickled a class.
    pub fn shows_assignment(&self, py: Python<'_>) -> bool {
        !self.used.iter().chain(&self.parts).all(|part| part.is_current(py, false))
    }

    pub fn has_changed(&self, py: Python<'_>) -> bool {
        let differ = |parts: &[Part], is_exact| !parts.iter().all(|part| part.is_current(py, is_exact));
        differ(&self.used, false)
            || if self.is_slight { differ(&self.parts, true) } else { any_changed(py, self.parts.iter()) }
    }
}

/// For parts that may take long.
pub fn any_changed<'a>(py: Python<'_>, mut parts: impl Iterator<Item = &'a Part>) -> bool {
    let began = Instant::now();
    let mut read = FxHashSet::default();
    let has_changed =
        parts.any(|part| part.reading().is_none_or(|it| read.insert(it)) && !part.is_current(py, true));
    let length = began.elapsed();
    if length >= SLOW && !has_changed {
        let before = Duration::from_micros(SLOW_MICROS.fetch_add(length.as_micros() as u64, Relaxed));
        if before < TELL_AFTER && before + length >= TELL_AFTER {
            eprintln!(
                "hopstep: a launch takes {length:.1?} to check that the large globals that its task can read have \
                 not changed. To avoid that, store them with hopstep.put and pass the ref as an argument."
            );
        }
    }
    has_changed
}
