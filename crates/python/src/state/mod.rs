//! The client's state that its tasks can see: the contents of its own modules, and its settings.
//!
//! It travels at the end of the code bundle. So a worker process serves one state, as it runs one code, and a task's
//! children get the same. See journal/345-a-process-serves-one-state.md.

mod churn;
mod clears;
mod code;
mod connections;
mod counters;
mod digest;
mod doubles;
mod graphs;
mod held;
mod insides;
mod latest;
mod libraries;
mod loaded;
mod made;
mod origins;
mod part;
mod patches;
mod reach;
mod resets;
mod rule;
mod scope;
mod seeds;
mod settings;
mod shape;
mod steps;
pub mod stored;
mod unreached;
mod verdict;
mod version;
mod watch;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
pub use code::{importable_as, is_from_script, is_function};
pub use connections::check as check_connections;
use hopstep_protocol::ObjectId;
pub use latest::{code, release_state};
pub use origins::{note_import_began, record, record_late, reloads};
pub use part::dict_of;
use pyo3::intern;
use pyo3::prelude::*;
pub use reach::{Scope, note_pickled, watch_by_value};
pub use rule::is_in_set_up;
pub use settings::note_chdir;
pub use shape::{Shape, fixed_fields, is_constant, is_own, shape_of};
pub use version::{list_holds, version};
pub use watch::Watch;

use crate::link::Link;
use crate::refs::ObjectRef;
use crate::{bundle, classes, imported, pickling};

/// The key of `runtime_env` for a function that each worker runs first.
pub const HOOK: &str = "worker_process_setup_hook";

/// Rises whenever more comes within the reach of tasks, or a module is imported.
static EPOCH: AtomicU64 = AtomicU64::new(0);
/// Rises with each change in reach. A reset to an equal value must not meet what earlier tasks have made of that.
static GENERATION: AtomicU64 = AtomicU64::new(0);
/// With `module_state="fresh"`.
static IS_FRESH: AtomicBool = AtomicBool::new(false);
/// In a worker whose client's settings could fail an import.
static IMPORTS_LISTENER: OnceLock<Py<PyAny>> = OnceLock::new();
/// In a worker: while it is false, a task needs nothing of the state as it begins.
static HAS_WORK_FOR_TASKS: AtomicBool = AtomicBool::new(false);
/// In a worker: the refs in its state.
static INSTALLED: OnceLock<Vec<Py<ObjectRef>>> = OnceLock::new();

/// What `init` was told about the state, once that has been checked.
pub struct Choices<'py>(bool, Bound<'py, PyAny>);

