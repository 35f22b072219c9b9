//! Tells the node of a worker's slow imports, so that they hold no slot and a fork server makes them too.
//!
//! A worker whose code has done nothing but import *gives way* to a fork of that server, so the node makes them only once.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use hopstep_protocol::worker::{FromWorker, Misfit, Readiness};
use hopstep_protocol::{Import, Variables};
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use super::{Worker, loading, midway, preloaded};
use crate::{bundle, imported};

/// Imports that take less than this together are worth no message while they go on.
const SLOW: Duration = Duration::from_millis(5);
/// A plain server's worker tells of its libraries from this much, once its import has ended. So a client's first
/// workers bring the server about, and not some later one (journal/2800-sessions-started-fork-servers.md).
const NOTICEABLE: Duration = Duration::from_millis(2);
/// Giving way costs about a server's start. So it is for imports that have taken this much CPU, beyond half of what
/// a new server would have to repeat.
const LONG: Duration = Duration::from_millis(100);

/// What this process's fork server spent on its imports.
static SERVERS_MICROS: AtomicU64 = AtomicU64::new(0);
static IS_ASKED_TO_GIVE_WAY: AtomicBool = AtomicBool::new(false);
static HAS_ACTED: AtomicBool = AtomicBool::new(false);
/// It is to give way for these, once the code that is under way has ended.
static MISSED: Mutex<Variables> = Mutex::new(Variables::new());

thread_local! {
    static IMPORTS: RefCell<Imports> = RefCell::default();
}

#[derive(Default)]
struct Imports {
    /// The outermost first, with the name of each that is not a library's.
    under_way: Vec<Option<String>>,
    outermost_began: Option<Instant>,
    is_slow: bool,
    /// By this thread's CPU time. `None` once that has been reported.
    is_long_at: Option<Duration>,
    unreported: Vec<Import>,
    /// Spent in libraries' imports since the last report, up to `counted_until`.
    library_time: Duration,
    library_cpu: Duration,
    /// The same since the thread began.
    all_library_time: Duration,
    counted_until: Option<Reading>,
}

/// Of one thread.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    cpu: Duration,
    sleeps: libc::c_long,
}

impl Reading {
    fn now() -> Self {
        // SAFETY: zeroes are a valid `rusage`, and the call only writes to it.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
            usage
        };
        Self { at: Instant::now(), cpu: cpu_time(), sleeps: usage.ru_nvcsw }
    }

    /// A wait for a core is left out, or a busy moment would start a fork server for any import.
    fn time_since(self, earlier: Self) -> Duration {
        if self.sleeps == earlier.sleeps { self.cpu - earlier.cpu } else { self.at - earlier.at }
    }
}

impl Imports {
    fn is_in_library(&self) -> bool {
        self.under_way.contains(&None)
    }

    fn tell(&mut self, worker: &Worker) {
        let (imports, cpu) = (std::mem::take(&mut self.unreported), std::mem::take(&mut self.library_cpu));
        worker.post(&FromWorker::Imports(imports, cpu));
        worker.announce();
        self.library_time = Duration::ZERO;
    }

    /// Call this just before `under_way` changes.
    fn report(&mut self, worker: &Worker) {
        let reading @ Reading { at: now, cpu, .. } = Reading::now();
        if let Some(since) = self.counted_until.replace(reading).filter(|_| self.is_in_library()) {
            self.library_time += reading.time_since(since);
            self.all_library_time += reading.time_since(since);
            self.library_cpu += cpu - since.cpu;
        }
        if self.library_time >= SLOW && !self.unreported.is_empty() {
            self.tell(worker);
        }
        if !self.is_slow && now - *self.outermost_began.get_or_insert(now) >= SLOW {
            self.is_slow = true;
            self.is_long_at = Some(cpu + LONG + Duration::from_micros(SERVERS_MICROS.load(Relaxed) / 2));
            worker.post(&FromWorker::Readiness(Readiness::Importing));
            worker.announce();
        }
    }
}

impl Worker {
    /// False in a process that a task has forked, and until the set-up is over.
    fn is_linked(&self) -> bool {
        self.link.get().is_some_and(|link| link.is_open())
    }

