//! A connection is the worker's own, so a task raises if its settings are not those of the client's.
//!
//! They are only compared, as setting them broke programs. See journal/2440-connections-are-compared.md.

mod search;
mod settings;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};
use pyo3::{intern, types::PyModule};

use self::search::Path;
use self::settings::{Setting, summary};
use super::made::is_made;
use super::origins::origin_of;
use super::reach::Scope;
use super::verdict::Left;
use crate::errors::StateError;
use crate::imported;

/// A path, the name of the connection's class, and each setting's name and summary. Saved jobs store this.
pub type Described = (Vec<String>, String, Vec<(String, String)>);

/// In a worker: the client's, until the worker's own has been seen to agree. After that, tasks may change it.
static UNCHECKED: Mutex<Vec<Described>> = Mutex::new(Vec::new());
static HAS_UNCHECKED: AtomicBool = AtomicBool::new(false);

/// In a client: those that one function can reach. It holds none of them, as one must end when the program drops it.
#[derive(Default)]
pub struct Connections(Vec<Seen>);

struct Seen {
    path: Path,
    class: String,
    settings: Vec<Setting>,
}

impl Connections {
    /// `left` is what stays at home, `declared` what `per_worker` names, and `stored` what the task's code assigns.
    /// Nothing shows which connection a pool lends, so for those `assigned` has the names that it assigns anywhere.
    pub fn of<'py>(
        py: Python<'py>,
        scope: &Scope,
        [left, declared, stored]: [&Left<'py>; 3],
        assigned: &[String],
    ) -> PyResult<Self> {
        if !has_driver(py)? {
            return Ok(Self::default());
        }
        let mut all = Vec::new();
        for (path, connection) in search::find(scope.explore(py, left)?.globals_in_reach(), declared)? {
            let is_pooled = Path::new(py, &path).is_pooled();
            let is_tasks = |name: &str| {
                stored.has(&connection, name) || is_pooled && assigned.iter().any(|it| it == name)
            };
            let mut settings = settings::of(&connection, |name| !is_tasks(name))?;
            if !settings::is_connection(&connection.get_type()) {
                let is_copy = matches!(&path[..], [module, name]
                    if !left.has(&imported!(py, "sys", "modules")?.get_item(module)?, &name[1..]));
                let changed = changed_attributes(&connection)?;
                let travels =
                    |name: &str| changed.as_ref().map_or(is_copy, |it| it.contains(&format!(".{name}")));
                settings.iter_mut().for_each(|it| it.differ_if_set(py, travels));
            }
            let class = connection.get_type().name()?.to_string();
            all.extend((!settings.is_empty()).then(|| Seen { path: Path::new(py, &path), class, settings }));
        }
        Ok(Self(all))
    }

    pub fn describe(&self, py: Python<'_>) -> Vec<Described> {
        let describe = |it: &Seen| {
            let settings = it.settings.iter().map(|it| it.describe(py));
            (it.path.steps(), it.class.clone(), settings.collect())
        };
        let mut all: Vec<Described> = self.0.iter().map(describe).collect();
        // The number of a pool's connections must not call for new workers.
        all.sort_unstable();
        all.dedup();
        all
    }

    pub fn have_changed(&self, py: Python<'_>) -> bool {
        self.0.iter().any(|seen| {
            let found = seen.path.follow(py);
            let has_changed = |it| seen.settings.iter().any(|setting| setting.has_changed(it));
            found.iter().any(has_changed) || found.iter().all(settings::is_closed) && !seen.path.is_pooled()
        })
    }
}

/// The steps from it below which something has changed since its import. `None` if no import made it.
fn changed_attributes(object: &Bound<'_, PyAny>) -> PyResult<Option<Vec<String>>> {
    let Some(origin) = origin_of(object) else { return Ok(None) };
    let changes = Bound::new(object.py(), origin)?.into_any().call_method1("changes_inside", (object,))?;
    let first_step = |it: PyResult<Bound<'_, PyAny>>| it?.get_item(0)?.get_item(0)?.get_item(1)?.extract();
    changes.try_iter()?.map(first_step).collect::<PyResult<_>>().map(Some)
}

/// PEP 249 gives each driver's module this global.
fn has_driver(py: Python<'_>) -> PyResult<bool> {
    let modules = imported!(py, "sys", "modules")?.cast::<PyDict>()?.values();
    let is_driver = |it: Bound<'_, PyModule>| it.dict().contains(intern!(py, "apilevel")).unwrap_or(false);
    Ok(modules.iter().filter_map(|it| it.cast_into().ok()).any(is_driver))
}

/// In a new worker. Saved jobs' pickles name it.
#[pyfunction]
pub fn expect_connections(theirs: Vec<Described>) {
    HAS_UNCHECKED.store(!theirs.is_empty(), Relaxed);
    *UNCHECKED.lock() = theirs;
}

/// In a worker, before a task and after it.
pub fn check(py: Python<'_>) -> PyResult<()> {
    if HAS_UNCHECKED.load(Relaxed) {
        compare(py, true).map_or(Ok(()), |it| Err(StateError::new_err(it)))
    } else {
        Ok(())
    }
}

/// In a worker, as an import ends: the task that made it may go on to change its connections.
#[pyfunction]
pub fn pass_connections(py: Python<'_>) {
    if HAS_UNCHECKED.load(Relaxed) {
        compare(py, true);
    }
}

/// In a worker, as a statement is about to be sent. The task may have opened its connection itself.
#[pyfunction]
pub fn connection_problem(py: Python<'_>) -> Option<String> {
    HAS_UNCHECKED.load(Relaxed).then(|| compare(py, false))?
}

/// Gives a difference. With `forgets`, those that agree are not compared again.
fn compare(py: Python<'_>, forgets: bool) -> Option<String> {
    let (due, mut first) = (UNCHECKED.lock().clone(), None);
    for theirs in due.iter().filter(|(path, ..)| is_made(&path[0])) {
        let (path, class, settings) = theirs;
        let mut ours = Path::new(py, path).follow(py);
        // With `env_vars`, it may be another driver's.
        ours.retain(|it| {
            it.get_type().name().is_ok_and(|it| it == class.as_str()) && !settings::is_closed(it)
        });
        let difference = ours.iter().find_map(|connection| {
            settings.iter().find_map(|(name, theirs)| {
                let ours = summary(&settings::read(connection, &PyString::new(py, name))?)?;
                (!settings::agree(name, &ours, theirs)).then(|| problem(path, name, theirs, &ours))
            })
        });
        if forgets && difference.is_none() && !ours.is_empty() {
            let mut unchecked = UNCHECKED.lock();
            unchecked.retain(|it| it != theirs);
            HAS_UNCHECKED.store(!unchecked.is_empty(), Relaxed);
        }
        first = first.or(difference);
    }
    first
}

fn problem(path: &[String], name: &str, theirs: &str, ours: &str) -> String {
    format!(
        "the connection {} has {name}={theirs} in the client, and {name}={ours} in a worker, which opens its own. \
         Set that where the module connects, or call hopstep.per_worker(\"{}\") if they may differ",
        path.concat(),
        path[..2].concat()
    )
}
