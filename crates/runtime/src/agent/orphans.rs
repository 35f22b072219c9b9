//! Attempts that outlive their owners for the sake of a pause, and cancellations that wait for a resume.

use std::time::Duration;

use hopstep_protocol::debug::Notice;
use hopstep_protocol::limits::GRACE;
use hopstep_protocol::peer::{Abort, Verdict};
use hopstep_protocol::{Failure, PeerId, Ticket};

use super::Alarm;
use super::adoption::{ADOPTION_PATIENCE, replaced};
use crate::owner::cancelled;
use crate::{Host, Runtime};

/// How long a cancellation waits for a step to land, as the line may be the very thing that never ends.
const STEP_PATIENCE: Duration = Duration::from_secs(2);

impl<H: Host> Runtime<H> {
    /// Whether it is paused or above a pause, or was so lately that its owner's loss may have come first.
    pub(super) fn was_protected(&self, ticket: Ticket) -> bool {
        let debug = &self.attempts[&ticket].debug;
        let lately =
            debug.0.as_ref().and_then(|state| state.paused_at).is_some_and(|at| self.now < at + GRACE);
        debug.marker().is_some() && (debug.is_protected() || lately)
    }

    pub(super) fn may_be_adopted(&self, ticket: Ticket) -> bool {
        self.attempt_state(ticket).is_some_and(|state| state.orphan) || self.was_protected(ticket)
    }

    pub(crate) fn defers_abort(&mut self, ticket: Ticket, why: Abort) -> bool {
        let attempt = &self.attempts[&ticket];
        match why {
            Abort::Cancelled if attempt.debug.is_paused() || self.is_stepping(ticket) => {
                let is_news = self.attempt_state(ticket).is_none_or(|state| !state.cancelled);
                self.change_attempt(ticket, |state| state.cancelled = true);
                self.cancel_if_free(ticket);
                if let Some(who) = self.who(ticket).filter(|_| is_news) {
                    self.relay(ticket, Notice::CancelWaits(who));
                }
                true
            }
            Abort::Abandoned if self.was_protected(ticket) => {
                self.unlist(ticket, attempt.owner, attempt.known_as.0);
                self.change_attempt(ticket, |state| state.orphan = true);
                self.set_alarm(Alarm::Orphan(ticket), ADOPTION_PATIENCE);
                self.end_if_unwanted(ticket);
                true
            }
            Abort::Cancelled | Abort::Abandoned => false,
        }
    }

    fn is_stepping(&self, ticket: Ticket) -> bool {
        self.attempt_state(ticket).is_some_and(|state| state.step.is_some() && !state.awaits_landing)
    }

    pub(super) fn cancel_if_free(&mut self, ticket: Ticket) {
        let Some(state) = self.attempt_state(ticket).filter(|state| state.cancelled) else { return };
        if state.step.is_none() {
            return self.cancel_unless_paused(ticket);
        }
        self.cancel_alarm(Alarm::Cancel(ticket));
        self.set_alarm(Alarm::Cancel(ticket), STEP_PATIENCE);
    }

    pub(super) fn cancel_unless_paused(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(|state| state.pauses.is_empty()) {
            self.carry_out_abort(ticket);
        }
    }

    pub(super) fn carry_out_abort(&mut self, ticket: Ticket) {
        let Some(task) = self.attempts.get(&ticket).map(|attempt| attempt.known_as.0) else { return };
        self.give_up(ticket, Some(Verdict::Failed(Failure::Cancelled, cancelled(task))));
    }

    /// Ends a paused attempt that a retry has replaced, or that is below one.
    pub(super) fn discard(&mut self, session: PeerId, ticket: Ticket) {
        if self.traced_worker(session, ticket).is_some() {
            let attempt = &self.attempts[&ticket];
            // A top-level task has no caller whose retry would make good a lost result.
            let verdict =
                if attempt.spec.depth == 0 { Verdict::Bystander } else { replaced(attempt.known_as.0) };
            self.give_up(ticket, Some(verdict));
        }
    }

    pub(super) fn end_orphan(&mut self, ticket: Ticket) {
        if !self.attempt_state(ticket).is_some_and(|state| state.orphan) {
            return;
        }
        if self.was_protected(ticket) {
            self.set_alarm(Alarm::Orphan(ticket), ADOPTION_PATIENCE);
        } else {
            self.give_up(ticket, None);
        }
    }

    pub(super) fn abandon_orphan(&mut self, session: PeerId, ticket: Ticket) {
        self.drop_kept(ticket);
        if self.attempt_state(ticket).is_some_and(|state| state.is_marked_by(session)) {
            // News of its owner's loss may have yet to get here.
            self.change_attempt(ticket, |state| state.unwanted = true);
            self.end_if_unwanted(ticket);
        }
    }

    fn end_if_unwanted(&mut self, ticket: Ticket) {
        let is_due = self.attempt_state(ticket).is_some_and(|it| it.orphan && it.unwanted && !it.cancelled);
        if is_due && self.is_working(ticket) && !self.defers_abort(ticket, Abort::Cancelled) {
            self.give_up(ticket, None);
        }
    }
}
