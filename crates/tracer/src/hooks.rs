//! What the threads that run tasks tell the tracer. Each hook is a check, inlined, and the work behind it.

use std::time::Duration;

use hopstep_protocol::debug::{FromTracer, LaunchDebug, Reason, Remark, SessionRoute, StepError, StepId};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::frames::{Code, Live, Shared, instance_dict, share, stack_from, stack_of_error};
use crate::guard::{contained, is_active};
use crate::host::send;
use crate::inspect::known::loaded;
use crate::inspect::{self, display};
use crate::mode::Mode;
use crate::names::FullNames;
use crate::search;
use crate::state::{self, State};
use crate::stop::{self, Scene, Stage};
use crate::{ThreadHandle, backend, breakpoints, control, methods, pace, source, strands};

/// What expressions call the exception at a failure, and the value after a `finish`, as in pdb.
pub(crate) const EXCEPTION: &str = "__exception__";
pub(crate) const RETURNED: &str = "__return__";
/// The session in which an exception has had its stop. `hopstep._pickles._errors` carries it to the exception's readers.
const SHOWN_TO: &str = "_shown_to";

/// A session's `Configure` is sent before its first offer, but is read by another thread.
pub(crate) const CONFIGURE_PATIENCE: Duration = Duration::from_secs(10);

/// For `OfferDebug::Marked`: on the task's thread, with its arguments loaded, just before `function` is called.
pub fn enter(
    ticket: Ticket,
    session: PeerId,
    stop: Option<(Option<StepId>, Reason)>,
    function: &Bound<'_, PyAny>,
) {
    // Which function `singledispatch` calls is not known yet.
    let dispatches = instance_dict(function).is_some_and(|dict| dict.contains("dispatch").unwrap_or(false));
    let code = Code::of_function(function)
        .filter(|_| !dispatches && !crate::past::is_decorated())
        .map(|code| share(&code.0));
    begin(function.py(), ticket, session, crate::effects::end_loading(stop), code);
}

/// Makes the calling thread's code marked work, as `Ticket::CLIENT`: sends `Enlist` and waits for the answer.
/// The first line of user code pauses. `leave` undoes it, once the script's other threads have ended too.
pub fn enlist(py: Python<'_>, route: SessionRoute) {
    send(FromTracer::Enlist(route));
    begin(py, Ticket::CLIENT, route.session, Some((None, Reason::Entry)), None);
}

fn begin(
    py: Python<'_>,
    ticket: Ticket,
    session: PeerId,
    stop: Option<(Option<StepId>, Reason)>,
    code: Option<Shared>,
) {
    if control::refuses(py, ticket, stop.as_ref().and_then(|(step, _)| *step)) {
        return;
    }
    let is_known = |state: &mut State| state.sessions.contains_key(&session);
    if !state::with(is_known) && !py.detach(|| state::await_session(session, CONFIGURE_PATIENCE)) {
        return;
    }
    let me = ThreadHandle::current(py);
    state::with(|state| {
        if !is_known(state) {
            return;
        }
        state.trace(ticket, Some(session), &[me]);
        // SAFETY: it takes nothing.
        state.attempts.entry(ticket).and_modify(|it| it.main_id = Some(unsafe { libc::gettid() }));
        // A pause that came while the task was loading lands where an `into` would.
        let halt = state.halt_of(me).map(|(step, reason)| (Some(step), reason));
        if let Some((step, reason)) = halt.or(stop) {
            state.abandon_step(me, step, StepError::Overtaken, "another step stopped the task first");
            state.set_mode(me, Mode::Entry { code, step, reason });
        }
    });
    control::trace_standing_threads(py, ticket);
    state::with(|state| state.threads_of(ticket).into_iter().for_each(|thread| state.share_entry(thread)));
    // The standing threads are in frames already.
    if state::with(|state| state.threads_of(ticket).len() > 1) {
        let _ = contained(py, || breakpoints::bind_running(py));
    }
    let _ = contained(py, || backend::sync(py));
}

/// For every attempt, marked or not: on its thread, after its function and before `Finished` is sent.
/// `error` is the task's own exception, with its traceback. An interrupt does not count as one.
#[inline]
pub fn leave(py: Python<'_>, ticket: Ticket, error: Option<&PyErr>) -> PyResult<()> {
    if is_active() { end(py, ticket, error) } else { Ok(()) }
}

