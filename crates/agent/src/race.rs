//! A pause must not decide which refs a `wait` returns.
//!
//! An attempt that a pause has touched has a clock. A wait ends, by that clock, when its results would have come.
//! It goes on for as long as a pending result could still turn out to be among the first.

mod clock;
mod deadlines;
mod futures;
mod guesses;
mod jobs;
mod polls;
mod replay;
mod stalls;
mod timelines;
mod turns;
mod uncharged;

use std::time::Duration;

pub use clock::{AFTERMATH, AttemptTime, Reading};
use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::Reply;
use hopstep_protocol::{JobId, ObjectId, Outcome, Ticket};
use hopstep_runtime::view::requests;
use hopstep_runtime::view::requests::Goal;
use hopstep_runtime::{DebugRequest, Runtime};
pub use stalls::Stalls;
pub use timelines::Reader;

pub(crate) use self::clock::{
    clock_of, clock_settled, head_start, keep_time, on_prepared, passes_time_on_until, take_call,
};
use self::clock::{end_request_at, set_back, set_clock, spend_timeout};
pub(crate) use self::deadlines::{
    extends_timeout, is_too_late, misses_deadline, on_timed_out, on_worker_message,
};
pub(crate) use self::futures::{await_futures, expect_future};
use self::futures::{forget_future, is_future, note_request, queue_future, release_futures};
pub(crate) use self::guesses::{doubt, note_blocks, note_wakes};
use self::jobs::arrival_of_own_job;
pub(crate) use self::jobs::{
    gather_from_behind, hear_job_took, note_end_of_own_job, on_begins_submit, on_submitting, tell_submitter,
};
pub(crate) use self::polls::{
    hear_of_pause_above, note_poll, note_turn, tell_children_of_pause, watch_polls_below,
};
pub(crate) use self::replay::bound_replay;
pub(crate) use self::stalls::{
    beat_if_due, is_undisturbed, note_sleep, note_timeout, note_work_on, stall_just_ended,
};
pub(crate) use self::timelines::{arrival_for, reader, renew, renew_work_of, take_renewed};
use self::turns::{begin_turn, finish_turn, take_turn};
pub(crate) use self::turns::{end_late_await, end_turns, expect_turn, hold_late_await, tell_client_of_hold};
use self::uncharged::charge_wait;
pub(crate) use self::uncharged::charge_work;
use crate::holds::pace::{LONG_AGO, NEGLIGIBLE, TOLERANCE, Time, ZERO, duration, stands_still, time};
use crate::runtime::{Host, Request};
use crate::send::{cancel_alarm, set_alarm};
use crate::state::{attempt_state, change_attempt, existing_watch};
use crate::{Alarm, credit, holds};

/// A wait for more refs than this rests between looks through them, so that each result does not cost a look.
const LONG_WAIT: usize = 64;
const REST_PER_REF: Duration = Duration::from_micros(2);

/// A request that goes by undebugged time.
#[derive(Clone, Copy)]
pub struct Order {
    /// When it was made, or first met a late result.
    asked_at: Time,
    /// Its asker's lag then.
    lag: Time,
    /// The part of that for which the asker is known to have stood still.
    /// `None` if it is not the asker's only thread.
    sure_lag: Option<Time>,
    /// How much of its asker's time faults had taken.
    lost: Time,
    /// `Stalls::outages` then.
    outages: Time,
    /// The reading of its asker's `Uncharged`.
    uncharged: Time,
    timeout: Option<Time>,
    /// Another of the attempt's threads was held as it began, so it says nothing of the attempt's clock.
    is_beside_a_hold: bool,
    /// Its place among the attempt's futures that are ready.
    queued: Option<Time>,
    /// A long wait is not looked through again while this result is pending, until this time.
    rest: Option<(ObjectId, Time)>,
}

impl Order {
    fn began(&self) -> Time {
        self.asked_at - self.lag
    }
}

fn order_of(request: &Request) -> Option<Order> {
    request.debug.record.as_ref()?.order
}

