//! The calls that a traced actor serves. Its instance is the traced attempt, and each call is a task to the engineer.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Paused, Reason, StepError, StepId};
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use crate::frames::{Code, Shared, View, share, stack_of_coroutines};
use crate::guard::{contained, is_active, unseen};
use crate::host::{host, send};
use crate::inspect::known::export;
use crate::mode::Mode;
use crate::stop::{self, Scene, Stage};
use crate::strands::Strand;
use crate::{ThreadHandle, awaiters, backend, control, hooks, state};

/// This process is a traced actor's, and its constructor has ended.
static IS_SERVING: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub(crate) struct Calls {
    open: FxHashMap<Ticket, Call>,
    /// The steps that are to land in calls which have yet to begin.
    pub coming: Vec<(Ticket, StepId, Reason)>,
    /// The latest step for which another call has passed a breakpoint.
    pub gave_way_to: Option<StepId>,
}

struct Call {
    thread: ThreadHandle,
    /// Its asyncio task, if its thread runs other calls while it awaits.
    task: Option<Shared>,
}

impl Calls {
    pub fn if_open(&self, call: Option<Ticket>) -> Option<Ticket> {
        call.filter(|call| self.open.contains_key(call))
    }

    pub fn thread_of(&self, call: Ticket) -> Option<ThreadHandle> {
        Some(self.open.get(&call)?.thread)
    }

    /// For a thread that is paused from outside, as only the thread itself can read its context.
    pub fn only_one_on(&self, thread: ThreadHandle) -> Option<Ticket> {
        let mut calls = self.open.iter().filter(|(_, call)| call.thread == thread).map(|(ticket, _)| *ticket);
        calls.next().filter(|_| calls.next().is_none())
    }
}

pub(crate) fn is_serving() -> bool {
    IS_SERVING.load(Relaxed)
}

/// The call that the calling code works for. It may have been answered.
pub(crate) fn current(py: Python<'_>) -> Option<Ticket> {
    host()?.call(py)
}

/// The strand's frames, unless they are those of its thread.
pub(crate) fn stack_if_awaiting(py: Python<'_>, strand: Strand) -> PyResult<Option<Vec<View>>> {
    let task = state::with(|state| {
        let is_its = |(ticket, call): &(&Ticket, &Call)| {
            call.thread == strand.thread && strand.call.is_none_or(|own| own == **ticket)
        };
        state.calls.open.iter().find(is_its)?.1.task.clone()
    });
    let Some(task) = task.map(|it| it.bind(py).clone()) else { return Ok(None) };
    // Nothing tells another thread which call a loop is in.
    if strand.call.is_none() {
        return Ok(Some(Vec::new()));
    }
    let is_running = task.call_method0("get_coro")?.getattr("cr_running")?.is_truthy()?;
    (!is_running).then(|| stack_of_coroutines(&task)).transpose()
}

/// On the thread that serves `call`, just before `method` is called.
pub fn enter_method(call: Ticket, stop: Option<(Option<StepId>, Reason)>, method: &Bound<'_, PyAny>) {
    let py = method.py();
    let (thread, code) = (ThreadHandle::current(py), Code::of_function(method).map(|code| share(&code.0)));
    let task = {
        let _unseen = unseen();
        let task = export(py, "asyncio", "current_task").and_then(|current| current.call0().ok());
        task.filter(|it| !it.is_none()).as_ref().map(share)
    };
    let must_stop = state::with(|state| {
        if !state.threads.contains_key(&thread) {
            state.discard(task);
            return false;
        }
        state.calls.open.insert(call, Call { thread, task });
        state.turn_to(Strand { thread, call: Some(call) });
        let later = state.calls.coming.extract_if(.., |it| it.0 == call).last();
        let Some((Some(step), reason)) = later.map(|(_, step, reason)| (Some(step), reason)).or(stop) else {
            return false;
        };
        state.set_mode(thread, Mode::Entry { code, step: Some(step), reason });
        true
    });
    if must_stop {
        let _ = contained(py, || backend::sync(py));
    }
}

