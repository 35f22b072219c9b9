//! When a `follow` gives up on a saved job's result that nobody has asked for.
//!
//! A job's handle is only its id, so no count says that the last one has gone. The step waits for as long as the
//! session has any task, or a traced script, that might still ask.

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{Command, Notice, StepId};
use hopstep_protocol::timing::ACK_WITHIN;

use super::Engine;
use super::peer_waits::{Expect, Heard};
use crate::Error;

impl Engine {
    /// Whoever keeps the result says so at each `PollStep`.
    pub(super) fn on_unasked(&mut self, step: StepId, job: JobId) {
        let (id, peers) = (self.next_serial(), &self.peers.subscribers - &self.peers.resting);
        peers.iter().for_each(|peer| self.command(*peer, Command::AnyWork(id)));
        let asked = peers.len();
        self.gather(peers, Expect::Tasks(id), ACK_WITHIN, move |engine, gathered| {
            let is_idle =
                |(_, heard): &&(_, Heard)| matches!(heard, Heard::Notice(Notice::HasWork(_, false)));
            if gathered.answers.iter().filter(is_idle).count() + gathered.lost.len() == asked {
                let why = format!("saved job {job} has ended, and no marked task is left to read its result");
                engine.fail_step(step, Error::TaskFinished(why));
            }
        });
    }
}
