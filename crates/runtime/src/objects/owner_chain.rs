//! A returned ref that is still pending has a line of owners, from its maker to its last owner, and one value.
//!
//! A later owner never runs the call while an earlier owner is a member of the cluster and has the ref: it asks again,
//! however often the channel is lost. An owner that loses a later owner keeps what it had promised, for whoever asks.

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, TaskId};

use super::{copies, is_lost, loans, receipts, standbys, values};
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, owner};

/// How long a returned ref is kept after the channel to its later owner is lost, so that it can be asked for again.
const LATER_OWNER_PATIENCE: Duration = Duration::from_secs(60);
/// How often a later owner asks for a value that it had no room for.
const ASK_AGAIN_EVERY: Duration = Duration::from_secs(5);
/// After so many tries the ref fails.
const MOST_TRIES: u32 = 5;

/// If nothing here has kept the object, it reads as lost, and the later owner goes on without this peer.
pub fn serve_later_owner(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId) {
    // It may have been freed and then borrowed or inherited again, perhaps from this very later owner.
    let is_coming =
        |task| rt.owner.get(&task).is_some_and(|it| !it.earlier_owners(rt.me).contains(&later_owner));
    let is_kept =
        rt.objects.table.get(&id).is_some_and(|it| it.outcome.is_some() || it.task.is_some_and(is_coming));
    loans::lend(rt, later_owner, id);
    if is_kept {
        standbys::tell_sources(rt, later_owner, id);
        receipts::add_later_owner(rt, later_owner, id);
        // The news of a retry may have been lost with the channel.
        let retried =
            rt.objects.table.get(&id).and_then(|it| rt.owner.get(&it.task?)).filter(|it| it.attempt > 1);
        retried
            .map(|it| it.spec.call.task)
            .into_iter()
            .for_each(|task| _ = owner::tell_later_owners(rt, task));
    } else {
        values::send_value(rt, later_owner, id, false)
    }
}

/// Holds the returned refs that a lost peer had not yet repaid.
pub fn keep_returned_refs_of(rt: &mut Runtime<impl Host>, later_owner: PeerId) {
    let lent = rt.objects.loans.get(&later_owner).into_iter().flat_map(|loans| loans.keys());
    let is_promised = |id: &ObjectId| {
        rt.objects
            .table
            .get(id)
            .is_some_and(|it| it.has_later_owners && !it.outcome.as_ref().is_some_and(is_lost))
    };
    let mut promised: Vec<_> =
        lent.filter(is_promised).chain(receipts::awaiting_receipts_from(rt, later_owner)).collect();
    promised.sort_unstable();
    promised.dedup();
    if !promised.is_empty() {
        promised.iter().for_each(|id| values::retain(rt, *id));
        agent::later_owner_lost(rt, later_owner, &promised);
        rt.objects.unclaimed.entry(later_owner).or_default().extend(promised);
        // Only a peer that has borrowed again extends the wait. A channel that we opened ourselves is no sign of
        // life.
        if rt.objects.loans.get(&later_owner).is_some_and(|loans| !loans.is_empty()) {
            rt.timers.cancel(Alarm::Unclaimed(later_owner));
        }
        rt.timers.set(Alarm::Unclaimed(later_owner), rt.now + LATER_OWNER_PATIENCE);
    }
}

/// Releases all that was kept for a lost peer at once. Otherwise it could get one of a task's results from here, and
/// another from a second run.
pub fn release_returned_refs_of(rt: &mut Runtime<impl Host>, later_owner: PeerId) {
    for id in rt.objects.unclaimed.get(&later_owner).cloned().unwrap_or_default() {
        let has_asked = rt.objects.loans.get(&later_owner).is_some_and(|loans| loans.contains_key(&id));
        if !has_asked {
            receipts::take_receipt(rt, later_owner, id, true);
        }
    }
    // One that was lost and is now borrowed again may stay pending for ever.
    let is_coming = |id| rt.objects.table.get(id).is_some_and(|it| it.outcome.is_none() && it.task.is_some());
    if rt.objects.unclaimed.get(&later_owner).is_some_and(|kept| kept.iter().any(is_coming)) {
        rt.timers.set(Alarm::Unclaimed(later_owner), rt.now + LATER_OWNER_PATIENCE);
    } else if let Some(kept) = rt.objects.unclaimed.remove(&later_owner) {
        values::release_all(rt, kept);
    }
}

/// Has `source` send this result of an inherited task, if it is still awaited here.
pub fn ask_earlier_owner_for(rt: &mut Runtime<impl Host>, id: ObjectId, task: TaskId, source: PeerId) {
    if rt.objects.table.get(&id).is_none_or(|it| it.task != Some(task) || it.outcome.is_some()) {
        return;
    }
    loans::repay_lender(rt, id);
    rt.objects.table.change(id, |it| (it.asked, it.lender) = (Some(source), Some(source)));
    rt.send(source, Message::Inherit(id));
    agent::asked_new_source(rt, source, id);
}

/// A borrower's readers are tried on another node. A later owner waits a while for room, and then fails the ref.
/// The earlier one has withheld its value, and learns from the receipt that nobody may read it.
pub fn lack_room_for(rt: &mut Runtime<impl Host>, id: ObjectId, source: PeerId, why: String) {
    match rt.objects.table.get(&id).filter(|it| it.outcome.is_none() && it.asked == Some(source)) {
        Some(object) if object.owner == rt.me => {
            let task = object.task;
            rt.objects.tries_for_room.retain(|id, _| rt.objects.table.is_pending(*id));
            let tries = *rt.objects.tries_for_room.entry(id).and_modify(|tries| *tries += 1).or_insert(1);
            if let Some(task) = task.filter(|_| tries >= MOST_TRIES) {
                return owner::overrule(rt, task, Outcome::Failed(Failure::OutOfMemory, why));
            }
            tracing::warn!("{why}. It is a returned ref's, so its readers wait");
            rt.timers.set(Alarm::NoRoom(id), rt.now + ASK_AGAIN_EVERY);
        }
        Some(_) => copies::refuse_value(rt, id, source, why),
        None => {}
    }
}

pub fn ask_again_for_value(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let awaited = rt.objects.table.get(&id).filter(|it| it.outcome.is_none() && it.asked == it.lender);
    if let Some(source) = awaited.filter(|it| it.owner == rt.me).and_then(|it| it.lender) {
        // The question makes a second loan.
        rt.send(source, Message::Inherit(id));
        rt.send(source, Message::Repay(id));
    }
}
