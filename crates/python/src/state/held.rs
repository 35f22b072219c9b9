//! A digest of the program's own data below some objects, by contents. It is taken as each task ends.

use std::hash::{Hash, Hasher};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFloat, PyInt, PyModule, PyString, PyType};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::Xxh3;

use super::digest::referents;
use super::{Shape, dict_of, is_constant, shape_of};
use crate::imported;

const MOST_PATHS: usize = 64;

type Object<'py> = Bound<'py, PyAny>;

/// The digest, the code and libraries' objects at which it stopped, and the first few paths.
///
/// What it stops at counts as `None` does, so that to open a connection is no change.
#[pyfunction]
pub fn held_data<'py>(mut stack: Vec<Object<'py>>) -> PyResult<(u64, Vec<Object<'py>>, Vec<String>)> {
    let (mut hasher, mut seen) = (Xxh3::new(), FxHashSet::default());
    let (mut others, mut paths) = (Vec::new(), Vec::new());
    while let Some(value) = stack.pop() {
        let shape = if is_constant(&value) { Shape::Value } else { shape_of(&value)? };
        match shape {
            Shape::Value if value.is_none() => hasher.write_u8(0),
            Shape::Value if !value.is_instance_of::<PyModule>() => {
                hasher.write_isize(value.hash().unwrap_or_default());
                // Unequal numbers can have one hash, as -1 and -2 do.
                if value.is_instance_of::<PyInt>() || value.is_instance_of::<PyFloat>() {
                    value.extract().ok().map(f64::to_bits).hash(&mut hasher);
                } else if paths.len() < MOST_PATHS {
                    paths.extend(path_of(&value)?);
                }
            }
            Shape::Record | Shape::Fixed | Shape::Cell | Shape::Queue | Shape::Member => {
                hasher.write_u8(1);
                if shape == Shape::Fixed || seen.insert(value.as_ptr()) {
                    let held = contents(&value);
                    hasher.write_usize(held.len());
                    stack.extend(held);
                }
            }
            _ => {
                hasher.write_u8(0);
                others.extend(seen.insert(value.as_ptr()).then_some(value));
            }
        }
    }
    Ok((hasher.finish(), others, paths))
}

fn contents<'py>(value: &Object<'py>) -> Vec<Object<'py>> {
    // An object may get its dict only when that is first asked for.
    let variables = dict_of(value);
    let mut held = referents(value);
    // The collector passes over keys that are strings.
    held.extend(value.cast::<PyDict>().ok().or(variables.as_ref()).into_iter().flat_map(|it| it.keys()));
    held
}

fn path_of(value: &Object<'_>) -> PyResult<Option<String>> {
    let is_path =
        value.get_type().is_subclass(imported!(value.py(), "pathlib", "PurePath")?.cast::<PyType>()?)?;
    let text = if is_path { Some(value.str()?) } else { value.cast_exact::<PyString>().ok().cloned() };
    Ok(text.and_then(|it| it.to_str().ok().filter(|it| it.starts_with('/')).map(Into::into)))
}
