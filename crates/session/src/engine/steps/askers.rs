//! When a `follow` gives up on a saved job's result that nobody has asked for.
//!
//! A job's handle is only its id, so no count says that the last one has gone. The step waits for as long as the
//! session has any task, or a traced script, that might still ask, and while the task that submitted the job runs.

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{Command, Notice, StepId};
use hopstep_protocol::timing::ACK_WITHIN;

use crate::Error;
use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Heard};

impl Engine {
    /// Whoever keeps the result says so at each `PollStep`.
    pub(crate) fn on_unasked(&mut self, step: StepId, job: JobId) {
        let (id, mut peers) = (self.next_serial(), &self.peers.subscribers - &self.peers.resting);
        let origin = self.steps.get(&step).and_then(|step| step.origin()?.raw.origin.as_ref());
        let submitter = origin.and_then(|origin| Some(origin.submitters().next()?.attempt));
        peers.extend(submitter.map(|(peer, _)| peer));
        for &peer in &peers {
            self.command(peer, Command::AnyWork(id, submitter.filter(|it| it.0 == peer).map(|it| it.1)));
        }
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
