//! Who is in the cluster: the part of the replicated state that every node keeps a copy of.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::{Arc, OnceLock};

use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Lapse, Member, PeerId, stored};
use serde::{Deserialize, Serialize};

use crate::Wait;
use crate::command::{RaftMembership, Restores, StoreId};
use crate::interim::{GroupId, Interim, TookOver};
use crate::witness::{Place, WitnessWait};

pub const MOST_VOTERS: usize = 5;
const MAX_RECENT: usize = 1024;
/// A node that has missed an older one reports the session again, and gets the same answer.
const MAX_LAPSES: usize = 256;
/// From this many live nodes, heartbeats are a job in themselves, and there are plenty of others to do the rest.
const DEDICATED_FROM_NODES: usize = 100;
/// Dedicating the voters may cost a cluster one slot in this many.
const SLOTS_FOR_ONE_DEDICATED: u64 = 20;

/// How many voters a cluster calls for that has this many live nodes which may vote.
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
    /// The name's life before this one was stopped on purpose.
    pub is_restart: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// The log index of the last change.
    pub version: u64,
    /// `None` in the real group.
    pub interim: Option<Interim>,
    pub took_over: Option<TookOver>,
    /// Shared, as each change is made to a copy of the roster.
    pub records: BTreeMap<Arc<str>, Arc<Record>>,
    /// The `number` of the latest life.
    pub lives: u64,
    /// Lives that ended by this log index may have no record.
    pub forgotten_to: u64,
    pub raft_membership: RaftMembership,
    /// The voters' lives that have caught up.
    pub ready: Vec<PeerId>,
    pub revoked: BTreeSet<String>,
    pub restores: Restores,
    /// As the store's `History` has it.
    pub witness: Option<Place>,
    pub witness_wait: Option<WitnessWait>,
    /// The latest decisions about sessions, oldest first, each with its log index.
    pub lapses: Vec<(u64, Lapse)>,
    /// The latest cancels that a client may have missed, in the same way.
    pub cancels: Vec<(u64, CancelOrder)>,
    /// The addresses, by name, of voters that lost their votes while they were down, with no drain, and have not joined
    /// since. Each still takes itself for a voter, and would take a token. Only stores keep this.
    #[serde(skip)]
    pub former_voters: BTreeMap<String, String>,
    /// The latest changes, oldest first. Without it, telling every node of one would look at every record for each.
    #[serde(skip)]
    recent: VecDeque<(u64, Arc<str>)>,
    /// Every beat and push asks for it.
    #[serde(skip)]
    size: OnceLock<Size>,
    /// Every batch of saved jobs asks for it.
    #[serde(skip)]
    live_peers: OnceLock<Arc<HashSet<PeerId>>>,
}

/// Of the nodes that are up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Size {
    nodes: usize,
    slots: u64,
}

impl Size {
    /// With a `sign` of -1, it takes the member out.
    fn with(self, member: &Member, sign: i8) -> Self {
        let sign = sign * i8::from(member.up);
        Self {
            nodes: self.nodes.wrapping_add_signed(sign.into()),
            slots: self.slots.wrapping_add_signed(i64::from(sign) * i64::from(member.slots)),
        }
    }
}

impl Roster {
    pub fn group(&self) -> GroupId {
        self.interim.as_ref().map(|interim| interim.id)
    }

    pub fn is_closed(&self) -> bool {
        self.interim.as_ref().is_some_and(|interim| interim.is_closed)
    }

    /// Why nothing is saved just now.
    pub fn wait(&self) -> Option<Wait> {
        self.interim.as_ref().map(|it| it.wait.clone()).or_else(|| self.witness_wait.clone().map(Wait::from))
    }

    /// Whether it has taken over that group's lives.
    pub fn follows(&self, group: GroupId) -> bool {
        self.took_over.is_some_and(|it| it.from == group)
    }

    pub fn add_lapses(&mut self, lapses: impl IntoIterator<Item = (u64, Lapse)>) {
        self.lapses.extend(lapses);
        self.lapses.drain(..self.lapses.len().saturating_sub(MAX_LAPSES));
    }

    pub fn add_cancels(&mut self, cancels: impl IntoIterator<Item = (u64, CancelOrder)>) {
        self.cancels.extend(cancels);
        self.cancels.drain(..self.cancels.len().saturating_sub(CancelOrder::MOST_KEPT));
    }

