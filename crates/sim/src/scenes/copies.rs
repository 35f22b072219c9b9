//! A client with a large value, which nodes fetch while its link is slow.

use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::peer::{Abort, Message, MoveMessage};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, ObjectId, Payload, PeerId, TaskId, Ticket, WorkerId};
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
            let stalled = CopyMessage::Stalled { id: CopyId::Value(object), node, offset: 0 };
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
    tell(
        &mut scene,
        vec![CopyMessage::Expect(id), CopyMessage::Forward { id, to: child, offset: 0 }, piece(0)],
    );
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

const TABLE_BYTES: usize = 2 << 20;
const OTHER: PeerId = PeerId::node(2);

/// A client with a table, and a node. The test says when their messages pass.
struct Pair {
    client: Runtime<SimHost>,
    scene: Scene,
    mint: Mint,
    table: ObjectId,
}

impl Pair {
    fn new() -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&the_node());
        let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
        let mut pair = Self { client, scene: Scene::new(), table: mint.object(), mint };
        pair.put(pair.table);
        pair
    }

    fn put(&mut self, object: ObjectId) {
        let value = Payload { bytes: vec![7; TABLE_BYTES].into(), refs: Vec::new() };
        self.client.on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object, value });
    }

    /// The node gets a task that takes the table, and the client what the node then says.
    fn launch(&mut self) -> TaskId {
        let (task, held_up) = (self.mint.task(1), std::mem::take(&mut self.client.host.sent));
        let call = hopstep_protocol::Call { deps: vec![self.table], ..call(task) };
        self.client.on_worker(
            WorkerId::CLIENT,
            FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }),
        );
        self.client.settle();
        self.tell_node(usize::MAX);
        self.client.host.sent = held_up;
        self.tell_client();
        task
    }

    fn tell_node(&mut self, most: usize) {
        let count = most.min(self.client.host.sent.len());
        self.client.host.sent.drain(..count).for_each(|(_, it)| self.scene.node.on_message(CLIENT, it));
        self.scene.node.settle();
    }

    fn tell_client(&mut self) {
        let for_client = self.scene.node.host.sent.extract_if(.., |(to, _)| *to == CLIENT);
        for_client.for_each(|(_, message)| self.client.on_message(NODE, message));
        self.client.settle();
    }

    fn give_up(&mut self, task: TaskId) {
        self.scene.node.on_message(CLIENT, Message::Abort { task, why: Abort::Abandoned });
        self.scene.node.settle();
        assert!(!self.scene.node.objects.contains_key(&self.table));
    }

    fn assert_it_came_once(&mut self) {
        self.tell_node(usize::MAX);
        assert_eq!(self.scene.node.objects.outcome(self.table).map(|it| it.size()), Some(TABLE_BYTES));
        assert_eq!(self.scene.node.stats().copied_bytes, TABLE_BYTES as u64);
    }
}

#[test]
fn a_value_comes_once_though_the_tasks_that_wanted_it_have_been_given_up() {
    for pieces_before_the_next_task in [2, usize::MAX] {
        let mut pair = Pair::new();
        let task = pair.launch();
        pair.tell_node(2);
        pair.give_up(task);
        pair.tell_node(pieces_before_the_next_task);
        pair.launch();
        pair.assert_it_came_once();
    }
}

#[test]
fn a_table_is_not_sent_again_after_an_hour_of_use() {
    let mut pair = Pair::new();
    for minutes in (0..60).step_by(5) {
        pair.client.set_time(60 * minutes * SECOND);
        pair.scene.pass(60 * minutes * SECOND);
        let task = pair.launch();
        pair.assert_it_came_once();
        pair.tell_client();
        pair.give_up(task);
    }
}

#[test]
fn a_node_that_stalls_is_sent_only_the_rest() {
    let mut pair = Pair::new();
    pair.launch();
    let id = CopyId::Value(pair.table);
    pair.tell_node(3);
    // As if another node had sent those, and had died.
    pair.client.host.sent.clear();
    pair.scene.node.on_message(CLIENT, Message::Copies(CopyMessage::Expect(id).into()));
    pair.scene.pass(4 * SECOND);
    pair.tell_client();
    pair.assert_it_came_once();
}

#[test]
fn a_node_that_is_still_getting_a_clients_value_refers_others_to_the_client() {
    let mut pair = Pair::new();
    pair.launch();
    for is_coming in [false, true] {
        pair.scene.node.on_message(OTHER, Message::Fetch(pair.table));
        pair.tell_node(usize::from(!is_coming));
        let sent = std::mem::take(&mut pair.scene.node.host.sent);
        let [(OTHER, Message::Copies(told))] = &sent[..] else { panic!("{sent:?}") };
        assert!(matches!(**told, CopyMessage::Refer { client: CLIENT, .. }));
    }
    pair.assert_it_came_once();
    assert!(pair.scene.node.host.sent.iter().all(|(to, _)| *to != OTHER));
}

#[test]
fn values_for_one_node_take_turns() {
    let mut pair = Pair::new();
    let values = [pair.table, pair.mint.object()];
    pair.put(values[1]);
    pair.client.host.backlog = 1 << 20;
    values.into_iter().for_each(|id| pair.client.on_message(NODE, Message::Fetch(id)));
    assert!(pair.client.host.sent.is_empty());
    pair.client.host.backlog = 0;
    pair.client.set_time(SECOND / 10);
    pair.client.settle();
    let value_of = |(_, message): &(PeerId, Message)| match message {
        Message::Copies(it) if let CopyMessage::Piece { id, .. } = **it => Some(id),
        _ => None,
    };
    let order = Vec::from_iter(pair.client.host.sent.iter().filter_map(value_of));
    assert_eq!(order, values.map(CopyId::Value).repeat(order.len().max(4) / 2));
}

#[test]
fn a_node_at_which_tasks_pile_up_for_a_shared_value_asks_for_no_more_until_it_has_that() {
    let is_jammed = |pair: &mut Pair| {
        pair.scene.node.on_message(CLIENT, Message::Moves(MoveMessage::Watch));
        pair.scene.pass(pair.scene.node.now + SECOND / 10);
        let mut sent = pair.scene.node.host.sent.iter().rev();
        sent.find_map(
            |(_, it)| if let Message::Load(load, _) = it { Some(!load.jams.is_empty()) } else { None },
        )
    };
    let mut pair = Pair::new();
    (0..3).for_each(|_| _ = pair.launch());
    pair.tell_node(1);
    assert_eq!(is_jammed(&mut pair), Some(false), "no other node has it");
    let forward = CopyMessage::Forward { id: CopyId::Value(pair.table), to: OTHER, offset: 0 };
    pair.scene.node.on_message(CLIENT, Message::Copies(forward.into()));
    assert_eq!(is_jammed(&mut pair), Some(true));
    pair.assert_it_came_once();
    assert_eq!(is_jammed(&mut pair), Some(false));
}
