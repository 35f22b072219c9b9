//! Which of the client's state its tasks can see. Nothing else is watched, and nothing else travels.
//!
//! A global is in reach if its module is, and some code in reach mentions its name. It all starts from the
//! functions, classes and modules that the client has pickled.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::iter::zip;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyModule, PyTuple, PyType};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::churn::Cause;
use super::clears::Watched;
use super::code::{Mentions, home, importable_as, is_function};
use super::graphs::Graphs;
use super::loaded::inner_containers;
use super::part::{Kind, Part, dict_of, hidden_items, is_program_global, parts};
use super::patches::{self, BUILTINS, is_patch};
use super::scope::Objects;
use super::shape::{Shape, is_constant, is_own, owner_of_globals, shape_of};
use super::unreached::{self, Unchanged};
use super::verdict::Left;
use super::watch::Watch;
use super::{doubles, origins};
use crate::bundle::{self, MAIN};
use crate::function::RemoteFunction;
use crate::imported;
use crate::worker::Worker;

/// Code that logs mentions one of these.
const LOGGING: [&str; 7] = ["logging", "getLogger", "debug", "info", "warning", "error", "exception"];

/// A chain of `__wrapped__` may be a ring.
const MOST_WRAPPERS: usize = 32;

static PICKLED: LazyLock<Mutex<Reach>> = LazyLock::new(Mutex::default);
/// The part of that which was pickled as data, and so may get to any task.
static PASSED: LazyLock<Mutex<Reach>> = LazyLock::new(Mutex::default);

thread_local! {
    /// That of the function that is being pickled.
    static GATHERED: RefCell<Option<Reach>> = const { RefCell::new(None) };
}

/// What the pickle of one function mentions.
#[derive(Clone, Default)]
pub struct Scope {
    reach: Reach,
    /// The same for all that have the same code, and mention the same.
    pub id: u128,
}

impl Scope {
    pub fn of<T>(pickle: impl FnOnce() -> T) -> (T, Self) {
        Self::gather(Reach::default(), pickle)
    }

    /// For a pickle that is never sent, and so brings nothing within the reach of tasks.
    pub fn of_trial<T>(pickle: impl FnOnce() -> T) -> (T, Self) {
        Self::gather(Reach { is_trial: true, ..Reach::default() }, pickle)
    }

    fn gather<T>(reach: Reach, pickle: impl FnOnce() -> T) -> (T, Self) {
        let outer = GATHERED.replace(Some(reach));
        let pickled = pickle();
        let reach = GATHERED.replace(outer).unwrap_or_default();
        let hash = |seed| move |name: &String| xxhash_rust::xxh3::xxh3_128_with_seed(name.as_bytes(), seed);
        let hashes = reach.names.iter().map(hash(0)).chain(reach.modules.iter().map(hash(1)));
        let hashes = hashes.chain(reach.code.iter().map(|it| u128::from(*it) << 64));
        let id = hashes.chain(reach.open.iter().map(hash(2))).fold(reach.imports as u128, u128::wrapping_add);
        (pickled, Self { reach, id })
    }

    /// What the function can reach, if it is given no ref.
    pub fn explore<'py>(&self, py: Python<'py>, left: &Left<'py>) -> PyResult<Reached<'py>> {
        let mut reach = PASSED.lock().clone();
        reach.add(&self.reach);
        explore_from(py, reach, left)
    }

    /// Those of the objects in that, and the names that their code mentions.
    pub fn addresses(
        &self,
        py: Python<'_>,
        left: &Left<'_>,
    ) -> PyResult<(FxHashSet<usize>, FxHashSet<String>)> {
        let found = self.explore(py, left)?;
        Ok((
            found.objects.iter().map(|(it, _)| it.as_ptr().addr()).chain(found.left).collect(),
            found.reach.names,
        ))
    }
}

/// It holds only names, so it keeps nothing alive.
#[derive(Clone, Default)]
struct Reach {
    names: FxHashSet<String>,
    modules: BTreeSet<String>,
    /// Modules whose globals some code looks up by a computed name.
    open: FxHashSet<String>,
    imports: Imports,
    /// Hashes of the functions, as two that mention the same may not write the same.
    code: FxHashSet<u64>,
    is_trial: bool,
}

/// What some code may come to by a computed name.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Imports {
    #[default]
    Nothing,
    AnyModule,
    AnyGlobal,
}

