//! A saved job ends when its tasks have. So a task of one that returns first *joins*: it waits for the unfinished children
//! that its result does not lead to. Its caller answers for the others (`owner::joins`).
//!
//! That is an ordinary wait in the worker, so retries, cancels and the debugger's holds all apply to it. It counts against
//! no timeout or deadline of the task or its ancestors. See journal/2491-a-saved-job-ends-when-its-tasks-have.md.
//!
//! An error must not wait. So a task that raises passes those children to its caller, which may yet return.

use std::time::Duration;

use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::{Reply, Waiting};
use hopstep_protocol::{ObjectId, Outcome, TaskId, Ticket, WorkerId};

use super::{Attempt, deadlines, trails};
use crate::agent::Records;
use crate::requests::Goal;
use crate::timers::Alarm;
use crate::{Host, Runtime, objects, owner, requests, resources};

/// A timeout that stands still with less than this left is not looked at more often.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// An attempt has this once it asks to join or a descendant joins, or it has lost a child.
#[derive(Default)]
pub(super) struct Joins {
    has_asked: bool,
    has_returned: bool,
    /// It holds this ref.
    awaited: Option<ObjectId>,
    lost_child: Option<TaskId>,
    /// The attempt itself if it has returned, and each child at or below which a task has.
    joiners: u32,
    /// While there are any: since when, and what was then left of its timeout, unless a pause held that.
    stopped: Option<(Duration, Option<Duration>)>,
    /// To its timeout, once that comes due.
    owed: Duration,
    /// What is left of its deadline, while that stands still.
    pub(super) deadline_left: Option<Duration>,
}

impl<A: Records> Attempt<A> {
    pub fn is_joining(&self) -> bool {
        self.joins.as_ref().is_some_and(|joins| joins.has_returned)
    }
}

