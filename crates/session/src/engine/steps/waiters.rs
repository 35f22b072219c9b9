//! Who gets each stop: the caller of the step that it is the landing of, or else the next `wait`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::StepId;

use crate::engine::Engine;
use crate::limits::MAX_UNCOLLECTED_ERRORS;
use crate::{CallId, Error, Reply, Result, Stop, StopKey};

#[derive(Default)]
pub(crate) struct Waiters {
    calls: Vec<Waiter>,
    /// What `wait` is still to give, oldest first.
    queue: VecDeque<Queued>,
    /// Armed steps whose callers were told `StillWaiting`.
    overdue: BTreeSet<StepId>,
}

struct Waiter {
    call: CallId,
    /// `None` for `wait`.
    step: Option<StepId>,
    timeout: Option<Duration>,
    deadline: Option<Duration>,
}

struct Queued {
    outcome: Result<Arc<Stop>>,
    /// It ends a step whose caller was told `StillWaiting`.
    overdue: bool,
}

impl Queued {
    fn stop(&self) -> Option<&Arc<Stop>> {
        match &self.outcome {
            Ok(stop) | Err(Error::Ambiguous { stop, .. }) => Some(stop),
            Err(_) => None,
        }
    }

    fn is_of(&self, key: StopKey) -> bool {
        self.stop().is_some_and(|stop| stop.key == key)
    }
}

impl Waiters {
    pub fn next_deadline(&self) -> Option<Duration> {
        self.calls.iter().filter_map(|waiter| waiter.deadline).min()
    }

    pub fn is_awaited(&self, step: StepId) -> bool {
        self.calls.iter().any(|waiter| waiter.step == Some(step))
    }

    pub fn unqueue(&mut self, key: StopKey) {
        self.queue.retain(|queued| !queued.is_of(key));
    }

    /// Another step has landed on this stop. An earlier step's landing is still to be collected.
    pub fn unannounce(&mut self, key: StopKey) {
        self.queue.retain(|queued| queued.overdue || !queued.is_of(key));
    }

    /// A landing that is lost before it is collected becomes its step's error.
    pub fn lose(&mut self, key: StopKey, why: &str) {
        for queued in self.queue.iter_mut().filter(|queued| queued.overdue && queued.is_of(key)) {
            queued.outcome = Err(Error::MachineLost(why.into()));
        }
        self.unqueue(key);
    }

    /// Takes the uncollected ends of overdue steps, and gives the landing of each that has one.
    pub fn take_overdue(&mut self) -> Vec<Option<Arc<Stop>>> {
        let ended =
            self.queue.iter().filter(|queued| queued.overdue).map(|queued| queued.stop().cloned()).collect();
        self.queue.retain(|queued| !queued.overdue);
        ended
    }

    fn take(&mut self, test: impl Fn(&Waiter) -> bool) -> Option<Waiter> {
        self.calls.iter().position(test).map(|index| self.calls.remove(index))
    }
}

impl Engine {
    /// The caller has stopped waiting. A step stays armed, and its end goes to `wait`.
    pub fn withdraw(&mut self, call: CallId) {
        self.waiters.take(|waiter| waiter.call == call);
    }

    /// Takes back a stop or a step's error that was replied to a caller who had stopped waiting.
    pub fn put_back(&mut self, reply: Result<Reply>) {
        let outcome = match reply {
            Ok(Reply::Stop(stop)) => Ok(stop),
            Err(
                error @ (Error::Ambiguous { .. }
                | Error::MachineLost(_)
                | Error::TaskFinished(_)
                | Error::SharedActor(_)
                | Error::Overtaken(_)
                | Error::Duplicated(_)),
            ) => Err(error),
            _ => return,
        };
        let queued = Queued { outcome, overdue: false };
        if queued.stop().is_none_or(|stop| self.stops.usable(stop.key).is_ok()) {
            self.enqueue(queued);
        }
    }

    pub(crate) fn wait(&mut self, call: CallId, timeout: Option<Duration>) {
        match self.waiters.queue.pop_front() {
            Some(queued) => self.reply(call, queued.outcome.map(Reply::Stop)),
            None => self.add_waiter(call, None, timeout),
        }
    }

    pub(crate) fn await_step(&mut self, call: CallId, step: StepId, timeout: Option<Duration>) {
        self.add_waiter(call, Some(step), timeout);
    }

    fn add_waiter(&mut self, call: CallId, step: Option<StepId>, timeout: Option<Duration>) {
        let deadline = timeout.and_then(|timeout| self.now.checked_add(timeout));
        self.waiters.calls.push(Waiter { call, step, timeout, deadline });
    }

    /// Hands over a stop that no step was waiting for.
    pub(crate) fn announce(&mut self, stop: Arc<Stop>) {
        self.enqueue(Queued { outcome: Ok(stop), overdue: false });
    }

    pub(crate) fn deliver(&mut self, step: StepId, outcome: Result<Arc<Stop>>) {
        let overdue = self.waiters.overdue.remove(&step);
        if let Some(waiter) = self.waiters.take(|waiter| waiter.step == Some(step)) {
            self.reply(waiter.call, outcome.map(Reply::Stop));
        } else if !matches!(outcome, Err(Error::Cancelled)) {
            self.enqueue(Queued { outcome, overdue });
        }
    }

    fn enqueue(&mut self, queued: Queued) {
        if let Some(waiter) = self.waiters.take(|waiter| waiter.step.is_none()) {
            return self.reply(waiter.call, queued.outcome.map(Reply::Stop));
        }
        let queue = &mut self.waiters.queue;
        let errors = || queue.iter().enumerate().filter(|(_, queued)| queued.stop().is_none());
        if let Some((oldest, _)) = errors().next().filter(|_| errors().count() >= MAX_UNCOLLECTED_ERRORS) {
            queue.remove(oldest);
        }
        queue.push_back(queued);
    }

    /// `StillWaiting` vouches for every machine that the step depends on, so each must answer first.
    pub(crate) fn expire_waiters(&mut self) {
        let now = self.now;
        let mut due = Vec::new();
        for waiter in &mut self.waiters.calls {
            if waiter.deadline.take_if(|deadline| *deadline <= now).is_some() {
                due.push((waiter.call, waiter.step, waiter.timeout == Some(Duration::ZERO)));
            }
        }
        for (call, step, is_poll) in due {
            let steps = self.steps.iter().filter(|(id, _)| !is_poll && step.is_none_or(|step| step == **id));
            let depends: Vec<_> = steps.flat_map(|(_, step)| &step.depends).copied().collect();
            self.probe(depends, move |engine, _| engine.time_out(call));
        }
    }

    fn time_out(&mut self, call: CallId) {
        let Some(waiter) = self.waiters.take(|waiter| waiter.call == call) else { return };
        let steps = self.steps.iter().filter(|(id, _)| waiter.step.is_none_or(|step| step == **id));
        let fails_at = steps.clone().filter_map(|(_, step)| step.fails_at()).min();
        if fails_at.is_some() && waiter.timeout != Some(Duration::ZERO) {
            return self.waiters.calls.push(Waiter { deadline: fails_at, ..waiter });
        }
        self.waiters.overdue.extend(waiter.step);
        let awaited: Vec<_> = steps.map(|(_, step)| self.awaited_by(step)).collect();
        let message = match awaited.join("; and for ") {
            nothing if nothing.is_empty() => "still waiting for a stop: no task has stopped".into(),
            what => format!("still waiting for {what}"),
        };
        self.reply(call, Err(Error::StillWaiting(message)));
    }
}
