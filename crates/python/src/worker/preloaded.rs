//! What a fork server's imports went by. A worker whose own import would find something else gives way.
//!
//! See journal/1555-a-preloaded-library-is-checked.md. Variables have a file of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::BuildHasher;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};

use hopstep_protocol::worker::Misfit;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyCFunction, PyDict, PyList, PyModule, PySet};
use pyo3::{ffi, intern};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::{bundle, imported};

/// A larger container holds no settings.
const MOST_ITEMS: usize = 1000;

static IS_IMPORTING: AtomicBool = AtomicBool::new(false);
static STAT: OnceLock<ffi::PyCFunctionFastWithKeywords> = OnceLock::new();
/// In a server. No Python runs under this lock.
static NOTED: LazyLock<Mutex<Basis>> = LazyLock::new(Mutex::default);
/// In a worker, with the modules that its code names.
static INHERITED: OnceLock<(Basis, BTreeSet<String>)> = OnceLock::new();

/// An inode and its time of change.
type Stamp = Option<(u64, i64, i64)>;

#[derive(Default)]
struct Basis {
    search_path: Vec<PathBuf>,
    /// The folders of installed packages.
    installed: BTreeMap<PathBuf, Stamp>,
    /// What was looked for in the working folder.
    relative: BTreeMap<PathBuf, Stamp>,
    /// The top-level names that were looked for, each with the address of what was found.
    sought: FxHashMap<String, Option<usize>>,
    /// The libraries' modules, in the order in which their imports ended.
    modules: Vec<Module>,
    is_complete: bool,
}

struct Module {
    name: String,
    file: PathBuf,
    stamp: Stamp,
    /// The addresses of its globals' names, and digests of those of their values and items.
    globals: Vec<[usize; 2]>,
}

fn stamp(path: &Path) -> Stamp {
    fs::metadata(path).ok().map(|it| (it.ino(), it.mtime(), it.mtime_nsec()))
}

/// Of a folder, only that it is there counts.
fn relative_stamp(path: &Path) -> Stamp {
    if path.is_dir() { Some((0, 0, 0)) } else { stamp(path) }
}

fn search_path(py: Python<'_>) -> PyResult<Vec<PathBuf>> {
    let entries = imported!(py, "sys", "__dict__")?.get_item("path")?.try_iter()?;
    Ok(entries.filter_map(|it| it.ok()?.extract().ok()).collect())
}

fn module<'py>(py: Python<'py>, name: &str) -> Option<Bound<'py, PyAny>> {
    imported!(py, "sys", "modules").ok()?.cast::<PyDict>().ok()?.get_item(name).ok()?
}

fn addresses((name, value): &(Bound<'_, PyAny>, Bound<'_, PyAny>)) -> [usize; 2] {
    let held: Vec<_> = match (value.cast::<PyDict>(), value.cast::<PyList>(), value.cast_exact::<PySet>()) {
        (Ok(dict), ..) if dict.len() <= MOST_ITEMS => dict.iter().map(|(_, it)| it.as_ptr()).collect(),
        (_, Ok(list), _) if list.len() <= MOST_ITEMS => list.iter().map(|it| it.as_ptr()).collect(),
        (.., Ok(set)) if set.len() <= MOST_ITEMS => set.iter().map(|it| it.as_ptr()).collect(),
        _ => Vec::new(),
    };
    [name.as_ptr().addr(), FxBuildHasher.hash_one((value.as_ptr(), held)) as usize]
}

/// It comes first in `sys.meta_path`, and finds nothing.
#[pyclass(frozen, module = "hopstep._core")]
struct Onlooker;

#[pymethods]
impl Onlooker {
    #[pyo3(signature = (name, path=None, target=None))]
    fn find_spec(&self, name: String, path: Option<Py<PyAny>>, target: Option<Py<PyAny>>) {
        if path.is_none() && target.is_none() {
            NOTED.lock().sought.insert(name, None);
        }
    }
}

/// As a file is opened or looked for.
pub fn note_path(file: &Bound<'_, PyAny>) {
    let Some(path) = IS_IMPORTING.load(Relaxed).then(|| file.extract::<PathBuf>().ok()).flatten() else {
        return;
    };
    // A whole path that leads to a file may be in the working folder only by chance.
    let is_made_from_folder = path.parent() == std::env::current_dir().ok().as_deref() && !path.exists();
    let path = path.file_name().filter(|_| is_made_from_folder).map_or(&*path, Path::new);
    if path.is_relative() {
        NOTED.lock().relative.insert(path.to_owned(), None);
    }
}

