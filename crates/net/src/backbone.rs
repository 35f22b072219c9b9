//! A few links that stay warm in a large cluster, and join any two nodes in two hops.
//!
//! The low bits of its id put each node in one of about √n groups. A node keeps a link to all of its own
//! group, and to one contact in each of the others. A dedicated node is reached like any other, but is no contact.

use std::hash::BuildHasher;

use hopstep_protocol::PeerId;
use rustc_hash::FxBuildHasher;

/// Up to this size a link to every node costs little, so each is simply dialled when it is needed.
const LARGEST_WITHOUT: usize = 64;

#[derive(Default)]
pub(crate) struct Backbone {
    /// By group. Our own has none.
    contacts: Vec<Option<PeerId>>,
    mates: Vec<PeerId>,
    dedicated: Vec<PeerId>,
}

impl Backbone {
    pub fn new(me: PeerId, nodes: &[PeerId], dedicated: &[PeerId]) -> Self {
        if nodes.len() <= LARGEST_WITHOUT {
            return Self::default();
        }
        // With a power of two, each hop matches more of the id, so nodes that disagree on it cause no loop.
        let groups = nodes.len().isqrt().next_power_of_two();
        let mut backbone =
            Self { contacts: vec![None; groups], mates: Vec::new(), dedicated: dedicated.into() };
        for &node in nodes.iter().filter(|node| **node != me) {
            if group_of(node, groups) == group_of(me, groups) {
                backbone.mates.push(node);
            } else {
                let contact = &mut backbone.contacts[group_of(node, groups)];
                *contact = contact.iter().copied().chain([node]).min_by_key(|it| rank(me, *it, dedicated));
            }
        }
        backbone
    }

    /// The nodes to keep a link to.
    pub fn nodes(&self) -> impl Iterator<Item = PeerId> {
        self.contacts.iter().flatten().chain(&self.mates).copied()
    }

    /// One of those that keeps a link to `node`. `None` if we do so ourselves.
    pub fn towards(&self, node: PeerId) -> Option<PeerId> {
        let contact = self.contacts.get(group_of(node, self.contacts.len().max(1)))?;
        contact.filter(|contact| *contact != node)
    }

    pub fn are_mates(&self, one: PeerId, other: PeerId) -> bool {
        let groups = self.contacts.len();
        groups > 0 && group_of(one, groups) == group_of(other, groups)
    }

    /// Those that have a link both to us and to `node`: our whole group if it is in that, and otherwise our
    /// contact in its group and its contact in ours.
    pub fn between(&self, me: PeerId, node: PeerId) -> Vec<PeerId> {
        if self.mates.contains(&node) {
            return self.mates.iter().copied().filter(|mate| *mate != node).collect();
        }
        let its_contact =
            self.mates.iter().copied().chain([me]).min_by_key(|it| rank(node, *it, &self.dedicated));
        self.towards(node).into_iter().chain(its_contact.filter(|it| *it != me)).collect()
    }
}

/// The runtime ranks its far neighbours the same way.
fn rank(chooser: PeerId, candidate: PeerId, dedicated: &[PeerId]) -> (bool, u64) {
    (dedicated.contains(&candidate), FxBuildHasher.hash_one(candidate.0 ^ chooser.0))
}

fn group_of(node: PeerId, groups: usize) -> usize {
    node.0 as usize % groups
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn ids(count: usize) -> Vec<PeerId> {
        let mut rng = StdRng::seed_from_u64(1);
        (0..count).map(|_| PeerId(rng.random())).collect()
    }

    #[test]
    fn few_links_join_any_two_nodes_in_two_hops() {
        let nodes = ids(1000);
        let backbone = |node| Backbone::new(node, &nodes, &[]);
        let ours = backbone(nodes[0]);
        assert!(ours.nodes().count() < 80);
        for &target in &nodes[1..] {
            let last = ours.towards(target).unwrap_or(nodes[0]);
            assert!(last == nodes[0] || ours.nodes().any(|node| node == last));
            assert!(backbone(last).nodes().any(|node| node == target));
            assert_eq!(backbone(last).towards(target), None);
        }
    }

    #[test]
    fn nodes_with_no_link_have_two_others_between_them() {
        let nodes = ids(800);
        let backbones: std::collections::HashMap<_, _> =
            nodes.iter().map(|node| (*node, Backbone::new(*node, &nodes, &[]))).collect();
        let keeps = |a, b| backbones[&a].nodes().any(|node| node == b);
        let is_linked = |a, b| keeps(a, b) || keeps(b, a);
        for &target in &nodes[1..] {
            let between = backbones[&nodes[0]].between(nodes[0], target);
            assert!(between.iter().all(|it| is_linked(nodes[0], *it) && is_linked(*it, target)));
            assert!(between.len() >= 2 || is_linked(nodes[0], target));
        }
    }

    #[test]
    fn dedicated_nodes_are_reached_in_two_hops_and_are_on_nobodys_way() {
        let nodes = ids(800);
        let dedicated = &nodes[..5];
        let backbone = |node| Backbone::new(node, &nodes, dedicated);
        for &from in &nodes[5..] {
            let ours = backbone(from);
            assert!(nodes.iter().filter_map(|to| ours.towards(*to)).all(|relay| !dedicated.contains(&relay)));
            for to in dedicated {
                assert!(backbone(ours.towards(*to).unwrap_or(from)).nodes().any(|node| node == *to));
            }
        }
    }

    #[test]
    fn nodes_that_disagree_on_the_membership_pass_nothing_round() {
        let nodes = ids(1200);
        let view = |node: PeerId| &nodes[..[70, 300, 1200][(node.0 >> 32) as usize % 3]];
        for &target in &nodes[1..] {
            let next = |at: &PeerId| Backbone::new(*at, view(*at), &[]).towards(target);
            assert!(std::iter::successors(Some(nodes[0]), next).take(10).count() <= 5);
        }
    }
}
