//! A client of a large cluster, whose task comes back with the name of an idle node that it has never used.

use std::collections::BTreeSet;

use hopstep_protocol::peer::{Estate, Message, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, call, the_node};
use crate::host::SimHost;

const NODES: u64 = 200;

fn client_with(tasks: usize) -> Runtime<SimHost> {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    for number in 1..=NODES {
        client.on_member(&Member { name: format!("n{number}"), peer: PeerId::node(number), ..the_node() });
    }
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    for _ in 0..tasks {
        let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    }
    client
}

fn placements(client: &mut Runtime<SimHost>) -> Vec<(PeerId, TaskId)> {
    client.settle();
    let runs = std::mem::take(&mut client.host.sent).into_iter().filter_map(|(to, message)| match message {
        Message::Run(run) => Some((to, run.spec.call.task)),
        _ => None,
    });
    runs.collect()
}

/// Whether a client that has launched this many tasks takes the advice.
fn goes_to_the_stranger(tasks: usize) -> bool {
    let neighbours: BTreeSet<_> = placements(&mut client_with(1000)).iter().map(|(node, _)| *node).collect();
    let stranger = (1..=NODES).map(PeerId::node).find(|node| !neighbours.contains(node));
    let mut client = client_with(tasks);
    let (executor, task) = placements(&mut client)[0];
    let verdict = Verdict::Bounced(stranger);
    client.on_message(executor, Message::Done { task, attempt: 1, verdict, estate: Estate::default() });
    let [(node, _)] = placements(&mut client)[..] else { panic!("the task was not placed again") };
    assert!(Some(node) == stranger || neighbours.contains(&node));
    Some(node) == stranger
}

#[test]
fn a_bounced_task_stays_among_the_neighbours_until_they_all_have_queues() {
    assert!(!goes_to_the_stranger(10));
    assert!(goes_to_the_stranger(1000));
}
