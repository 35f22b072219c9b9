//! Where the task API and the worker meet the tracer.

pub mod actors;
pub mod clients;
pub mod clock;
pub mod confined;
mod deeds;
pub mod gate;
pub mod names;
pub mod script;
pub mod slow;
mod subprocesses;
pub mod tape;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hopstep_protocol::debug::{FromTracer, OfferDebug, SessionRoute, StepId, ToTracer, is_in_retry};
use hopstep_protocol::worker::{FromWorker, Offer, Reply, Waiting};
use hopstep_protocol::{ObjectId, Origin, PeerId, Ticket};
pub use hopstep_tracer::MarkingSession;
use hopstep_tracer::{self as tracer, ThreadHandle};
use parking_lot::{Mutex, MutexGuard};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use self::clock::{outside, readings, threads};
use crate::decorated::known_as;
use crate::function::{RemoteFunction, WithOptions};
use crate::link::{Caller, Link, Port, Slot};
use crate::refs::ObjectRef;
use crate::worker::{Attempt, Loaded, Worker};

/// A task that loads this quickly does not ask about guards again, as the answer could be as old when it came.
const QUICK_LOAD: Duration = Duration::from_micros(500);

/// A `ContextVar`, made when a session first marks anything.
static MARKING: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

/// Sets the session that marks what this thread (or asyncio task) launches, and returns the one before.
pub(crate) fn set_marking(py: Python<'_>, route: Option<SessionRoute>) -> PyResult<Option<SessionRoute>> {
    let make =
        || py.import("contextvars")?.call_method1("ContextVar", ("hopstep_marking",)).map(Bound::unbind);
    let variable = MARKING.get_or_try_init(py, make)?;
    let before = look_up_marking(py)?;
    variable.call_method1(py, "set", (route.map(|route| (route.session.0, route.via.0)),))?;
    Ok(before)
}

fn look_up_marking(py: Python<'_>) -> PyResult<Option<SessionRoute>> {
    let Some(variable) = MARKING.get(py) else { return Ok(None) };
    let peers: Option<(u64, u64)> =
        variable.call_method1(py, intern!(py, "get"), (py.None(),))?.extract(py)?;
    Ok(peers.map(|(session, via)| SessionRoute { session: PeerId(session), via: PeerId(via) }))
}

fn note_waiter(py: Python<'_>, link: &Link, waiting: &Waiting) -> PyResult<()> {
    if clock::is_armed() {
        outside::before_request();
        threads::catch_up(false);
        clock::polls::before_request(py, &waiting.objects, waiting.timeout == Some(Duration::ZERO))?;
    } else if MARKING.get(py).is_some() && matches!(link.port, Port::Client(_)) {
        clients::note_turn(link, waiting.request);
    }
    Ok(())
}

fn note_wait_ended() {
    if clock::is_armed() {
        outside::note_work(false);
        threads::catch_up(true);
    }
}

/// In a forked child, whose work goes to a client that the parent's sessions do not know.
pub fn disown() {
    script::disown();
    if MarkingSession::exists() {
        let _ = Python::attach(|py| set_marking(py, None));
    }
}

/// As the extension loads, before a task can replace `__import__`.
pub fn look_up_early(py: Python<'_>) -> PyResult<()> {
    // PyO3 imports `operator` for its first size hint.
    let _ = PyTuple::empty(py).try_iter()?.size_hint();
    Ok(())
}

#[cold]
#[inline(never)]
pub fn refusal_in_sandbox() -> PyErr {
    pyo3::exceptions::PyRuntimeError::new_err("the debugger's expressions cannot use the task API")
}

struct Host(Arc<Link>);

pub fn install(link: &Arc<Link>) {
    tracer::install(Arc::new(Host(link.clone())));
}

impl Host {
    fn set_paused(&self, ticket: Ticket, paused: bool) {
        if let Port::Worker(worker) = &self.0.port {
            worker.set_paused(ticket, paused);
        }
    }
}

