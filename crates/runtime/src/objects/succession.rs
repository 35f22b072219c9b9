//! A returned ref that is still pending has a line of owners, from its maker to its last heir, and one value.
//!
//! An heir never runs the call while an earlier owner is a member of the cluster and has the ref: it asks again,
//! however often the channel is lost. An owner that loses an heir keeps what it had promised, for whoever asks.

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{ObjectId, PeerId, TaskId};

use super::{is_lost, loans, receipts, values};
use crate::timers::Alarm;
use crate::{Host, Runtime, agent};

/// How long a lost heir, or an heir of that, has to ask again.
const HEIR_PATIENCE: Duration = Duration::from_secs(60);

/// If nothing here has kept the object, it reads as lost, and the heir goes on without this peer.
pub fn serve_heir(rt: &mut Runtime<impl Host>, heir: PeerId, id: ObjectId) {
    // It may have been freed and then borrowed or inherited again, perhaps from this very heir.
    let is_coming = |task| rt.owner.get(&task).is_some_and(|it| !it.earlier_owners(rt.me).contains(&heir));
    let is_kept =
        rt.objects.table.get(&id).is_some_and(|it| it.outcome.is_some() || it.task.is_some_and(is_coming));
    loans::lend(rt, heir, id);
    if is_kept { receipts::add_heir(rt, heir, id) } else { values::send_value(rt, heir, id, false) }
}

/// Holds the heirlooms that a lost peer had not yet repaid.
pub fn keep_heirlooms_of(rt: &mut Runtime<impl Host>, heir: PeerId) {
    let lent = rt.objects.loans.get(&heir).into_iter().flat_map(|loans| loans.keys().copied());
    let is_promised = |id: &ObjectId| {
        rt.objects.table.get(id).is_some_and(|it| it.has_heirs && !it.outcome.as_ref().is_some_and(is_lost))
    };
    let mut promised: Vec<_> =
        lent.filter(is_promised).chain(receipts::awaiting_receipts_from(rt, heir)).collect();
    promised.sort_unstable();
    promised.dedup();
    if !promised.is_empty() {
        promised.iter().for_each(|id| values::hold(rt, *id));
        agent::next_owner_lost(rt, heir, &promised);
        rt.objects.unclaimed.entry(heir).or_default().extend(promised);
        // Our own asking ends channel after channel to a client that has gone, which is no sign of life.
        if rt.objects.loans.get(&heir).is_some_and(|loans| !loans.is_empty()) {
            rt.timers.cancel(Alarm::Unclaimed(heir));
        }
        rt.timers.set(Alarm::Unclaimed(heir), rt.now + HEIR_PATIENCE);
    }
}

/// They go together, or an heir could get one of a task's results and make another.
pub fn release_heirlooms_of(rt: &mut Runtime<impl Host>, heir: PeerId) {
    for id in rt.objects.unclaimed.get(&heir).cloned().unwrap_or_default() {
        let has_asked = rt.objects.loans.get(&heir).is_some_and(|loans| loans.contains_key(&id));
        if !has_asked {
            receipts::take_receipt(rt, heir, id, true);
        }
    }
    // One that was lost and is now borrowed again may stay pending for ever.
    let is_coming = |id| rt.objects.table.get(id).is_some_and(|it| it.outcome.is_none() && it.task.is_some());
    if rt.objects.unclaimed.get(&heir).is_some_and(|kept| kept.iter().any(is_coming)) {
        rt.timers.set(Alarm::Unclaimed(heir), rt.now + HEIR_PATIENCE);
    } else if let Some(kept) = rt.objects.unclaimed.remove(&heir) {
        values::release_all(rt, kept);
    }
}

/// Has `source` send this result of an inherited task, if it is still awaited here.
pub fn ask_earlier_owner_for(rt: &mut Runtime<impl Host>, id: ObjectId, task: TaskId, source: PeerId) {
    if rt.objects.table.get(&id).is_none_or(|it| it.task != Some(task) || it.outcome.is_some()) {
        return;
    }
    loans::repay_lender(rt, id);
    rt.objects.table.entry(id).and_modify(|it| (it.asked, it.lender) = (Some(source), Some(source)));
    rt.send(source, Message::Inherit(id));
    agent::asked_earlier_owner(rt, source, id);
}
