//! Pausing and resuming a thread.
//!
//! A stop is a record that any thread may make or end. The paused thread itself only parks while it has one.
//! So a thread that is asleep or blocked can be shown as paused at once, and parks before its next line.

use std::cell::Cell;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use hopstep_protocol::debug::{Candidate, FromTracer, Paused, Reason, StepError, StepId, StopId};
use hopstep_protocol::{TaskId, Ticket};
use pyo3::prelude::*;

use crate::frames::{Live, Origin, View, share, stack_from};
use crate::host::{host, send};
use crate::mode::Mode;
use crate::search::{self, Held};
use crate::state::{self, State};
use crate::strands::{self, Strand};
use crate::{ThreadHandle, alarm, backend, guard, inspect, standstill};

/// Work for a parked thread. An error ends its pause, and is raised in it.
pub(crate) type Callback = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

pub(crate) struct Stop {
    pub paused: Paused,
    pub stack: Vec<View>,
    pub stage: Stage,
    /// Launches that an ambiguous `into` left.
    pub held: Held,
    /// The step that waits for `Armed`.
    pub arming: Option<Arming>,
    /// The step that a breakpoint cut short. Only the session knows whether the hit is due.
    pub interrupted: Mode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// In the line shown, or before it.
    InLine,
    /// Past the line that launched what is held.
    AfterLine,
    /// The task's function is returning.
    Returning,
    /// The frames are those of an exception that has ended the task.
    Failed,
}

#[derive(Clone, Copy)]
pub(crate) struct Arming {
    pub step: StepId,
    pub follows: bool,
}

/// Where a thread is, read with Python's lock so that a stop can be made under the tracer's.
pub(crate) struct Scene {
    stack: Vec<View>,
    args: String,
    stage: Stage,
    /// The thread that has read it, and the call of an actor that this one is serving.
    seen_by: (ThreadHandle, Option<Ticket>),
}

impl Scene {
    /// `None` if no frame is the user's.
    pub fn new(py: Python<'_>, stack: Vec<View>, stage: Stage) -> PyResult<Option<Self>> {
        let is_wrapper = |view: &&View| view.live(py).code().is_wrapper().unwrap_or(false);
        let Some(outermost) = stack.iter().rfind(|view| !is_wrapper(view)).or(stack.last()) else {
            return Ok(None);
        };
        let seen_by = (ThreadHandle::current(py), crate::methods::current(py));
        Ok(Some(Self { args: inspect::parameters(py, outermost)?, stack, stage, seen_by }))
    }

    pub fn of_thread(py: Python<'_>, thread: ThreadHandle) -> PyResult<Option<Self>> {
        Self::new(py, stack_from(Live::of_thread(py, thread))?, Stage::InLine)
    }

    /// For a thread that is paused from outside. A call into the standard library counts as part of its line.
    pub fn of_running(py: Python<'_>, thread: ThreadHandle) -> PyResult<Option<Self>> {
        let is_users = |frame: &Live<'_>| frame.code().origin().is_ok_and(|origin| origin == Origin::User);
        let innermost = Live::of_thread(py, thread).and_then(|frame| frame.outwards().find(is_users));
        Self::new(py, stack_from(innermost)?, Stage::InLine)
    }

    /// For a scene of this strand that another thread has read.
    pub fn of_strand(self, strand: Strand) -> Self {
        Self { seen_by: (strand.thread, strand.call), ..self }
    }

    pub fn show_outcome(&mut self, name: &'static str, value: &Bound<'_, PyAny>) {
        let value = share(value);
        self.stack.iter_mut().for_each(|view| view.outcome = Some((name, value.clone())));
    }

    pub fn show_line(&mut self, line: u32) {
        self.stack[0].shown.line = line;
    }
}

impl State {
    fn next_stop_id(&mut self, ticket: Ticket) -> StopId {
        self.last_serial += 1;
        StopId { ticket, serial: self.last_serial }
    }