impl tracer::Host for Host {
    fn send(&self, message: FromTracer) {
        if let FromTracer::Paused(paused) = &message {
            deeds::settle(paused.stop.ticket);
        }
        self.0.send_now(FromWorker::Debug(Box::new(tape::replay::redirect(message))));
    }

    fn free_slot(&self, _py: Python<'_>, ticket: Ticket) {
        self.set_paused(ticket, true);
    }

    fn retake_slot(&self, _py: Python<'_>, ticket: Ticket) {
        self.set_paused(ticket, false);
    }

    fn object_id(&self, value: &Bound<'_, PyAny>) -> Option<ObjectId> {
        value.cast_exact::<ObjectRef>().ok().map(|found| found.get().present_id())
    }

    fn launched_by<'py>(&self, value: &Bound<'py, PyAny>) -> Option<(String, Bound<'py, PyAny>)> {
        let remote = match value.cast_exact::<WithOptions>() {
            Ok(bound) => bound.get().function.get(),
            Err(_) => value.cast_exact::<RemoteFunction>().ok()?.get(),
        };
        Some((remote.name().to_owned(), known_as(remote.function(value.py()).ok()?)))
    }

    fn threads(&self, _py: Python<'_>, ticket: Ticket) -> Vec<ThreadHandle> {
        let Port::Worker(worker) = &self.0.port else { return Vec::new() };
        worker.attempt(ticket).map(|attempt| attempt.threads.running()).unwrap_or_default()
    }

    fn given(&self, ticket: Ticket) -> Vec<tracer::Given> {
        let Port::Worker(worker) = &self.0.port else { return Vec::new() };
        worker.attempt(ticket).and_then(|it| Some(it.tape.as_ref()?.given())).unwrap_or_default()
    }

    fn call(&self, py: Python<'_>) -> Option<Ticket> {
        crate::worker::mailbox::current_call(py)
    }

    fn labels(&self, py: Python<'_>, thread: Option<ThreadHandle>) -> hopstep_protocol::Labels {
        let Port::Worker(worker) = &self.0.port else { return Default::default() };
        let is_own = thread.is_none_or(|it| it == ThreadHandle::current(py));
        let attempt = crate::worker::attempts::of_this_thread().filter(|_| is_own).or_else(|| {
            let has_it = |it: &Arc<Attempt>| thread.is_some_and(|own| it.threads.running().contains(&own));
            worker
                .live_attempts()
                .into_iter()
                .find(|it| has_it(it) || worker.runs_one_task() && !it.has_ended())
        });
        attempt.map(|it| crate::labels::current(py, &it)).unwrap_or_default()
    }

    fn runs_one_task(&self) -> bool {
        matches!(&self.0.port, Port::Worker(worker) if worker.runs_one_task())
    }

    fn imported_bytes(&self, file: &str, spec: &Bound<'_, PyAny>) -> Option<Vec<u8>> {
        crate::bundle::imported_bytes(file, spec)
    }
}

/// An attempt's threads, as the tracer sees them. It changes only under Python's lock, so a task takes no other.
#[derive(Default)]
pub struct Threads {
    /// While the task's function runs, and otherwise 0.
    own: AtomicUsize,
    has_begun: AtomicBool,
    rare: OnceLock<Box<Mutex<Rare>>>,
}

impl Threads {
    #[inline]
    fn begin(&self, own: ThreadHandle) {
        self.own.store(own.0, Relaxed);
        self.has_begun.store(true, Relaxed);
    }

    #[inline]
    fn end(&self) {
        self.own.store(0, Relaxed);
    }

    fn own(&self) -> Option<ThreadHandle> {
        Some(self.own.load(Relaxed)).filter(|own| *own != 0).map(ThreadHandle)
    }

