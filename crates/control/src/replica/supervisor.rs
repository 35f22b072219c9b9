//! Starts this node's replica when it is called for, restarts it if its disk fails, and retires it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{LogIdOptionExt, Raft, SnapshotPolicy, StorageHelper};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::Replica;
use super::detector::Detector;
use super::given_up::{note_given_up, unseal_if_given_up};
use super::leaving::{forget_drain, was_drained};
use super::rpc::Dialer;
use super::successor::find_successor;
use crate::command::{Command, LogId, RaftNode, StoreId, Vote};
use crate::interim::GroupId;
use crate::life::Life;
use crate::member::grew_at;
use crate::store::{Lineage, Seal, Store, blocking};
use crate::wire::{Disk, Floor, Service};
use crate::witness::{Era, WitnessChange};
use crate::{Error, Event, STORE, boot_time};

const REOPEN_AFTER: Duration = Duration::from_secs(2);
/// A replica that stops only to begin a new branch counts for this long as one that never stopped.
const RUNS_ON_FOR: Duration = Duration::from_secs(15);
const CHECK_SEAL_EVERY: Duration = Duration::from_secs(1);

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
    /// There is none, and this node is asking the others whether to start a cluster.
    Founding,
    /// There is no store, and Raft has called for one.
    Called,
    /// There is a store, and no floor yet.
    Waiting(Box<(Disk, Store)>),
    Running(Arc<Replica>),
    Failed(String),
}

/// Whose word a floor is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A sealed majority's. A later one replaces it.
    Peers,
    Leader,
    /// This node's own: it is to be the only voter of a new cluster.
    Alone,
    /// The same, on an operator's word.
    Token,
}

/// A floor covers what was acknowledged before it was asked for, so it serves one opening of the store.
#[derive(Clone, Default)]
pub(super) struct Opening {
    number: u64,
    floor: Option<(Floor, Source)>,
    /// The voters are on another branch than that floor's.
    is_outdated: bool,
}

impl Opening {
    fn has_leaders_floor(&self) -> bool {
        matches!(self.floor, Some((_, Source::Leader)))
    }
}

/// A node's place in a Raft group, which most nodes never take up.
#[derive(Default)]
pub struct Supervisor {
    pub group: GroupId,
    /// What this node commits before all else, should it be the first to lead.
    pub(super) first_command: Mutex<Option<Command>>,
    state: watch::Sender<State>,
    opening: watch::Sender<Opening>,
    /// Of the last sealed store that this life has had. One that is made after that has failed takes its id.
    store_id: Mutex<Option<StoreId>>,
    /// By `boot_time`.
    runs_on_until: Mutex<Duration>,
    pub(super) detector: Detector,
}

impl Supervisor {
    pub fn new(group: GroupId) -> Self {
        Self { group, ..Self::default() }
    }

    pub fn store(&self) -> Option<Store> {
        match &*self.state.borrow() {
            State::Waiting(waiting) => Some(waiting.1.clone()),
            State::Running(replica) => Some(replica.store.clone()),
            _ => None,
        }
    }

    pub fn store_id(&self) -> Option<StoreId> {
        *self.store_id.lock()
    }

    pub(super) fn floor_service(&self, life: &Life) -> Service {
        Service::Floor { peer: life.config.me.peer, store: self.store_id() }
    }

