//! The client's state that its tasks can see: the contents of its own modules, and its settings.
//!
//! It travels at the end of the code bundle. So a worker process serves one state, as it runs one code, and a task's
//! children get the same. See journal/345-a-process-serves-one-state.md.

mod clears;
mod code;
mod counters;
mod digest;
mod graphs;
mod libraries;
mod made;
mod origins;
mod part;
mod reach;
mod scope;
mod shape;
mod steps;
pub mod stored;
mod unreached;
mod version;
mod watch;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
pub use code::{importable_as, is_function};
use counters::Counters;
use hopstep_protocol::{Blob, BlobId, ObjectId};
pub use origins::{note_import_began, record, record_late, reloads};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use reach::Watches;
pub use reach::{Scope, note_pickled, watch_by_value};
pub use watch::Watch;

use crate::link::Link;
use crate::refs::ObjectRef;
use crate::{bundle, imported, pickling};

const OLDEST_GENERATION: u8 = 2;

/// Rises whenever more comes within the reach of tasks, or a module is imported.
static EPOCH: AtomicU64 = AtomicU64::new(0);
/// Rises with each change in reach. A reset to an equal value must not meet what earlier tasks have made of that.
static GENERATION: AtomicU64 = AtomicU64::new(0);
static LATEST: Mutex<Option<Arc<Latest>>> = Mutex::new(None);
static COLLECTS: PyOnceLock<()> = PyOnceLock::new();
/// In a worker whose client's settings could fail an import.
static IMPORTS_LISTENER: OnceLock<Py<PyAny>> = OnceLock::new();
/// In a worker: the refs in its state.
static INSTALLED: OnceLock<Vec<Py<ObjectRef>>> = OnceLock::new();

/// A bundle with a state.
pub struct Code {
    pub blob: Arc<Blob>,
    /// The refs in the state. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
}

/// It holds for as long as the epoch, the bundle and the settings are the same, and the copies show no change.
struct Latest {
    epoch: u64,
    bundle: BlobId,
    settings: Py<PyAny>,
    watches: Watches,
    counters: Counters,
    code: Arc<Code>,
}

/// Adds what the package's Python code calls.
pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<libraries::LibraryGlobals>()?;
    module.add_class::<origins::Origin>()?;
    module.add_class::<shape::Shape>()?;
    let functions = [
        wrap_pyfunction!(bundle::imported_texts, module),
        wrap_pyfunction!(bundle::is_library, module),
        wrap_pyfunction!(check_ref, module),
        wrap_pyfunction!(counters::set_count, module),
        wrap_pyfunction!(parse, module),
        wrap_pyfunction!(quietly, module),
        wrap_pyfunction!(reach::pickled_names, module),
        wrap_pyfunction!(crate::group::load_apart, module),
        wrap_pyfunction!(digest::is_mapped, module),
        wrap_pyfunction!(made::find_made, module),
        wrap_pyfunction!(made::is_made, module),
        wrap_pyfunction!(made::note_made, module),
        wrap_pyfunction!(note_pickled, module),
        wrap_pyfunction!(note_reset, module),
        wrap_pyfunction!(reach::name_of_global, module),
        wrap_pyfunction!(part::hidden_items, module),
        wrap_pyfunction!(origins::is_untouched, module),
        wrap_pyfunction!(origins::origin_of, module),
        wrap_pyfunction!(origins::reloads, module),
        wrap_pyfunction!(part::is_program_global, module),
        wrap_pyfunction!(part::variables_of, module),
        wrap_pyfunction!(release_state, module),
        wrap_pyfunction!(shape::shape_of, module),
        wrap_pyfunction!(steps::item_step, module),
    ];
    functions.into_iter().try_for_each(|function| module.add_function(function?))
}

/// Unlike `ast.parse`, it is safe beside other threads.
#[pyfunction]
fn parse<'py>(py: Python<'py>, text: &str, mode: &str) -> PyResult<Bound<'py, PyAny>> {
    hopstep_discreet::parse(py, text, mode)
}

/// Ignores the call's warnings. Unlike `catch_warnings`, it is safe beside other threads.
#[pyfunction]
fn quietly<'py>(call: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let _quiet = hopstep_discreet::Quiet::begin(call.py())?;
    call.call0()
}

pub fn invalidate() {
    EPOCH.fetch_add(1, Relaxed);
}

/// For a change that leaves no trace, as when a generator is given the seed that it has.
#[pyfunction]
fn note_reset(object: &Bound<'_, PyAny>) {
    if origins::origin_of(object).is_some() {
        reset();
    }
}

fn reset() {
    GENERATION.fetch_add(1, Relaxed);
    invalidate();
}

