//! Surveys: one question to many peers, as `top`, `stack`, `failures` and `cancel` ask it. Each peer answers from its own records.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::stacks::Stacks;
use crate::usage::Usage;
use crate::{Blob, Call, Identity, JobId, ObjectId, Outcome, PeerId, TaskId};

/// What a process asks its runtime to find out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub question: Question,
    pub asks_nodes: bool,
    pub clients: Vec<PeerId>,
    /// A peer that takes longer counts as silent.
    pub within: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Usage,
    /// The failures that the asker may see, in about this many bytes from all nodes together.
    Failures {
        bytes: u64,
        filter: crate::Filter,
    },
    Failure(TaskId),
    FailedCall(TaskId),
    /// Which of these refs' values are kept with some failure.
    KeptRefs(Vec<ObjectId>),
    KeptValues(Vec<ObjectId>),
    /// How many saved jobs, or tasks of them, have yet to end.
    SavedWork,
    /// A node answers once every saved job has an owner, and it has taken on its own.
    Inherit,
    /// To the job's owner: make its result `TaskCancelledError`.
    CancelResult(JobId),
    /// End every task of the job, and any that is launched in the next seconds.
    CancelTasks(JobId),
    /// The same, for a job whose client has not heard of it, and will send its task again when it is back.
    CancelTasksOfAbsentClient(JobId),
    /// To the asker's gateway alone, for its `audit.log`: what it is about to cancel, or was not allowed to.
    NoteCancel {
        target: Target,
        is_refused: bool,
    },
    /// Their clients that are connected to the node, or own a task there. A saved job's submitter may be long gone.
    ClientsOf(Whose),
    /// As `CancelResult` and `CancelTasks`, for every job of theirs. With the clients of theirs that are known.
    /// The first also has the id that the order will be stored under.
    CancelResultsOf(Whose, Vec<PeerId>, u64),
    /// With the saved jobs that the first has found. A later one keeps its result, and so its tasks.
    CancelTasksOf(Whose, Vec<PeerId>, Vec<JobId>),
    /// To the asker's gateway alone, which answers once the voters have stored it as a `CancelOrder`.
    StoreCancel {
        id: u64,
        target: Target,
        given_ms: u64,
    },
    /// To the asker's gateway alone: the `SavedJob` that is now named by the key from which the asker's id was made.
    JobOfKey(JobId),
    /// To the asker's gateway alone. If a retry of this saved job exists by the end, the answer is `Retried`.
    Retry(JobId, RetryStep),
    /// How many tasks of this job are owned here, or have a thread that has yet to end. With none, it is `Lingering` or `NoneLeft`.
    TasksLeft(JobId),
    /// Which nodes were evicted in silence, lately or with tasks of these jobs on them. Answered by `Nodes`.
    MayRunOn(Vec<JobId>),
    /// These clients have missed a cancel, and what they launch before they hear of it is to be refused.
    /// With none, the asker takes that back.
    BarAbsent(Whose, Vec<PeerId>),
    /// From a client, after all that it launched before it heard of such a cancel.
    LiftBar,
    /// To the asker's own runtime alone: 1 if this open job's stored result is a cancellation.
    WasCancelled(JobId),
    /// To a task's own node alone, which holds one answer for all its tasks: `Forbidden` if this open job is another's.
    MayRead(JobId),
    /// Where this task is, or each running task of this job.
    Stacks(TaskId),
    Tapes(crate::tapes::Wanted),
    /// What has been printed, after these serials.
    Logs(crate::logs::Wanted, BTreeMap<PeerId, u64>),
    Actors,
    /// Whether the job's submitter would get what this task of it prints. With no task, it is the asker's, and goes to its owner.
    Listeners(JobId, Option<TaskId>),
    /// Ends all that is left of this `Confinement::run` of the asker's.
    EndRun(u64),
    /// To a client's gateway. The answer is a count of 0 or 1.
    IsConnected(PeerId),
    /// To a task's own node alone: 1 if its saved job's submitter has all its output, and 0 if that has gone.
    Receipt {
        ticket: crate::Ticket,
        waits: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetryStep {
    /// Changes nothing. `Answer::Code` says that the job can be retried.
    Check { wants_code: bool },
    /// Saves the new job, with this code bundle in place of the old.
    Run(Option<Blob>),
}

/// A cancel that a client may have missed. The voters keep the latest, and each gateway shows them to its guests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelOrder {
    pub id: u64,
    pub target: Target,
    pub asker: Identity,
    /// By the asker's `wall_clock_ms`.
    pub given_ms: u64,
}