    fn rare(&self) -> MutexGuard<'_, Rare> {
        self.rare.get_or_init(Box::default).lock()
    }

    fn running(&self) -> Vec<ThreadHandle> {
        let Some(own) = self.own() else { return Vec::new() };
        [own].iter().chain(&self.rare().side_threads).copied().collect()
    }
}

/// What most attempts never have, and so need not make or drop.
#[derive(Default)]
struct Rare {
    side_threads: Vec<ThreadHandle>,
    /// What came for it after its offer cell was won, and before its function and arguments were loaded.
    /// A stop must not land in a module that is being imported.
    early: Vec<ToTracer>,
    /// The latest word on standing still is to go on. It may have overtaken an early order.
    is_let_go: bool,
    /// Its clock has been set since it began, so the early settings are out of date.
    has_later_clock: bool,
}

#[inline(never)]
pub fn handle(py: Python<'_>, worker: &Worker, message: ToTracer) {
    if let ToTracer::Trace { .. } = message {
        let _ = subprocesses::watch(py);
    }
    if let ToTracer::Still { ticket, is_still } = message
        && let Some(attempt) = worker.attempt(ticket)
    {
        attempt.threads.rare().is_let_go = !is_still;
    }
    if let ToTracer::Clock { ticket, .. } = message
        && let Some(attempt) = worker.attempt(ticket)
        && attempt.threads.has_begun.load(Relaxed)
    {
        attempt.threads.rare().has_later_clock = true;
    }
    if let ToTracer::Trace { ticket, .. }
    | ToTracer::Pause { ticket, .. }
    | ToTracer::Still { ticket, .. }
    | ToTracer::Clock { ticket, .. } = message
        && let Some(attempt) = worker.attempt(ticket)
        && !attempt.threads.has_begun.load(Relaxed)
    {
        return attempt.threads.rare().early.push(message);
    }
    deliver(py, message);
}

/// For a worker or a client.
#[inline(never)]
pub fn deliver(py: Python<'_>, message: ToTracer) {
    match message {
        ToTracer::Clock { ticket, pace, lag_nanos, is_near_pause } => {
            clock::set(py, ticket, pace, lag_nanos, is_near_pause)
        }
        ToTracer::Held { request, is_held } => _ = clients::note_held(py, request, is_held),
        ToTracer::MayEndLate => clients::expect_turn(),
        ToTracer::Renamed { ticket, renames } => names::rename(ticket, &renames),
        other => tracer::handle(py, other),
    }
}

/// Delivery can give up Python's lock, and later messages then come first.
#[cold]
fn deliver_early(py: Python<'_>, attempt: &Attempt, message: ToTracer) {
    let holds = |test: fn(&Rare) -> bool| test(&attempt.threads.rare());
    match message {
        ToTracer::Clock { .. } if holds(|it| it.has_later_clock) => {}
        ToTracer::Still { is_still, .. } if is_still == holds(|it| it.is_let_go) => {}
        ToTracer::Still { ticket, is_still: true } => {
            deliver(py, message);
            if holds(|it| it.is_let_go) {
                deliver(py, ToTracer::Still { ticket, is_still: false });
            }
        }
        other => deliver(py, other),
    }
}

fn test_catches(offer: &Offer, loaded: &PyResult<Loaded<'_>>) -> Option<FromWorker> {
    let OfferDebug::Test(catches) = offer.debug.as_deref()? else { return None };
    let Loaded { function, args, kwargs } = loaded.as_ref().ok()?;
    let (session, catch) =
        tracer::test_catches(offer.ticket, catches, function, &known_as(function), args, Some(kwargs))?;
    Some(FromWorker::Debug(Box::new(FromTracer::Matched { ticket: offer.ticket, session, catch })))
}

