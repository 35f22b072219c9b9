//! Where a client of a large cluster sends its tasks, and those that come back with the name of an idle node.

use std::collections::BTreeSet;

use hopstep_protocol::peer::{Load, Message, Stamp, Transfer, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::cells::give_cell;
use super::{CLIENT, NODE, call, the_node};
use crate::host::SimHost;

pub const NODES: u64 = 200;
/// The first so many are the client's cell.
pub const MEMBERS: u64 = 64;

pub fn client_with(tasks: usize) -> Runtime<SimHost> {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    for number in 1..=NODES {
        client.on_member(&Member { name: format!("n{number}"), peer: PeerId::node(number), ..the_node() });
    }
    give_cell(&mut client, CLIENT.0, 1..=MEMBERS);
    launch(&mut client, tasks);
    client
}

/// A client can do this once.
pub fn launch(client: &mut Runtime<SimHost>, tasks: usize) {
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    for _ in 0..tasks {
        let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    }
}

pub fn placements(client: &mut Runtime<SimHost>) -> Vec<(PeerId, TaskId)> {
    client.settle();
    let runs = std::mem::take(&mut client.host.sent).into_iter().filter_map(|(to, message)| match message {
        Message::Run(run) => Some((to, run.spec.call.task)),
        _ => None,
    });
    runs.collect()
}

fn bounce(client: &mut Runtime<SimHost>, (by, task): (PeerId, TaskId), idle: PeerId) -> Vec<PeerId> {
    let verdict = Verdict::Bounced(Some(idle));
    client.on_message(by, Message::Done { task, attempt: 1, verdict, transfer: Transfer::default() });
    placements(client).into_iter().filter(|(_, placed)| *placed == task).map(|(node, _)| node).collect()
}

fn stranger_to(members: &BTreeSet<PeerId>) -> PeerId {
    (1..=NODES).map(PeerId::node).find(|node| !members.contains(node)).unwrap()
}

pub fn nodes_of(placed: &[(PeerId, TaskId)]) -> BTreeSet<PeerId> {
    placed.iter().map(|(node, _)| *node).collect()
}

#[test]
fn a_bounced_task_does_not_go_back_to_the_node_that_bounced_it() {
    let stranger = stranger_to(&nodes_of(&placements(&mut client_with(1000))));
    let mut client = client_with(70);
    let placed = placements(&mut client);
    let executor = placed[0].0;
    let received = placed.iter().filter(|(node, _)| *node == executor).count() as u32;
    for (node, _) in &placed {
        let runnable = if *node == executor { 0 } else { 1 };
        let received = if *node == executor { received } else { 0 };
        client.on_message(
            *node,
            Message::Load(Load { runnable, received, ..Load::default() }, Stamp::default()),
        );
    }
    let again = bounce(&mut client, placed[0], stranger);
    assert!(again.len() == 1 && again[0] != executor);
}

#[test]
fn a_bounced_task_does_not_go_to_a_full_queue() {
    let mut client = client_with(5000);
    let placed = placements(&mut client);
    assert!(placed.len() < 5000);
    let full = placed.iter().map(|(node, _)| *node).find(|node| *node != placed[0].0).unwrap();
    assert_eq!(bounce(&mut client, placed[0], full), []);
}

#[test]
fn dedicated_nodes_get_only_the_tasks_that_no_other_can_take() {
    let dedicated: Vec<_> = nodes_of(&placements(&mut client_with(1000))).into_iter().take(5).collect();
    let mut client = client_with(1000);
    client.on_dedicated(dedicated.clone());
    let placed = placements(&mut client);
    assert_eq!(nodes_of(&placed).len(), MEMBERS as usize - 5);
    assert!(placed.iter().all(|(node, _)| !dedicated.contains(node)));
    let again = bounce(&mut client, placed[0], dedicated[0]);
    assert!(again.len() == 1 && !dedicated.contains(&again[0]));

    let mut client = client_with(10);
    client.on_dedicated(dedicated.clone());
    (1..=NODES).map(PeerId::node).for_each(|node| client.on_peer_quiet(node, !dedicated.contains(&node)));
    assert_eq!(nodes_of(&placements(&mut client)), dedicated.into_iter().collect());
}

#[test]
fn a_client_turns_to_all_of_a_large_cell_only_for_a_batch_and_never_leaves_it() {
    assert_eq!(nodes_of(&placements(&mut client_with(60))).len(), 32);
    assert_eq!(nodes_of(&placements(&mut client_with(10_000))), (1..=MEMBERS).map(PeerId::node).collect());
}

#[test]
fn a_bounced_task_goes_to_the_idle_node_though_its_owner_has_an_older_cell() {
    let stranger = stranger_to(&nodes_of(&placements(&mut client_with(1000))));
    let mut client = client_with(10);
    let placed = placements(&mut client)[0];
    assert_eq!(bounce(&mut client, placed, stranger), [stranger]);
}

#[test]
fn a_bounced_task_does_not_go_to_a_node_that_lacks_its_resources() {
    let (mut client, equipped) = (client_with(0), PeerId::node(NODES + 1));
    let mut call = call(Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    call.options.change_process(|process| process.resources = [("crane".into(), 1000)].into());
    let resources = call.options.process().resources.clone();
    client.on_member(&Member { peer: equipped, resources, ..the_node() });
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    let placed = placements(&mut client)[0];
    assert_eq!(bounce(&mut client, placed, NODE), [equipped]);
}
