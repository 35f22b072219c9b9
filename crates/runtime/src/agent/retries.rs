//! The owner's side of adoption: asking the session before a retry, and sending a launch to each offer at its place in turn.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{AttemptAt, Config, Fate, Hold, Notice, Place, Relaunch, StepError, Survivor};
use hopstep_protocol::{Outcome, PeerId, TaskId, Ticket};

use crate::owner::{Mishap, Owned, OwnedState};
use crate::{Host, Runtime};

pub enum Clearance {
    Go,
    Adopt(PeerId),
    Wait,
}

impl<H: Host> Runtime<H> {
    pub(super) fn survivors(&self, session: PeerId) -> &[Survivor] {
        let config = self.agent.sessions.get(&session).and_then(|subscription| subscription.config.as_ref());
        config.map_or(&[], |config| &config.survivors)
    }

    fn offers(&self, session: PeerId) -> &[(Place, AttemptAt)] {
        let config = self.agent.sessions.get(&session).and_then(|subscription| subscription.config.as_ref());
        config.map_or(&[], |config| &config.offers)
    }

    /// Only this node can tell the session which of its attempts are still there to be adopted.
    pub(super) fn check_new_offers(&mut self, session: PeerId, config: &Config) {
        let own = |offers: &[(Place, AttemptAt)]| -> BTreeSet<_> {
            offers.iter().filter(|(_, at)| at.peer == self.me).map(|(_, at)| at.ticket).collect()
        };
        for ticket in &own(&config.offers) - &own(self.offers(session)) {
            let runs =
                self.is_working(ticket) && self.route_of(ticket).is_some_and(|it| it.session == session);
            if !runs && !self.agent.kept.contains_key(&ticket) {
                self.notify(session, Notice::Over(ticket));
            }
        }
    }

    pub(super) fn withdraw_offer(&mut self, session: PeerId, ticket: Ticket) {
        if self.is_on_offer(session, ticket) {
            self.notify(session, Notice::Over(ticket));
        }
    }

    pub(super) fn is_on_offer(&self, session: PeerId, ticket: Ticket) -> bool {
        self.offers(session).iter().any(|(_, at)| (at.peer, at.ticket) == (self.me, ticket))
    }

    /// An attempt outlives a lost channel or an earlier owner, and only the session knows if it is paused.
    /// So a retry that has a `cost` is paid for only once there is nothing to adopt.
    pub(crate) fn defers_retry(&mut self, task: TaskId, mishap: Mishap, cost: Option<&Outcome>) -> bool {
        let Some(owned) = self.owned.get_mut(&task) else { return false };
        let may_live = owned.is_inherited()
            || mishap == Mishap::MachineLost && owned.peer().is_some_and(|on| !self.peers.is_gone(on));
        let Some(state) = &mut owned.debug.state else { return false };
        state.owed = cost.filter(|_| may_live && state.marker.is_some()).cloned();
        state.owed.is_some()
    }

    /// For a task that is to run. It fails if it owes a retry and has none left.
    fn pay_for_retry(&mut self, task: TaskId) -> Clearance {
        let Some(owned) = self.owned.get_mut(&task) else { return Clearance::Wait };
        let Some(error) = owned.debug.state.as_mut().and_then(|state| state.owed.take()) else {
            return Clearance::Go;
        };
        let max_retries = owned.spec.call.options.max_retries;
        if owned.retries_used < max_retries {
            owned.retries_used += u32::from(max_retries != u32::MAX);
            return Clearance::Go;
        }
        self.debugger_mishap(task, Mishap::MachineLost, &error, false);
        self.fail(task, error);
        Clearance::Wait
    }

    pub(crate) fn debugger_mishap(&mut self, task: TaskId, mishap: Mishap, error: &Outcome, retry: bool) {
        let Some(owned) = self.owned.get_mut(&task).filter(|owned| owned.debug.state.is_some()) else {
            return;
        };
        let (failed, on, child_step) = (owned.attempt, owned.peer(), owned.debug.token());
        let fate = match (owned.state, mishap) {
            (OwnedState::Inherited(_), _) => Fate::Ownerless,
            (_, Mishap::MachineLost) if on.is_some_and(|on| !self.peers.is_gone(on)) => Fate::CutOff,
            (_, Mishap::MachineLost) => Fate::Lost,
            _ => Fate::Ended,
        };
        let loss = !matches!(mishap, Mishap::Raised | Mishap::TimedOut);
        let why = if let Outcome::Failed(_, why) = error {
            why.clone()
        } else {
            format!("task {task} raised an exception")
        };
        let was_evicted = mishap == Mishap::MachineLost && on.is_some_and(|on| self.peers.is_gone(on));
        if let Some(state) = &mut owned.debug.state {
            (state.was_evicted, state.tried) = (was_evicted, Vec::new());
        }
        let Some(marker) = owned.debug.marker_mut() else { return };
        (marker.step, marker.adopt, marker.after_loss) = (None, None, loss);
        let session = marker.route.session;
        let follows = if loss { self.tokens_on_results(task) } else { Vec::new() };
        for token in child_step.into_iter().chain(follows) {
            self.fail_step(
                token,
                if loss { StepError::MachineLost } else { StepError::TaskFinished },
                why.clone(),
            );
        }
        if retry {
            self.ask_to_retry(task, failed, on, fate, why);
        } else if mishap != Mishap::Raised {
            self.notify(session, Notice::GaveUp { task, why });
        }
    }

