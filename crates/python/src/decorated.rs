//! The function beneath a decorator that does not use `functools.wraps`.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::state::is_function;

const MOST_DECORATORS: usize = 32;
/// `CO_VARARGS` and `CO_VARKEYWORDS`.
const TAKES_ANYTHING: u32 = 0x4 | 0x8;

/// The function that people know the task by. Otherwise every such task would be called `wrapper`.
pub fn known_as<'py>(function: &Bound<'py, PyAny>) -> Bound<'py, PyAny> {
    let (mut known, mut layer) = (function.clone(), function.clone());
    for _ in 0..MOST_DECORATORS {
        if !is_function(&layer) {
            let Some(inner) = partly_applied(&layer) else { break };
            (known, layer) = (inner.clone(), inner);
        } else if let Some(wrapped) = wrapped(&layer) {
            layer = wrapped;
        } else {
            let Some(inner) = enclosed(&layer) else { break };
            (known, layer) = (inner.clone(), inner);
        }
    }
    known
}

/// The Python function in a `functools.partial`.
fn partly_applied<'py>(value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let is_partial = value.get_type().is(crate::imported!(value.py(), "functools", "partial").ok()?);
    is_partial.then(|| value.getattr(intern!(value.py(), "func")).ok())?.filter(is_function)
}

/// Not by `getattr`, whose error would cost each task that a catch looks at a microsecond.
fn wrapped<'py>(function: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let attributes = function.getattr(intern!(function.py(), "__dict__")).ok()?.cast_into::<PyDict>().ok()?;
    attributes.get_item(intern!(function.py(), "__wrapped__")).ok()?
}

/// The one other function in the closure of a function that takes any arguments.
fn enclosed<'py>(wrapper: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let cells = wrapper.getattr(intern!(wrapper.py(), "__closure__")).ok()?.cast_into::<PyTuple>().ok()?;
    let flags: u32 = wrapper.getattr("__code__").ok()?.getattr("co_flags").ok()?.extract().ok()?;
    let contents = cells.iter().filter_map(|cell| cell.getattr("cell_contents").ok());
    let mut functions = contents.filter(|value| is_function(value) && !value.is(wrapper));
    functions.next().filter(|_| flags & TAKES_ANYTHING == TAKES_ANYTHING && functions.next().is_none())
}
