//! Events for catches by line and by result. Python 3.11 has `evaluator`, and later ones a tool of `sys.monitoring`.
//!
//! Each code object announces its first start, and then only the lines and returns that a catch names give events.
//! They stay on between tasks, as each change makes CPython rewrite the code.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use super::monitoring::{Api, Reply};
use super::{arguments, evaluator};
use crate::frames::{Live, Shared, address, share};
use crate::guard::contained;
use crate::sites::Sites;
use crate::versions::python_version;
use crate::watches;

/// Set while the process has such a catch.
static TOOL: Mutex<Option<u8>> = Mutex::new(None);
/// The code that has events of its own, and which.
static CODE: Mutex<Vec<(Shared, u32)>> = Mutex::new(Vec::new());
/// The lines' events since a task was last watched. After `MOST_IDLE`, they are worth switching off.
static IDLE: AtomicU32 = AtomicU32::new(0);
const MOST_IDLE: u32 = 4096;

/// `None` on Python 3.11.
fn api(py: Python<'_>) -> PyResult<Option<&Api>> {
    static API: PyOnceLock<Api> = PyOnceLock::new();
    let make = || {
        let named = [
            ("PY_START", wrap_pyfunction!(on_start, py)?),
            ("PY_RESUME", wrap_pyfunction!(on_start, py)?),
            ("LINE", wrap_pyfunction!(on_line, py)?),
            ("JUMP", wrap_pyfunction!(on_jump, py)?),
            ("PY_RETURN", wrap_pyfunction!(on_return, py)?),
        ];
        Api::new(py, &["PY_START", "PY_RESUME"], named)
    };
    (python_version(py) >= (3, 12)).then(|| API.get_or_try_init(py, make)).transpose()
}

pub(crate) fn note_attempts(py: Python<'_>) {
    if python_version(py) < (3, 12) {
        evaluator::sync(py);
    }
}

pub(crate) fn note_new_attempt(py: Python<'_>) -> PyResult<()> {
    match api(py)? {
        Some(api) if IDLE.swap(0, Relaxed) > MOST_IDLE => {
            api.monitoring.call_method0(py, "restart_events").map(drop)
        }
        Some(_) => Ok(()),
        None => {
            evaluator::report_if_displaced(py);
            Ok(())
        }
    }
}

pub(crate) fn note_new_catch(py: Python<'_>) -> PyResult<()> {
    let Some(api) = api(py)? else { return Ok(()) };
    let held = *TOOL.lock();
    let tool = held.map_or_else(|| api.claim(py), Ok)?;
    *TOOL.lock() = Some(tool);
    if watches::has_lines() {
        api.monitoring.call_method1(py, "set_events", (tool, api.starts))?;
    }
    api.monitoring.call_method0(py, "restart_events").map(drop)
}

pub(crate) fn note_ended_catch(py: Python<'_>) -> PyResult<()> {
    arguments::forget();
    let held = *TOOL.lock();
    let Some(tool) = held.filter(|_| !watches::has_lines()) else { return Ok(()) };
    let Some(api) = api(py)? else { return Ok(()) };
    if watches::has_returns() {
        return api.monitoring.call_method1(py, "set_events", (tool, 0)).map(drop);
    }
    *TOOL.lock() = None;
    let code = std::mem::take(&mut *CODE.lock());
    api.release(py, tool, code.into_iter().map(|(code, _)| code))
}

pub(crate) fn watch_returns(code: &Bound<'_, PyAny>) -> PyResult<()> {
    add_events(code, |api| api.returns)
}

fn add_events(code: &Bound<'_, PyAny>, events: fn(&Api) -> u32) -> PyResult<()> {
    let (Some(api), Some(tool)) = (api(code.py())?, *TOOL.lock()) else { return Ok(()) };
    let had = CODE.lock().iter().filter(|(its, _)| code.is(&**its)).fold(0, |all, (_, its)| all | its);
    if had & events(api) == 0 {
        CODE.lock().push((share(code), events(api)));
        api.monitoring.call_method1(code.py(), "set_local_events", (tool, code, had | events(api)))?;
    }
    Ok(())
}

fn disable(py: Python<'_>) -> Reply {
    Ok(api(py)?.map(|api| api.disable.clone_ref(py)))
}

fn idle(py: Python<'_>) -> Reply {
    if IDLE.fetch_add(1, Relaxed) >= MOST_IDLE { disable(py) } else { Ok(None) }
}

fn in_frame<'py, T: Default>(py: Python<'py>, work: impl FnOnce(&Live<'py>) -> PyResult<T>) -> Reply {
    contained(py, || Live::current(py).as_ref().map(work).transpose()).map(|_| None)
}

#[pyfunction]
fn on_start(code: &Bound<'_, PyAny>, _offset: i64) -> Reply {
    in_frame(code.py(), |frame| {
        watches::bind(&frame.code(), &frame.globals()?)?;
        let has_lines = watches::has_site(address(code), |sites| !sites.all.is_empty());
        if has_lines { add_events(code, |api| api.lines) } else { Ok(()) }
    })?;
    disable(code.py())
}

#[pyfunction]
fn on_line(code: &Bound<'_, PyAny>, line: i64) -> Reply {
    let line = line.max(0) as u32;
    match watches::has_site(address(code), |sites| sites.has_line(line)) {
        true if watches::is_on() => in_frame(code.py(), |frame| watches::on_line(frame, line, false)),
        true => idle(code.py()),
        false => disable(code.py()),
    }
}

#[pyfunction]
fn on_jump(code: &Bound<'_, PyAny>, _from: i64, _to: i64) -> Reply {
    match watches::has_site(address(code), Sites::has_turn) {
        true if watches::is_on() => in_frame(code.py(), |frame| watches::on_line(frame, frame.line(), true)),
        true => idle(code.py()),
        false => disable(code.py()),
    }
}

#[pyfunction]
fn on_return<'py>(code: &Bound<'py, PyAny>, _offset: i64, value: &Bound<'py, PyAny>) -> Reply {
    match watches::has_returns() {
        true if watches::is_on() => in_frame(code.py(), |frame| watches::on_return(frame, value)),
        true => Ok(None),
        false => disable(code.py()),
    }
}
