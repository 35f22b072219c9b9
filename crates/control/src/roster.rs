//! Who is in the cluster: the part of the replicated state that every node keeps a copy of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use hopstep_protocol::{Lapse, Member, PeerId, stored};
use serde::{Deserialize, Serialize};

use crate::command::RaftMembership;
use crate::interim::{GroupId, Interim, TookOver};

pub const MOST_VOTERS: usize = 5;
const MAX_RECENT: usize = 1024;
/// A node that has missed an older one reports the session again, and gets the same answer.
const MAX_LAPSES: usize = 256;
/// From this many live nodes, heartbeats are a job in themselves, and there are plenty of others to do the rest.
const DEDICATED_FROM_NODES: usize = 100;
/// Dedicating the voters may cost a cluster one slot in this many.
const SLOTS_FOR_ONE_DEDICATED: u64 = 20;

/// How many voters a cluster of this many live nodes calls for.
pub fn voters_for(nodes: usize) -> usize {
    match nodes {
        0..=2 => 1,
        3..=4 => 3,
        _ => MOST_VOTERS,
    }
}

/// The latest life of one name. Its numbers are log indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "stored")]
    pub member: Member,
    pub joined_at: u64,
    pub changed_at: u64,
    /// When it was last given another's jobs, or 0.
    pub inherited_at: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// The log index of the last change.
    pub version: u64,
    /// `None` in the real group.
    pub interim: Option<Interim>,
    pub took_over: Option<TookOver>,
    pub records: BTreeMap<String, Record>,
    pub raft_membership: RaftMembership,
    /// The voters' lives that have caught up.
    pub ready: Vec<PeerId>,
    pub revoked: BTreeSet<String>,
    /// The latest decisions about sessions, oldest first, each with its log index.
    pub lapses: Vec<(u64, Lapse)>,
    /// The latest changes, oldest first. Without it, telling every node of one would look at every record for each.
    #[serde(skip)]
    recent: VecDeque<(u64, Arc<str>)>,
    /// Every beat and push asks for it.
    #[serde(skip)]
    live_count: OnceLock<usize>,
}

/// The roster's row in the store. The lapses have a row of their own, which 0.3.0 did not write.
#[derive(Default, Serialize, Deserialize)]
pub struct RosterRow {
    version: u64,
    records: BTreeMap<String, Record>,
    raft_membership: RaftMembership,
    ready: Vec<PeerId>,
    revoked: BTreeSet<String>,
}

impl Roster {
    pub fn from_row(row: RosterRow, lapses: Vec<(u64, Lapse)>) -> Self {
        let RosterRow { version, records, raft_membership, ready, revoked } = row;
        Self { version, records, raft_membership, ready, revoked, lapses, ..Self::default() }
    }

    pub fn row(&self) -> RosterRow {
        RosterRow {
            version: self.version,
            records: self.records.clone(),
            raft_membership: self.raft_membership.clone(),
            ready: self.ready.clone(),
            revoked: self.revoked.clone(),
        }
    }

    pub fn group(&self) -> GroupId {
        self.interim.as_ref().map(|interim| interim.id)
    }

    pub fn is_closed(&self) -> bool {
        self.interim.as_ref().is_some_and(|interim| interim.is_closed)
    }

    /// Whether it has taken over that group's lives.
    pub fn follows(&self, group: GroupId) -> bool {
        self.took_over.is_some_and(|it| it.from == group)
    }

    pub fn add_lapses(&mut self, lapses: impl IntoIterator<Item = (u64, Lapse)>) {
        self.lapses.extend(lapses);
        self.lapses.drain(..self.lapses.len().saturating_sub(MAX_LAPSES));
    }

    pub fn lapses_since(&self, version: u64) -> Vec<(u64, Lapse)> {
        self.lapses[self.lapses.partition_point(|(at, _)| *at <= version)..].to_vec()
    }

    pub fn live(&self) -> impl Iterator<Item = &Record> {
        self.records.values().filter(|record| record.member.up)
    }

    pub fn live_count(&self) -> usize {
        *self.live_count.get_or_init(|| self.live().count())
    }

