//! Debug workers that are forked before their task comes, and meanwhile import its modules.

use std::time::Duration;

use hopstep_protocol::debug::{SessionRoute, Spare};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{BlobId, Call, PeerId, Ticket, WorkerId};

use crate::{Host, Runtime};

/// For this long after a `Prepare`, other tasks leave a worker empty for the session's step.
const EXPECTED_FOR: Duration = Duration::from_secs(30);
/// However many sessions may step here, few do so at once.
const MOST_EXPECTED: usize = 2;
/// The node's own thread reads a function's pickle for its modules.
const MOST_READ_BYTES: usize = 64 << 10;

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
        (subscription.used_at, subscription.expected_until) = (Some(self.now), self.now + EXPECTED_FOR);
        let (vacant, now) = (self.vacant_workers(spare.code), self.now);
        if self.blobs.get(spare.code).is_none() {
            // The next stop asks again.
            self.send(from, Message::NeedBlob(spare.code));
        } else if vacant.len() < self.expected_steps() {
            self.fork_spare(route.session, spare);
        } else if let Some(warmest) = vacant.into_iter().max_by_key(|id| self.workers[id].idle_since) {
            self.workers.entry(warmest).and_modify(|worker| worker.idle_since = now);
        }
    }

    pub(super) fn expected_steps(&self) -> usize {
        self.agent.sessions.values().filter(|it| self.now < it.expected_until).take(MOST_EXPECTED).count()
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
