//! Attempts, and which one a thread works for.

use std::cell::RefCell;
use std::ffi::c_long;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use hopstep_protocol::actors::{CPU, MEMORY, Resources};
use hopstep_protocol::worker::Offer;
use hopstep_protocol::{BadId, JobId, Labels, Mint, ObjectId, TaskId, Tenant, Ticket};
use parking_lot::Mutex;
use pyo3::exceptions::{PyKeyboardInterrupt, PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyString, PyTuple};
use pyo3::{PyTraverseError, PyVisit, ffi};

use super::ledger::{Entry, Ledger};
use super::output::Unsent;
use super::{Worker, mailbox};
#[cfg(feature = "debugger")]
use crate::debug::tape::{Tape, replay};
use crate::launch::Ration;

pub struct Attempt {
    pub ticket: Ticket,
    task: TaskId,
    pub job: JobId,
    depth: u32,
    pub tenant: Tenant,
    pub labels: Labels,
    number: u32,
    /// It needs one core, and its function has done whatever it does on its first calls.
    pub is_routine: bool,
    milli_cpus: u32,
    memory: u64,
    resources: Resources,
    pub is_actor: bool,
    /// Python's id for the attempt's own thread while that may be interrupted, or else 0.
    interruptible: AtomicU64,
    interrupted: AtomicBool,
    /// Its own thread has had the `KeyboardInterrupt`.
    is_unwinding: AtomicBool,
    ended: AtomicBool,
    pub is_late: AtomicBool,
    pub has_done_callbacks: AtomicBool,
    /// Shared with each thread or job that runs the task's own code, until that is over.
    side_work: OnceLock<Arc<()>>,
    pub ration: Ration,
    pub ledger: Ledger,
    /// How many tasks it has launched, and how many it had when its node last said that none was unfinished.
    pub launches: AtomicU64,
    pub ended_launches: AtomicU64,
    #[cfg(feature = "debugger")]
    pub is_marked: bool,
    /// In nanoseconds of `monotonic`, or 0 while it loads.
    #[cfg(feature = "debugger")]
    pub called_at: AtomicU64,
    /// Made at its first launch or `put`.
    mint: Mutex<Option<Mint>>,
    pub unsent: Mutex<Unsent>,
    #[cfg(feature = "debugger")]
    pub threads: crate::debug::Threads,
    /// If it is recorded, or is run from a record.
    #[cfg(feature = "debugger")]
    pub tape: Option<Box<Tape>>,
}

#[derive(Clone)]
struct Owner {
    attempt: Arc<Attempt>,
    is_side_thread: bool,
    /// It is a library's or an import's thread, which works for each of its process's tasks in turn.
    moves_on: bool,
}

thread_local! {
    static OWNER: RefCell<Option<Owner>> = const { RefCell::new(None) };
}

impl Attempt {
    pub fn new(offer: &Offer, is_routine: bool) -> Self {
        Self {
            ticket: offer.ticket,
            task: offer.spec.call.task,
            job: offer.spec.job,
            depth: offer.spec.depth,
            tenant: offer.spec.call.options.tenant.clone(),
            labels: offer.spec.call.options.labels().clone(),
            number: offer.attempt,
            is_routine,
            milli_cpus: offer.spec.call.options.milli_cpus,
            memory: offer.spec.call.options.process().memory,
            resources: offer.spec.call.options.process().resources.clone(),
            is_actor: offer.spec.call.options.actor().is_some(),
            interruptible: AtomicU64::new(0),
            interrupted: AtomicBool::new(false),
            is_unwinding: AtomicBool::new(false),
            ended: AtomicBool::new(false),
            is_late: AtomicBool::new(false),
            has_done_callbacks: AtomicBool::new(false),
            side_work: OnceLock::new(),
            ration: Ration::default(),
            ledger: Ledger::default(),
            launches: AtomicU64::new(0),
            ended_launches: AtomicU64::new(0),
            #[cfg(feature = "debugger")]
            is_marked: crate::debug::gate::is_marked(offer),
            #[cfg(feature = "debugger")]
            called_at: AtomicU64::new(0),
            mint: Mutex::default(),
            unsent: Mutex::default(),
            #[cfg(feature = "debugger")]
            threads: Default::default(),
            #[cfg(feature = "debugger")]
            tape: crate::debug::gate::tape_of(offer),
        }
    }

    /// The thousandths of all that it has asked for.
    pub fn assigned(&self) -> Resources {
        let own = [(CPU.into(), self.milli_cpus.into()), (MEMORY.into(), self.memory.saturating_mul(1000))];
        own.into_iter().chain(self.resources.clone()).filter(|(_, amount)| *amount > 0).collect()
    }

