//! The other nodes, and the few of them that this runtime gives work to.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::SocketAddr;

use hopstep_protocol::{Member, PeerId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{Host, Runtime, agent, owner, trial};

/// How many nodes a node gives work to, unless a task names another. This is what keeps the mesh sparse.
const NODE_NEIGHBOURS: usize = 16;
/// All of a client's work is someone else's to run.
const CLIENT_NEIGHBOURS: usize = 64;

pub struct Node {
    pub name: String,
    pub slots: u32,
    pub quiet: bool,
    pub is_draining: bool,
}

#[derive(Default)]
pub struct Peers {
    pub live: FxHashMap<PeerId, Node>,
    /// Every name that has ever joined, with its life if it has one.
    names: BTreeMap<String, Option<PeerId>>,
    /// Lives that are over, with their names.
    gone: FxHashMap<PeerId, String>,

    /// The voters of a large cluster. They get only the tasks that no other node can take.
    pub dedicated: Vec<PeerId>,
    /// With this node itself, unless it is dedicated. Empty when it has to be chosen afresh.
    pub neighbours: Vec<PeerId>,
    /// How many of them, from the first, are near.
    pub near: usize,
}

fn most_neighbours(me: PeerId) -> usize {
    if me.is_guest() { CLIENT_NEIGHBOURS } else { NODE_NEIGHBOURS + 1 }
}

impl Peers {
    fn rank(&self, me: PeerId, peer: PeerId) -> (bool, bool, u64) {
        (self.dedicated.contains(&peer), peer != me, FxBuildHasher.hash_one(peer.0 ^ me.0))
    }

    pub fn is_gone(&self, peer: PeerId) -> bool {
        self.gone.contains_key(&peer)
    }

    /// `None` for a name that has never joined, `Some(None)` for one that is lost.
    pub fn named(&self, name: &str) -> Option<Option<PeerId>> {
        self.names.get(name).copied()
    }

    pub fn name_of(&self, peer: PeerId) -> &str {
        let name = self.live.get(&peer).map(|node| &node.name).or_else(|| self.gone.get(&peer));
        name.map_or("the client", String::as_str)
    }

    pub fn live_names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.live.values().map(|node| node.name.clone()).collect();
        // Shorter first, so that n2 comes before n10.
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        names
    }

    /// Rendezvous hashing: a change of membership moves few links, and most choices are mutual.
    pub fn choose_neighbours(&mut self, me: PeerId) {
        if !self.neighbours.is_empty() {
            return;
        }
        let answering =
            self.live.iter().filter(|(_, node)| !node.quiet && !node.is_draining).map(|(peer, _)| *peer);
        let mut all: Vec<_> = answering.map(|peer| (self.rank(me, peer), peer)).collect();
        if trial!("HS_XOR", 1) == 1 {
            all.sort_unstable();
            let mut rest: Vec<_> = all.into_iter().map(|(_, peer)| peer).collect();
            let by_chance = rest.clone();
            let (group, near, far) = if me.is_guest() {
                (trial!("HS_CGROUP", 8) as usize, trial!("HS_CNEAR", 32) as usize, 0)
            } else {
                let near = trial!("HS_NNEAR", 16) as usize + 1;
                (near, near, trial!("HS_NFAR", 4) as usize)
            };
            let grouped = if me.is_guest() { CLIENT_NEIGHBOURS } else { near };
            for centre in by_chance.iter().filter(|_| me.is_guest()).chain([&me]) {
                if self.neighbours.len() >= grouped || rest.is_empty() {
                    break;
                }
                if self.neighbours.contains(centre) {
                    continue;
                }
                rest.sort_unstable_by_key(|peer| (self.dedicated.contains(peer), (peer.0 ^ centre.0).reverse_bits()));
                self.neighbours.extend(rest.drain(..group.min(rest.len())));
            }
            self.near = near.min(self.neighbours.len()).max(1);
            let others: Vec<_> = by_chance.into_iter().filter(|it| rest.contains(it)).take(far).collect();
            self.neighbours.extend(others);
            if self.neighbours.is_empty() && self.live.contains_key(&me) {
                self.neighbours.push(me);
            }
            return;
        }
        self.near = all.len().min(most_neighbours(me)).max(1);
        if all.len() > most_neighbours(me) {
            all.select_nth_unstable(most_neighbours(me));
            all.truncate(most_neighbours(me));
        }
        all.sort_unstable();
        self.neighbours.extend(all.into_iter().map(|(_, peer)| peer));
        // The last node to drain still has to run its tasks' children.
        if self.neighbours.is_empty() && self.live.contains_key(&me) {
            self.neighbours.push(me);
        }
    }

    /// Choosing looks at every node, so it is done again only for news that can change the choice.
    fn note_change(&mut self, me: PeerId, peer: PeerId) {
        let last = self.neighbours.get(most_neighbours(me) - 1);
        if trial!("HS_XOR", 1) == 1 || last.is_none_or(|last| self.rank(me, peer) <= self.rank(me, *last)) {
            self.neighbours.clear();
        }
    }
}

pub fn on_member(rt: &mut Runtime<impl Host>, member: &Member) {
    let peers = &mut rt.peers;
    if peers.is_gone(member.peer) {
        return;
    }
    if member.peer == rt.me {
        let address = member.address.parse::<SocketAddr>();
        rt.arrival_rate.is_on_one_host = address.is_ok_and(|address| address.ip().is_loopback());
    }
    peers.note_change(rt.me, member.peer);
    let life = peers.names.entry(member.name.clone()).or_default();
    if member.up {
        *life = Some(member.peer);
        let node = Node { name: member.name.clone(), slots: member.slots, quiet: false, is_draining: false };
        peers.live.entry(member.peer).or_insert(node).is_draining = member.is_draining();
    } else if member.peer != rt.me {
        life.take_if(|life| *life == member.peer);
        peers.gone.insert(member.peer, member.name.clone());
        peers.live.remove(&member.peer);
        rt.on_peer_lost(member.peer);
    }
}

pub fn on_dedicated(rt: &mut Runtime<impl Host>, nodes: Vec<PeerId>) {
    rt.peers.dedicated = nodes;
    rt.peers.neighbours.clear();
}

pub fn on_peer_quiet(rt: &mut Runtime<impl Host>, peer: PeerId, quiet: bool) {
    agent::peer_quiet(rt, peer, quiet);
    if let Some(node) = rt.peers.live.get_mut(&peer) {
        node.quiet = quiet;
        rt.peers.note_change(rt.me, peer);
        if quiet { owner::start_backups(rt, peer) } else { owner::withdraw_backups(rt, peer) }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn few_changes_cause_a_new_choice_and_none_leaves_a_stale_one() {
        let (mut peers, mut rng, me) = (Peers::default(), SmallRng::seed_from_u64(0), PeerId::node(1));
        let mut choices = 0;
        for _ in 0..4000 {
            let peer = PeerId::node(rng.random_range(1..2000));
            if peers.live.remove(&peer).is_none() {
                peers
                    .live
                    .insert(peer, Node { name: String::new(), slots: 1, quiet: false, is_draining: false });
            }
            peers.note_change(me, peer);
            choices += usize::from(peers.neighbours.is_empty());
            peers.choose_neighbours(me);
            let kept = std::mem::take(&mut peers.neighbours);
            peers.choose_neighbours(me);
            assert_eq!(kept, peers.neighbours);
        }
        assert!(choices < 400, "{choices}");
    }
}