    pub fn cancels_since(&self, version: u64) -> Vec<(u64, CancelOrder)> {
        self.cancels[self.cancels.partition_point(|(at, _)| *at <= version)..].to_vec()
    }

    pub fn lapses_since(&self, version: u64) -> Vec<(u64, Lapse)> {
        self.lapses[self.lapses.partition_point(|(at, _)| *at <= version)..].to_vec()
    }

    pub fn live(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(Arc::as_ref).filter(|record| record.member.up)
    }

    pub fn is_member(&self, peer: PeerId) -> bool {
        self.live_peers
            .get_or_init(|| Arc::new(self.live().map(|it| it.member.peer).collect()))
            .contains(&peer)
    }

    pub fn live_count(&self) -> usize {
        self.size().nodes
    }

    fn size(&self) -> Size {
        *self.size.get_or_init(|| self.live().fold(Size::default(), |size, it| size.with(&it.member, 1)))
    }

    /// The nodes that are to get no work that another could do: in a large cluster, the voters and those about to be.
    pub fn dedicated(&self) -> Vec<PeerId> {
        let replicas: Vec<_> =
            self.raft_membership.nodes().filter_map(|(_, raft_node)| self.living(&raft_node.name)).collect();
        let slots = |record: &Record| u64::from(record.member.slots);
        let cost = replicas.iter().copied().map(slots).sum::<u64>() * SLOTS_FOR_ONE_DEDICATED;
        let can_afford = self.live_count() >= DEDICATED_FROM_NODES && cost <= self.size().slots;
        replicas.iter().filter(|_| can_afford).map(|record| record.member.peer).collect()
    }

    /// The life of this name, if it is up.
    pub fn living(&self, name: &str) -> Option<&Record> {
        self.record(name).filter(|record| record.member.up)
    }

    pub fn record(&self, name: &str) -> Option<&Record> {
        self.records.get(name).map(Arc::as_ref)
    }

    /// A life that keeps `member` from joining. One at the same address cannot, as it has lost its port.
    pub fn rival(&self, member: &Member) -> Option<&Member> {
        let other = &self.living(&member.name)?.member;
        (other.address != member.address).then_some(other)
    }

    pub fn is_complete(&self) -> bool {
        let ready = self.live().filter(|record| self.ready.contains(&record.member.peer));
        ready.count() >= voters_for(self.electable())
    }

    /// How many live nodes may vote, up to the most that can.
    pub fn electable(&self) -> usize {
        self.live().filter(|record| !record.member.never_votes).take(MOST_VOTERS).count()
    }

    /// Gives nodes with no vote a seniority while too few have one.
    pub fn promote(&mut self, index: u64) {
        let is_senior = |it: &&Record| it.member.seniority().is_some();
        while self.live().filter(is_senior).take(Member::SENIORS).count() < Member::SENIORS
            && let juniors = self.live().filter(|it| it.member.never_votes && !is_senior(it))
            && let Some(next) = juniors.min_by_key(|it| it.member.number).map(|it| it.member.peer)
        {
            self.lives += 1;
            let number = Some(self.lives);
            self.change(&[next], index, |it| it.member.promoted_at = number);
        }
    }

    /// Starts a life, and returns the one that its name had before.
    pub fn join(&mut self, mut member: Member, index: u64) -> Option<PeerId> {
        let before = self.record(&member.name).map(|record| &record.member);
        if before.is_some_and(|before| before.peer == member.peer) || self.rival(&member).is_some() {
            return None;
        }
        member.incarnation = before.map_or(1, |before| before.incarnation + 1);
        member.flaps = before.filter(|it| it.may_run_on && it.pid == member.pid).map_or(0, |it| it.flaps);
        let is_restart = before.is_some_and(|before| before.left || before.slots == 0);
        member.former_size =
            before.and_then(|it| match it.size() > member.slots || it.memory > member.memory {
                true => Some(it.largest_size(self.lives + 1).into()),
                false => it.former_size.clone(),
            });
        self.lives += 1;
        (member.up, member.number) = (true, self.lives);
        self.note_change(&member.name, index);
        let record = Record { member, joined_at: index, changed_at: index, inherited_at: 0, is_restart };
        self.insert(record.into()).map(|before| before.member.peer)
    }

