//! The owner's side of a deadline: the task's results fail when it passes, whatever its attempt is doing.
//!
//! Every task below a deadline has what was left of it at its own launch. So each owner keeps its own time.

use std::time::Duration;

use hopstep_protocol::peer::{Message, TrailMessage};
use hopstep_protocol::{Call, Failure, Outcome, PeerId, TaskId};

use super::{OwnedState, inherited, joins, rushes, tasks};
use crate::agent::DebugTask;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, objects};

/// An earlier owner keeps an inherited task's time. A value that was made in time may be on its way, so that owner is
/// asked this often for a sign of life, and overruled only if it gives none.
const EARLIER_OWNERS_GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Deadline {
    /// Before the debugger's time is given back.
    due: Duration,
    /// It is the task's own, and no ancestor's.
    pub is_own: bool,
    has_asked_earlier_owner: bool,
    /// What is left, while it stands still for a join, or for an offer to a saved job's next owner.
    stopped_with: Option<Duration>,
}

impl Deadline {
    /// The earlier of the two.
    #[inline]
    pub fn new(own: Option<Duration>, inherited: Option<Duration>, now: Duration) -> Option<Self> {
        let left = own.into_iter().chain(inherited).min()?;
        Some(Self {
            due: now.saturating_add(left),
            is_own: own == Some(left),
            has_asked_earlier_owner: false,
            stopped_with: None,
        })
    }
}

pub fn late(rt: &Runtime<impl Host>, call: &Call) -> String {
    format!("{} (task {}) missed its deadline", rt.blobs.function_name(call), call.task)
}

/// Until the task's deadline, if it has one.
#[inline]
pub fn time_left(rt: &Runtime<impl Host>, task: TaskId) -> Option<Duration> {
    let Deadline { due, stopped_with, .. } = rt.owner.tasks.get(&task)?.deadline?;
    stopped_with
        .or_else(|| Some(due.saturating_add(agent::time_taken_from_task(rt, task)).saturating_sub(rt.now)))
}

fn deadline_mut(rt: &mut Runtime<impl Host>, task: TaskId) -> Option<&mut Deadline> {
    rt.owner.tasks.get_mut(&task)?.deadline.as_mut()
}

/// It goes on when the task is next to be placed, if not before.
pub fn stop_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    let left = time_left(rt, task);
    deadline_mut(rt, task).into_iter().for_each(|deadline| deadline.stopped_with = left);
    rt.timers.cancel(Alarm::Deadline(task));
}

pub(super) fn resume_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(left) = deadline_mut(rt, task).and_then(|deadline| deadline.stopped_with.take()) else { return };
    let due = rt.now.saturating_add(left).saturating_sub(agent::time_taken_from_task(rt, task));
    deadline_mut(rt, task).into_iter().for_each(|deadline| deadline.due = due);
    watch_deadline(rt, task);
}

fn is_stopped(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    rt.owner.tasks.get(&task).and_then(|owned| owned.deadline?.stopped_with).is_some()
}

/// Also for a task whose timers run again after a hold.
pub fn watch_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    if let Some(left) = time_left(rt, task).filter(|_| !is_stopped(rt, task)) {
        rt.timers.set(Alarm::Deadline(task), rt.now.saturating_add(left));
    }
}

/// An attempt that is taken over has kept count since before its owner was lost, and knows of its joins.
pub fn set_time_left(rt: &mut Runtime<impl Host>, task: TaskId, left: Duration) {
    deadline_mut(rt, task).into_iter().for_each(|deadline| deadline.stopped_with = Some(left));
    rt.timers.cancel(Alarm::Deadline(task));
    resume_deadline(rt, task);
}

/// An ancestor's deadline has passed.
pub fn expire_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    let now = rt.now;
    if let Some(deadline) = deadline_mut(rt, task) {
        deadline.due = deadline.due.min(now);
        deadline.stopped_with = deadline.stopped_with.and(Some(Duration::ZERO));
        rt.timers.cancel(Alarm::Deadline(task));
        watch_deadline(rt, task);
    }
    check_deadline(rt, task);
}

pub fn check_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    if rt.owner.tasks.get(&task).is_some_and(|owned| owned.deadline.is_none()) {
        return joins::give_up_on_late(rt, task);
    }
    let Some(owned) = rt.owner.tasks.get(&task).filter(|owned| !owned.debug.is_deadline_held()) else {
        return;
    };
    match owned.state {
        _ if time_left(rt, task) != Some(Duration::ZERO) => watch_deadline(rt, task),
        // Only the earlier owner knows all the time that the debugger has taken.
        OwnedState::Inherited(_) if owned.debug.is_touched() => {}
        OwnedState::Inherited(source) => doubt_earlier_owner(rt, task, source),
        _ => miss_deadline(rt, task),
    }
}

fn doubt_earlier_owner(rt: &mut Runtime<impl Host>, task: TaskId, source: PeerId) {
    let deadline = rt.owner.tasks.get_mut(&task).and_then(|owned| owned.deadline.as_mut());
    let has_asked = deadline.is_some_and(|it| std::mem::replace(&mut it.has_asked_earlier_owner, true));
    if has_asked && rt.peers.live.get(&source).is_some_and(|node| node.quiet) {
        inherited::overrule(
            rt,
            task,
            Outcome::Failed(Failure::Late, late(rt, &rt.owner.tasks[&task].spec.call)),
        );
    } else {
        rt.send(source, Message::AskInTouch);
        rt.timers.cancel(Alarm::Deadline(task));
        rt.timers.set(Alarm::Deadline(task), rt.now + EARLIER_OWNERS_GRACE);
    }
}

fn miss_deadline(rt: &mut Runtime<impl Host>, task: TaskId) {
    note_late(rt, task);
    let owned = &rt.owner.tasks[&task];
    let error = Outcome::Failed(Failure::Late, late(rt, &owned.spec.call));
    let (OwnedState::Sent(executor), results) = (owned.state, owned.spec.call.results()) else {
        return tasks::fail(rt, task, error);
    };
    objects::expect_reader_of_task(rt, task, &error);
    // It is owned until its attempt ends, so that a cancel or its client's end still reaches that.
    rt.owner.tasks.entry(task).and_modify(|owned| owned.cancelled = true);
    rt.send(executor, Message::Late(task));
    joins::limit_wait_for_late(rt, task);
    results.for_each(|id| objects::resolve_result(rt, id, task, error.clone()));
}

/// Just before its results fail.
pub(super) fn note_late(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get_mut(&task) else { return };
    let trails = owned.trails.clone();
    match owned.deadline.take() {
        Some(Deadline { is_own: true, .. }) => {
            // Its parent has said for how long it is worth waiting.
            owned.is_joined = false;
            rushes::note_miss(rt, task)
        }
        // Only the task whose deadline it was is reported if nobody reads its error.
        _ => owned.cancelled = true,
    }
    rt.timers.cancel(Alarm::Deadline(task));
    trails.into_iter().for_each(|(node, ticket)| rt.send(node, Message::Trail(TrailMessage::Late(ticket))));
}
