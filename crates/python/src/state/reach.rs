//! Which of the client's state its tasks can see. Nothing else is watched, and nothing else travels.
//!
//! A global is in reach if its module is, and some code in reach mentions its name. It all starts from the
//! functions, classes and modules that the client has pickled.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyModule, PyType};
use rustc_hash::FxHashSet;

use super::baseline::{self, Known, is_program_name};
use super::code::{Mentions, home, importable_as, is_function};
use super::part::{Kind, Part, is_constant, parts};
use super::scope::Objects;
use super::watch::Watch;
use crate::bundle::{self, MAIN};
use crate::function::RemoteFunction;
use crate::imported;
use crate::worker::Worker;

static PICKLED: LazyLock<Mutex<Reach>> = LazyLock::new(Mutex::default);
/// The part of that which was pickled as data, and so may get to any task.
static PASSED: LazyLock<Mutex<Reach>> = LazyLock::new(Mutex::default);

thread_local! {
    /// That of the function that is being pickled.
    static GATHERED: RefCell<Option<Reach>> = const { RefCell::new(None) };
}

/// What the pickle of one function mentions.
pub struct Scope {
    reach: Reach,
    /// The same for all that mention the same.
    pub id: u128,
}

impl Scope {
    pub fn of<T>(pickle: impl FnOnce() -> T) -> (T, Self) {
        let outer = GATHERED.replace(Some(Reach::default()));
        let pickled = pickle();
        let reach = GATHERED.replace(outer).unwrap_or_default();
        let hash = |seed| move |name: &String| xxhash_rust::xxh3::xxh3_128_with_seed(name.as_bytes(), seed);
        let hashes = reach.names.iter().map(hash(0)).chain(reach.modules.iter().map(hash(1)));
        let id = hashes.chain(reach.open.iter().map(hash(2))).fold(0, u128::wrapping_add);
        (pickled, Self { reach, id })
    }

    /// Of the objects that the function can reach, if it is given no ref.
    pub fn addresses(&self, py: Python<'_>) -> PyResult<FxHashSet<usize>> {
        let mut reach = PASSED.lock().clone();
        reach.add(&self.reach);
        Ok(explore_from(py, reach)?.objects.iter().map(|(object, _)| object.as_ptr() as usize).collect())
    }
}

/// It holds only names, so it keeps nothing alive.
#[derive(Clone, Default)]
struct Reach {
    names: FxHashSet<String>,
    modules: BTreeSet<String>,
    /// Modules whose globals some code looks up by a computed name.
    open: FxHashSet<String>,
}

impl Reach {
    fn size(&self) -> usize {
        self.names.len() + self.modules.len() + self.open.len()
    }

    /// Says whether it has grown.
    fn add(&mut self, more: &Self) -> bool {
        let before = self.size();
        self.names.extend(more.names.iter().cloned());
        self.modules.extend(more.modules.iter().cloned());
        self.open.extend(more.open.iter().cloned());
        self.size() > before
    }

    fn has(&self, module: &str, name: &str) -> bool {
        is_program_name(name) && (self.names.contains(name) || self.open.contains(module))
    }

    fn add_function(&mut self, function: &Bound<'_, PyAny>, home: &str) -> PyResult<Arc<Mentions>> {
        let mentions = Mentions::of(function)?;
        let mut imported = Vec::new();
        for name in &mentions.imports {
            // It may be relative to any package above.
            let packages = home.match_indices('.').map(|(end, _)| &home[..end]).chain([home]);
            imported.extend(packages.map(|it| format!("{it}.{name}").trim_end_matches('.').to_owned()));
            imported.extend(name.split('.').take(1).chain([name.as_str()]).map(str::to_owned));
        }
        if mentions.has_any(&["getattr", "vars", "dir", "__dict__", "getmembers"]) {
            let globals = globals_of(function)?;
            let values = mentions.names.iter().filter_map(|name| globals.get_item(name).ok()?);
            for module in values.filter_map(|value| module_name(&value)).chain(imported.clone()) {
                self.open.extend(mentions.names.iter().map(|name| format!("{module}.{name}")));
                self.open.insert(module);
            }
        }
        if mentions.has_any(&["globals", "eval", "exec", "modules"]) {
            self.open.insert(home.to_owned());
        }
        self.modules.extend(imported);
        self.names.extend(mentions.names.iter().chain(&mentions.words).cloned());
        Ok(mentions)
    }
}

fn globals_of<'py>(function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyDict>> {
    Ok(function.getattr(intern!(function.py(), "__globals__"))?.cast_into()?)
}

fn module_name(object: &Bound<'_, PyAny>) -> Option<String> {
    let name = object.cast::<PyModule>().ok()?.dict().get_item(intern!(object.py(), "__name__")).ok()??;
    name.extract().ok()
}

