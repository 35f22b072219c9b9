//! Queries on one of Python's connections to SQLite.

use pyo3::prelude::*;
use pyo3::types::PyIterator;

use crate::imported;

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// A plain cursor has none of the program's factories or overrides.
fn query<'py>(connection: &Bound<'py, PyAny>, sql: &str) -> PyResult<Bound<'py, PyIterator>> {
    imported!(connection.py(), "_sqlite3", "Cursor")?
        .call1((connection,))?
        .call_method1("execute", (sql,))?
        .try_iter()
}

fn column(connection: &Bound<'_, PyAny>, sql: &str, index: usize) -> PyResult<Vec<String>> {
    let text = imported!(connection.py(), "os", "fsdecode")?;
    query(connection, sql)?.map(|row| text.call1((row?.get_item(index)?,))?.extract()).collect()
}

/// The name and the file of the database in which a statement finds this table, which may be `database.table`.
#[pyfunction]
pub fn database_of(connection: &Bound<'_, PyAny>, table: &str) -> PyResult<Option<(String, String)>> {
    let (given, table) = table.split_once('.').map_or((None, table), |(given, table)| (Some(given), table));
    let listed = |index| column(connection, "pragma database_list", index);
    for (name, file) in listed(1)?.into_iter().zip(listed(2)?) {
        let about = format!("pragma {}.table_info({})", quoted(&name), quoted(table));
        if given.is_none_or(|it| it.eq_ignore_ascii_case(&name)) && !column(connection, &about, 1)?.is_empty()
        {
            return Ok(Some((name, file)));
        }
    }
    Ok(None)
}

/// Whether a careful insert that is about to run would change anything.
///
/// An insert is tried within the program's own, which commits nothing until it ends. If it has added a row, that
/// one must be interrupted, which undoes both. `mark` shows the tracer that the trial is ours.
#[pyfunction]
pub fn sows(connection: &Bound<'_, PyAny>, mark: &str, statement: &str, lock: &Bound<'_, PyAny>) -> bool {
    let trial = || {
        lock.call0()?;
        let before = connection.getattr("total_changes")?;
        // But for the semicolon, Python would begin a transaction.
        query(connection, &format!(";{mark}{statement}"))?.call_method0("fetchall")?;
        connection.getattr("total_changes")?.ne(before)
    };
    trial().unwrap_or(false)
}
