//! Hears of each file that the program is about to write or destroy, and tells `hopstep._files`.
//!
//! The hooks are native, so they add no frame to a traceback, and a launch that follows no write runs no Python.

pub mod drivers;
pub mod fence;
pub mod folders;
pub mod news;
mod shelves;
mod sqlite;
mod unseen;
pub mod updating;

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::PathBuf;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyInt, PyTuple};
use pyo3::{ffi, intern};
use rustix::fs::{CWD, RenameFlags, renameat_with};
pub use shelves::guard_shelves;
pub use sqlite::{database_of, sows};
pub use unseen::BeforeImport;

use crate::bundle::{self, stray_writes};
use crate::errors::StateError;
use crate::imported;
use crate::link::{Link, Port};
use crate::worker::{Worker, attempts, imports, preloaded};

/// Not `imported!`, as a task may have replaced `__import__` by its first `open`.
macro_rules! of_worker {
    ($py:expr, $name:literal) => {
        worker_module($py)?.getattr(intern!($py, $name))
    };
}

fn worker_module(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static MODULE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let import = || hopstep_discreet::import(py, "hopstep._files.worker").map(|it| it.into_any().unbind());
    Ok(MODULE.get_or_try_init(py, import)?.bind(py))
}

type AuditHook = unsafe extern "C" fn(*const c_char, *mut ffi::PyObject, *mut c_void) -> c_int;

unsafe extern "C" {
    /// Every CPython exports it, though the stable ABI does not list it.
    pub fn PySys_AddAuditHook(hook: AuditHook, data: *mut c_void) -> c_int;
}

/// A function's pickle begins by pushing the description and popping it: these opcodes, a length in eight bytes,
/// the description, and `POP`.
const PUSH: &[u8] = b"\x80\x05\x8e";
const POP: &[u8] = b"0";

/// Of the files that the client has written.
static DESCRIPTION: Mutex<Bytes> = Mutex::new(Bytes::new());
static EDITION: AtomicU64 = AtomicU64::new(0);
/// While these differ, Python has work to do at the next launch, or as the task ends.
static ASKED: AtomicU64 = AtomicU64::new(0);
static SETTLED: AtomicU64 = AtomicU64::new(0);
static HAS_SHARED: AtomicBool = AtomicBool::new(false);
/// Such a worker checks databases' paths, though its client has described no file.
static HAS_NO_FOLDER: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_IN_HOOK: Cell<bool> = const { Cell::new(false) };
}

/// Called as `hopstep` is imported by a program that may become a client, and by a worker that lacks its folder.
#[pyfunction]
pub fn watch_files(py: Python<'_>) -> PyResult<()> {
    if Worker::get().is_some() {
        HAS_NO_FOLDER.store(true, Relaxed);
    } else {
        imported!(py, "hopstep._files.client", "begin")?.call0()?;
    }
    listen();
    Ok(())
}

pub fn listen() {
    static AUDIT: Once = Once::new();
    // SAFETY: Python's lock is held, and the hook lives for good.
    AUDIT.call_once(|| _ = unsafe { PySys_AddAuditHook(audit, std::ptr::null_mut()) });
}

#[pyfunction]
pub fn settle_files_soon() {
    ASKED.fetch_add(1, Relaxed);
}

/// The same in a client and in all its tasks, and in all of one saved job's.
#[pyfunction]
pub fn program_id() -> Option<u64> {
    match &Link::current()?.port {
        Port::Client(client) => Some(client.origin()),
        Port::Worker(_) => Some(attempts::of_this_thread()?.job.0.origin),
    }
}

/// It rises with each new description.
pub fn edition() -> u64 {
    EDITION.load(Relaxed)
}

fn describe(description: &[u8]) {
    let mut known = DESCRIPTION.lock();
    if *known != description {
        *known = Bytes::copy_from_slice(description);
        EDITION.fetch_add(1, Relaxed);
    }
}

