//! A detached actor outlives its owner. Its instance's node has all that a restart needs, and gives that to an *heir*.
//!
//! Only the one live instance can do so, and only once the owner is evicted. So an actor never has two owners.

use hopstep_protocol::actors::ActorMessage;
use hopstep_protocol::peer::Loan;
use hopstep_protocol::{Blob, Call, ObjectId, Outcome, PeerId, Ticket};

use super::{lives, mailboxes, send};
use crate::executor::AttemptState;
use crate::{Host, Runtime, blobs, executor, objects};

/// Before the lost peer's attempts are abandoned.
pub fn find_heirs(rt: &mut Runtime<impl Host>, lost: PeerId) {
    if lost.is_guest() || !rt.peers.is_gone(lost) {
        return;
    }
    let is_whole = |ticket: &Ticket| {
        let attempt = &rt.executor[ticket];
        attempt.spec.call.options.life().is_some_and(|life| life.is_detached)
            && !matches!(attempt.state, AttemptState::Preparing(1..))
    };
    let orphans = rt.executor.listed().filter(|((owner, _), _)| *owner == lost).map(|(_, ticket)| ticket);
    let mut instances = Vec::from_iter(orphans.filter(is_whole));
    instances.sort_unstable();
    instances.into_iter().for_each(|instance| bequeath(rt, instance));
}

fn bequeath(rt: &mut Runtime<impl Host>, instance: Ticket) {
    // On another node, the heir can restart it when this one is lost.
    let is_fit = |node: &PeerId| *node != rt.me && rt.peers.live.get(node).is_some_and(|it| !it.is_draining);
    let heir = rt.actors.names.by_age().find(is_fit).unwrap_or(rt.me);
    let attempt = &rt.executor[&instance];
    let (call, epoch) = (Box::new(attempt.spec.call.clone()), attempt.number);
    let values = attempt.deps.iter().flatten().map(|value| value.outcome.clone());
    let values = call.deps.iter().copied().zip(values).collect();
    let refs = Vec::from_iter(attempt.given_refs());
    let loans = refs.into_iter().map(|id| objects::lend(rt, heir, id)).collect();
    let (actor, blobs) = (call.task, lives::code_of(rt, &call));
    executor::change_owner(rt, instance, heir, (actor, epoch));
    send(rt, heir, ActorMessage::Inherit { call, epoch, blobs, loans, values });
    if let Some(concurrency) = mailboxes::concurrency_of(rt, actor) {
        send(rt, heir, ActorMessage::Started { actor, epoch, concurrency });
    }
}

pub(super) fn inherit(
    rt: &mut Runtime<impl Host>,
    (node, epoch): (PeerId, u32),
    call: Call,
    code: Vec<Blob>,
    loans: Vec<Loan>,
    values: Vec<(ObjectId, Outcome)>,
) {
    let is_life = call.options.life().is_some_and(|life| life.is_detached) && call.options.returns == 1;
    if rt.me.is_guest() || node.is_guest() || !is_life || rt.owner.contains_key(&call.task) {
        return;
    }
    let actor = call.task;
    loans.into_iter().for_each(|loan| objects::borrow(rt, node, loan));
    objects::load_stored(rt, values);
    objects::become_owner(rt, actor.result(0));
    lives::own(rt, call, Some(node));
    rt.owner.take_over(actor, node, epoch);
    code.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
}
