//! Which nodes have the votes, as zones come and go and nodes restart.

use hopstep_protocol::saved::JobStatus;

use crate::rig::{Rig, block_on, save};

const ZONES: [&str; 3] = ["a", "b", "c"];

/// The nodes start one after the other.
fn zoned(zones: &str) -> Rig {
    let mut rig = Rig::new(zones.len());
    rig.zones = zones.bytes().map(|zone| ZONES[usize::from(zone - b'a')]).collect();
    for index in 0..zones.len() {
        rig.start_as(index, &format!("n{index}"), index == 0).unwrap();
        rig.settle();
    }
    rig
}

fn nodes_in(rig: &Rig, zone: &str) -> Vec<usize> {
    (0..rig.zones.len()).filter(|index| rig.zones[*index] == zone).collect()
}

/// Waits until the zones have these many votes, in some order.
#[track_caller]
fn until_spread(rig: &mut Rig, wanted: [usize; 3]) {
    rig.until(|rig| {
        let mut counts = ZONES.map(|zone| rig.voters().iter().filter(|it| rig.zones[**it] == zone).count());
        counts.sort_unstable();
        counts == wanted
    });
    rig.settle();
}

#[test]
fn each_of_three_zones_can_be_lost_in_turn_though_the_first_had_every_vote() {
    let mut rig = zoned("aaaaabbbccc");
    for zone in ZONES {
        until_spread(&mut rig, [1, 2, 2]);
        rig.complete(0, &format!("before {zone}"));
        for index in nodes_in(&rig, zone) {
            rig.kill(index);
            rig.wipe(index);
        }
        let survivor = *rig.nodes.keys().next().unwrap();
        rig.complete(survivor, &format!("without {zone}"));
        until_spread(&mut rig, [0, 2, 3]);
        nodes_in(&rig, zone).into_iter().for_each(|index| rig.start(index));
        rig.settle();
    }
    until_spread(&mut rig, [1, 2, 2]);
    for zone in ZONES {
        rig.assert_complete(&format!("before {zone}"));
        rig.assert_complete(&format!("without {zone}"));
    }
}

#[test]
fn three_votes_go_to_three_zones_and_a_zone_of_one_node_gets_one_of_five() {
    until_spread(&mut zoned("aabc"), [1, 1, 1]);
    until_spread(&mut zoned("aaaaabc"), [1, 1, 3]);
}

#[test]
fn a_lost_nodes_jobs_go_to_other_zones() {
    let mut rig = zoned("abcaaaa");
    for status in rig.ask_all(6, (0..40).map(|job| save(&job.to_string(), "args"))) {
        assert!(matches!(status, JobStatus::Running { .. }));
    }
    rig.kill(6);
    rig.until(|rig| rig.nodes[&1].assigned.len() + rig.nodes[&2].assigned.len() == 40);
}

#[test]
fn a_rolling_restart_moves_each_vote_about_once() {
    let mut rig = zoned("aaaaaaaaaaaa");
    for round in 0..2 {
        let mut moves = 0;
        for index in 0..12 {
            moves += usize::from(rig.voters().contains(&index));
            let (control, peer) = (&rig.nodes[&index].control, rig.nodes[&index].peer);
            block_on(control.drain(peer)).unwrap();
            rig.until(|rig| !rig.voters().contains(&index));
            rig.kill(index);
            rig.start(index);
            rig.settle();
        }
        assert!(moves <= 7, "{moves} in round {round}");
    }
}

#[test]
fn names_that_have_gone_are_forgotten_and_may_come_back() {
    let mut rig = Rig::new(15);
    (0..5).for_each(|index| rig.start_as(index, &format!("n{index}"), index == 0).unwrap());
    rig.settle();
    rig.complete(0, "kept");
    for batch in 0..14 {
        (5..15).for_each(|index| rig.start_as(index, &format!("n{}", batch * 10 + index), false).unwrap());
        rig.settle();
        for index in 5..15 {
            block_on(rig.nodes.remove(&index).unwrap().control.leave());
        }
        rig.until(|rig| {
            rig.nodes[&0].members.iter().all(|it| {
                rig.nodes.values().any(|node| node.peer == it.peer)
                    || rig.nodes[&0].sees_up(it.peer) == Some(false)
            })
        });
    }
    let first_batch = |name: &str| name[1..].parse().is_ok_and(|number: usize| (5..15).contains(&number));
    rig.until(|rig| rig.nodes.values().all(|node| node.members.iter().all(|it| !first_batch(&it.name))));
    (0..5).for_each(|index| _ = rig.kill(index));
    (0..6).for_each(|index| rig.start(index));
    rig.settle();
    rig.assert_complete("kept");
    let known: Vec<_> = rig.nodes[&5].members.iter().filter(|it| first_batch(&it.name)).collect();
    assert_eq!(Vec::from_iter(known.iter().map(|it| (it.incarnation, it.number > 145))), [(1, true)]);
}
