//! Finds a client's own modules among those that it has imported.
//!
//! Each is read as soon as it is noticed, so that a later edit of its file changes nothing.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use hopstep_protocol::limits::MAX_CODE_BYTES;
use hopstep_protocol::{Blob, BlobId, wire};
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyModule};
use rustc_hash::{FxHashMap, FxHashSet};

use super::nearby::Nearby;
use super::{Bundle, Modules, Source, python_version};
use crate::imported;
use crate::worker::Worker;

const MAIN: &str = "__main__";

static COLLECTOR: LazyLock<Mutex<Collector>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Collector {
    /// The size of `sys.modules` when it was last looked through.
    module_count: usize,
    /// Each module's `__spec__`, which a reload replaces.
    seen: FxHashMap<String, Py<PyAny>>,
    /// Top-level names that nothing nearby may shadow.
    libraries: FxHashSet<String>,
    /// The folders that the imported modules were found in.
    roots: BTreeSet<PathBuf>,
    imported: Modules,
    nearby: Nearby,
    blob: Option<Arc<Blob>>,
}

/// A module that has not been looked at yet.
struct Found {
    name: String,
    spec: Py<PyAny>,
    file: Option<PathBuf>,
    is_in_package: bool,
}

/// The bundle for a launch. Unless something has been imported since the last, this only counts modules.
pub fn current(py: Python<'_>) -> PyResult<Arc<Blob>> {
    notice_imports(py)?;
    COLLECTOR.lock().blob(py)
}

/// Like `notice_imports`, but it also sees that the function's module has been loaded afresh.
pub fn notice_definition(function: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = function.py();
    if Worker::get().is_some() {
        return Ok(());
    }
    if let Ok(name) = function.getattr(intern!(py, "__module__"))
        && let Some(module) = modules(py)?.get_item(&name)?
        && unseen(&name, &module).is_some()
    {
        COLLECTOR.lock().module_count = 0;
    }
    notice_imports(py)
}

pub fn notice_imports(py: Python<'_>) -> PyResult<()> {
    let modules = modules(py)?;
    let count = modules.len();
    if count == COLLECTOR.lock().module_count {
        return Ok(());
    }
    let found: Vec<_> = modules.copy()?.iter().filter_map(|(name, module)| unseen(&name, &module)).collect();
    let os_file: PathBuf = imported!(py, "os", "__file__")?.extract()?;
    let stdlib_names = imported!(py, "sys", "stdlib_module_names")?;
    let is_first = COLLECTOR.lock().libraries.is_empty();
    let stdlib_names = if is_first { stdlib_names.extract()? } else { FxHashSet::default() };

    let mut collector = COLLECTOR.lock();
    collector.libraries.extend(stdlib_names);
    collector.module_count = count;
    let stdlib = os_file.parent().unwrap_or(&os_file);
    let replaced: Vec<_> = found.into_iter().filter_map(|found| collector.add(found, stdlib)).collect();
    drop(collector);
    drop(replaced);
    Ok(())
}

fn modules(py: Python<'_>) -> PyResult<&Bound<'_, PyDict>> {
    Ok(imported!(py, "sys", "modules")?.cast()?)
}

/// It reads the module's dict, as `getattr` would make a lazy module load.
fn unseen(name: &Bound<'_, PyAny>, module: &Bound<'_, PyAny>) -> Option<Found> {
    let (py, name) = (name.py(), name.extract::<&str>().ok()?);
    let attributes = module.cast::<PyModule>().ok()?.dict();
    let spec = attributes.get_item(intern!(py, "__spec__")).ok()?.map_or_else(|| py.None(), Bound::unbind);
    if COLLECTOR.lock().seen.get(name).is_some_and(|seen| seen.is(&spec)) {
        return None;
    }
    let file = attributes.get_item(intern!(py, "__file__")).ok()?.and_then(|file| file.extract().ok());
    let package = attributes.get_item(intern!(py, "__package__")).ok()?;
    let is_in_package = package.is_some_and(|it| it.extract::<&str>().is_ok_and(|it| !it.is_empty()));
    Some(Found { name: name.to_owned(), spec, file, is_in_package })
}

fn is_installed(file: &Path, stdlib: &Path) -> bool {
    file.starts_with(stdlib) || file.iter().any(|part| part == "site-packages" || part == "dist-packages")
}

impl Collector {
    /// Gives the spec that it replaces.
    fn add(&mut self, Found { name, spec, file, is_in_package }: Found, stdlib: &Path) -> Option<Py<PyAny>> {
        let top = name.split('.').next().unwrap_or_default();
        match file.and_then(|file| std::path::absolute(file).ok()) {
            // It was run with -m, so what lies beside it is found through its package.
            Some(file) if name == MAIN && is_in_package => self.read(MAIN, &file),
            file if name == MAIN => self.add_script(file, stdlib),
            Some(file) if top == "hopstep" || is_installed(&file, stdlib) => {
                self.libraries.insert(top.to_owned());
            }
            Some(file) if file.extension().is_some_and(|it| it == "py") => self.add_module(&name, &file),
            _ => {}
        }
        self.seen.insert(name, spec)
    }

    fn add_script(&mut self, file: Option<PathBuf>, stdlib: &Path) {
        let folder = match file.filter(|file| file.is_file()) {
            Some(file) => {
                self.read(MAIN, &file);
                file.canonicalize().ok().and_then(|file| file.parent().map(Path::to_owned))
            }
            // A prompt, or `python -c`.
            None => std::env::current_dir().ok(),
        };
        if let Some(folder) = folder.filter(|it| !is_installed(it, stdlib)) {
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
        if self.roots.insert(folder) {
            self.blob = None;
        }
    }

    fn read(&mut self, name: &str, file: &Path) {
        if let Ok(text) = fs::read(file) {
            self.imported.insert(name.to_owned(), Source { path: file.into(), text: Some(text.into()) });
            self.blob = None;
        }
    }

    fn blob(&mut self, py: Python<'_>) -> PyResult<Arc<Blob>> {
        if let Some(blob) = &self.blob {
            return Ok(blob.clone());
        }
        self.nearby.search(&self.roots, &self.imported, &self.libraries);
        let mut modules = self.nearby.modules.clone();
        modules.extend(self.imported.clone());
        let bytes = wire::encode_one(&Bundle { python: python_version(py), modules });
        if bytes.len() > MAX_CODE_BYTES {
            return Err(PyValueError::new_err(format!(
                "this program's own modules take {} MiB, and at most {} MiB is shipped: \
                 install the largest on the nodes and here",
                bytes.len() >> 20,
                MAX_CODE_BYTES >> 20
            )));
        }
        let blob = Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes: bytes.into() };
        Ok(self.blob.insert(Arc::new(blob)).clone())
    }
}
