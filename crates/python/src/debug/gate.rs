//! The debugger's tests on a task's path. Nothing else of it may be inlined there (journal/2720).
//!
//! Each reads the process's word of flags, or a field of the task's own, and does the rest out of line.

mod claims;

use std::sync::Arc;

use hopstep_protocol::debug::{Deed, OfferDebug, SessionRoute, StepId};
use hopstep_protocol::tapes::Taping;
use hopstep_protocol::worker::{FromWorker, Offer, Waiting};
use hopstep_protocol::{ObjectId, Ticket};
use hopstep_tracer::{self as tracer, Flag, MarkingSession, ThreadHandle, Unseen, is_engaged, out_of_line};
use pyo3::prelude::*;

use super::tape::Tape;
use super::{MARKING, clock, confined, deeds};
use crate::link::{Link, Port};
use crate::refs::ObjectRef;
use crate::worker::{Attempt, Loaded};

/// The session that marks what this thread (or asyncio task) launches.
#[inline]
pub fn marking(py: Python<'_>) -> PyResult<Option<SessionRoute>> {
    if MarkingSession::exists() { out_of_line(|| super::look_up_marking(py)) } else { Ok(None) }
}

/// Whether a client's launch is debugged, and so taped.
#[inline]
pub fn is_debugged(py: Python<'_>) -> PyResult<bool> {
    Ok(marking(py)?.is_some() || Flag::Script.is_set())
}

/// Before a launch's arguments are pickled.
#[inline]
pub fn before_launch(py: Python<'_>) -> PyResult<Unseen> {
    if Flag::Clock.is_set() {
        out_of_line(|| if clock::is_armed() { clock::polls::before_launch(py) } else { Ok(()) })?;
    }
    if Flag::Deeds.is_set() {
        out_of_line(deeds::before_launch);
    }
    Ok(tracer::unseen())
}

/// Before an actor is looked up or killed. The node sees for itself what is launched.
pub fn before_using_actor() {
    if Flag::Deeds.is_set() {
        deeds::tell_all(Deed::Unknown);
    }
}

/// Before a `Get` or `Wait` is made, unless its timeout is zero.
#[inline]
pub fn before_wait(py: Python<'_>, objects: &[ObjectId]) -> PyResult<()> {
    if !Flag::Tracing.is_set() {
        return Ok(());
    }
    out_of_line(|| {
        deeds::before_wait();
        tracer::before_wait(py, objects)
    })
}

/// As `Waiting::marking`.
#[inline]
pub fn waits_as_marked(py: Python<'_>, link: &Link) -> PyResult<bool> {
    Ok(link.is_worker() || !out_of_line(crate::session::is_driving_thread) || marking(py)?.is_some())
}

#[inline]
pub fn note_waiter(py: Python<'_>, link: &Link, waiting: &Waiting) -> PyResult<()> {
    let may_note = Flag::Clock.is_set() || matches!(link.port, Port::Client(_)) && MARKING.get(py).is_some();
    if may_note { out_of_line(|| super::note_waiter(py, link, waiting)) } else { Ok(()) }
}

#[inline]
pub fn note_wait_ended() {
    if Flag::Clock.is_set() {
        out_of_line(super::note_wait_ended);
    }
}

/// Just before the program gets the value or the exception. `landings` are the steps of each `Reply::Landed`.
#[inline]
pub fn after_wait(py: Python<'_>, ticket: Ticket, landings: &[StepId]) -> PyResult<()> {
    if !Flag::Tracing.is_set() && landings.is_empty() {
        return Ok(());
    }
    out_of_line(|| {
        tracer::after_wait(py, ticket, landings.first().copied())?;
        landings.iter().skip(1).try_for_each(|step| tracer::after_wait(py, ticket, Some(*step)))
    })
}

/// `got` is the value of the one ref, or else the list of the refs' values.
#[inline]
pub fn after_get(refs: &[Bound<'_, ObjectRef>], got: &Bound<'_, PyAny>, is_list: bool) {
    if Flag::Tracing.is_set() {
        out_of_line(|| tracer::after_get(refs.iter().map(|one| one.get().present_id()), got, is_list));
    }
}

/// Whether this worker keeps the message from its node.
#[inline]
pub fn swallows(message: &FromWorker) -> bool {
    Flag::Confined.is_set() && out_of_line(|| confined::swallows(message))
}

/// Timers stand still for a marked task until it says that it has started.
#[inline]
pub fn is_marked(offer: &Offer) -> bool {
    matches!(offer.debug.as_deref(), Some(OfferDebug::Marked { .. }))
}

#[inline]
pub fn tape_of(offer: &Offer) -> Option<Box<Tape>> {
    let is_asked = matches!(offer.spec.call.options.tenant.taping, Taping::On | Taping::Replay);
    let is_taped = is_asked || is_marked(offer) && offer.spec.call.options.life().is_none();
    is_taped.then(|| out_of_line(Box::default))
}

/// Before a task's code and arguments are loaded.
#[inline]
pub fn before_loading(py: Python<'_>, offer: &Offer, attempt: &Arc<Attempt>) {
    if Flag::Confined.is_set() {
        out_of_line(|| confined::begin_task(py, offer, attempt));
    }
}

/// What to send in place of running the task, if a catch takes it. A marked task claims its arguments instead.
#[inline]
pub fn test_catches(offer: &Offer, loaded: &PyResult<Loaded<'_>>) -> Option<FromWorker> {
    offer.debug.as_ref()?;
    out_of_line(|| {
        claims::claim_arguments(offer, loaded);
        super::test_catches(offer, loaded)
    })
}

/// An attach can halt the attempt from here on.
#[inline]
pub fn begin(py: Python<'_>, attempt: &Attempt) {
    attempt.threads.begin(ThreadHandle::current(py));
    if let Some(rare) = attempt.threads.rare.get() {
        out_of_line(|| {
            let early = std::mem::take(&mut rare.lock().early);
            early.into_iter().for_each(|message| super::deliver_early(py, attempt, message));
        });
    }
}

/// Just before the task's function is called.
#[inline]
pub fn enter(offer: &Offer, loaded: &Loaded<'_>) -> PyResult<()> {
    if offer.debug.is_none() {
        return Ok(());
    }
    out_of_line(|| super::enter(claims::with_landing(offer).as_ref().unwrap_or(offer), loaded))
}

/// After the task's function. An error replaces what that gave.
#[inline]
pub fn leave<T>(py: Python<'_>, attempt: &Attempt, value: &mut PyResult<T>) {
    if !is_engaged() && value.is_ok() {
        return attempt.threads.end();
    }
    out_of_line(|| {
        if let Err(error) = super::leave(py, attempt, value.as_ref().err()) {
            *value = Err(error);
        }
    })
}
