//! Nodes that have no vote.

use std::collections::BTreeMap;

use crate::rig::{Rig, block_on, save};

/// The nodes start one after the other. An `s` is a spot machine.
fn mixed(kinds: &str) -> Rig {
    let mut rig = Rig::new(kinds.len());
    rig.spots = kinds.match_indices('s').map(|(index, _)| index).collect();
    for index in 0..kinds.len() {
        rig.start_as(index, &format!("n{index}"), index == 0).unwrap();
        rig.settle();
    }
    rig
}

fn restart_as_spot(rig: &mut Rig, index: usize) {
    rig.kill(index);
    rig.spots.push(index);
    rig.start(index);
    rig.settle();
}

/// The live nodes that have a seniority, in its order.
fn seniors(rig: &Rig) -> Vec<usize> {
    let latest = BTreeMap::from_iter(rig.nodes[&0].members.iter().map(|it| (&it.name, it)));
    let live = latest.into_values().filter(|it| it.up);
    let ranked = live.filter_map(|it| Some((it.seniority()?, it.name[1..].parse().unwrap())));
    BTreeMap::from_iter(ranked).into_values().collect()
}

#[test]
fn a_voter_that_comes_back_as_a_spot_keeps_its_vote_only_until_another_can_take_it() {
    let mut rig = mixed("vsssvvv");
    rig.kill(6);
    rig.until(|rig| rig.voters() == [0, 4, 5]);
    rig.complete(0, "before");
    let leader = rig.leader();
    restart_as_spot(&mut rig, leader);
    rig.complete(1, "meanwhile");
    assert_eq!(rig.voters(), [0, 4, 5]);
    rig.start(6);
    rig.until(|rig| rig.voters().contains(&6) && !rig.data_dir(leader).join("control/store").exists());
    assert_eq!(rig.voters().len(), 3);
    assert!((1..4).all(|spot| !rig.data_dir(spot).join("control/store").exists()));
    rig.settle();
    rig.assert_complete("before");
    rig.assert_complete("meanwhile");
}

#[test]
fn the_only_voter_cannot_be_drained_from_under_spots_but_they_can() {
    let mut rig = mixed("vss");
    let drain = |rig: &Rig, index| block_on(rig.nodes[&0].control.try_drain(rig.nodes[&index].peer));
    assert!(drain(&rig, 0).unwrap_err().to_string().contains("would leave 0 of the 1 voters"));
    drain(&rig, 1).unwrap();
    let lost = rig.kill(2);
    rig.until(|rig| rig.nodes[&0].sees_up(lost) == Some(false));
    drain(&rig, 0).unwrap();
}

#[test]
fn a_spot_is_senior_only_where_too_few_others_are() {
    let mut rig = mixed("vssssv");
    assert_eq!(seniors(&rig), [0, 1, 2, 5]);
    rig.kill(1);
    rig.until(|rig| seniors(rig) == [0, 2, 5]);
    rig.kill(2);
    rig.until(|rig| seniors(rig) == [0, 5, 3]);
}

#[test]
fn a_lost_spots_jobs_go_to_no_other_spot() {
    let mut rig = mixed("vsssv");
    rig.ask_all(1, (0..40).map(|job| save(&job.to_string(), "args")));
    rig.kill(1);
    rig.until(|rig| rig.nodes[&0].assigned.len() + rig.nodes[&4].assigned.len() == 40);
}
