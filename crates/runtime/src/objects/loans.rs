//! Keeping refs alive across machines.
//!
//! Whoever sends a ref holds it until the receiver repays. No message ever raises a count that could have
//! reached zero, so order does not matter. A receiver then moves its loan to the owner, so that it does not
//! depend on a machine in between.
//!
//! Invariant: loans of one ref never form a cycle, as the peers in it would keep the ref alive for ever. So a peer
//! that becomes a ref's owner repays its lender, and a borrower changes owner only for a better `Provenance`.

use hopstep_protocol::peer::{Loan, Message, Provenance};
use hopstep_protocol::{ObjectId, Outcome, PeerId, Ticket};
use rustc_hash::FxHashMap;

use super::{Object, contents, is_lost, lost, transfer, values};
use crate::{Host, Runtime, agent};

pub fn lend(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId) -> Loan {
    if !rt.peers.is_gone(to) {
        values::retain(rt, id);
        rt.objects.loans.entry(to).or_default().count_up(id);
    }
    // A node lends a client's ref in its own name. Otherwise every borrower would turn to the client.
    let object = rt.objects.table.get_mut(&id).filter(|object| !object.owner.is_guest());
    let is_stored = object.as_ref().is_some_and(|object| object.is_stored);
    let owner = object.map(|object| {
        object.was_lent_on |= object.owner != rt.me;
        object.owner
    });
    let provenance = match provenance_of(rt, id) {
        Provenance::Original if is_stored => Provenance::Stored,
        provenance => provenance,
    };
    Loan { object: id, owner: owner.unwrap_or(rt.me), provenance }
}

/// A ref's owner here is whoever first brought it, perhaps for another job. So the child is also told of its launcher's.
pub fn lend_to_child<H: Host>(
    rt: &mut Runtime<H>,
    to: PeerId,
    launcher: Option<Ticket>,
    id: ObjectId,
) -> impl Iterator<Item = Loan> + use<H> {
    let first = lend(rt, to, id);
    let is_second_hand = first.owner != rt.me && rt.objects.other_owner(id).is_some();
    let loans = launcher.filter(|_| is_second_hand).and_then(|it| rt.executor.get(&it)).map(|it| &it.loans);
    let own = loans.and_then(|loans| loans[..loans.partition_point(|it| it.object <= id)].last().copied());
    let own = own.filter(|it| it.object == id && it.owner != first.owner).map(|loan| {
        lend(rt, to, id);
        Loan { owner: if loan.owner.is_guest() { rt.me } else { loan.owner }, ..loan }
    });
    [Some(first), own].into_iter().flatten()
}

/// Whether this earlier owner's copy of the value contains a lost ref. The later owner may have a working one.
fn is_broken<H: Host>(rt: &Runtime<H>, object: &Object<H::Agent>) -> bool {
    let inner = object.outcome.iter().flat_map(Outcome::refs).copied();
    object.has_later_owners && object.is_readable() && transfer::leads_to_lost_ref(rt, inner)
}

fn provenance_of(rt: &Runtime<impl Host>, id: ObjectId) -> Provenance {
    match rt.objects.table.get(&id) {
        Some(object) if is_broken(rt, object) || is_being_refetched(rt, object) => Provenance::Lost,
        Some(object) if !object.is_ownerless => object.provenance,
        Some(_) if !transfer::leads_to_lost_ref(rt, [id].into_iter()) => Provenance::Copy,
        _ => Provenance::Lost,
    }
}

/// The object lasts to the end of the turn, and after that for as long as something here holds it.
pub fn borrow(rt: &mut Runtime<impl Host>, from: PeerId, loan: Loan) {
    take_up(rt, from, Loan { provenance: loan.provenance.min(Provenance::Original), ..loan });
    if loan.provenance == Provenance::Stored {
        turn_to_stored(rt, loan);
    }
}