    pub fn new_id(&self, workers: &Mutex<Mint>, returns: u32) -> TaskId {
        let own = || workers.lock().for_attempt(self.ticket, self.task, self.depth);
        let id = self.mint.lock().get_or_insert_with(own).task(returns);
        #[cfg(feature = "debugger")]
        self.tape.iter().for_each(|tape| tape.note_minted(id, returns));
        id
    }

    #[cfg(feature = "debugger")]
    pub fn mint_with(&self, mint: Mint) {
        *self.mint.lock() = Some(mint);
    }

    /// A run from a tape sees the job that was recorded.
    pub fn job_as_seen(&self) -> JobId {
        #[cfg(feature = "debugger")]
        if let Some(replay) = replay::get() {
            return replay.row.job;
        }
        self.job
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(SeqCst)
    }

    /// Whether its own thread must still be made to raise.
    pub fn awaits_interrupt(&self) -> bool {
        self.is_interrupted() && self.interruptible.load(SeqCst) != 0 && !self.is_unwinding.load(SeqCst)
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(SeqCst)
    }

    /// Call this before its end is reported.
    pub fn end(&self) {
        if let Some((work, worker)) = self.side_work.get().zip(Worker::get()) {
            worker.leave_unless(|| Arc::strong_count(work) == 1);
        }
        if self.job.client().is_none() {
            Worker::get().into_iter().for_each(Worker::report_new_subprocesses);
        }
        Worker::get().into_iter().for_each(Worker::leave_if_many_zombies);
        self.ended.store(true, SeqCst);
    }

    /// It has been interrupted, and this thread is in a `finally` or an `except`.
    #[inline]
    pub fn is_cleaning_up(&self, py: Python<'_>) -> bool {
        let is_handling = || crate::imported!(py, "sys", "exception")?.call0().map(|it| !it.is_none());
        self.is_interrupted() && !self.has_ended() && is_handling().unwrap_or(false)
    }

    pub fn check_alive(&self, py: Python<'_>) -> PyResult<()> {
        if self.is_interrupted() || self.has_ended() { Err(self.why_over(py)) } else { Ok(()) }
    }

    pub fn why_over(&self, py: Python<'_>) -> PyErr {
        if self.is_interrupted() {
            // This takes the place of the one that is pending, which would cut the task's clean-up short.
            self.is_unwinding.fetch_or(self.interruptible.load(SeqCst) == this_thread(), SeqCst);
            drop_pending_interrupt(py);
            PyKeyboardInterrupt::new_err("the task was cancelled or timed out")
        } else {
            PyRuntimeError::new_err(format!("task {}, which this thread belongs to, has ended", self.task))
        }
    }

    /// Runs `work` so that `interrupt` raises inside it, and never after it.
    pub fn interruptibly<T>(&self, py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        self.interruptible.store(this_thread(), SeqCst);
        let result = self.check_alive(py).and_then(|()| work());
        self.interruptible.store(0, SeqCst);
        if self.is_interrupted() {
            drop_pending_interrupt(py);
        }
        result
    }

    /// `main` is the thread that runs it, unless the worker is shared. A signal cannot reach any other.
    pub fn interrupt(&self, main: Option<libc::pthread_t>) {
        self.interrupted.store(true, SeqCst);
        main.into_iter().for_each(super::ending::interrupt);
        hopstep_discreet::attach(|py| {
            let exception = py.get_type::<PyKeyboardInterrupt>();
            let thread = self.interruptible.load(SeqCst);
            if main.is_none() && self.awaits_interrupt() {
                // SAFETY: Python's lock is held, and `exception` is a live exception type.
                unsafe { ffi::PyThreadState_SetAsyncExc(thread as c_long, exception.as_ptr()) };
            }
            #[cfg(feature = "debugger")]
            hopstep_tracer::interrupt(self.ticket, &exception);
        });
    }
}

pub(super) fn this_thread() -> u64 {
    // SAFETY: it only reads the calling thread's id.
    unsafe { ffi::PyThread_get_thread_ident() }
}

/// Clearing it with null would leave the interpreter's "exception pending" flag set for good, and on 3.11 the
/// next traced call then spins for ever. Only raising it resets the flag, so it is raised in empty code.
fn drop_pending_interrupt(py: Python<'_>) {
    let exception = py.get_type::<PyKeyboardInterrupt>();
    // SAFETY: Python's lock is held, and `exception` is a live exception type.
    unsafe { ffi::PyThreadState_SetAsyncExc(this_thread() as c_long, exception.as_ptr()) };
    drop(py.eval(c"None", Some(&PyDict::new(py)), None));
}

