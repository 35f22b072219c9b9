//! Nodes that leave must not take the majority from those that stay, or from those that are still finishing.

use std::io;
use std::time::Duration;

use hopstep_protocol::{Member, PeerId};
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::DRAINED_FILE;
use crate::command::{Command, RaftNodeId, is_majority, raft_id_of};
use crate::life::Life;
use crate::roster::{Record, Roster};
use crate::store::{blocking, write_whole};
use crate::wire::{Floor, within};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A voter that stays for others gives up when the group has committed nothing for this long.
const LEADERLESS_FOR: Duration = Duration::from_secs(5);
const COPIES_WITHIN: Duration = Duration::from_secs(10);
const CHECK_COPIES_EVERY: Duration = Duration::from_millis(10);

fn staying(roster: &Roster) -> impl Iterator<Item = &Record> {
    roster.live().filter(|record| !record.member.is_draining())
}

/// Whether nobody has stopped it, and it is up or may be back at any moment. A spot machine that is lost stays so.
pub fn is_to_stay(member: &Member) -> bool {
    !member.left && member.slots > 0 && (member.up || !member.never_votes)
}

fn missing(roster: &Roster) -> impl Iterator<Item = &Member> {
    roster.records.values().map(|record| &record.member).filter(|it| !it.up && is_to_stay(it))
}

fn stays(roster: &Roster, voter: RaftNodeId) -> bool {
    staying(roster).any(|record| raft_id_of(&record.member.name) == voter)
}

/// Whether the voters that are staying are too few.
pub fn needs_leavers(roster: &Roster) -> bool {
    !is_majority(&roster.raft_membership, |voter| stays(roster, voter))
}

/// The same, or too few of them have caught up.
pub fn needs_leavers_stores(roster: &Roster) -> bool {
    let is_ready = |it: &&Record| roster.ready.contains(&it.member.peer);
    !is_majority(&roster.raft_membership, |voter| {
        staying(roster).filter(is_ready).any(|it| raft_id_of(&it.member.name) == voter)
    })
}

/// The others may give a drained node's vote away, and then never wait for it. So its store must take no token.
pub async fn note_drain(life: &Life) {
    let (path, me) = (life.path(DRAINED_FILE), life.config.me.peer);
    let others_stay = staying(&life.roster.borrow()).any(|it| it.member.peer != me);
    let text = "While this file is here, the store beside it cannot start the cluster again by itself.\n";
    if others_stay
        && life.group().is_none()
        && life.supervisor.store().is_some()
        && let Err(why) = blocking(move || Ok(write_whole(&path, text)?)).await
    {
        tracing::warn!("cannot record the drain, so give this node no token: {why}");
    }
}

pub(super) async fn was_drained(life: &Life) -> io::Result<bool> {
    let path = life.path(DRAINED_FILE);
    blocking(move || Ok(path.exists())).await
}

pub(super) async fn forget_drain(life: &Life) -> io::Result<()> {
    let path = life.path(DRAINED_FILE);
    blocking(move || if path.exists() { Ok(std::fs::remove_file(path)?) } else { Ok(()) }).await
}