/// A ref's owner here is whoever first brought it. That may only stand in for a client, which a saved job must not need.
fn turn_to_stored(rt: &mut Runtime<impl Host>, Loan { object: id, owner, .. }: Loan) {
    let can_serve = owner != rt.me && rt.peers.live.get(&owner).is_some_and(|node| !node.is_draining);
    let is_borrowed = |it: &&mut Object<_>| it.owner != rt.me && it.task.is_none() && !it.is_stored;
    let object = rt.objects.table.get_mut(&id).filter(|_| can_serve && !rt.me.is_guest());
    let Some(object) = object.filter(is_borrowed) else { return };
    object.is_stored = true;
    if object.owner == owner {
        return;
    }
    object.other_owner = Some(std::mem::replace(&mut object.owner, owner));
    let is_wanted = object.outcome.is_none() && object.asked.take().is_some();
    rt.send(owner, Message::Borrow(id));
    if is_wanted {
        values::fetch(rt, id, None);
        agent::asked_new_source(rt, owner, id);
    }
}

fn take_up(rt: &mut Runtime<impl Host>, from: PeerId, Loan { object: id, owner, provenance }: Loan) {
    let owner_is_gone = rt.peers.is_gone(owner) || owner == rt.me;
    // A peer that borrows the ref from here must not also become our lender, which would make a cycle.
    let is_from_later_owner = || rt.objects.loans.get(&owner).is_some_and(|loans| loans.contains_key(&id));
    let is_outranked = |own| {
        provenance > own
            && !(own != Provenance::Lost && provenance == Provenance::Original && is_from_later_owner())
    };
    let was_dropped = |it: &Object<_>| {
        it.has_later_owners && it.outcome.as_ref().is_some_and(is_lost) && is_from_later_owner()
    };
    if rt
        .objects
        .table
        .get(&id)
        .is_some_and(|it| is_broken(rt, it) || is_being_refetched(rt, it) || was_dropped(it))
    {
        if !owner_is_gone && provenance != Provenance::Lost {
            refetch_broken_copy(rt, id, owner);
        }
        return rt.send(from, Message::Repay(id));
    }
    let own = rt.objects.table.contains_key(&id).then(|| provenance_of(rt, id));
    if own.is_some_and(|own| owner_is_gone || !is_outranked(own)) {
        if let Some(object) = rt.objects.table.get_mut(&id).filter(|it| it.owner != owner && !owner_is_gone) {
            object.other_owner = (provenance == Provenance::Original).then_some(owner).or(object.other_owner);
        }
        drop_broken_copy(rt, id);
        return rt.send(from, Message::Repay(id));
    }
    let object = values::revive(rt, id, owner);
    object.provenance = provenance;
    let (earlier, wanted) = (object.lender.replace(from), !object.waiters.is_empty());
    if let Some(earlier) = earlier {
        rt.send(earlier, Message::Repay(id));
    }
    if owner_is_gone {
        return lose_owner(rt, id);
    }
    if owner != from {
        rt.send(owner, Message::Borrow(id));
    }
    if wanted {
        values::fetch(rt, id, None);
        agent::asked_new_source(rt, owner, id);
    }
}

/// Fetches the value again, for the refs inside it. An earlier owner takes no loan, as its later owner may have one from it.
fn refetch_broken_copy(rt: &mut Runtime<impl Host>, id: ObjectId, later_owner: PeerId) {
    if rt.objects.table[&id].outcome.is_some() {
        let object = values::revive(rt, id, rt.me);
        (object.has_later_owners, object.asked) = (true, Some(later_owner));
        rt.send(later_owner, Message::Fetch(id));
    }
}

fn is_being_refetched<H: Host>(rt: &Runtime<H>, object: &Object<H::Agent>) -> bool {
    object.has_later_owners && object.outcome.is_none() && object.task.is_none() && object.owner == rt.me
}

