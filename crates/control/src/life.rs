//! What the tasks of one life of a node share.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopstep_net::{Cluster, Descent, Stage};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Guest, PeerId, Silence};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{mpsc, watch};

use crate::command::{RaftNode, RaftNodeId, Vote, raft_id_of};
use crate::interim::GroupId;
use crate::member::{Known, Lease, VOTERS_FILE};
use crate::replica::{Supervisor, run_interim};
use crate::roster::Roster;
use crate::store::{ClusterId, Notes};
use crate::wire::{Connection, Hello, Purpose, Service};
use crate::{Config, Error, Event, serve};

/// In the data folder.
pub const FOLDER: &str = "control";
/// How long the address that a recovering replica gave outranks the roster's.
const SIGHTING_LASTS: Duration = Duration::from_secs(10);

pub struct Life {
    pub config: Config,
    pub raft_node: RaftNodeId,
    /// Of its credential.
    pub authority: String,
    /// As its cluster file has it.
    pub witness: Option<PathBuf>,
    pub forgoes_witness: bool,
    /// What the folder remembered as this life began.
    pub known: Option<Known>,
    cluster: Mutex<Option<ClusterId>>,
    /// Empty until this life has joined.
    pub roster: watch::Sender<Roster>,
    /// The vote of the newest leader heard of.
    pub leader: watch::Sender<Option<Vote>>,
    pub lease: Lease,
    pub notes: Arc<Notes>,
    /// The token that an operator has written in the data folder.
    pub offered: Mutex<Option<u32>>,
    pub guests: watch::Sender<Vec<Guest>>,
    pub silences: Mutex<Vec<Silence>>,
    pub briefing: Mutex<Vec<Message>>,
    /// The voter that was last asked for the whole cluster's guests, and the last answer.
    pub asked_for_guests: watch::Sender<RaftNodeId>,
    pub all_guests: watch::Sender<Vec<Guest>>,
    /// For the real group.
    pub supervisor: Arc<Supervisor>,
    /// For the interim group that this life is in, or is founding.
    pub interim: watch::Sender<Option<Arc<Supervisor>>>,
    /// The lives that answered on the join list as this node started its cluster again.
    pub invited: Mutex<Vec<PeerId>>,
    /// A cluster that this life was in, and the address at which its backup has been restored.
    pub superseded: watch::Sender<Option<(ClusterId, String)>>,
    /// The replicas that have looked for a leader, and when each last did so with a sealed store.
    sightings: Mutex<HashMap<RaftNodeId, (String, Option<Instant>)>>,
    events: mpsc::UnboundedSender<Event>,
    /// The thread that shakes callers' hands.
    pub listener: Handle,
    /// From when this node first has a replica.
    pub beat_thread: Mutex<Option<Runtime>>,
}

impl Life {
    pub fn new(
        config: Config,
        events: mpsc::UnboundedSender<Event>,
        listener: Handle,
    ) -> Result<Self, Error> {
        let known = Known::read(&config.data_dir.join(FOLDER).join(VOTERS_FILE));
        let authority = config.credential.authority();
        let witness = config.cluster_file.as_ref().map(|file| Cluster::witness_for(file, &authority));
        Ok(Self {
            witness: witness.transpose()?.flatten(),
            forgoes_witness: config
                .cluster_file
                .as_deref()
                .map(Cluster::load)
                .transpose()?
                .is_some_and(|it| it.no_witness),
            authority,
            raft_node: raft_id_of(&config.me.name),
            notes: Notes::of(&config.data_dir, raft_id_of(&config.me.name)).into(),
            config,
            cluster: known.as_ref().and_then(|known| Some(known.seen?.0)).into(),
            known,
            roster: watch::Sender::default(),
            leader: watch::Sender::default(),
            lease: Lease::default(),
            offered: Mutex::default(),
            guests: watch::Sender::default(),
            silences: Mutex::default(),
            briefing: Mutex::default(),
            asked_for_guests: watch::Sender::default(),
            all_guests: watch::Sender::default(),
            supervisor: Supervisor::new(None).into(),
            interim: watch::Sender::default(),
            invited: Mutex::default(),
            superseded: watch::Sender::default(),
            sightings: Mutex::default(),
            events,
            listener,
            beat_thread: Mutex::default(),
        })
    }

