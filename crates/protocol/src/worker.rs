//! Messages between a runtime and its Python processes: a node's workers, or a client's own process.
//!
//! **Grants.** A process is granted one count on each result of its launches, on each `Put` and `OpenJob`,
//! and on each entry of `refs` in every payload that it is sent, used or not. It returns each with `Release`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[cfg(feature = "debugger")]
use crate::debug;
use crate::limits::MAX_OFFERS;
use crate::peer::CancelMode;
use crate::survey::{Response, Survey};
use crate::usage::Spent;
use crate::{
    Blob, BlobId, Call, Function, JobId, Mint, ObjectId, Outcome, Payload, Printed, Spec, Stream, Ticket,
};

/// How long an interrupted task's `finally` blocks may take, and a leaving worker's exit handlers.
pub const CLEAN_UP_TIME: Duration = Duration::from_secs(5);
/// How much longer than its timeout a task may take to import, and to wait for its descendants' start-ups.
pub const IMPORT_GRACE: Duration = Duration::from_secs(300);
/// A task that blocks within this time of its start need not wait for a slot.
pub const BRIEF_TURN: Duration = Duration::from_millis(2);

/// What all the tasks of one worker have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub client: u64,
    pub code: BlobId,
    /// For numerical libraries' pools.
    pub threads: u32,
    pub env: BTreeMap<String, String>,
    /// Other tasks run there while one waits.
    pub is_shared: bool,
    /// It yields the CPU to other processes. That cannot be undone without privilege.
    pub is_low: bool,
    /// As `Confinement::run`.
    pub confined: Option<u64>,
    /// It runs one actor, which must find nothing that tasks have left, and must not lose that if it is killed.
    pub is_for_actor: bool,
    /// Its user is not the operator, so the cluster's keys are hidden from it.
    pub is_keyless: bool,
}

impl Profile {
    pub fn plain(client: u64, code: BlobId) -> Self {
        Self {
            client,
            code,
            threads: 1,
            env: BTreeMap::new(),
            is_shared: false,
            is_low: false,
            confined: None,
            is_for_actor: false,
            is_keyless: true,
        }
    }

    pub fn of(call: &Call, is_shared: bool) -> Self {
        let (client, env) = (call.options.tenant.client, call.options.process().env.clone());
        Self {
            client,
            code: call.code,
            threads: threads_for(call),
            env,
            is_shared,
            is_low: call.options.tenant.is_low,
            confined: call.options.confined_run(),
            is_for_actor: call.options.actor().is_some(),
            is_keyless: call.options.tenant.user != crate::OPERATOR,
        }
    }

    /// Whether this is `Profile::of(call, is_shared)`.
    pub fn fits(&self, call: &Call, is_shared: bool) -> bool {
        let tenant = &call.options.tenant;
        (self.client, self.code, self.threads, self.is_shared, self.is_low)
            == (tenant.client, call.code, threads_for(call), is_shared, tenant.is_low)
            && self.env == call.options.process().env
            && self.confined == call.options.confined_run()
            && self.is_for_actor == call.options.actor().is_some()
            && self.is_keyless == (tenant.user != crate::OPERATOR)
    }
}

fn threads_for(call: &Call) -> u32 {
    (call.options.milli_cpus / 1000).max(1)
}

/// Pairs a reply with its request. Chosen by the process that asks.
pub type RequestId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// A worker's first message.
    Setup { node: String, mint: Mint, code: Blob, profile: Profile },
    /// Comes once, before the first task that needs it.
    Functions(Blob),
    /// Offers that have come keep theirs. Each comes again before any other task that needs it.
    DropFunctions(Vec<BlobId>),
    /// An offer: the worker must win the cell before it starts the task, as the node can take it back.
    Run(Offer),
    Reply {
        request: RequestId,
        reply: Reply,
        /// The request's `Waiting::aside`, or true if it had none.
        aside: bool,
        /// The asker joins, and so far has nothing to wait for.
        is_childless: bool,
    },
    /// The attempt has been given up: end it, its waits too. It must still send `Finished`.
    Interrupt(Ticket),
    /// End every attempt, flush files, run exit handlers and leave.
    Exit,
    /// One task has run for long: wake the tasks whose replies have come, though the slot is taken.
    Nudge,
    /// Answers this many `Kept`s: all those refs have values, or have been released.
    Unpark(u32),
    /// For a client only.
    Print(Printed),
    /// Answers `LongImport`: a fork server is making the same imports, so give way if that is still harmless.
    GiveWay,
    /// Answered at once by `Pulse`, whatever its tasks do.
    Pulse,
    /// The attempt's deadline has passed. If it is still being loaded, it ends as `Interrupted` and is not called.
    Late(Ticket),
    /// Only straight after `Setup`: import these modules before any task starts, or else exit.
    #[cfg(feature = "debugger")]
    Import(Vec<String>),
    #[cfg(feature = "debugger")]
    Debug(#[serde(with = "crate::wire::out_of_line")] Box<debug::ToTracer>),
}