/// The pickler calls this for each function, class and module that it meets.
#[pyfunction]
pub fn note_pickled(object: &Bound<'_, PyAny>) -> PyResult<()> {
    if Worker::get().is_some() {
        return Ok(());
    }
    let mut more = Reach::default();
    if let Some(name) = module_name(object) {
        bundle::name_imports(std::slice::from_ref(&name));
        more.modules.insert(name);
    } else if let Some((module, path)) = importable_as(object) {
        if !bundle::is_shipped(&module) {
            return Ok(());
        }
        more.names.extend(path.split('.').map(str::to_owned));
        more.modules.insert(module);
    } else if let Some(home) = home(object).filter(|_| is_function(object)) {
        let mentions = more.add_function(object, &home)?;
        if home == MAIN {
            bundle::name_imports(&mentions.imports);
        }
    }
    let is_gathered = GATHERED.with_borrow_mut(|reach| reach.as_mut().map(|it| it.add(&more)).is_some());
    let passes_more = !is_gathered && PASSED.lock().add(&more);
    if PICKLED.lock().add(&more) || passes_more {
        super::invalidate();
    }
    Ok(())
}

/// Copies of all that is in reach, as it is now.
pub struct Reached<'py> {
    reach: Reach,
    /// Each with those of its globals that are in reach.
    pub modules: BTreeMap<String, (Arc<Known>, Part)>,
    pub objects: Vec<(Bound<'py, PyAny>, Vec<Part>)>,
}

impl Reached<'_> {
    pub fn has(&self, module: &str, name: &str) -> bool {
        self.reach.has(module, name)
    }

    pub fn mentions(&self, name: &str) -> bool {
        self.reach.names.contains(name)
    }

    pub fn into_watch(self, py: Python<'_>) -> PyResult<(Watch, Objects)> {
        let mut objects = Vec::new();
        let mut parts = Vec::from_iter(super::environment::copy(py, &self)?);
        parts.extend(self.modules.into_values().map(|(_, globals)| globals));
        for (object, copies) in self.objects {
            // Pickling it may have filled its caches.
            let again = |part: Part| Ok((object.as_ptr() as usize, part.renewed(&object)?));
            objects.extend(copies.into_iter().map(again).collect::<PyResult<Vec<_>>>()?);
        }
        let (marked, handlers): (Bound<PyDict>, Bound<PyAny>) =
            imported!(py, "hopstep._logging", "watched")?.call0()?.extract()?;
        parts.push(Part::container(&handlers, Kind::Sequence)?);
        Ok((Watch::new(vec![Part::globals(&marked, |_| true)], parts), Objects::new(objects)))
    }
}

pub fn explore(py: Python<'_>) -> PyResult<Reached<'_>> {
    let reach = PICKLED.lock().clone();
    explore_from(py, reach)
}

fn explore_from(py: Python<'_>, reach: Reach) -> PyResult<Reached<'_>> {
    let mut found = Reached { reach, modules: BTreeMap::new(), objects: Vec::new() };
    let mut seen = FxHashSet::default();
    loop {
        let before = found.reach.size();
        let mut stack = Vec::new();
        for name in &found.reach.modules {
            let Some(module) = baseline::module(name) else { continue };
            let dict = module.object.bind(py).cast::<PyModule>()?.dict();
            let globals = Part::globals(&dict, |global| found.reach.has(name, global));
            stack.extend(globals.values.iter().map(|value| value.bind(py).clone()));
            found.modules.insert(name.clone(), (module, globals));
        }
        while let Some(object) = stack.pop() {
            if is_constant(&object) || !seen.insert(object.as_ptr()) {
                continue;
            }
            found.reach.modules.extend(module_name(&object));
            if is_function(&object)
                && let Some(home) = home(&object).filter(|home| home == MAIN || bundle::is_shipped(home))
            {
                let mentions = found.reach.add_function(&object, &home)?;
                if home == MAIN {
                    // It has been put in a module, and travels with the script's globals that it uses.
                    let used = used_globals(&object, &mentions)?;
                    stack.extend(used.values.iter().map(|value| value.bind(py).clone()));
                    found.objects.push((globals_of(&object)?.into_any(), vec![used]));
                }
                found.reach.modules.insert(home);
            }
            let copies = parts(&object)?;
            stack.extend(copies.iter().flat_map(|part| &part.values).map(|value| value.bind(py).clone()));
            found.objects.push((object, copies));
        }
        if found.reach.size() == before {
            return Ok(found);
        }
    }
}

fn used_globals(function: &Bound<'_, PyAny>, mentions: &Mentions) -> PyResult<Part> {
    Ok(Part::globals(&globals_of(function)?, |name| mentions.names.iter().any(|used| used == name)))
}

/// Watches all that the pickle of `root` holds by value.
pub fn watch_by_value(root: &Bound<'_, PyAny>) -> PyResult<Watch> {
    let py = root.py();
    let (mut used, mut copies, mut seen) = (Vec::new(), Vec::new(), FxHashSet::default());
    let mut stack = vec![root.clone()];
    while let Some(object) = stack.pop() {
        if is_constant(&object) || !seen.insert(object.as_ptr()) {
            continue;
        }
        let has_code = is_function(&object);
        if (has_code || object.is_instance_of::<PyType>() || object.is_instance_of::<RemoteFunction>())
            && importable_as(&object).is_some()
        {
            continue;
        }
        let globals = has_code.then(|| used_globals(&object, &*Mentions::of(&object)?)).transpose()?;
        let parts = parts(&object)?;
        stack.extend(parts.iter().chain(&globals).flat_map(|it| &it.values).map(|it| it.bind(py).clone()));
        used.extend(globals);
        // A remote function never changes, and holding it would keep it until the next collection.
        copies.extend(parts.into_iter().filter(|_| !object.is_instance_of::<RemoteFunction>()));
    }
    Ok(Watch::new(used, copies))
}
