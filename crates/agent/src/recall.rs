//! Following a result of which copies went out before an attach.
//!
//! Such a copy names no arbiter, and may have been fetched only for a `wait`. Its holder notes whether it is read,
//! and says so when it repays its loan. So the owner need only ask those who still borrow it.

use hopstep_protocol::debug::{AgentMessage, Token};
use hopstep_protocol::{ObjectId, PeerId};
use hopstep_runtime::Runtime;

use crate::follow;
use crate::runtime::Host;
use crate::send::{report_waiting, tell_agent};

pub struct Recall {
    objects: Vec<ObjectId>,
    unanswered: Vec<PeerId>,
    asker: Asker,
}

pub(crate) enum Asker {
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

/// Has every copy name `arbiter` from now on, and finds out whether any has been read.
pub(crate) fn recall(rt: &mut Runtime<impl Host>, objects: Vec<ObjectId>, arbiter: PeerId, asker: Asker) {
    let mut borrowers = Vec::new();
    for id in &objects {
        let Some(object) = rt.objects.debug_mut(*id).filter(|object| object.outcome.is_some()) else {
            continue;
        };
        object.debug.watch_mut().arbiter = Some(arbiter);
        if object.debug.has_loose_copies {
            borrowers.extend(follow::borrowers(rt, *id).into_iter().filter(|peer| *peer != rt.me));
        }
    }
    borrowers.sort_unstable();
    borrowers.dedup();
    let id = rt.next_serial();
    for &peer in &borrowers {
        if let Asker::Step { token, .. } = asker {
            let what = format!("{}, which has a copy of the result", rt.peers.name_of(peer));
            report_waiting(rt, token, Some(peer), what);
        }
        tell_agent(rt, peer, AgentMessage::Recall { id, objects: objects.clone(), arbiter });
    }
    rt.agent.recalls.insert(id, Recall { objects, unanswered: borrowers, asker });
    finish_recall(rt, id);
}

pub(crate) fn take_recall(
    rt: &mut Runtime<impl Host>,
    peer: PeerId,
    id: u64,
    mut objects: Vec<ObjectId>,
    arbiter: PeerId,
) {
    objects.retain(|object| rt.objects.get(object).is_some_and(|object| object.owner == peer));
    recall(rt, objects, arbiter, Asker::Owner { peer, id });
}

pub(crate) fn take_recalled(rt: &mut Runtime<impl Host>, from: PeerId, id: u64, read: Vec<ObjectId>) {
    read.into_iter().for_each(|object| note_handed_out(rt, object));
    rt.agent.recalls.entry(id).and_modify(|recall| recall.unanswered.retain(|peer| *peer != from));
    finish_recall(rt, id);
}

pub(crate) fn note_handed_out(rt: &mut Runtime<impl Host>, id: ObjectId) {
    rt.objects.change_debug(id, |object| object.debug.handed_out = true);
}

fn finish_recall(rt: &mut Runtime<impl Host>, id: u64) {
    let std::collections::btree_map::Entry::Occupied(entry) = rt.agent.recalls.entry(id) else {
        return;
    };
    if !entry.get().unanswered.is_empty() {
        return;
    }
    let Recall { mut objects, asker, .. } = entry.remove();
    for id in &objects {
        rt.objects.change_debug(*id, |object| object.debug.has_loose_copies = false);
    }
    match asker {
        Asker::Step { token, origin } => follow::arm(rt, objects, token, origin),
        Asker::Owner { peer, id } => {
            objects.retain(|id| rt.objects.get(id).is_some_and(|object| object.debug.handed_out));
            tell_agent(rt, peer, AgentMessage::Recalled { id, read: objects });
        }
    }
}

/// Only the peer knew whether its copies had been read.
pub(crate) fn recalls_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let lent = rt.objects.loans().get(&peer).into_iter().flat_map(|loans| loans.keys().copied());
    for id in lent.collect::<Vec<_>>() {
        rt.objects.change_debug(id, |it| it.debug.handed_out |= it.debug.has_loose_copies);
    }
    for id in rt.agent.recalls.keys().copied().collect::<Vec<_>>() {
        take_recalled(rt, peer, id, Vec::new());
    }
}
