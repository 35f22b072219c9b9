//! Membership, leases and saved jobs, on Raft.
//!
//! Every node is a `member`: it joins, sends heartbeats and asks the leader for things. Up to five also run
//! a `replica` on a `store`. It runs on a thread of its own. A replica answers heartbeats on a second, and does
//! disk work on others, so neither a busy node, Raft nor a slow sync delays a heartbeat.

mod api;
mod command;
#[cfg(test)]
mod crowd;
mod interim;
mod life;
mod links;
mod member;
mod replica;
mod roster;
mod serve;
mod store;
#[cfg(test)]
mod storm;
mod wire;
mod witness;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

pub use api::*;
use futures_util::TryFutureExt;
use hopstep_net::Incoming;
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{JobRequest, Page, Search};
use hopstep_protocol::{Guest, PeerId, Silence};
use interim::InterimChange;
use life::Life;
pub use member::boot_time;
pub use roster::voters_for;
use store::{Notes, Store};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use wire::{Order, Receipt};
pub use witness::prepare_witness;

/// The store's folder, in `control/`.
const STORE: &str = "store";
/// Beside the store, from a `hopstep drain` until its node is back in the group.
const DRAINED_FILE: &str = "drained";
const LEAVE_WITHIN: Duration = Duration::from_millis(300);
const DRAIN_WITHIN: Duration = Duration::from_secs(5);
const CHECK_COPIES_WITHIN: Duration = Duration::from_secs(15);
const BACKUP_PIECE_WITHIN: Duration = Duration::from_secs(15);
const PAGE_WITHIN: Duration = Duration::from_secs(15);
const GIVE_WITNESS_WITHIN: Duration = Duration::from_secs(15);
const REVOKE_WITHIN: Duration = Duration::from_secs(10);

pub type Events = mpsc::UnboundedReceiver<Event>;

/// Makes an empty data folder that of a new cluster's first node. Also gives the old cluster's witness.
pub fn restore(backup: impl io::Read, data_dir: &Path) -> io::Result<(Contents, Option<PathBuf>)> {
    Store::restore(backup, &data_dir.join(life::FOLDER), STORE).map_err(io::Error::other)
}

/// One life of a node in the control group. Dropping it stops its thread without a goodbye.
pub struct Control {
    life: Arc<Life>,
    runtime: Handle,
    requests: mpsc::UnboundedSender<JobRequest>,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Control {
    /// Starts a thread that founds or joins the cluster, and keeps trying until it has. Needs no runtime.
    pub fn start(config: Config, incoming: Incoming) -> Result<(Self, Events), Error> {
        let (teller, events) = mpsc::unbounded_channel();
        let life = Arc::new(Life::new(config, teller, incoming.listener())?);
        let path = life.path(STORE);
        let store =
            Store::open_sound(&path, life.has_fellow_voters()).map_err(|why| Error::Store { path, why })?;
        replica::check_restore_stands(&life)?;
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().thread_name("control-disk").build().map_err(Error::Thread)?;
        let handle = runtime.handle().clone();
        let (requests, asked) = mpsc::unbounded_channel();
        let (stop, stopped) = oneshot::channel();

        let shared = life.clone();
        let thread = std::thread::Builder::new().name("control".into()).spawn(move || {
            let _ = runtime.block_on(async {
                tokio::spawn(begin(shared.clone(), store, incoming, asked));
                stopped.await
            });
            drop(shared.beat_thread.lock().take());
            drop(runtime);
            shared.supervisor.vacate();
            // A script's own cluster would leave them behind at every run.
            if shared.has_joined() && shared.config.join.is_empty() && !shared.has_fellow_voters() {
                let _ = shared.notes.forget();
            }
        });
        let thread = Some((stop, thread.map_err(Error::Thread)?));
        Ok((Self { life, runtime: handle, requests, thread }, events))
    }

    /// `Event::JobStatus` follows, once. The request waits for as long as there is no leader.
    pub fn ask(&self, request: JobRequest) {
        // It fails only once this life is over, which an event has said.
        let _ = self.requests.send(request);
    }

    /// Whether this life cannot have been evicted, by the clock as it reads now. Takes no lock.
    pub fn has_lease(&self) -> bool {
        self.life.lease.is_held()
    }

    /// Replaces the list of guests that are connected to this node.
    pub fn set_guests(&self, guests: Vec<Guest>) {
        self.life.guests.send_if_modified(|known| std::mem::replace(known, guests) != *known);
    }

    /// Replaces the `Event::Briefing`s that go ahead of the jobs which this node hands to new owners while it leads.
    pub fn set_briefing(&self, briefing: Vec<Message>) {
        *self.life.briefing.lock() = briefing;
    }

    /// Replaces what this node tells the voters of silent sessions. `Event::Lapse` follows if they act on it.
    pub fn set_silences(&self, silences: Vec<Silence>) {
        *self.life.silences.lock() = silences;
    }

    /// The guests of the whole cluster, or only this node's if no voter answers.
    pub fn guests(&self) -> impl Future<Output = Vec<Guest>> + Send + use<> {
        let life = self.life.clone();
        let asking = self.runtime.spawn(async move { member::list_guests(&life).await });
        async { asking.await.unwrap_or_default() }
    }

    /// Adds a user name or a credential's fingerprint to the revoked set. Ends once a majority has synced it.
    pub fn revoke(&self, name: String) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.order(REVOKE_WITHIN, move || Order::Revoke(name.clone()))
    }

