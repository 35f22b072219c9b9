//! Values that stay pickled while an actor keeps them, as its code may be older than theirs.

use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::pickling::{self, Received};
use crate::refs::ObjectRef;

pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_function(wrap_pyfunction!(pack, module)?)?;
    module.add_function(wrap_pyfunction!(unpack, module)?)
}

type Refs = Vec<Py<ObjectRef>>;

/// The pickle, the refs that must be kept with it, and those of them that are in actors' handles.
#[pyfunction]
fn pack<'py>(value: &Bound<'py, PyAny>, what: &str) -> PyResult<(Bound<'py, PyBytes>, Refs, Refs)> {
    let (py, pickled) = (value.py(), pickling::dump_value(value, || what.into())?);
    let handles =
        pickled.refs.iter().filter(|it| it.get().is_handle.load(std::sync::atomic::Ordering::Relaxed));
    let handles = handles.map(|it| it.clone_ref(py)).collect();
    Ok((PyBytes::new(py, &pickled.bytes), pickled.refs, handles))
}

#[pyfunction]
fn unpack<'py>(pickle: &Bound<'py, PyBytes>, refs: Refs) -> PyResult<Bound<'py, PyAny>> {
    Received::of_held(bytes::Bytes::copy_from_slice(pickle.as_bytes()), refs).load(pickle.py())
}
