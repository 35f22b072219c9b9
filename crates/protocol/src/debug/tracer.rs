//! Messages between an agent and the tracer in one of its Python processes.
//!
//! A tracer never resumes a thread by itself: only `Move`, `Untrace` and `End` do, and the agent fences them.

use serde::{Deserialize, Serialize};

use super::{
    Answer, Breakpoints, Catch, KeptStack, KeptVariables, LaunchFrame, Look, Motion, Paused, Progress, Query,
    Reason, Remark, Renames, SessionRoute, StepId, StopId,
};
use crate::{ObjectId, PeerId, TaskId, Ticket};

/// Comes with an offer that the debugger has a hand in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OfferDebug {
    /// Trace the task, and with `stop`, pause before its first statement. `Configure` came earlier.
    Marked { session: PeerId, stop: Option<(Option<StepId>, Reason)> },
    /// Test the arguments first. If one matches, send `Matched` in place of running the task.
    /// Catches of a later moment are tested as it comes.
    Test(Vec<(PeerId, Catch)>),
}

/// Whether a marked task with no stop at its entry sends `Reads`, and so need not claim its arguments in its queue.
pub fn may_claim_when_loaded(call: &crate::Call) -> bool {
    !call.deps.is_empty()
        && call.options.actor().is_none()
        && call.options.confined_run().is_none()
        && call.options.tenant.taping != crate::tapes::Taping::Replay
}

impl OfferDebug {
    pub fn claims_when_loaded(&self, call: &crate::Call) -> bool {
        matches!(self, Self::Marked { stop: None, .. }) && may_claim_when_loaded(call)
    }

    /// Whether the worker tells of the attempt's deeds: it may stop midway, or may adopt one that has.
    pub fn watches_files(&self, spec: &crate::Spec, attempt: u32) -> bool {
        spec.call.options.actor().is_none()
            && (matches!(self, Self::Marked { .. }) || is_in_retry(spec, attempt))
    }
}

/// Whether the attempt is a retry, or is below one.
pub fn is_in_retry(spec: &crate::Spec, attempt: u32) -> bool {
    attempt > 1 || spec.call.options.origin.as_ref().is_some_and(|it| it.retries().next().is_some())
}

