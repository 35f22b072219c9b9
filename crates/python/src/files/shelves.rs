//! A worker's `shelve` with `writeback=True` writes back only what has changed, as the rest may be out of date.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyCFunction, PyDict, PyTuple};

use crate::imported;

/// By a shelf's address, until it syncs: a hash of each cached entry, as it was read or stored.
static AS_STORED: PyOnceLock<Py<PyDict>> = PyOnceLock::new();

type Around = for<'py> fn(
    &Bound<'py, PyTuple>,
    &dyn Fn() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>>;

#[pyfunction]
pub fn guard_shelves(module: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, class) = (module.py(), module.getattr("Shelf")?);
    for (name, around) in [("__getitem__", note as Around), ("__setitem__", note), ("sync", sync)] {
        let plain = class.getattr(name)?.unbind();
        let method = PyCFunction::new_closure(py, None, None, move |args, kwargs| {
            around(args, &|| plain.bind(args.py()).call(args, kwargs)).map(Bound::unbind)
        })?;
        class.setattr(name, imported!(py, "functools", "partialmethod")?.call1((method,))?)?;
    }
    let fill = wrap_pyfunction!(fill_copy, py)?;
    class.setattr("__setstate__", imported!(py, "functools", "partialmethod")?.call1((fill,))?)
}

/// The client writes back what it had cached.
#[pyfunction]
fn fill_copy(shelf: &Bound<'_, PyAny>, variables: &Bound<'_, PyAny>) -> PyResult<()> {
    shelf.getattr("__dict__")?.call_method1("update", (variables,))?;
    let cache = shelf.getattr("cache")?.cast_into::<PyDict>()?;
    cache.iter().try_for_each(|(key, entry)| as_stored(shelf)?.set_item(key, digest(&entry)))
}

fn all(py: Python<'_>) -> &Bound<'_, PyDict> {
    AS_STORED.get_or_init(py, || PyDict::new(py).unbind()).bind(py)
}

fn as_stored<'py>(shelf: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyDict>> {
    let py = shelf.py();
    Ok(all(py).call_method1("setdefault", (shelf.as_ptr().addr(), PyDict::new(py)))?.cast_into()?)
}

fn digest(entry: &Bound<'_, PyAny>) -> Option<isize> {
    imported!(entry.py(), "pickle", "dumps").ok()?.call1((entry,)).ok()?.hash().ok()
}

fn note<'py>(
    args: &Bound<'py, PyTuple>,
    call: &dyn Fn() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let (shelf, key) = (args.get_item(0)?, args.get_item(1)?);
    let cache = shelf.getattr("cache")?;
    let is_stored = args.len() > 2 || !cache.contains(&key)?;
    let result = call()?;
    if is_stored && let Ok(entry) = cache.get_item(&key) {
        as_stored(&shelf)?.set_item(key, digest(&entry))?;
    }
    Ok(result)
}

fn sync<'py>(
    args: &Bound<'py, PyTuple>,
    call: &dyn Fn() -> PyResult<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let shelf = args.get_item(0)?;
    let (cache, stored) = (shelf.getattr("cache")?, as_stored(&shelf)?);
    for (key, before) in stored.copy()? {
        let now = cache.get_item(&key).ok().and_then(|it| digest(&it));
        if now.is_some() && before.eq(now)? {
            cache.del_item(key)?;
        }
    }
    all(shelf.py()).del_item(shelf.as_ptr().addr())?;
    call()
}
