//! Puts code that the client has run too behind the fence, and says what it was refused.

use std::cell::RefCell;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::LazyLock;

use hopstep_fence::{ADDRESS_VARIABLE, Scope, Terms, set_paused};
use hopstep_ring::FILES_VARIABLE;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::worker::Worker;

const MOST_REMEMBERED: usize = 4096;

/// Read at the worker's start, as a task may change its variables.
static ADDRESS: LazyLock<String> = LazyLock::new(|| std::env::var(ADDRESS_VARIABLE).unwrap_or_default());
/// The node's copies of code, and what fenced code has made in this worker.
static OWN: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

thread_local! {
    /// For each import under way, whether the fence was paused before it.
    static IMPORTS: RefCell<Vec<bool>> = const { RefCell::new(Vec::new()) };
}

/// In a fork server.
pub fn prepare() {
    LazyLock::force(&ADDRESS);
    let copies = std::env::var_os(FILES_VARIABLE).map(PathBuf::from).unwrap_or_default();
    let real = || Some(copies.parent()?.canonicalize().ok()?.join(copies.file_name()?));
    OWN.lock().extend(real().map(bytes_of));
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
    hopstep_fence::remove_later(&ADDRESS, client, bytes_of(path)).unwrap_or(false)
}

/// A context manager. It raises nothing for a refusal.
#[pyclass(module = "hopstep._core")]
pub struct Fence {
    terms: Terms,
    scope: Option<Scope>,
    #[pyo3(get)]
    refused: Option<String>,
    #[pyo3(get)]
    has_left_out: bool,
}

#[pymethods]
impl Fence {
    #[new]
    fn new(
        py: Python<'_>,
        began_ns: i64,
        disk: Option<u64>,
        own: Vec<PathBuf>,
        may_append: bool,
    ) -> PyResult<Self> {
        let own = own.into_iter().map(bytes_of).chain(OWN.lock().iter().cloned()).collect();
        let has_all_threads = Worker::get().map_or(Ok(false), |it| it.has_no_tasks_threads(py))?;
        let terms = Terms { began_ns, disk, own, has_all_threads, may_append };
        Ok(Self { terms, scope: None, refused: None, has_left_out: false })
    }

    fn __enter__(&mut self) -> PyResult<()> {
        self.scope = Some(hopstep_fence::enter(&ADDRESS, std::mem::take(&mut self.terms))?);
        Ok(())
    }

    #[pyo3(signature = (*_error))]
    fn __exit__(&mut self, _error: &Bound<'_, PyAny>) -> PyResult<()> {
        let outcome = self.scope.take().map(Scope::leave).transpose()?.unwrap_or_default();
        let mut own = OWN.lock();
        let room = MOST_REMEMBERED.saturating_sub(own.len());
        own.extend(outcome.made.into_iter().take(room));
        (self.refused, self.has_left_out) = (outcome.refused, outcome.has_left_out);
        Ok(())
    }
}