    pub(super) fn set_first_command(&self, command: Command) {
        *self.first_command.lock() = Some(command);
    }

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
            if matches!(service, Service::Raft(..)) && matches!(*changes.borrow(), State::Empty) {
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

    /// What the store holds, or `None` if there is none that works.
    pub fn disk(&self) -> io::Result<Option<Disk>> {
        let runs_on = boot_time() < *self.runs_on_until.lock();
        match self.state.borrow().clone() {
            State::Unread => Err(io::ErrorKind::WouldBlock.into()),
            State::Empty | State::Founding | State::Called | State::Failed(_) => Ok(None),
            State::Waiting(waiting) => Ok(Some(Disk { is_running: runs_on, ..waiting.0 })),
            State::Running(replica) => Ok(Some(Disk {
                id: replica.store.id(),
                cluster: replica.store.cluster,
                branch: replica.store.branch.clone(),
                vote: replica.store.log.vote(),
                log: replica.last_log(),
                raft_membership: (*replica.raft_membership()).clone(),
                seal: replica.store.seal_state(),
                may_be_restored: true,
                is_intact: replica.last_log() >= replica.owed,
                is_behind: false,
                is_drained: false,
                noted: None,
                former_voters: match self.has_leaders_floor() {
                    true => replica.store.machine.roster().former_voters.clone(),
                    false => BTreeMap::new(),
                },
                is_in_use: true,
                is_running: (runs_on || self.has_leaders_floor()) && !replica.has_slept(),
            })),
        }
    }

    /// A node that goes on to found is seen as founding until it has its cluster's id.
    pub async fn while_founding(&self, asking: impl Future<Output = bool>) -> bool {
        self.state.send_replace(State::Founding);
        asking.await
    }

    pub(super) fn is_founding(&self) -> bool {
        matches!(*self.state.borrow(), State::Founding)
    }

    pub fn opening(&self) -> u64 {
        self.opening.borrow().number
    }

    pub(super) fn watch_opening(&self) -> watch::Receiver<Opening> {
        self.opening.subscribe()
    }

    pub fn floor(&self) -> Option<Floor> {
        self.opening.borrow().floor.clone().map(|(floor, _)| floor)
    }

    pub(super) fn has_leaders_floor(&self) -> bool {
        self.opening.borrow().has_leaders_floor()
    }

    /// Ends with the opening that it is wanted for.
    pub(super) async fn until_floor_is_wanted(&self) -> u64 {
        drop(self.opening.subscribe().wait_for(|opening| !opening.has_leaders_floor()).await);
        self.opening()
    }

    pub(super) async fn until_store_waits(&self) {
        let waits = |state: &State| matches!(state, State::Waiting(_)) && !self.has_leaders_floor();
        drop(self.state.subscribe().wait_for(waits).await);
    }

    /// Whether a candidate's log holds all that this node may have acknowledged and then forgotten.
    pub(super) fn is_eligible(&self, log: Option<LogId>) -> bool {
        self.floor().is_some_and(|floor| log >= floor.log)
    }

    /// `opening` is as of when the floor was asked for. False if the floor cannot serve this one.
    pub fn set_floor(&self, life: &Life, opening: u64, floor: Floor, source: Source) -> bool {
        let now = self.opening.borrow().clone();
        let fits = match source {
            _ if life.cluster() == Some(floor.cluster.id) => true,
            Source::Peers => false,
            Source::Leader | Source::Alone | Source::Token => {
                let is_free = !life.has_joined() || (source != Source::Leader && life.group().is_some());
                is_free && now.floor.is_none() && life.supervisor.floor().is_none()
            }
        };
        let is_own = source == Source::Peers && matches!(now.floor, Some((_, Source::Alone | Source::Token)));
        if now.floor.as_ref().is_some_and(|(held, _)| held.branch.id != floor.branch.id) {
            let is_stale = is_own || (source == Source::Peers && life.has_real_lease());
            if fits && now.number == opening && !is_stale {
                self.outdate();
            }
            return false;
        }
        if fits && now.number == opening && !now.has_leaders_floor() && !is_own {
            life.set_cluster(floor.cluster.id);
            self.opening.send_modify(|opening| opening.floor = Some((floor, source)));
        }
        fits && now.number == opening
    }

    /// Records that the cluster at this address has gone on without the store, if that is sealed.
    pub async fn give_up(&self, address: &str) -> io::Result<()> {
        let Some(store) = self.store().filter(|it| it.seal_state() == Seal::Whole) else { return Ok(()) };
        self.state.send_modify(|state| {
            if let State::Waiting(waiting) = state {
                waiting.0.seal = Seal::GivenUp;
            }
        });
        store.give_up().await?;
        tracing::error!(
            "the store in {} is not used: it was given up, and the cluster has been started again at {address}. \
             Both may have saved results since",
            store.folder.display()
        );
        Ok(())
    }

    /// Has the replica stop, and its store be opened again.
    pub(super) fn outdate(&self) {
        self.opening.send_modify(|opening| opening.is_outdated = true);
    }

    fn forget_floor(&self) {
        self.opening
            .send_modify(|opening| *opening = Opening { number: opening.number + 1, ..Opening::default() });
    }

    /// Lets go of the store, which a replica's own references would otherwise keep open.
    pub fn vacate(&self) {
        self.state.send_replace(State::Unread);
    }
}

pub async fn hold_post(
    life: Arc<Life>,
    supervisor: Arc<Supervisor>,
    mut store: Option<Store>,
    mut founds: bool,
) {
    let path = life.path(STORE);
    if founds && supervisor.floor().is_none() {
        let cluster = store.as_ref().map_or(Lineage::first(rand::random()), |store| store.cluster);
        let floor = Floor::first(cluster, life.raft_node);
        supervisor.set_floor(&life, supervisor.opening(), floor, Source::Alone);
    }
    loop {
        let ending = serve_term(&life, &supervisor, store.take(), founds).await;
        supervisor.forget_floor();
        match ending {
            Ok(Ending::Dismissed) => drop(supervisor.state.send_replace(State::Empty)),
            Ok(Ending::Overslept) => {
                tracing::warn!(
                    "this node stood still, as did each voter that answers, so it goes on as after a restart"
                );
                supervisor.vacate();
                tokio::time::sleep(REOPEN_AFTER).await;
            }
            Ok(Ending::Outdated) => {
                supervisor.vacate();
                tokio::time::sleep(REOPEN_AFTER).await;
            }
            Ok(Ending::Forked { was_voter: true }) => {
                return life.tell(Event::Failed(Error::Forked(life.path(""))));
            }
            Ok(Ending::Forked { was_voter: false }) => {
                supervisor.vacate();
                let folder = path.clone();
                match blocking(move || Ok(Store::set_aside(&folder, "forked")?)).await {
                    Ok(aside) => tracing::warn!(
                        "the store is now in {}, as it has entries that the voters lack. It had no vote, so none was \
                         confirmed unless their disks were rolled back",
                        aside.display()
                    ),
                    Err(why) => return life.tell(Event::Failed(Error::Store { path, why })),
                }
            }
            Err(why) if founds && supervisor.group.is_some() && life.group() != supervisor.group => {
                tracing::error!("tasks wait too, as the interim group's store has failed: {why}");
                return life.give_up_post(&supervisor);
            }
            Err(why) if founds && !life.has_joined() => {
                return life.tell(Event::Failed(Error::Store { path, why }));
            }
            Err(why) => {
                tracing::error!("the store in {} has failed: {why}", path.display());
                supervisor.state.send_replace(State::Failed(why.to_string()));
                tokio::time::sleep(REOPEN_AFTER).await;
            }
        }
        founds = false;
    }
}

enum Ending {
    Dismissed,
    Overslept,
    Outdated,
    /// The leader's branch does not admit the store.
    Forked {
        was_voter: bool,
    },
}

/// Runs a replica on one opening of its store. It fails if the disk does.
async fn serve_term(
    life: &Arc<Life>,
    supervisor: &Arc<Supervisor>,
    store: Option<Store>,
    founds: bool,
) -> io::Result<Ending> {
    let (folder, has_peers) = (life.path(STORE), life.has_fellow_voters());
    let store = match store {
        None if supervisor.group.is_none() => {
            blocking(move || Ok(Store::open_sound(&folder, has_peers)?)).await?
        }
        store => store,
    };
    let (mut log, mut is_intact, mut was_voter) = (None, false, false);
    if let Some(store) = &store {
        unseal_if_given_up(life, store).await;
        let disk = read_disk(life, store.clone()).await?;
        (log, is_intact, was_voter) = (disk.log, disk.is_intact, disk.votes_as(life.raft_node));
        if disk.seal == Seal::Whole {
            supervisor.store_id.lock().replace(disk.id);
        }
        if !life.has_joined() && supervisor.floor().is_none() {
            life.set_cluster(store.cluster.id);
        }
        supervisor.state.send_replace(State::Waiting((disk, store.clone()).into()));
    } else if !founds {
        supervisor.state.send_replace(State::Empty);
        drop(supervisor.state.subscribe().wait_for(|state| matches!(state, State::Called)).await);
    }
    let (floor, source) = until_floor(life, supervisor, store.as_ref()).await?;
    let is_foreign = |id| id != floor.cluster.id && !floor.cluster.succeeds(id, log);
    if store.as_ref().is_some_and(|store| is_foreign(store.cluster.id)) {
        return Err(io::Error::other("it belongs to another cluster"));
    }
    if store.as_ref().is_some_and(|store| !floor.branch.admits(&store.branch, log)) {
        return Ok(if source == Source::Leader { Ending::Forked { was_voter } } else { Ending::Outdated });
    }
    let (folder, is_new) = (life.path(STORE), store.is_none());
    let mut store = match store {
        Some(store) => store,
        None if supervisor.group.is_some() => blocking(move || Store::in_memory(floor.cluster)).await?,
        None => {
            blocking(move || match folder.try_exists()? {
                true => Err("one has been put there since the node looked, and will now be opened".into()),
                false => Store::create(&folder, floor.cluster),
            })
            .await?
        }
    };
    let owed = floor.log.filter(|_| !is_intact || store.cluster.id != floor.cluster.id);
    if supervisor.group.is_none() {
        forget_drain(life).await?;
        life.notes.spend_tokens()?;
        store.log.note_in(life.notes.clone(), (floor.cluster.id, floor.branch.id), log.max(owed))?;
    }
    store.move_to(&floor.branch).await?;
    match source {
        _ if store.cluster.id == floor.cluster.id => {}
        Source::Alone | Source::Token => {
            let old = store.cluster.id;
            let first =
                (source == Source::Token).then(|| Command::Witness(WitnessChange::Restart(Era::new())));
            store.restart_alone(floor.cluster, floor.vote, RaftNode::of(&life.config.me), first).await?;
            supervisor.store_id.lock().replace(store.id());
            if source == Source::Token {
                note_given_up(life, old).await;
            }
        }
        Source::Leader | Source::Peers => store.follow(floor.cluster).await?,
    }

    let replica = start(life, supervisor, store, floor, owed, founds).await?;
    supervisor.state.send_replace(State::Running(replica.clone()));
    // Silence counts only while the thread that would hear a heartbeat runs.
    let (mut clock, timed) = (JoinSet::new(), supervisor.clone());
    let doors = [life.listener.clone(), Handle::current()];
    let timing = async move { tokio::join!(timed.detector.keep_time(), timed.detector.time_doors(doors)) };
    clock.spawn_on(timing, &replica.beat_thread);
    let duties = async { tokio::join!(replica.lead(), replica.compact(), replica.look_for_witness()).0 };
    let mut openings = supervisor.watch_opening();
    let ending = tokio::select! {
        // Only the first says why Raft has stopped.
        biased;
        why = replica.follow_leader() => Err(why),
        why = replica.store.damage() => Err(why),
        Err(why) = replica.keep_sealed() => Err(why),
        address = find_successor(life), if !replica.is_interim() => {
            supervisor.give_up(&address).await.and(Err(io::Error::other("it was given up")))
        }
        () = duties => Ok(Ending::Dismissed),
        () = replica.until_overslept(), if !replica.is_interim() => Ok(Ending::Overslept),
        Err(why) = replica.stand_when_eligible() => Err(why),
        _ = openings.wait_for(|it| it.is_outdated).map(drop) => Ok(Ending::Outdated),
        dismissal = replica.dismissed(!is_new) => dismissal.map(|()| Ending::Dismissed),
    };
    if matches!(ending, Ok(Ending::Outdated)) && supervisor.has_leaders_floor() && !replica.has_slept() {
        *supervisor.runs_on_until.lock() = boot_time() + RUNS_ON_FOR;
    }
    replica.stop().await?;
    if !matches!(ending, Ok(Ending::Dismissed)) || supervisor.group.is_some() {
        return ending;
    }
    life.notes.forget()?;
    let folder = life.path(STORE);
    blocking(move || Ok(Store::remove(&folder)?)).await.and(ending)
}

async fn until_floor(
    life: &Arc<Life>,
    supervisor: &Supervisor,
    store: Option<&Store>,
) -> io::Result<(Floor, Source)> {
    let mut openings = supervisor.opening.subscribe();
    let giving_up = async {
        if store.is_some_and(|store| store.seal_state() == Seal::Whole) && supervisor.group.is_none() {
            supervisor.give_up(&find_successor(life).await).await?;
        }
        std::future::pending().await
    };
    tokio::select! {
        opening = openings.wait_for(|opening| opening.floor.is_some()) => {
            Ok(opening.ok().and_then(|it| it.floor.clone()).ok_or(io::ErrorKind::BrokenPipe)?)
        }
        failure = giving_up => failure,
    }
}

async fn read_disk(life: &Life, store: Store) -> io::Result<Disk> {
    let (id, seal, may_be_restored) = (store.id(), store.seal_state(), store.may_be_restored().await?);
    let Store { cluster, branch, mut log, mut machine, .. } = store.clone();
    let state = log.get_log_state().await?;
    if state.last_purged_log_id > machine.applied() {
        return Err(io::Error::other(
            "its two files are from different times, as in a copy of a running node",
        ));
    }
    let raft_nodes =
        StorageHelper::new(&mut log, &mut machine).get_membership().await.map_err(io::Error::other)?;
    let (last, raft_membership) =
        (state.last_log_id.max(machine.applied()), (**raft_nodes.effective()).clone());
    let (vote, noted) = (log.vote(), life.notes.synced(cluster.id).map(|(_, noted)| noted));
    Ok(Disk {
        id,
        cluster,
        vote,
        log: last,
        raft_membership,
        seal,
        may_be_restored,
        is_in_use: false,
        is_running: false,
        is_intact: seal == Seal::Whole && life.notes.vouch_for((cluster.id, branch.id), last),
        branch,
        is_behind: last < noted || last.index() < grew_at(life, cluster.id).await?,
        is_drained: was_drained(life).await?,
        noted,
        former_voters: store.latest_roster().await?.former_voters.clone(),
    })
}

async fn start(
    life: &Arc<Life>,
    supervisor: &Arc<Supervisor>,
    mut store: Store,
    floor: Floor,
    owed: Option<LogId>,
    founds: bool,
) -> io::Result<Arc<Replica>> {
    let beat_thread = life.start_beat_thread()?;
    let promise = Vote { committed: false, ..floor.vote };
    if !founds && store.log.vote() < Some(promise) {
        store.log.save_vote(&promise).await?;
    }
    let may_stand = store.log.get_log_state().await?.last_log_id >= floor.log;
    let config = raft_config(may_stand).validate().map_err(io::Error::other)?;
    let dialer = Dialer {
        life: life.clone(),
        group: supervisor.group,
        branch: store.branch.clone(),
        machine: store.machine.clone(),
    };
    let raft = Raft::new(life.raft_node, config.into(), dialer, store.log.clone(), store.machine.clone());
    let raft = raft.await.map_err(io::Error::other)?;
    if founds {
        store.seal(StoreId::made_by(&life.config.me)).await?;
        supervisor.store_id.lock().replace(store.id());
        let raft_nodes = BTreeMap::from([(life.raft_node, RaftNode::of(&life.config.me))]);
        raft.initialize(raft_nodes).await.map_err(io::Error::other)?;
    }
    Ok(Arc::new(Replica {
        life: life.clone(),
        supervisor: supervisor.clone(),
        beat_thread,
        store,
        raft,
        owed,
        leader: watch::Sender::default(),
        free_bytes: Mutex::default(),
        reported: Mutex::default(),
        agreed: Mutex::default(),
        shut_ports: Mutex::default(),
        receiving: Arc::default(),
        joiners: Default::default(),
        drains: Default::default(),
        admitted_bytes: 0.into(),
        backups: Default::default(),
        clock: Default::default(),
        rounds: Default::default(),
        has_sought_witness: Default::default(),
        began: tokio::time::Instant::now(),
        awake_at: watch::Sender::new(boot_time()),
        listens_until: Mutex::default(),
        stopped: watch::Sender::default(),
    }))
}

impl Replica {
    /// From when it has caught up.
    async fn keep_sealed(&self) -> io::Result<()> {
        let mut changes = self.raft.metrics();
        while !self.has_caught_up() {
            changes.changed().await.map_err(io::Error::other)?;
        }
        let (run, mut has_failed): (u64, _) = (rand::random(), false);
        loop {
            if let Some(id) = self.id_to_seal() {
                self.store.seal(id).await?;
                self.supervisor.store_id.lock().replace(id);
            }
            if self.store.is_in_memory {
                tokio::time::sleep(CHECK_SEAL_EVERY).await;
                continue;
            }
            let voters_changed_at = self.raft_membership().log_id().map_or(0, |id| id.index);
            let marked = self.store.mark(&format!("{run:016x}-{voters_changed_at}")).await;
            if self.store.is_deleted().await {
                return Err(io::Error::other("its files have been deleted"));
            }
            if self.life.has_real_lease() {
                self.life.notes.spend_tokens()?;
            }
            // The store itself is open and sound, so a shortage of descriptors or room must not end it.
            let renewed = marked.and(self.store.renew_seal().await);
            if let (Err(why), false) = (&renewed, std::mem::replace(&mut has_failed, renewed.is_err())) {
                tracing::warn!("the store's stamp cannot be checked or renewed just now: {why}");
            }
            tokio::time::sleep(CHECK_SEAL_EVERY).await;
        }
    }
}
