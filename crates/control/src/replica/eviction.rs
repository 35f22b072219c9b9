//! Eviction takes two rounds. The leader accuses the nodes that a majority suspects; each voter that still
//! suspects one then condemns it, and never vouches for it again. Once a majority has, it can hold no lease.
//!
//! A session's lapse takes one round, as no session counts on its lease to move a thread.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::timing::{GRACE, REPEAT_LAPSE_AFTER};
use openraft::LogIdOptionExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use super::ports::knock;
use super::quarantine::BRIEF;
use crate::command::{Command, RaftMembership, RaftNodeId, is_majority, raft_id_of};
use crate::links::Links;
use crate::wire::{Backoff, Connection, Progress, Report, Service, within};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A new replica waits for this to become a voter, and a new leader to serve.
const ASK_UNSEALED_EVERY: Duration = Duration::from_millis(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

type Reports = BTreeMap<RaftNodeId, Report>;

/// What is on a majority's lists, in order.
fn agreed<T: Ord + Copy>(
    raft_membership: &RaftMembership,
    reports: &Reports,
    list: fn(&Report) -> &Vec<T>,
) -> Vec<T> {
    let lists: BTreeMap<_, BTreeSet<_>> =
        reports.iter().map(|(id, it)| (*id, list(it).iter().collect())).collect();
    let named: BTreeSet<_> = lists.values().flatten().map(|item| **item).collect();
    let lists = |raft_node, item: &T| lists.get(&raft_node).is_some_and(|list| list.contains(item));
    named
        .into_iter()
        .filter(|item| is_majority(raft_membership, |raft_node| lists(raft_node, item)))
        .collect()
}

impl Replica {
    pub(super) async fn evict_the_silent(self: &Arc<Self>) {
        let (reports, accused) = (watch::Sender::<Reports>::default(), watch::Sender::default());
        let (mut links, mut changes) = (Links::default(), reports.subscribe());
        let mut decided = BTreeMap::<_, Instant>::new();
        loop {
            let raft_membership = self.raft_membership();
            links.keep(raft_membership.nodes().map(|(raft_node, _)| *raft_node), |raft_node| {
                self.clone().keep_asking(raft_node, accused.subscribe(), reports.clone())
            });
            let suspects = agreed(&raft_membership, &reports.borrow(), |report| &report.suspects);
            accused.send_if_modified(|accused| std::mem::replace(accused, suspects) != *accused);

            let condemned = agreed(&raft_membership, &reports.borrow(), |report| &report.condemned);
            let roster = self.store.machine.roster();
            let live = roster.live().map(|record| &record.member);
            let (names, peers): (Vec<_>, Vec<_>) = live
                .filter(|it| condemned.binary_search(&it.peer).is_ok())
                .map(|it| (it.name.as_str(), it.peer))
                .unzip();
            // A leader that evicted itself would restart in time to go on leading, and would admit itself.
            // A successor cannot call this node, so it needs a majority of the others.
            let is_staying = |voter: &_| {
                names.iter().all(|name| raft_id_of(name) != *voter) && reports.borrow().contains_key(voter)
            };
            if peers.contains(&self.life.config.me.peer)
                && is_majority(&raft_membership, |it| is_staying(&it))
            {
                let applied = |voter| Some((reports.borrow().get(&voter)?.progress.applied, voter));
                if let Some((_, successor)) =
                    raft_membership.voter_ids().filter(is_staying).filter_map(applied).max()
                {
                    let _ = self.raft.trigger().transfer_leader(successor).await;
                    // This task ends with the leadership.
                    sleep(ANSWER_WITHIN).await;
                }
            }
            let ended = BTreeSet::from_iter(reports.borrow().values().flat_map(|it| &it.ended).copied());
            let silent = Vec::from_iter(peers.iter().copied().filter(|peer| !ended.contains(peer)));
            let is_brief = |peer: &PeerId| self.supervisor.detector.known_for(*peer) < BRIEF;
            let brief = Vec::from_iter(silent.iter().copied().filter(is_brief));
            if !peers.is_empty()
                && !roster.is_closed()
                && self.commit(Command::EvictAndCount { peers, silent, brief }).await.is_ok()
            {
                tracing::warn!("evicted {}: a majority of the voters lost touch", names.join(", "));
            }

            decided.retain(|_, at| at.elapsed() < REPEAT_LAPSE_AFTER);
            let mut lapses = agreed(&raft_membership, &reports.borrow(), |report| &report.lapses);
            lapses.retain(|lapse| !decided.contains_key(lapse));
            if !lapses.is_empty() && self.commit(Command::Lapse(lapses.clone())).await.is_ok() {
                tracing::info!("sessions were silent: {lapses:?}");
                decided.extend(lapses.into_iter().map(|lapse| (lapse, Instant::now())));
            }
            let _ = timeout(ASK_EVERY, changes.changed()).await;
        }
    }

    /// Each replica has a task of its own, so that a silent one delays nothing.
    async fn keep_asking(
        self: Arc<Self>,
        raft_node: RaftNodeId,
        mut accused: watch::Receiver<Vec<PeerId>>,
        reports: watch::Sender<Reports>,
    ) {
        let mut backoff = Backoff::default();
        loop {
            if let Ok(mut connection) = within(ANSWER_WITHIN, self.dial(raft_node, Service::Reports)).await {
                loop {
                    let peers = (accused.borrow_and_update().clone(), self.shut_ports.lock().clone());
                    let Ok(report) = within::<Report>(ANSWER_WITHIN, connection.call(peers)).await else {
                        break;
                    };
                    self.free_bytes.lock().insert(raft_node, report.free_bytes);
                    self.reported.lock().insert(raft_node, report.progress);
                    let pause = if report.progress.is_sealed && self.is_agreed() {
                        ASK_EVERY
                    } else {
                        ASK_UNSEALED_EVERY
                    };
                    reports.send_if_modified(|reports| {
                        let is_news = !report.suspects.is_empty();
                        reports.insert(raft_node, report);
                        is_news
                    });
                    let _ = timeout(pause, accused.changed()).await;
                }
            }
            self.free_bytes.lock().remove(&raft_node);
            self.reported.lock().remove(&raft_node);
            reports.send_modify(|reports| drop(reports.remove(&raft_node)));
            backoff.pause().await;
        }
    }

    pub(super) async fn give_reports(&self, mut connection: Connection) -> io::Result<()> {
        loop {
            let (accused, shut): (Vec<PeerId>, Vec<PeerId>) = within(GRACE, connection.recv()).await?;
            let roster = self.store.machine.roster();
            let floor = self.supervisor.floor().and_then(|floor| floor.log).map_or(0, |id| id.index);
            let (report, to_knock) = self.supervisor.detector.report(&roster, floor, &accused, &shut);
            for member in to_knock {
                let (supervisor, peer, address) =
                    (self.supervisor.clone(), member.peer, member.address.clone());
                tokio::spawn(async move {
                    let Some(outcome) = knock(&address).await else { return };
                    let detector = &supervisor.detector;
                    detector.note_knock(peer, outcome.is_ok());
                    if outcome.is_err_and(|why| why.kind() == io::ErrorKind::ConnectionRefused) {
                        detector.note_gone(peer);
                    }
                });
            }
            let (is_sealed, applied) = (self.id_to_seal().is_none(), self.store.machine.applied().index());
            let (received_bytes, is_installing) = *self.receiving.lock();
            let lateness = self.supervisor.detector.lateness();
            let progress = Progress {
                is_sealed,
                applied,
                digest: self.store.machine.digest(),
                received_bytes,
                is_installing,
                lateness,
                is_swamped: self.supervisor.detector.is_swamped(),
                reaches_witness: self.reaches_witness(),
            };
            connection.send(Report { free_bytes: self.store.free_bytes(), progress, ..report }).await?;
        }
    }
}
