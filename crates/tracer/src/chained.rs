//! The errors that a failure wraps, and their frames.

use hopstep_protocol::debug::ChainedError;
use pyo3::ffi;
use pyo3::prelude::*;

use crate::frames::{View, share, stack_of_error};
use crate::hooks::EXCEPTION;
use crate::inspect::display;

/// A chain can be a ring.
const MOST: usize = 32;

/// Oldest first, as a traceback prints them. The last is the stop's own.
fn chain(py: Python<'_>, view: &View) -> Vec<PyErr> {
    let own = view.outcome.as_ref().filter(|(name, _)| *name == EXCEPTION);
    let earlier = |error: &PyErr| {
        let value = error.value(py);
        let is_hidden = value.getattr("__suppress_context__").and_then(|it| it.is_truthy()).unwrap_or(true);
        // SAFETY: it is an exception, and the call gives a new reference or null.
        let context =
            unsafe { Bound::from_owned_ptr_or_opt(py, ffi::PyException_GetContext(value.as_ptr())) };
        error.cause(py).or(context.filter(|_| !is_hidden).map(PyErr::from_value))
    };
    let own = own.map(|(_, it)| PyErr::from_value(it.bind(py).clone()));
    let mut all = Vec::from_iter(std::iter::successors(own, earlier).take(MOST));
    all.reverse();
    all
}

pub(crate) fn list(py: Python<'_>, view: &View) -> PyResult<Vec<ChainedError>> {
    let describe = |error: &PyErr| {
        let frames = stack_of_error(py, error)?.into_iter().map(|it| it.shown).collect();
        Ok(ChainedError { text: display::exception(py, error), frames })
    };
    chain(py, view).iter().map(describe).collect()
}

pub(crate) fn frame(py: Python<'_>, view: &View, number: u32, index: u32) -> PyResult<Option<View>> {
    let Some(error) = chain(py, view).into_iter().nth(number as usize) else { return Ok(None) };
    let outcome = Some((EXCEPTION, share(error.value(py))));
    Ok(stack_of_error(py, &error)?.into_iter().nth(index as usize).map(|mut it| {
        it.outcome = outcome;
        it
    }))
}