    /// Where a replica answers heartbeats. On Raft's thread, a crowd of either would hold up the other.
    pub fn start_beat_thread(&self) -> io::Result<Handle> {
        let runtime = match &mut *self.beat_thread.lock() {
            Some(runtime) => runtime.handle().clone(),
            none => {
                let mut builder = Builder::new_multi_thread();
                none.insert(builder.worker_threads(1).thread_name("control-beats").enable_all().build()?)
                    .handle()
                    .clone()
            }
        };
        Ok(runtime)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.config.data_dir.join(FOLDER).join(name)
    }

    /// `None` on an empty disk, until this life joins. After that it changes only as an interim group ends.
    pub fn cluster(&self) -> Option<ClusterId> {
        *self.cluster.lock()
    }

    /// Its cluster, and those that this was started again from.
    pub fn lineage(&self) -> Vec<ClusterId> {
        let floors = self.supervisors().filter_map(|it| Some(it.floor()?.cluster));
        let known = floors.chain(self.supervisor.store().map(|store| store.cluster));
        known.flat_map(|it| it.origins()).map(|(id, _)| id).chain(self.cluster()).collect()
    }

    pub fn descent(&self, roster: &Roster) -> Descent {
        let restores = roster.interim.as_ref().map_or(&roster.restores, |it| &it.restores);
        Descent { lineage: self.lineage(), restored_from: restores.of.clone(), restored_ms: restores.last_ms }
    }

    pub fn is_superseded(&self) -> bool {
        self.superseded.borrow().as_ref().is_some_and(|(cluster, _)| Some(*cluster) == self.cluster())
    }

    pub fn set_cluster(&self, cluster: ClusterId) {
        *self.cluster.lock() = Some(cluster);
    }

    /// The last log index that this node knows its cluster to have committed.
    pub fn seen(&self) -> Option<u64> {
        let remembered = self.known.as_ref().and_then(|known| known.seen);
        let remembered = remembered.filter(|(cluster, _)| Some(*cluster) == self.cluster());
        let is_real = self.has_joined() && self.group().is_none();
        remembered.map(|(_, index)| index).max(is_real.then(|| self.roster.borrow().version))
    }

    pub fn group(&self) -> GroupId {
        self.roster.borrow().group()
    }

    pub fn has_real_lease(&self) -> bool {
        self.lease.is_held() && self.group().is_none()
    }

    /// Whether this life's interim group has closed or lost its majority, so that nobody should be sent there.
    pub fn is_stranded(&self) -> bool {
        self.roster.borrow().interim.as_ref().is_some_and(|it| it.is_closed || !self.lease.is_held())
    }

    pub fn supervisor_of(&self, group: GroupId) -> Option<Arc<Supervisor>> {
        self.supervisors().find(|it| it.group == group)
    }

    /// The real group's comes first.
    pub fn supervisors(&self) -> impl Iterator<Item = Arc<Supervisor>> + use<> {
        [self.supervisor.clone()].into_iter().chain(self.interim.borrow().clone())
    }

    /// Gives up any post in another interim group than this supervisor's.
    pub fn enter(self: &Arc<Self>, supervisor: Arc<Supervisor>) {
        if supervisor.group.is_none() {
            self.interim.send_replace(None);
        } else if self.supervisor_of(supervisor.group).is_none() {
            run_interim(self, supervisor, false);
        }
    }

    pub fn give_up_post(&self, interim: &Arc<Supervisor>) {
        self.interim.send_if_modified(|post| post.take_if(|it| Arc::ptr_eq(it, interim)).is_some());
    }

    pub fn end(&self) {
        if self.lease.end() {
            self.tell(Event::Evicted);
        }
    }

    pub fn tell(&self, event: Event) {
        // The driver drops its end only when it is stopping.
        let _ = self.events.send(event);
    }

