//! A worker's bundle, as `hopstep._workers._importer` sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use hopstep_protocol::BlobId;
use hopstep_ring::FILES_VARIABLE;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustc_hash::FxHashMap;

use super::bytecode::Entry;
use super::import_lines::ImportLines;
use super::{Bundle, MAIN, edits, home, is_word, mirror, python_version, stray_writes};
use crate::imported;

static INSTALLED: OnceLock<Py<Installed>> = OnceLock::new();

#[pyclass(frozen, name = "Bundle", module = "hopstep._core")]
pub struct Installed {
    bundle: Bundle,
    /// By the client's path.
    contents: FxHashMap<PathBuf, Bytes>,
    /// Where its files go, if any code needs them on disk.
    folder: PathBuf,
    /// With its path less any links.
    written: OnceLock<(File, PathBuf)>,
    /// Those of `py_modules` for which the client's own folder serves.
    at_hand: Vec<PathBuf>,
    /// The files that the client has changed since it last shipped them.
    pub(super) outdated: BTreeSet<OsString>,
    bytecode: PathBuf,
}

fn folder_of(all: &Path, code: &[u8]) -> PathBuf {
    all.join(format!("bundles/{}", BlobId::of(code)))
}

/// Before a worker is confined, as its locks then only seem to be taken. The files stay for as long as the process does.
#[cfg(feature = "debugger")]
pub fn unpack(code: &[u8]) {
    let all = std::env::var_os(FILES_VARIABLE);
    let write = |(bundle, all): (Bundle, OsString)| mirror::write(&folder_of(all.as_ref(), code), &bundle);
    // A task that needs them meets any error again.
    std::mem::forget(Bundle::decode(code).ok().zip(all).map(write));
}

/// Makes `code` this worker's bundle, or says why its tasks cannot run here.
pub fn install(py: Python<'_>, code: &[u8], node: &str) -> Result<(), String> {
    let bundle = Bundle::decode(code).map_err(|_| "the client's code bundle is malformed")?;
    let (theirs, ours) = (bundle.python, python_version(py));
    if theirs != ours {
        return Err(format!(
            "the client runs Python {}.{} and node {node} runs Python {}.{}: they must match",
            theirs.0, theirs.1, ours.0, ours.1
        ));
    }
    let all = std::env::var_os(FILES_VARIABLE).ok_or("the node has named no folder for shipped files")?;
    let contents = bundle.files().filter_map(|(path, data)| Some((path.to_owned(), data?.clone()))).collect();
    let (folder, bytecode) = (folder_of(all.as_ref(), code), Path::new(&all).join("bytecode"));
    if !bundle.extras.asked_for.is_empty() {
        crate::files::listen();
    }
    let (at_hand, outdated) = (home::places_at_hand(code), edits::outdated(code));
    // The client's own folders lack the fix.
    #[cfg(feature = "debugger")]
    let at_hand = if super::mended::note_installed(&bundle) { Vec::new() } else { at_hand };
    let enter = || {
        let installed = Py::new(
            py,
            Installed { bundle, contents, folder, written: OnceLock::new(), at_hand, outdated, bytecode },
        )?;
        py.import("hopstep._workers._importer")?
            .call_method1("enter", (INSTALLED.get_or_init(|| installed),))
            .map(drop)
    };
    enter().map_err(|error| format!("node {node} could not set up the client's code: {error}"))
}

/// `None` outside a worker.
#[pyfunction]
pub fn installed_bundle() -> Option<&'static Py<Installed>> {
    INSTALLED.get()
}

pub fn is_bundled(module: &str) -> bool {
    INSTALLED.get().is_some_and(|installed| installed.get().bundle.modules.contains_key(module))
}

pub fn bundled_text(module: &str) -> Option<std::borrow::Cow<'static, str>> {
    Some(String::from_utf8_lossy(INSTALLED.get()?.get().bundle.modules.get(module)?.text.as_ref()?))
}

/// The other modules that these of the bundle are sure to import, directly or through more of its own, in order.
pub fn imported_at_top(modules: impl DoubleEndedIterator<Item = String>) -> Vec<String> {
    let Some(Installed { bundle, .. }) = INSTALLED.get().map(Py::get) else { return Vec::new() };
    let (mut unvisited, mut visited, mut found) =
        (Vec::from_iter(modules.rev()), BTreeSet::new(), Vec::new());
    while let Some(name) = unvisited.pop() {
        match bundle.modules.get(&name) {
            _ if name == MAIN || !visited.insert(name.clone()) => {}
            Some(source) => unvisited.extend(ImportLines::of(&name, source).at_top.into_iter().rev()),
            None => found.extend((!is_bundled(super::top_level(&name))).then_some(name)),
        }
    }
    found
}

impl Installed {
    /// For a debugged task. An expression may read a package's data before the task has, and can write nothing.
    #[cfg(feature = "debugger")]
    pub fn unpack_data(&self, py: Python<'_>) {
        if self.bundle.extras.files.values().any(Option::is_some) {
            _ = self.write(py, false);
        }
    }

    pub(super) fn is_written(&self) -> bool {
        self.written.get().is_some()
    }

    /// For a path in the node's copy, and outside that of `working_dir`.
    pub(super) fn clients_path(&self, path: &Path) -> Option<PathBuf> {
        let theirs = Path::new("/").join(path.strip_prefix(&self.written.get()?.1).ok()?);
        (!self.is_in_working_dir(&theirs)).then_some(theirs)
    }

