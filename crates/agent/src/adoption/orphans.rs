//! Attempts that outlive their owners for the sake of a pause, and cancellations that wait for a resume.

use std::time::Duration;

use hopstep_protocol::debug::Notice;
use hopstep_protocol::peer::{Abort, Verdict};
use hopstep_protocol::timing::{ADOPTION_PATIENCE, GRACE};
use hopstep_protocol::{Failure, PeerId, Ticket};
use hopstep_runtime::view::executor;
use hopstep_runtime::view::owner::cancelled;
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::replaced;
use crate::runtime::Host;
use crate::send::{cancel_alarm, relay, set_alarm};
use crate::state::{attempt_state, change_attempt, route_of};
use crate::steps::fence::{Release, pass_fence};
use crate::steps::stops;
use crate::{Alarm, adoption, marking};

/// How long a cancellation waits for a step to land, as the line may be the very thing that never ends.
const STEP_PATIENCE: Duration = Duration::from_secs(2);

/// Whether it is paused or above a pause, or was so lately that its owner's loss may have come first.
fn was_protected(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let debug = &rt.executor[&ticket].debug;
    let lately =
        debug.record.as_ref().and_then(|state| state.paused_at).is_some_and(|at| rt.now < at + GRACE);
    // A step can be on its way to one that has yet to start, and its retry may be paused by now.
    let has_started = matches!(rt.executor[&ticket].state, executor::AttemptState::Running(_));
    let is_task = rt.executor[&ticket].spec.call.options.actor().is_none();
    debug.marker().is_some() && is_task && has_started && (debug.is_protected() || lately)
}

pub(crate) fn may_be_adopted(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    attempt_state(rt, ticket).is_some_and(|state| state.orphan) || was_protected(rt, ticket)
}

pub(crate) fn defers_abort(rt: &mut Runtime<impl Host>, ticket: Ticket, why: Abort) -> bool {
    let attempt = &rt.executor[&ticket];
    match why {
        _ if attempt.spec.call.options.actor().is_some() => false,
        Abort::Cancelled if attempt.debug.is_paused() || is_stepping(rt, ticket) => {
            let is_news = attempt_state(rt, ticket).is_none_or(|state| !state.cancelled);
            change_attempt(rt, ticket, |state| state.cancelled = true);
            cancel_if_free(rt, ticket);
            if let Some(who) = marking::who(rt, ticket).filter(|_| is_news) {
                relay(rt, ticket, Notice::CancelWaits(who));
            }
            true
        }
        Abort::Abandoned if was_protected(rt, ticket) => {
            executor::unlist(rt, ticket, attempt.owner, attempt.known_as.0);
            change_attempt(rt, ticket, |state| state.orphan = true);
            set_alarm(rt, Alarm::Orphan(ticket), ADOPTION_PATIENCE);
            end_if_unwanted(rt, ticket);
            true
        }
        Abort::Cancelled | Abort::Abandoned => false,
    }
}

fn is_stepping(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    attempt_state(rt, ticket).is_some_and(|state| state.step.is_some() && !state.awaits_landing)
}

pub(crate) fn cancel_if_free(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(state) = attempt_state(rt, ticket).filter(|state| state.cancelled) else { return };
    if state.step.is_none() {
        return cancel_when_sure(rt, ticket);
    }
    cancel_alarm(rt, Alarm::Cancel(ticket));
    set_alarm(rt, Alarm::Cancel(ticket), STEP_PATIENCE);
}

pub(crate) fn cancel_when_sure(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    match route_of(rt, ticket).filter(|_| !rt.host.has_lease()) {
        Some(route) => pass_fence(rt, route.session, Release::Cancel(ticket)),
        None => cancel_unless_paused(rt, ticket),
    }
}

pub(crate) fn cancel_unless_paused(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.cancelled && state.pauses.is_empty()) {
        carry_out_abort(rt, ticket);
    }
}

pub(crate) fn carry_out_abort(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(task) = rt.executor.get(&ticket).map(|attempt| attempt.known_as.0) else { return };
    executor::give_up(rt, ticket, Some(Verdict::Failed(Failure::Cancelled, cancelled(task))));
}

/// Ends a paused attempt that a retry has replaced, or that is below one.
pub(crate) fn discard(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    if stops::traced_worker(rt, session, ticket).is_some() {
        let attempt = &rt.executor[&ticket];
        // A top-level task has no caller whose retry would make good a lost result.
        let verdict = if attempt.spec.depth == 0 { Verdict::Bystander } else { replaced(attempt.known_as.0) };
        executor::give_up(rt, ticket, Some(verdict));
    }
}

pub(crate) fn end_orphan(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if !attempt_state(rt, ticket).is_some_and(|state| state.orphan) {
        return;
    }
    if was_protected(rt, ticket) {
        set_alarm(rt, Alarm::Orphan(ticket), ADOPTION_PATIENCE);
    } else {
        executor::give_up(rt, ticket, None);
    }
}

pub(crate) fn abandon_orphan(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    adoption::drop_kept(rt, ticket);
    if attempt_state(rt, ticket).is_some_and(|state| state.is_marked_by(session)) {
        // News of its owner's loss may have yet to get here.
        change_attempt(rt, ticket, |state| state.unwanted = true);
        end_if_unwanted(rt, ticket);
    }
}

fn end_if_unwanted(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let is_due = attempt_state(rt, ticket).is_some_and(|it| it.orphan && it.unwanted && !it.cancelled);
    if is_due && rt.executor.is_working(ticket) && !defers_abort(rt, ticket, Abort::Cancelled) {
        executor::give_up(rt, ticket, None);
    }
}
