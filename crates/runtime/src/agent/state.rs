//! What the agent records on each object, task, attempt and request. It is empty until a session is involved.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{Hold, Marker, Pace, Reason, SessionRoute, StepId, StopId, Token};
use hopstep_protocol::peer::{Message, Resolved};
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};
use rustc_hash::FxHashMap;

use super::credit::ResultTime;
use super::holds::Timed;
use super::launches::Inquiry;
use super::pace::{PacedTimer, Tally};
use super::race::{AttemptTime, Order};
use super::renaming::GivenRefs;
use super::reports::Report;
use super::strays::Told;
use crate::room::HeldShare;
use crate::{Host, Runtime};

#[derive(Default)]
pub struct ObjectDebug {
    /// It has gone to a reader or an heir without an arbiter, here or at a borrower.
    pub(super) handed_out: bool,
    /// It has gone to a borrower without one.
    pub(super) has_loose_copies: bool,
    /// It came without one, so only the sender can find out whether it has been read.
    pub(super) is_loose_copy: bool,
    /// A task here that was given the ref has looked at its id.
    pub(super) is_id_seen: bool,
    pub(super) watch: Option<Box<Watch>>,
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
    /// The last round of urging that came through.
    pub urged: Option<u64>,
}

impl ObjectDebug {
    pub fn is_watched(&self) -> bool {
        self.watch.is_some()
    }

    pub fn is_unread(&self) -> bool {
        self.arbiter().is_some()
    }

    pub(super) fn watch_mut(&mut self) -> &mut Watch {
        self.watch.get_or_insert_default()
    }

    pub(super) fn arbiter(&self) -> Option<PeerId> {
        self.watch.as_ref()?.arbiter
    }

    pub(super) fn token(&self) -> Option<Token> {
        self.watch.as_ref()?.token
    }

    /// The arbiter that must go with the value. `is_copy` is for a borrower, who answers for its own reads.
    pub fn hand_out(&mut self, is_copy: bool) -> Option<PeerId> {
        let arbiter = self.arbiter();
        *(if is_copy { &mut self.has_loose_copies } else { &mut self.handed_out }) |= arbiter.is_none();
        arbiter
    }

    /// What ends the loan under which the value came.
    pub fn repayment(&self, id: ObjectId) -> Message {
        if self.handed_out { Message::RepayRead(id) } else { Message::Repay(id) }
    }

    /// Takes note of a value from another peer, and says whether its reads must be claimed.
    pub fn arrive(&mut self, value: &Resolved) -> bool {
        self.is_loose_copy = value.arbiter.is_none();
        if value.arbiter.is_some() || self.is_watched() {
            self.watch_mut().arbiter = value.arbiter;
        }
        value.arbiter.is_some()
    }
}

#[derive(Default)]
pub struct OwnedDebug {
    pub(super) launched_at: Duration,
    pub(super) state: Option<Box<TaskRecord>>,
}

#[derive(Default)]
pub struct TaskRecord {
    _counted: Arc<()>,
    pub marker: Option<Marker>,
    /// An `into` has yet to choose among its siblings.
    pub held: bool,
    /// It waits for the session: to allow its retry, or to answer its question.
    pub asking: bool,
    pub inquiry: Inquiry,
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
    /// The ends of its arguments are being noted.
    pub times_arguments: bool,
    /// What its launcher and its results have been told.
    pub hold: Hold,
    pub share: Option<HeldShare>,
    pub told: Told,
}

impl TaskRecord {
    /// The debugger keeps it from being sent.
    pub fn is_gated(&self) -> bool {
        self.held || self.asking || self.is_twin
    }
}

impl OwnedDebug {
    pub fn note_launch(&mut self, now: Duration) {
        self.launched_at = now;
    }

    pub fn marker(&self) -> Option<&Marker> {
        self.state.as_ref()?.marker.as_ref()
    }

    /// It is or was marked, or something below it has been held.
    pub fn is_touched(&self) -> bool {
        self.state.is_some()
    }

    pub(super) fn is_adopting(&self) -> bool {
        self.state.as_ref().is_some_and(|state| matches!(state.inquiry, Inquiry::Adopting))
    }

    pub fn is_held(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.share.is_some())
    }

    pub(super) fn marker_mut(&mut self) -> Option<&mut Marker> {
        self.state.as_mut()?.marker.as_mut()
    }

    pub(super) fn session(&self) -> Option<PeerId> {
        Some(self.marker()?.route.session)
    }

    pub(super) fn token(&self) -> Option<Token> {
        self.marker().and_then(|marker| Some(Token { route: marker.route, step: marker.step? }))
    }
}

#[derive(Default)]
pub struct AttemptDebug(pub(super) Option<Box<AttemptRecord>>);

#[derive(Default)]
pub struct AttemptRecord {
    _counted: Arc<()>,
    pub marker: Option<Marker>,
    /// What an attach brought while another session still had the attempt.
    pub next_marker: Option<Marker>,
    /// It or a recent ancestor was marked once, or it has waited for a late result. So its waits go by its clock.
    pub ordered: bool,
    /// Its worker's tracer knows of it.
    pub traced: bool,
    /// Why it is to stop before its first statement.
    pub entry: Option<(Option<StepId>, Reason)>,
    pub pauses: Vec<StopId>,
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
    /// A `Guard` keeps it from starting.
    pub is_twin: bool,
    /// It is a retry, and has yet to reach a descendant that is paused.
    pub replaying: bool,
    pub children: Tally,
    /// Descendants whose parents have ended and that are not at the normal pace, by owner. They count as children.
    pub strays: FxHashMap<(PeerId, TaskId), Pace>,
    pub waits: Tally,
    /// The pace of the children that have it blocked in a launch.
    pub launching: Pace,
    pub hold: Hold,
    pub report: Report,
    /// The owner may believe another `Hold`.
    pub unreported: bool,
    pub timer: PacedTimer,
    pub time: AttemptTime,
    /// When it or a descendant was last paused.
    pub paused_at: Option<Duration>,

