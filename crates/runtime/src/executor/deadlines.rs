//! The executor's side of a deadline: a late attempt does not start. One that has started runs on.

use std::time::Duration;

use hopstep_protocol::peer::{Run, Verdict};
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{Failure, PeerId, TaskId, Ticket};

use super::{attempts, slots, survivors, trails};
use crate::agent::DebugAttempt;
use crate::{Host, Runtime, agent, owner};

/// A shorter gap between two turns is no more than a message's own delay.
const LONG_GAP: Duration = Duration::from_millis(100);

/// For a turn that begins at `now`.
#[inline]
pub fn note_gap(rt: &mut Runtime<impl Host>, now: Duration) {
    if now > rt.now + LONG_GAP {
        // What a stall has left in the sockets can take several long turns to read.
        let is_same = rt.now < rt.gap.end + LONG_GAP && rt.gap.end - rt.gap.start > now - rt.now;
        rt.gap = if is_same { rt.gap.start } else { rt.now }..now;
    }
}

/// Whether the task may have used up its time in a socket. The news of that would be behind it, so it must ask to start.
#[inline]
pub(super) fn may_be_stale(rt: &Runtime<impl Host>, run: &Run) -> bool {
    #[cfg(feature = "debugger")]
    if run.marker.is_some() {
        return false;
    }
    // The longer the gap, the more has piled up.
    let is_catching_up = || rt.now <= rt.gap.end + (rt.gap.end - rt.gap.start) / 2;
    run.haste.left.is_some_and(|left| is_catching_up() && left <= rt.now - rt.gap.start)
}

/// Until the attempt's deadline, if it has one.
#[inline]
pub fn time_left(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Duration> {
    let attempt = rt.executor.attempts.get(&ticket)?;
    let due = attempt.due?;
    if let Some(left) =
        attempt.joins.as_ref().and_then(|joins| joins.deadline_left).filter(|_| !due.is_zero())
    {
        return Some(left);
    }
    Some(due.saturating_add(agent::time_taken_from_attempt(rt, ticket)).saturating_sub(rt.now))
}

/// Unless its owner has said that it is late.
pub(super) fn set_time_left(rt: &mut Runtime<impl Host>, ticket: Ticket, left: Duration) {
    let due = rt.now.saturating_add(left).saturating_sub(agent::time_taken_from_attempt(rt, ticket));
    let old = rt.executor.attempts.get_mut(&ticket).and_then(|attempt| attempt.due.as_mut());
    old.filter(|old| !old.is_zero()).into_iter().for_each(|old| *old = due.max(*old));
}

#[inline]
pub fn is_late(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    time_left(rt, ticket) == Some(Duration::ZERO)
}

/// A deadline ends an attempt's waits, and so often the attempt. That verdict must not race with its owner's timer.
pub(super) fn unless_late(rt: &Runtime<impl Host>, ticket: Ticket, verdict: Verdict) -> Verdict {
    // A pause above a debugged attempt stops the deadline that it has inherited, unknown to it. And once its owner has
    // given the error, a step may still want the result.
    let is_judged = || {
        let it = &rt.executor[&ticket];
        !it.debug.is_touched() || it.spec.call.options.deadline.is_some() && it.due != Some(Duration::ZERO)
    };
    match verdict {
        Verdict::Returned(_) | Verdict::Raised { .. } if is_late(rt, ticket) && is_judged() => {
            Verdict::Failed(Failure::Late, owner::late(rt, &rt.executor[&ticket].spec.call))
        }
        verdict => verdict,
    }
}

pub fn take_late(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId) {
    if let Some(ticket) = rt.executor.ticket_of(owner, task) {
        rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.due = Some(Duration::ZERO));
        survivors::await_saved_lateness(rt, ticket);
        if !drops_if_late(rt, ticket)
            && let Some(worker) = rt.executor[&ticket].worker()
        {
            if !rt.executor[&ticket].debug.is_awaited() {
                rt.host.tell(worker, ToWorker::Late(ticket));
            }
            trails::pass_lateness_on(rt, ticket);
        }
    }
}

#[inline]
pub(super) fn drops_if_late(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let is_dropped =
        is_late(rt, ticket) && !rt.executor[&ticket].debug.is_awaited() && slots::unschedule(rt, ticket);
    if is_dropped {
        let why = owner::late(rt, &rt.executor[&ticket].spec.call);
        attempts::give_up(rt, ticket, Some(Verdict::Failed(Failure::Late, why)));
    }
    is_dropped
}
