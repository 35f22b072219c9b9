//! All of a debugged job is traced. Also which work an answer rests on, and which was done in vain.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::{Outcome, TaskId};

use super::pauses::HEARD_WITHIN;
use super::{Oracle, RunId};
use crate::plan::{Audience, Fate, Op, ScriptId, ThingId};
use crate::value::Value;

#[derive(Default)]
pub struct Breakpoints {
    /// The runs whose results each run has read, and the things that it has waited for or that name no run.
    used_runs: BTreeMap<RunId, BTreeSet<RunId>>,
    used_things: BTreeMap<RunId, BTreeSet<ThingId>>,
    /// The jobs of which a session was told that another has a part.
    pub split: BTreeSet<TaskId>,
}

impl Oracle {
    /// The run that made a thing which does not name it. That is known only if just one run of its script has ended.
    fn only_maker(&self, id: ThingId) -> Option<RunId> {
        let thing = &self.plan.things[id];
        let is_put = |op: &Op| matches!(op, Op::Put { thing, .. } if *thing == id);
        let script = match thing.fate {
            Fate::RaisedBy(script) => script,
            _ if self.plan.scripts[thing.maker].lines.iter().flatten().any(is_put) => return None,
            _ => thing.maker,
        };
        self.completions.get(&script).filter(|runs| runs.len() == 1).map(|runs| runs[0])
    }

    pub(super) fn note_use(&mut self, reader: RunId, thing: ThingId, outcome: &Outcome) {
        match outcome.payload().map(Value::of) {
            Some(Value { nonce: 0, .. }) => {
                _ = self.breakpoints.used_things.entry(reader).or_default().insert(thing)
            }
            Some(Value { nonce, .. }) => {
                _ = self.breakpoints.used_runs.entry(reader).or_default().insert(nonce)
            }
            None => {}
        }
    }

    pub fn note_ready(&mut self, waiter: RunId, ready: &[u32]) {
        let things = ready.iter().map(|index| self.runs[waiter].wait.on[*index as usize]);
        self.breakpoints.used_things.entry(waiter).or_default().extend(things);
    }

    /// The runs that some client's answer rests on.
    pub(super) fn runs_that_count(&self) -> BTreeSet<RunId> {
        let mut unvisited: Vec<_> =
            (0..self.runs.len()).filter(|run| self.runs[*run].task.is_none()).collect();
        let mut found = BTreeSet::new();
        while let Some(run) = unvisited.pop() {
            if found.insert(run) {
                unvisited.extend(self.breakpoints.used_runs.get(&run).into_iter().flatten());
                let things = self.breakpoints.used_things.get(&run).into_iter().flatten();
                unvisited.extend(things.filter_map(|thing| self.only_maker(*thing)));
            }
        }
        found
    }

    /// Whether anything can have replaced an attempt of the script, or of one above it.
    pub(super) fn may_be_retried(&self, script: ScriptId) -> bool {
        self.was_harmed(&self.reliance_of_line(script))
            || self.line_of(script).any(|script| self.flaked.contains(&script))
    }

    pub(super) fn check_tracing(&mut self) {
        let is_missed = |run: &RunId| self.runs[*run].traced.is_none() && self.is_marked(*run);
        if let Some(run) = self.live.iter().copied().find(is_missed) {
            self.broken("all of a debugged job is traced", self.name(run));
        }
    }

    /// Work that was launched in `marking()` is traced from its first line.
    pub fn check_entry(&mut self, id: RunId) {
        let Some(session) = self.marking_session(self.runs[id].script) else { return };
        if self.sessions[&session]
            && !excuse!(self, "starts of marked tasks", self.has_lost_session(id))
            && self.runs[id].traced.is_none()
        {
            self.broken("all of a debugged job is traced", self.name(id));
        }
    }

    /// An evicted node runs its work as if undebugged, and all that this launches.
    fn has_lost_session(&self, id: RunId) -> bool {
        self.line_of_runs(id).iter().any(|it| self.evicted.contains(&self.runs[*it].peer))
    }

    fn is_marked(&self, id: RunId) -> bool {
        let run = &self.runs[id];
        let Some((job, _)) = run.task else { return false };
        let attached = self.pauses.attached.get(&job).filter(|_| !self.breakpoints.split.contains(&job.0));
        let (session, since) = match (self.marking_session(run.script), attached) {
            (Some(session), _) => (session, run.started),
            (_, Some(&(session, at))) if self.plan.scripts[run.script].audience == Audience::Open => {
                // An attach does not reach what a fault has cut off from the job.
                if self.was_harmed(&self.hosts(self.line_of(run.script)).and([session])) {
                    return false;
                }
                (session, at.max(run.started))
            }
            _ => return false,
        };
        self.sessions[&session] && self.now > since + HEARD_WITHIN && !self.has_lost_session(id)
    }
}