impl<'py> Choices<'py> {
    pub fn parse(
        py: Python<'py>,
        module_state: &str,
        runtime_env: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<Self> {
        let hook = runtime_env.and_then(|it| it.get_item(HOOK).ok());
        let (is_fresh, hook) =
            imported!(py, "hopstep._modules._declared", "checked")?.call1((module_state, hook))?.extract()?;
        Ok(Self(is_fresh, hook))
    }

    pub fn apply(self) -> PyResult<()> {
        IS_FRESH.store(self.0, Relaxed);
        imported!(self.1.py(), "hopstep._modules._declared", "configure")?.call1((self.0, &self.1)).map(drop)
    }
}

fn is_fresh() -> bool {
    IS_FRESH.load(Relaxed)
}

/// Adds what the package's Python code calls.
pub fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    use crate::log_records::copies;
    module.add_class::<libraries::LibraryGlobals>()?;
    module.add_class::<origins::Origin>()?;
    module.add_class::<rule::Uses>()?;
    module.add_class::<shape::Shape>()?;
    let functions = [
        wrap_pyfunction!(bundle::imported_texts, module),
        wrap_pyfunction!(bundle::is_library, module),
        wrap_pyfunction!(bundle::notice_imports, module),
        wrap_pyfunction!(bundle::stray_writes::note_native_uses, module),
        wrap_pyfunction!(rule::find_own, module),
        wrap_pyfunction!(rule::is_changed, module),
        wrap_pyfunction!(reach::note_declaration, module),
        wrap_pyfunction!(settings::has_chosen_folder, module),
        wrap_pyfunction!(shape::is_own, module),
        wrap_pyfunction!(steps::steps, module),
        wrap_pyfunction!(verdict::survey_state, module),
        wrap_pyfunction!(check_ref, module),
        wrap_pyfunction!(crate::worker::ending::leave_after_task, module),
        wrap_pyfunction!(connections::expect_connections, module),
        wrap_pyfunction!(connections::pass_connections, module),
        wrap_pyfunction!(connections::connection_problem, module),
        wrap_pyfunction!(copies::copy_log_variable, module),
        wrap_pyfunction!(copies::enter_log_variables, module),
        wrap_pyfunction!(copies::await_receipt, module),
        wrap_pyfunction!(copies::handler_for_unheard, module),
        wrap_pyfunction!(copies::is_submitter_silent, module),
        wrap_pyfunction!(copies::is_unheard, module),
        wrap_pyfunction!(copies::without_client, module),
        wrap_pyfunction!(copies::reduce_log_variable, module),
        wrap_pyfunction!(copies::take_log_copies, module),
        wrap_pyfunction!(counters::set_count, module),
        wrap_pyfunction!(seeds::has_long_seed, module),
        wrap_pyfunction!(parse, module),
        wrap_pyfunction!(quietly, module),
        wrap_pyfunction!(reach::pickled_names, module),
        wrap_pyfunction!(crate::files::updating::guard_updates, module),
        wrap_pyfunction!(crate::group::load_apart, module),
        wrap_pyfunction!(digest::is_mapped, module),
        wrap_pyfunction!(held::held_data, module),
        wrap_pyfunction!(made::find_made, module),
        wrap_pyfunction!(made::is_made, module),
        wrap_pyfunction!(made::note_made, module),
        wrap_pyfunction!(note_pickled, module),
        wrap_pyfunction!(note_reset, module),
        wrap_pyfunction!(note_work_for_tasks, module),
        wrap_pyfunction!(reach::name_of_global, module),
        wrap_pyfunction!(part::hidden_items, module),
        wrap_pyfunction!(origins::is_from_before_reload, module),
        wrap_pyfunction!(origins::is_untouched, module),
        wrap_pyfunction!(origins::library_objects, module),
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
        churn::blame(|| Some(churn::Cause::in_object(object.py(), object.as_ptr().addr(), None)));
        reset();
    }
}

fn reset() {
    GENERATION.fetch_add(1, Relaxed);
    invalidate();
}

/// In a new worker. Each module gets its contents as it is imported.
pub fn install(py: Python<'_>, link: &Arc<Link>, state: Bytes) -> PyResult<()> {
    let (_, captured) = pickling::load_functions(py, link, state)?;
    INSTALLED.get_or_init(|| captured);
    note_work_for_tasks();
    Ok(())
}

/// In a worker, before each task.
pub fn begin_task(py: Python<'_>) -> PyResult<()> {
    if HAS_WORK_FOR_TASKS.load(Relaxed) { prepare_task(py) } else { Ok(()) }
}

/// In a worker: the state may have more to put in place as the next task begins.
#[pyfunction]
fn note_work_for_tasks() {
    HAS_WORK_FOR_TASKS.store(INSTALLED.get().is_some(), Relaxed);
}

fn prepare_task(py: Python<'_>) -> PyResult<()> {
    let state = imported!(py, "hopstep._modules._restore", "_state")?;
    let held = classes::Held::new(state.getattr(intern!(py, "classes"))?)?;
    held.enter(py)?;
    if state.getattr(intern!(py, "is_ready"))?.is_truthy()? {
        HAS_WORK_FOR_TASKS.store(!held.is_empty(), Relaxed);
    } else {
        let listener = imported!(py, "hopstep._modules._restore", "begin_task")?.call0()?;
        if !listener.is_none() {
            IMPORTS_LISTENER.get_or_init(|| listener.unbind());
        }
    }
    Ok(())
}

/// In a worker, as a task ends.
pub fn end_task(py: Python<'_>) -> PyResult<()> {
    if INSTALLED.get().is_some() && imported!(py, "hopstep._modules._lent", "unchecked")?.is_truthy()? {
        imported!(py, "hopstep._modules._lent", "check")?.call0()?;
    }
    check_connections(py)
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
