//! The owner's side of adoption. A marked retry asks its session whether to run, and so does every launch below it,
//! and every launch in a job that has a stop in a retry. A task that has asked stays here until it has a `Clearance`.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    Adoption, AgentMessage, AttemptAt, Clearance, Hold, LaunchCommand, LaunchNotice, Marker, Notice, Pace,
    Question, Who,
};
use hopstep_protocol::peer::Abort;
use hopstep_protocol::{Failure, Outcome, PeerId, TaskId, Ticket};

use super::Alarm;
use super::keys::Inputs;
use super::marking::retry_above;
use super::pace::stands_still;
use crate::owner::{Owned, OwnedState};
use crate::{Host, Runtime};

/// A retry can launch thousands of candidates at once, and other work must get its turns between their keys.
const KEY_BYTES_PER_TURN: usize = 256 << 10;

/// How far a task's next attempt has got with its session.
#[derive(Default)]
pub enum Inquiry {
    #[default]
    Unasked,
    Asked,
    /// The session wants its key. These are the inputs of the last that was sent.
    Keyed(Option<Box<Inputs>>),
    /// It has gone to an orphan's node, and asks again if it comes back.
    Adopting,
    /// It is cleared, and redoes the work of an attempt that was lost while it waited for a pause.
    Redoing,
    Cleared,
}

impl Inquiry {
    fn is_open(&self) -> bool {
        matches!(self, Self::Asked | Self::Keyed(_))
    }

    fn is_cleared(&self) -> bool {
        matches!(self, Self::Redoing | Self::Cleared)
    }

    /// The hold that the owner goes by, given the executor's word.
    ///
    /// The callers of a lost attempt were waiting for the pause, and have been charged for the work that led to it.
    /// So they wait for as long as a pause is below the retry, which may take any time to come back to its own wait.
    pub fn take_hold(&mut self, hold: Hold) -> Hold {
        match self {
            Self::Redoing if stands_still(hold.below) => {
                return Hold { result: hold.result.max(Pace::Stopped), ..hold };
            }
            Self::Redoing => *self = Self::Cleared,
            _ => {}
        }
        hold
    }
}

impl<H: Host> Runtime<H> {
    pub(super) fn tell_launch(&mut self, session: PeerId, notice: LaunchNotice) {
        self.notify(session, Notice::Launch(Box::new(notice)));
    }

    pub(super) fn on_launch_command(&mut self, session: PeerId, command: LaunchCommand) {
        match command {
            LaunchCommand::Clear(task, clearance) if self.has_asked(session, task) => {
                self.clear(task, clearance)
            }
            LaunchCommand::SendKey(task) if self.has_asked(session, task) => {
                self.change_task(task, |state| state.inquiry = Inquiry::Keyed(None));
                self.set_alarm(Alarm::Keys, Duration::ZERO);
            }
            LaunchCommand::Clear(task, _) | LaunchCommand::SendKey(task) => {
                self.tell_launch(session, LaunchNotice::Withdrawn(task))
            }
            LaunchCommand::Watch { ticket, was_lost } => self.watch_orphan(session, ticket, was_lost),
            LaunchCommand::Abandon(ticket) => self.abandon_orphan(session, ticket),
        }
    }

    /// Its callers wait only because of what its last attempt was waiting for.
    pub(super) fn is_redoing(&self, task: TaskId) -> bool {
        let state = self.owned.get(&task).and_then(|owned| owned.debug.state.as_ref());
        state.is_some_and(|it| matches!(it.inquiry, Inquiry::Redoing) && it.reported.result != Pace::Paused)
    }

    fn has_asked(&self, session: PeerId, task: TaskId) -> bool {
        let owned =
            self.owned.get(&task).filter(|it| it.debug.session() == Some(session) && it.peer().is_none());
        owned.and_then(|it| it.debug.state.as_ref()).is_some_and(|it| it.inquiry.is_open())
    }

    /// For a task that is ready to be sent. If this returns true, it waits for the session's answer.
    pub(super) fn asks_first(&mut self, task: TaskId) -> bool {
        let owned = &self.owned[&task];
        let Some(state) = owned.debug.state.as_ref().filter(|it| !it.inquiry.is_cleared()) else {
            return false;
        };
        let retry_above = retry_above(&owned.spec);
        let must_ask = |marker: &&Marker| {
            let config = self.agent.sessions.get(&marker.route.session).and_then(|it| it.config.as_ref());
            let is_guarded = config.is_some_and(|config| config.guarded.contains(&owned.spec.job));
            owned.attempt > 1 || retry_above.is_some() || marker.is_below_retry() || is_guarded
        };
        let Some(marker) = state.marker.as_ref().filter(must_ask) else { return false };
        let own = Who {
            at: AttemptAt { peer: self.me, ticket: Ticket::NONE },
            task,
            attempt: owned.attempt,
            depth: owned.spec.depth,
            retry_above,
            fingerprint: marker.fingerprint.clone(),
            node: self.name.clone(),
            function: self.function_name(&owned.spec.call).into(),
        };
        let chain = marker.lineage.iter().map(|hop| hop.who.clone()).chain([own]).collect();
        let question = Question { job: owned.spec.job, chain, submitters: Arc::clone(&marker.submitters) };
        self.tell_launch(marker.route.session, LaunchNotice::Asks(question));
        self.change_task(task, |state| (state.asking, state.inquiry) = (true, Inquiry::Asked));
        true
    }

