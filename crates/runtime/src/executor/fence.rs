//! A node with no lease may have been evicted, and its queued tasks retried elsewhere.
//!
//! Or the voters are down, and tasks must run on. So it starts a task only while the peer that would retry it answers.
//! For a saved job that is the voters, whose answer is the lease.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::ASSURANCE;
use hopstep_protocol::{PeerId, Ticket};

use super::{attempts, slots};
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LOOK_AGAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Fence(BTreeMap<PeerId, Witness>);

#[derive(Default)]
struct Witness {
    sure_until: Duration,
    is_asked: bool,
    waiting: Vec<Ticket>,
}

/// True takes the attempt out of its queue.
#[cold]
pub(super) fn defers_start(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let (clock, Some(peer)) = (rt.host.clock(), witness_of(rt, ticket)) else { return false };
    let witness = rt.executor.fence.0.entry(peer).or_default();
    let (waits, is_due) = (clock >= witness.sure_until, clock + ASSURANCE / 2 >= witness.sure_until);
    witness.waiting.extend(waits.then_some(ticket));
    if is_due && peer != rt.me && !std::mem::replace(&mut witness.is_asked, true) {
        rt.send(peer, Message::AskInTouch);
    }
    if waits {
        slots::unschedule(rt, ticket);
        rt.executor.prepare_again(ticket);
        rt.timers.set(Alarm::Fence, rt.now + LOOK_AGAIN);
    }
    waits
}

/// This node itself if only a lease will do.
fn witness_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<PeerId> {
    let spec = &rt.executor.attempts[&ticket].spec;
    let pin = spec.call.options.node.as_ref().and_then(|name| rt.peers.named(name)?);
    match spec.job.client() {
        None if spec.depth == 0 => Some(rt.me),
        // The node that it names may live. No other node will do, as they may all be cut off together.
        Some(client) if pin.is_some_and(|it| it != rt.me && !rt.peers.live[&it].is_draining) => Some(client),
        _ => nearest_other_owner(rt, ticket),
    }
}

/// The owner of the attempt, or of its nearest ancestor that came from elsewhere.
pub(super) fn nearest_other_owner(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<PeerId> {
    let mut attempt = &rt.executor.attempts[&ticket];
    while attempt.owner == rt.me {
        let parent = rt.executor.attempts.get(&rt.owner.get(&attempt.known_as.0)?.launcher?);
        attempt = parent.filter(|parent| parent.spec.depth < attempt.spec.depth)?;
    }
    Some(attempt.owner)
}

/// A peer that knows of this node's eviction does not answer.
pub fn take_in_touch(rt: &mut Runtime<impl Host>, peer: PeerId) {
    if let Some(witness) = rt.executor.fence.0.get_mut(&peer).filter(|witness| witness.is_asked) {
        let sure = Witness { sure_until: rt.host.clock() + ASSURANCE, ..Witness::default() };
        let witness = std::mem::replace(witness, sure);
        release(rt, [witness]);
    }
}

pub fn look_for_lease(rt: &mut Runtime<impl Host>) {
    if rt.host.has_lease() {
        let witnesses = std::mem::take(&mut rt.executor.fence.0);
        release(rt, witnesses.into_values());
    } else if rt.executor.fence.0.values().any(|witness| !witness.waiting.is_empty()) {
        rt.timers.set(Alarm::Fence, rt.now + LOOK_AGAIN);
    }
}

pub fn fence_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let witness = rt.executor.fence.0.remove(&peer);
    release(rt, witness);
}

fn release(rt: &mut Runtime<impl Host>, witnesses: impl IntoIterator<Item = Witness>) {
    for ticket in witnesses.into_iter().flat_map(|witness| witness.waiting) {
        attempts::prerequisite_ready(rt, ticket);
    }
}
