//! A task fails if it leaves rows in the node's copy of its code, which nobody will read.
//!
//! See journal/1550-rows-went-to-the-nodes-cache.md.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

use hopstep_fence::OwnUses;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyWeakrefMethods, PyWeakrefReference};

use super::installed_bundle;
use crate::errors::StateError;
use crate::imported;

static OPENED: Mutex<BTreeMap<PathBuf, Opened>> = Mutex::new(BTreeMap::new());
/// The file objects that have stayed open there, whose buffers may hold a task's rows.
static BUFFERS: Mutex<Vec<Py<PyWeakrefReference>>> = Mutex::new(Vec::new());

/// It tells of what native code does, which no audit event does.
static WATCH: OnceLock<Mutex<OwnUses>> = OnceLock::new();
/// What `logging` has opened or renamed.
static LOGS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// An outdated file that a task's native code has read.
static MISREAD: Mutex<Option<PathBuf>> = Mutex::new(None);

struct Opened {
    stamp: Option<(u64, SystemTime)>,
    /// The client's own import has written the same in the real place.
    is_imports: bool,
    is_new: bool,
}

/// `None` if it holds nothing, as a lock does.
fn stamp(path: &Path) -> Option<(u64, SystemTime)> {
    let found = fs::metadata(path).ok().filter(|it| it.is_file() && it.len() > 0)?;
    Some((found.len(), found.modified().ok()?))
}

/// A file that stayed with the client is a link that leads out of the copy.
fn real(file: &Bound<'_, PyAny>) -> Option<PathBuf> {
    let path: PathBuf = imported!(file.py(), "os", "fsdecode").ok()?.call1((file,)).ok()?.extract().ok()?;
    let path = std::path::absolute(path).ok()?;
    path.canonicalize().ok().or_else(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)))
}

fn error(clients_path: &Path) -> PyErr {
    StateError::new_err(format!(
        "what a task writes to {} would be lost, as a path that is made from __file__ leads into this node's \
         copy of the code. Give it a path that does not come from __file__",
        clients_path.display()
    ))
}

/// In a worker that is about to change this file. SQLite may only be going to read it.
pub fn note_write(file: &Bound<'_, PyAny>, is_database: bool) -> PyResult<()> {
    let py = file.py();
    let Some(bundle) = installed_bundle().map(Py::get).filter(|it| it.is_written()) else { return Ok(()) };
    let Some(path) = real(file) else { return Ok(()) };
    let Some(theirs) = bundle.clients_path(&path) else { return Ok(()) };
    if theirs.iter().any(|it| it == "__pycache__") {
        return Ok(());
    }
    if imported!(py, "hopstep._files.writers", "calling_package")?.call0()?.eq("logging")? {
        LOGS.lock().insert(path);
        return Ok(());
    }
    let is_imports = imported!(py, "hopstep._files.worker", "is_importing")?.call0()?.is_truthy()?;
    // Other clients' tasks may read the same copy.
    if !is_imports && !is_database && bundle.has(theirs.clone()) {
        return Err(error(&theirs));
    }
    let mut log = path.clone().into_os_string();
    log.push("-wal");
    for path in [path].into_iter().chain(is_database.then(|| log.into())) {
        let new = Opened { stamp: stamp(&path), is_imports, is_new: true };
        OPENED.lock().entry(path).or_insert(new);
    }
    crate::files::settle_files_soon();
    Ok(())
}

/// In a worker that is about to read this file. The client's import may have read the same as a worker's does.
pub fn note_read(file: &Bound<'_, PyAny>, is_database: bool) -> PyResult<()> {
    let Some(bundle) = installed_bundle().map(Py::get).filter(|it| !it.outdated.is_empty()) else {
        return Ok(());
    };
    let theirs = real(file).and_then(|it| bundle.clients_path(&it));
    let Some(theirs) = theirs.filter(|it| bundle.outdated.contains(it.as_os_str())) else { return Ok(()) };
    if !is_database && imported!(file.py(), "hopstep._files.worker", "is_importing")?.call0()?.is_truthy()? {
        return Ok(());
    }
    Err(too_old(&theirs))
}

fn too_old(clients_path: &Path) -> PyErr {
    StateError::new_err(format!(
        "{} has changed too much since init for py_modules to ship it again, so this node's copy is old. \
         Keep it at a path that all nodes share, or pass its contents to the task",
        clients_path.display()
    ))
}

