//! What a testing library has put in place of the network or the clock. That cannot travel, so a task that would
//! use the real one raises. See journal/1887-a-test-double-stayed-at-home.md.

use pyo3::prelude::*;
use pyo3::types::PyString;

use super::part::dict_of;
use super::patches::Patch;
use crate::{bundle, imported};

/// A module, the steps to what is replaced, and the library that does so.
type Double = (&'static str, &'static [&'static str], &'static str);

const OF_NETWORK: [Double; 4] = [
    ("requests.adapters", &["HTTPAdapter", "send"], "responses"),
    ("requests.sessions", &["Session", "send"], "requests_mock"),
    ("httpcore", &["ConnectionPool", "handle_request"], "respx"),
    ("httpcore", &["AsyncConnectionPool", "handle_async_request"], "respx"),
];
const OF_CLOCK: Double = ("time", &["time"], "freezegun");
/// Each with the most arguments with which it does so.
const READING_CLOCK: [(&str, usize); 7] =
    [("now", 1), ("today", 0), ("utcnow", 0), ("time", 0), ("time_ns", 0), ("localtime", 0), ("gmtime", 0)];

fn find<'py>(py: Python<'py>, module: &str, steps: &[&str]) -> Option<Bound<'py, PyAny>> {
    let module = imported!(py, "sys", "modules").ok()?.get_item(module).ok()?;
    steps.iter().try_fold(module, |it, name| dict_of(&it)?.get_item(name).ok()?)
}

/// It goes by the globals, as a wrapper takes the module of what it wraps.
fn is_from(function: &Bound<'_, PyAny>, library: &str) -> bool {
    let home = || function.getattr("__globals__")?.get_item("__name__")?.extract::<String>();
    super::is_function(function) && home().is_ok_and(|it| bundle::top_level(&it) == library)
}

/// False if the import of one of the task's modules may have started it, as a worker's then does.
fn is_clients<'a>(
    py: Python<'_>,
    (module, steps, library): Double,
    homes: impl Iterator<Item = &'a str>,
) -> bool {
    let starts = |text: String| {
        text.contains(library)
            && text.lines().any(|it| !it.starts_with([' ', '\t']) && it.contains(".start()"))
    };
    find(py, module, steps).is_some_and(|it| is_from(&it, library))
        && !homes.filter(|it| *it != bundle::MAIN).map(bundle::imported_text).any(starts)
}

/// Each holder, with the name in it.
pub fn places(py: Python<'_>) -> impl Iterator<Item = (Bound<'_, PyAny>, &'static str)> {
    OF_NETWORK.into_iter().chain([OF_CLOCK]).filter_map(move |(module, steps, _)| {
        let (name, above) = steps.split_last()?;
        Some((find(py, module, above)?, *name))
    })
}

/// As patches: stand-ins that raise in place of each real request.
pub fn stand_ins<'a>(py: Python<'_>, homes: impl Iterator<Item = &'a str> + Clone) -> PyResult<Vec<Patch>> {
    let stand_in = |(module, steps, library): Double| {
        let problem = format!(
            "{library} answers the client's requests, and cannot be sent to a task, which would make a real one. \
             Start it in the task, or patch the function that makes the request"
        );
        let value = imported!(py, "hopstep._modules._unshipped", "Unshipped")?.call1((problem,))?;
        Ok((
            format!("{module}:{}", steps[0]),
            PyString::new(py, steps[1]).into_any().unbind(),
            value.unbind(),
        ))
    };
    OF_NETWORK.into_iter().filter(|it| is_clients(py, *it, homes.clone())).map(stand_in).collect()
}

/// Why a task must not run. It begins with `first`, and its code `calls` some names.
pub fn frozen_clock<'a>(
    py: Python<'_>,
    first: &[Bound<'_, PyAny>],
    homes: impl Iterator<Item = &'a str>,
    calls: impl Fn(&str, usize) -> bool,
) -> Option<String> {
    let has_its_own = || calls("freeze_time", usize::MAX) || first.iter().any(|it| is_from(it, OF_CLOCK.2));
    (is_clients(py, OF_CLOCK, homes) && READING_CLOCK.into_iter().any(|(name, most)| calls(name, most)) && !has_its_own()).then(|| {
        "freezegun has set the client's clock, and cannot be sent to a task, which would read the real one. Call \
         freeze_time in the task or in a worker_process_setup_hook, or pass the time as an argument"
            .to_owned()
    })
}
