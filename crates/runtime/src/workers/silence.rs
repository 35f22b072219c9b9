//! A worker that leaves an offer unclaimed is frozen, or a leftover thread has Python's lock. Only the worker starts a
//! task's timers, so the offer goes to another.

use std::time::Duration;

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::{Readiness, ToWorker};

use super::{Life, Worker, drain};
use crate::{Host, Runtime, executor};

const UNCLAIMED_FOR: Duration = Duration::from_secs(10);

/// It is polled, so that no offer pays for a timer.
pub fn go_round_silent(rt: &mut Runtime<impl Host>) {
    // The task that a worker was forked for stays, or one whose arguments are slow to arrive would be sent for ever.
    let is_silent = |it: &Worker| {
        rt.now >= it.turn_began + UNCLAIMED_FOR
            && it.readiness == Readiness::Ready
            && it.life <= Life::Draining
            && it.runnable as usize == it.offers.len()
            && (it.offers_made > 1 || it.was_preforked)
    };
    let silent =
        rt.lanes.busy().iter().filter(|id| is_silent(&rt.workers[id]) && rt.host.running(**id).is_none());
    for id in Vec::from_iter(silent.copied()) {
        let first = rt.workers[&id].offers[0];
        rt.workers.table.entry(id).and_modify(|worker| worker.is_silent = true);
        if executor::unschedule(rt, first) {
            executor::enqueue(rt, first, true);
            drain(rt, id);
        }
        rt.host.tell(id, ToWorker::Pulse);
    }
}

/// Its minute to exit counts only from now, so that the rows which it has buffered outlast a long freeze.
pub fn note_answer(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    if std::mem::take(&mut worker.is_silent) && worker.life == Life::Draining {
        drain(rt, id);
    }
}
