//! The second half of an attach: asking every node for the job's tasks whose parents have ended.
//!
//! One sweep runs at a time, and the next takes all the jobs that have come meanwhile. So a catch that takes a
//! thousand tasks does not send a thousand messages to each node.

use std::time::Duration;

use hopstep_protocol::JobId;
use hopstep_protocol::debug::{Command, Notice, Refusal, Sought};

use super::Engine;
use super::attach::Coverage;
use super::errands::{Expect, Gathered, Heard};
use crate::limits::{ACK_WITHIN, SWEEP_WITHIN};

/// Gets `Refusal::Finished` if no node has such a task.
type Then = Box<dyn FnOnce(&mut Engine, Result<(), Refusal>) + Send>;

#[derive(Default)]
pub(super) struct Sweeps {
    is_under_way: bool,
    next: Vec<(Sought, Then)>,
    /// When the oldest of those began for which someone is waiting.
    began: Option<Duration>,
}

impl Engine {
    pub(super) fn sweep(&mut self, sought: Sought, began: Option<Duration>, then: Then) {
        self.sweeps.began = self.sweeps.began.into_iter().chain(began).min();
        self.sweeps.next.push((sought, then));
        self.begin_sweep();
    }

    fn begin_sweep(&mut self) {
        if self.sweeps.is_under_way || self.sweeps.next.is_empty() {
            return;
        }
        self.sweeps.is_under_way = true;
        let (batch, began) = (std::mem::take(&mut self.sweeps.next), self.sweeps.began.take());
        let jobs: Vec<_> = batch.iter().map(|(sought, _)| sought.clone()).collect();
        let id = self.next_serial();
        let nodes: Vec<_> = self.peers.live_nodes().filter(|_| self.ending.is_none()).collect();
        nodes.iter().for_each(|node| self.command(*node, Command::Sweep { id, jobs: jobs.clone() }));
        let expect = Expect::Swept(id, Coverage::new(nodes.iter().copied()));
        self.gather(nodes, expect, self.time_left(SWEEP_WITHIN, began), move |engine, gathered| {
            engine.sweeps.is_under_way = false;
            engine.begin_sweep();
            // A node has reported before its tracers have acted. They answer an edit only after that.
            engine.push_config_within(engine.time_left(ACK_WITHIN, began), move |engine| {
                batch.into_iter().for_each(|(sought, then)| then(engine, found(sought.job, &gathered)));
            });
        });
    }
}

fn found(job: JobId, gathered: &Gathered) -> Result<(), Refusal> {
    let all = gathered.answers.iter().flat_map(|(_, heard)| match heard {
        Heard::Notice(Notice::Swept(_, jobs)) => &jobs[..],
        _ => &[],
    });
    let findings = all.filter(|(other, _)| *other == job).map(|(_, finding)| finding.clone().map(drop));
    // A refusal comes first, or a job that another session has a part of would look whole.
    findings.max_by_key(Result::is_err).unwrap_or(Err(Refusal::Finished))
}
