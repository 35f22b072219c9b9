//! `catch`: taking the next matching tasks out of live traffic. The session counts, so exactly N are taken.

use std::time::Duration;

use hopstep_protocol::debug::{Catch, Notice, OfferDebug, Reason, ToTracer};
use hopstep_protocol::{JobId, PeerId, Role, Ticket, WorkerId};

use super::Alarm;
use crate::executor::AttemptState;
use crate::{Host, Runtime};

/// A matching task runs on if the session says nothing of it for this long.
const TAKE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Catching {
    pub session: PeerId,
    catch: Catch,
    only: Option<Vec<JobId>>,
    /// The session has been told that its function is known here.
    is_seen: bool,
}

impl<H: Host> Runtime<H> {
    pub(super) fn set_catches(
        &mut self,
        session: PeerId,
        catches: Vec<(Catch, Option<Vec<JobId>>)>,
        lasts: Duration,
    ) {
        if self.host.identity(session).is_none_or(|asker| asker.role < Role::Oncall) {
            return self.notify(
                session,
                Notice::CatchRefused("catch needs a credential with the oncall role".into()),
            );
        }
        self.welcome(session);
        let old: Vec<_> = self.agent.catches.extract_if(.., |catching| catching.session == session).collect();
        let waits_for_failures = catches.iter().any(|(catch, _)| catch.raises);
        for (catch, only) in catches {
            let was_seen = old.iter().any(|it| it.catch.id == catch.id && it.is_seen);
            let is_seen = was_seen || self.blobs.function_names().any(|name| *name == catch.function);
            if is_seen && !was_seen {
                self.notify(session, Notice::CatchSeen(catch.id));
            }
            self.agent.catches.push(Catching { session, catch, only, is_seen });
        }
        if waits_for_failures {
            self.watch_running_attempts();
        }
        self.cancel_alarm(Alarm::Catches(session));
        self.set_alarm(Alarm::Catches(session), lasts);
    }

    pub(super) fn end_catches(&mut self, session: PeerId) {
        self.agent.catches.retain(|catching| catching.session != session);
        self.cancel_alarm(Alarm::Catches(session));
        for ticket in self.attempts_where(|state| state.caught_by == Some(session)) {
            self.let_caught_go(ticket);
        }
    }

    /// A task that has already started can still raise.
    fn watch_running_attempts(&mut self) {
        let unmarked = self.attempts.iter().filter(|(_, attempt)| attempt.debug.lane().is_none());
        let mut running: Vec<_> = unmarked.filter_map(|(ticket, it)| Some((*ticket, it.worker()?))).collect();
        running.sort_unstable_by_key(|(ticket, _)| *ticket);
        for (ticket, worker) in running {
            let catches = self.catches_for(ticket);
            if catches.iter().any(|(_, catch)| catch.raises) {
                self.tell_tracer(worker, ToTracer::Watch { ticket, catches });
            }
        }
    }

    pub(super) fn catches_to_test(&mut self, ticket: Ticket) -> Option<Box<OfferDebug>> {
        if self.agent.catches.is_empty() {
            return None;
        }
        let tests = self.catches_for(ticket);
        for (session, catch) in tests.iter().filter(|(_, catch)| !catch.is_dotted()) {
            let own =
                self.agent.catches.iter_mut().find(|it| (it.session, it.catch.id) == (*session, catch.id));
            if own.is_some_and(|own| !std::mem::replace(&mut own.is_seen, true)) {
                self.notify(*session, Notice::CatchSeen(catch.id));
            }
        }
        (!tests.is_empty()).then(|| Box::new(OfferDebug::Test(tests)))
    }

    /// The catches that may yet take this attempt.
    fn catches_for(&self, ticket: Ticket) -> Vec<(PeerId, Catch)> {
        let attempt = &self.attempts[&ticket];
        let function = self.function_name(&attempt.spec.call);
        let free_for = |session| attempt.debug.session().is_none_or(|holder| holder == session);
        let covers = |it: &&Catching| it.only.as_ref().is_none_or(|jobs| jobs.contains(&attempt.spec.job));
        let matched = self.attempt_state(ticket).map_or(&[][..], |state| &state.matched);
        let is_new = |it: &&Catching| !matched.contains(&(it.session, it.catch.id));
        let relevant =
            self.agent.catches.iter().filter(|it| it.catch.may_name(function) && free_for(it.session));
        relevant.filter(covers).filter(is_new).map(|it| (it.session, it.catch.clone())).collect()
    }

