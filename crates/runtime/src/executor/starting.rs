//! Workers that are not yet warm, or no longer take work. No task waits for a fork while another process could run it,
//! and no client waits for another's imports.

use std::time::Duration;

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::Readiness;

use super::{attempts, running, slots};
use crate::timers::Alarm;
use crate::workers::Worker;
use crate::{Host, Runtime, workers};

/// How long an idle worker may take to claim an offer.
const CLAIMS_WITHIN: Duration = Duration::from_secs(10);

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
            && slots::unschedule(rt, ticket)
        {
            let history = rt.executor.blocking_history.of(rt.executor.attempts[&ticket].spec.call.function);
            slots::offer_to(rt, idle, ticket, history, false);
        }
    }
}

/// An idle process may have been stopped, or a thread that a task left may hold Python's lock. No timeout runs until
/// the offer is claimed. A new worker is left alone, or a task that is slow to arrive would never start.
pub fn replace_stuck_workers(rt: &mut Runtime<impl Host>) {
    let stuck = slots::busy_in_production(rt).filter(|(id, it)| {
        rt.now >= it.turn_began.max(it.starting.end) + CLAIMS_WITHIN
            && it.readiness == Readiness::Ready
            && it.has_had_earlier_offers()
            && it.alive as usize == it.offers.len()
            && rt.host.running(*id).is_none_or(|ticket| !it.offers.contains(&ticket))
    });
    for (id, ticket) in Vec::from_iter(stuck.filter_map(|(id, it)| Some((id, *it.offers.first()?)))) {
        if slots::unschedule(rt, ticket) {
            tracing::warn!("an idle process has not taken its task in {CLAIMS_WITHIN:?}, so it is replaced");
            workers::drain(rt, id);
            slots::enqueue(rt, ticket, true);
            rt.balance.note_input();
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
        if !rt.executor.is_working(ticket) {
            attempts::remove_attempt(rt, ticket);
        } else if rt.executor.attempts[&ticket].waits == 0 {
            rt.timers.cancel(Alarm::Loading(ticket));
            running::leave_worker(rt, ticket);
            slots::enqueue(rt, ticket, true);
        }
    }
}
