//! Which attempts `hopstep stack` shows. The host reads their stacks, and takes its time.

use std::time::Duration;

use hopstep_protocol::stacks::{StackRow, Stacks};
use hopstep_protocol::survey::{Answer, SurveyMessage};
use hopstep_protocol::{Blob, Identity, Labels, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::permits;
use super::questions::send_survey;
use crate::executor::Attempt;
use crate::{Host, Runtime};

const MAX_ROWS: usize = 256;

/// An answer that lacks only the stacks.
pub struct StackOrder {
    pub stacks: Stacks,
    /// One for each row.
    pub attempts: Vec<(WorkerId, Ticket)>,
    /// One for each row too: its code bundle.
    pub code: Vec<Option<Blob>>,
    /// `None` for this node's own agent.
    asker: Option<PeerId>,
    /// Of the asker's question.
    id: u64,
}

impl StackOrder {
    pub fn wants_parameters(&self) -> bool {
        self.asker.is_none()
    }

    fn add<H: Host>(&mut self, rt: &Runtime<H>, worker: WorkerId, ticket: Ticket, running_for: Duration) {
        let attempt = &rt.executor[&ticket];
        self.attempts.push((worker, ticket));
        self.code.push(rt.blobs.get(attempt.spec.call.code).cloned());
        self.stacks.rows.push(StackRow {
            task: attempt.spec.call.task,
            job: attempt.spec.job,
            depth: attempt.spec.depth,
            function: rt.blobs.function_name(&attempt.spec.call).into(),
            labels: labels_of(rt, attempt).clone(),
            attempt: attempt.number,
            pid: rt.host.pid(worker),
            running_for,
            stack: Ok(Default::default()),
        });
    }
}

/// For the agent, whose `stacks_read` follows unless the host is too busy.
pub fn read_stacks(rt: &mut Runtime<impl Host>, tickets: &[Ticket], id: u64) {
    let mut order =
        StackOrder { stacks: Stacks::default(), attempts: Vec::new(), code: Vec::new(), asker: None, id };
    for &ticket in tickets {
        if let Some(worker) = rt.executor.get(&ticket).and_then(|it| it.worker()) {
            order.add(rt, worker, ticket, Duration::ZERO);
        }
    }
    if !order.attempts.is_empty() {
        rt.host.read_stacks(order);
    }
}

pub fn on_stacks(rt: &mut Runtime<impl Host>, StackOrder { stacks, asker, id, .. }: StackOrder) {
    match asker {
        Some(asker) => send_survey(rt, asker, SurveyMessage::Answer { id, answer: Answer::Stacks(stacks) }),
        None => crate::agent::stacks_read(rt, id, stacks),
    }
}

/// An actor that serves one call has that call's.
fn labels_of<'a, H: Host>(rt: &'a Runtime<H>, attempt: &'a Attempt<H::Agent>) -> &'a Labels {
    let mut calls = crate::actors::calls_in_mailbox(rt, attempt.spec.call.task).take_while(|it| it.1);
    let only = calls.next().filter(|_| calls.next().is_none());
    only.map_or(attempt, |(call, _)| &rt.executor[&call]).spec.call.options.labels()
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
    let mut order = StackOrder {
        stacks: Stacks::default(),
        attempts: Vec::new(),
        code: Vec::new(),
        asker: Some(reply_to.0),
        id: reply_to.1,
    };
    for (&ticket, attempt) in named {
        match attempt.worker().zip(started.get(&ticket)) {
            None => order.stacks.queued += 1,
            Some(_) if order.attempts.len() == MAX_ROWS => order.stacks.omitted += 1,
            Some((worker, &running_for)) => order.add(rt, worker, ticket, running_for),
        }
    }
    if order.attempts.is_empty() {
        return Some(Answer::Stacks(order.stacks));
    }
    rt.host.read_stacks(order);
    None
}
