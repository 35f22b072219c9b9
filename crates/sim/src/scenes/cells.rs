//! A keeper and the clients that ask it, and what members report. `traffic` has them all together.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hopstep_protocol::peer::cells::{Cell, CellLoad, CellMessage, CellUse, Service};
use hopstep_protocol::peer::{Leeway, Message, Run};
use hopstep_protocol::worker::{FromWorker, Readiness};
use hopstep_protocol::{JobId, Member, Mint, Options, PeerId, Spec, WorkerId};
use hopstep_runtime::{MemoryUse, Runtime, Settings};

use super::bounces::{launch, nodes_of, placements};
use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;
use crate::traffic::Scenario;

const NODES: u64 = 90;

fn say(runtime: &mut Runtime<SimHost>, from: PeerId, message: CellMessage) {
    runtime.on_message(from, Message::Cells(message.into()));
    runtime.settle();
}

/// As a keeper would. A cell that reaches further replaces an earlier one.
pub fn give_cell(runtime: &mut Runtime<SimHost>, client: u64, members: RangeInclusive<u64>) {
    let (version, warm) = (*members.end(), members.map(PeerId::node).collect());
    let cell = Arc::new(Cell { client, version, warm, ..Cell::default() });
    runtime.on_message(PeerId::node(2), Message::Cells(CellMessage::Cell(cell).into()));
}

/// The nodes' ids are those of their `life`.
fn peer_among_nodes(me: PeerId, life: u64) -> Runtime<SimHost> {
    let settings = Settings { me, name: String::new(), slots: 0, user: String::new(), seed: 0 };
    let mut runtime = Runtime::new(settings, SimHost::new(me, NODE));
    for number in 1..=NODES {
        let (name, peer) = (format!("n{number}"), PeerId::node(number + 1000 * life));
        runtime.on_member(&Member {
            name,
            peer,
            number,
            zone: (number % 3).to_string().into(),
            ..the_node()
        });
    }
    runtime
}

/// The last cell that the keeper has sent to this peer.
fn sent_to(keeper: &mut Runtime<SimHost>, peer: PeerId) -> Option<Arc<Cell>> {
    let cells = keeper.host.sent.drain(..).filter_map(|(to, message)| match message {
        Message::Cells(it) if to == peer => {
            if let CellMessage::Cell(cell) = *it {
                Some(cell)
            } else {
                None
            }
        }
        _ => None,
    });
    cells.last()
}

fn ask(keeper: &mut Runtime<SimHost>, client: u64, script: u32) -> Arc<Cell> {
    let (client, service) = (PeerId::guest(client), Service { user: 0, script });
    say(
        keeper,
        client,
        CellMessage::Report(vec![CellUse { client: client.0, service, ..CellUse::default() }]),
    );
    sent_to(keeper, client).expect("it answers at once")
}

fn names(cell: &Cell) -> BTreeSet<u64> {
    cell.warm.iter().chain(&cell.joining).map(|it| it.0 % 1000).collect()
}

#[test]
fn a_service_has_the_same_names_in_every_zone_whatever_its_client_and_the_nodes_lives() {
    let first = |life, client, script| {
        names(&ask(&mut peer_among_nodes(PeerId::node(1 + 1000 * life), life), client, script))
    };
    assert_eq!(first(0, 1, 7), first(1, 2, 7));
    assert_ne!(first(0, 1, 7), first(0, 1, 8));
    let mut in_zones = [0, 1, 2].map(|zone| first(0, 1, 7).iter().filter(|it| *it % 3 == zone).count());
    in_zones.sort_unstable();
    assert_eq!(in_zones, [2, 3, 3]);
}

#[test]
fn clients_share_no_node_while_others_are_free_and_a_successor_takes_the_same() {
    let mut keeper = peer_among_nodes(NODE, 0);
    keeper.on_dedicated((80..=NODES).map(PeerId::node).collect());
    let cells = Vec::from_iter((1..=9).map(|client| names(&ask(&mut keeper, client, client as u32 % 2))));
    let all = BTreeSet::from_iter(cells.iter().flatten());
    assert!(all.len() == 72 && all.iter().all(|name| **name < 80), "{all:?}");
    keeper.on_peer_lost(PeerId::guest(1));
    assert_eq!(names(&ask(&mut keeper, 10, 1)), cells[0]);
}

