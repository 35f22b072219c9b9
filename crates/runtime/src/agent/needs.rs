//! Whom a step needs, worked out from this peer's state each time that the session asks.
//!
//! Peers are also named as a step reaches them, which is sooner. But that word can be overtaken, and a ref travels in
//! more ways than have a hook.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{Notice, Progress, StepId};
use hopstep_protocol::limits::SUSPECT_AFTER;
use hopstep_protocol::{ObjectId, PeerId};

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(super) fn report_needs(&mut self, session: PeerId, step: StepId, followed: &[ObjectId]) {
        let unreached = self.host.unanswering(SUSPECT_AFTER);
        // A claim outlives its arbiter, so one that is evicted in good time need not fail the step.
        let mut needs: BTreeSet<_> =
            self.arbiters_awaited_by(step).filter(|it| unreached.contains(it)).collect();
        for &id in followed.iter().filter(|id| self.objects.contains_key(id)) {
            needs.extend(self.borrowers(id));
            needs.extend(self.executors_given(id));
        }
        for &id in followed {
            for heir in self.lost_heirs_of(id) {
                match self.peers.is_gone(heir) {
                    true => self.fail_follows_lent_to(heir, &[id]),
                    false => _ = needs.insert(heir),
                }
            }
        }
        if !needs.is_empty() {
            self.notify(session, Notice::Progress(step, Progress::Needs(needs.into_iter().collect())));
        }
        // The session may well reach both ends of a link that is cut, so only they can tell it.
        if !unreached.is_empty() {
            self.notify(session, Notice::Progress(step, Progress::CutOff(unreached)));
        }
    }

    /// If the object is only kept in case they come back, no other peer can have its reader.
    fn lost_heirs_of(&self, id: ObjectId) -> Vec<PeerId> {
        let kept =
            self.objects.unclaimed().iter().flat_map(|(heir, ids)| ids.iter().map(move |it| (*heir, *it)));
        let heirs: Vec<_> = kept.filter(|(_, it)| *it == id).map(|(heir, _)| heir).collect();
        let has_no_other_holder = self.objects.get(&id).is_some_and(|it| it.holds as usize <= heirs.len());
        if has_no_other_holder { heirs } else { Vec::new() }
    }

    /// A small argument travels with its task, and is not lent.
    fn executors_given(&self, id: ObjectId) -> impl Iterator<Item = PeerId> + '_ {
        self.owned
            .values()
            .filter(move |owned| owned.spec.call.deps.contains(&id))
            .filter_map(|owned| owned.peer())
    }
}
