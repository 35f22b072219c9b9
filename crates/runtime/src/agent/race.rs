//! A pause must not decide which refs a `wait` returns.
//!
//! An attempt that a pause has touched has a clock. A wait ends, by that clock, when its results would have come.
//! It goes on for as long as a pending result could still turn out to be among the first.

mod clock;
mod deadlines;
mod futures;
mod jobs;
mod stalls;
mod timelines;

use std::time::Duration;

pub use clock::AttemptTime;
use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::{Reply, Waiting};
use hopstep_protocol::{ObjectId, Outcome, Ticket};
pub use stalls::Stalls;
pub use timelines::Reader;

use self::futures::is_future;
use super::Alarm;
use super::credit::Arrival;
use super::pace::{LONG_AGO, NEGLIGIBLE, TOLERANCE, Time, ZERO, duration, stands_still, time};
use super::state::RequestDebug;
use crate::requests::{Goal, Request};
use crate::{Host, Runtime};

/// A request that goes by undebugged time.
#[derive(Clone, Copy)]
pub struct Order {
    /// When it was made, or first met a late result.
    asked_at: Time,
    /// Its asker's lag then.
    lag: Time,
    /// The part of that for which the asker is known to have stood still.
    sure_lag: Time,
    /// How much of its asker's time faults had taken.
    lost: Time,
    timeout: Option<Time>,
    /// Another of the attempt's threads was held as it began, so it says nothing of the attempt's clock.
    is_beside_a_hold: bool,
    /// Its place among the attempt's futures that are ready.
    queued: Option<Time>,
}

impl Order {
    fn began(&self) -> Time {
        self.asked_at - self.lag
    }

    pub fn is_queued(&self) -> bool {
        self.queued.is_some()
    }
}

fn order_of(request: &Request) -> Option<Order> {
    request.debug.0.as_ref()?.order
}

impl<H: Host> Runtime<H> {
    #[inline]
    pub(crate) fn debug_request(&self, waiting: &Waiting) -> RequestDebug {
        RequestDebug(None, waiting.by == Ticket::CLIENT && !waiting.marking)
    }

    /// Orders a new request if its asker has a clock.
    #[cold]
    pub(crate) fn debugger_new_request(&mut self, key: u64, timeout: Option<Duration>) {
        let request = &self.requests[&key];
        let Some(state) = self.attempt_state(request.by) else { return };
        let lag = if state.ordered {
            state.time.clock.lag(self.now)
        } else {
            let results = request.objects.iter().filter_map(|id| self.result_time(*id));
            match results.map(|it| it.waiters_lag).max() {
                Some(lag) if lag > ZERO && self.holds_out(request) => lag,
                _ => return,
            }
        };
        self.order_request(key, lag, timeout);
    }

    /// Orders a request that has met a late result. If it is a task's, the task has a clock from now on.
    pub(super) fn order_late_request(&mut self, key: u64) {
        let Some(request) = self.requests.get(&key).filter(|it| it.blocks && !it.debug.keeps_order()) else {
            return;
        };
        if request.by != Ticket::CLIENT {
            self.begin_keeping_order(request.by);
        } else if !is_future(request) {
            self.change_attempt(Ticket::CLIENT, |_| {});
            self.order_running_request(key);
        }
    }

    /// An attach may find the attempt in the middle of a wait.
    pub(super) fn begin_keeping_order(&mut self, ticket: Ticket) {
        self.change_attempt(ticket, |state| state.ordered = true);
        if self.attempts.get(&ticket).is_some_and(|attempt| attempt.waits > 0) {
            let waits = self.requests.iter().filter(|(_, it)| it.by == ticket && !it.debug.keeps_order());
            let mut keys: Vec<_> = waits.map(|(key, _)| *key).collect();
            keys.sort_unstable();
            keys.into_iter().for_each(|key| self.order_running_request(key));
        }
    }

    fn order_running_request(&mut self, key: u64) {
        let due = self.timers.due(crate::timers::Alarm::Request(key));
        self.order_request(key, ZERO, due.map(|due| due.saturating_sub(self.now)));
        self.debugger_waiting(key);
    }

    fn order_request(&mut self, key: u64, lag: Time, timeout: Option<Duration>) {
        let Some(request) = self.requests.get_mut(&key).filter(|request| request.blocks) else { return };
        let mut order = Order {
            asked_at: time(self.now),
            lag,
            sure_lag: ZERO,
            lost: ZERO,
            timeout: timeout.map(time),
            is_beside_a_hold: false,
            queued: None,
        };
        let state = self.attempts.get_mut(&request.by).and_then(|attempt| attempt.debug.0.as_mut());
        if let Some(state) = state.filter(|state| state.ordered) {
            order.is_beside_a_hold = stands_still(state.waits.slowest()) || !state.pauses.is_empty();
            let is_alone = !request.aside && (request.by != Ticket::CLIENT || state.time.requests.is_empty());
            order.sure_lag = if is_alone { state.time.sure_lag(self.now) } else { ZERO };
            order.lost = state.time.timeline.lost;
            state.time.requests.insert(key);
        }
        request.debug.0.get_or_insert_default().order = Some(order);
    }

    /// The thread that drives a session must not wait out a pause that only it can end.
    fn holds_out(&self, request: &Request) -> bool {
        !request.debug.1 && !is_future(request) || self.attempt_state(request.by).is_some_and(|it| it.ordered)
    }

    /// An ordered request has to wait. It can order only results whose ends are noted.
    #[cold]
    pub(crate) fn debugger_waiting(&mut self, key: u64) {
        let Some(request) = self.requests.get(&key).filter(|it| it.debug.keeps_order()) else { return };
        let objects = request.objects.clone();
        objects.iter().for_each(|id| self.time_result(*id));
        self.wait_from_behind(key);
    }

