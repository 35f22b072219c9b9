//! The few nodes that a runtime gives work to.
//!
//! A client needs processes of its own on every node that its work visits, and a copy of its large values. So nodes
//! prefer those whose ids are closest to their own, which mostly prefer them too, and a job stays in the group where
//! it began. A client keeps to a few such groups. Far neighbours take the work that a group cannot (journal 240).

use std::hash::BuildHasher;

use hopstep_protocol::PeerId;
use rustc_hash::FxBuildHasher;

/// For a node, with itself. This is what keeps the mesh sparse.
const NODE_NEAR: usize = 17;
const NODE_FAR: usize = 4;
/// All of a client's work is someone else's to run. With several groups each, clients can even out the groups' load.
const GROUP: usize = 8;
const CLIENT_NEAR: usize = 4 * GROUP;
const CLIENT_FAR: usize = 4 * GROUP;

/// Chooses among `nodes`, the `dedicated` last. Returns the near ones and then the far, and how many are near.
pub(super) fn choose(me: PeerId, mut nodes: Vec<PeerId>, dedicated: &[PeerId]) -> (Vec<PeerId>, usize) {
    // Low bits first, as the backbone's groups share those. So most of these links are open anyway.
    let closeness = |centre: PeerId| move |it: PeerId| (it.0 ^ centre.0).reverse_bits();
    let luck = |it: PeerId| luck(me, it);
    let mut chosen = Vec::new();
    if me.is_guest() {
        while chosen.len() < CLIENT_NEAR + CLIENT_FAR
            && let Some(&centre) = nodes.iter().min_by_key(|it| (dedicated.contains(it), luck(**it)))
        {
            chosen.extend(take_best(&mut nodes, GROUP, dedicated, closeness(centre)));
        }
    } else {
        chosen.extend(take_best(&mut nodes, NODE_NEAR, dedicated, closeness(me)));
        chosen.extend(take_best(&mut nodes, NODE_FAR, dedicated, luck));
    }
    let near = chosen.len().min(if me.is_guest() { CLIENT_NEAR } else { NODE_NEAR });
    (chosen, near)
}

/// The next `count` nodes to turn to. They are always the same, so that an owner's links stay few.
pub(super) fn choose_strangers(me: PeerId, mut nodes: Vec<PeerId>, count: usize) -> Vec<PeerId> {
    take_best(&mut nodes, count, &[], |it| luck(me, it))
}

/// Rendezvous hashing: a change of membership moves few links.
fn luck(me: PeerId, node: PeerId) -> u64 {
    FxBuildHasher.hash_one(node.0 ^ me.0)
}

fn take_best(
    nodes: &mut Vec<PeerId>,
    count: usize,
    dedicated: &[PeerId],
    rank: impl Fn(PeerId) -> u64,
) -> Vec<PeerId> {
    let key = |it: &PeerId| (dedicated.contains(it), rank(*it));
    if count < nodes.len() {
        nodes.select_nth_unstable_by_key(count, key);
    }
    let mut best: Vec<_> = nodes.drain(..count.min(nodes.len())).collect();
    best.sort_unstable_by_key(key);
    best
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

    fn reach(from: &BTreeSet<PeerId>, nodes: &[PeerId], goes_far: bool) -> BTreeSet<PeerId> {
        let next = |peer: &PeerId| {
            let (all, near) = choose(*peer, nodes.into(), &[]);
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
        let (before, near) = choose(nodes[0], nodes.clone(), &[]);
        assert_eq!(before[0], nodes[0]);
        for lost in &before[1..] {
            let (after, _) = choose(nodes[0], nodes.iter().copied().filter(|it| it != lost).collect(), &[]);
            assert!(after[..near].iter().filter(|it| !before[..near].contains(it)).count() <= 1);
        }
    }
}
