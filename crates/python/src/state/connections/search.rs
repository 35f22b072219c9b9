//! Finds the connections behind a module's globals, each with a path that leads to a worker's own.

use std::collections::VecDeque;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PyString, PyTuple, PyType};
use rustc_hash::{FxHashMap, FxHashSet};

use super::settings::{has_settings, is_closed};
use crate::imported;
use crate::state::code::is_function;
use crate::state::part::{Kind, container_kind, dict_of, field, members, thread_dict};
use crate::state::shape::{Shape, fixed_fields, is_constant, is_own, shape_of};
use crate::state::steps::item_step;
use crate::state::verdict::Left;

/// The step to each item of a library's sequence, as a pool may hand out any.
const ANY: &str = "[*]";
/// Steps inside a library's objects. An engine's idle connection is five down.
const DEEPEST: usize = 6;
/// A larger container is data.
const MOST_ITEMS: usize = 256;
/// The nearest come first.
const MOST_OBJECTS: usize = 20_000;

type Held<'py> = Vec<(String, Bound<'py, PyAny>)>;

/// A module's name, and then steps.
pub struct Path(Vec<(String, Option<Py<PyAny>>)>);

impl Path {
    pub fn new(py: Python<'_>, steps: &[String]) -> Self {
        let name = |at, step: &str| {
            if at == 0 { Some(step.to_owned()) } else { step.strip_prefix('.').map(Into::into) }
        };
        let interned = |it: String| PyString::intern(py, &it).into_any().unbind();
        Self(steps.iter().enumerate().map(|(at, it)| (it.clone(), name(at, it).map(interned))).collect())
    }

    pub fn steps(&self) -> Vec<String> {
        self.0.iter().map(|(step, _)| step.clone()).collect()
    }

    pub fn is_pooled(&self) -> bool {
        self.0.iter().any(|(step, _)| step == ANY)
    }

    /// The connections that are there now.
    pub fn follow<'py>(&self, py: Python<'py>) -> Vec<Bound<'py, PyAny>> {
        let home = || imported!(py, "sys", "modules").ok()?.get_item(self.0[0].1.as_ref()?).ok();
        let mut found = Vec::from_iter(home());
        for (step, name) in &self.0[1..] {
            found = match name {
                Some(name) => found.iter().filter_map(|it| attribute(it, name)).collect(),
                None => {
                    let items = found.iter().flat_map(|it| items(it, step == ANY).unwrap_or_default());
                    items.filter(|(it, _)| it == step).map(|(_, it)| it).collect()
                }
            };
        }
        found.retain(|it| !is_constant(it) && has_settings(&it.get_type()));
        found
    }
}

/// Each global comes with its module's name, its module and its own name.
pub fn find<'py>(
    globals: Vec<(String, Bound<'py, PyModule>, String)>,
    declared: &Left<'py>,
) -> PyResult<Vec<(Vec<String>, Bound<'py, PyAny>)>> {
    let mut queue = VecDeque::new();
    for (home, module, name) in globals.into_iter().filter(|(_, it, name)| !declared.has(it, name)) {
        queue.extend(module.dict().get_item(&name)?.map(|it| (vec![home, format!(".{name}")], it, 0)));
    }
    // It holds them, so that no address is used twice.
    let (mut seen, mut kept) = (FxHashSet::default(), Vec::new());
    let (mut found, mut classes) = (Vec::new(), FxHashMap::default());
    while let Some((path, object, depth)) = queue.pop_front().filter(|_| seen.len() < MOST_OBJECTS) {
        let (shape, class) = (shape_of(&object)?, object.get_type());
        let is_librarys = depth > 0 || shape == Shape::Opaque;
        // What a library keeps for each thread is a transaction's, such as Django's `atomic`.
        let is_passed_over = match shape {
            Shape::Value | Shape::Queue | Shape::Event => true,
            Shape::Function => is_librarys || !is_own(&object),
            Shape::Local | Shape::Variable | Shape::Wrapper | Shape::Class => is_librarys,
            _ => false,
        };
        if is_passed_over || declared.has_whole(&object) || !seen.insert(object.as_ptr()) {
            continue;
        }
        let (slots, is_one) =
            &*classes.entry(class.as_ptr()).or_insert_with(|| (slots(&class), has_settings(&class)));
        if *is_one && !is_closed(&object) {
            found.push((path.clone(), object.clone()));
        }
        if depth < DEEPEST {
            let mut held = attributes(&object, shape, slots);
            held.retain(|(step, _)| !declared.has(&object, &step[1..]));
            held.extend(items(&object, is_librarys)?);
            for (step, value) in held.into_iter().filter(|(_, it)| !is_constant(it)) {
                queue.push_back(([&path[..], &[step]].concat(), value, depth + usize::from(is_librarys)));
            }
        }
        kept.push(object);
    }
    Ok(found)
}