    pub fn note_import_began(&self, spec: &Bound<'_, PyAny>) -> PyResult<()> {
        if !self.is_linked() {
            return Ok(());
        }
        let py = spec.py();
        let module: String = spec.getattr(intern!(py, "name"))?.extract()?;
        let is_library = !bundle::is_bundled(&module);
        let is_root = is_library && !IMPORTS.with_borrow(Imports::is_in_library);
        let own = (!is_library).then(|| module.clone());
        let import = if is_root { describe(spec, module)? } else { None };
        let is_long = IMPORTS.with_borrow_mut(|imports| {
            imports.report(self);
            if imports.under_way.is_empty() {
                loading::note_importing(self, true);
            }
            imports.under_way.push(own);
            imports.unreported.extend(import);
            is_library && imports.is_long_at.take_if(|at| cpu_time() >= *at).is_some()
        });
        if is_long {
            let (mut all, own) =
                IMPORTS.with_borrow_mut(|it| (std::mem::take(&mut it.unreported), it.under_way.clone()));
            let to_come = bundle::imported_at_top(own.into_iter().flatten());
            all.extend(to_come.into_iter().filter_map(|module| foresee(py, module)));
            self.post(&FromWorker::LongImport(all));
            self.announce();
        }
        if is_library
            && IS_ASKED_TO_GIVE_WAY.swap(false, Relaxed)
            && self.can_give_way()
            && !HAS_ACTED.load(Relaxed)
            && midway::has_only_imported(py).unwrap_or(false)
            // Another thread may have run meanwhile.
            && self.can_give_way()
        {
            self.give_way(Misfit::Cold);
        }
        Ok(())
    }

    pub(super) fn can_give_way(&self) -> bool {
        self.is_linked() && !self.is_committed.load(Relaxed)
    }

    /// At once if it can, as the code that follows would use libraries that were imported under other values.
    pub(super) fn give_way_for(&self, py: Python<'_>, missed: Variables) -> PyResult<()> {
        let is_midway = HAS_ACTED.load(Relaxed) || midway::is_in_set_up_hook(py)?;
        match self.can_give_way() {
            true if is_midway => MISSED.lock().extend(missed),
            true => self.give_way(Misfit::Variables(missed)),
            false => {}
        }
        Ok(())
    }

    /// Before and after a task is loaded. It may end the process.
    #[inline]
    pub(super) fn check_preloads(&self, py: Python<'_>) {
        if self.can_give_way()
            && let Ok(Some(why)) = preloaded::misfit(py)
        {
            flush_files(py);
            if self.can_give_way() {
                self.give_way(why);
            }
        }
    }

    #[inline]
    pub(super) fn end_loading(&self, py: Python<'_>) {
        self.check_preloads(py);
        if !self.is_committed.load(Relaxed) && !MISSED.lock().is_empty() {
            flush_files(py);
        }
        self.commit();
    }

    /// Before it does what another worker could not simply do again.
    #[inline]
    pub(super) fn commit(&self) {
        if !self.is_committed.load(Relaxed) {
            let missed = MISSED.lock();
            if !missed.is_empty() {
                self.give_way(Misfit::Variables(missed.clone()));
            }
            self.is_committed.store(true, Relaxed);
        }
    }

    pub fn may_have_other_threads(&self, py: Python<'_>) -> PyResult<bool> {
        let own = 1 + usize::from(self.main.is_none());
        Ok(self.main.is_none() && self.is_committed.load(Relaxed)
            || imported!(py, "sys", "_current_frames")?.call0()?.len()? > own)
    }

    /// Whether no thread but the caller can be working for a task.
    pub fn has_no_tasks_threads(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.is_on_main_thread()
            && !(self.is_committed.load(Relaxed) && self.may_have_other_threads(py)?))
    }

    /// With Python's lock or that of `MISSED`, so that no other thread commits the worker meanwhile.
    fn give_way(&self, why: Misfit) -> ! {
        self.post(&FromWorker::GivesWay(why));
        self.announce();
        // The node kills it. It would forget a worker that had ended before it read this.
        loop {
            std::thread::park();
        }
    }

    pub fn note_import_ended(&self) {
        if !self.is_linked() {
            return;
        }
        IMPORTS.with_borrow_mut(|imports| {
            imports.report(self);
            if imports.under_way.pop().is_some() && imports.under_way.is_empty() {
                loading::note_importing(self, false);
            }
            if imports.under_way.is_empty() {
                if SERVERS_MICROS.load(Relaxed) == 0
                    && imports.all_library_time >= NOTICEABLE
                    && imports.unreported.iter().any(|it| it.is_chosen)
                {
                    imports.tell(self);
                } else if imports.library_cpu >= SLOW {
                    self.post(&FromWorker::Imports(Vec::new(), std::mem::take(&mut imports.library_cpu)));
                }
                (imports.outermost_began, imports.is_long_at) = (None, None);
                if std::mem::take(&mut imports.is_slow) {
                    self.send(&FromWorker::Readiness(Readiness::Ready));
                }
            }
        });
    }
}

