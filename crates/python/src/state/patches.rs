//! The code and the mocks that a program has put in libraries.

use std::collections::BTreeMap;

use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyModule, PyType};
use rustc_hash::FxHashSet;

use super::code::{home, importable_as, is_function};
use super::part::{Part, dict_of, is_program_global};
use super::shape::{fixed_fields, is_constant, is_own};
use super::verdict::Left;
use crate::{bundle, imported};

/// A module or a class, a name, and what a worker puts there.
pub type Patch = (String, Py<PyAny>, Py<PyAny>);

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
    let is_scripts =
        || bundle::imported_texts().iter().all(|(name, it)| name == bundle::MAIN || !it.contains("partial"));
    (is_partial && (value.getattr("args").ok()?.is_empty().ok()? || is_scripts()))
        .then(|| value.getattr("func").ok())?
}

/// Where the program's text assigns in a library, and another library's function now is. Each goes by its name.
pub fn of_libraries(py: Python<'_>, reached: &BTreeMap<String, Part>) -> PyResult<Vec<Patch>> {
    let mut found = Vec::new();
    // A worker's import makes its own choice, as of a faster parser that it may lack.
    let is_imports = |label: &str, name: &str| {
        let modules = FxHashSet::from_iter(bundle::imported_texts().into_keys());
        imported!(py, "hopstep._process._options", "of_imports")?.call1((modules,))?.contains((label, name))
    };
    for (holder, name) in places(py)? {
        let Ok(module) = holder.cast::<PyModule>() else { continue };
        let (label, value) = (module.name()?.to_string(), module.dict().get_item(&name)?);
        let key = reached
            .get(&label)
            .and_then(|it| it.keys.iter().find(|it| it.bind(py).eq(&name).unwrap_or(false)));
        let value = value.filter(|it| is_function(it) || it.is_instance_of::<PyCFunction>());
        let Some((key, (home, path))) = key.zip(value.as_ref().and_then(importable_as)) else { continue };
        let top = bundle::top_level(&home);
        let is_foreign = top != bundle::top_level(&label)
            && !imported!(py, "sys", "stdlib_module_names")?.contains(top)?;
        if bundle::is_library(&home)
            && top != "hopstep"
            && (path != name || is_foreign)
            && !is_imports(&label, &name)?
        {
            let by_name = (imported!(py, "pkgutil", "resolve_name")?, format!("{home}:{path}"));
            let value = imported!(py, "hopstep._modules._sections", "Call")?.call1(by_name)?;
            found.push((label, key.clone_ref(py), value.unbind()));
        }
    }
    Ok(found)
}

fn places(py: Python<'_>) -> PyResult<Vec<(Bound<'_, PyAny>, String)>> {
    imported!(py, "hopstep._process._options", "places")?.call0()?.extract()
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
    let places = places(py)?;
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
