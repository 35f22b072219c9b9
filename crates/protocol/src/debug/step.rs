//! Stops and steps. The session and the tracer give these meaning; agents mostly relay them.

use serde::{Deserialize, Serialize};

use super::Frame;
use crate::{ObjectId, PeerId, TaskId, Ticket};

/// Minted by a session for each step. Whatever arrives for a step that has ended is ignored or resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId(pub u64);

/// One pause of one thread. Unique within its peer: the tracer never repeats a serial for a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StopId {
    pub ticket: Ticket,
    pub serial: u32,
}

/// A thread that is paused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paused {
    pub stop: StopId,
    pub reason: Reason,
    /// The step that this pause is the landing of.
    pub step: Option<StepId>,
    /// The user's frames, innermost first. Never empty.
    pub frames: Vec<Frame>,
    /// The task's arguments, in short.
    pub args: String,
    /// In an actor, the call that the thread is serving.
    pub call: Option<Ticket>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The ids of the breakpoints here whose conditions hold.
    Breakpoint(Vec<u32>),
    /// `breakpoint()` in the code.
    Hardcoded,
    Step,
    Into,
    Follow,
    Pause,
    Caught,
    /// The first statement of a debugged script, or of a record that has been opened.
    Entry,
    /// The exception, in short.
    Raised(String),
    /// `into` matched none or several. The thread is paused where it got to, and these launches are held.
    Ambiguous(Vec<Candidate>),
    /// In a run from a tape: as the task returns, and as it launches the child that the step came from.
    Back,
    Up,
    /// A copy or a run from a tape is about to do this, as in "connect to 10.0.0.7:5432".
    Effect(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub index: u32,
    pub task: TaskId,
    pub function: String,
    pub args: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    Continue,
    /// Off the end of a task, these four become `Follow(None)`.
    Next,
    /// To the first line of this frame at or past this one, or else past the present one.
    Until(Option<u32>),
    Step,
    Finish,
    Into(Target),
    /// The ref that this expression names, or else the task's own result.
    Follow(Option<String>),
    /// `Step`, unless the line launches a task before it gets to another line. Then it enters that task.
    StepOrInto,
    /// Goes on with the step that this pause cut short, as its breakpoint's hit was not due.
    Onward,
    /// From this frame of the stop, counting from the innermost.
    Outer(u32, OuterMotion),
    /// `Next` and `Onward`, once the effect that the thread has stopped before is let through.
    Allow,
    AllowOnward,
}

/// The motions that depend on a frame. `Motion` itself would let a message nest with no bound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OuterMotion {
    Next,
    Until(Option<u32>),
    Finish,
    Into(Target),
    Follow(String),
}

impl Motion {
    pub fn in_frame(self, frame: u32) -> Self {
        let outer = match self {
            _ if frame == 0 => return self,
            Self::Next => OuterMotion::Next,
            Self::Until(line) => OuterMotion::Until(line),
            Self::Finish => OuterMotion::Finish,
            Self::Into(target) => OuterMotion::Into(target),
            Self::Follow(Some(expression)) => OuterMotion::Follow(expression),
            _ => return self,
        };
        Self::Outer(frame, outer)
    }

    /// Undoes `in_frame`.
    pub fn and_frame(self) -> (Self, u32) {
        let Self::Outer(frame, outer) = self else { return (self, 0) };
        let motion = match outer {
            OuterMotion::Next => Self::Next,
            OuterMotion::Until(line) => Self::Until(line),
            OuterMotion::Finish => Self::Finish,
            OuterMotion::Into(target) => Self::Into(target),
            OuterMotion::Follow(expression) => Self::Follow(Some(expression)),
        };
        (motion, frame)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// Whichever the line launches.
    Only,
    Index(u32),
    /// A variable that holds a ref, a task id or a function's name, tried in that order.
    Name(String),
    /// Whichever the statement's own text launches, and no function that it calls.
    Written,
}

/// How a step stands. Its landing is a `Paused` that names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// What the step waits for. The sender and `on` join the peers that it depends on.
    Waiting {
        on: Vec<PeerId>,
        what: String,
    },
    /// These peers join those that the step depends on. Each `PollStep` is answered afresh, so none need be told in order.
    Needs(Vec<PeerId>),
    /// These results are followed, beside any named before. The step fails once all are `DroppedUnread`.
    Following(Vec<ObjectId>),
    /// They have all come to their arbiter, so the step no longer needs the node that made them, unless that is named again.
    Produced,
    DroppedUnread,
    /// The sender gets nothing through to these peers, by any route. The step fails if it depends on one.
    CutOff(Vec<PeerId>),
    /// The step is over. Its stop is still usable, unless `Resumed` came first.
    Failed(StepError, String),
    /// From a run of a tape: the step goes on in the record of the task that has this result.
    Recorded(ObjectId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepError {
    MachineLost,
    TaskFinished,
    /// The request makes no sense here, such as following something that is not a ref.
    Invalid,
    /// The task is another user's, and the session lacks the role.
    Forbidden,
    /// The target is the work of an actor that others use.
    SharedActor,
    /// Another step or a pause has come to the task first.
    Overtaken,
}
