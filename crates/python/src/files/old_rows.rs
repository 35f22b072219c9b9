//! The rows that a worker first found in a SQLite file. Its exit handlers do not put those back over another's.
//!
//! See journal/1560-exit-handlers-put-old-rows-back.md.

use std::hash::{Hash, Hasher};

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use rustc_hash::{FxHashMap, FxHashSet, FxHasher};

use super::sqlite::{column, query, quoted};
use crate::imported;

/// A larger table is not guarded, as each worker reads it.
const MOST_BYTES: usize = 1 << 20;

#[pyclass(frozen, module = "hopstep._core")]
pub struct OldRows {
    path: Py<PyAny>,
    /// No Python runs under this lock.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_read: bool,
    is_exiting: bool,
    /// Less those that this worker's tasks have written, and those that a handler has read again.
    tables: FxHashMap<String, Table>,
    /// The one that is running, in lower case and less its strings.
    statement: String,
}

#[derive(Default)]
struct Table {
    rows: FxHashSet<u64>,
    /// Those that a handler has deleted along with all others.
    removed: FxHashSet<u64>,
    is_emptied: bool,
    is_reported: bool,
}

impl State {
    fn forget_named(&mut self, text: &str) {
        let is_word = |it: char| it.is_alphanumeric() || it == '_';
        self.tables.retain(|name, _| {
            let is_whole = |(at, it): (usize, &str)| {
                !text[..at].ends_with(is_word) && !text[at + it.len()..].starts_with(is_word)
            };
            !text.match_indices(&name.to_lowercase()).any(is_whole)
        });
    }

    /// Whether the statement may make a new value from the old one.
    fn computes(&self) -> bool {
        let operators = self.statement.match_indices(['+', '-', '*', '/', '|']);
        operators.map(|(at, _)| self.statement[..at].trim_end()).any(|it| !it.ends_with(['=', ',', '(']))
    }
}

/// With about how many bytes it has.
fn digest(row: &Bound<'_, PyTuple>) -> PyResult<(u64, usize)> {
    let (mut hasher, mut bytes) = (FxHasher::default(), 0);
    for value in row {
        value.hash()?.hash(&mut hasher);
        bytes += 32 + value.len().unwrap_or(0);
    }
    Ok((hasher.finish(), bytes))
}

fn read(connection: &Bound<'_, PyAny>, table: &str) -> PyResult<Option<Table>> {
    let (mut rows, mut total) = (FxHashSet::default(), 0);
    for row in query(connection, &format!("select * from {}", quoted(table)))? {
        let (row, bytes) = digest(row?.cast()?)?;
        rows.insert(row);
        total += bytes;
        if total > MOST_BYTES {
            return Ok(None);
        }
    }
    Ok(Some(Table { rows, ..Table::default() }))
}

/// Each is a verb, and when a row is to be passed over.
fn conditions(connection: &Bound<'_, PyAny>, table: &str) -> PyResult<Vec<(&'static str, String)>> {
    let (name, label) = (quoted(table), format!("'{}'", table.replace('\'', "''")));
    let columns = column(connection, &format!("select name from pragma_table_info({label})"), 0)?;
    let row = |side| Vec::from_iter(columns.iter().map(|it| format!("{side}.{}", quoted(it)))).join(", ");
    let asks = |question: &str, side| format!("hopstep_asks('{question}', {label}, {})", row(side));
    let mut clashes = vec!["0".to_owned()];
    for index in
        column(connection, &format!("select name from pragma_index_list({label}) where \"unique\""), 0)?
    {
        let keys = column(connection, &format!("pragma index_info({})", quoted(&index)), 2)?;
        let equal = Vec::from_iter(keys.iter().map(|it| format!("{0} = new.{0}", quoted(it)))).join(" and ");
        clashes.push(format!("exists (select 1 from main.{name} where {equal})"));
    }
    let adds =
        format!("{} or {} and ({})", asks("adds old", "new"), asks("kept some", "new"), clashes.join(" or "));
    let mut found = vec![
        ("update", format!("{} and {}", asks("is new", "old"), asks("sets old", "new"))),
        ("insert", adds),
    ];
    // With no key, rows that another has saved again under new ids or times would be doubled.
    let made = format!("select name from pragma_table_info({label}) where pk or dflt_value is not null");
    if clashes.len() > 1 || column(connection, &made, 0)?.is_empty() {
        found.push(("delete", asks("empties", "old")));
    }
    Ok(found)
}

