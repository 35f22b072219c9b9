//! The owner's side of adoption. A marked retry asks its session whether to run, and so does every launch below it,
//! and every launch in a job that has a stop in a retry. A task that has asked stays here until it has a `Clearance`.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    Adoption, AgentMessage, AttemptAt, Clearance, Hold, LaunchCommand, LaunchNotice, Marker, Notice, Pace,
    Question, Start,
};
use hopstep_protocol::peer::Abort;
use hopstep_protocol::{Failure, Outcome, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::{objects, owner};

use crate::adoption::keys::Inputs;
use crate::adoption::{copies, deeds, keys, orphans, renaming, strays};
use crate::holds::pace::{Clock, Time, ZERO, stands_still};
use crate::marking::retry_above;
use crate::runtime::{Host, Owned};
use crate::send::{notify, set_alarm, tell_agent};
use crate::state::{attempt_state, change_attempt, change_task, tasks_where};
use crate::steps::halt;
use crate::{Alarm, adoption, credit, marking, race};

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
    /// If its last attempt was held, it may get that one back in the middle of `Redoing`.
    Adopting {
        was_held: bool,
    },
    /// It is cleared, and redoes the work of an attempt that was lost while it waited for a pause.
    /// The clock has counted since its executor's last word.
    Redoing(Clock),
    Cleared,
}

impl Inquiry {
    fn is_open(&self) -> bool {
        matches!(self, Self::Asked | Self::Keyed(_))
    }

    fn is_cleared(&self) -> bool {
        matches!(self, Self::Redoing(_) | Self::Cleared)
    }

    /// Given the executor's word: the hold that the owner goes by, and the work since the last word that is not charged.
    ///
    /// The callers of a lost attempt were waiting for the pause, and have been charged for the work that led to it.
    /// So they wait for as long as a pause is below the retry, which may take any time to come back to its own wait.
    pub fn take_hold(&mut self, hold: Hold, now: Duration) -> (Hold, Time) {
        if let Self::Adopting { was_held: true } = self {
            *self = Self::Redoing(Clock::from_zero(Pace::Stopped, now));
        }
        let Self::Redoing(work) = self else { return (hold, ZERO) };
        let redone = work.read(now);
        if !stands_still(hold.below) {
            *self = Self::Cleared;
            return (hold, redone);
        }
        *work = Clock::from_zero(hold.result, now);
        (Hold::new(hold.below, hold.of_result().max(Pace::Stopped.into())), redone)
    }
}

pub(crate) fn tell_launch(rt: &mut Runtime<impl Host>, session: PeerId, notice: LaunchNotice) {
    notify(rt, session, Notice::Launch(Box::new(notice)));
}

pub(crate) fn on_launch_command(rt: &mut Runtime<impl Host>, session: PeerId, command: LaunchCommand) {
    match command {
        LaunchCommand::Clear(task, clearance) if has_asked(rt, session, task) => clear(rt, task, clearance),
        LaunchCommand::SendKey(task) if has_asked(rt, session, task) => {
            change_task(rt, task, |state| state.inquiry = Inquiry::Keyed(None));
            set_alarm(rt, Alarm::Keys, Duration::ZERO);
        }
        LaunchCommand::AwaitsPause(task, at) if has_asked(rt, session, task) => {
            change_task(rt, task, |state| (state.awaits_pause, state.awaited) = (true, Some(at)))
        }
        LaunchCommand::AwaitsPause(..) => {}
        LaunchCommand::Release(ticket) => {
            if rt.executor.get(&ticket).is_some_and(|it| it.debug.session() == Some(session)) {
                crate::actors::release::release_attempt(rt, ticket)
            }
        }
        LaunchCommand::Clear(task, _) | LaunchCommand::SendKey(task) => {
            tell_launch(rt, session, LaunchNotice::Withdrawn(task))
        }
        LaunchCommand::Watch { ticket, was_lost } => adoption::watch_orphan(rt, session, ticket, was_lost),
        LaunchCommand::Abandon(ticket) => orphans::abandon_orphan(rt, session, ticket),
        LaunchCommand::Relaunched(ticket) => renaming::note_relaunched(rt, session, ticket),
        LaunchCommand::RunOn(ticket) => copies::let_run_on(rt, session, ticket),
        LaunchCommand::Unshown(ticket, pauses) => copies::note_unshown(rt, session, ticket, pauses),
        LaunchCommand::Drop(stray) => strays::drop_stray(rt, session, stray),
    }
}

