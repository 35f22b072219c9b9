//! Takes Python's lock on a thread that Python does not know, without crashing a program that uses `tracemalloc`.
//!
//! Such a thread allocates its state before it has the lock. `tracemalloc` then waits for the lock, and older
//! Pythons go on with what `tracemalloc.stop()` has freed meanwhile. So the two take turns (journal/823).

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::IntoPyDict;

use crate::{import, loaded};

const LOOK_AGAIN: Duration = Duration::from_micros(100);

// Counts, as a forked child could not free a lock that another thread had held.
static ATTACHING: AtomicUsize = AtomicUsize::new(0);
static STOPPING: AtomicUsize = AtomicUsize::new(0);
static STOP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

/// `None` if the interpreter is ending.
pub fn attach<T>(work: impl FnOnce(Python<'_>) -> T) -> Option<T> {
    // SAFETY: it only reads a thread-local.
    if !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null() {
        return Python::try_attach(work);
    }
    let counted = loop {
        let counted = Counted::new(&ATTACHING);
        if STOPPING.load(SeqCst) == 0 {
            break counted;
        }
        drop(counted);
        std::thread::sleep(LOOK_AGAIN);
    };
    Python::try_attach(|py| {
        drop(counted);
        work(py)
    })
}

/// Call it once, before the program's own code.
pub fn guard_tracemalloc(py: Python<'_>) -> PyResult<()> {
    let module = import(py, "_tracemalloc")?;
    STOP.get_or_try_init(py, || module.getattr("stop").map(Bound::unbind))?;
    let ours = wrap_pyfunction!(stop, &module)?;
    loaded(py, "tracemalloc").iter().chain([&module]).try_for_each(|it| it.setattr("stop", &ours))?;
    let hooks = [("after_in_child", wrap_pyfunction!(forget_other_threads, py)?)].into_py_dict(py)?;
    import(py, "os")?.call_method("register_at_fork", (), Some(&hooks)).map(drop)
}

/// Stops tracing memory allocations, and clears the traces.
#[pyfunction]
fn stop(py: Python<'_>) -> PyResult<()> {
    let _counted = Counted::new(&STOPPING);
    while ATTACHING.load(SeqCst) > 0 {
        py.detach(|| std::thread::sleep(LOOK_AGAIN));
    }
    STOP.get(py).map_or(Ok(()), |stop| stop.call0(py).map(drop))
}

#[pyfunction]
fn forget_other_threads() {
    ATTACHING.store(0, SeqCst);
    STOPPING.store(0, SeqCst);
}

struct Counted(&'static AtomicUsize);

impl Counted {
    fn new(count: &'static AtomicUsize) -> Self {
        count.fetch_add(1, SeqCst);
        Self(count)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}
