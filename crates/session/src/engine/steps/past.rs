//! Steps into tasks that have ended. The driver's player runs the task from its tape, and that run lands the step.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::StepId;
use hopstep_protocol::{JobId, ObjectId, Printed, Stream, TaskId};

use super::Step;
use crate::{CallId, Engine, Error, EventKind, Goal, Output, Past, Result};

const WAITING_FOR: &str = "the task to be run again from its record";

impl Engine {
    pub(crate) fn revisit(&mut self, call: CallId, goal: Goal, timeout: Option<Duration>) -> Result<()> {
        let from = match &goal {
            Goal::Back { from, .. } | Goal::Up(from) | Goal::Rerun { from, .. } => {
                Some(self.stops.usable(*from)?)
            }
            Goal::Open(_) | Goal::Child(..) => None,
        };
        let task = from.as_ref().map_or(TaskId { origin: self.me.0, serial: 0 }, |stop| stop.task);
        let id = StepId(self.next_serial());
        self.steps.insert(id, Step::new(task, None, WAITING_FOR.into(), self.now));
        self.await_step(call, id, timeout);
        match (goal, from) {
            (Goal::Rerun { code, .. }, Some(from)) => {
                self.steps
                    .entry(id)
                    .and_modify(|step| step.waiting_for = format!("a copy of {from} to start"));
                self.rerun(id, from, code);
            }
            (goal, from) => self.outputs.push_back(Output::Revisit(id, goal, from)),
        }
        Ok(())
    }

    /// An `into` in a run from a tape has chosen its child.
    pub(super) fn enter_recorded(&mut self, id: StepId, child: ObjectId) {
        let Some(step) = self.steps.get_mut(&id) else { return };
        let Some(from) = step.origin().filter(|stop| stop.past.is_some()).cloned() else { return };
        step.waiting_for = WAITING_FOR.into();
        step.depends.clear();
        // A step into an earlier child leaves its stop where it is.
        let is_launch = !self.stops.is_moving(from.key, id);
        self.outputs.push_back(Output::Revisit(id, Goal::Child(child, is_launch), Some(from)));
    }

    /// Before this job is launched to run a tape. False if the step is over.
    pub(crate) fn expect_run(&mut self, step: StepId, job: JobId, past: Arc<Past>) -> bool {
        let is_wanted = self.steps.contains_key(&step) && self.ending.is_none();
        if is_wanted {
            self.record(format!("opens the record of task {}", past.row.task));
            self.stops.pasts.insert(job, past);
        }
        is_wanted
    }

    /// `error` is for the step, if that has not landed.
    pub(crate) fn end_run(&mut self, step: StepId, job: JobId, error: Error) {
        let Some(past) = self.stops.pasts.remove(&job) else { return };
        match self.steps.contains_key(&step) {
            true => self.fail_step(step, error),
            false => self.tell_of_run(&past, EventKind::RunEnded, format!("the run of {past} has ended")),
        }
    }

    pub(crate) fn note_difference(&mut self, past: &Past, how: String) {
        let detail = format!("the run of {past} differs from its record: {how}");
        if past.comparison.conclude(Some(how)) {
            self.tell_of_run(past, EventKind::Differs, detail);
        }
    }

    pub(crate) fn tell_of_run(&mut self, past: &Past, kind: EventKind, detail: String) {
        self.event(kind, Some(past.row.task), Some(past.row.node.clone()), detail);
    }

    pub(crate) fn on_run_printed(&mut self, printed: &Printed) {
        let text = printed.text.strip_suffix('\n').unwrap_or(&printed.text).into();
        match self.stops.pasts.get(&JobId(printed.task)).cloned() {
            _ if printed.stream == Stream::Record => {}
            Some(past) => self.tell_of_run(&past, EventKind::Log, text),
            None if self.copies.any() => {
                self.event(EventKind::Log, Some(printed.task), Some(printed.node.clone()), text)
            }
            None => {}
        }
    }

    /// Whether any task is being run from its tape, or as a copy.
    pub fn has_runs(&self) -> bool {
        !self.stops.pasts.is_empty() || self.copies.any()
    }
}
