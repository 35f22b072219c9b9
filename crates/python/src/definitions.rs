//! A client's `put` holds the script's classes and globals as they were then. A launch that is given the ref
//! carries those that have changed since, so that its task has them as the script does.
//!
//! In a task's result only numbers and strings are renewed: the task may have changed the rest on purpose.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString};

use crate::refs::ObjectRef;
use crate::state::{self, Watch};
use crate::worker::Worker;
use crate::{classes, imported};

/// By name, the latest last. Values that are stored while it is unchanged share it.
static SENT: Mutex<BTreeMap<String, Vec<Weak<Sent>>>> = Mutex::new(BTreeMap::new());

thread_local! {
    static PICKLED: RefCell<Option<Vec<Arc<Sent>>>> = const { RefCell::new(None) };
}

/// It lasts as long as the refs whose values hold it.
struct Sent {
    name: String,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    /// A class, or a function that reads one global. `None` once the script is ending.
    object: Option<Arc<Py<PyAny>>>,
    /// `None` once it has shown a change.
    watch: Option<Arc<Watch>>,
}

impl Sent {
    fn has_changed(&self, py: Python<'_>) -> bool {
        let watch = self.standing.lock().watch.clone();
        let has_changed = watch.is_none_or(|watch| watch.has_changed(py));
        let old = has_changed.then(|| self.standing.lock().watch.take());
        drop(old);
        has_changed
    }
}

/// The definitions that a ref's value holds.
#[derive(Clone, Default)]
pub struct Definitions {
    sent: Option<Arc<[Arc<Sent>]>>,
    /// The ref came from another process, so in a task it may be one of the client's.
    is_received: bool,
    has_refs: bool,
}

impl Definitions {
    pub const RECEIVED: Self = Self { sent: None, is_received: true, has_refs: false };

    /// Those that `dump` pickles.
    pub fn of<T>(dump: impl FnOnce() -> T) -> (T, Self) {
        let (outer, dumped) = (PICKLED.replace(Some(Vec::new())), dump());
        (dumped, Self::new(PICKLED.replace(outer).unwrap_or_default(), false))
    }

    /// These, and those of the refs.
    pub fn and<'a>(self, refs: impl IntoIterator<Item = &'a Py<ObjectRef>>) -> Self {
        let (mut sent, mut is_received) =
            (self.sent.as_deref().unwrap_or_default().to_vec(), self.is_received);
        let mut has_refs = false;
        for held in refs.into_iter().map(|it| &it.get().definitions) {
            sent.extend_from_slice(held.sent.as_deref().unwrap_or_default());
            is_received |= held.is_received;
            has_refs = true;
        }
        Self { has_refs, ..Self::new(sent, is_received) }
    }

    fn new(mut sent: Vec<Arc<Sent>>, is_received: bool) -> Self {
        sent.sort_by(|a, b| (&a.name, Arc::as_ptr(a)).cmp(&(&b.name, Arc::as_ptr(b))));
        sent.dedup_by(|a, b| Arc::ptr_eq(a, b));
        Self { sent: (!sent.is_empty()).then(|| sent.into()), is_received, has_refs: false }
    }

    /// What a launch's arguments must carry, if anything. See `hopstep._pickles._changes`.
    pub fn changes<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        if self.is_received && Worker::get().is_some() {
            return classes::changes_given(py);
        }
        if !self.has_refs || Worker::get().is_some() {
            return Ok(None);
        }
        let changed = PyList::empty(py);
        for sent in self.sent.as_deref().unwrap_or_default().iter().filter(|sent| sent.has_changed(py)) {
            let object = sent.standing.lock().object.clone();
            object.map(|object| changed.append((&sent.name, &*object))).transpose()?;
        }
        if changed.is_empty() && !has_new_constants(py)? {
            return Ok(None);
        }
        let new = imported!(py, "hopstep._pickles._changes", "new")?.call1((changed,))?;
        Ok((!new.is_none()).then_some(new))
    }
}

/// Whether `hopstep._pickles._constants.changes` may find any.
fn has_new_constants(py: Python<'_>) -> PyResult<bool> {
    let script = imported!(py, "sys", "modules")?.get_item(intern!(py, "__main__"))?;
    if any_is_new(imported!(py, "hopstep._pickles._constants", "_of_globals")?, &script)? {
        return Ok(true);
    }
    let classes =
        imported!(py, "hopstep._pickles._constants", "_of_classes")?.getattr(intern!(py, "data"))?;
    for (class, sent) in classes.cast::<PyDict>()?.copy()? {
        if any_is_new(&sent, &class.call0()?)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn any_is_new(sent: &Bound<'_, PyAny>, holder: &Bound<'_, PyAny>) -> PyResult<bool> {
    let Some(now) = state::dict_of(holder) else { return Ok(false) };
    let longest: usize = imported!(sent.py(), "hopstep._pickles._constants", "_LONGEST")?.extract()?;
    let is_constant = |it: &Bound<'_, PyAny>| {
        it.is_none()
            || it.is_exact_instance_of::<PyInt>()
            || it.is_exact_instance_of::<PyFloat>()
            || it.is_exact_instance_of::<PyBool>()
            || (it.is_exact_instance_of::<PyString>() || it.is_exact_instance_of::<PyBytes>())
                && it.len().is_ok_and(|it| it <= longest)
    };
    // No Python runs meanwhile, so the dict stays as it is.
    for (name, before) in sent.cast::<PyDict>()? {
        if let Some(it) = now.get_item(name)?.filter(|it| !it.is(&before) && is_constant(it))
            && !(it.get_type().is(before.get_type()) && it.eq(&before)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// In a client's `put`, the pickler calls this for each of the script's classes, and each global that a function reads.
#[pyfunction]
pub fn note_definition(name: String, object: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = object.py();
    let (known, is_first) = {
        let sent = SENT.lock();
        (sent.get(&name).and_then(|all| all.last()?.upgrade()), sent.is_empty())
    };
    let is_same = |sent: &Sent| {
        state::is_function(object) || sent.standing.lock().object.as_ref().is_some_and(|it| it.is(object))
    };
    let sent = match known {
        Some(sent) if is_same(&sent) && !sent.has_changed(py) => sent,
        _ => {
            let watch = Some(Arc::new(state::watch_by_value(object)?));
            let standing = Mutex::new(Standing { object: Some(Arc::new(object.clone().unbind())), watch });
            let sent = Arc::new(Sent { name: name.clone(), standing });
            let mut by_name = SENT.lock();
            let all = by_name.entry(name).or_default();
            if all.len().is_power_of_two() {
                all.retain(|it| it.strong_count() > 0);
            }
            all.push(Arc::downgrade(&sent));
            sent
        }
    };
    if is_first {
        imported!(py, "atexit", "register")?.call1((wrap_pyfunction!(forget_definitions, py)?,))?;
    }
    PICKLED.with_borrow_mut(|pickled| pickled.as_mut().map(|all| all.push(sent)));
    Ok(())
}

/// A definition holds the script's globals, which hold the ref, and the collector cannot see into a ref.
/// The script's files must be closed as it ends.
#[pyfunction]
fn forget_definitions() {
    let by_name = std::mem::take(&mut *SENT.lock());
    for sent in by_name.values().flatten().filter_map(Weak::upgrade) {
        let standing = std::mem::take(&mut *sent.standing.lock());
        drop(standing);
    }
}
