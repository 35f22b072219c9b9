//! What up to five nodes also do: they hold the Raft log, watch the others, and take turns to lead.

mod admission;
mod agreement;
mod backups;
mod chunks;
mod clock;
mod compaction;
mod copying;
mod credentials;
mod detector;
mod election;
mod eviction;
mod feed;
mod forgetting;
mod forks;
mod founding;
mod given_up;
mod going_back;
mod health;
mod interim;
mod lateness;
mod leader;
mod leaving;
mod listing;
mod ports;
mod predecessor;
mod quarantine;
mod queue;
mod recovery;
mod repair;
mod rpc;
mod sessions;
mod spread;
mod store_ids;
mod successor;
mod supervisor;
mod thaw;
mod verdict;
mod witness;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub use founding::{found_restored, founds};
pub use going_back::{check_restore_stands, note_any_replaces};
use hopstep_protocol::PeerId;
pub use interim::run_interim;
pub use leaving::{is_to_stay, needs_leavers, needs_leavers_stores, note_drain};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::ClientWriteResponse;
use openraft::{Raft, RaftMetrics};
use parking_lot::Mutex;
pub use predecessor::hear_of_successor;
pub use recovery::{answer_recovery, keep_floor};
pub use spread::is_spread;
pub use supervisor::{Source, Supervisor, hold_post};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::command::{Command, LogId, RaftMembership, RaftNode, RaftNodeId, Types, Vote};
use crate::life::Life;
use crate::store::{Digest, Machine, Store};
use crate::wire::{Backoff, Connection, Progress, Purpose, Service};

pub struct Replica {
    life: Arc<Life>,
    supervisor: Arc<Supervisor>,
    beat_thread: Handle,
    pub store: Store,
    pub raft: Raft<Types, Machine>,
    /// What its log must reach to hold all that its voter had acknowledged, if it may have lost some.
    owed: Option<LogId>,
    /// The vote of the leader that this replica follows, or is.
    leader: watch::Sender<Option<Vote>>,
    /// While this one leads: the free disk space of each replica that answers.
    free_bytes: Mutex<BTreeMap<RaftNodeId, u64>>,
    /// While this one leads: how far each of them has got.
    reported: Mutex<BTreeMap<RaftNodeId, Progress>>,
    /// The last of its digests that a majority was seen to share.
    agreed: Mutex<Option<Digest>>,
    /// While this one leads: the nodes whose ports it cannot connect to.
    shut_ports: Mutex<Vec<PeerId>>,
    /// The most that has arrived of a snapshot since one was installed, and whether that is being done.
    receiving: Arc<Mutex<(u64, bool)>>,
    joiners: queue::Queue,
    drains: tokio::sync::Mutex<()>,
    /// Jobs that have been let in but are not yet applied.
    admitted_bytes: AtomicU64,
    backups: backups::Backups,
    clock: clock::Clock,
    rounds: witness::Rounds,
    has_sought_witness: tokio::sync::OnceCell<()>,
    began: Instant,
    /// When it last knew that it had missed nothing, by `boot_time`.
    awake_at: watch::Sender<Duration>,
    /// On the same clock.
    listens_until: Mutex<Duration>,
    stopped: watch::Sender<bool>,
}

impl Replica {
    pub async fn serve(self: Arc<Self>, service: Service, connection: Connection) -> io::Result<()> {
        match service {
            Service::Heartbeat { name, peer } => {
                let thread = self.beat_thread.clone();
                let feeding =
                    async move { self.until_stopped(self.feed(&name, peer, connection.adopt()?)).await };
                thread.spawn(feeding).await?
            }
            // Boxed, so that each of a thousand heartbeat tasks is no larger than it needs to be.
            Service::Orders { relayed } => {
                self.until_stopped(Box::pin(self.take_orders(relayed, connection))).await
            }
            Service::Reports => self.until_stopped(Box::pin(self.give_reports(connection))).await,
            Service::Floor { peer, store } => {
                self.until_stopped(Box::pin(self.give_floor(peer, store, connection))).await
            }
            Service::Raft(store, branch) if !self.hears(&branch) || !self.answers_to(store) => Ok(()),
            Service::Raft(..) => self.until_stopped(Box::pin(self.answer_raft(connection))).await,
        }
    }

