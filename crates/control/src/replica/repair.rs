//! The leader keeps the group at full strength. It grows and replaces voters, but never has fewer:
//! a smaller group would acknowledge results that two more losses could take.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use hopstep_protocol::PeerId;
use openraft::ChangeMembers;
use tokio::time::timeout;

use super::Replica;
use super::health::Troubles;
use super::spread::Spread;
use crate::command::{Command, LogId, RaftMembership, RaftNode, RaftNodeId, StoreId};
use crate::roster::{Roster, voters_for};

const CHECK_EVERY: Duration = Duration::from_millis(200);
const CHECK_WHILE_CHANGING: Duration = Duration::from_millis(10);

type Change = ChangeMembers<RaftNodeId, RaftNode>;

/// The group, as the leader sees it at one moment.
struct Survey<'a> {
    roster: &'a Roster,
    raft_membership: &'a RaftMembership,
    /// How far each replica's log is known to reach, if its store is sealed. No other could restart the group.
    matched: BTreeMap<RaftNodeId, Option<LogId>>,
    /// Nodes that should not be replicas.
    unfit: BTreeSet<RaftNodeId>,
    /// One of those is only in too crowded a zone.
    is_swap: bool,
    strikes: &'a BTreeMap<RaftNodeId, u32>,
}

impl Survey<'_> {
    fn next_change(&self) -> Option<Change> {
        let voters: BTreeSet<_> = self.raft_membership.voter_ids().collect();
        if self.raft_membership.get_joint_config().len() > 1 {
            return Some(Change::AddVoterIds(BTreeSet::new()));
        }
        let (lost, fit): (Vec<_>, Vec<_>) =
            voters.iter().partition(|raft_node| self.unfit.contains(raft_node));
        let size = voters.len().max(voters_for(self.roster.electable()));
        let vacancies = size - fit.len();

        let all_learners: BTreeSet<_> = self.raft_membership.membership().non_write_voter_ids().collect();
        // After a restart the roster lists dead nodes for a moment, and the others must not wait for those.
        // A learner's store is named after the life that was chosen, so a later life is chosen anew.
        let is_current = |it: &RaftNode| {
            self.roster.living(&it.name).is_some_and(|life| StoreId::made_by(&life.member) == it.store)
        };
        let lives = |id: &&RaftNodeId| self.raft_membership.get_node(id).is_some_and(is_current);
        let learners: BTreeSet<_> =
            all_learners.difference(&self.unfit).filter(lives).take(vacancies).copied().collect();
        if learners != all_learners {
            return Some(Change::RemoveNodes(&all_learners - &learners));
        }
        let spread =
            Spread { roster: self.roster, raft_membership: self.raft_membership, unfit: &self.unfit };
        let candidates = spread.candidates(vacancies - learners.len(), self.strikes, self.is_swap);
        if !candidates.is_empty() {
            return Some(Change::AddNodes(candidates));
        }
        let has_caught_up =
            |raft_node: &&_| self.matched.get(*raft_node) >= Some(self.raft_membership.log_id());
        let ready: Vec<_> = learners.iter().filter(has_caught_up).copied().collect();
        // The group grows only by all at once, so that its size stays odd. A lost voter is replaced by the first.
        // Nodes that drain or rest cannot be learners, so there may be too few of those for `size`.
        let reached = voters_for(voters.len() + ready.len()).clamp(voters.len(), size);
        let size = if ready.len() == learners.len() { reached } else { voters.len() };
        let has_place = fit.len() < size && !ready.is_empty();
        has_place
            .then(|| Change::ReplaceAllVoters(fit.into_iter().chain(ready).chain(lost).take(size).collect()))
    }

    /// A leader that is to lose its vote hands over, so that this costs no election timeout.
    fn next_leader(&self, leader: RaftNodeId) -> Option<RaftNodeId> {
        let name = &self.raft_membership.get_node(&leader)?.name;
        self.roster.living(name).filter(|record| !record.member.can_take_vote())?;
        let is_ready = |raft_node: &RaftNodeId| {
            let life = self
                .raft_membership
                .get_node(raft_node)
                .and_then(|raft_node| self.roster.living(&raft_node.name));
            !self.unfit.contains(raft_node)
                && life.is_some_and(|it| self.roster.ready.contains(&it.member.peer))
        };
        self.raft_membership.voter_ids().filter(is_ready).max_by_key(|raft_node| self.matched.get(raft_node))
    }

    /// The voters' lives whose logs reach their own joining and every drain's start, and are not stuck.
    fn ready(&self, troubles: &Troubles) -> Vec<PeerId> {
        let drain = self.roster.live().filter(|it| it.member.is_draining()).map(|it| it.changed_at).max();
        let is_voter = |raft_node| {
            self.raft_membership.get_joint_config().iter().all(|voters| voters.contains(raft_node))
        };
        let voters = self.raft_membership.nodes().filter(|(id, _)| is_voter(*id) && !troubles.is_stuck(**id));
        let ready = voters.filter_map(|(id, raft_node)| {
            let record = self.roster.living(&raft_node.name)?;
            ((*self.matched.get(id)?)?.index >= record.joined_at.max(drain.unwrap_or(0)))
                .then_some(record.member.peer)
        });
        ready.collect()
    }
}

