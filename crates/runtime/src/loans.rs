//! Keeping refs alive across machines.
//!
//! Whoever sends a ref holds it until the receiver repays. No message ever raises a count that could have
//! reached zero, so order does not matter. A receiver then moves its loan to the owner, so that it does not
//! depend on a machine in between.

use hopstep_protocol::peer::{Loan, Message, Standing};
use hopstep_protocol::{ObjectId, Outcome, PeerId};
use rustc_hash::FxHashMap;

use crate::objects::{Object, lost};
use crate::{Host, Runtime};

/// Takes one from a count, and says whether there was one to take.
pub fn count_down<K: Eq + std::hash::Hash>(counts: &mut FxHashMap<K, u32>, id: K) -> bool {
    let std::collections::hash_map::Entry::Occupied(mut count) = counts.entry(id) else { return false };
    *count.get_mut() -= 1;
    if *count.get() == 0 {
        count.remove();
    }
    true
}

impl<H: Host> Runtime<H> {
    pub(crate) fn lend(&mut self, to: PeerId, id: ObjectId) -> Loan {
        if !self.peers.is_gone(to) {
            self.hold(id);
            *self.peers.loans.entry(to).or_default().entry(id).or_default() += 1;
        }
        // A node stands in for a client, which would otherwise have to serve the whole cluster.
        let object = self.objects.get_mut(&id).filter(|object| !object.owner.is_guest());
        let owner = object.map(|object| {
            object.was_lent_on |= object.owner != self.me;
            object.owner
        });
        Loan { object: id, owner: owner.unwrap_or(self.me), standing: self.standing(id) }
    }

    /// An earlier owner's value is only a copy, and its heir may have made again a ref that is lost in it.
    fn is_spoilt(&self, object: &Object) -> bool {
        let inner = object.outcome.iter().flat_map(Outcome::refs).copied();
        object.has_heirs && object.is_readable() && self.leads_to_lost_ref(inner)
    }

    fn standing(&self, id: ObjectId) -> Standing {
        match self.objects.get(&id) {
            Some(object) if self.is_spoilt(object) || self.is_being_mended(object) => Standing::Lost,
            Some(object) if !object.stranded => object.standing,
            Some(_) if !self.leads_to_lost_ref([id].into_iter()) => Standing::Copy,
            _ => Standing::Lost,
        }
    }

    /// The object lasts to the end of the turn, and after that for as long as something here holds it.
    pub(crate) fn borrow(&mut self, from: PeerId, Loan { object: id, owner, standing }: Loan) {
        let owner_is_gone = self.peers.is_gone(owner) || owner == self.me;
        // The heir of a copy may keep its loan from here, and two loans in a ring would never be repaid.
        let is_from_heir = || self.peers.loans.get(&owner).is_some_and(|loans| loans.contains_key(&id));
        let is_outranked =
            |own| standing > own && !(own != Standing::Lost && standing == Standing::Title && is_from_heir());
        if self.objects.get(&id).is_some_and(|it| self.is_spoilt(it) || self.is_being_mended(it)) {
            if !owner_is_gone && standing != Standing::Lost {
                self.mend_spoilt_copy(id, owner);
            }
            return self.send(from, Message::Repay(id));
        }
        let own = self.objects.contains_key(&id).then(|| self.standing(id));
        if own.is_some_and(|own| owner_is_gone || !is_outranked(own)) {
            if let Some(object) = self.objects.get_mut(&id).filter(|it| it.owner != owner && !owner_is_gone) {
                object.other_owner = (standing == Standing::Title).then_some(owner).or(object.other_owner);
            }
            self.drop_spoilt_copy(id);
            return self.send(from, Message::Repay(id));
        }
        let object = self.revive(id, owner);
        object.standing = standing;
        let (earlier, wanted) = (object.lender.replace(from), !object.waiters.is_empty());
        if let Some(earlier) = earlier {
            self.send(earlier, Message::Repay(id));
        }
        if owner_is_gone {
            return self.strand(id);
        }
        if owner != from {
            self.send(owner, Message::Borrow(id));
        }
        if wanted {
            self.fetch(id, None);
        }
    }

