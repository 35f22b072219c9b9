//! Stores whose logs have parted from the cluster's. Nothing writes over one, and nothing deletes one.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use super::Replica;
use super::recovery::ask_leader_for_floor;
use crate::command::RaftNodeId;
use crate::roster::Roster;
use crate::store::{Branch, Seal};
use crate::wire::{Disk, ReplicaStatus};

const ASK_EVERY: Duration = Duration::from_millis(250);

impl Disk {
    /// Whether a result may have been confirmed on this store's word.
    pub fn votes_as(&self, raft_node: RaftNodeId) -> bool {
        self.raft_membership.voter_ids().any(|voter| voter == raft_node)
    }

    fn leads_to(&self, later: &Self) -> bool {
        later.branch.writer_of(later.log).admits(&self.branch, self.log)
    }
}

/// Takes the seal from each answer's store that has parted from the newest log which `own` can follow.
pub(super) fn unseal_forked(answers: &mut BTreeMap<String, ReplicaStatus>, own: &Disk) {
    let disks = answers.values_mut().filter_map(|it| it.disk.as_mut());
    let disks = Vec::from_iter(disks.filter(|it| it.cluster.id == own.cluster.id));
    let later = disks.iter().map(|it| &**it).filter(|it| own.leads_to(it));
    let newest = later.chain([own]).max_by_key(|it| it.log).unwrap_or(own).clone();
    for disk in disks.into_iter().filter(|it| !it.leads_to(&newest)) {
        disk.seal = Seal::Forked;
    }
}

impl Replica {
    /// Whether Raft's calls from that branch are for this replica. If the voters have left its own, it starts again.
    pub(super) fn hears(&self, caller: &Branch) -> bool {
        let own = &self.store.branch;
        let writer = own.writer_of(self.last_log());
        if caller.id != own.id && !own.descends_from(caller) && caller.descends_from(&writer) {
            self.supervisor.outdate();
        }
        caller.id == own.id
    }

    /// Ends when the roster has dropped this replica, and a whole set of voters holds all that it held.
    /// Raft tells a new learner before the roster does.
    pub(super) async fn dismissed(&self, mut was_replica: bool) -> io::Result<()> {
        let mut changes = self.life.roster.subscribe();
        let mut is_gone = |roster: &Roster| {
            if roster.group() != self.supervisor.group {
                return false;
            }
            let is_replica = roster.raft_membership.get_node(&self.life.raft_node).is_some();
            was_replica |= is_replica;
            let is_current = roster.raft_membership.log_id() >= self.raft_membership().log_id();
            roster.version > 0 && was_replica && !is_replica && is_current && roster.is_complete()
        };
        loop {
            drop(changes.wait_for(&mut is_gone).await.map_err(io::Error::other)?);
            if self.is_interim() {
                return Ok(());
            }
            // A roster does not say which branch its voters are on.
            match ask_leader_for_floor(&self.life, &self.supervisor).await {
                Ok(floor) if floor.branch.id != self.store.branch.id => self.supervisor.outdate(),
                Ok(_) if is_gone(&changes.borrow()) => return Ok(()),
                _ => {}
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }
}