/// Orders a new request if its asker has a clock.
#[cold]
pub(crate) fn on_new_request(rt: &mut Runtime<impl Host>, key: u64, timeout: Option<Duration>) {
    // A rest between two questions about a paused job is part of the wait for that pause, and must not be charged.
    let is_rest = |it: &crate::runtime::Request| {
        it.objects.is_empty() && attempt_state(rt, it.by).is_some_and(|state| state.awaits_old_job.is_some())
    };
    if rt.requests.get(&key).is_some_and(is_rest) {
        return;
    }
    if let Some(lag) = take_turn(rt, key) {
        return order_request(rt, key, (lag, Some(lag)), timeout);
    }
    if rt.requests[&key].by == Ticket::CLIENT {
        turns::forget_client_if_done(rt);
    }
    let request = &rt.requests[&key];
    if !request.blocks {
        return;
    }
    let Some(state) = attempt_state(rt, request.by) else { return };
    let lag = if state.ordered {
        // A future may have set the clock back. A timeout counts from where the task itself has got.
        let floor = state.time.latest.filter(|_| request.timed);
        time(rt.now) - floor.into_iter().fold(state.time.clock.read(rt.now), Ord::max)
    } else {
        let results = request.objects.iter().filter_map(|id| credit::result_time(rt, *id));
        match results.map(|it| it.waiters_lag).max() {
            Some(lag) if lag > ZERO && holds_out(rt, request) => lag,
            _ => return,
        }
    };
    note_request(rt, key);
    polls::note_wait(rt, key);
    order_request(rt, key, (lag, None), timeout);
}

/// Orders a request that has met a late result. If it is a task's, the task has a clock from now on.
pub(crate) fn order_late_request(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(request) = rt.requests.get(&key).filter(|it| it.blocks && !it.debug.keeps_order()) else {
        return;
    };
    if request.by != Ticket::CLIENT {
        begin_keeping_order(rt, request.by);
    } else if !is_future(request) {
        change_attempt(rt, Ticket::CLIENT, |_| {});
        order_running_request(rt, key);
    }
}

/// An attach may find the attempt in the middle of a wait.
pub(crate) fn begin_keeping_order(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let mut is_new = false;
    change_attempt(rt, ticket, |state| is_new = !std::mem::replace(&mut state.ordered, true));
    if is_new {
        // They may end while it stands still, and it may wait for them only afterwards.
        let children = rt.executor[&ticket].children.iter().filter_map(|child| rt.owner.get(child));
        for id in children.flat_map(|owned| owned.spec.call.results()).collect::<Vec<_>>() {
            credit::time_result(rt, id);
        }
    }
    if rt.executor.get(&ticket).is_some_and(|attempt| attempt.waits > 0) {
        let waits = rt.requests.iter().filter(|(_, it)| it.by == ticket && !it.debug.keeps_order());
        let mut keys: Vec<_> = waits.map(|(key, _)| *key).collect();
        keys.sort_unstable();
        keys.into_iter().for_each(|key| order_running_request(rt, key));
    }
}

fn order_running_request(rt: &mut Runtime<impl Host>, key: u64) {
    let due = rt.timers.due(crate::runtime::Alarm::Request(key));
    order_request(rt, key, (ZERO, None), due.map(|due| due.saturating_sub(rt.now)));
    on_waiting(rt, key);
}

fn order_request(
    rt: &mut Runtime<impl Host>,
    key: u64,
    (lag, sure_lag): (Time, Option<Time>),
    timeout: Option<Duration>,
) {
    let Some(request) = rt.requests.debug_mut(key).filter(|request| request.blocks) else { return };
    let mut order = Order {
        asked_at: time(rt.now),
        lag,
        sure_lag,
        lost: ZERO,
        outages: rt.agent.stalls.outages(),
        uncharged: ZERO,
        timeout: timeout.map(time),
        is_beside_a_hold: false,
        queued: None,
        rest: None,
    };
    let state = rt.executor.debug_mut(request.by).and_then(|attempt| attempt.debug.record.as_mut());
    if let Some(state) = state.filter(|state| state.ordered) {
        order.is_beside_a_hold = stands_still(state.waits.slowest().pace) || !state.pauses.is_empty();
        let is_alone = !request.aside && (request.by != Ticket::CLIENT || state.time.requests.is_empty());
        order.sure_lag = is_alone.then(|| state.time.sure_lag(rt.now));
        (order.lost, order.uncharged) = (state.time.timeline.lost, state.time.uncharged.read(rt.now));
        state.time.requests.insert(key);
    }
    request.debug.record.get_or_insert_default().order = Some(order);
    begin_turn(rt, key);
}

/// The thread that drives a session must not wait out a pause that only it can end.
fn holds_out(rt: &Runtime<impl Host>, request: &Request) -> bool {
    !request.debug.drives_session && !is_future(request)
        || attempt_state(rt, request.by).is_some_and(|it| it.ordered)
}

