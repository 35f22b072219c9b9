//! Stops before a confined task's effects. The thread is blocked in its call, so it is paused from outside.
//!
//! How it moves on from that stop is the verdict on the call.

use std::sync::mpsc::{self, Receiver, Sender};

use hopstep_protocol::debug::{Motion, Reason, StepError, StepId, StopId};
use hopstep_protocol::{PeerId, Ticket};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::frames::{Live, stack_of_task};
use crate::guard::contained;
use crate::hooks::CONFIGURE_PATIENCE;
use crate::inspect::known::import;
use crate::mode::Mode;
use crate::search::Held;
use crate::state::{self, State};
use crate::stop::{self, Scene, Stage};
use crate::{ThreadHandle, backend};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Allow,
    Refuse,
    /// The run goes no further.
    End,
}

pub enum EffectStop {
    Made(Receiver<Verdict>),
    /// The thread has a stop already.
    Later,
    /// None of the user's code is running.
    NoPlace,
    NoSession,
}

struct Waiting {
    stop: StopId,
    what: String,
    verdict: Verdict,
    caller: Sender<Verdict>,
}

/// A task whose function has yet to be called.
#[derive(Clone, Copy)]
struct Loading {
    thread: ThreadHandle,
    /// The step that is to land at its next effect, or else at its first statement.
    step: Option<StepId>,
    has_stopped: bool,
}

/// These are taken under the tracer's lock, and never the other way round.
static WAITING: Mutex<Vec<Waiting>> = Mutex::new(Vec::new());
/// The latest step from a stop before an effect, and that effect. Callers try again, as along `PATH`.
static REFUSED: Mutex<Option<(StepId, String)>> = Mutex::new(None);
static LOADING: Mutex<Option<Loading>> = Mutex::new(None);

/// On the thread of a confined task, before its code and arguments are loaded.
pub fn begin_loading(py: Python<'_>, step: Option<StepId>) {
    *LOADING.lock() = Some(Loading { thread: ThreadHandle::current(py), step, has_stopped: false });
}

/// Gives the task's first stop, which was to be `first`.
pub(crate) fn end_loading(first: Option<(Option<StepId>, Reason)>) -> Option<(Option<StepId>, Reason)> {
    let Some(Loading { step, .. }) = LOADING.lock().take().filter(|it| it.has_stopped) else { return first };
    first.map(|(_, reason)| reason).or(step.map(|_| Reason::Step)).map(|reason| (step, reason))
}

/// As any confined task ends, since its function may never have been called.
pub fn give_up_loading(py: Python<'_>, ticket: Ticket) {
    let loading = LOADING.lock().take();
    if let Some(step) = loading.filter(|it| it.has_stopped).and_then(|it| it.step) {
        state::fail(ticket, step, StepError::TaskFinished, "the task has failed as its code was loaded");
        let _ = contained(py, || backend::sync(py));
    }
}

/// Pauses the thread with this id in the kernel if it is traced, or else the task's own.
pub fn stop_at_effect(
    py: Python<'_>,
    ticket: Ticket,
    session: PeerId,
    thread: i32,
    what: &str,
) -> EffectStop {
    let is_known = state::with(|state| state.sessions.contains_key(&session));
    if !is_known && !py.detach(|| state::await_session(session, CONFIGURE_PATIENCE)) {
        return EffectStop::NoSession;
    }
    let loading = *LOADING.lock();
    let find = || -> PyResult<_> {
        let traced = state::with(|state| state.threads_of(ticket));
        let main = state::with(|state| state.attempts.get(&ticket).map(|it| it.main));
        let Some(main) = loading.map(|it| it.thread).or(main) else { return Ok(None) };
        let is_main = thread == std::process::id() as i32;
        let callers = if is_main { None } else { among(py, traced, thread).ok().flatten() };
        for thread in callers.into_iter().chain([main]) {
            if let Some(scene) = Scene::of_running(py, thread)? {
                return Ok(Some((thread, scene)));
            }
        }
        Ok(Scene::new(py, stack_of_task(py, main)?, Stage::InLine)?.map(|scene| (main, scene)))
    };
    let Ok(Some((thread, scene))) = contained(py, find) else { return EffectStop::NoPlace };
    let made = state::with(|state| state.pause_for_effect(thread, (ticket, session), scene, what));
    let _ = contained(py, || stop::catch_up(py));
    made
}