/// While this lives, the thread works for an attempt.
pub struct Working(Option<Owner>);

impl Working {
    pub fn on(attempt: &Arc<Attempt>, is_side_thread: bool) -> Self {
        Self(OWNER.replace(Some(Owner { attempt: attempt.clone(), is_side_thread, moves_on: false })))
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        OWNER.set(self.0.take());
    }
}

/// A native thread can call Python as it exits, when its `OWNER` is already gone.
#[inline]
fn with_owner<T>(look: impl FnOnce(&Owner) -> T) -> Option<T> {
    let read = |owner: &RefCell<Option<Owner>>| {
        if owner.borrow().as_ref().is_some_and(|it| it.moves_on && it.attempt.has_ended()) {
            move_on(owner);
        }
        owner.borrow().as_ref().map(look)
    };
    OWNER.try_with(read).ok().flatten()
}

#[cold]
fn move_on(owner: &RefCell<Option<Owner>>) {
    let worker = Worker::get().filter(|it| it.main.is_some());
    // In a forked child, the lock may be taken for good.
    let schedule = worker.and_then(|it| it.schedule.try_lock_for(std::time::Duration::from_millis(100)));
    let next = schedule.and_then(|it| it.attempts().find(|it| !it.has_ended()));
    // The old one is dropped outside the borrow.
    let _old =
        next.and_then(|it| Some(std::mem::replace(&mut owner.try_borrow_mut().ok()?.as_mut()?.attempt, it)));
}

pub fn of_this_thread() -> Option<Arc<Attempt>> {
    with_owner(|owner| owner.attempt.clone())
}

#[cfg(feature = "debugger")]
pub fn ticket_of_this_thread() -> Option<Ticket> {
    with_owner(|owner| owner.attempt.ticket)
}

#[cfg(feature = "debugger")]
pub fn runs_marked_task() -> bool {
    with_owner(|owner| owner.attempt.is_marked) == Some(true)
}

/// `look` must run no Python code.
#[cfg(feature = "debugger")]
pub fn with_tape<T>(look: impl FnOnce(&Tape) -> T) -> Option<T> {
    with_owner(|owner| owner.attempt.tape.as_deref().map(look))?
}

/// With the attempt whose ledger that is. `None` in a client.
#[inline]
pub fn enter_in_ledger(id: ObjectId) -> Option<(Entry, Ticket)> {
    with_owner(|owner| (owner.attempt.ledger.enter(id), owner.attempt.ticket))
}

pub fn required() -> PyResult<Arc<Attempt>> {
    of_this_thread()
        .ok_or_else(|| no_task("this thread belongs to no task: start it from a task, with threading.Thread"))
}

fn no_task(why: &'static str) -> PyErr {
    #[cfg(feature = "debugger")]
    super::prefork::give_up_if_importing();
    PyRuntimeError::new_err(why)
}

pub fn is_side_thread() -> bool {
    with_owner(|owner| owner.is_side_thread).unwrap_or_default()
}

/// A callable that works for the attempt that made it, on whichever thread it runs.
#[pyclass(frozen, module = "hopstep._core")]
struct Owned {
    attempt: Arc<Attempt>,
    callable: Py<PyAny>,
    unfinished: Mutex<Option<Arc<()>>>,
    /// In an actor.
    call: Option<Py<mailbox::Served>>,
    moves_on: bool,
    #[cfg(feature = "debugger")]
    serves: Option<hopstep_protocol::debug::StepId>,
}

#[pymethods]
impl Owned {
    #[pyo3(signature = (*args, **kwargs))]
    fn __call__(&self, args: &Bound<'_, PyTuple>, kwargs: Option<&Bound<'_, PyDict>>) -> PyResult<Py<PyAny>> {
        let py = args.py();
        let _unfinished = self.unfinished.lock().take();
        // gevent's threads take turns on the main one, which is its task's own.
        if Worker::get().is_some_and(Worker::is_on_main_thread) {
            return self.callable.call(py, args, kwargs);
        }
        let owner = Owner { attempt: self.attempt.clone(), is_side_thread: true, moves_on: self.moves_on };
        let _working = Working(OWNER.replace(Some(owner)));
        #[cfg(feature = "debugger")]
        let _traced = crate::debug::SideThread::start(py, &self.attempt, self.serves);
        mailbox::helping(py, self.call.as_ref(), || self.callable.call(py, args, kwargs))
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.callable)
    }
}