/// The next worker will trust the files that this one's set-ups have left open.
fn flush_files(py: Python<'_>) {
    _ = imported!(py, "hopstep._files.appending", "flush_all").and_then(|it| it.call0());
}

/// As code changes a file, connects to a server or starts a process. What a library's import does is its own.
pub fn note_effect(py: Python<'_>) -> PyResult<()> {
    if Worker::get().is_some_and(Worker::can_give_way)
        && imported!(py, "hopstep._files.writers", "running")?.call0()?.is_truthy()?
    {
        HAS_ACTED.store(true, Relaxed);
    }
    Ok(())
}

pub(super) fn ask_to_give_way() {
    IS_ASKED_TO_GIVE_WAY.store(true, Relaxed);
}

/// False for what any worker says as it loads a task.
pub(super) fn commits(message: &FromWorker) -> bool {
    use FromWorker::{GivesWay, Imports, Keep, Loading, LongImport, Output, Pulse, Release};
    #[cfg(feature = "debugger")]
    if let FromWorker::Debug(message) = message {
        use hopstep_protocol::debug::FromTracer::{Configured, Imported};
        return !matches!(**message, Configured { .. } | Imported);
    }
    !matches!(
        message,
        FromWorker::Readiness(_)
            | Imports(..)
            | LongImport(_)
            | Loading(..)
            | Output { .. }
            | FromWorker::Record { .. }
            | Keep(_)
            | Release(_)
            | Pulse
            | GivesWay(_)
    )
}

pub(super) fn count_as_servers<T>(import: impl FnOnce() -> T) -> T {
    let (before, imported) = (cpu_time(), import());
    SERVERS_MICROS.fetch_add((cpu_time() - before).as_micros() as u64, Relaxed);
    imported
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// For a name in an import statement. `None` unless it is a module of an installed library.
fn foresee(py: Python<'_>, module: String) -> Option<Import> {
    let top = bundle::top_level(&module);
    let finder = imported!(py, "importlib.machinery", "PathFinder").ok()?;
    let origin: PathBuf =
        finder.call_method1("find_spec", (top,)).ok()?.getattr("origin").ok()?.extract().ok()?;
    let place = origin.parent()?.parent()?.join(module.replace('.', "/"));
    let is_module = module == top
        || origin.ends_with("__init__.py") && (place.is_dir() || place.with_extension("py").exists());
    let is_standard = imported!(py, "sys", "stdlib_module_names").ok()?.contains(top).ok()?;
    let is_wanted = is_module && !is_standard && top != "hopstep" && bundle::is_installed(py, &origin);
    is_wanted.then_some(Import { module, is_chosen: true })
}

/// `None` for a module that a fork server would not find, or that may change while it lives.
fn describe(spec: &Bound<'_, PyAny>, module: String) -> PyResult<Option<Import>> {
    let (py, top) = (spec.py(), bundle::top_level(&module));
    let origin = spec.getattr(intern!(py, "origin"))?.extract::<PathBuf>().ok();
    if top != "hopstep" && !origin.is_some_and(|it| bundle::is_installed(py, &it)) {
        return Ok(None);
    }
    let is_standard =
        module.starts_with("hopstep._") || imported!(py, "sys", "stdlib_module_names")?.contains(top)?;
    Ok(Some(Import { is_chosen: !is_standard && !is_asked_by_library(py)?, module }))
}

fn is_asked_by_library(py: Python<'_>) -> PyResult<bool> {
    let standard = imported!(py, "sys", "stdlib_module_names")?;
    let mut frame = imported!(py, "sys", "_getframe")?.call0()?;
    while !frame.is_none() {
        let name = frame.getattr(intern!(py, "f_globals"))?.get_item(intern!(py, "__name__"));
        let name = name.and_then(|name| name.extract::<String>()).unwrap_or_default();
        let top = bundle::top_level(&name);
        if !standard.contains(top)? {
            return Ok(!bundle::is_bundled(&name) && ![bundle::MAIN, "hopstep", "cloudpickle"].contains(&top));
        }
        frame = frame.getattr(intern!(py, "f_back"))?;
    }
    Ok(false)
}
