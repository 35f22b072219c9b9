//! Statements at the prompt, and the engineer's own names. Only for the sandbox.
//!
//! A copy ends with its answer, so each name that an input sets goes home as a pickle, and comes back with any
//! input that mentions it. It keeps its value through steps and across machines, and the job never holds it.

use hopstep_protocol::debug::{Input, Outcome};
use pyo3::exceptions::PyPermissionError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyList, PyModule};

use super::display::type_name;
use super::expression::{namespace, printed};
use super::known::is_builtin;
use crate::frames::{Code, Scope};
use crate::inspect::known::import;
use crate::source;

const MAX_NAME_BYTES: usize = 64 << 20;
const PROMPT: &str = "<prompt>";
const UNCHANGED: &str = "nothing in the debugger can change the job";

/// Whether the text is one expression, and not statements.
pub(crate) fn is_expression(py: Python<'_>, text: &str) -> bool {
    source::parse(py, text.trim(), "eval").is_ok()
}

/// Whether the frame has this name. The engineer's own never hide it.
fn is_tasks(py: Python<'_>, scope: &Scope, name: &str) -> PyResult<bool> {
    Ok(scope.locals.bind(py).contains(name)? || scope.globals.bind(py).contains(name)?)
}

/// The frame's names, and those of the input's own that they leave free.
pub(crate) fn names<'py>(py: Python<'py>, scope: &Scope, input: &Input) -> PyResult<Bound<'py, PyDict>> {
    let (names, mut globals) = (namespace(py, scope)?.copy()?, Vec::new());
    for (name, pickle) in &input.scratch {
        if !is_tasks(py, scope, name)? {
            names.set_item(name, load(py, pickle, &mut globals)?.get_item(0)?)?;
        }
    }
    // A function that was defined at the prompt sees them as they are now, not as they were pickled.
    globals.iter().try_for_each(|it| it.call_method1("update", (&names,)).map(drop))?;
    Ok(names)
}

/// `globals` gains those of each function in it that was defined at the prompt.
fn load<'py>(
    py: Python<'py>,
    pickle: &[u8],
    globals: &mut Vec<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let file = import(py, "_io")?.call_method1("BytesIO", (PyBytes::new(py, pickle),))?;
    let unpickler = import(py, "pickle")?.call_method1("Unpickler", (file,))?;
    let value = unpickler.call_method0("load")?;
    for part in unpickler.getattr("memo")?.call_method0("copy")?.cast::<PyDict>()?.values() {
        if is_builtin(&part, &["function"]) && Code(part.getattr("__code__")?).file()? == PROMPT {
            globals.push(part.getattr("__globals__")?);
        }
    }
    Ok(value)
}

pub(crate) fn pickle(value: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    let pickle = import(value.py(), "hopstep._pickles._pickler")?.call_method1("dumps", (value,))?;
    Ok(pickle.cast::<PyBytes>()?.as_bytes().to_vec())
}

/// Runs the input. Gives the value of its last statement, if that is an expression, and the names that it set.
pub(crate) fn run<'py>(
    py: Python<'py>,
    scope: &Scope,
    input: &Input,
) -> PyResult<(Option<Bound<'py, PyAny>>, Outcome)> {
    let (builtins, names) = (import(py, "builtins")?, names(py, scope, input)?);
    let before = names.copy()?;
    let tree = source::parse(py, input.text.trim(), "exec")?;
    let body = tree.getattr("body")?.cast_into::<PyList>()?;
    let last = body.iter().next_back();
    if let Some(name) = last.as_ref().map(|last| assigned_variable(last, scope)).transpose()?.flatten() {
        let why = format!("{name} is the task's own, and {UNCHANGED}. Choose another name");
        return Err(PyPermissionError::new_err(why));
    }
    let evaluate = |tree: &Bound<'py, PyAny>, mode: &str| {
        builtins.call_method1("eval", (builtins.call_method1("compile", (tree, PROMPT, mode))?, &names))
    };
    let last = last.filter(|last| type_name(last) == "Expr");
    last.as_ref().map(|_| body.del_item(body.len() - 1)).transpose()?;
    evaluate(&tree, "exec")?;
    let as_expression =
        |last: Bound<'py, PyAny>| import(py, "_ast")?.call_method1("Expression", (last.getattr("value")?,));
    let value = last.map(|last| evaluate(&as_expression(last)?, "eval")).transpose()?;
    Ok((value, changes(scope, input, &before, &names)?))
}

