//! The seam between the runtime and its agent, which is the debugger's side of it.
//!
//! This file is all that the runtime asks of an agent, and `view` is all that an agent may call in return. A hook
//! that ends in "-ing" comes just before its event. Without an agent, each does nothing and gives a default.

#[macro_use]
mod gate;
mod none;
pub mod view;

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::actors::Letter;
#[cfg(feature = "debugger")]
use hopstep_protocol::debug;
use hopstep_protocol::peer::{Abort, Message, Resolved, ReturnedRef, Run, Verdict};
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::worker::{FromWorker, Launch, Offer, Waiting};
use hopstep_protocol::{Call, JobId, Lapse, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashSet;

pub use self::none::NoAgent;
use crate::objects::{Object, Waiter};
use crate::owner::{AttemptEnd, Owned};
use crate::requests::Request;
use crate::room::Children;
use crate::{Host, Runtime};

hooks! {
    // What a later attach could not find out.
    notes {
        fn new_task(rt: &mut Runtime<H>, by: Ticket, call: &Call) -> <H::Agent as Records>::Task;
        fn uses_actor(rt: &mut Runtime<H>, by: Ticket, call: &Call);
        fn put(rt: &mut Runtime<H>, by: Ticket, id: ObjectId);
        #[cfg(feature = "debugger")]
        fn read_by_borrower(rt: &mut Runtime<H>, id: ObjectId);
    }

    // Inputs that are the agent's own.
    #[cfg(feature = "debugger")]
    fn message(rt: &mut Runtime<H>, from: PeerId, message: debug::Debug);
    #[cfg(feature = "debugger")]
    fn tracer_message(rt: &mut Runtime<H>, worker: WorkerId, message: debug::FromTracer);
    fn lapse(rt: &mut Runtime<H>, lapse: Lapse);
    fn alarm(rt: &mut Runtime<H>, alarm: <H::Agent as Records>::Alarm);
    fn node_joined(rt: &mut Runtime<H>, node: PeerId);
    fn peer_lost(rt: &mut Runtime<H>, peer: PeerId);
    fn peer_quiet(rt: &mut Runtime<H>, peer: PeerId, is_quiet: bool);
    /// Answers `read_stacks`.
    fn stacks_read(rt: &mut Runtime<H>, id: u64, stacks: hopstep_protocol::stacks::Stacks);
    fn worker_lost(rt: &mut Runtime<H>, worker: WorkerId);
    /// Before the runtime reads any message of a worker.
    fn worker_message(rt: &mut Runtime<H>, worker: WorkerId, message: &mut FromWorker)
        where gate::may_concern(&rt.agent, message);
    /// Before timers fire, and as a turn ends.
    fn settle(rt: &mut Runtime<H>) where rt.agent.is_unsettled();
    fn sessions_and_pauses(rt: &Runtime<H>) -> (u64, u64);
    fn has_leftovers(rt: &Runtime<H>) -> bool;

    // The owner.
    /// For a launch by a retry, or by an attempt with a timeout.
    fn extend_origin(rt: &mut Runtime<H>, launch: &mut Launch);
    #[cfg(feature = "debugger")]
    fn launched(rt: &mut Runtime<H>, by: Ticket, task: TaskId, debug: Option<Box<debug::LaunchDebug>>)
        where debug.is_some() || rt.agent.may_have_touched(by);
    /// True keeps a ready task here, until `Owner::unblock`.
    fn withholds(rt: &mut Runtime<H>, task: TaskId) -> bool where rt.agent.may_have_touched_task(task);
    /// For a task that may go anywhere. `None` leaves the choice to load.
    fn choose_node(rt: &mut Runtime<H>, task: TaskId) -> Option<PeerId>
        where rt.agent.may_have_touched_task(task);
    /// Adds the task's marker, and says whether it has one.
    fn dispatching(rt: &mut Runtime<H>, run: &mut Run, node: PeerId) -> bool
        where rt.agent.has_guards() || rt.agent.may_have_touched_task(run.spec.call.task);
    fn dispatched(rt: &mut Runtime<H>, task: TaskId, returns: u32, node: PeerId)
        where !rt.agent.is_dormant();
    fn verdict_received(rt: &mut Runtime<H>, task: TaskId, returns: u32, attempt: u32)
        where !rt.agent.is_dormant();
    fn launcher_changed(rt: &mut Runtime<H>, task: TaskId, old: Option<Ticket>)
        where rt.agent.may_have_touched_task(task);
    /// True makes the retry free for now. `cost` is the error to fail with if it cannot be paid for later.
    fn defers_retry(rt: &mut Runtime<H>, task: TaskId, end: AttemptEnd, cost: Option<&Outcome>) -> bool
        where rt.agent.may_have_touched_task(task);
    fn attempt_failed(rt: &mut Runtime<H>, task: TaskId, end: AttemptEnd, error: &Outcome, will_retry: bool)
        where rt.agent.may_have_touched_task(task);
    /// For `Verdict::LostRef`. True if the agent will call `judge_lost_ref` later.
    fn awaits_news_of_loss(rt: &mut Runtime<H>, task: TaskId) -> bool;
    /// True if the task is to wait instead.
    fn task_failing(rt: &mut Runtime<H>, task: TaskId, error: &Outcome) -> bool where !rt.agent.is_dormant();
    fn task_removed(rt: &mut Runtime<H>, owned: &Owned<H::Agent>)
        where rt.agent.is_awake()
            && (owned.debug.is_touched() || owned.launcher.is_some_and(|by| rt.agent.may_have_touched(by)));
    /// How much later the task's deadline is for the debugger's sake.
    fn time_taken_from_task(rt: &Runtime<H>, task: TaskId) -> Duration;
    fn launcher_blocked(rt: &mut Runtime<H>, ticket: Ticket, by: Option<Children>)
        where by == Some(Children::Held) || rt.agent.may_have_touched(ticket);

    // The executor.
    #[cfg(feature = "debugger")]
    fn marker_arrived(rt: &mut Runtime<H>, ticket: Ticket, marker: debug::Marker);
    /// For an attempt that has its code and values. True if the agent has added a prerequisite.
    fn delays_start(rt: &mut Runtime<H>, ticket: Ticket) -> bool
        where rt.agent.has_guards() || rt.agent.may_have_touched(ticket);
    fn prepared(rt: &mut Runtime<H>, ticket: Ticket) where rt.agent.may_have_touched(ticket);
    /// True keeps a session's attempt, and the others of its lane, in their queue for now.
    fn fences_start(rt: &mut Runtime<H>, ticket: Ticket) -> bool;
    /// Whether a deferred attempt needs memory that paused work uses.
    fn awaits_resume(rt: &mut Runtime<H>, ticket: Ticket, does: bool)
        where does || rt.agent.may_have_touched(ticket);
    /// A session's attempt is about to be given a worker.
    fn choosing_worker(rt: &mut Runtime<H>, ticket: Ticket);
    /// True takes the attempt out of its queue, until its arguments' arbiters have answered.
    fn claims_arguments(rt: &mut Runtime<H>, ticket: Ticket) -> bool;
    fn offering(rt: &mut Runtime<H>, worker: WorkerId, offer: &mut Offer)
        where rt.agent.has_catches() || rt.agent.may_have_touched(offer.ticket);
    /// A saved job's next owner has taken the attempt over.
    fn taken_over(rt: &mut Runtime<H>, ticket: Ticket) where rt.agent.may_have_touched(ticket);
    fn started(rt: &mut Runtime<H>, ticket: Ticket) where rt.agent.may_have_touched(ticket);
    fn time_taken_from_attempt(rt: &Runtime<H>, ticket: Ticket) -> Duration
        where rt.agent.may_have_touched(ticket);
    fn defers_abort(rt: &mut Runtime<H>, ticket: Ticket, why: Abort) -> bool;
    /// It may change or keep the verdict that the owner is to get.
    fn concluding(rt: &mut Runtime<H>, ticket: Ticket, verdict: &mut Option<Verdict>)
        where rt.agent.has_catches() || rt.agent.may_have_touched(ticket);

    // Actors.
    /// Its route or its mailbox may have changed.
    fn actor_changed(rt: &mut Runtime<H>, actor: TaskId) where rt.agent.is_awake();
    /// Who holds GPUs and resources here, or who waits for them.
    /// The attempt has begun or ceased to wait for resources, or to hold them.
    fn resources_changed(rt: &mut Runtime<H>, ticket: Ticket) where !rt.agent.is_dormant();
    fn call_arrived(rt: &mut Runtime<H>, instance: Ticket, call: Ticket)
        where rt.agent.may_have_touched(instance) || rt.agent.may_have_touched(call);
    /// `is_idle` says that the instance has answered all its earlier calls.
    fn delivering(rt: &mut Runtime<H>, instance: Ticket, letters: &mut [Letter], is_idle: bool)
        where !rt.agent.is_dormant();

    // The objects.
    fn new_waiter(rt: &mut Runtime<H>, id: ObjectId, waiter: Waiter);
    fn resolved(rt: &mut Runtime<H>, id: ObjectId, waiters: &[Waiter]);
    /// An object that has `Waiter::Agent` has its value.
    fn woken(rt: &mut Runtime<H>);
    fn sending_value(rt: &mut Runtime<H>, id: ObjectId, to: PeerId) where rt.agent.is_awake();
    fn pending_again(rt: &mut Runtime<H>, id: ObjectId);
    fn freed(rt: &mut Runtime<H>, object: &Object<H::Agent>) where object.debug.is_watched();
    fn client_leaving(rt: &mut Runtime<H>);

    // Refs that a task returns, which change owner.
    fn returning_ref(rt: &Runtime<H>, returned: &mut ReturnedRef);
    fn taking_ref(rt: &mut Runtime<H>, from: PeerId, returned: &mut ReturnedRef);
    #[cfg(feature = "debugger")]
    fn took_pending_ref(rt: &mut Runtime<H>, from: PeerId, id: ObjectId, is_new: bool, debug: (Option<Box<debug::Marker>>, debug::Pace));
    fn took_refs(rt: &mut Runtime<H>, source: TaskId, objects: &[ObjectId]);
    fn asked_new_source(rt: &mut Runtime<H>, owner: PeerId, id: ObjectId);
    fn later_owner_lost(rt: &mut Runtime<H>, owner: PeerId, objects: &[ObjectId]);

    // `get` and `wait`.
    fn requested(rt: &mut Runtime<H>, by: Ticket, key: u64, timeout: Option<Duration>)
        where rt.agent.may_have_touched(by);
    fn request_waits(rt: &mut Runtime<H>, key: u64);
    /// For an asker that the agent may have touched. True keeps a request open although one of its refs is lost.
    fn defers_lost_read(rt: &mut Runtime<H>, key: u64) -> bool;
    /// For a `wait` that keeps order and has enough results. True if the agent has replied.
    fn finish_in_order(rt: &mut Runtime<H>, key: u64) -> bool;
    /// Whether a result is here, but with no pause would have come after the timeout.
    fn is_too_late(rt: &Runtime<H>, request: &Request<H::Agent>, id: ObjectId) -> bool
        where request.debug.keeps_order();
    fn misses_deadline(rt: &Runtime<H>, key: u64) -> bool;
    fn reading(rt: &mut Runtime<H>, by: Ticket, objects: &[ObjectId]) where rt.agent.may_have_touched(by);
    /// The agent replies, once these arbiters have answered.
    fn claim_and_reply(rt: &mut Runtime<H>, key: u64, arbiters: Vec<(ObjectId, PeerId)>, outcomes: Vec<Outcome>);
    fn extends_timeout(rt: &mut Runtime<H>, key: u64) -> bool;
    fn timed_out(rt: &mut Runtime<H>, key: u64);
    fn request_closed(rt: &mut Runtime<H>, key: u64, request: &Request<H::Agent>)
        where H::Agent::is_touched(&request.debug);

    // Saved jobs.
    /// With `is_held`, the attempt goes on asking until a paused task of a job that it is to retry has ended.
    fn surveyed(rt: &mut Runtime<H>, by: Ticket, is_held: bool) where is_held || rt.agent.may_have_touched(by);
    fn set_origin(rt: &mut Runtime<H>, launch: &mut Launch);
    fn marker_to_save(rt: &mut Runtime<H>, launch: &Launch) -> Option<Bytes>;
    fn defers_lost_submit(rt: &mut Runtime<H>, by: Ticket) -> bool;
    fn begins_submit(rt: &mut Runtime<H>, by: Ticket);
    fn withdraws_submit(rt: &mut Runtime<H>, gathering: u64);
    fn submitting(rt: &mut Runtime<H>, by: Ticket, job: JobId, values: &[(ObjectId, Outcome)]);
    fn saving_job(rt: &mut Runtime<H>, gateway: PeerId, job: JobId, values: &[(ObjectId, Outcome)]);
    fn job_assigned(rt: &mut Runtime<H>, job: JobId, marker: Option<Bytes>);
    fn job_status(rt: &mut Runtime<H>, job: JobId, status: &JobStatus);
    fn watching_job(rt: &mut Runtime<H>, job: JobId, node: Option<PeerId>);
    fn new_job_watcher(rt: &mut Runtime<H>, job: JobId, watcher: PeerId);
    fn job_ended(rt: &mut Runtime<H>, job: JobId);
    fn storing(rt: &mut Runtime<H>, job: JobId, id: ObjectId, value: &Resolved);
    /// The job has all the values of its result.
    fn gathered(rt: &mut Runtime<H>, job: JobId);
    /// True keeps these values from the store, until `saved::advance_gatherings_with`.
    fn withholds_values(rt: &Runtime<H>, objects: &FxHashSet<ObjectId>) -> bool;
    /// True keeps the job's result from the store, until somebody asks for it.
    fn withholds_result(rt: &Runtime<H>, job: JobId) -> bool;
    /// A job or its result has come from the store. `is_wanted` says whether its values become objects here.
    fn job_loaded(rt: &mut Runtime<H>, job: JobId, is_wanted: bool);
}

#[inline(always)]
pub(crate) fn new_request<H: Host>(_: &Runtime<H>, waiting: &Waiting) -> <H::Agent as Records>::Request {
    H::Agent::new_request(waiting)
}

/// The agent's state, and what it keeps in the `debug` field of each of the runtime's records.
pub trait Records: Default {
    type Task: DebugTask;
    type Attempt: DebugAttempt;
    type Object: DebugObject;
    type Request: DebugRequest;
    type Job: Default;
    type Alarm: Copy + Ord + Hash;

    const IS_PRESENT: bool;

    fn new_request(waiting: &Waiting) -> Self::Request;
    /// The debugger has had a part in it.
    fn is_touched(request: &Self::Request) -> bool;

    /// False only if nothing that the tests below ask about is here. Each then reads only the byte that says so.
    fn is_awake(&self) -> bool;
    /// Says whether it was awake.
    fn wake(&self) -> bool;
    /// Only while no hook is under way.
    fn sleep_if_idle(&self);

    /// No task or attempt here is of interest to a session.
    fn is_dormant(&self) -> bool;
    /// It has news to pass on before the turn ends.
    fn is_unsettled(&self) -> bool;
    /// A session looks for unmarked work, by a catch or an attach.
    fn has_catches(&self) -> bool;
    /// Unmarked work may repeat a task that is paused.
    fn has_guards(&self) -> bool;
    /// False only if the debugger has had no part in the attempt. It is cheaper than finding that in its table.
    fn may_have_touched(&self, ticket: Ticket) -> bool;
    fn may_have_touched_task(&self, task: TaskId) -> bool;
}

pub trait DebugTask: Default {
    /// A pause holds up its result.
    fn is_held(&self) -> bool;
    /// The debugger has a record of it, if only a clock. That alone changes neither where nor how often it runs.
    fn is_touched(&self) -> bool;
    /// It can stop at any instant, and its session decides what becomes of its attempts.
    fn is_marked(&self) -> bool;
    /// It gets no backup: it is marked, is held, or may still move on the word of a session that has ended.
    fn must_run_alone(&self, now: Duration) -> bool;
    /// Its deadline stands still. The agent calls `owner::watch_deadline` when that ends.
    fn is_deadline_held(&self) -> bool;
}

pub trait DebugAttempt: Default {
    /// The session whose workers must run it.
    fn lane(&self) -> Option<PeerId>;
    /// An engineer waits for it to start, so it does not queue for a slot.
    fn is_awaited(&self) -> bool;
    /// As for a task.
    fn is_touched(&self) -> bool;
    fn is_marked(&self) -> bool;
    fn has_own_pause(&self) -> bool;
    /// It, a descendant or a task that it waits for is paused.
    fn has_pause(&self) -> bool;
    /// It has a step under way, and is not paused.
    fn is_stepping(&self) -> bool;
    /// It has at some time waited for a paused task.
    fn has_awaited_pause(&self) -> bool;
    /// It or a descendant is paused or stepping, so its worker must not be ended.
    fn is_protected(&self) -> bool;
}

#[derive(Clone, Copy)]
pub enum Recipient {
    Reader,
    /// It answers for its own reads.
    Borrower,
    /// An attempt, which reads its arguments as it starts.
    Attempt,
}

pub trait DebugObject: Default {
    /// The agent wants `new_waiter` and `resolved` for it.
    fn is_watched(&self) -> bool;
    /// `None` if it is watched.
    fn unwatched_copy(&self) -> Option<Self>;
    /// Its first read has yet to be claimed.
    fn is_unread(&self) -> bool;
    /// The arbiter that must go with the value.
    fn hand_out(&mut self, to: Recipient) -> Option<PeerId>;
    /// Takes note of a value from another peer, and says whether its reads must be claimed.
    fn arrive(&mut self, value: &Resolved) -> bool;
    /// The message that ends its loan.
    fn repayment(&self, id: ObjectId) -> Message;
}

pub trait DebugRequest: Default {
    /// The agent has its values, and will reply.
    fn is_claiming(&self) -> bool;
    /// It goes by the times at which its results would have come with no pause.
    fn keeps_order(&self) -> bool;
}