    pub fn insert(&mut self, record: Arc<Record>) -> Option<Arc<Record>> {
        if record.member.up {
            self.former_voters.remove(&record.member.name);
        }
        self.records.insert(record.member.name.as_str().into(), record)
    }

    /// An operator has drained a node that a signal had stopped already, so nobody waits for it.
    pub fn retire_stopped(&mut self, peer: PeerId, index: u64) {
        let Some(record) = self.stopped(peer) else { return };
        let member = Member { retired_at: Some(self.lives + 1), ..record.member.clone() };
        let record = Record { member, changed_at: index, ..*record };
        self.lives += 1;
        self.former_voters.remove(&record.member.name);
        self.note_change(&record.member.name, index);
        self.insert(record.into());
    }

    /// The life, if a signal has drained it.
    pub fn stopped(&self, peer: PeerId) -> Option<&Record> {
        let record = self.records.values().find(|it| it.member.peer == peer)?;
        (record.member.has_drained && record.member.retired_at.is_none()).then_some(record)
    }

    pub fn set_replicas(&mut self, new: RaftMembership) {
        let old = std::mem::replace(&mut self.raft_membership, new);
        let voters = BTreeSet::from_iter(self.raft_membership.voter_ids());
        for former in old.voter_ids().filter(|id| !voters.contains(id)).filter_map(|id| old.get_node(&id)) {
            let Some(Record { member, .. }) = self.record(&former.name) else { continue };
            // Earlier releases stored no memory. An upgrade must not wait for a voter that they did not wait for.
            let was_excused =
                member.memory == 0 && (member.has_drained || former.store == StoreId::default());
            if !member.up && member.retired_at.is_none() && !was_excused {
                self.former_voters.insert(member.name.clone(), member.address.clone());
            }
        }
        // Only a token or a move leaves one voter of several, and gives up all other stores.
        if voters.len() == 1 {
            self.former_voters.clear();
        }
    }

    /// Takes a name's life as another group had it, and returns the life that thereby ends.
    pub fn take_over(&mut self, mut member: Member, index: u64) -> Option<PeerId> {
        let before = self.record(&member.name);
        let same = before.filter(|before| before.member.peer == member.peer);
        member.up &= same.is_none_or(|same| same.member.up);
        let (inherited_at, is_restart) = same.map_or((0, false), |same| (same.inherited_at, same.is_restart));
        let ended = before.filter(|_| same.is_none() || !member.up).map(|before| before.member.peer);
        self.note_change(&member.name, index);
        self.insert(Record { member, joined_at: index, changed_at: index, inherited_at, is_restart }.into());
        ended
    }

    /// Changes the records of those of `peers` that are up.
    pub fn change(&mut self, peers: &[PeerId], index: u64, change: impl Fn(&mut Record)) {
        let mut changed = Vec::new();
        for (name, record) in &mut self.records {
            if record.member.up && peers.contains(&record.member.peer) {
                let record = Arc::make_mut(record);
                change(record);
                record.changed_at = index;
                changed.push(name.clone());
            }
        }
        changed.iter().for_each(|name| self.note_change(name, index));
    }

    /// Drops the names whose lives ended by this log index. A replica's is kept, as it says where to look for it.
    pub fn forget(&mut self, up_to: u64) -> Vec<Arc<str>> {
        self.forgotten_to = self.forgotten_to.max(up_to);
        let is_replica = |name: &str| self.raft_membership.nodes().any(|(_, it)| it.name == name);
        let old = self
            .records
            .extract_if(.., |name, it| !it.member.up && it.changed_at <= up_to && !is_replica(name));
        old.map(|(name, _)| name).collect()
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
        self.size.take();
        self.live_peers.take();
    }

    /// What a copy at `version` lacks: all but the records that it already has.
    pub fn since(&self, version: u64) -> Self {
        let copy = |(name, record): (&Arc<str>, &Arc<Record>)| (name.clone(), record.clone());
        let records = if version < self.forgotten_to {
            // The copy may have missed a life's end, which now shows only in that it is not listed.
            self.records.clone()
        } else if self.recent.front().is_some_and(|(oldest, _)| *oldest <= version) {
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
            lives: self.lives,
            forgotten_to: self.forgotten_to,
            raft_membership: self.raft_membership.clone(),
            ready: self.ready.clone(),
            revoked: self.revoked.clone(),
            restores: self.restores.clone(),
            witness: self.witness.clone(),
            witness_wait: self.witness_wait.clone(),
            lapses: self.lapses_since(version),
            cancels: self.cancels_since(version),
            ..Self::default()
        }
    }

