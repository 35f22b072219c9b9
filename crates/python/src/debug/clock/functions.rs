//! Stands in for the functions of `time`. Their C pointers are replaced, so that `from time import sleep` is reached too.

use std::ffi::CStr;
use std::sync::OnceLock;
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::FromTracer;
use hopstep_tracer::import;
use pyo3::exceptions::PyLookupError;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt};

use super::polls::{self, Loop};
use super::readings::{lost_by_caller, tag, tag_at};
use super::waits::Wait;
use super::{imports, is_armed, is_own_thread, is_timed, tell, threads, ticket};

/// At exit Python unwinds a daemon thread as it wakes, so nothing may be left to drop across such a call.
type Function = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject) -> *mut PyObject;

const STAND_INS: [(&str, &CStr, Function); 6] = [
    ("time", c"monotonic", read::<0>),
    ("time", c"perf_counter", read::<1>),
    ("time", c"monotonic_ns", read::<2>),
    ("time", c"perf_counter_ns", read::<3>),
    ("time", c"sleep", sleep::<4>),
    ("_imp", c"exec_dynamic", exec_dynamic::<5>),
];

static ORIGINALS: [OnceLock<Function>; STAND_INS.len()] = [const { OnceLock::new() }; STAND_INS.len()];
/// Gives a number its tag.
static TAGGED: OnceLock<Py<PyAny>> = OnceLock::new();

pub(super) fn install(py: Python<'_>) -> PyResult<()> {
    let tags = super::module(py, "hopstep._debugged._readings")?;
    tags.call_method1("install", (wrap_pyfunction!(lost_by_caller, py)?, wrap_pyfunction!(tag_at, py)?))?;
    let _ = TAGGED.set(tags.getattr("tagged")?.unbind());
    super::module(py, "hopstep._debugged._paced")?.call_method0("install")?;
    for ((module, name, stand_in), original) in STAND_INS.into_iter().zip(&ORIGINALS) {
        // SAFETY: Python's lock is held. A built-in module's table is static and writable, and ends with a null name.
        // These functions all take one argument or none, so they have this signature.
        unsafe {
            let definition = ffi::PyModule_GetDef(import(py, module)?.as_ptr()).as_ref();
            let mut method = definition.ok_or_else(|| PyErr::fetch(py))?.m_methods;
            while !(*method).ml_name.is_null() && CStr::from_ptr((*method).ml_name) != name {
                method = method.add(1);
            }
            if !matches!((*method).ml_flags, ffi::METH_NOARGS | ffi::METH_O) {
                return Err(PyLookupError::new_err(name.to_string_lossy()));
            }
            let slot = (&raw mut (*method).ml_meth).cast::<Function>();
            let _ = original.set(slot.replace(stand_in));
        }
    }
    Ok(())
}

fn original(index: usize) -> Function {
    *ORIGINALS[index].wait()
}

fn returned(py: Python<'_>, result: PyResult<Bound<'_, PyAny>>) -> *mut PyObject {
    result.map(Bound::into_ptr).unwrap_or_else(|error| {
        error.restore(py);
        std::ptr::null_mut()
    })
}

unsafe extern "C-unwind" fn read<const N: usize>(
    module: *mut PyObject,
    none: *mut PyObject,
) -> *mut PyObject {
    // SAFETY: Python calls this with its lock held.
    let py = unsafe { Python::assume_attached() };
    if polls::is_reading_due()
        && let Err(error) = Python::attach(polls::note_reading)
    {
        return returned(py, Err(error));
    }
    // SAFETY: these are its own arguments.
    let real = unsafe { original(N)(module, none) };
    // SAFETY: it is a live number.
    let now =
        || unsafe { ffi::PyFloat_AsDouble(real) / if ffi::PyFloat_Check(real) == 0 { 1e9 } else { 1.0 } };
    let Some(tag) = (is_armed() && !real.is_null()).then(|| tag(now)).flatten() else {
        return real;
    };
    Python::attach(|py| {
        // SAFETY: the original has given a new reference.
        let (_unseen, real) = (hopstep_tracer::unseen(), unsafe { Bound::from_owned_ptr(py, real) });
        let per_second = if real.is_instance_of::<PyFloat>() { 1 } else { 1_000_000_000 };
        returned(py, TAGGED.wait().bind(py).call1((real, tag, per_second)))
    })
}

unsafe extern "C-unwind" fn sleep<const N: usize>(
    module: *mut PyObject,
    length: *mut PyObject,
) -> *mut PyObject {
    let may_be_timeout =
        |ticket| is_own_thread() || polls::has_just_polled(ticket) || Python::attach(threads::waits_once);
    threads::catch_up(false);
    // A run from a tape skips its sleeps.
    let is_live = crate::debug::tape::replay::get().is_none();
    let paced = ticket().filter(|ticket| is_live && is_timed(*ticket) && may_be_timeout(*ticket));
    let paced = paced.and_then(|ticket| {
        Python::attach(|py| {
            // SAFETY: the argument outlives the call.
            let length = unsafe { Borrowed::from_ptr(py, length) };
            let is_number = length.is_instance_of::<PyFloat>() || length.is_instance_of::<PyInt>();
            let length = Duration::try_from_secs_f64(is_number.then(|| length.extract().ok())??).ok()?;
            let nap = |part: Duration| {
                let part = PyFloat::new(py, part.as_secs_f64());
                // SAFETY: the original takes a number, and gives a new reference.
                unsafe { Bound::from_owned_ptr_or_err(py, original(N)(module, part.as_ptr())) }
            };
            Some(returned(py, sleep_in_parts(py, ticket, length, nap)))
        })
    });
    // SAFETY: these are its own arguments.
    paced.unwrap_or_else(|| unsafe { original(N)(module, length) })
}

/// A sleep is put off if it may be a timeout: it is in no loop, or its loop may be counting its turns.
fn sleep_in_parts<T>(
    py: Python<'_>,
    ticket: Ticket,
    length: Duration,
    nap: impl Fn(Duration) -> PyResult<T>,
) -> PyResult<T> {
    if length.is_zero() {
        return nap(length);
    }
    let (kind, rest) = polls::before_sleep(py, ticket)?;
    let is_timeout = kind == Loop::None || rest.as_ref().is_some_and(|rest| rest.is_timeout);
    // A step over a sleep must end, and a paused thread's siblings run on.
    let is_put_off = || is_timeout && !hopstep_tracer::is_stopped_or_stepping(ticket);
    let is_work = kind == Loop::None
        && length > polls::TICK
        && is_own_thread()
        && !threads::try_ask(py, "is_recursing")?;
    let report = |has_ended| is_work.then(|| tell(FromTracer::Works { ticket, has_ended }));
    report(false);
    let mut wait = Wait::begin(ticket, length, rest);
    loop {
        let outcome = nap(wait.next_part())?;
        if !wait.goes_on(is_put_off) {
            report(true);
            return Ok(outcome);
        }
    }
}

/// A standard module that is imported later has waits too.
unsafe extern "C-unwind" fn exec_dynamic<const N: usize>(
    imp: *mut PyObject,
    module: *mut PyObject,
) -> *mut PyObject {
    if is_armed() {
        imports::redirect();
    }
    // SAFETY: these are its own arguments.
    unsafe { original(N)(imp, module) }
}
