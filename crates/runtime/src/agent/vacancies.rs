//! Debug workers between tasks.
//!
//! A debug worker serves one session at a time. While it is empty, any session with the same code may take it, so a
//! node forks as many as it has marked tasks at once, however many sessions pass through.

use std::time::Duration;

use hopstep_protocol::debug::ToTracer;
use hopstep_protocol::{PeerId, Ticket, WorkerId};

use super::Alarm;
use crate::{Host, Runtime};

/// One in this many of a node's debug workers is kept empty for a task that a step waits for, up to a limit.
const RESERVE_ONE_IN: usize = 6;
const MOST_RESERVED: usize = 3;
/// Ending a process takes milliseconds of CPU, and production would feel dozens at once.
const DISMISS_EVERY: Duration = Duration::from_millis(20);

impl<H: Host> Runtime<H> {
    /// Moves another session's empty worker to this lane, unless that is production's.
    pub(crate) fn take_vacant_worker(&mut self, lane: usize, ticket: Ticket) -> Option<WorkerId> {
        let taker = self.lanes[lane].session?;
        let attempt = &self.attempts[&ticket];
        let others = self.lanes.iter().filter_map(|it| Some((it.session.filter(|it| *it != taker)?, it)));
        let theirs = others.flat_map(|(session, lane)| lane.workers.iter().map(move |id| (session, *id)));
        let vacant = theirs.filter(|(_, id)| self.workers[id].is_vacant_for(attempt.spec.call.code));
        // Other tasks start a process sooner, so that a step need not. It is one more vacancy afterwards.
        let all: usize = self.lanes[1..].iter().map(|lane| lane.workers.len()).sum();
        let reserve =
            MOST_RESERVED.min(all / RESERVE_ONE_IN).max(self.expected_steps(attempt.spec.call.code).count());
        if !attempt.debug.is_awaited() && vacant.clone().count() <= reserve {
            return None;
        }
        // The latest is the warmest, and any surplus grows old enough to be reaped.
        let (session, id) = vacant.max_by_key(|(_, id)| self.workers[id].idle_since)?;
        self.lane_mut(Some(session)).workers.retain(|other| *other != id);
        self.lanes[lane].workers.push(id);
        self.tell_tracer(id, ToTracer::End { session });
        self.forget_tracer(session, id);
        Some(id)
    }

    /// An ended session's workers go to a lane under this node's own id, where no task is ever queued. So what runs
    /// on unmarked in them shares no process with marked work, even if the session comes back.
    pub(super) fn leave_workers_behind(&mut self, session: PeerId) {
        let workers = std::mem::take(&mut self.lane_mut(Some(session)).workers);
        workers.iter().for_each(|id| self.tell_tracer(*id, ToTracer::End { session }));
        self.lane_mut(Some(self.me)).workers.extend(workers);
        // Other sessions would only fork them again.
        if self.agent.sessions.is_empty() {
            for id in self.lane_mut(Some(self.me)).workers.clone() {
                self.workers.entry(id).and_modify(|worker| worker.draining = true);
            }
            self.dismiss_worker();
        }
    }

    pub(super) fn dismiss_worker(&mut self) {
        let mut debug_workers = self.lanes[1..].iter().flat_map(|lane| &lane.workers).copied();
        if let Some(id) = debug_workers.find(|id| self.workers[id].draining && self.workers[id].alive == 0) {
            self.drain(id);
            self.set_alarm(Alarm::Dismiss, DISMISS_EVERY);
        }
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
        let lane = self.lanes.iter().find(|lane| lane.session == Some(session));
        let (Some(lane), Some(subscription)) = (lane, self.agent.sessions.get_mut(&session)) else { return };
        for id in lane.workers.iter().filter(|id| self.workers[id].alive == 0) {
            subscription.tracers.remove(id);
        }
    }
}
