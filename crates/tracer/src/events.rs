//! The one stepping logic, above both ways of getting events from CPython.

use std::sync::Arc;

use hopstep_protocol::debug::{FromTracer, Reason, Remark, StepError, StepId};
use hopstep_protocol::{PeerId, Ticket};
use pyo3::prelude::*;

use crate::breakpoints::{self, Hit, Points, Visit, Way};
use crate::frames::{Live, Origin, address, stack_from};
use crate::guard::{contained, is_active, is_unseen};
use crate::hooks::RETURNED;
use crate::host::send;
use crate::inspect::display::{Reprs, Width, variable};
use crate::mode::{Anchor, Mode, Position, Stride};
use crate::search::{self, Reached};
use crate::sites::Sites;
use crate::state::{self, Session, State};
use crate::stop::{self, Scene, Stage};
use crate::{ThreadHandle, awaiters, backend};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Event {
    /// A frame starts, or perhaps resumes.
    Start,
    /// A frame moves to another line.
    Line(u32),
    /// Anything else at which a paused thread can park, such as a jump within a line.
    Jump,
    /// A frame ends for good.
    Return,
}

impl Event {
    fn concerns(self, sites: &Sites) -> bool {
        match self {
            Self::Start => sites.has_entry(),
            Self::Line(line) => sites.has_line(line),
            Self::Jump => sites.has_turn(),
            Self::Return => false,
        }
    }
}

impl State {
    fn sessions_with_points(&self) -> impl Iterator<Item = (&PeerId, &Session)> {
        self.sessions.iter().filter(|(_, session)| !session.points.all.is_empty())
    }

    /// A session whose breakpoints have not yet been looked for in this code.
    pub fn unbound(&self, code: usize) -> Option<(PeerId, Arc<Points>)> {
        let (id, session) =
            self.sessions_with_points().find(|(_, session)| !session.sites.contains_key(&code))?;
        Some((*id, session.points.clone()))
    }

    /// Whether some session has a breakpoint here, or might have.
    fn may_have_site(&self, code: usize, event: Event) -> bool {
        let has_site = |session: &Session| session.sites.get(&code).is_none_or(|sites| event.concerns(sites));
        event != Event::Return && self.sessions_with_points().any(|(_, session)| has_site(session))
    }

    fn glance(&mut self, me: ThreadHandle, code: usize, event: Event) -> bool {
        let may_have_site = self.may_have_site(code, event);
        let Some(thread) = self.threads.get_mut(&me) else {
            // An untraced thread binds too, so that it can switch the event off.
            return may_have_site && (self.is_stray() || self.unbound(code).is_some());
        };
        let is_stepped = matches!(event, Event::Line(_) | Event::Return) && thread.is_stepped_in(code);
        let matters = may_have_site || is_stepped || thread.must_park();
        let ticket = thread.ticket;
        let main_id = || self.attempts.get(&ticket)?.main_id;
        if thread.meter.count(matters, main_id) {
            self.slow_down(me);
        }
        matters
    }

    /// The thread cannot stop inside one of hopstep's own calls, so the session is told of a breakpoint there.
    fn report_unseen(&mut self, me: ThreadHandle, code: usize, line: u32, function: &str) {
        let Some(ticket) = self.threads.get(&me).filter(|_| !self.is_muted(me)).map(|it| it.ticket) else {
            return;
        };
        if let Some(session) = self.attempts[&ticket].session.and_then(|id| self.sessions.get_mut(&id))
            && session.sites.get(&code).is_some_and(|sites| sites.has_line(line))
            && !std::mem::replace(&mut session.knows_of_unseen, true)
        {
            let why = format!(
                "a breakpoint in {function} has been passed, as hopstep called that code to pickle or load a value"
            );
            state::cannot_stop(ticket, why);
        }
    }

    /// Whether any thread could need this event, at this place in this code.
    pub fn wants(&self, code: usize, event: Event) -> bool {
        self.may_have_site(code, event)
            || self.threads.values().any(|thread| match event {
                Event::Start | Event::Jump => thread.is_unparked(),
                Event::Line(_) | Event::Return => thread.watches(code),
            })
    }
}

/// Whether an event of the calling thread needs `dispatch`. It touches no Python object, and most events end here.
pub(crate) fn matters(py: Python<'_>, code: usize, event: Event) -> bool {
    let me = ThreadHandle::current(py);
    is_active() && state::with(|state| state.glance(me, code, event))
}

