//! Acts on the agent's messages.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    Answer, FrameOf, FromTracer, LaunchFrame, Paused, Query, Reason, StepError, StepId, StopId, ToTracer,
};
use hopstep_protocol::{PeerId, Ticket};
use pyo3::prelude::*;
use pyo3::types::PyType;

use crate::breakpoints::{self, Points};
use crate::frames::{Live, View, stack_of_task};
use crate::guard::{contained, is_active};
use crate::host::{host, send};
use crate::inspect::MAX_LAUNCH_FRAMES;
use crate::inspect::display::exception;
use crate::inspect::expression::Expression;
use crate::inspect::question::{Question, with_printed};
use crate::mode::Mode;
use crate::pace::Meter;
use crate::search::Held;
use crate::state::{self, State, fail};
use crate::stop::{self, Scene, Stage};
use crate::strands::Strand;
use crate::{ThreadHandle, alarm, backend, call_ids, failures, methods, motion, source, standstill, watches};

/// How long a thread has to reach a line by itself, before it is shown as paused where it is.
const HALT_PATIENCE: Duration = Duration::from_millis(20);

/// Acts on a message from the agent. It never waits for a task or for an evaluation.
pub fn handle(py: Python<'_>, message: ToTracer) {
    let _ = contained(py, || act(py, message));
    let _ = contained(py, || backend::sync(py));
}

fn act(py: Python<'_>, message: ToTracer) -> PyResult<()> {
    match message {
        ToTracer::Trace { ticket, .. } if refuses(py, ticket, None) => {}
        ToTracer::Pause { ticket, step, .. } if refuses(py, ticket, Some(step)) => {}
        ToTracer::Configure { session, version, breakpoints } => {
            let points = Arc::new(Points::new(py, breakpoints));
            state::with(|state| state.configure(session, points));
            let synced = backend::sync(py).and_then(|()| breakpoints::bind_running(py));
            send(FromTracer::Configured { session, version });
            synced?;
        }
        ToTracer::Trace { ticket, session } => {
            trace(py, ticket, Some(session));
            breakpoints::bind_running(py)?;
        }
        ToTracer::End { session } => state::with(|state| state.end_session(session)),
        ToTracer::Untrace(ticket) => state::with(|state| state.untrace(ticket)),
        ToTracer::Move { stop, motion, step } => motion::depart(py, stop, motion, step)
            .unwrap_or_else(|error| fail(stop.ticket, step, StepError::Invalid, exception(py, &error))),
        ToTracer::Armed { step, success } => state::with(|state| state.armed(step, success)),
        ToTracer::Pause { ticket, step, reason } => halt(py, ticket, step, reason),
        ToTracer::Still { ticket, is_still: true } => standstill::begin(py, ticket),
        ToTracer::Still { ticket, is_still: false } => standstill::end(ticket),
        ToTracer::PauseCall { call, step, reason } => methods::halt(call, step, reason),
        ToTracer::Clock { .. }
        | ToTracer::Held { .. }
        | ToTracer::MayEndLate
        | ToTracer::Renamed { .. }
        | ToTracer::Examine(_) => {}
        ToTracer::Watch { ticket, catches } => failures::watch(ticket, &catches),
        ToTracer::Uncatch(serial) => watches::end_catch(py, serial)?,
        ToTracer::Take { ticket, take } => failures::answer(ticket, take),
        ToTracer::Disarm(step) => state::with(|state| state.disarm(step)),
        ToTracer::Ask { id, ticket, query } => {
            let answer =
                ask(py, id, ticket, query).unwrap_or_else(|error| Some(Answer::Error(exception(py, &error))));
            if let Some(answer) = answer {
                send(FromTracer::Answer { id, answer });
            }
        }
    }
    Ok(())
}

/// Tells the session if this Python cannot be debugged, which its own may be. The attempt then runs on.
pub(crate) fn refuses(py: Python<'_>, ticket: Ticket, step: Option<StepId>) -> bool {
    let Err(why) = crate::check_python(py) else { return false };
    step.inspect(|step| fail(ticket, *step, StepError::Invalid, &why));
    state::cannot_stop(ticket, why);
    true
}

/// Traces an attempt that has already started, if it has not ended.
pub(crate) fn trace(py: Python<'_>, ticket: Ticket, session: Option<PeerId>) {
    let threads = host().map_or_else(Vec::new, |host| host.threads(py, ticket));
    state::with(|state| state.trace(ticket, session, &threads));
    trace_standing_threads(py, ticket);
}

