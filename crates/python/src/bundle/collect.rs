//! Finds a client's own modules among those that it has imported.
//!
//! Each is read as soon as it is noticed, so that a later edit of its file changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use hopstep_protocol::limits::MAX_CODE_BYTES;
use hopstep_protocol::{Blob, BlobId, Needs, wire};
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyModule};
use rustc_hash::{FxHashMap, FxHashSet};

use super::home::Home;
use super::import_lines::{ahead_of_variables, with_packages};
use super::named::{Named, Scope};
use super::{
    Bundle, Extras, MAIN, Modules, RuntimeEnv, Source, Versions, is_word, python_version, too_large,
    top_level,
};
use crate::worker::Worker;
use crate::{imported, state};

static COLLECTOR: LazyLock<Mutex<Collector>> = LazyLock::new(Mutex::default);
static MAY_HAVE_NEW_FILES: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
struct Collector {
    /// The size of `sys.modules` when it was last looked through.
    module_count: usize,
    /// Each module's `__spec__`, which a reload replaces.
    seen: FxHashMap<String, Py<PyAny>>,
    /// Top-level names that nothing of the client's may shadow.
    libraries: FxHashSet<String>,
    /// Those of the standard library.
    standard: FxHashSet<String>,
    /// The folders that the imported modules were found in.
    roots: Vec<PathBuf>,
    /// `sys.path`, at the last search.
    path: Vec<Py<PyAny>>,
    imported: Modules,
    /// Those that have been reloaded with another text.
    edited: FxHashSet<String>,
    named: Named,
    env: RuntimeEnv,
    versions: Versions,
    blob: Option<Arc<Blob>>,
}

/// A module that has not been looked at yet.
struct Found {
    spec: Py<PyAny>,
    file: Option<PathBuf>,
    is_in_package: bool,
}

/// The bundle for a launch. Unless something has been imported since the last, this only counts modules.
pub fn current(py: Python<'_>) -> PyResult<Arc<Blob>> {
    notice_imports(py)?;
    let path = imported!(py, "sys", "__dict__")?.get_item(intern!(py, "path"))?;
    let has_new_files = MAY_HAVE_NEW_FILES.load(Relaxed);
    if let Collector { blob: Some(blob), path: searched, env, .. } = COLLECTOR.lock().with_edits()
        && env.home.as_ref().is_none_or(Home::is_whole)
        && !has_new_files
        && path.cast::<PyList>().map_or(true, |it| state::list_holds(it, searched))
    {
        return Ok(blob.clone());
    }
    let stdlib = stdlib(py)?;
    let entries = Vec::from_iter(path.try_iter()?.flatten());
    let folders = entries
        .iter()
        .filter_map(|entry| std::path::absolute(Path::new(".").join(entry.extract::<PathBuf>().ok()?)).ok());
    let ahead = folders.clone().take_while(|it| !is_in_libraries(it, stdlib)).count();
    let (sites, own): (Vec<_>, Vec<_>) = folders.partition(|folder| is_in_libraries(folder, stdlib));
    let builtins: Vec<String> = imported!(py, "sys", "builtin_module_names")?.extract()?;
    let mut collector = COLLECTOR.lock();
    collector.shadow_standard_modules(&own[..ahead], &builtins);
    let earlier = std::mem::replace(&mut collector.path, entries.into_iter().map(Bound::unbind).collect());
    let blob = collector.build(python_version(py), own, &sites);
    drop(collector);
    drop(earlier);
    blob
}

/// The client is writing a module, or running a command that may. A function's import would find that.
pub fn note_new_files() {
    MAY_HAVE_NEW_FILES.store(true, Relaxed);
}

/// A task is being launched whose code leads to these modules.
pub fn note_in_use<'a>(modules: impl Iterator<Item = &'a String>) {
    let named = &mut COLLECTOR.lock().named;
    named.in_use.extend(modules.filter(|it| named.modules.contains_key(*it)).cloned());
}

/// Reads the files now, as they may be edited before the first launch, and imports what that will need.
/// It is left to the launch to raise any error.
pub fn read_ahead(py: Python<'_>) {
    // A finaliser that launches would find modules that are half made.
    let _uncollected = hopstep_discreet::Uncollected::now(py);
    let _ = py.import("hopstep._modules._snapshot");
    let _ = current(py);
}