    /// Makes and reports a stop, unless the thread has one or is no longer traced.
    pub fn pause(
        &mut self,
        handle: ThreadHandle,
        scene: Scene,
        reason: Reason,
        step: Option<StepId>,
        held: Held,
    ) {
        let Some(ticket) =
            self.threads.get(&handle).filter(|thread| thread.stop.is_none()).map(|thread| thread.ticket)
        else {
            return self.discard(scene);
        };
        let Scene { stack, args, stage, seen_by: (reader, call) } = scene;
        let call = if reader == handle { self.calls.if_open(call) } else { self.calls.only_one_on(handle) };
        let strand = step.and_then(|step| self.strand_with(handle, step));
        let interrupted = self.within(strand.unwrap_or(Strand { thread: handle, call }), |state| {
            let interrupted = match (&reason, state.threads.get_mut(&handle)) {
                (Reason::Breakpoint(_) | Reason::Effect(_), Some(thread)) if thread.mode.step() == step => {
                    std::mem::take(&mut thread.mode)
                }
                _ => Mode::Run,
            };
            state.abandon_step(handle, step, StepError::Overtaken, "another step stopped the task first");
            interrupted
        });
        self.end_entry(ticket, step);
        let frames = stack.iter().map(|view| view.shown.clone()).collect();
        let paused = Paused { stop: self.next_stop_id(ticket), reason, step, frames, args, call };
        self.last_move = Some(Instant::now());
        standstill::report_locks(paused.stop);
        send(FromTracer::Paused(paused.clone()));
        if let Some(thread) = self.threads.get_mut(&handle) {
            thread.stop = Some(Stop { paused, stack, stage, held, arming: None, interrupted });
        }
    }

    /// Reports a stop as a new one at the same place, for an `into` that is still ambiguous.
    pub fn pause_again(&mut self, handle: ThreadHandle, candidates: Vec<Candidate>, step: StepId) {
        let Some(old) = self.stop_mut(handle).map(|stop| stop.paused.stop) else { return };
        let id = self.next_stop_id(old.ticket);
        let Some(Stop { paused, .. }) = self.stop_mut(handle) else { return };
        (paused.stop, paused.reason, paused.step) = (id, Reason::Ambiguous(candidates), Some(step));
        send(FromTracer::Resumed(old));
        send(FromTracer::Paused(paused.clone()));
    }

    /// Ends the thread's stop, if it has one, and frees what that holds.
    pub fn resume(&mut self, handle: ThreadHandle, mode: Mode, chosen: Option<(TaskId, StepId)>) {
        let mut strand = self.strand_on(handle);
        if let Some(thread) = self.threads.get_mut(&handle)
            && let Some(mut stop) = thread.stop.take()
        {
            strand.call = self.calls.if_open(stop.paused.call);
            send(FromTracer::Resumed(stop.paused.stop));
            stop.held.free(thread.ticket, chosen);
            crate::effects::note_resumed(stop.paused.stop);
            thread.callbacks = None;
            self.last_move = Some(Instant::now());
            self.discard(stop);
            self.review_pace(handle);
        }
        self.within(strand, |state| state.set_mode(handle, mode));
    }

    pub fn stop_mut(&mut self, handle: ThreadHandle) -> Option<&mut Stop> {
        self.threads.get_mut(&handle)?.stop.as_mut()
    }

    pub fn find_stop(&mut self, wanted: impl Fn(&Stop) -> bool) -> Option<(ThreadHandle, &mut Stop)> {
        let stops =
            self.threads.iter_mut().filter_map(|(handle, thread)| Some((*handle, thread.stop.as_mut()?)));
        stops.into_iter().find(|(_, stop)| wanted(stop))
    }
}

/// Pauses the calling thread, and returns when it is resumed.
pub(crate) fn pause_here(py: Python<'_>, scene: Scene, reason: Reason, step: Option<StepId>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    state::with(|state| state.pause(me, scene, reason, step, Held::default()));
    park(py)
}

