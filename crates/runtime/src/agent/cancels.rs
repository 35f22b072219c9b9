//! Cancelling what a lost parent has left.
//!
//! A cancellation goes from parent to child, so it stops short of an attempt that has outlived its parent for the
//! sake of a pause. It goes round through the session instead, and ends such an attempt as the loss would have.

use hopstep_protocol::debug::{Cancellation, Marker, Notice};
use hopstep_protocol::peer::Abort;
use hopstep_protocol::{Failure, Outcome, PeerId, Spec, TaskId, Ticket};

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// Only once the task fails, as one that finishes first may have returned its children's refs.
    #[cold]
    pub(crate) fn debugger_failing(&mut self, task: TaskId, error: &Outcome) {
        let Some(owned) = self.owned.get(&task).filter(|owned| owned.cancelled) else { return };
        if let (Outcome::Failed(Failure::Cancelled, _), Some(marker)) = (error, owned.debug.marker()) {
            let cancellation = Cancellation { job: owned.spec.job, task, place: marker.place };
            self.notify(marker.route.session, Notice::Cancelled(cancellation));
        }
    }

    pub(super) fn cancel_below(&mut self, session: PeerId, cancellation: Cancellation) {
        let is_below = |spec: &Spec, marker: Option<&Marker>| {
            marker.filter(|marker| marker.route.session == session).is_some_and(|marker| {
                let above = marker.lineage.iter().map(|hop| (hop.who.task, hop.who.place));
                cancellation.covers(spec.job, above.chain([(spec.call.task, marker.place)]))
            })
        };
        let mut attempts = self.attempts_where(|state| state.is_marked_by(session));
        attempts.retain(|ticket| is_below(&self.attempts[ticket].spec, self.attempts[ticket].debug.marker()));
        for ticket in attempts {
            // News of its parent's loss may have yet to get here.
            self.change_attempt(ticket, |state| state.unwanted = true);
            self.end_if_unwanted(ticket);
        }
        for task in self.tasks_where(|owned| {
            let is_spared = owned.debug.state.as_ref().is_some_and(|state| state.spared);
            is_spared && is_below(&owned.spec, owned.debug.marker())
        }) {
            self.abort_task(task, Abort::Abandoned);
        }
    }

    /// A paused orphan ends when it resumes, unless it is adopted first.
    pub(super) fn end_if_unwanted(&mut self, ticket: Ticket) {
        let is_due = self.attempt_state(ticket).is_some_and(|it| it.orphan && it.unwanted && !it.cancelled);
        if is_due && self.is_working(ticket) && !self.defers_abort(ticket, Abort::Cancelled) {
            self.give_up(ticket, None);
        }
    }
}
