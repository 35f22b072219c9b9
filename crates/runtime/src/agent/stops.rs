//! Paused threads: counting them, moving them, asking about them, and what becomes of a step when its task ends.

use hopstep_protocol::debug::{
    Answer, Motion, Notice, Pace, Paused, Progress, Query, StepError, StepId, StopId, ToTracer, Token,
};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{Failure, PeerId, Ticket, WorkerId};

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// The worker of an attempt that this session has marked.
    pub(super) fn traced_worker(&self, session: PeerId, ticket: Ticket) -> Option<WorkerId> {
        let attempt = self.attempts.get(&ticket)?;
        attempt.worker().filter(|_| attempt.debug.lane() == Some(session) && !attempt.given_up)
    }

    pub(super) fn note_paused(&mut self, worker: WorkerId, paused: Paused) {
        let (stop, ticket) = (paused.stop, paused.stop.ticket);
        if self.attempt_state(ticket).is_none_or(|state| !state.pauses.contains(&stop)) {
            self.begin_wait(ticket);
            self.change_attempt(ticket, |state| state.pauses.push(stop));
        }
        self.change_attempt(ticket, |state| {
            state.step.take_if(|step| Some(*step) == paused.step);
            state.landings.retain(|step| Some(*step) != paused.step);
            (state.entry, state.setting_up) = (None, false);
        });
        self.end_lingering(ticket);
        // No other task starts beside a paused one in a shared worker, as it could keep Python's lock for ever.
        if self.workers.get(&worker).is_some_and(|it| it.profile.is_shared) {
            self.drain(worker);
        }
        // Its session may have ended since, and another may have marked it as passive.
        if self.is_working(ticket) && self.attempts[&ticket].debug.lane().is_some() {
            self.show_when_held(paused);
            self.keep_values_of(ticket);
            self.prepare_after_stop(ticket);
        } else {
            self.tell_tracer(worker, ToTracer::Move { stop, motion: Motion::Continue, step: StepId(0) });
        }
    }

    pub(super) fn note_resumed(&mut self, stop: StopId) {
        if let Some(permits) = self.route_of(stop.ticket).and_then(|route| self.permits(route.session)) {
            permits.end_those(|from| from == stop);
        }
        self.show_stops_of(stop.ticket);
        if self.attempt_state(stop.ticket).is_some_and(|state| state.pauses.contains(&stop)) {
            self.change_attempt(stop.ticket, |state| state.pauses.retain(|other| *other != stop));
            self.end_wait(stop.ticket);
            self.relay(stop.ticket, Notice::Resumed(stop));
            self.cancel_if_free(stop.ticket);
            self.resume_lost_reads(stop.ticket);
        }
    }

    /// The attempt may have ended, and its marker with it. A session ignores a step that is not its own.
    pub(super) fn relay_progress(
        &mut self,
        worker: WorkerId,
        ticket: Ticket,
        step: StepId,
        progress: Progress,
    ) {
        let own = self.route_of(ticket).map(|route| route.session);
        let served = self.agent.sessions.iter().filter(|(_, it)| it.tracers.contains_key(&worker));
        let sessions =
            served.map(|(session, _)| *session).filter(|session| own.is_none_or(|own| own == *session));
        for session in sessions.collect::<Vec<_>>() {
            self.notify(session, Notice::Progress(step, progress.clone()));
        }
    }

    pub(super) fn move_thread(&mut self, session: PeerId, stop: StopId, motion: Motion, step: StepId) {
        let Some(worker) = self.traced_worker(session, stop.ticket) else {
            let progress = Progress::Failed(StepError::TaskFinished, "the task is no longer paused".into());
            return self.notify(session, Notice::Progress(step, progress));
        };
        let last_pause = |state: &super::state::AttemptRecord| state.cancelled && state.pauses == [stop];
        if motion == Motion::Continue && self.attempt_state(stop.ticket).is_some_and(last_pause) {
            self.show_stops_of(stop.ticket);
            self.change_attempt(stop.ticket, |state| state.pauses.clear());
            self.end_wait(stop.ticket);
            self.notify(session, Notice::Resumed(stop));
            return self.carry_out_abort(stop.ticket);
        }
        if motion != Motion::Continue {
            self.linger(stop.ticket);
            self.change_attempt(stop.ticket, |state| {
                (state.step, state.awaits_landing) = (Some(step), false);
                state.landings.push(step);
            });
        }
        self.tell_tracer(worker, ToTracer::Move { stop, motion, step });
    }

    /// The step is over, or has gone on to a child or a result, so this attempt's end does not fail it.
    pub(super) fn forget_landing(&mut self, ticket: Ticket, step: StepId) {
        self.change_attempt(ticket, |state| state.landings.retain(|other| *other != step));
    }

    pub(super) fn disarm(&mut self, session: PeerId, step: StepId) {
        self.agent.sessions.entry(session).and_modify(|subscription| subscription.fence.call_off(step));
        self.unfollow(session, step);
        self.agent.arming.remove(&(session, step));
        for task in self.tasks_where(|owned| {
            owned.debug.token().is_some_and(|it| (it.route.session, it.step) == (session, step))
        }) {
            self.change_task(task, |state| state.marker.iter_mut().for_each(|marker| marker.step = None));
        }
        for ticket in self.attempts_where(|state| state.is_marked_by(session) && state.step == Some(step)) {
            self.change_attempt(ticket, |state| (state.step, state.entry) = (None, None));
            self.forget_landing(ticket, step);
            self.cancel_if_free(ticket);
        }
        let tracers =
            self.agent.sessions.get(&session).map(|it| it.tracers.keys().copied().collect::<Vec<_>>());
        for worker in tracers.into_iter().flatten() {
            if self.workers.get(&worker).is_some_and(|it| it.alive > 0) {
                self.tell_tracer(worker, ToTracer::Disarm(step));
            }
        }
    }

    pub(super) fn ask(&mut self, session: PeerId, id: u64, ticket: Ticket, query: Query) {
        // One worker can serve two sessions, whose ids may be equal.
        let ours = self.next_serial();
        // A caught task's ancestors are not traced, but can be looked at.
        let attempt =
            self.attempts.get(&ticket).filter(|it| it.debug.session() == Some(session) && !it.given_up);
        let (Some(worker), Some(subscription)) =
            (attempt.and_then(|attempt| attempt.worker()), self.agent.sessions.get_mut(&session))
        else {
            return self.notify(session, Notice::Answer(id, Answer::Gone));
        };
        subscription.queries.insert(ours, (id, worker));
        self.tell_tracer(worker, ToTracer::Ask { id: ours, ticket, query });
    }

    pub(super) fn take_answer(&mut self, ours: u64, answer: Answer) {
        let mut sessions = self.agent.sessions.iter_mut();
        if let Some((session, (id, _))) =
            sessions.find_map(|(session, it)| Some((*session, it.queries.remove(&ours)?)))
        {
            self.notify(session, Notice::Answer(id, answer));
        }
    }

    /// The verdict that the owner is to get.
    pub(crate) fn debugger_concluding(
        &mut self,
        ticket: Ticket,
        verdict: Option<Verdict>,
    ) -> Option<Verdict> {
        let is_touched = self.attempt_state(ticket).is_some();
        if is_touched || !self.agent.sought.is_empty() {
            self.leave_children(ticket);
        }
        if !is_touched {
            return verdict;
        }
        self.show_stops_of(ticket);
        self.end_floors(ticket);
        // The last word on its lag goes with the verdict, so that the owner can tell how long that took to come.
        self.report_hold(ticket);
        self.report_untaken(ticket, "it was cancelled, or lost its worker or its parent");
        self.free_launches(ticket, None);
        self.end_step_of(ticket, verdict.as_ref());
        self.keep_for_adoption(ticket, verdict)
    }

    fn end_step_of(&mut self, ticket: Ticket, verdict: Option<&Verdict>) {
        let (Some(route), Some(state)) = (self.route_of(ticket), self.attempt_state(ticket)) else { return };
        let (step, paused) = (state.step, !state.pauses.is_empty());
        let overtaken: Vec<_> = state.landings.iter().copied().filter(|it| Some(*it) != step).collect();
        // Its tracer has said nothing of the step, and its worker may exit before it does.
        let is_stranded = state.awaits_landing || step.is_some_and(|step| state.landings.contains(&step));
        let failure = match verdict {
            Some(Verdict::Returned(_) | Verdict::Raised { .. }) if is_stranded => {
                Some((StepError::TaskFinished, "the task ended before it came to another line".into()))
            }
            Some(Verdict::Returned(_) | Verdict::Raised { .. } | Verdict::Bounced(_)) => None,
            Some(Verdict::Failed(Failure::Crashed | Failure::OutOfMemory, why)) => {
                Some((StepError::MachineLost, why.clone()))
            }
            Some(Verdict::Failed(_, why)) => Some((StepError::TaskFinished, why.clone())),
            Some(Verdict::LostRef) => Some((
                StepError::MachineLost,
                "the machine that owned one of the task's refs was lost".into(),
            )),
            Some(Verdict::Bystander) => {
                Some((StepError::MachineLost, format!("the task's worker on {} was lost", self.name)))
            }
            None => Some((StepError::MachineLost, "the task's parent was lost".into())),
        };
        if paused && !matches!(verdict, Some(Verdict::Returned(_) | Verdict::Raised { .. })) {
            self.notify(route.session, Notice::WorkerLost(ticket));
        }
        for step in overtaken {
            self.fail_step(
                Token { route, step },
                StepError::TaskFinished,
                "the task ended before it could stop",
            );
        }
        if let Some((step, (error, why))) = step.zip(failure) {
            self.fail_step(Token { route, step }, error, why);
        }
    }

    pub(crate) fn debugger_disowned(&mut self, owned: &crate::owner::Owned) {
        let Some(state) = &owned.debug.state else { return };
        self.withdraw_question(owned);
        self.shift_child(owned.launcher, state.hold.below, Pace::Normal);
        self.release_ancestors(owned.spec.call.task, &state.told);
        if let Some(token) = owned.debug.token() {
            let why = format!(
                "{} ended before it could stop: it was cancelled, one of its arguments failed, or it could not be loaded",
                self.function_name(&owned.spec.call)
            );
            self.fail_step(token, StepError::TaskFinished, why);
        }
    }
}
