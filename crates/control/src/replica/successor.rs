//! An operator can give a majority up, which then comes back while the cluster that went on without it is away.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;

use super::predecessor::{CALL_EVERY, CALL_WITHIN};
use super::recovery::ask;
use crate::life::Life;
use crate::wire::{Disk, Purpose, ReplicaStatus, Superseded, within};

const ASKED_AT_ONCE: usize = 4;

/// Ends with the address of a cluster that has gone on without this one, after a token or a restore.
pub(super) async fn find_successor(life: &Arc<Life>) -> String {
    let mut calls = life.superseded.subscribe();
    let called = async {
        calls
            .wait_for(|it| it.as_ref().is_some_and(|(cluster, _)| Some(*cluster) == life.cluster()))
            .await
            .ok()?
            .clone()
    };
    tokio::select! {
        Some((_, address)) = called => address,
        address = call_the_absent(life) => address,
    }
}

/// Calls the absent voters and listed nodes until one is in a cluster that was restarted from this one, and says where.
/// The calls also tell a founder with an empty disk that it has a cluster.
async fn call_the_absent(life: &Arc<Life>) -> String {
    loop {
        if let Ok(Some(disk)) = life.supervisor.disk() {
            let voters = disk.raft_membership.nodes().map(|(_, raft_node)| &raft_node.address);
            let mut absent: BTreeSet<_> = voters.chain(&life.config.join).collect();
            absent.remove(&life.config.me.address);
            for record in life.roster.borrow().live() {
                absent.remove(&record.member.address);
            }
            let absent = absent.into_iter().sample(&mut rand::rng(), ASKED_AT_ONCE);
            let answers = join_all(absent.iter().map(|address| ask(life, address, false))).await;
            for (address, answer) in absent.into_iter().zip(answers) {
                let Ok((status, _)) = answer else { continue };
                if status.origins.contains(&disk.cluster.id) {
                    return address.clone();
                }
                stop_if_given_up(life, &disk, address, &status).await;
            }
        }
        tokio::time::sleep(CALL_EVERY).await;
    }
}

/// The old cluster calls only its own absent nodes, and none is absent if this one began from a store that it had replaced.
async fn stop_if_given_up(life: &Arc<Life>, own: &Disk, address: &String, theirs: &ReplicaStatus) {
    // A trial of a copy has its original's nodes for learners, until it has evicted them.
    let mut voters = own.raft_membership.voter_ids().filter_map(|id| own.raft_membership.get_node(&id));
    let is_ours = life.config.join.contains(address) || voters.any(|it| it.address == *address);
    drop(voters);
    if let Some(old) =
        theirs.cluster.filter(|id| is_ours && life.has_real_lease() && own.cluster.succeeds(*id, None))
    {
        let by = life.config.me.address.clone();
        let purpose = Purpose::Supersede { old: Superseded::Restarted(old), by, is_relayed: false };
        // The next round calls again.
        let _ = within(CALL_WITHIN, life.dial(address, purpose)).await;
    }
}