impl Reach {
    fn size(&self) -> usize {
        self.names.len() + self.modules.len() + self.open.len() + self.imports as usize
    }

    /// Says whether it has grown.
    fn add(&mut self, more: &Self) -> bool {
        let before = self.size();
        self.names.extend(more.names.iter().cloned());
        self.modules.extend(more.modules.iter().cloned());
        self.open.extend(more.open.iter().cloned());
        self.imports = self.imports.max(more.imports);
        self.size() > before
    }

    fn has(&self, module: &str, name: &str) -> bool {
        is_program_global(name)
            && (self.names.contains(name) || self.open.contains(module) || name == "__getattr__")
    }

    /// Goes down as far as the code names the way. A folder with no `__init__.py` has no globals that lead there.
    fn descend_to(&mut self, module: &str) {
        for (dot, _) in module.match_indices('.') {
            let (package, last) = (&module[..dot], bundle::top_level(&module[dot + 1..]));
            if self.modules.contains(package) && self.has(package, last) {
                self.modules.insert(format!("{package}.{last}"));
            }
        }
    }

    fn add_function(&mut self, function: &Bound<'_, PyAny>, home: &str) -> PyResult<Arc<Mentions>> {
        let mentions = Mentions::of(function)?;
        let (globals, mut imported) = (globals_of(function)?, Vec::new());
        for name in &mentions.imports {
            // It may be relative to any package above.
            let packages = home.match_indices('.').map(|(end, _)| &home[..end]).chain([home]);
            imported.extend(packages.map(|it| format!("{it}.{name}").trim_end_matches('.').to_owned()));
            imported.extend(name.split('.').take(1).chain([name.as_str()]).map(str::to_owned));
        }
        let module_in = |name: &String| module_name(&globals.get_item(name).ok()??);
        for name in &mentions.opened {
            self.open.extend(module_in(name));
            for module in mentions.names.iter().filter_map(module_in).chain(imported.clone()) {
                self.open.insert(format!("{module}.{name}"));
                self.open.extend((module.rsplit('.').next() == Some(name)).then_some(module));
            }
        }
        if mentions.has_any(&["globals", "eval", "exec", "modules"]) {
            self.open.insert(home.to_owned());
        }
        // A package's lazy `__getattr__` is always in reach, and code names what it asks that for.
        if mentions.computes_import {
            let goes_on = mentions.has_any(&["getattr", "resolve_name", "import_string"])
                && !function.getattr(intern!(function.py(), "__name__"))?.eq("__getattr__")?;
            self.imports = self.imports.max(if goes_on { Imports::AnyGlobal } else { Imports::AnyModule });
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
        return refuse_endless_import(object);
    }
    let mut more = Reach::default();
    if let Some(name) = module_name(object) {
        bundle::name_imports(std::slice::from_ref(&name));
        more.modules.insert(name);
    } else if let Some((module, path)) = importable_as(object) {
        bundle::notice_replaced(object.py(), &module)?;
        if !bundle::is_shipped(&module) {
            return Ok(());
        }
        more.code.insert(FxBuildHasher.hash_one((&module, &path)));
        more.names.extend(path.split('.').map(str::to_owned));
        more.modules.insert(module);
    } else if let Some(home) = home(object).filter(|_| is_function(object)) {
        let mentions = more.add_function(object, &home)?;
        more.code.insert(mentions.hash);
        if home == MAIN {
            bundle::name_imports(&mentions.imports);
        }
    }
    note(&more);
    if GATHERED.with_borrow(Option::is_none) && !object.is_instance_of::<PyModule>() {
        super::verdict::note_passed(object, more.code.iter().next().copied())?;
    }
    Ok(())
}

/// For `share`, with the parts of the name that it was given; and with none, for `per_worker`.
#[pyfunction]
pub fn note_declaration(steps: Vec<String>) {
    let modules = (1..steps.len()).map(|end| steps[..end].join(".")).collect();
    note(&Reach { modules, names: steps.into_iter().collect(), ..Reach::default() });
    super::origins::outdate_pickles();
    super::invalidate();
}

/// What the script's own functions mention, and the names by which others have been pickled.
#[pyfunction]
pub fn pickled_names() -> Vec<String> {
    PICKLED.lock().names.iter().cloned().collect()
}

fn note(more: &Reach) {
    let is_trial = GATHERED.with_borrow_mut(|reach| {
        let reach = reach.as_mut()?;
        reach.add(more);
        reach.code.extend(&more.code);
        Some(reach.is_trial)
    });
    let passes_more = is_trial.is_none() && PASSED.lock().add(more);
    if is_trial != Some(true) && PICKLED.lock().add(more) || passes_more {
        super::invalidate();
    }
}

/// The module and the name under which a client's own module has this object, if a copy would not be as good.
fn find_global<'py>(object: &Bound<'py, PyAny>) -> PyResult<Option<(String, Bound<'py, PyModule>, String)>> {
    if super::is_fresh()
        || matches!(
            shape_of(object)?,
            Shape::Value | Shape::Fixed | Shape::Function | Shape::Class | Shape::Wrapper
        )
    {
        return Ok(None);
    }
    for (home, module) in origins::modules(object.py()) {
        let names = module.dict().iter().filter(|(_, value)| value.is(object));
        if let Some(name) =
            names.filter_map(|(name, _)| name.extract::<String>().ok()).find(|it| is_program_global(it))
        {
            return Ok(Some((home, module, name)));
        }
    }
    Ok(None)
}

