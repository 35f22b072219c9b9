//! Which nodes get the votes: as evenly over zones as there are nodes for, and then where they will not move again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::command::{RaftMembership, RaftNode, RaftNodeId, raft_id_of};
use crate::roster::{Record, Roster};

pub(super) struct Spread<'a> {
    pub roster: &'a Roster,
    pub raft_membership: &'a RaftMembership,
    /// Nodes that should not be replicas.
    pub unfit: &'a BTreeSet<RaftNodeId>,
}

/// Whether no vote is left to move for the zones' sake.
pub fn is_spread(roster: &Roster) -> bool {
    Spread { roster, raft_membership: &roster.raft_membership, unfit: &BTreeSet::new() }.surplus(0).is_none()
}

fn id_of(record: &Record) -> RaftNodeId {
    raft_id_of(&record.member.name)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

fn count_in(zone: &str, records: &[&Record]) -> usize {
    records.iter().filter(|it| it.member.zone == zone).count()
}

impl Spread<'_> {
    fn is_fit(&self, record: &Record) -> bool {
        record.member.can_take_vote() && (self.unfit.is_empty() || !self.unfit.contains(&id_of(record)))
    }

    /// A voter whose vote should go to a zone that has at least two fewer. None moves while any is in trouble.
    pub fn surplus(&self, leader: RaftNodeId) -> Option<RaftNodeId> {
        let life =
            |id| self.roster.living(&self.raft_membership.get_node(&id)?.name).filter(|it| self.is_fit(it));
        let voters: Vec<_> = self.raft_membership.voter_ids().map(life).collect::<Option<_>>()?;
        let rivals = |record: &Record| count_in(&record.member.zone, &voters);
        let crowded = voters.iter().max_by_key(|it| (rivals(it), id_of(it) != leader, it.joined_at))?;
        let can_take_over = |it: &Record| {
            rivals(it) + 2 <= rivals(crowded)
                && voters.iter().all(|voter| voter.member.peer != it.member.peer)
                && self.is_fit(it)
        };
        self.roster.live().any(can_take_over).then(|| id_of(crowded))
    }

    /// The next replicas. A node that has `strikes` for getting stuck comes last, unless a swap needs its zone.
    pub fn candidates(
        &self,
        count: usize,
        strikes: &BTreeMap<RaftNodeId, u32>,
        is_swap: bool,
    ) -> BTreeMap<RaftNodeId, RaftNode> {
        let mut chosen = BTreeMap::new();
        for _ in 0..count {
            let replicas = || self.raft_membership.nodes().chain(&chosen);
            let hosts: Vec<_> = replicas().map(|(_, raft_node)| host_of(&raft_node.address)).collect();
            let staying = replicas().filter(|(id, _)| !self.unfit.contains(id));
            let staying: Vec<_> = staying.filter_map(|(_, it)| self.roster.record(&it.name)).collect();
            let is_free =
                |it: &&Record| self.is_fit(it) && replicas().all(|(_, other)| other.name != it.member.name);
            let best = self.roster.live().filter(is_free).min_by_key(|it| {
                let rivals = count_in(&it.member.zone, &staying);
                let shares_host = hosts.contains(&host_of(&it.member.address));
                // In a rolling restart, the node that has just had its turn. Otherwise the longest-lived.
                let age = (Reverse(it.is_restart.then_some(it.joined_at)), it.joined_at);
                (is_swap.then_some(rivals), strikes.get(&id_of(it)), rivals, shares_host, age)
            });
            chosen.extend(best.map(|it| (id_of(it), RaftNode::of(&it.member))));
        }
        chosen
    }
}
