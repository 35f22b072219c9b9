//! An instance is over only once its process has exited, as its exit handlers may save what the next one loads.

use std::collections::BTreeMap;

use hopstep_protocol::actors::ActorMessage;
use hopstep_protocol::{PeerId, TaskId, Ticket, WorkerId};

use super::send;
use crate::{Host, Runtime, workers};

/// The processes of instances that have their verdicts, each with the owners that wait for its exit.
pub(super) type Exits = BTreeMap<WorkerId, (TaskId, Vec<PeerId>)>;

pub(super) fn note_concluded(rt: &mut Runtime<impl Host>, instance: Ticket) {
    let attempt = &rt.executor[&instance];
    rt.actors.exits.extend(attempt.worker().map(|worker| (worker, (attempt.spec.call.task, Vec::new()))));
}

/// For `kill`, which waits for no exit handler.
pub(super) fn cut_short(rt: &mut Runtime<impl Host>, asker: PeerId, actor: TaskId) {
    let is_its =
        |worker| !asker.is_guest() || rt.workers.get(worker).is_some_and(|it| it.profile.client == asker.0);
    let exiting = rt.actors.exits.iter().filter(|(worker, (its, _))| *its == actor && is_its(*worker));
    Vec::from_iter(exiting.map(|(worker, _)| *worker)).into_iter().for_each(|it| workers::kill(rt, it));
}

/// Sends `Stopped` once the actor has no process here that is exiting.
pub(super) fn tell_once_over(rt: &mut Runtime<impl Host>, owner: PeerId, actor: TaskId) {
    match rt.actors.exits.values_mut().find(|(its, _)| *its == actor) {
        Some((_, owners)) => owners.push(owner),
        None => send(rt, owner, ActorMessage::Stopped(actor)),
    }
}

pub fn note_exited(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    super::names::vacate(rt, worker);
    if let Some((actor, owners)) = rt.actors.exits.remove(&worker) {
        owners.into_iter().for_each(|owner| tell_once_over(rt, owner, actor));
    }
}

/// It asks again, and counts the answers.
pub(super) fn lose_owner(rt: &mut Runtime<impl Host>, lost: PeerId) {
    rt.actors.exits.values_mut().for_each(|(_, owners)| owners.retain(|owner| *owner != lost));
}
