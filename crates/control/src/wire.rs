//! What nodes say to each other about the control group, and the connections that carry it.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use hopstep_net::Stream;
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{JobStatus, Page, Search};
use hopstep_protocol::{Blob, Guest, Lapse, Member, PeerId, Silence};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::command::{LogId, RaftMembership, RaftNode, RaftNodeId, Restores, StoreId, Vote, Work, size_of};
use crate::interim::{GroupId, InterimChange};
use crate::roster::Roster;
use crate::store::{Branch, ClusterId, Digest, Lineage, Pending, Seal, blocking};
use crate::{BackupPiece, BackupPlace, Wait};

/// Larger messages are encoded and decoded off the control thread, which must keep answering heartbeats.
const INLINE_BYTES: u64 = 1 << 20;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);
/// A joiner spends this long at most on a `Welcome::Copy`.
pub const COPY_WITHIN: Duration = Duration::from_secs(1);

/// The first message of a connection.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    /// `None` from a node with an empty disk that has not yet joined.
    pub cluster: Option<ClusterId>,
    pub purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
pub enum Purpose {
    /// Answered by a `Welcome`. After `Joined`, the joiner hangs up once it has its lease.
    Join(Box<Joiner>),
    /// From a founder, or a replica with no leader. Answered by a `ReplicaStatus`; a `Floor` may follow,
    /// with any `Handover`.
    Recover { asker: RaftNode, is_sealed: bool },
    /// From a life with this group and version of its roster, to any node. Answered by `News`.
    News(GroupId, u64),
    /// To a member of an interim group, which answers with that group's last `Roster`.
    CloseInterim,
    /// From a cluster that has gone on without another, and is at this address. It has no answer.
    /// A node passes it on to the voters that it knows, unless it `is_relayed`.
    Supersede { old: Superseded, by: String, is_relayed: bool },
    /// For the replica with this id in this group, and no other.
    Replica(GroupId, RaftNodeId, Service),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Superseded {
    /// The clusters that were backed up, any that were started again from those, and any earlier restore.
    Restored(Restores),
    /// Only this one, from which the caller's was started again.
    Restarted(ClusterId),
}

#[derive(Serialize, Deserialize)]
pub enum News {
    Since(Box<Roster>),
    /// The whole roster of the group that has taken over from the asker's, and its cluster.
    Moved(ClusterId, Box<Roster>),
    /// The node has a lease from a group that has not.
    OtherGroup(GroupId),
    OtherCluster,
}

#[derive(Serialize, Deserialize)]
pub struct Joiner {
    pub member: Member,
    /// The end of its store's log.
    pub log: Option<LogId>,
    pub branch: Branch,
    /// By its store's own log.
    pub is_voter: bool,
    /// Of its store, if that is sealed.
    pub store: Option<StoreId>,
    /// It has no floor, and so may still join a cluster that was restarted from its own.
    pub may_follow: bool,
    /// Its join list led here, or its store is a copy.
    pub is_directed: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Service {
    /// `Beat`s one way and `Pulse`s the other.
    Heartbeat { name: String, peer: PeerId },
    /// Each `Order` is answered by a `Receipt`. A follower passes them on, unless they were relayed.
    Orders { relayed: bool },
    /// From the leader: each pair of lists, of peers to condemn and of ports to try, is answered by a `Report`.
    Reports,
    /// To the leader, which answers with a `Floor`.
    Floor { peer: PeerId, store: Option<StoreId> },
    /// For that store, and no other of its name, from a replica on that branch.
    Raft(StoreId, Branch),
}

#[derive(Serialize, Deserialize)]
pub enum Welcome {
    Joined {
        floor: Box<Floor>,
        /// Since the version that answered any `Copy`.
        roster: Box<Roster>,
    },
    AskAt(String),
    /// Another life has the name, and was or was not heard from just now.
    Taken {
        address: String,
        is_heard: bool,
    },
    OtherCluster,
    /// This cluster was restarted from the joiner's, without the last entries of the joiner's store.
    LeftBehind,
    /// The same, but its voters had been rolled back, and no operator has given those entries up.
    Forked,
    /// What has to be mended first.
    NotYet(String),
    /// Others are ahead of it. Another `Welcome` follows within about this time.
    Queued(Duration),
    /// It must answer each of these for this long. Another `Welcome` follows each answer.
    Quarantined(Duration),
    /// It answers with the version of the roster that it got there, or 0. Another `Welcome` follows.
    Copy(Original),
}

/// A member from which to copy the roster.
#[derive(Serialize, Deserialize)]
pub struct Original {
    pub address: String,
    pub cluster: ClusterId,
    pub group: GroupId,
}

/// How far the group is known to have got. A node takes no part in Raft until it has one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub cluster: Lineage,
    pub branch: Branch,
    /// The node follows no leader older than this, whatever it has forgotten.
    pub vote: Vote,
    /// It votes for no candidate whose log is older than this, itself included.
    pub log: Option<LogId>,
}

impl Floor {
    /// For the founder of a group.
    pub fn first(cluster: Lineage, founder: RaftNodeId) -> Self {
        Self { cluster, branch: Branch::default(), vote: Vote::new(0, founder), log: None }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub name: String,
    pub peer: PeerId,
    pub never_votes: bool,
    pub cluster: Option<ClusterId>,
    pub disk: Option<Disk>,
    /// How often this life has closed its store.
    pub opening: u64,
    /// The clusters that its own was restarted from.
    pub origins: Vec<ClusterId>,
    pub has_been_member: bool,
    /// It has yet to decide whether it starts a cluster.
    pub may_found: bool,
    /// The last log index that it knows to have been committed.
    pub seen: Option<u64>,
    /// From the real group.
    pub has_lease: bool,
    pub interim: Option<InterimState>,
    /// Goes into each token for its store, so that one can be spent.
    pub salt: u64,
    /// The tokens that an operator has given to it or to its interim group.
    pub accepted: Vec<u32>,
    /// Where it knows or has heard of replicas.
    pub addresses: Vec<String>,
    /// Its join list, if its store names fewer than five voters.
    pub listed: Vec<String>,
}

/// An interim group that can still say who its members are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InterimState {
    Serving,
    Closed,
}

impl ReplicaStatus {
    pub fn is_sealed_in(&self, cluster: ClusterId) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.cluster.id == cluster && disk.seal == Seal::Whole)
    }
}

