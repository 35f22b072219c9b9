//! In a worker: what imports have set in context variables. A module runs once, in one task's context, and all later
//! tasks need its settings. See journal/3500-an-import-kept-a-tasks-context.md.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::imported;

const DECIMAL_FIELDS: [&str; 6] = ["prec", "rounding", "Emin", "Emax", "capitals", "clamp"];

enum Change {
    Variable(Py<PyAny>, Py<PyAny>),
    /// `decimal` changes its variable's value in place, so that holds the task's settings too.
    Decimal(&'static str, Py<PyAny>),
    Trap(Py<PyAny>, Py<PyAny>),
    Undone,
}

/// Each with the thread whose own context has it already.
static CHANGES: Mutex<Vec<(Arc<Change>, Option<ThreadId>)>> = Mutex::new(Vec::new());
static COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// This thread is in a task's copy of its context.
    pub static IS_IN_COPY: Cell<bool> = const { Cell::new(false) };
    static TAKEN: Cell<usize> = const { Cell::new(0) };
    static DEPTH: Cell<usize> = const { Cell::new(0) };
    /// `decimal`'s contexts that this task's imports have ended in, with the places of their changes.
    static IN_DECIMALS: RefCell<Vec<(Py<PyAny>, Range<usize>)>> = const { RefCell::new(Vec::new()) };
    /// The variables as the outermost import began.
    static BEFORE: RefCell<Option<Py<PyDict>>> = const { RefCell::new(None) };
}

// Every CPython exports it, though it is outside the stable ABI.
unsafe extern "C" {
    fn PyContext_CopyCurrent() -> *mut ffi::PyObject;
}

/// Of the current context.
pub fn copy(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    // SAFETY: it gives a new reference, or null with an error set.
    unsafe { Bound::from_owned_ptr_or_err(py, PyContext_CopyCurrent()) }
}

fn is_decimals(value: &Bound<'_, PyAny>) -> bool {
    let module = hopstep_discreet::loaded(value.py(), "_decimal");
    module.and_then(|it| it.getattr("Context").ok()).is_some_and(|it| value.get_type().is(it))
}

fn variables(py: Python<'_>) -> PyResult<Bound<'_, PyDict>> {
    let found = PyDict::new(py);
    for item in copy(py)?.call_method0("items")?.try_iter()? {
        let (variable, value): (Bound<PyAny>, Bound<PyAny>) = item?.extract()?;
        found.set_item(variable, if is_decimals(&value) { value.call_method0("copy")? } else { value })?;
    }
    Ok(found)
}

pub fn note_import_began(py: Python<'_>) {
    if DEPTH.replace(DEPTH.get() + 1) == 0 {
        let before = variables(py).ok().map(Bound::unbind);
        drop(BEFORE.try_with(|it| it.replace(before)));
    }
}

pub fn note_import_ended(py: Python<'_>) {
    // The import that made this process a worker began unseen.
    if DEPTH.replace(DEPTH.get().saturating_sub(1)) == 1
        && let Ok(Some(before)) = BEFORE.try_with(RefCell::take)
        // As in a script, what a helper's thread sets is its own.
        && !crate::worker::attempts::is_side_thread()
        && let Ok(changes) = changes_since(before.bind(py))
    {
        let holder = (!IS_IN_COPY.get()).then(|| thread::current().id());
        let decimal = copy(py).ok().filter(|_| holder.is_none()).and_then(|it| decimal_in(&it));
        let mut all = CHANGES.lock();
        let places = all.len()..all.len() + changes.len();
        IN_DECIMALS.with_borrow_mut(|it| it.extend(decimal.map(|it| (it.unbind(), places))));
        all.extend(changes.into_iter().map(|it| (Arc::new(it), holder)));
        COUNT.store(all.len(), Relaxed);
    }
}

fn decimal_in<'py>(context: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    context.call_method0("values").ok()?.try_iter().ok()?.flatten().find(is_decimals)
}

/// As a task ends with this context. What an import set within `decimal.localcontext()` has ended with that.
#[inline]
pub fn end_task(context: &Bound<'_, PyAny>) -> PyResult<()> {
    if TAKEN.get() != COUNT.load(Relaxed) {
        let (imports, last) = (IN_DECIMALS.take(), decimal_in(context));
        let left = imports.iter().filter(|(decimal, _)| last.as_ref().is_some_and(|it| !it.is(decimal)));
        let mut all = CHANGES.lock();
        for place in left.flat_map(|(_, places)| places.clone()) {
            if !matches!(*all[place].0, Change::Variable(..)) {
                all[place].0 = Arc::new(Change::Undone);
            }
        }
    }
    catch_up(context.py())
}

fn changes_since(before: &Bound<'_, PyDict>) -> PyResult<Vec<Change>> {
    let mut changes = Vec::new();
    for (variable, value) in variables(before.py())? {
        let old = before.get_item(&variable)?;
        if !is_decimals(&value) {
            changes.extend(
                old.is_none_or(|it| !it.is(&value)).then(|| Change::Variable(variable.into(), value.into())),
            );
            continue;
        }
        let old = old.map_or_else(|| value.get_type().call0(), Ok)?;
        for field in DECIMAL_FIELDS {
            let new = value.getattr(field)?;
            changes.extend(new.ne(old.getattr(field)?)?.then(|| Change::Decimal(field, new.into())));
        }
        let (traps, old) = (value.getattr("traps")?, old.getattr("traps")?);
        for signal in traps.try_iter()? {
            let (new, signal) = signal.and_then(|it| Ok((traps.get_item(&it)?, it)))?;
            changes.extend(new.ne(old.get_item(&signal)?)?.then(|| Change::Trap(signal.into(), new.into())));
        }
    }
    Ok(changes)
}

/// Outside a task's copy: gives this thread's own context those that it lacks.
#[inline]
pub fn catch_up(py: Python<'_>) -> PyResult<()> {
    if TAKEN.get() == COUNT.load(Relaxed) { Ok(()) } else { take(py) }
}

#[cold]
fn take(py: Python<'_>) -> PyResult<()> {
    let due = CHANGES.lock()[TAKEN.get()..].to_vec();
    TAKEN.set(TAKEN.get() + due.len());
    let decimal = || imported!(py, "decimal", "getcontext")?.call0();
    for (change, _) in due.iter().filter(|(_, holder)| *holder != Some(thread::current().id())) {
        match &**change {
            Change::Variable(variable, value) => drop(variable.call_method1(py, "set", (value,))?),
            Change::Decimal(field, value) => decimal()?.setattr(field, value)?,
            Change::Trap(signal, is_on) => decimal()?.getattr("traps")?.set_item(signal, is_on)?,
            Change::Undone => {}
        }
    }
    Ok(())
}
