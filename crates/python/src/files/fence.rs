//! Puts code that the client has run too behind the fence, and says what it was refused.

use std::cell::{Cell, RefCell};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::LazyLock;

use hopstep_fence::{ADDRESS_VARIABLE, Code, Scope, Terms, set_paused};
use hopstep_ring::FILES_VARIABLE;
use parking_lot::Mutex;
use pyo3::exceptions::PyBaseException;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::imported;
use crate::worker::Worker;

const MOST_REMEMBERED: usize = 4096;

/// Read at the worker's start, as a task may change its variables.
static ADDRESS: LazyLock<String> = LazyLock::new(|| std::env::var(ADDRESS_VARIABLE).unwrap_or_default());
/// The node's copies of code, and what fenced code has made in this worker.
static OWN: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

thread_local! {
    /// For each import under way, whether the fence was paused before it.
    static IMPORTS: RefCell<Vec<bool>> = const { RefCell::new(Vec::new()) };
    /// In exit handlers, the fence judges only what the guards in Python do not see.
    static IS_AFTER_GUARDS: Cell<bool> = const { Cell::new(false) };
}

/// In a fork server.
pub fn prepare() {
    LazyLock::force(&ADDRESS);
    let copies = std::env::var_os(FILES_VARIABLE).map(PathBuf::from).unwrap_or_default();
    let real = || Some(copies.parent()?.canonicalize().ok()?.join(copies.file_name()?));
    OWN.lock().extend(real().map(bytes_of));
}

/// Such a worker can destroy nothing, and may not call its node's tracers.
fn is_confined() -> bool {
    cfg_select! {
        feature = "debugger" => crate::debug::confined::is_confined(),
        _ => false,
    }
}

fn bytes_of(path: PathBuf) -> Vec<u8> {
    path.into_os_string().into_vec()
}

/// What a library's import writes is its own, and so is what hopstep does round one of the program's.
pub fn note_import_began() {
    let was_paused = set_paused(true);
    IMPORTS.with_borrow_mut(|it| it.push(was_paused));
}

pub fn note_import_ended() {
    IMPORTS.with_borrow_mut(Vec::pop).map(set_paused);
}

#[pyfunction]
pub fn is_fenced() -> bool {
    hopstep_fence::is_fenced()
}

/// Calls `work` outside any fence that this thread is in.
#[pyfunction]
pub fn unfenced<'py>(work: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let was_paused = set_paused(true);
    let result = work.call0();
    set_paused(was_paused);
    result
}

/// Has the node remove it once the process `client` has ended. False if it will not.
#[pyfunction]
pub fn remove_later(client: i32, path: PathBuf) -> bool {
    !is_confined() && hopstep_fence::remove_later(&ADDRESS, client, bytes_of(path)).unwrap_or(false)
}

/// `None` if the process `client` has ended, or is closed to the node.
#[pyfunction]
pub fn is_written_by(client: i32, path: PathBuf) -> Option<bool> {
    hopstep_ring::is_written_by(client, &path).ok()
}

/// Runs one of the guards in Python.
pub fn aside<T>(guard: impl FnOnce() -> T) -> T {
    let was_paused = IS_AFTER_GUARDS.get().then(|| set_paused(true));
    let result = guard();
    was_paused.map(set_paused);
    result
}

/// The guards have let this thread's next call through.
pub fn note_judged() {
    IS_AFTER_GUARDS.get().then(hopstep_fence::pass_next);
}

/// What the native code and the commands of exit handlers have read.
pub fn native_reads() -> std::io::Result<Vec<PathBuf>> {
    if IS_AFTER_GUARDS.get() { hopstep_fence::reads() } else { Ok(Vec::new()) }
}

/// What a [`Fence`] is round: the keys of an import's files, a set-up, or handlers with their client's pid.
#[derive(FromPyObject)]
enum Fenced {
    Import(Vec<u64>),
    Handlers(i32),
    SetUp(Py<PyAny>, Vec<(i32, i32)>),
}

/// A call's value, or what it raised.
type Outcome<'py> = (Option<Bound<'py, PyAny>>, Option<Py<PyBaseException>>);

/// The offsets of set-ups in a function that also does a task's own work. As its profiler, the fence hears of its calls.
struct Spans {
    code: Py<PyAny>,
    ranges: Vec<(i32, i32)>,
}

/// A context manager. It raises nothing for a refusal.
#[pyclass(module = "hopstep._core")]
pub struct Fence {
    terms: Terms,
    spans: Option<Spans>,
    scope: Option<Scope>,
    #[pyo3(get)]
    refused: Option<String>,
    #[pyo3(get)]
    has_left_out: bool,
}

