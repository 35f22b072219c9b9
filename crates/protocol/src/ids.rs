//! Names for peers, tasks, results and code. None needs a round trip to mint.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const GUEST: u64 = 1 << 63;
const SAVED: u64 = 1 << 62;
/// In the serial of an id that an attempt has minted.
const OF_ATTEMPT: u64 = 1 << 63;
/// It is odd, so multiplying by it keeps numbers apart.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// One life of a node, a client or a session. A process that restarts is a new peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(#[serde(with = "crate::wire::word")] pub u64);

/// What stands for a node's name when the peer is a client.
pub const CLIENT_NAME: &str = "client";

impl PeerId {
    pub const fn node(random: u64) -> Self {
        Self(random & !(GUEST | SAVED))
    }

    /// A client or a session: it has no address, and is reached through the node that it connects to.
    pub const fn guest(random: u64) -> Self {
        Self(random & !SAVED | GUEST)
    }

    pub fn is_guest(self) -> bool {
        self.0 & GUEST != 0
    }
}

/// A task. Every launch mints a new one, so the children of two attempts never share an id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    #[serde(with = "crate::wire::word")]
    pub origin: u64,
    #[serde(with = "crate::wire::word")]
    pub serial: u64,
}

impl TaskId {
    pub fn result(self, index: u32) -> ObjectId {
        ObjectId(Self { origin: self.origin, serial: self.serial.wrapping_add(index.into()) })
    }

    /// Where it stands in its job, by its ancestors' turns and its own. Every retry repeats this.
    pub fn place(self) -> u32 {
        self.serial as u32
    }

    fn is_an_attempts(self) -> bool {
        self.origin & (GUEST | SAVED) == 0 && self.serial & OF_ATTEMPT != 0
    }

    /// It is nearly always true of one node alone.
    pub fn may_be_minted_on(self, node: PeerId) -> bool {
        let series = self.origin >> 30 << 31 | (self.serial & !OF_ATTEMPT) >> 32;
        let ticket = series.wrapping_sub(series_of(node, Ticket::NONE)) & u64::MAX >> 1;
        self.origin == node.0 || self.is_an_attempts() && ticket < 1 << 44
    }

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.origin) << 64 | u128::from(self.serial)).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_be_bytes(bytes);
        Self { origin: (both >> 64) as u64, serial: both as u64 }
    }
}

/// A task's result or a `put` value. A task's results take the serials from its own upwards.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub TaskId);

/// A job, named after its top-level task.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub TaskId);

impl JobId {
    /// The id of the saved job with this key. Equal keys give equal ids, so a table maps only those whose job was retried.
    pub fn saved(key: &[u8]) -> Self {
        let TaskId { origin, serial } = TaskId::from_bytes(BlobId::of(key).0);
        Self(TaskId { origin: origin & !GUEST | SAVED, serial })
    }

    /// Turns a key's id into that of one user's job with the key, and back. Up to format 2, all users shared the first.
    pub fn for_user(self, user: &str) -> Self {
        // Not by the keys' hash, or a key that is the user's name would cancel it out.
        let hash = blake3::derive_key("hopstep: a user's keys", user.as_bytes());
        let mask = TaskId::from_bytes(std::array::from_fn(|index| hash[index]));
        let origin = self.0.origin ^ mask.origin & !(GUEST | SAVED);
        Self(TaskId { origin, serial: self.0.serial ^ mask.serial })
    }

    /// The id of the job that retries this saved one. So all who retry it ask for the same job. Stores hold these.
    pub fn retried(self) -> Self {
        let hash = blake3::derive_key("hopstep: a job's retry", &self.0.to_bytes());
        let TaskId { origin, serial } = TaskId::from_bytes(std::array::from_fn(|index| hash[index]));
        Self(TaskId { origin: origin & !GUEST | SAVED, serial })
    }

    /// The client that began the job, or `None` for a saved job.
    pub fn client(self) -> Option<PeerId> {
        (self.0.origin & SAVED == 0).then_some(PeerId(self.0.origin))
    }

    /// The ref to a saved job's result. Unlike its task's own result, it resolves only once that is on disk.
    pub fn result(self) -> ObjectId {
        self.0.result(1)
    }

    /// The saved job of which this would be the `result`.
    pub fn with_result(ObjectId(id): ObjectId) -> Option<Self> {
        Some(Self(TaskId { serial: id.serial.wrapping_sub(1), ..id })).filter(|job| job.client().is_none())
    }
}

/// The 63 bits that tell one attempt's ids from another's.
fn series_of(node: PeerId, ticket: Ticket) -> u64 {
    node.0.wrapping_mul(SPREAD).wrapping_add(ticket.0) & u64::MAX >> 1
}

