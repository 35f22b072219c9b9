//! Copies: calls that run again as confined jobs of the session's own, and their stops before effects.
//!
//! The driver launches each, through the session's own client.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use hopstep_protocol::debug::{Command, CopyFor, Ending, Reason, StepId, Stopped};
use hopstep_protocol::survey::FailedCall;
use hopstep_protocol::{JobId, TaskId};

use crate::engine::Engine;
use crate::past::Order;
use crate::{Copy, Error, EventKind, Output, Result, Stop};

#[derive(Default)]
pub(crate) struct Copies {
    running: BTreeMap<JobId, Running>,
    /// The original of each copy that the driver has been given, until that copy ends.
    ordered: Vec<TaskId>,
    /// The reruns that wait for their calls.
    asked: BTreeMap<StepId, Order>,
    /// How each original has ended, while a copy of it is asked for or ordered.
    endings: BTreeMap<TaskId, Ending>,
}

struct Running {
    copy: Arc<Copy>,
    /// The rerun that its first stop is the landing of.
    step: Option<StepId>,
    has_stopped: bool,
    allowed: BTreeSet<String>,
}

impl Copies {
    pub fn any(&self) -> bool {
        !self.ordered.is_empty() || !self.running.is_empty()
    }

    pub fn of(&self, job: JobId) -> Option<Arc<Copy>> {
        self.running.get(&job).map(|it| it.copy.clone())
    }

    fn originals(&self) -> impl Iterator<Item = TaskId> {
        self.ordered.iter().copied().chain(self.asked.values().map(|order| order.copy.of))
    }

    fn note_end(&mut self, original: TaskId) {
        if let Some(index) = self.ordered.iter().position(|it| *it == original) {
            self.ordered.swap_remove(index);
        }
        let wanted = BTreeSet::from_iter(self.originals());
        self.endings.retain(|task, _| wanted.contains(task));
    }

    /// A pause has come from this job.
    pub fn note_pause(&mut self, stopped: &mut Stopped) {
        if let Some(running) = self.running.get_mut(&stopped.job) {
            stopped.paused.step = stopped.paused.step.or(running.step.take());
            running.has_stopped = true;
            if running.copy.is_caught && stopped.paused.reason == Reason::Entry {
                stopped.paused.reason = Reason::Caught;
            }
        }
    }

    pub fn allows(&self, stop: &Stop) -> bool {
        let Reason::Effect(what) = &stop.reason else { return false };
        self.running.get(&stop.job).is_some_and(|it| it.allowed.contains(what))
    }
}

impl Engine {
    /// The step has been armed.
    pub(crate) fn rerun(&mut self, step: StepId, from: Arc<Stop>, code: Option<PathBuf>) {
        let shown = from.clone().as_shown();
        let top_of = from.copy.as_ref().filter(|_| from.task == from.job.0);
        let of = top_of.map_or(shown.task, |copy| copy.of);
        if let (Reason::Raised(error), None, None) = (&from.reason, top_of, &from.past) {
            self.copies.endings.insert(of, Ending { words: format!("raised {error}"), pickle: None });
        }
        let is_kept =
            from.past.as_ref().map(|it| it.is_kept).or(top_of.map(|it| it.is_kept)).unwrap_or(false);
        let copy = Arc::new(Copy { of, function: from.task_function.clone(), is_caught: false, is_kept });
        let order = Order { copy, call: None, code, step: Some(step) };
        if from.past.is_some() {
            return self.order_copy(order);
        }
        self.copies.asked.retain(|step, _| self.steps.contains_key(step));
        self.copies.asked.insert(step, order);
        self.command(from.at().peer, Command::GiveCall(from.at().ticket, step));
        self.depend_on(step, [from.at().peer]);
    }

    pub(crate) fn on_call(&mut self, purpose: CopyFor, call: std::result::Result<Box<FailedCall>, String>) {
        match (purpose, call) {
            (CopyFor::Rerun(step), call) => match (self.copies.asked.remove(&step), call) {
                (Some(order), Ok(call)) => self.order_copy(Order { call: Some(call), ..order }),
                (_, Err(why)) => {
                    self.fail_step(step, Error::Invalid(format!("it cannot be run again: {why}")))
                }
                (None, Ok(_)) => {}
            },
            (CopyFor::Catch(catch), _) if !self.catch_has_room(catch) => {}
            (CopyFor::Catch(catch), Err(why)) => {
                let tally = self.count_against_catch(catch);
                let detail = format!("catch {catch} cannot copy the call that has matched{tally}, as {why}");
                self.event(EventKind::RunEnded, None, None, detail.clone());
                self.fail_wait(Error::StopRefused(detail));
                self.push_catches_if_changed();
            }
            (CopyFor::Catch(catch), Ok(call)) => {
                let (of, index) = (call.call.task, call.call.function.index as usize);
                let group = call.blobs.iter().find(|it| it.id == call.call.function.group);
                let function = group.and_then(|it| it.functions.get(index)).cloned().unwrap_or_default();
                self.catches.note_seen(catch);
                let tally = self.count_against_catch(catch);
                let detail = format!("catch {catch} copied {function} (task {of}), which runs on{tally}");
                let copy = Arc::new(Copy { of, function, is_caught: true, is_kept: false });
                self.order_copy(Order { copy, call: Some(call), code: None, step: None });
                self.event(EventKind::Caught, Some(of), None, detail);
                self.push_catches_if_changed();
            }
        }
    }

