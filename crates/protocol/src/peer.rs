//! Messages between peers. Each arrives once and in order, until the channel is reported lost.

pub mod cells;
pub mod warming;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[cfg(feature = "debugger")]
use crate::debug;
use crate::saved::{JobRequest, JobStatus, Submitted};
use crate::survey::{FailureRow, SurveyMessage};
use crate::usage::Lag;
use crate::{
    Blob, BlobId, Failure, JobId, ObjectId, Outcome, Payload, PeerId, Printed, Spec, TaskId, Ticket,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Owner to executor.
    Run(Run),
    /// The same, but the bytes of its arguments follow.
    LargeRun(Box<Run>),
    Arguments {
        task: TaskId,
        offset: u64,
        total: u64,
        piece: Payload,
    },
    /// Owner to executor: end the task's attempt.
    Abort {
        task: TaskId,
        why: Abort,
    },
    /// Owner to executor: a live task that is not its parent waits for it, so it must not be deferred.
    Needed(TaskId),
    /// Sets the task's `Sharing::may_hold_up_reservation`.
    HoldsUp(TaskId),
    /// Executor to owner, for a `Run` that `asks_to_start`. Answered by `Start`.
    Arrived(TaskId, u32),
    Start(TaskId, u32),
    /// From an executor with no lease to an owner. Answered by `InTouch`.
    AskInTouch,
    InTouch,
    /// Executor to owner.
    Done {
        task: TaskId,
        attempt: u32,
        verdict: Verdict,
        transfer: Transfer,
    },
    /// A `Done` of `total` bytes follows at once, in pieces. It lends these refs.
    LargeDone {
        task: TaskId,
        attempt: u32,
        total: u64,
        lent: Vec<ObjectId>,
    },
    DonePiece(Payload),
    /// Ahead of a `Done` that declines a task: this life ended lately, and is worth waiting for this much longer.
    Absent(PeerId, Duration),
    /// Ahead of a `Done`: this node lacks the client's version of Python, or of a package that the task imports.
    Unfit {
        task: TaskId,
        was_called: bool,
    },
    /// How busy the sender is. It rides at the end of batches.
    Load(Load, Stamp),
    /// The sender has a queue: report once a slot is free.
    HasWork,
    NeedBlob(BlobId),
    Blob(Blob),
    /// The task that needed it has ended meanwhile.
    NoBlob(BlobId),
    Fetch(ObjectId),
    Copies(Box<crate::copies::CopyMessage>),
    /// To an earlier owner of a pending returned ref, after a lost channel. Answered by `Value`.
    Inherit(ObjectId),
    Value {
        object: ObjectId,
        value: Resolved,
        transfer: Transfer,
    },
    /// To a later owner: say when the ref's last owner has the value, or none wants it.
    AskReceipt(ObjectId),
    Receipt {
        object: ObjectId,
        /// A later owner is out of reach, and may come to run the call again.
        is_lost: bool,
    },
    /// To a ref's owner: count me as a borrower.
    Borrow(ObjectId),
    Lent(ObjectId),
    /// To the owner of values that hold these refs: a draining node has lent them, so lend them in its place.
    AskOffers {
        holders: Vec<ObjectId>,
        wanted: Vec<ObjectId>,
    },
    /// A loan, in the sender's own name.
    Offer(ObjectId),
    /// To a lender: the ref's error has been read, so nobody need report it.
    ReadError(ObjectId),
    /// Repays one loan.
    Repay(ObjectId),
    /// The same, from a peer where the value has been read.
    #[cfg(feature = "debugger")]
    RepayRead(ObjectId),
    /// To a ref's owner.
    Cancel {
        object: ObjectId,
        why: Abort,
        mode: CancelMode,
    },
    /// Ahead of an `Abort`, if the cancel has other keywords than the defaults.
    CancelMode(TaskId, CancelMode),
    Trail(TrailMessage),
    /// These jobs' client has shut down. It goes down from owner to executor, and along trails.
    Departed(Vec<JobId>),
    /// Climbs from owner to owner, so it reaches the client before the result does.
    Output {
        job: JobId,
        below: TaskId,
        printed: Printed,
    },
    /// From a guest to any node, which asks the control group.
    JobRequest(JobRequest),
    /// Answers `JobRequest::Save`.
    JobSaved(JobId, Result<Submitted, String>),
    /// To a saved job's owner, which answers when the job is done. Any other node answers at once.
    WatchJob(JobId),
    JobStatus(JobId, JobStatus),
    Survey(Box<SurveyMessage>),
    /// Owner to executor: the task's deadline has passed, so it is not to start.
    Late(TaskId),
    /// To the node of a task or an actor: that launcher is blocked, and waits for it.
    Probe {
        origin: (PeerId, Ticket),
        task: TaskId,
    },
    Survivor(Box<SurvivorMessage>),
    /// To every node: these tasks are cancelled, and their trails may not lead to all below them.
    CancelBelow(Vec<(TaskId, CancelMode)>),
    Moves(MoveMessage),
    /// As `LargeDone`, for a `Value`.
    LargeValue {
        object: ObjectId,
        total: u64,
        lent: Vec<ObjectId>,
    },
    Title(ObjectId, TitleMessage),
    Echo(Box<Echo>),
    /// Between nodes: this client's confined run is over, and why if it was not told to end.
    EndRun(Box<((u64, u64), Option<String>)>),
    /// To an owner: whether the task, or one below it, has returned and waits for its children.
    Joining(TaskId, bool),
    /// To a borrower that has asked for the object: a join holds it back, or no longer does.
    Delayed(ObjectId, bool),
    Unread(Box<UnreadMessage>),
    /// To a later owner: the task's next attempt. Answered by `HeardOfRetry`.
    Retry {
        task: TaskId,
        attempt: u32,
        retries_used: u32,
    },
    HeardOfRetry(TaskId, u32),
    Actors(Box<crate::actors::ActorMessage>),
    /// Climbs from an attempt below a timeout: it has spent this much longer in starting up.
    StartingUp(Descendant, Duration),
    Warming(Box<warming::WarmingMessage>),
    Cells(Box<cells::CellMessage>),
    #[cfg(feature = "debugger")]
    Debug(#[serde(with = "crate::wire::out_of_line")] Box<debug::Debug>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    #[serde(deserialize_with = "crate::wire::shared")]
    pub spec: Arc<Spec>,
    pub attempt: u32,
    pub sharing: Sharing,
    pub leeway: Leeway,
    pub haste: Haste,
    /// One for each of `spec.call.deps`.
    pub deps: Vec<Dep>,
    pub loans: Vec<Loan>,
    #[cfg(feature = "debugger")]
    #[serde(with = "crate::wire::out_of_line::option")]
    pub marker: Option<Box<debug::Marker>>,
}

impl Run {
    /// Whether it waits for its owner's `Start`, so that the owner knows if a lost node can have run it.
    /// That costs a round trip, which is worth it for a task with no retries, or one that has met a fault already.
    pub fn asks_to_start(&self) -> bool {
        // A marked retry has just made a round trip to its session.
        #[cfg(feature = "debugger")]
        if self.marker.is_some() && self.spec.call.options.max_retries > 0 {
            return false;
        }
        (self.attempt > 1 || self.spec.call.options.max_retries == 0)
            && self.spec.call.options.callee().is_none()
    }
}

/// What a task may share with others on its node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    pub process: Company,
    /// A task that has reserved memory may be waiting for it, so it may have to start in that memory.
    pub may_hold_up_reservation: bool,
}

