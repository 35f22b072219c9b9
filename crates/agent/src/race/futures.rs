//! A pause must not change the order or the spacing of a task's futures and awaits.
//!
//! Each is answered when the attempt's clock reaches its result's time. The clock never passes a pending one, so
//! none can be overtaken. It runs in real time between them, as the task may have timers of its own.
//!
//! Until the task looks at a future it is doing something else, and its clock runs on.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::Reply;
use hopstep_runtime::Runtime;
use hopstep_runtime::view::requests;
use hopstep_runtime::view::requests::Goal;

use super::{
    AttemptTime, LONG_WAIT, Order, REST_PER_REF, arrival_for, look_again, look_by, order_of, reader,
    wait_from_behind,
};
use crate::credit;
use crate::holds::pace::{NEGLIGIBLE, Time, time};
use crate::runtime::{Host, Request};
use crate::state::{AttemptRecord, attempt_state, change_attempt};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Futures {
    #[default]
    Awaited,
    /// It has looked at none of its open requests.
    Idle,
    /// The same, and one more is about to come.
    Coming,
}

pub(crate) fn expect_future(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let is_free = |it: &&AttemptRecord| rt.executor[&ticket].waits == 0 || it.time.futures == Futures::Idle;
    if attempt_state(rt, ticket).filter(is_free).is_some_and(|state| state.ordered) {
        change_attempt(rt, ticket, |state| state.time.futures = Futures::Coming);
    }
}

/// For a new request that can block. It is waited for, unless it was announced as a future or only reads one's value.
pub(super) fn note_request(rt: &mut Runtime<impl Host>, key: u64) {
    let request = &rt.requests[&key];
    let by = request.by;
    if is_future(request) && attempt_state(rt, by).is_some_and(|it| it.time.futures == Futures::Coming) {
        change_attempt(rt, by, |state| state.time.futures = Futures::Idle);
    } else if !request.aside || request.objects.iter().any(|id| rt.objects.is_pending(*id)) {
        await_futures(rt, by);
    }
}

/// Its waits for its futures begin now.
pub(crate) fn await_futures(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(state) = attempt_state(rt, ticket).filter(|it| it.time.is_working_beside_futures()) else {
        return;
    };
    let (now, it) = (rt.now, &state.time);
    let (lag, lost, uncharged) = (it.clock.lag(now), it.timeline.lost, it.uncharged.read(now));
    let mut keys = Vec::from_iter(it.requests.iter().copied());
    keys.sort_unstable();
    change_attempt(rt, ticket, |state| {
        state.time.futures = Futures::Awaited;
        state.time.latest = state.time.latest.max(Some(time(now) - lag));
    });
    for key in keys {
        if let Some(order) =
            rt.requests.debug_mut(key).and_then(|it| it.debug.record.as_mut()?.order.as_mut())
        {
            *order = Order { asked_at: time(now), lag, lost, uncharged, ..*order };
        }
        wait_from_behind(rt, key, None);
    }
}

/// Futures that are due by this can be answered.
fn horizon(rt: &Runtime<impl Host>, ticket: Ticket, it: &AttemptTime) -> Time {
    if !it.is_working_beside_futures() {
        return it.clock.read(rt.now);
    }
    let open = it.requests.iter().filter_map(|key| rt.requests.get(key));
    let pending =
        open.filter_map(|request| credit::earliest_pending(rt, reader(rt, ticket), &request.objects));
    pending.map(|(at, _)| at).fold(it.clock.read(rt.now), Ord::min)
}

/// It asks to be told of one ref, and the task goes on meanwhile.
pub fn is_future(request: &Request) -> bool {
    request.aside
        && !request.timed
        && matches!(request.goal, Goal::Ready { .. })
        && request.objects.len() == 1
}

/// A future's result is here. Says whether it has been answered.
pub(super) fn queue_future(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let request = &rt.requests[&key];
    let (by, Some(order)) = (request.by, order_of(request)) else { return false };
    if order.queued.is_none() {
        let due = arrival_for(rt, reader(rt, by), request.objects[0]).earliest(order.lag);
        if let Some(state) = rt.requests.debug_mut(key).and_then(|it| it.debug.record.as_mut()) {
            state.order = Some(Order { queued: Some(due), ..order });
        }
        change_attempt(rt, by, |state| _ = state.time.ready.insert((due, key)));
    } else {
        release_futures(rt, by);
    }
    !rt.requests.contains_key(&key)
}

/// Or each result would cost a look at every open future.
fn rests(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let (now, Some(state)) = (rt.now, rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()))
    else {
        return false;
    };
    let it = &mut state.time;
    let is_long = it.is_working_beside_futures() && it.requests.len() > LONG_WAIT;
    let Some(&(_, first)) = it.ready.first().filter(|_| is_long) else { return false };
    let until = it.rests_until;
    if now < until {
        look_by(rt, first, until);
    } else {
        it.rests_until = now + REST_PER_REF * it.requests.len() as u32;
    }
    now < until
}

pub(super) fn release_futures(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if rests(rt, ticket) {
        return;
    }
    let mut idle_horizon = None;
    while let Some(state) = attempt_state(rt, ticket)
        && let Some(&(due, key)) = state.time.ready.first()
    {
        let early_by = due - *idle_horizon.get_or_insert_with(|| horizon(rt, ticket, &state.time));
        if early_by > NEGLIGIBLE {
            if state.time.clock.pace < Pace::Stopped {
                look_again(rt, key, early_by);
            }
            return;
        }
        assert!(rt.requests.contains_key(&key), "a queued future is open");
        // An answer moves the clock, unless nothing waited for it.
        idle_horizon.take_if(|_| !state.time.is_working_beside_futures());
        requests::reply(rt, key, Reply::Ready(vec![0]));
    }
}

pub(super) fn forget_future(rt: &mut Runtime<impl Host>, ticket: Ticket, key: u64, order: Order) {
    if let Some(due) = order.queued {
        change_attempt(rt, ticket, |state| _ = state.time.ready.remove(&(due, key)));
    }
}
