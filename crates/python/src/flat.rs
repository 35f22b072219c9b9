//! Large plain values that a worker has loaded before.
//!
//! A value that cannot change is handed out again as it is. A dict or list of such values is handed out as a shallow
//! copy, which is several times quicker than unpickling it, and through which no task can reach another's.

use std::collections::VecDeque;

use hopstep_ring::FileName;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PyString, PyTuple};

const MOST_VALUES: usize = 2;
const DEEPEST: u32 = 8;

/// The latest is first. A value is kept from its second load, so one that is read once costs no memory.
static LOADED: Mutex<VecDeque<(FileName, Option<Py<PyAny>>)>> = Mutex::new(VecDeque::new());

fn is_immutable(value: &Bound<'_, PyAny>, depth: u32) -> bool {
    let all = |mut items: Bound<'_, pyo3::types::PyIterator>| {
        depth < DEEPEST && items.all(|item| item.is_ok_and(|item| is_immutable(&item, depth + 1)))
    };
    value.is_exact_instance_of::<PyInt>()
        || value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyFloat>()
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_none()
        || (value.is_exact_instance_of::<PyTuple>() || value.is_exact_instance_of::<PyFrozenSet>())
            && value.try_iter().is_ok_and(all)
}

/// A set's copy may iterate in another order, so sets are not flat.
fn is_flat(value: &Bound<'_, PyAny>) -> bool {
    if let Ok(dict) = value.cast_exact::<PyDict>() {
        dict.iter().all(|(key, item)| is_immutable(&key, 0) && is_immutable(&item, 0))
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        list.iter().all(|item| is_immutable(&item, 0))
    } else {
        is_immutable(value, 0)
    }
}

fn hand_out<'py>(kept: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let is_mutable = kept.is_exact_instance_of::<PyDict>() || kept.is_exact_instance_of::<PyList>();
    if is_mutable { kept.call_method0("copy") } else { Ok(kept.clone()) }
}

pub fn load<'py>(
    py: Python<'py>,
    name: FileName,
    unpickle: impl FnOnce() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let earlier = {
        let mut loaded = LOADED.lock();
        loaded.iter().position(|(other, _)| *other == name).and_then(|index| loaded.remove(index))
    };
    let (value, is_kept) = match earlier {
        Some((_, Some(kept))) => (kept.into_bound(py), true),
        _ => {
            let value = unpickle()?;
            let is_kept = earlier.is_some() && is_flat(&value);
            (value, is_kept)
        }
    };
    // It is dropped outside the lock.
    let _oldest = {
        let mut loaded = LOADED.lock();
        loaded.push_front((name, is_kept.then(|| value.clone().unbind())));
        (loaded.len() > MOST_VALUES).then(|| loaded.pop_back())
    };
    if is_kept { hand_out(&value) } else { Ok(value) }
}
