//! Tapes clocks and random numbers. The functions' C pointers are replaced, so `from time import time` is reached too.
//!
//! A process gets the stand-ins with its first recorded task. For any other task each costs a load and a branch.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hopstep_protocol::tapes::Entry;
use hopstep_tracer::in_sandbox;
use parking_lot::Mutex;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyFloat, PyInt, PyString};
use pyo3::{IntoPyObjectExt, intern};

use super::{Kind, LIVE, Tape, key, replay};
use crate::imported;
use crate::worker::attempts;

/// No convention of CPython's has more arguments. They all go in registers, so those that a function lacks do no harm.
type Function =
    unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject, usize, usize, usize) -> *mut PyObject;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// Its result is taped.
    Reads,
    /// The same, unless it is given a time as the argument with this index.
    ReadsUnlessGiven(isize),
    /// A method of a generator. Its state is taped once, and not each number.
    Draws,
    Seeds,
    Sleeps,
}

/// A module, a class in it or none, and a function. Keys hold the index, so kept files depend on this order.
const STAND_INS: [(&str, &str, &CStr, Role, Function); 27] = [
    ("time", "", c"time", Role::Reads, stand_in::<0>),
    ("time", "", c"time_ns", Role::Reads, stand_in::<1>),
    ("time", "", c"monotonic", Role::Reads, stand_in::<2>),
    ("time", "", c"monotonic_ns", Role::Reads, stand_in::<3>),
    ("time", "", c"perf_counter", Role::Reads, stand_in::<4>),
    ("time", "", c"perf_counter_ns", Role::Reads, stand_in::<5>),
    ("time", "", c"process_time", Role::Reads, stand_in::<6>),
    ("time", "", c"process_time_ns", Role::Reads, stand_in::<7>),
    ("time", "", c"thread_time", Role::Reads, stand_in::<8>),
    ("time", "", c"thread_time_ns", Role::Reads, stand_in::<9>),
    ("time", "", c"clock_gettime", Role::Reads, stand_in::<10>),
    ("time", "", c"clock_gettime_ns", Role::Reads, stand_in::<11>),
    ("time", "", c"localtime", Role::ReadsUnlessGiven(0), stand_in::<12>),
    ("time", "", c"gmtime", Role::ReadsUnlessGiven(0), stand_in::<13>),
    ("time", "", c"ctime", Role::ReadsUnlessGiven(0), stand_in::<14>),
    ("time", "", c"asctime", Role::ReadsUnlessGiven(0), stand_in::<15>),
    ("time", "", c"strftime", Role::ReadsUnlessGiven(1), stand_in::<16>),
    ("time", "", c"sleep", Role::Sleeps, stand_in::<17>),
    ("posix", "", c"urandom", Role::Reads, stand_in::<18>),
    ("posix", "", c"getrandom", Role::Reads, stand_in::<19>),
    ("_random", "Random", c"random", Role::Draws, stand_in::<20>),
    ("_random", "Random", c"getrandbits", Role::Draws, stand_in::<21>),
    ("_random", "Random", c"seed", Role::Seeds, stand_in::<22>),
    ("_datetime", "datetime", c"now", Role::Reads, stand_in::<23>),
    ("_datetime", "datetime", c"utcnow", Role::Reads, stand_in::<24>),
    ("_datetime", "date", c"today", Role::Reads, stand_in::<25>),
    // It counts as given no seed, so the next draw tapes the state again.
    ("_random", "Random", c"setstate", Role::Seeds, stand_in::<26>),
];
/// Each with the flags of its convention.
static ORIGINALS: [OnceLock<(Function, c_int)>; STAND_INS.len()] =
    [const { OnceLock::new() }; STAND_INS.len()];
/// In a run from a tape: by how much each clock's last taped reading was ahead of the real one.
static AHEAD: Mutex<[f64; STAND_INS.len()]> = Mutex::new([0.0; STAND_INS.len()]);
/// And each clock's last taped reading, in seconds.
static LAST: Mutex<BTreeMap<&[u8], f64>> = Mutex::new(BTreeMap::new());

