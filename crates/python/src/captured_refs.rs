//! The refs that a worker's functions have captured.
//!
//! Each call holds them, and the loaded function does not, as it may stay long after its last call. But a call can
//! leave one in a module, alone or inside something. That shows in a reference count, and the process then holds them.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PyType};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::imported;
use crate::pickling::Pickled;
use crate::refs::ObjectRef;

#[derive(Default)]
pub struct CapturedRefs {
    refs: Vec<Py<ObjectRef>>,
    /// The refs, and every object on a way from the functions to one.
    holders: Vec<Py<PyAny>>,
    /// The reference count of each holder, before the first call.
    counts: OnceLock<Vec<isize>>,
    /// How many calls are running. It changes only under Python's lock.
    calls: AtomicUsize,
}

impl CapturedRefs {
    pub fn find<'py>(
        py: Python<'py>,
        roots: Vec<Bound<'py, PyAny>>,
        refs: &[Py<ObjectRef>],
    ) -> PyResult<Self> {
        if refs.is_empty() {
            return Ok(Self::default());
        }
        let mut parents = parents_of_all(py, roots.clone(), false)?;
        // Classes lead to much of a library, so they come second.
        if refs.iter().any(|it| !parents.contains_key(&it.as_ptr().addr())) {
            parents = parents_of_all(py, roots, true)?;
        }
        // One that is in something opaque cannot be watched.
        refs.iter().filter(|it| !parents.contains_key(&it.as_ptr().addr())).for_each(|it| it.get().keep());
        let mut unvisited: Vec<_> = refs.iter().map(|it| it.bind(py).as_any().clone()).collect();
        let mut holders = Vec::new();
        while let Some(object) = unvisited.pop() {
            if let Some(more) = parents.remove(&object.as_ptr().addr()) {
                unvisited.extend(more);
                holders.push(object.unbind());
            }
        }
        Ok(Self { refs: refs.iter().map(|it| it.clone_ref(py)).collect(), holders, ..Self::default() })
    }

    /// For the start of a call, which holds `function` until it ends. If true, `keep_if_left` must follow.
    pub fn watch(&self, py: Python<'_>, function: &Bound<'_, PyAny>) -> bool {
        let Some(mut counts) = self.count_now(py) else { return false };
        self.holders.iter().position(|it| it.is(function)).into_iter().for_each(|at| counts[at] -= 1);
        self.counts.get_or_init(|| counts);
        self.calls.fetch_add(1, Relaxed);
        true
    }

    fn count_now(&self, _: Python<'_>) -> Option<Vec<isize>> {
        // SAFETY: Python's lock is held, and so is each object.
        let counts = self.holders.iter().map(|it| unsafe { pyo3::ffi::Py_REFCNT(it.as_ptr()) });
        self.refs.iter().any(|it| !it.get().is_granted()).then(|| counts.collect())
    }

    /// For its end, when nothing but these pickles is left of it. Of calls that overlap, the last one looks.
    pub fn keep_if_left(&self, py: Python<'_>, results: &[Pickled]) {
        let mut before = self.counts.get().cloned().unwrap_or_default();
        let mut returned = FxHashMap::<_, isize>::default();
        results.iter().flat_map(|it| &it.refs).for_each(|it| *returned.entry(it.as_ptr()).or_default() += 1);
        for (count, holder) in before.iter_mut().zip(&self.holders) {
            *count += returned.get(&holder.as_ptr()).unwrap_or(&0);
        }
        let has_changed =
            || self.calls.load(Relaxed) == 1 && self.count_now(py).is_some_and(|now| now != before);
        // A handle keeps the methods that have been used, and they hold its ref.
        if has_changed() {
            let forget = |it: &Py<PyAny>| imported!(py, "hopstep.actor", "_forget_methods")?.call1((it,));
            self.holders.iter().for_each(|holder| drop(forget(holder)));
        }
        // The call's garbage may be all that holds one, as an exception's frames do.
        let collect = || imported!(py, "gc", "collect").and_then(|collect| collect.call1((1,))).is_ok();
        if has_changed() && (!collect() || has_changed()) {
            self.refs.iter().for_each(|it| it.get().keep());
        }
        self.calls.fetch_sub(1, Relaxed);
    }
}

type Parents<'py> = FxHashMap<usize, Vec<Bound<'py, PyAny>>>;

/// By address, all that the roots lead to short of modules, each with the objects that refer to it.
fn parents_of_all<'py>(
    py: Python<'py>,
    mut unvisited: Vec<Bound<'py, PyAny>>,
    enters_classes: bool,
) -> PyResult<Parents<'py>> {
    let modules = imported!(py, "sys", "modules")?.cast::<PyDict>()?.values();
    let globals =
        modules.iter().filter_map(|it| Some(it.cast_into::<PyModule>().ok()?.dict().as_ptr().addr()));
    let globals: FxHashSet<_> = globals.collect();
    let array = imported!(py, "sys", "modules")?.get_item("numpy").and_then(|it| it.getattr("ndarray")).ok();
    // The collector cannot look into these.
    let is_array = |it: &Bound<'py, PyAny>| {
        array.as_ref().is_some_and(|array| it.get_type().is_subclass(array).unwrap_or(false))
    };
    let leads_on = |it: &Bound<'py, PyAny>| {
        // SAFETY: Python's lock is held, and so is the object.
        let has_referents = unsafe { pyo3::ffi::PyType_IS_GC(it.get_type_ptr()) } != 0;
        let is_shared = it.is_instance_of::<PyModule>() || !enters_classes && it.is_instance_of::<PyType>();
        it.is_instance_of::<ObjectRef>()
            || is_array(it)
            || has_referents && !is_shared && !globals.contains(&it.as_ptr().addr())
    };
    let mut parents: Parents = unvisited.iter().map(|it| (it.as_ptr().addr(), Vec::new())).collect();
    // Every object stays alive to the end, so that no address is used twice.
    let mut visited = Vec::new();
    while let Some(object) = unvisited.pop() {
        let referents = imported!(py, "gc", "get_referents")?.call1((&object,))?.cast_into::<PyList>()?;
        if let Some(array) = array.as_ref().filter(|_| is_array(&object)) {
            referents.call_method1("extend", (held_by_array(array, &object)?,))?;
        }
        for child in referents.iter().filter(leads_on) {
            let its = parents.entry(child.as_ptr().addr()).or_insert_with(|| {
                unvisited.push(child);
                Vec::new()
            });
            its.push(object.clone());
        }
        visited.push(object);
    }
    Ok(parents)
}

/// A view holds its base, which holds the items.
fn held_by_array<'py>(class: &Bound<'py, PyAny>, array: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let field = |name| class.getattr(name)?.call_method1("__get__", (array,));
    match field("base")? {
        _ if field("dtype")?.getattr("kind")?.ne("O")? => Ok(PyList::empty(class.py()).into_any()),
        base if base.is_none() => field("flat"),
        base => Ok(PyList::new(class.py(), [base])?.into_any()),
    }
}