/// Once the program's code has a path into the copy. With no fanotify, native code goes unseen.
pub(super) fn watch(copy: &Path, working_dir: Option<PathBuf>, outdated: impl Iterator<Item = PathBuf>) {
    if !is_watched()
        && let Ok(uses) = OwnUses::below(copy, working_dir)
    {
        outdated.for_each(|it| _ = uses.watch_reads(&it));
        _ = WATCH.set(Mutex::new(uses));
    }
}

pub fn is_watched() -> bool {
    WATCH.get().is_some()
}

/// Takes what native code has done since the last call. An import may do anything, as the client's has.
#[pyfunction]
pub fn note_native_uses(is_tasks: bool) {
    let Some(uses) = WATCH.get().map(|it| it.lock().take()).filter(|_| is_tasks) else { return };
    // SQLite writes its index of a log even to read.
    let is_data = |it: &PathBuf| !(LOGS.lock().contains(it) || it.to_string_lossy().ends_with("-shm"));
    for path in uses.written.into_iter().filter(is_data) {
        let new = Opened { stamp: None, is_imports: false, is_new: false };
        OPENED.lock().entry(path).or_insert(new).is_imports = false;
    }
    uses.read.into_iter().for_each(|it| *MISREAD.lock() = Some(it));
}

/// Nothing shows what a command writes, so each file that it names is judged as the task ends.
pub fn note_command(command: &Bound<'_, PyAny>, folder: Option<PathBuf>) -> PyResult<()> {
    let py = command.py();
    let is_checked = || imported!(py, "hopstep._files.worker", "checks_seeds")?.call0()?.is_truthy();
    if !installed_bundle().is_some_and(|it| it.get().is_written()) || !is_checked()? {
        return Ok(());
    }
    let parts = command.cast::<PyList>().map_or_else(|_| vec![command.clone()], |it| it.iter().collect());
    for part in parts {
        let Ok(part) = imported!(py, "os", "fsdecode")?.call1((part,))?.extract::<String>() else { continue };
        let words = part.split(|it: char| it.is_whitespace() || "<>|;&=()'\"".contains(it));
        for word in words.chain([&*part]).filter(|it| !it.is_empty()) {
            note_write(&folder.clone().unwrap_or_default().join(word).into_pyobject(py)?, true)?;
        }
    }
    Ok(())
}

/// As each of the program's imports ends.
pub fn accept_imports_writes(py: Python<'_>) -> PyResult<()> {
    flush(py)?;
    for (path, opened) in OPENED.lock().iter_mut().filter(|(_, it)| it.is_imports) {
        opened.stamp = stamp(path);
    }
    Ok(())
}

/// Writes out the buffers, and gives the files that are still open.
fn flush(py: Python<'_>) -> PyResult<Vec<PathBuf>> {
    if OPENED.lock().is_empty() {
        return Ok(Vec::new());
    }
    let (mut open, mut new) = (Vec::new(), Vec::new());
    for entry in fs::read_dir("/proc/self/fd")?.flatten() {
        let path = fs::read_link(entry.path()).unwrap_or_default();
        if let Some(opened) = OPENED.lock().get_mut(&path) {
            let number = entry.file_name().to_string_lossy().parse::<i32>().ok();
            new.extend(number.filter(|_| std::mem::take(&mut opened.is_new)));
            open.push(path);
        }
    }
    for file in imported!(py, "hopstep._files.appending", "around")?.call1((new,))?.try_iter()? {
        let weak = PyWeakrefReference::new(&file?)?.unbind();
        BUFFERS.lock().push(weak);
    }
    let files: Vec<_> = BUFFERS.lock().iter().filter_map(|it| it.bind(py).upgrade()).collect();
    for file in files {
        // It may be closed.
        let _ = file.call_method0("flush");
    }
    Ok(open)
}

/// As a task ends. A scratch file that it has removed is no loss.
pub fn judge(py: Python<'_>) -> PyResult<()> {
    let (open, mut changed) = (flush(py)?, None);
    note_native_uses(true);
    OPENED.lock().retain(|path, opened| {
        let before = std::mem::replace(&mut opened.stamp, stamp(path));
        // Another worker's import may have written it again.
        let is_tasks = !std::mem::take(&mut opened.is_imports) || open.contains(path);
        if is_tasks && opened.stamp.is_some() && opened.stamp != before {
            changed.get_or_insert_with(|| path.clone());
        }
        open.contains(path)
    });
    if !open.is_empty() {
        crate::files::settle_files_soon();
    }
    let theirs = |it: Option<PathBuf>| installed_bundle()?.get().clients_path(&it?);
    let misread = theirs(MISREAD.lock().take()).map(|it| too_old(&it));
    theirs(changed).map(|it| error(&it)).or(misread).map_or(Ok(()), Err)
}
