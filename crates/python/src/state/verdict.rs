//! What is the worker's own for one function's tasks. `hopstep._modules._rule` decides that.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyModule, PyString, PyTuple, PyType, PyWeakrefMethods, PyWeakrefReference};
use rustc_hash::{FxHashMap, FxHashSet};

use super::connections::Connections;
use super::loaded::{self, Loaded};
use super::part::{Part, dict_of, parts};
use super::reach::Scope;
use super::watch::Watch;
use crate::function::{RemoteFunction, WithOptions};
use crate::{bundle, imported, pickling};

/// A holder, and the name of an attribute, or `None` for all that it has.
type Place<'py> = (Bound<'py, PyAny>, Option<Bound<'py, PyString>>);

/// The functions and classes that the client has sent as data, and so any task may be given. Each is the latest with
/// its code.
static PASSED: LazyLock<Mutex<FxHashMap<u64, Py<PyWeakrefReference>>>> = LazyLock::new(Mutex::default);

thread_local! {
    static IS_PACKING: Cell<bool> = const { Cell::new(false) };
}

/// What is kept at home, and so is not watched.
#[derive(Default)]
pub struct Left<'py> {
    /// These are by address.
    whole: FxHashSet<usize>,
    names: FxHashMap<usize, Vec<Bound<'py, PyString>>>,
    /// What imports have made inside those.
    pub along: Vec<Bound<'py, PyAny>>,
}

impl<'py> Left<'py> {
    pub fn has_whole(&self, object: &Bound<'_, PyAny>) -> bool {
        self.whole.contains(&object.as_ptr().addr())
    }

    pub fn names_in(&self, holder: &Bound<'_, PyAny>) -> &[Bound<'py, PyString>] {
        self.names.get(&holder.as_ptr().addr()).map_or(&[], Vec::as_slice)
    }

    pub fn has(&self, holder: &Bound<'_, PyAny>, name: &str) -> bool {
        self.names_in(holder).iter().any(|it| it == name)
    }
}

pub struct Verdict<'py> {
    /// A `hopstep._modules._rule.Verdict`.
    pub object: Bound<'py, PyAny>,
    /// Launches with equal keys can have one state.
    pub key: String,
    pub left: Left<'py>,
    /// It calls for another verdict.
    pub watch: Watch,
    /// It calls for new workers.
    pub reloads: Vec<Arc<Loaded>>,
    pub is_refusal: bool,
    pub connections: Connections,
}

impl<'py> Verdict<'py> {
    pub fn of(function: &Bound<'py, RemoteFunction>, scope: &Scope) -> PyResult<Self> {
        let (py, copy) = (function.py(), scope.clone());
        let reach = PyCFunction::new_closure(py, None, None, move |args, _| {
            copy.addresses(args.py(), &Left::of(args.get_item(0)?.extract()?, Vec::new()))
        })?;
        let object =
            imported!(py, "hopstep._modules._rule", "judge")?.call1((function, passed(py), reach))?;
        let places: [Vec<_>; 2] = [object.getattr("left")?.extract()?, object.getattr("patched")?.extract()?];
        let left = Left::of(places.concat(), object.getattr("along")?.extract()?);
        let watch = watch(&object.getattr("watched")?)?;
        let reloads = loaded::watch(object.getattr("reloaded")?.extract()?)?;
        let places = |name| PyResult::Ok(Left::of(object.getattr(name)?.extract()?, Vec::new()));
        let assigned: Vec<String> = object.getattr("assigned")?.extract()?;
        let connections =
            Connections::of(py, scope, [&left, &places("declared")?, &places("stored")?], &assigned)?;
        let key = format!("{} {:?}", object.getattr("key")?, connections.describe(py));
        let is_refusal = object.getattr("errors")?.is_truthy()?;
        Ok(Self { object, key, left, watch, reloads, is_refusal, connections })
    }
}

