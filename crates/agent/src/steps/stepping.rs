//! The few attempts and tasks that have a pause or a step, so that a step need not visit all the others.

use std::collections::BTreeSet;

use hopstep_protocol::{TaskId, Ticket};
use hopstep_runtime::Runtime;

use crate::holds::Timed;
use crate::runtime::Host;
use crate::state::{AttemptRecord, attempt_state};

/// Each is entered as its change settles, and struck out by the next search after its pause or step has gone.
#[derive(Default)]
pub struct Stepping {
    pub attempts: BTreeSet<Ticket>,
    pub tasks: BTreeSet<TaskId>,
}

pub(crate) fn is_attempt_stepping(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    attempt_state(rt, ticket).is_some_and(|state| state.step.is_some() || !state.pauses.is_empty())
}

pub(crate) fn is_task_stepping(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    rt.owner.get(&task).is_some_and(|owned| owned.debug.token().is_some())
}

pub(crate) fn note_change(rt: &mut Runtime<impl Host>, changed: Timed) {
    match changed {
        Timed::Attempt(ticket) if is_attempt_stepping(rt, ticket) => {
            _ = rt.agent.stepping.attempts.insert(ticket)
        }
        Timed::Task(task) if is_task_stepping(rt, task) => _ = rt.agent.stepping.tasks.insert(task),
        _ => {}
    }
}

pub(crate) fn refresh(rt: &mut Runtime<impl Host>) {
    (0..rt.agent.unsettled.len()).for_each(|index| note_change(rt, rt.agent.unsettled[index]));
    let mut stepping = std::mem::take(&mut rt.agent.stepping);
    stepping.attempts.retain(|ticket| is_attempt_stepping(rt, *ticket));
    stepping.tasks.retain(|task| is_task_stepping(rt, *task));
    rt.agent.stepping = stepping;
}

/// `test` must fail for an attempt with neither a pause nor a step.
pub(crate) fn attempts_where(
    rt: &mut Runtime<impl Host>,
    test: impl Fn(&AttemptRecord) -> bool,
) -> Vec<Ticket> {
    refresh(rt);
    rt.agent
        .stepping
        .attempts
        .iter()
        .copied()
        .filter(|it| attempt_state(rt, *it).is_some_and(&test))
        .collect()
}

pub(crate) fn tasks(rt: &mut Runtime<impl Host>) -> Vec<TaskId> {
    refresh(rt);
    rt.agent.stepping.tasks.iter().copied().collect()
}