    /// Gives the bytes that it has had to read.
    fn send_launch_key(&mut self, session: PeerId, task: TaskId) -> usize {
        let Some(inputs) = self.inputs_of_task(task) else {
            // The default key equals no orphan's.
            self.tell_launch(session, LaunchNotice::LaunchKey(task, Default::default()));
            self.change_task(task, |state| state.inquiry = Inquiry::Asked);
            return 0;
        };
        self.fetch_inputs(&inputs);
        let inquiry = self.owned[&task].debug.state.as_ref().map(|state| &state.inquiry);
        if matches!(inquiry, Some(Inquiry::Keyed(Some(sent))) if sent.is_same(&inputs)) {
            return 0;
        }
        let (key, size) = (inputs.key(&mut self.agent.adoptions.digests), inputs.size());
        self.tell_launch(session, LaunchNotice::LaunchKey(task, key));
        self.change_task(task, |state| state.inquiry = Inquiry::Keyed(Some(Box::new(inputs))));
        size
    }

    pub(super) fn renew_launch_keys(&mut self) {
        let is_keyed = |it: &Owned| {
            it.debug.state.as_ref().is_some_and(|state| matches!(state.inquiry, Inquiry::Keyed(_)))
        };
        let mut spent = 0;
        for task in self.tasks_where(is_keyed) {
            if spent > KEY_BYTES_PER_TURN {
                return self.debugger_key_changed();
            }
            spent +=
                self.owned[&task].debug.session().map_or(0, |session| self.send_launch_key(session, task));
        }
    }

    fn clear(&mut self, task: TaskId, clearance: Clearance) {
        let hold_if =
            |is_held, pace| if is_held { Hold { below: pace, result: pace } } else { Hold::default() };
        match clearance {
            Clearance::Run { is_caught, version } => {
                self.open_gates(task, |state| {
                    let was_held = version > 0 && stands_still(state.reported.result);
                    state.asking = false;
                    state.inquiry = if was_held { Inquiry::Redoing } else { Inquiry::Cleared };
                    state.reported = hold_if(version > 0, Pace::Stopped);
                    if let Some(marker) = &mut state.marker {
                        marker.version = version.max(marker.version);
                        marker.passive &= !is_caught;
                    }
                });
            }
            Clearance::Adopt { at, .. } if self.peers.is_gone(at.peer) => {
                self.open_gates(task, |state| (state.asking, state.inquiry) = (false, Inquiry::Unasked))
            }
            Clearance::Adopt { at, version, renames, is_caught, is_paused } => {
                self.change_task(task, |state| {
                    (state.asking, state.inquiry) = (false, Inquiry::Adopting);
                    state.reported = hold_if(is_paused, Pace::Paused);
                    state.marker.iter_mut().for_each(|marker| marker.passive &= !is_caught);
                });
                let Some(owned) = self.owned.get_mut(&task) else { return };
                owned.state = OwnedState::Sent(at.peer);
                let (attempt, step) = (owned.attempt, owned.debug.marker().and_then(|marker| marker.step));
                let loans = renames.values().map(|id| self.lend(at.peer, *id)).collect();
                let adoption = Adoption { ticket: at.ticket, version, task, attempt, renames, loans, step };
                self.tell_agent(at.peer, AgentMessage::Adopt(Box::new(adoption)));
                self.marked_task_sent(task, at.peer);
                self.debugger_dispatched(task, at.peer);
            }
            Clearance::Abandon => self.abort_task(task, Abort::Abandoned),
        }
    }

    /// For a task that has ended. The session may be keeping an orphan for it.
    pub(super) fn withdraw_question(&mut self, owned: &Owned) {
        let is_open = owned.debug.state.as_ref().is_some_and(|it| it.inquiry.is_open());
        if let Some(session) = owned.debug.session().filter(|_| is_open) {
            self.tell_launch(session, LaunchNotice::Withdrawn(owned.spec.call.task));
        }
    }

    pub(super) fn withdraw_question_of(&mut self, task: TaskId) {
        if let Some(session) = self.owned[&task].debug.session().filter(|it| self.has_asked(*it, task)) {
            self.tell_launch(session, LaunchNotice::Withdrawn(task));
        }
    }

    /// A cancellation goes from parent to child, so it reaches orphans only through the session.
    ///
    /// That waits until the task fails, as one that finishes first may have returned its children's refs.
    #[cold]
    pub(crate) fn debugger_failing(&mut self, task: TaskId, error: &Outcome) {
        let marker =
            self.owned.get(&task).filter(|owned| owned.cancelled).and_then(|owned| owned.debug.marker());
        if let (Outcome::Failed(Failure::Cancelled, _), Some(Marker { route, .. })) = (error, marker) {
            self.tell_launch(route.session, LaunchNotice::Cancelled(task));
        }
    }

    /// An attempt that does again what was done before a pause has its timers stopped.
    pub(super) fn review_replay(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get(&ticket) else { return };
        let subscription = attempt.debug.session().and_then(|session| self.agent.sessions.get(&session));
        let config = subscription.and_then(|it| it.config.as_ref());
        let replaying = config.is_some_and(|config| config.replaying.contains(&attempt.spec.call.task));
        self.change_attempt(ticket, |state| state.replaying = replaying);
    }

    /// For an attempt that has come to its result.
    pub(super) fn end_replay(&mut self, ticket: Ticket) {
        let attempt = &self.attempts[&ticket];
        let is_due = self.attempt_state(ticket).is_some_and(|state| state.replaying && !state.orphan)
            && !attempt.children.iter().any(|child| self.owned.contains_key(child));
        if let Some(session) = attempt.debug.session().filter(|_| is_due) {
            self.tell_launch(session, LaunchNotice::ReplayEnded(attempt.spec.call.task));
        }
    }
}
