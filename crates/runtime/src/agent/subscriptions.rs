//! The sessions that have work here: their breakpoints, and what happens when they end.

use std::collections::hash_map::Entry;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Answer, Config, Marker, Notice, Pace, SessionRoute, ToTracer};
use hopstep_protocol::{JobId, PeerId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::fence::{Fence, LAST_WORD};
use crate::executor::AttemptState;
use crate::lanes::LaneId;
use crate::{Host, Runtime};

/// Waking from a rest costs a task a round trip to its session, so a node that has had work this lately stays awake.
const REST_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Subscription {
    pub config: Option<Config>,
    /// The session waits to hear that every tracer has the config.
    unacknowledged: bool,
    /// It has dropped its config, and must subscribe again for the next piece of work.
    is_resting: bool,
    /// Until the session has heard of that, what it sends is of no use.
    rest_unheard: bool,
    /// When one of its tasks was last offered to a worker, or was announced.
    pub used_at: Option<Duration>,
    pub expected: Option<super::spares::ExpectedStep>,
    pub haunts: super::haunts::Haunts,
    /// Attempts that must not start before the config is here.
    pub waiting: Vec<Ticket>,
    /// The tracers that know the session, and the version that each has confirmed.
    pub tracers: FxHashMap<WorkerId, Option<u64>>,
    /// Queries that tracers have yet to answer, by our id: the session's id, and the worker.
    pub queries: FxHashMap<u64, (u64, WorkerId)>,
    /// The saved jobs that were submitted here under its marker.
    pub submitted: FxHashSet<JobId>,
    pub fence: Fence,
}

impl<H: Host> Runtime<H> {
    pub(super) fn learn_route(&mut self, route: SessionRoute) {
        if !route.via.is_guest() && !self.agent.sessions.contains_key(&route.session) {
            self.host.route_hint(route.session, route.via);
        }
    }

    /// Makes sure that we hear of the session's edits and of its end. False if it has ended.
    pub(super) fn subscribe(&mut self, route: SessionRoute) -> bool {
        if let Some(subscription) = self.agent.sessions.get_mut(&route.session) {
            if std::mem::take(&mut subscription.is_resting) {
                self.host.set_idle(route.session, false);
                self.notify(route.session, Notice::Subscribe);
            }
            return true;
        }
        if self.agent.leases.has_ended(route.session) || !route.session.is_guest() {
            return false;
        }
        self.learn_route(route);
        self.host.hold_open(route.session, true);
        self.host.set_idle(route.session, false);
        self.agent.sessions.insert(route.session, Subscription::default());
        self.notify(route.session, Notice::Subscribe);
        true
    }

    /// For a question that went to every node. They must not all go on pinging the session.
    pub(super) fn answer_broadcast(&mut self, session: PeerId, answer: Notice) {
        if !self.agent.sessions.contains_key(&session) {
            self.host.set_idle(session, true);
        }
        self.notify(session, answer);
    }

    /// For a session that speaks to us itself.
    pub(super) fn welcome(&mut self, session: PeerId) -> SessionRoute {
        let route = self.route_to(session);
        self.subscribe(route);
        route
    }

    pub(super) fn config_version(&self, session: PeerId) -> Option<u64> {
        Some(self.agent.sessions.get(&session)?.config.as_ref()?.version)
    }

    pub(super) fn lacks_config(&self, ticket: Ticket) -> bool {
        let marker = self.attempts.get(&ticket).and_then(|attempt| attempt.debug.marker());
        marker.is_some_and(|&Marker { route: SessionRoute { session, .. }, version, .. }| {
            // A released runtime stops nothing, so it needs no breakpoints.
            let needs_none = version == 0 && self.agent.leases.is_released(session);
            !needs_none && self.config_version(session) < Some(version)
        })
    }

    pub(super) fn configure(&mut self, session: PeerId, config: Config) {
        self.forget_vacant_tracers(session);
        self.rest_if_unused(session);
        let Some(subscription) = self.agent.sessions.get_mut(&session).filter(|it| !it.rest_unheard) else {
            return self.notify(session, Notice::Configured(config.version));
        };
        let replaying_changed =
            subscription.config.as_ref().map_or(&Default::default(), |old| &old.replaying)
                != &config.replaying;
        (subscription.config, subscription.unacknowledged) = (Some(config), true);
        for worker in subscription.tracers.keys().copied().collect::<Vec<_>>() {
            self.send_config(session, worker);
        }
        self.trace_script(session);
        self.acknowledge(session);
        if replaying_changed {
            for ticket in self.attempts_where(|state| state.is_marked_by(session)) {
                self.review_replay(ticket);
            }
        }
        self.start_configured(session);
    }

    /// Lets those attempts go that no longer lack the config.
    pub(super) fn start_configured(&mut self, session: PeerId) {
        let Some(subscription) = self.agent.sessions.get_mut(&session) else { return };
        let waiting = std::mem::take(&mut subscription.waiting);
        let (behind, ready): (Vec<_>, Vec<_>) =
            waiting.into_iter().partition(|ticket| self.lacks_config(*ticket));
        self.agent.sessions.entry(session).and_modify(|subscription| subscription.waiting.extend(behind));
        ready.into_iter().for_each(|ticket| self.stop_awaiting_config(ticket));
    }

    pub(super) fn has_work_of(&self, session: PeerId) -> bool {
        self.agent.catches.iter().any(|catching| catching.session == session)
            || self.agent.guards.has_any_of(session)
            || self.agent.reservations.has_any_of(session)
            || self.agent.adoptions.is_watched_by(session)
            || !self.attempts_where(|state| state.is_marked_by(session)).is_empty()
            || !self.tasks_where(|owned| owned.debug.session() == Some(session)).is_empty()
    }

    /// A long session's work passes through every node, and its edits must not go on reaching them all.
    fn rest_if_unused(&mut self, session: PeerId) {
        let is_idle = |it: &Subscription| {
            it.config.is_some()
                && it.tracers.is_empty()
                && it.used_at.is_none_or(|at| self.now >= at + REST_AFTER)
        };
        let is_unused = !self.me.is_guest()
            && self.agent.sessions.get(&session).is_some_and(is_idle)
            && !self.has_work_of(session);
        if let Some(subscription) = self.agent.sessions.get_mut(&session).filter(|_| is_unused) {
            (subscription.config, subscription.is_resting, subscription.rest_unheard) = (None, true, true);
            self.host.set_idle(session, true);
            self.notify(session, Notice::Resting);
        }
    }

    pub(super) fn note_rest_heard(&mut self, session: PeerId) {
        self.agent.sessions.entry(session).and_modify(|subscription| subscription.rest_unheard = false);
    }

    fn stop_awaiting_config(&mut self, ticket: Ticket) {
        self.change_attempt(ticket, |state| state.setting_up = false);
        self.prerequisite_ready(ticket);
    }

    fn send_config(&mut self, session: PeerId, worker: WorkerId) {
        let config = self.agent.sessions.get(&session).and_then(|subscription| subscription.config.as_ref());
        let (version, breakpoints) =
            config.map(|config| (config.version, config.breakpoints.clone())).unwrap_or_default();
        self.tell_tracer(worker, ToTracer::Configure { session, version, breakpoints });
    }

    /// Makes the session known to a worker's tracer.
    pub(super) fn introduce(&mut self, session: PeerId, worker: WorkerId) {
        let Some(subscription) = self.agent.sessions.get_mut(&session) else { return };
        subscription.used_at = Some(self.now);
        if let Entry::Vacant(unknown) = subscription.tracers.entry(worker) {
            unknown.insert(None);
            self.send_config(session, worker);
        }
    }

    pub(super) fn note_configured(&mut self, session: PeerId, worker: WorkerId, version: u64) {
        let subscription = self.agent.sessions.get_mut(&session);
        if let Some(confirmed) = subscription.and_then(|subscription| subscription.tracers.get_mut(&worker)) {
            *confirmed = Some(version);
        }
        self.acknowledge(session);
    }

    pub(super) fn forget_tracer(&mut self, session: PeerId, worker: WorkerId) {
        self.agent
            .sessions
            .entry(session)
            .and_modify(|subscription| _ = subscription.tracers.remove(&worker));
        self.acknowledge(session);
    }

    fn acknowledge(&mut self, session: PeerId) {
        let Some(subscription) = self.agent.sessions.get_mut(&session) else { return };
        let Some(version) = subscription.config.as_ref().map(|config| config.version) else { return };
        let everywhere = subscription.tracers.values().all(|confirmed| *confirmed >= Some(version));
        if everywhere && std::mem::take(&mut subscription.unacknowledged) {
            self.notify(session, Notice::Configured(version));
        }
    }

    pub(crate) fn debugger_lost_worker(&mut self, worker: WorkerId) {
        self.agent.arming.retain(|_, from| *from != worker);
        self.agent.warm.remove(&worker);
        self.agent.importing.remove(&worker);
        for session in self.agent.sessions.keys().copied().collect::<Vec<_>>() {
            let Some(subscription) = self.agent.sessions.get_mut(&session) else { continue };
            let unanswered: Vec<_> =
                subscription.queries.extract_if(|_, (_, asked)| *asked == worker).collect();
            for (_, (id, _)) in unanswered {
                self.notify(session, Notice::Answer(id, Answer::Gone));
            }
            self.forget_tracer(session, worker);
        }
        self.fail_follows_held_by(worker);
    }

    /// Lets all of the session's work run on as if it had never been marked. Nothing else removes its marker.
    pub(super) fn end_session(&mut self, session: PeerId) {
        self.agent.leases.note_end(session);
        self.drop_subscription(session);
    }

    pub(super) fn drop_subscription(&mut self, session: PeerId) {
        debug_assert!(self.agent.leases.has_ended(session) || !self.has_work_of(session));
        self.end_catches(session);
        self.end_guards(session);
        let Some(subscription) = self.agent.sessions.remove(&session) else { return };
        self.host.hold_open(session, false);
        for ticket in self.attempts_where(|state| state.is_marked_by(session)) {
            self.unmark_attempt(ticket);
        }
        self.unmark_tasks(session);
        for step in self
            .agent
            .followed
            .keys()
            .filter(|(owner, _)| *owner == session)
            .map(|key| key.1)
            .collect::<Vec<_>>()
        {
            self.unfollow(session, step);
        }
        self.agent.arming.retain(|(owner, _), _| *owner != session);
        self.end_adoptions(session);
        subscription.waiting.into_iter().for_each(|ticket| self.stop_awaiting_config(ticket));
        for &worker in subscription.tracers.keys() {
            self.tell_tracer(worker, ToTracer::End { session });
        }
        let lane = LaneId::Session(session);
        for worker in self.workers_where(|worker| worker.lane == lane && worker.alive > 0) {
            self.tell_tracer(worker, ToTracer::End { session });
        }
        self.drain_lane(lane);
        self.resume_attaches();
    }

    pub(super) fn unmark_attempt(&mut self, ticket: Ticket) {
        self.free_launches(ticket, None);
        self.change_attempt(ticket, |state| {
            (state.marker, state.entry, state.step, state.tracing) = (None, None, None, Pace::Normal);
            (state.traced, state.setting_up, state.replaying) = (false, false, false);
            state.landings.clear();
        });
        match self.attempt_state(ticket).map(|state| (state.cancelled, state.orphan)) {
            Some((true, _)) => return self.carry_out_abort(ticket),
            Some((false, true)) => return self.give_up(ticket, None),
            _ => {}
        }
        let waiting = |state| matches!(state, AttemptState::Queued { .. } | AttemptState::Offered { .. });
        if self.attempts.get(&ticket).is_some_and(|attempt| waiting(attempt.state)) && self.unschedule(ticket)
        {
            self.enqueue(ticket, true);
        }
    }

    fn unmark_tasks(&mut self, session: PeerId) {
        let (mut executors, vouched_until) = (Vec::new(), self.now + LAST_WORD);
        for task in self.tasks_where(|owned| owned.debug.session() == Some(session)) {
            executors.extend(self.owned[&task].peer());
            self.save_marker(task, None);
            self.change_task(task, |state| (state.marker, state.vouched_until) = (None, vouched_until));
            self.open_gates(task, |state| (state.held, state.asking, state.inquiry) = Default::default());
        }
        // A client's word is not believed.
        executors.retain(|_| !self.me.is_guest());
        executors.sort_unstable();
        executors.dedup();
        executors.into_iter().for_each(|peer| self.tell_agent(peer, AgentMessage::Ended(session)));
    }
}
