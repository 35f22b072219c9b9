//! A returned ref's task has one count of attempts and retries, whichever of its owners runs it.
//!
//! So a retry waits until the later owners have heard of it. Its value could not be read without them anyway.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::peer::Message;
use hopstep_protocol::{PeerId, TaskId};

use crate::agent::DebugTask;
use crate::objects::Waiter;
use crate::{Host, Runtime};

/// For each task whose next attempt waits: its number, and the later owners that have yet to answer.
pub(super) type Unheard = BTreeMap<TaskId, (u32, BTreeSet<PeerId>)>;

pub(super) fn later_owners(rt: &Runtime<impl Host>, task: TaskId) -> BTreeSet<PeerId> {
    let results = rt.owner.tasks.get(&task).into_iter().flat_map(|owned| owned.spec.call.results());
    let waiters = results.filter_map(|id| rt.objects.get(&id)).flat_map(|object| &object.waiters);
    waiters.filter(|it| matches!(it, Waiter::LaterOwner(_))).filter_map(|it| it.peer()).collect()
}

pub fn tell_later_owners(rt: &mut Runtime<impl Host>, task: TaskId) -> BTreeSet<PeerId> {
    let mut owners = later_owners(rt, task);
    owners.retain(|owner| !rt.peers.is_gone(*owner));
    for &owner in &owners {
        let owned = &rt.owner.tasks[&task];
        rt.send(owner, Message::Retry { task, attempt: owned.attempt, retries_used: owned.retries_used });
    }
    owners
}

/// The debugger finds a touched task's attempts by itself, and its steps must not wait for a silent owner.
pub(super) fn announce_retry(rt: &mut Runtime<impl Host>, task: TaskId) {
    let owners = tell_later_owners(rt, task);
    if let Some(owned) = rt.owner.tasks.get(&task).filter(|it| !owners.is_empty() && !it.debug.is_touched()) {
        rt.owner.unheard.insert(task, (owned.attempt, owners));
    }
}

pub fn take_retry(rt: &mut Runtime<impl Host>, from: PeerId, task: TaskId, attempt: u32, retries_used: u32) {
    if let Some(owned) =
        rt.owner.tasks.get_mut(&task).filter(|it| it.is_inherited() && it.peer() == Some(from))
    {
        owned.attempt = owned.attempt.max(attempt);
        owned.retries_used = owned.retries_used.max(retries_used).min(owned.spec.call.options.max_retries);
        tell_later_owners(rt, task);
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
        rt.owner.unblock(task);
    }
}

pub fn retries_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for (task, attempt) in
        Vec::from_iter(rt.owner.unheard.iter().map(|(task, (attempt, _))| (*task, *attempt)))
    {
        take_heard_of_retry(rt, peer, task, attempt);
    }
}