/// For a global of a function that is being pickled by value. It comes into reach.
#[pyfunction]
pub fn name_of_global(object: &Bound<'_, PyAny>) -> PyResult<Option<(String, String)>> {
    let Some((home, _, name)) = find_global(object)? else { return Ok(None) };
    note(&Reach {
        names: [name.clone()].into_iter().collect(),
        modules: [home.clone()].into(),
        ..Reach::default()
    });
    Ok(Some((home, name)))
}

/// Each worker that imported the module to run the function would launch it again.
fn refuse_endless_import(object: &Bound<'_, PyAny>) -> PyResult<()> {
    match object.is_instance_of::<RemoteFunction>().then(|| importable_as(object)).flatten() {
        Some((module, name))
            if bundle::is_bundled(&module) && origins::is_importing(object.py(), &module) =>
        {
            Err(PyRuntimeError::new_err(format!(
                "{module} launches its own function {name} as it is imported, and so would each worker that imports \
                 it to run that: launch it from the script, or move the function to another module"
            )))
        }
        _ => Ok(()),
    }
}

/// Copies of all that is in reach, as it is now.
pub struct Reached<'py> {
    reach: Reach,
    /// The modules that tasks' code leads to by name. Tasks only may need the others.
    named: Option<BTreeSet<String>>,
    /// All the client's own, in the order of their imports.
    imported: Vec<(String, Bound<'py, PyModule>)>,
    /// Those of each module's globals that are in reach.
    globals: BTreeMap<String, Part>,
    objects: Vec<(Bound<'py, PyAny>, Vec<Part>)>,
    /// The addresses of the objects that were met, and are the worker's own.
    left: Vec<usize>,
    /// The same for libraries, where the program may have put its own.
    libraries: BTreeMap<String, Part>,
    /// What the settings are read from.
    settings: Vec<Part>,
    /// For each of `imported`: the names of its changed globals that are out of reach, and a watch on the others.
    unreached: Vec<(Vec<String>, Unchanged)>,
}

/// Tells whether a state is still the client's.
pub struct Watches {
    globals: Vec<Part>,
    objects: Objects,
    settings: Vec<Part>,
    unreached: Vec<Unchanged>,
}

impl Watches {
    pub fn show_change(&self, py: Python<'_>, scope: Option<&Scope>) -> PyResult<bool> {
        Ok(!self.globals.iter().chain(&self.settings).all(|part| part.is_current(py, true))
            || !self.unreached.iter().all(|it| it.holds(py))
            || self.objects.have_changed(py, scope)?)
    }

    pub fn cause_of_change(&self, py: Python<'_>) -> Option<Cause> {
        let is_changed = |part: &&Part| !part.is_current(py, false);
        let of_global = self.globals.iter().find(is_changed).map(|it| Cause::in_part(py, it.address(), it));
        of_global
            .or_else(|| self.objects.cause_of_change(py))
            .or_else(|| self.settings.iter().find(is_changed).map(|_| Cause::Setting))
    }

    /// Whether a module's global has been given another object. It runs no Python.
    pub fn show_rebinding(&self, py: Python<'_>) -> bool {
        !self.globals.iter().all(|part| part.is_current(py, false))
    }

    /// Whether the program has put another object anywhere in reach.
    pub fn show_assignment(&self, py: Python<'_>) -> bool {
        self.show_rebinding(py) || self.objects.have_been_assigned(py)
    }
}

impl<'py> Reached<'py> {
    /// The arguments of `hopstep._modules._snapshot.pack`.
    pub fn for_snapshot(
        &self,
        py: Python<'py>,
        generation: u64,
        verdict: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyTuple>> {
        let names = |name| self.globals.get(name).map(|part| &part.keys);
        let all = self.imported.iter().zip(&self.unreached);
        let modules: Vec<_> =
            all.map(|((name, module), (changed, _))| (name, module, names(name), changed)).collect();
        let objects = PyList::new(py, self.objects.iter().map(|(object, _)| object))?;
        let mut patches = doubles::stand_ins(py, self.globals.keys().map(|it| &**it))?;
        patches.extend(patches::of_libraries(py, &self.libraries)?);
        for (module, part) in &self.libraries {
            let patched = zip(&part.keys, &part.values)
                .filter(|(name, it)| is_patch(module, name.bind(py), it.bind(py)));
            patches.extend(
                patched.map(|(name, value)| (module.clone(), name.clone_ref(py), value.clone_ref(py))),
            );
        }
        (modules, patches, objects, &self.reach.names, &self.named, generation, verdict).into_pyobject(py)
    }

    /// Stops watching a number of this name in `holder`, or with `None` for a name, `holder` itself.
    pub fn ignore(&mut self, holder: &Bound<'py, PyAny>, name: &Bound<'py, PyAny>) {
        let globals = module_name(holder).and_then(|it| self.globals.get_mut(&it));
        globals.into_iter().for_each(|part| part.ignore(name));
        for (_, copies) in self.objects.iter_mut().filter(|(it, _)| it.is(holder)) {
            copies.retain(|_| !name.is_none());
            copies.iter_mut().for_each(|part| part.ignore(name));
        }
    }

    pub fn watched(&self) -> Watched {
        let objects = self.objects.iter().filter(|(_, copies)| !copies.is_empty()).map(|(it, _)| it);
        let code_of_tasks = |function: &Bound<'_, PyAny>| {
            let code = function.getattr(intern!(function.py(), "__code__")).ok()?;
            let path: String = code.getattr(intern!(function.py(), "co_qualname")).ok()?.extract().ok()?;
            // A class is in reach with all its methods, and one that is named `clear` mentions itself.
            let is_called = |(_, method)| method != "clear" && self.reach.names.contains(method);
            path.rsplit_once('.').is_none_or(is_called).then(|| code.as_ptr().addr())
        };
        let of_libraries = objects.clone().filter(|it| {
            shape_of(it).is_ok_and(|it| it == Shape::Opaque) && origins::origin_of(it).is_some()
        });
        let wraps_code_of_tasks = |it: &&Bound<'py, PyAny>| {
            let unwrapped = |it: &Bound<'py, PyAny>| dict_of(it)?.get_item("__wrapped__").ok()?;
            let below = std::iter::successors(unwrapped(it), unwrapped).take(MOST_WRAPPERS);
            is_function(it) && below.last().and_then(|it| code_of_tasks(&it)).is_some()
        };
        Watched {
            of_wrappers: objects.clone().filter(wraps_code_of_tasks).flat_map(attributes_by_code).collect(),
            inner: of_libraries.flat_map(inner_containers).map(|it| it.as_ptr().addr()).collect(),
            objects: objects.clone().map(|it| it.as_ptr().addr()).chain(self.left.iter().copied()).collect(),
            code: objects.filter(|it| is_function(it)).filter_map(code_of_tasks).collect(),
        }
    }

    /// Each with its module's name and its module. Those that are the worker's own are among them.
    pub fn globals_in_reach(&self) -> Vec<(String, Bound<'py, PyModule>, String)> {
        let mut found = Vec::new();
        for (home, module) in self.imported.iter().filter(|(it, _)| self.globals.contains_key(it)) {
            let names = module.dict().keys().into_iter().filter_map(|it| it.extract::<String>().ok());
            found.extend(
                names.filter(|it| self.reach.has(home, it)).map(|it| (home.clone(), module.clone(), it)),
            );
        }
        found
    }

    /// Notes the changed globals that are out of reach.
    pub fn sort_unreached(&mut self, left: &Left<'py>) -> PyResult<()> {
        for (name, module) in &self.imported {
            let is_reached = |global: &str| {
                self.globals.contains_key(name) && self.reach.has(name, global) || left.has(module, global)
            };
            self.unreached.push(unreached::sort(module, is_reached)?);
        }
        Ok(())
    }

    pub fn into_watches(self) -> Watches {
        let objects = self.objects.into_iter().flat_map(|(object, copies)| {
            let address = object.as_ptr().addr();
            copies.into_iter().map(move |part| (address, part))
        });
        Watches {
            globals: self.globals.into_values().collect(),
            objects: Objects::new(objects.collect()),
            settings: self.libraries.into_values().chain(self.settings).collect(),
            unreached: self.unreached.into_iter().map(|(_, unchanged)| unchanged).collect(),
        }
    }
}

