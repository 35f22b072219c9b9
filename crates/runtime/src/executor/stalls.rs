//! A deferred attempt may be the one that all the others wait for. So where nothing moves, one more starts each second.
//!
//! That is judged for each job under way, since other work keeps a node moving, and for the whole node.

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use rustc_hash::{FxHashMap, FxHashSet};

use super::admission::Need;
use super::{AttemptState, intake, paused_memory};
use crate::agent::DebugAttempt;
use crate::owner::OwnedState;
use crate::{Host, Runtime};

const PATIENCE: Duration = Duration::from_secs(1);
/// For an attempt that no task with a reservation is known to wait for. One may wait in a way that is not seen.
const PATIENCE_WITH_OTHER_JOBS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Stalls {
    /// When an attempt last left its worker.
    moved_at: Duration,
    next_look: Duration,
    /// The jobs that had nothing running at the last look, and of which nothing has ended since.
    still: FxHashSet<JobId>,
    /// The attempts that have polled a child of theirs in vain since the last look.
    pollers: FxHashSet<Ticket>,
}

impl Stalls {
    pub fn note_moved(&mut self, job: JobId, now: Duration) {
        self.moved_at = now;
        if !self.still.is_empty() {
            self.still.remove(&job);
        }
    }
}

/// A task that polls its child is never blocked, but may be waiting for a deeper one all the same.
pub fn note_poll(rt: &mut Runtime<impl Host>, by: Ticket, objects: &[ObjectId]) {
    let is_child = |id| rt.objects.get(id).is_some_and(|it| it.outcome.is_none() && it.maker == Some(by));
    if rt.executor.deferred() > 0 && objects.iter().any(is_child) {
        rt.executor.admission.stalls.pollers.insert(by);
    }
}

/// A task that may have a reservation has begun to wait for this one, and so for all that is below it.
pub fn take_holds_up(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId) {
    let attempt = rt.executor.ticket_of(owner, task).and_then(|it| rt.executor.attempts.get_mut(&it));
    let Some(attempt) = attempt.filter(|it| !it.sharing.may_hold_up_reservation) else { return };
    attempt.sharing.may_hold_up_reservation = true;
    for child in attempt.children.clone() {
        if let Some(OwnedState::Sent(node)) = rt.owner.get(&child).map(|owned| owned.state) {
            rt.send(node, Message::HoldsUp(child));
        }
    }
}

/// The deferred attempt that is to start regardless, if one is due. `deepest` is the node's own choice.
pub(super) fn overdue(rt: &mut Runtime<impl Host>, deepest: Ticket) -> Option<Ticket> {
    // Nothing here waits for a new job, so it has no claim to what waiting tasks have reserved.
    let attempt = &rt.executor.attempts[&deepest];
    let is_new_job = attempt.spec.depth == 0 && attempt.need == Need::Ordinary;
    let is_node_stalled = rt.lanes.busy().is_empty()
        && rt.now >= rt.executor.admission.stalls.moved_at + PATIENCE
        && fits(rt, deepest, |_| is_new_job)
        && !(is_new_job && intake::holds_back(rt, deepest));
    let ticket = if is_node_stalled { deepest } else { of_a_stalled_job(rt)? };
    rt.executor.admission.stalls.note_moved(rt.executor.attempts[&ticket].spec.job, rt.now);
    Some(ticket)
}

fn of_a_stalled_job(rt: &mut Runtime<impl Host>) -> Option<Ticket> {
    if rt.now < rt.executor.admission.stalls.next_look {
        return None;
    }
    let pollers = std::mem::take(&mut rt.executor.admission.stalls.pollers);
    // For each job, the depth from which a task could be the one that all its running tasks poll for.
    let (mut moving, mut deepest) = (FxHashMap::<JobId, u32>::default(), FxHashMap::default());
    for (&ticket, attempt) in &rt.executor.attempts {
        let (job, depth) = (attempt.spec.job, attempt.spec.depth);
        match attempt.state {
            // Nothing here waits for a new job, unless it has said so.
            AttemptState::Deferred if depth == 0 && attempt.need == Need::Ordinary => {}
            AttemptState::Deferred => {
                let rank = (depth, std::cmp::Reverse(ticket));
                deepest.entry(job).and_modify(|best| *best = rank.max(*best)).or_insert(rank);
            }
            _ if attempt.is_runnable() => {
                let from = moving.entry(job).or_default();
                *from =
                    (*from).max(if pollers.contains(&ticket) { depth.saturating_add(1) } else { u32::MAX });
            }
            _ => {}
        }
    }
    deepest.retain(|job, (depth, _)| moving.get(job).is_none_or(|from| *depth >= *from));
    let (admission, attempts) = (&mut rt.executor.admission, &rt.executor.attempts);
    let were_still = std::mem::replace(&mut admission.stalls.still, deepest.keys().copied().collect());
    admission.stalls.next_look = rt.now + PATIENCE;
    let stalled =
        deepest.into_iter().filter(|(job, _)| were_still.contains(job)).map(|(_, (_, ticket))| ticket.0);
    // What other jobs' running tasks have reserved comes free by itself.
    let is_running = |other, job| attempts[&other].is_runnable() && attempts[&other].spec.job != job;
    stalled.filter(|ticket| fits(rt, *ticket, |other| is_running(other, attempts[ticket].spec.job))).min()
}

/// A task would be ended if it started in memory that a paused one has reserved. That comes free after the resume.
fn fits(rt: &Runtime<impl Host>, ticket: Ticket, counts: impl Fn(Ticket) -> bool) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    let keeps_out = |other| match attempt.debug.lane() {
        None => rt.executor.attempts[&other].debug.is_protected(),
        Some(_) => paused_memory::keeps_out(rt, other, ticket),
    };
    let may_intrude =
        attempt.may_hold_up_reservation() || rt.now >= attempt.arrived + PATIENCE_WITH_OTHER_JOBS;
    let is_closed = |other| !may_intrude && rt.executor.attempts[&other].spec.job != attempt.spec.job;
    // An instance counts as waiting all its life, but only its own tasks can be what it waits for.
    let is_busy =
        |other| rt.executor.is_instance(other) && rt.executor.attempts[&other].spec.job != attempt.spec.job;
    let counts = |other| counts(other) || keeps_out(other) || is_closed(other) || is_busy(other);
    let reservations = &rt.executor.admission.reservations;
    reservations.has_room_beside(&attempt.spec, reservations.held_by(counts))
}
