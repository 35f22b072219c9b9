//! Commands that let tasks run, the waits that follow them, and what happens meanwhile.

use std::time::Instant;

use anyhow::{Result, ensure};
use hopstep_frontend::{EXPLAIN_AFTER, Happening, Keyboard, Script, snapshot_text};
use hopstep_session::{Error, Event, EventKind, JobId, Motion, Update};

use super::{Debugger, ScriptState, TICK, answer, interrupted};
use crate::screen::{FAINT, PLAIN, Text};

impl Debugger {
    pub(super) fn start(&mut self, script: &Script) -> Result<()> {
        self.debuggee.start(script, true)?;
        self.script = ScriptState::Running;
        self.wait_until(|this| this.focus.is_some() || this.nothing_runs(), |_| None);
        self.leave_if_over();
        Ok(())
    }

    pub(super) fn attach(&mut self, job: &str) -> Result<()> {
        let job: JobId = job.parse()?;
        answer(self.session.attach(job))?;
        self.debuggee.watch(job);
        self.last_job = Some(job);
        self.screen.show(format!("Attached to job {job}. It runs on: see `tasks`, then `break` or `pause`."));
        Ok(())
    }

    pub(super) fn carry_on(&mut self) -> Result<()> {
        if let Some(focus) = self.focus.take() {
            let ended = self.replays.last_ending.1;
            answer(self.session.resume(focus.stop.key))?;
            // Its result is wanted, and not the stop that it was rerun from.
            if focus.stop.copy.is_some() && self.session.stops().iter().all(|it| it.job != focus.stop.job) {
                let is_over = |this: &Self| this.replays.last_ending.1 > ended;
                self.wait_until(|this| this.focus.is_some() || this.leaving || is_over(this), |_| None);
                return Ok(());
            }
        }
        match self.others.next().or_else(|| self.left_paused()) {
            Some(stop) if !self.stepping => self.go_to(stop),
            _ => self.wait()?,
        }
        Ok(())
    }

    pub(super) fn step(&mut self, motion: Motion) -> Result<()> {
        let (from, frame) = self.focus().map(|focus| (focus.stop.clone(), focus.frame))?;
        self.begin_step()?;
        let is_finish = motion == Motion::Finish;
        self.replays.note_step(&from, &motion);
        self.debuggee.step(&from, frame, motion).inspect_err(|_| self.stepping = false)?;
        self.wait()?;
        if is_finish && self.focus().is_ok_and(|focus| focus.stop.from == Some(from.key)) {
            // There is none if the function raised.
            let _ = self.show_returned("Returned: ");
        }
        Ok(())
    }

    pub(super) fn pause(&mut self, task: &str) -> Result<()> {
        let task = task.parse()?;
        self.begin_step()?;
        self.pausing = true;
        self.debuggee.pause(task);
        self.wait()
    }

    pub(super) fn begin_step(&mut self) -> Result<()> {
        ensure!(!self.stepping, "another step is under way: `wait` for it or `cancel` it");
        (self.stepping, self.pausing) = (true, false);
        Ok(())
    }

    pub(super) fn cancel(&mut self) -> Result<()> {
        ensure!(self.stepping, "no step is under way");
        answer(self.session.cancel_step(None))?;
        self.stepping = false;
        self.screen.show("The step is cancelled.");
        Ok(())
    }

    pub(super) fn wait(&mut self) -> Result<()> {
        if self.stepping {
            let why = |this: &Self| this.session.armed_steps().pop().map(|step| step.waiting_for);
            if !self.wait_until(|this| !this.stepping, why) {
                self.screen.notice("The step is still under way: `wait` for it or `cancel` it.");
            } else if std::mem::take(&mut self.ran_out) {
                return self.wait();
            }
        } else {
            let why = |this: &Self| (this.script == ScriptState::None).then(|| "a task to stop".to_owned());
            let before = self.focus.as_ref().map(|focus| focus.stop.key);
            let moved =
                move |this: &Self| this.focus.as_ref().is_some_and(|focus| Some(focus.stop.key) != before);
            if !self.wait_until(|this| moved(this) || this.others.any() || this.nothing_runs(), why) {
                self.screen.notice("Everything runs on. `continue` waits again.");
            } else if !moved(self) {
                match self.others.next() {
                    Some(stop) => self.go_to(stop),
                    None if self.script == ScriptState::None => {
                        // The word of the last run's end may still be on its way.
                        while self.pump(super::TICK) {}
                        self.screen.show("There is nothing to wait for.")
                    }
                    None => {}
                }
            }
        }
        self.leave_if_over();
        Ok(())
    }