    /// Whether the group had more than one replica when this node last heard.
    pub fn has_fellow_voters(&self) -> bool {
        let roster = self.roster.borrow();
        let voters = roster.raft_membership.voter_ids().count();
        match roster.interim.as_ref().map_or(voters, |interim| interim.wait.voters.len()) {
            0 => self.known.as_ref().is_some_and(|known| known.addresses.len() > 1),
            voters => voters > 1,
        }
    }

    pub fn has_joined(&self) -> bool {
        self.roster.borrow().version > 0
    }

    pub fn is_replica(&self) -> bool {
        self.roster.borrow().raft_membership.get_node(&self.raft_node).is_some()
    }

    /// Takes in committed changes, from whichever node has them.
    pub fn learn(&self, news: Roster) {
        self.roster.send_if_modified(|roster| {
            let is_news =
                news.version > roster.version && (roster.version == 0 || news.group() == roster.group());
            is_news.then(|| self.merge(roster, news)).is_some()
        });
    }

    /// Goes on in the group that has taken over from this life's. `next` is its whole roster.
    pub fn move_to(self: &Arc<Self>, cluster: ClusterId, next: Roster) {
        let Some(took_over) = next.took_over.filter(|it| it.from == self.group()) else { return };
        // An interim group follows the real one, which may since have followed it.
        if self.has_real_lease() || (next.group().is_some() && self.roster.borrow().follows(next.group())) {
            return;
        }
        if self.roster.borrow().version > took_over.version {
            // This life has acted on changes that the next group knows nothing of.
            if !next.is_closed() {
                self.end();
            }
            return;
        }
        self.set_cluster(cluster);
        self.enter(Supervisor::new(next.group()).into());
        self.leader.send_replace(None);
        self.roster.send_modify(|roster| {
            (roster.version, roster.lapses, roster.cancels) = (took_over.at, Vec::new(), Vec::new());
            self.merge(roster, next);
        });
    }

    fn merge(&self, roster: &mut Roster, news: Roster) {
        if roster.version == 0 || news.group() != roster.group() {
            // An interim group that is not taken over takes its count of each name's lives with it.
            let last_interim = news.group().or(news.took_over.and_then(|it| it.from));
            self.tell(Event::Era(
                self.cluster().unwrap_or(0) ^ last_interim.unwrap_or(0),
                self.descent(&news),
            ));
        }
        if news.revoked != roster.revoked {
            self.tell(Event::Revoked(news.revoked.iter().cloned().collect()));
        }
        let notice = |roster: &Roster| roster.wait().map(|wait| wait.notice);
        if notice(&news) != notice(roster) {
            self.tell(Event::SavingWaits(notice(&news)));
        }
        let lapses = news.lapses_since(roster.version);
        // A group that has taken over may have some from before that.
        let known_to = if news.group() == roster.group() { roster.version } else { 0 };
        let cancels = Vec::from_iter(news.cancels_since(known_to).into_iter().map(|(_, order)| order));
        if !cancels.is_empty() {
            self.tell(Event::Cancels(cancels));
        }
        let (was_dedicated, forgotten_to) = (roster.dedicated(), roster.forgotten_to);
        let (changes, forgotten) = roster.merge(news);
        let me = &self.config.me;
        if roster.living(&me.name).is_none_or(|record| record.member.peer != me.peer) {
            self.end();
        }
        if !self.lease.has_ended() {
            changes.into_iter().for_each(|member| self.tell(Event::Member(member)));
            if roster.forgotten_to != forgotten_to {
                self.tell(Event::Forgotten { names: forgotten, lives: roster.lives });
            }
            lapses.into_iter().for_each(|(_, lapse)| self.tell(Event::Lapse(lapse)));
            let dedicated = roster.dedicated();
            if dedicated != was_dedicated {
                self.tell(Event::Dedicated(dedicated));
            }
        }
    }

    pub fn note_leader(&self, vote: Vote) {
        self.leader.send_if_modified(|known| Some(vote) > *known && known.replace(vote) != Some(vote));
    }

