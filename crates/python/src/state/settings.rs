//! Sees a change to the settings that travel, and runs none of the package's Python until there is one.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;

use super::part::unset;
use crate::imported;

/// See `hopstep._process._options.Probe`.
type Probe = (Vec<Py<PyAny>>, Py<PyAny>);

static SERIALS: AtomicU64 = AtomicU64::new(0);
static LATEST: Mutex<Option<Arc<Settings>>> = Mutex::new(None);

pub struct Settings {
    probes: Vec<Probe>,
    /// From `hopstep._process._settings.glance`.
    pub glance: Py<PyAny>,
    cells: usize,
    /// It is the same for as long as those two are. A notebook's new cell may set what is the worker's own.
    pub serial: u64,
}

/// The same one as before, unless something has changed.
pub fn current(py: Python<'_>) -> PyResult<Arc<Settings>> {
    let known = LATEST.lock().clone();
    match known {
        Some(known) if known.holds(py)? => Ok(known),
        _ => read(py),
    }
}

pub fn read(py: Python<'_>) -> PyResult<Arc<Settings>> {
    // The probes come first, so that they show what another thread changes meanwhile.
    let probes = imported!(py, "hopstep._process._settings", "probes")?.call0()?.extract()?;
    let glance = imported!(py, "hopstep._process._settings", "glance")?.call0()?.unbind();
    let cells = imported!(py, "hopstep._modules._sources", "texts")?.call0()?.len()?;
    let known = LATEST.lock().clone();
    let serial = match known {
        Some(it) if it.cells == cells && glance.bind(py).eq(&it.glance)? => it.serial,
        _ => SERIALS.fetch_add(1, Relaxed),
    };
    let settings = Arc::new(Settings { probes, glance, cells, serial });
    let earlier = LATEST.lock().replace(settings.clone());
    drop(earlier);
    Ok(settings)
}

impl Settings {
    fn holds(&self, py: Python<'_>) -> PyResult<bool> {
        for (calls, before) in &self.probes {
            let first = calls[0].bind(py).call0();
            let now =
                first.and_then(|it| calls[1..].iter().try_fold(it, |it, call| call.bind(py).call1((it,))));
            match now.and_then(|now| Ok(now.is(before) || now.eq(before)?)) {
                Ok(true) => {}
                Err(error) if !error.is_instance_of::<PyException>(py) => return Err(error),
                Err(_) if unset(py)?.is(before) => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}