    /// Fetches the value again, for the refs inside it. An earlier owner takes no loan, as its heir may have one from it.
    fn mend_spoilt_copy(&mut self, id: ObjectId, heir: PeerId) {
        if self.objects[&id].outcome.is_some() {
            let object = self.revive(id, self.me);
            (object.has_heirs, object.asked) = (true, Some(heir));
            self.send(heir, Message::Fetch(id));
        }
    }

    fn is_being_mended(&self, object: &Object) -> bool {
        object.has_heirs && object.outcome.is_none() && object.task.is_none() && object.owner == self.me
    }

    /// The refs inside a value are lent only when it is fetched. If one is lost here, every retry would meet that.
    fn drop_spoilt_copy(&mut self, id: ObjectId) {
        let object = &self.objects[&id];
        let (owner, standing) = (object.owner, object.standing);
        let inner = object.outcome.as_ref().map_or(&[][..], Outcome::refs);
        if owner == self.me || self.me.is_guest() || inner.is_empty() {
            return;
        }
        if self.leads_to_lost_ref(inner.iter().copied()) {
            let object = self.revive(id, owner);
            object.standing = standing;
            if !object.waiters.is_empty() {
                self.fetch(id, None);
            }
        }
    }

    /// Even a ref that has been freed is lent, as lost. Loans that stayed with the machines in between could form a ring.
    pub(crate) fn lend_directly(&mut self, to: PeerId, id: ObjectId) {
        self.lend(to, id);
        self.send(to, Message::Lent(id));
    }

    pub(crate) fn switch_lender(&mut self, owner: PeerId, id: ObjectId) {
        let object = self.objects.get_mut(&id).filter(|object| object.owner == owner);
        if let Some(spare) = object.map_or(Some(owner), |object| object.lender.replace(owner)) {
            self.send(spare, Message::Repay(id));
        }
    }

    pub(crate) fn take_repayment(&mut self, from: PeerId, id: ObjectId) {
        if self.peers.loans.get_mut(&from).is_some_and(|loans| count_down(loans, id)) {
            self.release(id);
        }
    }

    /// Writes off all that was lent to a lost peer, and all that it lent us.
    pub(crate) fn settle_loans_with(&mut self, peer: PeerId) {
        for (id, count) in self.peers.loans.remove(&peer).unwrap_or_default() {
            self.release_all(std::iter::repeat_n(id, count as usize));
        }
        let (mut ownerless, mut unanswered) = (Vec::new(), Vec::new());
        for (id, object) in &mut self.objects {
            object.lender.take_if(|lender| *lender == peer);
            object.waiters.retain(|waiter| waiter.peer() != Some(peer));
            let asked = object.asked.take_if(|asked| *asked == peer).is_some();
            if object.owner == peer {
                ownerless.push(*id);
            } else if asked {
                unanswered.push(*id);
            }
        }
        ownerless.into_iter().for_each(|id| self.turn_to_other_owner(id));
        for id in unanswered {
            if self.is_being_mended(&self.objects[&id]) { self.strand(id) } else { self.fetch(id, None) }
        }
    }

    /// A task here may have had the ref from a healthy owner, whose loan was repaid as one too many.
    fn turn_to_other_owner(&mut self, id: ObjectId) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        // Those that stand in for a lost client would only turn to each other.
        let is_of_use = |other: &PeerId| {
            *other != object.owner
                && !object.owner.is_guest()
                && object.outcome.is_none()
                && !self.peers.is_gone(*other)
        };
        let Some(other) = object.other_owner.filter(is_of_use) else { return self.strand(id) };
        (object.owner, object.other_owner) = (other, None);
        let is_wanted = !object.waiters.is_empty();
        self.send(other, Message::Borrow(id));
        if is_wanted {
            self.fetch(id, None);
        }
    }

    /// Goes on without the object's owner: with our copy, if we have one.
    fn strand(&mut self, id: ObjectId) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        (object.owner, object.stranded) = (self.me, true);
        let is_pending = object.outcome.is_none();
        self.repay_lender(id);
        if is_pending {
            self.resolve(id, lost(id));
        }
    }

    /// For a new owner. The lender may come to borrow from here, and two loans in a ring would never be repaid.
    pub(crate) fn repay_lender(&mut self, id: ObjectId) {
        if let Some(lender) = self.objects.get_mut(&id).and_then(|object| object.lender.take()) {
            self.send(lender, Message::Repay(id));
        }
    }
}