/// With whom a task that has `shares_process` shares it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Company {
    #[default]
    Any,
    /// Only when processes are scarce, and with its like. A neighbour has crashed it before, or it may run only once.
    OwnJob,
    /// It has crashed a process itself.
    Nobody,
}

/// How soon a task is wanted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Haste {
    /// Until its deadline. No moment travels, as no two machines share a clock.
    pub left: Option<Duration>,
    /// Its caller is giving up on others like it, so the newest of them go first.
    pub is_rushed: bool,
    /// An ancestor has a `timeout`, so a slow start-up is to be reported.
    pub is_below_timeout: bool,
    /// Since its launch, if it wants resources. It keeps its place in line from one node to the next.
    pub age_ms: u32,
}

/// What an executor may do with a task in place of running it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leeway {
    /// No other node is left to try. If it cannot start the task, that is the attempt's failure.
    #[default]
    None,
    /// It may give the task back if it cannot start it.
    Decline,
    /// Also if another node of its cell is idle.
    PassOn,
    /// It is draining, and no other node will do. It takes the task only if its own work may be waiting for that.
    PutOff,
    /// As `Decline`. The task has left a node because of a pause, and goes back there unless it starts soon.
    Detour,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dep {
    Inline(Resolved),
    /// Too large to send with every task: fetch it from the sender, once for the node.
    Lent,
}

