//! What the agent records on each object, task, attempt and request. It is empty until a session is involved.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    Deeds, Hold, Look, Marker, Pace, Paced, Reason, SessionRoute, StepId, StopId, Token,
};
use hopstep_protocol::peer::{Message, Resolved};
use hopstep_protocol::worker::Waiting;
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};
use hopstep_runtime::view::room::HeldShare;
use hopstep_runtime::{DebugAttempt, DebugObject, DebugRequest, DebugTask, Recipient, Runtime};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::adoption::launches::Inquiry;
use crate::adoption::renaming::GivenRefs;
use crate::census::Counted;
use crate::credit::ResultTime;
use crate::holds::Timed;
use crate::holds::pace::{Clock, PacedTimer, Tally, stands_still};
use crate::holds::parentless::Told;
use crate::holds::reports::Report;
use crate::race::{AttemptTime, Order};
use crate::runtime::Host;
use crate::send::latest_route;

#[derive(Default)]
pub struct ObjectDebug {
    /// It has gone to a reader or a later owner without an arbiter, here or at a borrower.
    pub(crate) handed_out: bool,
    /// It has gone to a borrower without one.
    pub(crate) has_loose_copies: bool,
    /// How often it has become an attempt's argument without one.
    pub(crate) loose_arguments: u32,
    /// It came without one, so only the sender can find out whether it has been read.
    pub(crate) is_loose_copy: bool,
    /// The most that a task here which was given the ref has seen of its id.
    pub(crate) look: Option<Look>,
    pub(crate) watch: Option<Box<Watch>>,
}

#[derive(Default)]
pub struct Watch {
    /// Where reads are claimed, until the first one.
    pub arbiter: Option<PeerId>,
    pub read: bool,
    pub token: Option<Token>,
    pub time: ResultTime,
    pub made_on: Option<PeerId>,
    /// The peer that last said how it goes.
    pub paced_by: Option<PeerId>,
    /// It stood still when its owner was lost, and no other source has been asked since.
    pub was_lost_while_held: bool,
}

impl DebugObject for ObjectDebug {
    #[inline]
    fn unwatched_copy(&self) -> Option<Self> {
        self.watch.is_none().then_some(Self { watch: None, ..*self })
    }

    #[inline]
    fn is_watched(&self) -> bool {
        self.watch.is_some()
    }

    #[inline]
    fn is_unread(&self) -> bool {
        self.arbiter().is_some()
    }

    #[inline]
    fn hand_out(&mut self, to: Recipient) -> Option<PeerId> {
        let arbiter = self.arbiter();
        match to {
            _ if arbiter.is_some() => {}
            Recipient::Reader => self.handed_out = true,
            Recipient::Borrower => self.has_loose_copies = true,
            Recipient::Attempt => self.loose_arguments = self.loose_arguments.saturating_add(1),
        }
        arbiter
    }

    #[inline]
    fn arrive(&mut self, value: &Resolved) -> bool {
        self.is_loose_copy = value.arbiter.is_none();
        if value.arbiter.is_some() || self.is_watched() {
            self.watch_mut().arbiter = value.arbiter;
        }
        value.arbiter.is_some()
    }

    #[inline]
    fn repayment(&self, id: ObjectId) -> Message {
        if self.handed_out || self.loose_arguments > 0 { Message::RepayRead(id) } else { Message::Repay(id) }
    }
}

impl ObjectDebug {
    pub(crate) fn watch_mut(&mut self) -> &mut Watch {
        self.watch.get_or_insert_default()
    }

    #[inline]
    pub(crate) fn arbiter(&self) -> Option<PeerId> {
        self.watch.as_ref()?.arbiter
    }

    pub(crate) fn token(&self) -> Option<Token> {
        self.watch.as_ref()?.token
    }
}

#[derive(Default)]
pub struct OwnedDebug {
    /// As `Fingerprint::turn`. Unmarked work keeps it for an attach.
    pub(crate) turn: u32,
    pub(crate) record: Option<Box<TaskRecord>>,
}