impl ToWorker {
    /// The values of refs that it carries.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Payload> {
        let mut letters: &mut [crate::actors::Letter] = &mut [];
        let (deps, outcomes) = match self {
            Self::Reply { reply: Reply::Actors(reply), .. } => {
                if let crate::actors::ActorReply::Mail(mail, _) = &mut **reply {
                    letters = mail;
                }
                (None, None)
            }
            Self::Run(offer) => (Some(&mut offer.deps), None),
            Self::Reply { reply, .. } => (None, reply.outcomes_mut()),
            _ => (None, None),
        };
        let read = outcomes.into_iter().flatten().filter_map(|outcome| match outcome {
            Outcome::Value(payload) => Some(payload),
            _ => None,
        });
        deps.into_iter().flatten().chain(read).chain(letters.iter_mut().flat_map(|letter| &mut letter.deps))
    }

    /// Whether the worker must see this at once, even while it runs a task.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Setup { .. } | Self::Functions(_) | Self::DropFunctions(_) | Self::Run(_) => false,
            Self::Reply { aside, .. } => *aside,
            _ => true,
        }
    }
}

/// One of a worker's `MAX_OFFERS` words, and what it holds for one offer. No two offers have the same, so one that
/// was taken back cannot win the cell of a later offer of the same attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OfferCell(pub u64);

impl OfferCell {
    /// `offer` counts the worker's offers, from 1.
    pub fn new(offer: u64, index: usize) -> Self {
        Self(offer * MAX_OFFERS as u64 + index as u64)
    }