thread_local! {
    static IS_UNTAPED: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn untaped<T>(work: impl FnOnce() -> T) -> T {
    let (before, result) = (IS_UNTAPED.replace(true), work());
    IS_UNTAPED.set(before);
    result
}

#[inline]
pub(super) fn install(py: Python<'_>) -> PyResult<()> {
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    if HAS_BEGUN.load(Relaxed) || HAS_BEGUN.swap(true, Relaxed) {
        return Ok(());
    }
    for ((module, class, name, _, stand_in), original) in STAND_INS.into_iter().zip(&ORIGINALS) {
        let module = hopstep_tracer::import(py, module)?;
        // SAFETY: Python's lock is held. These tables are static and writable, and each ends with a null name.
        unsafe {
            let mut method = match class {
                "" => {
                    ffi::PyModule_GetDef(module.as_ptr()).as_ref().ok_or_else(|| PyErr::fetch(py))?.m_methods
                }
                _ => ffi::PyType_GetSlot(module.getattr(class)?.as_ptr().cast(), ffi::Py_tp_methods).cast(),
            };
            while !method.is_null() && !(*method).ml_name.is_null() {
                if CStr::from_ptr((*method).ml_name) == name {
                    let slot = (&raw mut (*method).ml_meth).cast::<Function>();
                    let _ = original.set((slot.replace(stand_in), (*method).ml_flags));
                }
                method = method.add(1);
            }
        }
    }
    Ok(())
}

/// A failure here must not reach a task that is only being recorded.
fn with_tape<T>(work: impl FnOnce(Python<'_>, &Tape) -> PyResult<T>) -> Option<T> {
    let attempt = attempts::of_this_thread().filter(|_| !IS_UNTAPED.get() && !hopstep_tracer::is_unseen())?;
    let tape = attempt.tape.as_ref()?;
    Python::attach(|py| untaped(|| work(py, tape)).ok())
}

/// At exit Python unwinds a daemon thread as it wakes, so nothing is left to drop across the original.
unsafe extern "C-unwind" fn stand_in<const N: usize>(
    this: *mut PyObject,
    args: *mut PyObject,
    count: usize,
    fourth: usize,
    fifth: usize,
) -> *mut PyObject {
    let ((original, flags), role) = (*ORIGINALS[N].wait(), STAND_INS[N].3);
    // SAFETY: these are its own arguments.
    let call = || unsafe { original(this, args, count, fourth, fifth) };
    if LIVE.load(Relaxed) == 0 {
        return call();
    }
    // SAFETY: the flags say whether `args` is a tuple, or an array of `count`.
    let is_given = |index: isize| unsafe {
        match flags & (ffi::METH_VARARGS | ffi::METH_FASTCALL) {
            ffi::METH_VARARGS => {
                index < ffi::PyTuple_Size(args) && ffi::PyTuple_GetItem(args, index) != ffi::Py_None()
            }
            ffi::METH_FASTCALL => {
                index < count as isize && *args.cast::<*mut PyObject>().offset(index) != ffi::Py_None()
            }
            _ => false,
        }
    };
    let is_reading = || role == Role::Reads || matches!(role, Role::ReadsUnlessGiven(at) if !is_given(at));
    if replay::get().is_some() && is_of_expression(N) && is_reading() {
        let then = Python::attach(|py| {
            // SAFETY: Python's lock is held, and the original gives a new reference.
            let real = unsafe { Bound::from_owned_ptr_or_err(py, call()) };
            let then = real.and_then(|real| untaped(|| as_at_the_stop(N, real)));
            then.map(Bound::into_ptr).map_err(|it| it.restore(py))
        });
        return then.unwrap_or(std::ptr::null_mut());
    }
    match role {
        Role::ReadsUnlessGiven(index) if is_given(index) => call(),
        Role::Reads | Role::ReadsUnlessGiven(_) => {
            let real = call();
            // SAFETY: it is a live object.
            let taped =
                |py: Python<'_>, tape: &Tape| read(tape, N, &unsafe { Bound::from_borrowed_ptr(py, real) });
            let Some(taped) = (!real.is_null()).then(|| with_tape(taped)).flatten().flatten() else {
                return real;
            };
            // SAFETY: the original has given a new reference.
            unsafe { ffi::Py_DecRef(real) };
            taped.into_ptr()
        }
        Role::Draws => {
            if !attempts::with_tape(|tape| tape.last_generator.load(Relaxed) == this.addr()).unwrap_or(true) {
                // SAFETY: a method's first argument is its object.
                with_tape(|py, tape| before_draw(tape, N, &unsafe { Bound::from_borrowed_ptr(py, this) }));
            }
            call()
        }
        Role::Seeds => {
            attempts::with_tape(|tape| {
                let generators = &mut tape.written.lock().generators;
                tape.last_generator.store(0, Relaxed);
                if is_given(0) { generators.insert(this.addr()) } else { generators.remove(&this.addr()) }
            });
            call()
        }
        Role::Sleeps => {
            replay::get().and_then(|_| with_tape(skip_sleep)).flatten().map_or_else(call, Py::into_ptr)
        }
    }
}

fn note_last(py: Python<'_>, source: usize, taped: Option<&Entry>) {
    let name = STAND_INS[source].2.to_bytes();
    let seconds = match taped {
        Some(Entry::Float(then)) => Some(*then),
        Some(Entry::Int(then)) => Some(*then as f64 / 1e9),
        Some(Entry::Pickle(then)) if name == b"now" => {
            unpickle(py, then).and_then(|it| it.call_method0("timestamp")?.extract()).ok()
        }
        _ => None,
    };
    LAST.lock().extend(seconds.map(|it| (clock_of(source), it)));
}

fn clock_of(source: usize) -> &'static [u8] {
    match STAND_INS[source].2.to_bytes() {
        b"now" | b"utcnow" | b"today" | b"localtime" | b"gmtime" | b"ctime" | b"asctime" => b"time",
        name => name.strip_suffix(b"_ns").unwrap_or(name),
    }
}

/// One that needs no sandbox can read only the time of day.
fn is_of_expression(source: usize) -> bool {
    !IS_UNTAPED.get() && (in_sandbox() || (hopstep_tracer::is_unseen() && clock_of(source) == b"time"))
}

/// Each clock has the task's last reading of it, or else its start. In a sandbox it runs on, as that may wait.
fn as_at_the_stop<'py>(source: usize, real: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    static FIRST_READ: OnceLock<Instant> = OnceLock::new();
    let (py, clock, name) = (real.py(), clock_of(source), STAND_INS[source].2.to_bytes());
    let started = replay::get().and_then(|it| it.row.times).filter(|_| clock == b"time");
    let last = LAST.try_lock().and_then(|it| it.get(clock).copied());
    let Some(last) = last.or(started.map(|it| it[0].as_secs_f64())) else { return Ok(real) };
    let then =
        last + if in_sandbox() { FIRST_READ.get_or_init(Instant::now).elapsed().as_secs_f64() } else { 0.0 };
    let time = hopstep_tracer::import(py, "time")?;
    match name {
        b"now" => real.get_type().call_method1("fromtimestamp", (then, real.getattr("tzinfo")?)),
        b"today" => real.get_type().call_method1("fromtimestamp", (then,)),
        b"utcnow" => {
            let epoch = real.get_type().call1((1970, 1, 1))?;
            epoch.add(hopstep_tracer::import(py, "datetime")?.call_method1("timedelta", (0, then))?)
        }
        b"asctime" | b"ctime" => time.call_method1("ctime", (then,)),
        b"localtime" | b"gmtime" => time.call_method1(&*String::from_utf8_lossy(name), (then,)),
        _ if real.is_instance_of::<PyInt>() => ((then * 1e9) as i64).into_bound_py_any(py),
        _ => then.into_bound_py_any(py),
    }
}

