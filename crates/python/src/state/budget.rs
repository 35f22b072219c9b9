//! Bounds the time that launches spend on finding large values unchanged.
//!
//! Comparisons go on for as long as they are cheap or find changes. Only a line that keeps launching while they
//! find nothing has fewer.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

/// How long comparisons that find nothing may take, in a row.
const BURST: Duration = Duration::from_millis(50);
/// After that, they get one part in this many of the time.
const SHARE: u32 = 32;
/// A comparison that is no longer than this is also made by each launch that comes after a gap, as after a `get`.
const BRIEF: Duration = Duration::from_micros(100);
/// That gap, in lengths of the comparison.
const GAP: u32 = 4;
const MAX_LINES: usize = 1024;

#[derive(Default)]
pub struct Budget(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    /// When the comparisons so far will have had no more than their share.
    repaid_at: Option<Instant>,
    last_launch: Option<Instant>,
    last_length: Duration,
    /// The lines that have had a comparison past the budget.
    lines: FxHashSet<(usize, i32)>,
}

impl Budget {
    /// What `finds_change` says, or false if it is not to be run now.
    pub fn spend(&self, py: Python<'_>, finds_change: impl FnOnce() -> bool) -> bool {
        let began = Instant::now();
        let mut spent = self.0.lock();
        let repaid_at = spent.repaid_at.map_or(began, |at| at.max(began));
        let gap = spent.last_launch.replace(began).map_or(Duration::ZERO, |at| began - at);
        let is_slight = spent.last_length <= BRIEF && gap > spent.last_length * (GAP + 1);
        drop(spent);
        if repaid_at - began > BURST * SHARE && !is_slight {
            let line = calling_line(py);
            let mut spent = self.0.lock();
            if spent.lines.len() == MAX_LINES || !spent.lines.insert(line) {
                return false;
            }
        }
        let has_changed = finds_change();
        // One comparison must not put off the next for longer than its own share.
        let length = began.elapsed();
        let due = repaid_at.min(began + BURST * SHARE) + length * SHARE;
        let mut spent = self.0.lock();
        (spent.repaid_at, spent.last_length) = ((!has_changed).then_some(due), length);
        has_changed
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