    async fn until_stopped(&self, serving: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let mut stopped = self.stopped.subscribe();
        tokio::select! {
            result = serving => result,
            _ = stopped.wait_for(|stopped| *stopped) => Ok(()),
        }
    }

    async fn stop(&self) -> io::Result<()> {
        self.stopped.send_replace(true);
        self.raft.shutdown().await.map_err(io::Error::other)
    }

    fn metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// As the end of this replica's log has it, committed or not.
    fn raft_membership(&self) -> Arc<RaftMembership> {
        self.metrics(|metrics| metrics.membership_config.clone())
    }

    fn last_log(&self) -> Option<LogId> {
        self.raft.data_metrics().borrow_watched().last_log
    }

    /// Whether it holds all that was committed before its store was opened.
    fn has_caught_up(&self) -> bool {
        self.supervisor.floor().is_some_and(|floor| self.store.machine.applied() >= floor.log)
    }

    fn address_of(&self, raft_node: &RaftNode) -> String {
        self.life.address_in(&self.store.machine.roster(), raft_node)
    }

    pub fn leader_elsewhere(&self) -> Option<(RaftNodeId, String)> {
        let leader = self
            .metrics(|metrics| metrics.current_leader)
            .filter(|raft_node| *raft_node != self.life.raft_node)?;
        Some((leader, self.address_of(self.raft_membership().get_node(&leader)?)))
    }

    async fn dial(&self, raft_node: RaftNodeId, service: Service) -> io::Result<Connection> {
        let address =
            self.address_of(self.raft_membership().get_node(&raft_node).ok_or(io::ErrorKind::NotFound)?);
        self.life.dial(&address, Purpose::Replica(self.supervisor.group, raft_node, service)).await
    }

    /// Ends once a majority has synced the command and this replica has applied it.
    async fn commit(&self, command: Command) -> io::Result<ClientWriteResponse<Types>> {
        self.raft.client_write(command).await.map_err(io::Error::other)
    }

    fn is_own(&self, leader: Option<Vote>) -> bool {
        leader.is_some_and(|vote| vote.leader_id.node_id == self.life.raft_node)
    }

    /// Does the leader's duties whenever this replica leads.
    async fn lead(self: &Arc<Self>) {
        let mut leaders = self.leader.subscribe();
        loop {
            let leads = self.is_own(*leaders.borrow_and_update());
            let duties = async {
                let mut backoff = Backoff::default();
                while self.take_over().await.is_err() {
                    backoff.pause().await;
                }
                tokio::join!(
                    self.take_over_later(),
                    self.evict_the_silent(),
                    self.find_shut_ports(),
                    self.repair(),
                    self.sweep(),
                    self.keep_witness(),
                    self.stop_predecessor(),
                    self.forget_old_names(),
                    self.end_if_left_alone(),
                    self.hand_over_when_unfit()
                )
            };
            tokio::select! {
                _ = duties, if leads => {}
                _ = leaders.changed() => {
                    self.free_bytes.lock().clear();
                    self.reported.lock().clear();
                }
            }
        }
    }

    /// Keeps `leader` current until Raft stops, and says why it did.
    async fn follow_leader(&self) -> io::Error {
        let mut metrics = self.raft.metrics();
        loop {
            let (leader, state) = {
                let metrics = metrics.borrow_watched();
                (metrics.current_leader.map(|_| metrics.vote), metrics.running_state.clone())
            };
            if let Err(why) = state {
                return io::Error::other(why);
            }
            self.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader);
            if let Err(why) = metrics.changed().await {
                return io::Error::other(why);
            }
        }
    }
}