/// On the same thread, before the call is answered. `error` is as for `leave`.
pub fn leave_method(py: Python<'_>, ticket: Ticket, call: Ticket, error: Option<&PyErr>) -> PyResult<()> {
    let (me, paused) = (ThreadHandle::current(py), hooks::before_leaving(py, error));
    let own = Strand { thread: me, call: Some(call) };
    // A step in a coroutine that the call has left running goes on there.
    let coroutine = state::with(|state| state.threads.get_mut(&me)?.mode_for(own.call)?.anchor().cloned());
    let goes_on =
        coroutine.and_then(|it| it.coroutine(py)).is_some_and(|it| it.is_at_yield().ok() == Some(false));
    let had_steps = state::with(|state| {
        let strands = state.strands_where(|it, _| it.call == own.call);
        let had_steps =
            !state.strands_where(|it, mode| it.call == own.call && mode.step().is_some()).is_empty();
        state.attempts.entry(ticket).and_modify(|it| it.following.retain(|it| it.1 != own.call));
        if !goes_on {
            state.within(own, |state| {
                let onward = state.threads.get(&me).and_then(|thread| thread.mode.step_to_reader());
                onward.inspect(|&step| send(FromTracer::FollowCall { ticket, step, call }));
                let entry = state.threads.get(&me).and_then(|thread| thread.mode.step());
                state.abandon_step(me, onward, StepError::TaskFinished, "the method has returned");
                entry.inspect(|_| state.end_entry(ticket, entry));
            });
        }
        strands.into_iter().for_each(|it| state.hand_to_actor(it));
        let ended = state.calls.open.remove(&call);
        state.discard(ended);
        had_steps
    });
    if had_steps {
        contained(py, || backend::sync(py))?;
    }
    paused
}

/// For every actor, on the thread that has run its constructor.
pub fn leave_constructor(py: Python<'_>, error: Option<&PyErr>) -> PyResult<()> {
    if !is_active() {
        return Ok(());
    }
    let (me, paused) = (ThreadHandle::current(py), hooks::before_leaving(py, error));
    state::with(|state| {
        IS_SERVING.store(true, Relaxed);
        let why = match state.threads.get(&me).map(|thread| &thread.mode) {
            Some(Mode::Entry { .. }) => "the actor has been made, and has no constructor to stop in",
            _ => "the actor's constructor has ended, and has no result to follow",
        };
        let own = state.threads.get(&me).map(|thread| (thread.ticket, thread.mode.step()));
        state.abandon_step(me, None, StepError::TaskFinished, why);
        own.into_iter().for_each(|(ticket, step)| state.end_entry(ticket, step));
    });
    contained(py, || backend::sync(py))?;
    paused
}

/// A call that has been answered is not found, and its verdict fails the step.
pub(crate) fn halt(call: Ticket, step: StepId, reason: Reason) {
    state::with(|state| {
        if let Some((_, stop)) = state.find_stop(|stop| stop.paused.call == Some(call)) {
            return send(FromTracer::Paused(Paused { reason, step: Some(step), ..stop.paused.clone() }));
        }
        match state.calls.thread_of(call) {
            Some(thread) => state.halt(Strand { thread, call: Some(call) }, step, reason),
            None => state.calls.coming.push((call, step, reason)),
        }
    });
}

/// A step has come to a read that has none of the user's frames, as in a future or a `gather`. Its call stands in,
/// and is paused at once, as the value is about to wake it.
pub(crate) fn halt_reader(py: Python<'_>, ticket: Ticket, step: StepId, reason: Reason) -> PyResult<()> {
    if let Some(scene) = Scene::new(py, awaiters::stack(py)?, Stage::InLine)? {
        return stop::pause_here(py, scene, reason, Some(step));
    }
    let call = current(py);
    let Some((call, thread)) = state::with(|state| call.zip(state.calls.thread_of(call?))) else {
        let why = "the result has been read by a future of an actor's, outside any of its calls";
        state::fail(ticket, step, StepError::TaskFinished, why);
        return Ok(());
    };
    halt(call, step, reason);
    control::halt_in_place(py, thread, step)?;
    backend::sync(py)
}
