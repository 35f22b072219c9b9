//! Following a result of which copies went out before an attach.
//!
//! Such a copy names no arbiter, and may have been fetched only for a `wait`. Its holder notes whether it is read,
//! and says so when it repays its loan. So the owner need only ask those who still borrow it.

use hopstep_protocol::debug::{AgentMessage, Token};
use hopstep_protocol::{ObjectId, PeerId};

use crate::{Host, Runtime};

pub struct Recall {
    objects: Vec<ObjectId>,
    unanswered: Vec<PeerId>,
    asker: Asker,
}

pub(super) enum Asker {
    Step {
        token: Token,
        origin: PeerId,
    },
    /// A client, for which this node stands in.
    Owner {
        peer: PeerId,
        id: u64,
    },
}

impl<H: Host> Runtime<H> {
    /// Has every copy name `arbiter` from now on, and finds out whether any has been read.
    pub(super) fn recall(&mut self, objects: Vec<ObjectId>, arbiter: PeerId, asker: Asker) {
        let mut borrowers = Vec::new();
        for id in &objects {
            let Some(object) = self.objects.get_mut(id).filter(|object| object.outcome.is_some()) else {
                continue;
            };
            object.debug.watch_mut().arbiter = Some(arbiter);
            if object.debug.has_loose_copies {
                borrowers.extend(self.borrowers(*id).into_iter().filter(|peer| *peer != self.me));
            }
        }
        borrowers.sort_unstable();
        borrowers.dedup();
        let id = self.next_serial();
        for &peer in &borrowers {
            if let Asker::Step { token, .. } = asker {
                let what = format!("{}, which has a copy of the result", self.peers.name_of(peer));
                self.report_waiting(token, Some(peer), what);
            }
            self.tell_agent(peer, AgentMessage::Recall { id, objects: objects.clone(), arbiter });
        }
        self.agent.recalls.insert(id, Recall { objects, unanswered: borrowers, asker });
        self.finish_recall(id);
    }

    pub(super) fn take_recall(&mut self, peer: PeerId, id: u64, mut objects: Vec<ObjectId>, arbiter: PeerId) {
        objects.retain(|object| self.objects.get(object).is_some_and(|object| object.owner == peer));
        self.recall(objects, arbiter, Asker::Owner { peer, id });
    }

    pub(super) fn take_recalled(&mut self, from: PeerId, id: u64, read: Vec<ObjectId>) {
        read.into_iter().for_each(|object| self.note_handed_out(object));
        self.agent.recalls.entry(id).and_modify(|recall| recall.unanswered.retain(|peer| *peer != from));
        self.finish_recall(id);
    }

    pub(crate) fn note_handed_out(&mut self, id: ObjectId) {
        self.objects.entry(id).and_modify(|object| object.debug.handed_out = true);
    }

    fn finish_recall(&mut self, id: u64) {
        let std::collections::btree_map::Entry::Occupied(entry) = self.agent.recalls.entry(id) else {
            return;
        };
        if !entry.get().unanswered.is_empty() {
            return;
        }
        let Recall { mut objects, asker, .. } = entry.remove();
        for id in &objects {
            self.objects.entry(*id).and_modify(|object| object.debug.has_loose_copies = false);
        }
        match asker {
            Asker::Step { token, origin } => self.arm(objects, token, origin),
            Asker::Owner { peer, id } => {
                objects.retain(|id| self.objects.get(id).is_some_and(|object| object.debug.handed_out));
                self.tell_agent(peer, AgentMessage::Recalled { id, read: objects });
            }
        }
    }

    /// Only the peer knew whether its copies had been read.
    pub(super) fn recalls_lost_peer(&mut self, peer: PeerId) {
        let lent = self.objects.loans().get(&peer).into_iter().flat_map(|loans| loans.keys().copied());
        for id in lent.collect::<Vec<_>>() {
            self.objects.entry(id).and_modify(|it| it.debug.handed_out |= it.debug.has_loose_copies);
        }
        for id in self.agent.recalls.keys().copied().collect::<Vec<_>>() {
            self.take_recalled(peer, id, Vec::new());
        }
    }
}
