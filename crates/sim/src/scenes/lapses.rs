//! A client whose tasks name a node that is lost, and comes back.

use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Message, Run, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, ToWorker};
use hopstep_protocol::{Failure, JobId, Member, Mint, PeerId, Spec, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;

const FIRST_LIFE: PeerId = PeerId::node(2);
const SECOND_LIFE: PeerId = PeerId::node(3);

fn named(peer: PeerId, up: bool) -> Member {
    Member { name: "named".into(), peer, up, ..the_node() }
}

/// It has launched this many since the loss.
fn client_with_tasks(count: usize) -> Runtime<SimHost> {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    [the_node(), named(FIRST_LIFE, true), named(FIRST_LIFE, false)]
        .iter()
        .for_each(|it| client.on_member(it));
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    for _ in 0..count {
        let mut call = call(mint.task(1));
        call.options.node = Some("named".into());
        client.on_worker(
            WorkerId::CLIENT,
            FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }),
        );
    }
    client.settle();
    client
}

fn sent_to(client: &Runtime<SimHost>, node: PeerId) -> usize {
    client.host.sent.iter().filter(|(to, it)| *to == node && matches!(it, Message::Run(_))).count()
}

fn times_told(client: &Runtime<SimHost>) -> usize {
    let tells = |it: &ToWorker| matches!(it, ToWorker::Print(it) if it.text.contains("named is lost"));
    client.host.told.iter().filter(|(_, it)| tells(it)).count()
}

fn pass(client: &mut Runtime<SimHost>, seconds: u32) {
    client.set_time(client.now + SECOND * seconds);
    client.settle();
}

#[test]
fn a_pin_waits_for_late_news_of_its_nodes_return() {
    let mut client = client_with_tasks(1);
    pass(&mut client, 1);
    client.on_member(&named(SECOND_LIFE, true));
    pass(&mut client, 1);
    assert_eq!((sent_to(&client, NODE), sent_to(&client, SECOND_LIFE), times_told(&client)), (0, 1, 0));
}

#[test]
fn a_lapse_is_told_once_and_ends_for_the_tasks_that_are_still_queued() {
    let mut client = client_with_tasks(1000);
    pass(&mut client, 2);
    let elsewhere = sent_to(&client, NODE);
    assert!((1..1000).contains(&elsewhere));
    client.on_member(&named(SECOND_LIFE, true));
    pass(&mut client, 0);
    assert_eq!((sent_to(&client, NODE), sent_to(&client, SECOND_LIFE)), (elsewhere, 1000 - elsewhere));
    assert_eq!(times_told(&client), 1);
}

fn launch_another(client: &mut Runtime<SimHost>, deadline: Option<Duration>) {
    let mut call = call(Mint::new(CLIENT, WorkerId(1)).task(1));
    (call.options.node, call.options.deadline) = (Some("named".into()), deadline);
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    client.settle();
}

#[test]
fn only_the_first_tasks_wait_even_if_they_are_given_up() {
    let mut client = client_with_tasks(1);
    client.on_worker(
        WorkerId::CLIENT,
        FromWorker::Cancel(Mint::new(CLIENT, WorkerId::CLIENT).task(1).result(0)),
    );
    pass(&mut client, 2);
    launch_another(&mut client, None);
    assert_eq!((sent_to(&client, NODE), times_told(&client)), (1, 1));
}

#[test]
fn a_task_with_a_short_deadline_does_not_wait() {
    let mut client = client_with_tasks(0);
    launch_another(&mut client, Some(SECOND));
    assert_eq!((sent_to(&client, NODE), times_told(&client)), (1, 1));
}

#[test]
fn a_retry_asks_again_a_node_that_could_not_start_it() {
    let mut client = client_with_tasks(0);
    client.on_member(&named(SECOND_LIFE, true));
    launch_another(&mut client, None);
    client.on_member(&named(SECOND_LIFE, false));
    client.settle();
    let (task, verdict) = (Mint::new(CLIENT, WorkerId(1)).task(1), Verdict::Declined(Failure::Crashed));
    client.on_message(NODE, Message::Done { task, attempt: 2, verdict, transfer: Default::default() });
    client.settle();
    assert_eq!(sent_to(&client, NODE), 1);
    pass(&mut client, 2);
    assert_eq!(sent_to(&client, NODE), 2);
}

#[test]
fn a_node_gives_back_what_it_has_queued_in_anothers_place() {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
    [named(FIRST_LIFE, true), named(FIRST_LIFE, false)].iter().for_each(|it| scene.node.on_member(it));
    for _ in 0..50 {
        let mut call = call(mint.task(1));
        call.options.node = Some("named".into());
        let spec =
            Spec { job: JobId(call.task), call, depth: 0, callers: 0, lineage: Default::default() }.into();
        let (sharing, haste, deps, loans, marker) = Default::default();
        let run = Run { spec, attempt: 1, sharing, leeway: Leeway::PassOn, haste, deps, loans, marker };
        scene.node.on_message(CLIENT, Message::Run(run));
    }
    scene.node.settle();
    let offered = scene.node.host.told.iter().filter(|(_, it)| matches!(it, ToWorker::Run(_))).count();
    scene.node.on_member(&named(SECOND_LIFE, true));
    scene.pass(SECOND / 100);
    let is_bounce = |it: &Message| matches!(it, Message::Done { verdict: Verdict::Bounced(_), .. });
    assert_eq!(scene.node.host.sent.iter().filter(|(_, it)| is_bounce(it)).count(), 50 - offered);
}