fn has_asked(rt: &Runtime<impl Host>, session: PeerId, task: TaskId) -> bool {
    let owned = rt.owner.get(&task).filter(|it| it.debug.session() == Some(session) && it.peer().is_none());
    owned.and_then(|it| it.debug.record.as_ref()).is_some_and(|it| it.inquiry.is_open())
}

/// For a task that is ready to be sent. If this returns true, it waits for the session's answer.
pub(crate) fn asks_first(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let owned = &rt.owner[&task];
    let Some(state) = owned.debug.record.as_ref().filter(|it| !it.inquiry.is_cleared()) else {
        return false;
    };
    let retry_above = retry_above(&owned.spec);
    let must_ask = |marker: &&Marker| {
        let config = rt.agent.sessions.get(&marker.route.session).and_then(|it| it.config.as_ref());
        let is_guarded = config.is_some_and(|config| config.guarded.contains(&owned.spec.job));
        owned.attempt > 1 || retry_above.is_some() || marker.is_below_retry() || is_guarded
    };
    let is_task = owned.spec.call.options.actor().is_none();
    let Some(marker) = state.marker.as_ref().filter(|it| is_task && must_ask(it)) else { return false };
    let Some(own) = marking::who_is_next(rt, task) else { return false };
    let mut chain: Vec<_> = marker.lineage.iter().map(|hop| hop.who.clone()).collect();
    // Its launcher may have done more while it waited for its arguments.
    if let Some(parent) = chain.last_mut().filter(|it| it.at.peer == rt.me)
        && let Some(resets) = deeds::resets_by(rt, parent.at.ticket)
    {
        parent.fingerprint.resets = Some(resets);
    }
    chain.push(own);
    let question = Question { job: owned.spec.job, chain, submitters: Arc::clone(&marker.submitters) };
    tell_launch(rt, marker.route.session, LaunchNotice::Asks(question));
    change_task(rt, task, |state| {
        (state.asking, state.awaits_pause, state.inquiry) = (true, false, Inquiry::Asked)
    });
    crate::attach::waits::begin_wait(rt, task);
    true
}

/// Gives the bytes that it has had to read.
fn send_launch_key(rt: &mut Runtime<impl Host>, session: PeerId, task: TaskId) -> usize {
    let Some(inputs) = keys::inputs_of_task(rt, task) else {
        // The default key equals no orphan's.
        tell_launch(rt, session, LaunchNotice::LaunchKey(task, Default::default()));
        change_task(rt, task, |state| state.inquiry = Inquiry::Asked);
        return 0;
    };
    keys::fetch_inputs(rt, &inputs);
    let inquiry = rt.owner[&task].debug.record.as_ref().map(|state| &state.inquiry);
    if matches!(inquiry, Some(Inquiry::Keyed(Some(sent))) if sent.is_same(&inputs)) {
        return 0;
    }
    let (key, size) = (inputs.key(&mut rt.agent.adoptions.digests), inputs.size());
    change_task(rt, task, |state| {
        state.inquiry = Inquiry::Keyed((!key.is_partial).then(|| Box::new(inputs)))
    });
    if key.is_partial {
        adoption::on_key_changed(rt);
    }
    tell_launch(rt, session, LaunchNotice::LaunchKey(task, key));
    size
}

pub(crate) fn renew_launch_keys(rt: &mut Runtime<impl Host>) {
    let is_keyed =
        |it: &Owned| it.debug.record.as_ref().is_some_and(|state| matches!(state.inquiry, Inquiry::Keyed(_)));
    let mut spent = 0;
    for task in tasks_where(rt, is_keyed) {
        if spent > KEY_BYTES_PER_TURN {
            return adoption::on_key_changed(rt);
        }
        spent += rt.owner[&task].debug.session().map_or(0, |session| send_launch_key(rt, session, task));
    }
}

