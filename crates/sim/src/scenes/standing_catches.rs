//! A catch on a node that has none of its session's work.

use hopstep_protocol::debug::{Catch, Command, FromTracer, Moment, Notice, Share};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{JobId, Mint, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;

fn node_with_a_catch() -> Scene {
    let mut scene = Scene::new();
    scene.node.host.strangers.insert(SESSION);
    let (place, moment) = ("f".to_owned(), Moment::Start);
    let catch = Catch {
        id: 1,
        place,
        moment,
        condition: None,
        sample: Share::ALL,
        keeps: None,
        copies: false,
        serial: 0,
    };
    scene.command(Command::Catch { catches: vec![(catch, None)], lasts: 600 * SECOND });
    ask(&mut scene);
    assert!(!is_in_touch(&scene));
    scene
}

fn ask(scene: &mut Scene) {
    scene.command(Command::List { id: 1, job: Some(JobId(Mint::new(CLIENT, WorkerId::CLIENT).task(1))) });
}

/// Whether it gets the session's edits, and pings it.
fn is_in_touch(scene: &Scene) -> bool {
    let has_subscribed = scene.notices().any(|notice| matches!(notice, Notice::Subscribe));
    assert_eq!(has_subscribed, !scene.node.host.idle.contains(&SESSION));
    has_subscribed
}

#[test]
fn it_costs_no_traffic_until_it_matches() {
    let mut scene = node_with_a_catch();
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let call = call(Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    client.settle();
    let runs = client.host.sent.drain(..).filter(|(_, message)| matches!(message, Message::Run(_)));
    runs.for_each(|(_, run)| scene.node.on_message(CLIENT, run));
    scene.pass(SECOND);
    assert!(!is_in_touch(&scene));

    let (worker, ticket) = scene.offered();
    scene.tracer_says(worker, FromTracer::Matched { ticket, session: SESSION, catch: 1 });
    assert!(is_in_touch(&scene));
    assert!(scene.notices().any(|notice| matches!(notice, Notice::Matched { .. })));
}

#[test]
fn a_sessions_new_gateway_watches_for_its_end() {
    let mut scene = node_with_a_catch();
    scene.node.host.strangers.clear();
    ask(&mut scene);
    assert!(is_in_touch(&scene));
}
