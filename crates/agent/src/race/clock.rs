//! An attempt's clock. It stops while the attempt is paused or waits for something that is, and its waits set it.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Elapsed, Pace, Start, Timeline, ToTracer, Trail};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor;
use hopstep_runtime::view::executor::AttemptState;
use rustc_hash::{FxHashMap, FxHashSet};

use super::futures::Futures;
use super::guesses::Guesses;
use super::jobs::Submitted;
use super::polls::Polls;
use super::replay::follow_replay;
use super::stalls::note_clock;
use super::turns::Turns;
use super::uncharged::Uncharged;
use super::{begin_keeping_order, reader, release_futures, renew};
use crate::credit;
use crate::holds::Timed;
use crate::holds::pace::{Clock, NEGLIGIBLE, TOLERANCE, Tally, Time, ZERO, time};
use crate::runtime::{Alarm, Host};
use crate::send::tell_tracer;
use crate::state::{attempt_state, change_attempt};

/// What a job launches is timed for this long after its session has left it. It must not pay for ever.
pub const AFTERMATH: Duration = Duration::from_secs(60);

/// A wait can set the clock back before the end of an earlier one, so that it goes with the result that it waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// The clock alone. Its hearer runs it on, which would be wrong for the time of an earlier wait's end.
    SoFar,
    /// The time of the attempt's result, which comes after all its waits.
    Last,
}

#[derive(Default)]
pub struct AttemptTime {
    pub clock: Clock,
    pub(super) guesses: Guesses,
    /// The lag that it began with.
    pub(super) inherited: Time,
    /// The latest end of any of its waits. Its result comes no sooner.
    pub(super) latest: Option<Time>,
    /// The way by which a wait that is still open has set the clock back.
    pub(super) set_back_by: Trail,
    /// Its age as it began to make its way back to a paused descendant, until it gets there.
    pub(super) replays_from: Option<Time>,
    /// `None` while it is marked.
    timed_until: Option<Duration>,
    /// The paces of the waits that block its own thread.
    pub blocked: Tally,
    pub(super) uncharged: Uncharged,
    /// `uncharged`, as its last `submit` began.
    pub(super) submit_began: Time,
    /// Its reading before a late argument of that `submit` set it back.
    pub(super) submit_floor: Option<Time>,
    /// Its waits would have used up its timeout.
    pub is_overdue: bool,
    pub(super) timeline: Timeline,
    /// What faults had taken before it came here, and before its timeout began to run.
    lost_at_arrival: Time,
    pub(super) lost_at_start: Time,
    /// The last stall of its machine that was taken to have held up its own code.
    pub(super) stalled: std::ops::Range<Duration>,
    /// Its worker has yet to hear of a change.
    pub(super) has_changed: bool,
    /// What its worker was last told.
    told: Pace,
    /// The lag that it gained here and that its threads have not met: before its code began, or by a replay's bound.
    pub(super) unmet_lag: Time,
    /// Its ordered requests.
    pub(super) requests: FxHashSet<u64>,
    pub(super) jobs: FxHashMap<JobId, Submitted>,
    /// When those would have ended that this node has owned from start to end.
    pub(super) ended_jobs: FxHashMap<JobId, Time>,
    /// Its futures whose results are here, by when they would have come.
    pub(super) ready: BTreeSet<(Time, u64)>,
    pub(super) futures: Futures,
    /// Very many open futures are not looked through again until then.
    pub(super) rests_until: Duration,
    pub(super) turns: Turns,
    /// While its loops may be polling for a paused task.
    pub(super) polls: Option<Polls>,
}

impl AttemptTime {
    fn passes_on_until(&self, now: Duration) -> Duration {
        self.timed_until.unwrap_or(now.saturating_add(AFTERMATH))
    }

    /// All its requests are futures that it has not looked at, so its own code runs on whatever holds them.
    pub fn is_working_beside_futures(&self) -> bool {
        self.futures != Futures::Awaited
    }

    pub fn sure_lag(&self, now: Duration) -> Time {
        self.clock.lag(now) - self.guesses.lag(now)
    }

    /// What it has gained since it came here.
    pub fn own_lag(&self, now: Duration) -> Time {
        self.clock.lag(now) - self.inherited
    }

    /// Its timeout has just been set.
    pub fn start(&mut self, now: Duration) {
        self.uncharged.settle(now);
        self.unmet_lag = self.clock.lag(now) - self.inherited;
        (self.is_overdue, self.lost_at_start) = (false, self.timeline.lost);
    }

    pub fn elapsed(&self, reading: Reading, arrived: Duration, now: Duration) -> Elapsed {
        let floor = self.latest.filter(|_| reading == Reading::Last);
        let at = floor.into_iter().fold(self.clock.read(now), Ord::max);
        let lost = self.timeline.lost - self.lost_at_arrival;
        Elapsed {
            lag: time(now) - at,
            age: at - (time(arrived) - self.inherited) - lost,
            trail: self.set_back_by,
            is_undisturbed: false,
        }
    }