/// What a replica's store holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Disk {
    pub id: StoreId,
    pub cluster: Lineage,
    pub branch: Branch,
    pub vote: Option<Vote>,
    pub log: Option<LogId>,
    pub raft_membership: RaftMembership,
    pub seal: Seal,
    /// If it counts as a copy, that may be because it came from a backup.
    pub may_be_restored: bool,
    /// Raft has it, so its log may grow at any moment.
    pub is_in_use: bool,
    /// It has had a leader's floor since it was opened.
    pub is_running: bool,
    /// It is known to hold all that its voter has acknowledged, so it was not rolled back.
    pub is_intact: bool,
    /// It is known not to.
    pub is_behind: bool,
    /// Its node was drained, and the cluster went on.
    pub is_drained: bool,
    /// The last entry that its machine remembers it to have had.
    pub noted: Option<LogId>,
    /// As of the end of its log. It is empty between the peers' floor and a leader's.
    pub former_voters: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
pub struct Beat {
    /// The version of the sender's roster.
    pub seen: u64,
    /// Only when they have changed.
    pub guests: Option<Vec<Guest>>,
    /// Asks for `Pulse::Guests`. A connection of its own would cost the voter a handshake each time.
    pub wants_guests: bool,
    pub silences: Vec<Silence>,
}

