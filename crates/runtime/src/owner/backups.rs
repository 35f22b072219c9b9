//! Backup attempts: a task whose node has fallen silent is also sent to another, long before any eviction.
//!
//! The backup becomes the task's current attempt, and the original is only remembered here. If the original's node
//! speaks first, the two change places. Either way the owner takes one verdict, so the ref has one value.
//!
//! Work that is marked or held gets no backup, and marking a task withdraws one. An attach marks every
//! ancestor of a stop at its owner before that stop is shown, so no shown stop has a backup above it.

use std::time::Duration;

use hopstep_protocol::peer::{Abort, CancelMode, Message};
use hopstep_protocol::{PeerId, TaskId};
use rustc_hash::FxHashMap;

use super::{Owned, OwnedState, aborts, choice, joins, retries, tasks};
use crate::agent::{DebugTask, Records};
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// An owner of more tasks than this does not go through them. It takes all the near members of its cells to have some.
const MAX_VISITED: usize = 4096;
/// A task that has run for longer gains little from a backup, and is not worth the pings.
const WATCH_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Backups {
    originals: FxHashMap<TaskId, Original>,
    /// The number of each task's last withdrawn backup, which no retry may use again, and those that had been sent.
    withdrawn: FxHashMap<TaskId, (u32, Vec<(PeerId, u32)>)>,
    /// When a task was last placed, while the looks go on.
    placed_at: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Original {
    node: PeerId,
    attempt: u32,
}

impl Backups {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.originals.is_empty() && self.withdrawn.is_empty()
    }

    /// The highest number that an attempt of the task has had.
    pub fn last_attempt(&self, task: TaskId, current: u32) -> u32 {
        self.withdrawn.get(&task).map_or(current, |(number, _)| current.max(*number))
    }

    fn with_original_on(&self, node: PeerId) -> Vec<TaskId> {
        let mut tasks: Vec<_> =
            self.originals.iter().filter(|(_, it)| it.node == node).map(|(task, _)| *task).collect();
        tasks.sort_unstable();
        tasks
    }

    pub fn has_original_on(&self, task: TaskId, node: PeerId) -> bool {
        self.originals.get(&task).is_some_and(|it| it.node == node)
    }

    pub fn has(&self, task: TaskId) -> bool {
        self.originals.contains_key(&task)
    }
}

impl<A: Records> Owned<A> {
    /// The node that runs it, if it may have a backup. A task of several slots may fit nowhere else.
    fn node_to_back_up(&self, now: Duration) -> Option<PeerId> {
        let (OwnedState::Sent(node), options) = (self.state, &self.spec.call.options) else { return None };
        let is_free = options.node.is_none() && options.milli_cpus <= 1000 && !self.debug.must_run_alone(now);
        let is_free = is_free && options.actor().is_none() && options.process().resources.is_empty();
        // A backup's time would count against a deadline that stands still for the original.
        let is_free = is_free && !self.is_joining;
        (is_free && !self.cancelled && self.retries_used < options.max_retries).then_some(node)
    }
}

/// For a turn that places tasks.
#[inline]
pub(super) fn watch_executors(rt: &mut Runtime<impl Host>) {
    if rt.owner.backups.placed_at.replace(rt.now).is_none() {
        rt.timers.set(Alarm::Executors, rt.now + LOOK_EVERY);
    }
}

/// A node that has acknowledged a task owes no answer until that ends, so it has to be asked if it lives.
pub fn look_at_executors(rt: &mut Runtime<impl Host>) {
    let mut nodes = Vec::new();
    if rt.owner.backups.placed_at.is_some_and(|at| rt.now < at + WATCH_FOR) {
        match rt.owner.tasks.len() {
            ..=MAX_VISITED => {
                nodes.extend(rt.owner.tasks.values().filter_map(|it| it.node_to_back_up(rt.now)))
            }
            _ => nodes.extend(crate::cluster::cells::all_near(rt)),
        }
        nodes.retain(|node| *node != rt.me);
        nodes.sort_unstable();
        nodes.dedup();
    }
    if nodes.is_empty() {
        rt.owner.backups.placed_at = None;
    } else {
        rt.timers.set(Alarm::Executors, rt.now + LOOK_EVERY);
    }
    rt.host.expect_answers(nodes);
}

pub fn start_backups(rt: &mut Runtime<impl Host>, node: PeerId) {
    // A node that has no other to turn to would place the backup beside the original.
    if node == rt.me {
        return;
    }
    let its = rt.owner.tasks.iter().filter(|(_, owned)| owned.node_to_back_up(rt.now) == Some(node));
    let mut tasks: Vec<_> =
        its.map(|(task, _)| *task).filter(|it| !rt.owner.backups.originals.contains_key(it)).collect();
    tasks.sort_unstable();
    for task in tasks {
        let Some(owned) = rt.owner.tasks.get_mut(&task) else { continue };
        rt.owner.backups.originals.insert(task, Original { node, attempt: owned.attempt });
        owned.attempt = rt.owner.backups.last_attempt(task, owned.attempt).saturating_add(1);
        rt.counters.tasks_backed_up += 1;
        // It does not wait for the answer, as the silent node may be the voters' leader.
        retries::tell_store(rt, task);
        aborts::note_lost_track(rt, task);
        choice::avoid_zone_of(rt, task, node);
        tasks::await_arguments(rt, task);
    }
}

