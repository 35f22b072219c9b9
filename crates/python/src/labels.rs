//! A call's labels, to and from Python. A launch inherits them here, so that its own code hears of a limit.

use hopstep_protocol::{BadLabels, Labels, Options};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyString};
use smallvec::SmallVec;

use crate::link::Caller;
use crate::worker::{Attempt, mailbox};

pub fn parse(value: &Bound<'_, PyAny>) -> PyResult<Labels> {
    let refusal = || PyTypeError::new_err(format!("labels must be a dict of strings, not {value:?}"));
    let pairs = value.cast::<PyDict>().map_err(|_| refusal())?.iter().map(|(key, value)| {
        key.cast_into::<PyString>().ok().zip(value.cast_into::<PyString>().ok()).ok_or_else(refusal)
    });
    let pairs: SmallVec<[_; 4]> = pairs.collect::<PyResult<_>>()?;
    let texts = pairs.iter().map(|(key, value)| Ok((key.to_str()?, value.to_str()?)));
    Labels::new(texts.collect::<PyResult<SmallVec<[_; 4]>>>()?).map_err(refused)
}

pub fn to_dict<'py>(py: Python<'py>, labels: &Labels) -> PyResult<Bound<'py, PyDict>> {
    labels.iter().into_py_dict(py)
}

/// In an actor, they are those of the call that the calling code serves.
#[inline]
pub fn current(py: Python<'_>, attempt: &Attempt) -> Labels {
    let of_call = attempt.is_actor.then(|| mailbox::with_current_call(py, |call| call.labels.clone()));
    of_call.flatten().unwrap_or_else(|| attempt.labels.clone())
}

#[inline]
pub fn inherit(py: Python<'_>, caller: &Caller, options: &mut Options) -> PyResult<()> {
    let Some(above) = caller.attempt.as_ref().map(|it| current(py, it)).filter(|it| !it.is_empty()) else {
        return Ok(());
    };
    options.set_labels(above.with(options.labels()).map_err(refused)?);
    Ok(())
}

fn refused(why: BadLabels) -> PyErr {
    PyValueError::new_err(why.to_string())
}