impl Scope {
    /// For an actor's calls: the set-ups of its class that the client has run, and a watch that shows the next.
    pub fn set_ups(&self, class: &Bound<'_, RemoteFunction>) -> PyResult<(Bytes, Watch)> {
        if super::is_fresh() {
            return Ok(Default::default());
        }
        let verdict = packing(|| Verdict::of(class, self))?.object;
        let describe = imported!(class.py(), "hopstep._files.late_set_ups", "describe")?;
        let pickle = Bytes::copy_from_slice(describe.call1((verdict.getattr("set_ups")?,))?.extract()?);
        Ok((pickle, watch(&verdict.getattr("untouched")?)?))
    }
}

impl<'py> Left<'py> {
    fn of(places: Vec<Place<'py>>, along: Vec<Bound<'py, PyAny>>) -> Self {
        let mut left = Self { along, ..Self::default() };
        for (holder, name) in places {
            match name {
                Some(name) => left.names.entry(holder.as_ptr().addr()).or_default().push(name),
                None => _ = left.whole.insert(holder.as_ptr().addr()),
            }
        }
        left
    }
}

fn watch(places: &Bound<'_, PyAny>) -> PyResult<Watch> {
    let (mut named, mut others) = (Vec::new(), Vec::new());
    for (holder, name) in places.extract::<Vec<Place<'_>>>()? {
        match dict_of(&holder).zip(name).filter(|(dict, name)| {
            holder.is_instance_of::<PyModule>() || dict.contains(name).unwrap_or(false)
        }) {
            Some((dict, name)) => named.push(Part::named(&dict, &[name.to_string()])),
            None => others.extend(parts(&holder)?),
        }
    }
    Ok(Watch::new(named, others))
}

/// Those that are alive. One that has gone is new again when its like is next sent.
fn passed(py: Python<'_>) -> Vec<Bound<'_, PyAny>> {
    let mut alive = Vec::new();
    PASSED.lock().retain(|_, it| it.bind(py).upgrade().map(|it| alive.push(it)).is_some());
    alive
}

/// `hash` is that of its name or its code, if it has one.
pub fn note_passed(code: &Bound<'_, PyAny>, hash: Option<u64>) -> PyResult<()> {
    if IS_PACKING.get() {
        return Ok(());
    }
    let name = || code.getattr(intern!(code.py(), "__qualname__"))?.hash().map(|it| it as u64);
    let (hash, Ok(weak)) = (hash.map_or_else(name, Ok)?, PyWeakrefReference::new(code)) else {
        return Ok(());
    };
    if PASSED.lock().insert(hash, weak.unbind()).is_none() {
        super::latest::forget_verdicts();
    }
    Ok(())
}

/// The code in a state is no argument of any task's.
pub fn packing<T>(pack: impl FnOnce() -> T) -> T {
    let (outer, packed) = (IS_PACKING.replace(true), pack());
    IS_PACKING.set(outer);
    packed
}

/// For `explain`: the verdict, the modules and patches as `pack` takes them, and the script's globals that are used.
#[pyfunction]
pub fn survey_state<'py>(target: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyTuple>> {
    let py = target.py();
    let function = WithOptions::of(target)?.function.into_bound(py);
    bundle::notice_imports(py)?;
    let (pickled, scope) = Scope::of_trial(|| pickling::dump(&function, || "the function".into()));
    drop((pickled?, bundle::current(py)?));
    let verdict = packing(|| Verdict::of(&function, &scope))?;
    let mut reached = scope.explore(py, &verdict.left)?;
    reached.sort_unreached(&verdict.left)?;
    let found = reached.for_snapshot(py, 0, &verdict.object)?;
    let by_value = super::watch_by_value(&function)?;
    let is_data = |it: &Bound<'_, PyAny>| {
        !(it.is_instance_of::<PyModule>() || it.is_instance_of::<PyType>() || super::is_function(it))
    };
    let used = by_value.used().iter().flat_map(|it| std::iter::zip(&it.keys, &it.values));
    let used: Vec<_> = used.filter(|(_, it)| is_data(it.bind(py))).map(|(name, _)| name).collect();
    (verdict.object, found.get_item(0)?, found.get_item(1)?, used).into_pyobject(py)
}
