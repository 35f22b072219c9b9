//! Starts this node's replica when it is called for, restarts it if its disk fails, and retires it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Raft, SnapshotPolicy, StorageHelper};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Replica;
use super::detector::Detector;
use super::rpc::Dialer;
use crate::command::{LogId, RaftNode, Vote};
use crate::life::Life;
use crate::store::{Store, blocking};
use crate::wire::{Disk, Floor, Service};
use crate::{Error, Event, STORE};

const REOPEN_AFTER: Duration = Duration::from_secs(2);

/// A follower stands for election after 0.9 to 1.2 s of silence: the longer timeout, and then a random one.
fn raft_config(may_stand: bool) -> openraft::Config {
    openraft::Config {
        enable_elect: may_stand,
        enable_leader_restore: Some(may_stand),
        heartbeat_interval: 100,
        election_timeout_min: 300,
        election_timeout_max: 600,
        enable_pre_vote: Some(true),
        // A voter may come back with less than it acknowledged. Its floor makes that safe.
        allow_log_reversion: Some(true),
        max_payload_entries: 4096,
        backoff: Some("10ms 20ms ...200ms".into()),
        // `compaction` decides both, by bytes.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..openraft::Config::default()
    }
}

#[derive(Clone, Default)]
enum State {
    /// The store has not been read yet.
    #[default]
    Unread,
    Empty,
    /// There is no store, and Raft has called for one.
    Called,
    /// There is a store, and no floor yet.
    Waiting(Disk),
    Running(Arc<Replica>),
    Failed(String),
}

/// A node's place in the Raft group, which most nodes never take up.
#[derive(Default)]
pub struct Supervisor {
    state: watch::Sender<State>,
    floor: watch::Sender<Option<Floor>>,
    pub(super) detector: Detector,
}

impl Supervisor {
    pub fn replica(&self) -> Option<Arc<Replica>> {
        match &*self.state.borrow() {
            State::Running(replica) => Some(replica.clone()),
            _ => None,
        }
    }

    /// Waits for the replica. Only Raft's own calls bring one into being.
    pub async fn replica_for(&self, service: &Service) -> io::Result<Arc<Replica>> {
        let mut changes = self.state.subscribe();
        loop {
            if let Some(replica) = self.replica() {
                return Ok(replica);
            }
            if matches!(service, Service::Raft) && matches!(*changes.borrow(), State::Empty) {
                self.state.send_replace(State::Called);
            }
            changes.changed().await.map_err(io::Error::other)?;
        }
    }

    /// Why the store cannot be used just now.
    pub fn failure(&self) -> Option<String> {
        match &*self.state.borrow() {
            State::Failed(why) => Some(why.clone()),
            _ => None,
        }
    }

    /// What the store holds, or `None` if there is none.
    pub(super) fn disk(&self) -> io::Result<Option<Disk>> {
        match self.state.borrow().clone() {
            State::Unread | State::Failed(_) => Err(io::ErrorKind::WouldBlock.into()),
            State::Empty | State::Called => Ok(None),
            State::Waiting(disk) => Ok(Some(disk)),
            State::Running(replica) => Ok(Some(Disk {
                vote: replica.store.log.vote(),
                log: replica.raft.data_metrics().borrow_watched().last_log,
                raft_membership: (*replica.raft_membership()).clone(),
                is_sealed: replica.store.is_sealed(),
            })),
        }
    }

    pub(super) fn floor(&self) -> Option<Floor> {
        *self.floor.borrow()
    }

    /// Whether a candidate's log holds all that this node may have acknowledged and then forgotten.
    pub(super) fn is_eligible(&self, log: Option<LogId>) -> bool {
        self.floor().is_some_and(|floor| log >= floor.log)
    }

    /// The floor that came with joining is the last. False for another cluster's.
    pub fn set_floor(&self, life: &Life, floor: Floor) -> bool {
        let is_ours = *life.cluster.get_or_init(|| floor.cluster) == floor.cluster;
        if is_ours && !life.has_joined() {
            self.floor.send_replace(Some(floor));
        }
        is_ours
    }

    /// Lets go of the store, which a replica's own references would otherwise keep open.
    pub fn vacate(&self) {
        self.state.send_replace(State::Unread);
    }
}

pub async fn hold_post(life: Arc<Life>, mut store: Option<Store>, mut founds: bool) {
    let supervisor = &life.supervisor;
    if founds {
        let cluster = *life.cluster.get_or_init(rand::random);
        supervisor.set_floor(&life, Floor { cluster, vote: Vote::new(0, life.raft_node), log: None });
    }
    loop {
        if store.is_none() && !founds && supervisor.failure().is_none() {
            supervisor.state.send_replace(State::Empty);
            drop(supervisor.state.subscribe().wait_for(|state| matches!(state, State::Called)).await);
        }
        match serve_term(&life, store.take(), founds).await {
            Ok(()) => drop(supervisor.state.send_replace(State::Empty)),
            Err(why) if founds && !life.has_joined() => {
                return life.tell(Event::Failed(Error::Store { path: life.path(STORE), why }));
            }
            Err(why) => {
                tracing::error!("the store in {} has failed: {why}", life.path(STORE).display());
                supervisor.state.send_replace(State::Failed(why.to_string()));
                tokio::time::sleep(REOPEN_AFTER).await;
            }
        }
        founds = false;
    }
}