    /// False if Ctrl-C came first. `why` completes "Waiting for".
    pub(super) fn wait_until(
        &mut self,
        done: impl Fn(&Self) -> bool,
        why: impl Fn(&Self) -> Option<String>,
    ) -> bool {
        let (mut explain_at, mut said) = (Instant::now() + EXPLAIN_AFTER, None);
        self.debuggee.keyboard.iter().for_each(Keyboard::lend);
        while !done(self) {
            if interrupted() {
                // Ctrl-C discards what was typed ahead.
                self.debuggee.keyboard.as_ref().and_then(Keyboard::take_back);
                self.screen.show("");
                return false;
            }
            self.pump(TICK);
            if Instant::now() >= explain_at && !done(self) {
                explain_at = Instant::now() + EXPLAIN_AFTER;
                self.announce_others(true);
                if let Some(why) = why(self).filter(|why| said.as_ref() != Some(why)) {
                    let hint =
                        if self.interactive && said.is_none() { " (Ctrl-C for the prompt)" } else { "" };
                    self.screen.notice(format!("Waiting for {why}{hint}"));
                    said = Some(why);
                }
            }
        }
        self.queued.extend(self.debuggee.keyboard.as_ref().and_then(Keyboard::take_back));
        true
    }

    pub(super) fn nothing_runs(&self) -> bool {
        self.leaving
            || self.script != ScriptState::Running
                && self.debuggee.jobs().is_empty()
                && !self.catching
                && self.replays.running == 0
                && !self.session.has_runs()
    }

    fn leave_if_over(&mut self) {
        self.leaving |= matches!(self.script, ScriptState::Ended(_))
            && self.nothing_runs()
            && self.session.stops().is_empty();
    }

    /// Detaches, lets the script finish, and gives its exit code.
    pub(super) fn leave(&mut self) -> u8 {
        (self.leaving, self.focus) = (true, None);
        self.session.detach();
        self.debuggee.keyboard.iter().for_each(Keyboard::lend);
        let (deadline, mut hinted) = (Instant::now() + EXPLAIN_AFTER, !self.interactive);
        loop {
            match self.script {
                ScriptState::None => return 0,
                ScriptState::Ended(code) => return code,
                ScriptState::Running if interrupted() => self.debuggee.end_script(),
                ScriptState::Running => _ = self.pump(TICK),
            }
            if self.script == ScriptState::Running
                && Instant::now() > deadline
                && !std::mem::replace(&mut hinted, true)
            {
                self.screen.notice("Detached. Waiting for the script to finish (Ctrl-C ends it)");
            }
        }
    }

    pub(super) fn show(&mut self, happening: Happening) {
        match happening {
            Happening::ScriptEnded(code) => {
                self.script = ScriptState::Ended(code);
                self.screen.show(format!("The script exited with code {code}."));
            }
            _ if self.leaving => {}
            Happening::Update(Update::Stopped(stop)) => self.stopped(stop),
            Happening::Update(Update::Resumed(stop)) => self.resumed(&stop),
            Happening::Update(Update::Event(event)) => {
                let may_be_last = matches!(event.kind, EventKind::CatchEnded | EventKind::RunEnded);
                self.catching &= !may_be_last || !self.session.catches().is_empty();
                self.differing.extend(event.task.filter(|_| event.kind == EventKind::Differs));
                if event.kind == EventKind::RunEnded {
                    self.replays.last_ending = (event.detail.clone(), self.replays.last_ending.1 + 1);
                }
                self.show_event(&event);
            }
            Happening::Update(Update::Snapshot { snapshot, is_last }) => {
                self.catching &= !is_last;
                self.screen.show(snapshot_text(&snapshot, 1));
            }
            Happening::Update(Update::Closed(why)) => {
                self.screen.error(why);
                (self.leaving, self.stepping) = (true, false);
            }
            Happening::StepEnded { from: None, outcome: Ok(stop) } if self.stepping && self.pausing => {
                self.stepping = false;
                self.go_to(stop);
            }
            Happening::StepEnded { outcome: Ok(_) | Err(Error::Cancelled), .. } => {}
            Happening::StepEnded { from: Some(_), outcome: Err(Error::TaskFinished(_)) }
                if self.replays.step_may_run_out =>
            {
                (self.stepping, self.ran_out) = (false, true)
            }
            Happening::StepEnded { outcome: Err(error), .. } => {
                self.stepping = false;
                if error.to_string() != self.replays.last_ending.0 {
                    self.screen.error(error);
                }
            }
            Happening::RanOut => (self.stepping, self.ran_out) = (false, true),
            Happening::JobEnded(job) => self.screen.show(format!("Job {job} has ended.")),
            Happening::ReplayEnded(ending) => self.replay_ended(&ending),
            Happening::Printed { text, .. } => self.screen.show(text.strip_suffix('\n').unwrap_or(&text)),
            Happening::Update(Update::StepFailed { .. } | Update::Point(_)) => {}
        }
    }

    fn show_event(&self, event: &Event) {
        match (event.kind, &event.node) {
            (EventKind::Log, Some(node)) => {
                self.screen.show(Text::new(FAINT, format!("[log, {node}] ")).and(PLAIN, &event.detail));
            }
            // The command or the stop says as much.
            (EventKind::Attached | EventKind::Caught | EventKind::Snapshot | EventKind::Released, _) => {}
            (kind, _) => self.screen.notice(format!("[{}] {}", kind.name().replace('_', " "), event.detail)),
        }
    }
}
