//! What a node says of its actors for `hopstep actors`. Only their own user and the oncall role see them.

use hopstep_protocol::actors::{ActorRow, ActorState, Listing, MEMORY};
use hopstep_protocol::{Call, Identity, Ticket};

use super::mailboxes::{calls_in_mailbox, instance_of};
use crate::{Host, Runtime, survey};

pub fn list(rt: &Runtime<impl Host>, asker: &Identity) -> Listing {
    let instances = rt.executor.iter().filter(|(ticket, _)| rt.executor.is_working(**ticket));
    let instances = instances.filter_map(|(ticket, it)| row(rt, &it.spec.call, it.number, Some(*ticket)));
    let unplaced = rt.actors.lives.keys().filter_map(|actor| rt.owner.get(actor));
    let unplaced = unplaced.filter(|it| it.peer().is_none());
    let all = instances.chain(unplaced.filter_map(|it| row(rt, &it.spec.call, it.attempt, None)));
    let (rows, hidden): (_, Vec<_>) = all.partition(|row| survey::permits(asker, &row.user));
    Listing { rows, hidden: hidden.len() as u64 }
}

fn row(rt: &Runtime<impl Host>, call: &Call, epoch: u32, instance: Option<Ticket>) -> Option<ActorRow> {
    let (life, process) = (call.options.life()?, call.options.process());
    let worker = instance.and_then(|it| rt.executor[&it].worker());
    let state = match worker {
        None => ActorState::Waiting,
        Some(_) if instance_of(rt, call.task) == instance => ActorState::Alive,
        Some(_) => ActorState::Starting,
    };
    let memory = (process.memory > 0).then(|| (MEMORY.into(), process.memory.saturating_mul(1000)));
    Some(ActorRow {
        actor: call.task,
        user: call.options.tenant.user.to_string(),
        class: rt.blobs.function_name(call).into(),
        name: life.name.clone(),
        is_detached: life.is_detached,
        is_placed: instance.is_some(),
        pid: worker.and_then(|it| rt.host.pid(it)),
        state,
        restarts: epoch.saturating_sub(1),
        max_restarts: call.options.max_retries,
        calls: calls_in_mailbox(rt, call.task).count() as u64,
        resources: process.resources.clone().into_iter().chain(memory).collect(),
    })
}
