//! A process may keep a task's ref for later tasks. Their jobs must not take the end of its own job for an answer.

use std::collections::BTreeSet;

use hopstep_protocol::{Failure, ObjectId, Outcome, TaskId, WorkerId};

use super::Owned;
use crate::objects::Waiter;
use crate::workers::Life;
use crate::{Host, Runtime, executor, objects, saved, workers};

/// A loop may put one ref into any number of values. A task remembers the first of those, and the last.
const MOST_HOLDS: usize = 16;

/// The processes that have a ref of the task's, or one whose value holds that, each with that ref.
fn holds<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> impl Iterator<Item = (WorkerId, ObjectId)> {
    let processes = owned.launched_in.iter().chain(&owned.returned_to);
    let direct = processes.clone().flat_map(|worker| owned.spec.call.results().map(|id| (*worker, id)));
    let around = objects::values_around(rt, owned.spec.call.results());
    let mut nested = Vec::new();
    if !around.is_empty() {
        for worker in BTreeSet::from_iter(processes.chain(owned.kept_inside.iter().map(|(it, _)| it))) {
            nested
                .extend(around.iter().map(|id| (*worker, *id)).filter(|it| !owned.kept_inside.contains(it)));
        }
    }
    let all = direct.chain(owned.kept_inside.iter().copied()).chain(nested);
    all.filter(|(worker, id)| rt.workers.get(worker).is_some_and(|it| it.grants.contains_key(id)))
}

/// Those of them in which later tasks may read it.
pub(super) fn keepers<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> impl Iterator<Item = WorkerId> {
    // A process whose task has been given up serves on only if it lets go of such refs.
    let serves = |id: &WorkerId| rt.workers[id].life == Life::Serving && rt.workers[id].interrupted == 0;
    holds(rt, owned).map(|(worker, _)| worker).filter(serves)
}

/// These refs have come with the result of `source`.
#[inline]
pub fn note_returned(rt: &mut Runtime<impl Host>, source: TaskId, refs: &[ObjectId]) {
    let Some(source) = refs.first().and_then(|_| rt.owner.tasks.get(&source)) else { return };
    let (job, holds) = (source.spec.job, Vec::from_iter(holds(rt, source).take(MOST_HOLDS)));
    for task in refs.iter().filter_map(|id| rt.objects.get(id)?.task) {
        let Some(owned) = rt.owner.tasks.get_mut(&task) else { continue };
        owned.came_by_other_job |= job != owned.spec.job;
        holds.iter().for_each(|hold| note_inside(&mut owned.kept_inside, *hold));
    }
}

#[inline]
pub fn note_put(rt: &mut Runtime<impl Host>, worker: WorkerId, id: ObjectId, refs: &[ObjectId]) {
    for task in refs.iter().filter_map(|id| rt.objects.get(id)?.task) {
        rt.owner.tasks.entry(task).and_modify(|owned| note_inside(&mut owned.kept_inside, (worker, id)));
    }
}

fn note_inside(holds: &mut Vec<(WorkerId, ObjectId)>, hold: (WorkerId, ObjectId)) {
    holds.truncate(MOST_HOLDS - 1);
    holds.push(hold);
}

/// For a task that is about to fail for an ancestor's sake. Later tasks must not find that error in a module.
pub fn retire_keepers(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get(&task) else { return };
    Vec::from_iter(keepers(rt, owned)).into_iter().for_each(|id| workers::drain(rt, id));
}

/// What readers here get for a task's outcome. If other jobs have its ref, a job's cancel or deadline reads as a loss,
/// so they are retried, and launch it anew. Its later owners get the true outcome, and each judges for itself.
pub(super) fn outcome_for_readers(rt: &mut Runtime<impl Host>, task: TaskId, outcome: Outcome) -> Outcome {
    let Some((condition, owned)) = saved::condition_behind(&outcome).zip(rt.owner.tasks.get(&task)) else {
        return outcome;
    };
    let is_cancel = condition == Failure::Cancelled.exception_name();
    let is_late = condition == Failure::Late.exception_name();
    let is_for_its_job =
        is_cancel && !owned.is_cancelled_by_ref || is_late && owned.spec.call.options.deadline.is_none();
    let is_spoilt = is_for_its_job && outcome.refs().is_empty() && serves_other_jobs(rt, owned);
    let results = owned.spec.call.results();
    // A job's cancel may reach the task's node, or those of the tasks that it needs, before it comes here.
    if is_spoilt || is_cancel && owned.cancel.is_none() {
        retire_keepers(rt, task);
    }
    if !is_spoilt {
        return outcome;
    }
    results.for_each(|id| objects::tell_later_owners(rt, id, &outcome));
    objects::lost(task.result(0))
}

fn serves_other_jobs<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    let (call, job) = (&owned.spec.call, owned.spec.job);
    let launcher = owned.launcher.filter(|it| rt.executor.is_working(*it));
    // A late launcher's result is that error whatever it reads, so it gives way.
    let is_its_own = launcher.is_some_and(|it| {
        rt.executor[&it].spec.job == job && !(executor::is_late(rt, it) && has_other_reader(rt, owned))
    });
    // A later owner has given it to a task here, which would get it again in a retry.
    let mut lenders = call.results().filter_map(|id| rt.objects.other_owner(id));
    let is_given = lenders.any(|lender| !owned.earlier_owners(rt.me).contains(&lender));
    let is_shared = |(worker, _)| rt.workers[&worker].has_served_others(job, owned.launched_at);
    !(rt.me.is_guest() || is_its_own || is_given)
        && (owned.came_by_other_job || holds(rt, owned).any(is_shared))
}

/// Stricter than that, as a shared process holds its own tasks' refs while it serves other jobs.
fn has_other_reader<H: Host>(rt: &Runtime<H>, owned: &Owned<H::Agent>) -> bool {
    let job_of = |waiter: &Waiter| match waiter {
        Waiter::Request(key) => Some(rt.executor.get(&rt.requests.get(key)?.by)?.spec.job),
        Waiter::Task(task) => Some(rt.owner.tasks.get(task)?.spec.job),
        _ => None,
    };
    let waiters = owned.spec.call.results().filter_map(|id| rt.objects.get(&id)).flat_map(|it| &it.waiters);
    let mut processes = holds(rt, owned).map(|(worker, _)| &rt.workers[&worker]);
    owned.came_by_other_job
        || waiters.filter_map(job_of).any(|job| job != owned.spec.job)
        || processes
            .any(|it| !it.profile.is_shared && it.has_served_others(owned.spec.job, owned.launched_at))
}