    pub fn leader_id(&self) -> Option<RaftNodeId> {
        self.leader.borrow().map(|vote| vote.leader_id.node_id)
    }

    /// A replica can restart at a new address while there is no leader to record it. One that is not sealed, or
    /// that comes while the group works, may be a copy beside its original, so it is only somewhere to ask.
    pub fn note_sighting(&self, name: &str, address: String, is_sealed: bool) {
        let (when, mut sightings) = (is_sealed.then(Instant::now), self.sightings.lock());
        let id = raft_id_of(name);
        let is_open =
            sightings.get(&id).and_then(|(_, at)| *at).is_none_or(|at| at.elapsed() > SIGHTING_LASTS);
        if !self.has_real_lease() && (is_sealed || is_open) {
            sightings.insert(id, (address, when));
        }
    }

    /// Where replicas have been, as far as this node knows.
    pub fn known_addresses(&self) -> Vec<String> {
        let roster = self.roster.borrow();
        let mut addresses: Vec<_> =
            roster.raft_membership.nodes().map(|(_, it)| self.address_in(&roster, it)).collect();
        let voters = roster.interim.iter().flat_map(|interim| &interim.wait.voters);
        addresses.extend(voters.filter_map(|name| Some(roster.living(name)?.member.address.clone())));
        addresses.extend(self.known.iter().flat_map(|known| &known.addresses).cloned());
        addresses.extend(self.sightings.lock().values().map(|(address, _)| address.clone()));
        addresses
    }

    pub fn address_in(&self, roster: &Roster, raft_node: &RaftNode) -> String {
        match self.sightings.lock().get(&raft_id_of(&raft_node.name)) {
            Some((address, Some(when))) if when.elapsed() < SIGHTING_LASTS => address.clone(),
            _ => roster
                .record(&raft_node.name)
                .map_or(&raft_node.address, |record| &record.member.address)
                .clone(),
        }
    }

    pub fn address_of(&self, raft_node: RaftNodeId) -> Option<String> {
        let roster = self.roster.borrow();
        Some(self.address_in(&roster, roster.raft_membership.get_node(&raft_node)?))
    }

    /// A refusal of the credential or the version has the kind `PermissionDenied`.
    pub async fn dial(self: &Arc<Self>, address: &str, purpose: Purpose) -> io::Result<Connection> {
        let mut connection = self.connect(address, &purpose, |_| true).await?;
        connection.send(Hello { cluster: self.cluster(), purpose }).await?;
        Ok(connection)
    }

    /// As `dial`, but it sends no `Hello`. A call that can wait gives up unless it `stays`.
    pub async fn connect(
        self: &Arc<Self>,
        address: &str,
        purpose: &Purpose,
        stays: impl FnMut(Stage) -> bool,
    ) -> io::Result<Connection> {
        Ok(if address == self.config.me.address {
            let (near, far) = Connection::pair();
            serve::spawn(self, far);
            near
        } else {
            // A node with a store may be needed for a majority.
            let can_wait =
                matches!(purpose, Purpose::Join(_) | Purpose::News(..)) && self.supervisor.store().is_none();
            let stream = match can_wait {
                true => hopstep_net::dial_patiently(address, &self.config.credential, stays).await,
                false => hopstep_net::dial(address, &self.config.credential).await,
            };
            let stream = stream.map_err(|why| match why {
                hopstep_net::Error::Refused { .. } => io::Error::new(io::ErrorKind::PermissionDenied, why),
                hopstep_net::Error::Unreachable { ref source, .. } => io::Error::new(source.kind(), why),
                _ => io::Error::other(why),
            })?;
            Connection::Remote(stream.into())
        })
    }

    pub async fn dial_replica(
        self: &Arc<Self>,
        raft_node: RaftNodeId,
        service: Service,
    ) -> io::Result<Connection> {
        let address = self.address_of(raft_node).ok_or(io::ErrorKind::NotFound)?;
        self.dial(&address, Purpose::Replica(self.group(), raft_node, service)).await
    }
}
