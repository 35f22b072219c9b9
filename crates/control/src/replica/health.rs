//! Which replicas the leader can count on, and whether it should lead at all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use super::Replica;
use super::lateness::can_relieve;
use super::rpc::time_for;
use crate::command::{RaftMembership, RaftNodeId, is_majority};
use crate::roster::{self, Roster};
use crate::wire::Progress;

/// A voter that restarts within this time stays a voter, which saves copying the store.
const REPLACE_DOWN_AFTER: Duration = Duration::from_millis(1500);
/// The same while the voters are swamped. A new one would be too, and every node would have to dial it.
const REPLACE_SWAMPED_AFTER: Duration = Duration::from_secs(60);
/// For a node that lives while its replica is behind and gets no further, or does not answer, as when its disk is
/// full or hangs. It doubles each time that one node is replaced, in case its link is only too slow for one entry.
const REPLACE_STUCK_AFTER: Duration = Duration::from_secs(10);
/// A node that was replaced for that is not made a replica again for this long.
const REST_FOR: Duration = Duration::from_secs(60);
const CHECK_EVERY: Duration = Duration::from_millis(200);
/// How long a leader may be stuck behind another voter, or get no reports from a majority.
const HAND_OVER_AFTER: Duration = Duration::from_secs(3);
/// How long it may be slow beside voters that are not.
const RELIEVE_AFTER: Duration = Duration::from_millis(1500);

/// The leader's notes on one replica.
#[derive(Clone, Copy)]
struct Record {
    /// The last entry that it has synced and applied, and the most that it has received of a snapshot since.
    reached: (Option<u64>, u64),
    life: Option<PeerId>,
    well_at: Instant,
}

#[derive(Default)]
pub(super) struct Troubles {
    records: BTreeMap<RaftNodeId, Record>,
    resting_until: BTreeMap<RaftNodeId, Instant>,
    /// How often each node has been found stuck.
    pub strikes: BTreeMap<RaftNodeId, u32>,
}

impl Troubles {
    pub fn is_stuck(&self, id: RaftNodeId) -> bool {
        self.resting_until.contains_key(&id)
    }

    /// The nodes that should not be replicas. `progress` has those that answer.
    pub fn unfit(
        &mut self,
        roster: &Roster,
        raft_membership: &RaftMembership,
        progress: &BTreeMap<RaftNodeId, Progress>,
        is_swamped: bool,
    ) -> BTreeSet<RaftNodeId> {
        let (now, front) = (Instant::now(), progress.values().filter_map(|it| it.applied).max());
        self.records.retain(|raft_node, _| raft_membership.get_node(raft_node).is_some());
        self.resting_until.retain(|_, until| now < *until);
        let mut unfit = BTreeSet::new();
        for (&id, raft_node) in raft_membership.nodes() {
            let life = roster.living(&raft_node.name).map(|record| record.member.peer);
            let (is_up, progress) = (life.is_some(), progress.get(&id));
            let fresh = Record { reached: (None, 0), life, well_at: now };
            let record = self.records.entry(id).or_insert(fresh);
            if is_up && record.life != life {
                // A new life may have a new disk.
                *record = fresh;
            }
            if let Some(&Progress { applied, received_bytes, .. }) = progress.filter(|_| is_up)
                && (applied >= front || (applied, received_bytes) > record.reached)
            {
                (record.reached, record.well_at) = ((applied, received_bytes), now);
                self.resting_until.remove(&id);
                continue;
            }
            let (lasted, strikes) = (now - record.well_at, self.strikes.get(&id).copied().unwrap_or(0));
            let installing = progress.filter(|it| it.is_installing).map(|it| time_for(it.received_bytes));
            let limit = REPLACE_STUCK_AFTER * (1 << strikes.min(6)) + installing.unwrap_or_default();
            let flaps = roster.record(&raft_node.name).is_some_and(|it| it.member.quarantine().is_some());
            if is_swamped && lasted <= REPLACE_SWAMPED_AFTER {
                continue;
            }
            if !is_up && (flaps || lasted > REPLACE_DOWN_AFTER) {
                unfit.insert(id);
            } else if is_up && lasted > limit && !self.resting_until.contains_key(&id) {
                tracing::warn!("the store on {} makes no progress: see its log and its disk", raft_node.name);
                self.resting_until.insert(id, now + REST_FOR);
                self.strikes.insert(id, strikes + 1);
            }
        }
        unfit.extend(self.resting_until.keys());
        let is_leaving = |name| roster.living(name).is_some_and(|it| !it.member.can_take_vote());
        unfit.extend(raft_membership.nodes().filter(|(_, it)| is_leaving(&it.name)).map(|(id, _)| *id));
        unfit
    }
}

impl Replica {
    /// An entry can be applied before it is synced, so only what is both counts.
    pub(super) fn progress_of_all(&self) -> BTreeMap<RaftNodeId, Progress> {
        let matched = self.metrics(|metrics| metrics.replication.clone()).unwrap_or_default();
        let mut all = self.reported.lock().clone();
        for (raft_node, progress) in &mut all {
            progress.applied = progress.applied.min(matched.get(raft_node).and_then(|id| id.index()));
        }
        all
    }