    /// Has the voters go on without those that saving waits for, or take the witness over. Ends once the token is on its way to them.
    pub fn accept_data_loss(&self, token: u32) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.order(REVOKE_WITHIN, move || Order::Interim(InterimChange::Accept(token)))
    }

    /// Gives the cluster a witness. Ends once that has been tried, and says whether saving waits for it.
    pub fn give_witness(
        &self,
        folder: PathBuf,
    ) -> impl Future<Output = Result<Option<Wait>, Error>> + Send + use<> {
        self.receipt(GIVE_WITNESS_WITHIN, move || Order::Witness(folder.clone()))
            .map_ok(|receipt| receipt.wait)
    }

    /// The next piece of a backup, or the first of a new one. `None` if it has to begin again.
    pub fn back_up(
        &self,
        from: Option<BackupPlace>,
        bytes: usize,
    ) -> impl Future<Output = Result<Option<BackupPiece>, Error>> + Send + use<> {
        self.receipt(BACKUP_PIECE_WITHIN, move || Order::Backup(from.clone(), bytes))
            .map_ok(|receipt| receipt.piece)
    }

    pub fn list(&self, search: Search) -> impl Future<Output = Result<Page, Error>> + Send + use<> {
        self.receipt(PAGE_WITHIN, move || Order::List(search.clone())).map_ok(|receipt| receipt.page)
    }

    /// Marks a node as draining, for the rest of its life. Ends once a majority has synced that, however late.
    pub fn drain(&self, peer: PeerId) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.order(Duration::MAX, move || Order::Drain { peer, may_refuse: false })
    }

    /// The same, but it fails with no leader, or if the nodes that stay could not make a majority.
    pub fn try_drain(&self, peer: PeerId) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.order(DRAIN_WITHIN, move || Order::Drain { peer, may_refuse: true })
    }

    /// Whether this node is a voter, and another can still take its place or its leadership.
    pub fn awaits_successor(&self) -> bool {
        let roster = self.life.roster.borrow();
        let votes = |raft_node| roster.raft_membership.voter_ids().any(|voter| voter == raft_node);
        let leads = self.life.leader_id() == Some(self.life.raft_node);
        let mut staying = roster.live().filter(|record| record.member.can_take_vote());
        let can_succeed = |record: &roster::Record| leads || !votes(command::raft_id_of(&record.member.name));
        self.has_lease() && votes(self.life.raft_node) && staying.any(can_succeed)
    }

    /// Whether the nodes that stay have no majority until one of them has taken this node's vote.
    pub fn must_hand_on_vote(&self) -> bool {
        let roster = self.life.roster.borrow();
        let votes = |raft_node| roster.raft_membership.voter_ids().any(|voter| voter == raft_node);
        let mut staying = roster.live().filter(|record| record.member.can_take_vote());
        votes(self.life.raft_node)
            && replica::needs_leavers(&roster)
            && staying.any(|record| !votes(command::raft_id_of(&record.member.name)))
    }

    /// Whether this node is a voter, and others that are to stay, be they up or lost, have no majority without it.
    pub fn is_vote_needed(&self) -> bool {
        let roster = self.life.roster.borrow();
        roster.raft_membership.voter_ids().any(|voter| voter == self.life.raft_node)
            && replica::needs_leavers_stores(&roster)
            && roster.records.values().any(|it| replica::is_to_stay(&it.member))
            // Once most voters have been stopped on purpose, the whole cluster is stopping.
            && command::is_majority(&roster.raft_membership, |voter| {
                let name = roster.raft_membership.get_node(&voter).map(|it| &it.name);
                name.and_then(|name| roster.record(name)).is_none_or(|it| !it.member.left)
            })
    }

    /// Fails unless a majority of the voters stay, and have all that has been saved.
    pub fn check_copies(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.order(CHECK_COPIES_WITHIN, || Order::CheckCopies)
    }

    pub fn group(&self) -> Group {
        let leader = self.life.leader_id().filter(|raft_node| self.life.lease.hears(*raft_node));
        let roster = self.life.roster.borrow();
        let name =
            |raft_node| roster.raft_membership.get_node(&raft_node).map(|raft_node| raft_node.name.clone());
        let mut voters: Vec<_> = roster.raft_membership.voter_ids().filter_map(name).collect();
        voters.sort();
        let wait = roster.interim.as_ref().map(|interim| interim.wait.clone());
        let lives =
            roster.raft_membership.nodes().filter_map(|(_, it)| Some(&roster.living(&it.name)?.member));
        Group {
            behind: lives.filter(|it| !roster.ready.contains(&it.peer)).map(|it| it.name.clone()).collect(),
            leader: leader.and_then(name),
            voters: wait.as_ref().map_or(voters, |wait| wait.voters.clone()),
            complete: roster.is_complete() && replica::is_spread(&roster) && wait.is_none(),
            wait: roster.wait(),
            witness: roster
                .witness
                .clone()
                .filter(|it| it.authority == self.life.authority)
                .map(|it| it.folder)
                .or_else(|| self.life.witness.clone()),
        }
    }

    /// `None` if this node keeps no store.
    pub fn store_size(&self) -> Option<StoreSize> {
        let store = &self.life.supervisor.replica()?.store;
        Some(StoreSize {
            used: store.machine.used_bytes(),
            limit: self.life.config.store_limit_bytes,
            on_disk: store.file_bytes().iter().sum(),
            disk_free: store.free_bytes(),
        })
    }

    /// Ends this life as one that has drained. If the majority rests on nodes that are leaving, it keeps its vote until
    /// the others are done.
    pub async fn leave_drained(&self, is_retired: bool) {
        let (life, peer) = (self.life.clone(), self.life.config.me.peer);
        if !self.has_lease() {
            return;
        }
        let is_needed = replica::needs_leavers(&life.roster.borrow());
        if is_retired || life.roster.borrow().raft_membership.voter_ids().all(|it| it != life.raft_node) {
            replica::note_drain(&life).await;
        }
        // Others wait to hear this. Its lease ends only after, as orders need its heartbeats.
        let _ = self.order(DRAIN_WITHIN, move || Order::Drained { peer, is_retired }).await;
        life.lease.end();
        if !is_needed {
            return;
        }
        let staying = self.runtime.spawn(async move {
            if let Some(replica) = life.supervisor_of(life.group()).and_then(|it| it.replica()) {
                replica.stay_while_needed().await;
            }
        });
        let _ = staying.await;
    }

    /// Ends this life, so that others need not wait to find out. It takes half a second at most.
    pub async fn leave(self) {
        let peer = self.life.config.me.peer;
        if self.life.lease.end() && self.life.has_joined() {
            // With no leader to tell, the voters find out as they would after a crash.
            let _ = self.order(LEAVE_WITHIN, move || Order::Leave(peer)).await;
        }
    }

    fn order<F>(&self, limit: Duration, order: F) -> impl Future<Output = Result<(), Error>> + Send + use<F>
    where
        F: Fn() -> Order + Send + 'static,
    {
        self.receipt(limit, order).map_ok(drop)
    }

    fn receipt<F>(
        &self,
        limit: Duration,
        order: F,
    ) -> impl Future<Output = Result<Receipt, Error>> + Send + use<F>
    where
        F: Fn() -> Order + Send + 'static,
    {
        let life = self.life.clone();
        let ordering = self.runtime.spawn(async move { timeout(limit, member::order(&life, order)).await });
        async {
            let mut receipt = ordering.await.ok().and_then(Result::ok).ok_or(Error::NoLeader)?;
            receipt.refusal.take().map(Error::NotDone).map_or(Ok(receipt), Err)
        }
    }
}

impl Drop for Control {
    /// Waits for the thread, so that the next life finds the store closed.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn begin(
    life: Arc<Life>,
    store: Option<Store>,
    incoming: Incoming,
    asked: mpsc::UnboundedReceiver<JobRequest>,
) {
    let is_blank = store.as_ref().is_none_or(|store| store.log.vote().is_none());
    let may_found = life.config.found && life.known.is_none() && is_blank;
    if let Some(store) = store.as_ref().filter(|store| !may_found && !store.is_restored()) {
        life.set_cluster(store.cluster.id);
    }
    tokio::task::spawn_blocking(Notes::sweep);
    tokio::spawn(serve::accept(life.clone(), incoming));
    if let Some(store) = store.as_ref().filter(|store| store.is_restored())
        && let Err(why) = replica::found_restored(&life, store).await
    {
        return life.tell(Event::Failed(why));
    }
    let founds =
        may_found && life.supervisor.while_founding(replica::founds(&life, life.config.is_first_start)).await;
    let has_store = founds || store.is_some();
    tokio::spawn(replica::hold_post(life.clone(), life.supervisor.clone(), store, founds));
    tokio::spawn(replica::keep_floor(life.clone()));
    tokio::spawn(member::run(life.clone(), has_store, asked));
}
