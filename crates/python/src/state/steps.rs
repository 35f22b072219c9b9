//! The steps from an object to those that it holds. A client and a worker name them alike, so a path of steps from
//! a module finds the worker's own copy of what the client's import made.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyModule, PyString, PyTuple, PyType};

use super::code::is_function;
use super::part::{Kind, Part, is_program_global, open_parts};
use super::shape::{Shape, is_constant, shape_of};

/// A larger container is not walked for each module that holds it, unless its own items have changed.
pub const MOST_WALKED_AGAIN: usize = 100;

/// Each reads as Python does: `.name`, `['key']` or `[3]`.
pub type Steps<'py> = Vec<(String, Bound<'py, PyAny>)>;

/// No step leads into a set, a large container or a library's object.
#[pyfunction]
pub fn steps<'py>(object: &Bound<'py, PyAny>) -> PyResult<Steps<'py>> {
    let py = object.py();
    let parts = match object.cast::<PyModule>() {
        Ok(module) => vec![Part::globals(&module.dict(), is_program_global)],
        Err(_) => open_parts(object)?,
    };
    let mut steps = Vec::new();
    for part in &parts {
        for (index, value) in part.values.iter().enumerate() {
            let step = match part.kind {
                Kind::Set | Kind::Links | Kind::Whole(_) => break,
                Kind::Sequence | Kind::Fixed => format!("[{index}]"),
                Kind::Items => item_step(part.keys[index].bind(py)).unwrap_or_else(|| format!("[#{index}]")),
                _ => match part.keys[index].bind(py).cast::<PyString>() {
                    Ok(name) => format!(".{}", name.to_string_lossy()),
                    Err(_) => continue,
                },
            };
            steps.push((step, value.bind(py).clone()));
        }
    }
    Ok(steps)
}

/// `None` for a key that another process would not know by any name.
#[pyfunction]
pub fn item_step(key: &Bound<'_, PyAny>) -> Option<String> {
    let py = key.py();
    let is_plain =
        is_constant(key) || key.cast_exact::<PyTuple>().is_ok_and(|it| it.iter().all(|it| is_constant(&it)));
    let name = if is_plain {
        key.repr().ok()?.into_any()
    } else if key.is_instance_of::<PyType>() || is_function(key) {
        key.getattr(intern!(py, "__qualname__")).ok().filter(|it| !it.contains("<").unwrap_or(true))?
    } else if shape_of(key).ok()? == Shape::Member {
        key.getattr(intern!(py, "_name_")).ok()?
    } else {
        return None;
    };
    Some(format!("[{name}]"))
}
