//! What the Raft log holds. These types are part of the stored format, so the protocol's go in their `stored` forms.

use std::fmt;
use std::num::ParseIntError;

use hopstep_protocol::saved::{JobRequest, Naming, SavedJob, SavedResult, Subject};
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Blob, BlobId, JobId, Lapse, Member, PeerId, stored};
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::interim::{Handover, Interim, InterimChange};
use crate::store::{ClusterId, error_of};
use crate::witness::{Stamp, WitnessChange};

openraft::declare_raft_types!(pub Types: D = Command, R = Vec<Effect>, Node = RaftNode);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type RaftMembership = alias::StoredMembershipOf<Types>;

/// A node's Raft id. It follows from the name, so it outlasts restarts and disks.
pub type RaftNodeId = u64;

pub fn raft_id_of(name: &str) -> RaftNodeId {
    (u128::from_be_bytes(BlobId::of(name.as_bytes()).0) >> 64) as u64
}

/// Tells apart the stores that one name has had. It is 0 for one that an earlier release sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl StoreId {
    pub fn made_by(life: &Member) -> Self {
        Self(life.peer.0)
    }
}

/// A voter or a learner, and the address that it had when it became one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(String, String)", try_from = "(String, String)")]
pub struct RaftNode {
    pub name: String,
    pub address: String,
    pub store: StoreId,
}

impl RaftNode {
    pub fn of(member: &Member) -> Self {
        Self { name: member.name.clone(), address: member.address.clone(), store: StoreId::made_by(member) }
    }
}

/// Formats 1 to 4 have two texts here, inside Raft's own types. So the store's id follows the address, after a null.
impl From<RaftNode> for (String, String) {
    fn from(RaftNode { name, address, store: StoreId(id) }: RaftNode) -> Self {
        (name, if id == 0 { address } else { format!("{address}\0{id:x}") })
    }
}

impl TryFrom<(String, String)> for RaftNode {
    type Error = ParseIntError;

    fn try_from((name, rest): (String, String)) -> Result<Self, Self::Error> {
        let (address, id) = rest.rsplit_once('\0').unwrap_or((&rest, "0"));
        Ok(Self { name, address: address.into(), store: StoreId(u64::from_str_radix(id, 16)?) })
    }
}

/// Whether `has` holds for a majority of the voters, and during a change, of both the old and the new.
pub fn is_majority(raft_membership: &RaftMembership, has: impl Fn(RaftNodeId) -> bool) -> bool {
    let sets = raft_membership.get_joint_config();
    !sets.is_empty()
        && sets.iter().all(|set| set.iter().filter(|raft_node| has(**raft_node)).count() * 2 > set.len())
}

/// Times are milliseconds on the group's clock, as the leader read it, so that every replica applies the same.
/// Before the first `StartClock`, as in format 1, they are since 1970 by the leader's wall clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// As formats 1 to 3 wrote it.
    PlainJoin(stored::PlainMember),
    /// As formats 1 to 6 wrote it.
    Evict(Vec<PeerId>),
    /// Its jobs wait for the next `Sweep`, as the other nodes may be stopping too.
    Leave(PeerId),
    /// The voters' lives that have caught up.
    Ready(Vec<PeerId>),
    Revoke(String),
    /// Drops old results and unused code, and finds owners for jobs that have none.
    Sweep {
        now_ms: u64,
        retention_ms: u64,
    },
    /// As formats 1 and 2 wrote it. It counts whoever sent it, and whenever.
    UncheckedWork {
        now_ms: u64,
        work: Work,
    },
    /// Sets the group's clock going, unless it is.
    StartClock,
    Lapse(#[serde(with = "stored")] Vec<Lapse>),
    /// As formats 1 to 4 wrote it. It forgets the node's size.
    Drain(PeerId),
    /// It counts only if its asker is a member, and no later batch of theirs has.
    Work {
        now_ms: u64,
        batch: u64,
        work: Work,
    },
    /// Takes in the lives of the group before. Only an interim group's has the second part.
    TakeOver(Box<Handover>, Option<Box<Interim>>),
    /// Only in an interim group's log.
    Interim(InterimChange),
    Join(#[serde(with = "stored")] Member),
    /// Drops the names whose lives ended by this log index, except those of replicas.
    Forget(u64),
    BeginDrain(PeerId),
    /// A `Leave` that cuts nothing short.
    Drained(PeerId),
    /// A `Drained` that an operator ordered. From format 7.
    Retired(PeerId),
    /// As formats 7 and 8 wrote it: an `Evict` of which some were not seen to have ended.
    EvictSilent {
        peers: Vec<PeerId>,
        silent: Vec<PeerId>,
    },
    /// An entry that the witness can name. From format 8, as is the next.
    Stamped {
        stamp: Stamp,
        /// One that the witness has on its disk, so it will never name an earlier.
        noted: Option<Stamp>,
        command: Option<Box<Command>>,
    },
    Witness(WitnessChange),
    /// An `EvictSilent` that counts flaps. From format 9.
    EvictAndCount {
        peers: Vec<PeerId>,
        silent: Vec<PeerId>,
        /// The silent ones that had only lately joined.
        brief: Vec<PeerId>,
    },
}

impl Command {
    pub fn stamped(command: Option<Self>, noted: Option<Stamp>) -> Self {
        Self::Stamped { stamp: Stamp::new(), noted, command: command.map(Box::new) }
    }

    pub fn work_mut(&mut self) -> Option<&mut Work> {
        match self {
            Self::Work { work, .. } | Self::UncheckedWork { work, .. } => Some(work),
            Self::Stamped { command, .. } => command.as_mut()?.work_mut(),
            _ => None,
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Work { work, .. } | Self::UncheckedWork { work, .. } => {
                write!(f, "{} requests from {}", work.requests.len(), work.asker)
            }
            Self::Stamped { command: Some(command), .. } => command.fmt(f),
            other => fmt::Debug::fmt(other, f),
        }
    }
}

/// The restores that a store's state has been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restores {
    /// The clusters that were backed up.
    pub of: Vec<ClusterId>,
    /// By the wall clock, as two restores of one backup share no other.
    pub last_ms: u64,
}

