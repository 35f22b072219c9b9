//! A pause must not decide whether a result came within a timeout.
//!
//! A request's timer stands still while a result that it waits for does, so nothing times out during a pause.
//! The results' own times have the last word, as the others go on meanwhile.
//! As with no debugger, a result that is read just after a stall of this process is in time if the stall began in time.

use hopstep_protocol::ObjectId;
use hopstep_protocol::worker::FromWorker;
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor;
use hopstep_runtime::view::requests::Goal;

use super::{arrival_for, bound_replay, holds_out, order_of, reader};
use crate::credit;
use crate::holds::pace::{NEGLIGIBLE, TOLERANCE, ZERO};
use crate::runtime::{Alarm, Host, Request};
use crate::state::attempt_state;

/// Whether a result is here, but with no pause would have missed the request's timeout.
pub(crate) fn is_too_late(rt: &Runtime<impl Host>, request: &Request, id: ObjectId) -> bool {
    let Some((order, timeout)) = order_of(request).and_then(|it| Some((it, it.timeout?))) else {
        return false;
    };
    let result = credit::result_time(rt, id).map(|it| (it.inherited, it.sure_lag, it.unread_for));
    let (inherited, sure_then, unread_for) = result.unwrap_or_default();
    // Lag from before the launch is the result's too, guessed or not. Of the rest, only what is sure counts.
    let since = order.sure_lag.map_or(ZERO, |sure| (sure - sure_then).max(ZERO));
    let began = order.asked_at - (inherited + since).min(order.lag);
    let came = arrival_for(rt, reader(rt, request.by), id).earliest(order.lag);
    !rt.objects.is_pending(id) && came - unread_for > began + timeout + TOLERANCE
}

/// For a `get` that has all its values, or its first error.
#[cold]
pub(crate) fn misses_deadline(rt: &Runtime<impl Host>, key: u64) -> bool {
    let Some(request) = rt.requests.get(&key).filter(|it| it.timed) else {
        return false;
    };
    let Goal::Values { next, .. } = request.goal else { return false };
    request.objects.iter().take(next + 1).any(|id| is_too_late(rt, request, *id))
}

/// The timer has run out. It is set again if an earlier pause may be all that has kept the results from coming.
#[cold]
pub(crate) fn extends_timeout(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let Some(request) = rt.requests.get(&key).filter(|request| holds_out(rt, request)) else {
        return false;
    };
    let Some((order, timeout)) = order_of(request).and_then(|it| Some((it, it.timeout?))) else {
        return false;
    };
    let pending = request.objects.iter().filter(|id| rt.objects.is_pending(**id));
    let arrivals = pending.map(|id| arrival_for(rt, reader(rt, request.by), *id));
    // An asker that is ahead of the real time waits no longer for that.
    let clocks = arrivals.map(|it| {
        if it.is_known { it.at } else { it.at - (order.lag - it.allowed).max(order.lag.min(ZERO)) }
    });
    let decisive = if matches!(request.goal, Goal::Values { .. }) { clocks.max() } else { clocks.min() };
    let left = decisive.map(|clock| order.began() + timeout - clock).filter(|left| *left > NEGLIGIBLE);
    let state = rt.requests.debug_mut(key).and_then(|request| request.debug.record.as_mut());
    if let Some((state, left)) = state.zip(left) {
        state.timer.set_left(left, Alarm::Request(key), &mut rt.timers, rt.now);
    }
    left.is_some()
}

pub(crate) fn on_timed_out(rt: &mut Runtime<impl Host>, key: u64) {
    if let Some(state) = rt.requests.debug_mut(key).and_then(|request| request.debug.record.as_mut()) {
        state.has_timed_out = true;
    }
}

#[cold]
pub(crate) fn on_worker_message(rt: &mut Runtime<impl Host>, message: &FromWorker) {
    match *message {
        FromWorker::Cancel(id) | FromWorker::CancelAs(id, _) => credit::note_cancellation(rt, id),
        FromWorker::Finished { ticket, .. } => {
            bound_replay(rt, ticket);
            // A paused descendant has kept its timeout from firing.
            if attempt_state(rt, ticket).is_some_and(|state| state.time.is_overdue) {
                executor::attempt_timed_out(rt, ticket);
            }
        }
        _ => {}
    }
}
