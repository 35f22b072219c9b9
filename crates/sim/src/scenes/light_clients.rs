//! Many clients that each send a little, and whose every new process costs a fork.

use std::time::Duration;

use hopstep_protocol::peer::{Load, Message, Stamp};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Blob, Member, Mint, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::executor::Scene;
use super::{CLIENT, CODE, NODE, SECOND, call, the_node};
use crate::host::SimHost;

/// It has four slots, and has run a task for each of so many clients.
fn node_with(clients: u64) -> (Scene, Mint) {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(NODE, WorkerId(1)));
    let settings = Settings { me: NODE, name: "n0".into(), slots: 4, user: String::new(), seed: 0 };
    scene.node = Runtime::new(settings, SimHost::new(NODE, NODE));
    scene.node.on_member(&Member { slots: 4, ..the_node() });
    let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
    scene.node.on_message(CLIENT, Message::Blob(code));
    for client in 1..=clients {
        send(&mut scene, &mut mint, client);
        let (worker, ticket) = scene.offered();
        scene.worker_says(worker, FromWorker::Readiness(hopstep_protocol::worker::Readiness::Ready));
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        scene.returns(worker, ticket);
        scene.node.host.told.clear();
    }
    (scene, mint)
}

/// By way of a client's runtime, which makes the message.
fn send(scene: &mut Scene, mint: &mut Mint, client: u64) {
    let mut sender = client_of(1);
    let mut call = call(mint.task(1));
    call.options.tenant.client = client;
    sender.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    sender.settle();
    for (_, mut message) in sender.host.sent.drain(..) {
        if let Message::Run(run) = &mut message {
            std::sync::Arc::make_mut(&mut run.spec).call.options.tenant.client = client;
            scene.node.on_message(CLIENT, message);
        }
    }
    scene.node.settle();
}

fn client_of(nodes: u64) -> Runtime<SimHost> {
    client_named(CLIENT, nodes)
}

fn client_named(me: PeerId, nodes: u64) -> Runtime<SimHost> {
    let settings = Settings { me, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(me, NODE));
    for number in 1..=nodes {
        client.on_member(&Member { name: format!("n{number}"), peer: PeerId::node(number), ..the_node() });
    }
    client
}

/// At once, and after the first of them has run for 150 ms.
fn forks_for(tasks: usize, clients: u64) -> [usize; 2] {
    let (mut scene, mut mint) = node_with(clients);
    (0..tasks).for_each(|_| send(&mut scene, &mut mint, 1));
    let at_once = scene.node.host.workers.len();
    scene.pass(Duration::from_millis(150));
    [at_once, scene.node.host.workers.len()].map(|all| all - clients as usize)
}

#[test]
fn one_of_many_clients_gets_no_new_process_for_a_few_short_tasks() {
    assert_eq!(forks_for(4, 10), [3, 3]);
    assert_eq!(forks_for(4, 100), [0, 1]);
    assert_ne!(forks_for(20, 100)[0], 0);
}

#[test]
fn a_client_that_seldom_launches_returns_to_its_node_unless_that_is_busy() {
    let (mut client, mut mint) = (client_of(5), Mint::new(CLIENT, WorkerId::CLIENT));
    let mut launch = |client: &mut Runtime<SimHost>, second: u32, load: Option<(PeerId, Load)>| {
        client.set_time(second * SECOND);
        load.into_iter()
            .for_each(|(node, load)| client.on_message(node, Message::Load(load, Stamp::default())));
        let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        client.settle();
        let mut sent = std::mem::take(&mut client.host.sent).into_iter();
        sent.find_map(|(to, message)| matches!(message, Message::Run(_)).then_some(to)).unwrap()
    };
    let home = launch(&mut client, 0, None);
    let report = |received, runnable| Some((home, Load { received, runnable, ..Load::default() }));
    for count in 1..5 {
        assert_eq!(launch(&mut client, 2 * count, report(count, 0)), home);
    }
    assert_ne!(launch(&mut client, 20, report(5, 9)), home);
}

#[test]
fn a_light_client_keeps_to_its_node_when_a_few_jobs_bunch_and_a_busy_one_does_not() {
    let (mut client, mut mint) = (client_of(5), Mint::new(CLIENT, WorkerId::CLIENT));
    let mut nodes = Vec::new();
    for millis in [0, 10_000, 10_300, 10_600].into_iter().chain((10_700..11_000).step_by(20)) {
        client.set_time(Duration::from_millis(millis));
        let launch = Launch { by: Ticket::CLIENT, call: call(mint.task(1)), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        let node = super::bounces::placements(&mut client)[0].0;
        nodes.push(node);
        let received = nodes.iter().filter(|it| **it == node).count() as u32;
        client.on_message(node, Message::Load(Load { received, ..Load::default() }, Stamp::default()));
    }
    assert_eq!(nodes[..4], [nodes[0]; 4]);
    assert!(nodes[4..].iter().any(|node| *node != nodes[0]));
}

#[test]
fn the_first_tasks_of_many_clients_go_to_all_nodes_alike() {
    let mut counts = [0; 3];
    for number in 1..=600u64 {
        let me = PeerId::guest(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let (mut client, call) = (client_named(me, 3), call(Mint::new(me, WorkerId::CLIENT).task(1)));
        client.on_worker(
            WorkerId::CLIENT,
            FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }),
        );
        counts[super::bounces::placements(&mut client)[0].0.0 as usize - 1] += 1;
    }
    assert!(counts.iter().all(|count| (150..250).contains(count)), "{counts:?}");
}