/// Acts on an event of the calling thread's innermost frame. `value` is what that returns.
pub(crate) fn dispatch(
    py: Python<'_>,
    code: usize,
    event: Event,
    value: Option<&Bound<'_, PyAny>>,
) -> PyResult<()> {
    contained(py, || {
        let Some(frame) = Live::current(py).filter(|frame| address(&frame.code().0) == code) else {
            return Ok(());
        };
        breakpoints::bind(&frame)?;
        let me = ThreadHandle::current(py);
        if is_unseen() {
            if let Event::Line(line) = event
                && frame.code().origin()? == Origin::User
            {
                let function = frame.code().name()?;
                state::with(|state| state.report_unseen(me, code, line, &function));
            }
            return Ok(());
        } else if !frame.is_shown()? {
            return Ok(());
        }
        state::with(|state| {
            if !state.threads.contains_key(&me) && state.is_stray() {
                state.adopt(me, state.may_have_site(code, event));
            }
        });
        attend(py, &frame, event, value)
    })
}

fn attend(py: Python<'_>, frame: &Live<'_>, event: Event, value: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    // A thread that was paused from outside first leaves the standard library, whose locks its neighbours need.
    if state::with(|state| state.threads.get(&me).is_some_and(|thread| thread.must_park()))
        && (frame.code().origin()? == Origin::Library || !frame.can_import()?)
    {
        return Ok(());
    }
    stop::park(py)?;
    match event {
        Event::Start => on_start(py, frame),
        Event::Line(line) => on_line(py, frame, line),
        Event::Jump => on_jump(py, frame),
        Event::Return => {
            // A step that begins at a stop on this very return is measured from a frame that is still to end.
            while on_return(py, frame, value)? {}
            Ok(())
        }
    }
}

fn on_start(py: Python<'_>, frame: &Live<'_>) -> PyResult<()> {
    let (me, code, offset) = (ThreadHandle::current(py), address(&frame.code().0), frame.offset()?);
    state::with(|state| {
        let sites = state.session_of(me).and_then(|session| session.sites.get(&code));
        if sites.is_some_and(|sites| sites.has_entry() && offset <= sites.start)
            && let Some(thread) = state.threads.get_mut(&me)
        {
            thread.entering = Some(code);
        }
    });
    Ok(())
}

fn on_line(py: Python<'_>, frame: &Live<'_>, line: u32) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    let code = frame.code();
    let here = Position {
        frame: address(&frame.0),
        code: address(&code.0),
        line,
        in_comprehension: code.is_comprehension()?,
        in_library: code.origin()? == Origin::Library,
    };
    let (entering, search_ends) = state::with(|state| {
        state.take_actors_arrival(me);
        let entering =
            state.threads.get_mut(&me).and_then(|thread| thread.entering.take()) == Some(here.code);
        (entering, state.search_mut(me).is_some_and(|search| search.ends_at(&here)))
    });
    let has_paused = search_ends && search::settle(py, Reached::NextLine)?;
    let landing = |state: &State| state.threads.get(&me)?.mode.lands_at(&here);
    // Nobody has asked for a script's stop on entry, and an editor passes it. So a breakpoint there stops after it.
    let may_stop = !has_paused
        && state::with(|state| landing(state).map_or(!state.is_muted(me), |reason| reason == Reason::Entry));
    let way = if entering { Way::Entering } else { Way::FromAnother };
    let hit = breakpoints::hit(py, &Visit { frame, line, way, may_stop })?;
    if has_paused {
        return Ok(());
    }
    // Other threads ran while a condition was tested, so the thread may have been paused or redirected.
    stop::park(py)?;
    let Some((reason, step)) = state::with(|state| Some((landing(state)?, state.step_of(me)))) else {
        return pause_for(py, hit);
    };
    let is_entry = reason == Reason::Entry;
    // Under `debug -m`, import hooks and the module's packages run before its own first line.
    if is_entry && frame.is_loading()? {
        return Ok(());
    }
    scene_on(py, line)?.map_or(Ok(()), |scene| stop::land_here(py, scene, reason, step))?;
    pause_for(py, hit.filter(|_| is_entry && state::with(|state| state.step_of(me)).is_none()))
}

