//! A paused task has passed a pending ref to a child, whose node is the first to lose that ref's owner.

use hopstep_protocol::debug::{Command, Config, FromTracer, Marker, Paused, Reason, SessionRoute, StopId};
use hopstep_protocol::peer::{Leeway, Loan, Message, Provenance, Run, Transfer, Verdict};
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Failure, JobId, Member, Mint, Outcome, PeerId, Spec, TaskId, WorkerId};
use hopstep_runtime::view::owner::OwnedState;

use super::executor::Scene;
use super::{NODE, SECOND, SESSION, call, the_node};
use crate::value::Value;

const PARENTS: PeerId = PeerId::node(2);
const CHILDS: PeerId = PeerId::node(3);

/// Gives the child, which has no retries and has ended with `LostRef`.
fn hear_the_verdict() -> (Scene, TaskId) {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(PARENTS, WorkerId::CLIENT));
    for (name, peer) in [("parent's", PARENTS), ("child's", CHILDS)] {
        scene.node.on_member(&Member { name: name.into(), peer, ..the_node() });
    }
    let (given, task, child) = (mint.task(1).result(0), mint.task(1), mint.task(1));
    let takes_the_ref = |task| {
        let mut call = call(task);
        (call.args, call.options.max_retries) = (Value::plain(0).pickle(vec![given], false), 0);
        call
    };
    let run = Run {
        spec: Spec {
            call: takes_the_ref(task),
            job: JobId(task),
            depth: 1,
            callers: 0,
            lineage: Default::default(),
        }
        .into(),
        attempt: 1,
        sharing: Default::default(),
        haste: Default::default(),
        leeway: Leeway::PassOn,
        deps: Vec::new(),
        loans: vec![Loan { object: given, owner: PARENTS, provenance: Provenance::Original }],
        marker: Some(Box::new(Marker::new(SessionRoute { session: SESSION, via: NODE }))),
    };
    scene.node.on_message(PARENTS, Message::Run(run));
    scene.node.on_message(PARENTS, Message::Start(task, 1));
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (worker, by) = scene.offered();
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    scene.worker_says(worker, FromWorker::Started(by));

    let mut call = takes_the_ref(child);
    call.options.node = Some("child's".into());
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    let (stop, (frames, args)) = (StopId { ticket: by, serial: 1 }, Default::default());
    scene.tracer_says(
        worker,
        FromTracer::Paused(Paused { stop, reason: Reason::Hardcoded, step: None, frames, args, call: None }),
    );
    assert_eq!(scene.node.owner[&child].state, OwnedState::Sent(CHILDS));

    let (verdict, transfer) = (Verdict::LostRef, Transfer::default());
    scene.node.on_message(CHILDS, Message::Done { task: child, attempt: 1, verdict, transfer });
    scene.pass(SECOND);
    (scene, child)
}

#[test]
fn a_child_whose_node_hears_of_the_loss_first_waits_for_the_adoption() {
    let (mut scene, child) = hear_the_verdict();
    scene.node.on_peer_lost(PARENTS);
    for second in 2..30 {
        scene.pass(second * SECOND);
        assert_eq!(scene.node.owner.get(&child).map(|it| it.state), Some(OwnedState::Needs(1)));
    }
}

#[test]
fn a_child_that_alone_has_lost_the_ref_fails_in_the_end() {
    let (mut scene, child) = hear_the_verdict();
    scene.pass(GRACE + SECOND);
    let outcome = scene.node.objects.outcome(child.result(0));
    assert!(matches!(outcome, Some(Outcome::Failed(Failure::Crashed, _))), "{outcome:?}");
}