    /// The nodes that are to get no work that another could do: in a large cluster, the voters and those about to be.
    pub fn dedicated(&self) -> Vec<PeerId> {
        let replicas: Vec<_> =
            self.raft_membership.nodes().filter_map(|(_, raft_node)| self.living(&raft_node.name)).collect();
        let slots = |record: &Record| u64::from(record.member.slots);
        let cost = replicas.iter().copied().map(slots).sum::<u64>() * SLOTS_FOR_ONE_DEDICATED;
        let can_afford = self.live_count() >= DEDICATED_FROM_NODES && cost <= self.live().map(slots).sum();
        replicas.iter().filter(|_| can_afford).map(|record| record.member.peer).collect()
    }

    /// The life of this name, if it is up.
    pub fn living(&self, name: &str) -> Option<&Record> {
        self.records.get(name).filter(|record| record.member.up)
    }

    /// A life that keeps `member` from joining. One at the same address cannot, as it has lost its port.
    pub fn rival(&self, member: &Member) -> Option<&Member> {
        let other = &self.living(&member.name)?.member;
        (other.address != member.address).then_some(other)
    }

    pub fn is_complete(&self) -> bool {
        let ready = self.live().filter(|record| self.ready.contains(&record.member.peer));
        ready.count() >= voters_for(self.live_count())
    }

    /// Starts a life, and returns the one that its name had before.
    pub fn join(&mut self, mut member: Member, index: u64) -> Option<PeerId> {
        let before = self.records.get(&member.name).map(|record| &record.member);
        if before.is_some_and(|before| before.peer == member.peer) || self.rival(&member).is_some() {
            return None;
        }
        member.incarnation = before.map_or(1, |before| before.incarnation + 1);
        member.up = true;
        self.note_change(&member.name, index);
        let record = Record { member, joined_at: index, changed_at: index, inherited_at: 0 };
        self.records.insert(record.member.name.clone(), record).map(|before| before.member.peer)
    }

    /// Takes a name's life as another group had it, and returns the life that thereby ends.
    pub fn take_over(&mut self, mut member: Member, index: u64) -> Option<PeerId> {
        let before = self.records.get(&member.name);
        let same = before.filter(|before| before.member.peer == member.peer);
        member.up &= same.is_none_or(|same| same.member.up);
        let inherited_at = same.map_or(0, |same| same.inherited_at);
        let ended = before.filter(|_| same.is_none() || !member.up).map(|before| before.member.peer);
        self.note_change(&member.name, index);
        let record = Record { member, joined_at: index, changed_at: index, inherited_at };
        self.records.insert(record.member.name.clone(), record);
        ended
    }

    /// Changes the records of those of `peers` that are up.
    pub fn change(&mut self, peers: &[PeerId], index: u64, change: impl Fn(&mut Record)) {
        let mut changed = Vec::new();
        for (name, record) in &mut self.records {
            if record.member.up && peers.contains(&record.member.peer) {
                change(record);
                record.changed_at = index;
                changed.push(name.clone());
            }
        }
        changed.iter().for_each(|name| self.note_change(name, index));
    }

    fn note_change(&mut self, name: &str, index: u64) {
        if self.recent.is_empty() {
            // Nothing has changed between the two, so a copy at this version is covered too.
            self.recent.push_back((self.version, name.into()));
        } else if self.recent.len() == MAX_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back((index, name.into()));
        self.version = index;
        self.live_count.take();
    }

    /// What a copy at `version` lacks: all but the records that it already has.
    pub fn since(&self, version: u64) -> Self {
        let copy = |(name, record): (&String, &Record)| (name.clone(), record.clone());
        let records = if self.recent.front().is_some_and(|(oldest, _)| *oldest <= version) {
            let changes = self.recent.iter().rev().take_while(|(at, _)| *at > version);
            changes.filter_map(|(_, name)| self.records.get_key_value(&**name)).map(copy).collect()
        } else {
            self.records.iter().filter(|(_, record)| record.changed_at > version).map(copy).collect()
        };
        Self {
            version: self.version,
            interim: self.interim.clone(),
            took_over: self.took_over,
            records,
            recent: VecDeque::new(),
            live_count: OnceLock::new(),
            raft_membership: self.raft_membership.clone(),
            ready: self.ready.clone(),
            revoked: self.revoked.clone(),
            lapses: self.lapses_since(version),
        }
    }