/// For a new client.
pub fn configure(env: RuntimeEnv, versions: Versions) {
    let mut collector = COLLECTOR.lock();
    collector.named.restart();
    (collector.env, collector.versions, collector.blob) = (env, versions, None);
    drop(collector);
    state::invalidate();
}

/// False unless there is a `working_dir`, beside which only a change of folder since `init` counts.
#[pyfunction]
pub fn has_moved_since_init() -> bool {
    COLLECTOR.lock().env.folder_at_init.is_some_and(|it| super::home::identity(Path::new(".")) != Some(it))
}

/// Whether `name` is a module of the client's own, which it has imported and which workers get.
pub fn is_shipped(name: &str) -> bool {
    let collector = COLLECTOR.lock();
    collector.imported.get(name).is_some_and(|it| !collector.env.excludes(it.path(), &collector.roots))
}

pub fn is_edited(name: &str) -> bool {
    COLLECTOR.lock().edited.contains(name)
}

/// Whether workers must have this module themselves.
#[pyfunction]
pub fn is_library(name: &str) -> bool {
    name != MAIN && name != "__mp_main__" && !is_shipped(name)
}

/// For a module that travels though the client has not imported it: the words in its text, and the modules that
/// they may name.
pub fn words_of(name: &str) -> (FxHashSet<String>, Vec<String>) {
    let collector = COLLECTOR.lock();
    let all = [&collector.imported, &collector.named.modules, &collector.env.modules];
    let source = all[1..].iter().find_map(|it| it.get(name)).filter(|_| !all[0].contains_key(name));
    let text = String::from_utf8_lossy(source.and_then(|it| it.text.as_deref()).unwrap_or_default());
    let words: FxHashSet<_> =
        text.split(|it| !is_word(it)).filter(|it| !it.is_empty()).map(str::to_owned).collect();
    let is_named = |name: &&String| name.rsplit('.').next().is_some_and(|last| words.contains(last));
    let modules = all.iter().flat_map(|it| it.keys()).filter(is_named).cloned().collect();
    (words, modules)
}

/// The text of such a module, and whether it is a package.
pub fn shipped_source(name: &str) -> Option<(String, bool)> {
    let collector = COLLECTOR.lock();
    let source = collector.named.modules.get(name).or_else(|| collector.env.modules.get(name))?;
    Some((
        String::from_utf8_lossy(source.text.as_deref().unwrap_or_default()).into(),
        source.package().is_some(),
    ))
}

/// Those of the script, and of the client's own modules that it has imported.
#[pyfunction]
pub fn imported_texts() -> BTreeMap<String, String> {
    let collector = COLLECTOR.lock();
    let texts = collector.imported.iter().filter_map(|(name, it)| Some((name, it.text.as_deref()?)));
    texts.map(|(name, text)| (name.clone(), String::from_utf8_lossy(text).into_owned())).collect()
}

/// One of those.
pub fn imported_text(name: &str) -> String {
    let collector = COLLECTOR.lock();
    let text = collector.imported.get(name).and_then(|it| it.text.as_deref());
    String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
}

/// `None` until the import with this spec has ended.
#[cfg(feature = "debugger")]
pub fn imported_bytes(file: &str, spec: &Bound<'_, PyAny>) -> Option<Vec<u8>> {
    let collector = COLLECTOR.lock();
    let is_its = |name: &str| name != MAIN && collector.seen.get(name).is_some_and(|it| it.is(spec));
    let (_, source) = collector.imported.iter().find(|(name, it)| it.path == file && is_its(name))?;
    source.text.as_deref().map(Vec::from)
}

/// Notes what a script's function imports or uses, as a cell or a prompt has no file to search.
pub fn name_imports(names: &[String]) {
    let mut collector = COLLECTOR.lock();
    for name in names {
        if collector.named.add_name(name) {
            collector.blob = None;
        }
    }
}

