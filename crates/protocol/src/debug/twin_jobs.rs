//! What keeps a retry's saved job from starting beside the paused job that it repeats.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::AttemptAt;
use crate::{JobId, Origin};

/// A standing order to every node, for a job that a task submitted and that has a stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub job: JobId,
    /// As `Marker::account`.
    pub account: JobId,
    pub origin: Origin,
    /// Of its top-level call. Empty if that had ended before the session came.
    pub leaves: Leaves,
    /// The twins that had started before their owners had this order.
    pub started: BTreeSet<JobId>,
    /// The depth and function of each task that must not start in those.
    pub tasks: BTreeSet<(u32, String)>,
    pub standstill: Standstill,
}

/// Which of the twins' running tasks stand still.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standstill {
    /// The depth and function of each task that is paused now, and its `Fingerprint::digest`.
    pub paused: BTreeMap<AttemptAt, ((u32, String), u64)>,
    /// As `Twins::equal`. Any other twin may be unrelated production, so unless it is marked, only its equal calls do.
    pub equal: BTreeSet<JobId>,
}

/// Hashes of the numbers and strings in a call, and one of the whole call.
pub type Leaves = BTreeSet<u32>;

/// What one node has of a guarded job's twins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twins {
    pub started: BTreeSet<JobId>,
    /// Those of them whose calls are the guarded job's own.
    pub equal: BTreeSet<JobId>,
    /// One that it holds back, or a task of which it does.
    pub waiting: Option<JobId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GuardNotice {
    /// From a job's owner, as the session first marks it.
    Leaves(JobId, Leaves),
    /// Whenever that changes.
    Twins(JobId, Twins),
    /// It has taken a peer's copy of the guards, which may be out of date.
    Borrowed,
    /// Work that no pause may hold up waits for a twin of this job.
    Release(JobId),
}
