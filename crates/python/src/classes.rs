//! Which pickle gives a worker's copy of a script's class its attributes. See `hopstep._pickles._classes`.
//!
//! A task that is given only plain data touches no Python object here, as each would be cold.

use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyWeakrefMethods, PyWeakrefReference};

use crate::imported;
use crate::worker::Worker;

/// Of the tasks that this process has begun.
static COUNT: AtomicU64 = AtomicU64::new(0);
/// That of a task which has the process to itself. Its threads share it.
static ALONE: Mutex<Option<Turn>> = Mutex::new(None);

thread_local! {
    static OF_THREAD: RefCell<Option<Turn>> = const { RefCell::new(None) };
    static IS_IN_ARGUMENTS: Cell<bool> = const { Cell::new(false) };
}

struct Turn {
    number: u64,
    /// For `object`, until that is made.
    script: Option<Py<PyAny>>,
    /// A `hopstep._pickles._turns.Turn`.
    object: Option<Py<PyAny>>,
}

/// `work` must run no Python. `None` outside a task.
fn with_turn<T>(work: impl FnOnce(&mut Turn) -> T) -> Option<T> {
    match &mut *ALONE.lock() {
        Some(turn) => Some(work(turn)),
        None => OF_THREAD.try_with(|it| it.borrow_mut().as_mut().map(work)).ok()?,
    }
}

fn made_turn(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    with_turn(|turn| Some(turn.object.as_ref()?.bind(py).clone()))?
}

/// From here on, the first pickle that holds a class sets it again.
pub fn begin_task() {
    let turn = Turn { number: COUNT.fetch_add(1, Relaxed) + 1, script: None, object: None };
    let is_alone = Worker::get().is_some_and(Worker::is_on_main_thread);
    let last = if is_alone { ALONE.lock().replace(turn) } else { OF_THREAD.replace(Some(turn)) };
    drop(last);
}

/// Whether this is the thread of a task in a shared worker.
pub fn is_shared() -> bool {
    OF_THREAD.try_with(|it| it.borrow().is_some()).unwrap_or(false)
}

/// For a wait in which other tasks may run in this process.
pub fn keeping<T>(py: Python<'_>, wait: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let copies = || imported!(py, "hopstep._pickles._classes", "_copies")?.getattr(intern!(py, "data"));
    if !is_shared() || !copies()?.is_truthy()? {
        return wait();
    }
    let had = unseen(|| imported!(py, "hopstep._pickles._neighbours", "note")?.call0())?;
    let outcome = wait();
    let put_back = unseen(|| imported!(py, "hopstep._pickles._neighbours", "put_back")?.call1((had,)));
    outcome.and_then(|outcome| put_back.map(|_| outcome))
}

fn unseen<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    work()
}

#[pyfunction]
pub fn turns_begun() -> u64 {
    COUNT.load(Relaxed)
}

/// That of the calling thread's task.
#[pyfunction]
pub fn turn(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    if with_turn(|turn| turn.object.is_none()) == Some(true) {
        let object = imported!(py, "hopstep._pickles._turns", "Turn")?.call0()?;
        let known = with_turn(|turn| (turn.number, turn.script.as_ref().map(|it| it.clone_ref(py))));
        let (number, script) = known.unwrap_or_default();
        object.setattr(intern!(py, "number"), number)?;
        object.setattr(intern!(py, "script"), script)?;
        with_turn(|turn| _ = turn.object.get_or_insert_with(|| object.clone().unbind()));
    }
    Ok(made_turn(py))
}

/// In a task: what its children must have, if it passes refs on. See `hopstep._pickles._changes`.
pub fn changes_given(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    Ok(made_turn(py).map(|it| it.getattr(intern!(py, "changes"))).transpose()?.filter(|it| !it.is_none()))
}

/// For the load of a task's own arguments.
pub fn in_arguments<T>(load: impl FnOnce() -> T) -> T {
    let (outer, loaded) = (IS_IN_ARGUMENTS.replace(true), load());
    IS_IN_ARGUMENTS.set(outer);
    loaded
}

#[pyfunction]
pub fn is_loading_arguments() -> bool {
    IS_IN_ARGUMENTS.get()
}

/// The classes and globals of a pickle that is loaded once and serves many tasks.
pub struct Held {
    object: Py<PyAny>,
    script: Option<Py<PyAny>>,
    /// `None` if it has no classes.
    copies: Option<Py<PyDict>>,
}

impl Held {
    pub fn of<T>(py: Python<'_>, load: impl FnOnce() -> PyResult<T>) -> PyResult<(T, Self)> {
        let held = imported!(py, "hopstep._pickles._classes", "Held")?.call0()?;
        held.call_method0("__enter__")?;
        let loaded = load();
        held.call_method0("__exit__")?;
        Ok((loaded?, Self::new(held)?))
    }

    /// It is right until more is loaded within `held`.
    pub fn new(held: Bound<'_, PyAny>) -> PyResult<Self> {
        let script = held.getattr(intern!(held.py(), "script"))?.extract()?;
        let copies = held.getattr(intern!(held.py(), "copies"))?.cast_into::<PyDict>()?;
        Ok(Self { object: held.unbind(), script, copies: (!copies.is_empty()).then(|| copies.unbind()) })
    }

    pub fn is_empty(&self) -> bool {
        self.script.is_none() && self.copies.is_none()
    }

    /// Makes its classes and globals as its pickle's last task left them, for a task that has begun.
    pub fn enter(&self, py: Python<'_>) -> PyResult<()> {
        if let Some(script) = &self.script {
            // In a shared worker, what a neighbour is lent would change a waiting task's globals.
            let earlier = ALONE.lock().as_mut().map(|turn| turn.script.replace(script.clone_ref(py)));
            if let Some(turn) = earlier.and_then(|_| made_turn(py)) {
                turn.setattr(intern!(py, "script"), script)?;
            }
        }
        let Some(copies) = &self.copies else { return Ok(()) };
        for (class, copy) in copies.bind(py).copy()? {
            let holder = copy.getattr(intern!(py, "holder"))?.cast_into::<PyWeakrefReference>().ok();
            if !holder.and_then(|it| it.upgrade()).is_some_and(|it| it.is(&self.object)) {
                self.object.call_method1(py, intern!(py, "take_back"), (class,))?;
            }
            copy.setattr(intern!(py, "turn"), turns_begun())?;
        }
        Ok(())
    }
}