    /// Unlike any other match, the attempt keeps its worker, where its failed frames are.
    pub(super) fn note_raised(&mut self, worker: WorkerId, ticket: Ticket, session: PeerId, catch: u32) {
        let is_wanted = self.is_working(ticket)
            && self.attempts[&ticket].worker() == Some(worker)
            && self.attempt_state(ticket).is_none_or(|state| state.caught_by.is_none())
            && self.catches_for(ticket).iter().any(|(its, it)| (*its, it.id) == (session, catch));
        if !is_wanted {
            return self.tell_tracer(worker, ToTracer::Take { ticket, take: false });
        }
        self.begin_wait(ticket);
        self.offer_match(ticket, session, catch);
    }

    pub(super) fn note_matched(&mut self, ticket: Ticket, session: PeerId, catch: u32) {
        if !self.is_working(ticket) {
            return self.remove_attempt(ticket);
        }
        self.leave_worker(ticket);
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        attempt.state = AttemptState::Preparing(1);
        self.offer_match(ticket, session, catch);
    }

    fn offer_match(&mut self, ticket: Ticket, session: PeerId, catch: u32) {
        let spec = &self.attempts[&ticket].spec;
        let (job, task) = (spec.job, spec.call.task);
        self.change_attempt(ticket, |state| {
            state.caught_by = Some(session);
            state.matched.push((session, catch));
        });
        if !self
            .agent
            .catches
            .iter()
            .any(|catching| (catching.session, catching.catch.id) == (session, catch))
        {
            return self.let_caught_go(ticket);
        }
        self.notify(session, Notice::Matched { ticket, catch, job, task });
        self.set_alarm(Alarm::Untaken(ticket), TAKE_PATIENCE);
    }

    pub(super) fn keep_match(&mut self, session: PeerId, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(|state| state.caught_by == Some(session)) {
            self.cancel_alarm(Alarm::Untaken(ticket));
            self.set_alarm(Alarm::Untaken(ticket), TAKE_PATIENCE);
        }
    }

    pub(super) fn take_caught(&mut self, session: PeerId, ticket: Ticket, take: bool) {
        if self.attempt_state(ticket).is_none_or(|state| state.caught_by != Some(session)) {
            return;
        }
        let is_attached = self.attempts[&ticket].debug.session() == Some(session);
        if take && is_attached && self.take_attempt(ticket, self.route_to(session)) {
            self.change_attempt(ticket, |state| _ = state.entry.get_or_insert((None, Reason::Caught)));
        } else if take {
            self.report_untaken(ticket, "another session has it");
        }
        self.let_caught_go(ticket);
    }

    /// Production must not wait for a session that is out of reach.
    pub(super) fn give_up_on_taker(&mut self, ticket: Ticket) {
        let silent = self.attempt_state(ticket).and_then(|state| state.caught_by);
        let its = self.agent.catches.iter().filter(|it| Some(it.session) == silent);
        let its: Vec<_> = its.map(|it| (it.session, it.catch.id)).collect();
        self.change_attempt(ticket, |state| state.matched.extend(its));
        self.report_untaken(ticket, "the session did not answer in time");
        self.let_caught_go(ticket);
    }

    /// The session ignores this if the task has stopped.
    pub(super) fn report_untaken(&mut self, ticket: Ticket, why: &str) {
        let Some(state) = self.attempt_state(ticket).filter(|state| !state.matched.is_empty()) else {
            return;
        };
        let attempt = &self.attempts[&ticket];
        if let Some(session) = state.caught_by.or(attempt.debug.lane()) {
            self.notify(session, Notice::Untaken(attempt.spec.call.task, why.into()));
        }
    }

    fn let_caught_go(&mut self, ticket: Ticket) {
        self.cancel_alarm(Alarm::Untaken(ticket));
        if self.attempt_state(ticket).is_some_and(|state| state.caught_by.is_some()) {
            self.change_attempt(ticket, |state| state.caught_by = None);
            match self.attempts[&ticket].worker() {
                Some(worker) => {
                    let take = self.attempts[&ticket].debug.is_awaited();
                    self.end_wait(ticket);
                    self.tell_tracer(worker, ToTracer::Take { ticket, take });
                }
                None => self.prerequisite_ready(ticket),
            }
        }
    }
}