    pub(super) fn ask_to_retry(
        &mut self,
        task: TaskId,
        failed: u32,
        on: Option<PeerId>,
        fate: Fate,
        why: String,
    ) {
        let Some(marker) = self.owned[&task].debug.marker() else { return };
        let (session, place) = (marker.route.session, marker.place);
        self.tell_evictions(session);
        self.notify(session, Notice::Retrying { task, place, failed, on, fate, why });
        self.change_task(task, |state| state.asking = true);
    }

    pub(super) fn allow_retry(&mut self, session: PeerId, task: TaskId, last: u32) {
        let is_asking =
            |owned: &&mut Box<Owned>| owned.debug.session() == Some(session) && owned.peer().is_none();
        if let Some(owned) = self.owned.get_mut(&task).filter(is_asking) {
            owned.attempt = owned.attempt.max(last.saturating_add(1));
            let version = self.config_version(session).unwrap_or_default();
            self.open_gates(task, |state| {
                state.asking = false;
                state.marker.iter_mut().for_each(|marker| marker.version = version);
            });
        }
    }

    #[inline]
    pub(crate) fn clear_for_dispatch(&mut self, task: TaskId) -> Clearance {
        if self.agent.is_dormant() { Clearance::Go } else { self.find_clearance(task) }
    }

    #[cold]
    fn find_clearance(&mut self, task: TaskId) -> Clearance {
        let Some(state) = &self.owned[&task].debug.state else { return Clearance::Go };
        if state.held || state.asking || self.waits_out_last_word(task) {
            return Clearance::Wait;
        }
        let Some(session) = self.owned[&task].debug.session() else {
            self.change_task(task, |state| state.reported = Hold::default());
            return self.pay_for_retry(task);
        };
        self.find_place(task);
        if self.asks_for_place(task) {
            return Clearance::Wait;
        }
        let next = self.next_offer(session, task);
        let version = next.and(self.config_version(session)).unwrap_or_default();
        let expected = self.hold_of_first_attempt(session, task, next);
        self.change_task(task, |state| {
            state.tried.extend(next);
            state.reported = expected.unwrap_or(state.reported);
            if let Some(marker) = &mut state.marker {
                (marker.adopt, marker.version) = (next.map(|at| at.ticket), marker.version.max(version));
            }
        });
        if let Some(at) = next {
            return Clearance::Adopt(at.peer);
        }
        self.report_relaunch(session, task);
        self.pay_for_retry(task)
    }

    fn next_offer(&self, session: PeerId, task: TaskId) -> Option<AttemptAt> {
        let state = self.owned[&task].debug.state.as_ref()?;
        let place = state.marker.as_ref()?.place;
        let offers = self.offers(session).iter().filter(|(its, _)| *its == place).map(|(_, at)| *at);
        // News that the offer's node has joined may not be here yet.
        offers
            .filter(|at| !at.peer.is_guest() && !self.peers.is_gone(at.peer))
            .find(|at| !state.tried.contains(at))
    }

    /// A retry on its way to a paused task has launched something else. The session knows if it looks like that task.
    fn report_relaunch(&mut self, session: PeerId, task: TaskId) {
        let owned = &self.owned[&task];
        let is_replaying = |by| self.attempt_state(by).is_some_and(|state| state.replaying);
        let Some(marker) = owned.debug.marker().filter(|_| owned.launcher.is_some_and(is_replaying)) else {
            return;
        };
        let Some(parent) = marker.lineage.last().map(|hop| hop.who.place) else { return };
        let (place, turn, function) =
            (marker.place, marker.turn, self.function_name(&owned.spec.call).into());
        self.notify(session, Notice::Relaunched(Relaunch { task, parent, place, turn, function }));
    }
}
