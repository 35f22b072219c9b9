//! A process may keep a task's ref for later tasks. Their jobs must not take the end of its own job for an answer.

use hopstep_protocol::{Call, Failure, Outcome, TaskId, WorkerId};

use super::Owned;
use crate::agent::Records;
use crate::workers::Life;
use crate::{Host, Runtime, objects, saved, workers};

impl<A: Records> Owned<A> {
    fn processes(&self) -> impl Iterator<Item = WorkerId> {
        self.launched_in.iter().chain(&self.returned_to).copied()
    }
}

fn has_ref(rt: &Runtime<impl Host>, worker: WorkerId, call: &Call) -> bool {
    rt.workers.get(&worker).is_some_and(|it| call.results().any(|id| it.grants.contains_key(&id)))
}

/// Whether the process has a ref of the task's, which later tasks there may read.
pub(super) fn is_keeper(rt: &Runtime<impl Host>, worker: WorkerId, call: &Call) -> bool {
    // A process whose task has been given up serves on only if it lets go of such refs.
    rt.workers.get(&worker).is_some_and(|it| it.life == Life::Serving && it.interrupted == 0)
        && has_ref(rt, worker, call)
}

/// For a task that is about to fail for an ancestor's sake. Later tasks must not find that error in a module.
pub fn retire_keepers(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.tasks.get(&task) else { return };
    let keepers = owned.processes().filter(|it| is_keeper(rt, *it, &owned.spec.call));
    Vec::from_iter(keepers).into_iter().for_each(|id| workers::drain(rt, id));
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
    let is_its_own = launcher.is_some_and(|it| rt.executor[&it].spec.job == job);
    // A later owner has given it to a task here, which would get it again in a retry.
    let mut lenders = call.results().filter_map(|id| rt.objects.other_owner(id));
    let is_given = lenders.any(|lender| !owned.earlier_owners(rt.me).contains(&lender));
    let is_shared = |id| has_ref(rt, id, call) && rt.workers[&id].has_served_others(job, owned.launched_at);
    !(rt.me.is_guest() || is_its_own || is_given)
        && (owned.came_by_other_job || owned.processes().any(is_shared))
}
