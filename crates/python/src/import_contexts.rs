//! In a worker: sees what imports and set-ups do to context variables. `hopstep._workers._contexts` says what of that
//! is kept. See journal/3900-one-rule-for-context-variables.md.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use pyo3::ffi;
use pyo3::prelude::*;

use crate::imported;
use crate::state::is_in_set_up;
use crate::worker::attempts::is_side_thread;

type Object = *mut ffi::PyObject;

/// It moves on whenever a thread's own context may lack something.
static EDITION: AtomicUsize = AtomicUsize::new(0);
/// A task that has run an import or a set-up has yet to end.
static IS_PENDING: AtomicBool = AtomicBool::new(false);
static ORIGINALS: [OnceLock<ffi::PyCFunction>; 4] = [const { OnceLock::new() }; 4];
const OF_VARIABLE: [(&CStr, c_int, ffi::PyCFunction); 2] =
    [(c"set", ffi::METH_O, noting::<0>), (c"reset", ffi::METH_O, noting::<1>)];
const OF_DECIMAL: [(&CStr, c_int, ffi::PyCFunction); 2] =
    [(c"getcontext", ffi::METH_NOARGS, noting::<2>), (c"setcontext", ffi::METH_O, noting::<3>)];

thread_local! {
    /// The context that this thread's task began with, and the one that it runs in.
    static TASK: Cell<Option<(Object, Object)>> = const { Cell::new(None) };
    static SEEN: Cell<usize> = const { Cell::new(0) };
    /// How many imports and notes are under way. They need no note of a call within them.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
    /// The variables as the outermost import began.
    static BEFORE: RefCell<Option<Py<PyAny>>> = const { RefCell::new(None) };
    /// A set-up has been given `decimal`'s context, and may be changing it in place.
    static HAS_DECIMAL: Cell<bool> = const { Cell::new(false) };
}

// Every CPython exports it, though it is outside the stable ABI.
unsafe extern "C" {
    fn PyContext_CopyCurrent() -> Object;
}

/// Of the current context.
pub fn copy(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    // SAFETY: it gives a new reference, or null with an error set.
    unsafe { Bound::from_owned_ptr_or_err(py, PyContext_CopyCurrent()) }
}

pub fn in_task<T>(first: &Bound<'_, PyAny>, own: &Bound<'_, PyAny>, work: impl FnOnce() -> T) -> T {
    let (outer, outcome) = (TASK.replace(Some((first.as_ptr(), own.as_ptr()))), work());
    TASK.set(outer);
    outcome
}

pub fn unnoted<T>(work: impl FnOnce() -> T) -> T {
    let (outer, outcome) = (DEPTH.replace(DEPTH.get() + 1), work());
    DEPTH.set(outer);
    outcome
}

fn unseen<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    unnoted(work)
}

/// `None` if there are none.
fn variables(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    let read = || imported!(py, "hopstep._workers._contexts", "variables")?.call0();
    (copy(py)?.len()? > 0).then(|| unseen(read)).transpose()
}

fn note(py: Python<'_>, before: Option<Bound<'_, PyAny>>, lends_decimal: bool) -> PyResult<()> {
    if copy(py)?.len()? == 0 {
        return Ok(());
    }
    // SAFETY: `in_task` borrows both while they are named there.
    let task = TASK.get().map(|it| [it.0, it.1].map(|it| unsafe { Bound::from_borrowed_ptr(py, it) }));
    let note = imported!(py, "hopstep._workers._contexts", "note")?;
    advance(unseen(|| note.call1((before, task, is_side_thread(), lends_decimal)))?)
}

fn advance(is_pending: Bound<'_, PyAny>) -> PyResult<()> {
    IS_PENDING.store(is_pending.is_truthy()?, Relaxed);
    EDITION.fetch_add(1, Relaxed);
    Ok(())
}

pub fn note_import_began(py: Python<'_>) {
    if DEPTH.replace(DEPTH.get() + 1) == 0 {
        let before = variables(py).ok().flatten().map(Bound::unbind);
        drop(BEFORE.try_with(|it| it.replace(before)));
    }
}

