//! Marked siblings that may each go to another node.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{Command, Config, Marker, SessionRoute};
use hopstep_protocol::peer::{Load, Message, Stamp};
use hopstep_protocol::usage::Lag;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId};

use super::bounces::placements;
use super::executor::Scene;
use super::{NODE, SESSION, call, the_node};

fn fan_out(count: usize) -> Scene {
    fan_out_after(count, |_| {})
}

fn fan_out_after(count: usize, meanwhile: impl FnOnce(&mut Scene)) -> Scene {
    let mut scene = Scene::new();
    for number in 2..12 {
        let (name, peer) = (format!("n{number}"), PeerId::node(number));
        scene.node.on_member(&Member { name, peer, ..the_node() });
    }
    scene.send_with(Marker::new(SessionRoute { session: SESSION, via: NODE }));
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (worker, by) = scene.offered();
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    meanwhile(&mut scene);
    let mut mint = Mint::new(NODE, worker);
    for _ in 0..count {
        let mut call = call(mint.task(1));
        call.options.spread = true;
        scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    }
    scene
}

fn nodes_used(scene: &Scene) -> usize {
    let runs = scene.node.host.sent.iter().filter(|it| matches!(it.1, Message::Run(_)));
    runs.map(|it| it.0).collect::<BTreeSet<_>>().len()
}

#[test]
fn four_siblings_wait_a_moment_for_the_first_ones_node_and_the_rest_do_not() {
    // Once some have spread, the four stop waiting.
    for (count, at_once, soon) in [(2, 1, 1), (5, 1, 1), (7, 3, 7)] {
        let mut scene = fan_out(count);
        assert_eq!(nodes_used(&scene), at_once);
        scene.pass(Duration::from_millis(100));
        assert_eq!(nodes_used(&scene), soon);
        scene.pass(Duration::from_millis(200));
        assert_eq!(nodes_used(&scene), count);
    }
}

#[test]
fn a_child_is_told_of_the_gateway_that_its_session_has_now() {
    let via = PeerId::node(5);
    let scene = fan_out_after(1, |scene| _ = scene.node.host.routes.insert(SESSION, via));
    let routes = scene.node.host.sent.iter().filter_map(|(_, message)| match message {
        Message::Run(run) => Some(run.marker.as_ref()?.route),
        _ => None,
    });
    assert_eq!(Vec::from_iter(routes), [SessionRoute { session: SESSION, via }]);
}

#[test]
fn siblings_share_the_sound_nodes_before_one_goes_to_a_slow_one() {
    let is_slow = |node: PeerId| node.0 > 7;
    let mut scene = fan_out_after(7, |scene| {
        for node in (2..12).map(PeerId::node) {
            let lag = Lag(if is_slow(node) { 100 } else { 1 });
            scene.node.on_message(node, Message::Load(Load { lag, ..Load::default() }, Stamp::default()));
        }
    });
    scene.pass(Duration::from_millis(200));
    let placed = placements(&mut scene.node);
    assert!(placed.len() >= 6, "one may stay here");
    assert!(!placed.iter().any(|(node, _)| is_slow(*node)), "{placed:?}");
}