    pub(crate) fn on_original_ended(&mut self, task: TaskId, ending: Ending) {
        if self.copies.originals().any(|it| it == task) {
            self.copies.endings.insert(task, ending);
        }
    }

    pub(crate) fn ending_of_original(&self, task: TaskId) -> Option<Ending> {
        self.copies.endings.get(&task).cloned()
    }

    fn order_copy(&mut self, order: Order) {
        self.copies.ordered.push(order.copy.of);
        self.outputs.push_back(Output::Copy(order));
    }

    pub(crate) fn tell_of_code(&mut self, original: TaskId, notice: String) {
        self.event(EventKind::Log, Some(original), None, notice);
    }

    /// Before this job is launched. False if it is no longer wanted.
    pub(crate) fn expect_copy(&mut self, job: JobId, order: &Order) -> bool {
        let is_wanted = self.ending.is_none() && order.step.is_none_or(|step| self.steps.contains_key(&step));
        if is_wanted {
            let (copy, step, allowed) = (order.copy.clone(), order.step, BTreeSet::new());
            let code = order.code.as_ref().map(|it| format!(", with the code in {}", it.display()));
            self.record(format!("runs a copy of task {} as job {job}{}", copy.of, code.unwrap_or_default()));
            self.copies.running.insert(job, Running { copy, step, has_stopped: false, allowed });
            self.stop_where_it_raises(job);
        }
        is_wanted
    }

    /// Each order comes to this. `outcome` is a sentence on the end of its job, or why it had none.
    pub(crate) fn end_copy(&mut self, order: &Order, job: Option<JobId>, outcome: Result<String>) {
        self.copies.note_end(order.copy.of);
        let has_stopped =
            job.and_then(|job| self.copies.running.remove(&job)).is_some_and(|it| it.has_stopped);
        let error = outcome.map_or_else(|error| error, Error::TaskFinished);
        if has_stopped || order.step.is_none() {
            self.event(EventKind::RunEnded, Some(order.copy.of), None, error.to_string());
        }
        let from_top = self.steps.iter().filter(|(_, step)| job.is_some() && step.runs_off() == job);
        for step in Vec::from_iter(from_top.map(|(id, _)| *id)) {
            self.fail_step(step, error.clone());
        }
        match order.step {
            Some(step) => self.fail_step(step, error),
            None if has_stopped => {}
            None => self.fail_wait(error),
        }
    }

    /// In place of a catch's stop.
    fn fail_wait(&mut self, error: Error) {
        let step = StepId(self.next_serial());
        self.deliver(step, Err(error));
    }

    pub(crate) fn allow(&mut self, stop: &Stop) -> Result<()> {
        let Reason::Effect(what) = &stop.reason else {
            return Err(Error::Invalid(
                "there is nothing to allow: this stop is not before an effect".into(),
            ));
        };
        if stop.past.is_some() {
            return Err(Error::Invalid("a record never sends: `rerun` it, and allow that copy".into()));
        }
        self.record(format!("allows the copy {stop} to {what}"));
        self.copies.running.entry(stop.job).and_modify(|it| _ = it.allowed.insert(what.clone()));
        Ok(())
    }

    /// A run that is resumed before an effect ends there, with all its tasks.
    pub(crate) fn end_run_if_at_effect(&mut self, stop: &Stop) {
        if matches!(stop.reason, Reason::Effect(_)) && (stop.past.is_some() || stop.copy.is_some()) {
            self.outputs.push_back(Output::EndRun(stop.job));
        }
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Identity, PeerId, Role};

    use super::*;

    fn engine() -> Engine {
        Engine::new(PeerId::guest(1), Identity { user: "ada".into(), role: Role::Oncall }, PeerId::node(2))
    }

    fn task(serial: u64) -> TaskId {
        TaskId { origin: 9, serial }
    }

    fn order(of: TaskId) -> Order {
        let copy = Arc::new(Copy { of, function: "book".into(), is_caught: true, is_kept: false });
        Order { copy, call: None, code: None, step: None }
    }

    fn end_original(engine: &mut Engine, task: TaskId) {
        engine.on_original_ended(task, Ending { words: "returned 3".into(), pickle: None });
    }

    fn end_copy(engine: &mut Engine, of: TaskId) {
        engine.end_copy(&order(of), None, Ok("the copy returned 3".into()));
    }

    #[test]
    fn no_ending_outlasts_its_copy_whichever_ends_first() {
        let engine = &mut engine();
        for (early, late) in (0..100).map(|it| (task(2 * it), task(2 * it + 1))) {
            engine.order_copy(order(early));
            engine.order_copy(order(late));
            end_original(engine, early);
            end_copy(engine, early);
            end_copy(engine, late);
            end_original(engine, late);
        }
        assert_eq!(engine.copies.endings.len(), 0);
    }

    #[test]
    fn an_ending_stays_for_the_last_copy_of_its_task() {
        let (engine, of) = (&mut engine(), task(1));
        engine.order_copy(order(of));
        engine.order_copy(order(of));
        end_original(engine, of);
        end_copy(engine, of);
        assert!(engine.ending_of_original(of).is_some());
        engine.copies.asked.insert(StepId(1), order(of));
        end_copy(engine, of);
        assert!(engine.ending_of_original(of).is_some());
    }
}