    /// Whether this leader is swamped, and knows of no majority that is not.
    pub(super) fn is_swamped(&self) -> bool {
        let keeps_up = |voter| self.reported.lock().get(&voter).is_some_and(|it| !it.is_swamped);
        self.supervisor.detector.is_swamped() && !is_majority(&self.raft_membership(), keeps_up)
    }

    /// The voter to take over from this leader, if that is slow and half of the others are not.
    fn relief(&self, all: &BTreeMap<RaftNodeId, Progress>) -> Option<RaftNodeId> {
        let (own, roster) = (self.supervisor.detector.lateness(), self.store.machine.roster());
        let is_ready =
            |it: &&roster::Record| roster.ready.contains(&it.member.peer) && it.member.can_take_vote();
        let quick = roster.raft_membership.voter_ids().filter_map(|voter| {
            let progress = all.get(&voter).filter(|it| can_relieve(it.lateness, own))?;
            roster.living(&roster.raft_membership.get_node(&voter)?.name).filter(is_ready)?;
            (voter != self.life.raft_node).then_some((progress.applied, voter))
        });
        let quick: Vec<_> = quick.collect();
        let are_enough = quick.len() >= roster.raft_membership.voter_ids().count() / 2;
        quick.into_iter().max().filter(|_| are_enough).map(|(_, voter)| voter)
    }

    /// A leader that is slow, whose disk hangs, or that reaches too few voters still sends heartbeats, so nobody
    /// would replace it.
    pub(super) async fn hand_over_when_unfit(&self) {
        let (me, mut reached, mut well_at) = (self.life.raft_node, None, Instant::now());
        let (mut quick_at, mut witnessed_at) = (Instant::now(), Instant::now());
        loop {
            sleep(CHECK_EVERY).await;
            let (all, raft_membership) = (self.progress_of_all(), self.raft_membership());
            let own = all.get(&me).and_then(|it| it.applied);
            let others = raft_membership.voter_ids().filter(|voter| *voter != me);
            let best = others.filter_map(|voter| Some((all.get(&voter)?.applied, voter))).max();
            let is_stuck =
                std::mem::replace(&mut reached, own) == own && best.is_some_and(|(at, _)| at > own);
            let has_majority = is_majority(&raft_membership, |voter| all.contains_key(&voter));
            if has_majority && !is_stuck {
                well_at = Instant::now();
            } else if let Some((_, successor)) = best.filter(|_| well_at.elapsed() > HAND_OVER_AFTER) {
                let why = if has_majority { "its disk is stuck" } else { "it reaches too few voters" };
                tracing::warn!("{} hands on its leadership, as {why}", self.life.config.me.name);
                // An error from Raft means that it has stopped, which ends this task too.
                let _ = self.raft.trigger().transfer_leader(successor).await;
                well_at = Instant::now();
            }
            let mut others = raft_membership.voter_ids().filter(|voter| *voter != me);
            if !self.is_witness_away() || self.reaches_witness() {
                witnessed_at = Instant::now();
            } else if witnessed_at.elapsed() > HAND_OVER_AFTER
                && let Some(successor) = others.find(|it| all.get(it).is_some_and(|it| it.reaches_witness))
            {
                tracing::warn!(
                    "{} hands on its leadership, as it cannot reach the witness",
                    self.life.config.me.name
                );
                let _ = self.raft.trigger().transfer_leader(successor).await;
                witnessed_at = Instant::now();
            }
            // A crowd of joiners would slow the next leader too, and would have to call it and queue again.
            match self.relief(&all).filter(|_| !self.joiners.has_crowd()) {
                Some(successor) if quick_at.elapsed() > RELIEVE_AFTER => {
                    tracing::warn!(
                        "{} hands on its leadership, as its machine is slow",
                        self.life.config.me.name
                    );
                    let _ = self.raft.trigger().transfer_leader(successor).await;
                    quick_at = Instant::now();
                }
                Some(_) => {}
                None => quick_at = Instant::now(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::Member;

    use super::*;
    use crate::command::{RaftNode, raft_id_of};

    /// Of two voters, one is down and the other does not report. Gives the second at which each is to be replaced.
    fn replaced_after(is_swamped: bool) -> [u64; 2] {
        let (mut roster, mut troubles) = (Roster::default(), Troubles::default());
        for (peer, name) in [(1, "down"), (2, "late")] {
            roster
                .join(Member { name: name.into(), peer: PeerId(peer), slots: 1, ..Member::default() }, peer);
        }
        let voters = BTreeMap::from_iter(
            roster.live().map(|it| (raft_id_of(&it.member.name), RaftNode::of(&it.member))),
        );
        let voters = openraft::Membership::new(vec![voters.keys().copied().collect()], voters).unwrap();
        let voters = RaftMembership::new(None, voters);
        roster.change(&[PeerId(1)], 3, |it| it.member.up = false);
        let mut seconds = [0; 2];
        for _ in 0..100 {
            let unfit = troubles.unfit(&roster, &voters, &BTreeMap::new(), is_swamped);
            for (name, seconds) in ["down", "late"].into_iter().zip(&mut seconds) {
                *seconds += u64::from(!unfit.contains(&raft_id_of(name)));
            }
            troubles.records.values_mut().for_each(|it| it.well_at -= Duration::from_secs(1));
        }
        seconds
    }

    #[test]
    fn swamped_voters_move_no_vote_for_a_minute() {
        assert_eq!([replaced_after(false), replaced_after(true)], [[2, 10], [60, 60]]);
    }
}
