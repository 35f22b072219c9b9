//! A process carries only values from one task to the next, so no task finds another's cancel or deadline in a module.
//!
//! A worker in which refs outlive their task is *parked*: it takes no task until they, and all inside them, have values.
//! If one fails, the worker ends. See journal/2490-a-process-carries-only-values.md.

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{JobId, ObjectId, WorkerId};
use rustc_hash::FxHashSet;

use super::{Life, drain};
use crate::objects::Waiter;
use crate::timers::Alarm;
use crate::{Host, Runtime, actors, executor, objects};

/// For each lane. Tasks that each keep a slow ref would otherwise leave a process each.
const MOST_PARKED: usize = 32;

#[derive(Default)]
pub(super) struct Parked {
    kept: Vec<ObjectId>,
    /// How many `Kept`s that is of.
    reports: u32,
    awaited: Option<ObjectId>,
}

pub fn park(rt: &mut Runtime<impl Host>, id: WorkerId, refs: Vec<ObjectId>) {
    let Some(worker) = rt.workers.table.get_mut(&id).filter(|_| id != WorkerId::CLIENT) else { return };
    let (lane, parked) = (worker.lane, worker.parked.get_or_insert_default());
    parked.kept.extend(refs);
    parked.reports += 1;
    worker.relist(id, &mut rt.lanes);
    look_at_parked(rt, id);
    let is_parked = |it: &&super::Worker| it.lane == lane && it.life == Life::Serving && it.parked.is_some();
    if !is_parked(&&rt.workers[&id]) {
        return;
    }
    executor::take_offers_back(rt, id, MAX_OFFERS);
    if rt.workers.values().filter(is_parked).count() > MOST_PARKED {
        tracing::warn!("tasks keep unfinished refs in modules, so each takes a new process");
        drain(rt, id);
    }
}

/// Once for all that one turn resolves or releases.
pub fn look_soon(rt: &mut Runtime<impl Host>, id: WorkerId) {
    rt.timers.set(Alarm::Parked(id), rt.now);
}

pub fn look_at_parked(rt: &mut Runtime<impl Host>, id: WorkerId) {
    stop_waiting(rt, id);
    let Some(worker) = rt.workers.table.get(&id).filter(|it| it.life == Life::Serving) else { return };
    let Some(parked) = &worker.parked else { return };
    let held = parked.kept.iter().copied().filter(|it| worker.grants.contains_key(it));
    let Some(pending) = pending_among(rt, worker.profile.client, held.collect()) else {
        return drain(rt, id);
    };
    // Only a fetch tells of a borrowed ref's end.
    pending.iter().for_each(|it| objects::fetch(rt, *it, None));
    // All are needed, so it waits for the one that is likely to be last.
    let awaited = pending.into_iter().max().filter(|it| objects::wait_for(rt, *it, Waiter::Parked(id)));
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    worker.parked.iter_mut().for_each(|parked| parked.awaited = awaited);
    if let Some(parked) = worker.parked.take_if(|_| awaited.is_none()) {
        worker.relist(id, &mut rt.lanes);
        rt.host.tell(id, ToWorker::Unpark(parked.reports));
    }
}

/// `None` if one has failed.
fn pending_among(
    rt: &Runtime<impl Host>,
    client: u64,
    mut unvisited: Vec<ObjectId>,
) -> Option<Vec<ObjectId>> {
    let (mut seen, mut pending) = (FxHashSet::default(), Vec::new());
    while let Some(id) = unvisited.pop() {
        // These belong to no task's job, so they are the same for all.
        let is_common =
            id.0.origin == client || JobId::with_result(id).is_some() || actors::is_handle(rt, id);
        if is_common || !seen.insert(id) {
            continue;
        }
        match rt.objects.outcome(id) {
            _ if rt.objects.is_pending(id) => pending.push(id),
            outcome => unvisited.extend(outcome.filter(|it| it.is_value())?.refs()),
        }
    }
    Some(pending)
}

pub(super) fn stop_waiting(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let parked = rt.workers.table.get_mut(&id).and_then(|worker| worker.parked.as_mut());
    if let Some(awaited) = parked.and_then(|parked| parked.awaited.take()) {
        objects::stop_waiting(rt, awaited, Waiter::Parked(id));
    }
}
