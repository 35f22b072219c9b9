//! Which attempts `hopstep stack` shows. The host reads their stacks, and takes its time.

use hopstep_protocol::stacks::{StackRow, Stacks};
use hopstep_protocol::survey::Answer;
use hopstep_protocol::{Identity, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::permits;
use crate::{Host, Runtime};

const MAX_ROWS: usize = 256;

/// An answer that lacks only the stacks.
pub struct StackOrder {
    pub stacks: Stacks,
    /// One for each row.
    pub attempts: Vec<(WorkerId, Ticket)>,
    /// Who asks, and in which survey.
    pub(super) reply_to: (PeerId, u64),
}

/// `id` names a task or a job. `None` if the answer is to come from the host.
pub(super) fn order_stacks(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    id: TaskId,
    reply_to: (PeerId, u64),
) -> Option<Answer> {
    let live = rt.executor.iter().filter(|(ticket, it)| **ticket != Ticket::CLIENT && !it.given_up);
    let mut named: Vec<_> =
        live.filter(|(_, it)| [it.spec.job.0, it.spec.call.task, it.known_as.0].contains(&id)).collect();
    let mut users = named.iter().map(|(_, it)| &it.spec.call.options.tenant.user);
    if let Some(user) = users.find(|user| !permits(asker, user)) {
        return Some(Answer::Forbidden(user.clone()));
    }
    named.sort_unstable_by_key(|(ticket, it)| (it.waits > 0, **ticket));
    let workers: FxHashSet<_> = named.iter().filter_map(|(_, it)| it.worker()).collect();
    let started: FxHashMap<_, _> = workers.into_iter().flat_map(|it| rt.host.started(it)).collect();
    let mut order = StackOrder { stacks: Stacks::default(), attempts: Vec::new(), reply_to };
    for (&ticket, attempt) in named {
        match attempt.worker().zip(started.get(&ticket)) {
            None => order.stacks.queued += 1,
            Some(_) if order.attempts.len() == MAX_ROWS => order.stacks.omitted += 1,
            Some((worker, &running_for)) => {
                order.attempts.push((worker, ticket));
                order.stacks.rows.push(StackRow {
                    task: attempt.spec.call.task,
                    job: attempt.spec.job,
                    depth: attempt.spec.depth,
                    function: rt.blobs.function_name(&attempt.spec.call).into(),
                    attempt: attempt.number,
                    pid: rt.host.pid(worker),
                    running_for,
                    stack: Ok(Default::default()),
                });
            }
        }
    }
    if order.attempts.is_empty() {
        return Some(Answer::Stacks(order.stacks));
    }
    rt.host.read_stacks(order);
    None
}
