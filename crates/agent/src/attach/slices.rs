//! An attach marks very many children a slice at a time, so that their owner goes on serving others.
//!
//! To the session, each slice is one more hop. To a child, this is an attach that comes late.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::debug::{Due, Notice};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;

use super::mark_running_task;
use crate::runtime::Host;
use crate::send::{notify, set_alarm};
use crate::{Alarm, marking};

const SLICE: usize = 1024;
const NEXT_SLICE: Duration = Duration::from_micros(100);

pub struct Rest {
    job: JobId,
    parent: Ticket,
    children: VecDeque<TaskId>,
    /// What the session knows the next slice as. It is no task's id.
    hop: TaskId,
}

/// Gives the reports that are to follow.
pub(super) fn mark_children(rt: &mut Runtime<impl Host>, session: PeerId, parent: Ticket) -> Vec<Due> {
    let attempt = &rt.executor[&parent];
    let (job, children) = (attempt.spec.job, attempt.children.clone().into());
    mark_some(rt, session, Rest { job, parent, children, hop: job.0 })
}

fn mark_some(rt: &mut Runtime<impl Host>, session: PeerId, mut rest: Rest) -> Vec<Due> {
    // A job that has been given back needs no more. If the parent has ended, the sweep finds its children.
    let marker = marking::child_marker(rt, rest.parent, Vec::new());
    let Some(marker) = marker.filter(|it| it.route.session == session) else { return Vec::new() };
    let slice = rest.children.drain(..rest.children.len().min(SLICE));
    let mut next: Vec<_> = slice.filter_map(|child| mark_running_task(rt, child, marker.clone())).collect();
    if !rest.children.is_empty() {
        rest.hop = TaskId { origin: 0, serial: rt.next_serial() };
        next.push((rt.me, rest.hop));
        rt.agent.sessions.entry(session).and_modify(|it| it.unmarked.push_back(rest));
        set_alarm(rt, Alarm::Attach(session), NEXT_SLICE);
    }
    next
}

/// False if none was left.
pub(crate) fn mark_slice(rt: &mut Runtime<impl Host>, session: PeerId) -> bool {
    let Some(rest) = rt.agent.sessions.get_mut(&session).and_then(|it| it.unmarked.pop_front()) else {
        return false;
    };
    let (job, task) = (rest.job, Some(rest.hop));
    let next = mark_some(rt, session, rest);
    notify(rt, session, Notice::Attached { job, task, next });
    set_alarm(rt, Alarm::Attach(session), NEXT_SLICE);
    true
}

/// A sweep would take those of the job's that are left for tasks whose parents have ended.
pub(crate) fn finish(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    while rt.agent.sessions.get(&session).is_some_and(|it| it.unmarked.iter().any(|it| it.job == job)) {
        mark_slice(rt, session);
    }
}
