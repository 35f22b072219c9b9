//! A ref that was returned while it was pending is read nowhere until its last owner has the value.
//!
//! Until then a later owner may run the call again. So each earlier owner withholds the value from all but its later owners, and
//! waits for their receipts. A value that is lost on its way has then been read by nobody.

use hopstep_protocol::actors::{ActorMessage, StandbyMessage};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{ObjectId, PeerId, TaskId};
use smallvec::SmallVec;

use super::{Object, Waiter, is_lost, loans, lost, standbys, values};
use crate::agent::Records;
use crate::{Host, Runtime, executor, owner};

#[derive(Default)]
pub struct Receipts {
    awaited: SmallVec<[PeerId; 1]>,
    /// A later owner has the value. It may have asked in the place of one whose eviction is not yet known here.
    is_delivered: bool,
    /// The earlier owner that waits for ours.
    owed: Option<PeerId>,
    /// A later owner that will never run the call.
    waived: Option<PeerId>,
}

impl<A: Records> Object<A> {
    pub fn is_readable(&self) -> bool {
        self.outcome.is_some() && self.receipts.as_ref().is_none_or(|it| it.awaited.is_empty())
    }

    fn awaits_receipt_from(&self, later_owner: PeerId) -> bool {
        self.receipts.as_ref().is_some_and(|it| it.awaited.contains(&later_owner))
    }
}

/// Sends the later owner the value, now or when it comes.
pub(super) fn add_later_owner(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId) {
    // It must get the value as an owner, with the refs inside it returned and not just lent.
    values::stop_waiting(rt, id, Waiter::Borrower(later_owner));
    let is_only_promised = standbys::is_only_promised_to(rt, id, later_owner);
    if standbys::is_closed(rt, id) {
        // An actor may return it any number of times.
        values::stop_waiting(rt, id, Waiter::LaterOwner(later_owner));
    }
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    object.has_later_owners = true;
    if !object.is_readable() && !object.awaits_receipt_from(later_owner) && !is_only_promised {
        object.receipts.get_or_insert_default().awaited.push(later_owner);
    }
    if object.outcome.is_none() || is_only_promised {
        values::wait_for(rt, id, Waiter::LaterOwner(later_owner));
    } else {
        values::send_value(rt, later_owner, id, true);
        ask_for_receipt(rt, later_owner, id);
    }
}

/// Whether a later owner of a pending ref has dropped it. It keeps its loan while any owner after it has the ref.
fn has_let_go(rt: &Runtime<impl Host>, id: ObjectId, later_owner: PeerId) -> bool {
    let owned = rt.objects.table[&id].task.and_then(|task| rt.owner.get(&task));
    // One to which the ref came back needs no loan.
    owned.is_some_and(|it| !it.earlier_owners(rt.me).contains(&later_owner))
        && !is_held_for(rt, id, later_owner)
}

fn is_held_for(rt: &Runtime<impl Host>, id: ObjectId, later_owner: PeerId) -> bool {
    rt.objects.loans.get(&later_owner).is_some_and(|loans| loans.contains_key(&id))
        || rt.objects.unclaimed.get(&later_owner).is_some_and(|kept| kept.contains(&id))
}

/// Forgets an inherited call whose last result was dropped while pending, and tells the earlier owner. This node may have
/// left before the value comes, which would read as its loss.
///
/// A repayment cannot say so, as a node that has failed the ref by itself repays too.
pub(super) fn give_up_if_last(rt: &mut Runtime<impl Host>, task: TaskId, lender: PeerId) {
    let results = rt.owner.get(&task).map(|owned| owned.spec.call.results());
    owner::prune_inherited(rt, Some(task));
    if rt.owner.contains_key(&task) {
        return;
    }
    for id in results.into_iter().flatten() {
        if !rt.objects.overruled.get(&lender).is_some_and(|refs| refs.contains(&id)) {
            crate::actors::send(rt, lender, ActorMessage::Standby(StandbyMessage::Dropped(id)));
        }
    }
}

/// The node may have been returned the ref again meanwhile. Beside another later owner, its receipt may stand for both.
pub(super) fn take_give_up(rt: &mut Runtime<impl Host>, node: PeerId, id: ObjectId) {
    let receipts = rt.objects.table.get(&id).and_then(|object| object.receipts.as_ref());
    if receipts.is_some_and(|it| it.awaited[..] == [node]) && !is_held_for(rt, id, node) {
        forget_later_owner(rt, node, id);
        // Nobody is going to read it now.
        rt.objects.table[&id].task.into_iter().for_each(|task| executor::cover_soon(rt, task));
    }
}

