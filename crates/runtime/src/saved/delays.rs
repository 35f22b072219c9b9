//! A join holds a task's results back, so the clocks of whatever waits for them stand still too.
//!
//! That passes on: a task that waits for such a result counts as joining, and its own results are delayed.
//! See journal/3552-a-join-made-others-late.md.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{ObjectId, TaskId, Ticket};
use rustc_hash::FxHashMap;

use crate::objects::Waiter;
use crate::requests::{Goal, Request};
use crate::timers::Alarm;
use crate::{Host, Runtime, executor, owner};

/// A timeout that stands still with less than this left is not looked at more often.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Delays {
    /// Each pending object that is delayed, with the waiters that have been counted.
    objects: FxHashMap<ObjectId, Vec<Waiter>>,
    /// How many of each task's arguments are.
    tasks: FxHashMap<TaskId, u32>,
    /// From a request's first delay until it closes.
    requests: FxHashMap<u64, Stop>,
    /// The first is being counted.
    changes: VecDeque<(ObjectId, Waiter, bool)>,
}

struct Stop {
    by: Ticket,
    /// How many more of its objects it needs, and how many are delayed.
    lacking: u32,
    delayed: u32,
    is_still: bool,
    since: Duration,
    /// To its timeout, once that comes due.
    owed: Duration,
}

impl Delays {
    #[inline]
    pub fn has(&self, id: ObjectId) -> bool {
        !self.objects.is_empty() && self.objects.contains_key(&id)
    }

    pub fn has_task(&self, task: TaskId) -> bool {
        self.tasks.contains_key(&task)
    }

    #[inline]
    pub fn has_request(&self, key: u64) -> bool {
        !self.requests.is_empty() && self.requests.contains_key(&key)
    }
}

#[cold]
pub fn set_delayed(rt: &mut Runtime<impl Host>, id: ObjectId, is_delayed: bool) {
    if !is_delayed {
        let counted = rt.saved.delays.objects.remove(&id).unwrap_or_default();
        return counted.into_iter().for_each(|waiter| count(rt, id, waiter, false));
    }
    let object = rt.objects.get(&id).filter(|it| it.outcome.is_none() && !rt.saved.delays.has(id));
    let Some(waiters) = object.map(|it| it.waiters.to_vec()) else { return };
    rt.saved.delays.objects.insert(id, Vec::new());
    waiters.into_iter().for_each(|waiter| add_waiter(rt, id, waiter));
}

#[cold]
pub fn add_waiter(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter) {
    let stands_still = match waiter {
        Waiter::Task(task) => rt.owner.get(&task).is_some_and(|it| it.peer().is_none()),
        Waiter::Borrower(peer) => !peer.is_guest(),
        Waiter::Request(key) => rt.requests.get(&key).is_some_and(|request| {
            request.blocks && rt.executor.get(&request.by).is_some_and(|it| it.spec.call.options.tenant.joins)
        }),
        _ => false,
    };
    if let Some(counted) = rt.saved.delays.objects.get_mut(&id).filter(|_| stands_still) {
        counted.push(waiter);
        count(rt, id, waiter, true);
    }
}

#[cold]
pub fn remove_waiter(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter) {
    let counted = rt.saved.delays.objects.get_mut(&id).into_iter();
    let removed = counted.flat_map(|all| all.extract_if(.., |it| *it == waiter)).count();
    (0..removed).for_each(|_| count(rt, id, waiter, false));
}

fn count(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter, is_new: bool) {
    // A chain of tasks can be longer than the stack is deep.
    rt.saved.delays.changes.push_back((id, waiter, is_new));
    if rt.saved.delays.changes.len() > 1 {
        return;
    }
    while let Some(&(id, waiter, is_new)) = rt.saved.delays.changes.front() {
        match waiter {
            Waiter::Task(task) => count_task(rt, task, is_new),
            Waiter::Request(key) => count_request(rt, key, is_new),
            Waiter::Borrower(peer) => rt.send(peer, Message::Delayed(id, is_new)),
            _ => {}
        }
        rt.saved.delays.changes.pop_front();
    }
}

fn count_task(rt: &mut Runtime<impl Host>, task: TaskId, is_new: bool) {
    let count = rt.saved.delays.tasks.entry(task).or_default();
    *count = count.saturating_add_signed(if is_new { 1 } else { -1 });
    if *count == 0 {
        rt.saved.delays.tasks.remove(&task);
    }
    owner::set_joining(rt, task, rt.saved.delays.has_task(task));
}

fn count_request(rt: &mut Runtime<impl Host>, key: u64, is_new: bool) {
    if let Some(request) = rt.requests.get(&key).filter(|_| is_new && !rt.saved.delays.has_request(key)) {
        let stop = Stop {
            by: request.by,
            lacking: 0,
            delayed: 0,
            is_still: false,
            since: rt.now,
            owed: Duration::ZERO,
        };
        rt.saved.delays.requests.insert(key, stop);
        count_pending(rt, key);
    }
    let Some(stop) = rt.saved.delays.requests.get_mut(&key) else { return };
    stop.delayed = stop.delayed.saturating_add_signed(if is_new { 1 } else { -1 });
    settle_request(rt, key);
}

/// Once the request has all its objects.
#[cold]
pub fn count_pending(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(Request { objects, goal, .. }) = rt.requests.get(&key) else { return };
    let pending = objects.iter().filter(|id| rt.objects.is_pending(**id)).count() as u32;
    let spare = match goal {
        Goal::Ready { count, .. } => (objects.len() as u32).saturating_sub(*count),
        Goal::Values { .. } => 0,
    };
    rt.saved.delays.requests.entry(key).and_modify(|it| it.lacking = pending.saturating_sub(spare));
    settle_request(rt, key);
}

#[cold]
pub fn note_advance(rt: &mut Runtime<impl Host>, key: u64) {
    rt.saved.delays.requests.entry(key).and_modify(|it| it.lacking = it.lacking.saturating_sub(1));
    settle_request(rt, key);
}

/// It stands still only while it would have ended but for joins.
fn settle_request(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(stop) = rt.saved.delays.requests.get_mut(&key) else { return };
    stop.note_time(rt.now);
    let (by, is_still) = (stop.by, stop.delayed >= stop.lacking.max(1));
    if std::mem::replace(&mut stop.is_still, is_still) != is_still {
        executor::count_joiner(rt, by, is_still);
    }
}

impl Stop {
    fn note_time(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.since, now);
        self.owed += if self.is_still { now - since } else { Duration::ZERO };
    }
}

#[cold]
pub fn forget_request(rt: &mut Runtime<impl Host>, key: u64) {
    if let Some(stop) = rt.saved.delays.requests.remove(&key).filter(|it| it.is_still) {
        executor::count_joiner(rt, stop.by, false);
    }
}

/// For a timeout that has come due. True if joins have taken some of its time.
pub fn extends_timeout(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let Some(stop) = rt.saved.delays.requests.get_mut(&key) else { return false };
    stop.note_time(rt.now);
    let least = if stop.is_still { LOOK_AGAIN } else { Duration::ZERO };
    let more = std::mem::take(&mut stop.owed).max(least);
    if !more.is_zero() {
        rt.timers.set(Alarm::Request(key), rt.now + more);
    }
    !more.is_zero()
}