#[derive(Serialize, Deserialize)]
pub enum Pulse {
    /// Answers a beat. If it vouches, this voter will not condemn the sender before its lease ends.
    Ack {
        vouches: bool,
        /// The next answer may take long, and a new connection would take longer.
        is_swamped: bool,
    },
    News(Box<Roster>),
    /// As `News::Moved`. Nothing follows it.
    Moved(ClusterId, Box<Roster>),
    Leader(Vote),
    /// Those of the whole cluster.
    Guests(Vec<Guest>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub suspects: Vec<PeerId>,
    /// Those for whom this voter will never vouch again.
    pub condemned: Vec<PeerId>,
    /// The suspects at whose addresses nothing listens.
    pub ended: Vec<PeerId>,
    pub lapses: Vec<Lapse>,
    pub free_bytes: u64,
    pub progress: Progress,
}

/// How far a replica has got.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub is_sealed: bool,
    pub applied: Option<u64>,
    /// It was read after `applied`.
    pub digest: Option<Digest>,
    /// The most that has arrived of a snapshot, in any try.
    pub received_bytes: u64,
    pub is_installing: bool,
    /// How late its timers have lately fired.
    pub lateness: Duration,
    pub is_swamped: bool,
    /// While saving waits for the witness: it can read and write that.
    pub reaches_witness: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// With `inherited_after`, it also asks for the jobs past that serial that the asker has taken over.
    Work {
        work: Work,
        /// It rises with each that the asker sends.
        batch: u64,
        inherited_after: Option<u64>,
    },
    Revoke(String),
    Leave(PeerId),
    Drained {
        peer: PeerId,
        is_retired: bool,
    },
    /// It is refused unless a majority of the voters stay, and have the whole log.
    CheckCopies,
    Drain {
        peer: PeerId,
        may_refuse: bool,
    },
    Interim(InterimChange),
    /// Asks for about this many bytes from that place, or from the start of a new backup.
    Backup(Option<BackupPlace>, usize),
    Witness(PathBuf),
    List(Search),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Receipt {
    /// Why the order was not carried out. For `Work`, that is the witness's word.
    pub refusal: Option<String>,
    /// One for each request.
    pub answers: Vec<Answer>,
    /// Stored jobs that the asker owns, and their code.
    pub owned: Vec<Pending>,
    pub blobs: Vec<Blob>,
    /// The leader's, if there are any such jobs.
    pub briefing: Vec<Message>,
    /// The last serial that the search for inherited jobs covered, and whether more are left.
    pub inherited_to: Option<(u64, bool)>,
    pub retention: std::time::Duration,
    /// `None` if this replica does not have the backup that was asked for.
    pub piece: Option<BackupPiece>,
    pub page: Page,
    /// After `Order::Witness`, as the asker's roster may be behind.
    pub wait: Option<Wait>,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// The request's own job or result is the stored one.
    Stored,
    Status(JobStatus),
    NeedsCode,
    /// Ask again: this receipt is full, or there is no disk space for a result yet.
    Later,
}

pub enum Connection {
    Remote(Box<Stream>),
    /// To this same node.
    Local(mpsc::Sender<Bytes>, mpsc::Receiver<Bytes>),
}

impl Connection {
    pub fn pair() -> (Self, Self) {
        let ((to_far, from_near), (to_near, from_far)) = (mpsc::channel(4), mpsc::channel(4));
        (Self::Local(to_far, from_far), Self::Local(to_near, from_near))
    }

    /// Moves it to the current runtime.
    pub fn adopt(self) -> io::Result<Self> {
        match self {
            Self::Remote(stream) => Ok(Self::Remote(stream.adopt()?.into())),
            local => Ok(local),
        }
    }

    /// Drop the connection if this is cut short.
    pub async fn send<T: Serialize + Send + Sync + 'static>(&mut self, message: T) -> io::Result<()> {
        let frame = encode(message).await?;
        match self {
            Self::Remote(stream) => stream.writer.send(&frame).await,
            Self::Local(out, _) => out.send(frame.into()).await.map_err(|_| io::ErrorKind::BrokenPipe.into()),
        }
    }

