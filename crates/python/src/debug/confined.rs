//! The worker of a copy or of a reopened record. Nothing that it does reaches the world, unless the engineer allows it.
//!
//! The kernel holds its system calls (`hopstep_confine`). What it could do through its node is held here.

mod relay;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::sleep;
use std::time::Duration;

use hopstep_confine::Effect;
use hopstep_protocol::actors::Part;
use hopstep_protocol::debug::{OfferDebug, Reason, StepId};
use hopstep_protocol::survey::Question;
use hopstep_protocol::worker::{FromWorker, Offer, Profile};
use hopstep_protocol::{Call, Confinement, JobId, ObjectId, PeerId, Stream, TaskId};
use hopstep_tracer::{self as tracer, EffectStop, Flag, Verdict};
use parking_lot::{Mutex, MutexGuard};
use pyo3::exceptions::PyPermissionError;
use pyo3::ffi;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use self::relay::Relay;
use super::tape::replay;
use crate::link::Link;
use crate::worker::ending::{exit_now, spawn_without_signals};
use crate::worker::{Attempt, Worker, give_up_if_importing};

/// A call that keeps Python's lock cannot be paused. After this long a connect goes on with a `Relay`, if it can.
const RELAY_AFTER: Duration = Duration::from_millis(500);
/// Any other fails after this long.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A run that is ended at an effect waits this long to be killed, as a process that exits is retried.
const KILL_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(10);

static CONFINED: OnceLock<Confined> = OnceLock::new();

struct Confined {
    /// As its tasks have it, with all of their own actors.
    confinement: Mutex<Confinement>,
    /// Its latest task, and that one's session.
    task: Mutex<(Weak<Attempt>, Option<PeerId>)>,
    /// The jobs that it has been allowed to submit.
    jobs: Mutex<FxHashSet<TaskId>>,
    allowed: Mutex<FxHashSet<String>>,
    /// The results of what this process has launched.
    launched: Mutex<FxHashSet<ObjectId>>,
}

#[inline]
pub fn is_confined() -> bool {
    Flag::Confined.is_set()
}

/// Before any of the program's code runs. An error says why none may.
pub fn confine(py: Python<'_>, profile: &Profile, code: &bytes::Bytes, node: &str) -> Result<(), String> {
    let Some(run) = profile.confined else { return Ok(()) };
    let (task, jobs, allowed, launched) = Default::default();
    let confinement = Mutex::new(Confinement { run, namer: None, own_actors: Vec::new() });
    CONFINED.get_or_init(|| Confined { confinement, task, jobs, allowed, launched });
    Flag::Confined.set(true);
    crate::bundle::unpack(&crate::bundle::split(code).0);
    let confine = || -> PyResult<()> {
        py.import("sys")?.setattr("dont_write_bytecode", true)?;
        // Either would keep Python's lock until the command has started.
        let subprocess = py.import("subprocess")?;
        ["_USE_VFORK", "_USE_POSIX_SPAWN"].iter().try_for_each(|name| subprocess.setattr(*name, false))?;
        // SAFETY: Python's lock is held, and the hook lives for good.
        unsafe { crate::files::PySys_AddAuditHook(audit, std::ptr::null_mut()) };
        let effects = hopstep_confine::confine(profile.client, run)?;
        Ok(spawn_without_signals(move || effects.into_iter().for_each(take_effect))?)
    };
    confine().map_err(|why| format!("node {node} {}: {}", Confinement::REFUSAL, why.value(py)))
}

/// `os.posix_spawn` keeps Python's lock until its command has started, so it is judged before that.
unsafe extern "C" fn audit(event: *const c_char, args: *mut ffi::PyObject, _: *mut c_void) -> c_int {
    // SAFETY: CPython passes a C string.
    if unsafe { CStr::from_ptr(event) } != c"os.posix_spawn" || Link::current().is_none_or(|it| !it.is_open())
    {
        return 0;
    }
    let judge = |py: Python<'_>| {
        // SAFETY: CPython passes a tuple.
        let words = unsafe { Bound::from_borrowed_ptr(py, args) }.get_item(1)?;
        let decode = py.import("os")?.getattr("fsdecode")?;
        let words: PyResult<Vec<_>> = words.try_iter()?.map(|it| decode.call1((it?,))?.extract()).collect();
        require(py, &hopstep_confine::to_run(&words?))
    };
    Python::attach(|py| judge(py).map_err(|error| error.restore(py)).map_or(-1, |()| 0))
}

/// Whether this worker keeps the message from its node. A fork server would repeat its imports, unconfined.
pub fn swallows(message: &FromWorker) -> bool {
    is_confined()
        && (matches!(message, FromWorker::Imports(..) | FromWorker::LongImport(_))
            || replay::swallows(message))
}

