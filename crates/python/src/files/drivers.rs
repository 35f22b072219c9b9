//! What the check of repeated statements needs of the drivers of databases.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString, PyTuple, PyType};

use crate::state::dict_of;

/// Unlike `setattr`, it can change a native class. A subclass would miss the cursors that the driver makes itself.
#[pyfunction]
pub fn replace_method(kind: &Bound<'_, PyType>, name: &str, method: &Bound<'_, PyAny>) -> PyResult<()> {
    dict_of(kind).map(|it| it.set_item(name, method)).transpose()?;
    // SAFETY: it is a class, and Python's lock is held.
    unsafe { ffi::PyType_Modified(kind.as_type_ptr()) };
    Ok(())
}

/// What this call of a driver's method sends. `None` for SQLite, whose file is not known here.
#[pyfunction]
pub fn statement_of(owner: &Bound<'_, PyAny>, method: &str, args: &Bound<'_, PyTuple>) -> Option<String> {
    if method.starts_with("flush") {
        return Some(format!("{method}()"));
    }
    // SQLAlchemy gives its dialect and a context.
    let first = args.get_item(0).ok()?;
    let kind = first.getattr("name").or_else(|_| owner.getattr("db")?.getattr("vendor"));
    if kind.is_ok_and(|it| it.eq("sqlite").unwrap_or(false)) {
        return None;
    }
    let text = args.get_item(1).and_then(|it| it.getattr("statement")).unwrap_or(first);
    let rendered = match text.getattr("strings") {
        Ok(strings) => render_template(&text, &strings, owner),
        Err(_) => text.call_method1("as_string", (owner,)),
    };
    let text = rendered.unwrap_or(text);
    match text.cast::<PyBytes>() {
        Ok(bytes) => Some(String::from_utf8_lossy(bytes.as_bytes()).into()),
        Err(_) => text.extract().ok(),
    }
}

/// Only psycopg takes a template string. It cannot render one with a value that has only a binary form.
fn render_template<'py>(
    template: &Bound<'py, PyAny>,
    strings: &Bound<'py, PyAny>,
    cursor: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let whole = cursor.py().import("psycopg.sql")?.call_method1("as_string", (template, cursor));
    whole.or_else(|_| PyString::new(cursor.py(), "%s").call_method1("join", (strings,)))
}
