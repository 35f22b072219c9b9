//! Gets events from CPython, and only while something could stop for them.

mod monitoring;
mod settrace;

use pyo3::prelude::*;

use crate::{ThreadHandle, state};

/// Brings CPython's tracing into line with the state. Call it after a change, before the thread can run on.
pub(crate) fn sync(py: Python<'_>) -> PyResult<()> {
    let (threads, wants_more) = state::with(|state| {
        let has_points =
            |handle| state.session_of(handle).is_some_and(|session| !session.points.all.is_empty());
        let wanted = state.threads.iter().filter(|(handle, thread)| {
            thread.stop.is_some() || thread.mode.is_watching() || has_points(**handle)
        });
        let threads: Vec<ThreadHandle> = wanted.map(|(handle, _)| *handle).collect();
        (threads, std::mem::take(&mut state.wants_more))
    });
    if py.version_info() >= (3, 12) {
        monitoring::sync(py, !threads.is_empty(), wants_more)
    } else {
        settrace::sync(py, &threads)
    }
}
