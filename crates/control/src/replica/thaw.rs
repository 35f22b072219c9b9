//! A voter that was frozen has stopped as much as one that lost power: an operator may have given it up meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hopstep_protocol::timing::LEASE;
use tokio::time::sleep;

use super::Replica;
use super::recovery::ask;
use super::verdict::LISTENS_FOR;
use crate::command::raft_id_of;
use crate::member::boot_time;

const TICK: Duration = Duration::from_millis(100);
/// Machines that were frozen together mostly wake within this. Later ones only cost a new opening of the store.
const ASKS_FOR: Duration = Duration::from_secs(3);

impl Replica {
    /// Whether it has stood still for longer than a lease, and has yet to learn that its cluster is still the one.
    pub(super) fn has_slept(&self) -> bool {
        !self.is_interim() && boot_time() > *self.awake_at.borrow() + LEASE
    }

    pub(super) async fn until_awake(&self) {
        let mut ticks = self.awake_at.subscribe();
        while self.has_slept() && ticks.changed().await.is_ok() {}
    }

    /// Its backup may have been restored while it slept, and that cluster's call must come first.
    pub(super) async fn until_it_has_listened(&self) {
        self.until_awake().await;
        let left = self.listens_until.lock().saturating_sub(boot_time());
        if !left.is_zero() {
            sleep(left).await;
        }
    }

    /// Ends after a sleep of which the other voters cannot say what happened in it.
    pub(super) async fn until_overslept(&self) {
        let mut woke_at = None;
        loop {
            let now = boot_time();
            if self.has_slept() && woke_at.is_none() {
                *self.listens_until.lock() = boot_time() + LISTENS_FOR;
            }
            if !self.has_slept() || self.is_vouched_for().await {
                self.awake_at.send_replace(now);
                woke_at = None;
            } else if now > *woke_at.get_or_insert(now) + ASKS_FOR {
                return;
            }
            sleep(TICK).await;
        }
    }

    /// Whether every other voter is still in this cluster, or one is that never stopped.
    async fn is_vouched_for(&self) -> bool {
        let replicas = self.raft_membership();
        let mut awaited = BTreeSet::from_iter(replicas.voter_ids().filter(|it| *it != self.life.raft_node));
        let addresses = awaited.iter().filter_map(|it| Some(self.address_of(replicas.get_node(it)?)));
        let mut answers: FuturesUnordered<_> =
            addresses.map(|address| async move { ask(&self.life, &address, false).await }).collect();
        while let Some(answer) = answers.next().await {
            if let Ok((status, _)) = answer
                && status.is_sealed_in(self.store.cluster.id)
                && awaited.remove(&raft_id_of(&status.name))
                && status.disk.is_some_and(|disk| disk.is_running)
            {
                return true;
            }
        }
        // A former voter may have been given a token, and only a restart waits for one.
        awaited.is_empty() && self.store.machine.roster().former_voters.is_empty()
    }
}