/// A module's pool or event loop has threads that no task started. In a process with one task, they work for it.
pub(crate) fn trace_standing_threads(py: Python<'_>, ticket: Ticket) {
    if !host().is_some_and(|host| host.runs_one_task()) {
        return;
    }
    // Our own threads, which must never pause, do not come from `threading`.
    let is_threadings = |thread: &ThreadHandle| {
        let outermost = Live::of_thread(py, *thread).and_then(|frame| frame.outwards().last());
        outermost
            .is_some_and(|frame| frame.code().qualified_name().is_ok_and(|name| name == "Thread._bootstrap"))
    };
    let threads: Vec<_> = ThreadHandle::all(py).into_iter().filter(is_threadings).collect();
    state::with(|state| {
        if state.attempts.contains_key(&ticket) {
            let new: Vec<_> = threads.into_iter().filter(|it| !state.threads.contains_key(it)).collect();
            state.trace(ticket, None, &new);
            new.iter().for_each(|thread| _ = state.with_meter(*thread, Meter::stand_by));
        }
    });
}

/// Pauses an attempt at its next line, or where it is if that does not come soon.
pub(crate) fn halt(py: Python<'_>, ticket: Ticket, step: StepId, reason: Reason) {
    // The attempt may not have reached `enter` yet.
    trace(py, ticket, None);
    state::with(|state| {
        if let Some((_, stop)) = state.find_stop(|stop| stop.paused.stop.ticket == ticket) {
            return send(FromTracer::Paused(Paused { reason, step: Some(step), ..stop.paused.clone() }));
        }
        let Some(thread) = state.attempts.get(&ticket).map(|attempt| attempt.main) else {
            return fail(ticket, step, StepError::TaskFinished, "the task has already finished");
        };
        state.halt(Strand { thread, call: None }, step, reason);
    });
}

impl State {
    pub fn halt(&mut self, strand: Strand, step: StepId, reason: Reason) {
        self.within(strand, |state| {
            state.abandon_step(strand.thread, Some(step), StepError::Overtaken, "the task was paused first");
            state.set_mode(strand.thread, Mode::Halt { step, reason });
        });
        halt_soon_in_place(strand.thread, step);
    }
}

fn halt_soon_in_place(thread: ThreadHandle, step: StepId) {
    alarm::after(HALT_PATIENCE, move || {
        while alarm::attached(|py| halt_in_place(py, thread, step)) {
            std::thread::sleep(HALT_PATIENCE);
        }
    });
}

/// Pauses a thread that is asleep or blocked, or a call that awaits. True if it is to be tried again.
pub(crate) fn halt_in_place(py: Python<'_>, thread: ThreadHandle, wanted: StepId) -> PyResult<bool> {
    let order = |state: &mut State| {
        let strand = state.strand_with(thread, wanted)?;
        Some((strand, state.within(strand, |state| state.halt_of(thread))?.1))
    };
    let Some((strand, _)) = state::with(order) else { return Ok(false) };
    let Some(scene) = scene_of(py, strand)? else { return Ok(true) };
    let is_behind_another = state::with(|state| {
        let is_behind_another = state.stop_mut(thread).is_some_and(|it| it.paused.call != strand.call);
        match order(state) {
            Some((_, reason)) => state.pause(thread, scene, reason, Some(wanted), Held::default()),
            None => state.discard(scene),
        }
        is_behind_another
    });
    stop::catch_up(py).map(|()| is_behind_another)
}

/// `None` if it is not in the user's code.
fn scene_of(py: Python<'_>, strand: Strand) -> PyResult<Option<Scene>> {
    let scene = match methods::stack_if_awaiting(py, strand)? {
        Some(stack) => Scene::new(py, stack, Stage::InLine)?,
        None => match Scene::of_running(py, strand.thread)? {
            None => Scene::new(py, stack_of_task(py, strand.thread)?, Stage::InLine)?,
            running => running,
        },
    };
    Ok(scene.map(|scene| if strand.call.is_some() { scene.of_strand(strand) } else { scene }))
}

/// For `ToWorker::Interrupt`: each paused thread of the attempt wakes and raises `exception`,
/// which must not derive from `Exception`.
pub fn interrupt(ticket: Ticket, exception: &Bound<'_, PyType>) {
    failures::answer(ticket, false);
    if !is_active() {
        return;
    }
    for thread in state::with(|state| state.threads_of(ticket)) {
        let error = PyErr::from_type(exception.clone(), ());
        if let Some(callbacks) = state::with(|state| state.threads.get(&thread)?.callbacks.clone()) {
            let _ = callbacks.send(Box::new(|_| Err(error)));
        }
        state::with(|state| {
            state.abandon_steps(thread, None, StepError::TaskFinished, "the task was cancelled or timed out");
            state.resume(thread, Mode::Run, None);
        });
    }
    state::with(|state| state.end_standstill(ticket));
}