    pub cancelled: bool,
    /// Its owner has gone, and it waits to be adopted.
    pub orphan: bool,
    /// The session expects no adoption.
    pub unwanted: bool,
    /// The session whose catch it matched, until that has answered.
    pub caught_by: Option<PeerId>,
    /// The catches that have had their turn at it. One that lets it go leaves it to the others.
    pub matched: Vec<(PeerId, u32)>,
}

impl AttemptDebug {
    pub(super) fn marker(&self) -> Option<&Marker> {
        self.0.as_ref()?.marker.as_ref()
    }

    pub(super) fn session(&self) -> Option<PeerId> {
        Some(self.marker()?.route.session)
    }

    /// The session whose workers must run it.
    pub fn lane(&self) -> Option<PeerId> {
        self.marker().filter(|marker| !marker.passive).map(|marker| marker.route.session)
    }

    /// An engineer is waiting for it to start, so it does not queue for a slot.
    pub fn is_awaited(&self) -> bool {
        self.0.as_ref().is_some_and(|state| state.entry.is_some())
    }

    pub(super) fn is_paused(&self) -> bool {
        self.0.as_ref().is_some_and(|state| !state.pauses.is_empty())
    }

    /// It or a descendant is paused, or it is in the middle of a step.
    pub fn is_protected(&self) -> bool {
        self.is_paused()
            || self.0.as_ref().is_some_and(|state| state.step.is_some() || state.hold.below == Pace::Paused)
    }
}

/// The flag says that the asker is a client's thread that drives a session.
#[derive(Default)]
pub struct RequestDebug(pub(super) Option<Box<RequestRecord>>, pub(super) bool);

#[derive(Default)]
pub struct RequestRecord {
    pub objects: Tally,
    pub timer: PacedTimer,
    pub order: Option<Order>,
    pub has_timed_out: bool,
    /// A step is stuck behind it, so it takes what is ready.
    pub urged: bool,
    pub claiming: bool,
    /// It has come to a lost ref, and waits for its task's resume or an adoption.
    pub put_off: bool,
}

impl RequestDebug {
    pub fn is_claiming(&self) -> bool {
        self.0.as_ref().is_some_and(|state| state.claiming)
    }

    pub fn keeps_order(&self) -> bool {
        self.0.as_ref().is_some_and(|state| state.order.is_some())
    }
}

impl<H: Host> Runtime<H> {
    pub(super) fn attempt_state(&self, ticket: Ticket) -> Option<&AttemptRecord> {
        if self.agent.is_dormant() { None } else { self.attempts.get(&ticket)?.debug.0.as_deref() }
    }

    pub(super) fn existing_watch(&mut self, id: ObjectId) -> Option<&mut Watch> {
        self.objects.get_mut(&id)?.debug.watch.as_deref_mut()
    }

    pub(super) fn route_of(&self, ticket: Ticket) -> Option<SessionRoute> {
        Some(self.attempts.get(&ticket)?.debug.marker()?.route)
    }

    /// Changes an attempt's record, if the attempt exists. Its pace is worked out again.
    pub(super) fn change_attempt(&mut self, ticket: Ticket, change: impl FnOnce(&mut AttemptRecord)) {
        if let Some(attempt) = self.attempts.get_mut(&ticket) {
            let new =
                || Box::new(AttemptRecord { _counted: self.agent.records.clone(), ..Default::default() });
            change(attempt.debug.0.get_or_insert_with(new));
            self.agent.unsettled.push_back(Timed::Attempt(ticket));
        }
    }

    pub(super) fn change_task(&mut self, task: TaskId, change: impl FnOnce(&mut TaskRecord)) {
        if let Some(owned) = self.owned.get_mut(&task) {
            let new = || Box::new(TaskRecord { _counted: self.agent.records.clone(), ..Default::default() });
            change(owned.debug.state.get_or_insert_with(new));
            self.agent.unsettled.push_back(Timed::Task(task));
        }
    }

    pub(super) fn attempts_where(&self, test: impl Fn(&AttemptRecord) -> bool) -> Vec<Ticket> {
        let all = self.attempts.iter().filter(|(_, attempt)| attempt.debug.0.as_deref().is_some_and(&test));
        let mut tickets: Vec<_> = all.map(|(ticket, _)| *ticket).collect();
        tickets.sort_unstable();
        tickets
    }

    pub(super) fn tasks_where(&self, test: impl Fn(&crate::owner::Owned) -> bool) -> Vec<TaskId> {
        let mut tasks: Vec<_> =
            self.owned.iter().filter(|(_, owned)| test(owned)).map(|(task, _)| *task).collect();
        tasks.sort_unstable();
        tasks
    }
}

impl AttemptRecord {
    pub fn is_marked_by(&self, session: PeerId) -> bool {
        self.marker.as_ref().is_some_and(|marker| marker.route.session == session)
    }
}