/// Forgets a borrowed value that contains a lost ref. Fetching it again brings new loans of the refs inside it.
fn drop_broken_copy(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let object = &rt.objects.table[&id];
    let (owner, provenance) = (object.owner, object.provenance);
    let inner = object.outcome.as_ref().map_or(&[][..], Outcome::refs);
    if owner == rt.me || rt.me.is_guest() || inner.is_empty() {
        return;
    }
    if transfer::leads_to_lost_ref(rt, inner.iter().copied()) {
        let object = values::revive(rt, id, owner);
        object.provenance = provenance;
        if !object.waiters.is_empty() {
            values::fetch(rt, id, None);
        }
    }
}

/// Answers `Borrow`, even for a freed ref, which then reads as lost. Loans left with other peers could form a cycle.
pub fn lend_directly(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId) {
    // Two nodes that stood in for a lost client have turned to each other.
    if !rt.me.is_guest() && to != rt.me && rt.objects.table.get(&id).is_some_and(|it| it.owner == to) {
        lose_owner(rt, id);
    }
    crate::actors::note_borrower(rt, to, id);
    lend(rt, to, id);
    rt.send(to, Message::Lent(id));
}

pub fn name_other_owner(rt: &mut Runtime<impl Host>, id: ObjectId, owner: PeerId, other: PeerId) {
    if let Some(object) = rt.objects.table.get_mut(&id).filter(|it| it.owner == owner && other != rt.me) {
        object.other_owner = Some(other);
    }
}

pub fn switch_lender(rt: &mut Runtime<impl Host>, owner: PeerId, id: ObjectId) {
    let object = rt.objects.table.get_mut(&id).filter(|object| object.owner == owner);
    if let Some(redundant) = object.map_or(Some(owner), |object| object.lender.replace(owner)) {
        rt.send(redundant, Message::Repay(id));
    }
}

pub fn take_repayment(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId) {
    if rt.objects.loans.get_mut(&from).is_some_and(|loans| loans.count_down(id)) {
        values::release(rt, id);
    }
}

/// Writes off all that was lent to a lost peer, and all that it lent us.
pub fn settle_loans_with(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let loans = rt.objects.loans.remove(&peer).unwrap_or_default();
    values::release_holds(rt, loans);
    rt.objects.overruled.retain(|earlier_owner, _| !rt.peers.is_gone(*earlier_owner));
    let (mut ownerless, mut unanswered) = (Vec::new(), Vec::new());
    for (id, object) in rt.objects.table.unshelved_mut() {
        object.lender.take_if(|lender| *lender == peer);
        object.waiters.retain(|waiter| waiter.peer() != Some(peer));
        let asked = object.asked.take_if(|asked| *asked == peer).is_some();
        if object.owner == peer {
            ownerless.push(id);
        } else if asked {
            unanswered.push(id);
        }
    }
    let named = if ownerless.is_empty() { FxHashMap::default() } else { owners_named_to_attempts(rt, peer) };
    ownerless.into_iter().for_each(|id| turn_to_other_owner(rt, id, named.get(&id).map(|(_, owner)| *owner)));
    for id in unanswered {
        if is_being_refetched(rt, &rt.objects.table[&id]) {
            lose_owner(rt, id)
        } else {
            values::fetch(rt, id, None)
        }
    }
}

/// Moves loans off a node that is draining, where another owner will do. It waits for as long as it has any.
pub fn turn_from_draining(rt: &mut Runtime<impl Host>, node: PeerId) {
    let mut named = Vec::from_iter(owners_named_to_attempts(rt, node));
    named.sort_unstable();
    named.into_iter().for_each(|(id, (_, other))| turn(rt, id, node, other));
}

/// The same for a new attempt's loan. Tasks that overlap would otherwise keep the ref's first owner for ever.
pub fn prefer_to_draining(rt: &mut Runtime<impl Host>, loan: Loan) {
    let is_draining = |peer: &PeerId| rt.peers.live.get(peer).is_some_and(|node| node.is_draining);
    let owner = rt.objects.table.get(&loan.object).map(|it| it.owner);
    let can_serve = !is_draining(&loan.owner) && is_of_use(rt, &loan, rt.me);
    let is_better = |node: &PeerId| can_serve && loan.owner != *node;
    if let Some(node) = owner.filter(|it| is_draining(it) && *it != rt.me && is_better(it)) {
        turn(rt, loan.object, node, loan.owner);
    }
    if can_serve {
        contents::ask_for_contents(rt, loan.object, loan.owner);
    }
}

