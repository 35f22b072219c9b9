//! Whether the program's code is in the middle of something that the end of its process would leave half done.

use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::{bundle, imported};

/// These change only the process. Any other call may have begun something outside it.
const CONTAINED: [&str; 8] = [
    "os.environ.",
    "os.getenv",
    "os.putenv",
    "os.path.",
    "sys.path.",
    "load_dotenv",
    "dotenv.load_dotenv",
    "logging.getLogger",
];

/// Of every thread.
fn frames(py: Python<'_>) -> PyResult<Vec<Bound<'_, PyAny>>> {
    let innermost = imported!(py, "sys", "_current_frames")?.call0()?.cast_into::<PyDict>()?.values();
    let stack = |frame| {
        std::iter::successors(Some(frame), |it: &Bound<'_, PyAny>| {
            it.getattr("f_back").ok().filter(|it| !it.is_none())
        })
    };
    Ok(innermost.iter().flat_map(stack).collect())
}

/// Its module's name, and its function's.
fn place(frame: &Bound<'_, PyAny>) -> PyResult<(String, String)> {
    let globals = frame.getattr("f_globals")?;
    // By its `__name__`, the fork server's module would be taken for the script.
    let module = globals.get_item("__spec__").and_then(|it| it.getattr("name"));
    let module = module.or_else(|_| globals.get_item("__name__")).and_then(|it| it.extract());
    Ok((module.unwrap_or_default(), frame.getattr("f_code")?.getattr("co_name")?.extract()?))
}

pub fn is_in_set_up_hook(py: Python<'_>) -> PyResult<bool> {
    let places = frames(py)?.iter().map(place).collect::<PyResult<Vec<_>>>()?;
    Ok(places
        .iter()
        .any(|(module, function)| module == "hopstep._modules._restore" && function == "_run_hook"))
}

/// Whether all of the program's code that is under way is modules that have yet to get past their imports.
pub fn has_only_imported(py: Python<'_>) -> PyResult<bool> {
    for frame in frames(py)? {
        let (module, function) = place(&frame)?;
        if module != bundle::MAIN && !bundle::is_bundled(&module) {
            continue;
        }
        let Some(text) = bundle::bundled_text(&module).filter(|_| function == "<module>") else {
            return Ok(false);
        };
        if acts_by(py, &text, frame.getattr("f_lineno")?.extract()?)? {
            return Ok(false);
        }
    }
    Ok(!is_in_set_up_hook(py)?)
}

/// Whether a call, a decorator or a `with` is on this line or above it.
fn acts_by(py: Python<'_>, text: &str, line: u32) -> PyResult<bool> {
    let tree = hopstep_discreet::parse(py, text, "exec")?;
    for node in imported!(py, "ast", "walk")?.call1((tree,))?.try_iter()? {
        let node = node?;
        let first = node.getattr("decorator_list").and_then(|it| it.get_item(0)).ok();
        let start = first.as_ref().unwrap_or(&node).getattr("lineno").and_then(|it| it.extract::<u32>());
        let acts = match node.get_type().name()?.to_str()? {
            _ if !start.is_ok_and(|it| it <= line) => false,
            "Call" => {
                let called: String =
                    imported!(py, "ast", "unparse")?.call1((node.getattr("func")?,))?.extract()?;
                !CONTAINED.iter().any(|it| called == *it || it.ends_with('.') && called.starts_with(it))
            }
            "With" => true,
            _ => first.is_some(),
        };
        if acts {
            return Ok(true);
        }
    }
    Ok(false)
}