    /// Takes in a newer `since`, and returns the lives that began or ended, in order.
    pub fn merge(&mut self, mut news: Self) -> Vec<Member> {
        let mut records: Vec<_> = std::mem::take(&mut news.records).into_values().collect();
        records.sort_by_key(|record| record.changed_at);
        news.records = std::mem::take(&mut self.records);
        self.add_lapses(news.lapses_since(self.version));
        *self = Self { live_count: OnceLock::new(), lapses: std::mem::take(&mut self.lapses), ..news };

        let mut changes = Vec::new();
        for record in records {
            let member = record.member.clone();
            match self.records.insert(member.name.clone(), record).map(|record| record.member) {
                Some(before) if before == member => continue,
                Some(before) if before.up && before.peer != member.peer => {
                    changes.push(Member { up: false, ..before });
                }
                _ => {}
            }
            changes.push(member);
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::{RaftNode, raft_id_of};

    /// Its first five nodes vote, and all but those have one slot.
    fn cluster(nodes: u64, voter_slots: u32) -> Roster {
        let mut roster = Roster::default();
        for n in 1..=nodes {
            let (name, (address, data_dir)) = (format!("n{n}"), Default::default());
            let (peer, slots) = (PeerId(n), if n <= 5 { voter_slots } else { 1 });
            roster.join(Member { name, peer, incarnation: 0, address, slots, pid: 1, data_dir, up: true }, n);
        }
        let voters = roster.live().map(|it| &it.member).filter(|it| it.peer.0 <= 5);
        let raft_nodes: BTreeMap<_, _> = voters.map(|it| (raft_id_of(&it.name), RaftNode::of(it))).collect();
        let membership = openraft::Membership::new(vec![raft_nodes.keys().copied().collect()], raft_nodes);
        Roster { raft_membership: RaftMembership::new(None, membership.unwrap()), ..roster }
    }

    #[test]
    fn voters_are_dedicated_only_in_a_large_cluster_that_can_afford_it() {
        let dedicated = |nodes, voter_slots| BTreeSet::from_iter(cluster(nodes, voter_slots).dedicated());
        assert_eq!(dedicated(100, 1), (1..=5).map(PeerId).collect());
        assert_eq!([dedicated(99, 1), dedicated(99, 0), dedicated(194, 2)].map(|it| it.len()), [0; 3]);
        assert_eq!(dedicated(195, 2).len(), 5);
    }

    #[test]
    fn lost_nodes_do_not_make_a_cluster_large() {
        let mut roster = cluster(800, 1);
        let mut copy = roster.clone();
        assert_eq!((roster.live_count(), copy.live_count()), (800, 800));
        roster.change(&(11..=800).map(PeerId).collect::<Vec<_>>(), 801, |it| it.member.up = false);
        copy.merge(roster.since(copy.version));
        assert_eq!((roster.live_count(), copy.live_count(), copy.dedicated()), (10, 10, vec![]));
    }

    #[test]
    fn the_news_is_the_same_whether_or_not_the_changes_are_recent() {
        let mut roster = Roster::default();
        for index in 1..2 * MAX_RECENT as u64 {
            let (name, (address, data_dir)) = (format!("n{}", index % 700), Default::default());
            let peer = PeerId(index);
            roster.join(
                Member { name, peer, incarnation: 0, address, slots: 1, pid: 1, data_dir, up: true },
                2 * index,
            );
            roster.change(&[PeerId(index / 2), PeerId(index - 1)], 2 * index + 1, |it| {
                it.member.up = index % 3 > 0
            });
        }
        let reopened = Roster { recent: VecDeque::new(), ..roster.clone() };
        for version in 0..=roster.version {
            assert!(
                roster.since(version).records.keys().eq(reopened.since(version).records.keys()),
                "{version}"
            );
        }
    }
}