/// One node's batch of requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    pub asker: PeerId,
    /// The code that the asker does not expect the store to have.
    #[serde(with = "stored")]
    pub blobs: Vec<Blob>,
    pub requests: Vec<Request>,
}

/// A `JobRequest` without code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// As formats 1 to 8 wrote it.
    Save(Box<Packed>),
    Find(JobId),
    /// As formats 1 to 8 wrote it. It keeps nothing of the job but its result.
    Finish(JobId, #[serde(with = "stored")] SavedResult),
    Mark(JobId, Option<bytes::Bytes>),
    /// Changes nothing, but goes through the log, and is followed by any `Sweep` that jobs wait for. The answer
    /// encloses the job if the asker owns it.
    Claim(JobId),
    /// From format 6.
    Cancel(JobId, #[serde(with = "stored")] CancelOrder),
    /// From format 9.
    Retry {
        name: JobId,
        job: JobId,
        attempt: u32,
        retries_used: u32,
    },
    /// From format 9, as are the next two.
    Submit(Box<Packed>, #[serde(with = "stored")] Naming),
    /// With its error in words, so that applying it reads no pickle.
    End(JobId, #[serde(with = "stored")] SavedResult, Option<String>),
    /// Changes nothing.
    Describe(JobId, #[serde(with = "stored")] Subject),
}

impl Request {
    pub fn of(request: &JobRequest) -> Self {
        match request.clone() {
            JobRequest::Save(mut job) => {
                let blobs = job.blobs.drain(..).map(|blob| blob.id).collect();
                let naming = std::mem::take(&mut job.naming);
                Self::Submit(Box::new(Packed { job: *job, blobs }), naming)
            }
            JobRequest::Find(job) => Self::Find(job),
            JobRequest::Finish(job, result) => {
                let error = error_of(&result.outcome);
                Self::End(job, result, error)
            }
            JobRequest::Describe(name, subject) => Self::Describe(name, subject),
            JobRequest::Mark(job, marker) => Self::Mark(job, marker),
            JobRequest::Inherit(job) => Self::Claim(job),
            JobRequest::Cancel(job, order) => Self::Cancel(job, *order),
            JobRequest::Retry(name, it) => {
                Self::Retry { name, job: it.job, attempt: it.attempt, retries_used: it.retries_used }
            }
        }
    }

    pub fn job(&self) -> JobId {
        match self {
            Self::Save(packed) | Self::Submit(packed, _) => packed.id(),
            Self::Find(job)
            | Self::Finish(job, _)
            | Self::End(job, ..)
            | Self::Describe(job, _)
            | Self::Mark(job, _)
            | Self::Claim(job)
            | Self::Cancel(job, _)
            | Self::Retry { name: job, .. } => *job,
        }
    }
}

/// A job that names its code instead of holding it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed {
    #[serde(with = "stored")]
    pub job: SavedJob,
    pub blobs: Vec<BlobId>,
}

impl Packed {
    pub fn id(&self) -> JobId {
        JobId(self.job.call.task)
    }
}

/// What applying one `Request` did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Nothing,
    /// This very job or result is now the stored one.
    Stored,
    /// The job names code that the store lacks.
    NeedsCode,
}

/// The length of a value's encoding. Payloads are not read.
pub fn size_of<T: Serialize>(value: &T) -> u64 {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every message has an encoding") as u64
}
