//! A client of a large cluster, whose near nodes are full.

use std::collections::BTreeSet;

use hopstep_protocol::peer::{Backlog, Jam, Load, Message, Stamp};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;

/// Which of 64 nodes get some of a batch, once those that have a report have sent it. Also the client's number.
fn nodes_used(report: impl Fn(PeerId) -> Option<Load>) -> (BTreeSet<PeerId>, u64) {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.set_time(SECOND);
    for number in 1..=64 {
        let peer = PeerId::node(number);
        client.on_member(&Member { name: format!("n{number}"), peer, slots: 1, ..the_node() });
        if let Some(load) = report(peer) {
            client.on_message(peer, Message::Load(load, Stamp::default()));
        }
    }
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    for _ in 0..5000 {
        let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    }
    client.settle();
    let (mut used, mut tenant) = (BTreeSet::new(), 0);
    for (to, message) in client.host.sent.drain(..) {
        if let Message::Run(run) = message {
            used.insert(to);
            tenant = run.spec.call.options.tenant.client;
        }
    }
    (used, tenant)
}

fn others_queues(queues: &[u32]) -> Option<Load> {
    let backlog = |(client, &runnable)| Backlog { client, runnable, ..Backlog::default() };
    let backlogs = (100..).zip(queues).map(backlog).collect();
    Some(Load { runnable: queues.iter().sum(), backlogs, ..Load::default() })
}

#[test]
fn a_batch_takes_its_share_of_far_nodes_unless_many_clients_crowd_them() {
    for (queues, used) in [(&[][..], 64), (&[64; 3], 64), (&[10; 8], 32)] {
        assert_eq!(nodes_used(|_| others_queues(queues)).0.len(), used);
    }
}

/// Only a task that waits on a node starts the search for free slots.
#[test]
fn jammed_nodes_are_not_passed_over_for_far_ones_that_take_no_more() {
    let (near, client) = nodes_used(|_| others_queues(&[10; 8]));
    let jammed = Load { runnable: 1, jams: vec![Jam { client, level: 9 }], ..Load::default() };
    assert_eq!(nodes_used(|peer| near.contains(&peer).then(|| jammed.clone())).0.len(), 64);
}
