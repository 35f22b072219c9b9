//! Which faults count against an attempt.
//!
//! A retry or an adopted attempt stands for a launch that an undebugged job would have made after the fault. Only its
//! own later children can have met a fault since. Of any other result, it takes on no more lost time than it has itself.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{AgentMessage, Timeline};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner::OwnedState;

use super::{arrival_of_own_job, set_clock, spend_timeout, wait_from_behind};
use crate::credit;
use crate::credit::{Arrival, saved_job_of};
use crate::holds::Timed;
use crate::holds::pace::{LONG_AGO, Time, ZERO, time};
use crate::runtime::{Alarm, Host};
use crate::send::tell_agent;
use crate::state::{attempt_state, tasks_where};

/// An attempt that waits for results, or a task that takes them as arguments.
#[derive(Clone, Copy)]
pub struct Reader {
    /// The attempt, or the task's launcher.
    pub ticket: Option<Ticket>,
    pub timeline: Timeline,
    pub saved_job: Option<JobId>,
}

pub(crate) fn reader(rt: &Runtime<impl Host>, ticket: Ticket) -> Reader {
    let timeline = attempt_state(rt, ticket).map(|state| state.time.timeline).unwrap_or_default();
    let saved_job = rt.executor.get(&ticket).and_then(|attempt| saved_job_of(&attempt.spec));
    Reader { ticket: Some(ticket), timeline, saved_job }
}

/// A result's time, by a reader's clock.
pub(crate) fn arrival_for(rt: &Runtime<impl Host>, reader: Reader, id: ObjectId) -> Arrival {
    let (arrival, Timeline { lost, shift, is_renewed, .. }) = (credit::arrival(rt, id), reader.timeline);
    let Some(result) = credit::result_time(rt, id).filter(|_| arrival.is_known) else {
        return arrival_of_own_job(rt, reader, id, arrival).unwrap_or(arrival);
    };
    if result.saved_job != reader.saved_job {
        // A value goes into or out of a saved job only once it is ready.
        return Arrival::unknown(if rt.objects.is_pending(id) { time(rt.now) } else { LONG_AGO });
    }
    if !is_renewed {
        return arrival;
    }
    let is_later_child = result.launcher.is_some() && result.launcher == reader.ticket;
    let sooner = if is_later_child { shift } else { shift.max(arrival.lost - lost) };
    Arrival { at: arrival.at - sooner, lost: arrival.lost - sooner, ..arrival }
}

/// The attempt, or an ancestor, has been adopted by a launch that comes later `by` this much.
pub(crate) fn renew(rt: &mut Runtime<impl Host>, ticket: Ticket, by: Time) {
    renew_all(rt, vec![ticket], by);
}

/// Descendants on this node share its results, so they must not read one before they are renewed too.
fn renew_all(rt: &mut Runtime<impl Host>, mut here: Vec<Ticket>, by: Time) {
    let mut seen = BTreeSet::new();
    while let Some(ticket) = here.pop() {
        if seen.insert(ticket) {
            renew_attempt(rt, ticket, by, &mut here);
        }
    }
}

pub(crate) fn renew_work_of(rt: &mut Runtime<impl Host>, ticket: Ticket, by: Time) {
    let mut here = Vec::new();
    renew_work(rt, ticket, by, &mut here);
    renew_all(rt, here, by);
}

fn renew_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket, by: Time, here: &mut Vec<Ticket>) {
    begin_lost_waits_anew(rt, ticket);
    let Some(state) = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()) else {
        return;
    };
    let time = &mut state.time;
    time.timeline = renewed(time.timeline, by);
    let refund = time.timeline.lost - std::mem::replace(&mut time.lost_at_start, time.timeline.lost);
    let mut requests = Vec::from_iter(time.requests.iter().copied());
    requests.sort_unstable();
    // A stall that outlasted the timeout is in the refund, so the time by which that is overdue must not come on top.
    let due = rt.timers.due(crate::runtime::Alarm::Attempt(ticket));
    let overdue = due.map_or(ZERO, |due| crate::holds::pace::time(rt.now.saturating_sub(due)));
    spend_timeout(rt, ticket, -(refund - overdue).max(ZERO));
    renew_work(rt, ticket, by, here);
    for key in requests {
        wait_from_behind(rt, key, None);
        rt.agent.unsettled.push_back(Timed::Request(key));
    }
}

/// Its results and all its descendants, those whose parents have ended too.
fn renew_work(rt: &mut Runtime<impl Host>, ticket: Ticket, by: Time, here: &mut Vec<Ticket>) {
    let mut shifted = Vec::new();
    for (id, object) in rt.objects.all_debug_mut().filter(|(_, object)| object.maker == Some(ticket)) {
        if let Some(result) = object.debug.watch.as_mut().map(|watch| &mut watch.time) {
            (result.timeline, result.launcher) = (renewed(result.timeline, by), None);
            shifted.extend((by != ZERO).then_some(id));
        }
    }
    // Before its children hear, as they may have borrowed these.
    shifted.sort_unstable();
    for id in shifted {
        let waiters = rt.objects[&id].waiters.clone();
        credit::tell_borrowers_lag(rt, id, &waiters);
    }
    for task in tasks_where(rt, |owned| owned.launcher == Some(ticket)) {
        match rt.owner[&task].state {
            OwnedState::Sent(executor)
                if let Some(child) = rt.executor.ticket_of(rt.me, task).filter(|_| executor == rt.me) =>
            {
                here.push(child)
            }
            OwnedState::Sent(executor) => tell_agent(rt, executor, AgentMessage::Renewed { task, by }),
            _ => {}
        }
    }
    for (node, ticket) in rt.executor.trails_below(ticket) {
        tell_agent(rt, node, AgentMessage::RenewedBelow { ticket, by });
    }
}

/// A wait that has come to a lost ref was for a peer that had failed. With no debugger, a retry would ask afresh.
fn begin_lost_waits_anew(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let mut keys = Vec::from_iter(attempt_state(rt, ticket).iter().flat_map(|it| &it.time.requests).copied());
    keys.sort_unstable();
    for key in keys {
        let request = rt.requests.debug_mut(key).filter(|request| !request.aside);
        let Some(state) = request.and_then(|it| it.debug.record.as_mut()).filter(|it| it.put_off) else {
            continue;
        };
        let Some(order) = state.order.as_mut().filter(|order| !order.is_beside_a_hold) else { continue };
        let (began, waited) = (order.began(), time(rt.now) - order.asked_at);
        (order.asked_at, order.lag) = (time(rt.now), order.lag + waited);
        if let Some(timeout) = order.timeout {
            state.timer.set_left(timeout, Alarm::Request(key), &mut rt.timers, rt.now);
        }
        set_clock(rt, ticket, began);
    }
}

pub(crate) fn take_renewed(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, by: Time) {
    if let Some(ticket) = rt.executor.ticket_of(owner, task) {
        renew(rt, ticket, by);
    }
}

fn renewed(timeline: Timeline, by: Time) -> Timeline {
    Timeline { shift: timeline.shift + by, is_renewed: true, ..timeline }
}
