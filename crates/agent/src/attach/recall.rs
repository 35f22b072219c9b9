//! Following a result of which copies went out before an attach.
//!
//! Such a copy names no arbiter, and may have been fetched only for a `wait`. Its holder notes whether it is read,
//! and says so when it repays its loan. So the owner need only ask those who still borrow it, and the executors
//! of the tasks that have it as an argument.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{AgentMessage, Token};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::{self, AttemptState};
use hopstep_runtime::view::objects::INLINE_BYTES;
use hopstep_runtime::view::owner::OwnedState;

use crate::runtime::Host;
use crate::send::{report_waiting, tell_agent};
use crate::steps::follow;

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
        /// The arguments of its tasks that have started here.
        read: Vec<ObjectId>,
    },
}

/// Has every copy name `arbiter` from now on, and finds out whether any has been read.
pub(crate) fn recall(rt: &mut Runtime<impl Host>, objects: Vec<ObjectId>, arbiter: PeerId, asker: Asker) {
    let mut holders: BTreeMap<PeerId, Vec<_>> = BTreeMap::new();
    for &id in &objects {
        let Some(object) = rt.objects.debug_mut(id).filter(|object| object.outcome.is_some()) else {
            continue;
        };
        object.debug.watch_mut().arbiter = Some(arbiter);
        if object.debug.has_loose_copies {
            let borrowers = follow::borrowers(rt, id).into_iter().filter(|peer| *peer != rt.me);
            borrowers.for_each(|peer| _ = holders.entry(peer).or_default());
        }
        // Their answers to an earlier recall come before those to this one.
        let earlier = rt.agent.recalls.values().filter(|recall| recall.objects.contains(&id));
        earlier.flat_map(|recall| &recall.unanswered).for_each(|peer| _ = holders.entry(*peer).or_default());
        for (executor, task) in recall_arguments(rt, id, arbiter) {
            rt.objects.change_debug(id, |object| object.debug.has_loose_copies = true);
            holders.entry(executor).or_default().push((id, task));
        }
    }
    let (id, unanswered) = (rt.next_serial(), holders.keys().copied().collect());
    for (peer, arguments) in holders {
        if let Asker::Step { token, .. } = asker {
            let what = format!("{}, which has a copy of the result", rt.peers.name_of(peer));
            report_waiting(rt, token, Some(peer), what);
        }
        tell_agent(rt, peer, AgentMessage::Recall { id, objects: objects.clone(), arguments, arbiter });
    }
    rt.agent.recalls.insert(id, Recall { objects, unanswered, asker });
    finish_recall(rt, id);
}

/// Accounts for each time that the value became an argument. One whose attempt is not found has been read.
///
/// A small value went with its task, so this gives the executors to ask. A large one was given to an attempt here.
fn recall_arguments(rt: &mut Runtime<impl Host>, id: ObjectId, arbiter: PeerId) -> Vec<(PeerId, TaskId)> {
    let mut given = 0;
    rt.objects.change_debug(id, |object| given = std::mem::take(&mut object.debug.loose_arguments) as usize);
    let (mut sent, mut unread) = (Vec::new(), 0);
    if given == 0 {
        return sent;
    } else if rt.objects.outcome(id).is_some_and(|it| it.size() <= INLINE_BYTES) {
        for (task, owned) in rt.owner.iter() {
            if let OwnedState::Sent(executor) = owned.state {
                sent.extend(owned.spec.call.deps.iter().filter(|dep| **dep == id).map(|_| (executor, *task)));
            }
        }
        sent.sort_unstable();
    } else {
        let mut tickets = Vec::new();
        for (ticket, attempt) in rt.executor.iter() {
            let deps = attempt.spec.call.deps.iter().zip(&attempt.deps);
            tickets.extend(deps.filter(|(dep, value)| **dep == id && value.is_some()).map(|_| *ticket));
        }
        tickets.sort_unstable();
        unread = tickets.into_iter().filter(|ticket| recall_argument(rt, *ticket, id, arbiter)).count();
    }
    if sent.len() + unread != given {
        note_handed_out(rt, id);
    }
    sent
}

/// False if the attempt has started.
fn recall_argument(rt: &mut Runtime<impl Host>, ticket: Ticket, id: ObjectId, arbiter: PeerId) -> bool {
    let state = rt.executor[&ticket].state;
    let is_with_worker = matches!(state, AttemptState::Offered { .. } | AttemptState::Running(_));
    if is_with_worker && !executor::unschedule(rt, ticket) {
        return false;
    }
    rt.executor.set_arbiter(ticket, id, arbiter);
    if is_with_worker {
        executor::enqueue(rt, ticket, true);
    }
    true
}

pub(crate) fn take_recall(
    rt: &mut Runtime<impl Host>,
    peer: PeerId,
    id: u64,
    mut objects: Vec<ObjectId>,
    mut arguments: Vec<(ObjectId, TaskId)>,
    arbiter: PeerId,
) {
    arguments.retain(|&(object, task)| {
        let ticket = rt.executor.ticket_of(peer, task);
        !ticket.is_some_and(|ticket| recall_argument(rt, ticket, object, arbiter))
    });
    let read = arguments.into_iter().map(|(object, _)| object).collect();
    objects
        .retain(|object| rt.objects.get(object).is_some_and(|object| object.owner == peer && peer != rt.me));
    recall(rt, objects, arbiter, Asker::Owner { peer, id, read });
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
        Asker::Owner { peer, id, read } => {
            objects.retain(|id| rt.objects.get(id).is_some_and(|object| object.debug.handed_out));
            objects.extend(read);
            tell_agent(rt, peer, AgentMessage::Recalled { id, read: objects });
        }
    }
}

/// Only the peer knew whether its copies had been read.
pub(crate) fn recalls_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let lent = rt.objects.loans().get(&peer).into_iter().flat_map(|loans| loans.keys());
    for id in lent.collect::<Vec<_>>() {
        rt.objects.change_debug(id, |it| it.debug.handed_out |= it.debug.has_loose_copies);
    }
    let owed = rt.agent.recalls.iter().filter(|(_, recall)| recall.unanswered.contains(&peer));
    for (id, objects) in owed.map(|(id, recall)| (*id, recall.objects.clone())).collect::<Vec<_>>() {
        take_recalled(rt, peer, id, objects);
    }
}
