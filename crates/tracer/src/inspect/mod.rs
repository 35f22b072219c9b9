//! Looks at values without changing them: in place where no user code would run, otherwise in the sandbox.

pub(crate) mod attributes;
mod calls;
pub(crate) mod catch;
pub(crate) mod display;
pub(crate) mod expression;
pub(crate) mod home;
mod implied;
mod in_place;
pub(crate) mod known;
pub(crate) mod members;
mod plain;
pub(crate) mod question;
mod reprs;
pub(crate) mod sandbox;
pub(crate) mod statements;
mod syntax;

use hopstep_protocol::debug::LaunchFrame;
use pyo3::prelude::*;

use crate::call_ids;
use crate::frames::View;

/// The most frames that a launch records.
pub(crate) const MAX_LAUNCH_FRAMES: usize = 24;
/// How much of their variables it records, the innermost frame's first.
const LAUNCH_VARIABLE_BYTES: usize = 1500;

/// The launching frames as they are now. It holds only text, so it keeps no value alive.
pub(crate) fn snapshot(py: Python<'_>, stack: &[View]) -> PyResult<Vec<LaunchFrame>> {
    let mut spent = 0;
    let mut frames = Vec::new();
    for view in stack.iter().take(MAX_LAUNCH_FRAMES) {
        let mut variables = Vec::new();
        if spent < LAUNCH_VARIABLE_BYTES {
            for (name, value) in members::named(view.scope(py)?.locals.bind(py)) {
                let shown = display::brief(&value);
                spent += name.len() + shown.len();
                variables.push((name, shown));
                if spent >= LAUNCH_VARIABLE_BYTES {
                    break;
                }
            }
        }
        frames.push(LaunchFrame {
            frame: view.shown.clone(),
            call: call_ids::give(&view.live(py))?,
            variables,
        });
    }
    Ok(frames)
}

/// A frame's parameters as they are now, in short.
pub(crate) fn parameters(py: Python<'_>, view: &View) -> PyResult<String> {
    let names = view.live(py).code().parameters()?;
    let locals = view.scope(py)?.locals.into_bound(py);
    let names = names.positional.into_iter().chain(names.star).chain(names.keyword).chain(names.double_star);
    Ok(display::arguments(names.filter_map(|name| {
        let value = locals.get_item(&name).ok()??;
        Some((Some(name.to_string()), value))
    })))
}
