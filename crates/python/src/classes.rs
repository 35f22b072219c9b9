//! Which pickle gives a worker's copy of a script's class its attributes. See `hopstep._pickles._classes`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyWeakrefMethods, PyWeakrefReference};

use crate::imported;
use crate::worker::Worker;

/// Of the tasks that this process has begun.
static COUNT: AtomicU64 = AtomicU64::new(0);

/// The globals of `hopstep._pickles._turns`.
fn turns(py: Python<'_>) -> PyResult<&Bound<'_, PyDict>> {
    Ok(imported!(py, "hopstep._pickles._turns", "__dict__")?.cast()?)
}

/// From here on, the first pickle that holds a class sets it again.
pub fn begin_task(py: Python<'_>) -> PyResult<()> {
    let (turn, count) =
        (imported!(py, "hopstep._pickles._turns", "Turn")?.call0()?, COUNT.fetch_add(1, Relaxed) + 1);
    turn.setattr(intern!(py, "number"), count)?;
    turns(py)?.set_item(intern!(py, "count"), count)?;
    if Worker::get().is_some_and(Worker::is_on_main_thread) {
        turns(py)?.set_item(intern!(py, "alone"), turn)
    } else {
        imported!(py, "hopstep._pickles._turns", "of_thread")?.setattr(intern!(py, "turn"), turn)
    }
}

fn turn_alone(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    Ok(turns(py)?.get_item(intern!(py, "alone"))?.filter(|it| !it.is_none()))
}

/// In a task: what its children must have, if it passes refs on. See `hopstep._pickles._changes`.
pub fn changes_given(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    let turn = match turn_alone(py)? {
        None => imported!(py, "hopstep._pickles._turns", "of_thread")?.getattr_opt(intern!(py, "turn"))?,
        alone => alone,
    };
    Ok(turn.map(|it| it.getattr(intern!(py, "changes"))).transpose()?.filter(|it| !it.is_none()))
}

/// Makes the classes and globals of a `Held` as its pickle's last task left them, for a task that has begun.
pub fn restore(held: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, script) = (held.py(), held.getattr(intern!(held.py(), "script"))?);
    // In a shared worker, what a neighbour is lent would change a waiting task's globals.
    if !script.is_none()
        && let Some(turn) = turn_alone(py)?
    {
        turn.setattr(intern!(py, "script"), script)?;
    }
    let copies = held.getattr(intern!(py, "copies"))?.cast_into::<PyDict>()?;
    for (class, copy) in (!copies.is_empty()).then(|| copies.copy()).transpose()?.into_iter().flatten() {
        let holder = copy.getattr(intern!(py, "holder"))?.cast_into::<PyWeakrefReference>().ok();
        if !holder.and_then(|it| it.upgrade()).is_some_and(|it| it.is(held)) {
            held.call_method1(intern!(py, "take_back"), (class,))?;
        }
        copy.setattr(intern!(py, "turn"), COUNT.load(Relaxed))?;
    }
    Ok(())
}

/// For the load of a task's own arguments.
pub fn in_arguments<T>(py: Python<'_>, load: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let (loading, flag) =
        (imported!(py, "hopstep._pickles._classes", "_loading")?, intern!(py, "is_arguments"));
    loading.setattr(flag, true)?;
    let loaded = load();
    loading.setattr(flag, false).and(loaded)
}

/// The classes and globals of a pickle that is loaded once and serves many tasks.
pub struct Held(Py<PyAny>);

impl Held {
    pub fn of<T>(py: Python<'_>, load: impl FnOnce() -> PyResult<T>) -> PyResult<(T, Self)> {
        let held = imported!(py, "hopstep._pickles._classes", "Held")?.call0()?;
        held.call_method0("__enter__")?;
        let loaded = load();
        held.call_method0("__exit__")?;
        Ok((loaded?, Self(held.unbind())))
    }

    pub fn enter(&self, py: Python<'_>) -> PyResult<()> {
        restore(self.0.bind(py))
    }
}
