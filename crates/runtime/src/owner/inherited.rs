//! Tasks whose refs were returned to this peer while they were pending. An earlier owner is still running each.
//!
//! `objects::owner_chain` has the rule: this peer runs the call again only when no earlier owner can send its results.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::peer::{Abort, Resolved, ReturnedRefState};
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket};

use super::{AttemptEnd, Deadline, Owned, OwnedState, Owner, aborts, joins, tasks};
use crate::agent::Records;
use crate::{Host, Runtime, objects};

impl<A: Records> Owned<A> {
    pub fn earlier_owners(&self, me: PeerId) -> &[PeerId] {
        &self.owners[..self.owners.iter().position(|owner| *owner == me).unwrap_or(0)]
    }
}

/// Takes over a pending call from `from`. False if it is owned here already.
pub fn inherit_task(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    launcher: Option<Ticket>,
    spec: Arc<Spec>,
    (attempt, retries_used): (u32, u32),
    left: Option<Duration>,
    mut line: Vec<PeerId>,
) -> bool {
    if rt.owner.tasks.contains_key(&spec.call.task) {
        return false;
    }
    let retries_used = retries_used.min(spec.call.options.max_retries);
    line.retain(|owner| *owner != rt.me);
    line.push(rt.me);
    let (state, deadline) = (OwnedState::Inherited(from), Deadline::new(None, left, rt.now));
    // A ref that is only promised comes with no attempt.
    let (may_run, attempt) = (attempt > 0, attempt.max(1));
    tasks::own(
        rt,
        Owned { attempt, retries_used, may_run, state, deadline, owners: line, ..Owned::new(spec, launcher) },
    );
    true
}

impl<A: Records> Owner<A> {
    /// False if that is no news, or if the results are not to come from that peer. The line ends with this one.
    pub fn replace_owners(&mut self, task: TaskId, from: PeerId, line: Vec<PeerId>) -> bool {
        let owned = self.tasks.get_mut(&task).filter(|it| it.state == OwnedState::Inherited(from));
        owned.is_some_and(|owned| std::mem::replace(&mut owned.owners, line) != owned.owners)
    }
}

/// A ref that comes back has had more owners meanwhile. They may still need it, and then later owners ask them.
pub fn extend_owners(rt: &mut Runtime<impl Host>, state: &ReturnedRefState) {
    let ReturnedRefState::Pending { spec, line, .. } = state else { return };
    let Some(owned) = rt.owner.tasks.get_mut(&spec.call.task) else { return };
    for owner in [&rt.me].into_iter().chain(line) {
        if !owned.owners.contains(owner) {
            owned.owners.push(*owner);
        }
    }
}

/// Forgets an inherited call once none of its results is awaited here.
pub fn prune_inherited(rt: &mut Runtime<impl Host>, task: Option<TaskId>) {
    task.into_iter().for_each(|task| take_early_results(rt, task));
    let Some(owned) = task.and_then(|task| rt.owner.tasks.get(&task)) else { return };
    let call = &owned.spec.call;
    // A result that is only borrowed does not count, as nothing would look again when that is freed.
    let is_awaited = |id| rt.objects.get(&id).is_some_and(|it| it.outcome.is_none() && it.task.is_some());
    if owned.is_inherited() && !owned.results_and_end().any(is_awaited) {
        tasks::disown(rt, call.task);
    }
}

/// Who can still send an inherited task's results: the peer that was going to, or else the nearest before it.
pub(super) fn source_of(rt: &Runtime<impl Host>, task: TaskId) -> Option<PeerId> {
    let owned = rt.owner.tasks.get(&task).filter(|owned| owned.is_inherited())?;
    let earlier = owned.earlier_owners(rt.me);
    let present = owned.peer().filter(|peer| earlier.contains(peer));
    present.iter().chain(earlier.iter().rev()).copied().find(|peer| rt.peers.live.contains_key(peer))
}

/// Asks again for all that was to come over a lost channel.
pub fn reclaim_returned_refs_from(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let cut_off = rt.owner.tasks.iter().filter(|(_, owned)| owned.state == OwnedState::Inherited(peer));
    let mut cut_off: Vec<_> = cut_off.map(|(task, _)| *task).collect();
    cut_off.sort_unstable();
    cut_off.into_iter().for_each(|task| _ = asks_earlier_owner(rt, task));
}

