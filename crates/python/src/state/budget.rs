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
const MAX_LINES: usize = 1024;

#[derive(Default)]
pub struct Budget(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    /// When the comparisons so far will have had no more than their share.
    repaid_at: Option<Instant>,
    /// The lines that have had a comparison past the budget.
    lines: FxHashSet<(usize, i32)>,
}

impl Budget {
    /// What `finds_change` says, or false if it is not to be run now.
    pub fn spend(&self, py: Python<'_>, finds_change: impl FnOnce() -> bool) -> bool {
        let began = Instant::now();
        let repaid_at = self.0.lock().repaid_at.map_or(began, |at| at.max(began));
        if repaid_at - began > BURST * SHARE {
            let line = calling_line(py);
            let mut spent = self.0.lock();
            if spent.lines.len() == MAX_LINES || !spent.lines.insert(line) {
                return false;
            }
        }
        let has_changed = finds_change();
        // One comparison must not put off the next for longer than its own share.
        let due = repaid_at.min(began + BURST * SHARE) + began.elapsed() * SHARE;
        self.0.lock().repaid_at = (!has_changed).then_some(due);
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