    pub fn index(self) -> usize {
        (self.0 % MAX_OFFERS as u64) as usize
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub ticket: Ticket,
    pub cell: OfferCell,
    #[serde(deserialize_with = "crate::wire::shared")]
    pub spec: Arc<Spec>,
    /// From 1.
    pub attempt: u32,
    /// From then on it is not to be called. It is by the runtime's clock, which its host converts to the machine's.
    pub due: Option<Duration>,
    /// The values of `spec.call.deps`, in order.
    pub deps: Vec<Payload>,
    #[cfg(feature = "debugger")]
    #[serde(with = "crate::wire::out_of_line::option")]
    pub debug: Option<Box<debug::OfferDebug>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For `Get`: every value in order, or only the first outcome that is not a value.
    Got(Vec<Outcome>),
    /// `Got`, for the first reader of a followed result.
    #[cfg(feature = "debugger")]
    Landed(Vec<Outcome>, #[serde(with = "crate::wire::out_of_line")] debug::StepId),
    /// For `Wait`: ascending indices into its `objects`. Any past the first `count` are ready too.
    Ready(Vec<u32>),
    /// For `Get`.
    TimedOut,
    /// For `Submit`.
    Saved(Result<(), String>),
    /// For `Submit`, as `JobStatus::Shared`.
    SavedAsShared,
    /// For `Submit`, if its key names this other job.
    SavedAs(JobId),
    /// For `Submit`, if the job leads to a handle that would not work in it.
    HasHandle,
    /// For `AskRoom`: whether the task may go on launching.
    Room(bool),
    Nodes(Vec<String>),
    /// For `Survey`: one from each peer that was asked.
    Responses(Vec<Response>),
    Actors(Box<crate::actors::ActorReply>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromWorker {
    /// Comes before the first call that names the blob.
    Define(Blob),
    /// This process will not name the blob again.
    Forget(BlobId),
    Launch(Launch),
    AskRoom(AskRoom),
    /// `call.task` is the saved job's id, and it has one result. No ref is granted.
    Submit {
        request: RequestId,
        launch: Launch,
        naming: crate::saved::Naming,
    },
    /// Grants a ref to `job.result()`.
    OpenJob(JobId),
    /// The next `OpenJob` is not to find a small result that was kept for a poll.
    DoubtAnswer(JobId),
    Put {
        by: Ticket,
        object: ObjectId,
        value: Payload,
    },
    Get(Waiting),
    /// Waits as `Get` does, but reads nothing. It is answered by `Ready`, with the index of the first error if any.
    Check(Waiting),
    /// The task has returned these refs. It waits for one of its other children, and `Ready` is empty if there is none.
    Join(Waiting),
    Wait {
        waiting: Waiting,
        count: u32,
    },
    /// The asker has stopped waiting, as after Ctrl-C. A reply may still come.
    Withdraw(RequestId),
    Cancel(ObjectId),
    CancelAs(ObjectId, CancelMode),
    Release(ObjectId),
    /// Asks for one more grant of a ref that one of its attempts holds.
    Keep(ObjectId),
    Nodes(RequestId),
    Survey {
        by: Ticket,
        request: RequestId,
        survey: Box<Survey>,
    },
    /// From a client: makes objects with these new ids, and grants a ref to each.
    Restore(Vec<(ObjectId, Outcome)>),
    /// From a client: end its unfinished tasks, as its close would.
    Abandon,
    /// A client's last message.
    Leave,
    /// For a task that has a timeout, or whose loading has come to an import: what it is about to load may take this much
    /// longer than its timeout.
    Loading(Ticket, Duration),
    /// Only after `Loading`, or for a marked task, as its code is about to be called.
    Started(Ticket),
    Finished {
        ticket: Ticket,
        ending: Ending,
        /// Only the worker knows when an offer started.
        spent: Spent,
    },
    /// A call of this function ran for over `BRIEF_TURN` before it blocked or ended.
    LongTurn(Function),
    Readiness(Readiness),
    /// For the fork servers, which the runtime knows nothing of. With the CPU time that imports took since the last.
    Imports(Vec<crate::Import>, Duration),
    /// These refs have outlived their task. It starts no other until `Unpark`.
    Kept(Vec<ObjectId>),
    Took(Take),
    /// It starts no more tasks, as one has left a thread running.
    Leaving,
    /// A saved job's task is ending, and a new subprocess runs on. `is_only` says that all earlier ones have ended.
    LeftSubprocess {
        is_only: bool,
    },
    /// It is exiting, and its threads have ended. What is left is to run exit handlers and to flush files.
    CleaningUp,
    /// Answers `Interrupt`, and so shows that nothing is stuck holding Python's lock.
    Interrupted(Ticket),
    Output {
        by: Ticket,
        stream: Stream,
        text: String,
    },
    /// The text of a `Stream::Record`. Its attempt may have ended.
    Record {
        by: Ticket,
        job: crate::JobId,
        text: String,
    },
    /// For the fork servers too: its imports have cost much, and these are still to come.
    LongImport(Vec<crate::Import>),
    /// It waits to be killed, having called no task, and another worker is to have them.
    GivesWay(Misfit),
    Pulse,
    Taped(Box<crate::tapes::Taped>),
    Actors(Box<crate::actors::ActorRequest>),
    /// A `Get` of one ref, whose asker keeps its own time and may drop the reply. If the debugger must know who reads
    /// the value, the reply is only `Ready`.
    Await(Waiting),
    #[cfg(feature = "debugger")]
    Debug(#[serde(with = "crate::wire::out_of_line")] Box<debug::FromTracer>),
}

impl FromWorker {
    /// What its reply will name, if it gets one.
    pub fn request(&self) -> Option<RequestId> {
        match self {
            Self::Get(waiting)
            | Self::Await(waiting)
            | Self::Check(waiting)
            | Self::Join(waiting)
            | Self::Wait { waiting, .. } => Some(waiting.request),
            Self::Actors(message) => message.request(),
            Self::AskRoom(AskRoom { request, .. })
            | Self::Submit { request, .. }
            | Self::Nodes(request)
            | Self::Survey { request, .. } => Some(*request),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    pub by: Ticket,
    pub call: Call,
    #[cfg(feature = "debugger")]
    #[serde(with = "crate::wire::out_of_line::option")]
    pub debug: Option<Box<debug::LaunchDebug>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskRoom {
    pub by: Ticket,
    pub request: RequestId,
    /// The task frees its slot, and is answered only when there is room.
    pub blocks: bool,
    /// As in `Waiting`.
    pub aside: bool,
}

/// Until its reply, this frees the task's slot, unless `timeout` is zero. The runtime keeps the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    pub by: Ticket,
    pub request: RequestId,
    pub objects: Vec<ObjectId>,
    pub timeout: Option<Duration>,
    /// The asker goes on without waiting for the slot: a thread that a task started, or a zero timeout.
    pub aside: bool,
    /// A client's thread is inside `marking()`.
    #[cfg(feature = "debugger")]
    pub marking: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ending {
    /// One payload for each of `options.returns`.
    Returned(SmallVec<[Payload; 1]>),
    /// `retry` says that `options.retry_exceptions` covers it.
    Raised {
        error: Payload,
        retry: bool,
    },
    Interrupted,
    /// Python, or a package that it has asked for, is not the client's version. The error counts if no other node is left.
    Unfit {
        error: Payload,
        was_called: bool,
    },
}

impl Waiting {
    /// A wait of hopstep's own, which the debugger does not follow.
    pub fn aside(by: Ticket, request: RequestId, object: ObjectId, timeout: Option<Duration>) -> Self {
        Self {
            by,
            request,
            objects: vec![object],
            timeout,
            aside: true,
            #[cfg(feature = "debugger")]
            marking: false,
        }
    }
}

impl Reply {
    pub fn outcomes_mut(&mut self) -> Option<&mut Vec<Outcome>> {
        match self {
            Self::Got(outcomes) => Some(outcomes),
            #[cfg(feature = "debugger")]
            Self::Landed(outcomes, _) => Some(outcomes),
            _ => None,
        }
    }
}

/// Why a worker's fork server was the wrong one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misfit {
    /// Another is making the imports that it lacks.
    Cold,
    /// The libraries must be imported under these.
    Variables(crate::Variables),
    /// They have changed on disk.
    Outdated,
    /// This code's own import of them would find other modules, files or settings.
    Circumstances,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Starting,
    /// It is in an import that has turned out to be slow.
    Importing,
    Ready,
}

/// In a shared worker, an attempt uses a ref of another's that no `Unpark` has vouched for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Take {
    pub by: Ticket,
    pub object: ObjectId,
    /// Otherwise it only waits for the ref, or cancels it.
    pub is_passed_on: bool,
}