/// As `pause_here`, unless the step is no longer the thread's. Another thread may have landed it while the scene
/// was read, and the engineer may have taken the next step since.
pub(crate) fn land_here(py: Python<'_>, scene: Scene, reason: Reason, step: Option<StepId>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    state::with(|state| match state.step_of(me) == step {
        true => state.pause(me, scene, reason, step, Held::default()),
        false => state.discard(scene),
    });
    park(py)
}

/// As `pause_here`, for a stop that cuts short whichever step the thread has by now.
pub(crate) fn break_here(py: Python<'_>, scene: Scene, reason: Reason) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    state::with(|state| state.pause(me, scene, reason, state.step_of(me), Held::default()));
    park(py)
}

/// Makes a thread that another has just paused park at its next event.
pub(crate) fn catch_up(py: Python<'_>) -> PyResult<()> {
    state::with(|state| {
        state.wants_more = true;
        state.threads.keys().copied().collect::<Vec<_>>().into_iter().for_each(|it| state.review_pace(it));
    });
    backend::sync(py)
}

/// Waits for as long as the calling thread has a stop or is kept still, and runs its callbacks.
/// The thread's mode is then that of the call which it is in.
pub(crate) fn park(py: Python<'_>) -> PyResult<()> {
    strands::focus(py);
    let me = ThreadHandle::current(py);
    let begin = |state: &mut State| {
        let thread = state.threads.get_mut(&me).filter(|thread| thread.must_park())?;
        let (sender, callbacks) = mpsc::channel();
        thread.callbacks = Some(sender);
        let ticket = thread.ticket;
        state.review_pace(me);
        Some((ticket, callbacks, host()?))
    };
    let begin = || {
        standstill::put_off_if_in_the_way(me);
        state::with(begin)
    };
    while let Some((ticket, mut callbacks, host)) = begin() {
        let _unseen = guard::unseen();
        let began = Instant::now();
        host.free_slot(py, ticket);
        let mut outcome = Ok(());
        loop {
            let callbacks = &mut callbacks;
            let Ok(callback) = py.detach(move || callbacks.recv()) else { break };
            outcome = outcome.and(guard::contained(py, || callback(py)));
        }
        host.retake_slot(py, ticket);
        PARKED.set(PARKED.get() + began.elapsed());
        outcome?;
        strands::focus(py);
        search::label_context(py)?;
    }
    Ok(())
}

thread_local! {
    static PARKED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For how long the calling thread has stood at stops.
pub fn time_parked() -> Duration {
    PARKED.get()
}

/// For how long this process has had the stops that it has now. `None` if it has none.
pub fn age_of_stops() -> Option<Duration> {
    let has_any = |state: &State| state.threads.values().any(|it| it.stop.is_some());
    state::with(|state| state.last_move.filter(|_| has_any(state))).map(|it| it.elapsed())
}

/// Whether any of the attempt's threads is.
pub fn is_stopped_or_stepping(ticket: Ticket) -> bool {
    let is_stepping = |it: &state::Thread| it.modes().any(|(_, mode)| !matches!(mode, Mode::Run));
    let is = |it: &state::Thread| it.ticket == ticket && (it.stop.is_some() || is_stepping(it));
    guard::is_active() && state::with(|state| state.threads.values().any(is))
}

/// Runs slow work on the thread if it is parked, where expressions see its thread-locals and context variables.
pub(crate) fn run_on(handle: ThreadHandle, work: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) {
    let callback: Callback = Box::new(work);
    let unsent = match state::with(|state| state.threads.get(&handle)?.callbacks.clone()) {
        Some(callbacks) => callbacks.send(callback).err().map(|returned| returned.0),
        None => Some(callback),
    };
    if let Some(callback) = unsent {
        alarm::after(std::time::Duration::ZERO, || alarm::attached(callback));
    }
}