    /// `own` is what the debugger does to the attempt itself, and `pace` includes what it waits for.
    pub fn set_pace(&mut self, own: Pace, pace: Pace, timeout: Pace, is_marked: bool, now: Duration) {
        self.uncharged.set_pace(pace, timeout, now);
        let is_sure = own.max(self.blocked.slowest().pace) >= Pace::Stopped;
        self.guesses.set_pace(if is_sure { Pace::Normal } else { pace }, now);
        self.has_changed |= pace != self.clock.pace;
        // The aftermath begins when the last hold ends.
        self.timed_until.take_if(|_| self.clock.pace != Pace::Normal);
        self.clock.set_pace(pace, now);
        self.timed_until = (!is_marked).then(|| self.passes_on_until(now));
    }
}

pub(crate) fn clock_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Clock> {
    attempt_state(rt, ticket).filter(|state| state.ordered).map(|state| state.time.clock)
}

/// Until when what the attempt launches unmarked is timed.
pub(crate) fn passes_time_on_until(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Duration> {
    attempt_state(rt, ticket).filter(|state| state.ordered).map(|it| it.time.passes_on_until(rt.now))
}

/// The attempt has been launched by one that was late, or has been adopted.
pub(crate) fn keep_time(rt: &mut Runtime<impl Host>, owner: PeerId, known_as: (TaskId, u32), start: Start) {
    let (now, Some(ticket)) = (rt.now, rt.executor.ticket_of(owner, known_as.0)) else { return };
    let Some(attempt) = rt.executor.get(&ticket).filter(|it| it.known_as == known_as) else { return };
    let Start { lag, timeline, lasts } = start;
    if known_as != (attempt.spec.call.task, attempt.number) {
        // It keeps the clock that its children go by, and notes how far off that is.
        let (own, shift) =
            (head_start(rt, ticket, Reading::SoFar), timeline.shift - reader(rt, ticket).timeline.shift);
        return renew(rt, ticket, own.lag + own.age - lag + shift);
    }
    change_attempt(rt, ticket, |state| {
        let it = &mut state.time;
        it.clock.set(it.clock.read(now) + it.inherited - lag, now);
        (it.inherited, it.timed_until) = (lag, Some(now.saturating_add(lasts.min(AFTERMATH))));
        (it.timeline, it.lost_at_arrival, it.lost_at_start) = (timeline, timeline.lost, timeline.lost);
    });
    begin_keeping_order(rt, ticket);
}

/// Its lag, and for how long a new launch of its call would have run to get as far.
pub(crate) fn head_start(rt: &Runtime<impl Host>, ticket: Ticket, reading: Reading) -> Elapsed {
    let Some(it) = attempt_state(rt, ticket).map(|state| &state.time) else { return Elapsed::default() };
    let elapsed @ Elapsed { lag, age, .. } = it.elapsed(reading, rt.executor[&ticket].arrived, rt.now);
    let age = age + (it.timeline.lost - it.lost_at_arrival).min(ZERO);
    // A wait for an earlier result may have set its clock back past its start, for now.
    Elapsed { lag: lag + age.min(ZERO), age: age.max(ZERO), ..elapsed }
}

/// It has its code and its arguments. Only a fault keeps those from it for long.
#[cold]
pub(crate) fn on_prepared(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let waited = head_start(rt, ticket, Reading::SoFar).age;
    if waited > TOLERANCE {
        change_attempt(rt, ticket, |state| state.time.timeline.lost += waited);
    }
}

/// An actor's clock catches up with a call that it takes, or an earlier pause would make that call's waits run out.
pub(crate) fn take_call(rt: &mut Runtime<impl Host>, instance: Ticket, call: Ticket) {
    let called = clock_of(rt, call).unwrap_or_default().read(rt.now);
    let behind = clock_of(rt, instance).map_or(ZERO, |clock| called - clock.read(rt.now));
    if behind > NEGLIGIBLE {
        // Its threads' own timers do not leap.
        change_attempt(rt, instance, |state| state.time.unmet_lag -= behind);
        set_clock(rt, instance, called);
    }
}

/// Its timeout and its deadline go by its clock, so what the clock skips is spent.
pub(super) fn set_clock(rt: &mut Runtime<impl Host>, ticket: Ticket, to: Time) {
    let (now, Some(state)) = (rt.now, rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()))
    else {
        return;
    };
    let skipped = to - state.time.clock.read(now);
    state.time.clock.set(to, now);
    let is_news = skipped.abs() > NEGLIGIBLE;
    state.unreported |= is_news;
    state.time.has_changed |= is_news;
    spend_timeout(rt, ticket, skipped);
}

