//! Gets events from CPython, and only while something could stop for them.

mod arguments;
mod chain;
mod evaluator;
mod monitoring;
mod newcomers;
mod resize;
mod settrace;
pub(crate) mod watching;

use pyo3::prelude::*;

use crate::ThreadHandle;
use crate::frames::Shared;
use crate::state::{self, State};
use crate::versions::python_version;

struct Needs {
    /// The threads that could stop.
    threads: Vec<ThreadHandle>,
    /// One of them has a step or a stop, and not only breakpoints.
    any_watches: bool,
    /// Any other thread could come to a breakpoint too.
    has_strays: bool,
    wants_more: bool,
    /// The code that has breakpoints.
    lined: Vec<Shared>,
}

impl State {
    fn needs(&mut self) -> Needs {
        let (mut threads, mut any_watches) = (Vec::new(), false);
        for (handle, thread) in &self.threads {
            let watches = thread.is_unparked() || thread.modes().any(|(_, mode)| mode.is_watching());
            let has_points = self.session_of(*handle).is_some_and(|session| !session.points.all.is_empty());
            any_watches |= watches;
            threads.extend((watches || has_points || thread.must_park()).then_some(*handle));
        }
        let lined = self.sessions.values().flat_map(|session| &session.lined).cloned().collect();
        let has_points = self.sessions.values().any(|session| !session.points.all.is_empty());
        let has_strays = has_points && !threads.is_empty() && self.has_whole_process();
        Needs { threads, any_watches, has_strays, wants_more: std::mem::take(&mut self.wants_more), lined }
    }
}

/// For a new thread, before `sync`. It may have the handle of a module's own thread, whose end nobody has seen.
pub(crate) fn forget(thread: ThreadHandle) {
    settrace::forget(thread);
}

/// Brings CPython's tracing into line with the state. Call it after a change, before the thread can run on.
pub(crate) fn sync(py: Python<'_>) -> PyResult<()> {
    if python_version(py) >= (3, 12) {
        // Even if nothing is needed yet: the first look gives up Python's lock, and a resumed thread would run on.
        let api = monitoring::api(py)?;
        return monitoring::sync(py, api, &state::with(State::needs));
    }
    settrace::sync(py, state::with(State::needs));
    Ok(())
}
