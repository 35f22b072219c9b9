//! Fencing: a paused thread moves only when this node is sure that its task has not been retried elsewhere.
//!
//! A node that wakes from a freeze finds old commands waiting. They wait on, until it has a lease again or the
//! session answers a question that was asked after the wake. Ending a paused attempt counts as moving it, as the
//! interrupt runs its `except` and `finally` blocks.
//!
//! Starting a marked attempt takes the same certainty, as its retry may be paused elsewhere by now.
//!
//! A session holds back a retry for as long as its word lasts. Once it has ended, the task's owner does.
//! A job's limit on pauses cuts that wait short, and so the word too.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{Motion, Notice, Reason, StepId, StopId, ToTracer};
use hopstep_protocol::timing::{ADRIFT_AFTER, ASSURANCE, GRACE, VOUCHES_AFTER_END};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::workers::{NEXT_TURN, take_turn};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::orphans;
use crate::holds::pace::stands_still;
use crate::marking::unmarking;
use crate::runtime::Host;
use crate::send::{notify, set_alarm, tell_tracer};
use crate::state::{attempts_where, change_attempt, change_task, route_of};
use crate::steps::permits::Permits;
use crate::steps::{halt, permits, releases, stops};
use crate::{Alarm, credit, subscriptions};

const NEXT_SLICE: Duration = Duration::from_micros(100);
const LOOK_AGAIN: Duration = Duration::from_millis(50);
const SILENT_AFTER: Duration = Duration::from_millis(500);
const MOST_PAUSED_IN_SILENCE: usize = 32;
/// How long after a session's end a thread can move on its word.
pub const LAST_WORD: Duration = VOUCHES_AFTER_END.saturating_add(ASSURANCE);

/// Whatever can let a paused thread run.
pub enum Release {
    Move {
        stop: StopId,
        motion: Motion,
        step: StepId,
    },
    Armed(StepId),
    Discard(Ticket),
    /// A cancellation that has waited for a step. The thread may have paused again, unheard of as yet.
    Cancel(Ticket),
    /// The job's time is up. The session has no say in that, so it takes a lease.
    Detach(JobId),
    /// The session is detaching, and still answers.
    End,
    /// It has gone.
    Expired,
}

impl Release {
    fn step(&self) -> Option<StepId> {
        if let Self::Move { step, .. } | Self::Armed(step) = self { Some(*step) } else { None }
    }
}

#[derive(Default)]
pub struct Fence {
    pub permits: Permits,
    waiting: VecDeque<Release>,
    /// Orders to pause a thread whose move is waiting. Sooner, they would only find the stop that it is leaving.
    pauses: Vec<(Ticket, StepId, Reason)>,
    asked: Option<(u64, Duration)>,
    sure_until: Duration,
    /// It kept the last attempt from starting.
    is_shut: bool,
}

impl Fence {
    /// The step has failed or been cancelled, so its thread stays where it is.
    pub fn call_off(&mut self, failed: StepId) {
        self.waiting.retain(|it| it.step() != Some(failed));
        self.pauses.retain(|(_, step, _)| *step != failed);
        self.permits.end(failed);
    }

    fn holds_move_of(&self, ticket: Ticket) -> bool {
        self.waiting.iter().any(|it| match it {
            Release::Move { stop, .. } => stop.ticket == ticket,
            Release::Armed(step) => self.permits.stop_of(*step).is_some_and(|stop| stop.ticket == ticket),
            _ => false,
        })
    }

    /// A session refuses by silence, and an answer that is later than `ASSURANCE` would be of no use.
    fn asks(&mut self, nonce: u64, clock: Duration) -> bool {
        let may_ask = self.asked.is_none_or(|(_, at)| clock >= at + ASSURANCE);
        if may_ask {
            self.asked = Some((nonce, clock));
        }
        may_ask
    }

    fn push(&mut self, release: Release) {
        if let Release::Discard(ticket) = release {
            self.waiting.retain(|it| !matches!(it, Release::Move { stop, .. } if stop.ticket == ticket));
            self.permits.end_those(|stop| stop.ticket == ticket);
        }
        self.waiting.push_back(release);
    }

    /// What the session's word is enough for. It is no use for an attempt that has been replaced, which the
    /// session's end would wake too. And a session that has gone holds back no retry, nor does one whose job is detached.
    fn can_be_vouched_for(&self) -> impl Fn(&Release) -> bool + use<> {
        let has_gone = self.waiting.iter().any(|it| matches!(it, Release::Expired | Release::Detach(_)));
        let has_replaced = self.waiting.iter().any(|release| matches!(release, Release::Discard(_)));
        move |release| match release {
            Release::Move { .. } | Release::Armed(_) | Release::Cancel(_) => !has_gone,
            Release::End => !has_gone && !has_replaced,
            Release::Discard(_) | Release::Detach(_) | Release::Expired => false,
        }
    }
}

pub(crate) fn pass_fence(rt: &mut Runtime<impl Host>, session: PeerId, release: Release) {
    match rt.agent.sessions.get_mut(&session) {
        Some(subscription) => subscription.fence.push(release),
        None => return let_through(rt, session, release),
    }
    open_fence(rt, session);
}

