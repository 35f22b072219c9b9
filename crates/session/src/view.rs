//! What a session reports. Any text here may hold control codes from the job.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{Frame, KeptVariables, StepId, TaskState, Variable};
use hopstep_protocol::{JobId, Labels, ObjectId, PeerId, Role, TaskId};

use crate::{Error, Point, Stop, StopKey};

/// Whatever happens in a session, in order, for front ends that are driven by events.
#[derive(Clone, Debug)]
pub enum Update {
    /// Every stop that is shown: landings too (`stop.step` is set), and stops that are announced again.
    Stopped(Arc<Stop>),
    /// The stop is spent: its thread runs on, or is lost (a `machine_lost` event says so).
    Resumed(Arc<Stop>),
    /// A step ended with no landing. `usable` says that its stop still is.
    /// `Error::Ambiguous` is not sent here: it comes as `Stopped`, with `Reason::Ambiguous`.
    StepFailed {
        step: StepId,
        from: Option<StopKey>,
        usable: bool,
        error: Error,
    },
    /// A breakpoint was bound to its real line.
    Point(Point),
    /// `is_last` says that no catch is left.
    Snapshot {
        snapshot: Arc<Snapshot>,
        is_last: bool,
    },
    Event(Event),
    /// The last update, and why the session ended.
    Closed(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArmedStep {
    pub id: StepId,
    /// `None` for a `pause`.
    pub from: Option<StopKey>,
    /// Completes "waiting for ...".
    pub waiting_for: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub kind: EventKind,
    pub task: Option<TaskId>,
    pub node: Option<String>,
    /// A sentence for the user; for `Log`, the logpoint's text.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    MachineLost,
    /// A machine that was reported lost answers again, and its stops are announced again.
    MachineBack,
    /// A machine that holds a paused task or one of its ancestors waits for the resume, so that it can stop.
    MachineDraining,
    Retrying,
    BreakpointsKept,
    BreakpointsDropped,
    /// A retried parent took over a paused task.
    Adopted,
    /// A retried parent did not launch the paused task again, so nobody will read its result.
    Orphaned,
    /// A retried parent has launched the paused task's function with other arguments, which gives a second task.
    Relaunched,
    CancelWaits,
    Log,
    BreakpointMoved,
    BreakpointUnmatched,
    BadCondition,
    /// A condition or a log message costs a fork for each hit.
    SlowCondition,
    /// Hits ran on, as too many tasks are paused.
    PauseLimit,
    Attached,
    Caught,
    Snapshot,
    /// A catch expired or was refused.
    CatchEnded,
    /// A failed task's call is about to run again.
    Replaying,
    /// A task that is run from its record does not do what it did.
    Differs,
    /// Such a run has come to its end.
    RunEnded,
    /// An operator ended the session.
    Released,
    /// A paused task has run on, as others' calls of an actor were behind it.
    SharedActor,
    /// A production job has been paused for as long as it may, and is detached.
    HoldExpired,
    /// A stop's process has a lock on a file, or a connection on which a transaction may be open.
    HoldsLock,
}

impl EventKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::MachineLost => "machine_lost",
            Self::MachineBack => "machine_back",
            Self::MachineDraining => "machine_draining",
            Self::Retrying => "retrying",
            Self::BreakpointsKept => "breakpoints_kept",
            Self::BreakpointsDropped => "breakpoints_dropped",
            Self::Adopted => "adopted",
            Self::Orphaned => "orphaned",
            Self::Relaunched => "relaunched",
            Self::CancelWaits => "cancel_waits",
            Self::Log => "log",
            Self::BreakpointMoved => "breakpoint_moved",
            Self::BreakpointUnmatched => "breakpoint_unmatched",
            Self::BadCondition => "bad_condition",
            Self::SlowCondition => "slow_condition",
            Self::PauseLimit => "pause_limit",
            Self::Attached => "attached",
            Self::Caught => "caught",
            Self::Snapshot => "snapshot",
            Self::CatchEnded => "catch_ended",
            Self::Replaying => "replaying",
            Self::Differs => "differs",
            Self::RunEnded => "run_ended",
            Self::Released => "released",
            Self::SharedActor => "shared_actor",
            Self::HoldExpired => "hold_expired",
            Self::HoldsLock => "holds_lock",
        }
    }
}

