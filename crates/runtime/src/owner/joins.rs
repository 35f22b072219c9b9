//! The owner's side of a join (`executor::joins`).
//!
//! It holds one ref of each unfinished task of such a job, the task's *end*, so that there is always one to wait for. A
//! returned ref that its caller drops therefore stays that caller's child. At the top, the job's owner waits for it.

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{ObjectId, Outcome, Payload, PeerId, TaskId, Ticket};

use super::{Owned, backups, deadlines, retries};
use crate::agent::{DebugTask, Records};
use crate::timers::Alarm;
use crate::{Host, Runtime, executor, objects, saved};

/// A join waits this long for a task that runs on past its deadline. Such a task is never retried, so none is lost by that.
const LATE_GRACE: Duration = Duration::from_secs(10);

impl<A: Records> Owned<A> {
    pub fn results_and_end(&self) -> impl Iterator<Item = ObjectId> + use<A> {
        let call = &self.spec.call;
        call.results().chain(self.end.filter(|end| !call.results().any(|id| id == *end)))
    }
}

/// `id` is one of the task's results, unless it has none.
#[inline]
pub fn hold_end(rt: &mut Runtime<impl Host>, task: TaskId, id: ObjectId) {
    let wants_one = |it: &&mut Box<Owned<_>>| it.spec.joins() && it.spec.depth > 0 && it.end.is_none();
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(wants_one) else { return };
    owned.end = Some(id);
    if owned.spec.call.options.returns == 0 && !owned.is_inherited() {
        let launcher = owned.launcher;
        objects::add_result(rt, id, task, launcher);
    }
    objects::retain(rt, id);
    note_if_parentless(rt, task);
}

pub(super) fn note_if_parentless(rt: &mut Runtime<impl Host>, task: TaskId) {
    if let Some(owned) = rt.owner.tasks.get(&task).filter(|it| it.end.is_some() && it.launcher.is_none()) {
        rt.saved.note_returned(owned.spec.job, task);
    }
}

/// A pending ref for the last of these tasks that a join waits for. One that was cancelled or late before is not.
pub fn end_of_last(rt: &mut Runtime<impl Host>, tasks: &[TaskId]) -> Option<ObjectId> {
    let mut last = None;
    for task in tasks {
        let Some(owned) = rt.owner.tasks.get_mut(task) else { continue };
        owned.is_joined |= !owned.cancelled;
        let is_open =
            |end: &ObjectId| owned.is_late() && !owned.is_inherited() || rt.objects.is_pending(*end);
        last = owned.end.filter(|end| owned.is_joined && is_open(end)).map(|end| (*task, end)).or(last);
    }
    let (task, end) = last?;
    if rt.objects.is_pending(end) {
        return Some(end);
    }
    // The job's deadline has failed its results, and it runs on.
    Some(replace_end(rt, task, None))
}

fn replace_end(rt: &mut Runtime<impl Host>, task: TaskId, maker: Option<Ticket>) -> ObjectId {
    let fresh = ObjectId(TaskId { origin: rt.me.0, serial: u64::MAX - rt.next_serial() });
    objects::add_result(rt, fresh, task, maker);
    adopt_end(rt, task, fresh);
    fresh
}

/// An end that is none of its results, so that no value goes with it. An inherited task keeps the one that it has.
pub fn private_end(rt: &mut Runtime<impl Host>, task: TaskId) -> Option<ObjectId> {
    let owned = rt.owner.tasks.get(&task)?;
    match owned.end {
        end if owned.is_inherited() => end,
        Some(end) if !owned.spec.call.results().any(|id| id == end) => Some(end),
        _ => Some(replace_end(rt, task, owned.launcher)),
    }
}

/// Just before a task's results get these refs. A private end leads to the unfinished tasks that they do.
#[inline]
pub(super) fn pass_on_returned(rt: &mut Runtime<impl Host>, task: TaskId, refs: &[ObjectId]) {
    let owned = rt.owner.tasks.get(&task).filter(|it| it.spec.joins() && !it.is_inherited());
    if let Some(end) = owned.and_then(|it| it.end.filter(|end| !it.spec.call.results().any(|id| id == *end)))
    {
        let mut tasks = Vec::from_iter(objects::tasks_behind(rt, refs.to_vec()));
        tasks.retain(|other| {
            rt.owner.tasks.get(other).map(|it| it.launcher) == Some(rt.owner[&task].launcher)
        });
        tasks.sort_unstable();
        let value = Payload { bytes: Default::default(), refs: ends_of(rt, tasks) };
        objects::resolve_result(rt, end, task, Outcome::Value(value));
    }
}

