//! A client with a large value, which nodes fetch while its link is slow.

use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{Member, Mint, Payload, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, the_node};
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