#[pymethods]
impl OldRows {
    #[new]
    fn new(path: Py<PyAny>) -> Self {
        Self { path, state: Mutex::default() }
    }

    /// The first call counts. A file that is locked goes unguarded.
    fn remember(&self, py: Python<'_>) {
        let read_all = || {
            let connection = imported!(py, "_sqlite3", "Connection")?.call1((&self.path, 0.05))?;
            let listed = |sql| column(&connection, sql, 0);
            let triggers = listed("select lower(sql) from sqlite_master where type = 'trigger'")?.join(" ");
            for name in listed("select name from sqlite_master where type = 'table' and rootpage")? {
                let table = read(&connection, &name)?;
                let mut state = self.state.lock();
                state.tables.extend(table.map(|it| (name, it)));
                state.forget_named(&triggers);
            }
            connection.call_method0("close").map(drop)
        };
        let is_there = || self.path.extract::<std::path::PathBuf>(py).is_ok_and(|it| it.is_file());
        if !std::mem::replace(&mut self.state.lock().is_read, true) && is_there() {
            let _: PyResult<()> = read_all();
        }
    }

    /// Before each statement that is no import's.
    fn __call__(&self, text: &str) {
        let mut state = self.state.lock();
        if state.tables.is_empty() {
            return;
        }
        let text = text.split('\'').step_by(2).collect::<Vec<_>>().join("''").to_lowercase();
        let verbs: &[_] =
            if state.is_exiting { &["select"] } else { &["insert", "update", "delete", "replace"] };
        if verbs
            .iter()
            .any(|it| text.split(|it: char| !it.is_alphanumeric() && it != '_').any(|word| word == *it))
        {
            state.forget_named(&text);
        }
        state.statement = text;
    }

    /// As the worker ends. Triggers pass over single rows, so the rest of a handler's transaction is saved.
    fn guard(this: &Bound<'_, Self>, connection: &Bound<'_, PyAny>) -> PyResult<()> {
        // Our own statements name them too.
        let tables = std::mem::take(&mut this.get().state.lock().tables);
        let guard = |(at, table): (usize, &String)| {
            for (verb, condition) in conditions(connection, table)? {
                let (label, table) = (table.replace('\'', "''"), quoted(table));
                query(
                    connection,
                    &format!(
                        "create temp trigger hopstep_spares_{verb}_{at} before {verb} on main.{table} \
                     when ({condition}) and hopstep_asks('report', '{label}') begin select raise(ignore); end"
                    ),
                )?;
            }
            PyResult::Ok(())
        };
        let made = connection.call_method1("create_function", ("hopstep_asks", -1, this.getattr("answer")?));
        tables.keys().enumerate().filter(|_| made.is_ok()).for_each(|it| _ = guard(it));
        let mut state = this.get().state.lock();
        (state.tables, state.is_exiting) = (tables, true);
        Ok(())
    }

    #[pyo3(signature = (question, name, *row))]
    fn answer(&self, question: &str, name: &str, row: &Bound<'_, PyTuple>) -> PyResult<bool> {
        let (row, path) = (digest(row)?.0, self.path.bind(row.py()).to_string());
        let mut state = self.state.lock();
        let (computes, State { tables, statement, .. }) = (state.computes(), &mut *state);
        let Some(table) = tables.get_mut(name) else { return Ok(false) };
        Ok(match question {
            "is new" => !table.rows.contains(&row),
            "sets old" => !computes && table.rows.contains(&row),
            "adds old" => {
                (table.is_emptied || statement.contains("replace into")) && table.rows.contains(&row)
            }
            "kept some" => {
                table.is_emptied
                    && table.is_reported
                    && !["replace into", "conflict"].iter().any(|it| statement.contains(it))
            }
            "empties" if statement.trim_start().starts_with("delete") && !statement.contains("where") => {
                table.is_emptied = true;
                table.removed.extend(table.rows.take(&row));
                !table.removed.contains(&row)
            }
            "report" => {
                if !std::mem::replace(&mut table.is_reported, true) {
                    eprintln!(
                        "hopstep: a worker's end leaves rows of {name} in {path} as another process has them"
                    );
                }
                true
            }
            _ => false,
        })
    }
}
