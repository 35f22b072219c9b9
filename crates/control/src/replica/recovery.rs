//! How restarted voters come to vote when there is no leader to say how far the group had got.
//!
//! An old disk looks valid, so a restarted voter trusts no single one. It asks the others, and then
//! votes only for a log as new as the newest that it heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::Instant;

use crate::command::{RaftNode, RaftNodeId, Vote, is_majority, raft_id_of};
use crate::life::Life;
use crate::roster::{MOST_VOTERS, Roster};
use crate::wire::{Backoff, Connection, Disk, Floor, Purpose, ReplicaStatus, within};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long those who could carry on wait for the absent, one of whom may hold a newer log.
const PATIENCE: Duration = Duration::from_secs(3);

type Disks = BTreeMap<RaftNodeId, Option<Disk>>;

#[derive(Debug, PartialEq, Eq)]
enum Evidence {
    TooLittle,
    /// Every acknowledged entry is on a majority of the disks, and a sealed majority has answered.
    Majority,
    /// No voter is left that could know more.
    AllVoters,
}

fn newest(disks: &Disks) -> Option<&Disk> {
    disks.values().flatten().max_by_key(|disk| disk.log).filter(|disk| disk.log.is_some())
}

fn weigh(disks: &Disks) -> Evidence {
    let Some(Disk { raft_membership, .. }) = newest(disks) else { return Evidence::TooLittle };
    let is_sealed =
        |raft_node| disks.get(&raft_node).and_then(Option::as_ref).is_some_and(|disk| disk.is_sealed);
    if raft_membership.voter_ids().all(|raft_node| disks.contains_key(&raft_node)) {
        Evidence::AllVoters
    } else if is_majority(raft_membership, is_sealed) {
        Evidence::Majority
    } else {
        Evidence::TooLittle
    }
}

/// For a node that starts with a store. It keeps the floor current until the node has joined.
pub async fn recover(life: Arc<Life>, contacts: Vec<String>) {
    let Some(&cluster) = life.cluster.get() else { return };
    let mut addresses = BTreeSet::from_iter(contacts);
    let (mut backoff, mut enough_since) = (Backoff::default(), None);
    while !life.has_joined() {
        addresses.extend(life.sighted_addresses());
        let asked = addresses.len();
        let answers =
            join_all(addresses.iter().map(|address| within(ANSWER_WITHIN, ask(&life, address)))).await;
        let (standings, connections): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        let disks: Disks = standings.into_iter().map(|it| (raft_id_of(&it.name), it.disk)).collect();
        if let Some(disk) = newest(&disks) {
            let unheard =
                disk.raft_membership.nodes().filter(|(raft_node, _)| !disks.contains_key(raft_node));
            addresses.extend(unheard.map(|(_, raft_node)| life.address_in(&Roster::default(), raft_node)));
        }
        let evidence = weigh(&disks);
        enough_since = (evidence != Evidence::TooLittle).then(|| enough_since.unwrap_or_else(Instant::now));
        // A disk from when there were fewer voters must not settle it alone, so the contacts count too.
        let all_answered = connections.len() == asked && newest(&disks).is_some_and(|disk| disk.is_sealed);
        let is_certain = evidence == Evidence::AllVoters && (all_answered || disks.len() >= MOST_VOTERS);
        if is_certain || enough_since.is_some_and(|since| since.elapsed() > PATIENCE) {
            let votes = disks.values().flatten().filter_map(|disk| disk.vote);
            let vote = votes.max_by_key(|vote| vote.leader_id).unwrap_or(Vote::new(0, life.raft_node));
            let floor = Floor { cluster, vote, log: newest(&disks).and_then(|disk| disk.log) };
            for mut connection in connections {
                // One that misses it gets the next round's.
                let _ = within(ANSWER_WITHIN, connection.send(floor)).await;
            }
        }
        backoff.pause().await;
    }
}

async fn ask(life: &Arc<Life>, address: &str) -> io::Result<(ReplicaStatus, Connection)> {
    let mut connection = life.dial(address, Purpose::Recover(RaftNode::of(&life.config.me))).await?;
    let status: ReplicaStatus = connection.recv().await?;
    life.note_sighting(RaftNode { name: status.name.clone(), address: address.to_owned() });
    Ok((status, connection))
}

/// The floor comes on the same connection, so it was decided with this life's answer in hand.
pub async fn answer_recovery(life: &Life, asker: RaftNode, mut connection: Connection) -> io::Result<()> {
    life.note_sighting(asker);
    let status = ReplicaStatus { name: life.config.me.name.clone(), disk: life.supervisor.disk()? };
    let floor = within(ANSWER_WITHIN * 2, connection.call(status)).await?;
    life.supervisor.set_floor(life, floor);
    Ok(())
}
