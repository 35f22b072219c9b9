//! Debug workers that are forked before their task comes, and meanwhile import its modules.
//!
//! A debug worker serves one session and one client, and ends with the session.

use std::time::Duration;

use hopstep_protocol::debug::{SessionRoute, Spare};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{Profile, ToWorker};
use hopstep_protocol::{Call, PeerId, Ticket, WorkerId};

use super::Alarm;
use super::haunts::AFTER_STOP;
use crate::lanes::LaneId;
use crate::{Host, Runtime};

/// For this long after a `Prepare`, a worker is kept empty for the session's step.
const EXPECTED_FOR: Duration = Duration::from_secs(30);
/// The node's own thread reads a function's pickle for its modules.
const MOST_READ_BYTES: usize = 64 << 10;

/// A step that is likely to land here.
pub struct ExpectedStep {
    until: Duration,
    spare: Spare,
    /// The attempt that the last one came with. The next can have its worker afterwards.
    came_with: Option<Ticket>,
}

impl<H: Host> Runtime<H> {
    pub(super) fn spare_for(&self, call: &Call) -> Spare {
        let group = self.blobs.get(call.function.group).filter(|group| group.bytes.len() <= MOST_READ_BYTES);
        let modules = group.map(|group| hopstep_pickled::modules(&group.bytes)).unwrap_or_default();
        Spare { profile: Profile::of(call, false), modules }
    }

    pub(super) fn expect_step(&mut self, from: PeerId, route: SessionRoute, spare: Spare) {
        if self.slots == 0 || !self.subscribe(route) {
            return;
        }
        let Some(subscription) = self.agent.sessions.get_mut(&route.session) else { return };
        let (profile, now) = (spare.profile.clone(), self.now);
        subscription.used_at = Some(now);
        subscription.expected = Some(ExpectedStep { until: now + EXPECTED_FOR, spare, came_with: None });
        if self.blobs.get(profile.code).is_none() {
            // The next stop asks again.
            return self.send(from, Message::NeedBlob(profile.code));
        }
        let warmest = self.vacant_workers(route.session, &profile).next();
        match warmest.and_then(|id| self.workers.get_mut(&id)) {
            Some(worker) => worker.idle_since = now,
            None => self.top_up_spare(route.session),
        }
    }

    /// The spare that the session's next step would need.
    fn expected_spare(&self, session: PeerId) -> Option<&Spare> {
        let ExpectedStep { until, spare, came_with } =
            self.agent.sessions.get(&session)?.expected.as_ref()?;
        let is_here = came_with.is_some_and(|ticket| self.attempts.contains_key(&ticket));
        (self.now < *until && !is_here).then_some(spare)
    }

    /// If the worker was there for a step, and another task has taken it, it is replaced.
    pub(super) fn note_worker_taken(&mut self, session: PeerId, ticket: Ticket) {
        let expected = self.agent.sessions.get_mut(&session).and_then(|it| it.expected.as_mut());
        if let Some(expected) = expected.filter(|_| self.attempts[&ticket].debug.is_awaited()) {
            expected.came_with = Some(ticket);
        }
        if self.expected_spare(session).is_some() {
            self.set_alarm(Alarm::Spare(session), AFTER_STOP);
        }
    }

    pub(super) fn top_up_spare(&mut self, session: PeerId) {
        if let Some(spare) = self.expected_spare(session).cloned() {
            self.fork_spare(session, spare);
        }
    }

    /// An attempt's worker starts while the breakpoints are on their way.
    pub(super) fn fork_ahead_for(&mut self, session: PeerId, ticket: Ticket) {
        let call = &self.attempts[&ticket].spec.call;
        if self.lanes.count_workers(LaneId::Session(session)) == 0 && !call.options.process().shared {
            self.fork_spare(session, self.spare_for(call));
        }
    }

    fn vacant_workers(&self, session: PeerId, profile: &Profile) -> impl Iterator<Item = WorkerId> {
        self.lanes.idle(LaneId::Session(session)).filter(move |id| self.workers[id].profile == *profile)
    }

    fn fork_spare(&mut self, session: PeerId, Spare { profile, modules }: Spare) {
        let is_wanted = !profile.is_shared && self.vacant_workers(session, &profile).next().is_none();
        if !is_wanted || self.blobs.get(profile.code).is_none() {
            return;
        }
        let id = self.fork_worker(LaneId::Session(session), profile);
        self.workers.entry(id).and_modify(|worker| worker.was_spare = true);
        if !modules.is_empty() {
            self.agent.importing.insert(id, modules.clone());
        }
        self.host.tell(id, ToWorker::Import(modules));
    }

    /// No attempt waits for an import that it would not have made itself, as that may never end.
    pub(crate) fn end_spares_unfit_for(&mut self, ticket: Ticket) {
        let attempt = &self.attempts[&ticket];
        let Some(session) = attempt.debug.lane().filter(|_| !self.agent.importing.is_empty()) else { return };
        let Spare { profile, modules: needed } = self.spare_for(&attempt.spec.call);
        let is_unfit =
            |id: &WorkerId| self.agent.importing.get(id).is_some_and(|its| !needed.starts_with(its));
        let unfit: Vec<_> = self.vacant_workers(session, &profile).filter(is_unfit).collect();
        unfit.into_iter().for_each(|id| self.kill(id));
    }

    /// Whether an attempt's worker has its function loaded, so that its callers' timers need not stop meanwhile.
    pub(super) fn is_warm_for(&self, ticket: Ticket) -> bool {
        let attempt = &self.attempts[&ticket];
        let groups = attempt.worker().and_then(|worker| self.agent.warm.get(&worker));
        groups.is_some_and(|groups| groups.contains(&attempt.spec.call.function.group))
    }

    pub(super) fn note_warm(&mut self, ticket: Ticket) {
        let attempt = &self.attempts[&ticket];
        if let Some(worker) = attempt.worker() {
            self.agent.warm.entry(worker).or_default().insert(attempt.spec.call.function.group);
        }
    }

    /// An edit need not wake an empty worker, which is introduced again with its next task.
    pub(super) fn forget_vacant_tracers(&mut self, session: PeerId) {
        let Some(subscription) = self.agent.sessions.get_mut(&session) else { return };
        for id in self.lanes.idle(LaneId::Session(session)).filter(|id| self.workers[id].alive == 0) {
            subscription.tracers.remove(&id);
        }
    }
}