/// Like `notice_imports`, but it also sees that the function's module has been replaced by hand.
pub fn notice_definition(function: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = function.py();
    if Worker::get().is_some() {
        return Ok(());
    }
    if let Ok(name) = function.getattr(intern!(py, "__module__"))
        && let Ok(name) = name.extract()
    {
        notice_replaced(py, name)?;
    }
    notice_imports(py)
}

/// A module can be put in `sys.modules` by hand, in another's place.
pub fn notice_replaced(py: Python<'_>, name: &str) -> PyResult<()> {
    match modules(py)?.get_item(name)? {
        Some(module) if notice(name, &module)? => state::record_late(name, &module),
        _ => Ok(()),
    }
}

#[pyfunction]
pub fn notice_imports(py: Python<'_>) -> PyResult<()> {
    let modules = modules(py)?;
    let count = modules.len();
    if count == COLLECTOR.lock().module_count {
        return Ok(());
    }
    if COLLECTOR.lock().module_count == 0 {
        let stdlib_names: FxHashSet<String> = imported!(py, "sys", "stdlib_module_names")?.extract()?;
        let mut collector = COLLECTOR.lock();
        collector.libraries.extend(stdlib_names.iter().cloned());
        collector.standard = stdlib_names;
    }
    let modules = modules.copy()?;
    // All are read before any is recorded, which has to know whose classes are the client's own.
    let mut own = Vec::new();
    for (name, module) in &modules {
        if let Ok(name) = name.extract::<&str>()
            && notice(name, &module)?
        {
            own.push((name.to_owned(), module));
        }
    }
    COLLECTOR.lock().module_count = count;
    own.iter().try_for_each(|(name, module)| state::record_late(name, module))
}

/// For a module whose import or reload has just ended.
pub(super) fn notice_import(name: &str, module: &Bound<'_, PyAny>) -> PyResult<()> {
    notice(name, module)?;
    let is_own = COLLECTOR.lock().imported.contains_key(name);
    if is_own { state::record(name, module) } else { Ok(()) }
}

/// A reload that fails leaves the old code in place, under a new spec.
pub(super) fn keep_text(name: &str, spec: &Bound<'_, PyAny>) {
    let replaced = COLLECTOR.lock().seen.insert(name.to_owned(), spec.clone().unbind());
    drop(replaced);
}

/// True if the module is new and the client's own.
fn notice(name: &str, module: &Bound<'_, PyAny>) -> PyResult<bool> {
    let Some(found) = unseen(name, module) else { return Ok(false) };
    let stdlib = stdlib(module.py())?;
    let mut collector = COLLECTOR.lock();
    let replaced = collector.add(name, found, stdlib);
    let is_own = name != MAIN && collector.imported.contains_key(name);
    drop(collector);
    drop(replaced);
    Ok(is_own)
}

