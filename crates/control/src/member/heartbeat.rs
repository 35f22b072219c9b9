//! Heartbeats to every replica, so that a new leader starts with warm links and all that the old one knew.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::timing::LEASE;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::lease::boot_time;
use super::schedule::{BeatSchedule, beat_every};
use crate::Control;
use crate::command::RaftNodeId;
use crate::life::Life;
use crate::links::Links;
use crate::wire::{Backoff, Beat, Pulse, Service, within};

/// A new or restarted voter is dialled by every node, and this is the time that it gets for each.
const DIAL_SPACING: Duration = Duration::from_millis(3);
const LOOK_AT_STUCK_NODE_EVERY: Duration = Duration::from_millis(20);
/// The wait for an answer from a voter that is swamped, in place of `LEASE`.
const SWAMPED_ANSWERS_WITHIN: Duration = Duration::from_secs(12);

impl Control {
    /// For each turn of the node's own loop. Once those stop for long, so do its heartbeats, and it is evicted.
    pub fn note_turn(&self) {
        self.life.lease.note_turn();
    }
}

fn next_turn(life: &Life, schedule: &Mutex<BeatSchedule>, raft_node: RaftNodeId) -> Instant {
    let roster = life.roster.borrow();
    // A learner's answer counts for no lease, so it takes no voter's turn.
    let voters = || roster.raft_membership.voter_ids();
    let place = voters().filter(|voter| *voter < raft_node).count() as f64 / voters().count().max(1) as f64;
    if life.lease.are_most_swamped(&roster.raft_membership) {
        schedule.lock().ease(Instant::now());
    }
    schedule.lock().next_turn(place, beat_every(roster.live_count()), Instant::now())
}

/// A random wait that spreads the cluster's calls on one voter, while the others give this node its lease.
fn leeway(life: &Life) -> Duration {
    let nodes = if life.lease.is_held() { life.roster.borrow().live_count() } else { 0 };
    (DIAL_SPACING * nodes as u32).min(LEASE).mul_f64(rand::random())
}

pub async fn keep_links(life: Arc<Life>) {
    let (mut links, mut changes) = (Links::default(), life.roster.subscribe());
    let schedule = Arc::new(Mutex::new(BeatSchedule::new(Instant::now())));
    let mut group = life.group();
    loop {
        if std::mem::replace(&mut group, life.group()) != group {
            links = Links::default();
        }
        let raft_nodes: Vec<_> =
            changes.borrow_and_update().raft_membership.nodes().map(|(raft_node, _)| *raft_node).collect();
        links.keep(raft_nodes.into_iter(), |raft_node| keep_link(life.clone(), raft_node, schedule.clone()));
        if changes.changed().await.is_err() {
            return;
        }
    }
}

async fn keep_link(life: Arc<Life>, raft_node: RaftNodeId, schedule: Arc<Mutex<BeatSchedule>>) {
    let mut backoff = Backoff::default();
    while !life.lease.has_ended() {
        sleep(leeway(&life)).await;
        if let Err(why) = beat(&life, raft_node, &schedule, &mut backoff).await {
            tracing::trace!("the heartbeat link to {raft_node:x} ended: {why}");
        }
        life.lease.record(&life.roster.borrow().raft_membership, raft_node, None);
        life.lease.note_swamped(raft_node, false);
        backoff.pause().await;
    }
}

/// A beat goes out only once the last is answered, so a cut in either direction is silence.
async fn beat(
    life: &Arc<Life>,
    raft_node: RaftNodeId,
    schedule: &Mutex<BeatSchedule>,
    backoff: &mut Backoff,
) -> io::Result<()> {
    let (me, group) = (&life.config.me, life.group());
    let service = Service::Heartbeat { name: me.name.clone(), peer: me.peer };
    let (dialled_at, mut connection) = (Instant::now(), life.dial_replica(raft_node, service).await?);
    // Until the voter has answered, only the handshake shows how slow it is.
    let mut patience = (LEASE + 2 * dialled_at.elapsed()).min(SWAMPED_ANSWERS_WITHIN);
    let (mut guests, mut asked) = (life.guests.subscribe(), life.asked_for_guests.subscribe());
    let (mut guests_changed, mut wants_guests) = (true, false);
    let (mut unanswered, mut due) = (None, Instant::now());
    loop {
        tokio::select! {
            // After a stall of this node's own, what has arrived counts before the timer does.
            biased;
            pulse = connection.recv() => match pulse? {
                _ if life.group() != group => return Ok(()),
                Pulse::News(news) => life.learn(*news),
                Pulse::Moved(cluster, roster) => life.move_to(cluster, *roster),
                Pulse::Leader(vote) => life.note_leader(vote),
                Pulse::Guests(all) => drop(life.all_guests.send_replace(all)),
                Pulse::Ack { vouches, is_swamped } => {
                    patience = if is_swamped { SWAMPED_ANSWERS_WITHIN } else { LEASE };
                    life.lease.note_swamped(raft_node, vouches && is_swamped);
                    let sent = unanswered.take();
                    due = next_turn(life, schedule, raft_node);
                    if vouches {
                        life.lease.record(&life.roster.borrow().raft_membership, raft_node, sent);
                        *backoff = Backoff::default();
                    } else {
                        due = due.min(Instant::now() + backoff.next_pause() + leeway(life));
                    }
                }
            },
            _ = guests.changed(), if unanswered.is_none() => (guests_changed, due) = (true, Instant::now()),
            _ = asked.changed(), if unanswered.is_none() => {
                if *asked.borrow_and_update() == raft_node {
                    (wants_guests, due) = (true, Instant::now());
                }
            }
            () = sleep_until(due) => {
                if unanswered.is_none() && life.lease.is_node_stuck() {
                    due = Instant::now() + LOOK_AT_STUCK_NODE_EVERY;
                    continue;
                }
                if unanswered.replace(boot_time()).is_some() {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                let guests = std::mem::take(&mut guests_changed).then(|| guests.borrow_and_update().clone());
                let seen = life.roster.borrow().version;
                let wants_guests = std::mem::take(&mut wants_guests);
                let silences = life.silences.lock().clone();
                within(LEASE, connection.send(Beat { seen, guests, wants_guests, silences })).await?;
                due = Instant::now() + patience;
            }
        }
    }
}
