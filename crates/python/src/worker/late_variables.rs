//! The environment variables that a program set only after it had imported a library.
//!
//! A worker has them all from its start. So it takes each away again while it imports a module that did not find it
//! in the client. See journal/1110-giving-way-and-late-variables.md.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::OnceLock;

use hopstep_protocol::{BlobId, Variables, wire};
use parking_lot::Mutex;
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use serde::{Deserialize, Serialize};

use super::{Worker, variables};
use crate::{bundle, imported};

type Environment = BTreeMap<Vec<u8>, Vec<u8>>;

/// In a client.
static HISTORY: Mutex<History> =
    Mutex::new(History { latest: None, periods: Vec::new(), set_by_libraries: BTreeSet::new() });
/// In a worker: modules, and what their imports are to find.
static EXPECTED: OnceLock<Vec<(Vec<u64>, Variables)>> = OnceLock::new();

thread_local! {
    /// For each import under way that has had variables changed: its module, and their values before.
    static HIDDEN: RefCell<Vec<(String, Variables)>> = RefCell::default();
}

struct History {
    /// The last period's variables, in a form that is quick to compare.
    latest: Option<Py<PyDict>>,
    /// The modules whose imports began under each environment.
    periods: Vec<(Environment, BTreeSet<u64>)>,
    /// A worker's import sets these at the same point.
    set_by_libraries: BTreeSet<Vec<u8>>,
}

/// Saved jobs store this.
#[derive(Serialize, Deserialize)]
struct Period {
    /// Sorted.
    modules: Vec<u64>,
    /// `None` for one that the program had yet to set, which is then the machine's own.
    found: Variables,
}

/// A large library has thousands of modules, whose names would outweigh most states.
fn key(module: &str) -> u64 {
    u128::from_le_bytes(BlobId::of(module.as_bytes()).0) as u64
}

fn note_period(py: Python<'_>, modules: impl IntoIterator<Item = u64>) -> PyResult<()> {
    let now = imported!(py, "hopstep._process._settings", "_store")?.cast::<PyDict>()?;
    let latest = HISTORY.lock().latest.as_ref().map(|it| it.clone_ref(py));
    if !now.eq(latest)? {
        let copy = now.copy()?;
        let (environment, mut history) = (copy.extract()?, HISTORY.lock());
        history.periods.push((environment, BTreeSet::new()));
        history.latest = Some(copy.unbind());
    }
    HISTORY.lock().periods.last_mut().expect("the first call adds one").1.extend(modules);
    Ok(())
}

/// As `hopstep` is imported. The modules that came before it are taken to have found what is there now.
pub fn begin(py: Python<'_>) -> PyResult<()> {
    let names = imported!(py, "sys", "modules")?.cast::<PyDict>()?.keys();
    note_period(py, names.iter().filter_map(|it| it.extract().ok().map(key)).collect::<Vec<_>>())
}

/// In a client, as each import begins and ends.
pub fn note_import(spec: &Bound<'_, PyAny>, is_beginning: bool) -> PyResult<()> {
    let py = spec.py();
    let module = key(spec.getattr(intern!(py, "name"))?.extract()?);
    if is_beginning {
        HISTORY.lock().periods.iter_mut().for_each(|(_, modules)| _ = modules.remove(&module));
        return note_period(py, [module]);
    }
    note_period(py, [])?;
    let changed = HISTORY.lock().changed_since(module);
    if !changed.is_empty() && bundle::is_installed(py, &spec.getattr("origin")?.extract::<PathBuf>()?) {
        HISTORY.lock().set_by_libraries.extend(changed);
    }
    Ok(())
}

impl History {
    fn changed_since(&self, module: u64) -> Vec<Vec<u8>> {
        let Some(((now, _), earlier)) = self.periods.split_last() else { return Vec::new() };
        let Some((then, _)) = earlier.iter().find(|it| it.1.contains(&module)) else { return Vec::new() };
        now.keys().chain(then.keys()).filter(|name| now.get(*name) != then.get(*name)).cloned().collect()
    }
}

/// In a client that sends `sent`: what its imports found in their place. Empty if they all found those.
#[pyfunction]
pub fn describe_late_variables(sent: Variables, inherited: Environment) -> Vec<u8> {
    let history = HISTORY.lock();
    let periods = history.periods.iter().filter_map(|(then, modules)| {
        let late = sent.iter().filter(|(name, value)| then.get(*name) != value.as_ref());
        let late = late.map(|it| it.0).filter(|name| !history.set_by_libraries.contains(*name));
        let set = |name| then.get(name).filter(|it| Some(*it) != inherited.get(name)).cloned();
        let found: Variables = late.map(|name| (name.clone(), set(name))).collect();
        (!found.is_empty() && !modules.is_empty())
            .then(|| Period { modules: modules.iter().copied().collect(), found })
    });
    let periods: Vec<_> = periods.collect();
    if periods.is_empty() { Vec::new() } else { wire::encode_one(&periods).to_vec() }
}

/// In a worker that has yet to set the client's variables. Those of `env_vars` are `fixed`.
#[pyfunction]
pub fn expect_late_variables(described: &[u8], fixed: BTreeSet<String>) -> PyResult<()> {
    let periods: Vec<Period> = wire::decode_one(described)
        .map_err(|_| PyValueError::new_err("the client's settings are malformed"))?;
    let here = |Period { modules, found }| {
        let free = found.into_iter().filter(|(name, _)| !fixed.contains(&*String::from_utf8_lossy(name)));
        (modules, free.map(|(name, it)| (name.clone(), it.or_else(|| variables::value_of(&name)))).collect())
    };
    EXPECTED.get_or_init(|| periods.into_iter().map(here).collect());
    Ok(())
}

/// In a worker: what the module's import found in the client, where that is not what tasks find.
pub fn found_by(module: &str) -> Option<&'static Variables> {
    let (periods, module) = (EXPECTED.get()?, key(module));
    periods.iter().find(|(modules, _)| modules.binary_search(&module).is_ok()).map(|it| &it.1)
}

/// In a worker, as each import begins and ends.
pub fn hide_from_import(worker: &Worker, spec: &Bound<'_, PyAny>, is_beginning: bool) -> PyResult<()> {
    let py = spec.py();
    let module: String = spec.getattr(intern!(py, "name"))?.extract()?;
    let Some(found) = found_by(&module).filter(|_| !bundle::is_bundled(&module)) else { return Ok(()) };
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    let differs = |name: &Vec<u8>| variables::value_of(name) != found[name];
    if !is_beginning {
        let mut before = HIDDEN.with_borrow_mut(|all| all.pop_if(|it| it.0 == module)).unwrap_or_default().1;
        before.retain(|name, _| !differs(name));
        return variables::set_unchecked(py, &before);
    }
    let before: Variables =
        found.keys().filter(|it| differs(it)).map(|it| (it.clone(), variables::value_of(it))).collect();
    // Another thread would miss them meanwhile.
    if before.is_empty() || worker.may_have_other_threads(py)? {
        return Ok(());
    }
    HIDDEN.with_borrow_mut(|all| all.push((module, before)));
    variables::set_unchecked(py, found)
}
