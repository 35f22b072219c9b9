//! The part of an attempt's lag that is a guess, as its own thread may have run while a future or another thread was held.
//!
//! Only the rest can make a result too late for a timeout.

use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::Pace;
use hopstep_runtime::Runtime;

use crate::holds::pace::{Clock, TOLERANCE, Time, ZERO, time};
use crate::runtime::Host;

/// A thread that wakes this soon after an answer was waiting for it.
const WAKES_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Guesses {
    /// It falls behind while the attempt's clock does, unless that is for a pause or a wait of the own thread's.
    clock: Clock,
    /// How much of that the own thread is known to have spent blocked, with nothing else to wake it.
    confirmed: Time,
    /// When the thread blocked, and that clock's lag then.
    blocked: Option<(Duration, Time)>,
    /// When a future, or another thread's wait, was last answered.
    answered_at: Option<Duration>,
    /// For how long its other threads, its subprocesses or its loops have worked on while the clock stood still.
    doubted: Time,
}

impl Guesses {
    pub fn lag(&self, now: Duration) -> Time {
        self.clock.lag(now) - self.confirmed + self.doubted
    }

    pub fn doubt(&mut self, lag: Time) {
        self.doubted += lag.max(ZERO);
    }

    pub fn set_pace(&mut self, pace: Pace, now: Duration) {
        self.clock.set_pace(pace, now);
    }

    pub fn note_answer(&mut self, now: Duration) {
        self.answered_at = Some(now);
    }
}

fn guesses(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Option<&mut Guesses> {
    Some(&mut rt.executor.debug_mut(ticket)?.debug.record.as_mut()?.time.guesses)
}

pub(crate) fn doubt(rt: &mut Runtime<impl Host>, ticket: Ticket, lag: Time) {
    let is_call = rt.executor.get(&ticket).is_some_and(|it| it.spec.call.options.callee().is_some());
    match super::clock_of(rt, ticket).filter(|_| is_call) {
        // A call has its actor's pace. One that ends during another's pause has not waited for it.
        Some(clock) => super::set_clock(rt, ticket, (clock.read(rt.now) + lag).min(time(rt.now))),
        None => guesses(rt, ticket).into_iter().for_each(|it| it.doubt(lag)),
    }
}

pub(crate) fn note_blocks(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let (now, Some(it)) = (rt.now, guesses(rt, ticket)) else { return };
    (it.blocked, it.answered_at) = (Some((now, it.clock.lag(now))), None);
}

pub(crate) fn note_wakes(rt: &mut Runtime<impl Host>, ticket: Ticket, has_timed_out: bool) {
    let (now, Some(it)) = (rt.now, guesses(rt, ticket)) else { return };
    let Some((blocked_at, lag_then)) = it.blocked.take() else { return };
    if has_timed_out || it.answered_at.is_some_and(|at| now <= at + WAKES_WITHIN) {
        it.confirmed += it.clock.lag(now) - lag_then;
    } else if time(now - blocked_at) > TOLERANCE {
        // What it waited for went on in real time, and may have all along. A loop that shuts down is quicker.
        it.confirmed = ZERO;
    }
}
