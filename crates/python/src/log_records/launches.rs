//! What a client had at each launch, for that job's records: a filter may need the request that it was made for, and
//! a handler may have been attached for it alone.

use std::collections::BTreeMap;

use hopstep_protocol::TaskId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyWeakrefMethods, PyWeakrefReference};

use crate::imported;

/// So many of the latest runs are kept, and any older one while the ref of its last launch is held.
const LEAST_KEPT: usize = 1024;

/// Launches with no other between them, which all had the same.
struct Run {
    /// The serial after its last.
    end: u64,
    number: usize,
    /// Of the context's values, and of the handlers.
    addresses: Vec<usize>,
    context: Py<PyAny>,
    handlers: Py<PyAny>,
    result: Option<Py<PyWeakrefReference>>,
}

struct Runs {
    by_first: BTreeMap<TaskId, Run>,
    count: usize,
    kept: usize,
}

/// No Python runs under this lock.
static RUNS: Mutex<Runs> = Mutex::new(Runs { by_first: BTreeMap::new(), count: 0, kept: 0 });

impl Runs {
    fn last_from(&mut self, task: TaskId) -> Option<&mut Run> {
        let (first, run) = self.by_first.range_mut(..=task).next_back()?;
        (first.origin == task.origin).then_some(run)
    }

    fn of(&mut self, task: TaskId) -> Option<&mut Run> {
        self.last_from(task).filter(|run| task.serial < run.end)
    }
}

pub fn note(py: Python<'_>, task: TaskId, ids: u32, is_method: bool) -> PyResult<()> {
    let context = imported!(py, "contextvars", "copy_context")?.call0()?;
    // A method's call does not look at the handlers, so the last description may be old.
    let handlers = match is_method {
        true => py.None().into_bound(py),
        false => imported!(py, "hopstep._process._logging", "__dict__")?.get_item("described")?,
    };
    let values = context.call_method0("values")?.try_iter()?.flatten();
    let addresses = Vec::from_iter(values.chain([handlers.clone()]).map(|it| it.as_ptr().addr()));
    let end = task.serial.saturating_add(ids.max(1).into());
    let mut runs = RUNS.lock();
    if let Some(run) = runs.last_from(task).filter(|run| run.addresses == addresses) {
        run.end = run.end.max(end);
        drop(runs);
        return Ok(());
    }
    // Another thread has noted later ids meanwhile.
    if let Some(run) = runs.of(task).filter(|run| run.end > end) {
        let (context, handlers, result) = (
            run.context.clone_ref(py),
            run.handlers.clone_ref(py),
            run.result.as_ref().map(|it| it.clone_ref(py)),
        );
        let rest = Run { addresses: run.addresses.clone(), context, handlers, result, ..*run };
        run.end = task.serial;
        runs.by_first.insert(TaskId { serial: end, ..task }, rest);
    }
    runs.count += 1;
    let (number, context, handlers) = (runs.count, context.unbind(), handlers.unbind());
    let run = Run { end, number, addresses, context, handlers, result: None };
    let mut dropped = Vec::from_iter(runs.by_first.insert(task, run));
    if runs.by_first.len() > runs.kept + runs.kept / 4 + LEAST_KEPT / 4 {
        let is_held = |run: &Run| run.result.as_ref().is_some_and(|it| it.bind(py).upgrade().is_some());
        let old = runs.by_first.extract_if(.., |_, run| run.number + LEAST_KEPT < number && !is_held(run));
        dropped.extend(old.map(|(_, run)| run));
        runs.kept = runs.by_first.len();
    }
    drop(runs);
    Ok(())
}

pub fn keep_while_held(task: TaskId, result: &Bound<'_, PyAny>) {
    let mut weak = PyWeakrefReference::new(result).ok().map(Bound::unbind);
    if let Some(run) = RUNS.lock().of(task) {
        std::mem::swap(&mut run.result, &mut weak);
    }
}

/// A copy of the launch's context, and its handlers. One that is not known has an empty context, and never another's.
pub fn of(py: Python<'_>, task: TaskId) -> PyResult<(Bound<'_, PyAny>, Py<PyAny>)> {
    let found = RUNS.lock().of(task).map(|run| (run.context.bind(py).clone(), run.handlers.clone_ref(py)));
    match found {
        Some((context, handlers)) => Ok((context.call_method0("copy")?, handlers)),
        None => Ok((imported!(py, "contextvars", "Context")?.call0()?, py.None())),
    }
}