/// Binds `callable` to the calling thread's attempt, if it has one. While `is_tasks_work` has yet to end, no
/// other task may have the process. With `moves_on`, it works for the next task once this one has ended.
#[pyfunction]
#[pyo3(signature = (callable, is_tasks_work=false, moves_on=false))]
pub fn owned(
    py: Python<'_>,
    callable: Py<PyAny>,
    is_tasks_work: bool,
    moves_on: bool,
) -> PyResult<Py<PyAny>> {
    let Some(attempt) = of_this_thread() else { return Ok(callable) };
    let owned = Owned {
        unfinished: Mutex::new(is_tasks_work.then(|| attempt.side_work.get_or_init(Arc::default).clone())),
        attempt,
        callable,
        call: mailbox::served(py).filter(|_| !moves_on),
        moves_on,
        #[cfg(feature = "debugger")]
        serves: hopstep_tracer::searching_step(py),
    };
    Ok(Py::new(py, owned)?.into_any())
}

/// Calls `callable` for no attempt, so that the threads which it starts belong to none.
#[pyfunction]
#[pyo3(signature = (callable, /, *args, **kwargs))]
pub fn unowned<'py>(
    callable: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    let _restore = Working(OWNER.take());
    callable.call(args, kwargs)
}

/// The task that is running.
#[pyclass(frozen, module = "hopstep")]
pub struct TaskContext {
    task: TaskId,
    job: JobId,
    #[pyo3(get)]
    node: Py<PyString>,
    #[pyo3(get)]
    attempt: u32,
    labels: Labels,
}

impl TaskContext {
    pub fn clone_ref(&self, py: Python<'_>) -> Self {
        Self { node: self.node.clone_ref(py), labels: self.labels.clone(), ..*self }
    }
}

#[pymethods]
impl TaskContext {
    #[new]
    #[pyo3(signature = (task_id, job_id, node, attempt, labels=None))]
    fn new(
        task_id: &str,
        job_id: &str,
        node: Py<PyString>,
        attempt: u32,
        labels: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let invalid = |error: BadId| PyValueError::new_err(error.to_string());
        Ok(Self {
            task: task_id.parse().map_err(invalid)?,
            job: job_id.parse().map_err(invalid)?,
            node,
            attempt,
            labels: labels.map(crate::labels::parse).transpose()?.unwrap_or_default(),
        })
    }

    #[getter]
    fn task_id(&self) -> String {
        self.task.to_string()
    }

    #[getter]
    fn job_id(&self) -> String {
        self.job.to_string()
    }

    #[getter]
    fn labels<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        crate::labels::to_dict(py, &self.labels)
    }

    fn __getnewargs__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        let (task, job) = (self.task_id(), self.job_id());
        match self.labels.is_empty() {
            true => (task, job, &self.node, self.attempt).into_pyobject(py),
            false => (task, job, &self.node, self.attempt, self.labels(py)?).into_pyobject(py),
        }
    }

    fn __repr__(&self) -> String {
        let Self { task, job, node, attempt, .. } = self;
        format!("TaskContext(task_id='{task}', job_id='{job}', node='{node}', attempt={attempt})")
    }
}

/// How many tasks are above one that this thread launches.
#[pyfunction]
pub fn launch_depth() -> u32 {
    of_this_thread().map_or(0, |attempt| attempt.depth + 1)
}

/// The task that this thread works for.
#[pyfunction]
pub fn current(py: Python<'_>) -> PyResult<TaskContext> {
    static NODE: PyOnceLock<Py<PyString>> = PyOnceLock::new();
    let (Some(attempt), Some(worker)) = (of_this_thread(), Worker::get()) else {
        return crate::log_records::task_of_record(py)?
            .ok_or_else(|| no_task("current() works only inside a task"));
    };
    let labels = crate::labels::current(py, &attempt);
    #[cfg(feature = "debugger")]
    if let Some(row) = replay::get().map(|it| &it.row) {
        let node = PyString::new(py, &row.node).unbind();
        return Ok(TaskContext { task: row.task, job: row.job, node, attempt: row.attempt, labels });
    }
    let node = NODE.get_or_init(py, || PyString::new(py, &worker.node).unbind()).clone_ref(py);
    let served = super::mailbox::with_current_call(py, |call| (call.task, call.job));
    let (task, job) = served.unwrap_or((attempt.task, attempt.job));
    Ok(TaskContext { task, job, node, attempt: attempt.number, labels })
}