/// The last chance to pause in a task, a method or a constructor.
pub(crate) fn before_leaving(py: Python<'_>, error: Option<&PyErr>) -> PyResult<()> {
    contained(py, || {
        stop::park(py)?;
        error.map_or(Ok(()), |error| stop_at_failure(py, error))
    })
}

fn end(py: Python<'_>, ticket: Ticket, error: Option<&PyErr>) -> PyResult<()> {
    let (me, paused) = (ThreadHandle::current(py), before_leaving(py, error));
    state::with(|state| {
        let thread = state.threads.get(&me).filter(|_| ticket != Ticket::CLIENT);
        let step = thread.and_then(|thread| thread.mode.step_to_reader());
        if let Some(step) = step {
            send(FromTracer::Follow { ticket, step, object: None });
        }
        let why = if ticket == Ticket::CLIENT { "the script has ended" } else { "the task has finished" };
        for thread in state.threads_of(ticket) {
            state.abandon_steps(thread, step, StepError::TaskFinished, why);
            if ticket != Ticket::CLIENT && thread != me && state.stop_mut(thread).is_some() {
                state::cannot_stop(ticket, Remark::THREAD_RUNS_ON);
            }
        }
        state.remove_attempt(ticket);
    });
    contained(py, || backend::sync(py))?;
    paused
}

/// On a script's main thread, as its code ends. An exception that ends it is a stop, as in pdb.
pub fn script_returned(py: Python<'_>, error: Option<&PyErr>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    let paused = contained(py, || {
        stop::park(py)?;
        let step = state::with(|state| Some(state.threads.get(&me)?.mode.step()));
        error.zip(step).map_or(Ok(()), |(error, step)| pause_in_failure(py, error, step, None))
    });
    state::with(|state| state.abandon_step(me, None, StepError::TaskFinished, "the script has ended"));
    contained(py, || backend::sync(py))?;
    paused
}

/// The traceback keeps the failed frames whole, so `on_raise` costs nothing until a task fails.
fn stop_at_failure(py: Python<'_>, error: &PyErr) -> PyResult<()> {
    if let Some(step) = crate::past::step_back(py) {
        return pause_in_failure(py, error, Some(step), None);
    }
    let me = ThreadHandle::current(py);
    let wanted = state::with(|state| {
        let (thread, stops) = (state.threads.get(&me)?, state.session_of(me)?.points.on_raise);
        let session = state.attempts.get(&thread.ticket)?.session?;
        let step = thread.mode.step();
        (stops && !state.is_muted(me) && !state.gives_way(me)).then_some((session, step))
    });
    let Some((session, step)) = wanted else { return Ok(()) };
    // Another task's error may have had its stop there.
    let shown = loaded(py, "hopstep._pickles._errors").and_then(|module| module.getattr("shown").ok());
    let shown_to = shown.and_then(|shown| shown.get_item(error.value(py).as_ptr().addr()).ok());
    if shown_to.is_some_and(|it| it.extract::<u64>().is_ok_and(|it| it == session.0)) {
        return Ok(());
    }
    pause_in_failure(py, error, step, Some(session))
}

/// `session` is for an error that goes on to the task's readers.
pub(crate) fn pause_in_failure(
    py: Python<'_>,
    error: &PyErr,
    step: Option<StepId>,
    session: Option<PeerId>,
) -> PyResult<()> {
    let Some(mut scene) = Scene::new(py, stack_of_error(py, error)?, Stage::Failed)? else { return Ok(()) };
    scene.show_outcome(EXCEPTION, error.value(py));
    stop::pause_here(py, scene, Reason::Raised(display::exception(py, error)), step)?;
    let note = |session: PeerId| error.value(py).getattr("__dict__")?.set_item(SHOWN_TO, session.0);
    session.map_or(Ok(()), note)
}

/// On a thread that gives work to another: the `into` that is running its line, for `thread_started`.
pub fn searching_step(py: Python<'_>) -> Option<StepId> {
    is_active().then(|| strands::focus(py))?;
    let step = |state: &mut State| Some(state.search_for(ThreadHandle::current(py))?.step);
    search::is_on_the_line(py).unwrap_or(false).then(|| state::with(step)).flatten()
}

/// On a traced thread that takes such work, and with `None` once it has done it.
pub fn serve(py: Python<'_>, step: Option<StepId>) {
    state::with(|state| _ = state.threads.entry(ThreadHandle::current(py)).and_modify(|it| it.serves = step));
}