/// Comes with a launch by a traced task, or by a client's thread inside `marking()`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaunchDebug {
    /// Only from `marking()`. A traced task's children get its marker anyway.
    pub marking: Option<SessionRoute>,
    /// For `Marker::edits`, straight from that session, which may be out of touch with the cluster.
    pub edits: u64,
    pub frames: Vec<LaunchFrame>,
    /// Keep the child from starting until `Free`.
    pub held: bool,
    /// In an actor, the call whose method makes the launch.
    pub call: Option<Ticket>,
    /// For `Marker::wants_snapshot`.
    pub wants_snapshot: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToTracer {
    /// Applies to the session's tasks, running ones too. Answered by `Configured`.
    Configure {
        session: PeerId,
        version: u64,
        breakpoints: Breakpoints,
    },
    /// Trace an attempt that has already started. `Configure` came earlier.
    Trace {
        ticket: Ticket,
        session: PeerId,
    },
    /// Resume the session's threads, and leave nothing of it behind. The agent frees held launches.
    End {
        session: PeerId,
    },
    /// As `End`, for one attempt.
    Untrace(Ticket),
    Move {
        stop: StopId,
        motion: Motion,
        step: StepId,
    },
    /// Answers `Follow` and `StopChild`. On success the thread runs on; otherwise it stays paused.
    Armed {
        step: StepId,
        success: bool,
    },
    /// Pause a traced attempt at its next line, or as its wait returns.
    Pause {
        ticket: Ticket,
        step: StepId,
        reason: Reason,
    },
    /// Have an attempt's own thread wait at its next line, with no stop, or let it go on. It need not be traced.
    Still {
        ticket: Ticket,
        is_still: bool,
    },
    /// The attempt's clock goes at this pace, and has lost this much since it began. Its threads' timeouts go by it.
    Clock {
        ticket: Ticket,
        pace: super::Pace,
        lag_nanos: i64,
        /// Its loops may be polling for a paused task, so it is to send `Polls`.
        is_near_pause: bool,
    },
    /// To a client that has no clock: whether this request now waits for a paused task.
    Held {
        request: crate::worker::RequestId,
        is_held: bool,
    },
    /// To such a client: a pause may make its only wait late, so it is to say if the next one is `WaitsAgain`.
    MayEndLate,
    /// The attempt has been adopted, and its refs have these ids. It comes before any value that is read under one.
    Renamed {
        ticket: Ticket,
        renames: Renames,
    },
    /// As `OfferDebug::Test`, for catches of failures that were set after the attempt's offer.
    Watch {
        ticket: Ticket,
        catches: Vec<(PeerId, Catch)>,
    },
    /// Answers `Offered`. If `take`, the attempt is now that session's, and stops where it is.
    Take {
        ticket: Ticket,
        take: bool,
    },
    /// The catch with this `serial` has ended, for tasks that are running or offered too.
    Uncatch(u64),
    /// Answered by `Examined`. The attempt runs on.
    Examine(Box<super::Examination>),
    /// The step is over: stop stepping for it, free its launches, and let breakpoints fire again.
    Disarm(StepId),
    Ask {
        id: u64,
        ticket: Ticket,
        query: Query,
    },
    /// As `Pause`, for a call that a traced actor has fetched. It may have yet to begin.
    PauseCall {
        call: Ticket,
        step: StepId,
        reason: Reason,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromTracer {
    /// From a client under `hopstep debug`: its own code is marked work. Answered by `Configure` and `Trace`.
    Enlist(SessionRoute),
    /// That client has called `shutdown`, and keeps its connection.
    ShutDown,
    Configured {
        session: PeerId,
        version: u64,
    },
    /// Answers `ToWorker::Import`.
    Imported,
    /// The attempt gives up its slot, and timers stop, until `Resumed`.
    Paused(Paused),
    Resumed(StopId),
    /// `ToTracer::Still` has taken effect.
    Still {
        ticket: Ticket,
        is_still: bool,
    },
    /// Whether the attempt's work goes on in spite of that order. It is said before the next `Configured`.
    Restless {
        ticket: Ticket,
        is_restless: bool,
    },
    /// From any attempt: its code has got this ref's id, as text or bytes. A marked one also tells of its hash.
    SawId {
        ticket: Ticket,
        object: ObjectId,
        look: Look,
    },
    /// Its code is about to get its arguments. The reply is an empty `Got`, or `Landed` if it is to stop before that code.
    Reads {
        ticket: Ticket,
        request: crate::worker::RequestId,
    },
    /// From an attempt whose offer `watches_files`.
    Did(Ticket, super::Deed),
    /// Its next request is for a future, which it does not wait for yet.
    MakesFuture(Ticket),
    /// It now waits for a future, or may do so in a way that the runtime cannot see.
    LooksAtFuture(Ticket),
    /// From a client that marks work: this request comes from the thread that made the last.
    WaitsAgain(crate::worker::RequestId),
    /// Its own thread waits for other threads, or for its event loop's next event.
    Blocks(Ticket),
    Wakes {
        ticket: Ticket,
        has_timed_out: bool,
    },
    /// Its own thread has just ended a sleep, which was to last this long and took that long.
    Slept {
        ticket: Ticket,
        length: std::time::Duration,
        took: std::time::Duration,
    },
    /// Its own thread begins or ends a sleep that is in no loop, and so is no poll of a paused child.
    Works {
        ticket: Ticket,
        has_ended: bool,
    },
    /// Another thread or a subprocess has worked for this long while its clock stood still.
    Doubts {
        ticket: Ticket,
        lag_nanos: i64,
    },
    /// A loop may be waiting for these refs or, if there are none, for what any of its descendants will do.
    Polls {
        ticket: Ticket,
        polled: Vec<ObjectId>,
        turn: super::Turn,
    },
    /// Lets the attempt's held launches start. The chosen one stops for the step.
    Free {
        ticket: Ticket,
        chosen: Option<(TaskId, StepId)>,
    },
    /// Stop the task behind this ref, launched earlier. Answered by `Armed`.
    StopChild {
        ticket: Ticket,
        step: StepId,
        child: ObjectId,
    },
    /// Follow this ref, or else the attempt's own results. Answered by `Armed`.
    Follow {
        ticket: Ticket,
        step: StepId,
        object: Option<ObjectId>,
    },
    Progress {
        ticket: Ticket,
        step: StepId,
        progress: Progress,
    },
    /// Whether tracing now slows the attempt, or the debugger keeps it from running (as for a condition).
    Pace {
        ticket: Ticket,
        pace: super::Pace,
    },
    Remark {
        ticket: Ticket,
        remark: Remark,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
    /// Becomes `Notice::CatchSeen`: a task's function has the catch's dotted name, which a node cannot tell.
    CatchSeen {
        session: PeerId,
        catch: u32,
    },
    /// Becomes `Notice::CatchFailed`. The task runs as if it had not matched.
    CatchFailed {
        session: PeerId,
        catch: u32,
        error: String,
    },
    /// Becomes `Notice::CatchPassed`.
    CatchPassed {
        session: PeerId,
        catch: u32,
        why: String,
    },
    /// In place of `Finished`: the task has not run, and the worker has forgotten it.
    Matched {
        ticket: Ticket,
        session: PeerId,
        catch: u32,
    },
    /// The task has matched a catch that stops nothing.
    Snapshot {
        ticket: Ticket,
        session: PeerId,
        stack: KeptStack,
    },
    /// Becomes `Notice::Reprs`. The task may have ended.
    Reprs {
        ticket: Ticket,
        session: PeerId,
        catch: u32,
        variables: Option<KeptVariables>,
    },
    /// The task matches a catch on a line, or as it returns or raises. It gives up its slot until `Take`.
    Offered {
        ticket: Ticket,
        session: PeerId,
        catch: u32,
    },
    /// The task was slow to load. `Reply::Room` says whether it may begin. With `blocks`, it gives up its slot and is
    /// answered only once it may.
    Loaded {
        ticket: Ticket,
        request: crate::worker::RequestId,
        blocks: bool,
    },
    Examined {
        id: (u64, u32),
        finding: super::Finding,
    },
    /// As `Follow`, for the results of a call that this actor is serving.
    FollowCall {
        ticket: Ticket,
        step: StepId,
        call: Ticket,
    },
    /// Whether a step from this attempt could land in the actor. `Reply::Room` answers.
    MayStop {
        ticket: Ticket,
        request: crate::worker::RequestId,
        actor: TaskId,
    },
}
