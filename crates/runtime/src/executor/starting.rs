//! Workers that are not yet warm. No task waits for a fork while another process could run it, and no client
//! waits for another's imports.

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::Readiness;

use super::{attempts, running, slots, start_ups};
use crate::timers::Alarm;
use crate::workers::Worker;
use crate::{Host, Runtime, workers};

/// Moves the first task of each worker that is still being forked to an idle one, if there is any.
pub(super) fn bypass_starting_workers(rt: &mut Runtime<impl Host>) {
    let starting = slots::busy_in_production(rt).filter(|(_, it)| it.readiness == Readiness::Starting);
    for id in starting.map(|(id, _)| id).collect::<Vec<_>>() {
        let worker = &rt.workers[&id];
        let can_run_it = |other: &Worker| {
            other.readiness == Readiness::Ready && other.alive == 0 && other.profile == worker.profile
        };
        let idle = rt.lanes.idle(worker.lane).take(16).find(|other| can_run_it(&rt.workers[other]));
        if let (Some(idle), &[ticket]) = (idle, &worker.offers[..])
            && !rt.executor.late_readers.concern(&rt.executor[&ticket], rt.now)
            && slots::unschedule(rt, ticket)
        {
            let history = rt.executor.blocking_history.of(rt.executor.attempts[&ticket].spec.call.function);
            slots::offer_to(rt, idle, ticket, history, false);
        }
    }
}

/// For a worker that has left before it called any task. That costs its tasks no attempt.
pub fn start_elsewhere(rt: &mut Runtime<impl Host>, id: WorkerId) {
    if id == WorkerId::CLIENT {
        return;
    }
    workers::kill(rt, id);
    for ticket in running::attempts_on(rt, id) {
        start_ups::end(rt, ticket);
        if !rt.executor.is_working(ticket) {
            attempts::remove_attempt(rt, ticket);
        } else if rt.executor.attempts[&ticket].waits == 0 {
            rt.timers.cancel(Alarm::Loading(ticket));
            running::leave_worker(rt, ticket);
            slots::enqueue(rt, ticket, true);
        }
    }
}
