//! A client with a large value, which nodes fetch while its link is slow.

use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, Payload, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;

/// The nodes to which the client has begun to send the value since this was last asked.
fn served(client: &mut Runtime<SimHost>) -> Vec<PeerId> {
    client.settle();
    let is_first_piece = |it: &Message| matches!(it, Message::Copies(it) if matches!(**it, CopyMessage::Piece { offset: 0, .. }));
    let sent = std::mem::take(&mut client.host.sent).into_iter();
    sent.filter(|(_, message)| is_first_piece(message)).map(|(to, _)| to).collect()
}

#[test]
fn nodes_that_stall_together_do_not_each_get_a_copy_from_the_source() {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    let nodes: Vec<_> = (1..=12).map(PeerId::node).collect();
    let object = Mint::new(CLIENT, WorkerId::CLIENT).object();
    let value = Payload { bytes: vec![0; 1 << 20].into(), refs: Vec::new() };
    client.on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object, value });
    for &peer in &nodes {
        client.on_member(&Member { name: peer.to_string(), peer, ..the_node() });
        client.on_message(peer, Message::Fetch(object));
    }
    assert_eq!(served(&mut client), nodes[..1]);

    let stall = |client: &mut Runtime<SimHost>| {
        for &node in &nodes[1..] {
            let stalled = CopyMessage::Stalled { id: CopyId::Value(object), node };
            client.on_message(node, Message::Copies(stalled.into()));
        }
        served(client)
    };
    assert_eq!(stall(&mut client), [], "the first node still answers, and passes it on");
    client.on_peer_lost(nodes[0]);
    assert_eq!(stall(&mut client), nodes[1..2], "one takes its place");
}

#[test]
fn a_node_passes_pieces_on_only_as_its_child_takes_them_and_says_that_more_will_come() {
    const MIB: usize = 1 << 20;
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let (mut client, mut scene) = (Runtime::new(settings, SimHost::new(CLIENT, NODE)), Scene::new());
    let (mut mint, child) = (Mint::new(CLIENT, WorkerId::CLIENT), PeerId::node(2));
    let (object, mut call) = (mint.object(), call(mint.task(1)));
    let payload = |size| Payload { bytes: vec![0; size].into(), refs: Vec::new() };
    call.deps.push(object);
    client.on_member(&the_node());
    client
        .on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object, value: payload(3 * MIB) });
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    client.settle();
    client.host.sent.drain(..).for_each(|(_, message)| scene.node.on_message(CLIENT, message));
    scene.node.settle();

    let id = CopyId::Value(object);
    let piece = |index: usize| {
        let (offset, total) = ((index * MIB) as u64, 3 * MIB as u64);
        CopyMessage::Piece { id, source: CLIENT, offset, total, bytes: payload(MIB) }
    };
    let tell = |scene: &mut Scene, messages: Vec<CopyMessage>| {
        messages.into_iter().for_each(|it| scene.node.on_message(CLIENT, Message::Copies(it.into())));
    };
    let passed_on = |scene: &mut Scene| {
        let size = |(to, message)| match message {
            Message::Copies(it) if to == child => match *it {
                CopyMessage::Piece { bytes, .. } => Some(bytes.bytes.len()),
                _ => None,
            },
            _ => None,
        };
        scene.node.host.sent.drain(..).filter_map(size).collect::<Vec<_>>()
    };
    tell(&mut scene, vec![CopyMessage::Expect(id), CopyMessage::Forward { id, to: child }, piece(0)]);
    assert_eq!(passed_on(&mut scene), [MIB]);

    scene.node.host.backlog = 10 * MIB;
    tell(&mut scene, vec![piece(1), piece(2)]);
    scene.pass(SECOND);
    let signs_of_life = passed_on(&mut scene);
    assert!(!signs_of_life.is_empty() && signs_of_life.iter().all(|size| *size == 0), "{signs_of_life:?}");

    scene.node.host.backlog = 0;
    scene.pass(2 * SECOND);
    assert_eq!(passed_on(&mut scene).iter().sum::<usize>(), 2 * MIB);
}