/// Before a task's code and arguments are loaded.
pub fn begin_task(py: Python<'_>, offer: &Offer, attempt: &Arc<Attempt>) {
    let Some(confined) = CONFINED.get() else { return };
    let (session, step) = match offer.debug.as_deref() {
        Some(OfferDebug::Marked { session, stop }) => (Some(*session), stop.as_ref().and_then(|it| it.0)),
        _ => (None, None),
    };
    *confined.task.lock() = (Arc::downgrade(attempt), session);
    if let Some(given) = &offer.spec.call.options.process().confined {
        confined.confinement.lock().namer.clone_from(&given.namer);
        given.own_actors.iter().for_each(|actor| confined.note_own_actor(*actor));
    }
    tracer::begin_loading(py, replay::get().map_or(step, |replay| replay.step()));
}

/// A copy's top-level task always stops before its first statement.
pub fn first_stop(offer: &Offer) -> Option<(Option<StepId>, Reason)> {
    let is_top = offer.spec.call.task == offer.spec.job.0 && offer.spec.call.options.actor().is_none();
    (is_confined() && is_top).then_some((None, Reason::Entry))
}

/// How far the call of an effect has come.
enum Held {
    /// Its judge waits for Python's lock.
    Unjudged(Effect),
    Judged(Effect),
    Relayed(Relay),
    Over,
}

fn take_effect(effect: Effect) {
    let (what, thread) = (effect.what.clone(), effect.thread);
    let held = Arc::new(Mutex::new(Held::Unjudged(effect)));
    let (watched, told) = (held.clone(), what.clone());
    // Without a thread the effect is dropped, and so refused.
    _ = spawn_without_signals(move || {
        let is_open = || {
            let held = &mut *held.lock();
            *held = match std::mem::replace(held, Held::Over) {
                Held::Unjudged(effect) => Held::Judged(effect),
                other => other,
            };
            !matches!(held, Held::Over)
        };
        let is_allowed = judge(&what, thread, &is_open);
        let call = std::mem::replace(&mut *held.lock(), Held::Over);
        match call {
            Held::Unjudged(effect) | Held::Judged(effect) if is_allowed => effect.allow(),
            Held::Relayed(relay) if is_allowed => _ = relay.run(),
            _ => {}
        }
    });
    _ = spawn_without_signals(move || {
        sleep(RELAY_AFTER);
        let mut held = watched.lock();
        if let Held::Unjudged(effect) = &mut *held
            && let Some(relay) = Relay::for_effect(effect)
        {
            *held = Held::Relayed(relay);
        }
        MutexGuard::unlocked(&mut held, || sleep(LOCK_PATIENCE - RELAY_AFTER));
        if matches!(*held, Held::Unjudged(_)) {
            tell_of_refusal(&told, "its caller keeps Python's lock");
            *held = Held::Over;
        }
    });
}

/// For a call that has no stop of its own.
fn tell_of_refusal(what: &str, why: &str) {
    static LAST: Mutex<String> = Mutex::new(String::new());
    let is_news = std::mem::replace(&mut *LAST.lock(), what.into()) != what;
    let attempt = CONFINED.get().filter(|_| is_news).and_then(|it| it.task.lock().0.upgrade());
    if let Some((worker, attempt)) = Worker::get().zip(attempt) {
        let text = format!("hopstep: a call that would {what} has failed with no stop, as {why}\n");
        worker.post(&FromWorker::Output { by: attempt.ticket, stream: Stream::Stderr, text });
        worker.announce();
    }
}

/// Whether an effect may happen. Call it without Python's lock. Once it has that, `is_open` says whether the call still waits.
fn judge(what: &str, thread: i32, is_open: &dyn Fn() -> bool) -> bool {
    let Some(confined) = CONFINED.get() else { return false };
    give_up_if_importing();
    let (attempt, session) = confined.task.lock().clone();
    if session.is_none() && crate::bundle::mended::is_probe() {
        return false;
    }
    let live = || attempt.upgrade().filter(|it| !it.has_ended() && !it.is_interrupted());
    if let Some(replay) = replay::get() {
        replay.differ(format!("it would {what}"));
        if replay.step().is_none() {
            return false;
        }
    }
    while let Some(ticket) = live().map(|it| it.ticket) {
        if confined.allowed.lock().contains(what) {
            return true;
        }
        let stop = |py: Python<'_>| {
            let stop = |session| tracer::stop_at_effect(py, ticket, session, thread, what);
            is_open().then(|| session.map_or(EffectStop::NoSession, stop))
        };
        // A stop would offer to allow a call that has failed.
        let Some(stop) = hopstep_discreet::attach(stop).unwrap_or(Some(EffectStop::NoSession)) else { break };
        let verdict = match stop {
            EffectStop::Made(verdict) => verdict.recv().unwrap_or(Verdict::End),
            EffectStop::NoSession => Verdict::End,
            EffectStop::NoPlace => {
                tell_of_refusal(what, "none of your code was running");
                Verdict::Refuse
            }
            EffectStop::Later => {
                sleep(LOOK_EVERY);
                continue;
            }
        };
        if verdict == Verdict::Allow && replay::get().is_none() {
            confined.allowed.lock().insert(what.into());
            return true;
        }
        if verdict == Verdict::End {
            sleep(KILL_PATIENCE);
            exit_now(1);
        }
        break;
    }
    false
}

