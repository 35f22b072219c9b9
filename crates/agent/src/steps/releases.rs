//! Tasks that are no longer debugged, and wait their turn to leave their pauses. Their timers stay stopped meanwhile.

use std::collections::{BTreeSet, VecDeque};

use hopstep_protocol::debug::ToTracer;
use hopstep_protocol::{PeerId, Ticket, WorkerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::workers::{NEXT_TURN, take_turn};

use crate::Alarm;
use crate::runtime::Host;
use crate::send::{set_alarm, tell_tracer};

#[derive(Default)]
pub(crate) struct Releases(VecDeque<Queued>);

/// A session, and whether the tasks are production's.
pub(crate) type Line = (PeerId, bool);

struct Queued {
    line: Line,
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

/// The line in which a marked attempt takes its turn, so that production waits for no engineer's own work.
pub(crate) fn line_of(rt: &Runtime<impl Host>, session: PeerId, ticket: Ticket) -> Line {
    (session, rt.executor.get(&ticket).and_then(|it| it.debug.marker()).is_some_and(|it| !it.is_own))
}

/// `order` wakes the paused attempt. Call `release_some` after the last.
pub(crate) fn queue(
    rt: &mut Runtime<impl Host>,
    line: Line,
    worker: WorkerId,
    ticket: Ticket,
    order: ToTracer,
) {
    let needs_lease = rt.host.has_lease();
    rt.agent.releases.0.push_back(Queued { line, worker, ticket, order, needs_lease });
}

pub(crate) fn release_some(rt: &mut Runtime<impl Host>) {
    let (mut full, has_lease) = (BTreeSet::new(), rt.host.has_lease());
    for next in std::mem::take(&mut rt.agent.releases.0) {
        let may_go = !full.contains(&next.line) && (has_lease || !next.needs_lease);
        if !rt.workers.contains_key(&next.worker)
            || may_go && take_turn(rt, next.line, next.worker, Some(next.ticket))
        {
            tell_tracer(rt, next.worker, next.order);
        } else {
            full.insert(next.line);
            rt.agent.releases.0.push_back(next);
        }
    }
    if !full.is_empty() {
        set_alarm(rt, Alarm::Releases, NEXT_TURN);
    }
}

/// A tracer must be done with one session's pause before it traces that task for another.
pub(crate) fn release_now(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    while let Some(index) = rt.agent.releases.0.iter().position(|it| it.worker == worker) {
        let orders = rt.agent.releases.0.remove(index).map(|it| it.order);
        orders.into_iter().for_each(|order| tell_tracer(rt, worker, order));
    }
}
