//! Events from `sys.monitoring`, on Python 3.12 and later.
//!
//! Starts show which code runs, and only code with a breakpoint gets line events. While a thread steps, every
//! event is on for all code. Either way each place switches itself off the first time that nobody wants it.

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyCFunction;

use super::Needs;
use crate::events::{self, Event};
use crate::frames::{Shared, address};
use crate::guard::is_active;
use crate::inspect::known::import;
use crate::state;

/// The ids that CPython assigns to no kind of tool, then the one for debuggers.
const TOOL_IDS: [u8; 3] = [4, 3, 0];

const STARTS: [&str; 3] = ["PY_START", "PY_RESUME", "PY_THROW"];

/// Set while events are on.
static TOOL: Mutex<Option<u8>> = Mutex::new(None);
/// The code that has line events of its own.
static LINED: Mutex<Vec<Shared>> = Mutex::new(Vec::new());

pub(super) struct Api {
    pub monitoring: Py<PyAny>,
    pub disable: Py<PyAny>,
    /// These live for good, as a resumed thread may still be inside one when events go off.
    callbacks: Vec<(u32, Py<PyAny>)>,
    pub starts: u32,
    pub lines: u32,
    pub returns: u32,
}

pub(super) fn api(py: Python<'_>) -> PyResult<&Api> {
    static API: PyOnceLock<Api> = PyOnceLock::new();
    API.get_or_try_init(py, || {
        let named = [
            ("PY_START", wrap_pyfunction!(on_start, py)?),
            ("PY_RESUME", wrap_pyfunction!(on_start, py)?),
            ("PY_THROW", wrap_pyfunction!(on_throw, py)?),
            ("LINE", wrap_pyfunction!(on_line, py)?),
            ("JUMP", wrap_pyfunction!(on_jump, py)?),
            ("PY_RETURN", wrap_pyfunction!(on_return, py)?),
            ("PY_UNWIND", wrap_pyfunction!(on_unwind, py)?),
        ];
        Api::new(py, &STARTS, named)
    })
}

pub(super) fn sync(py: Python<'_>, api: &Api, needs: &Needs) -> PyResult<()> {
    let held = *TOOL.lock();
    if needs.threads.is_empty() {
        let Some(tool) = TOOL.lock().take() else { return Ok(()) };
        let lined = std::mem::take(&mut *LINED.lock());
        return api.release(py, tool, lined);
    }
    let monitoring = api.monitoring.bind(py);
    let tool = held.map_or_else(|| api.claim(py), Ok)?;
    *TOOL.lock() = Some(tool);
    let all = api.callbacks.iter().map(|(event, _)| event).sum();
    monitoring.call_method1("set_events", (tool, if needs.any_watches { all } else { api.starts }))?;
    if needs.wants_more || held.is_none() {
        monitoring.call_method0("restart_events")?;
    }
    for code in &needs.lined {
        if !LINED.lock().iter().any(|lined| lined.is(&**code)) {
            LINED.lock().push(code.clone());
            monitoring.call_method1("set_local_events", (tool, &**code, api.lines))?;
        }
    }
    Ok(())
}

impl Api {
    pub fn new<'py>(
        py: Python<'py>,
        starts: &[&str],
        named: impl IntoIterator<Item = (&'static str, Bound<'py, PyCFunction>)>,
    ) -> PyResult<Self> {
        let monitoring = import(py, "sys")?.getattr("monitoring")?;
        let event = |name: &str| monitoring.getattr("events")?.getattr(name)?.extract::<u32>();
        let callbacks =
            named.into_iter().map(|(name, callback)| Ok((event(name)?, callback.into_any().unbind())));
        Ok(Self {
            callbacks: callbacks.collect::<PyResult<_>>()?,
            starts: starts.iter().copied().map(event).sum::<PyResult<_>>()?,
            lines: event("LINE")? | event("JUMP")?,
            returns: event("PY_RETURN")?,
            disable: monitoring.getattr("DISABLE")?.unbind(),
            monitoring: monitoring.unbind(),
        })
    }

    pub fn claim(&self, py: Python<'_>) -> PyResult<u8> {
        let is_ours = |id: &u8| self.monitoring.call_method1(py, "use_tool_id", (*id, "hopstep")).is_ok();
        let tool = TOOL_IDS.into_iter().find(is_ours);
        let tool = tool.ok_or_else(|| PyRuntimeError::new_err("sys.monitoring has no free tool id"))?;
        for (event, callback) in &self.callbacks {
            self.monitoring.call_method1(py, "register_callback", (tool, event, callback))?;
        }
        Ok(tool)
    }

    pub fn release(&self, py: Python<'_>, tool: u8, lined: impl IntoIterator<Item = Shared>) -> PyResult<()> {
        self.monitoring.call_method1(py, "set_events", (tool, 0))?;
        for code in lined {
            self.monitoring.call_method1(py, "set_local_events", (tool, &*code, 0))?;
        }
        for (event, _) in &self.callbacks {
            self.monitoring.call_method1(py, "register_callback", (tool, event, py.None()))?;
        }
        self.monitoring.call_method1(py, "free_tool_id", (tool,)).map(drop)
    }
}

pub(super) type Reply = PyResult<Option<Py<PyAny>>>;

fn dispatch(code: &Bound<'_, PyAny>, event: Event) -> Reply {
    dispatch_with(code, event, None)
}

fn dispatch_with(code: &Bound<'_, PyAny>, event: Event, value: Option<&Bound<'_, PyAny>>) -> Reply {
    let (py, code) = (code.py(), address(code));
    if events::matters(py, code, event) {
        events::dispatch(py, code, event, value)?;
    } else if !(is_active() && state::with(|state| state.wants(code, event))) {
        return Ok(Some(api(py)?.disable.clone_ref(py)));
    }
    Ok(None)
}

#[pyfunction]
fn on_start(code: &Bound<'_, PyAny>, _offset: i64) -> Reply {
    dispatch(code, Event::Start)
}

#[pyfunction]
fn on_line(code: &Bound<'_, PyAny>, line: i64) -> Reply {
    dispatch(code, Event::Line(line.max(0) as u32))
}

#[pyfunction]
fn on_jump(code: &Bound<'_, PyAny>, _from: i64, _to: i64) -> Reply {
    dispatch(code, Event::Jump)
}

#[pyfunction]
fn on_return(code: &Bound<'_, PyAny>, _offset: i64, value: &Bound<'_, PyAny>) -> Reply {
    dispatch_with(code, Event::Return, Some(value))
}

/// This event and the next cannot be switched off by place.
#[pyfunction]
fn on_throw(code: &Bound<'_, PyAny>, _offset: i64, _exception: &Bound<'_, PyAny>) -> PyResult<()> {
    dispatch(code, Event::Start).map(drop)
}

#[pyfunction]
fn on_unwind(code: &Bound<'_, PyAny>, _offset: i64, _exception: &Bound<'_, PyAny>) -> PyResult<()> {
    dispatch(code, Event::Return).map(drop)
}