fn joins_of(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Option<&mut Joins> {
    let attempt =
        rt.executor.attempts.get_mut(&ticket).filter(|it| !it.given_up && ticket != Ticket::CLIENT)?;
    Some(attempt.joins.get_or_insert_default())
}

/// This goes with each reply, so that a task which has read all its children need not ask.
#[inline]
pub fn is_childless(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.get(&ticket).is_some_and(|it| {
        it.spec.joins()
            && !it.has_children_left(&rt.owner)
            && it.joins.as_ref().is_none_or(|joins| joins.lost_child.is_none())
    })
}

pub fn join(rt: &mut Runtime<impl Host>, worker: WorkerId, mut waiting: Waiting) {
    let by = waiting.by;
    joins_of(rt, by).into_iter().for_each(|joins| joins.has_asked = true);
    let Some(awaited) = next_to_await(rt, by, std::mem::take(&mut waiting.objects)) else {
        return requests::answer(rt, worker, waiting.request, Reply::Ready(Vec::new()));
    };
    let Some(joins) = joins_of(rt, by) else { return };
    let (earlier, is_first) =
        (joins.awaited.replace(awaited), !std::mem::replace(&mut joins.has_returned, true));
    objects::retain(rt, awaited);
    objects::release_all(rt, earlier);
    if is_first {
        // Its children may need what it has reserved.
        resources::release(rt, by);
        rt.executor.admission.release_memory(by);
        count_joiner(rt, by, true);
    }
    waiting.objects.push(awaited);
    requests::begin_request(rt, worker, waiting, Goal::Ready { count: 1, ready: 0 });
}

/// One at a time, so that no other's value is kept for the wait's sake.
fn next_to_await(rt: &mut Runtime<impl Host>, by: Ticket, returned: Vec<ObjectId>) -> Option<ObjectId> {
    if !rt.executor.is_working(by) || deadlines::is_late(rt, by) {
        return None;
    }
    // A wait for a lost ref has the task retried.
    if let Some(child) = rt.executor.attempts.get_mut(&by)?.joins.as_mut().and_then(|it| it.lost_child.take())
    {
        return Some(child.result(0));
    }
    let unread = trails::unread_children(rt, by, returned);
    owner::end_of_last(rt, &unread)
}

/// They go as refs in the outcome, which its pickle does not name. A retry would launch them again, and may adopt them.
///
/// A value has some if it led to them through the arguments of a task that has ended since the join.
#[cold]
pub(super) fn pass_children_up(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: &mut Verdict) {
    let Attempt { spec, number, joins, .. } = &*rt.executor[&ticket];
    let outcomes = match verdict {
        Verdict::Raised { retry: true, .. } if *number <= spec.call.options.max_retries => return,
        Verdict::Raised { error, .. } if spec.depth > 0 => std::slice::from_mut(error),
        Verdict::Returned(values) if !values.is_empty() && joins.as_ref().is_some_and(|it| it.has_asked) => {
            values
        }
        _ => return,
    };
    let refs = outcomes.iter().flat_map(Outcome::refs).copied().collect();
    let ends = owner::ends_of(rt, trails::unread_children(rt, ticket, refs));
    if !ends.is_empty()
        && objects::fit_in_transfer(rt, &outcomes[0], &ends)
        && let Outcome::Raised(payload) | Outcome::Value(payload) = &mut outcomes[0]
    {
        payload.refs.extend(ends);
    }
}

/// Its result may have been dropped by the time that its parent returns.
pub fn note_lost_child(rt: &mut Runtime<impl Host>, parent: Ticket, child: TaskId) {
    joins_of(rt, parent).into_iter().for_each(|joins| joins.lost_child = Some(child));
}

/// There is one more joiner at or below the attempt, or one fewer.
pub fn count_joiner(rt: &mut Runtime<impl Host>, ticket: Ticket, is_new: bool) {
    let Some(joins) = joins_of(rt, ticket) else { return };
    joins.joiners = joins.joiners.saturating_add_signed(if is_new { 1 } else { -1 });
    if (joins.joiners > 0) == joins.stopped.is_some() {
        return;
    }
    if is_new {
        stop_timeout(rt, ticket);
        let left = deadlines::time_left(rt, ticket).filter(|left| !left.is_zero());
        joins_of(rt, ticket).into_iter().for_each(|joins| joins.deadline_left = left);
    } else {
        let left = joins.deadline_left.take();
        left.into_iter().for_each(|left| deadlines::set_time_left(rt, ticket, left));
        resume_timeout(rt, ticket);
    }
    let attempt = &rt.executor[&ticket];
    rt.send(attempt.owner, Message::Joining(attempt.known_as.0, is_new));
}

pub(super) fn tell_new_owner(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let attempt = &rt.executor[&ticket];
    if attempt.joins.as_ref().is_some_and(|joins| joins.joiners > 0) {
        rt.send(attempt.owner, Message::Joining(attempt.known_as.0, true));
    }
}

fn timeout_left(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Duration> {
    rt.timers.due(Alarm::Attempt(ticket)).map(|due| due.saturating_sub(rt.now))
}

/// The alarm stays set, as the agent may be holding it too.
fn stop_timeout(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let stopped = Some((rt.now, timeout_left(rt, ticket)));
    joins_of(rt, ticket).into_iter().for_each(|joins| joins.stopped = stopped);
}

fn resume_timeout(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let (now, left) = (rt.now, timeout_left(rt, ticket));
    let Some(joins) = joins_of(rt, ticket) else { return };
    if let Some((since, left_then)) = joins.stopped.take() {
        // By the alarm where that can be, so that a pause meanwhile is not given back twice.
        let counted = left_then.map_or(Duration::MAX, |then| then.saturating_sub(left.unwrap_or_default()));
        joins.owed += counted.min(now - since);
    }
}

/// For a timeout that has come due. True if joins have taken some of its time.
pub(super) fn extends_timeout(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    if rt.executor.get(&ticket).is_none_or(|attempt| attempt.joins.is_none()) {
        return false;
    }
    resume_timeout(rt, ticket);
    let Some(joins) = joins_of(rt, ticket) else { return false };
    let (owed, is_stopped) = (std::mem::take(&mut joins.owed), joins.joiners > 0);
    if is_stopped {
        rt.timers.set(Alarm::Attempt(ticket), rt.now + owed.max(LOOK_AGAIN));
        stop_timeout(rt, ticket);
    } else if !owed.is_zero() {
        rt.timers.set(Alarm::Attempt(ticket), rt.now + owed);
    }
    is_stopped || !owed.is_zero()
}

pub(super) fn release_awaited(rt: &mut Runtime<impl Host>, joins: Option<Box<Joins>>) {
    objects::release_all(rt, joins.and_then(|joins| joins.awaited));
}
