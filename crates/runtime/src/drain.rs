//! A node that is draining gets no new work from any owner, and finishes or hands on what it has.
//!
//! It refuses nothing: a task that was sent before its owner had the news is handed on or run like the rest.

use hopstep_protocol::peer::Verdict;

use crate::executor::AttemptState;
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// Gives the production tasks that have not started back to their owners, if another node can take them.
    pub fn hand_on_queue(&mut self) {
        let others = self.peers.live.values().filter(|node| !node.is_draining && !node.quiet);
        let Some(most_slots) = others.map(|node| node.slots).max() else { return };
        let movable = self.attempts.iter().filter(|(_, attempt)| {
            matches!(attempt.state, AttemptState::Queued { .. })
                && attempt.debug.lane().is_none()
                && attempt.spec.call.options.node.is_none()
                && attempt.spec.call.options.milli_cpus <= most_slots * 1000
        });
        let mut movable: Vec<_> = movable.map(|(ticket, _)| *ticket).collect();
        movable.sort_unstable();
        movable.into_iter().for_each(|ticket| self.give_up(ticket, Some(Verdict::Bounced(None))));
    }

    /// Whether this node's end would make any task run again.
    pub fn has_work(&self) -> bool {
        !self.outbox.is_empty()
            || !self.attempts.is_empty()
            || !self.owned.is_empty()
            || self.saved.unfinished().next().is_some()
    }

    /// Whether another peer holds a ref of this one's, which it may have yet to read.
    pub fn has_loans(&self) -> bool {
        self.peers.loans.values().any(|loans| !loans.is_empty())
    }
}
