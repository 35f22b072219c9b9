//! Timers stop for a pause and for nothing else, and a pause decides no race.

use std::time::Duration;

use hopstep_protocol::{ObjectId, PeerId, TaskId};

use super::{Moment, Oracle, Run, RunId};
use crate::plan::{Audience, BRIEF, GENEROUS, LONG_RACER, Op, ScriptId};

/// What late messages can add to a timeout.
pub(super) const LATENESS: Duration = Duration::from_secs(1);

/// A run's latest `get` or `wait`.
#[derive(Default)]
pub struct Wait {
    pub since: Moment,
    /// While it is unanswered, if it must time out: its timeout, and the script that it waits for.
    doomed: Option<(Duration, ScriptId)>,
}

impl Wait {
    pub fn for_arguments(launched: Duration) -> Self {
        Self { since: Moment { at: launched, ..Moment::default() }, doomed: None }
    }
}

impl Oracle {
    pub fn note_wait(&mut self, run: RunId, short_timeout: Option<Duration>, on: ScriptId) {
        self.runs[run].wait =
            Wait { since: self.moment(), doomed: short_timeout.map(|timeout| (timeout, on)) };
    }

    pub fn note_reply(&mut self, run: RunId) {
        self.runs[run].wait.doomed = None;
    }

    /// Whether faults have cost enough time since then for a generous timeout to fire.
    fn faults_explain(&self, run: RunId, since: Moment) -> bool {
        self.troubled - since.troubled > GENEROUS / 2 || self.evicted.contains(&self.runs[run].peer)
    }

    pub fn check_timed_out_wait(&mut self, run: RunId) {
        // After a pause of its own, a wait is timed from when it would have begun.
        let Run { started, first_shown, wait, .. } = &self.runs[run];
        if !self.faults_explain(run, if first_shown.is_some() { *started } else { wait.since }) {
            self.broken("a pause makes no wait time out", self.name(run));
        }
    }

    pub(super) fn check_timed_out_task(&mut self, task: Option<TaskId>) {
        let Some(id) = self.runs.iter().rposition(|run| run.task.map(|(_, own)| own) == task) else { return };
        let hangs = matches!(self.plan.scripts[self.runs[id].script].lines[0][0], Op::Hang { .. });
        if !hangs && !self.faults_explain(id, self.runs[id].started) {
            self.broken("a pause makes no task time out", self.name(id));
        }
    }

    fn marking_session(&self, script: ScriptId) -> Option<PeerId> {
        let Audience::Marked(index) = self.plan.scripts[script].audience else { return None };
        self.sessions.keys().nth(index).copied()
    }

    pub(super) fn check_timers(&mut self) {
        let is_late = |since: Moment, timeout: Duration, script| {
            let is_exempt = !timeout.is_zero() && self.pauses.touched.contains(&script);
            // Setting up for a session that has gone silent counts as the debugger's time.
            let is_troubled = self.last_trouble.is_some_and(|at| at + GENEROUS > since.at)
                || self.marking_session(script).is_some_and(|it| self.silent_since.contains_key(&it));
            !is_exempt && !is_troubled && self.now > since.at + timeout + LATENESS
        };
        for &id in &self.live {
            let run = &self.runs[id];
            let times_out = self.plan.scripts[run.script].options.timeout == Some(BRIEF);
            if times_out && is_late(run.started, BRIEF, run.script)
                || run.wait.doomed.is_some_and(|(timeout, script)| is_late(run.wait.since, timeout, script))
            {
                return self.broken("other timeouts fire as usual", self.name(id));
            }
        }
    }

    pub fn check_race(&mut self, run: RunId, slow: ObjectId, fast: ScriptId, fast_won: bool) {
        if self.pauses.touched.contains(&fast) {
            self.count("races over a paused task");
        }
        let Run { started, peer, .. } = self.runs[run];
        // The short task may wait for its code from a client that has gone.
        let is_client = |peer: &PeerId| peer.is_guest() && !self.sessions.contains_key(peer);
        let is_late_by_faults = self.troubled - started.troubled > LONG_RACER / 2
            || self.evicted.contains(&peer)
            || self.silent_since.keys().any(is_client);
        if fast_won {
        } else if self.step_goes_first(run, slow) {
            self.count("races that a step decided");
        } else if is_late_by_faults {
            self.count("races that a fault decided");
        } else {
            self.broken("a pause decides no race", self.name(run));
        }
    }
}
