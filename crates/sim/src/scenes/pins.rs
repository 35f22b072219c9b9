//! A node that is cut off, whose task has a child that is pinned to another.

use hopstep_protocol::peer::{Leeway, Message, Run};
use hopstep_protocol::worker::{FromWorker, Launch, ToWorker};
use hopstep_protocol::{JobId, Member, Mint, PeerId, Spec, WorkerId};

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, call, the_node};

const OTHER: PeerId = PeerId::node(2);

/// The child has been sent to its node, its parent has ended, and then the channel has.
fn cut_off(job: JobId) -> Scene {
    let mut scene = Scene::new();
    scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    let spec = Spec { call: call(job.0), job, depth: 0, callers: 0, lineage: Default::default() }.into();
    let (haste, deps, loans, marker) = Default::default();
    let run = Run {
        spec,
        attempt: 1,
        sharing: Default::default(),
        leeway: Leeway::None,
        haste,
        deps,
        loans,
        marker,
    };
    scene.node.on_message(CLIENT, Message::Run(run));
    scene.node.settle();
    let (worker, by) = scene.offered();
    let mut call = call(Mint::new(NODE, worker).task(1));
    call.options.node = Some("other".into());
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    scene.returns(worker, by);
    assert!(is_sent(&scene));
    scene.node.host.sent.clear();
    scene.node.host.told.clear();
    scene.node.host.has_lease = false;
    scene.node.on_peer_quiet(OTHER, true);
    scene.node.on_peer_lost(OTHER);
    (1..10).for_each(|seconds| scene.pass(SECOND * seconds));
    scene
}

fn is_sent(scene: &Scene) -> bool {
    scene.node.host.sent.iter().any(|it| matches!(it, (OTHER, Message::Run(_))))
}

fn runs_here(scene: &Scene) -> bool {
    scene.node.host.told.iter().any(|(_, it)| matches!(it, ToWorker::Run(_)))
}

#[test]
fn a_saved_jobs_pin_holds_until_the_voters_have_spoken() {
    for is_alive in [true, false] {
        let mut scene = cut_off(JobId::saved(b"key"));
        assert!(!runs_here(&scene) && !is_sent(&scene));
        scene.node.host.has_lease = true;
        scene.node.on_peer_quiet(OTHER, !is_alive);
        scene.node.on_member(&Member { name: "other".into(), peer: OTHER, up: is_alive, ..the_node() });
        scene.pass(SECOND * 12);
        assert_eq!((is_sent(&scene), runs_here(&scene)), (is_alive, !is_alive));
    }
}

#[test]
fn a_plain_jobs_pin_lapses_only_if_somebody_answers() {
    let mut scene = cut_off(JobId(Mint::new(CLIENT, WorkerId::CLIENT).task(1)));
    assert!(!runs_here(&scene));
    scene.node.on_message(CLIENT, Message::InTouch);
    scene.node.settle();
    assert!(runs_here(&scene));
}

#[test]
fn nodes_that_are_cut_off_together_do_not_let_each_others_pins_lapse() {
    let (mut scene, mate) = (Scene::new(), PeerId::node(3));
    scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    scene.node.on_member(&Member { name: "mate".into(), peer: mate, ..the_node() });
    scene.node.host.has_lease = false;
    let [top, child] = [CLIENT, mate].map(|origin| Mint::new(origin, WorkerId::CLIENT).task(1));
    let mut call = call(child);
    call.options.node = Some("other".into());
    let spec = Spec { call, job: JobId(top), depth: 1, callers: 0, lineage: Default::default() }.into();
    let (haste, deps, loans, marker) = Default::default();
    let run = Run {
        spec,
        attempt: 1,
        sharing: Default::default(),
        leeway: Leeway::None,
        haste,
        deps,
        loans,
        marker,
    };
    scene.node.on_message(mate, Message::Run(run));
    scene.node.settle();
    for witness in [mate, CLIENT] {
        assert!(!runs_here(&scene));
        scene.node.on_message(witness, Message::InTouch);
        scene.node.settle();
    }
    assert!(runs_here(&scene));
}
