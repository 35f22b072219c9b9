//! One wake-up for a parent that reads its children's results one `get` after another (journal 1141).
//!
//! A busy node learns which functions do that. It holds their first reply until the other children have ended, and
//! sends the small results that nobody has read along with it. Those count as read from then on.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::tapes::Taping;
use hopstep_protocol::{Function, ObjectId, Outcome, Payload, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use crate::agent::{DebugAttempt, DebugObject};
use crate::cluster::outbox;
use crate::executor::{Attempt, FEW_CHILDREN};
use crate::requests::{Goal, Reads};
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, objects, requests};

/// A child may be waiting for what its parent does between two reads.
const LONGEST_HOLD: Duration = Duration::from_millis(40);
const MOST_BYTES: usize = 32 << 10;
/// Every closure is a function of its own, so the table is emptied when it has this many.
const MOST_FUNCTIONS: usize = 4096;
/// The node cannot see whether what it sent along was read. So a call that is seen to read on pays for this many.
const CREDIT: i32 = 32;
/// What a hold that runs out costs its function.
const FINE: i32 = 8 * CREDIT;

#[derive(Default)]
pub struct ReadAhead {
    credits: FxHashMap<Function, i32>,
    /// Each attempt's request that is held.
    held: FxHashMap<Ticket, u64>,
    /// When holds run out, the earliest first. Most have ended by then.
    due: VecDeque<(Duration, Ticket, u64)>,
}

impl ReadAhead {
    fn has_credit(&self, function: Function) -> bool {
        self.credits.get(&function).is_some_and(|credit| *credit > 0)
    }

    fn pay(&mut self, function: Function, amount: i32) {
        if self.credits.len() == MOST_FUNCTIONS {
            self.credits.clear();
        }
        let credit = self.credits.entry(function).or_default();
        *credit = (*credit + amount).clamp(-4 * FINE, FINE);
    }
}

/// The attempt that has made this request, if it may be read ahead for.
fn reader<H: Host>(rt: &Runtime<H>, key: u64) -> Option<(Ticket, &Attempt<H::Agent>)> {
    // An `await` may have a timeout that only its loop knows of.
    let is_get = |goal| matches!(goal, Goal::Values { reads: Reads::Yes, .. });
    let request = rt.requests.get(&key).filter(|it| is_get(it.goal) && !it.timed && !it.aside)?;
    let attempt = rt.executor.get(&request.by)?;
    // A tape must have every reply, and one of several waits may be racing the others.
    let is_plain = !attempt.debug.is_touched()
        && attempt.waits == 1
        && attempt.spec.call.options.tenant.taping == Taping::default()
        && outbox::may_batch(rt, attempt.lane());
    (is_plain && (request.objects.len() + 1..=FEW_CHILDREN).contains(&attempt.children.len()))
        .then_some((request.by, attempt))
}

/// For a `get` that has all its values. True if its reply is to wait.
#[inline]
pub fn holds(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let Some((by, attempt)) = reader(rt, key) else { return false };
    let holds = attempt.last_read.is_none()
        && rt.read_ahead.has_credit(attempt.spec.call.function)
        && attempt.has_children_left(&rt.owner)
        && attempt.spec.call.options.timeout.is_none()
        && executor::time_left(rt, by).is_none()
        && !rt.read_ahead.held.contains_key(&by);
    if holds {
        let due = rt.now + LONGEST_HOLD;
        rt.read_ahead.held.insert(by, key);
        rt.read_ahead.due.push_back((due, by, key));
        rt.timers.set(Alarm::ReadAhead, due);
    }
    holds
}

#[inline]
pub fn note_child_ended(rt: &mut Runtime<impl Host>, parent: Ticket) {
    if let Some(&key) = rt.read_ahead.held.get(&parent)
        && rt.executor.get(&parent).is_none_or(|it| !it.has_children_left(&rt.owner))
    {
        release(rt, parent, key);
    }
}

/// It stays listed until it is answered, so that it is not held again.
fn release(rt: &mut Runtime<impl Host>, by: Ticket, key: u64) {
    if rt.requests.contains_key(&key) {
        requests::try_finish(rt, key);
    }
    rt.read_ahead.held.remove(&by);
}

pub fn end_long_holds(rt: &mut Runtime<impl Host>) {
    while let Some(&(due, by, key)) = rt.read_ahead.due.front() {
        let is_held = rt.read_ahead.held.get(&by) == Some(&key);
        if is_held && rt.now < due {
            rt.timers.cancel(Alarm::ReadAhead);
            rt.timers.set(Alarm::ReadAhead, due);
            return;
        }
        rt.read_ahead.due.pop_front();
        if is_held {
            let function = rt.executor.get(&by).map(|it| it.spec.call.function);
            function.into_iter().for_each(|function| rt.read_ahead.pay(function, -FINE));
            release(rt, by, key);
        }
    }
}

/// For a `get` whose own values have just been handed out: the results to send along.
pub fn other_results(rt: &mut Runtime<impl Host>, key: u64) -> Vec<(ObjectId, Payload)> {
    let Some((by, attempt)) = reader(rt, key) else { return Vec::new() };
    let (function, is_last) = (attempt.spec.call.function, !attempt.has_children_left(&rt.owner));
    let others = match rt.read_ahead.has_credit(function) {
        true => unread_results(rt, attempt, rt.requests[&key].worker),
        false => Vec::new(),
    };
    match rt.executor.note_read(by, rt.now) {
        Some(last) if is_last && rt.now < last + LONGEST_HOLD => rt.read_ahead.pay(function, CREDIT),
        None if rt.read_ahead.has_credit(function) => rt.read_ahead.pay(function, -1),
        _ => {}
    }
    for (id, _) in &others {
        agent::reading(rt, by, &[*id]);
        objects::hand_out(rt, *id);
    }
    others
}

fn unread_results<H: Host>(
    rt: &Runtime<H>,
    attempt: &Attempt<H::Agent>,
    worker: WorkerId,
) -> Vec<(ObjectId, Payload)> {
    let mut room = MOST_BYTES;
    let unread = |id: ObjectId| {
        // Any other holder is a task or a value that the parent has given the ref to.
        let object = rt.objects.get(&id).filter(|it| !it.was_handed_out && it.ref_count == 1)?;
        let Some(Outcome::Value(value)) = &object.outcome else { return None };
        let is_plain = value.refs.is_empty() && object.is_readable() && !object.debug.is_watched();
        let is_wanted = is_plain && rt.workers.get(&worker)?.grants.contains_key(&id);
        room = room.checked_sub(value.bytes.len()).filter(|_| is_wanted)?;
        Some((id, value.clone()))
    };
    attempt.children.iter().map(|child| child.result(0)).filter_map(unread).collect()
}