#[test]
fn new_code_takes_the_nodes_of_a_client_that_still_runs_and_the_same_code_does_not() {
    for (code, is_deploy) in [(0, false), (1, true)] {
        let mut keeper = peer_among_nodes(NODE, 0);
        let old = names(&ask(&mut keeper, 1, 0));
        keeper.set_time(10 * SECOND);
        let (client, busy) = (PeerId::guest(1).0, CellLoad { used: 250, ..CellLoad::default() });
        for node in old.iter().copied().map(PeerId::node) {
            say(
                &mut keeper,
                node,
                CellMessage::Report(vec![CellUse { client, load: busy, ..CellUse::default() }]),
            );
        }
        say(
            &mut keeper,
            CLIENT,
            CellMessage::Report(vec![CellUse { client: CLIENT.0, code, ..CellUse::default() }]),
        );
        let new = names(&sent_to(&mut keeper, CLIENT).expect("it answers at once"));
        assert_eq!(new.intersection(&old).count(), if is_deploy { 8 } else { 0 });
    }
}

#[test]
fn a_cell_that_a_batch_has_grown_shrinks_over_minutes_to_the_nodes_that_it_had() {
    let mut keeper = peer_among_nodes(NODE, 0);
    let first = ask(&mut keeper, CLIENT.0, 0);
    let (mut cell, mut sizes) = (first.clone(), Vec::new());
    for second in 1..=240 {
        let load = if second < 5 {
            CellLoad { used: 1000, queued: 9000, is_behind: true, is_excused: false }
        } else {
            CellLoad::default()
        };
        let its =
            CellUse { client: CLIENT.0, version: cell.version, load, is_warm: true, ..CellUse::default() };
        for &from in cell.warm.iter().chain(&cell.joining).chain([&CLIENT]) {
            say(&mut keeper, from, CellMessage::Report(vec![its]));
        }
        keeper.set_time(second * SECOND);
        keeper.settle();
        cell = sent_to(&mut keeper, CLIENT).unwrap_or(cell);
        sizes.push(names(&cell).len() as u64);
    }
    assert_eq!((sizes[0], sizes[30], names(&cell)), (NODES, NODES, names(&first)));
}

#[test]
fn the_next_keeper_takes_a_cell_as_it_finds_it_and_replaces_only_what_is_lost() {
    let mut keeper = peer_among_nodes(PeerId::node(2), 0);
    keeper.on_member(&Member { name: "n1".into(), up: false, ..the_node() });
    let (client, warm) = (CLIENT.0, (1..=8).map(PeerId::node).collect());
    say(&mut keeper, CLIENT, CellMessage::Report(vec![CellUse { client, version: 5, ..CellUse::default() }]));
    say(&mut keeper, CLIENT, CellMessage::Known(Cell { client, version: 5, warm, ..Cell::default() }.into()));
    keeper.set_time(SECOND);
    keeper.settle();
    let cell = sent_to(&mut keeper, CLIENT).expect("it has changed");
    assert_eq!((&cell.warm, cell.joining.len()), (&Vec::from_iter((2..=8).map(PeerId::node)), 1));
}

#[test]
fn a_client_cannot_speak_of_anothers_cell() {
    let mut keeper = peer_among_nodes(NODE, 0);
    let cell = ask(&mut keeper, 1, 0);
    let forged = Cell { version: u64::MAX, warm: vec![NODE], ..(*cell).clone() };
    say(&mut keeper, CLIENT, CellMessage::Known(forged.into()));
    assert_eq!(ask(&mut keeper, 1, 0), cell);
}

#[test]
fn tasks_wait_for_a_silent_keeper_only_for_a_moment() {
    let mut client = peer_among_nodes(CLIENT, 0);
    launch(&mut client, 100);
    assert_eq!(placements(&mut client), []);
    client.on_peer_quiet(NODE, true);
    client.set_time(SECOND / 2);
    client.settle();
    assert!(matches!(client.host.sent[..], [(to, Message::Cells(_))] if to == PeerId::node(2)));
    client.set_time(2 * SECOND);
    let placed = placements(&mut client);
    assert_eq!((placed.len(), nodes_of(&placed).len()), (100, 8));
}

