//! Which replicas the leader can count on, and whether it should lead at all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use super::Replica;
use super::lateness::can_relieve;
use super::rpc::time_for;
use crate::command::{RaftMembership, RaftNodeId, is_majority, raft_id_of};
use crate::roster::{self, Roster};
use crate::wire::Progress;

/// A voter that restarts within this time stays a voter, which saves copying the store.
const REPLACE_DOWN_AFTER: Duration = Duration::from_millis(1500);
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
            if !is_up && lasted > REPLACE_DOWN_AFTER {
                unfit.insert(id);
            } else if is_up && lasted > limit && !self.resting_until.contains_key(&id) {
                tracing::warn!("the store on {} makes no progress: see its log and its disk", raft_node.name);
                self.resting_until.insert(id, now + REST_FOR);
                self.strikes.insert(id, strikes + 1);
            }
        }
        unfit.extend(self.resting_until.keys());
        let draining = roster.live().filter(|it| it.member.is_draining());
        unfit.extend(draining.map(|it| raft_id_of(&it.member.name)));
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

    /// The voter to take over from this leader, if that is slow and half of the others are not.
    fn relief(&self, all: &BTreeMap<RaftNodeId, Progress>) -> Option<RaftNodeId> {
        let (own, roster) = (self.supervisor.detector.lateness(), self.store.machine.roster());
        let is_ready =
            |it: &&roster::Record| roster.ready.contains(&it.member.peer) && !it.member.is_draining();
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
            match self.relief(&all) {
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
