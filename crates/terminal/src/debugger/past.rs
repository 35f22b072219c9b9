//! `open`, `back`, `up` in a record, and `keep`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use hopstep_session::Goal;

use super::{Debugger, answer};
use crate::listing;

/// How long a first stop in a record waits to hear whether the run differs.
const COMPARISON_PATIENCE: Duration = Duration::from_secs(5);

impl Debugger {
    /// For `--job`, which fails if the record cannot be opened.
    pub(super) fn begin_with_record(&mut self, what: String) -> Result<()> {
        answer(self.session.revisit(Goal::Open(what), None))?;
        self.wait_until(|this| this.focus.is_some() || this.leaving, |_| None);
        Ok(())
    }

    pub(super) fn open(&mut self, what: &str) -> Result<()> {
        self.revisit(Goal::Open(unquoted(what).into()))
    }

    pub(super) fn back(&mut self, expression: String) -> Result<()> {
        let focus = self.focus()?;
        self.revisit(Goal::Back { from: focus.stop.key, frame: focus.frame, expression })
    }

    pub(super) fn rerun(&mut self, folder: Option<&str>) -> Result<()> {
        let code = folder.map(|it| unquoted(it).into()).or(self.replays.code.clone());
        self.revisit(Goal::Rerun { from: self.focus()?.stop.key, code })
    }

    /// Through so many launches.
    pub(super) fn go_up(&mut self, hops: u32) -> Result<()> {
        for _ in 0..hops {
            let from = self.focus()?.stop.key;
            self.revisit(Goal::Up(from))?;
            if self.focus()?.stop.key == from {
                break;
            }
        }
        Ok(())
    }

    fn revisit(&mut self, goal: Goal) -> Result<()> {
        self.begin_step()?;
        self.debuggee.revisit(goal);
        self.wait()
    }

    /// A difference comes as an event, which is to be shown before the next prompt.
    pub(super) fn await_comparison(&mut self) {
        let Some(past) = self.uncompared.take() else { return };
        match past.differs(COMPARISON_PATIENCE) {
            None => self.screen.notice("This run is still being compared with its record."),
            Some(Some(_)) => {
                _ = self.wait_until(|this| this.differing.contains(&past.row.task) || this.leaving, |_| None)
            }
            Some(None) => {}
        }
    }

    pub(super) fn keep(&self, file: &str) -> Result<()> {
        let job = self.last_job.context("you are in no job: see `jobs finished`, then `open`")?;
        let gaps = self.session.keep(job, Path::new(unquoted(file)))?;
        self.screen.show(format!("Kept job {job} in {file}."));
        gaps.into_iter().for_each(|gaps| self.screen.notice(gaps));
        Ok(())
    }

    pub(super) fn list_finished(&self) -> Result<()> {
        let jobs = self.session.finished_jobs()?;
        self.screen.show(listing::warned(listing::finished_jobs(&jobs.tasks, false), &jobs.missing));
        Ok(())
    }
}

fn unquoted(text: &str) -> &str {
    text.trim_matches(['"', '\''])
}