pub fn adopt_end(rt: &mut Runtime<impl Host>, task: TaskId, end: ObjectId) {
    if let Some(old) = rt.owner.tasks.get_mut(&task).map(|owned| owned.end.replace(end)) {
        objects::retain(rt, end);
        objects::release_all(rt, old);
    }
}

pub fn drop_end(rt: &mut Runtime<impl Host>, task: TaskId, end: ObjectId) {
    let dropped = rt.owner.tasks.get_mut(&task).and_then(|owned| owned.end.take_if(|its| *its == end));
    objects::release_all(rt, dropped);
}

/// For a task that has just missed its deadline, and runs on.
pub(super) fn limit_wait_for_late(rt: &mut Runtime<impl Host>, task: TaskId) {
    if rt.owner.tasks.get(&task).is_some_and(|owned| owned.is_joined) {
        rt.timers.set(Alarm::Deadline(task), rt.now + LATE_GRACE);
    }
}

pub(super) fn give_up_on_late(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|it| it.is_joined && it.is_late()) else { return };
    if owned.debug.is_held() {
        return limit_wait_for_late(rt, task);
    }
    owned.is_joined = false;
    if let Some(end) = owned.end.filter(|end| rt.objects.is_pending(*end)) {
        objects::resolve_result(rt, end, task, Outcome::Value(Default::default()));
    }
}

/// The ends of those tasks that a join would wait for, and that can pass to another owner.
pub fn ends_of(rt: &mut Runtime<impl Host>, mut tasks: Vec<TaskId>) -> Vec<ObjectId> {
    let is_open = |it: &Owned<_>| !it.cancelled && it.end.is_some_and(|end| rt.objects.is_pending(end));
    tasks.retain(|task| rt.owner.tasks.get(task).is_some_and(|owned| is_open(owned)));
    tasks.into_iter().filter_map(|task| private_end(rt, task)).collect()
}

/// For a task that is no longer owned. Its end lasts the turn.
pub(super) fn note_disowned<H: Host>(rt: &mut Runtime<H>, owned: &Owned<H::Agent>) {
    if let Some(launcher) = owned.launcher.filter(|_| owned.is_joining) {
        executor::count_joiner(rt, launcher, false);
    }
    owned.unread_by.into_iter().for_each(|parent| executor::note_unread_ended(rt, parent));
    let Some(end) = owned.end else { return };
    if !owned.spec.call.results().any(|id| id == end) {
        objects::resolve_result(rt, end, owned.spec.call.task, Outcome::Value(Default::default()));
    }
    objects::release(rt, end);
}

/// Nobody may be going to read that the task is lost.
#[cold]
pub(super) fn note_lost(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get(&task).filter(|owned| !owned.cancelled) else { return };
    let end =
        owned.end.filter(|end| !owned.spec.call.results().any(|id| id == *end) && !owned.is_inherited());
    if owned.unread_by.is_some() || end.is_some() && !owned.spec.joins() {
        executor::report_lost_input(rt, &owned.spec.clone());
    } else if let Some(parent) = owned.launcher.filter(|_| owned.end.is_some()) {
        executor::note_lost_child(rt, parent, task);
    }
    // A later owner may yet run it.
    end.into_iter().for_each(|end| objects::resolve_result(rt, end, task, objects::lost_input(task)));
}

pub fn take_joining(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, is_joining: bool) {
    // It has returned, so it is further on than its backup.
    if is_joining && rt.owner.backups.has_original_on(task, from) {
        backups::withdraw_backup(rt, task);
    }
    if rt.owner.tasks.get(&task).is_some_and(|owned| owned.peer() == Some(from)) {
        set_joining(rt, task, is_joining);
    }
}

/// The clocks above the task stand still meanwhile, and so do those above its later owners and of its results' waiters.
pub fn set_joining(rt: &mut Runtime<impl Host>, task: TaskId, is_joining: bool) {
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|it| it.is_joining != is_joining) else { return };
    owned.is_joining = is_joining;
    let (launcher, spec) = (owned.launcher, owned.spec.clone());
    if is_joining {
        deadlines::stop_deadline(rt, task);
        saved::forget_start(rt, spec.job);
    } else {
        deadlines::resume_deadline(rt, task);
    }
    launcher.into_iter().for_each(|launcher| executor::count_joiner(rt, launcher, is_joining));
    for later_owner in retries::later_owners(rt, task) {
        rt.send(later_owner, Message::Joining(task, is_joining));
    }
    // Whoever waits for the job waits for its joins too.
    if spec.depth > 0 {
        spec.call.results().for_each(|id| saved::delays::set_delayed(rt, id, is_joining));
    }
}
