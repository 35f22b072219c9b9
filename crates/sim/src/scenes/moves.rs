//! Tasks that wait behind long ones, their moves to free slots, and nodes that are slow.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::peer::{Jam, Leeway, Load, Message, MoveMessage, Run, Shape, Stamp, Verdict};
use hopstep_protocol::usage::Lag;
use hopstep_protocol::worker::{FromWorker, Launch, Readiness};
use hopstep_protocol::{JobId, Member, Mint, PeerId, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::Runtime;

use super::bounces::{MEMBERS, NODES, client_with, launch, nodes_of, placements};
use super::cells::give_cell;
use super::executor::Scene;
use super::{CLIENT, call, the_node};
use crate::host::SimHost;

const MS: Duration = Duration::from_millis(1);
const SHAPE: Shape = Shape { client: CLIENT.0, milli_cpus: 1000, memory_mib: 0, is_top: true };

fn moves(runtime: &mut Runtime<SimHost>) -> Vec<(PeerId, MoveMessage)> {
    runtime.settle();
    let sent = runtime.host.sent.extract_if(.., |(_, message)| matches!(message, Message::Moves(_)));
    sent.filter_map(|(to, it)| if let Message::Moves(it) = it { Some((to, it)) } else { None }).collect()
}

fn report(client: &mut Runtime<SimHost>, node: PeerId, load: Load) {
    client.on_message(node, Message::Load(load, Stamp::default()));
}

fn jammed(level: u8) -> Load {
    Load { runnable: 1, jams: vec![Jam { client: CLIENT.0, level }], ..Load::default() }
}

/// Plays every node's answers for ten seconds. Gives the nodes that were asked, and those that tasks were moved to.
fn moves_of(waiting: u32, shape: Shape, members: u64) -> (BTreeSet<PeerId>, Vec<PeerId>) {
    let (mut client, mut asked, mut targets) = (client_with(0), BTreeSet::new(), Vec::new());
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    for _ in 0..waiting {
        let mut call = call(mint.task(1));
        call.options.node = Some("n1".into());
        client.on_worker(
            WorkerId::CLIENT,
            FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }),
        );
    }
    give_cell(&mut client, CLIENT.0, 1..=members);
    client.on_message(PeerId::node(1), Message::Moves(MoveMessage::Waiting(shape, waiting)));
    for millis in (0..10_000).step_by(10) {
        client.set_time(millis * MS);
        for (node, message) in moves(&mut client) {
            let busy = Load { runnable: 1, ..Load::default() };
            match message {
                MoveMessage::Watch => {
                    let idle = Load { reservable_mib: 1, ..Load::default() };
                    asked.insert(node);
                    report(&mut client, node, if targets.contains(&node) { busy } else { idle });
                }
                MoveMessage::GiveBack(_, 1, Some(to)) => {
                    targets.push(to);
                    report(&mut client, to, busy);
                }
                other => panic!("{other:?}"),
            }
        }
    }
    (asked, targets)
}

#[test]
fn one_owners_waiting_tasks_fill_their_cell_and_no_other_node() {
    for members in [MEMBERS + 1, NODES] {
        let (asked, mut targets) = moves_of(1000, SHAPE, members);
        targets.sort_unstable();
        assert_eq!((asked.len() as u64, targets), (members, Vec::from_iter((2..=members).map(PeerId::node))));
    }
}

#[test]
fn an_owner_of_few_tasks_asks_few_members_of_a_large_cell() {
    let (asked, targets) = moves_of(10, SHAPE, NODES);
    assert_eq!((asked.len(), targets.len()), (32 + 10, 10));
}

#[test]
fn tasks_that_wait_for_memory_may_leave_their_cell() {
    assert_eq!(moves_of(1000, Shape { memory_mib: 1, ..SHAPE }, MEMBERS).1.len(), NODES as usize - 1);
}

