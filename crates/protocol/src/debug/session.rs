//! Messages between a session and agents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Answer, AttemptAt, Breakpoints, Catch, Guard, GuardNotice, Hop, KeptStack, KeptVariables, LaunchCommand,
    LaunchNotice, Motion, Paused, Progress, Query, Remark, Sole, StepId, StopId, Submitters, Who,
};
use crate::{Filter, Identity, JobId, Labels, ObjectId, Origin, PeerId, TaskId, Ticket};

/// All that an agent needs to run a session's work. Each edit sends the whole of it to every subscriber.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    pub version: u64,
    pub breakpoints: Breakpoints,
    /// Retried tasks that are on their way to a paused orphan. Their timers stand still.
    pub replaying: BTreeSet<TaskId>,
    /// The jobs that have a stop in a retry. All their launches ask first, as a replaced attempt's work may run on.
    pub guarded: BTreeSet<JobId>,
    /// Attempts above a stop whose hold may not reach them, after a failure or an adoption. Their timeouts stand still.
    pub above_stops: BTreeSet<AttemptAt>,
    /// The stops whose copies must stand still, each with the version at which the latest such task paused.
    pub sole: BTreeMap<Sole, u64>,
    /// How long in all each of these caught jobs may be paused.
    pub holds: BTreeMap<JobId, Duration>,
}

/// An attach has been passed on to this peer, which will report on this task.
pub type Due = (PeerId, TaskId);

/// A job that a session has attached to, whose tasks may run where nothing leads to them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweepTarget {
    pub job: JobId,
    /// As in `Command::Attach`.
    pub passive: bool,
    /// Its top-level task, if that runs.
    pub top: Option<Who>,
    /// Its client has gone, so no marker has come down from the top.
    pub is_ownerless: bool,
}

