//! Python, inside the copy.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pyo3::exceptions::{PyKeyboardInterrupt, PyPermissionError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyCFunction};

use super::others;
use crate::inspect::known::import;

const HARMLESS_DEVICES: [&str; 3] = ["/dev/null", "/dev/zero", "/dev/urandom"];

/// The global generator of `random`, and its state.
pub(super) type Dice<'py> = (Bound<'py, PyAny>, Bound<'py, PyAny>);

/// Before the fork. An error if the job has not imported `random`.
pub(super) fn random_state(py: Python<'_>) -> PyResult<Dice<'_>> {
    let generator = import(py, "sys")?.getattr("modules")?.get_item("random")?.getattr("_inst")?;
    let state = import(py, "_random")?.getattr("Random")?.call_method1("getstate", (&generator,))?;
    Ok((generator, state))
}

/// Makes this the interpreter's only thread. At-fork hooks run here, already confined.
/// `ids` are those of the task's process and of its parent.
pub(super) fn revive(py: Python<'_>, dice: Option<Dice<'_>>, ids: [u32; 2]) -> PyResult<()> {
    let threads = others::Threads::note(py);
    // No `before` hook has run, as that would be in the task. So one that frees what that locks raises here.
    // SAFETY: Python's lock is held. An import would wait for a lock that has yet to be renewed.
    let hook =
        unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PySys_GetObject(c"unraisablehook".as_ptr())) };
    let ignore = PyCFunction::new_closure(py, None, None, |_, _| ())?;
    // SAFETY: as above.
    unsafe { ffi::PySys_SetObject(c"unraisablehook".as_ptr(), ignore.as_ptr()) };
    // SAFETY: this is a fresh child whose forking thread held Python's lock and the import lock.
    unsafe { ffi::PyOS_AfterFork_Child() };
    import(py, "sys")?.setattr("unraisablehook", hook)?;
    threads.map(others::Threads::show_as_running).transpose()?;
    others::guard_polls(py)?;
    // `random` has just reseeded itself, but an expression should draw what the task would.
    if let Some((generator, state)) = dice {
        import(py, "_random")?.getattr("Random")?.call_method1("setstate", (generator, state))?;
    }
    for (name, id) in ["getpid", "getppid"].into_iter().zip(ids) {
        import(py, "os")?.setattr(name, PyCFunction::new_closure(py, None, None, move |_, _| id)?)?;
    }
    let (sys, signal, io) = (import(py, "sys")?, import(py, "_signal")?, import(py, "_io")?);
    let output = io.call_method(
        "TextIOWrapper",
        (io.call_method1("FileIO", (1, "w", false))?, "utf-8", "backslashreplace"),
        Some(&[("write_through", true)].into_py_dict(py)?),
    )?;
    for (name, stream) in [("stdin", &io.call_method0("StringIO")?), ("stdout", &output), ("stderr", &output)]
    {
        // Dropping the old stream would flush or close it.
        std::mem::forget(sys.getattr(name));
        sys.setattr(name, stream)?;
    }
    sys.call_method1("addaudithook", (wrap_pyfunction!(refuse_streams, py)?,))?;
    signal.call_method1("signal", (libc::SIGALRM, signal.getattr("default_int_handler")?))?;
    signal.call_method1("pthread_sigmask", (libc::SIG_UNBLOCK, (libc::SIGALRM,)))?;
    Ok(())
}

/// An audit hook. It gives the reason for what `opening` would refuse.
#[pyfunction]
fn refuse_streams(event: &str, arguments: &Bound<'_, PyAny>) -> PyResult<()> {
    if event != "open" {
        return Ok(());
    }
    let path = import(arguments.py(), "os")?.call_method1("fsdecode", (arguments.get_item(0)?,));
    let Ok(path) = path.and_then(|path| path.extract::<PathBuf>()) else { return Ok(()) };
    let is_stream = path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir());
    if is_stream && !HARMLESS_DEVICES.map(Path::new).contains(&path.as_path()) {
        return Err(PyPermissionError::new_err(format!("{} is a pipe or a device", path.display())));
    }
    Ok(())
}

/// In the copy: interrupts `work` after `limit`, and then gives `None`, so that one value cannot hide the rest.
pub(crate) fn within<T>(
    py: Python<'_>,
    limit: Duration,
    work: impl FnOnce() -> PyResult<T>,
) -> Option<PyResult<T>> {
    let set_timer =
        |time: Duration| import(py, "_signal")?.call_method1("setitimer", (0, time.as_secs_f64()));
    let result = set_timer(limit).and_then(|_| work());
    let late = set_timer(Duration::ZERO).and_then(|_| py.check_signals());
    let is_interrupt = |error: &PyErr| error.is_instance_of::<PyKeyboardInterrupt>(py);
    (late.is_ok() && !result.as_ref().is_err_and(is_interrupt)).then_some(result)
}
