//! A node lends a client's ref in its own name, and a task's retry mends the loss of that node.
//!
//! An actor has no retry, and may keep the ref. So its node asks the lender whose ref that is, and borrows from the client.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::actors::ActorMessage;
use hopstep_protocol::{ObjectId, PeerId};

use super::send;
use crate::{Host, Runtime, objects};

/// For refs that an instance here is given.
pub(super) fn ask_whose(rt: &mut Runtime<impl Host>, refs: Vec<ObjectId>) {
    let mut lent = BTreeMap::<PeerId, BTreeSet<ObjectId>>::new();
    for id in refs {
        let lender = rt.objects.get(&id).map(|it| it.owner).filter(|it| *it != rt.me && !it.is_guest());
        lender.into_iter().for_each(|lender| _ = lent.entry(lender).or_default().insert(id));
    }
    lent.into_iter()
        .for_each(|(lender, refs)| send(rt, lender, ActorMessage::Whose(refs.into_iter().collect())));
}

pub(super) fn tell_whose(rt: &mut Runtime<impl Host>, node: PeerId, refs: Vec<ObjectId>) {
    for object in refs {
        let client =
            rt.objects.get(&object).map(|it| it.owner).filter(|it| it.is_guest() && !node.is_guest());
        if let Some((client, gateway)) = client.and_then(|client| Some((client, rt.host.route_to(client)?))) {
            let gateway = if gateway.is_guest() { rt.me } else { gateway };
            send(rt, node, ActorMessage::IsClients { object, client, gateway });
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
        objects::turn(rt, id, lender, client);
    }
}
