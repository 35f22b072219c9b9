//! Tells the runtime of each turn of a loop that may be polling for a paused task. It sets the clock back by those turns.

use std::cell::{Cell, RefCell};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use hopstep_protocol::debug::{FromTracer, Turn};
use hopstep_protocol::{ObjectId, Ticket};
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::{clock_of, is_own_thread, tell, threads, ticket};

/// The clock runs this far between two words to the runtime.
pub(super) const TICK: Duration = Duration::from_millis(25);
/// A turn that polls more refs than this counts as waiting for any of the task's children.
const MOST_POLLED: usize = 256;

/// As in `hopstep._debugged._loops`.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Loop {
    None,
    Fixed,
    Patient,
    Limited,
    Counted,
}

static AROUND_CALLER: OnceLock<Py<PyAny>> = OnceLock::new();

pub(super) fn install(py: Python<'_>) -> PyResult<()> {
    let _ =
        AROUND_CALLER.set(super::module(py, "hopstep._debugged._loops")?.getattr("around_caller")?.unbind());
    Ok(())
}

/// The loop that the calling thread is in.
struct Place {
    kind: Loop,
    /// What ends it may be another task's doing.
    looks_outside: bool,
    id: isize,
}

fn around_caller(py: Python<'_>) -> PyResult<Place> {
    let _unseen = hopstep_tracer::unseen();
    let (kind, looks_outside, id): (usize, _, _) = AROUND_CALLER.wait().call0(py)?.extract(py)?;
    let kind = [Loop::None, Loop::Fixed, Loop::Patient, Loop::Limited, Loop::Counted][kind];
    Ok(Place { kind, looks_outside, id })
}

#[derive(Default)]
struct Polling {
    ticket: Option<Ticket>,
    /// Where it has made a turn.
    places: FxHashSet<isize>,
    /// What it has polled since its last rest, and in which loop.
    polled: FxHashSet<ObjectId>,
    kind: Option<Loop>,
    /// Since then it has made a turn of a loop that polls something else.
    has_looked: bool,
}

fn with_polling<T>(ticket: Ticket, work: impl FnOnce(&mut Polling) -> T) -> T {
    thread_local! {
        static POLLING: RefCell<Polling> = RefCell::default();
    }
    POLLING.with_borrow_mut(|polling| {
        if polling.ticket != Some(ticket) {
            *polling = Polling { ticket: Some(ticket), ..Polling::default() };
        }
        work(polling)
    })
}

impl Polling {
    fn turn_at(&mut self, place: &Place) -> Turn {
        Turn { is_first: self.places.insert(place.id), is_spent: place.kind == Loop::Counted }
    }

    fn take_polled(&mut self) -> Vec<ObjectId> {
        (self.kind, self.has_looked) = (None, false);
        let polled = std::mem::take(&mut self.polled);
        if polled.len() > MOST_POLLED { Vec::new() } else { Vec::from_iter(polled) }
    }
}

fn is_near_pause(ticket: Ticket) -> bool {
    super::is_armed() && clock_of(ticket).is_some_and(|clock| clock.is_near_pause)
}

thread_local! {
    static LOOKED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

fn report(ticket: Ticket, polled: &[ObjectId], turn: Turn) {
    if is_near_pause(ticket) {
        LOOKED_AT.set(Some(Instant::now()));
        tell(FromTracer::Polls { ticket, polled: polled.to_vec(), turn });
    }
}

/// The sleep, or other timed wait, between two polls.
pub(super) struct Rest {
    ticket: Ticket,
    polled: Vec<ObjectId>,
    /// The loop may give up after so many of these.
    pub is_timeout: bool,
}

impl Rest {
    pub fn tick(&self) {
        report(self.ticket, &self.polled, Turn { is_first: false, is_spent: false });
    }
}

pub(super) fn has_just_polled(ticket: Ticket) -> bool {
    with_polling(ticket, |it| it.kind.is_some())
}

fn rest_after_poll(ticket: Ticket) -> Option<Rest> {
    with_polling(ticket, |it| {
        Some(Rest { ticket, is_timeout: it.kind? > Loop::Patient, polled: it.take_polled() })
    })
}

/// In a loop that counts its turns, a wait for an `Event` stands for a sleep that can be cut short.
pub(super) fn rest_on_lock(ticket: Ticket) -> Option<Rest> {
    let on_event = |py: Python<'_>| {
        threads::try_ask(py, "counts_turns_on_event").ok()?.then(|| before_sleep(py, ticket).ok()?.1)?
    };
    rest_after_poll(ticket)
        .or_else(|| (is_own_thread() && is_near_pause(ticket)).then(|| threads::in_wait(on_event))?)
}