impl SweepTarget {
    pub fn new(job: JobId, passive: bool) -> Self {
        Self { job, passive, top: None, is_ownerless: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Answered by `Configured` once the agent's tracers have it.
    Configure(Config),
    /// Resume everything and forget the session. Answered by `Ended`.
    End,
    Move {
        stop: StopId,
        motion: Motion,
        step: StepId,
        /// From this time on the agent's clock, the thread moves only after `Renew`. `None` if nobody has seen the stop.
        by: Option<Duration>,
    },
    /// Answers `Overdue`, unless `Disarm` does.
    Renew {
        step: StepId,
        by: Duration,
    },
    /// Answers `Resting`. Any `Configure` before it may be out of date by the time that the agent wakes.
    Rest,
    /// End this paused attempt: a retry has replaced it.
    Discard(Ticket),
    /// Sent to every peer that reported on the step, once it has landed, failed or been cancelled.
    Disarm(StepId),
    Ask {
        id: u64,
        ticket: Ticket,
        query: Query,
    },
    /// To the node that runs a marked task, or to its owner.
    Pause {
        task: TaskId,
        step: StepId,
    },
    /// To the owner of the job's top-level task. A catch marks the job as `passive`.
    Attach {
        job: JobId,
        passive: bool,
    },
    /// Settles an `Attach` that is not passive, which has only reserved the job: mark it, or else give it up.
    Confirm {
        job: JobId,
        is_wanted: bool,
    },
    /// To every node and the job's client: undo a passive `Attach`.
    Leave(JobId),
    /// The highest `Notice::HoldSpent` so far, to a node that has counted less.
    HoldSpent(JobId, Duration),
    /// To every node, after `Attach`: mark these jobs' tasks whose parents have ended. Answered by `Swept`.
    Sweep {
        id: u64,
        jobs: Vec<SweepTarget>,
    },
    /// The step has yet to land: say whom it needs.
    PollStep {
        step: StepId,
        /// The results that it has armed, if it waits for a reader.
        followed: Vec<ObjectId>,
    },
    /// Answers `Retrying`. It names the last attempt so far.
    Retry(TaskId, u32),
    Launch(Box<LaunchCommand>),
    /// Answers `Unsure`, unless the session has learned that the sender's attempts were retried.
    Sure(u64),
    /// Replaces the session's catches on this node. They lapse by themselves after `lasts`.
    Catch {
        /// One that is full tests only these jobs, in which its matches have yet to stop.
        catches: Vec<(Catch, Option<Vec<JobId>>)>,
        lasts: Duration,
    },
    /// Replaces the session's guards on this node. Answered by `Guarded`.
    Guard {
        id: u64,
        guards: Vec<Guard>,
    },
    /// Answers `Matched`. If `take`, the task is marked and stops with `Reason::Caught`.
    Take {
        ticket: Ticket,
        take: bool,
    },
    /// The session is still attaching to this match's job.
    Keep(Ticket),
    /// To every node, for a slow call's snapshot: the unfinished tasks below this job's task at this depth.
    Descendants(u64, (JobId, TaskId, u32)),
    /// Answered by `Call`, for this rerun.
    GiveCall(Ticket, StepId),
    /// Answered by `Tasks`: those of this job that the peer owns or runs, or else one for each job that
    /// has a task here with no parent.
    /// It needs no subscription.
    List {
        id: u64,
        job: Option<JobId>,
    },
    /// As `List` with no job, but for each job the outermost task here that passes.
    Find {
        id: u64,
        filter: Filter,
    },
    /// Answered by `HasWork`: whether the peer owns or runs anything that the session has marked, or that attempt.
    AnyWork(u64, Option<Ticket>),
    /// To a peer that holds the ref. Answered by `Object`, maybe from its owner. This is not a read.
    Describe {
        id: u64,
        object: ObjectId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// The sender has met the session's marker, and holds that work back until `Configure`.
    Subscribe,
    Configured(u64),
    /// The sender has none of the session's work left, and wants no edits until it subscribes again.
    Resting,
    Ended,
    /// The control group has ended the session. A node says so to whatever the session sends it afterwards.
    Expired,
    /// The control group has let this peer resume its tasks. It comes from the gateway, and from that peer.
    Released(PeerId),
    Paused(Box<Stopped>),
    Resumed(StopId),
    /// The attempt's worker died while it was paused.
    WorkerLost(Ticket),
    /// The sender's channel to this peer has ended, and any step that was on its way between them is lost.
    LostTouch(PeerId),
    Progress(StepId, Progress),
    Answer(u64, Answer),
    Remark(Who, Remark),
    /// From a task's owner, which waits for `Retry`. `failed` is the attempt that is over, `on` where it ran.
    Retrying {
        task: TaskId,
        failed: u32,
        on: Option<PeerId>,
        fate: Fate,
        why: String,
        /// As in its marker.
        passive: bool,
    },
    /// A marked task has failed for good, its retries used up.
    GaveUp {
        task: TaskId,
        why: String,
    },
    Launch(Box<LaunchNotice>),
    /// The attempt was cancelled, which waits until it resumes.
    CancelWaits(Who),
    /// The sender has no lease, and moves no thread until it gets one or `Sure`.
    Unsure(u64),
    /// The same, once it has had none for `ADRIFT_AFTER`.
    Adrift(u64),
    /// The nodes that were evicted lately. It goes before a `Retrying`, which may outrun the session's own news.
    Evicted(Vec<PeerId>),
    /// What the sender's clock reads. It comes before `Paused` and `Overdue`, and now and then while a pause lasts.
    Clock(Duration),
    /// This `Move` has run out before its thread could leave, so the session may have given it up.
    Overdue(StepId),
    /// An attach has reached an attempt that is already paused, and this is where it stands in its job.
    Traced {
        who: Who,
        lineage: Vec<Arc<Hop>>,
    },
    /// One hop of an attach: `task` is marked (`None` at the job's owner), and `next` will report too.
    Attached {
        job: JobId,
        task: Option<TaskId>,
        next: Vec<Due>,
    },
    /// An attach has reached the job's top-level task. It comes just before that hop's `Attached`.
    Top(Who),
    /// The job's owner, and any next one, keeps it for the session. Answered by `Confirm`.
    Reserved(JobId),
    AttachRefused(JobId, Refusal),
    /// For each job that had any such task there: those on which an `Attached` is to come.
    Swept(u64, Vec<(JobId, Result<Vec<Due>, Refusal>)>),
    Matched {
        ticket: Ticket,
        catch: u32,
        job: JobId,
        task: TaskId,
    },
    Snapshot {
        ticket: Ticket,
        job: JobId,
        task: TaskId,
        labels: Labels,
        stack: Box<KeptStack>,
    },
    /// That snapshot's variables, unless the copy that ran their reprs has failed.
    Reprs {
        ticket: Ticket,
        catch: u32,
        variables: Option<KeptVariables>,
    },
    /// What a catch with `Moment::Slower` has kept.
    Slow {
        ticket: Ticket,
        catch: u32,
        call: Box<super::RunningCall>,
    },
    Descendants(u64, super::Descendants),
    /// A task that had matched can no longer stop for that, and why.
    Untaken(TaskId, String),
    CatchRefused(String),
    /// For a job whose pauses have a limit: their total, as the sender begins or ceases to count.
    HoldSpent(JobId, Duration),
    /// The sender is having the job detached. `is_nodes` says that the limit was its own, and no catch's.
    HoldExpired {
        job: JobId,
        who: Who,
        limit: Duration,
        is_nodes: bool,
    },
    /// A running attempt's call, or why it cannot be copied.
    Call(super::CopyFor, Result<Box<crate::survey::FailedCall>, String>),
    /// How an attempt that a catch has copied has ended.
    OriginalEnded(TaskId, super::Ending),
    /// The sender has code or tasks of this catch's function.
    CatchSeen(u32),
    /// This catch's condition raised, or could not be judged.
    CatchFailed(u32, String),
    /// Tasks have run that this catch could not test, such as this one, and why not.
    CatchPassed(u32, Option<TaskId>, String),
    Guard(GuardNotice),
    Guarded(u64),
    Tasks(u64, Vec<TaskRow>),
    HasWork(u64, bool),
    /// The step follows this job's result, which nobody has asked for.
    Unasked(StepId, JobId),
    Object(u64, Option<ObjectRow>),
}

/// What an owner knows of an attempt that it is about to replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Only its last owner is lost.
    Ownerless,
    /// The channel to its node has ended, and the node has not been evicted.
    CutOff,
    /// Its node has been evicted, and it must never move again.
    Lost,
    /// It has lost its worker, or a ref.
    Ended,
    TimedOut,
    Raised,
}

impl Fate {
    pub fn may_run(self) -> bool {
        matches!(self, Self::Ownerless | Self::CutOff)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stopped {
    pub paused: Paused,
    pub who: Who,
    /// A debugged script has no job; it gives its own task id.
    pub job: JobId,
    /// As `Marker::account`.
    pub account: JobId,
    /// Outermost first.
    pub lineage: Vec<Arc<Hop>>,
    pub submitters: Submitters,
    pub origin: Option<Arc<Origin>>,
    /// As `Spec::lineage`, which names the tasks that had ended before an attach too.
    pub launchers: crate::Lineage,
    /// The job was not marked before this stop. The session must attach to it.
    pub unattached: bool,
    /// Paused work would keep too much of the node's memory. The session must let the task run on.
    pub is_over_budget: bool,
    /// Another report of this pause follows, for another step that has come to it.
    pub has_more: bool,
    /// As `Marker::callers`.
    pub callers: Vec<Arc<Hop>>,
    /// The call that an actor is paused in. `who` is then the actor.
    pub method: Option<MethodCall>,
    /// Those of that call, if there is one.
    pub labels: Labels,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MethodCall {
    pub task: TaskId,
    pub job: JobId,
    pub attempt: u32,
    pub name: String,
}

impl Stopped {
    pub fn descent(&self) -> super::Descent {
        super::Descent {
            depth: self.who.depth,
            launchers: self.launchers.clone(),
            origin: self.origin.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The peer has no task of the job. If it is the job's client, the asker may look elsewhere.
    Finished,
    /// Another session has the job.
    Taken { session: PeerId, user: String },
    /// The job is this user's, and the asker lacks the role.
    Forbidden { user: String },
    /// Its client has gone, but its top-level task runs on here, and retries its children without asking.
    Ownerless,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRow {
    pub task: TaskId,
    pub job: JobId,
    /// The id of the launch that adopted it, if that is another.
    pub adopted_as: Option<TaskId>,
    /// Known to the task's owner, while the parent runs.
    pub parent: Option<TaskId>,
    pub user: String,
    pub function: String,
    pub args: String,
    pub labels: Labels,
    pub attempt: u32,
    /// Where it was sent. That peer knows better how it stands, and owns its children.
    pub at: Option<PeerId>,
    /// Of its worker, once it has started.
    pub pid: Option<u32>,
    pub state: TaskState,
    pub age: Duration,
    pub waits_for: Vec<ObjectId>,
    pub session: Option<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskState {
    /// Only its owner says this; the peer at `at` has a row that says more.
    Sent,
    NeedsArguments,
    Held,
    Queued,
    Running,
    Blocked,
    Paused,
    /// An actor that has no call.
    Idle,
    /// It has returned, and its saved job waits for its children.
    Joining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRow {
    /// The task that is still to produce it.
    pub pending: Option<TaskRow>,
    /// The node that produced it, if that is known.
    pub made_on: Option<PeerId>,
    /// The value or error in short, once there is one.
    pub value: Option<String>,
    pub failed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    Describe,
    Description {
        who: Identity,
        jobs: Vec<JobId>,
        paused: Vec<Who>,
    },
    /// From an operator: detach now.
    Release,
    /// To the session's gateway, for its log: what the session has taken hold of.
    Record(String),
}