#[derive(Default)]
pub struct TaskRecord {
    _counted: Counted,
    pub marker: Option<Marker>,
    /// An `into` has yet to choose among its siblings.
    pub held: bool,
    pub turn: crate::marking::turns::Turn,
    /// It waits for the session: to allow its retry, or to answer its question.
    pub asking: bool,
    /// That answer waits for a paused task.
    pub awaits_pause: bool,
    /// That task.
    pub awaited: Option<hopstep_protocol::debug::AttemptAt>,
    pub inquiry: Inquiry,
    /// An attempt's number, and the refs that it says it has not read.
    pub unread: (u32, FxHashSet<ObjectId>),
    /// It is the top-level task of a job that a `Guard` holds back.
    pub is_twin: bool,
    /// It has yet to pay for a retry that may adopt its last attempt, and fails with this if it cannot.
    pub owed: Option<Outcome>,
    /// Its last attempt was on a node that has been evicted, and the next has yet to be sent.
    pub was_evicted: bool,
    /// Until when the word of a session that has ended may still move that attempt.
    pub vouched_until: Duration,
    /// If it is sent unmarked before this, its executor measures its lag all the same.
    pub timed_until: Duration,
    /// Its executor's last word. It outlasts a lost attempt, until the session approves the retry.
    pub reported: Hold,
    pub arguments: Tally,
    /// For a call of an actor that has yet to be sent: the pace of what it is behind.
    pub ahead: Paced,
    /// The ends of its arguments are being noted.
    pub times_arguments: bool,
    /// What its launcher and its results have been told.
    pub hold: Hold,
    /// What its deadline goes by.
    pub deadline: Clock,
    pub share: Option<HeldShare>,
    pub told: Told,
}

impl TaskRecord {
    /// The debugger keeps it from being sent.
    pub fn is_gated(&self) -> bool {
        self.held || self.asking || self.is_twin || self.turn.is_awaited
    }

    /// The pace at which its arguments and its gates let it be sent.
    pub fn own_wait(&self) -> Paced {
        self.arguments.slowest().max(if self.is_gated() { Pace::Stopped } else { Pace::Normal }.into())
    }
}

impl DebugTask for OwnedDebug {
    #[inline]
    fn is_held(&self) -> bool {
        self.record.as_ref().is_some_and(|state| state.share.is_some())
    }

    #[inline]
    fn is_touched(&self) -> bool {
        self.record.is_some()
    }

    #[inline]
    fn is_marked(&self) -> bool {
        self.marker().is_some()
    }

    #[inline]
    fn must_run_alone(&self, now: Duration) -> bool {
        self.record
            .as_ref()
            .is_some_and(|it| it.marker.is_some() || it.hold != Hold::default() || now < it.vouched_until)
    }

    #[inline]
    fn is_deadline_held(&self) -> bool {
        self.record.as_ref().is_some_and(|state| stands_still(state.deadline.pace))
    }
}

impl OwnedDebug {
    pub fn marker(&self) -> Option<&Marker> {
        self.record.as_ref()?.marker.as_ref()
    }

    pub(crate) fn is_adopting(&self) -> bool {
        self.record.as_ref().is_some_and(|state| matches!(state.inquiry, Inquiry::Adopting { .. }))
    }

    pub(crate) fn marker_mut(&mut self) -> Option<&mut Marker> {
        self.record.as_mut()?.marker.as_mut()
    }

    pub(crate) fn session(&self) -> Option<PeerId> {
        Some(self.marker()?.route.session)
    }

    pub(crate) fn token(&self) -> Option<Token> {
        self.marker().and_then(|marker| Some(Token::new(marker.route, marker.step?)))
    }
}

#[derive(Default)]
pub struct AttemptDebug {
    /// Its launches and puts so far. Unmarked work counts them for an attach.
    pub(crate) launches: u32,
    submits: u32,
    pub(crate) past: Option<Box<Past>>,
    pub(crate) record: Option<Box<AttemptRecord>>,
}

/// What an attempt has done that an attach could not find out later. So unmarked work keeps it too.
#[derive(Default)]
pub struct Past {
    /// Of the launches that no session has been told of.
    pub digests: SmallVec<[u64; 16]>,
    /// The refs whose ids it or a descendant has seen. Its owner has been told of each.
    pub seen_ids: FxHashSet<(ObjectId, Look)>,
    /// The actors with resources that it has made.
    pub equipped_actors: Vec<TaskId>,
    pub deeds: Option<Arc<Deeds>>,
    /// It has itself called an actor or submitted a job.
    pub has_called_out: bool,
    /// Its worker has told of its deeds from its start, and so have its descendants'.
    pub are_files_watched: bool,
}

#[derive(Default)]
pub struct AttemptRecord {
    _counted: Counted,
    pub marker: Option<Marker>,
    /// What an attach brought while another session still had the attempt.
    pub next_marker: Option<Marker>,
    /// It or a recent ancestor was marked once, or it has waited for a late result. So its waits go by its clock.
    pub ordered: bool,
    /// Its worker's tracer knows of it.
    pub traced: bool,
    /// Why it is to stop before its first statement.
    pub entry: Option<(Option<StepId>, Reason)>,
    /// The earlier steps that are to land on that pause too.
    pub also_at_entry: Vec<(StepId, Reason)>,
    pub pauses: Vec<StopId>,
    /// When `pauses` last stopped being empty.
    pub paused_since: Duration,
    /// Counts it in the allowance of held work, while it has any.
    pub pause_share: Option<Arc<()>>,
    /// The step that it is taking, or that is to land in it.
    pub step: Option<StepId>,
    /// That step began in another task, and fails if this one ends without stopping.
    pub awaits_landing: bool,
    /// Every step that has come to it or begun in it, and has yet to land or go on. Each fails if it ends first.
    pub landings: Vec<StepId>,
    pub held_launches: Vec<TaskId>,
    pub refs: GivenRefs,