/// False if none is left, and so the task has to run again.
fn asks_earlier_owner(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let (Some(source), Some(owned)) = (source_of(rt, task), rt.owner.tasks.get_mut(&task)) else {
        return false;
    };
    owned.state = OwnedState::Inherited(source);
    let (is_cancelled, results, early) =
        (owned.cancelled, owned.results_and_end(), std::mem::take(&mut owned.early));
    release_results(rt, &early);
    results.for_each(|id| objects::ask_earlier_owner_for(rt, id, task, source));
    if is_cancelled {
        aborts::abort_task(rt, task, Abort::Cancelled);
    }
    true
}

/// Gives the value back, unless its task has several results. Those wait for each other, so that all are of one run.
pub fn unless_early(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    id: ObjectId,
    value: Resolved,
) -> Option<Resolved> {
    let has_more =
        |it: &&mut Box<Owned<_>>| it.state == OwnedState::Inherited(from) && it.spec.call.options.returns > 1;
    let task = rt.objects.get(&id).and_then(|object| object.task);
    let Some(owned) = task.and_then(|task| rt.owner.tasks.get_mut(&task)).filter(has_more) else {
        return Some(value);
    };
    let inner = value.outcome.refs().to_vec();
    owned.early.push((id, value));
    inner.into_iter().for_each(|inner| objects::retain(rt, inner));
    rt.objects.stop_asking(id);
    prune_inherited(rt, task);
    None
}

/// Resolves an inherited task's results, if no more are to come.
fn take_early_results(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get_mut(&task).filter(|owned| !owned.early.is_empty()) else {
        return;
    };
    let source = owned.peer();
    let mut results =
        (0..owned.spec.call.options.returns).rev().filter_map(|it| rt.objects.get(&task.result(it)));
    if !results.any(|it| it.task == Some(task) && it.outcome.is_none() && it.asked == source) {
        let early = std::mem::take(&mut owned.early);
        release_results(rt, &early);
        early.into_iter().for_each(|(id, value)| objects::take_resolved(rt, id, value));
    }
}

/// Fails an inherited task without its earlier owner's word.
pub fn overrule(rt: &mut Runtime<impl Host>, task: TaskId, error: Outcome) {
    let Some(owned) = tasks::disown(rt, task) else { return };
    for id in owned.spec.call.results() {
        if rt.objects.get(&id).is_some_and(|it| it.task == Some(task) && it.outcome.is_none()) {
            owned.peer().into_iter().for_each(|source| rt.objects.note_overruled(source, id));
            objects::take_resolved(rt, id, Resolved::new(error.clone(), None));
        }
    }
}

pub(super) fn release_results(rt: &mut Runtime<impl Host>, results: &[(ObjectId, Resolved)]) {
    objects::release_all(rt, results.iter().flat_map(|(_, value)| value.outcome.refs()).copied());
}

/// Goes on without an earlier owner that has lost the result or one of the call's refs, if this runtime has not.
pub fn takes_over_lost(rt: &mut Runtime<impl Host>, task: Option<TaskId>, maker: PeerId) -> bool {
    let is_asked = |owned: &&mut Box<Owned<_>>| owned.state == OwnedState::Inherited(maker);
    let Some(owned) = task.and_then(|task| rt.owner.tasks.get_mut(&task)).filter(is_asked) else {
        return false;
    };
    let (task, results) = (owned.spec.call.task, owned.results_and_end());
    // Its owner may have abandoned it.
    if rt.owner[&task].results_and_end().any(|id| objects::stands_by_for(rt, id, maker)) {
        return false;
    }
    rt.owner.tasks.entry(task).and_modify(|owned| owned.owners.retain(|owner| *owner != maker));
    if asks_earlier_owner(rt, task) {
        return true;
    }
    if tasks::was_given_lost_ref(rt, task) {
        joins::note_lost(rt, task);
        return false;
    }
    for id in results {
        // A result that is only borrowed still comes from its owner.
        if rt.objects.get(&id).is_some_and(|object| object.task == Some(task)) {
            rt.objects.stop_asking(id);
            objects::repay_lender(rt, id);
        }
    }
    let why = format!("task {task}, or a ref that it needed, was lost on {}", rt.peers.name_of(maker));
    tasks::retry_or_fail(rt, task, AttemptEnd::Bystander, Outcome::Failed(Failure::Crashed, why));
    true
}
