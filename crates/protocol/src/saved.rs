//! Saved jobs: what a runtime asks of the control group, and what it hears back.
//!
//! The stored types are the same in builds with and without the debugger.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::survey::CancelOrder;
use crate::{Blob, Call, JobId, ObjectId, Outcome, PeerId};

/// All that is needed to run a job once its client has gone. Its id is `JobId(call.task)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedJob {
    pub call: Call,
    pub user: String,
    /// The code bundle and the function's group.
    pub blobs: Vec<Blob>,
    /// Every value that the call can reach through refs.
    pub objects: Vec<(ObjectId, Outcome)>,
    /// An encoded marker, while a session has the job.
    pub marker: Option<Bytes>,
}

impl SavedJob {
    /// Format 1 has no tenant, and took a job that a task submitted for its node's.
    pub fn known_user(&self) -> Option<&str> {
        Some(&self.user[..]).filter(|user| self.call.options.tenant.client != 0 || *user != "node")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedResult {
    pub outcome: Outcome,
    /// Every value that the outcome can reach through refs.
    pub objects: Vec<(ObjectId, Outcome)>,
}

/// Each request is idempotent, is retried until a leader takes it, and is answered by one `JobStatus`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobRequest {
    /// Saves a job, owned by the asking node, unless its id exists.
    Save(Box<SavedJob>),
    Find(JobId),
    /// Saves a result, if the asking node owns the job. The answer holds the one that counts.
    Finish(JobId, SavedResult),
    Mark(JobId, Option<Bytes>),
    /// Finds owners for the jobs that have none. The answer, under this made-up id, follows all that the asker inherits.
    Inherit(JobId),
    /// Stores the order. The answer comes under this made-up id.
    Cancel(JobId, Box<CancelOrder>),
    /// Counts it, if the asking node owns its job. The answer comes under this made-up id.
    Retry(JobId, Retry),
}

/// A job's top-level task is about to have this attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    pub job: JobId,
    pub attempt: u32,
    pub retries_used: u32,
}

/// What a job's top-level task has had under its earlier owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retries {
    /// The attempts beyond each owner's first.
    pub attempts: u32,
    /// How many of them count against its `max_retries`.
    pub used: u32,
}

impl JobRequest {
    pub fn job(&self) -> JobId {
        match self {
            Self::Save(job) => JobId(job.call.task),
            Self::Find(job)
            | Self::Finish(job, _)
            | Self::Mark(job, _)
            | Self::Inherit(job)
            | Self::Cancel(job, _)
            | Self::Retry(job, _) => *job,
        }
    }
}

/// What a majority of the control group has on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobStatus {
    /// Never saved, or past its retention time.
    Unknown,
    /// Not saved, and why: the store or a disk is full.
    Refused(String),
    Running {
        owner: PeerId,
    },
    Done(SavedResult, Keeping),
    /// Not saved, as an earlier release has stored a job with this key, under the id that all users shared.
    Shared,
    /// The store may say nothing, as its witness shows that it was rolled back or replaced. With those words.
    Outdated(String),
}

/// For whom the store keeps a result, and for at least how much longer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// Formats 1 and 2 did not record it.
    pub user: Option<String>,
    pub lasts: Duration,
}

/// What became of a job that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Submitted {
    Running,
    Ended,
    /// As `JobStatus::Shared`.
    Shared,
}

/// A job that this node must now run: it accepted the job, or the job's owner was evicted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assigned {
    pub job: SavedJob,
    /// How many owners came before this one.
    pub takeovers: u32,
    pub retries: Retries,
}

/// Stands for a user that an earlier format did not record. No user has this name.
pub const UNKNOWN_USER: &str = "";

pub fn forbidden_result(job: JobId, user: &str) -> String {
    match user {
        UNKNOWN_USER => {
            format!("an earlier release saved job {job} without its user: its result needs the oncall role")
        }
        _ => format!("job {job} is {user}'s: its result needs the oncall role"),
    }
}
