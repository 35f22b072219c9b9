//! In a worker: whether its tasks have left anything in their modules for an exit handler to save.
//!
//! See journal/1857-news-that-a-handler-cannot-reach.md.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFloat, PyInt, PyList, PyModule, PySet, PyString, PyTuple};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::Xxh3;

use crate::bundle::top_level;
use crate::imported;
use crate::state::{Shape, dict_of, is_constant, is_function, is_own, shape_of};

/// For each module.
const MOST_OBJECTS: usize = 60_000;
/// For each global.
const MOST_OF_ONE: usize = 20_000;
/// Packages whose objects hold no unsaved rows, and those whose objects show all that they hold.
const INERT: [&str; 4] = ["__future__", "re", "shelve", "typing"];
const TRANSPARENT: [&str; 5] = ["_thread", "logging", "tempfile", "threading", "weakref"];
/// Code with one of these may get data by no global's name.
const BYWAYS: &str = "__dict__ __import__ environ eval exec gc getLogger getattr getenv getpid globals import_module modules vars";

type Object<'py> = Bound<'py, PyAny>;
/// By global. `None` if it holds too much, or hides some.
type Digests = BTreeMap<String, Option<u64>>;

/// By module, as its import left it.
static IMPORTED: Mutex<BTreeMap<String, Digests>> = Mutex::new(BTreeMap::new());
/// The globals that may have changed by the time that the worker began to end.
static CHANGED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

#[pyfunction]
pub fn note_imported_data(py: Python<'_>, module: String) -> PyResult<()> {
    let digests = digests(py, &module)?;
    IMPORTED.lock().entry(module).or_insert(digests);
    Ok(())
}

/// Before any handler runs.
#[pyfunction]
pub fn has_new_data(py: Python<'_>) -> PyResult<bool> {
    let imported = IMPORTED.lock().clone();
    for (module, before) in &imported {
        let now = digests(py, module)?;
        let differs = |name: &&String| before.get(*name) != now.get(*name) || now[*name].is_none();
        CHANGED.lock().extend(before.keys().chain(now.keys()).filter(differs).cloned());
    }
    Ok(imported.is_empty() || !CHANGED.lock().is_empty())
}

