//! Messages between agents.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Adoption, Elapsed, History, Look, Marker, Paced, Reason, SessionRoute, Start, StepError, StepId, Time,
    Trail,
};
use crate::{Identity, JobId, ObjectId, PeerId, Role, TaskId, Ticket};

/// How fast the timers that depend on a task run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    Normal,
    /// Tracing slows the task's own code.
    Slow,
    /// A thread is shown as paused, but is still in a sleep or a blocking call. So it is not yet falling behind.
    Sleeping,
    /// The debugger is at work: setting up, or testing a condition.
    Stopped,
    /// As `Stopped`, because a thread is paused.
    Paused,
}

impl Pace {
    /// More than the worst slowdown that tracing has been measured to cause.
    pub const SLOWDOWN: u32 = 8;

    /// How fast a clock runs at this pace.
    pub fn rate(self) -> f64 {
        match self {
            Self::Normal | Self::Sleeping => 1.0,
            Self::Slow => 1.0 / f64::from(Self::SLOWDOWN),
            Self::Stopped | Self::Paused => 0.0,
        }
    }
}

/// What the debugger does to an attempt, as its owner needs to know it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The slowest of the attempt and its descendants. Its ancestors' task timeouts run at this pace.
    pub below: Pace,
    /// The slowest of the attempt and all that it waits for. Waits for its result run at this pace.
    pub result: Pace,
    /// The way that `result` has come.
    pub trail: Trail,
}

impl Hold {
    pub fn new(below: Pace, result: impl Into<Paced>) -> Self {
        let Paced { pace, trail } = result.into();
        Self { below, result: pace, trail }
    }

    pub fn of_result(self) -> Paced {
        Paced::new(self.result, self.trail)
    }
}

/// A descendant's owner, its id, and its `Hold::below`.
pub type HeldBelow = (PeerId, TaskId, Pace);

/// A step, anywhere in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub route: SessionRoute,
    pub step: StepId,
    pub access: Access,
}

impl Token {
    /// For a step that stays within the work that its session has marked.
    pub const fn new(route: SessionRoute, step: StepId) -> Self {
        Self { route, step, access: Access::Nobody }
    }
}

/// Whose unmarked tasks a step may stop. A step can come to a node that has never seen its session's credential,
/// so the node where it begins says this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Nobody,
    /// The hash of a user's name.
    User([u8; 32]),
    Everybody,
}

impl Access {
    pub fn of(identity: &Identity) -> Self {
        if identity.role >= Role::Oncall { Self::Everybody } else { Self::of_user(&identity.user) }
    }

    pub fn of_user(user: &str) -> Self {
        Self::User(blake3::hash(user.as_bytes()).into())
    }

    pub fn covers(self, user: &str) -> bool {
        self == Self::Everybody || self == Self::of_user(user)
    }
}

/// A wish to stop a task that has been launched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Halt {
    pub token: Token,
    pub reason: Reason,
    /// The peer whose paused thread waits for `Armed`.
    pub origin: Option<PeerId>,
}

/// What a debug worker can load before its task is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefork {
    pub profile: crate::worker::Profile,
    pub modules: Vec<String>,
}