/// An ordered request has to wait. It can order only results whose ends are noted.
#[cold]
pub(crate) fn on_waiting(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(request) = rt.requests.get(&key).filter(|it| it.debug.keeps_order()) else { return };
    let (objects, has_clock) = (request.objects.clone(), clock_of(rt, request.by).is_some());
    objects.iter().for_each(|id| credit::time_result(rt, *id));
    if has_clock {
        objects.iter().for_each(|id| credit::note_ready(rt, *id));
    }
    wait_from_behind(rt, key, None);
}

/// Whoever waits for a result may turn out to be as late. `catch_up` settles that.
///
/// With `changed`, only that result is looked at, or a request for many would cost their square.
pub(crate) fn wait_from_behind(rt: &mut Runtime<impl Host>, key: u64, changed: Option<ObjectId>) {
    let Some(request) = rt.requests.get(&key).filter(|it| it.blocks) else { return };
    let (by, objects) = (request.by, changed.as_ref().map_or(&request.objects[..], std::slice::from_ref));
    let Some(earliest) = credit::earliest_pending(rt, reader(rt, by), objects) else { return };
    order_late_request(rt, key);
    set_back(rt, by, earliest);
}

/// With no debugger the asker would have waited until these results came, or until its timeout, and no longer.
pub(crate) fn catch_up(rt: &mut Runtime<impl Host>, key: u64, request: &Request) {
    let Some(order) = order_of(request) else { return };
    cancel_alarm(rt, Alarm::Order(key));
    let (objects, needed) = match request.goal {
        // It ends at the first error.
        Goal::Values { .. } => {
            let is_last = |id: &ObjectId| !rt.objects.outcome(*id).is_some_and(Outcome::is_value);
            (request.objects.split_inclusive(is_last).next().unwrap_or_default(), usize::MAX)
        }
        Goal::Ready { count, .. } => (&request.objects[..], count as usize),
    };
    let came = objects.iter().filter(|id| !rt.objects.is_pending(**id) && !is_too_late(rt, request, **id));
    let reader = reader(rt, request.by);
    // A future that is cancelled before its turn has waited for nothing.
    let reading = clock_of(rt, request.by).map(|clock| clock.read(rt.now));
    let is_cancelled = order.queued.zip(reading).is_some_and(|(due, reading)| due - reading > NEGLIGIBLE);
    let arrivals: Vec<_> = came.filter(|_| !is_cancelled).map(|id| arrival_for(rt, reader, *id)).collect();
    let has_timed_out = request.debug.record.as_ref().is_some_and(|state| state.has_timed_out);
    let end = |began: Time, mut times: Vec<Time>| match needed
        .min(objects.len())
        .checked_sub(1)
        .filter(|last| *last < times.len())
    {
        Some(last) => began.max(*times.select_nth_unstable(last).1),
        None => began + order.timeout.filter(|_| has_timed_out).unwrap_or_default(),
    };
    let ended = end(order.began(), arrivals.iter().map(|it| it.earliest(order.lag)).collect());
    if clock_of(rt, request.by).is_some() {
        let clean = arrivals.iter().map(|it| it.earliest(order.lag) - it.lost_for(order.lost)).collect();
        let mut lost = ended - end(order.began() - order.lost, clean);
        // No saved job's result comes while the voters do not answer.
        let outage = (rt.agent.stalls.outages() - order.outages).min(ended - order.began());
        if outage > ZERO && objects.iter().any(|id| JobId::with_result(*id).is_some()) {
            lost = lost.max(order.lost + outage);
        }
        if is_future(request) {
            charge_wait(rt, request.by, order.uncharged, Some(ended - order.began()));
        } else if !order.is_beside_a_hold {
            charge_wait(rt, request.by, order.uncharged, None);
        } else {
            doubt(rt, request.by, ended - order.began());
        }
        let is_adopted = |id: &&ObjectId| credit::result_time(rt, **id).is_some_and(|it| it.is_adopted);
        if let Some(came) = objects.iter().filter(is_adopted).map(|id| arrival_for(rt, reader, *id).at).max()
        {
            replay::charge_adopted(rt, request.by, came.min(ended));
        }
        forget_future(rt, request.by, key, order);
        end_request_at(rt, request.by, key, (ended, lost), is_future(request), order.is_beside_a_hold);
        return;
    }
    let lag = Some(time(rt.now) - ended).filter(|lag| *lag > NEGLIGIBLE).unwrap_or_default();
    if !is_future(request) && (has_timed_out || arrivals.len() >= needed.min(objects.len())) {
        finish_turn(rt, request.by, key, lag);
    }
    if holds_out(rt, request) {
        for id in &request.objects {
            if let Some(watch) = existing_watch(rt, *id) {
                watch.time.waiters_lag = lag;
            }
        }
    }
}

