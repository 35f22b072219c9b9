//! A returned ref's task has one count of attempts and retries, whichever of its owners runs it.
//!
//! So a retry waits until the later owners have heard of it. Its value could not be read without them anyway.
//! A saved job's next owner is not known yet, so the retry of its top-level task waits for the store instead.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{JobRequest, Retry};
use hopstep_protocol::{JobId, PeerId, TaskId};

use crate::agent::DebugTask;
use crate::objects::Waiter;
use crate::{Host, Runtime};

/// The task and attempt that each answer of the control group will be for.
pub(super) type Unstored = BTreeMap<JobId, (TaskId, u32)>;

/// For each task whose next attempt waits: its number, and the later owners that have yet to answer. This node stands
/// for the store.
pub(super) type Unheard = BTreeMap<TaskId, (u32, BTreeSet<PeerId>)>;

pub(super) fn later_owners(rt: &Runtime<impl Host>, task: TaskId) -> BTreeSet<PeerId> {
    let results = rt.owner.tasks.get(&task).into_iter().flat_map(|owned| owned.results_and_end());
    let owners_of = |id| {
        let waiters = rt.objects.get(&id).into_iter().flat_map(|object| &object.waiters);
        let peers = waiters.filter(|it| matches!(it, Waiter::LaterOwner(_))).filter_map(|it| it.peer());
        peers.filter(move |peer| !crate::objects::is_only_promised_to(rt, id, *peer))
    };
    results.flat_map(owners_of).collect()
}

pub fn tell_later_owners(rt: &mut Runtime<impl Host>, task: TaskId) -> BTreeSet<PeerId> {
    let mut owners = later_owners(rt, task);
    owners.retain(|owner| !rt.peers.is_gone(*owner));
    for &owner in &owners {
        let owned = &rt.owner.tasks[&task];
        rt.send(owner, Message::Retry { task, attempt: owned.attempt, retries_used: owned.retries_used });
    }
    owners.extend(tell_store(rt, task).then_some(rt.me));
    owners
}

/// False unless it is a saved job's top-level task.
pub(super) fn tell_store(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let job = JobId(task);
    let Some(owned) = rt.owner.tasks.get(&task).filter(|_| rt.saved.running(job).is_some()) else {
        return false;
    };
    let attempt = rt.owner.backups.last_attempt(task, owned.attempt);
    let retry = Retry { job, attempt, retries_used: owned.retries_used };
    let name = JobId(TaskId { origin: rt.me.0, serial: u64::MAX - rt.next_serial() });
    rt.owner.unstored.insert(name, (task, attempt));
    rt.host.ask_control(JobRequest::Retry(name, retry));
    true
}

/// False unless the control group's word on this id answers `tell_store`.
#[inline]
pub fn has_stored_retry(rt: &mut Runtime<impl Host>, name: JobId) -> bool {
    let Some((task, attempt)) = rt.owner.unstored.remove(&name) else { return false };
    take_heard_of_retry(rt, rt.me, task, attempt);
    true
}

/// For a saved job's top-level task that has just come to this owner.
pub fn inherit_retries(rt: &mut Runtime<impl Host>, task: TaskId, used: u32) {
    rt.owner.tasks.entry(task).and_modify(|it| it.retries_used = used.min(it.spec.call.options.max_retries));
}

/// The debugger finds a marked task's attempts by itself, and its steps must not wait for a silent owner.
pub(super) fn announce_retry(rt: &mut Runtime<impl Host>, task: TaskId) {
    let owners = tell_later_owners(rt, task);
    if let Some(owned) = rt.owner.tasks.get(&task).filter(|it| !owners.is_empty() && !it.debug.is_marked()) {
        rt.owner.unheard.insert(task, (owned.attempt, owners));
    }
}

pub fn take_retry(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, attempt: u32, retries_used: u32) {
    if let Some(owned) =
        rt.owner.tasks.get_mut(&task).filter(|it| it.is_inherited() && it.peer() == Some(from))
    {
        owned.attempt = owned.attempt.max(attempt);
        owned.retries_used = owned.retries_used.max(retries_used).min(owned.spec.call.options.max_retries);
        let (is_marked, owners) = (owned.debug.is_marked(), tell_later_owners(rt, task));
        // This peer may be lost together with that one.
        if !owners.is_empty() && !is_marked {
            rt.owner.unheard.insert(task, (attempt, owners));
            return;
        }
    }
    rt.send(from, Message::HeardOfRetry(task, attempt));
}

pub fn take_heard_of_retry(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, attempt: u32) {
    let Some((_, owners)) = rt.owner.unheard.get_mut(&task).filter(|(its, _)| *its == attempt) else {
        return;
    };
    owners.remove(&from);
    if owners.is_empty() {
        rt.owner.unheard.remove(&task);
        match rt.owner.tasks.get(&task).filter(|owned| owned.is_inherited()).and_then(|owned| owned.peer()) {
            Some(earlier) => rt.send(earlier, Message::HeardOfRetry(task, attempt)),
            None => rt.owner.unblock(task),
        }
    }
}

pub fn retries_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for (task, attempt) in
        Vec::from_iter(rt.owner.unheard.iter().map(|(task, (attempt, _))| (*task, *attempt)))
    {
        take_heard_of_retry(rt, peer, task, attempt);
    }
}