/// False only if all that the handler which begins in this frame can reach is as the imports left it.
#[pyfunction]
pub fn may_reach_new_data(frame: &Object<'_>) -> PyResult<bool> {
    let (py, imported, code) = (frame.py(), IMPORTED.lock().clone(), frame.getattr("f_code")?);
    if !imported.contains_key(frame.getattr("f_globals")?.get_item("__name__")?.extract::<&str>()?) {
        return Ok(true);
    }
    let mut all = Vec::new();
    for (module, digests) in &imported {
        all.extend(
            globals(py, module)?.into_iter().map(|(name, it)| (digests.get(&name).copied(), name, it)),
        );
    }
    let count = |name| code.getattr(name)?.extract::<usize>();
    let starred = (count("co_flags")? & 0b1100).count_ones() as usize;
    let mut given: Vec<String> = code.getattr("co_varnames")?.extract()?;
    given.truncate(count("co_argcount")? + count("co_kwonlyargcount")? + starred);
    given.extend(code.getattr("co_freevars")?.extract::<Vec<String>>()?);
    let mut due = names(&code)?;
    for name in given {
        let value = frame.getattr("f_locals")?.get_item(name)?;
        if is_constant(&value) {
            continue;
        }
        let Some(global) = all.iter().find(|it| it.2.is(&value)) else { return Ok(true) };
        due.push(global.1.clone());
    }
    let (modules, standard) =
        (imported!(py, "sys", "modules")?, imported!(py, "sys", "stdlib_module_names")?);
    let is_unknown =
        |it: &str| !(imported.contains_key(it) || standard.contains(top_level(it)).unwrap_or(false));
    let mut seen = BTreeSet::new();
    while let Some(name) = due.pop() {
        if !seen.insert(name.clone()) {
            continue;
        }
        if CHANGED.lock().contains(&name)
            || BYWAYS.split(' ').any(|it| it == name)
            || modules.contains(&name)? && is_unknown(&name)
        {
            return Ok(true);
        }
        for (before, _, value) in all.iter().filter(|it| it.1 == name) {
            let found = walk(value, &mut { MOST_OF_ONE }).filter(|it| Some(digest(it)) == *before);
            let Some(found) = found else { return Ok(true) };
            for it in found.iter().filter(|it| !is_constant(it)) {
                // A library may keep tasks' rows in its own globals, or the program's code in a closure.
                let home =
                    it.getattr(if it.is_instance_of::<PyModule>() { "__name__" } else { "__module__" });
                if home.is_ok_and(|it| it.extract().is_ok_and(|it| it == "shelve" || is_unknown(it))) {
                    return Ok(true);
                }
                if is_function(it) && is_own(it) {
                    due.extend(names(&it.getattr("__code__")?)?);
                } else if is_function(it) && it.getattr("__closure__")?.is_truthy()? {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// Its globals, attributes and strings, and those of the functions in it.
fn names(code: &Object<'_>) -> PyResult<Vec<String>> {
    let mut found: Vec<String> = code.getattr("co_names")?.extract()?;
    for constant in code.getattr("co_consts")?.cast::<PyTuple>()? {
        if constant.get_type().is(code.get_type()) {
            found.extend(names(&constant)?);
        }
        found.extend(constant.extract().ok());
    }
    Ok(found)
}

fn globals<'py>(py: Python<'py>, module: &str) -> PyResult<Vec<(String, Object<'py>)>> {
    Ok(imported!(py, "sys", "modules")?.get_item(module).map(|it| variables(&it)).unwrap_or_default())
}

fn variables<'py>(holder: &Object<'py>) -> Vec<(String, Object<'py>)> {
    let named =
        |(name, it): (Object<'py>, _)| Some((name.cast::<PyString>().ok()?.to_str().ok()?.to_owned(), it));
    dict_of(holder).into_iter().flatten().filter_map(named).filter(|it| !it.0.starts_with("__")).collect()
}

fn digests(py: Python<'_>, module: &str) -> PyResult<Digests> {
    let mut room = MOST_OBJECTS;
    let of_global = |(name, value)| (name, walk(&value, &mut room).and_then(|it| digest(&it)));
    Ok(globals(py, module)?.into_iter().map(of_global).collect())
}

/// It and all that it holds.
fn walk<'py>(value: &Object<'py>, room: &mut usize) -> Option<Vec<Object<'py>>> {
    let (mut found, mut seen) = (vec![value.clone()], FxHashSet::default());
    for at in 0.. {
        let Some(value) = found.get(at) else { break };
        *room = room.checked_sub(1).filter(|_| found.len() <= MOST_OF_ONE)?;
        if !is_constant(value) && seen.insert(value.as_ptr()) {
            found.extend(held(&value.clone()).ok()??);
        }
    }
    Some(found)
}

fn digest(values: &[Object<'_>]) -> Option<u64> {
    let mut hasher = Xxh3::new();
    for value in values {
        if !is_constant(value) {
            value.as_ptr().hash(&mut hasher);
            continue;
        }
        value.hash().ok()?.hash(&mut hasher);
        // Unequal numbers can have one hash, as -1 and -2 do.
        if value.is_instance_of::<PyInt>() || value.is_instance_of::<PyFloat>() {
            value.extract().ok().map(f64::to_bits).hash(&mut hasher);
        }
    }
    Some(hasher.finish())
}

/// `None` if a task could change it unseen.
fn held<'py>(value: &Object<'py>) -> PyResult<Option<Vec<Object<'py>>>> {
    let attributes = |names: &[&str]| names.iter().map(|it| value.getattr(*it)).collect::<PyResult<_>>();
    let shape = shape_of(value)?;
    let module = value.get_type().getattr("__module__")?.to_string();
    Ok(match (shape, top_level(&module)) {
        (Shape::Function, _) if is_own(value) => {
            Some(attributes(&["__closure__", "__defaults__", "__kwdefaults__", "__dict__"])?)
        }
        (Shape::Class, _) => {
            let own = dict_of(value).into_iter().flatten();
            let own = own.filter(|(name, it)| is_function(it) || !name.to_string().starts_with("__"));
            Some(own.map(|it| it.1).chain([value.getattr("__bases__")?]).collect())
        }
        (Shape::Function | Shape::Value, _) => Some(Vec::new()),
        (Shape::Opaque, "sqlite3") => {
            let connection = value.getattr("connection").unwrap_or_else(|_| value.clone());
            connection.getattr("total_changes").ok().map(|it| vec![it])
        }
        (_, "_io") => Some(Vec::from_iter(readable_part(value))),
        (Shape::Opaque, package) if TRANSPARENT.contains(&package) => containers(value)?,
        (Shape::Opaque, package) => INERT.contains(&package).then(Vec::new),
        _ => {
            // An object may get its dict only when that is first asked for.
            dict_of(value);
            let mut found: Vec<_> =
                imported!(value.py(), "gc", "get_referents")?.call1((value,))?.extract()?;
            // The collector passes over keys that are strings.
            found.extend(value.cast::<PyDict>().into_iter().flat_map(|it| it.keys()));
            Some(found)
        }
    })
}

fn readable_part<'py>(file: &Object<'py>) -> Option<Object<'py>> {
    let is = |name| file.call_method0(name).and_then(|it| it.is_truthy()).unwrap_or(false);
    let place = || (is("readable") && is("writable")).then(|| file.call_method0("tell").ok())?;
    file.call_method0("getvalue").ok().or_else(place)
}

fn containers<'py>(value: &Object<'py>) -> PyResult<Option<Vec<Object<'py>>>> {
    let (py, class) = (value.py(), value.get_type());
    if class.is_subclass(imported!(py, "weakref", "ref")?)? {
        return Ok(Some(vec![value.call0()?]));
    }
    // The rest leads to every other logger, and to caches.
    if class.is_subclass(imported!(py, "logging", "Logger")?)? {
        return value.getattr("handlers")?.try_iter()?.collect::<PyResult<_>>().map(Some);
    }
    let file = imported!(py, "io", "IOBase")?;
    let holds = |it: &Object<'_>| {
        it.is_instance_of::<PyList>()
            || it.is_instance_of::<PyDict>()
            || it.is_instance_of::<PySet>()
            || it.is_instance(file).unwrap_or(false)
    };
    Ok(Some(dict_of(value).into_iter().flat_map(|it| it.values()).filter(holds).collect()))
}