/// A run from a tape need not wait, unless it is for another thread.
fn skip_sleep(py: Python<'_>, _: &Tape) -> PyResult<Option<Py<PyAny>>> {
    if imported!(py, "_thread", "_count")?.call0()?.is_truthy()? {
        return Ok(None);
    }
    // A loop that polls must not spin.
    py.detach(|| std::thread::sleep(Duration::from_micros(100)));
    Ok(Some(py.None()))
}

/// By the calling function's name and the line within it, which another patch release of Python seldom changes.
fn key_of_line(py: Python<'_>, source: usize, size: usize) -> PyResult<u64> {
    // SAFETY: Python's lock is held, and the frame is running.
    let (code, line) = unsafe {
        let frame = ffi::PyEval_GetFrame();
        if frame.is_null() {
            return Ok(key(Kind::Reading, [source as u64, size as u64]));
        }
        (Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame).cast()), ffi::PyFrame_GetLineNumber(frame))
    };
    let line = line - code.getattr(intern!(py, "co_firstlineno"))?.extract::<c_int>()?;
    let name = code.getattr(intern!(py, "co_qualname"))?.cast_into::<PyString>()?;
    let name = xxhash_rust::xxh3::xxh3_64(name.to_str()?.as_bytes());
    Ok(key(Kind::Reading, [source as u64, size as u64, name, line as u64]))
}