    /// The same for several, in one write.
    pub async fn send_all<T: Serialize + Send + Sync + 'static>(
        &mut self,
        messages: Vec<T>,
    ) -> io::Result<()> {
        let mut frames = Vec::new();
        for message in messages {
            match self {
                Self::Remote(_) => frames.push(encode(message).await?),
                Self::Local(..) => self.send(message).await?,
            }
        }
        match self {
            Self::Remote(stream) => stream.writer.send_all(&frames).await,
            Self::Local(..) => Ok(()),
        }
    }

    /// Cancel-safe for messages of up to `INLINE_BYTES`.
    pub async fn recv<T: DeserializeOwned + Send + 'static>(&mut self) -> io::Result<T> {
        let frame = match self {
            Self::Remote(stream) => stream.reader.recv().await?,
            Self::Local(_, frames) => frames.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?,
        };
        decode(frame).await
    }

    /// The other end of `call_while_heard`. It sends an empty frame now and then while a message is arriving.
    pub async fn recv_aloud<T: DeserializeOwned + Send + 'static>(&mut self) -> io::Result<T> {
        let Self::Remote(stream) = self else { return self.recv().await };
        let mut arrived = 0;
        loop {
            if let Ok(frame) = tokio::time::timeout(PROGRESS_EVERY, stream.reader.recv()).await {
                return decode(frame?).await;
            }
            if std::mem::replace(&mut arrived, stream.reader.buffered()) != arrived {
                stream.writer.send(&[]).await?;
            }
        }
    }

    /// Gives up only after `silence` with no sign of progress, so a large message gets through a slow link.
    pub async fn call_while_heard<T, R>(&mut self, message: T, silence: Duration) -> io::Result<R>
    where
        T: Serialize + Send + Sync + 'static,
        R: DeserializeOwned + Send + 'static,
    {
        let Self::Remote(stream) = self else { return within(silence, self.call(message)).await };
        let (frame, Stream { reader, writer }) = (encode(message).await?, &mut **stream);
        let answer = async {
            loop {
                let frame = within(silence, reader.recv()).await?;
                if !frame.is_empty() {
                    return Ok(frame);
                }
            }
        };
        decode(tokio::try_join!(writer.send(&frame), answer)?.1).await
    }

    pub async fn call<T, R>(&mut self, message: T) -> io::Result<R>
    where
        T: Serialize + Send + Sync + 'static,
        R: DeserializeOwned + Send + 'static,
    {
        self.send(message).await?;
        self.recv().await
    }
}

async fn encode<T: Serialize + Send + Sync + 'static>(message: T) -> io::Result<Vec<u8>> {
    let size = size_of(&message);
    let encode = move || Ok(postcard::to_extend(&message, Vec::with_capacity(size as usize))?);
    if size > INLINE_BYTES { blocking(encode).await } else { encode().map_err(io::Error::other) }
}

async fn decode<T: DeserializeOwned + Send + 'static>(frame: Bytes) -> io::Result<T> {
    let is_large = frame.len() as u64 > INLINE_BYTES;
    let decode = move || Ok(postcard::from_bytes(&frame)?);
    if is_large { blocking(decode).await } else { decode().map_err(io::Error::other) }
}

pub async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}

/// Pauses between tries, which start short so that a cluster forms quickly.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    const FIRST: Duration = Duration::from_millis(2);
    const LONGEST: Duration = Duration::from_millis(250);

    pub fn next_pause(&mut self) -> Duration {
        self.0 = (self.0 * 2).clamp(Self::FIRST, Self::LONGEST);
        self.0
    }

    pub async fn pause(&mut self) {
        tokio::time::sleep(self.next_pause()).await;
    }
}