/// Whether two peers could run a pending ref's call again, if it passed to `next`.
pub(super) fn has_other_line(rt: &Runtime<impl Host>, id: ObjectId, next: PeerId) -> bool {
    let object = &rt.objects.table[&id];
    let mut later_owners = object.receipts.iter().flat_map(|it| &it.awaited);
    // A client passes no ref on.
    later_owners.any(|owner| !(*owner == next && next.is_guest() || has_let_go(rt, id, *owner)))
}

/// The node that would run the call again if this one were lost.
pub(super) fn heir_of(rt: &Runtime<impl Host>, id: ObjectId) -> Option<PeerId> {
    let mut later_owners = rt.objects.table.get(&id)?.receipts.as_ref()?.awaited.iter().copied();
    later_owners.find(|owner| rt.peers.live.contains_key(owner) && !has_let_go(rt, id, *owner))
}

/// Whether a client that still holds the ref would run the call again.
pub(super) fn has_gone_to_a_client(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    let mut later_owners = rt.objects.table[&id].receipts.iter().flat_map(|it| &it.awaited);
    later_owners.any(|owner| owner.is_guest() && !has_let_go(rt, id, *owner))
}

/// As `has_other_line`, for a ref that its maker returns. One inside `outer` follows that, round an owner that `next` has given up.
pub(super) fn would_fork(
    rt: &Runtime<impl Host>,
    id: ObjectId,
    next: PeerId,
    outer: Option<ObjectId>,
) -> bool {
    let outer = outer.and_then(|outer| rt.objects.table.get(&outer));
    let is_passed = |owner| outer.is_some_and(|it| it.awaits_receipt_from(owner) || rt.peers.is_gone(owner));
    let mut later_owners = rt.objects.table[&id].receipts.iter().flat_map(|it| &it.awaited).copied();
    later_owners.any(|owner| owner != next && !is_passed(owner) && !has_let_go(rt, id, owner))
}

/// Their receipts would count for the next later owner's.
pub(super) fn forget_former_owners(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let later_owners = rt.objects.table[&id].receipts.iter().flat_map(|it| &it.awaited).copied();
    for former in later_owners.filter(|owner| has_let_go(rt, id, *owner)).collect::<Vec<_>>() {
        forget_later_owner(rt, former, id);
    }
}

/// For one that will never run the call, nor has passed the ref on.
pub(super) fn forget_later_owner(rt: &mut Runtime<impl Host>, former: PeerId, id: ObjectId) {
    if rt.objects.table.get(&id).is_some_and(|it| it.awaits_receipt_from(former)) {
        values::stop_waiting(rt, id, Waiter::LaterOwner(former));
        stop_awaiting(rt, former, id);
    }
}

/// It still gets the value, when any reader would.
pub(super) fn stop_awaiting(rt: &mut Runtime<impl Host>, former: PeerId, id: ObjectId) {
    let receipts = rt.objects.table.get_mut(&id).and_then(|object| object.receipts.as_mut());
    receipts.into_iter().for_each(|it| it.awaited.retain(|owner| *owner != former));
    wake_readers(rt, id);
}

pub(super) fn waive_receipt(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId) {
    rt.objects.table.change(id, |object| object.receipts.get_or_insert_default().waived = Some(later_owner));
}

/// The ref has been returned to this peer again, so its later owners so far are now earlier owners.
pub(super) fn take_ref_back(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    for waiter in &mut object.waiters {
        if let Waiter::LaterOwner(peer) = *waiter {
            *waiter = Waiter::Borrower(peer);
        }
    }
    object.receipts.iter_mut().for_each(|receipts| receipts.awaited.clear());
    wake_readers(rt, id);
}

/// A value is about to come from the store. Its last owner has read that one, so it replaces any that is withheld here.
pub(super) fn give_way_to_store(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    let Some(receipts) = object.receipts.as_mut().filter(|it| !it.awaited.is_empty()) else { return };
    receipts.awaited.clear();
    let withheld = object.outcome.take();
    values::release_all(rt, withheld.iter().flat_map(|outcome| outcome.refs()).copied());
}

/// Wakes those waiters that may have an outcome that has just come.
#[cold]
pub(super) fn wake_later_owners(rt: &mut Runtime<impl Host>, id: ObjectId, waiters: SmallVec<[Waiter; 1]>) {
    standbys::note_resolved(rt, id);
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    if object.is_readable() || object.outcome.as_ref().is_some_and(is_lost) {
        give_receipt(rt, id);
        return values::wake(rt, id, waiters);
    }
    let awaited = object.receipts.as_ref().map(|it| it.awaited.clone()).unwrap_or_default();
    let is_awaited = |it: &Waiter| matches!(it, Waiter::LaterOwner(peer) if awaited.contains(peer));
    let (later_owners, readers) = waiters.into_iter().partition(is_awaited);
    object.waiters = readers;
    values::wake(rt, id, later_owners);
    awaited.into_iter().for_each(|later_owner| ask_for_receipt(rt, later_owner, id));
}

