//! What goes into an [`Engine`](crate::Engine) from its user, and all that comes out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{Input, Motion, Outcome, StepId};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};

use crate::{
    CatchPoint, CatchSpec, Doubts, Goal, Point, PointSpec, RefInfo, Result, Scope, SessionInfo, Stop,
    StopKey, TaskInfo, Update,
};

/// Pairs a reply with its request. Chosen by the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Each is described at the method of [`Session`](crate::Session) that has its name.
#[derive(Clone, Debug)]
pub enum Request {
    /// Without an `id`, it adds a breakpoint.
    SetPoint {
        id: Option<u32>,
        spec: PointSpec,
        doubts: Doubts,
    },
    RemovePoint(u32),
    StopOnRaise(bool),
    /// This job, which is yet to be launched, runs that failed task's call again.
    Replay {
        job: JobId,
        of: TaskId,
    },
    Catch(CatchSpec),
    Attach(JobId),
    Wait {
        timeout: Option<Duration>,
    },
    Step {
        from: StopKey,
        motion: Motion,
        timeout: Option<Duration>,
    },
    Pause {
        task: TaskId,
        timeout: Option<Duration>,
    },
    Revisit {
        goal: Goal,
        timeout: Option<Duration>,
    },
    CancelStep(Option<StepId>),
    Resume(StopKey),
    ResumeAll,
    Check(StopKey),
    Inspect {
        stop: StopKey,
        frame: usize,
        what: Inspection,
    },
    Source {
        stop: StopKey,
        file: String,
    },
    Describe {
        stop: StopKey,
        frame: usize,
        object: ObjectId,
    },
    Jobs,
    Find(crate::Filter),
    Tasks(JobId),
    Sessions,
    Release(PeerId),
}

#[derive(Clone, Debug)]
pub enum Inspection {
    /// Finds the frames of the ancestors that launched before the attach.
    Ancestors,
    Returned,
    Given,
    Errors,
    Locals,
    Eval(Input),
    Exec(Input),
    Pickle(Input),
    Reads(Input),
    Children {
        expression: Input,
        path: Vec<(u32, String)>,
        range: Range<u32>,
    },
}

#[derive(Clone, Debug)]
pub enum Reply {
    Done,
    Count(usize),
    Point(Point),
    Catch(CatchPoint),
    Stop(Arc<Stop>),
    Scope(Scope),
    Ran(Box<Outcome>),
    Source(String),
    Errors(Vec<hopstep_protocol::debug::ChainedError>),
    Ref(RefInfo),
    Tasks(Vec<TaskInfo>),
    Sessions(Vec<SessionInfo>),
}

#[derive(Debug)]
pub enum Output {
    Send(PeerId, Message),
    /// Start or stop probing a peer. `on_peer_quiet` follows if it stops answering.
    Watch(PeerId, bool),
    /// An engineer may soon wait for answers from this node, so it is worth a link of its own.
    Shortcut(PeerId),
    /// Fetch the directory of clients and sessions. `on_guests` follows.
    ListGuests,
    /// Run a task from its tape, so that it lands this step, which began at that stop.
    Revisit(StepId, Goal, Option<Arc<Stop>>),
    /// Launch a copy. `end_copy` follows.
    Copy(crate::past::Order),
    /// Cancel this copy, or this run of a tape.
    EndRun(JobId),
    /// Each request gets exactly one, unless it is withdrawn or `Update::Closed` comes first.
    Reply(CallId, Result<Reply>),
    Update(Update),
}