/// The code and the state for a client's launch, and its counters' values. Given a scope, it may be out of date in what that cannot reach.
pub fn code(py: Python<'_>, scope: Option<&Scope>) -> PyResult<(Arc<Code>, Option<Arc<stored::State>>)> {
    if clears::take() {
        reset();
    }
    let settings = imported!(py, "hopstep._settings", "glance")?.call0()?;
    let bundle = bundle::current(py)?.id;
    let latest = LATEST.lock().clone();
    if let Some(latest) = latest.filter(|it| (it.epoch, it.bundle) == (EPOCH.load(Relaxed), bundle))
        && settings.eq(&latest.settings)?
        && !latest.watches.show_change(py, scope.filter(|_| latest.code.captured.is_empty()))?
        && let Ok(counters) = latest.counters.read(py)?
    {
        return Ok((latest.code.clone(), counters));
    }
    let earlier = LATEST.lock().take();
    if earlier.is_some_and(|it| it.watches.show_assignment(py)) {
        GENERATION.fetch_add(1, Relaxed);
    }
    origins::release(py, false);
    loop {
        let (bundle, epoch) = (bundle::current(py)?, EPOCH.load(Relaxed));
        // The copies come before the pickle, so that they show what another thread changes meanwhile.
        let mut reached = reach::explore(py)?;
        let (packed, moving): (Bound<'_, PyAny>, _) = imported!(py, "hopstep._snapshot", "pack")?
            .call1(reached.for_snapshot(py, GENERATION.load(Relaxed))?)?
            .extract()?;
        let counters = Counters::take(moving, &mut reached)?;
        let pickled = (!packed.is_none())
            .then(|| pickling::dump(&packed, || "the module globals that tasks can read".into()))
            .transpose()?;
        // Pickling can show more code, which reads more globals, and can import modules.
        if (bundle.id, epoch) == (bundle::current(py)?.id, EPOCH.load(Relaxed))
            && let Ok(values) = counters.read(py)?
        {
            let code = Arc::new(match pickled {
                Some(state) => {
                    Code { blob: Arc::new(bundle::with_state(&bundle, &state.bytes)), captured: state.refs }
                }
                None => Code { blob: bundle.clone(), captured: Vec::new() },
            });
            COLLECTS.get_or_try_init(py, || {
                let callback = wrap_pyfunction!(release_outdated, py)?;
                imported!(py, "gc", "callbacks")?.call_method1("append", (callback,)).map(drop)
            })?;
            clears::watch(py, reached.watched())?;
            let watches = reached.into_watches();
            let (bundle, settings) = (bundle.id, settings.unbind());
            let latest = Latest { epoch, bundle, settings, watches, counters, code: code.clone() };
            let earlier = LATEST.lock().replace(Arc::new(latest));
            drop(earlier);
            return Ok((code, values));
        }
    }
}

/// For `gc.callbacks`. An outdated state's watches hold what the program has let go of.
#[pyfunction]
fn release_outdated(py: Python<'_>, phase: &str, details: &Bound<'_, PyAny>) -> PyResult<()> {
    if phase == "start" && details.get_item("generation")?.eq(OLDEST_GENERATION)? {
        let outdated = LATEST.lock().take_if(|it| it.watches.show_rebinding(py));
        if outdated.is_some() {
            reset();
        }
    }
    Ok(())
}

/// As the client exits, so that its objects are finalised as they would be without hopstep.
#[pyfunction]
pub fn release_state(py: Python<'_>) {
    let latest = LATEST.lock().take();
    drop(latest);
    origins::release(py, true);
}

/// In a new worker. Each module gets its contents as it is imported.
pub fn install(py: Python<'_>, link: &Arc<Link>, state: Bytes) -> PyResult<()> {
    let (_, captured) = pickling::load_functions(py, link, state)?;
    INSTALLED.get_or_init(|| captured);
    Ok(())
}

/// In a worker, before each task.
pub fn begin_task(py: Python<'_>) -> PyResult<()> {
    if INSTALLED.get().is_some() {
        let listener = imported!(py, "hopstep._restore", "begin_task")?.call0()?;
        if !listener.is_none() {
            IMPORTS_LISTENER.get_or_init(|| listener.unbind());
        }
    }
    Ok(())
}

/// In a worker, as each import begins and ends.
pub fn note_workers_import(spec: &Bound<'_, PyAny>, is_beginning: bool) -> PyResult<()> {
    let Some(listener) = IMPORTS_LISTENER.get() else { return Ok(()) };
    listener.call1(spec.py(), (spec.getattr("name")?, is_beginning)).map(drop)
}

/// In a worker: what each call that it makes lists.
pub fn captured() -> impl Iterator<Item = ObjectId> {
    INSTALLED.get().into_iter().flat_map(|refs| pickling::ids(refs))
}

/// Raises if the ref is of a client that has shut down.
#[pyfunction]
pub fn check_ref(found: &Bound<'_, ObjectRef>) -> PyResult<()> {
    found.get().live_id().map(drop)
}
