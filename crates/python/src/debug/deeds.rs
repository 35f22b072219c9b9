//! Tells the node which files a task writes and empties, so that no retry adopts work which it has wiped out.
//!
//! An audit hook cannot be removed, so a process gets this one only with its first task that needs it.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::debug::{Deed, FileName, FromTracer};
use hopstep_protocol::worker::FromWorker;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};

use crate::files::PySys_AddAuditHook;
use crate::link::Link;
use crate::worker::attempts;

/// The process that listens, or 0. Its forks have the hook too, but must not write to its ring.
static LISTENER: AtomicU32 = AtomicU32::new(0);

/// For this thread's attempt.
pub fn watch_files(_: Python<'_>) {
    attempts::of_this_thread().into_iter().for_each(|it| it.threads.watches_files.store(true, Relaxed));
    if LISTENER.swap(std::process::id(), Relaxed) == 0 {
        // SAFETY: Python's lock is held, and the hook lives for good.
        unsafe { PySys_AddAuditHook(audit, std::ptr::null_mut()) };
    }
}

unsafe extern "C" fn audit(event: *const c_char, args: *mut ffi::PyObject, _: *mut c_void) -> c_int {
    // SAFETY: CPython passes a C string.
    let event = unsafe { CStr::from_ptr(event) }.to_bytes();
    if matches!(event, b"open" | b"os.rename" | b"os.remove" | b"os.truncate")
        && let Some(attempt) = attempts::of_this_thread().filter(|it| it.threads.watches_files.load(Relaxed))
        && LISTENER.load(Relaxed) == std::process::id()
    {
        // SAFETY: it also passes a tuple, and holds its lock.
        let args = unsafe { Bound::from_borrowed_ptr(Python::assume_attached(), args) };
        for deed in deeds_in(event, &args).unwrap_or_default() {
            if let Some(link) = Link::current() {
                link.note(FromWorker::Debug(Box::new(FromTracer::Did(attempt.ticket, deed))));
            }
        }
    }
    0
}

fn deeds_in(event: &[u8], args: &Bound<'_, PyAny>) -> Option<Vec<Deed>> {
    let number = |index: usize| args.get_item(index).ok()?.extract::<c_int>().ok();
    // Each path, whether it loses its contents, and the folder that it is relative to.
    let paths = match event {
        b"open" => {
            let flags = number(2).filter(|flags| flags & libc::O_ACCMODE != libc::O_RDONLY)?;
            vec![(0, flags & (libc::O_APPEND | libc::O_TRUNC) != libc::O_APPEND, None)]
        }
        b"os.rename" => vec![(0, true, number(2)), (1, true, number(3))],
        b"os.remove" => vec![(0, true, number(1))],
        _ => vec![(0, true, None)],
    };
    let mut deeds = Vec::new();
    for (index, is_emptied, folder) in paths {
        let mut path = path_of(&args.get_item(index).ok()?)?;
        if let Some(folder) = folder.filter(|it| *it >= 0) {
            path = Path::new(&format!("/proc/self/fd/{folder}")).join(path);
        }
        let found = path.metadata().ok();
        if found.as_ref().is_some_and(|it| !it.is_file()) || path.iter().any(|part| part == "__pycache__") {
            continue;
        }
        let name = FileName::new(path.file_name()?.as_bytes());
        deeds.push(Deed::Wrote(name));
        deeds.extend(found.filter(|it| is_emptied && it.len() > 0).map(|_| Deed::Emptied(name)));
    }
    Some(deeds)
}

/// `None` for a descriptor. It runs none of the program's code.
fn path_of(file: &Bound<'_, PyAny>) -> Option<PathBuf> {
    match file.cast::<PyBytes>() {
        Ok(bytes) => Some(OsStr::from_bytes(bytes.as_bytes()).into()),
        Err(_) => file.cast::<PyString>().ok()?.extract::<std::ffi::OsString>().ok().map(PathBuf::from),
    }
}