/// What a probe is to confirm, in the terms of the node that sent it out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeId {
    pub ticket: Ticket,
    /// How often the attempt had stopped timers above it that were running.
    pub rises: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentMessage {
    /// Executor to owner.
    Hold {
        task: TaskId,
        attempt: u32,
        hold: Hold,
        lag: Elapsed,
    },
    /// From the owner of a task whose parent has ended, to a node that runs ancestors of it: its `Hold::below`.
    Below {
        ancestors: Vec<Ticket>,
        /// Any of this job's attempts at less than this depth may be one too.
        others: Option<(JobId, u32)>,
        task: TaskId,
        pace: Pace,
    },
    /// Executor to owner, ahead of `Done`: the held descendants that the attempt leaves behind.
    Leaves {
        task: TaskId,
        held: Vec<HeldBelow>,
    },
    /// From that owner to a node that runs ancestors of the task. They stay held until each `AskBelow` is answered.
    LeftBelow {
        ancestors: Vec<Ticket>,
        held: Vec<HeldBelow>,
    },
    /// To the owner of a task whose parent has ended. Answered by `Below`, now and whenever that changes.
    AskBelow {
        ancestors: Vec<Ticket>,
        task: TaskId,
    },
    /// To every node, and on to its guests: a task of this saved job is paused, and the job's owner may not have heard.
    HeldUnheard {
        job: JobId,
        user: String,
    },
    /// Executor to owner, behind a `Hold`, and so on up while that is news. The last node answers `origin` with `Probed`.
    Probe {
        task: TaskId,
        origin: PeerId,
        id: ProbeId,
    },
    Probed(ProbeId),
    /// Owner to executor, behind `Run`: one of the task's arguments is followed, so it may be the reader that stops.
    MayLand(TaskId),
    /// Owner to executor, behind `Run`: the task counts as held until its first `Hold`, and so do all its ancestors.
    HeldAbove(TaskId),
    /// To those who have asked for the object.
    Pace {
        object: ObjectId,
        pace: Paced,
        /// If the sender keeps count.
        lag: Option<History>,
    },
    /// To a result's new source, from a waiter that takes it to be held until it has the answer, a `Pace`.
    AskPace(ObjectId),
    /// Owner to executor, after an `Adopt`, or after a `Run` that is late or that follows a fault.
    KeepTime {
        task: TaskId,
        attempt: u32,
        start: Start,
    },
    /// From a task's owner: the timeout of a paused ancestor, or what is left of its deadline. `None` after the resume.
    PausedAbove {
        task: TaskId,
        limit: Option<Duration>,
    },
    /// Owner to executor: an ancestor has been adopted by a launch that comes later `by` this much.
    Renewed {
        task: TaskId,
        by: Time,
    },
    /// The same, for what an attempt that has ended has left running.
    RenewedBelow {
        ticket: Ticket,
        by: Time,
    },
    /// A script to its gateway, just ahead of a job that it submits late. The rest is as in `Start`.
    LateJob {
        job: JobId,
        lag: Time,
        lasts: Duration,
    },
    /// A marked job's owner to its submitter: how long it has taken with no debugger and no fault.
    JobTook {
        job: JobId,
        ticket: Ticket,
        took: Time,
    },
    /// Lender to borrower, on being asked for a debugged result, and before its value.
    History {
        object: ObjectId,
        history: History,
    },
    /// From a node that knows of this session's end: to an executor, which may have met the marker only since, or to a client.
    Ended(PeerId),
    /// From a client to its gateway, for the control group: a `Silence`.
    Silent {
        session: PeerId,
        wants_release: bool,
    },
    /// To every node: this session has left a catch's match unanswered.
    Unanswered(PeerId),
    /// To every node and the job's client: it has been paused for as long as it may, and is no longer the session's.
    Detach {
        session: PeerId,
        job: JobId,
    },
    /// To a paused task's ancestors and its job's client.
    HoldCount(HoldCount),
    /// To a client that has sent `Silent`: a `Lapse::Released`.
    Released(PeerId),
    /// Towards the owner of the task behind a ref.
    HaltTask {
        object: ObjectId,
        halt: Halt,
    },
    /// Owner to executor. If the attempt has left, it comes back as `HaltTask`.
    HaltAttempt {
        task: TaskId,
        halt: Halt,
    },
    /// To the owner, just ahead of a verdict that moves the task: this step is to land in it wherever it starts.
    HandBack(TaskId, Token),
    /// To the node that is about to be sent a saved job.
    HaltJob {
        job: JobId,
        halt: Halt,
    },
    /// Towards the arbiter: give the token to the first reader.
    Arm {
        objects: Vec<ObjectId>,
        token: Token,
        origin: PeerId,
        /// The sender has the value, which names the receiver.
        has_value: bool,
    },
    /// To the origin of a step: `None`, or why its target is out of reach.
    Armed {
        token: Token,
        refusal: Option<(StepError, String)>,
    },
    /// Just ahead of a saved job or its result: the values in it that are unread, and their arbiters. Each is lent.
    Stored {
        job: JobId,
        arbiters: Vec<(ObjectId, PeerId)>,
    },
    /// To every node, and from a gateway to a client: whoever takes this out of the store must claim its reads.
    FollowedInStore {
        job: JobId,
        object: ObjectId,
        arbiter: PeerId,
        /// False once the step is over.
        is_followed: bool,
    },
    /// To the arbiter: the sender is about to hand the object to user code.
    Claim {
        claim: u64,
        object: ObjectId,
        /// It is only to be saved. If a step follows it, the sender becomes its arbiter.
        is_for_store: bool,
    },
    Claimed {
        claim: u64,
        object: ObjectId,
        token: Option<Token>,
    },
    /// Owner to borrower or executor: claim reads of your copies from now on. Answered by `Recalled`.
    Recall {
        id: u64,
        objects: Vec<ObjectId>,
        /// Those that came with the sender's tasks.
        arguments: Vec<(ObjectId, TaskId)>,
        arbiter: PeerId,
    },
    Recalled {
        id: u64,
        read: Vec<ObjectId>,
    },
    /// Owner to executor: an attach, on its way down.
    Mark {
        job: JobId,
        task: TaskId,
        marker: Marker,
    },
    /// Owner to executor: `Command::Leave`, on its way down.
    Unmark {
        session: PeerId,
        task: TaskId,
    },
    /// Executor to owner, ahead of `Done`: nothing at or below the attempt has read these refs among its arguments.
    LeftUnread {
        task: TaskId,
        attempt: u32,
        refs: Vec<ObjectId>,
    },
    /// To an adopter: the attempt had run for this long, its pauses and faults left out. That must not win it a race.
    HeadStart {
        task: TaskId,
        by: Elapsed,
    },
    Adopt(Box<Adoption>),
    /// Executor to owner, ahead of `Done`: the task, or one below it, has looked at the id of a ref that it was given.
    SawId {
        task: TaskId,
        object: ObjectId,
        look: Look,
    },
    /// Executor to owner, ahead of `Done`, and so on up while that is news.
    Did(TaskId, super::Deed),
    /// To an adopter: the attempt has its arguments, and has used the refs that it had in place of these.
    AdoptedReads {
        task: TaskId,
        refs: Vec<ObjectId>,
    },
    /// A debugged script to every node: end my workers, as my close would.
    ShutDown,
    /// The session's next step may land on the receiver: subscribe, and have a debug worker ready.
    Prepare {
        route: SessionRoute,
        prefork: Prefork,
    },
    /// Towards a ref's owner.
    Describe {
        id: u64,
        object: ObjectId,
        route: SessionRoute,
    },
    /// To a node that may have joined since the session's order, ahead of a retry's work.
    Guards {
        route: SessionRoute,
        guards: Vec<super::Guard>,
    },
    /// To the sender's warm node for steps: the session will soon have an idle worker on `node`.
    Spare {
        session: PeerId,
        node: PeerId,
    },
    Actor(TaskId, ActorNews),
    /// Against the path of a hold: an actor's unmarked calls wait for this result, so resume the pauses that hold it.
    Release(ObjectId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActorNews {
    /// To a peer that has asked where the actor is: the pace of its start.
    Starting(Paced),
    /// Towards its owner: it has a call with this session's marker, or with none.
    Called(Option<PeerId>),
    /// Owner to executor: it is no longer its session's alone.
    Shared,
    /// To a queue's node: the sessions and paces of all that have its handle at the sender, and are held.
    Holders(Vec<(PeerId, Paced)>),
    /// To the node of an actor that has resources: the attempt that made it is held, or no longer is.
    Maker(Ticket, Option<Paced>),
    /// A `Release` of an attempt through which a hold has come to the actor, or to a task that it waits for.
    Release(Ticket),
    /// Towards its owner: whether only this session uses it. `path` is the way back.
    AskPrivate {
        id: u64,
        session: PeerId,
        path: Vec<PeerId>,
    },
    Private {
        id: u64,
        is_private: bool,
        path: Vec<PeerId>,
    },
}

/// A node has begun or ceased to count a job's pauses against a limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HoldCount {
    pub session: PeerId,
    pub job: JobId,
    pub limit: Duration,
    pub spent: Duration,
    pub is_counting: bool,
}