fn clear(rt: &mut Runtime<impl Host>, task: TaskId, clearance: Clearance) {
    let hold_if = |is_held, pace| if is_held { Hold::new(pace, pace) } else { Hold::default() };
    match clearance {
        Clearance::Run { is_caught, version } => {
            let no_work = Clock::from_zero(Pace::Stopped, rt.now);
            halt::open_gates(rt, task, |state| {
                let was_held = version > 0 && stands_still(state.reported.result);
                state.asking = false;
                state.inquiry = if was_held { Inquiry::Redoing(no_work) } else { Inquiry::Cleared };
                state.reported = hold_if(version > 0, Pace::Stopped);
                if let Some(marker) = &mut state.marker {
                    marker.version = version.max(marker.version);
                    marker.passive &= !is_caught;
                }
            });
        }
        Clearance::Adopt { at, .. } if rt.peers.is_gone(at.peer) => {
            halt::open_gates(rt, task, |state| (state.asking, state.inquiry) = (false, Inquiry::Unasked))
        }
        Clearance::Adopt { at, version, renames, is_caught, is_paused } => {
            change_task(rt, task, |state| {
                let was_held = stands_still(state.reported.result);
                (state.asking, state.inquiry) = (false, Inquiry::Adopting { was_held });
                state.reported = hold_if(is_paused, Pace::Paused);
                state.marker.iter_mut().for_each(|marker| marker.passive &= !is_caught);
            });
            rt.owner.note_sent(task, at.peer);
            let Some(owned) = rt.owner.get(&task) else { return };
            let (attempt, step) = (owned.attempt, owned.debug.marker().and_then(|marker| marker.step));
            let passive = owned.debug.marker().is_none_or(|marker| marker.passive);
            let loans = renames.values().map(|id| objects::lend(rt, at.peer, *id)).collect();
            let adoption =
                Adoption { ticket: at.ticket, version, task, attempt, renames, loans, step, passive };
            tell_agent(rt, at.peer, AgentMessage::Adopt(Box::new(adoption)));
            marking::marked_task_sent(rt, task, at.peer);
            credit::on_dispatched(rt, task, at.peer);
            time_unread_adoption(rt, task, at.peer);
        }
        Clearance::Abandon => owner::abort_task(rt, task, Abort::Abandoned),
    }
}

/// A task whose refs were all dropped has no result to keep its time. The orphan must still go by its adopter's.
fn time_unread_adoption(rt: &mut Runtime<impl Host>, task: TaskId, executor: PeerId) {
    let owned = &rt.owner[&task];
    if owned.spec.call.results().all(|id| credit::result_time(rt, id).is_none()) {
        let lag = owned.launcher.and_then(|by| race::clock_of(rt, by)).map_or(ZERO, |it| it.lag(rt.now));
        let timeline = owned.launcher.map(|by| race::reader(rt, by).timeline).unwrap_or_default();
        let start = Start { lag, timeline, lasts: race::AFTERMATH };
        tell_agent(rt, executor, AgentMessage::KeepTime { task, attempt: owned.attempt, start });
    }
}

/// For a task that has ended. The session may be keeping an orphan for it.
pub(crate) fn withdraw_question(rt: &mut Runtime<impl Host>, owned: &Owned) {
    let is_open = owned.debug.record.as_ref().is_some_and(|it| it.inquiry.is_open());
    if let Some(session) = owned.debug.session().filter(|_| is_open) {
        tell_launch(rt, session, LaunchNotice::Withdrawn(owned.spec.call.task));
    }
}

pub(crate) fn withdraw_question_of(rt: &mut Runtime<impl Host>, task: TaskId) {
    if let Some(session) = rt.owner[&task].debug.session().filter(|it| has_asked(rt, *it, task)) {
        tell_launch(rt, session, LaunchNotice::Withdrawn(task));
    }
}

/// A cancellation goes from parent to child, so it reaches orphans only through the session.
///
/// That waits until the task fails, as one that finishes first may have returned its children's refs.
#[cold]
pub(crate) fn on_failing(rt: &mut Runtime<impl Host>, task: TaskId, error: &Outcome) {
    let marker = rt.owner.get(&task).filter(|owned| owned.cancelled).and_then(|owned| owned.debug.marker());
    if let (Outcome::Failed(Failure::Cancelled, _), Some(Marker { route, .. })) = (error, marker) {
        tell_launch(rt, route.session, LaunchNotice::Cancelled(task));
    }
}

/// An attempt that does again what was done before a pause has its timers stopped, and one above a stop its timeout.
pub(crate) fn review_replay(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let subscription = attempt.debug.session().and_then(|session| rt.agent.sessions.get(&session));
    let config = subscription.and_then(|it| it.config.as_ref());
    let replaying = config.is_some_and(|config| config.replaying.contains(&attempt.spec.call.task));
    let is_above =
        config.is_some_and(|config| config.above_stops.contains(&AttemptAt { peer: rt.me, ticket }));
    change_attempt(rt, ticket, |state| (state.replaying, state.is_above_a_stop) = (replaying, is_above));
}

/// For an attempt that has come to its result.
pub(crate) fn end_replay(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let attempt = &rt.executor[&ticket];
    let is_due = attempt_state(rt, ticket).is_some_and(|state| state.replaying && !state.orphan)
        && !attempt.children.iter().any(|child| rt.owner.contains_key(child));
    if let Some(session) = attempt.debug.session().filter(|_| is_due) {
        tell_launch(rt, session, LaunchNotice::ReplayEnded(attempt.spec.call.task));
    }
}