/// Runs a replica until it is dismissed or its disk fails.
async fn serve_term(life: &Arc<Life>, store: Option<Store>, founds: bool) -> io::Result<()> {
    let supervisor = &life.supervisor;
    if let Some(store) = &store {
        supervisor.state.send_replace(State::Waiting(read_disk(store.clone()).await?));
    }
    let floor = supervisor.floor.subscribe().wait_for(Option::is_some).await.map(|floor| *floor);
    let floor = floor.ok().flatten().ok_or(io::ErrorKind::BrokenPipe)?;
    let folder = life.path(STORE);
    let (store, is_new) =
        blocking(move || match store.map_or_else(|| Store::open(&folder), |s| Ok(Some(s)))? {
            Some(store) => Ok((store, false)),
            None => Ok((Store::create(&folder, floor.cluster)?, true)),
        })
        .await?;

    let replica = start(life, store, floor, founds).await?;
    supervisor.state.send_replace(State::Running(replica.clone()));
    let ending = tokio::select! {
            why = replica.follow_leader() => Err(why),
            Err(why) = replica.seal_when_caught_up() => Err(why),
            () = async { tokio::join!(replica.lead(), replica.compact(), supervisor.detector.keep_time()).0 } => Ok(()),
            Err(why) = replica.stand_when_eligible() => Err(why),
    () = dismissed(life, !is_new) => Ok(()),
        };
    replica.stopped.send_replace(true);
    replica.raft.shutdown().await.map_err(io::Error::other)?;
    ending?;
    // A store that nobody updates could one day help other stale ones to a majority.
    let folder = life.path(STORE);
    blocking(move || Ok(Store::remove(&folder)?)).await
}

async fn read_disk(store: Store) -> io::Result<Disk> {
    let is_sealed = store.is_sealed();
    let Store { mut log, mut machine, .. } = store;
    let raft_nodes =
        StorageHelper::new(&mut log, &mut machine).get_membership().await.map_err(io::Error::other)?;
    let last = log.get_log_state().await?.last_log_id.max(machine.applied());
    Ok(Disk { vote: log.vote(), log: last, raft_membership: (**raft_nodes.effective()).clone(), is_sealed })
}

async fn start(life: &Arc<Life>, mut store: Store, floor: Floor, founds: bool) -> io::Result<Arc<Replica>> {
    let promise = Vote { committed: false, ..floor.vote };
    if !founds && store.log.vote() < Some(promise) {
        store.log.save_vote(&promise).await?;
    }
    let may_stand = store.log.get_log_state().await?.last_log_id >= floor.log;
    let config = raft_config(may_stand).validate().map_err(io::Error::other)?;
    let dialer = Dialer { life: life.clone(), machine: store.machine.clone() };
    let raft = Raft::new(life.raft_node, config.into(), dialer, store.log.clone(), store.machine.clone());
    let raft = raft.await.map_err(io::Error::other)?;
    if founds {
        let raft_nodes = BTreeMap::from([(life.raft_node, RaftNode::of(&life.config.me))]);
        raft.initialize(raft_nodes).await.map_err(io::Error::other)?;
    }
    Ok(Arc::new(Replica {
        life: life.clone(),
        store,
        raft,
        leader: watch::Sender::default(),
        free_bytes: Mutex::default(),
        admitted_bytes: 0.into(),
        clock: Default::default(),
        stopped: watch::Sender::default(),
    }))
}

/// Ends when the roster drops this node's replica. A new learner hears from Raft before the roster.
async fn dismissed(life: &Life, mut was_replica: bool) {
    let mut changes = life.roster.subscribe();
    let gone = changes.wait_for(|roster| {
        let is_replica = roster.raft_membership.get_node(&life.raft_node).is_some();
        was_replica |= is_replica;
        roster.version > 0 && was_replica && !is_replica
    });
    drop(gone.await);
}

impl Replica {
    /// An old disk may name this node as the only voter, and then no other's refusal would stop it.
    async fn stand_when_eligible(&self) -> io::Result<()> {
        let (mut floors, mut logs) = (self.life.supervisor.floor.subscribe(), self.raft.data_metrics());
        loop {
            let has_joined = self.life.has_joined();
            let is_eligible = self.life.supervisor.is_eligible(logs.borrow_watched().last_log);
            self.raft.runtime_config().elect(is_eligible);
            if has_joined && self.has_caught_up() && is_eligible {
                return Ok(());
            }
            tokio::select! {
                _ = floors.changed() => {}
                changed = logs.changed() => changed.map_err(io::Error::other)?,
            }
        }
    }

    async fn seal_when_caught_up(&self) -> io::Result<()> {
        let mut changes = self.store.machine.watch_roster();
        while !self.has_caught_up() {
            changes.changed().await.map_err(io::Error::other)?;
        }
        if self.store.is_sealed() { Ok(()) } else { self.store.seal().await }
    }
}