/// For an effect that goes through the node. A run from a tape sends none.
#[cold]
fn ask(py: Python<'_>, what: &str) -> PyResult<()> {
    if replay::get().is_some() { Ok(()) } else { require(py, what) }
}

/// Raises unless the calling thread's effect is allowed.
fn require(py: Python<'_>, what: &str) -> PyResult<()> {
    let thread = rustix::thread::gettid().as_raw_pid();
    if py.detach(|| judge(what, thread, &|| true)) {
        return Ok(());
    }
    py.check_signals()?;
    Err(PyPermissionError::new_err(format!("it has not been allowed to {what}")))
}

impl Confined {
    fn owns(&self, actor: TaskId) -> bool {
        self.confinement.lock().own_actors.contains(&actor)
    }

    fn note_own_actor(&self, actor: TaskId) {
        if !self.owns(actor) {
            self.confinement.lock().own_actors.push(actor);
        }
    }
}

/// In a copy, its original's client, whose id is the default namespace of actors.
pub fn originals_client() -> Option<u64> {
    Some(CONFINED.get()?.confinement.lock().namer.as_ref()?.0)
}

/// What a confined task launches is confined. A job that it is allowed to submit is a real one.
pub fn before_launch(py: Python<'_>, function: &str, call: &mut Call) -> PyResult<()> {
    let Some(confined) = CONFINED.get().filter(|_| replay::get().is_none()) else { return Ok(()) };
    match call.options.actor() {
        None if JobId(call.task).client().is_none() => {
            return ask(py, &format!("submit the job {function}"))
                .map(|()| _ = confined.jobs.lock().insert(call.task));
        }
        None => {}
        Some(Part::Method(actor)) if confined.owns(*actor) => {}
        Some(Part::Method(actor)) => ask(py, &format!("call {function} of the shared actor {actor}"))?,
        Some(Part::Life(life)) if life.name.is_some() || life.is_detached => {
            let why = "a copy cannot make a named or a detached actor, as production could then find it";
            return Err(PyPermissionError::new_err(why));
        }
        Some(_) => confined.note_own_actor(call.task),
    }
    confined.launched.lock().extend(call.results());
    call.options.confine(confined.confinement.lock().clone());
    Ok(())
}

/// A ref that it was handed may have come from production, through an actor.
pub fn before_cancel(py: Python<'_>, id: ObjectId) -> PyResult<()> {
    match CONFINED.get().is_some_and(|it| !it.launched.lock().contains(&id)) {
        true => ask(py, &format!("cancel task {}, which it has not launched", id.0)),
        false => Ok(()),
    }
}

pub fn before_kill(py: Python<'_>, actor: TaskId) -> PyResult<()> {
    match CONFINED.get().is_some_and(|it| !it.owns(actor)) {
        true => ask(py, &format!("kill the shared actor {actor}")),
        false => Ok(()),
    }
}

/// A request that is not known to be harmless is an effect.
pub fn before_request(py: Python<'_>, message: &FromWorker) -> PyResult<()> {
    use FromWorker::*;
    let Some(confined) = CONFINED.get() else { return Ok(()) };
    let is_harmless = match message {
        Get(_)
        | Await(_)
        | Check(_)
        | Join(_)
        | Wait { .. }
        | AskRoom(_)
        | Nodes(_)
        | Debug(_)
        | Actors(_) => true,
        Submit { launch, .. } => confined.jobs.lock().contains(&launch.call.task),
        Survey { survey, .. } => matches!(
            survey.question,
            Question::MayRead(_)
                | Question::JobOfKey(_)
                | Question::TasksLeft(_)
                | Question::MayRunOn(_)
                | Question::WasCancelled(_)
                | Question::Listeners(..)
                | Question::IsConnected(_)
                | Question::Receipt { .. }
                | Question::Tapes(_)
        ),
        _ => false,
    };
    if is_harmless { Ok(()) } else { ask(py, "cancel or change another job") }
}