#[test]
fn a_jammed_node_gets_nothing_while_another_member_moves_and_gives_back_what_it_has() {
    let (mut client, members) = (client_with(0), nodes_of(&placements(&mut client_with(1000))));
    let stuck = *members.first().unwrap();
    for node in &members {
        report(&mut client, *node, if *node == stuck { jammed(5) } else { jammed(2) });
    }
    client.on_message(stuck, Message::Moves(MoveMessage::Waiting(SHAPE, 3)));
    client.set_time(100 * MS);
    assert!(moves(&mut client).contains(&(stuck, MoveMessage::GiveBack(SHAPE, u32::MAX, None))));
    launch(&mut client, 10_000);
    assert!(!nodes_of(&placements(&mut client)).contains(&stuck));
    // Where all tasks are long, it is as good as any.
    report(&mut client, stuck, jammed(4));
    assert_eq!(nodes_of(&placements(&mut client)), [stuck].into());
}

#[test]
fn a_node_is_avoided_only_while_its_workers_lag_behind_the_others() {
    let near = nodes_of(&placements(&mut client_with(32)));
    let slow = *near.first().unwrap();
    let gets_work = |lags: &[(u16, u16)]| {
        let mut client = client_with(0);
        for (its, others) in lags {
            for node in &near {
                let lag = Lag(if *node == slow { *its } else { *others });
                report(&mut client, *node, Load { lag, ..Load::default() });
            }
        }
        launch(&mut client, 200);
        nodes_of(&placements(&mut client)).contains(&slow)
    };
    assert!(!gets_work(&[(45, 1)]));
    assert!(gets_work(&[(8, 1)]), "a busy core");
    assert!(gets_work(&[(45, 1), (45, 30)]), "all are slow");
    assert!(gets_work(&[(45, 1), (1, 1)]), "it has recovered");
}

impl Scene {
    /// Its one slot has a task that never ends, and three more wait, the first of them pinned. The other node is busy.
    fn behind_a_long_task() -> (Self, Vec<TaskId>) {
        let (mut scene, mut mint) = (Self::new(), Mint::new(CLIENT, WorkerId::CLIENT));
        scene.node.on_member(&Member { name: "n1".into(), peer: PeerId::node(2), ..the_node() });
        report(&mut scene.node, PeerId::node(2), Load { runnable: 1, ..Load::default() });
        let tasks: Vec<_> = (0..4).map(|_| mint.task(1)).collect();
        for (index, &task) in tasks.iter().enumerate() {
            let mut call = call(task);
            (call.options.tenant.client, call.options.node) = (CLIENT.0, (index == 1).then(|| "n0".into()));
            let run = Run {
                spec: Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }
                    .into(),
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
        scene.pass(Duration::ZERO);
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        (scene, tasks)
    }

    fn pass_in_steps(&mut self, millis: std::ops::Range<u32>) -> Vec<(PeerId, MoveMessage)> {
        millis.step_by(50).for_each(|millis| self.pass(millis * MS));
        moves(&mut self.node)
    }

    fn last_jam(&self) -> Option<u8> {
        self.node.host.sent.iter().rev().find_map(|sent| match sent {
            (CLIENT, Message::Load(load, _)) => Some(load.jam(CLIENT.0)),
            _ => None,
        })
    }
}

#[test]
fn a_node_gives_back_only_tasks_that_are_free_to_move_and_have_not_started() {
    let (mut scene, tasks) = Scene::behind_a_long_task();
    assert_eq!(scene.pass_in_steps(0..1000), [], "its worker is starting");
    let (worker, ticket) = scene.offered();
    scene.worker_says(worker, FromWorker::Readiness(Readiness::Ready));
    assert_eq!(scene.pass_in_steps(1000..3000).last(), Some(&(CLIENT, MoveMessage::Waiting(SHAPE, 2))));
    assert!(scene.last_jam() >= Some(4));

    scene.node.on_message(CLIENT, Message::Moves(MoveMessage::GiveBack(SHAPE, u32::MAX, None)));
    assert_eq!(scene.pass_in_steps(3000..3200), [(CLIENT, MoveMessage::Waiting(SHAPE, 0))]);
    let bounced = scene.node.host.sent.iter().filter_map(|(_, message)| match message {
        Message::Done { task, verdict: Verdict::Bounced(None), .. } => Some(*task),
        _ => None,
    });
    assert_eq!(bounced.collect::<Vec<_>>(), tasks[2..]);

    scene.node.host.told.clear();
    scene.returns(worker, ticket);
    let (worker, ticket) = scene.offered();
    scene.returns(worker, ticket);
    scene.pass(3300 * MS);
    assert_eq!(scene.last_jam(), Some(0));
}