    /// Whoever waits for a result may turn out to be as late. `catch_up` settles that.
    pub(super) fn wait_from_behind(&mut self, key: u64) {
        let Some(request) = self.requests.get(&key).filter(|it| it.blocks) else { return };
        let by = request.by;
        let Some(earliest) = self.earliest_pending(self.reader(by), &request.objects) else { return };
        self.order_late_request(key);
        if self.clock_of(by).is_some_and(|clock| earliest < clock.read(self.now)) {
            self.set_clock(by, earliest);
        }
    }

    /// With no debugger the asker would have waited until these results came, or until its timeout, and no longer.
    pub(super) fn catch_up(&mut self, key: u64, request: &Request) {
        let Some(order) = order_of(request) else { return };
        self.cancel_alarm(Alarm::Order(key));
        let (objects, needed) = match request.goal {
            // It ends at the first error.
            Goal::Values { .. } => {
                let is_last = |id: &ObjectId| !self.outcome(*id).is_some_and(Outcome::is_value);
                (request.objects.split_inclusive(is_last).next().unwrap_or_default(), usize::MAX)
            }
            Goal::Ready { count, .. } => (&request.objects[..], count as usize),
        };
        let came = objects.iter().filter(|id| !self.is_pending(**id) && !self.is_too_late(request, **id));
        let reader = self.reader(request.by);
        let arrivals: Vec<_> = came.map(|id| self.arrival_for(reader, *id)).collect();
        let has_timed_out = request.debug.0.as_ref().is_some_and(|state| state.has_timed_out);
        let end = |began: Time, mut times: Vec<Time>| match needed
            .min(objects.len())
            .checked_sub(1)
            .filter(|last| *last < times.len())
        {
            Some(last) => began.max(*times.select_nth_unstable(last).1),
            None => began + order.timeout.filter(|_| has_timed_out).unwrap_or_default(),
        };
        let ended = end(order.began(), arrivals.iter().map(|it| it.earliest(order.lag)).collect());
        if self.clock_of(request.by).is_some() {
            // Of an unknown result, nothing says that a fault delayed it any less than its reader.
            let lost = |it: &Arrival| if it.is_known { it.lost } else { order.lost };
            let clean = arrivals.iter().map(|it| it.earliest(order.lag) - lost(it)).collect();
            let lost = ended - end(order.began() - order.lost, clean);
            self.forget_future(request.by, key, order);
            self.end_request_at(request.by, key, (ended, lost), is_future(request), order.is_beside_a_hold);
        } else if self.holds_out(request) {
            let lag = Some(time(self.now) - ended).filter(|lag| *lag > NEGLIGIBLE).unwrap_or_default();
            for id in &request.objects {
                if let Some(watch) = self.existing_watch(*id) {
                    watch.time.waiters_lag = lag;
                }
            }
        }
    }

    /// For a wait that has enough results. Replies and returns true, unless a pending one may be ahead of them.
    #[cold]
    pub(crate) fn finish_in_order(&mut self, key: u64) -> bool {
        let request = &self.requests[&key];
        let (Goal::Ready { count, .. }, Some(order)) = (request.goal, order_of(request)) else {
            return false;
        };
        if is_future(request) {
            return self.queue_future(key);
        }
        let holds_out = self.holds_out(request) && request.debug.0.as_ref().is_some_and(|it| !it.urged);
        let reader = self.reader(request.by);
        let mut runners = Vec::with_capacity(request.objects.len());
        for (index, &id) in (0u32..).zip(&request.objects) {
            let (arrival, is_pending) = (self.arrival_for(reader, id), self.is_pending(id));
            if is_pending && !holds_out || self.is_too_late(request, id) {
                continue;
            }
            // A lender says nothing of unmarked work. If that comes at once, it would have with no pause too.
            let at = if arrival.at <= order.asked_at + TOLERANCE {
                arrival.earliest(order.lag)
            } else {
                arrival.at
            };
            // What was ready when the wait began goes in list order, as it does with no debugger.
            runners.push((at.max(order.began()), is_pending && at >= order.began(), index, at, is_pending));
        }
        let count = request.objects.len().min(count as usize);
        if runners.iter().filter(|(.., is_pending)| !is_pending).count() < count {
            // What it lacks has come too late, or is yet to come.
            let is_over = !request.objects.iter().any(|id| self.is_pending(*id));
            if is_over {
                self.reply_timed_out(key);
            }
            return is_over;
        }
        runners.sort_unstable();
        let mut ready = runners.iter().filter(|(.., is_pending)| !is_pending).take(count);
        let last = ready.clone().last().map_or(LONG_AGO, |(at, ..)| *at);
        let rivals = || runners.iter().take(count).filter(|(.., is_pending)| *is_pending);
        let Some(earliest) = rivals().map(|(_, _, _, at, _)| *at).min() else {
            let mut indices: Vec<_> = ready.by_ref().map(|(_, _, index, ..)| *index).collect();
            indices.sort_unstable();
            self.reply(key, Reply::Ready(indices));
            return true;
        };
        // A rival that stands still brings the wait back here when it moves.
        if rivals()
            .any(|(_, _, index, ..)| self.object_pace(request.objects[*index as usize]) < Pace::Stopped)
        {
            self.look_again(key, last - earliest);
        }
        false
    }

    fn look_again(&mut self, key: u64, after: Time) {
        self.cancel_alarm(Alarm::Order(key));
        self.set_alarm(Alarm::Order(key), duration(after).max(Duration::from_millis(1)));
    }
}
