//! How voters come to vote when there is no leader to say how far the group had got.
//!
//! A store that has just been opened may be old, so its node asks the others what they hold, and `verdict` says what
//! follows from their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hopstep_net::connect_tcp;
use openraft::LogIdOptionExt;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::forks::unseal_forked;
use super::interim::found_interim;
use super::store_ids::unseal_replaced;
use super::supervisor::{Source, Supervisor};
use super::verdict::{Answers, Verdict};
use crate::command::{Command, RaftNode};
use crate::interim::{Handover, InterimChange};
use crate::life::Life;
use crate::roster::{MOST_VOTERS, Roster};
use crate::store::{Seal, blocking};
use crate::wire::{Backoff, Connection, Floor, InterimState, Order, Purpose, ReplicaStatus, within};
use crate::{MOVE_OLD_FOLDERS, TOKEN_FILE, Wait, member};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A node that has not answered by then has the round trip of its link measured, and gets this many of those more.
const MEASURE_AFTER: Duration = Duration::from_millis(250);
const ROUND_TRIPS: u32 = 6;
/// Of the addresses where no store is known, a round asks this many.
pub(super) const ASKED_AT_ONCE: usize = 32;
const FLOOR_WITHIN: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Machines that boot together mostly answer within this, and an interim group elects a new leader in less.
const INTERIM_AFTER: Duration = Duration::from_secs(5);
const LONGEST_FOUNDING: Duration = Duration::from_secs(45);
/// A reason to wait is logged once it has lasted for the first of these, and then after each of the second.
pub(super) const NOTICES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

/// Gets a floor for each opening of this node's store.
pub async fn keep_floor(life: Arc<Life>) {
    let from_peers = async {
        loop {
            recover(&life).await;
            tokio::select! {
                () = sleep(CHECK_EVERY) => {}
                () = life.supervisor.until_store_waits() => {}
            }
        }
    };
    tokio::join!(ask_leader_for_floors(&life, &life.supervisor), from_peers);
}

pub(super) async fn ask_leader_for_floors(life: &Arc<Life>, supervisor: &Supervisor) {
    let mut backoff = Backoff::default();
    loop {
        let opening = supervisor.until_floor_is_wanted().await;
        let is_member = |roster: &Roster| roster.version > 0 && roster.group() == supervisor.group;
        drop(life.roster.subscribe().wait_for(is_member).await);
        // Joining brings one.
        if !supervisor.has_leaders_floor()
            && let Ok(floor) = ask_leader_for_floor(life, supervisor).await
        {
            supervisor.set_floor(life, opening, floor, Source::Leader);
        }
        backoff.pause().await;
    }
}

pub(super) async fn ask_leader_for_floor(life: &Arc<Life>, supervisor: &Supervisor) -> io::Result<Floor> {
    let leader = life.leader_id().ok_or(io::ErrorKind::NotConnected)?;
    let asking = async { life.dial_replica(leader, supervisor.floor_service(life)).await?.recv().await };
    within(FLOOR_WITHIN, asking).await
}

