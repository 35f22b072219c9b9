//! Tells a launch whether anything has changed since some copies were made.
//!
//! Globals and the smallest objects are compared at every launch. So is the rest, for as long as that is cheap or
//! finds changes. Only launches that keep finding large values unchanged, from lines that have launched before,
//! compare them less often.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::part::{Kind, Part};

/// How much is compared at every launch, beside globals, in `Part::cost`.
const ALWAYS: usize = 200;
/// How long comparisons that find nothing may take, in a row.
const BURST: Duration = Duration::from_millis(50);
/// After that, they get one part in this many of the time.
const SHARE: u32 = 32;
const MAX_LINES: usize = 1024;

#[derive(Default)]
pub struct Watch {
    /// Globals of a script, which gains others as it runs.
    used: Vec<Part>,
    small: Vec<Part>,
    large: Vec<Part>,
    budget: Mutex<Budget>,
}

#[derive(Default)]
struct Budget {
    /// When the comparisons so far will have had no more than their share.
    repaid_at: Option<Instant>,
    /// The lines that have had a comparison past the budget.
    lines: FxHashSet<(usize, i32)>,
}

impl Watch {
    pub fn new(used: Vec<Part>, mut parts: Vec<Part>) -> Self {
        parts.retain(|part| part.cost() > 0);
        parts.sort_by_key(|part| (part.kind != Kind::Globals, part.kind == Kind::Fields, part.cost()));
        let mut total = 0_usize;
        let (small, large) = parts.into_iter().partition(|part| {
            part.kind == Kind::Globals || {
                total = total.saturating_add(part.cost());
                total <= ALWAYS
            }
        });
        Self { used, small, large, budget: Mutex::default() }
    }

    pub fn has_changed(&self, py: Python<'_>) -> bool {
        !(self.used.iter().all(|part| part.is_current(py, false))
            && self.small.iter().all(|part| part.is_current(py, true))
            && (self.large.is_empty() || self.are_large_current(py)))
    }

    fn are_large_current(&self, py: Python<'_>) -> bool {
        let began = Instant::now();
        let repaid_at = self.budget.lock().repaid_at.map_or(began, |at| at.max(began));
        if repaid_at - began > BURST * SHARE {
            let line = calling_line(py);
            let mut budget = self.budget.lock();
            if budget.lines.len() == MAX_LINES || !budget.lines.insert(line) {
                return true;
            }
        }
        let are_current = self.large.iter().all(|part| part.is_current(py, true));
        self.budget.lock().repaid_at = are_current.then(|| repaid_at + began.elapsed() * SHARE);
        are_current
    }
}

fn calling_line(_py: Python<'_>) -> (usize, i32) {
    // SAFETY: Python's lock is held. The frame is borrowed, and the new reference to its code is given back.
    unsafe {
        let frame = ffi::PyEval_GetFrame();
        if frame.is_null() {
            return (0, 0);
        }
        let code = ffi::PyFrame_GetCode(frame);
        ffi::Py_DECREF(code.cast());
        (code as usize, ffi::PyFrame_GetLineNumber(frame))
    }
}