pub fn note_import_ended(py: Python<'_>) {
    // The import that made this process a worker began unseen.
    if DEPTH.replace(DEPTH.get().saturating_sub(1)) == 1
        && let Ok(before) = BEFORE.try_with(RefCell::take)
    {
        watch_decimal(py);
        drop(note(py, before.map(|it| it.into_bound(py)), false));
    }
}

unsafe extern "C" fn noting<const AT: usize>(holder: Object, argument: Object) -> Object {
    // SAFETY: Python calls a method with its lock held.
    let py = unsafe { Python::assume_attached() };
    let original = ORIGINALS[AT].get().expect("it is kept before it is replaced");
    // SAFETY: it has the same flags.
    let call = || unsafe { original(holder, argument) };
    let is_decimals = AT >= OF_VARIABLE.len();
    if DEPTH.get() > 0 {
        return call();
    }
    // A guess that fails must not raise in the program.
    if !unseen(|| is_in_set_up(py).unwrap_or(false)) {
        if is_decimals && HAS_DECIMAL.take() {
            drop(variables(py).and_then(|before| note(py, before, false)));
        }
        return call();
    }
    let (before, result) = (variables(py), call());
    if !result.is_null() {
        HAS_DECIMAL.set(HAS_DECIMAL.get() || is_decimals);
        drop(before.and_then(|before| note(py, before, is_decimals || HAS_DECIMAL.get())));
    }
    result
}

/// In their definitions, so that it holds for a method which is bound already.
unsafe fn replace(
    mut method: *mut ffi::PyMethodDef,
    first: usize,
    ours: [(&CStr, c_int, ffi::PyCFunction); 2],
) {
    // SAFETY: the caller gives a static table, which ends with a null name. The flags are checked.
    unsafe {
        while !method.is_null() && !(*method).ml_name.is_null() {
            for ((name, flags, function), original) in ours.into_iter().zip(&ORIGINALS[first..]) {
                if (CStr::from_ptr((*method).ml_name), (*method).ml_flags) == (name, flags)
                    && original.set((*method).ml_meth.PyCFunction).is_ok()
                {
                    (*method).ml_meth.PyCFunction = function;
                }
            }
            method = method.add(1);
        }
    }
}

fn watch_decimal(py: Python<'_>) {
    if ORIGINALS[OF_VARIABLE.len()].get().is_none()
        && let Some(module) = hopstep_discreet::loaded(py, "_decimal")
        && module.is_instance_of::<PyModule>()
    {
        // SAFETY: it is a module, and one with a definition has a static table.
        unsafe {
            let methods =
                ffi::PyModule_GetDef(module.as_ptr()).as_ref().map_or(null_mut(), |it| it.m_methods);
            replace(methods, OF_VARIABLE.len(), OF_DECIMAL);
        }
    }
}

/// As a worker begins.
#[pyfunction]
pub fn watch_contexts(py: Python<'_>) -> PyResult<()> {
    let class = imported!(py, "_contextvars", "ContextVar")?;
    // SAFETY: it is a static type.
    unsafe { replace(ffi::PyType_GetSlot(class.as_ptr().cast(), ffi::Py_tp_methods).cast(), 0, OF_VARIABLE) };
    watch_decimal(py);
    Ok(())
}

/// Whether a task that begins must be lent what a neighbour's set-ups have set.
#[inline]
pub fn is_pending() -> bool {
    IS_PENDING.load(Relaxed)
}

#[inline]
pub fn end_task(first: &Bound<'_, PyAny>) -> PyResult<()> {
    if is_pending() {
        HAS_DECIMAL.set(false);
        advance(unseen(|| imported!(first.py(), "hopstep._workers._contexts", "end")?.call1((first,)))?)?;
    }
    catch_up(first.py())
}

/// Outside a task's copy: gives this thread's own context what it lacks.
#[inline]
pub fn catch_up(py: Python<'_>) -> PyResult<()> {
    let edition = EDITION.load(Relaxed);
    if SEEN.replace(edition) != edition {
        unseen(|| imported!(py, "hopstep._workers._contexts", "take")?.call0())?;
    }
    Ok(())
}