/// In a fork server.
pub fn around_import<T>(py: Python<'_>, import: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    for site in search_path(py)?.into_iter().filter(|it| bundle::is_installed(py, it)) {
        NOTED.lock().installed.entry(site).or_insert_with_key(|it| stamp(it));
    }
    NOTED.lock().is_complete = false;
    let (sys, onlooker) = (py.import("sys")?, Bound::new(py, Onlooker)?);
    sys.getattr("meta_path")?.call_method1("insert", (0, &onlooker))?;
    wrap_stat(py)?;
    IS_IMPORTING.store(true, Relaxed);
    let imported = import();
    IS_IMPORTING.store(false, Relaxed);
    sys.getattr("meta_path")?.call_method1("remove", (onlooker,))?;
    imported
}

unsafe extern "C" fn noting_stat(
    module: *mut ffi::PyObject,
    given: *const *mut ffi::PyObject,
    count: ffi::Py_ssize_t,
    names: *mut ffi::PyObject,
) -> *mut ffi::PyObject {
    // SAFETY: these are the arguments that Python had for it, and its lock is held.
    unsafe {
        if count > 0 {
            note_path(&Borrowed::from_ptr(Python::assume_attached(), *given));
        }
        STAT.wait()(module, given, count, names)
    }
}

/// `os.stat` stays the same object, as a library may keep it, and compare or pickle it in a worker.
fn wrap_stat(py: Python<'_>) -> PyResult<()> {
    let (os, stat) = (py.import("os")?, py.import("posix")?.getattr("stat")?.cast_into::<PyCFunction>()?);
    // SAFETY: its type and its flags are checked, Python's lock is held, and the new definition is never freed.
    unsafe {
        // That is a native function's first field.
        let slot = stat.as_ptr().add(1).cast::<*const ffi::PyMethodDef>();
        let mut method = **slot;
        if method.ml_flags != ffi::METH_FASTCALL | ffi::METH_KEYWORDS
            || STAT.set(method.ml_meth.PyCFunctionFastWithKeywords).is_err()
        {
            return Ok(());
        }
        method.ml_meth.PyCFunctionFastWithKeywords = noting_stat;
        *slot = Box::leak(Box::new(method));
    }
    // That has changed its hash.
    for ability in ["supports_fd", "supports_dir_fd", "supports_follow_symlinks"] {
        os.getattr(ability)?.call_method1("add", (&stat,))?;
    }
    Ok(())
}

/// In a fork server, before it forks.
pub fn complete(py: Python<'_>) -> PyResult<()> {
    if std::mem::replace(&mut NOTED.lock().is_complete, true) || NOTED.lock().installed.is_empty() {
        return Ok(());
    }
    let standard = imported!(py, "sys", "stdlib_module_names")?;
    let earlier: FxHashMap<_, _> =
        NOTED.lock().modules.iter().map(|it| (it.file.clone(), it.stamp)).collect();
    let describe = |(name, module): (Bound<'_, PyAny>, Bound<'_, PyAny>)| {
        let (name, globals) = (name.extract::<String>().ok()?, module.cast::<PyModule>().ok()?.dict());
        let top = bundle::top_level(&name);
        if standard.contains(top).ok()? || top == "hopstep" || top.ends_with("main__") {
            return None;
        }
        let file: PathBuf = globals.get_item(intern!(py, "__file__")).ok()??.extract().ok()?;
        // That of an earlier round's module is as it was then.
        let stamp = earlier.get(&file).copied().unwrap_or_else(|| stamp(&file));
        Some(Module { name, stamp, file, globals: globals.iter().map(|it| addresses(&it)).collect() })
    };
    let all = imported!(py, "sys", "modules")?.cast::<PyDict>()?.copy()?;
    let (modules, search_path) = (Vec::from_iter(all.iter().filter_map(describe)), search_path(py)?);
    let mut basis = Basis { modules, search_path, ..std::mem::take(&mut *NOTED.lock()) };
    basis.sought.iter_mut().for_each(|(name, it)| *it = module(py, name).map(|it| it.as_ptr().addr()));
    basis.relative.iter_mut().for_each(|(path, it)| *it = relative_stamp(path));
    *NOTED.lock() = basis;
    Ok(())
}

