//! Actors. An actor is a task that does not return, and it goes by that task's id. A handle is a ref to its result.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::peer::{Loan, Transfer};
use crate::usage::Spent;
use crate::worker::{Ending, RequestId};
use crate::{Blob, Call, JobId, ObjectId, Outcome, Payload, PeerId, Spec, TaskId, Ticket, WorkerId};

/// Thousandths of each resource.
pub type Resources = BTreeMap<String, u64>;
pub const CPU: &str = "CPU";
pub const GPU: &str = "GPU";
pub const MEMORY: &str = "memory";
pub const VISIBLE_DEVICES: &str = "CUDA_VISIBLE_DEVICES";
pub const MAX_GPUS: u32 = 1024;

/// It rounds down, so that six sixths fit in one, but never to nothing. The product may fall just short of a whole number.
pub fn thousandths(amount: f64) -> u64 {
    ((amount * 1000.0 + 1e-6) as u64).max((amount > 0.0).into())
}

/// Checks the amounts that a user has named, and leaves out those of zero.
pub fn custom_resources(amounts: BTreeMap<String, f64>) -> Result<Resources, String> {
    let checked = |(name, amount): (String, f64)| match &*name {
        CPU | GPU | MEMORY => Err(format!("{name:?} has an option of its own, and cannot be in resources")),
        _ if (0.0..=1e12).contains(&amount) => Ok((name, thousandths(amount))),
        _ => Err(format!("the amount of {name:?} must be from 0 to 1e12, not {amount}")),
    };
    amounts.into_iter().filter(|(_, amount)| *amount != 0.0).map(checked).collect()
}

/// What a call has to do with an actor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// It makes the instance, and serves its calls. A retry is a restart.
    Life(Box<Life>),
    Method(TaskId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub name: Option<Name>,
    pub is_detached: bool,
    /// `max_concurrency`, if that was given.
    pub concurrency: Option<u32>,
    /// What a handle knows of the class. Only Python reads it.
    pub description: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// The runtime sets this.
    pub user: String,
    pub namespace: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// The epoch is the number of the attempt.
    At {
        node: PeerId,
        epoch: u32,
        /// How many calls it runs at once.
        concurrency: u32,
        /// Its owner and that one's gateway, if it is a client.
        client: Option<(PeerId, PeerId)>,
    },
    Dead(String),
}