/// The addresses of a function's attributes, each with that of its code.
fn attributes_by_code(function: &Bound<'_, PyAny>) -> Vec<(usize, usize)> {
    let Ok(code) = function.getattr(intern!(function.py(), "__code__")) else { return Vec::new() };
    let attributes = dict_of(function).into_iter().flat_map(|it| it.values());
    attributes.map(|it| (it.as_ptr().addr(), code.as_ptr().addr())).collect()
}

pub fn explore<'py>(py: Python<'py>, left: &Left<'py>) -> PyResult<Reached<'py>> {
    let reach = PICKLED.lock().clone();
    let mut found = explore_from(py, reach, left)?;
    for store in imported!(py, "hopstep._process._settings", "stores")?.call0()?.try_iter()? {
        let store = store?;
        found.settings.extend(if store.is_instance_of::<PyDict>() {
            Part::container(&store, Kind::Items, usize::MAX - 1).map(|it| it.versioned(py))
        } else if store.is_instance_of::<PyList>() {
            Part::container(&store, Kind::Sequence, usize::MAX - 1)
        } else {
            Part::vars(&store)
        });
    }
    let doubled =
        doubles::places(py).filter_map(|(it, name)| Some(Part::named(&dict_of(&it)?, &[name.to_owned()])));
    found.settings.extend(doubled);
    found.sort_unreached(left)?;
    bundle::note_in_use(found.named.iter().flatten());
    Ok(found)
}

