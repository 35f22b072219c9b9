//! An operator can give a majority up, which then comes back while the cluster that went on without it is away.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;

use super::recovery::ask;
use crate::life::Life;

const ASK_EVERY: Duration = Duration::from_secs(1);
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
                if answer.is_ok_and(|(status, _)| status.origins.contains(&disk.cluster.id)) {
                    return address.clone();
                }
            }
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}