/// In a client. What it has written comes before its task's rows.
pub fn before_launch(py: Python<'_>) -> PyResult<()> {
    let shared = || imported!(py, "hopstep._files.client", "shared");
    if HAS_SHARED.load(Relaxed) {
        for file in shared()?.try_iter()? {
            // It may be gone, closed, or in the middle of a write.
            ignore_failure(py, file?.call0()?.call_method0(intern!(py, "flush")).map(drop))?;
        }
    }
    let asked = ASKED.load(Relaxed);
    if asked != SETTLED.load(Relaxed) {
        describe(imported!(py, "hopstep._files.client", "describe")?.call0()?.extract()?);
        HAS_SHARED.store(shared()?.is_truthy()?, Relaxed);
        SETTLED.store(asked, Relaxed);
    }
    Ok(())
}

/// A group's pickle, with the description.
pub fn described(pickle: Bytes) -> Bytes {
    let description = DESCRIPTION.lock().clone();
    if description.is_empty() {
        return pickle;
    }
    [PUSH, &(description.len() as u64).to_le_bytes(), &description, POP, &pickle].concat().into()
}

/// In a worker, before any of the group's code runs.
pub fn learn(py: Python<'_>, pickle: &[u8]) -> PyResult<()> {
    let parts = pickle.strip_prefix(PUSH).and_then(<[u8]>::split_first_chunk);
    let Some(description) = parts.and_then(|(length, rest)| rest.get(..u64::from_le_bytes(*length) as usize))
    else {
        return Ok(());
    };
    of_worker!(py, "learn")?.call1((PyBytes::new(py, description),))?;
    listen();
    // For its tasks' children. A client's descriptions only grow.
    if description.len() > DESCRIPTION.lock().len() {
        describe(description);
    }
    Ok(())
}

/// In a worker that has had no description yet. It ends before `work` destroys any file.
#[cfg(feature = "debugger")]
pub fn ahead_of_task(py: Python<'_>, work: impl FnOnce() -> PyResult<()>) -> PyResult<()> {
    let module = worker_module(py)?;
    module.call_method0("replace_open")?;
    listen();
    module.setattr("is_ahead_of_task", true)?;
    work()?;
    module.setattr("is_ahead_of_task", false)
}

/// In a worker, as a module's import ends.
pub fn note_import(spec: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = spec.py();
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    let name = spec.getattr(intern!(py, "name"))?;
    if name.extract().is_ok_and(bundle::is_bundled) {
        ignore_failure(py, stray_writes::accept_imports_writes(py))?;
    }
    if imported!(py, "hopstep._files.tables", "LIBRARIES")?.contains(&name)? {
        imported!(py, "hopstep._files.tables", "wrap")?.call1((name,))?;
    }
    Ok(())
}

/// In a worker. It raises if a set-up has tried to change a file of the client's.
pub fn end_task(py: Python<'_>, has_returned: bool) -> PyResult<()> {
    let asked = ASKED.load(Relaxed);
    if asked == SETTLED.load(Relaxed) && !stray_writes::is_watched() {
        return Ok(());
    }
    if asked == SETTLED.load(Relaxed) {
        return in_hook(|| ignore_failure(py, stray_writes::judge(py))).transpose().map(drop);
    }
    SETTLED.store(asked, Relaxed);
    updating::end_task();
    let judge = || {
        let ask = |module| {
            let module = hopstep_discreet::import(py, module)?;
            ignore_failure(py, module.call_method1("end_task", (has_returned,)).map(drop))
        };
        let left = ask("hopstep._files.handlers").and(ask("hopstep._files.counts"));
        let spared = of_worker!(py, "end_task")?.call1((has_returned,));
        spared.and(ignore_failure(py, stray_writes::judge(py))).and(left)
    };
    in_hook(judge).transpose().map(drop)
}