/// Tapes a reading, or gives the one that takes its place.
fn read(tape: &Tape, source: usize, real: &Bound<'_, PyAny>) -> PyResult<Option<Py<PyAny>>> {
    let py = real.py();
    let pickle;
    let entry = if let Ok(number) = real.cast::<PyFloat>() {
        Entry::Float(number.value())
    } else if real.is_instance_of::<PyInt>() {
        Entry::Int(real.extract()?)
    } else if let Ok(bytes) = real.cast::<PyBytes>() {
        Entry::Bytes(bytes.as_bytes())
    } else {
        pickle = imported!(py, "_pickle", "dumps")?.call1((real,))?;
        Entry::Pickle(pickle.extract()?)
    };
    let key = key_of_line(py, source, if let Entry::Bytes(bytes) = entry { bytes.len() } else { 0 })?;
    let Some(replay) = replay::get() else {
        tape.write(key, &entry);
        return Ok(None);
    };
    let taped = replay.take(key);
    note_last(py, source, taped.as_ref());
    match (&taped, &entry) {
        (Some(Entry::Float(then)), Entry::Float(now)) => AHEAD.lock()[source] = then - now,
        (Some(Entry::Int(then)), Entry::Int(now)) => AHEAD.lock()[source] = then.saturating_sub(*now) as f64,
        _ => {}
    }
    let ahead = AHEAD.lock()[source];
    match (taped, entry) {
        (Some(Entry::Float(then)), _) => then.into_py_any(py),
        (Some(Entry::Int(then)), _) => then.into_py_any(py),
        (Some(Entry::Bytes(then)), _) => PyBytes::new(py, then).into_py_any(py),
        (Some(Entry::Pickle(then)), _) => unpickle(py, then).map(Bound::unbind),
        // A wait or an event loop may take more turns than it did. Its clock runs on from the tape's.
        (_, Entry::Float(now)) => (now + ahead).into_py_any(py),
        (_, Entry::Int(now)) => now.saturating_add(ahead as i64).into_py_any(py),
        _ => return Ok(None),
    }
    .map(Some)
}

fn unpickle<'py>(py: Python<'py>, pickle: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    imported!(py, "_pickle", "loads")?.call1((PyBytes::new(py, pickle),))
}

/// As a task begins. `random.gauss` makes two numbers at a time, so an earlier task may have left one.
pub(super) fn tape_spare_normal(py: Python<'_>, tape: &Tape) -> PyResult<()> {
    let (generator, name, key) =
        (imported!(py, "random", "_inst")?, intern!(py, "gauss_next"), key(Kind::Gauss, []));
    match replay::get().map(|replay| replay.take(key)) {
        Some(Some(Entry::Float(spare))) => generator.setattr(name, spare),
        Some(_) => generator.setattr(name, py.None()),
        None => {
            if let Some(spare) = generator.getattr(name)?.extract()? {
                tape.write(key, &Entry::Float(spare));
            }
            Ok(())
        }
    }
}

fn before_draw(tape: &Tape, source: usize, generator: &Bound<'_, PyAny>) -> PyResult<()> {
    let (py, address) = (generator.py(), generator.as_ptr().addr());
    if !tape.written.lock().generators.contains(&address) {
        let (key, class) = (key_of_line(py, source, 0)?, imported!(py, "_random", "Random")?);
        match replay::get().map(|replay| replay.take(key)) {
            Some(Some(Entry::Pickle(state))) => {
                _ = class.call_method1("setstate", (generator, unpickle(py, state)?))?
            }
            // The task did not draw here, so its state may be yet to come.
            Some(_) => return Ok(()),
            None => {
                let state = class.call_method1(intern!(py, "getstate"), (generator,))?;
                tape.write(
                    key,
                    &Entry::Pickle(imported!(py, "_pickle", "dumps")?.call1((state,))?.extract()?),
                );
            }
        }
        tape.written.lock().generators.insert(address);
    }
    tape.last_generator.store(address, Relaxed);
    Ok(())
}