#[test]
fn a_joiner_gets_no_task_until_it_is_warm() {
    let mut client = peer_among_nodes(CLIENT, 0);
    let (warm, joiner) = ((1..=8).map(PeerId::node).collect(), PeerId::node(9));
    let cell = Cell { client: CLIENT.0, version: 1, warm, joining: vec![joiner], ..Cell::default() };
    say(&mut client, NODE, CellMessage::Cell(cell.into()));
    launch(&mut client, 1000);
    assert!(!nodes_of(&placements(&mut client)).contains(&joiner));
    assert!(client.warming.is_awaited(joiner, CLIENT.0));
    client.set_time(SECOND);
    let done = hopstep_protocol::peer::warming::WarmingMessage::Done(CLIENT.0);
    client.on_message(joiner, Message::Warming(done.into()));
    assert_eq!(nodes_of(&placements(&mut client)), [joiner].into());
}

/// What a member of one slot last tells the keeper, after it has had 20 such tasks for three seconds.
fn load_of(change: impl Fn(&mut Options)) -> CellLoad {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
    for number in (0..10).filter(|it| *it != NODE.0) {
        scene.node.on_member(&Member { name: number.to_string(), peer: PeerId::node(number), ..the_node() });
    }
    scene.node.on_memory(MemoryUse { limit: 1, used: 0, left: 1, workers: Vec::new() });
    for task in std::iter::repeat_with(|| mint.task(1)).take(20) {
        let mut call = call(task);
        change(&mut call.options);
        let spec = Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into();
        let (sharing, haste, deps, loans, marker) = Default::default();
        let run = Run { spec, attempt: 1, sharing, leeway: Leeway::None, haste, deps, loans, marker };
        scene.node.on_message(CLIENT, Message::Run(run));
    }
    scene.node.settle();
    for worker in Vec::from_iter(scene.node.host.workers.keys().copied()) {
        scene.worker_says(worker, FromWorker::Readiness(Readiness::Ready));
    }
    (1..=70).for_each(|step| scene.pass(step * SECOND / 20));
    let mut loads = scene.node.host.sent.iter().filter_map(|(_, message)| match message {
        Message::Cells(it) if let CellMessage::Report(uses) = &**it => Some(uses.first()?.load),
        _ => None,
    });
    loads.next_back().expect("it reports")
}

#[test]
fn tasks_that_fill_no_slot_still_fill_a_cell() {
    assert!(load_of(|options| options.milli_cpus = 0).used > 900);
    assert!(load_of(|options| options.change_process(|process| process.memory = 1)).is_behind);
}

#[test]
fn in_a_large_cell_a_node_turns_first_to_its_own_zone_and_a_client_to_all() {
    let zones_near = |me| {
        let mut owner = peer_among_nodes(me, 0);
        give_cell(&mut owner, CLIENT.0, 1..=NODES);
        let near = hopstep_runtime::view::cells::near(&owner, CLIENT.0);
        (near.len(), near[0] == me, BTreeSet::from_iter(near.iter().map(|it| it.0 % 3)).len())
    };
    assert_eq!((zones_near(PeerId::node(5)), zones_near(CLIENT)), ((17, true, 1), (32, false, 3)));
}

/// Each member of these cells reports its load for so many seconds. The cells are kept up to date.
fn play(
    keeper: &mut Runtime<SimHost>,
    cells: &mut [Arc<Cell>],
    load: impl Fn(&Cell) -> CellLoad,
    seconds: u32,
) {
    for _ in 0..seconds {
        for from in Vec::from_iter(keeper.peers.live.keys().copied()) {
            let its = cells.iter().filter(|it| it.warm.contains(&from) || it.joining.contains(&from));
            let use_of = |it: &Arc<Cell>| CellUse {
                client: it.client,
                version: it.version,
                load: load(it),
                is_warm: true,
                ..CellUse::default()
            };
            keeper.on_message(from, Message::Cells(CellMessage::Report(its.map(use_of).collect()).into()));
        }
        keeper.set_time(keeper.now + SECOND);
        keeper.settle();
        for (_, message) in keeper.host.sent.drain(..) {
            if let Message::Cells(it) = message
                && let CellMessage::Cell(new) = *it
            {
                cells.iter_mut().filter(|it| it.client == new.client).for_each(|it| *it = new.clone());
            }
        }
    }
}

