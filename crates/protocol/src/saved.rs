//! Saved jobs: what a runtime asks of the control group, and what it hears back.
//!
//! The stored types are the same in builds with and without the debugger.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::survey::CancelOrder;
use crate::{Blob, Call, Filter, JobId, Labels, ObjectId, Outcome, PeerId};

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
    /// Only on its way to the store, which keeps it apart.
    pub naming: Naming,
}

/// What a job's id was made from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// As a listing shows it.
    pub key: Option<String>,
    /// The failed or cancelled job whose key it takes over. Its id is that one's `retried`.
    pub retry_of: Option<JobId>,
}

/// The start of a text that a listing shows.
pub fn clipped(text: &str) -> String {
    const MOST_BYTES: usize = 1024;
    if text.len() <= MOST_BYTES {
        return text.into();
    }
    format!("{}...", &text[..text.floor_char_boundary(MOST_BYTES - 3)])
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
    /// The answer comes under this made-up id.
    Describe(JobId, Subject),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Job(JobId),
    /// With its call, if it has failed and has yet to be retried.
    Call(JobId),
    /// The job that is now named by the key from which this user's id was made.
    Key(JobId, String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub row: JobRow,
    /// Whether the store has the call of this job that has ended.
    pub is_kept: bool,
    pub call: Option<SavedJob>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobState {
    Running,
    Succeeded,
    Failed,
    Cancelled,
}

impl JobState {
    pub const ALL: [Self; 4] = [Self::Running, Self::Succeeded, Self::Failed, Self::Cancelled];

    pub fn name(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
        }
    }
}

/// A saved job in a listing. Formats 1 to 8 kept no key, and no function or labels of a job that had ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRow {
    pub job: JobId,
    pub user: Option<String>,
    pub key: Option<String>,
    pub function: Option<String>,
    pub labels: Labels,
    pub state: JobState,
    pub error: Option<String>,
    /// Since it ended, by the group's clock.
    pub age: Option<Duration>,
    pub retry_of: Option<JobId>,
    pub retried_as: Option<JobId>,
}

/// Which saved jobs to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    pub user: Option<String>,
    pub function: Option<String>,
    pub state: Option<JobState>,
    pub filter: Filter,
    /// The last page's `next`.
    pub from: Option<u64>,
}

impl Search {
    pub fn keeps(&self, row: &JobRow) -> bool {
        (self.user.is_none() || self.user == row.user)
            && (self.function.is_none() || self.function == row.function)
            && self.state.is_none_or(|state| state == row.state)
            && self.filter.keeps(row.job, &row.labels)
    }
}

/// Newest first. It may be empty though more follow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<JobRow>,
    pub next: Option<u64>,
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
            | Self::Retry(job, _)
            | Self::Describe(job, _) => *job,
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
    /// Not saved. The key's first job has expired, and the key names this retry of it.
    Retried(JobId),
    /// Answers a `Describe`.
    Described(Option<Box<Description>>),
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
    /// Its key names this other job.
    As(JobId),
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

/// Why a job in this state cannot be retried. It has none if the store does not know it.
pub fn not_retriable(job: JobId, state: Option<JobState>) -> Option<String> {
    let how = match state {
        None => return Some(unknown_job(job)),
        Some(JobState::Running) => "is still running",
        Some(JobState::Succeeded) => "has succeeded",
        Some(JobState::Failed | JobState::Cancelled) => return None,
    };
    Some(format!("job {job} {how}: only a failed or cancelled job can be retried"))
}

pub fn unknown_job(job: JobId) -> String {
    format!("no saved job has the id {job}: it was never submitted, or is past its retention time")
}