/// An outcome on its way to a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolved {
    pub outcome: Outcome,
    /// The marker on the return path: ask this peer before handing the outcome to user code.
    #[cfg(feature = "debugger")]
    pub arbiter: Option<PeerId>,
}

/// The arbiter is always `None` in a build without the debugger.
impl Resolved {
    #[inline]
    pub fn new(outcome: Outcome, _arbiter: Option<PeerId>) -> Self {
        Self {
            outcome,
            #[cfg(feature = "debugger")]
            arbiter: _arbiter,
        }
    }

    #[inline]
    pub fn arbiter(&self) -> Option<PeerId> {
        cfg_select! {
            feature = "debugger" => self.arbiter,
            _ => None,
        }
    }

    pub fn take_arbiter(&mut self) -> Option<PeerId> {
        cfg_select! {
            feature = "debugger" => self.arbiter.take(),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Abort {
    /// The user's wish. It is answered by `Done`.
    Cancelled,
    /// The attempt that launched it has failed, so nobody waits.
    Abandoned,
}

/// About an attempt that has ended before its descendants. The ticket is the attempt's, at its executor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TrailMessage {
    /// Executor to owner, ahead of the task's `Done`.
    Laid(TaskId, Ticket),
    /// Executor to owner: they have all ended.
    Cleared(Ticket),
    Cancel(Ticket, CancelMode),
    /// Executor to owner: this other node's trail is below mine, in case I am lost.
    Beyond(Ticket, PeerId, Ticket),
    /// The node that knew of the trail is lost, and the sender takes its place.
    TakeOver(Ticket),
    /// Executor to owner: a node below the trail was lost, so it may not lead to all.
    Broken(Ticket),
    /// The deadline of a task above it has passed.
    Late(Ticket),
    /// Where a broken trail may not carry `Departed`: this job's client has shut down, which ends its earlier jobs too.
    /// A client tells one node, and a node tells all.
    DepartedAfter(JobId),
}

/// About the children that an attempt has left unfinished, and whose refs it has not returned. The ticket is the attempt's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UnreadMessage {
    /// To a peer above it: report this if the sender is evicted.
    Left(Ticket, FailureRow),
    /// They have all ended.
    Ended(Ticket),
    /// From a client, which keeps no failures, to a node.
    Lost(FailureRow),
}

/// About an attempt at a saved job's top-level task, which may outlive its owner. The ticket is its executor's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SurvivorMessage {
    /// Executor to owner, ahead of a `Done`: it keeps a copy until the result is saved.
    Keeps(JobId, Ticket),
    /// To the job's next owner. It is repeated until that answers.
    Offer { job: JobId, ticket: Ticket, attempt: u32, left: Option<Duration> },
    /// The attempt is the sender's from now on. The loans are of the refs in its arguments.
    TakeOver { job: JobId, ticket: Ticket, attempt: u32, loans: Vec<Loan> },
    /// It is not wanted.
    Forget(Ticket),
}

/// It goes up through a task's ancestors and back, so it follows any cancel that was on its way down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// What waits for it, on the first node of `way_back`.
    pub gathering: u64,
    pub way_back: Vec<PeerId>,
    /// `None` on its way back.
    pub below: Option<Descendant>,
    /// It has turned round below a node that is lost, so news from further up may come later, or never.
    pub is_cut_short: bool,
}