/// Runs while this node has a store and is out of touch with a leader.
async fn recover(life: &Arc<Life>) {
    let (mut answers, mut hints) = (BTreeMap::<String, ReplicaStatus>::new(), BTreeSet::new());
    let (mut backoff, mut since, mut notices) = (Backoff::default(), None, Notices::default());
    let (mut needs_copies, mut interim_after) = (false, INTERIM_AFTER);
    while let (opening, Ok(me)) = (life.supervisor.opening(), status(life))
        && let Some(disk) = &me.disk
        && !(me.has_lease && life.supervisor.has_leaders_floor())
    {
        let disks = answers.values().filter_map(|status| status.disk.as_ref()).chain([disk]);
        let replicas = disks.clone().flat_map(|disk| disk.raft_membership.nodes());
        let mut addresses: BTreeSet<_> = replicas.map(|(_, raft_node)| raft_node.address.clone()).collect();
        addresses.extend(disks.flat_map(|disk| disk.former_voters.values().cloned()));
        addresses.extend(me.addresses.iter().chain(&hints).cloned());
        addresses.extend(answers.iter().filter(|(_, it)| it.disk.is_some()).map(|(at, _)| at.clone()));
        addresses.insert(life.config.me.address.clone());
        // Those that have yet to answer come first, so that a long list is gone through.
        let ours = answers.values().filter(|it| it.cluster == me.cluster);
        let listed = BTreeSet::from_iter(ours.flat_map(|it| &it.listed).chain(&life.config.join));
        for has_answered in [false, true] {
            let listed = listed.iter().copied().filter(|at| answers.contains_key(*at) == has_answered);
            addresses.extend(listed.cloned().sample(&mut rand::rng(), ASKED_AT_ONCE));
        }
        let was_replaced =
            |it: &ReplicaStatus| it.disk.as_ref().is_some_and(|disk| disk.seal == Seal::Replaced);
        let is_sealed =
            disk.seal == Seal::Whole && !answers.get(&life.config.me.address).is_some_and(was_replaced);
        let asking = addresses.iter().map(|address| ask(life, address, is_sealed));
        let mut connections = Vec::new();
        for (address, answer) in addresses.iter().zip(join_all(asking).await) {
            answers.remove(address);
            let Ok((status, connection)) = answer else { continue };
            if status.cluster.is_none_or(|cluster| cluster == disk.cluster.id) {
                hints.extend(status.addresses.iter().cloned());
            }
            connections.push((address, connection));
            answers.insert(address.clone(), status);
        }
        unseal_forked(&mut answers, disk);
        unseal_replaced(&mut answers, disk.cluster.id);
        connections.retain(|(address, _)| answers[*address].is_sealed_in(disk.cluster.id));
        for (address, _) in &connections {
            life.note_sighting(&answers[*address].name, address.to_string(), true);
        }

        let (listed, lists_all) = (&life.config.join, life.config.lists_all);
        let mut verdict = Answers { me: &me, disk, all: &answers, listed, lists_all }.verdict();
        // A copy has no seal to lose, so the call is heeded here.
        if let (Verdict::Restart { .. }, Some((_, by))) = (&verdict, &*life.superseded.borrow())
            && me.accepted.is_empty()
        {
            verdict = Verdict::Superseded(by.clone());
        }
        let is_served =
            answers.values().any(|it| it.interim == Some(InterimState::Serving) && it.cluster == me.cluster);
        let needs_interim =
            matches!(verdict, Verdict::Wait { may_serve: true, is_mine: true, .. }) && !is_served;
        if life.lease.is_held() {
            interim_after = INTERIM_AFTER;
        }
        // A branch begins only from logs that stand still. A replica that is told of another stops, and answers anew.
        let must_stop = |address: &String| {
            let Verdict::CarryOn { floor, .. } = &verdict else { return false };
            answers[address].disk.as_ref().is_some_and(|it| it.is_in_use && it.branch.id != floor.branch.id)
        };
        let must_stop_some = connections.iter().any(|(address, _)| must_stop(address));
        connections.retain(|(address, _)| !must_stop_some || must_stop(address));
        let kind = (std::mem::discriminant(&verdict), needs_interim, must_stop_some);
        since = since.filter(|(before, _)| *before == kind).or(Some((kind, Instant::now())));
        let lasted = since.map_or(Duration::ZERO, |(_, since): (_, Instant)| since.elapsed());
        match &mut verdict {
            // A node that misses one round must not leave the new cluster with one copy.
            Verdict::Restart { floor, .. } => {
                needs_copies |= floor.cluster.needs_copies;
                floor.cluster.needs_copies = needs_copies;
            }
            _ => needs_copies = false,
        }
        match verdict {
            Verdict::CarryOn { floor, patience } if lasted >= patience => {
                let handover = if must_stop_some { None } else { end_interim(life, &answers, &floor).await };
                for (_, mut connection) in connections {
                    // One that misses it gets the next round's.
                    let _ = within(ANSWER_WITHIN, connection.send((floor.clone(), handover.clone()))).await;
                }
            }
            Verdict::Restart { floor, patience, why, source } if lasted >= patience => {
                if life.group().is_some() && life.supervisor.floor().is_some() {
                    // Its replica is running. Its next life finds the token in the interim group.
                    life.end();
                } else if take_floor(life, opening, floor.clone(), end_interim(life, &answers, &floor).await, source) {
                    let listed = life.config.join.iter().filter_map(|address| answers.get(address));
                    *life.invited.lock() = listed.map(|status| status.peer).collect();
                    tracing::warn!("the control group starts again from this node's store: {why}. {MOVE_OLD_FOLDERS}");
                } else if life.has_joined() {
                    notices.give(format!(
                        "restart every node, and the control group starts again from this one's store: {why}"
                    ));
                }
            }
            Verdict::Wait { wait, .. } if needs_interim && lasted >= interim_after => {
                begin_interim(life, wait).await;
                // The next would end this one, which takes many syncs to begin.
(since, interim_after) = (None, LONGEST_FOUNDING.min(3 * interim_after));
            }
            Verdict::Wait { wait, is_mine, .. } => {
                notices.give(wait.notice.clone());
                *life.offered.lock() = token_in_folder(life).await;
                if is_mine && life.roster.borrow().interim.as_ref().is_some_and(|it| it.wait != wait) {
                    let telling = member::order(life, || Order::Interim(InterimChange::Wait(wait.clone())));
                    let _ = timeout(ANSWER_WITHIN, telling).await;
                }
                if is_served {
                    // This can last for days, and a voter that comes back with its store asks at once.
                    sleep(CHECK_EVERY).await;
                }
            }
            Verdict::Superseded(address) => notices.give(format!(
                "the cluster has been started again at {address}. This node can follow only if its join list leads \
                 there, and its store holds nothing later"
            )),
            _ => notices = Notices::default(),
        }
        backoff.pause().await;
    }
}

