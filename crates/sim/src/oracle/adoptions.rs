//! Which launch each run answers to now. An adopted run has its adopter's ancestors.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{AttemptAt, Clearance, LaunchCommand};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::{Oracle, RunId};

#[derive(Default)]
pub struct Adoptions {
    promised: BTreeMap<AttemptAt, TaskId>,
    /// The last launch to take each run.
    adopters: BTreeMap<RunId, TaskId>,
}

impl Oracle {
    pub(super) fn note_launch_command(&mut self, command: &LaunchCommand) {
        if let LaunchCommand::Clear(task, Clearance::Adopt { at, .. }) = command {
            self.adoptions.promised.insert(*at, *task);
        }
    }

    pub(super) fn note_adopted(&mut self, peer: PeerId, ticket: Ticket) {
        let is_it = |id: &RunId| (self.runs[*id].peer, self.runs[*id].ticket) == (peer, ticket);
        let adopter = self.adoptions.promised.remove(&AttemptAt { peer, ticket });
        let run = self.live.iter().copied().find(is_it);
        self.adoptions.adopters.extend(run.zip(adopter));
    }

    pub(super) fn present_task(&self, run: RunId) -> Option<TaskId> {
        self.adoptions.adopters.get(&run).copied().or(self.runs[run].task.map(|it| it.1))
    }

    /// As `line_of_runs`, after all adoptions.
    pub(super) fn present_line(&self, run: RunId) -> Vec<RunId> {
        let launcher = |run: &RunId| Some(self.launches.get(&self.present_task(*run)?)?.by);
        let mut line: Vec<_> = std::iter::successors(Some(run), launcher).collect();
        line.reverse();
        line
    }
}
