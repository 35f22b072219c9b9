//! Moving the loans of refs inside a value off a node that is draining.
//!
//! No attempt is lent those, so nothing names another owner for them. The owner of the value is asked to offer itself.

use std::time::Duration;

use hopstep_protocol::peer::{Message, Provenance};
use hopstep_protocol::{ObjectId, Outcome, PeerId};
use rustc_hash::FxHashSet;

use super::{Object, loans, values};
use crate::timers::Alarm;
use crate::{Host, Runtime};

const ASK_EVERY: Duration = Duration::from_millis(500);

fn is_on_draining_node<H: Host>(rt: &Runtime<H>, object: &Object<H::Agent>) -> bool {
    object.owner != rt.me && rt.peers.live.get(&object.owner).is_some_and(|node| node.is_draining)
}

/// For a ref that `owner` has lent to a new attempt here.
pub(super) fn ask_for_contents(rt: &mut Runtime<impl Host>, id: ObjectId, owner: PeerId) {
    let inner = |id| rt.objects.outcome(id).map_or(&[][..], Outcome::refs);
    if inner(id).is_empty()
        || rt.timers.is_set(Alarm::Contents(id))
        || !rt.peers.live.values().any(|node| node.is_draining)
    {
        return;
    }
    let (mut unvisited, mut seen) = (vec![id], FxHashSet::default());
    let (mut holders, mut wanted) = (Vec::new(), Vec::new());
    while let Some(holder) = unvisited.pop() {
        holders.extend((!inner(holder).is_empty()).then_some(holder));
        for id in inner(holder).iter().filter(|id| seen.insert(**id)) {
            unvisited.push(*id);
            wanted.extend(rt.objects.table.get(id).filter(|it| is_on_draining_node(rt, it)).map(|_| *id));
        }
    }
    rt.timers.set(Alarm::Contents(id), rt.now + ASK_EVERY);
    if !wanted.is_empty() {
        rt.send(owner, Message::AskOffers { holders, wanted });
    }
}

/// It offers only what it has from no other node, so no cycle of loans can form.
pub fn offer_loans(rt: &mut Runtime<impl Host>, to: PeerId, holders: Vec<ObjectId>, wanted: Vec<ObjectId>) {
    let can_stand_in = |it: &Object<_>| (it.owner.is_guest() || it.owner == rt.me) && it.lender != Some(to);
    let is_sound = |it: &Object<_>| !it.is_ownerless && it.provenance == Provenance::Original;
    let is_offered =
        |id: &ObjectId| rt.objects.table.get(id).is_some_and(|it| can_stand_in(it) && is_sound(it));
    let (offered, rest): (Vec<_>, Vec<_>) = wanted.into_iter().partition(is_offered);
    // It knows of a ref only once it has the value that holds it. The question comes again.
    if rest.iter().any(|id| !rt.objects.table.contains_key(id)) {
        holders.into_iter().for_each(|id| values::fetch(rt, id, None));
    }
    for id in offered {
        loans::lend(rt, to, id);
        rt.send(to, Message::Offer(id));
    }
}

pub fn take_offer(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId) {
    let is_coming = |it: &Object<_>| it.asked.is_some() && it.outcome.is_none();
    if rt.objects.table.get(&id).is_some_and(|it| is_on_draining_node(rt, it) && !is_coming(it)) {
        rt.objects.table.change(id, |object| object.owner = from);
    }
    loans::switch_lender(rt, from, id);
}
