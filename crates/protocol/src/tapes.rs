//! Tapes: what a node keeps of a recorded task, so that it can be run again (journal/1160).
//!
//! A kept file holds a `Recording`, whose scripts hold `Entry`s. A test pins their bytes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Blob, BlobId, Filter, Function, JobId, Labels, ObjectId, Outcome, Payload, TaskId, Ticket};

/// The most that one task's script may take. Large values do not count, as its node holds those.
pub const MAX_SCRIPT_BYTES: usize = 32 << 20;

/// Whether a call is recorded. A child that says nothing is as its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Taping {
    #[default]
    Unasked,
    On,
    Off,
    /// The call's arguments are a `Playback`.
    Replay,
}

impl Taping {
    /// Of the lowest two.
    #[inline]
    pub fn from_bits(bits: u8) -> Self {
        [Self::Unasked, Self::On, Self::Off, Self::Replay][usize::from(bits & 3)]
    }
}

/// One thing that a task has learnt or done. Its *script* is a run of these, each after a key that says where.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry<'a> {
    Float(f64),
    Int(i64),
    Bytes(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Pickle(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Id(TaskId),
    /// A large value has no bytes here.
    Got(Cow<'a, [Outcome]>),
    Ready(Cow<'a, [u32]>),
    TimedOut,
    Saved(Result<(), String>),
    SavedAsShared,
    Nodes(Cow<'a, [String]>),
    /// A launch, or a `put` if it has no function. Of a large pickle there is only a hash.
    Made {
        function: &'a str,
        #[serde(serialize_with = "as_bytes")]
        pickle: &'a [u8],
        deps: Cow<'a, [ObjectId]>,
    },
    Resources(Vec<(String, String, crate::actors::Resources)>),
    /// What a look-up has found, as in `ActorReply::Handle`.
    Actor(Option<(TaskId, Bytes)>),
}

/// What a key begins with. Kept files depend on these numbers.
#[derive(Clone, Copy)]
pub enum Kind {
    Get = 1,
    Check,
    Wait,
    Submit,
    Nodes,
    Resources,
    Made,
    JobId,
    Numpy,
    Reading,
    Gauss,
    Actor,
    Closure,
}

#[inline]
pub fn key(kind: Kind, words: impl IntoIterator<Item = u64>) -> u64 {
    let mix = |key: u64, word: u64| (key.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    words.into_iter().fold(kind as u64, mix)
}

#[inline]
pub fn key_of_refs(kind: Kind, refs: &[ObjectId]) -> u64 {
    key(kind, refs.iter().flat_map(|id| [id.0.origin, id.0.serial]))
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// From the worker of a recorded attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Taped {
    /// It has read this large value.
    Read(Ticket, ObjectId),
    /// Just before `Finished`.
    Ended(Ticket, Take),
}

/// The worker's part of a tape.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Take {
    /// `None` if it was too large.
    pub script: Option<Bytes>,
    /// Since 1970.
    pub started: Duration,
    pub ended: Duration,
    /// The first of the ids that it has minted, and how many.
    pub minted: Option<(TaskId, u64)>,
    pub launches: u32,
}

/// A question in a survey.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wanted {
    /// The rows of the newest top-level tasks that the asker may see.
    Finished,
    /// The same, but for each job the outermost task that passes.
    Matching(Filter),
    Rows(JobId),
    /// The rows of those that have launched anything, with no arguments or results.
    Parents(JobId),
    /// The rows of the task that has this result, and of the one that minted its id.
    Maker(ObjectId),
    Task(TaskId),
    Job(JobId),
}

/// A node's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Found {
    pub rows: Vec<Row>,
    /// The rows that did not fit.
    pub omitted: u64,
    pub recording: Recording,
    /// The nodes that have lately taken their tapes with them, and how long ago.
    pub lost: Vec<(String, Duration)>,
    /// Those of these attempts, by task and number, that failed in a way that is tried again.
    pub retried: Vec<(TaskId, u32)>,
}

/// One attempt that has ended. Any text may hold control codes.
///
/// `L` is another type only while a file from before labels is read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row<L = Labels> {
    pub task: TaskId,
    pub job: JobId,
    pub depth: u32,
    pub parent: Option<crate::TaskDigest>,
    pub minted: Option<(TaskId, u64)>,
    pub launches: u32,
    pub user: SmolStr,
    pub function: String,
    pub args: String,
    /// Its result or its error, in short.
    pub outcome: Result<String, String>,
    pub attempt: u32,
    pub node: String,
    pub pid: Option<u32>,
    /// Its start and its end since 1970, if it ended by itself.
    pub times: Option<[Duration; 2]>,
    /// How long before the question it came to its node, and ended.
    pub ages: [Duration; 2],
    pub labels: L,
}

impl Row {
    pub fn has_minted(&self, id: TaskId) -> bool {
        self.minted.is_some_and(|(first, count)| is_among(id, first, count))
    }
}

/// Whether the id is one of so many from `first`.
pub fn is_among(id: TaskId, first: TaskId, count: u64) -> bool {
    id.origin == first.origin && id.serial.wrapping_sub(first.serial) < count
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tape<L = Labels> {
    pub row: Row<L>,
    /// False if some of it was too large to keep.
    pub is_whole: bool,
    pub code: BlobId,
    pub function: Function,
    pub name: Option<Box<str>>,
    pub env: BTreeMap<String, String>,
    pub trace: BTreeMap<String, String>,
    pub milli_cpus: u32,
    pub returns: u32,
    pub args: Payload,
    /// Here and in `outcomes`, a large value has no bytes.
    pub deps: Vec<(ObjectId, Outcome)>,
    pub script: Bytes,
    /// Each result, or one error.
    pub outcomes: Vec<Outcome>,
}

/// Tapes, with the code and the large values that they name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recording<L = Labels> {
    pub tapes: Vec<Tape<L>>,
    pub blobs: BTreeMap<BlobId, Blob>,
    pub values: BTreeMap<ObjectId, Outcome>,
}

/// The arguments of a call that runs a tape. Its result is the first difference, as an `Option<String>`.
#[cfg(feature = "debugger")]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Playback {
    pub tape: Tape,
    pub values: BTreeMap<ObjectId, Outcome>,
    /// `None` for a run that nobody sees, and that is only compared.
    pub stop: Option<(crate::debug::StepId, Halt)>,
}

/// Where a run from a tape first stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    Entry,
    /// The same place, for `into`.
    Into,
    Return,
    Launch(TaskId),
}