/// The load of a client that fills so many slots.
fn filling(slots: u32) -> impl Fn(&Cell) -> CellLoad {
    move |cell| CellLoad { used: 1000 * slots / names(cell).len() as u32, ..CellLoad::default() }
}

#[test]
fn lost_members_are_replaced_a_few_at_a_time_and_not_by_nodes_that_are_as_busy() {
    let set_zone = |keeper: &mut Runtime<SimHost>, life: u64, up| {
        for number in (3..=NODES).step_by(3) {
            let (name, peer) = (format!("n{number}"), PeerId::node(number + 1000 * life));
            keeper.on_member(&Member {
                name,
                peer,
                number: number + 1000,
                up,
                zone: "0".into(),
                ..the_node()
            });
        }
    };
    let mut keeper = peer_among_nodes(NODE, 0);
    let mut cells = Vec::from_iter((1..=15).map(|client| ask(&mut keeper, client, 0)));
    play(&mut keeper, &mut cells, filling(3), 9);
    let before = Vec::from_iter(cells.iter().map(|it| names(it)));
    set_zone(&mut keeper, 0, false);
    play(&mut keeper, &mut cells, filling(3), 10);
    let lost = before.iter().flatten().filter(|name| *name % 3 == 0).count();
    let new: usize = cells.iter().zip(&before).map(|(cell, old)| names(cell).difference(old).count()).sum();
    assert!(lost >= 50 && 5 * new <= lost, "{new} for {lost}: only the few that were idle");

    let returned = |cells: &[Arc<Cell>]| {
        Vec::from_iter(cells.iter().map(|it| names(it).iter().filter(|name| *name % 3 == 0).count()))
    };
    set_zone(&mut keeper, 1, true);
    play(&mut keeper, &mut cells, filling(3), 1);
    assert!(returned(&cells).iter().all(|count| *count <= 2), "{:?}", returned(&cells));
    play(&mut keeper, &mut cells, filling(3), 20);
    assert!(returned(&cells).iter().all(|count| *count >= 2), "{:?}", returned(&cells));
}

#[test]
fn a_services_next_client_begins_at_its_size_and_a_batchs_does_not() {
    let successor = |load: &dyn Fn(&Cell) -> CellLoad| {
        let mut keeper = peer_among_nodes(NODE, 0);
        let mut cells = [ask(&mut keeper, 1, 0)];
        play(&mut keeper, &mut cells, load, 30);
        keeper.on_peer_lost(PeerId::guest(1));
        play(&mut keeper, &mut [], load, 20);
        let new = names(&ask(&mut keeper, 2, 0));
        assert!(new.is_subset(&names(&cells[0])));
        new.len()
    };
    let size = successor(&filling(5));
    assert!((16..=20).contains(&size), "{size}");
    assert_eq!(successor(&|_| CellLoad { used: 1000, queued: 9000, ..CellLoad::default() }), 8);
}

#[test]
fn a_batch_takes_its_share_of_every_node_unless_many_clients_crowd_them() {
    let reach = |nodes: usize, rivals: usize| {
        let words = "traffic --clients 1 --load 0.0001 --batch 2 --batch-task-ms 1000 --seconds 3";
        let batch_s = 10.0 / (rivals + 1) as f64;
        Scenario { nodes, rivals, batch_s, ..clap::Parser::parse_from(words.split(' ')) }
            .play()
            .batch_reach(7)
    };
    let reaches = [reach(64, 3), reach(64, 8), reach(200, 8)];
    assert!(matches!(reaches, [64, ..=32, ..=88]), "{reaches:?}");
}