pub(super) fn modules(py: Python<'_>) -> PyResult<&Bound<'_, PyDict>> {
    Ok(imported!(py, "sys", "modules")?.cast()?)
}

fn stdlib(py: Python<'_>) -> PyResult<&'static Path> {
    static FOLDER: PyOnceLock<PathBuf> = PyOnceLock::new();
    let file = FOLDER.get_or_try_init(py, || imported!(py, "os", "__file__")?.extract())?;
    Ok(file.parent().unwrap_or(file))
}

/// It reads the module's dict, as `getattr` would make a lazy module load.
fn unseen(name: &str, module: &Bound<'_, PyAny>) -> Option<Found> {
    let py = module.py();
    let attributes = module.cast::<PyModule>().ok()?.dict();
    let spec = attributes.get_item(intern!(py, "__spec__")).ok()?.map_or_else(|| py.None(), Bound::unbind);
    if COLLECTOR.lock().seen.get(name).is_some_and(|seen| seen.is(&spec)) {
        return None;
    }
    let file = attributes.get_item(intern!(py, "__file__")).ok()?.and_then(|file| file.extract().ok());
    let package = attributes.get_item(intern!(py, "__package__")).ok()?;
    let is_in_package = package.is_some_and(|it| it.extract::<&str>().is_ok_and(|it| !it.is_empty()));
    Some(Found { spec, file, is_in_package })
}

pub fn is_installed(py: Python<'_>, file: &Path) -> bool {
    stdlib(py).is_ok_and(|stdlib| is_in_libraries(file, stdlib))
}

fn is_in_libraries(file: &Path, stdlib: &Path) -> bool {
    file.starts_with(stdlib) || file.iter().any(|part| part == "site-packages" || part == "dist-packages")
}

impl Collector {
    fn with_edits(&mut self) -> &Self {
        if self.env.edits.as_mut().is_some_and(|it| it.catch_up(&mut self.env.extras.files)) {
            self.blob = None;
        }
        self
    }

    /// Gives the spec that it replaces.
    fn add(
        &mut self,
        name: &str,
        Found { spec, file, is_in_package }: Found,
        stdlib: &Path,
    ) -> Option<Py<PyAny>> {
        let top = top_level(name);
        match file.and_then(|file| std::path::absolute(file).ok()) {
            // It was run with -m, so what lies beside it is found through its package.
            Some(file) if name == MAIN && is_in_package => self.read(MAIN, &file),
            Some(file) if name == MAIN => self.add_script(&file, stdlib),
            // Another name for the script.
            _ if name == "__mp_main__" => {}
            Some(file) if top == "hopstep" || is_in_libraries(&file, stdlib) => {
                self.libraries.insert(top.to_owned());
            }
            Some(file) if file.extension().is_some_and(|it| it == "py") => self.add_module(name, &file),
            _ => {}
        }
        self.seen.insert(name.to_owned(), spec)
    }

    fn add_script(&mut self, file: &Path, stdlib: &Path) {
        self.read(MAIN, file);
        let folder = file.canonicalize().ok().and_then(|file| file.parent().map(Path::to_owned));
        if let Some(folder) = folder.filter(|it| !is_in_libraries(it, stdlib)) {
            self.add_root(folder);
        }
    }

    fn add_module(&mut self, name: &str, file: &Path) {
        self.read(name, file);
        let mut folder = file.parent().filter(|_| file.ends_with("__init__.py")).unwrap_or(file);
        let mut name = name;
        while let Some(above) = folder.parent() {
            let (package, last) = name.rsplit_once('.').unwrap_or(("", name));
            if package.is_empty() {
                if folder.file_stem().is_some_and(|stem| stem == last) {
                    self.add_root(above.to_owned());
                }
                return;
            }
            // A package with an `__init__.py` is noticed in its own right.
            self.imported.entry(package.to_owned()).or_insert_with(|| Source::folder(above.to_owned()));
            (name, folder) = (package, above);
        }
    }

    fn add_root(&mut self, folder: PathBuf) {
        if !self.roots.contains(&folder) {
            self.roots.push(folder);
            self.blob = None;
        }
    }

    fn read(&mut self, name: &str, file: &Path) {
        if let Ok(text) = fs::read(file) {
            let source = Source { path: file.into(), text: Some(text.into()) };
            if self.imported.insert(name.to_owned(), source.clone()).is_some_and(|it| it != source) {
                self.edited.insert(name.to_owned());
            }
            self.named.scan_again(name);
            crate::files::settle_files_soon();
            self.blob = None;
        }
    }

    /// One that has yet to be imported gives way to the program's, in a folder that comes first on the path.
    fn shadow_standard_modules(&mut self, folders: &[PathBuf], builtins: &[String]) {
        let is_there = |place: PathBuf| {
            place.join("__init__.py").is_file() || place.with_added_extension("py").is_file()
        };
        for name in self.standard.iter().filter(|it| !self.seen.contains_key(*it) && !builtins.contains(it)) {
            if folders.iter().any(|it| is_there(it.join(name))) {
                self.libraries.remove(name);
            }
        }
    }

    /// `search_path` is the client's own part of `sys.path`, and `sites` is the rest.
    fn build(
        &mut self,
        python: (u8, u8),
        search_path: Vec<PathBuf>,
        sites: &[PathBuf],
    ) -> PyResult<Arc<Blob>> {
        let Self { env, named, libraries, .. } = self;
        if let Some(home) = env.home.as_mut().filter(|it| !it.is_whole()) {
            home.forget_what_has_gone();
            self.blob = None;
        }
        let roots = [search_path.clone(), self.roots.clone()].concat();
        let is_excluded = |path: &Path| env.excludes(path, &roots);
        let mut imported = env.modules.clone();
        imported.retain(|name, _| !libraries.contains(top_level(name)) || is_module_asked_for(env, name));
        // The plain call would import another module than `working_dir`'s.
        let is_shadowed = |top: &str, source: &Source| {
            let places = search_path.iter().map(|it| it.join(top));
            let mut files = places.flat_map(|it| [it.join("__init__.py"), it.with_added_extension("py")]);
            let first = files.find(|it| it.is_file() && !is_excluded(it));
            first.is_some_and(|it| it.canonicalize().ok() != source.path().canonicalize().ok())
        };
        let tops = env.modules.iter().filter(|(name, it)| !name.contains('.') && it.text.is_some());
        let tops = tops.filter(|(name, it)| !is_module_asked_for(env, name) && is_shadowed(name, it));
        let shadowed: FxHashSet<_> = tops.map(|(name, _)| name.as_str()).collect();
        let set_aside: Vec<_> =
            imported.extract_if(.., |name, _| shadowed.contains(top_level(name))).collect();
        imported.extend(self.imported.clone().into_iter().filter(|(_, it)| !is_excluded(it.path())));
        let scope = Scope { roots: &roots, imported: &imported, libraries, is_excluded: &is_excluded };
        let (earlier, found) = (self.blob.take(), named.modules.clone());
        named.forget_outdated(&scope, MAY_HAVE_NEW_FILES.swap(false, Relaxed));
        named.search(&scope)?;
        if let Some(blob) = earlier.filter(|_| named.modules == found) {
            return Ok(self.blob.insert(blob).clone());
        }

        let mut modules = named.modules.clone();
        modules.extend(imported);
        let mut extras: Extras = env.extras.clone();
        extras.files.extend(set_aside.into_iter().filter_map(|(_, it)| Some((it.path, Some(it.text?)))));
        for (path, data) in &named.files {
            extras.files.entry(path.clone()).or_insert_with(|| data.clone());
        }
        let is_library = |name: &&String| !self.standard.contains(*name) && !modules.contains_key(*name);
        let names: BTreeSet<_> = named.names.iter().filter(is_library).cloned().collect();
        let is_own_way = named.lines.values().any(|it| it.monkey_patches)
            || env.modules.keys().any(|name| libraries.contains(name));
        let only =
            if is_own_way { Some(BTreeSet::new()) } else { ahead_of_variables(&named.lines, &self.imported) };
        let preload: Vec<_> =
            env.preload.iter().flat_map(|it| with_packages(it)).map(str::to_owned).collect();
        let parts = named.full_names(&self.imported).filter(|it| names.contains(top_level(it)));
        let needs = Needs {
            env: extras.env_vars.clone(),
            libraries: (!is_own_way || !preload.is_empty())
                .then(|| names.iter().chain(parts).chain(&preload).cloned().collect()),
            only: only.map(|only| only.into_iter().chain(preload.clone()).collect()),
            preload,
        };
        let bundle = Bundle { python, modules, extras };
        let mut bytes = wire::encode_one(&bundle);
        env.edits.iter().for_each(|it| it.append_to(&mut bytes));
        env.home.iter().for_each(|it| it.append_to(&mut bytes));
        self.versions.append_to(&mut bytes, &names, sites);
        needs.append_to(&mut bytes);
        if bytes.len() > MAX_CODE_BYTES {
            let largest = bundle.files().max_by_key(|(_, data)| data.map(|data| data.len()));
            return Err(too_large(largest.map_or(Path::new(MAIN), |(path, _)| path)));
        }
        let blob = Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes: bytes.into() };
        Ok(self.blob.insert(Arc::new(blob)).clone())
    }
}

/// Whether `py_modules` names its package, which may then be an installed one.
fn is_module_asked_for(env: &RuntimeEnv, name: &str) -> bool {
    let top = env.modules.get(top_level(name));
    top.is_some_and(|it| env.extras.asked_for.contains(it.package().unwrap_or(it.path()).as_os_str()))
}