/// The node answers again, and its attempts are further on than their backups.
pub fn withdraw_backups(rt: &mut Runtime<impl Host>, node: PeerId) {
    rt.owner.backups.with_original_on(node).into_iter().for_each(|task| withdraw_backup(rt, task));
}

/// Makes the original the current attempt again, if the task has a backup.
pub fn withdraw_backup(rt: &mut Runtime<impl Host>, task: TaskId) {
    let (Some(original), Some(owned)) =
        (rt.owner.backups.originals.remove(&task), rt.owner.tasks.get_mut(&task))
    else {
        return;
    };
    let (backup, is_cancelled, is_late) = (owned.peer(), owned.cancelled, owned.is_late());
    debug_assert_ne!(backup, Some(original.node), "a silent node gets no backup");
    let (last, sent) = rt.owner.backups.withdrawn.entry(task).or_default();
    *last = owned.attempt;
    sent.extend(backup.map(|node| (node, owned.attempt)));
    (owned.state, owned.attempt) = (OwnedState::Sent(original.node), original.attempt);
    backup.into_iter().for_each(|node| rt.send(node, Message::Abort { task, why: Abort::Abandoned }));
    joins::set_joining(rt, task, false);
    if is_late {
        rt.send(original.node, Message::Late(task));
    } else if is_cancelled {
        aborts::abort_task(rt, task, Abort::Cancelled);
    }
}

/// Their nodes and numbers. A node that is silent runs its backup on.
pub fn withdrawn_backups(rt: &Runtime<impl Host>, task: TaskId) -> &[(PeerId, u32)] {
    rt.owner.backups.withdrawn.get(&task).map_or(&[], |(_, sent)| sent)
}

/// Makes an attempt of an earlier owner's the current one, and ends any that this owner has begun. False if it may not.
pub fn take_over_attempt(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId, attempt: u32) -> bool {
    let is_free = !rt.owner.backups.has(task) && rt.peers.live.contains_key(&node);
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|it| is_free && !it.cancelled) else {
        return false;
    };
    let newer = owned.peer();
    // The verdicts of the two must not be taken for each other.
    if owned.debug.is_marked() || newer == Some(node) && attempt == owned.attempt {
        return false;
    }
    let last = rt.owner.backups.last_attempt(task, owned.attempt).max(attempt);
    let withdrawn = rt.owner.backups.withdrawn.entry(task).or_default();
    withdrawn.0 = last;
    withdrawn.1.extend(newer.map(|node| (node, owned.attempt)));
    (owned.state, owned.attempt) = (OwnedState::Sent(node), attempt);
    (owned.unstarted, owned.is_taken_over) = (None, true);
    newer.into_iter().for_each(|node| rt.send(node, Message::Abort { task, why: Abort::Abandoned }));
    joins::set_joining(rt, task, false);
    true
}

/// A verdict can come from a node that still seems silent, as when it does not hear.
#[cold]
pub(super) fn withdraw_backup_if_beaten(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    task: TaskId,
    attempt: u32,
) {
    if rt.owner.backups.originals.get(&task).is_some_and(|it| (it.node, it.attempt) == (from, attempt)) {
        withdraw_backup(rt, task);
    }
}

/// The attempt has met a pause, and its task's readers are to wait with it. So it becomes the only one.
pub fn keep_only_attempt(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, attempt: u32) {
    let is_it = |it: &Owned<_>| it.state == OwnedState::Sent(from) && it.attempt == attempt;
    if !rt.owner.tasks.get(&task).is_some_and(|it| is_it(it)) {
        withdraw_backup_if_beaten(rt, from, task, attempt);
    } else if let Some(Original { node, .. }) = rt.owner.backups.originals.remove(&task) {
        rt.send(node, Message::Abort { task, why: Abort::Abandoned });
    }
}

/// For a task that has ended.
#[cold]
pub(super) fn end_original(rt: &mut Runtime<impl Host>, task: TaskId, cancel: Option<CancelMode>) {
    rt.owner.backups.withdrawn.remove(&task);
    if let Some(Original { node, .. }) = rt.owner.backups.originals.remove(&task) {
        aborts::send_abort(rt, node, task, cancel);
    }
}

/// Each backup of an attempt that was lost has become its retry.
pub fn backups_lost_peer(rt: &mut Runtime<impl Host>, node: PeerId) {
    for task in rt.owner.backups.with_original_on(node) {
        rt.owner.backups.originals.remove(&task);
        let Some(owned) = rt.owner.tasks.get_mut(&task) else { continue };
        let most = owned.spec.call.options.max_retries;
        let is_free = owned.has_paid_for(rt.peers.outage(rt.now));
        owned.retries_used += u32::from(!is_free && owned.retries_used < most && most != u32::MAX);
        rt.counters.tasks_retried += 1;
        retries::tell_later_owners(rt, task);
    }
}