pub(crate) fn pause_thread(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId, reason: Reason) {
    let subscription = route_of(rt, ticket).and_then(|route| rt.agent.sessions.get_mut(&route.session));
    match subscription.filter(|it| it.fence.holds_move_of(ticket)) {
        Some(subscription) => subscription.fence.pauses.push((ticket, step, reason)),
        None => {
            if let Some(worker) = rt.executor.get(&ticket).and_then(|attempt| attempt.worker()) {
                tell_tracer(rt, worker, ToTracer::Pause { ticket, step, reason });
            }
        }
    }
}

/// After a move has gone through, or has been called off.
pub(crate) fn retry_pauses(rt: &mut Runtime<impl Host>, session: PeerId) {
    let pauses = rt.agent.sessions.get_mut(&session).map(|it| std::mem::take(&mut it.fence.pauses));
    for (ticket, step, reason) in pauses.unwrap_or_default() {
        pause_thread(rt, ticket, step, reason);
    }
}

pub(crate) fn fences_start(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let Some(session) = route_of(rt, ticket).map(|route| route.session) else { return false };
    // An owner that has been out of reach for long retries the task, though this node may keep its lease.
    let is_cut_off = rt.host.unanswering(ADRIFT_AFTER).contains(&rt.executor[&ticket].owner);
    let (is_sure, clock) =
        (rt.host.has_lease() && !is_cut_off && !pauses_pile_up(rt, session), rt.host.clock());
    let Some(fence) = rt.agent.sessions.get_mut(&session).map(|it| &mut it.fence) else { return false };
    let is_shut = !is_sure && clock >= fence.sure_until;
    if std::mem::replace(&mut fence.is_shut, is_shut) || is_shut {
        hold_queue(rt, session, is_shut);
    }
    if is_shut {
        let nonce = rt.next_serial();
        if rt.agent.sessions.get_mut(&session).is_some_and(|it| it.fence.asks(nonce, clock)) {
            ask_for_word(rt, session, nonce);
        }
        set_alarm(rt, Alarm::Fence(session), LOOK_AGAIN);
    }
    is_shut
}

/// Only the session keeps to the limit on pauses, and each frees a slot for the next task.
fn pauses_pile_up(rt: &Runtime<impl Host>, session: PeerId) -> bool {
    let paused = || attempts_where(rt, |state| state.is_marked_by(session) && !state.pauses.is_empty());
    rt.host.unanswering(SILENT_AFTER).contains(&session) && paused().len() >= MOST_PAUSED_IN_SILENCE
}

/// The wait for a session's word is the debugger's time, as unmarked work would have started.
fn hold_queue(rt: &mut Runtime<impl Host>, session: PeerId, is_held: bool) {
    for ticket in attempts_where(rt, |state| state.is_marked_by(session) && state.setting_up != is_held) {
        let attempt = &rt.executor[&ticket];
        if matches!(attempt.state, AttemptState::Queued { .. }) && attempt.debug.lane().is_some() {
            change_attempt(rt, ticket, |state| state.setting_up = is_held);
        }
    }
}

fn ask_for_word(rt: &mut Runtime<impl Host>, session: PeerId, nonce: u64) {
    let is_adrift = rt.host.clock() > rt.agent.leases.held_at + ADRIFT_AFTER;
    notify(rt, session, if is_adrift { Notice::Adrift(nonce) } else { Notice::Unsure(nonce) });
}

pub(crate) fn take_assurance(rt: &mut Runtime<impl Host>, session: PeerId, nonce: u64) {
    let Some(fence) = rt.agent.sessions.get_mut(&session).map(|it| &mut it.fence) else { return };
    if let Some((_, asked_at)) = fence.asked.take_if(|(asked, _)| *asked == nonce) {
        fence.sure_until = asked_at + ASSURANCE;
        open_fence(rt, session);
    }
}

pub(crate) fn note_eviction(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let evictions = &mut rt.agent.evictions;
    while evictions.pop_front_if(|(at, _)| *at + GRACE < rt.now).is_some() {}
    evictions.extend(rt.peers.is_gone(peer).then_some((rt.now, peer)));
}

/// The session must not vouch for them once it has allowed a retry. A later owner does not know where the attempt ran.
pub(crate) fn tell_evictions(rt: &mut Runtime<impl Host>, session: PeerId) {
    let latest = rt.agent.evictions.iter().filter(|(at, _)| rt.now <= *at + GRACE);
    let latest: Vec<_> = latest.map(|(_, peer)| *peer).collect();
    if !latest.is_empty() {
        notify(rt, session, Notice::Evicted(latest));
    }
}