/// Where a message that climbs through a task's ancestors comes from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Descendant {
    /// A task that the receiver owns.
    Task(TaskId),
    /// The trail of an attempt that has ended on the sender.
    Trail(Ticket),
}

/// Between a client that has been lent a pending ref, and one of the ref's owners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TitleMessage {
    /// Make me its last owner. There is no answer if the value is on its way.
    Ask,
    Grant {
        transfer: Box<Transfer>,
        /// False if a saved job has the ref. That waits for no client's receipt, so the client must make no other value.
        may_run: bool,
    },
    AskNext(PeerId),
    /// The sender has yet to hear of the ref, or has dropped it.
    Unknown,
    /// The next owner is gone, and may have passed the ref on.
    Broken,
    /// It can only be lent.
    Refuse,
    /// From a client that is closing or a node that has dropped the ref, and so will never run the call.
    GiveUp,
}

/// About tasks that have long waited on one node, and may start sooner on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveMessage {
    /// Executor to owner: this many of its tasks wait. It replaces the last count.
    Waiting(Shape, u32),
    /// Owner to any node: report your load now, and for a while each slot that comes free.
    Watch,
    /// Owner to executor: bounce up to this many, with the name of this node.
    GiveBack(Shape, u32, Option<PeerId>),
}

/// All that decides where a task could start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shape {
    #[serde(with = "crate::wire::word")]
    pub client: u64,
    pub milli_cpus: u32,
    pub memory_mib: u32,
    pub is_top: bool,
}

impl Shape {
    pub fn of(spec: &Spec) -> Self {
        let options = &spec.call.options;
        Self {
            client: options.tenant.client,
            milli_cpus: options.milli_cpus,
            memory_mib: options.process().memory.div_ceil(1 << 20).try_into().unwrap_or(u32::MAX),
            is_top: spec.depth == 0,
        }
    }
}

/// The keywords of `cancel`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelMode {
    /// Its process is killed at once, so no `finally` block runs.
    pub is_forced: bool,
    pub keeps_children: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Returned(SmallVec<[Outcome; 1]>),
    Raised {
        error: Outcome,
        retry: bool,
    },
    Failed(Failure, String),
    /// Its process was lost through no fault of its own. This costs no retry.
    Bystander,
    /// It needed a ref whose owner is lost. It must not see that as an answer, so it was given up.
    LostRef,
    /// It never started, and this node has room for it.
    Bounced(Option<PeerId>),
    /// It never started and cannot here, for this reason. Another node may do better.
    /// `OutOfMemory` says that it could here later, and begins or ends a detour round a pause.
    Declined(Failure),
    /// As `Bystander`, but it had the slot as its process died. It runs alone next, which tells.
    Suspect,
}

/// The sender keeps this ref alive until the receiver repays it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub object: ObjectId,
    pub owner: PeerId,
    pub provenance: Provenance,
}

/// What a loan's owner has. A peer gives up its own only for a better one, so no two come to borrow from each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Provenance {
    Lost,
    /// A value that has outlived the real owner.
    Copy,
    Original,
    /// As good, and from the store, so it needs no client. Only loans say this.
    Stored,
}

/// The refs that come with a result.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transfer {
    /// Refs that outlive the sender anyway.
    pub loans: Vec<Loan>,
    /// Refs that the task made itself, which the receiver now owns. Each is a loan too.
    pub returned_refs: Vec<ReturnedRef>,
    /// The code of pending returned refs.
    pub blobs: Vec<Blob>,
}