fn among(py: Python<'_>, threads: Vec<ThreadHandle>, id: i32) -> PyResult<Option<ThreadHandle>> {
    for thread in import(py, "threading")?.call_method0("enumerate")?.try_iter()? {
        let thread = thread?;
        if thread.getattr("native_id")?.eq(id)? {
            let frame =
                import(py, "sys")?.call_method0("_current_frames")?.get_item(thread.getattr("ident")?)?;
            return Ok(threads
                .into_iter()
                .find(|it| Live::of_thread(py, *it).is_some_and(|it| it.0.is(&frame))));
        }
    }
    Ok(None)
}

impl State {
    fn pause_for_effect(
        &mut self,
        thread: ThreadHandle,
        (ticket, session): (Ticket, PeerId),
        scene: Scene,
        what: &str,
    ) -> EffectStop {
        let is_loading = LOADING.lock().is_some();
        if is_loading && self.sessions.contains_key(&session) {
            self.trace(ticket, Some(session), &[thread]);
        }
        let Some(mut step) =
            self.threads.get(&thread).filter(|it| it.stop.is_none()).map(|it| it.mode.step())
        else {
            self.discard(scene);
            return EffectStop::Later;
        };
        // A `follow` could only wait behind this pause.
        step = step.or_else(|| self.attempts.get_mut(&ticket)?.following.pop().map(|it| it.0));
        if let Some(loading) = &mut *LOADING.lock() {
            (step, loading.has_stopped) = (step.or(loading.step), true);
        }
        let (caller, verdict) = mpsc::channel();
        if REFUSED.lock().as_ref().is_some_and(|(by, refused)| Some(*by) == step && refused == what) {
            self.discard(scene);
            _ = caller.send(Verdict::Refuse);
            return EffectStop::Made(verdict);
        }
        self.pause(thread, scene, Reason::Effect(what.into()), step, Held::default());
        let Some(stop) = self.stop_mut(thread).map(|it| it.paused.stop) else { return EffectStop::Later };
        WAITING.lock().push(Waiting { stop, what: what.into(), verdict: Verdict::End, caller });
        EffectStop::Made(verdict)
    }

    /// Notes the verdict that a motion is. True if that has moved the thread, too.
    pub(crate) fn judge_effect(&mut self, thread: ThreadHandle, motion: &Motion, step: StepId) -> bool {
        let Some(stop) = self.stop_mut(thread) else { return false };
        match WAITING.lock().iter_mut().find(|it| it.stop == stop.paused.stop) {
            None => return false,
            Some(waiting) => {
                waiting.verdict = match motion {
                    Motion::Continue | Motion::Onward => Verdict::End,
                    Motion::Allow | Motion::AllowOnward => Verdict::Allow,
                    _ => Verdict::Refuse,
                };
                *REFUSED.lock() = (waiting.verdict == Verdict::Refuse).then(|| (step, waiting.what.clone()));
            }
        }
        let is_loading = LOADING.lock().as_mut().is_some_and(|loading| {
            loading.step = if *motion == Motion::AllowOnward { loading.step } else { Some(step) };
            true
        });
        // A thread that was on its way to the task's first statement goes on to it.
        let mode = match (&mut stop.interrupted, motion) {
            (_, Motion::Continue | Motion::Onward) => return false,
            _ if is_loading => Mode::Run,
            (Mode::Entry { code, reason, .. }, Motion::Allow) => {
                Mode::Entry { code: code.take(), step: Some(step), reason: reason.clone() }
            }
            _ => return false,
        };
        self.resume(thread, mode, None);
        true
    }
}

pub(crate) fn note_resumed(stop: StopId) {
    for waiting in WAITING.lock().extract_if(.., |it| it.stop == stop) {
        _ = waiting.caller.send(waiting.verdict);
    }
}
