//! Letting a step go first, where an ordered `wait` at any depth would keep it from landing until a pause ends.
//!
//! While a step is under way, its session sends round after round of a search down the step's held waits, as in
//! deadlock detection. A round leaves nothing behind, so nothing is to be undone when the step ends.
//!
//! A round may have lain in a frozen node's socket. So a wait that it finds gives way only once the session has said,
//! just now, that the step is still under way. Nothing else lets a step decide a race.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, Pace, ReaderSearch, Round, StepId, Token};
use hopstep_protocol::limits::ASSURANCE;
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket};
use rustc_hash::FxHashSet;

use super::state::{AttemptRecord, RequestRecord};
use crate::executor::Attempt;
use crate::owner::OwnedState;
use crate::requests::Goal;
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(super) fn urge_step(&mut self, session: PeerId, step: StepId, follows: bool, number: u64) {
        let round = Round { token: Token { route: self.route_to(session), step }, number };
        if follows {
            for object in self.agent.followed.get(&(session, step)).cloned().unwrap_or_default() {
                if self.is_pending(object) {
                    self.urge_object(object, round);
                } else {
                    self.search_for_reader(ReaderSearch { object, round, peers: vec![self.me], next: 0 });
                }
            }
            return;
        }
        // A step from elsewhere stops an attempt where it is, so no wait of that attempt is in its way.
        let takes_it = |state: &AttemptRecord| state.step == Some(step) && !state.awaits_landing;
        for ticket in self.attempts_where(|state| state.is_marked_by(session) && takes_it(state)) {
            self.urge_attempt(ticket, round);
        }
        for task in self.tasks_where(|owned| owned.debug.token().is_some_and(|token| token.step == step)) {
            self.urge_arguments(task, round);
        }
    }

    pub(super) fn urge_object(&mut self, id: ObjectId, round: Round) {
        if let Some(job) = JobId::with_result(id).filter(|job| self.saved.running_mut(*job).is_some()) {
            let tops = self.tasks_where(|owned| owned.spec.job == job && owned.launcher.is_none());
            let results: Vec<_> = tops.iter().flat_map(|task| self.owned[task].spec.call.results()).collect();
            return results.into_iter().filter(|top| *top != id).for_each(|top| self.urge_object(top, round));
        }
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.outcome.is_none()) else {
            return;
        };
        let Some(watch) = object.debug.watch.as_mut().filter(|it| it.time.clock.pace >= Pace::Stopped) else {
            return;
        };
        if watch.urged.replace(round.number) == Some(round.number) {
            return;
        }
        let (producer, source) = (object.task, watch.paced_by);
        let onward = AgentMessage::Urge { object: id, round };
        match producer.and_then(|task| Some((task, self.owned.get(&task)?.state))) {
            Some((task, OwnedState::Sent(executor))) => {
                self.tell_agent(executor, AgentMessage::UrgeAttempt { task, round })
            }
            Some((_, OwnedState::Inherited(maker))) => self.tell_agent(maker, onward),
            Some((task, _)) => self.urge_arguments(task, round),
            None => source.into_iter().for_each(|peer| self.tell_agent(peer, onward.clone())),
        }
    }

    /// Through the inbox, as a chain of arguments can be very long.
    fn urge_arguments(&mut self, task: TaskId, round: Round) {
        for object in self.owned[&task].spec.call.deps.clone() {
            self.tell_agent(self.me, AgentMessage::Urge { object, round });
        }
    }

    pub(super) fn urge_producer(&mut self, owner: PeerId, task: TaskId, round: Round) {
        if let Some(ticket) = self.attempts.ticket_of(owner, task) {
            self.urge_attempt(ticket, round);
        }
    }

    fn held_requests(&self, by: Ticket) -> impl Iterator<Item = u64> + '_ {
        let is_stopped = self.attempt_state(by).is_some_and(|state| state.time.clock.pace >= Pace::Stopped);
        let is_held = move |state: &RequestRecord| {
            state.timer.pace >= Pace::Stopped || is_stopped && state.order.is_some_and(|it| it.is_queued())
        };
        self.requests
            .iter()
            .filter(move |(_, it)| it.by == by && it.debug.0.as_deref().is_some_and(is_held))
            .map(|(key, _)| *key)
    }

    fn urge_attempt(&mut self, ticket: Ticket, round: Round) {
        for key in self.held_requests(ticket).collect::<Vec<_>>() {
            let Some(request) = self.requests.get(&key) else { continue };
            if matches!(request.goal, Goal::Ready { count, ready } if ready >= count) {
                let Token { route, step } = round.token;
                self.learn_route(route);
                self.notify(route.session, Notice::Stuck { step, request: key, asked_at: self.now });
            } else {
                request.objects.clone().into_iter().for_each(|object| self.urge_object(object, round));
            }
        }
    }

    pub(super) fn let_step_go_first(&mut self, key: u64, asked_at: Duration) {
        if self.now < asked_at.saturating_add(ASSURANCE) {
            self.set_urged(key, true);
            self.try_finish(key);
            self.set_urged(key, false);
        }
    }

    fn set_urged(&mut self, key: u64, urged: bool) {
        if let Some(state) = self.requests.get_mut(&key).and_then(|request| request.debug.0.as_mut()) {
            state.urged = urged;
        }
    }

    /// Whether one of these is the ref, or leads to a value with it inside.
    fn leads_to(&self, refs: impl Iterator<Item = ObjectId>, id: ObjectId) -> bool {
        let (mut unvisited, mut seen) = (Vec::from_iter(refs), FxHashSet::default());
        while let Some(other) = unvisited.pop().filter(|_| !seen.contains(&id)) {
            if seen.insert(other) {
                unvisited.extend(self.outcome(other).into_iter().flat_map(Outcome::refs));
            }
        }
        seen.contains(&id)
    }

    /// A shared worker's refs are those of all its tasks. Each task has only what it was given or has made.
    fn may_keep(&self, ticket: Ticket, attempt: &Attempt, id: ObjectId) -> bool {
        let Some(worker) = attempt.worker().and_then(|worker| self.workers.get(&worker)) else {
            return false;
        };
        let granted = || worker.grants.keys().copied();
        let made = granted().filter(|id| self.objects.get(id).is_some_and(|it| it.maker == Some(ticket)));
        let is_own = || self.leads_to(made.chain(attempt.given_refs()), id);
        self.leads_to(granted(), id) && (ticket == Ticket::CLIENT || !worker.profile.is_shared || is_own())
    }

    /// The attempts and the unsent tasks here that have the ref, and so may come to read it.
    fn holders(&self, id: ObjectId) -> (Vec<Ticket>, Vec<TaskId>) {
        let maker = self.objects.get(&id).and_then(|object| object.maker);
        let has_it = |ticket: Ticket, attempt: &Attempt| {
            let was_given = attempt.debug.0.as_ref().is_some_and(|state| state.refs.is_new_name(id));
            was_given
                || (maker == Some(ticket) || attempt.debug.marker().is_some())
                    && self.may_keep(ticket, attempt, id)
                || attempt.spec.call.refs().any(|other| other == id)
        };
        // No step lands in a client that is not under `hopstep debug`.
        let can_land =
            |ticket| self.is_working(ticket) && (ticket != Ticket::CLIENT || self.route_of(ticket).is_some());
        let attempts = self.attempts.iter().filter(|(ticket, it)| has_it(**ticket, it) && can_land(**ticket));
        let tasks =
            self.tasks_where(|it| it.peer().is_none() && it.spec.call.refs().any(|other| other == id));
        (attempts.map(|(ticket, _)| *ticket).collect(), tasks)
    }

    /// A followed result that is ready is stuck only if all who have it are, so the search visits each peer in turn.
    pub(super) fn search_for_reader(&mut self, mut search: ReaderSearch) {
        let (object, round) = (search.object, search.round);
        let (attempts, tasks) = self.holders(object);
        let is_free = |ticket: &Ticket| {
            !self.attempts[ticket].debug.is_paused() && self.held_requests(*ticket).next().is_none()
        };
        let is_held = |task: &TaskId| {
            self.owned[task].debug.state.as_ref().is_some_and(|it| it.hold.result >= Pace::Stopped)
        };
        if attempts.iter().any(is_free) || !tasks.iter().all(is_held) {
            return;
        }
        let borrowers = self.borrowers(object).into_iter().filter(|peer| !search.peers.contains(peer));
        search.peers.extend(borrowers.collect::<Vec<_>>());
        search.next = search.next.saturating_add(1);
        match search.peers.get(search.next as usize) {
            Some(&peer) => self.tell_agent(peer, AgentMessage::FindReader(search)),
            None => {
                for peer in search.peers {
                    self.tell_agent(peer, AgentMessage::UrgeHolders { object, round });
                }
            }
        }
    }

    pub(super) fn urge_holders(&mut self, object: ObjectId, round: Round) {
        let (attempts, tasks) = self.holders(object);
        tasks.into_iter().for_each(|task| self.urge_arguments(task, round));
        attempts.into_iter().for_each(|ticket| self.urge_attempt(ticket, round));
    }
}