/// A task as it was when it matched a catch that stops nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// From 1, in its session.
    pub number: u32,
    pub catch: u32,
    pub task: TaskId,
    pub job: JobId,
    pub node: String,
    pub labels: Labels,
    /// Innermost first. There is at least one, and each has its `variables`.
    pub frames: Vec<Frame>,
    pub variables: KeptVariables,
    /// The frame that it is about: the innermost, or for a slow call that of the task's own function.
    pub own: usize,
    /// A slow call's unfinished descendants, outermost first. These have none of their own.
    pub children: Vec<Snapshot>,
    /// Which of those are not known, as a sentence.
    pub missing: Option<String>,
}

/// The variables of a frame, or the one value of an expression.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub variables: Vec<Variable>,
    /// False if they are as they were when the frame launched its child.
    pub live: bool,
    /// What the expression or the statements printed.
    pub printed: String,
}

/// A task that is live, or that has ended and was recorded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskInfo {
    pub task: TaskId,
    pub job: JobId,
    pub parent: Option<TaskId>,
    /// Its indentation in a tree: 0 at the top.
    pub depth: u32,
    pub user: String,
    pub function: String,
    pub args: String,
    pub labels: Labels,
    pub attempt: u32,
    pub node: Option<String>,
    /// Of its worker, once it has started.
    pub pid: Option<u32>,
    pub state: TaskState,
    pub age: Duration,
    pub waits_for: Vec<ObjectId>,
    /// The session that debugs it.
    pub session: Option<PeerId>,
    /// With this, `state` means nothing.
    pub ended: Option<Box<Ended>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ended {
    /// The result or the error, in short.
    pub outcome: Result<String, String>,
    /// Since 1970.
    pub started: Duration,
    pub ended: Duration,
    /// How long it was on its node before it started.
    pub queued: Duration,
}

impl TaskInfo {
    pub fn state_name(&self) -> &'static str {
        match self.state {
            _ if self.ended.as_ref().is_some_and(|it| it.outcome.is_err()) => "failed",
            _ if self.ended.is_some() => "finished",
            TaskState::Sent => "sent",
            TaskState::NeedsArguments => "needs arguments",
            TaskState::Held => "held",
            TaskState::Queued => "queued",
            TaskState::Running => "running",
            TaskState::Blocked => "blocked",
            TaskState::Idle => "idle",
            TaskState::Paused => "paused",
            TaskState::Joining => "joining",
        }
    }
}

/// How a ref stands. Looking is not a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefInfo {
    pub object: ObjectId,
    /// The task that is still to produce it.
    pub pending: Option<TaskInfo>,
    /// Where it is being made or was made, if that is known.
    pub node: Option<String>,
    /// The value or error in short, once there is one.
    pub value: Option<String>,
    pub failed: bool,
}

impl RefInfo {
    /// `ready`, `failed`, or the state of its task.
    pub fn state_name(&self) -> &'static str {
        match (&self.value, &self.pending) {
            _ if self.failed => "failed",
            (Some(_), _) => "ready",
            (None, Some(task)) => task.state_name(),
            (None, None) => "pending",
        }
    }
}

/// A session on the cluster, and what it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionInfo {
    pub id: PeerId,
    pub user: String,
    pub role: Role,
    /// The node that it connects through.
    pub gateway: String,
    /// False if it did not answer, and the lists below are unknown.
    pub answered: bool,
    pub jobs: Vec<JobId>,
    /// Each paused task, its function and its node.
    pub paused: Vec<(TaskId, String, String)>,
}
