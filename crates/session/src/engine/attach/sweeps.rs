//! The second half of an attach: asking every node for the job's tasks whose parents have ended.
//!
//! One sweep runs at a time, and the next takes all the jobs that have come meanwhile. So a catch that takes a
//! thousand tasks does not send a thousand messages to each node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{Command, Due, Notice, Refusal, SweepTarget};
use hopstep_protocol::timing::{ACK_WITHIN, ANSWER_FOR_CLIENT, GRACE};
use hopstep_protocol::{JobId, PeerId};

use crate::engine::Engine;
use crate::engine::attach::Coverage;
use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::limits::SWEEP_WITHIN;

/// Gets `Refusal::Finished` if no node has such a task.
type Then = Box<dyn FnOnce(&mut Engine, Result<(), Refusal>) + Send>;

type AfterSweep = Box<dyn FnOnce(&mut Engine) + Send>;

#[derive(Default)]
pub(crate) struct Sweeps {
    /// The jobs of the sweep that is under way, and what waits for the nodes' answers to it.
    jobs: Arc<[JobId]>,
    waiting: Vec<AfterSweep>,
    /// The nodes that have yet to answer a sweep that has ended, each with that sweep.
    overdue: BTreeMap<(PeerId, u64), Arc<[JobId]>>,
    /// The jobs of which their latest sweep found another session to have a part.
    shared: BTreeSet<JobId>,
    /// Those of them to which an attach has therefore failed. The nodes go on marking their parentless tasks.
    pub refused: BTreeSet<JobId>,
    /// The jobs that their latest sweep found running on unmarked, as `Refusal::Ownerless` says.
    pub ownerless: BTreeSet<JobId>,
    /// The silent peers at which the first half of an attach has stopped, and when. It missed the tasks below theirs.
    gaps: BTreeMap<(JobId, PeerId), Duration>,
    next: Vec<(SweepTarget, Then)>,
    /// When the oldest of those began for which someone is waiting.
    began: Option<Duration>,
}

impl Sweeps {
    pub fn note_answer(&mut self, node: PeerId, id: u64, findings: &[(JobId, Result<Vec<Due>, Refusal>)]) {
        self.overdue.remove(&(node, id));
        let taken = findings.iter().filter(|(_, it)| matches!(it, Err(Refusal::Taken { .. })));
        self.shared.extend(taken.map(|(job, _)| *job));
        self.ownerless.extend(findings.iter().filter(|it| it.1 == Err(Refusal::Ownerless)).map(|it| it.0));
    }

    pub fn note_hop(&mut self, peer: PeerId, job: JobId) {
        self.gaps.remove(&(job, peer));
    }
}

impl Engine {
    pub(crate) fn note_gaps(&mut self, job: JobId, unreported: BTreeSet<PeerId>) {
        let mut gaps = std::mem::take(&mut self.sweeps.gaps);
        gaps.extend(unreported.into_iter().map(|peer| ((job, peer), self.now)));
        gaps.retain(|(_, peer), since| self.hides_work(*peer, *since));
        self.sweeps.gaps = gaps;
    }

    /// The work below a peer ends with its eviction. A client is not evicted, but its silence ends its channels.
    fn hides_work(&self, peer: PeerId, since: Duration) -> bool {
        let has_ended =
            self.peers.is_evicted(peer) || peer.is_guest() && self.now > since + ANSWER_FOR_CLIENT + GRACE;
        self.peers.is_lost(peer) && !has_ended
    }

    /// A peer below which the job may have running tasks that are not marked, and so are retried without asking.
    pub(crate) fn gap_in(&self, job: JobId) -> Option<PeerId> {
        let gaps = self.sweeps.gaps.range((job, PeerId(0))..=(job, PeerId(u64::MAX)));
        gaps.map(|((_, peer), since)| (*peer, *since))
            .find(|(peer, since)| self.hides_work(*peer, *since))
            .map(|it| it.0)
    }

    /// A node that may have a part of the job, which would launch without asking this session.
    pub(crate) fn unswept_node(&self, job: JobId) -> Option<PeerId> {
        let overdue = self.sweeps.overdue.iter().filter(|(_, jobs)| jobs.contains(&job));
        overdue.map(|((node, _), _)| *node).find(|node| !self.peers.is_evicted(*node))
    }

    pub(crate) fn is_shared(&self, job: JobId) -> bool {
        self.sweeps.shared.contains(&job)
    }

    pub(crate) fn sweep(&mut self, target: SweepTarget, began: Option<Duration>, then: Then) {
        self.sweeps.began = self.sweeps.began.into_iter().chain(began).min();
        self.sweeps.next.push((target, then));
        self.begin_sweep();
    }

    pub(crate) fn is_being_swept(&self, job: JobId) -> bool {
        self.sweeps.jobs.contains(&job)
    }

    /// An attach has yet to find the job's tasks whose parents have ended.
    pub(crate) fn is_sweep_due(&self, job: JobId) -> bool {
        self.attaching.contains(&job)
            || self.is_being_swept(job)
            || self.sweeps.next.iter().any(|it| it.0.job == job)
    }

    /// At once, unless the job is being swept.
    pub(crate) fn after_sweep(&mut self, job: JobId, then: impl FnOnce(&mut Self) + Send + 'static) {
        if self.is_being_swept(job) { self.sweeps.waiting.push(Box::new(then)) } else { then(self) }
    }

    fn begin_sweep(&mut self) {
        if !self.sweeps.jobs.is_empty() || self.sweeps.next.is_empty() {
            return;
        }
        let (batch, began) = (std::mem::take(&mut self.sweeps.next), self.sweeps.began.take());
        let jobs: Vec<_> = batch.iter().map(|(target, _)| target.clone()).collect();
        self.sweeps.jobs = jobs.iter().map(|it| it.job).collect();
        self.sweeps.shared.retain(|job| !self.sweeps.jobs.contains(job));
        self.sweeps.refused.retain(|job| !self.sweeps.jobs.contains(job));
        jobs.iter()
            .filter(|it| it.is_ownerless || it.top.is_some())
            .for_each(|it| _ = self.sweeps.ownerless.remove(&it.job));
        let id = self.next_serial();
        let nodes: Vec<_> = self.peers.live_nodes().filter(|_| self.ending.is_none()).collect();
        nodes.iter().for_each(|node| self.command(*node, Command::Sweep { id, jobs: jobs.clone() }));
        let expect = Expect::Swept(id, Coverage::new(nodes.iter().copied()));
        self.gather(nodes.clone(), expect, self.time_left(SWEEP_WITHIN, began), move |engine, gathered| {
            let jobs = std::mem::take(&mut engine.sweeps.jobs);
            let answers =
                gathered.answers.iter().filter(|(_, it)| matches!(it, Heard::Notice(Notice::Swept(..))));
            let answered: BTreeSet<_> = answers.map(|(node, _)| node).collect();
            let silent = nodes.iter().filter(|node| !answered.contains(node));
            engine.sweeps.overdue.retain(|(node, _), _| !engine.peers.is_evicted(*node));
            engine.sweeps.overdue.extend(silent.map(|node| ((*node, id), jobs.clone())));
            engine.name_unshown_stops_again(&jobs);
            std::mem::take(&mut engine.sweeps.waiting).into_iter().for_each(|then| then(engine));
            engine.begin_sweep();
            // A node has reported before its tracers have acted. They answer an edit only after that.
            engine.push_config_within(engine.time_left(ACK_WITHIN, began), move |engine| {
                batch.into_iter().for_each(|(target, then)| then(engine, found(target.job, &gathered)));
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
