//! Passing a cancellation on to paused tasks whose parents may have been lost.

use hopstep_protocol::debug::{Cancellation, Command};

use super::Engine;
use crate::Stop;

impl Engine {
    pub(super) fn on_cancelled(&mut self, cancellation: Cancellation) {
        let is_below =
            |stop: &Stop| cancellation.covers(stop.job, stop.chain().map(|who| (who.task, who.place)));
        // To all, as a stop does not name the tasks that have adopted it or its ancestors.
        if self.guarded_stops().iter().any(|(stop, _)| is_below(stop)) {
            for peer in &self.peers.subscribers - &self.peers.resting {
                self.command(peer, Command::Cancel(cancellation));
            }
        }
    }
}
