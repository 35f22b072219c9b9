//! Events from `sys.monitoring`, on Python 3.12 and later.
//!
//! Events are on for all code, and each place switches itself off the first time that nobody wants it.
//! So code with no breakpoint runs at full speed, and frames that are already running need no search.

use parking_lot::Mutex;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::events::{self, Event};
use crate::frames::address;
use crate::guard::is_active;
use crate::state;

/// The ids that CPython assigns to no kind of tool, then the one for debuggers.
const TOOL_IDS: [u8; 3] = [4, 3, 0];

/// Set while events are on.
static TOOL: Mutex<Option<u8>> = Mutex::new(None);

struct Api {
    monitoring: Py<PyAny>,
    disable: Py<PyAny>,
    /// These live for good, as a resumed thread may still be inside one when events go off.
    callbacks: Vec<(u32, Py<PyAny>)>,
}

fn api(py: Python<'_>) -> PyResult<&Api> {
    static API: PyOnceLock<Api> = PyOnceLock::new();
    API.get_or_try_init(py, || {
        let monitoring = py.import("sys")?.getattr("monitoring")?;
        let named = [
            ("PY_START", wrap_pyfunction!(on_start, py)?),
            ("LINE", wrap_pyfunction!(on_line, py)?),
            ("JUMP", wrap_pyfunction!(on_jump, py)?),
            ("PY_RETURN", wrap_pyfunction!(on_return, py)?),
            ("PY_UNWIND", wrap_pyfunction!(on_unwind, py)?),
        ];
        let mut callbacks = Vec::new();
        for (name, callback) in named {
            callbacks.push((
                monitoring.getattr("events")?.getattr(name)?.extract()?,
                callback.into_any().unbind(),
            ));
        }
        Ok(Api {
            disable: monitoring.getattr("DISABLE")?.unbind(),
            monitoring: monitoring.unbind(),
            callbacks,
        })
    })
}

pub(super) fn sync(py: Python<'_>, wanted: bool, wants_more: bool) -> PyResult<()> {
    let tool = *TOOL.lock();
    if tool.is_none() && !wanted {
        return Ok(());
    }
    let api = api(py)?;
    let monitoring = api.monitoring.bind(py);
    match tool {
        None => {
            let is_ours = |id: &u8| monitoring.call_method1("use_tool_id", (*id, "hopstep")).is_ok();
            let tool = TOOL_IDS.into_iter().find(is_ours);
            let tool = tool.ok_or_else(|| PyRuntimeError::new_err("sys.monitoring has no free tool id"))?;
            *TOOL.lock() = Some(tool);
            for (event, callback) in &api.callbacks {
                monitoring.call_method1("register_callback", (tool, event, callback))?;
            }
            let events: u32 = api.callbacks.iter().map(|(event, _)| event).sum();
            monitoring.call_method1("set_events", (tool, events))?;
            monitoring.call_method0("restart_events")?;
        }
        Some(tool) if !wanted => {
            *TOOL.lock() = None;
            monitoring.call_method1("set_events", (tool, 0))?;
            for (event, _) in &api.callbacks {
                monitoring.call_method1("register_callback", (tool, event, py.None()))?;
            }
            monitoring.call_method1("free_tool_id", (tool,))?;
        }
        Some(_) if wants_more => drop(monitoring.call_method0("restart_events")?),
        Some(_) => {}
    }
    Ok(())
}

type Reply = PyResult<Option<Py<PyAny>>>;

fn dispatch(code: &Bound<'_, PyAny>, event: Event) -> Reply {
    let (py, code) = (code.py(), address(code));
    if events::matters(py, code, event) {
        events::dispatch(py, code, event)?;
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
fn on_return(code: &Bound<'_, PyAny>, _offset: i64, _value: &Bound<'_, PyAny>) -> Reply {
    dispatch(code, Event::Return { raised: false })
}

/// This event cannot be switched off by place.
#[pyfunction]
fn on_unwind(code: &Bound<'_, PyAny>, _offset: i64, _exception: &Bound<'_, PyAny>) -> PyResult<()> {
    dispatch(code, Event::Return { raised: true }).map(drop)
}