/// The attempt waits for a result that may yet come as early as this.
pub(super) fn set_back(rt: &mut Runtime<impl Host>, ticket: Ticket, (to, trail): (Time, Trail)) {
    if attempt_state(rt, ticket).is_some_and(|state| state.time.is_working_beside_futures()) {
        return;
    }
    if clock_of(rt, ticket).is_some_and(|clock| to < clock.read(rt.now)) {
        let trail = trail.through(AttemptAt { peer: rt.me, ticket });
        change_attempt(rt, ticket, |state| state.time.set_back_by = trail);
        set_clock(rt, ticket, to);
    }
}

pub(super) fn spend_timeout(rt: &mut Runtime<impl Host>, ticket: Ticket, spent: Time) {
    let state = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut());
    if let Some(state) = state.filter(|_| spent != ZERO) {
        let alarm = Alarm::Attempt(ticket);
        state.deadline.set(state.deadline.read(rt.now) + spent, rt.now);
        state.time.is_overdue = state.timer.spend(spent, alarm, &mut rt.timers, rt.now);
        rt.agent.unsettled.push_back(Timed::Attempt(ticket));
    }
}

/// With no debugger, one of the attempt's requests would have been answered at `ended`, of which faults took `lost`.
pub(super) fn end_request_at(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    key: u64,
    (ended, lost): (Time, Time),
    is_future: bool,
    is_beside_a_hold: bool,
) {
    let Some(state) = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()) else {
        return;
    };
    let it = &mut state.time;
    it.requests.remove(&key);
    it.guesses.note_answer(rt.now);
    it.set_back_by = Trail::default();
    // A thread that runs on through a pause would drag the clock along with it.
    if is_beside_a_hold && !is_future || it.is_working_beside_futures() {
        return;
    }
    let (current, latest) = (it.clock.read(rt.now), it.latest.into_iter().fold(ended, Ord::max));
    it.latest = Some(latest);
    if ended == latest {
        it.timeline.lost = lost;
    }
    // Another future may have set the clock back, which lasts only while that one is open.
    let mut target = if is_future && !it.requests.is_empty() { ended } else { latest };
    // The clock must not pass a result that the attempt still waits for.
    if target > current + NEGLIGIBLE {
        let others = attempt_state(rt, ticket).into_iter().flat_map(|state| &state.time.requests);
        let awaited = others.filter_map(|key| Some(&rt.requests.get(key)?.objects));
        let pending = awaited.filter_map(|objects| credit::earliest_pending(rt, reader(rt, ticket), objects));
        target = pending.map(|(at, _)| at).fold(target, Ord::min).max(current);
    } else if is_future || !it.requests.is_empty() {
        target = current;
    }
    set_clock(rt, ticket, target);
}

/// The attempt's pace has been worked out.
pub(crate) fn clock_settled(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    follow_replay(rt, ticket);
    super::watch_polls_below(rt, ticket);
    let Some(attempt) = rt.executor.debug_mut(ticket) else { return };
    let Some(state) = attempt.debug.record.as_mut() else { return };
    if !state.ordered {
        // Whatever has held a task back, all that it does afterwards is late.
        if ticket != Ticket::CLIENT && state.time.clock.pace != Pace::Normal {
            begin_keeping_order(rt, ticket);
        }
        return;
    }
    if state.time.is_overdue && state.timer.pace == Pace::Normal {
        return executor::attempt_timed_out(rt, ticket);
    }
    if state.children.slowest().pace == Pace::Paused {
        state.time.come_near_pause();
    }
    // A shared actor's threads serve production, so they keep the real time. Only a clock that it had is started again.
    let is_shared = attempt.spec.call.options.life().is_some() && state.marker.is_none();
    let worker = match attempt.state {
        AttemptState::Running(worker) => Some(worker),
        // An unmarked task that only polls never says that it has started.
        AttemptState::Offered { worker, .. }
            if !state.setting_up && rt.host.running(worker) == Some(ticket) =>
        {
            Some(worker)
        }
        _ => None,
    };
    if let Some(worker) = worker
        && std::mem::take(&mut state.time.has_changed)
        && (!is_shared || state.time.told != Pace::Normal)
    {
        let pace = if is_shared { Pace::Normal } else { state.time.clock.pace };
        state.time.told = pace;
        let lag = state.time.clock.lag(rt.now) - state.time.inherited - state.time.unmet_lag;
        let is_near_pause = state.time.polls.is_some() && !is_shared;
        tell_tracer(rt, worker, ToTracer::Clock { ticket, pace, lag_nanos: lag.0, is_near_pause });
    }
    if worker.is_some() {
        note_clock(rt, ticket);
    }
    release_futures(rt, ticket);
}