/// The task's variable that this statement would only seem to change.
fn assigned_variable(statement: &Bound<'_, PyAny>, scope: &Scope) -> PyResult<Option<String>> {
    let mut targets: Vec<Bound<'_, PyAny>> = match type_name(statement).as_str() {
        "Assign" | "Delete" => statement.getattr("targets")?.extract()?,
        "AugAssign" | "AnnAssign" => vec![statement.getattr("target")?],
        _ => Vec::new(),
    };
    while let Some(target) = targets.pop() {
        match type_name(&target).as_str() {
            "Name" => {
                let name: String = target.getattr("id")?.extract()?;
                if is_tasks(target.py(), scope, &name)? {
                    return Ok(Some(name));
                }
            }
            "Attribute" | "Subscript" | "Starred" => targets.push(target.getattr("value")?),
            "Tuple" | "List" => targets.extend(target.getattr("elts")?.cast::<PyList>()?),
            _ => {}
        }
    }
    Ok(None)
}

/// What the session must keep or forget. Its `printed` holds remarks on what will not last.
fn changes(
    scope: &Scope,
    input: &Input,
    before: &Bound<'_, PyDict>,
    after: &Bound<'_, PyDict>,
) -> PyResult<Outcome> {
    let (py, mut outcome) = (after.py(), Outcome::default());
    for (name, _) in &input.scratch {
        if !after.contains(name)? && !is_tasks(py, scope, name)? {
            outcome.scratch.push((name.clone(), None));
        }
    }
    for (name, value) in after.copy()? {
        let Some(name) = name.extract::<String>().ok().filter(|name| !name.starts_with("__")) else {
            continue;
        };
        let is_same = before.get_item(&name)?.is_some_and(|old| old.is(&value));
        if is_tasks(py, scope, &name)? {
            outcome.printed.extend((!is_same).then(|| format!("({name} is as it was: {UNCHANGED})\n")));
            continue;
        }
        // One that is the same object may have been changed in place.
        let submodules = submodules(&value, &input.text)?;
        if is_same && value.is_instance_of::<PyModule>() && submodules.is_empty() {
            continue;
        }
        let pickled =
            pickle((value, submodules).into_pyobject(py)?.as_any()).map_err(|error| printed(py, &error));
        let fits = |bytes: Vec<u8>| match bytes.len() {
            ..=MAX_NAME_BYTES => Ok(bytes),
            _ => Err(format!("it is over the limit of {} MiB", MAX_NAME_BYTES >> 20)),
        };
        match pickled.and_then(fits) {
            Ok(bytes) if input.scratch.iter().any(|(its, old)| *its == name && *old == bytes) => {}
            Ok(bytes) => outcome.scratch.push((name, Some(bytes.into()))),
            Err(why) => {
                outcome.printed += &format!("({name} is not kept: {why})\n");
                outcome.scratch.push((name, None));
            }
        }
    }
    Ok(outcome)
}

/// After `import a.b`, the name `a` must bring `a.b` with it.
fn submodules<'py>(value: &Bound<'py, PyAny>, text: &str) -> PyResult<Vec<Bound<'py, PyModule>>> {
    let Ok(module) = value.cast::<PyModule>() else { return Ok(Vec::new()) };
    let prefix = format!("{}.", module.name()?);
    let dotted = text.split(|letter: char| !letter.is_alphanumeric() && !"_.".contains(letter));
    let inside = dotted.filter(|name| name.starts_with(&prefix));
    Ok(inside.filter_map(|name| super::known::loaded(value.py(), name)).collect())
}