/// A job that a task has submitted may repeat one that was paused while this loaded, which began at `began`.
#[cold]
#[inline(never)]
pub fn await_guards(py: Python<'_>, origin: &Origin, began: Duration) -> PyResult<()> {
    if origin.submitters().next().is_none() || hopstep_ring::monotonic() < began + QUICK_LOAD {
        return Ok(());
    }
    let caller = Caller::here(py)?;
    for slot in [Slot::Kept, Slot::Freed] {
        let (ticket, request, blocks) = (caller.ticket(), caller.new_request(), slot == Slot::Freed);
        let question = FromWorker::Debug(Box::new(FromTracer::Loaded { ticket, request, blocks }));
        if matches!(caller.ask(py, request, question, slot)?, Reply::Room(true)) {
            break;
        }
    }
    Ok(())
}

fn enter(offer: &Offer, Loaded { function, args, kwargs }: &Loaded<'_>) -> PyResult<()> {
    match offer.debug.as_deref() {
        None => {}
        Some(OfferDebug::Test(catches)) => {
            tracer::watch(offer.ticket, catches, function, &known_as(function))?
        }
        Some(OfferDebug::Marked { session, stop }) => {
            crate::bundle::installed_bundle().inspect(|it| it.get().unpack_data(function.py()));
            if let Some(replay) = tape::replay::get() {
                replay.enter(offer, &known_as(function));
                return Ok(());
            }
            let _ = clock::arm(function.py());
            readings::begin(offer.ticket, (function, args, kwargs).into_pyobject(function.py())?);
            let _ = subprocesses::watch(function.py());
            let function = match offer.spec.call.options.life() {
                Some(_) => args.get_item(0)?.getattr("__init__")?,
                None => known_as(function),
            };
            tracer::enter(
                offer.ticket,
                *session,
                stop.clone().or_else(|| confined::first_stop(offer)),
                &function,
            );
        }
    }
    let is_watched = offer.debug.as_ref().is_some_and(|it| it.watches_files(&offer.spec, offer.attempt));
    if is_watched && !confined::is_confined() {
        deeds::watch(function.py(), offer.ticket, is_in_retry(&offer.spec, offer.attempt));
    }
    Ok(())
}

fn leave(py: Python<'_>, attempt: &Attempt, error: Option<&PyErr>) -> PyResult<()> {
    if tracer::Flag::Deeds.is_set() {
        deeds::end_watch(attempt.ticket);
    }
    tracer::unwatch(py);
    if let Some(worker) = error.and_then(|_| Worker::get()) {
        // A catch is in force once its node has it.
        worker.catch_up(py);
    }
    let error = error.filter(|_| !attempt.is_interrupted());
    let caught = error.map_or(Ok(false), |error| tracer::raised(py, attempt.ticket, error));
    attempt.threads.end();
    if confined::is_confined() {
        tracer::give_up_loading(py, attempt.ticket);
    }
    if clock::is_armed() {
        clock::forget(attempt.ticket);
    }
    if !tracer::is_active() {
        return Ok(());
    }
    let error = error.filter(|_| matches!(caught, Ok(false)));
    caught.and(tracer::leave(py, attempt.ticket, error))
}

/// While this lives, the tracer takes the calling thread to be one of an attempt's.
pub struct SideThread<'a, 'py>(Python<'py>, &'a Attempt);

impl<'a, 'py> SideThread<'a, 'py> {
    pub fn start(py: Python<'py>, attempt: &'a Attempt, serves: Option<StepId>) -> Option<Self> {
        let (threads, thread) = (&attempt.threads, ThreadHandle::current(py));
        if threads.own().is_none() || threads.running().contains(&thread) {
            return None;
        }
        threads.rare().side_threads.push(thread);
        clock::note_side_work(false);
        tracer::thread_started(py, attempt.ticket, serves);
        Some(Self(py, attempt))
    }
}

impl Drop for SideThread<'_, '_> {
    fn drop(&mut self) {
        self.1.threads.rare().side_threads.retain(|thread| *thread != ThreadHandle::current(self.0));
        clock::note_side_work(true);
        tracer::thread_ended(self.0);
    }
}