impl Fence {
    fn enter(&mut self, py: Python<'_>) -> PyResult<()> {
        if is_confined() {
            return Ok(());
        }
        let mut terms = self.terms.clone();
        terms.own.extend(OWN.lock().iter().cloned());
        terms.has_all_threads = Worker::get().map_or(Ok(false), |it| it.has_no_tasks_threads(py))?;
        IS_AFTER_GUARDS.set(IS_AFTER_GUARDS.get() || matches!(terms.code, Code::Handlers(_)));
        self.scope = Some(hopstep_fence::enter(&ADDRESS, terms)?);
        Ok(())
    }

    fn leave(&mut self) -> PyResult<()> {
        IS_AFTER_GUARDS.set(IS_AFTER_GUARDS.get() && !matches!(self.terms.code, Code::Handlers(_)));
        let outcome = self.scope.take().map(Scope::leave).transpose()?.unwrap_or_default();
        let mut own = OWN.lock();
        let room = MOST_REMEMBERED.saturating_sub(own.len());
        own.extend(outcome.made.into_iter().take(room));
        self.refused = self.refused.take().or(outcome.refused);
        self.has_left_out |= outcome.has_left_out;
        Ok(())
    }
}

fn profiler(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    imported!(py, "sys", "getprofile")?.call0()
}

fn set_profiler(py: Python<'_>, to: Option<&Bound<'_, Fence>>) -> PyResult<()> {
    imported!(py, "sys", "setprofile")?.call1((to,)).map(drop)
}

#[pymethods]
impl Fence {
    #[new]
    fn new(began_ns: i64, disk: Option<u64>, own: Vec<PathBuf>, fenced: Fenced) -> Self {
        let (code, spans) = match fenced {
            Fenced::Import(keys) => (Code::Import(keys), None),
            Fenced::Handlers(client) => (Code::Handlers(disk.is_none().then_some(client)), None),
            Fenced::SetUp(code, ranges) => {
                (Code::SetUp, (!ranges.is_empty()).then_some(Spans { code, ranges }))
            }
        };
        let own = own.into_iter().map(bytes_of).collect();
        let terms = Terms { began_ns, disk, own, has_all_threads: false, code };
        Self { terms, spans, scope: None, refused: None, has_left_out: false }
    }

    fn __enter__(this: &Bound<'_, Self>) -> PyResult<()> {
        let py = this.py();
        // In an import, none of it is a task's own work.
        if this.borrow().spans.is_none() || is_fenced() {
            this.borrow_mut().enter(py)
        } else if profiler(py)?.is_none() {
            set_profiler(py, Some(this))
        } else {
            Ok(())
        }
    }

    /// Calls the function within it, and adds no frame.
    #[pyo3(signature = (function, /, *args, **keywords))]
    fn call<'py>(
        this: &Bound<'py, Self>,
        function: &Bound<'py, PyAny>,
        args: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Outcome<'py>> {
        Self::__enter__(this)?;
        let outcome = function.call(args, keywords);
        Self::__exit__(this, args)?;
        Ok(outcome.map_or_else(|it| (None, Some(it.into_value(this.py()))), |it| (Some(it), None)))
    }

    /// The fence begins with a call within a span, and ends with the next one outside. Between calls it is paused.
    fn __call__(
        this: &Bound<'_, Self>,
        frame: &Bound<'_, PyAny>,
        event: &str,
        _value: Py<PyAny>,
    ) -> PyResult<()> {
        let py = this.py();
        // Its own methods may run Python.
        let Ok(mut fence) = this.try_borrow_mut() else { return Ok(()) };
        let caller =
            if event.starts_with("c_") { frame.clone() } else { frame.getattr(intern!(py, "f_back"))? };
        let code = caller.getattr_opt(intern!(py, "f_code"))?;
        let Some(spans) = fence.spans.as_ref().filter(|it| code.is_some_and(|code| code.is(&it.code))) else {
            return Ok(());
        };
        let at: i32 = caller.getattr(intern!(py, "f_lasti"))?.extract()?;
        let is_within = spans.ranges.iter().any(|it| (it.0..it.1).contains(&at));
        if spans.ranges.iter().all(|it| it.1 <= at) {
            set_profiler(py, None)?;
        }
        match (is_within, event.ends_with("call"), fence.scope.is_some()) {
            (true, true, false) => fence.enter(py)?,
            (true, is_call, true) => _ = set_paused(!is_call),
            (false, _, true) => fence.leave()?,
            (_, _, false) => {}
        }
        Ok(())
    }

    #[pyo3(signature = (*_error))]
    fn __exit__(this: &Bound<'_, Self>, _error: &Bound<'_, PyAny>) -> PyResult<()> {
        if this.borrow().spans.is_some() && profiler(this.py())?.is(this) {
            set_profiler(this.py(), None)?;
        }
        this.borrow_mut().leave()
    }
}
