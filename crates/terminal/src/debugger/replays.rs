//! `replay` and `--replay`.

use anyhow::{Context, Result};
use hopstep_session::{Motion, Stop, TaskId};

use super::Debugger;

#[derive(Default)]
pub(super) struct Replays {
    last: Option<TaskId>,
    /// From `--code`. Each replay reads it afresh.
    pub code: Option<std::path::PathBuf>,
    pub running: usize,
    /// The last words on the end of a copy or a record's run, and how many have ended.
    pub last_ending: (String, usize),
    /// The top-level task of each run.
    tasks: Vec<TaskId>,
    /// The step under way can end with a run's result, which has no reader to land in.
    pub step_may_run_out: bool,
}

impl Replays {
    pub fn note_step(&mut self, from: &Stop, motion: &Motion) {
        let has_other_target = matches!(motion, Motion::Into(_) | Motion::Follow(Some(_)));
        self.step_may_run_out = self.tasks.contains(&from.task) && !has_other_target;
    }
}

impl Debugger {
    /// It waits for the new run's first stop, or for its end.
    pub(super) fn replay(&mut self, task: Option<&str>) -> Result<()> {
        let task = task.map(str::parse).transpose()?.or(self.replays.last);
        let task = task.context("name a task: see `hopstep failures`")?;
        let job = self.debuggee.replay(task, self.replays.code.as_deref())?;
        (self.last_job, self.replays.last, self.focus) = (Some(job), Some(task), None);
        self.replays.tasks.push(job.0);
        let before = self.replays.running;
        self.replays.running += 1;
        self.wait_until(
            |this| this.focus.is_some() || this.leaving || this.replays.running <= before,
            |_| None,
        );
        Ok(())
    }

    pub(super) fn replay_ended(&mut self, ending: &str) {
        self.replays.running -= 1;
        self.screen.show(format!("The replay {ending}"));
    }
}