/// Its fields outside the `__dict__`. To read them runs no code.
fn slots<'py>(class: &Bound<'py, PyType>) -> Vec<Bound<'py, PyAny>> {
    let py = class.py();
    let of_one = |base: Bound<'py, PyAny>| {
        let entries = base.getattr(intern!(py, "__dict__")).ok()?.call_method0("items").ok()?;
        let member = imported!(py, "types", "MemberDescriptorType").ok()?;
        let entries = entries.try_iter().ok()?.filter_map(|it| it.ok()?.extract::<(_, Bound<PyAny>)>().ok());
        Some(entries.filter(|(_, it)| it.get_type().is(member)).map(|(name, _)| name).collect::<Vec<_>>())
    };
    class.mro().iter().filter_map(of_one).flatten().collect()
}

fn variables<'py>(object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyDict>> {
    let is_local = object.get_type().is_subclass(imported!(object.py(), "_thread", "_local").ok()?).ok()?;
    if is_local { thread_dict(object) } else { dict_of(object) }
}

fn attribute<'py>(object: &Bound<'py, PyAny>, name: &Py<PyAny>) -> Option<Bound<'py, PyAny>> {
    variables(object).and_then(|it| it.get_item(name).ok()?).or_else(|| field(object, name))
}

/// Where a function or a method keeps what it was made with.
fn given_names(object: &Bound<'_, PyAny>) -> &'static [&'static str] {
    if is_function(object) {
        &["__defaults__", "__kwdefaults__"]
    } else {
        fixed_fields(object).unwrap_or_default()
    }
}

fn attributes<'py>(object: &Bound<'py, PyAny>, shape: Shape, slots: &[Bound<'py, PyAny>]) -> Held<'py> {
    let py = object.py();
    let cell = (shape == Shape::Cell).then(|| intern!(py, "cell_contents").clone().into_any());
    let fields = slots
        .iter()
        .cloned()
        .chain(cell)
        .filter_map(|it| Some((it.clone(), field(object, it.as_unbound())?)));
    let entries = variables(object).filter(|it| it.len() <= MOST_ITEMS).and_then(|it| it.copy().ok());
    let all = entries.into_iter().flatten().chain(fields);
    let named = all.filter_map(|(name, it)| Some((format!(".{}", name.extract::<&str>().ok()?), it)));
    let leads_on =
        |step: &str| !step.ends_with("__") || [".__closure__", ".__self__", ".__wrapped__"].contains(&step);
    let given =
        given_names(object).iter().filter_map(|it| Some((format!(".{it}"), object.getattr(*it).ok()?)));
    named.filter(|(step, _)| leads_on(step)).chain(given.filter(|it| it.0 != ".__func__")).collect()
}

/// A library's dict is left out, as a pool keeps there what it has handed out.
fn items<'py>(object: &Bound<'py, PyAny>, is_librarys: bool) -> PyResult<Held<'py>> {
    let py = object.py();
    let keyed = |(key, it): (Bound<'py, PyAny>, _)| Some((item_step(&key)?, it));
    let listed = if let Ok(dict) = object.cast::<PyDict>() {
        let is_open = !is_librarys && dict.len() <= MOST_ITEMS;
        return Ok(if is_open { dict.copy()?.iter().filter_map(keyed).collect() } else { Vec::new() });
    } else if object.get_type().is(imported!(py, "functools", "_lru_cache_wrapper")?) {
        let entries =
            imported!(py, "hopstep._modules._caches", "first_entries")?.call1((object, MOST_ITEMS))?;
        return Ok(entries.cast::<PyList>()?.extract::<Vec<_>>()?.into_iter().filter_map(keyed).collect());
    } else if object.is_instance_of::<PyTuple>() || container_kind(object)? == Some(Kind::Sequence) {
        members(object, MOST_ITEMS + 1)
    } else if object.get_type().is(imported!(py, "_contextvars", "ContextVar")?) {
        Vec::from_iter(object.call_method0(intern!(py, "get")))
    } else {
        Vec::new()
    };
    let step = |at| if is_librarys { ANY.to_owned() } else { format!("[{at}]") };
    let is_open = listed.len() <= MOST_ITEMS;
    Ok(listed.into_iter().enumerate().filter(|_| is_open).map(|(at, it)| (step(at), it)).collect())
}