/// Python's `open`, which spares the files that the client has written.
#[pyfunction]
#[pyo3(signature = (*args, **kwargs))]
pub fn open<'py>(
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let py = args.py();
    args.iter().take(1).for_each(|it| preloaded::note_path(&it));
    let mode = args.iter().nth(1).or_else(|| kwargs?.get_item(intern!(py, "mode")).ok()?);
    if mode.is_some_and(|mode| mode.extract::<&str>().is_ok_and(|mode| mode.contains(['w', 'a', '+']))) {
        let open = || {
            imports::note_effect(py)?;
            let file = args.iter().next().or_else(|| kwargs?.get_item(intern!(py, "file")).ok()?);
            file.map(|it| stray_writes::note_write(&it, false)).transpose()?;
            of_worker!(py, "open_instead")?.call(args, kwargs)
        };
        match in_hook(open) {
            Some(Ok(file)) if !file.is_none() => return Ok(file),
            Some(Err(error)) => ignore_failure(py, Err(error))?,
            _ => {}
        }
    }
    of_worker!(py, "plain_open")?.call(args, kwargs)
}

/// A rename that destroys nothing: the two change places, or else there must be no file at `to`.
#[pyfunction]
pub fn move_file(source: PathBuf, to: PathBuf, exchange: bool) -> std::io::Result<()> {
    let flags = if exchange { RenameFlags::EXCHANGE } else { RenameFlags::NOREPLACE };
    Ok(renameat_with(CWD, source, CWD, to, flags)?)
}

/// `None` for what a hook itself does.
fn in_hook<T>(work: impl FnOnce() -> T) -> Option<T> {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    (!IS_IN_HOOK.replace(true)).then(|| fence::aside(work)).inspect(|_| IS_IN_HOOK.set(false))
}

/// Bad arguments are left to the program's own call, which has the right error for them.
fn ignore_failure(py: Python<'_>, outcome: PyResult<()>) -> PyResult<()> {
    match outcome {
        Err(error) if error.is_instance_of::<PyException>(py) && !error.is_instance_of::<StateError>(py) => {
            Ok(())
        }
        outcome => outcome,
    }
}

unsafe extern "C" fn audit(event: *const c_char, args: *mut ffi::PyObject, _: *mut c_void) -> c_int {
    // SAFETY: CPython passes a C string and a tuple, and holds its lock.
    let (event, args) = unsafe {
        let event = CStr::from_ptr(event).to_bytes();
        if event == b"os.chdir" {
            crate::state::note_chdir(&Bound::from_borrowed_ptr(Python::assume_attached(), args));
        }
        if !matches!(
            event,
            b"open"
                | b"os.rename"
                | b"os.remove"
                | b"os.mkdir"
                | b"os.rmdir"
                | b"socket.connect"
                | b"os.truncate"
                | b"os.utime"
                | b"shutil.rmtree"
                | b"sqlite3.connect"
                | b"tempfile.mkdtemp"
                | b"os.system"
                | b"subprocess.Popen"
        ) || ffi::Py_IsInitialized() == 0
            || ffi::PyInterpreterState_GetID(ffi::PyInterpreterState_Get()) != 0
        {
            return 0;
        }
        (event, Bound::from_borrowed_ptr(Python::assume_attached(), args))
    };
    Python::attach(|py| {
        let hear = if Worker::get().is_some() { hear_in_worker } else { hear_in_client };
        let outcome = in_hook(|| hear(event, &args)).unwrap_or(Ok(()));
        let outcome = ignore_failure(py, outcome);
        let is_next = matches!(
            event,
            b"open" | b"os.rename" | b"os.remove" | b"os.rmdir" | b"os.truncate" | b"sqlite3.connect"
        );
        if outcome.is_ok() && is_next && args.get_item(0).is_ok_and(|it| !it.is_instance_of::<PyInt>()) {
            fence::note_judged();
        }
        outcome.map_err(|error| error.restore(py)).map_or(-1, |()| 0)
    })
}