    pub tracing: Pace,
    pub setting_up: bool,
    /// It would have started, but for the round trip to an argument's arbiter.
    pub is_claiming: bool,
    /// It is kept from starting, as it may repeat a paused task.
    pub is_twin: bool,
    pub copy: crate::adoption::copies::Copy,
    /// That twin has been loaded, and its worker waits for this answer.
    pub start_request: Option<hopstep_protocol::worker::RequestId>,
    /// It cannot start, as paused work uses the memory that it needs.
    pub awaits_resume: bool,
    /// Its pause is past the node's budget for paused work's memory, so the session refuses the stop.
    pub is_over_budget: bool,
    /// It is a retry, and has yet to reach a descendant that is paused.
    pub replaying: bool,
    /// Its session has named it in `Config::above_stops`.
    pub is_above_a_stop: bool,
    pub children: Tally,
    /// Descendants whose parents have ended and that are not at the normal pace, by owner. They count as children.
    pub parentless: FxHashMap<(PeerId, TaskId), Pace>,
    pub waits: Tally,
    /// The pace of the children that have it blocked in a launch.
    pub launching: Pace,
    /// It waits to retry a saved job, one of whose tasks is paused on that peer.
    pub awaits_old_job: Option<(hopstep_protocol::JobId, PeerId)>,
    /// The pace of a paused result that it polls in a loop. That holds others, but not its own clock.
    pub polling: Paced,
    /// For a call of an actor, the pace of its instance. For others, that of who holds their resource or their queue.
    pub instance: Paced,
    /// The session whose step could not land in that call, as the actor is shared.
    pub snapshot_for: Option<PeerId>,
    /// The latest of its pauses that was resumed for the sake of an actor's unmarked calls.
    pub released: Option<StopId>,
    pub hold: Hold,
    pub report: Report,
    /// The owner may believe another `Hold`.
    pub unreported: bool,
    pub timer: PacedTimer,
    /// What its deadline goes by.
    pub deadline: Clock,
    /// When one of its waits last raised for a deadline.
    pub read_late_at: Option<Duration>,
    pub time: AttemptTime,
    /// When it or a descendant was last paused.
    pub paused_at: Option<Duration>,
    pub has_awaited_pause: bool,

    pub cancelled: bool,
    /// Its owner has gone, and it waits to be adopted.
    pub orphan: bool,
    /// The session expects no adoption.
    pub unwanted: bool,
    /// The session whose catch it matched, until that has answered.
    pub caught_by: Option<PeerId>,
    /// It matched by being slow, and did not wait for that answer.
    pub is_caught_running: bool,
    /// The catches that have had their turn at it. One that lets it go leaves it to the others.
    pub matched: Vec<(PeerId, u32)>,
    /// The sessions that run copies of it.
    pub copied_by: Vec<PeerId>,
}

impl DebugAttempt for AttemptDebug {
    #[inline]
    fn lane(&self) -> Option<PeerId> {
        self.marker().filter(|marker| !marker.passive).map(|marker| marker.route.session)
    }

    #[inline]
    fn is_awaited(&self) -> bool {
        self.record.as_ref().is_some_and(|state| state.entry.is_some())
    }

    #[inline]
    fn is_touched(&self) -> bool {
        self.record.is_some()
    }

    #[inline]
    fn is_marked(&self) -> bool {
        self.marker().is_some()
    }

    #[inline]
    fn has_own_pause(&self) -> bool {
        self.is_paused()
    }

    #[inline]
    fn has_pause(&self) -> bool {
        self.is_paused()
            || self.record.as_ref().is_some_and(|it| it.hold.below.max(it.hold.result) == Pace::Paused)
    }

    #[inline]
    fn is_stepping(&self) -> bool {
        !self.is_paused() && self.record.as_ref().is_some_and(|state| state.step.is_some())
    }

    #[inline]
    fn has_awaited_pause(&self) -> bool {
        self.record.as_ref().is_some_and(|state| state.has_awaited_pause)
    }

    #[inline]
    fn is_protected(&self) -> bool {
        self.has_pause() || self.is_stepping()
    }
}