/// On a thread that an attempt has started, before any of its user code.
pub fn thread_started(py: Python<'_>, ticket: Ticket, serves: Option<StepId>) {
    if is_active() {
        let me = ThreadHandle::current(py);
        state::with(|state| {
            if state.attempts.contains_key(&ticket) {
                state.trace(ticket, None, &[me]);
                state.threads.entry(me).and_modify(|thread| thread.serves = serves);
                state.share_entry(me);
            }
        });
        backend::forget(me);
        let _ = contained(py, || backend::sync(py));
    }
}

/// Whether the calling thread is one of a traced attempt's.
pub fn is_traced(py: Python<'_>) -> bool {
    is_active() && state::with(|state| state.threads.contains_key(&ThreadHandle::current(py)))
}

/// On such a thread, before it ends.
pub fn thread_ended(py: Python<'_>) {
    if is_active() {
        let me = ThreadHandle::current(py);
        state::with(|state| {
            state.abandon_steps(
                me,
                None,
                StepError::TaskFinished,
                "the thread has ended, and its task runs on",
            );
            state.remove_thread(me);
        });
        let _ = contained(py, || backend::sync(py));
    }
}

/// One `.remote()` or `submit`.
pub struct Launching<'a, 'py> {
    pub task: TaskId,
    /// The function's bare name.
    pub function: &'a str,
    pub callable: &'a Bound<'py, PyAny>,
    pub args: &'a Bound<'py, PyTuple>,
    pub kwargs: Option<&'a Bound<'py, PyDict>>,
    /// Set on a client's thread inside `marking()`.
    pub marking: Option<SessionRoute>,
    pub edits: u64,
    /// For an actor or a call of one: whether a step could land there. It may wait for an answer.
    pub may_stop: Option<&'a dyn Fn() -> PyResult<bool>>,
}

/// Wraps the sending of a launch, whose arguments are already pickled. `send` gets `Launch::debug`.
/// Only for a launch that is under a marking, or while the tracer `is_active`.
#[cold]
pub fn launch<T>(
    launching: Launching<'_, '_>,
    send: impl FnOnce(Option<Box<LaunchDebug>>) -> T,
) -> PyResult<T> {
    let py = launching.args.py();
    let debug = before_launch(&launching)?;
    if JobId(launching.task).client().is_none() {
        // A saved job cannot be held, as `submit` waits until it is saved. So it is chosen before it is sent.
        contained(py, || after_launch(py).and_then(|()| search::end_round(py)))?;
        return Ok(send(debug));
    }
    let sent = send(debug);
    contained(py, || after_launch(py))?;
    Ok(sent)
}

fn before_launch(launching: &Launching<'_, '_>) -> PyResult<Option<Box<LaunchDebug>>> {
    let Launching { task, function, callable, args, kwargs, marking, edits, may_stop } = *launching;
    let py = args.py();
    let me = ThreadHandle::current(py);
    if !state::with(|state| state.threads.contains_key(&me)) {
        // A backtrace ends at the job's top task, so a client's own frames stay in the client.
        return Ok(marking.map(|_| Box::new(LaunchDebug { marking, edits, ..Default::default() })));
    }
    let frames =
        contained(py, || pace::metered(py, || inspect::snapshot(py, &stack_from(Live::current(py))?)))?;
    let mut wants_snapshot = false;
    let held = contained(py, || {
        stop::park(py)?;
        if !search::is_on_the_line(py)? {
            return Ok(false);
        }
        if let Some(may_stop) = may_stop.filter(|_| state::with(|state| state.would_enter_launch(me)))
            && !may_stop()?
        {
            wants_snapshot = state::with(|state| state.pass_shared_actor(me, function));
            return Ok(false);
        }
        state::with(|state| state.search_if_stepping_in(me));
        if state::with(|state| state.searcher_for(me).is_none()) {
            return Ok(false);
        }
        let keywords = kwargs.into_iter().flatten().map(|(name, value)| (name.extract().ok(), value));
        let args = display::arguments(args.iter().map(|value| (None, value)).chain(keywords));
        let (names, stack) = (FullNames::of_function(callable)?, stack_from(Live::current(py))?);
        // The statement's `.remote` may be a wrapper of the program's.
        let from = stack.iter().find(|it| it.shown.function != "remote");
        let from = from.map(|view| (view, source::callee(&view.innermost(py)).ok().flatten()));
        Ok(state::with(|state| {
            let Some(searcher) = state.searcher_for(me) else { return false };
            state
                .search_for(me)
                .is_some_and(|it| it.launching(searcher.thread, task, function, names, args, from))
        }))
    })?;
    Ok(Some(Box::new(LaunchDebug {
        marking,
        edits,
        frames,
        held,
        call: methods::current(py),
        wants_snapshot,
    })))
}

