//! numpy's global generator. Its others are seeded from `os.urandom`, which is taped.

use std::sync::Arc;

use hopstep_protocol::tapes::Entry;
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};

use super::replay::Replay;
use super::{Kind, Tape, key};
use crate::imported;

/// A Mersenne Twister's 624 words and its position.
const TWISTER_BYTES: usize = 625 * 4;

/// The last state that was pickled, as it lay in memory and as its pickle. Asking numpy takes longer than a short task.
static LAST: Mutex<Option<Arc<[Vec<u8>; 2]>>> = Mutex::new(None);

fn loaded(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    imported!(py, "sys", "modules")?.cast::<PyDict>()?.get_item(intern!(py, "numpy.random"))
}

/// As a task begins. False if the module is not loaded.
pub(super) fn note_state(py: Python<'_>, tape: &Tape) -> PyResult<bool> {
    let Some(module) = loaded(py)? else { return Ok(false) };
    let generator = module.call_method0(intern!(py, "get_bit_generator"))?;
    let mut raw = Vec::new();
    if generator.get_type().is(module.getattr(intern!(py, "MT19937"))?) {
        let address: usize =
            generator.getattr(intern!(py, "ctypes"))?.getattr(intern!(py, "state_address"))?.extract()?;
        // SAFETY: numpy gives the address of this generator's state, and `generator` keeps that alive.
        raw.extend(unsafe { std::slice::from_raw_parts(address as *const u8, TWISTER_BYTES) });
    }
    let last = LAST.lock().clone().filter(|last| last[0] == raw);
    let state = match last {
        Some(last) => last,
        None => {
            let state = module.call_method1("get_state", (false,))?;
            // A normal number that is left over can be drawn with no change to the words.
            let is_all = !raw.is_empty() && !state.get_item("has_gauss")?.is_truthy()?;
            let state = Arc::new([raw, imported!(py, "_pickle", "dumps")?.call1((state,))?.extract()?]);
            *LAST.lock() = is_all.then(|| state.clone());
            state
        }
    };
    tape.write(key(Kind::Numpy, []), &Entry::Pickle(&state[1]));
    Ok(true)
}

/// As a task ends that began without the module.
pub(super) fn note_import(py: Python<'_>, tape: &Tape) {
    if loaded(py).is_ok_and(|module| module.is_some()) {
        tape.write(key(Kind::Numpy, []), &Entry::Bytes(&[]));
    }
}

pub(super) fn restore(py: Python<'_>, replay: &Replay) -> PyResult<()> {
    let renew = |module: &Bound<'_, PyAny>, kind: &str| {
        module.call_method1("set_bit_generator", (module.call_method0(kind)?,)).map(drop)
    };
    match (replay.take(key(Kind::Numpy, [])), loaded(py)?) {
        (Some(Entry::Pickle(state)), _) => {
            // Another task may have imported it, so this machine need not have it.
            let Ok(module) = super::readings::untaped(|| py.import("numpy.random")) else { return Ok(()) };
            let state = imported!(py, "_pickle", "loads")?.call1((PyBytes::new(py, state),))?;
            let kind: String = state.get_item("bit_generator")?.extract()?;
            super::readings::untaped(|| renew(&module, &kind))?;
            module.call_method1("set_state", (state,)).map(drop)
        }
        // The task imported it, and this draws the seed that the import drew.
        (Some(_), Some(module)) => renew(&module, "MT19937"),
        _ => Ok(()),
    }
}