impl AttemptDebug {
    #[inline]
    pub(crate) fn marker(&self) -> Option<&Marker> {
        self.record.as_ref()?.marker.as_ref()
    }

    pub(crate) fn session(&self) -> Option<PeerId> {
        Some(self.marker()?.route.session)
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.record.as_ref().is_some_and(|state| !state.pauses.is_empty())
    }

    #[inline]
    pub(crate) fn past_mut(&mut self) -> &mut Past {
        self.past.get_or_insert_default()
    }

    #[inline]
    pub(crate) fn count_launch(&mut self) -> u32 {
        self.launches = self.launches.wrapping_add(1);
        self.launches
    }

    pub(crate) fn count_submit(&mut self) -> u32 {
        self.submits = self.submits.wrapping_add(1);
        self.submits
    }
}

#[derive(Default)]
pub struct RequestDebug {
    pub(crate) record: Option<Box<RequestRecord>>,
    /// The asker is a client's thread that drives a session.
    pub(crate) drives_session: bool,
    /// `Objects::losses` when none of its objects was found lost, so that a long list is not searched for each result.
    pub(crate) clean_at: u64,
}

#[derive(Default)]
pub struct RequestRecord {
    pub objects: Tally,
    /// What its attempt has been told.
    pub told: Paced,
    pub timer: PacedTimer,
    pub order: Option<Order>,
    pub has_timed_out: bool,
    /// How late its result was as a client began to await it, until that has been made up for.
    pub earlier_lag: hopstep_protocol::debug::Time,
    pub claiming: bool,
    /// It has come to a lost ref, and waits for its task's resume or an adoption.
    pub put_off: bool,
}

impl DebugRequest for RequestDebug {
    #[inline]
    fn is_claiming(&self) -> bool {
        self.record.as_ref().is_some_and(|state| state.claiming)
    }

    #[inline]
    fn keeps_order(&self) -> bool {
        self.record.as_ref().is_some_and(|state| state.order.is_some())
    }
}

impl RequestDebug {
    #[inline]
    pub(crate) fn new(waiting: &Waiting) -> Self {
        Self { record: None, clean_at: 0, drives_session: waiting.by == Ticket::CLIENT && !waiting.marking }
    }
}

pub(crate) fn attempt_state(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<&AttemptRecord> {
    if rt.agent.census.may_have(ticket) { rt.executor.get(&ticket)?.debug.record.as_deref() } else { None }
}

pub(crate) fn existing_watch(rt: &mut Runtime<impl Host>, id: ObjectId) -> Option<&mut Watch> {
    rt.objects.debug_mut(id)?.debug.watch.as_deref_mut()
}

pub(crate) fn route_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<SessionRoute> {
    Some(latest_route(rt, rt.executor.get(&ticket)?.debug.marker()?.route))
}

/// Changes an attempt's record, if the attempt exists. Its pace is worked out again.
pub(crate) fn change_attempt(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    change: impl FnOnce(&mut AttemptRecord),
) {
    if let Some(attempt) = rt.executor.debug_mut(ticket) {
        let new =
            || Box::new(AttemptRecord { _counted: rt.agent.census.count(ticket), ..Default::default() });
        change(attempt.debug.record.get_or_insert_with(new));
        rt.agent.unsettled.push_back(Timed::Attempt(ticket));
    }
}

pub(crate) fn change_task(rt: &mut Runtime<impl Host>, task: TaskId, change: impl FnOnce(&mut TaskRecord)) {
    if let Some(owned) = rt.owner.debug_mut(task) {
        let new = || Box::new(TaskRecord { _counted: rt.agent.census.count(task), ..Default::default() });
        change(owned.debug.record.get_or_insert_with(new));
        rt.agent.unsettled.push_back(Timed::Task(task));
    }
}

pub(crate) fn attempts_where(rt: &Runtime<impl Host>, test: impl Fn(&AttemptRecord) -> bool) -> Vec<Ticket> {
    let all = rt.executor.iter().filter(|(_, attempt)| attempt.debug.record.as_deref().is_some_and(&test));
    let mut tickets: Vec<_> = all.map(|(ticket, _)| *ticket).collect();
    tickets.sort_unstable();
    tickets
}

pub(crate) fn tasks_where(
    rt: &Runtime<impl Host>,
    test: impl Fn(&crate::runtime::Owned) -> bool,
) -> Vec<TaskId> {
    let mut tasks: Vec<_> = rt.owner.iter().filter(|(_, owned)| test(owned)).map(|(task, _)| *task).collect();
    tasks.sort_unstable();
    tasks
}

impl AttemptRecord {
    pub fn is_marked_by(&self, session: PeerId) -> bool {
        self.marker.as_ref().is_some_and(|marker| marker.route.session == session)
    }
}
