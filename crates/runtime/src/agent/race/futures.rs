//! A pause must not change the order or the spacing of a task's futures and awaits.
//!
//! Each is answered when the attempt's clock reaches its result's time. The clock never passes a pending one, so
//! none can be overtaken. It runs in real time between them, as the task may have timers of its own.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::Reply;

use super::{Order, order_of};
use crate::agent::pace::NEGLIGIBLE;
use crate::requests::{Goal, Request};
use crate::{Host, Runtime};

/// It asks to be told of one ref, and the task goes on meanwhile.
pub fn is_future(request: &Request) -> bool {
    request.aside
        && !request.timed
        && matches!(request.goal, Goal::Ready { .. })
        && request.objects.len() == 1
}

impl<H: Host> Runtime<H> {
    /// A future's result is here. Says whether it has been answered.
    pub(super) fn queue_future(&mut self, key: u64) -> bool {
        let request = &self.requests[&key];
        let (by, Some(order)) = (request.by, order_of(request)) else { return false };
        if request.debug.0.as_ref().is_some_and(|state| state.urged) {
            self.reply(key, Reply::Ready(vec![0]));
        } else if order.queued.is_none() {
            let due = self.arrival_for(self.reader(by), request.objects[0]).earliest(order.lag);
            if let Some(state) = self.requests.get_mut(&key).and_then(|it| it.debug.0.as_mut()) {
                state.order = Some(Order { queued: Some(due), ..order });
            }
            self.change_attempt(by, |state| _ = state.time.ready.insert((due, key)));
        } else {
            self.release_futures(by);
        }
        !self.requests.contains_key(&key)
    }

    pub(super) fn release_futures(&mut self, ticket: Ticket) {
        while let Some(state) = self.attempt_state(ticket)
            && let Some(&(due, key)) = state.time.ready.first()
        {
            let early_by = due - state.time.clock.read(self.now);
            if early_by > NEGLIGIBLE {
                if state.time.clock.pace < Pace::Stopped {
                    self.look_again(key, early_by);
                }
                return;
            }
            assert!(self.requests.contains_key(&key), "a queued future is open");
            self.reply(key, Reply::Ready(vec![0]));
        }
    }

    pub(super) fn forget_future(&mut self, ticket: Ticket, key: u64, order: Order) {
        if let Some(due) = order.queued {
            self.change_attempt(ticket, |state| _ = state.time.ready.remove(&(due, key)));
        }
    }
}
