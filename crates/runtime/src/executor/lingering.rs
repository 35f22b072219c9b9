//! A device is in use for as long as the process that opened it lives. So an actor's resources are freed only at its
//! process's exit, and so are those of a GPU task that has a process to itself.

use std::collections::BTreeMap;

use hopstep_protocol::actors::GPU;
use hopstep_protocol::{Spec, Ticket, WorkerId};

use crate::workers::Life;
use crate::{Host, Runtime, resources};

/// The attempts that have ended, and still hold their resources.
pub(super) type Lingering = BTreeMap<WorkerId, Ticket>;

/// For an attempt that has been removed, and has left this worker.
pub(super) fn release_resources(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    spec: &Spec,
    worker: Option<WorkerId>,
) {
    let process = spec.call.options.process();
    let is_tied = process.actor.is_some() || process.max_calls > 0 && process.resources.contains_key(GPU);
    let is_exiting =
        |id: &WorkerId| rt.workers.get(id).is_some_and(|it| it.life >= Life::Exiting && it.alive == 0);
    match worker.filter(|id| is_tied && is_exiting(id)) {
        Some(worker) => _ = rt.executor.lingering.insert(worker, ticket),
        None => resources::release(rt, ticket),
    }
}

pub(super) fn note_exited(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    rt.executor.lingering.remove(&worker).into_iter().for_each(|ticket| resources::release(rt, ticket));
}