/// For a wait that has enough results. Replies and returns true, unless a pending one may be ahead of them.
#[cold]
pub(crate) fn finish_in_order(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let request = &rt.requests[&key];
    let (Goal::Ready { count, .. }, Some(order)) = (request.goal, order_of(request)) else {
        return false;
    };
    if is_future(request) {
        return queue_future(rt, key);
    }
    if let Some((_, until)) =
        order.rest.filter(|(id, until)| rt.objects.is_pending(*id) && time(rt.now) < *until)
    {
        look_by(rt, key, duration(until));
        return false;
    }
    let holds_out = holds_out(rt, request);
    let reader = reader(rt, request.by);
    let mut runners = Vec::with_capacity(request.objects.len());
    for (index, &id) in (0u32..).zip(&request.objects) {
        let (arrival, is_pending) = (arrival_for(rt, reader, id), rt.objects.is_pending(id));
        if is_pending && !holds_out || is_too_late(rt, request, id) {
            continue;
        }
        // A lender says nothing of unmarked work. If that comes at once, it would have with no pause too.
        let at =
            if arrival.at <= order.asked_at + TOLERANCE { arrival.earliest(order.lag) } else { arrival.at };
        // What was ready when the wait began goes in list order, as it does with no debugger.
        runners.push((at.max(order.began()), is_pending && at >= order.began(), index, at, is_pending));
    }
    let count = request.objects.len().min(count as usize);
    if runners.iter().filter(|(.., is_pending)| !is_pending).count() < count {
        // What it lacks has come too late, or is yet to come.
        let pending = request.objects.iter().rev().find(|id| rt.objects.is_pending(**id)).copied();
        match pending {
            Some(id) => rest_behind(rt, key, id),
            None => requests::reply_timed_out(rt, key),
        }
        return pending.is_none();
    }
    runners.sort_unstable();
    let ready = runners.iter().filter(|(.., is_pending)| !is_pending).take(count);
    let last = ready.last().map_or(LONG_AGO, |(at, ..)| *at);
    let rivals = || runners.iter().take(count).filter(|(.., is_pending)| *is_pending);
    let Some(earliest) = rivals().map(|(_, _, _, at, _)| *at).min() else {
        // The asker takes the first in list order, and keeps the others for its next waits.
        let were_ready =
            runners.iter().take_while(|(at, .., is_pending)| *at == order.began() && !is_pending);
        let told = if request.objects.len() > LONG_WAIT { count.max(were_ready.count()) } else { count };
        let mut indices: Vec<_> = runners[..told].iter().map(|(_, _, index, ..)| *index).collect();
        indices.sort_unstable();
        requests::reply(rt, key, Reply::Ready(indices));
        return true;
    };
    let rivals = Vec::from_iter(rivals().map(|(_, _, index, ..)| request.objects[*index as usize]));
    // A rival that stands still brings the wait back here when it moves.
    if rivals.iter().any(|id| holds::object_pace(rt, *id) < Pace::Stopped) {
        look_again(rt, key, last - earliest);
    }
    rivals.last().into_iter().for_each(|id| rest_behind(rt, key, *id));
    false
}

fn rest_behind(rt: &mut Runtime<impl Host>, key: u64, pending: ObjectId) {
    let refs = rt.requests[&key].objects.len();
    let until = time(rt.now + REST_PER_REF * refs as u32);
    let order = rt.requests.debug_mut(key).and_then(|it| it.debug.record.as_mut()?.order.as_mut());
    order.filter(|_| refs > LONG_WAIT).into_iter().for_each(|order| order.rest = Some((pending, until)));
}

fn look_by(rt: &mut Runtime<impl Host>, key: u64, latest: Duration) {
    let alarm = crate::runtime::Alarm::Agent(Alarm::Order(key));
    if rt.timers.due(alarm).is_none_or(|due| due > latest) {
        rt.timers.cancel(alarm);
        rt.timers.set(alarm, latest);
    }
}

fn look_again(rt: &mut Runtime<impl Host>, key: u64, after: Time) {
    cancel_alarm(rt, Alarm::Order(key));
    set_alarm(rt, Alarm::Order(key), duration(after).max(Duration::from_millis(1)));
}