impl Transfer {
    /// What the receiver must repay.
    pub fn lent(&self) -> impl Iterator<Item = ObjectId> {
        self.loans.iter().map(|loan| loan.object).chain(self.returned_refs.iter().map(|it| it.object))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReturnedRef {
    pub object: ObjectId,
    pub state: ReturnedRefState,
    #[cfg(feature = "debugger")]
    #[serde(with = "crate::wire::out_of_line::option")]
    pub history: Option<Box<debug::History>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReturnedRefState {
    Ready(Resolved),
    /// The sender sends the value when it has it. The later owner runs the task again only if no earlier owner is left.
    Pending {
        spec: Arc<Spec>,
        /// Its owners so far. The first sees the task through.
        line: Vec<PeerId>,
        attempt: u32,
        retries_used: u32,
        /// As the last `Joining` said.
        is_joining: bool,
        /// As in `Haste`.
        left: Option<Duration>,
        #[cfg(feature = "debugger")]
        #[serde(with = "crate::wire::out_of_line")]
        debug: (Option<Box<debug::Marker>>, debug::Pace),
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Tasks that are running or waiting for a slot.
    pub runnable: u32,
    /// How many of those that wait are not top-level tasks.
    pub nested: u32,
    /// How many of them wait for a process or for memory, and so hold up no other task.
    pub deferred: u32,
    /// How many `Run`s the sender has had from the receiver, wrapping.
    pub received: u32,
    /// The parts of that which other clients' tasks do not wait behind.
    pub backlogs: SmallVec<[Backlog; 1]>,
    /// While every slot is taken, the clients that have only long tasks in theirs.
    pub jams: Vec<Jam>,
    /// What a new task could reserve with `memory=`.
    pub reservable_mib: u32,
    pub lag: Lag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jam {
    #[serde(with = "crate::wire::word")]
    pub client: u64,
    /// It is 1 if the shortest of those tasks takes an eighth of a second, and one more for each doubling.
    pub level: u8,
}

/// What a report of load says of time. Both clocks are in microseconds, and wrap.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stamp {
    pub clock_us: u32,
    /// The receiver's last `clock_us`, plus the time since that came.
    pub echo_us: Option<u32>,
    /// How many tasks a second the sender has lately been given, for each slot.
    pub rate: u32,
}

/// One client's long queue at a node, or all its tasks there if it has low priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    #[serde(with = "crate::wire::word")]
    pub client: u64,
    pub runnable: u32,
    pub nested: u32,
    pub deferred: u32,
    pub is_low: bool,
}

impl Load {
    /// The client's level, or 0.
    pub fn jam(&self, client: u64) -> u8 {
        self.jams.iter().find(|jam| jam.client == client).map_or(0, |jam| jam.level)
    }

    /// The slots that no task has or waits for.
    pub fn free(&self, slots: u32) -> u32 {
        if self.jams.is_empty() { slots.saturating_sub(self.runnable) } else { 0 }
    }

    /// How many tasks of this shape could start at once, after `coming` others.
    pub fn vacancies(&self, slots: u32, coming: u32, shape: Shape) -> u32 {
        // Children go ahead of the deferred.
        let passed = if shape.is_top { 0 } else { self.deferred };
        let free = self.free(slots.saturating_add(passed)).min(slots).saturating_sub(coming);
        let by_slots = free / shape.milli_cpus.div_ceil(1000).max(1);
        match shape.memory_mib {
            0 => by_slots,
            // What those reserve is not known.
            _ if coming > 0 => 0,
            mib => by_slots.min(self.reservable_mib / mib),
        }
    }

    /// `runnable` and `nested`, as they count against this client. Others' backlogs only fill the slots.
    pub fn before(&self, client: u64, slots: u32) -> (u32, u32) {
        let (mut runnable, mut nested, mut taken) = (self.runnable, self.nested, 0);
        for other in self.backlogs.iter().filter(|backlog| backlog.client != client) {
            (runnable, nested) =
                (runnable.saturating_sub(other.runnable), nested.saturating_sub(other.nested));
            taken = if other.is_low { taken } else { slots };
        }
        (runnable.saturating_add(taken), nested)
    }

    /// How many of those that count against this client are deferred.
    pub fn deferred_before(&self, client: u64) -> u32 {
        let others = self.backlogs.iter().filter(|backlog| backlog.client != client);
        others.fold(self.deferred, |left, other| left.saturating_sub(other.deferred))
    }
}