    /// Takes in a newer `since`, and returns the lives that began or ended, in order, and the names that it forgot.
    pub fn merge(&mut self, mut news: Self) -> (Vec<Member>, Vec<Arc<str>>) {
        // Each node takes in news several times a second while many join, so it looks only at what has changed.
        let (mut changes, mut forgotten, mut size) = (Vec::new(), Vec::new(), self.size());
        if self.version < news.forgotten_to {
            for (name, record) in self.records.extract_if(.., |name, _| !news.records.contains_key(name)) {
                changes.extend(record.member.up.then(|| Member { up: false, ..record.member.clone() }));
                size = size.with(&record.member, -1);
                forgotten.push(name);
            }
        }
        let has_forgotten = news.forgotten_to != self.forgotten_to;
        let mut records: Vec<_> = std::mem::take(&mut news.records).into_values().collect();
        records.sort_by_key(|record| record.changed_at);
        news.records = std::mem::take(&mut self.records);
        self.add_lapses(news.lapses_since(self.version));
        self.add_cancels(news.cancels_since(self.version));
        *self = Self {
            cancels: std::mem::take(&mut self.cancels),
            live_peers: OnceLock::new(),
            lapses: std::mem::take(&mut self.lapses),
            ..news
        };

        for record in records {
            let member = record.member.clone();
            let before = self.insert(record);
            size = before.iter().fold(size.with(&member, 1), |size, it| size.with(&it.member, -1));
            match before.as_ref().map(|record| &record.member) {
                Some(before) if *before == member => continue,
                Some(before) if before.up && before.peer != member.peer => {
                    changes.push(Member { up: false, ..before.clone() });
                }
                _ => {}
            }
            changes.push(member);
        }
        self.size = size.into();
        if has_forgotten {
            forgotten.extend(self.forget(self.forgotten_to));
        }
        (changes, forgotten)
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
            roster.join(
                Member {
                    name,
                    peer,
                    incarnation: 0,
                    address,
                    slots,
                    pid: 1,
                    data_dir,
                    up: true,
                    ..Member::default()
                },
                n,
            );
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
    fn a_voter_that_an_earlier_release_lost_is_not_awaited() {
        for (store, memory, is_awaited) in [(0, 0, false), (0, 1, true), (1, 0, true)] {
            let mut roster = cluster(3, 1);
            let voters = |names: &[&str]| {
                let voter =
                    |name: &str| RaftNode { name: name.into(), store: StoreId(store), ..RaftNode::default() };
                let voters = BTreeMap::from_iter(names.iter().map(|name| (raft_id_of(name), voter(name))));
                let membership = openraft::Membership::new(vec![voters.keys().copied().collect()], voters);
                RaftMembership::new(None, membership.unwrap())
            };
            roster.set_replicas(voters(&["n1", "n2", "n3"]));
            roster.change(&[PeerId(1)], 4, |it| (it.member.up, it.member.memory) = (false, memory));
            roster.set_replicas(voters(&["n2", "n3", "n4"]));
            assert_eq!(roster.former_voters.contains_key("n1"), is_awaited);
        }
    }

    #[test]
    fn lost_nodes_do_not_make_a_cluster_large() {
        let mut roster = cluster(800, 1);
        let mut copy = roster.clone();
        assert_eq!((roster.live_count(), copy.live_count()), (800, 800));
        roster.change(&(11..=800).map(PeerId).collect::<Vec<_>>(), 801, |it| it.member.up = false);
        copy.merge(roster.since(copy.version));
        assert_eq!((roster.live_count(), copy.live_count(), copy.dedicated()), (10, 10, vec![]));
        assert_eq!(copy.size(), roster.size());
    }

    #[test]
    fn the_news_is_the_same_whether_or_not_the_changes_are_recent() {
        let mut roster = Roster::default();
        for index in 1..2 * MAX_RECENT as u64 {
            let (name, (address, data_dir)) = (format!("n{}", index % 700), Default::default());
            let peer = PeerId(index);
            roster.join(
                Member {
                    name,
                    peer,
                    incarnation: 0,
                    address,
                    slots: 1,
                    pid: 1,
                    data_dir,
                    up: true,
                    ..Member::default()
                },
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
