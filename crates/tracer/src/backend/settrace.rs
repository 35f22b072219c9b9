//! Events from a C trace function, on Python 3.11. It is installed only on threads that could stop.

use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use pyo3::{ffi, intern};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::chain::{self, TraceFunction};
use super::{Needs, evaluator, newcomers, resize};
use crate::ThreadHandle;
use crate::events::{self, Event};
use crate::frames::{Live, address};
use crate::guard::is_active;

const TRACE_CALL: c_int = 0;
const TRACE_LINE: c_int = 2;
const TRACE_RETURN: c_int = 3;
const YIELD_VALUE: u8 = 86;

/// A static, so that it has one address.
pub(super) static TRACE: TraceFunction = trace;

/// The traced threads, each with the number of its installation.
static TRACED: Mutex<FxHashMap<ThreadHandle, u64>> = Mutex::new(FxHashMap::with_hasher(FxBuildHasher));
static INSTALLATIONS: AtomicU64 = AtomicU64::new(0);

pub(super) fn sync(py: Python<'_>, needs: Needs) {
    newcomers::trace_them(py, needs.has_strays);
    let wanted = &if needs.has_strays { ThreadHandle::all(py) } else { needs.threads };
    let mut changes: Vec<(ThreadHandle, bool)> = Vec::new();
    {
        let mut traced = TRACED.lock();
        let mut old = std::mem::take(&mut *traced);
        for thread in wanted {
            let installation = old.remove(thread).unwrap_or_else(|| {
                changes.push((*thread, true));
                INSTALLATIONS.fetch_add(1, Ordering::Relaxed) + 1
            });
            traced.insert(*thread, installation);
        }
        changes.extend(old.into_keys().map(|thread| (thread, false)));
    }
    if !wanted.is_empty() {
        resize::exempt(py);
    }
    changes.into_iter().for_each(|(thread, is_wanted)| chain::set(py, thread, is_wanted));
}

/// For a thread that has been given `TRACE` outside `sync`.
pub(super) fn note(thread: ThreadHandle) {
    TRACED.lock().insert(thread, INSTALLATIONS.fetch_add(1, Ordering::Relaxed) + 1);
}

pub(super) fn forget(thread: ThreadHandle) {
    TRACED.lock().remove(&thread);
}

pub(super) fn traced() -> Vec<ThreadHandle> {
    TRACED.lock().keys().copied().collect()
}

/// The last line of each of a thread's frames. 3.11 reports a jump within a line as a new line; 3.12 does not.
#[derive(Default)]
struct LastLines {
    frames: Vec<(usize, u32)>,
    installation: u64,
    checked_at: u64,
}

thread_local! {
    static LAST_LINES: RefCell<LastLines> = RefCell::default();
}

impl LastLines {
    fn line(&mut self, py: Python<'_>, frame: usize, line: u32) -> Event {
        // What an earlier installation saw is stale, as frames have come and gone unseen.
        let installations = INSTALLATIONS.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.checked_at, installations) != installations {
            let own = TRACED.lock().get(&ThreadHandle::current(py)).copied().unwrap_or(0);
            if std::mem::replace(&mut self.installation, own) != own {
                self.frames.clear();
            }
        }
        match self.frames.last_mut().filter(|(last, _)| *last == frame) {
            Some((_, last)) if *last == line => return Event::Jump,
            Some((_, last)) => *last = line,
            None => self.frames.push((frame, line)),
        }
        Event::Line(line)
    }
}

/// # Safety
/// Only CPython may call it, as a trace function.
unsafe extern "C" fn trace(
    object: *mut ffi::PyObject,
    frame: *mut ffi::PyObject,
    what: c_int,
    value: *mut ffi::PyObject,
) -> c_int {
    // SAFETY: CPython holds its lock, and passes a live frame.
    let frame = Live(unsafe { Bound::from_borrowed_ptr(Python::assume_attached(), frame) });
    let (py, code) = (frame.0.py(), address(&frame.code().0));
    // SAFETY: it gets what CPython would have given it.
    if chain::theirs(py).is_some_and(|theirs| unsafe { theirs(object, frame.0.as_ptr(), what, value) } != 0) {
        return -1;
    }
    let Some(was_caught) = (if what == TRACE_LINE { evaluator::on_line(&frame) } else { Some(false) }) else {
        return -1;
    };
    let event = match what {
        _ if !is_active() => return 0,
        TRACE_CALL => {
            resize::exempt(py);
            Event::Start
        }
        TRACE_LINE => LAST_LINES.with_borrow_mut(|lines| lines.line(py, address(&frame.0), frame.line())),
        TRACE_RETURN => {
            LAST_LINES.with_borrow_mut(|lines| lines.frames.pop_if(|(last, _)| *last == address(&frame.0)));
            Event::Return
        }
        _ => return 0,
    };
    if was_caught || !events::matters(py, code, event) {
        return 0;
    }
    // SAFETY: CPython passes a live object, or null for a frame that has raised.
    let value = unsafe { Bound::from_borrowed_ptr_or_opt(py, value) }.filter(|_| event == Event::Return);
    let is_yield = value.is_some() && is_yielding(&frame).unwrap_or(false);
    let event = if is_yield { Event::Jump } else { event };
    // PyO3 only frees objects at once on a thread that it knows to be attached.
    let outcome = chain::keeping_thread(py, || {
        Python::try_attach(|py| {
            events::dispatch(py, code, event, value.as_ref()).map_err(|error| error.restore(py))
        })
    });
    -c_int::from(outcome == Some(Err(())))
}

pub(super) fn is_yielding(frame: &Live<'_>) -> PyResult<bool> {
    let bytecode = frame.code().0.getattr(intern!(frame.0.py(), "co_code"))?.cast_into::<PyBytes>()?;
    Ok(bytecode.as_bytes().get(frame.offset()? as usize) == Some(&YIELD_VALUE))
}
