//! How voters come to vote when there is no leader to say how far the group had got.
//!
//! A store that has just been opened may be old, so its node asks the others what they hold, and `verdict` says what
//! follows from their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::supervisor::Source;
use super::verdict::{Answers, Verdict};
use crate::command::RaftNode;
use crate::life::Life;
use crate::store::Seal;
use crate::wire::{Backoff, Connection, Purpose, ReplicaStatus, Service, within};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Of the addresses where no store is known, a round asks this many.
pub(super) const ASKED_AT_ONCE: usize = 32;
const FLOOR_WITHIN: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A reason to wait is logged once it has lasted for the first of these, and then after each of the second.
pub(super) const NOTICES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

/// Gets a floor for each opening of this node's store.
pub async fn keep_floor(life: Arc<Life>) {
    let from_leader = async {
        let mut backoff = Backoff::default();
        drop(life.roster.subscribe().wait_for(|roster| roster.version > 0).await);
        loop {
            let opening = life.supervisor.until_floor_is_wanted().await;
            let asking = async {
                let leader = life.leader_id().ok_or(io::ErrorKind::NotConnected)?;
                life.dial_replica(leader, Service::Floor).await?.recv().await
            };
            if let Ok(floor) = within(FLOOR_WITHIN, asking).await {
                life.supervisor.set_floor(&life, opening, floor, Source::Leader);
            }
            backoff.pause().await;
        }
    };
    let from_peers = async {
        loop {
            recover(&life).await;
            tokio::select! {
                () = sleep(CHECK_EVERY) => {}
                () = life.supervisor.until_store_waits() => {}
            }
        }
    };
    tokio::join!(from_leader, from_peers);
}

/// Runs while this node has a store and is out of touch with a leader.
async fn recover(life: &Arc<Life>) {
    let (mut answers, mut hints) = (BTreeMap::<String, ReplicaStatus>::new(), BTreeSet::new());
    let (mut backoff, mut since, mut notice_at) = (Backoff::default(), None, Instant::now());
    while let (opening, Ok(me)) = (life.supervisor.opening(), status(life))
        && let Some(disk) = &me.disk
        && !(me.has_lease && life.supervisor.has_leaders_floor())
    {
        let disks = answers.values().filter_map(|status| status.disk.as_ref()).chain([disk]);
        let replicas = disks.flat_map(|disk| disk.raft_membership.nodes());
        let mut addresses: BTreeSet<_> = replicas.map(|(_, raft_node)| raft_node.address.clone()).collect();
        addresses.extend(me.addresses.iter().chain(&hints).cloned());
        addresses.extend(answers.iter().filter(|(_, it)| it.disk.is_some()).map(|(at, _)| at.clone()));
        addresses.insert(life.config.me.address.clone());
        // Those that have yet to answer come first, so that a long list is gone through.
        for has_answered in [false, true] {
            let listed = life.config.join.iter().filter(|at| answers.contains_key(*at) == has_answered);
            addresses.extend(listed.cloned().sample(&mut rand::rng(), ASKED_AT_ONCE));
        }
        let is_sealed = disk.seal == Seal::Whole;
        let asking = addresses.iter().map(|address| ask(life, address, is_sealed));
        let mut connections = Vec::new();
        for (address, answer) in addresses.iter().zip(join_all(asking).await) {
            answers.remove(address);
            let Ok((status, connection)) = answer else { continue };
            if status.cluster.is_none_or(|cluster| cluster == disk.cluster.id) {
                hints.extend(status.addresses.iter().cloned());
                if status.is_sealed_in(disk.cluster.id) {
                    life.note_sighting(
                        RaftNode { name: status.name.clone(), address: address.clone() },
                        true,
                    );
                    connections.push(connection);
                }
            }
            answers.insert(address.clone(), status);
        }

        let (listed, lists_all) = (&life.config.join, life.config.lists_all);
        let verdict = Answers { me: &me, disk, all: &answers, listed, lists_all }.verdict();
        let kind = std::mem::discriminant(&verdict);
        if since.is_none_or(|(before, _)| before != kind) {
            (since, notice_at) = (Some((kind, Instant::now())), Instant::now() + NOTICES.0);
        }
        let lasted = since.map_or(Duration::ZERO, |(_, since)| since.elapsed());
        match verdict {
            Verdict::CarryOn { floor, patience, .. } if lasted >= patience => {
                for mut connection in connections {
                    // One that misses it gets the next round's.
                    let _ = within(ANSWER_WITHIN, connection.send(floor)).await;
                }
            }
            Verdict::Restart { floor, patience, why }
                if lasted >= patience && life.supervisor.set_floor(life, opening, floor, Source::Alone) =>
            {
                let listed = life.config.join.iter().filter_map(|address| answers.get(address));
                *life.invited.lock() = listed.map(|status| status.peer).collect();
                tracing::warn!("the control group starts again from this node's store: {why}");
            }
            Verdict::Restart { why, .. } if life.has_joined() && Instant::now() >= notice_at => {
                tracing::warn!(
                    "restart every node, and the control group starts again from this one's store: {why}"
                );
                notice_at += NOTICES.1;
            }
            Verdict::CarryOn { notice: Some(notice), .. }
            | Verdict::Wait(notice)
            | Verdict::Stuck(notice)
                if Instant::now() >= notice_at =>
            {
                tracing::warn!("{notice}");
                notice_at += NOTICES.1;
            }
            _ => {}
        }
        backoff.pause().await;
    }
}

pub(super) async fn ask(
    life: &Arc<Life>,
    address: &str,
    is_sealed: bool,
) -> io::Result<(ReplicaStatus, Connection)> {
    let asker = RaftNode::of(&life.config.me);
    let asking = async {
        let mut connection = life.dial(address, Purpose::Recover { asker, is_sealed }).await?;
        Ok((connection.recv().await?, connection))
    };
    within(ANSWER_WITHIN, asking).await
}

fn status(life: &Life) -> io::Result<ReplicaStatus> {
    let disk = life.supervisor.disk()?;
    let lineage =
        life.supervisor.floor().map(|floor| floor.cluster).or(disk.as_ref().map(|disk| disk.cluster));
    Ok(ReplicaStatus {
        name: life.config.me.name.clone(),
        peer: life.config.me.peer,
        cluster: life.cluster(),
        origins: lineage.iter().flat_map(|lineage| lineage.origins()).map(|(cluster, _)| cluster).collect(),
        disk,
        has_been_member: life.known.is_some(),
        may_found: life.supervisor.is_founding(),
        seen: life.seen(),
        has_lease: life.lease.is_held(),
        accepts_loss: life.config.accept_data_loss,
        addresses: life.known_addresses(),
    })
}

/// The floor comes on the same connection, so it was decided with this answer in hand.
pub async fn answer_recovery(life: &Life, mut connection: Connection) -> io::Result<()> {
    let opening = life.supervisor.opening();
    let floor = within(ANSWER_WITHIN * 2, connection.call(status(life)?)).await?;
    life.supervisor.set_floor(life, opening, floor, Source::Peers);
    Ok(())
}
