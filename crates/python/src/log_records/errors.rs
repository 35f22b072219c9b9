//! A record's exception travels with its frames and its causes, which its own pickle leaves out.

use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyBytes, PyTuple};

use crate::imported;

const MOST_ERRORS: usize = 64;
const LINKS: [&str; 2] = ["__cause__", "__context__"];

/// The first and last line, and the first and last column.
type Span = (Option<u32>, Option<u32>, Option<u32>, Option<u32>);
/// A file, a function, its module, the line, and the span if there is one.
type Frame<'py> = (Bound<'py, PyAny>, Bound<'py, PyAny>, Option<String>, u32, Span);
/// The pickles, the frames, whether the context is hidden, and the places of the `LINKS` and of a group's members.
type Packed<'py> = (Bound<'py, PyAny>, Vec<Frame<'py>>, bool, Vec<Option<usize>>);

fn members<'py>(error: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let is_group = error.is_instance(imported!(error.py(), "builtins", "BaseExceptionGroup")?)?;
    if is_group { error.getattr("exceptions")?.extract() } else { Ok(Vec::new()) }
}

/// The error comes first, and then those that it leads to.
#[pyfunction]
pub fn pack_error<'py>(error: Bound<'py, PyAny>, traceback: Bound<'py, PyAny>) -> PyResult<Vec<Packed<'py>>> {
    let pickles_of = imported!(error.py(), "hopstep._pickles._errors", "_pickles_of")?;
    let mut errors = Vec::from_iter(Some(error).filter(|it| !it.is_none()));
    let (mut packed, mut given) = (Vec::new(), Some(traceback));
    while let Some(error) = errors.get(packed.len()).cloned().filter(|_| packed.len() < MOST_ERRORS) {
        let others = [error.getattr(LINKS[0])?, error.getattr(LINKS[1])?].into_iter().chain(members(&error)?);
        let places = others.map(|other| {
            (!other.is_none()).then(|| {
                errors.iter().position(|it| it.is(&other)).unwrap_or_else(|| {
                    errors.push(other);
                    errors.len() - 1
                })
            })
        });
        let frames = frames(given.take().map_or_else(|| error.getattr("__traceback__"), Ok)?)?;
        let hides_context = error.getattr("__suppress_context__")?.is_truthy()?;
        packed.push((pickles_of.call1((&error,))?, frames, hides_context, places.collect()));
    }
    Ok(packed)
}

fn frames(mut traceback: Bound<'_, PyAny>) -> PyResult<Vec<Frame<'_>>> {
    let mut frames = Vec::new();
    while !traceback.is_none() {
        let frame = traceback.getattr("tb_frame")?;
        let code = frame.getattr("f_code")?;
        let mut spans = code.call_method0("co_positions")?.try_iter()?;
        let offset = traceback.getattr("tb_lasti")?.extract::<usize>().ok();
        frames.push((
            code.getattr("co_filename")?,
            code.getattr("co_name")?,
            frame.getattr("f_globals")?.get_item("__name__").ok().and_then(|it| it.extract().ok()),
            traceback.getattr("tb_lineno")?.extract().unwrap_or(0),
            offset.and_then(|it| spans.nth(it / 2)?.ok()?.extract().ok()).unwrap_or_default(),
        ));
        traceback = traceback.getattr("tb_next")?;
    }
    Ok(frames)
}

/// As `sys.exc_info` gives it.
#[pyfunction]
pub fn unpack_error<'py>(packed: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyTuple>> {
    let (py, packed) = (packed.py(), packed.extract::<Vec<Packed>>()?);
    let restore = imported!(py, "hopstep._pickles._errors", "_restore")?;
    let mut errors = packed.iter().map(|it| restore.call1((&it.0,))).collect::<PyResult<Vec<_>>>()?;
    for (at, (.., places)) in packed.iter().enumerate() {
        for (member, place) in members(&errors[at])?.into_iter().zip(&places[LINKS.len()..]) {
            if let Some(copy) = place.and_then(|it| errors.get_mut(it)) {
                *copy = member;
            }
        }
    }
    // A class may forbid assignments.
    let set = imported!(py, "builtins", "BaseException")?.getattr("__setattr__")?;
    for (error, (_, frames, hides_context, places)) in errors.iter().zip(packed) {
        for (name, place) in LINKS.into_iter().zip(places) {
            set.call1((error, name, place.and_then(|it| errors.get(it))))?;
        }
        set.call1((error, "__suppress_context__", hides_context))?;
        set.call1((error, "__traceback__", frames.into_iter().try_rfold(py.None().into_bound(py), link)?))?;
    }
    let Some(error) = errors.first() else { return PyTuple::new(py, [None::<bool>; 3]) };
    (error.get_type(), error, error.getattr("__traceback__")?).into_pyobject(py)
}

/// Python makes frames only for code, so this is that of a generator which never starts.
fn link<'py>(next: Bound<'py, PyAny>, frame: Frame<'py>) -> PyResult<Bound<'py, PyAny>> {
    let (py, (file, name, module, line, span)) = (next.py(), frame);
    let function = py.eval(c"lambda: (yield)", Some(&[("__name__", module)].into_py_dict(py)?), None)?;
    let changes = [("co_filename", file), ("co_name", name)].into_py_dict(py)?;
    changes.set_item("co_firstlineno", line)?;
    changes.set_item("co_linetable", PyBytes::new(py, &line_table(line, span)))?;
    let code = function.getattr("__code__")?.call_method("replace", (), Some(&changes))?;
    function.setattr("__code__", code)?;
    imported!(py, "types", "TracebackType")?.call1((next, function.call0()?.getattr("gi_frame")?, 0, line))
}

/// One entry of the long form, for eight instructions. See InternalDocs/code_objects.md in CPython.
fn line_table(line: u32, (_, last_line, column, last_column): Span) -> Vec<u8> {
    let mut table = vec![0xF7, 0];
    let columns = [column, last_column].map(|it| it.map_or(0, |it| it + 1));
    for mut number in [last_line.unwrap_or(line).saturating_sub(line), columns[0], columns[1]] {
        while number >= 64 {
            table.push(64 | (number & 63) as u8);
            number >>= 6;
        }
        table.push(number as u8);
    }
    table
}
