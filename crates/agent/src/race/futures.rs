//! A pause must not change the order or the spacing of a task's futures and awaits.
//!
//! Each is answered when the attempt's clock reaches its result's time. The clock never passes a pending one, so
//! none can be overtaken. It runs in real time between them, as the task may have timers of its own.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::Reply;
use hopstep_runtime::Runtime;
use hopstep_runtime::view::requests;
use hopstep_runtime::view::requests::Goal;

use super::{Order, arrival_for, look_again, order_of, reader};
use crate::pace::NEGLIGIBLE;
use crate::runtime::{Host, Request};
use crate::state::{attempt_state, change_attempt};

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

pub(super) fn release_futures(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    while let Some(state) = attempt_state(rt, ticket)
        && let Some(&(due, key)) = state.time.ready.first()
    {
        let early_by = due - state.time.clock.read(rt.now);
        if early_by > NEGLIGIBLE {
            if state.time.clock.pace < Pace::Stopped {
                look_again(rt, key, early_by);
            }
            return;
        }
        assert!(rt.requests.contains_key(&key), "a queued future is open");
        requests::reply(rt, key, Reply::Ready(vec![0]));
    }
}

pub(super) fn forget_future(rt: &mut Runtime<impl Host>, ticket: Ticket, key: u64, order: Order) {
    if let Some(due) = order.queued {
        change_attempt(rt, ticket, |state| _ = state.time.ready.remove(&(due, key)));
    }
}
