//! The calls that a traced actor serves. Its instance is the traced attempt, and each call is a task to the engineer.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Paused, Reason, StepError, StepId};
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use crate::frames::{Code, share};
use crate::guard::{contained, is_active};
use crate::host::{host, send};
use crate::mode::Mode;
use crate::{ThreadHandle, backend, control, hooks, state};

#[derive(Default)]
pub(crate) struct Calls {
    open: FxHashMap<Ticket, Call>,
    /// The steps that are to land in calls which have yet to begin.
    pub coming: Vec<(Ticket, StepId, Reason)>,
}

struct Call {
    thread: ThreadHandle,
    /// Its thread runs other calls while it awaits.
    is_async: bool,
    /// Those that began in it, or are to land in it.
    steps: Vec<StepId>,
}

impl Calls {
    pub fn note_step(&mut self, call: Option<Ticket>, step: StepId) {
        call.and_then(|call| self.open.get_mut(&call)).into_iter().for_each(|call| call.steps.push(step));
    }

    pub fn if_open(&self, call: Option<Ticket>) -> Option<Ticket> {
        call.filter(|call| self.open.contains_key(call))
    }

    /// For a thread that is paused from outside, as only the thread itself can read its context.
    pub fn only_one_on(&self, thread: ThreadHandle) -> Option<Ticket> {
        let mut calls = self.open.iter().filter(|(_, call)| call.thread == thread).map(|(ticket, _)| *ticket);
        calls.next().filter(|_| calls.next().is_none())
    }

    /// Whether the mode is on its way into another call than this one.
    pub fn is_for_another(&self, mode: &Mode, here: Option<Ticket>) -> bool {
        let is_arrival =
            matches!(mode, Mode::Entry { reason, .. } | Mode::Halt { reason, .. } if *reason != Reason::Step);
        let has_it = |call: &Call| mode.step().is_some_and(|step| call.steps.contains(&step));
        is_arrival && self.open.iter().any(|(ticket, call)| Some(*ticket) != here && has_it(call))
    }

    /// The step may have begun in another call of the same actor.
    fn aim(&mut self, call: Ticket, step: StepId) {
        self.open.values_mut().for_each(|other| other.steps.retain(|it| *it != step));
        self.note_step(Some(call), step);
    }
}

/// The call that the calling code works for. It may have been answered.
pub(crate) fn current(py: Python<'_>) -> Option<Ticket> {
    host()?.call(py)
}

/// On the thread that serves `call`, just before `method` is called.
pub fn enter_method(call: Ticket, stop: Option<(Option<StepId>, Reason)>, method: &Bound<'_, PyAny>) {
    let (thread, code) = (ThreadHandle::current(method.py()), Code::of_function(method));
    let is_async = code.as_ref().is_some_and(|code| code.is_coroutine().unwrap_or(false));
    let code = code.map(|code| share(&code.0));
    let must_stop = state::with(|state| {
        if !state.threads.contains_key(&thread) {
            return false;
        }
        state.calls.open.insert(call, Call { thread, is_async, steps: Vec::new() });
        let later = state.calls.coming.extract_if(.., |it| it.0 == call).last();
        let Some((Some(step), reason)) = later.map(|(_, step, reason)| (Some(step), reason)).or(stop) else {
            return false;
        };
        state.calls.aim(call, step);
        state.abandon_step(thread, Some(step), StepError::Invalid, "another step stopped the actor first");
        state.set_mode(thread, Mode::Entry { code, step: Some(step), reason });
        true
    });
    if must_stop {
        let _ = contained(method.py(), || backend::sync(method.py()));
    }
}

/// On the same thread, before the call is answered. `error` is as for `leave`.
pub fn leave_method(py: Python<'_>, ticket: Ticket, call: Ticket, error: Option<&PyErr>) -> PyResult<()> {
    let (me, paused) = (ThreadHandle::current(py), hooks::before_leaving(py, error));
    let had_steps = state::with(|state| {
        let steps = state.calls.open.remove(&call).map(|call| call.steps).unwrap_or_default();
        // The actor's later calls are other tasks, whose breakpoints count.
        state.attempts.entry(ticket).and_modify(|it| it.following.retain(|step| !steps.contains(step)));
        let mode = state.threads.get(&me).map(|thread| &thread.mode);
        if let Some(mode) = mode.filter(|mode| mode.step().is_some_and(|step| steps.contains(&step))) {
            let onward =
                mode.step_to_reader().inspect(|&step| send(FromTracer::FollowCall { ticket, step, call }));
            state.abandon_step(me, onward, StepError::TaskFinished, "the method has returned");
        }
        !steps.is_empty()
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
        let why = "the actor's constructor has ended, and has no result to follow";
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
        let Some(&Call { thread, is_async, .. }) = state.calls.open.get(&call) else {
            return state.calls.coming.push((call, step, reason));
        };
        state.calls.aim(call, step);
        state.abandon_step(thread, Some(step), StepError::Invalid, "the actor was paused first");
        state.set_mode(thread, Mode::Halt { step, reason });
        if !is_async {
            control::halt_soon_in_place(thread, step);
        }
    });
}
