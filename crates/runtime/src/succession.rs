//! A returned ref that is still pending has a line of owners, from its maker to its last heir, and one value.
//!
//! An heir never runs the call while an earlier owner is a member of the cluster and has the ref: it asks again,
//! however often the channel is lost. An owner that loses an heir keeps what it had promised, for whoever asks.

mod receipts;

use std::time::Duration;

use hopstep_protocol::peer::{Abort, Message, Resolved};
use hopstep_protocol::{ObjectId, PeerId, TaskId};

pub use self::receipts::Receipts;
use crate::objects::is_lost;
use crate::owner::{Owned, OwnedState};
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// How long a lost heir, or an heir of that, has to ask again.
const HEIR_PATIENCE: Duration = Duration::from_secs(60);

impl Owned {
    fn earlier_owners(&self, me: PeerId) -> &[PeerId] {
        &self.line[..self.line.iter().position(|owner| *owner == me).unwrap_or(0)]
    }
}

impl<H: Host> Runtime<H> {
    /// Who can still send an inherited task's results: the peer that was going to, or else the nearest before it.
    pub(crate) fn source_of(&self, task: TaskId) -> Option<PeerId> {
        let owned = self.owned.get(&task).filter(|owned| owned.is_inherited())?;
        let earlier = owned.earlier_owners(self.me);
        let present = owned.peer().filter(|peer| earlier.contains(peer));
        present.iter().chain(earlier.iter().rev()).copied().find(|peer| self.peers.live.contains_key(peer))
    }

    /// Asks again for all that was to come over a lost channel.
    pub(crate) fn reclaim_heirlooms_from(&mut self, peer: PeerId) {
        let cut_off = self.owned.iter().filter(|(_, owned)| owned.state == OwnedState::Inherited(peer));
        let mut cut_off: Vec<_> = cut_off.map(|(task, _)| *task).collect();
        cut_off.sort_unstable();
        cut_off.into_iter().for_each(|task| _ = self.asks_earlier_owner(task));
        let awaiting = self.awaiting_receipts_from(peer);
        awaiting.into_iter().for_each(|id| self.ask_for_receipt(peer, id));
    }

    /// False if none is left, and so the task has to run again.
    pub(crate) fn asks_earlier_owner(&mut self, task: TaskId) -> bool {
        let (Some(source), Some(owned)) = (self.source_of(task), self.owned.get_mut(&task)) else {
            return false;
        };
        owned.state = OwnedState::Inherited(source);
        let (is_cancelled, results, early) =
            (owned.cancelled, owned.spec.call.results(), std::mem::take(&mut owned.early));
        self.release_results(&early);
        for id in results {
            if self.objects.get(&id).is_none_or(|it| it.task != Some(task) || it.outcome.is_some()) {
                continue;
            }
            self.repay_lender(id);
            self.objects.entry(id).and_modify(|it| (it.asked, it.lender) = (Some(source), Some(source)));
            self.send(source, Message::Inherit(id));
            #[cfg(feature = "debugger")]
            self.take_pace(source, id, Default::default());
        }
        if is_cancelled {
            self.abort_task(task, Abort::Cancelled);
        }
        true
    }

    /// Gives a result back unless its task has others. Those count together, or some could come from a second run.
    pub(crate) fn unless_early(&mut self, from: PeerId, id: ObjectId, value: Resolved) -> Option<Resolved> {
        let has_more = |it: &&mut Box<Owned>| {
            it.state == OwnedState::Inherited(from) && it.spec.call.options.returns > 1
        };
        let task = self.objects.get(&id).and_then(|object| object.task);
        let Some(owned) = task.and_then(|task| self.owned.get_mut(&task)).filter(has_more) else {
            return Some(value);
        };
        let inner = value.outcome.refs().to_vec();
        owned.early.push((id, value));
        inner.into_iter().for_each(|inner| self.hold(inner));
        self.objects.entry(id).and_modify(|object| object.asked = None);
        self.prune_inherited(task);
        None
    }

    /// Resolves an inherited task's results, if no more are to come.
    pub(crate) fn take_early_results(&mut self, task: TaskId) {
        let Some(owned) = self.owned.get_mut(&task).filter(|owned| !owned.early.is_empty()) else { return };
        let source = owned.peer();
        let mut results =
            (0..owned.spec.call.options.returns).rev().filter_map(|it| self.objects.get(&task.result(it)));
        if !results.any(|it| it.task == Some(task) && it.outcome.is_none() && it.asked == source) {
            let early = std::mem::take(&mut owned.early);
            self.release_results(&early);
            early.into_iter().for_each(|(id, value)| self.take_resolved(id, value));
        }
    }

    pub(crate) fn release_results(&mut self, results: &[(ObjectId, Resolved)]) {
        self.release_all(results.iter().flat_map(|(_, value)| value.outcome.refs()).copied());
    }

    /// If nothing here has kept the object, it reads as lost, and the heir goes on without this peer.
    pub(crate) fn serve_heir(&mut self, heir: PeerId, id: ObjectId) {
        // It may have been freed and then borrowed or inherited again, perhaps from this very heir.
        let is_coming =
            |task| self.owned.get(&task).is_some_and(|it| !it.earlier_owners(self.me).contains(&heir));
        let is_kept =
            self.objects.get(&id).is_some_and(|it| it.outcome.is_some() || it.task.is_some_and(is_coming));
        self.lend(heir, id);
        if is_kept { self.add_heir(heir, id) } else { self.send_value(heir, id, false) }
    }

    /// Holds the heirlooms that a lost peer had not yet repaid.
    pub(crate) fn keep_heirlooms_of(&mut self, heir: PeerId) {
        let lent = self.peers.loans.get(&heir).into_iter().flat_map(|loans| loans.keys().copied());
        let is_promised = |id: &ObjectId| {
            self.objects.get(id).is_some_and(|it| it.has_heirs && !it.outcome.as_ref().is_some_and(is_lost))
        };
        let mut promised: Vec<_> =
            lent.filter(is_promised).chain(self.awaiting_receipts_from(heir)).collect();
        promised.sort_unstable();
        promised.dedup();
        if !promised.is_empty() {
            promised.iter().for_each(|id| self.hold(*id));
            #[cfg(feature = "debugger")]
            self.fail_follows_lent_to(heir, &promised);
            self.unclaimed.entry(heir).or_default().extend(promised);
            // Our own asking ends channel after channel to a client that has gone, which is no sign of life.
            if self.peers.loans.get(&heir).is_some_and(|loans| !loans.is_empty()) {
                self.timers.cancel(Alarm::Unclaimed(heir));
            }
            self.timers.set(Alarm::Unclaimed(heir), self.now + HEIR_PATIENCE);
        }
    }

    /// They go together, or an heir could get one of a task's results and make another.
    pub(crate) fn release_heirlooms_of(&mut self, heir: PeerId) {
        for id in self.unclaimed.get(&heir).cloned().unwrap_or_default() {
            let has_asked = self.peers.loans.get(&heir).is_some_and(|loans| loans.contains_key(&id));
            if !has_asked {
                self.take_receipt(heir, id, true);
            }
        }
        // One that was lost and is now borrowed again may stay pending for ever.
        let is_coming = |id| self.objects.get(id).is_some_and(|it| it.outcome.is_none() && it.task.is_some());
        if self.unclaimed.get(&heir).is_some_and(|kept| kept.iter().any(is_coming)) {
            self.timers.set(Alarm::Unclaimed(heir), self.now + HEIR_PATIENCE);
        } else if let Some(kept) = self.unclaimed.remove(&heir) {
            self.release_all(kept);
        }
    }
}
