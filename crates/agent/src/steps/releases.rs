//! Tasks that are no longer debugged, and wait their turn to leave their pauses. Their timers stay stopped meanwhile.

use std::collections::VecDeque;

use hopstep_protocol::debug::ToTracer;
use hopstep_protocol::{Ticket, WorkerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::workers::{NEXT_TURN, take_turn};

use crate::Alarm;
use crate::runtime::Host;
use crate::send::{set_alarm, tell_tracer};

#[derive(Default)]
pub(crate) struct Releases(VecDeque<Queued>);

struct Queued {
    worker: WorkerId,
    ticket: Ticket,
    order: ToTracer,
    /// A lease let it through the fence, and the node may be evicted before its turn.
    needs_lease: bool,
}

/// `None` unless the attempt is paused, and is to go on.
pub(crate) fn paused_worker(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<WorkerId> {
    rt.executor.get(&ticket).filter(|it| it.debug.is_paused() && !it.given_up)?.worker()
}

/// `order` wakes the paused attempt. Call `release_some` after the last.
pub(crate) fn queue(rt: &mut Runtime<impl Host>, worker: WorkerId, ticket: Ticket, order: ToTracer) {
    let needs_lease = rt.host.has_lease();
    rt.agent.releases.0.push_back(Queued { worker, ticket, order, needs_lease });
}

pub(crate) fn release_some(rt: &mut Runtime<impl Host>) {
    while let Some(next) = rt.agent.releases.0.pop_front() {
        let is_fenced = next.needs_lease && !rt.host.has_lease();
        if rt.workers.contains_key(&next.worker)
            && (is_fenced || !take_turn(rt, next.worker, Some(next.ticket)))
        {
            rt.agent.releases.0.push_front(next);
            return set_alarm(rt, Alarm::Releases, NEXT_TURN);
        }
        tell_tracer(rt, next.worker, next.order);
    }
}

/// A tracer must be done with one session's pause before it traces that task for another.
pub(crate) fn release_now(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    while let Some(index) = rt.agent.releases.0.iter().position(|it| it.worker == worker) {
        let orders = rt.agent.releases.0.remove(index).map(|it| it.order);
        orders.into_iter().for_each(|order| tell_tracer(rt, worker, order));
    }
}
