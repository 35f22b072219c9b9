//! The few nodes that a runtime gives work to.
//!
//! A client needs processes of its own on every node that its work visits, and a copy of its large values. So nodes
//! prefer those whose ids are closest to their own, which mostly prefer them too, and a job stays in the group where
//! it began. A client keeps to a few such groups. Far neighbours take the work that a group cannot (journal 240).
//!
//! A group keeps to one zone, so that a lost zone harms only the jobs that began in it.

use std::hash::BuildHasher;

use hopstep_protocol::PeerId;
use rustc_hash::FxBuildHasher;

/// For a node, with itself. This is what keeps the mesh sparse.
const NODE_NEAR: usize = 17;
const NODE_FAR: usize = 4;
/// A smaller zone is filled up to this from others, as so few nodes could not even out their load.
const LEAST_NEAR: usize = 8;
/// All of a client's work is someone else's to run. With several groups each, clients can even out the groups' load.
const GROUP: usize = 8;
const CLIENT_NEAR: usize = 4 * GROUP;
const CLIENT_FAR: usize = 4 * GROUP;

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub peer: PeerId,
    pub zone: &'a str,
    pub is_dedicated: bool,
}

/// Chooses among `nodes`, the dedicated last. Returns the near ones and then the far, and how many are near.
pub(super) fn choose(me: PeerId, zone: &str, mut nodes: Vec<Candidate>) -> (Vec<PeerId>, usize) {
    // Low bits first, as the backbone's groups share those. So most of these links are open anyway.
    let closeness =
        |centre: PeerId, zone: &str, it: &Candidate| (it.zone != zone, (it.peer.0 ^ centre.0).reverse_bits());
    let mut chosen = Vec::new();
    if me.is_guest() {
        let mut zones = Vec::new();
        while chosen.len() < CLIENT_NEAR + CLIENT_FAR
            && let Some(&centre) = nodes.iter().min_by_key(|it| {
                (it.is_dedicated, zones.iter().filter(|zone| **zone == it.zone).count(), luck(me, it.peer))
            })
        {
            zones.push(centre.zone);
            chosen.extend(take_best(&mut nodes, GROUP, |it| closeness(centre.peer, centre.zone, it)));
        }
        let near = chosen.len().min(CLIENT_NEAR);
        return (chosen, near);
    }
    let at_home = nodes.iter().filter(|it| it.zone == zone).count();
    chosen.extend(take_best(&mut nodes, at_home.clamp(LEAST_NEAR, NODE_NEAR), |it| closeness(me, zone, it)));
    let near = chosen.len();
    chosen.extend(take_best(&mut nodes, NODE_NEAR + NODE_FAR - near, |it| {
        (it.zone == zone, luck(me, it.peer))
    }));
    (chosen, near)
}

/// The next `count` nodes to turn to. They are always the same, so that an owner's links stay few.
pub(super) fn choose_strangers(me: PeerId, mut nodes: Vec<PeerId>, count: usize) -> Vec<PeerId> {
    nodes.sort_unstable_by_key(|it| luck(me, *it));
    nodes.truncate(count);
    nodes
}

/// Rendezvous hashing: a change of membership moves few links.
fn luck(me: PeerId, node: PeerId) -> u64 {
    FxBuildHasher.hash_one(node.0 ^ me.0)
}

fn take_best(
    nodes: &mut Vec<Candidate>,
    count: usize,
    rank: impl Fn(&Candidate) -> (bool, u64),
) -> Vec<PeerId> {
    let key = |it: &Candidate| (it.is_dedicated, rank(it));
    if count < nodes.len() {
        nodes.select_nth_unstable_by_key(count, key);
    }
    let mut best: Vec<_> = nodes.drain(..count.min(nodes.len())).collect();
    best.sort_unstable_by_key(key);
    best.into_iter().map(|it| it.peer).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn cluster() -> Vec<PeerId> {
        let mut rng = SmallRng::seed_from_u64(0);
        (0..800).map(|_| PeerId::node(rng.random())).collect()
    }

    fn with_no_zones(me: PeerId, nodes: impl IntoIterator<Item = PeerId>) -> (Vec<PeerId>, usize) {
        choose(
            me,
            "",
            nodes.into_iter().map(|peer| Candidate { peer, zone: "", is_dedicated: false }).collect(),
        )
    }

    fn zone_of(peer: PeerId) -> &'static str {
        ["a", "b", "c"][(peer.0 >> 20) as usize % 3]
    }

    /// The zones of the near neighbours, and of the far.
    fn in_three_zones(me: PeerId, nodes: &[PeerId]) -> (Vec<&'static str>, Vec<&'static str>) {
        let nodes = nodes.iter().map(|&peer| Candidate { peer, zone: zone_of(peer), is_dedicated: false });
        let (all, near) = choose(me, zone_of(me), nodes.collect());
        let mut zones: Vec<_> = all.into_iter().map(zone_of).collect();
        let far = zones.split_off(near);
        (zones, far)
    }

    #[test]
    fn a_nodes_near_neighbours_share_its_zone_and_its_far_ones_do_not() {
        for nodes in [&cluster()[..], &cluster()[..45]] {
            for &me in &nodes[..45] {
                let (near, far) = in_three_zones(me, nodes);
                assert!(near.iter().all(|zone| *zone == zone_of(me)) && !far.contains(&zone_of(me)));
                assert_eq!(near.len() + far.len(), NODE_NEAR + NODE_FAR);
            }
        }
        assert_eq!(in_three_zones(cluster()[0], &cluster()[..6]).0.len(), 6, "a small cluster is one group");
    }

    #[test]
    fn each_of_a_clients_groups_is_in_one_zone_and_its_near_ones_are_in_all() {
        for client in 1..20 {
            let (near, far) = in_three_zones(PeerId::guest(client), &cluster());
            assert!(near.chunks(GROUP).chain(far.chunks(GROUP)).all(|group| group == [group[0]; GROUP]));
            assert_eq!(BTreeSet::from_iter(near).len(), 3);
        }
    }

    fn reach(from: &BTreeSet<PeerId>, nodes: &[PeerId], goes_far: bool) -> BTreeSet<PeerId> {
        let next = |peer: &PeerId| {
            let (all, near) = with_no_zones(*peer, nodes.iter().copied());
            all.into_iter().take(if goes_far { usize::MAX } else { near })
        };
        from.iter().flat_map(next).collect()
    }

    #[test]
    fn a_clients_work_keeps_to_few_nodes_however_deep_it_goes_and_can_reach_them_all() {
        let nodes = cluster();
        let after = |levels: usize, goes_far| {
            (0..levels).fold([PeerId::guest(1)].into(), |from, _| reach(&from, &nodes, goes_far)).len()
        };
        assert_eq!(after(1, false), CLIENT_NEAR);
        assert!(after(6, false) < 150, "{}", after(6, false));
        assert_eq!(after(6, true), nodes.len());
    }

    #[test]
    fn a_lost_node_changes_one_near_neighbour_at_most() {
        let nodes = cluster();
        let (before, near) = with_no_zones(nodes[0], nodes.clone());
        assert_eq!(before[0], nodes[0]);
        for lost in &before[1..] {
            let (after, _) = with_no_zones(nodes[0], nodes.iter().copied().filter(|it| it != lost));
            assert!(after[..near].iter().filter(|it| !before[..near].contains(it)).count() <= 1);
        }
    }
}
