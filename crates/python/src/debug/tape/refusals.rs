//! Stops a run from a tape where it would change something outside.
//!
//! The kernel refuses all such calls. But an `except OSError` would hide that, so those that Python makes are stops.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::debug::Reason;
use pyo3::exceptions::{PyBaseException, PyRuntimeError};
use pyo3::prelude::*;
use pyo3::types::PyInt;
use pyo3::{create_exception, ffi};

use super::replay::{self, Replay};
use crate::imported;

create_exception!(hopstep, RecordEnds, PyBaseException, "A run from a record can go no further.");

/// From the confinement until the run has its result.
static IS_RUNNING: AtomicBool = AtomicBool::new(false);

pub(super) fn confine(py: Python<'_>) -> PyResult<()> {
    // A later import may need the client's files on disk.
    if let Some(bundle) = crate::bundle::installed_bundle() {
        bundle.call_method1(py, "write", (false,))?;
    }
    py.import("sys")?.setattr("dont_write_bytecode", true)?;
    // SAFETY: Python's lock is held, and the hook lives for good.
    unsafe { crate::files::PySys_AddAuditHook(audit, std::ptr::null_mut()) };
    hopstep_tracer::confine_worker()
        .map_err(|why| PyRuntimeError::new_err(format!("a record cannot be run safely here: {why}")))?;
    IS_RUNNING.store(true, Relaxed);
    Ok(())
}

pub(super) fn end() {
    IS_RUNNING.store(false, Relaxed);
}

/// The first refusal is a stop. Gives the exception that then ends the run.
pub(super) fn refuse(py: Python<'_>, replay: &Replay, what: &str) -> PyErr {
    static HAS_STOPPED: AtomicBool = AtomicBool::new(false);
    let why = format!("{what}, so the run from its record ends there");
    replay.differ(why.clone());
    let paused = match HAS_STOPPED.swap(true, Relaxed) {
        false => hopstep_tracer::pause_now(py, Reason::Raised(format!("RecordEnds: {why}"))),
        true => Ok(()),
    };
    paused.err().unwrap_or_else(|| RecordEnds::new_err(why))
}

unsafe extern "C" fn audit(event: *const c_char, args: *mut ffi::PyObject, _: *mut c_void) -> c_int {
    // SAFETY: CPython passes a C string.
    let event = unsafe { CStr::from_ptr(event) }.to_bytes();
    // What it does, and which argument says to what.
    let (deed, index) = match event {
        b"open" => ("write to", 0),
        b"os.remove" | b"os.rmdir" => ("remove", 0),
        b"os.mkdir" => ("make the folder", 0),
        b"os.rename" | b"os.truncate" | b"os.chmod" | b"os.chown" | b"os.utime" => ("change", 0),
        b"os.link" | b"os.symlink" => ("make the link", 1),
        b"socket.connect" | b"socket.sendto" | b"socket.sendmsg" => ("connect to", 1),
        b"socket.getaddrinfo" | b"socket.gethostbyname" | b"sqlite3.connect" => ("connect to", 0),
        b"socket.bind" => ("listen on", 1),
        b"subprocess.Popen" | b"os.system" | b"os.exec" | b"os.posix_spawn" => ("start the process", 0),
        b"os.fork" | b"os.forkpty" => ("start a process", 0),
        b"os.kill" | b"os.killpg" => ("signal process", 0),
        _ => return 0,
    };
    let is_running = IS_RUNNING.load(Relaxed) && !hopstep_tracer::in_sandbox();
    let Some(replay) = replay::get().filter(|_| is_running) else { return 0 };
    Python::attach(|py| {
        // SAFETY: CPython passes a tuple.
        let args = unsafe { Bound::from_borrowed_ptr(py, args) };
        if is_harmless(event, &args).unwrap_or(false) {
            return 0;
        }
        let object = args.get_item(index).map(|it| format!(" {it}")).unwrap_or_default();
        refuse(py, replay, &format!("it would {deed}{object}")).restore(py);
        -1
    })
}

/// Libraries try such things as they are imported, and do without. The kernel's refusal is enough for those.
fn is_harmless(event: &[u8], args: &Bound<'_, PyAny>) -> PyResult<bool> {
    let changes_nothing = match event {
        b"open" => {
            let writes = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC;
            args.get_item(0)?.is_instance_of::<PyInt>() || args.get_item(2)?.extract::<c_int>()? & writes == 0
        }
        b"os.mkdir" => args.get_item(0)?.extract::<std::path::PathBuf>()?.is_dir(),
        b"sqlite3.connect" => args.get_item(0)?.eq(":memory:")?,
        _ => false,
    };
    if changes_nothing {
        return Ok(true);
    }
    let mut frame = imported!(args.py(), "sys", "_getframe")?.call0()?;
    while !frame.is_none() {
        if frame.getattr("f_code")?.getattr("co_filename")?.eq("<frozen importlib._bootstrap>")? {
            return Ok(true);
        }
        frame = frame.getattr("f_back")?;
    }
    Ok(false)
}