/// A loop on one line is one statement, but a condition may hold at only one of its turns.
fn on_jump(py: Python<'_>, frame: &Live<'_>) -> PyResult<()> {
    let may_stop = state::with(|state| !state.is_muted(ThreadHandle::current(py)));
    let hit = breakpoints::hit(py, &Visit { frame, line: frame.line(), way: Way::Jump, may_stop })?;
    stop::park(py)?;
    pause_for(py, hit)
}

fn pause_for(py: Python<'_>, hit: Option<Hit>) -> PyResult<()> {
    let hit = hit.filter(|_| !state::with(|state| state.gives_way(ThreadHandle::current(py))));
    let Some(Hit { ids, line }) = hit else { return Ok(()) };
    scene_on(py, line)?.map_or(Ok(()), |scene| stop::break_here(py, scene, Reason::Breakpoint(ids)))
}

fn scene_on(py: Python<'_>, line: u32) -> PyResult<Option<Scene>> {
    let mut scene = Scene::of_thread(py, ThreadHandle::current(py))?;
    scene.iter_mut().for_each(|scene| scene.show_line(line));
    Ok(scene)
}

/// With no `value`, the frame has raised. True if the thread paused, and has now been resumed.
fn on_return(py: Python<'_>, frame: &Live<'_>, value: Option<&Bound<'_, PyAny>>) -> PyResult<bool> {
    let (me, ending, code) = (ThreadHandle::current(py), address(&frame.0), address(&frame.code().0));
    if state::with(|state| state.search_mut(me).is_some_and(|search| search.anchor.is(ending, code))) {
        return search::settle(py, Reached::Return(frame));
    }
    let stepping = |state: &mut State| match &state.threads.get(&me)?.mode {
        Mode::Stepping { step, stride, anchor } if anchor.is(ending, code) => Some((*step, *stride)),
        _ => None,
    };
    let Some((step, stride)) = state::with(stepping) else {
        return value.map_or(Ok(false), |value| crate::past::on_return(py, frame, value));
    };
    let is_awaited_by_loop = awaiters::is_outermost(frame)?;
    let callers = if is_awaited_by_loop { awaiters::stack(py)? } else { stack_from(frame.caller())? };
    let mode = match callers.first() {
        None if is_awaited_by_loop && state::with(|state| state.is_between_calls(me)) => {
            let why = "the coroutine has ended, and belongs to no call of its actor";
            state::with(|state| state.abandon_step(me, None, StepError::TaskFinished, why));
            Mode::Run
        }
        // Nothing awaits it yet, or it is the loop's main coroutine.
        None if is_awaited_by_loop => {
            report_result(py, step, value);
            Mode::Halt { step, reason: Reason::Step }
        }
        None if state::with(|state| state.is_scripts_side_thread(me)) => {
            // A pool's thread does not end, and has no result to follow.
            state::fail(
                Ticket::CLIENT,
                step,
                StepError::TaskFinished,
                "the thread has left the script's code",
            );
            Mode::Run
        }
        None => {
            report_result(py, step, value);
            Mode::Leaving(step)
        }
        Some(_) if stride == Stride::Finish && value.is_some() => {
            let Some(mut scene) = Scene::new(py, callers, Stage::InLine)? else { return Ok(false) };
            value.inspect(|value| scene.show_outcome(RETURNED, value));
            return stop::land_here(py, scene, Reason::Step, Some(step)).map(|()| true);
        }
        Some(caller) => {
            let stride = if matches!(stride, Stride::Step { .. }) { stride } else { Stride::Next };
            Mode::Stepping { step, stride, anchor: Anchor::new(py, caller) }
        }
    };
    state::with(
        |state| if stepping(state).is_some() { state.set_mode(me, mode) } else { state.discard(mode) },
    );
    backend::sync(py)?;
    Ok(false)
}

/// The step lands in another task, so the value is shown now. No user code runs, as the step must not wait.
fn report_result(py: Python<'_>, step: StepId, value: Option<&Bound<'_, PyAny>>) {
    let ticket = state::with(|state| Some(state.threads.get(&ThreadHandle::current(py))?.ticket));
    let value = value.and_then(|value| variable(RETURNED, value, Width::RESULT, Reprs::Stored));
    if let Some((ticket, mut value)) = ticket.zip(value) {
        (value.children, value.object) = (0, None);
        send(FromTracer::Remark { ticket, remark: Remark::Returned { step, value } });
    }
}