fn explore_from<'py>(py: Python<'py>, reach: Reach, left: &Left<'py>) -> PyResult<Reached<'py>> {
    let imported = origins::modules(py);
    let by_name: FxHashMap<_, _> = imported.iter().cloned().collect();
    let (globals, objects, libraries, settings, unreached) = Default::default();
    let mut found = Reached {
        reach,
        named: None,
        imported,
        globals,
        objects,
        left: Vec::new(),
        libraries,
        settings,
        unreached,
    };
    let (mut seen, mut read, mut has_subclasses) =
        (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
    let (mut graphs, mut asked) = (Graphs::default(), FxHashSet::default());
    let mut callbacks: Vec<_> = left.along.iter().map(|it| (it.clone(), true)).collect();
    let mut of_libraries = Vec::new();
    let mut handed: Vec<(Option<String>, Vec<String>)> = Vec::new();
    loop {
        let before = found.reach.size();
        let mut stack = std::mem::take(&mut callbacks);
        by_name.keys().for_each(|name| found.reach.descend_to(name));
        for name in found.reach.modules.iter().cloned().chain([BUILTINS.to_owned()]).collect::<Vec<_>>() {
            match by_name.get(&name) {
                Some(module) => {
                    if asked.insert(name.clone()) {
                        let ask = imported!(py, "hopstep._modules._callbacks", "handed_over")?;
                        handed
                            .extend(ask.call1((module, bundle::imported_text(&name)))?.extract::<Vec<_>>()?);
                    }
                    let globals = Part::globals(&module.dict(), |global| {
                        found.reach.has(&name, global) && !left.has(module, global)
                    });
                    stack.extend(globals.values.iter().map(|value| (value.bind(py).clone(), true)));
                    found.globals.insert(name, globals);
                }
                None if let Some(library) = library(py, &name) => {
                    let globals = Part::globals(&library.dict(), |it| {
                        is_program_global(it) && found.reach.names.contains(it)
                    });
                    let all =
                        zip(&globals.keys, &globals.values).map(|(key, it)| (key.bind(py), it.bind(py)));
                    stack.extend(
                        all.filter(|(key, it)| is_patch(&name, key, it)).map(|(_, it)| (it.clone(), true)),
                    );
                    found.libraries.insert(name, globals);
                }
                // Only a task will import it, so there is no code to look at, but its text.
                None if read.insert(name.clone()) => {
                    let (words, modules) = bundle::words_of(&name);
                    found.reach.names.extend(words);
                    found.reach.modules.extend(modules);
                }
                None => {}
            }
        }
        if found.reach.names.contains("__subclasses__") {
            let classes =
                found.objects.iter_mut().filter(|(it, _)| it.is_instance_of::<PyType>() && is_own(it));
            for (class, copies) in classes.filter(|(it, _)| has_subclasses.insert(it.as_ptr())) {
                copies.extend(Part::container(class, Kind::Sequence, usize::MAX - 1));
                stack.extend(hidden_items(class).into_iter().flatten().map(|it| (it, true)));
            }
        }
        let is_done = stack.iter().all(|(it, _)| is_constant(it) || seen.contains(&it.as_ptr()));
        let mut generated = Vec::new();
        while let Some((object, is_watched)) = stack.pop().or_else(|| generated.pop()) {
            if is_constant(&object) || !seen.insert(object.as_ptr()) {
                continue;
            }
            if left.has_whole(&object) {
                found.left.push(object.as_ptr().addr());
                stack.push((object.get_type().into_any(), true));
                continue;
            }
            found.reach.modules.extend(module_name(&object));
            if let Some(name) = owner_of_globals(&object).filter(|it| by_name.contains_key(it)) {
                found.reach.modules.insert(name.clone());
                found.reach.open.insert(name);
            }
            let has_code = is_function(&object) || object.is_instance_of::<PyType>();
            let is_watched = is_watched || has_code;
            if is_function(&object)
                && let Some(home) = home(&object).filter(|home| home == MAIN || bundle::is_shipped(home))
            {
                let mentions = found.reach.add_function(&object, &home)?;
                if home == MAIN {
                    // It has been put in a module, and travels with the script's globals that it uses.
                    let used = used_globals(&object, &mentions)?;
                    stack.extend(used.values.iter().map(|value| (value.bind(py).clone(), true)));
                    found.objects.push((globals_of(&object)?.into_any(), vec![used]));
                }
                found.reach.modules.insert(home);
            } else if has_code && is_librarys(&object) {
                of_libraries.push(object);
                continue;
            }
            let is_graph = is_watched && shape_of(&object)? == Shape::Opaque;
            let mut copies = if is_graph { graphs.parts(&object)? } else { parts(&object)? };
            for part in &mut copies {
                left.names_in(&object).iter().for_each(|name| part.ignore(name));
                for (index, value) in part.held().map(|value| value.bind(py).clone()).enumerate() {
                    if part.keys.get(index).is_some_and(|key| part.ignores(key)) {
                        continue;
                    }
                    let name = part.keys.get(index).filter(|_| part.kind == Kind::Globals);
                    if is_watched && !name.is_some_and(|name| is_generated(name.bind(py))) {
                        stack.push((value, true));
                    } else {
                        generated.push((value, false));
                    }
                }
            }
            found.objects.push((object, if is_watched { copies } else { Vec::new() }));
        }
        for (holder, code) in &handed {
            if holder.as_ref().is_none_or(|it| found.reach.names.contains(it)) {
                found.reach.names.extend(code.iter().cloned());
            }
        }
        if !is_done || found.reach.size() > before {
            continue;
        }
        let named = found.libraries.iter().filter(|(name, _)| !name.contains(':'));
        let met = named.flat_map(|(_, it)| &it.values).map(|it| it.bind(py));
        let met = met.chain(&of_libraries).chain(found.objects.iter().map(|(it, _)| it)).cloned();
        for (name, part) in patches::watch(py, met, &found.reach.names, left)? {
            let all = zip(&part.keys, &part.values).map(|(key, it)| (key.bind(py), it.bind(py)));
            let new = all.filter(|(key, it)| !seen.contains(&it.as_ptr()) && is_patch(&name, key, it));
            callbacks.extend(new.map(|(_, it)| (it.clone(), true)));
            found.libraries.insert(name, part);
        }
        if !callbacks.is_empty() {
            continue;
        }
        if found.named.is_some() {
            return Ok(found);
        }
        found.named = Some(found.reach.modules.clone());
        if LOGGING.iter().any(|it| found.reach.names.contains(*it)) {
            let of_logging = imported!(py, "hopstep._process._logging", "callbacks")?.call0()?;
            callbacks = of_logging.try_iter()?.flatten().map(|it| (it, true)).collect();
        }
        for (name, module) in found.imported.iter().filter(|_| found.reach.imports >= Imports::AnyModule) {
            found.reach.modules.insert(name.clone());
            if found.reach.imports == Imports::AnyGlobal {
                let changed = unreached::sort(module, |_| false)?.0;
                let settings = imported!(py, "hopstep._modules._callbacks", "settings")?;
                found.reach.names.extend(settings.call1((module, name, changed))?.extract::<Vec<String>>()?);
            }
        }
        let of_frameworks = imported!(py, "hopstep._modules._callbacks", "of_frameworks")?;
        let homes: Vec<String> =
            of_frameworks.call1((&found.reach.names, &found.reach.modules))?.extract()?;
        for (name, module) in found.imported.iter().filter(|(name, _)| homes.contains(name)) {
            let changed = unreached::sort(module, |_| false)?.0;
            found.reach.names.extend(changed.into_iter().filter(|it| *it == it.to_uppercase()));
            found.reach.modules.insert(name.clone());
        }
        if callbacks.is_empty() && found.reach.size() == before {
            return Ok(found);
        }
    }
}

/// `sys` has the client's own hooks and streams.
fn library<'py>(py: Python<'py>, name: &str) -> Option<Bound<'py, PyModule>> {
    let module = imported!(py, "sys", "modules").ok()?.get_item(name).ok()?.cast_into().ok()?;
    (bundle::is_library(name) && !["sys", "hopstep"].contains(&bundle::top_level(name))).then_some(module)
}