    fn is_in_working_dir(&self, path: &Path) -> bool {
        self.working_dir().is_some_and(|it| path.starts_with(it))
    }
}

#[pymethods]
impl Installed {
    fn has_text(&self, text: &str) -> bool {
        let mut texts = self.bundle.modules.values().filter_map(|it| it.text.as_ref());
        texts.any(|it| memchr::memmem::find(it, text.as_bytes()).is_some())
    }

    #[getter]
    fn env_vars(&self) -> &BTreeMap<String, String> {
        &self.bundle.extras.env_vars
    }

    #[getter]
    fn working_dir(&self) -> Option<&OsString> {
        self.bundle.extras.working_dir.as_ref().map(|(path, _)| path)
    }

    /// The client's folders that hold top-level modules.
    fn roots(&self) -> Vec<&std::ffi::OsStr> {
        let tops = self.bundle.modules.iter().filter(|(name, _)| !name.contains('.') && *name != MAIN);
        let roots = tops.filter_map(|(_, it)| Some(it.package().unwrap_or(it.path()).parent()?.as_os_str()));
        BTreeSet::from_iter(roots).into_iter().collect()
    }

    /// A module's path on the client, and whether that is a file.
    fn module(&self, name: &str) -> Option<(&OsString, bool)> {
        self.bundle.modules.get(name).map(|source| (&source.path, source.text.is_some()))
    }

    /// The modules in one of the client's folders: each one's last name, and its path.
    fn modules_in(&self, folder: PathBuf) -> BTreeMap<&str, &OsString> {
        let modules = self.bundle.modules.iter().filter(|(name, it)| *name != MAIN && it.text.is_some());
        let inside = modules.filter(|(_, it)| it.package().unwrap_or(it.path()).parent() == Some(&folder));
        inside.filter_map(|(name, source)| Some((name.rsplit('.').next()?, &source.path))).collect()
    }

    fn module_in(&self, folder: PathBuf, name: &str) -> Option<&std::ffi::OsStr> {
        let files = [folder.join(name).join("__init__.py"), folder.join(name).with_added_extension("py")];
        files.iter().find_map(|file| Some(self.contents.get_key_value(file)?.0.as_os_str()))
    }

    pub(super) fn has(&self, path: PathBuf) -> bool {
        self.contents.contains_key(&path)
    }

    /// Whether a module's text has this name, as it is or in lower case.
    fn mentions(&self, name: &str, in_script_too: bool) -> bool {
        let modules = self.bundle.modules.iter().filter(|(module, _)| in_script_too || *module != MAIN);
        let mut texts =
            modules.filter_map(|(_, source)| Some(String::from_utf8_lossy(source.text.as_ref()?)));
        let names = [name, &name.to_lowercase()];
        texts.any(|text| {
            names
                .iter()
                .any(|name| text.contains(name) && text.split(|it| !is_word(it)).any(|it| it == *name))
        })
    }

    /// The contents of the file at this path on the client.
    fn read<'py>(&self, py: Python<'py>, path: PathBuf) -> Option<Bound<'py, PyBytes>> {
        self.contents.get(&path).map(|data| PyBytes::new(py, data))
    }

    /// The code of the module at this path on the client. `compile` is called only if the node has not seen it.
    fn code<'py>(&self, path: PathBuf, compile: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let py = compile.py();
        let Some(text) = self.contents.get(&path) else { return compile.call0() };
        let optimize: u8 = imported!(py, "sys", "flags")?.getattr(intern!(py, "optimize"))?.extract()?;
        let compiler = [Python::version_str().as_bytes(), &[optimize]].concat();
        let entry = Entry::new(&self.bytecode, &compiler, &path, text);
        if let Some(compiled) = entry.read() {
            return imported!(py, "marshal", "loads")?.call1((PyBytes::new(py, &compiled),));
        }
        let code = compile.call0()?;
        entry.write(imported!(py, "marshal", "dumps")?.call1((&code,))?.extract()?);
        Ok(code)
    }

    /// Its top-level modules, less the folders that give way to an installed package.
    fn top_levels(&self) -> Vec<&String> {
        let modules = self.bundle.modules.iter().filter(|(_, source)| source.text.is_some());
        modules.map(|(name, _)| name).filter(|name| !name.contains('.') && *name != MAIN).collect()
    }

    /// Whether `runtime_env` has shipped it, and only that copy will do.
    fn is_asked_for(&self, path: PathBuf) -> bool {
        let mut shipped = self.bundle.extras.asked_for.iter().filter(|it| !self.at_hand.contains(&it.into()));
        self.is_in_working_dir(&path) || shipped.any(|place| path.starts_with(place))
    }

    /// Where `write` puts what is at this path on the client.
    fn locate(&self, path: PathBuf) -> OsString {
        mirror::locate(&self.folder, &path).into()
    }

    /// `is_named` says that the program's code is about to get a path there.
    fn write(&self, py: Python<'_>, is_named: bool) -> PyResult<()> {
        if self.written.get().is_none() {
            let in_use = py.detach(|| mirror::write(&self.folder, &self.bundle))?;
            let _ = self.written.set((in_use, self.folder.canonicalize()?));
        }
        if let Some((_, real)) = self.written.get().filter(|_| is_named) {
            let locate = |it: &OsString| mirror::locate(real, it.as_ref());
            stray_writes::watch(real, self.working_dir().map(locate), self.outdated.iter().map(locate));
        }
        Ok(())
    }
}
