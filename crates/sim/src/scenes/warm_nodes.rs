//! Marked siblings that may each go to another node.

use std::time::Duration;

use hopstep_protocol::debug::{Command, Config, Marker, SessionRoute};
use hopstep_protocol::peer::{Load, Message, Stamp};
use hopstep_protocol::usage::Lag;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId};

use super::bounces::placements;
use super::cells::give_cell;
use super::executor::Scene;
use super::{NODE, SESSION, call, the_node};

fn fan_out_after(count: usize, meanwhile: impl FnOnce(&mut Scene)) -> Scene {
    let mut scene = Scene::new();
    for number in 2..12 {
        let (name, peer) = (format!("n{number}"), PeerId::node(number));
        scene.node.on_member(&Member { name, peer, ..the_node() });
    }
    give_cell(&mut scene.node, 0, 1..=8);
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
fn marked_siblings_leave_their_cell_only_once_they_have_filled_it() {
    for (count, outside) in [(5, 0), (10, 3)] {
        let mut scene = fan_out_after(count, |_| {});
        scene.pass(Duration::from_millis(200));
        let placed = placements(&mut scene.node);
        assert_eq!(placed.iter().filter(|(node, _)| node.0 > 8).count(), outside, "{placed:?}");
    }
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