/// All that a new owner of a detached actor needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Will {
    pub call: Call,
    pub blobs: Vec<Blob>,
    pub loans: Vec<Loan>,
    /// Those of the refs that its constructor's arguments lead to. One that has none here is among the loans.
    pub values: Vec<(ObjectId, Outcome)>,
    /// The client that such a loan names as its owner, and that one's gateway.
    pub client: Option<(PeerId, PeerId)>,
    /// Its latest attempt, and where that was sent.
    pub epoch: u32,
    pub node: Option<PeerId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WillChange {
    Deposit(Box<Will>),
    Moved {
        actor: TaskId,
        epoch: u32,
        node: PeerId,
    },
    Revoke(TaskId),
    /// All other wills are revoked.
    Only(Vec<TaskId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kill {
    pub actor: TaskId,
    pub victim: Victim,
    /// The killer's user, unless its role allows it others' actors.
    pub killer: Option<String>,
    /// The killer's number for it.
    pub id: u64,
    /// The peers that it has come through, from the killer on.
    pub path: Vec<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Victim {
    Actor,
    /// Only asks which that is.
    PresentInstance,
    /// The one of this epoch.
    Instance(u32),
    /// Only in an answer: the actor is another user's.
    Spared,
}

/// Who wants a handle, and its number for the question.
pub type Seeker = (PeerId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActorMessage {
    /// Towards the owner, by way of the handle's lenders. Answered once there is a later epoch, or never will be.
    Locate {
        actor: TaskId,
        after: u32,
    },
    Located(TaskId, Place),
    /// The same way. Answered by `Killed`, or not at all.
    Kill(Kill),
    /// Back along its path. One that is not done has its victim filled in.
    Killed {
        kill: Kill,
        is_done: bool,
    },
    /// Executor to owner: the constructor has returned.
    Started {
        actor: TaskId,
        epoch: u32,
        concurrency: u32,
    },
    /// Owner to executor: end any instance. Answered by `Stopped`, once its process has exited.
    Stop {
        actor: TaskId,
        restarts: bool,
        /// It runs no exit handlers.
        is_forced: bool,
    },
    Stopped(TaskId),
    /// Caller to executor: the calls that follow are for this epoch.
    Open {
        actor: TaskId,
        epoch: u32,
    },
    Close(TaskId),
    /// Caller to executor, ahead of a call that a saved job's task has made. That job's retry waits for it.
    CalledBy {
        actor: TaskId,
        call: TaskId,
        job: JobId,
    },
    /// Executor to caller, ahead of the verdicts of the calls that were left.
    Over {
        actor: TaskId,
        epoch: u32,
    },
    /// To the registrar: own this detached actor, and count the sender as a borrower of its handle.
    Keep {
        call: Box<Call>,
        blobs: Vec<Blob>,
        loans: Vec<Loan>,
        /// Those that its maker has, of all the refs that the call leads to.
        values: Vec<(ObjectId, Outcome)>,
    },
    /// Owner to registrar. Answered by `Registered`.
    Register(Name, TaskId),
    Registered {
        actor: TaskId,
        is_granted: bool,
    },
    /// The same, for a name that the actor had from an earlier registrar, or over an earlier channel.
    Restore(Name, TaskId),
    Unregister(Name, TaskId),
    /// Executor to a new registrar: this client's actor lives, though the client may be suspended.
    Vouch {
        name: Name,
        actor: TaskId,
        client: PeerId,
        gateway: Option<PeerId>,
    },
    /// To the registrar. Answered by `Found`.
    Find(Name, u64),
    /// To an owner. Answered by `Found`, which the sender passes on.
    Lend(TaskId, Seeker),
    Found(Seeker, Option<(Loan, Bytes)>),
    /// To a node. Answered by `Free`.
    AskFree(u64),
    Free(u64, Resources),
    /// Owner to deputy, with the change's number. Answered by `Noted`.
    Will(u64, WillChange),
    Noted(u64),
    /// Executor to owner: a detached actor's attempt has all its inputs. Answered by `Begin`, once its will names it.
    MayBegin(TaskId, Ticket),
    Begin(Ticket),
    /// Executor to heir: this detached actor is running here, and its owner has been evicted. Answered by `Disown`.
    Inherit(Box<Will>),
    /// Heir to executor: this instance is mine. Answered as its own attempt would be.
    Claim {
        actor: TaskId,
        epoch: u32,
    },
    /// Heir to executor: end any instance that I have not claimed.
    Disown(TaskId),
    /// As `Find`, for a handle whose lender is lost.
    Seek(TaskId, u64),
    /// Executor to owner: this detached actor's instance has outlived their channel. Answered by `Claim` or `Stop`.
    InDoubt(TaskId),
    /// Executor to caller, ahead of the verdicts of calls that may be sent again: no later one is taken before an `Open`.
    Shut(TaskId),
    /// A call's owner to a borrower of its result: turn to this node if I am lost.
    Keeper(ObjectId, PeerId),
    /// Caller to executor: run this call even if I am evicted.
    Bequeath {
        call: TaskId,
        keeps_answer: bool,
    },
    /// An instance's node to the node that lent it these refs. Answered by `IsClients`, for each of which that is so.
    Whose(Vec<ObjectId>),
    IsClients {
        object: ObjectId,
        client: PeerId,
        gateway: PeerId,
    },
    Standby(StandbyMessage),
    /// A detached actor's owner to its node: get the values of these refs, which its will now has.
    Fetch(Vec<ObjectId>),
    /// A node to the registrar: whether this process of a named actor is there.
    Occupies {
        name: Name,
        worker: WorkerId,
        is_on: bool,
    },
}

/// About pending refs whose lines of owners are closed. Only their owner and its *standby* may run their calls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StandbyMessage {
    /// The transfer returns these refs. Answered by `StandsBy`.
    Appoint(Vec<ObjectId>, Transfer),
    StandsBy(Vec<ObjectId>),
    Dismiss(ObjectId),
    Resigns(ObjectId),
    /// From any later owner: it will never run the call, which may then need a standby.
    Dropped(ObjectId),
    /// To a peer that has been promised the value: these can send it too.
    Sources(ObjectId, Vec<PeerId>),
    /// To a peer that has been told of this attempt's unread children: they all have this standby.
    Covers(Ticket, PeerId),
}

impl ActorMessage {
    pub fn name_mut(&mut self) -> Option<&mut Name> {
        match self {
            Self::Register(name, _)
            | Self::Restore(name, _)
            | Self::Unregister(name, _)
            | Self::Find(name, _) => Some(name),
            _ => None,
        }
    }
}

/// From a Python process to its runtime.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActorRequest {
    /// From an instance. Answered by `Mail`, once there is some.
    Next {
        by: Ticket,
        request: RequestId,
        aside: bool,
        concurrency: u32,
    },
    Answer {
        by: Ticket,
        call: Ticket,
        ending: Ending,
        spent: Spent,
    },
    /// A call that was withdrawn will not begin.
    Skipped {
        by: Ticket,
        call: Ticket,
    },
    /// The instance ends. Only after a crash may it be restarted.
    Exit {
        by: Ticket,
        why: String,
        is_crash: bool,
    },
    Kill {
        actor: TaskId,
        restarts: bool,
        killer: Option<String>,
    },
    /// Answered by `Killed` once the `Kill` before it cannot be lost, or by `Spared`.
    AwaitKill {
        actor: TaskId,
        request: RequestId,
    },
    /// This process has a handle.
    Hold(TaskId),
    /// The same, for the actor of a `Queue`.
    HoldQueue(TaskId),
    /// Answered by `Handle`.
    Find {
        by: Ticket,
        request: RequestId,
        sought: Sought,
    },
    /// Answered by `Nodes`, with all that each has or with what is free.
    Resources {
        request: RequestId,
        only_free: bool,
    },
    /// As `FromWorker::Output`, from a method.
    Output {
        by: Ticket,
        call: Ticket,
        stream: crate::Stream,
        text: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    Named(Name),
    Detached(TaskId),
    /// The asker's own actor.
    Own,
}

impl ActorRequest {
    pub fn request(&self) -> Option<RequestId> {
        match self {
            Self::Next { request, .. }
            | Self::Find { request, .. }
            | Self::Resources { request, .. }
            | Self::AwaitKill { request, .. } => Some(*request),
            Self::Answer { .. }
            | Self::Hold(_)
            | Self::HoldQueue(_)
            | Self::Exit { .. }
            | Self::Kill { .. }
            | Self::Skipped { .. }
            | Self::Output { .. } => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ActorReply {
    /// New calls in order, and the earlier ones that nobody wants any more.
    Mail(Vec<Letter>, Vec<Ticket>),
    /// It grants a ref to the actor's result.
    Handle(Option<(TaskId, Bytes)>),
    /// The name, address and resources of each.
    Nodes(Vec<(String, String, Resources)>),
    Killed,
    Spared,
}

/// A method's call, as its instance gets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter {
    pub ticket: Ticket,
    #[serde(deserialize_with = "crate::wire::shared")]
    pub spec: Arc<Spec>,
    pub deps: Vec<Payload>,
    #[cfg(feature = "debugger")]
    #[serde(with = "crate::wire::out_of_line::option")]
    pub debug: Option<Box<crate::debug::OfferDebug>>,
}

/// One node's part of `hopstep actors`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub rows: Vec<ActorRow>,
    /// Those that are other users'.
    pub hidden: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActorRow {
    pub actor: TaskId,
    pub user: String,
    pub class: String,
    pub name: Option<Name>,
    pub is_detached: bool,
    /// False if this node only owns it.
    pub is_placed: bool,
    pub pid: Option<u32>,
    pub state: ActorState,
    pub restarts: u32,
    pub max_restarts: u32,
    /// Those in its mailbox that have no answer yet.
    pub calls: u64,
    pub resources: Resources,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ActorState {
    /// For a node, its arguments, its resources or a process.
    Waiting,
    /// Its constructor has yet to return.
    Starting,
    Alive,
}

/// Ends what a step says when its target is a shared actor.
pub const NEVER_STOPS: &str = "a shared actor never stops, as its other callers would wait";
