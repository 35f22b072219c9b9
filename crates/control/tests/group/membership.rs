use std::time::Duration;

use hopstep_control::Error;
use hopstep_protocol::{Demand, Guest, GuestKind, Identity, Lapse, PeerId, Role, Silence};

use crate::rig::{Rig, block_on};

#[test]
fn the_voters_grow_with_the_cluster() {
    let mut rig = Rig::new(6);
    for (index, voters) in [1, 1, 3, 3, 5, 5].into_iter().enumerate() {
        rig.start_as(index, &format!("n{index}"), index == 0).unwrap();
        rig.settle();
        assert_eq!(rig.voters().len(), voters);
        rig.until(|rig| rig.nodes.values().all(|node| node.control.has_lease()));
    }
    assert!(!rig.data_dir(5).join("control/store").exists());
}

#[test]
fn many_nodes_join_at_once_and_none_is_evicted() {
    let rig = Rig::up(24);
    assert_eq!(rig.voters().len(), 5);
    assert!(rig.nodes.values().all(|node| node.members.len() == 24));
}

#[test]
fn a_restart_ends_the_old_life_before_the_new_one_begins() {
    let mut rig = Rig::up(2);
    let old = rig.kill(1);
    rig.start_all();
    let lives = rig.nodes[&0].members.iter().filter(|member| member.name == "n1");
    let lives: Vec<_> = lives.map(|member| (member.peer, member.incarnation, member.up)).collect();
    assert_eq!(lives, [(old, 1, true), (old, 1, false), (rig.nodes[&1].peer, 2, true)]);
}

#[test]
fn losing_the_leader_and_a_voter_is_reported_and_repaired() {
    let mut rig = Rig::up(7);
    let leader = rig.leader();
    let other = rig.voters().into_iter().find(|voter| *voter != leader).unwrap();
    let lost = [rig.kill(leader), rig.kill(other)];
    rig.until(|rig| {
        rig.nodes.values().all(|node| lost.iter().all(|peer| node.sees_up(*peer) == Some(false)))
    });
    rig.until(|rig| rig.voters() == rig.nodes.keys().copied().collect::<Vec<_>>());

    rig.start_all();
    rig.until(|rig| [leader, other].iter().all(|n| !rig.data_dir(*n).join("control/store").exists()));
    assert!(rig.nodes.values().all(|node| !node.evicted));
}

#[test]
fn a_node_without_a_majority_has_no_lease_and_is_not_evicted() {
    let mut rig = Rig::up(3);
    rig.kill(0);
    rig.kill(1);
    rig.until(|rig| !rig.nodes[&2].control.has_lease());
    assert!(!rig.holds_within(Duration::from_secs(4), |rig| rig.nodes[&2].control.has_lease()));
    rig.start_all();
    rig.until(|rig| rig.nodes[&2].control.has_lease());
    assert!(!rig.nodes[&2].evicted);
}

#[test]
fn a_node_that_leaves_is_reported_down() {
    let mut rig = Rig::up(2);
    let node = rig.nodes.remove(&1).unwrap();
    block_on(node.control.leave());
    rig.until(|rig| rig.nodes[&0].sees_up(node.peer) == Some(false));
}

#[test]
fn a_second_process_cannot_take_a_live_name() {
    let mut rig = Rig::new(3);
    rig.start_as(0, "n0", true).unwrap();
    rig.start(1);
    rig.settle();
    rig.start_as(2, "n1", false).unwrap();
    rig.until(|rig| rig.nodes[&2].failure.is_some());
    assert!(
        matches!(&rig.nodes[&2].failure, Some(Error::NameTaken { address, .. }) if *address == rig.addresses[1])
    );
    assert!(!rig.nodes[&1].evicted);

    rig.kill(1);
    rig.kill(2);
    rig.start_as(2, "n1", false).unwrap();
    rig.settle();
}

#[test]
fn all_nodes_can_restart_at_new_addresses() {
    let mut rig = Rig::up(3);
    rig.complete(0, "before");
    rig.nodes.clear();
    rig.addresses = Rig::new(3).addresses;
    rig.start_all();
    rig.assert_complete("before");
}

#[test]
fn revocations_reach_every_node_and_outlast_a_restart() {
    let mut rig = Rig::up(4);
    block_on(rig.nodes[&3].control.revoke("mallory".into())).unwrap();
    rig.until(|rig| rig.nodes.values().all(|node| node.revoked == ["mallory"]));
    rig.nodes.clear();
    rig.start_all();
    assert!(rig.nodes.values().all(|node| node.revoked == ["mallory"]));
}

#[test]
fn guests_are_listed_everywhere_until_their_gateway_goes() {
    let mut rig = Rig::up(4);
    let identity = Identity { user: "ada".into(), role: Role::Engineer };
    let guest =
        Guest { peer: PeerId::guest(1), gateway: rig.nodes[&3].peer, identity, kind: GuestKind::Session };
    rig.nodes[&3].control.set_guests(vec![guest.clone()]);
    rig.until(|rig| rig.nodes.values().all(|node| block_on(node.control.guests()) == [guest.clone()]));
    rig.kill(3);
    rig.until(|rig| block_on(rig.nodes[&0].control.guests()).is_empty());
}

#[test]
fn a_silent_session_expires_once_nobody_lists_it_and_that_outlasts_a_restart() {
    let (mut rig, session) = (Rig::up(3), PeerId::guest(7));
    let (identity, gateway, peer) =
        (Identity { user: "ada".into(), role: Role::Engineer }, rig.nodes[&0].peer, rig.nodes[&1].peer);
    rig.nodes[&0].control.set_guests(vec![Guest {
        peer: session,
        gateway,
        identity,
        kind: GuestKind::Session,
    }]);
    rig.nodes[&1].control.set_silences(vec![Silence { session, peer, demand: Demand::Release }]);
    let all_know = |lapse| move |rig: &Rig| rig.nodes.values().all(|node| node.lapses.contains(&lapse));
    rig.until(all_know(Lapse::Released { session, peer }));
    assert!(!rig.nodes[&2].lapses.contains(&Lapse::Expired(session)));

    rig.nodes[&0].control.set_guests(Vec::new());
    rig.until(all_know(Lapse::Expired(session)));
    (0..3).for_each(|index| _ = rig.kill(index));
    rig.start_all();
    rig.until(all_know(Lapse::Expired(session)));
}
