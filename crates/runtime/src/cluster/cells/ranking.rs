//! Which nodes a cell takes next: the first in its service's ranking that are within their budget, from every zone.
//!
//! The ranking is by a hash of each node's name, so it outlasts clients, nodes' lives and keepers.

use std::hash::BuildHasher;

use hopstep_protocol::peer::cells::Service;
use hopstep_protocol::{PeerId, Zone};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::cluster::peers::Peers;

/// A node is within its budget while cells claim no more than this share of it, beyond what they claim of the freest.
/// So a busy client has nodes to itself until the cluster has none left, and light ones share theirs.
pub(super) const BUDGET: f32 = 1.0 / 6.0;

/// The share of each node that cells have claimed.
pub(super) type Claims = FxHashMap<PeerId, f32>;

pub(super) fn claim_on(claims: &Claims, node: PeerId) -> f32 {
    claims.get(&node).copied().unwrap_or_default()
}

/// Fx alone keeps two inputs a fixed way apart. A folded product does not.
pub(super) fn mix(number: u64) -> u64 {
    let fold = |it: u64| {
        let product = u128::from(it) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    fold(fold(number))
}

pub(super) fn hash_of(name: &str) -> u64 {
    mix(FxBuildHasher.hash_one(name))
}

fn rank(key: u64, name: &str) -> u64 {
    mix(key ^ hash_of(name))
}

fn key_of(service: Service) -> u64 {
    u64::from(service.user) << 32 | u64::from(service.script)
}

/// With no regard to budgets or zones.
pub(super) fn first(peers: &Peers, service: Service, mut nodes: Vec<PeerId>, count: usize) -> Vec<PeerId> {
    nodes.sort_by_cached_key(|it| rank(key_of(service), &peers.live[it].name));
    nodes.truncate(count);
    nodes
}

/// How many more nodes of each zone a cell may have. A zone's part of a cell is its part of the cluster, rounded up.
pub(super) struct Quotas<'p>(FxHashMap<&'p Zone, isize>, &'p Peers);

impl<'p> Quotas<'p> {
    pub fn new(
        peers: &'p Peers,
        open: &[PeerId],
        size: usize,
        members: impl Iterator<Item = PeerId>,
    ) -> Self {
        let mut zones = FxHashMap::<_, isize>::default();
        open.iter().for_each(|node| *zones.entry(&peers.live[node].zone).or_default() += 1);
        zones.values_mut().for_each(|it| *it = (*it as usize * size).div_ceil(open.len()) as isize);
        let mut quotas = Self(zones, peers);
        members.for_each(|node| quotas.change(node, -1));
        quotas
    }

    pub fn left(&self, node: PeerId) -> isize {
        self.0.get(&self.1.live[&node].zone).copied().unwrap_or_default()
    }

    pub fn change(&mut self, node: PeerId, by: isize) {
        *self.0.entry(&self.1.live[&node].zone).or_default() += by;
    }

    pub fn excess(&self) -> usize {
        self.0.values().map(|left| left.min(&0).unsigned_abs()).sum()
    }
}

pub(super) struct Chooser<'a> {
    pub peers: &'a Peers,
    pub client: u64,
    pub service: Service,
    pub claims: &'a Claims,
    /// The part of those that the service's own cells have made.
    pub own_claims: &'a Claims,
    /// The nodes of the client that this one has replaced.
    pub inherited: &'a FxHashSet<PeerId>,
}

impl Chooser<'_> {
    pub fn choose(&self, mut nodes: Vec<PeerId>, count: usize, quotas: &mut Quotas) -> Vec<PeerId> {
        let least = nodes.iter().map(|it| claim_on(self.claims, *it)).fold(f32::MAX, f32::min);
        nodes.sort_by_cached_key(|&node| {
            let over = ((claim_on(self.claims, node) - least) / BUDGET) as u32;
            // Two busy clients that had all the same nodes could pass no load on to the rest.
            let is_taken = claim_on(self.own_claims, node) > BUDGET;
            let key = if is_taken { self.client } else { key_of(self.service) };
            (over, !self.inherited.contains(&node), is_taken, rank(key, &self.peers.live[&node].name))
        });
        let mut chosen = Vec::new();
        for node in nodes {
            if chosen.len() < count && quotas.left(node) > 0 {
                quotas.change(node, -1);
                chosen.push(node);
            }
        }
        chosen
    }
}
