//! A node that is draining gets no new work from any owner, and finishes or hands on what it has.
//!
//! A task that was sent before its owner had the news is handed on or run like the rest.

use hopstep_protocol::peer::{Leeway, Verdict};
use hopstep_protocol::{JobId, Ticket};

use super::{AttemptState, attempts};
use crate::agent::DebugAttempt;
use crate::owner::OwnedState;
use crate::timers::Alarm;
use crate::{Host, Runtime};

pub fn hand_on_queue(rt: &mut Runtime<impl Host>) {
    let others = rt.peers.live.values().filter(|node| !node.is_draining && !node.quiet);
    let Some(most_slots) = others.map(|node| node.slots).max() else { return };
    let movable = rt.executor.attempts.iter().filter(|(_, attempt)| {
        // One that other nodes have declined may need this node's memory.
        let is_deferred = attempt.state == AttemptState::Deferred && attempt.leeway == Leeway::PassOn;
        (matches!(attempt.state, AttemptState::Queued { .. }) || is_deferred)
            && attempt.debug.lane().is_none()
            && attempt.spec.call.options.node.is_none()
            && attempt.spec.call.options.milli_cpus <= most_slots * 1000
    });
    let mut movable: Vec<_> = movable.map(|(ticket, _)| *ticket).collect();
    movable.sort_unstable();
    movable.into_iter().for_each(|ticket| attempts::give_up(rt, ticket, Some(Verdict::Bounced(None))));
}

/// Tasks that only this node can run would keep it from ever leaving, if it took them all.
pub(super) fn put_off_unless_awaited(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let may_wait =
        || !rt.owner.is_empty() || rt.is_relied_on() || rt.executor.values().any(|it| it.waits > 0);
    if rt.executor.get(&ticket).is_some_and(|it| it.leeway == Leeway::PutOff) && !may_wait() {
        attempts::give_up(rt, ticket, Some(Verdict::Bounced(None)));
    }
}

pub fn has_work(rt: &Runtime<impl Host>) -> bool {
    !rt.outbox.is_empty()
        || !rt.executor.attempts.is_empty()
        || !rt.executor.survivors.is_empty()
        || rt
            .owner
            .keys()
            .any(|task| !waits_for_a_fit(rt, JobId(*task)) && !crate::actors::is_heritable(rt, *task))
        || rt.saved.unfinished().any(|job| !waits_for_a_fit(rt, job))
}

/// Such a saved job can wait as well under its next owner, and the node that fits may be this one's next life.
fn waits_for_a_fit(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.saved
        .running(job)
        .is_some_and(|it| (it.has_changed_owner || rt.awaits_larger_node(job.0)) && !it.has_result())
        && rt.owner.get(&job.0).is_some_and(|it| it.state == OwnedState::Ready)
        && rt.timers.due(Alarm::Unplaceable(job.0)).is_some()
}
