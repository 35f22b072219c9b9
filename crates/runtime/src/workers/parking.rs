//! A process carries only values from one task to the next, so no task finds another's cancel or deadline in a module.
//!
//! A worker in which refs outlive their task is *parked*: it takes no task until they, and all inside them, have values.
//! If one fails, the worker ends. `executor::taken` covers a shared worker's tasks that have begun. See journal/2490-a-process-carries-only-values.md.

use std::time::Duration;

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, WorkerId};
use rustc_hash::FxHashSet;

use super::{Life, drain};
use crate::actors::Birth;
use crate::objects::Waiter;
use crate::timers::Alarm;
use crate::{Host, Runtime, actors, executor, objects};

/// For each lane. Tasks that each keep a slow ref would otherwise leave a process each.
const MOST_PARKED: usize = 32;
const LOOK_FOR_ACTORS: Duration = Duration::from_millis(20);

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
    rt.timers.cancel(Alarm::Parked(id));
    rt.timers.set(Alarm::Parked(id), rt.now);
}

pub fn look_at_parked(rt: &mut Runtime<impl Host>, id: WorkerId) {
    stop_waiting(rt, id);
    let Some(worker) = rt.workers.table.get(&id).filter(|it| it.life == Life::Serving) else { return };
    let Some(parked) = &worker.parked else { return };
    let held = parked.kept.iter().copied().filter(|it| worker.grants.contains_key(it));
    let Contents { pending, has_error, has_unborn, has_unknown, .. } =
        contents_of(rt, worker.profile.client, held.collect());
    if has_error {
        return drain(rt, id);
    }
    if has_unknown || has_unborn && !pending.is_empty() {
        rt.timers.set(Alarm::Parked(id), rt.now + LOOK_FOR_ACTORS);
    }
    // All are needed, so it waits for the one that is likely to be last.
    let awaited = pending.into_iter().max().filter(|it| objects::wait_for(rt, *it, Waiter::Parked(id)));
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    worker.parked.iter_mut().for_each(|parked| parked.awaited = awaited);
    if let Some(parked) = worker.parked.take_if(|_| awaited.is_none() && !has_unknown) {
        worker.relist(id, &mut rt.lanes);
        rt.host.tell(id, ToWorker::Unpark(parked.reports));
    }
}

/// What some refs, and all inside them, lack of being values. A handle holds its constructor's arguments until that returns.
#[derive(Default)]
pub struct Contents {
    pub pending: Vec<ObjectId>,
    has_error: bool,
    /// One has an error that the end of a task or a machine has given it.
    pub is_cut_short: bool,
    /// A constructor has yet to return, which wakes no waiter.
    has_unborn: bool,
    /// Only its owner, which is another peer, knows its arguments.
    has_unknown: bool,
}

pub fn contents_of(rt: &mut Runtime<impl Host>, client: u64, mut unvisited: Vec<ObjectId>) -> Contents {
    let (mut seen, mut found) = (FxHashSet::default(), Contents::default());
    while let Some(id) = unvisited.pop() {
        // These belong to no task's job, so they are the same for all.
        if id.0.origin == client || JobId::with_result(id).is_some() || !seen.insert(id) {
            continue;
        }
        match (actors::birth_of(rt, id), rt.objects.outcome(id)) {
            (Some(Birth::Over), _) => {}
            (Some(Birth::Awaited), _) => {
                let owned = rt.owner.get(&id.0);
                unvisited.extend(owned.into_iter().flat_map(|it| it.spec.call.refs()));
                (found.has_unborn, found.has_unknown) = (true, found.has_unknown || owned.is_none());
            }
            (None, _) if rt.objects.is_pending(id) => found.pending.push(id),
            (Some(Birth::Dead), _)
            | (None, None | Some(Outcome::Failed(Failure::Cancelled | Failure::Late | Failure::Lost, _))) => {
                (found.has_error, found.is_cut_short) = (true, true)
            }
            (None, Some(Outcome::Value(value))) => unvisited.extend(&value.refs),
            (None, Some(_)) => found.has_error = true,
        }
    }
    // Only a fetch tells of a borrowed ref's end.
    found.pending.iter().for_each(|id| objects::fetch(rt, *id, None));
    found
}

pub(super) fn stop_waiting(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let parked = rt.workers.table.get_mut(&id).and_then(|worker| worker.parked.as_mut());
    if let Some(awaited) = parked.and_then(|parked| parked.awaited.take()) {
        objects::stop_waiting(rt, awaited, Waiter::Parked(id));
    }
}