fn is_librarys(code: &Bound<'_, PyAny>) -> bool {
    importable_as(code).is_some_and(|(module, _)| !bundle::is_shipped(&module))
}

/// Whether it names what a library derives from a class's definition. That is large, and is replaced as a whole.
fn is_generated(name: &Bound<'_, PyAny>) -> bool {
    const STARTS: [&str; 4] = ["__dataclass_", "__pydantic_", "__attrs_", "__signature__"];
    name.extract::<&str>().is_ok_and(|name| STARTS.iter().any(|start| name.starts_with(start)))
}

fn used_globals(function: &Bound<'_, PyAny>, mentions: &Mentions) -> PyResult<Part> {
    Ok(Part::named(&globals_of(function)?, &mentions.names))
}

/// Watches all that the pickle of `root` holds by value.
pub fn watch_by_value(root: &Bound<'_, PyAny>) -> PyResult<Watch> {
    let py = root.py();
    let (mut used, mut copies, mut seen) = (Vec::new(), Vec::new(), FxHashSet::default());
    let (mut stack, mut by_name) = (vec![root.clone()], FxHashSet::default());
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
        // Those that a module has too go by their names there, and the state has their contents.
        for value in globals.iter().flat_map(|part| &part.values).map(|it| it.bind(py)) {
            if let Some((_, module, name)) = find_global(value)? {
                used.push(Part::named(&module.dict(), &[name]));
                by_name.insert(value.as_ptr());
            }
        }
        let parts = parts(&object)?;
        stack.extend(
            globals
                .iter()
                .flat_map(Part::held)
                .filter(|it| !by_name.contains(&it.as_ptr()))
                .map(|it| it.bind(py).clone()),
        );
        stack.extend(parts.iter().flat_map(|part| {
            let is_class = object.is_instance_of::<PyType>() && part.kind == Kind::Globals;
            let is_wanted = move |index: &usize| !is_class || !is_generated(part.keys[*index].bind(py));
            part.held()
                .enumerate()
                .filter(move |(index, _)| is_wanted(index))
                .map(|(_, it)| it.bind(py).clone())
        }));
        used.extend(globals);
        // A remote function never changes, and holding it would keep it until the next collection.
        copies.extend(parts.into_iter().filter(|_| !object.is_instance_of::<RemoteFunction>()));
    }
    Ok(Watch::new(used, copies))
}
