//! No breakpoint is passed in silence: debugged work that comes to one is shown there, or the session says why not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::Location;
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::{PeerId, TaskId};
use hopstep_session::{Event, EventKind, Point};

use super::pauses::HEARD_WITHIN;
use super::{DEADLINE, Oracle, Run, RunId};
use crate::plan::FUNCTIONS;

type PointKey = (PeerId, u32);

#[derive(Default)]
pub struct Passes {
    /// Every breakpoint that is set, and since when.
    points: BTreeMap<PointKey, (Location, Duration)>,
    /// The runs that have come to a breakpoint, and have neither been shown nor gone on.
    due: BTreeMap<RunId, PointKey>,
    passed: BTreeMap<(RunId, PeerId), Duration>,
    /// When a session first said that a task's breakpoints are kept.
    kept: BTreeMap<(PeerId, TaskId), Duration>,
    /// What it has said that they are dropped for: a task, or `None` for a machine.
    dropped: Vec<(PeerId, Option<TaskId>)>,
    /// When an attach came to each run that had begun without it.
    pub attached: BTreeMap<RunId, Duration>,
    pub traced: BTreeSet<(TaskId, PeerId)>,
    pub ends: BTreeMap<PeerId, Duration>,
}

impl Oracle {
    pub fn note_points(&mut self, session: PeerId, points: &[Point]) {
        self.passes.points.retain(|(of, id), _| *of != session || points.iter().any(|it| it.id == *id));
        for point in points {
            let new = || (point.spec.location.clone(), self.now);
            self.passes.points.entry((session, point.id)).or_insert_with(new);
        }
    }

    pub(super) fn note_fate_of_points(&mut self, session: PeerId, event: &Event) {
        match (event.kind, event.task) {
            // A task that is only above or beside a caught one has no breakpoints to keep.
            (EventKind::BreakpointsKept, Some(task)) if self.was_debugged(task, session) => {
                self.passes.kept.entry((session, task)).or_insert(self.now);
            }
            // `has_spread` allows for a late edit, which is no excuse afterwards.
            (EventKind::BreakpointsDropped, None) if event.detail.contains("has not reached") => {}
            (EventKind::BreakpointsDropped, task) => self.passes.dropped.push((session, task)),
            _ => {}
        }
    }

    fn was_debugged(&self, task: TaskId, session: PeerId) -> bool {
        self.passes.traced.contains(&(task, session))
            || self.script_of(task).and_then(|script| self.marking_session(script)) == Some(session)
    }

    /// The session that has reason to think that it debugs the run.
    fn debugger_of(&self, id: RunId) -> Option<PeerId> {
        let Run { traced, script, task, started, .. } = self.runs[id];
        let was_promised = |session: &&PeerId| {
            task.and_then(|(_, task)| self.passes.kept.get(&(**session, task)))
                .is_some_and(|at| *at <= started)
        };
        traced.or(self.marking_session(script)).or(self.sessions.keys().find(was_promised).copied())
    }

    pub fn note_line(&mut self, id: RunId, line: usize) {
        let Some(session) = self.debugger_of(id).filter(|_| !self.checks_only_answers) else { return };
        let run = &self.runs[id];
        let here = (FUNCTIONS[self.plan.scripts[run.script].function], line as u32);
        let is_here = |location: &Location| match location {
            Location::Function(name) => (name.as_str(), 0) == here,
            Location::Line { file, line } => (file.as_str(), *line) == here,
        };
        // One that was set before any task ran needs no time to spread.
        let has_spread = |set: Duration| {
            let set = self.passes.attached.get(&id).map_or(set, |at| set.max(*at));
            let cut_off = || self.time_harmed(&self.hosts([]).and([session, run.peer]), set);
            set.is_zero() || self.now > set + HEARD_WITHIN + cut_off()
        };
        let mut points = self.passes.points.iter().filter(|(key, _)| key.0 == session);
        if let Some((key, _)) = points.find(|(_, (location, set))| is_here(location) && has_spread(*set)) {
            self.passes.due.insert(id, *key);
        }
    }

    pub fn note_hit(&mut self, run: RunId, points: &[u32]) {
        let keys = self.runs[run].traced.into_iter().flat_map(|it| points.iter().map(move |id| (it, *id)));
        let set = keys.into_iter().find(|key| self.passes.points.contains_key(key));
        self.passes.due.extend(set.map(|key| (run, key)));
    }

    pub(super) fn note_stop_shown(&mut self, run: RunId, session: PeerId) {
        self.passes.due.remove(&run);
        self.passes.passed.retain(|key, at| *key != (run, session) || *at < self.pauses.paused_at[&run]);
    }

    /// The run does the next thing in its script.
    pub fn note_progress(&mut self, run: RunId) {
        self.check_standstill(run);
        let due = self.passes.due.remove(&run).filter(|key| self.passes.points.contains_key(key));
        if let Some((session, _)) = due.filter(|(session, _)| self.sessions[session]) {
            self.passes.passed.entry((run, session)).or_insert(self.now);
        }
    }

    /// Whether the run or one above it has died, or has been done again.
    pub(super) fn is_replaced(&self, id: RunId) -> bool {
        self.line_of_runs(id).into_iter().any(|id| {
            let run = &self.runs[id];
            run.crashed
                || self.evicted.contains(&run.peer)
                || self.runs.iter().enumerate().any(|(other, it)| other != id && it.script == run.script)
        })
    }

    fn was_told(&self, id: RunId, session: PeerId, passed: Duration) -> bool {
        let line = || self.line_of_runs(id).into_iter().filter_map(|it| self.runs[it].task);
        let was_harmed = self.was_harmed(&self.hosts(self.line_of(self.runs[id].script)).and([session]));
        let covers = |task: Option<TaskId>| {
            task.map_or(was_harmed, |task| line().any(|(job, own)| [job.0, own].contains(&task)))
        };
        // A session that ends so soon after a fault may not have learnt of it.
        let had_no_time = self.passes.ends.get(&session).is_some_and(|end| *end < passed + GRACE + DEADLINE);
        was_harmed && had_no_time
            || self.passes.dropped.iter().any(|(by, task)| *by == session && covers(*task))
    }

    pub(super) fn check_passes(&mut self) {
        let counting = self.runs_that_count();
        for ((id, session), at) in self.passes.passed.clone() {
            let Run { task, started, peer, .. } = self.runs[id];
            let kept = task.and_then(|(_, task)| self.passes.kept.get(&(session, task)));
            // What a replaced attempt has left running may get a little further, as it may with no debugger.
            let is_in_vain = !counting.contains(&id)
                && self.may_be_retried(self.runs[id].script)
                && self.is_replaced(id)
                && (kept.is_none_or(|at| *at > started) || self.evicted.contains(&peer));
            if !excuse!(self, "passed breakpoints", is_in_vain || self.was_told(id, session, at)) {
                self.broken("no breakpoint is passed in silence", format!("{} at {at:.3?}", self.name(id)));
            }
        }
    }
}
