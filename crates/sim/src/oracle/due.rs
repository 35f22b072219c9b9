//! The option `deadline`. It never passes early or for a pause, and where nothing disturbs it, it passes on time.

use std::time::Duration;

use hopstep_protocol::{Failure, ObjectId, Outcome, TaskId};

use super::{Oracle, RunId};
use crate::plan::Fate;

/// What the messages of an undisturbed cluster can add.
const SLACK: Duration = Duration::from_millis(100);

impl Oracle {
    /// The earliest of its own and its ancestors', with no time given back.
    fn due(&self, task: TaskId) -> Option<Duration> {
        let launch = self.launches.get(&task)?;
        let script = &self.plan.scripts[launch.script];
        let above = self.runs[launch.by].task.filter(|_| !script.is_saved).and_then(|it| self.due(it.1));
        // A saved job's counts from when `submit` has its arguments.
        let own = script
            .options
            .deadline
            .filter(|_| !script.is_saved || script.deps.is_empty() && script.ref_arguments == 0);
        own.map(|it| launch.at + it).into_iter().chain(above).min()
    }

    fn is_undisturbed(&self) -> bool {
        self.sessions.is_empty() && !self.has_had_faults()
    }

    pub(super) fn check_start(&mut self, run: RunId) {
        let due = self.runs[run].task.filter(|_| self.is_undisturbed()).and_then(|it| self.due(it.1));
        if due.is_some_and(|due| self.now > due + SLACK) {
            self.broken("late work is not started", self.name(run));
        }
    }

    /// Whether its reader's result is ever wanted or not.
    pub fn check_lateness(&mut self, reader: RunId, objects: &[ObjectId], outcomes: &[Outcome]) {
        let [Outcome::Failed(Failure::Late, why)] = outcomes else { return };
        let things = self.runs[reader].wait.on.iter().map(|it| self.plan.things[*it].fate);
        if !things.into_iter().any(|fate| fate == Fate::Late) {
            return self.broken("a pause makes no deadline pass", format!("{}: {why}", self.name(reader)));
        }
        // A task that fails with its argument has that one's error.
        let task = self.producer_of(objects[0]).filter(|task| why.contains(&task.to_string()));
        let Some(due) = task.and_then(|task| self.due(task)) else { return };
        self.count("deadlines that passed");
        if self.is_undisturbed() && self.now > due.max(self.runs[reader].wait.since) + SLACK {
            self.broken("a deadline passes on time", format!("{}: {why}", self.name(reader)));
        } else if self.now < due {
            self.broken("no deadline passes early", format!("{}: {why}", self.name(reader)));
        }
    }
}