/// For a node that cannot be started with another option unless its notes go, as in a container.
async fn token_in_folder(life: &Life) -> Option<u32> {
    let path = life.config.data_dir.join(TOKEN_FILE);
    let text = within(ANSWER_WITHIN, blocking(move || Ok(std::fs::read_to_string(path)?))).await.ok()?;
    u32::from_str_radix(text.trim(), 16).ok()
}

/// The present reason to wait, and when it is next logged.
#[derive(Default)]
struct Notices(Option<(String, Instant)>);

impl Notices {
    fn give(&mut self, notice: String) {
        match &mut self.0 {
            Some((known, due)) if *known == notice && Instant::now() >= *due => {
                tracing::warn!("{notice}");
                *due = Instant::now() + NOTICES.1;
            }
            Some((known, _)) if *known == notice => {}
            other => *other = Some((notice, Instant::now() + NOTICES.0)),
        }
    }
}

async fn begin_interim(life: &Arc<Life>, wait: Wait) {
    if life.group().is_some() && !life.roster.borrow().is_closed() {
        // That group has lost its majority, so nobody knows whom it had evicted. The next life founds another.
        life.end();
    } else if let Err(why) = found_interim(life, wait).await {
        tracing::warn!("tasks wait too, as the store's list of nodes cannot be read: {why}");
    }
}

/// `None` if there is no interim group, or it does not answer. Its lives then end, and join again.
async fn end_interim(
    life: &Arc<Life>,
    answers: &BTreeMap<String, ReplicaStatus>,
    floor: &Floor,
) -> Option<Handover> {
    let members = answers.iter().filter(|(_, it)| it.interim.is_some() && it.cluster == life.cluster());
    // The answers of nodes with stores are the freshest.
    let (address, _) = members.max_by_key(|(_, it)| (it.disk.is_some(), it.interim))?;
    let closing = async { life.dial(address, Purpose::CloseInterim).await?.recv().await };
    let roster: Roster = within(member::CLOSE_WITHIN, closing).await.ok()?;
    Some(Handover::of(&roster, floor.log.index()?))
}

fn take_floor(life: &Life, opening: u64, floor: Floor, handover: Option<Handover>, source: Source) -> bool {
    let fits = life.supervisor.set_floor(life, opening, floor, source);
    if let Some(handover) = handover.filter(|_| fits && !life.has_real_lease()) {
        life.supervisor.set_first_command(Command::TakeOver(handover.into(), None));
    }
    fits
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
    tokio::select! {
        answer = asking => answer,
        () = until_too_late(address) => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// A frozen or absent node holds a round up for `ANSWER_WITHIN`. One that is only far away gets longer.
async fn until_too_late(address: &str) {
    let due = Instant::now() + ANSWER_WITHIN;
    sleep(MEASURE_AFTER).await;
    let began = Instant::now();
    if let Ok(Ok(connection)) = timeout_at(due, connect_tcp(address)).await {
        drop(connection);
        return sleep_until(due + began.elapsed() * ROUND_TRIPS).await;
    }
    sleep_until(due).await;
}

fn status(life: &Life) -> io::Result<ReplicaStatus> {
    let disk = life.supervisor.disk()?;
    let interim = life.roster.borrow().interim.clone();
    let has_few = disk.as_ref().is_some_and(|it| it.raft_membership.voter_ids().count() < MOST_VOTERS);
    Ok(ReplicaStatus {
        listed: if has_few { life.config.join.clone() } else { Vec::new() },
        name: life.config.me.name.clone(),
        peer: life.config.me.peer,
        never_votes: life.config.me.never_votes,
        cluster: life.cluster(),
        origins: life.lineage().into_iter().filter(|id| Some(*id) != life.cluster()).collect(),
        salt: if disk.is_some() && !life.has_real_lease() { life.notes.salt() } else { 0 },
        disk,
        opening: life.supervisor.opening(),
        has_been_member: life.known.is_some(),
        may_found: life.supervisor.is_founding(),
        seen: life.seen(),
        has_lease: life.has_real_lease(),
        interim: interim.as_ref().and_then(|it| match it.is_closed {
            true => Some(InterimState::Closed),
            false => life.lease.is_held().then_some(InterimState::Serving),
        }),
        accepted: life
            .config
            .accept_data_loss
            .into_iter()
            .chain(*life.offered.lock())
            .chain(interim.and_then(|it| it.accepted))
            .collect(),
        addresses: life.known_addresses(),
    })
}

/// The floor comes on the same connection, so it was decided with this answer in hand.
pub async fn answer_recovery(life: &Life, mut connection: Connection) -> io::Result<()> {
    let opening = life.supervisor.opening();
    let (floor, handover) =
        within(ANSWER_WITHIN * 2 + member::CLOSE_WITHIN, connection.call(status(life)?)).await?;
    take_floor(life, opening, floor, handover, Source::Peers);
    Ok(())
}