impl Replica {
    pub(super) async fn repair(&self) {
        let (mut troubles, mut rosters) = (Troubles::default(), self.store.machine.watch_roster());
        let mut logged = 0;
        loop {
            let (roster, raft_membership) = (rosters.borrow_and_update().clone(), self.raft_membership());
            if let [voters] = &roster.raft_membership.get_joint_config()[..]
                && std::mem::replace(&mut logged, voters.len()) != voters.len()
            {
                tracing::debug!("the number of voters is {logged}");
            }
            let (progress, is_swamped) = (self.progress_of_all(), self.is_swamped());
            let mut unfit = troubles.unfit(&roster, &raft_membership, &progress, is_swamped);
            // It votes on until its successor has caught up, as a voter that is draining does.
            let spread = Spread { roster: &roster, raft_membership: &raft_membership, unfit: &unfit };
            let surplus = spread.surplus(self.life.raft_node).filter(|_| roster.is_complete() && !is_swamped);
            unfit.extend(surplus);
            let mut matched = self.metrics(|metrics| metrics.replication.clone()).unwrap_or_default();
            matched.retain(|raft_node, _| progress.get(raft_node).is_some_and(|it| it.is_sealed));
            let (strikes, is_swap) = (&troubles.strikes, surplus.is_some());
            let survey = Survey {
                roster: &roster,
                raft_membership: &raft_membership,
                matched,
                unfit,
                is_swap,
                strikes,
            };
            let ready = survey.ready(&troubles);
            let mut stuck = raft_membership.nodes().filter(|(id, _)| troubles.is_stuck(**id));
            let is_outdated = ready.iter().any(|peer| !roster.ready.contains(peer))
                || stuck.any(|(_, it)| {
                    roster.living(&it.name).is_some_and(|it| roster.ready.contains(&it.member.peer))
                });
            // A roster from before this leader's term may lack what is already committed.
            let is_current = self.store.machine.applied().map(|id| id.leader_id)
                == Some(self.metrics(|it| it.vote.leader_id));
            let outcome = match survey.next_change() {
                _ if !is_current => Ok(()),
                // New voters would make this leader's side the larger, and old ones would delete their stores.
                _ if self.disagreement().is_some() => Ok(()),
                _ if let Some(successor) = survey.next_leader(self.life.raft_node) => {
                    self.raft.trigger().transfer_leader(successor).await.map_err(io::Error::other)
                }
                Some(change) => {
                    self.raft.change_membership(change, false).await.map(drop).map_err(io::Error::other)
                }
                None if is_outdated => self.commit(Command::Ready(ready)).await.map(drop),
                None => Ok(()),
            };
            if let Err(why) = outcome {
                tracing::debug!("the voters stay as they are for now: {why}");
            }
            let pause = if roster.is_complete() && !is_swap { CHECK_EVERY } else { CHECK_WHILE_CHANGING };
            let _ = timeout(pause, rosters.changed()).await;
        }
    }
}