pub fn turn(rt: &mut Runtime<impl Host>, id: ObjectId, from: PeerId, to: PeerId) {
    let is_coming = |it: &Object<_>| it.asked.is_some() && it.outcome.is_none();
    if let Some(object) = rt.objects.table.get_mut(&id).filter(|it| it.owner == from && !is_coming(it)) {
        (object.owner, object.is_stored) = (to, false);
        rt.send(to, Message::Borrow(id));
    }
}

/// Whether an attempt's loan names an owner that can take the place of `other`.
fn is_of_use(rt: &Runtime<impl Host>, loan: &Loan, other: PeerId) -> bool {
    loan.provenance >= Provenance::Original
        && ![other, rt.me].contains(&loan.owner)
        && !rt.peers.is_gone(loan.owner)
}

/// The owners other than `lost` from which live attempts here were told to get their refs.
///
/// Each is on the way up from its attempt. Taking the least deep means that no two peers turn to each other.
fn owners_named_to_attempts(rt: &Runtime<impl Host>, lost: PeerId) -> FxHashMap<ObjectId, (u32, PeerId)> {
    let mut named = FxHashMap::default();
    // A lost client's own jobs have only nodes that stood in for it. A saved job has the values.
    for attempt in rt.executor.values().filter(|it| !it.given_up && it.spec.job.0.origin != lost.0) {
        for loan in attempt.loans.iter().filter(|it| is_of_use(rt, it, lost)) {
            let rank = (attempt.spec.depth, loan.owner);
            named.entry(loan.object).and_modify(|best| *best = rank.min(*best)).or_insert(rank);
        }
    }
    named
}

/// The object's owner is lost. A second owner that offered the ref earlier may still serve it.
fn turn_to_other_owner(rt: &mut Runtime<impl Host>, id: ObjectId, named: Option<PeerId>) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    // If the owner was a client, the other is a node that lent it in its own name, and has no value either.
    let is_of_use =
        |other: &PeerId| *other != object.owner && !object.owner.is_guest() && !rt.peers.is_gone(*other);
    let other = named.or(object.other_owner.filter(is_of_use)).filter(|_| object.outcome.is_none());
    let Some(other) = other else { return lose_owner(rt, id) };
    (object.owner, object.other_owner, object.is_stored) = (other, None, false);
    let is_wanted = !object.waiters.is_empty();
    rt.send(other, Message::Borrow(id));
    if is_wanted {
        values::fetch(rt, id, None);
    }
}

/// Goes on without the object's owner: with our copy, if we have one.
fn lose_owner(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    (object.owner, object.is_ownerless) = (rt.me, true);
    let is_pending = object.outcome.is_none();
    repay_lender(rt, id);
    if is_pending {
        values::resolve(rt, id, lost(id));
    }
}

/// For a peer that has become the owner. Its lender may next borrow from it, which would make a cycle.
pub fn repay_lender(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if let Some(lender) = rt.objects.table.get_mut(&id).and_then(|object| object.lender.take()) {
        rt.send(lender, Message::Repay(id));
    }
}

/// Takes up a loan that came ahead of the object's value. False if the object has a source already.
pub fn take_loan(rt: &mut Runtime<impl Host>, id: ObjectId, lender: PeerId) -> bool {
    let object = rt.objects.table.get_mut(&id).filter(|it| it.task.is_none() && it.lender.is_none());
    object.map(|object| object.lender = Some(lender)).is_some()
}

/// Becomes the object's owner, and ends any loan of it.
pub fn become_owner(rt: &mut Runtime<impl Host>, id: ObjectId) {
    values::object_or_new(rt, id, rt.me).owner = rt.me;
    repay_lender(rt, id);
}