impl Replica {
    /// Gives the reason if it refuses. One is decided at a time, so two never count on each other's node.
    pub(super) async fn drain(&self, peer: PeerId, may_refuse: bool) -> io::Result<Option<String>> {
        let _turn = self.drains.lock().await;
        if may_refuse {
            // Once this is applied, so is every earlier drain. It fails unless this replica leads.
            self.raft.write_blank().await.map_err(io::Error::other)?;
            let roster = self.store.machine.roster();
            if let Some(Record { member, .. }) = roster.stopped(peer) {
                return Ok(
                    match roster.interim.as_ref().filter(|it| it.wait.missing.contains(&member.name)) {
                        Some(interim) => Some(format!("cannot drain it while {}", interim.wait.notice)),
                        None => self.commit(Command::Retired(peer)).await.map(|_| None)?,
                    },
                );
            }
            if let Some(interim) = &roster.interim
                && roster
                    .live()
                    .any(|it| it.member.peer == peer && interim.wait.voters.contains(&it.member.name))
            {
                return Ok(Some(format!("cannot drain a voter while {}", interim.wait.notice)));
            }
            let voters =
                roster.raft_membership.get_joint_config().iter().map(|set| set.len()).max().unwrap_or(0);
            let votes = |it: &Member| roster.raft_membership.voter_ids().any(|id| id == raft_id_of(&it.name));
            let (own, others): (Vec<_>, Vec<_>) =
                staying(&roster).map(|it| &it.member).partition(|it| it.peer == peer);
            // Those that are voters, or can become ones.
            let count = |nodes: &[&Member]| nodes.iter().filter(|it| !it.never_votes || votes(it)).count();
            let left = count(&others);
            if !others.is_empty() && left * 2 <= voters && count(&own) > 0 {
                return Ok(Some(format!(
                    "cannot drain it: that would leave {left} of the {voters} voters, and nothing could be saved or read. \
                     Start another node first. To stop the whole cluster, send every node SIGTERM"
                )));
            }
            if others.is_empty()
                && !own.is_empty()
                && let Some(Member { name, .. }) = missing(&roster).next()
            {
                return Ok(Some(format!(
                    "cannot drain it: {name} is lost, and no other node could take over the saved jobs. \
                     Start another node first. To stop the whole cluster, send every node SIGTERM"
                )));
            }
        }
        self.commit(Command::BeginDrain(peer)).await.map(|_| None)
    }

    /// Gives the reason if the nodes that are leaving or gone may hold something that a majority lacks.
    pub(super) async fn check_copies(&self) -> io::Result<Option<String>> {
        self.raft.write_blank().await.map_err(io::Error::other)?;
        let (last, began) = (self.store.machine.applied(), Instant::now());
        while began.elapsed() < COPIES_WITHIN {
            let matched = self.metrics(|it| it.replication.clone()).ok_or(io::ErrorKind::NotConnected)?;
            let roster = self.store.machine.roster();
            let has_all = |voter| stays(&roster, voter) && matched.get(&voter).is_some_and(|it| *it >= last);
            if is_majority(&roster.raft_membership, has_all) {
                return Ok(None);
            }
            sleep(CHECK_COPIES_EVERY).await;
        }
        Ok(Some("too few of the voters that stay have caught up".into()))
    }

    /// For a voter whose life is over: ends when no node that has something to finish needs its vote.
    pub async fn stay_while_needed(&self) {
        let (mut led_at, mut has_explained) = (Instant::now(), false);
        while led_at.elapsed() < LEADERLESS_FOR && self.is_needed().await {
            if !std::mem::replace(&mut has_explained, true) {
                tracing::info!("it keeps its vote until the other nodes have saved their jobs' results");
            }
            sleep(CHECK_EVERY).await;
            let committing = async {
                let leader = self.metrics(|it| it.current_leader).ok_or(io::ErrorKind::NotConnected)?;
                self.dial(leader, self.supervisor.floor_service(&self.life)).await?.recv::<Floor>().await
            };
            if within(LEADERLESS_FOR, committing).await.is_ok() {
                led_at = Instant::now();
            }
        }
        if self.raft.is_leader() && self.raft_membership().voter_ids().count() > 1 {
            // The others that stay learn of the last commit from the next heartbeats.
            sleep(CHECK_EVERY).await;
        }
    }

    async fn is_needed(&self) -> bool {
        let (roster, machine) = (self.store.machine.roster(), self.store.machine.clone());
        let (me, votes) = (
            self.life.config.me.peer,
            roster.raft_membership.voter_ids().any(|it| it == self.life.raft_node),
        );
        if !votes || !needs_leavers(&roster) {
            return false;
        }
        let is_busy = blocking(move || {
            for Record { member, .. } in roster.live().filter(|record| record.member.peer != me) {
                if member.is_draining() || machine.lookup().owns_any(member.peer)? {
                    return Ok(true);
                }
            }
            Ok(false)
        });
        is_busy.await.unwrap_or(false)
    }
}