impl CancelOrder {
    pub const MOST_KEPT: usize = 1024;
}

pub fn wall_clock_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// What a cancel is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Job(JobId),
    AllOf(Whose),
}

/// Who began some work. A saved job is its submitter's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whose {
    Client(PeerId),
    User(SmolStr),
}

impl Whose {
    pub fn includes(&self, client: u64, user: &str) -> bool {
        match self {
            Self::Client(id) => id.0 == client,
            Self::User(name) => name == user,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Usage(Box<Usage>),
    Failures(Failures),
    FailedCall(Box<FailedCall>),
    Count(u64),
    /// A cancel has found something of the job. Tasks of it were at these peers.
    Ended(Vec<PeerId>),
    Jobs {
        /// Their results are now that they were cancelled.
        ended: Vec<JobId>,
        /// All the saved ones that have tasks here, also those that had a result.
        saved: Vec<JobId>,
    },
    Clients(Vec<PeerId>),
    Refs(Vec<ObjectId>),
    Values(Vec<(ObjectId, Outcome)>),
    /// The peer knows nothing of the task.
    Unknown,
    /// It is this user's, and the asker lacks the role.
    Forbidden(SmolStr),
    /// The failure is kept without its arguments, for lack of room.
    NotKept,
    Stacks(Stacks),
    Nodes(Vec<String>),
    Tapes(Box<crate::tapes::Found>),
    Logs(crate::logs::Page),
    Actors(crate::actors::Listing),
    /// Ask this peer about this task, which is the parent.
    Above(PeerId, TaskId),
    SavedJob(JobId, crate::saved::JobState),
    Retried(JobId),
    Code(Option<Box<FailedCall>>),
    Refused(String),
    /// A saved job's tasks have ended, but not a thread or a subprocess that they started, or a call that they made of an actor.
    Lingering,
    /// The saved job has tasks left, and a pause holds one of them.
    Paused,
    /// Nothing of the saved job is here.
    NoneLeft {
        /// From its owner: its top-level task had one attempt, on this node.
        only_attempt_on: Option<PeerId>,
        /// Such an attempt here has raised, and all that it launched has been seen to end.
        is_unbroken: bool,
    },
    /// Ask this node whether this client is connected.
    Through(PeerId, PeerId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub peer: PeerId,
    pub name: String,
    /// `None` from a peer that is silent or lost.
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SurveyMessage {
    /// For `Numbered` output before `next`: from the submitter, or from the job's owner if that has gone.
    Receipt {
        ticket: crate::Ticket,
        next: u64,
        is_heard: bool,
    },
    Ask {
        id: u64,
        question: Question,
        /// For whom a node asks. A guest is known by its credential.
        user: SmolStr,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    pub rows: Vec<FailureRow>,
    /// Those that did not fit in the answer.
    pub omitted: u64,
    /// Those that are other users'.
    pub hidden: u64,
}

/// An attempt in which an error began, or a job's top-level task that passed one on. Any text may hold control codes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureRow {
    pub task: TaskId,
    pub job: JobId,
    pub user: SmolStr,
    pub function: String,
    pub args: String,
    pub labels: crate::Labels,
    pub attempt: u32,
    /// The task had retries left for this error.
    pub is_retried: bool,
    /// The error began in another task. Such a failure is found by its id, and is never listed.
    pub is_passed_on: bool,
    pub age: Duration,
    /// The name of the exception's type.
    pub kind: String,
    pub message: String,
    /// Empty if the task did not raise, and its stack could not be read.
    pub traceback: String,
}

/// All that a node has kept for running a call again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedCall {
    pub call: Call,
    pub attempt: u32,
    /// The code bundle and the function's group.
    pub blobs: Vec<Blob>,
    /// The values behind its refs, as far as the node had them.
    pub objects: Vec<(ObjectId, Outcome)>,
}