/// Whether a retry has to wait, as a session that has ended may not have known of the eviction.
pub(crate) fn waits_out_last_word(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let state = rt.owner.debug_mut(task).and_then(|owned| owned.debug.record.as_mut());
    let Some(state) = state.filter(|state| state.was_evicted) else { return false };
    let left = state.vouched_until.saturating_sub(rt.now);
    if left.is_zero() {
        state.was_evicted = false;
    } else if state.marker.is_some() && stands_still(state.reported.result) {
        // Another session has it now, and will say whether a pause is still below it.
        set_alarm(rt, Alarm::LastWord(task), left);
    } else {
        // No pause is left, so the callers' timers run meanwhile.
        change_task(rt, task, |state| state.reported = Default::default());
        if rt.timers.set(crate::runtime::Alarm::Agent(Alarm::LastWord(task)), rt.now + left) {
            credit::credit_delay(rt, task, left);
        }
    }
    !left.is_zero()
}

pub(crate) fn open_fence(rt: &mut Runtime<impl Host>, session: PeerId) {
    // A traced thread may have paused in this very instant.
    let nothing_traced =
        || attempts_where(rt, |state| state.is_marked_by(session) && state.traced).is_empty();
    let is_sure = rt.host.has_lease() || nothing_traced();
    let is_limited = !is_sure && crate::attach::limits::may_be_detached(rt, session);
    let (nonce, clock) = (rt.next_serial(), rt.host.clock());
    let Some(fence) = rt.agent.sessions.get_mut(&session).map(|it| &mut it.fence) else { return };
    let word_does_for = fence.can_be_vouched_for();
    let can_be_vouched_for = |release: &Release| !is_limited && word_does_for(release);
    let is_assured = clock < fence.sure_until;
    let is_fenced = |release: &Release| !(is_sure || is_assured && can_be_vouched_for(release));
    let steps = fence.waiting.iter().filter_map(Release::step);
    let mut overdue: BTreeSet<_> = steps.filter(|step| fence.permits.is_overdue(*step, clock)).collect();
    let must_wait = |it: &Release| is_fenced(it) || it.step().is_some_and(|step| overdue.contains(&step));
    let (waiting, free): (_, VecDeque<_>) = fence.waiting.drain(..).partition(must_wait);
    fence.waiting = waiting;
    overdue.retain(|step| fence.permits.ask(*step));
    if fence.waiting.iter().any(is_fenced) {
        if fence.waiting.iter().any(|it| is_fenced(it) && can_be_vouched_for(it)) && fence.asks(nonce, clock)
        {
            ask_for_word(rt, session, nonce);
        }
        set_alarm(rt, Alarm::Fence(session), LOOK_AGAIN);
    }
    if !overdue.is_empty() {
        permits::tell_time(rt, session);
        overdue.into_iter().for_each(|step| notify(rt, session, Notice::Overdue(step)));
    }
    let free = keep_back_resumes(rt, session, free);
    free.into_iter().for_each(|release| let_through(rt, session, release));
    retry_pauses(rt, session);
}

/// Those that get no turn stay behind the fence, still paused. A step never waits for one.
fn keep_back_resumes(rt: &mut Runtime<impl Host>, session: PeerId, free: VecDeque<Release>) -> Vec<Release> {
    let mut full = BTreeSet::new();
    let (kept, free): (Vec<_>, _) = free.into_iter().partition(|release| {
        let &Release::Move { stop: StopId { ticket, .. }, motion: Motion::Continue, .. } = release else {
            return false;
        };
        let (line, worker) =
            (releases::line_of(rt, session, ticket), stops::traced_worker(rt, session, ticket));
        let waits = full.contains(&line) || worker.is_some_and(|it| !take_turn(rt, line, it, Some(ticket)));
        full.extend(waits.then_some(line));
        waits
    });
    if !kept.is_empty() {
        rt.agent.sessions.entry(session).and_modify(|it| it.fence.waiting.extend(kept));
        set_alarm(rt, Alarm::Fence(session), NEXT_TURN);
    }
    free
}

fn let_through(rt: &mut Runtime<impl Host>, session: PeerId, release: Release) {
    match release {
        Release::Move { stop, motion, step } => {
            // Any other may have to be armed first, and keeps its permit for that.
            if let Some(permits) = permits::permits(rt, session).filter(|_| motion == Motion::Continue) {
                permits.end(step);
            }
            stops::move_thread(rt, session, stop, motion, step);
        }
        Release::Armed(step) => {
            let may_move = permits::permits(rt, session).is_some_and(|permits| permits.has(step));
            halt::tell_armed(rt, session, step, may_move);
        }
        Release::Cancel(ticket) => orphans::cancel_unless_paused(rt, ticket),
        Release::Discard(ticket) => orphans::discard(rt, session, ticket),
        Release::Detach(job) => crate::attach::limits::detach(rt, session, job),
        Release::End | Release::Expired if unmarking::unmark_slice(rt, session) => {
            rt.agent.sessions.entry(session).and_modify(|subscription| subscription.fence.push(release));
            set_alarm(rt, Alarm::Fence(session), NEXT_SLICE);
        }
        Release::Expired => subscriptions::end_session(rt, session),
        Release::End => {
            subscriptions::end_session(rt, session);
            notify(rt, session, Notice::Ended);
        }
    }
}
