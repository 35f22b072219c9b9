//! A node that is busy with many jobs' short tasks, whose results wait for each other.

use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Message, Run};
use hopstep_protocol::{JobId, Mint, ProcessOptions, Spec, WorkerId};
use hopstep_runtime::MemoryUse;

use super::executor::Scene;
use super::{CLIENT, call};

const MS: Duration = Duration::from_millis(1);

impl Scene {
    /// It is given this many jobs in a tenth of a second, and the first has just ended.
    fn after_jobs(jobs: usize) -> Self {
        let (mut scene, mut mint) = (Self::new(), Mint::new(CLIENT, WorkerId::CLIENT));
        for task in std::iter::repeat_with(|| mint.task(1)).take(jobs) {
            let spec = Spec {
                call: call(task),
                job: JobId(task),
                depth: 0,
                callers: 0,
                lineage: Default::default(),
            }
            .into();
            let run = Run {
                spec,
                attempt: 1,
                sharing: Default::default(),
                leeway: Leeway::PassOn,
                haste: Default::default(),
                deps: Vec::new(),
                loans: Vec::new(),
                marker: None,
            };
            scene.node.on_message(CLIENT, Message::Run(run));
        }
        scene.pass(100 * MS);
        let (worker, ticket) = scene.offered();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        scene.node.host.sent.clear();
        scene.returns(worker, ticket);
        scene
    }

    fn results(&self) -> usize {
        self.node.host.sent.iter().filter(|(_, message)| matches!(message, Message::Done { .. })).count()
    }
}

#[test]
fn a_result_waits_for_company_only_on_a_busy_node_and_not_for_long() {
    assert_eq!(Scene::after_jobs(5).results(), 1);
    let mut scene = Scene::after_jobs(50);
    assert_eq!(scene.results(), 0);
    assert!(scene.node.next_wake() <= Some(102 * MS));
    scene.pass(102 * MS);
    assert_eq!(scene.results(), 1);
}

#[test]
fn no_message_overtakes_a_result_that_waits() {
    let mut scene = Scene::after_jobs(50);
    scene.node.on_message(CLIENT, Message::NeedBlob(super::CODE));
    assert!(matches!(scene.node.host.sent[..], [(CLIENT, Message::Done { .. }), (CLIENT, Message::Blob(_))]));
}

#[test]
fn a_result_that_waits_ends_with_its_channel() {
    let mut scene = Scene::after_jobs(50);
    scene.node.on_peer_lost(CLIENT);
    scene.pass(110 * MS);
    assert_eq!(scene.results(), 0);
}

#[test]
fn a_clients_deferred_tasks_take_no_room_from_another() {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
    scene.node.on_memory(MemoryUse { limit: 1, used: 0, left: 1, workers: Vec::new() });
    for task in std::iter::repeat_with(|| mint.task(1)).take(100) {
        let mut call = call(task);
        call.options.process = Some(Box::new(ProcessOptions { memory: 1, ..Default::default() }));
        call.options.tenant.client = 7;
        call.options.milli_cpus = 0;
        let spec = Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into();
        let run = Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: Vec::new(),
            loans: Vec::new(),
            marker: None,
        };
        scene.node.on_message(CLIENT, Message::Run(run));
    }
    scene.pass(MS);
    scene.node.on_message(CLIENT, Message::NeedBlob(super::CODE));
    scene.pass(2 * MS);
    let mut reports = scene
        .node
        .host
        .sent
        .iter()
        .filter_map(|(_, it)| if let Message::Load(load, _) = it { Some(load) } else { None });
    let load = reports.next_back().expect("its load rides along");
    assert_eq!((load.deferred_before(7), load.deferred_before(8)), (99, 0));
    assert_eq!((load.before(7, 1).0, load.before(8, 1).0), (100, 2));
}