fn after_launch(py: Python<'_>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    if state::with(|state| Some(state.search_for(me)?.launched())) == Some(true) {
        search::end_round(py)?;
    }
    Ok(())
}

/// Before a `Get` or `Wait` is sent, unless its timeout is zero.
#[inline]
pub fn before_wait(py: Python<'_>, objects: &[ObjectId]) -> PyResult<()> {
    if is_active() { contained(py, || about_to_wait(py, objects)) } else { Ok(()) }
}

fn about_to_wait(py: Python<'_>, objects: &[ObjectId]) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    stop::park(py)?;
    search::end_round(py)?;
    let stepping = state::with(|state| {
        let thread = state.threads.get(&me)?;
        let following = state.attempts.get(&thread.ticket)?.following.iter().rfind(|it| it.1 == thread.call);
        let step = thread.mode.step().or(following.map(|it| it.0))?;
        Some((thread.ticket, step))
    });
    let Some(((ticket, step), first)) = stepping.zip(objects.first()) else { return Ok(()) };
    if let Some(view) = stack_from(Live::current(py))?.first() {
        let others =
            if objects.len() > 1 { format!(" and {} more", objects.len() - 1) } else { String::new() };
        let (function, line) = (&view.shown.function, view.shown.line);
        state::waiting(
            ticket,
            step,
            format!("the result of task {first}{others}: {function} waits for it on line {line}"),
        );
    }
    Ok(())
}

/// After any `Get` or `Wait`, with the slot retaken, just before user code gets the value or exception.
/// `landed` is the step of a `Reply::Landed`.
#[inline]
pub fn after_wait(py: Python<'_>, ticket: Ticket, landed: Option<StepId>) -> PyResult<()> {
    if is_active() || landed.is_some() { contained(py, || waited(py, ticket, landed)) } else { Ok(()) }
}

fn waited(py: Python<'_>, ticket: Ticket, landed: Option<StepId>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    stop::park(py)?;
    let (step, reason) = if let Some(step) = landed {
        control::trace(py, ticket, None);
        state::with(|state| {
            state.trace(ticket, None, &[me]);
            state.disarm(step);
        });
        (step, Reason::Follow)
    } else {
        let Some(halt) = state::with(|state| state.halt_of(me)) else { return Ok(()) };
        halt
    };
    match Scene::of_thread(py, me)? {
        Some(scene) if landed.is_some() => stop::pause_here(py, scene, reason, Some(step)),
        Some(scene) => stop::land_here(py, scene, reason, Some(step)),
        None if methods::is_serving() => methods::halt_reader(py, ticket, step, reason),
        // No frame here is the user's, as when an executor's thread calls `get`. The task's own thread stands in.
        // It is paused at once, as the value that it waits for is about to wake it.
        None => {
            control::halt(py, ticket, step, reason);
            if let Some(main) = state::with(|state| Some(state.attempts.get(&ticket)?.main)) {
                control::halt_in_place(py, main, step)?;
            }
            backend::sync(py)
        }
    }
}

/// What `sys.breakpointhook` does: pauses marked work, and nothing else.
pub fn breakpoint(py: Python<'_>) -> PyResult<()> {
    if !is_active() {
        return Ok(());
    }
    contained(py, || {
        let me = ThreadHandle::current(py);
        stop::park(py)?;
        if state::with(|state| state.is_muted(me) || state.gives_way(me)) {
            return Ok(());
        }
        Scene::of_thread(py, me)?.map_or(Ok(()), |scene| stop::break_here(py, scene, Reason::Hardcoded))
    })
}

/// Before the calling thread forks, or starts a process of `multiprocessing`. That has no link to a node.
pub fn before_subprocess(py: Python<'_>) {
    if is_active() {
        let me = ThreadHandle::current(py);
        state::with(|state| {
            if state.session_of(me).is_some_and(|session| !session.points.all.is_empty()) {
                let why = "a subprocess has started, and breakpoints do not stop there: \
                           call its code directly to debug it";
                state::cannot_stop(state.threads[&me].ticket, why);
            }
        });
    }
}
