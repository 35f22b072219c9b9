//! Workers that are not yet warm. No task waits for a fork while another process could run it, and no client
//! waits for another's imports.

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::Readiness;

use crate::worker::Worker;
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(crate) fn note_readiness(&mut self, id: WorkerId, readiness: Readiness) {
        self.workers.entry(id).and_modify(|worker| worker.readiness = readiness);
    }

    /// Moves the first task of each worker that is still being forked to an idle one, if there is any.
    pub(crate) fn bypass_starting_workers(&mut self) {
        let starting = self.busy_in_production().filter(|(_, it)| it.readiness == Readiness::Starting);
        for id in starting.map(|(id, _)| id).collect::<Vec<_>>() {
            let worker = &self.workers[&id];
            let can_run_it = |other: &Worker| {
                other.readiness == Readiness::Ready && other.alive == 0 && other.profile == worker.profile
            };
            let idle = self.lanes.idle(worker.lane).take(16).find(|other| can_run_it(&self.workers[other]));
            if let (Some(idle), &[ticket]) = (idle, &worker.offers[..])
                && self.unschedule(ticket)
            {
                let habit = self.habits.of(self.attempts[&ticket].spec.call.function);
                self.offer(idle, ticket, habit, false);
            }
        }
    }
}
