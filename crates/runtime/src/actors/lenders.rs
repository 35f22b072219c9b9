//! A node lends a client's ref in its own name, and a task's retry mends the loss of that node.
//!
//! An actor has no retry, and may keep the ref. So its node asks the lender whose ref that is, and borrows from the client.
//! A lender that has the ref from another actor names that one's node, which may still have it if the lender is lost.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::actors::ActorMessage;
use hopstep_protocol::{ObjectId, Outcome, PeerId};

use super::send;
use crate::{Host, Runtime, objects};

/// For refs that an instance here is given, or finds in a value.
pub fn ask_whose(rt: &mut Runtime<impl Host>, refs: Vec<ObjectId>) {
    let mut lent = BTreeMap::<PeerId, BTreeSet<ObjectId>>::new();
    for id in refs {
        let lender = rt.objects.get(&id).map(|it| it.owner).filter(|it| *it != rt.me && !it.is_guest());
        lender.into_iter().for_each(|lender| _ = lent.entry(lender).or_default().insert(id));
    }
    lent.into_iter()
        .for_each(|(lender, refs)| send(rt, lender, ActorMessage::Whose(refs.into_iter().collect())));
}

/// An instance has read these.
#[cold]
pub fn note_read_by_instance(rt: &mut Runtime<impl Host>, read: Vec<ObjectId>) {
    let inner =
        Vec::from_iter(read.iter().filter_map(|id| rt.objects.outcome(*id)).flat_map(Outcome::refs).copied());
    ask_whose(rt, inner);
    for id in read {
        let client = rt.objects.other_owner(id).filter(|it| it.is_guest() && rt.host.route_to(*it).is_some());
        let lender = rt.objects.get(&id).map(|it| it.owner).filter(|it| *it != rt.me && !it.is_guest());
        lender.zip(client).into_iter().for_each(|(lender, client)| turn(rt, id, lender, client));
    }
}

pub fn tell_whose(rt: &mut Runtime<impl Host>, node: PeerId, refs: Vec<ObjectId>) {
    for object in refs {
        let client =
            rt.objects.get(&object).map(|it| it.owner).filter(|it| it.is_guest() && !node.is_guest());
        if let Some((client, gateway)) = client.and_then(|client| Some((client, rt.host.route_to(client)?))) {
            let gateway = if gateway.is_guest() { rt.me } else { gateway };
            send(rt, node, ActorMessage::IsClients { object, client, gateway });
        } else if let Some(other) = rt.objects.other_owner(object).filter(|it| rt.peers.live.contains_key(it))
        {
            send(rt, node, ActorMessage::Keeper(object, other));
        }
    }
}

pub(super) fn turn_to_client(
    rt: &mut Runtime<impl Host>,
    lender: PeerId,
    id: ObjectId,
    client: PeerId,
    gateway: PeerId,
) {
    if rt.me.is_guest() || lender.is_guest() || !client.is_guest() || rt.peers.is_gone(client) {
        return;
    }
    let has_route = rt.host.route_to(client).is_some();
    if has_route || rt.peers.live.contains_key(&gateway) {
        if !has_route {
            rt.host.route_hint(client, gateway);
        }
        // It cannot turn while the value is on its way.
        objects::name_other_owner(rt, id, lender, client);
        turn(rt, id, lender, client);
    }
}

/// The lender may forget a handle once it is repaid, so the client is asked where the actor is.
fn turn(rt: &mut Runtime<impl Host>, id: ObjectId, lender: PeerId, client: PeerId) {
    objects::turn(rt, id, lender, client);
    if rt.actors.routes.contains_key(&id.0) {
        rt.actors.changed.insert(id.0);
    }
}