/// In a new worker, whose code names these modules.
pub fn inherit(named: BTreeSet<String>) {
    INHERITED.get_or_init(|| (std::mem::take(&mut *NOTED.lock()), named));
}

/// In a worker that has yet to call a task.
pub fn misfit(py: Python<'_>) -> PyResult<Option<Misfit>> {
    if super::executable::is_outdated() {
        return Ok(Some(Misfit::Outdated));
    }
    let Some((basis, named)) = INHERITED.get().filter(|it| !it.0.installed.is_empty()) else {
        return Ok(None);
    };
    // It is asked more than once, and a server may have thousands of modules.
    static HAS_EDIT: OnceLock<bool> = OnceLock::new();
    let is_edited = |it: &Module| it.file.is_absolute() && stamp(&it.file) != it.stamp;
    if basis.installed.iter().any(|(path, then)| stamp(path) != *then)
        || *HAS_EDIT.get_or_init(|| basis.modules.iter().any(is_edited))
    {
        return Ok(Some(Misfit::Outdated));
    }
    let differs = basis.relative.iter().any(|(path, then)| relative_stamp(path) != *then)
        || basis.finds_other_modules(py)?
        || basis.has_missed_a_setting(py, named);
    Ok(differs.then_some(Misfit::Circumstances))
}

impl Basis {
    fn finds_other_modules(&self, py: Python<'_>) -> PyResult<bool> {
        let is_replaced = |(name, then): (&String, &Option<usize>)| {
            // A library may only have asked whether it is installed.
            let counts = |it: &Bound<'_, PyAny>| {
                then.is_some() || !it.getattr("__spec__").is_ok_and(|it| !it.is_none())
            };
            bundle::bundled_text(name).is_some()
                || module(py, name).is_some_and(|it| Some(it.as_ptr().addr()) != *then && counts(&it))
        };
        let is_sought = |path: PathBuf| {
            path.file_stem().and_then(|it| self.sought.get(it.to_str()?)).is_some()
                && (path.extension().is_some_and(|it| it == "py") || path.join("__init__.py").exists())
        };
        let added = search_path(py)?.into_iter().filter(|it| !self.search_path.contains(it));
        let mut entries = added.filter_map(|it| fs::read_dir(it).ok()).flatten().flatten();
        Ok(self.sought.iter().any(is_replaced) || entries.any(|it| is_sought(it.path())))
    }

    /// Whether a module that the code names has another global now, which a later import may have read.
    fn has_missed_a_setting(&self, py: Python<'_>, named: &BTreeSet<String>) -> bool {
        let places =
            Vec::from_iter((0..self.modules.len()).filter(|it| named.contains(&self.modules[*it].name)));
        let Some((last, earlier)) = places.split_last() else { return false };
        earlier.iter().any(|at| {
            let (changed, name) = (self.modules[*at].changed(py), &self.modules[*at].name);
            let may_read = |later: &Module| {
                let text = fs::read(&later.file).unwrap_or_default();
                let has = |word: &str| memchr::memmem::find(&text, word.as_bytes()).is_some();
                name.rsplit('.').take(1).all(has) && changed.iter().any(|it| has(it))
            };
            !changed.is_empty() && self.modules[at + 1..=*last].iter().any(may_read)
        })
    }
}

impl Module {
    fn changed(&self, py: Python<'_>) -> Vec<String> {
        let Some(now) = module(py, &self.name).and_then(|it| it.cast_into::<PyModule>().ok()) else {
            return Vec::new();
        };
        let before = FxHashSet::from_iter(&self.globals);
        // A package gains its parts, and what its `__getattr__` has loaded.
        let is_loaded = |it: &(Bound<'_, PyAny>, Bound<'_, PyAny>)| {
            it.1.is_instance_of::<PyModule>()
                || it.1.is_callable() && self.globals.iter().all(|old| old[0] != addresses(it)[0])
        };
        let changed = now.dict().iter().filter(|it| !before.contains(&addresses(it)) && !is_loaded(it));
        changed
            .filter_map(|(name, _)| name.extract::<String>().ok())
            .filter(|it| !it.starts_with("__"))
            .collect()
    }
}