fn hear_in_client(event: &[u8], args: &Bound<'_, PyAny>) -> PyResult<()> {
    let flags = if event == b"open" { args.get_item(2)?.extract::<c_int>()? } else { 0 };
    let file = match event {
        b"open" if flags & libc::O_ACCMODE != libc::O_RDONLY => args.get_item(0)?,
        b"open" => return note_clients_read(&args.get_item(0)?),
        b"sqlite3.connect" => args.get_item(0)?,
        b"os.rename" => args.get_item(1)?,
        b"os.system" | b"subprocess.Popen" => {
            bundle::note_new_files();
            return Ok(());
        }
        _ => return Ok(()),
    };
    if file.extract::<PathBuf>().is_ok_and(|it| it.extension().is_some_and(|it| it == "py")) {
        bundle::note_new_files();
    }
    if !file.is_instance_of::<PyInt>() {
        hopstep_discreet::import(args.py(), "hopstep._files.client")?
            .call_method1("note", (file, flags & libc::O_TRUNC != 0))?;
    }
    Ok(())
}

fn note_clients_read(file: &Bound<'_, PyAny>) -> PyResult<()> {
    if !file.is_instance_of::<PyInt>() && file.extract::<PathBuf>()?.is_relative() {
        hopstep_discreet::import(file.py(), "hopstep._files.folder")?.call_method1("note_read", (file,))?;
    }
    Ok(())
}

fn hear_in_worker(event: &[u8], args: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, file) = (args.py(), args.get_item(0)?);
    let flags = if event == b"open" { args.get_item(2)?.extract::<c_int>()? } else { 0 };
    if event == b"open" && file.is_instance_of::<PyInt>() {
        return Ok(());
    }
    if event == b"sqlite3.connect" {
        of_worker!(py, "check_database")?.call1((&file,))?;
    }
    if HAS_NO_FOLDER.load(Relaxed) && DESCRIPTION.lock().is_empty() {
        return Ok(());
    }
    let is_read = event == b"open" && flags & libc::O_ACCMODE != libc::O_WRONLY && flags & libc::O_TRUNC == 0;
    if is_read || event == b"sqlite3.connect" {
        stray_writes::note_read(&file, !is_read)?;
    }
    if event == b"open" && flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == libc::O_RDONLY {
        return of_worker!(py, "note_read")?.call1((file,)).map(drop);
    }
    if event == b"shutil.rmtree" {
        return of_worker!(py, "check_tree")?.call1((file,)).map(drop);
    }
    if event == b"os.utime" {
        return of_worker!(py, "note_touch")?.call1((file,)).map(drop);
    }
    imports::note_effect(py)?;
    match event {
        b"open" | b"os.truncate" => stray_writes::note_write(&file, false)?,
        b"sqlite3.connect" => stray_writes::note_write(&file, true)?,
        b"os.rename" => stray_writes::note_write(&args.get_item(1)?, false)?,
        b"os.system" => stray_writes::note_command(&file, None)?,
        b"subprocess.Popen" => {
            stray_writes::note_command(&args.get_item(1)?, args.get_item(2)?.extract().ok())?
        }
        _ => {}
    }
    for path in if matches!(event, b"os.remove" | b"os.rename") { fence::native_reads()? } else { Vec::new() }
    {
        of_worker!(py, "note_read")?.call1((path,))?;
    }
    let check = of_worker!(py, "check")?;
    match event {
        b"os.system" => of_worker!(py, "check_command")?.call1((file, py.None())),
        b"subprocess.Popen" => of_worker!(py, "check_command")?.call1((args.get_item(1)?, args.get_item(2)?)),
        b"os.truncate" if file.is_instance_of::<PyInt>() => check.call1((format!("/proc/self/fd/{file}"),)),
        b"os.truncate" => check.call1((file,)),
        b"open" if flags & libc::O_TRUNC != 0 => check.call1((file,)),
        b"open" if flags & libc::O_CREAT == 0 => return Ok(()),
        b"open" | b"sqlite3.connect" | b"tempfile.mkdtemp" => of_worker!(py, "note_if_new")?.call1((file,)),
        b"os.mkdir" => of_worker!(py, "note_if_private")?.call1((file,)),
        b"os.remove" | b"os.rmdir" => of_worker!(py, "check_removal")?.call1((file, args.get_item(1)?)),
        b"os.rename" => of_worker!(py, "check_move")?.call1(args.cast::<PyTuple>()?),
        _ => return Ok(()),
    }
    .map(drop)
}
