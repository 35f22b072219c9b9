//! Debug workers that are forked before their task comes, and meanwhile import its modules.

use std::time::Duration;

use hopstep_protocol::debug::{SessionRoute, Spare};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{BlobId, Call, PeerId, Ticket, WorkerId};

use super::Alarm;
use super::haunts::AFTER_STOP;
use crate::{Host, Runtime};

/// For this long after a `Prepare`, other tasks leave a worker empty for the session's step.
const EXPECTED_FOR: Duration = Duration::from_secs(30);
/// However many sessions may step here, few do so at once.
const MOST_EXPECTED: usize = 2;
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
    pub(super) fn modules_of(&self, call: &Call) -> Vec<String> {
        let group = self.blobs.get(call.function.group).filter(|group| group.bytes.len() <= MOST_READ_BYTES);
        group.map(|group| hopstep_pickled::modules(&group.bytes)).unwrap_or_default()
    }

    pub(super) fn expect_step(&mut self, from: PeerId, route: SessionRoute, spare: Spare) {
        if self.slots == 0 || !self.subscribe(route) {
            return;
        }
        let Some(subscription) = self.agent.sessions.get_mut(&route.session) else { return };
        let (code, now) = (spare.code, self.now);
        subscription.used_at = Some(now);
        subscription.expected = Some(ExpectedStep { until: now + EXPECTED_FOR, spare, came_with: None });
        if self.blobs.get(code).is_none() {
            // The next stop asks again.
            return self.send(from, Message::NeedBlob(code));
        }
        if let Some(warmest) =
            self.vacant_workers(code).into_iter().max_by_key(|id| self.workers[id].idle_since)
        {
            self.workers.entry(warmest).and_modify(|worker| worker.idle_since = now);
        }
        self.top_up_spares(code);
    }

    pub(super) fn expected_steps(&self, code: BlobId) -> impl Iterator<Item = (PeerId, &Spare)> {
        let expected = self.agent.sessions.iter().filter_map(move |(session, subscription)| {
            let ExpectedStep { until, spare, came_with } = subscription.expected.as_ref()?;
            let is_here = came_with.is_some_and(|ticket| self.attempts.contains_key(&ticket));
            (self.now < *until && spare.code == code && !is_here).then_some((*session, spare))
        });
        expected.take(MOST_EXPECTED)
    }

    /// If the worker was there for another step, it is replaced.
    pub(super) fn note_worker_taken(&mut self, session: PeerId, ticket: Ticket) {
        let attempt = &self.attempts[&ticket];
        let expected = self.agent.sessions.get_mut(&session).and_then(|it| it.expected.as_mut());
        if let Some(expected) = expected.filter(|_| attempt.debug.is_awaited()) {
            expected.came_with = Some(ticket);
        }
        let code = attempt.spec.call.code;
        if self.expected_steps(code).next().is_some() {
            self.set_alarm(Alarm::Spares(code), AFTER_STOP);
        }
    }

    pub(super) fn top_up_spares(&mut self, code: BlobId) {
        let unserved = self.expected_steps(code).nth(self.vacant_workers(code).len());
        if let Some((session, spare)) = unserved.filter(|_| self.blobs.get(code).is_some()) {
            self.fork_spare(session, spare.clone());
        }
    }

    /// An attempt's worker starts while the breakpoints are on their way.
    pub(super) fn fork_ahead_for(&mut self, session: PeerId, ticket: Ticket) {
        let call = &self.attempts[&ticket].spec.call;
        let has_worker = self.lanes.iter().any(|it| it.session == Some(session) && !it.workers.is_empty());
        if !has_worker && self.blobs.get(call.code).is_some() && self.vacant_workers(call.code).is_empty() {
            self.fork_spare(session, Spare { code: call.code, modules: self.modules_of(call) });
        }
    }

    fn vacant_workers(&self, code: BlobId) -> Vec<WorkerId> {
        let debug_workers = self.lanes[1..].iter().flat_map(|lane| &lane.workers);
        debug_workers.copied().filter(|id| self.workers[id].is_vacant_for(code)).collect()
    }

    fn fork_spare(&mut self, session: PeerId, Spare { code, modules }: Spare) {
        let id = self.fork_worker(code);
        self.lane_mut(Some(session)).workers.push(id);
        self.workers.entry(id).and_modify(|worker| worker.was_spare = true);
        if !modules.is_empty() {
            self.agent.importing.insert(id, modules.clone());
        }
        self.host.tell(id, ToWorker::Import(modules));
    }

    /// No attempt waits for an import that it would not have made itself, as that may never end.
    pub(crate) fn end_spares_unfit_for(&mut self, ticket: Ticket) {
        if self.agent.importing.is_empty() {
            return;
        }
        let call = &self.attempts[&ticket].spec.call;
        let (needed, mut unfit) = (self.modules_of(call), self.vacant_workers(call.code));
        unfit.retain(|id| self.agent.importing.get(id).is_some_and(|modules| !needed.starts_with(modules)));
        unfit.into_iter().for_each(|id| self.drain(id));
    }
}
