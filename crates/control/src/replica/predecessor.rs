//! A restored cluster calls the nodes of the one that was backed up, as they may boot again and know nothing of it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hopstep_net::connect_tcp;

use super::Replica;
use super::witness::fences_predecessor;
use crate::command::Restores;
use crate::life::Life;
use crate::store::{Predecessor, blocking};
use crate::wire::{Purpose, Superseded, within};

pub(super) const CALL_EVERY: Duration = Duration::from_millis(500);
pub(super) const CALL_WITHIN: Duration = Duration::from_secs(1);
const CALL_STRANGER_EVERY: Duration = Duration::from_secs(10);
/// The votes may move after a backup, so it names other nodes too. Each of those is called for ever.
const MOST_CALLED: usize = 32;

pub async fn hear_of_successor(
    life: &Arc<Life>,
    old: Superseded,
    by: String,
    is_relayed: bool,
) -> io::Result<()> {
    let Some(cluster) = life.cluster() else { return Ok(()) };
    let is_meant = match &old {
        Superseded::Restarted(id) => *id == cluster,
        Superseded::Restored(Restores { of, last_ms }) => {
            let roster = life.supervisor.store().map(|it| it.machine.roster()).unwrap_or_default();
            let descent = life.descent(&roster);
            of.iter().any(|id| descent.is_replaced_by_restore(*id, *last_ms))
        }
    };
    if is_meant {
        life.superseded.send_replace(Some((cluster, by.clone())));
    }
    let voters = BTreeSet::from_iter(life.known_addresses().into_iter().filter(|_| !is_relayed));
    let purpose = || Purpose::Supersede { old: old.clone(), by: by.clone(), is_relayed: true };
    join_all(voters.iter().map(|address| within(CALL_WITHIN, life.dial(address, purpose())))).await;
    Ok(())
}

impl Replica {
    /// What a backup of this cluster says of it.
    pub(super) fn as_predecessor(&self) -> Predecessor {
        let mut addresses =
            BTreeSet::from_iter(self.raft_membership().nodes().map(|(_, it)| self.address_of(it)));
        let roster = self.store.machine.roster();
        for record in roster.live().chain(roster.records.values().map(Arc::as_ref)) {
            if addresses.len() < MOST_CALLED && !record.member.address.is_empty() {
                addresses.insert(record.member.address.clone());
            }
        }
        Predecessor { cluster: self.store.cluster.id, addresses: Vec::from_iter(addresses) }
    }

    pub(super) async fn stop_predecessor(&self) {
        let machine = self.store.machine.clone();
        // A store that cannot be read stops its replica.
        if let Ok(Some(old)) = blocking(move || machine.predecessor()).await {
            let restores = self.store.machine.roster().restores.clone();
            let addresses =
                BTreeSet::from_iter(self.life.config.join.iter().take(MOST_CALLED).chain(&old.addresses));
            join_all(addresses.iter().map(|address| self.keep_calling(address, &restores))).await;
        }
    }

    async fn keep_calling(&self, address: &str, restores: &Restores) {
        // These calls would also stop a cluster that an operator has gone back to.
        while !fences_predecessor(&self.life, &self.store.machine) {
            if !self.store.machine.roster().live().any(|it| it.member.address == address) {
                let purpose = Purpose::Supersede {
                    old: Superseded::Restored(restores.clone()),
                    by: self.life.config.me.address.clone(),
                    is_relayed: false,
                };
                let called = within(CALL_WITHIN, self.life.dial(address, purpose)).await;
                // A node with other credentials logs each call, so the next waits until that may have ended.
                if called.is_err_and(|why| why.kind() == io::ErrorKind::PermissionDenied) {
                    let ending = async { connect_tcp(address).await?.peek(&mut [0]).await };
                    let _ = within(CALL_STRANGER_EVERY, ending).await;
                }
            }
            tokio::time::sleep(CALL_EVERY).await;
        }
    }
}
