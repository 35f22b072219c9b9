//! The code and the mocks that a program has put in libraries.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use pyo3::types::{PyModule, PyType};
use rustc_hash::FxHashSet;

use super::code::{home, importable_as, is_function};
use super::part::{Part, dict_of, is_program_global};
use super::shape::{fixed_fields, is_constant, is_own};
use super::verdict::Left;
use crate::{bundle, imported};

pub const BUILTINS: &str = "builtins";
/// A worker needs these itself, so it gets a patch of one only if some task's code has that name.
const PLUMBING: [&str; 14] = [
    "asyncio",
    "collections",
    "contextlib",
    "functools",
    "genericpath",
    "importlib",
    "io",
    "logging",
    "os",
    "pathlib",
    "pickle",
    "posixpath",
    "threading",
    "time",
];

/// Whether the program has put this in a library: its own code or object, a mock, or a constant among the built-ins.
pub fn is_patch(library: &str, name: &Bound<'_, PyAny>, value: &Bound<'_, PyAny>) -> bool {
    let name = name.extract::<&str>().unwrap_or_default();
    let is_new = !name.starts_with('_') && !["True", "False", "None"].contains(&name);
    if is_constant(value) {
        library == BUILTINS && is_new
    } else if is_function(value) || value.is_instance_of::<PyType>() {
        // `autospec` puts a function around its mock.
        is_own(value)
            || dict_of(value).and_then(|it| it.get_item("mock").ok()?).is_some_and(|it| is_mock(&it))
    } else if let Some(field @ ("__func__" | "fget")) =
        fixed_fields(value).ok().and_then(|it| it.first().copied())
    {
        value.getattr(field).is_ok_and(|it| is_function(&it) && is_own(&it) || is_mock(&it))
    } else if let Some(function) = under_keywords(value) {
        // It has taken the place of the function that it calls.
        let is_displaced = function.getattr("__name__").is_ok_and(|it| it.eq(name).unwrap_or(false));
        is_displaced || is_function(&function) && is_own(&function)
    } else {
        is_new && is_own(&value.get_type()) || !library.starts_with("unittest") && is_mock(value)
    }
}

/// What a `partial` calls. One that adds arguments by position would add them twice, if an import makes it too.
fn under_keywords<'py>(value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    let (py, kind) = (value.py(), value.get_type());
    let is_partial = kind.is(imported!(py, "functools", "partial").ok()?)
        || kind.is(imported!(py, "functools", "partialmethod").ok()?);
    (is_partial && value.getattr("args").ok()?.is_empty().ok()?).then(|| value.getattr("func").ok())?
}

fn is_mock(value: &Bound<'_, PyAny>) -> bool {
    value.get_type().mro().iter().any(|it| home(&it).is_some_and(|it| it == "unittest.mock"))
}

/// Watches on the libraries' classes among `met` and their classes, and on the places that the program's text patches.
///
/// Each is by its module's name, with any class's after a colon.
pub fn watch<'py>(
    py: Python<'py>,
    met: impl Iterator<Item = Bound<'py, PyAny>>,
    names: &FxHashSet<String>,
    left: &Left<'py>,
) -> PyResult<BTreeMap<String, Part>> {
    let places: Vec<(Bound<'py, PyAny>, String)> =
        imported!(py, "hopstep._process._options", "places")?.call0()?.extract()?;
    let (mut found, mut seen) = (BTreeMap::new(), FxHashSet::default());
    let mut holders: Vec<_> = places.iter().map(|(it, _)| it.clone()).collect();
    holders.extend(met.map(|it| if it.is_instance_of::<PyType>() { it } else { it.get_type().into_any() }));
    while let Some(holder) = holders.pop() {
        if !seen.insert(holder.as_ptr()) {
            continue;
        }
        let (module, label) = if let Ok(module) = holder.cast::<PyModule>() {
            (module.name()?.to_string(), module.name()?.to_string())
        } else {
            holders.extend(holder.cast::<PyType>()?.bases());
            let Some((module, path)) = importable_as(&holder) else { continue };
            (module.clone(), format!("{module}:{path}"))
        };
        let top = bundle::top_level(&module);
        let is_librarys = bundle::is_library(&module) && ![BUILTINS, "hopstep", "unittest"].contains(&top);
        let Some(dict) = dict_of(&holder).filter(|_| is_librarys) else { continue };
        let is_wanted = |name: &str| {
            let is_patched = module != label || places.iter().any(|it| it.0.is(&holder) && it.1 == name);
            (names.contains(name) || is_patched && !PLUMBING.contains(&top))
                && is_program_global(name)
                && !left.has(&holder, name)
                && !left.has(&holder, "*")
        };
        // A class may count its objects, so of its data only the patches are watched.
        let is_code = |name: &str| {
            let key = pyo3::types::PyString::new(py, name);
            dict.get_item(&key).ok().flatten().is_some_and(|it| {
                it.is_callable()
                    || it.get_type().hasattr("__get__").unwrap_or(false)
                    || is_patch(&module, &key, &it)
            })
        };
        found.insert(
            label.clone(),
            Part::globals(&dict, |it| is_wanted(it) && (module == label || is_code(it))),
        );
    }
    Ok(found)
}