/// Mints the ids of one client, worker or attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mint(TaskId);

impl Mint {
    /// Each worker of a peer has 2^40 serials to itself.
    pub fn new(peer: PeerId, worker: WorkerId) -> Self {
        Self(TaskId { origin: peer.0, serial: u64::from(worker.0) << 40 | 1 })
    }

    /// From a worker's mint, that of its attempt at `task`. See journal/870-ids-that-a-retry-can-repeat.md.
    ///
    /// The origin is half of a series. The serial is `OF_ATTEMPT`, the other half, and the place.
    pub fn for_attempt(&self, ticket: Ticket, task: TaskId, depth: u32) -> Self {
        let series = series_of(PeerId(self.0.origin), ticket);
        let above = if depth == 0 { task.origin ^ task.serial } else { task.place().into() };
        let spread = above.wrapping_mul(SPREAD);
        let first_place = (spread ^ spread >> 32).wrapping_mul(SPREAD) >> 33;
        Self(TaskId { origin: series >> 31 << 30, serial: OF_ATTEMPT | series << 32 | first_place })
    }

    pub fn from_first(id: TaskId) -> Self {
        Self(id)
    }

    pub fn task(&mut self, returns: u32) -> TaskId {
        let id = self.0;
        self.0 = id.result(returns.max(1)).0;
        id
    }

    pub fn object(&mut self) -> ObjectId {
        self.task(1).result(0)
    }
}

/// The content hash of a code bundle or of a pickled group of functions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId(#[serde(with = "crate::wire::two_words")] pub [u8; 16]);

impl BlobId {
    pub fn of(content: &[u8]) -> Self {
        let mut id = [0; 16];
        id.copy_from_slice(&blake3::hash(content).as_bytes()[..16]);
        Self(id)
    }
}

/// A worker process, numbered by its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u32);

impl WorkerId {
    /// A client's own Python process, which speaks to its runtime as a worker does.
    pub const CLIENT: Self = Self(0);
}

/// One attempt at a task, numbered by the node that runs it. Never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

impl Ticket {
    /// A client's own code. Each of its launches begins a job.
    pub const CLIENT: Self = Self(1);
    /// Stands for an attempt that has not begun, or has ended.
    pub const NONE: Self = Self(0);
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not an id: ids look like {example}")]
pub struct BadId {
    text: String,
    example: &'static str,
}

impl BadId {
    fn new(text: &str, example: &'static str) -> Self {
        Self { text: text.chars().take(64).collect(), example }
    }
}

impl FromStr for PeerId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        u64::from_str_radix(text, 16).map(Self).map_err(|_| BadId::new(text, "8c41f09be2d7a355"))
    }
}

impl FromStr for TaskId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let hex = |part| u64::from_str_radix(part, 16).ok();
        let parts = text.split_once('-').filter(|(origin, _)| origin.len() == 16);
        parts
            .and_then(|(origin, serial)| Some(Self { origin: hex(origin)?, serial: hex(serial)? }))
            .ok_or_else(|| BadId::new(text, "8c41f09be2d7a355-2a"))
    }
}

impl FromStr for JobId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        text.parse().map(Self)
    }
}

macro_rules! show {
    ($type:ty, |$id:ident| $($format:tt)+) => {
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                let $id = self;
                write!(f, $($format)+)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

show!(PeerId, |id| "{:016x}", id.0);
show!(TaskId, |id| "{:016x}-{:x}", id.origin, id.serial);
show!(ObjectId, |id| "{}", id.0);
show!(JobId, |id| "{}", id.0);
show!(BlobId, |id| "{:032x}", u128::from_be_bytes(id.0));

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_retry_repeats_places_and_never_ids() {
        let task = Mint::new(PeerId::guest(7), WorkerId::CLIENT).task(1);
        let first = |node, ticket| {
            Mint::new(PeerId::node(node), WorkerId(1)).for_attempt(Ticket(ticket), task, 0).object()
        };
        let lost = first(1, 2);
        let mut ids = BTreeSet::from([lost]);
        for (node, ticket) in [1, 2, u64::MAX].into_iter().flat_map(|it| (3..3000).map(move |n| (it, n))) {
            let id = first(node, ticket);
            assert!(id.0.may_be_minted_on(PeerId::node(node)) && !id.0.may_be_minted_on(PeerId::node(3)));
            assert!(ids.insert(id));
            assert_eq!(id.0.place(), lost.0.place());
            assert_eq!(id.0.origin & (GUEST | SAVED), 0);
        }
    }
}