pub(super) fn awaiting_receipts_from(rt: &Runtime<impl Host>, later_owner: PeerId) -> Vec<ObjectId> {
    let awaiting = rt.objects.table.unshelved().filter(|(_, object)| object.awaits_receipt_from(later_owner));
    let mut awaiting: Vec<_> = awaiting.map(|(id, _)| id).collect();
    awaiting.sort_unstable();
    awaiting
}

/// An evicted peer may have passed the ref on, so its receipt counts as saying that the value was lost.
fn ask_for_receipt(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId) {
    if rt.peers.is_gone(later_owner) {
        take_receipt(rt, later_owner, id, true);
    } else if rt.objects.table.get(&id).and_then(|it| it.receipts.as_ref()?.waived) == Some(later_owner) {
        take_receipt(rt, later_owner, id, false);
    } else if rt
        .objects
        .table
        .get(&id)
        .is_some_and(|it| it.outcome.is_some() && it.awaits_receipt_from(later_owner))
    {
        rt.send(later_owner, Message::AskReceipt(id));
    }
}

/// Only this peer's lender is made to wait for the receipt. Loans form no cycle, so these waits cannot deadlock.
pub fn take_ask_for_receipt(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId) {
    match rt.objects.table.get_mut(&id) {
        Some(object) if object.owner == rt.me && object.lender == Some(from) && !object.is_readable() => {
            object.receipts.get_or_insert_default().owed = Some(from);
        }
        object => {
            let is_lost =
                object.is_some_and(|it| it.has_later_owners && it.outcome.as_ref().is_some_and(is_lost));
            send_receipt(rt, from, id, is_lost);
        }
    }
}

fn send_receipt(rt: &mut Runtime<impl Host>, to: PeerId, object: ObjectId, is_lost: bool) {
    let is_lost = is_lost || rt.objects.overruled.get(&to).is_some_and(|refs| refs.contains(&object));
    rt.send(to, Message::Receipt { object, is_lost });
}

/// Ends all waiting for receipts, here and at the earlier owner.
fn give_receipt(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    let is_lost = object.outcome.as_ref().is_some_and(is_lost);
    if let Some(receipts) = object.receipts.take() {
        close(rt, id, &receipts, is_lost);
    }
}

fn close(rt: &mut Runtime<impl Host>, id: ObjectId, receipts: &Receipts, is_lost: bool) {
    if let Some(owner) = receipts.owed {
        send_receipt(rt, owner, id, is_lost);
    }
}

/// Nobody runs a call again for a ref that has been dropped.
pub(super) fn give_last_receipt(rt: &mut Runtime<impl Host>, id: ObjectId, receipts: &Receipts) {
    close(rt, id, receipts, false);
}

pub fn take_receipt(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId, is_lost: bool) {
    let object = rt
        .objects
        .table
        .get_mut(&id)
        .filter(|it| it.outcome.is_some() && it.awaits_receipt_from(later_owner));
    let Some(receipts) = object.and_then(|object| object.receipts.as_mut()) else { return };
    // A ref can have two later owners after a lost channel, and one that gives up does not speak for the other.
    receipts.awaited.retain(|other| *other != later_owner && !rt.peers.is_gone(*other));
    receipts.is_delivered |= !is_lost;
    if !receipts.is_delivered && receipts.awaited.is_empty() {
        drop_unread(rt, id);
    } else {
        wake_readers(rt, id);
    }
}

fn wake_readers(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id).filter(|object| object.is_readable()) else {
        return;
    };
    let waiters = std::mem::take(&mut object.waiters);
    give_receipt(rt, id);
    values::wake(rt, id, waiters);
}

/// A later owner may yet make another value, so this one is never read.
fn drop_unread(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    let unread = object.outcome.replace(lost(id));
    rt.objects.losses += 1;
    object.is_ownerless = true;
    values::release_all(rt, unread.iter().flat_map(|outcome| outcome.refs()).copied());
    give_receipt(rt, id);
    loans::repay_lender(rt, id);
    wake_readers(rt, id);
}

/// The channel to the later owner was lost, and any question with it.
pub fn ask_again_for_receipts(rt: &mut Runtime<impl Host>, later_owner: PeerId) {
    standbys::lose_peer(rt, later_owner);
    awaiting_receipts_from(rt, later_owner).into_iter().for_each(|id| ask_for_receipt(rt, later_owner, id));
}