/// `None` if the answer will be sent later, from the sandbox.
fn ask(py: Python<'_>, id: u64, ticket: Ticket, query: Query) -> PyResult<Option<Answer>> {
    let (frame, question) = match query {
        Query::Source(file) => return source_of(py, ticket, &file).map(Some),
        Query::Stack => {
            let stack = stacks(py, ticket)?.into_iter().map(|(_, stack)| stack).find(|it| !it.is_empty());
            let frames = stack.filter(|stack| stack.len() <= MAX_LAUNCH_FRAMES).into_iter().flatten();
            let bare = |view: View| {
                Ok(LaunchFrame {
                    call: call_ids::give(&view.live(py))?,
                    frame: view.shown,
                    variables: Vec::new(),
                })
            };
            return Ok(Some(Answer::Stack(frames.map(bare).collect::<PyResult<_>>()?)));
        }
        Query::Given(frame) => {
            let Some((_, view)) = find_frame(py, ticket, &frame)? else { return Ok(Some(Answer::Gone)) };
            return Ok(Some(Answer::Variables(crate::past::given(py, ticket, &view)?)));
        }
        Query::Errors(frame) => {
            let Some((_, view)) = find_frame(py, ticket, &frame)? else { return Ok(Some(Answer::Gone)) };
            return Ok(Some(Answer::Errors(crate::chained::list(py, &view)?)));
        }
        Query::Returned(frame) => (frame, Question::Returned),
        Query::Locals(frame) => (frame, Question::Locals),
        Query::Eval(frame, input) => (frame, Question::Value(Expression::of(py, input))),
        Query::Reads(frame, input) => {
            (frame, Question::Reads(Expression::of(py, input), crate::past::reads::Reads::of(ticket)))
        }
        Query::Exec(frame, input) => (frame, Question::exec(py, input)),
        Query::Pickle(frame, input) => (frame, Question::Pickle(Expression::of(py, input))),
        Query::Children { frame, expression, path, start, count } => {
            (frame, Question::Children { of: Expression::of(py, expression), path, start, count })
        }
    };
    let Some((thread, view)) = find_frame(py, ticket, &frame)? else { return Ok(Some(Answer::Gone)) };
    let view = view.on(thread);
    let answer = question.in_place(py, &view.scope(py)?).ok();
    if answer.is_none() {
        stop::run_on(thread, move |py| {
            // A caller may have failed by now, which clears its frame.
            let was_gone = std::cell::Cell::new(false);
            let scope = || {
                let scope = view.scope(py);
                was_gone
                    .set(matches!(frame, FrameOf::Live { .. }) && find_frame(py, ticket, &frame)?.is_none());
                scope
            };
            let answer = with_printed(question.in_sandbox(py, scope));
            send(FromTracer::Answer { id, answer: if was_gone.get() { Answer::Gone } else { answer } });
            Ok(())
        });
    }
    Ok(answer)
}

/// The shown frames of each of an attempt's threads. It need not be traced.
fn stacks(py: Python<'_>, ticket: Ticket) -> PyResult<Vec<(ThreadHandle, Vec<View>)>> {
    let mut threads = host().map_or_else(Vec::new, |host| host.threads(py, ticket));
    let traced = state::with(|state| state.threads_of(ticket));
    threads.extend(traced.into_iter().filter(|it| !threads.contains(it)).collect::<Vec<_>>());
    threads.into_iter().map(|thread| Ok((thread, stack_of_task(py, thread)?))).collect()
}

fn find_frame(py: Python<'_>, ticket: Ticket, frame: &FrameOf) -> PyResult<Option<(ThreadHandle, View)>> {
    Ok(match frame {
        FrameOf::Stop { serial, index } => state::with(|state| {
            let (thread, stop) =
                state.find_stop(|stop| stop.paused.stop == StopId { ticket, serial: *serial })?;
            Some((thread, stop.stack.get(*index as usize)?.clone()))
        }),
        &FrameOf::Chained { serial, number, index } => {
            let top = find_frame(py, ticket, &FrameOf::Stop { serial, index: 0 })?;
            let Some((thread, top)) = top else { return Ok(None) };
            crate::chained::frame(py, &top, number, index)?.map(|view| (thread, view))
        }
        FrameOf::Live { call } => stacks(py, ticket)?.into_iter().find_map(|(thread, stack)| {
            Some((thread, stack.into_iter().find(|view| call_ids::has(&view.live(py), *call))?))
        }),
    })
}

/// Only Python source is handed out, so that this is no way to read other files on the machine.
fn source_of(py: Python<'_>, ticket: Ticket, file: &str) -> PyResult<Answer> {
    let running =
        stacks(py, ticket)?.into_iter().flat_map(|(_, stack)| stack).find(|view| view.shown.file == file);
    let text = match running {
        Some(view) => source::text(py, file, Some(&view.live(py).globals()?))?,
        None if file.ends_with(".py") => source::text(py, file, None)?,
        None => String::new(),
    };
    Ok(if text.is_empty() {
        Answer::Error(format!("there is no source for {file}"))
    } else {
        Answer::Source(text)
    })
}