/// A coroutine's loop is not on the stack as it sleeps.
pub(super) fn rest_of_event_loop(ticket: Ticket) -> Option<Rest> {
    let rest =
        |it: &mut Polling| it.has_looked.then(|| Rest { ticket, polled: it.take_polled(), is_timeout: true });
    rest_after_poll(ticket).or_else(|| with_polling(ticket, rest))
}

pub(super) fn before_sleep(py: Python<'_>, ticket: Ticket) -> PyResult<(Loop, Option<Rest>)> {
    let (place, after_poll) = (around_caller(py)?, rest_after_poll(ticket));
    let for_anything = Rest { ticket, polled: Vec::new(), is_timeout: place.kind == Loop::Counted };
    let rest = after_poll.or((place.looks_outside && is_own_thread()).then_some(for_anything));
    let rest = rest.filter(|_| place.kind > Loop::Fixed);
    if let Some(rest) = &rest {
        report(ticket, &rest.polled, with_polling(ticket, |it| it.turn_at(&place)));
    }
    Ok((place.kind, rest))
}

/// A loop that never sleeps shows its turns only by looking at the time.
pub(super) fn is_reading_due() -> bool {
    ticket().is_some_and(is_near_pause) && LOOKED_AT.get().is_none_or(|at| at.elapsed() > TICK)
}

pub(super) fn note_reading(py: Python<'_>) -> PyResult<()> {
    note_turn(py, |kind| kind == Loop::Limited)
}

/// A task may be the loop's way of looking. It must begin at the time to which the clock is set back.
#[cold]
pub fn before_launch(py: Python<'_>) -> PyResult<()> {
    note_turn(py, |kind| kind > Loop::Fixed)
}

fn note_turn(py: Python<'_>, counts: fn(Loop) -> bool) -> PyResult<()> {
    let Some(ticket) = ticket().filter(|it| is_own_thread() && is_near_pause(*it)) else { return Ok(()) };
    let place = around_caller(py)?;
    if counts(place.kind) && place.looks_outside {
        with_polling(ticket, |it| it.has_looked = true);
        let (polled, turn) =
            with_polling(ticket, |it| (Vec::from_iter(it.polled.clone()), it.turn_at(&place)));
        report(ticket, &polled, turn);
    } else if place.kind <= Loop::Fixed && LOOKED_AT.get().is_none_or(|at| at.elapsed() > 8 * TICK) {
        // The runtime ends these looks only in answer to one.
        report(ticket, &[], Turn { is_first: true, is_spent: false });
    }
    Ok(())
}

/// Before a `get` or a `wait`, which `is_poll` if it cannot block.
#[cold]
pub fn before_request(py: Python<'_>, objects: &[ObjectId], is_poll: bool) -> PyResult<()> {
    let Some(ticket) = ticket() else { return Ok(()) };
    if !threads::note_request(py, is_poll && is_near_pause(ticket)) {
        with_polling(ticket, Polling::take_polled);
        return Ok(());
    }
    let place = around_caller(py)?;
    if place.kind > Loop::Fixed {
        let turn = with_polling(ticket, |it| {
            it.kind = Some(place.kind);
            it.polled.extend(objects.iter().take(MOST_POLLED + 1 - it.polled.len()));
            it.turn_at(&place)
        });
        report(ticket, objects, turn);
    }
    Ok(())
}
