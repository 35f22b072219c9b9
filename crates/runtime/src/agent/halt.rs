//! Stopping a chosen task: a child that `into` has picked, an earlier child, or a task named by its id.

use hopstep_protocol::debug::{AgentMessage, Halt, Marker, Reason, StepError, StepId, ToTracer, Token};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};

use super::fence::Release;
use super::state::TaskRecord;
use crate::owner::OwnedState;
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(super) fn free_launches(&mut self, ticket: Ticket, chosen: Option<(TaskId, StepId)>) {
        // The step may have ended while its tracer's word was on the way.
        let chosen = chosen
            .filter(|it| self.attempt_state(ticket).is_some_and(|state| state.landings.contains(&it.1)));
        if let (Some((task, step)), Some(route)) = (chosen, self.route_of(ticket)) {
            self.forget_landing(ticket, step);
            let halt = Halt { token: Token { route, step }, reason: Reason::Into, origin: None };
            match JobId(task).client() {
                Some(_) => self.halt_task(task.result(0), halt),
                None => self.halt_coming_job(JobId(task), halt),
            }
        }
        let mut held = Vec::new();
        self.change_attempt(ticket, |state| held = std::mem::take(&mut state.held_launches));
        held.into_iter().for_each(|task| self.open_gates(task, |state| state.held = false));
    }

    /// Changes what keeps a task from being sent, and has it looked at again.
    pub(super) fn open_gates(&mut self, task: TaskId, change: impl FnOnce(&mut TaskRecord)) {
        let Some(owned) = self.owned.get(&task) else { return };
        let gated = owned.debug.state.as_ref().is_some_and(|state| state.is_gated());
        if gated && owned.state == OwnedState::Ready {
            self.owned.unblock(task);
        }
        self.change_task(task, change);
    }

    /// Records that a paused thread waits for `Armed`, and gives its step.
    pub(super) fn begin_arming(&mut self, ticket: Ticket, step: StepId) -> Option<Token> {
        let (route, worker) = (self.route_of(ticket)?, self.attempts.get(&ticket)?.worker()?);
        self.agent.arming.insert((route.session, step), worker);
        self.forget_landing(ticket, step);
        Some(Token { route, step })
    }

    pub(super) fn take_armed(&mut self, token: Token, refusal: Option<String>) {
        match refusal {
            None => self.pass_fence(token.route.session, Release::Armed(token.step)),
            Some(why) => {
                self.fail_step(token, StepError::TaskFinished, why);
                self.tell_armed(token.route.session, token.step, false);
            }
        }
    }

    pub(super) fn tell_armed(&mut self, session: PeerId, step: StepId, success: bool) {
        if let Some(worker) = self.agent.arming.remove(&(session, step)) {
            self.tell_tracer(worker, ToTracer::Armed { step, success });
        }
    }

    pub(super) fn stop_child(&mut self, ticket: Ticket, step: StepId, child: ObjectId) {
        if let Some(token) = self.begin_arming(ticket, step) {
            self.halt_task(child, Halt { token, reason: Reason::Into, origin: Some(self.me) });
        }
    }

    pub(super) fn pause_task(&mut self, session: PeerId, task: TaskId, step: StepId) {
        let halt = Halt {
            token: Token { route: self.route_to(session), step },
            reason: Reason::Pause,
            origin: None,
        };
        let marked = self.attempts_where(|state| state.is_marked_by(session));
        let running = marked
            .into_iter()
            .find(|ticket| self.attempts[ticket].spec.call.task == task && self.is_working(*ticket));
        match (running, self.owned.get(&task)) {
            (Some(ticket), _) => self.halt_here(ticket, halt),
            (None, Some(owned)) if owned.debug.session() != Some(session) => {
                self.fail_step(
                    halt.token,
                    StepError::Invalid,
                    "this session has not attached to the task's job",
                );
            }
            (None, _) => self.halt_task(task.result(0), halt),
        }
    }

    fn answer_halt(&mut self, halt: Halt, refusal: Option<String>) {
        match (halt.origin, refusal) {
            (Some(origin), refusal) => {
                self.tell_agent(origin, AgentMessage::Armed { token: halt.token, refusal })
            }
            (None, Some(why)) => self.fail_step(halt.token, StepError::TaskFinished, why),
            (None, None) => {}
        }
    }

    pub(super) fn halt_task(&mut self, id: ObjectId, halt: Halt) {
        let token = halt.token;
        let object = self.objects.get(&id);
        let task = object.and_then(|object| object.task).unwrap_or(id.0);
        let onward = match self.owned.get(&task).map(|owned| owned.state) {
            Some(OwnedState::Sent(executor)) => {
                Some((executor, AgentMessage::HaltAttempt { task, halt: halt.clone() }))
            }
            Some(OwnedState::Inherited(maker)) => {
                Some((maker, AgentMessage::HaltTask { object: id, halt: halt.clone() }))
            }
            Some(OwnedState::Needs(_) | OwnedState::Ready) => None,
            None => match object.filter(|object| object.outcome.is_none() && object.owner != self.me) {
                Some(object) => {
                    Some((object.owner, AgentMessage::HaltTask { object: id, halt: halt.clone() }))
                }
                None => {
                    return self.answer_halt(
                        halt,
                        Some(format!("task {task} has already finished, or the ref came from put()")),
                    );
                }
            },
        };
        if let Some((peer, message)) = onward {
            self.report_waiting(
                token,
                Some(peer),
                format!("task {task} to stop on {}", self.peers.name_of(peer)),
            );
            return self.tell_agent(peer, message);
        }
        match self.owned[&task].debug.session() {
            Some(other) if other != token.route.session => {
                return self.answer_halt(halt, Some(format!("another session has task {task}")));
            }
            None if self.subscribe(token.route) => {
                self.mark_task(task, Marker { unattached: true, ..Marker::new(token.route) })
            }
            None => {
                return self
                    .answer_halt(halt, Some(format!("{} has lost touch with the session", self.name)));
            }
            Some(_) => {}
        }
        self.displace(self.owned[&task].debug.token(), token);
        if let Some(marker) = self.owned.get_mut(&task).and_then(|owned| owned.debug.marker_mut()) {
            (marker.step, marker.passive) = (Some(token.step), false);
        }
        self.report_child(task);
        self.answer_halt(halt, None);
    }

    /// Tells the step that is to land in a task where the task has got to.
    pub(super) fn report_child(&mut self, task: TaskId) {
        let owned = &self.owned[&task];
        if let Some(token) = owned.debug.token() {
            let what = self.progress_of(task, "start");
            self.report_waiting(token, owned.peer(), what);
        }
    }

    /// Words for waiting until an owned task does something.
    pub(super) fn progress_of(&self, task: TaskId, verb: &str) -> String {
        let owned = &self.owned[&task];
        let function = self.function_name(&owned.spec.call);
        match (owned.state, owned.peer()) {
            (OwnedState::Needs(_), _) => {
                format!("the arguments of {function} (task {task}), which other tasks have yet to produce")
            }
            (_, Some(peer)) => format!("{function} (task {task}) to {verb} on {}", self.peers.name_of(peer)),
            (_, None) => format!("{function} (task {task}) to get a machine"),
        }
    }

    pub(super) fn halt_attempt(&mut self, owner: PeerId, task: TaskId, halt: Halt) {
        match self.attempts.ticket_of(owner, task) {
            Some(ticket) => self.halt_here(ticket, halt),
            // Its verdict is ahead of this on the way, so the owner will know what became of it.
            None => self.tell_agent(owner, AgentMessage::HaltTask { object: task.result(0), halt }),
        }
    }

    /// A task that has not started can stop for one step only. After that, its tracer decides between them.
    pub(super) fn await_landing(&mut self, ticket: Ticket, token: Token) {
        let entry = self.attempt_state(ticket).and_then(|state| state.entry.as_ref()?.0);
        self.displace(entry.map(|step| Token { step, ..token }), token);
        self.change_attempt(ticket, |state| {
            (state.step, state.awaits_landing) = (Some(token.step), true);
            state.landings.push(token.step);
        });
    }

    fn displace(&mut self, earlier: Option<Token>, by: Token) {
        if let Some(earlier) = earlier.filter(|earlier| earlier.step != by.step) {
            self.fail_step(earlier, StepError::Invalid, "a later step is to stop the same task");
        }
    }

    fn halt_here(&mut self, ticket: Ticket, halt: Halt) {
        let Token { route, step } = halt.token;
        if !self.take_attempt(ticket, route) {
            return self.answer_halt(halt, Some("another session has the task".into()));
        }
        let reason = halt.reason.clone();
        self.await_landing(ticket, halt.token);
        let scheduled = !matches!(self.attempts[&ticket].state, crate::executor::AttemptState::Preparing(_));
        if self.unschedule(ticket) {
            self.change_attempt(ticket, |state| state.entry = Some((Some(step), reason)));
            if scheduled {
                self.enqueue(ticket, true);
            }
        } else if let Some(worker) = self.attempts[&ticket].worker() {
            self.tell_tracer(worker, ToTracer::Pause { ticket, step, reason });
        }
        self.answer_halt(halt, None);
    }
}
