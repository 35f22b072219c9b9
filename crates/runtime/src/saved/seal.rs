//! Gathering every value that some refs can reach, so that a saved job or its result stands alone.

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::saved::SavedJob;
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{JobId, ObjectId, Outcome, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::jobs;
use crate::objects::{Waiter, is_lost};
use crate::{Host, Runtime, agent, executor, objects};

#[derive(Default)]
pub struct Seals {
    open: FxHashMap<u64, Seal>,
}

read_only!(Seals.open: FxHashMap<u64, Seal>);

pub struct Seal {
    pub purpose: Purpose,
    roots: Vec<ObjectId>,
    unvisited: Vec<ObjectId>,
    seen: FxHashSet<ObjectId>,
    gathered: Vec<(ObjectId, Outcome)>,
}

pub enum Purpose {
    Submit { job: Box<SavedJob>, by: Ticket, worker: WorkerId, request: RequestId },
    Finish { job: JobId, outcome: Outcome },
}

impl Seal {
    pub fn finishes(&self) -> Option<JobId> {
        if let Purpose::Finish { job, .. } = self.purpose { Some(job) } else { None }
    }
}

pub(super) fn begin_seal(rt: &mut Runtime<impl Host>, roots: Vec<ObjectId>, purpose: Purpose) {
    roots.iter().for_each(|id| objects::hold(rt, *id));
    let key = rt.next_serial();
    let seal =
        Seal { purpose, unvisited: roots.clone(), roots, seen: FxHashSet::default(), gathered: Vec::new() };
    rt.seals.open.insert(key, seal);
    advance_seal(rt, key);
}

pub fn advance_seal(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(mut seal) = rt.seals.open.remove(&key) else { return };
    while let Some(&id) = seal.unvisited.last() {
        if rt.objects.is_pending(id) {
            rt.seals.open.insert(key, seal);
            objects::wait_for(rt, id, Waiter::Seal(key));
            return;
        }
        seal.unvisited.pop();
        if seal.seen.insert(id) {
            let outcome = read_for_store(rt, seal.finishes(), id);
            seal.unvisited.extend(outcome.refs());
            seal.gathered.push((id, outcome));
        }
    }
    if agent::withholds_values(rt, &seal.seen) {
        rt.seals.open.insert(key, seal);
        return;
    }
    objects::release_all(rt, seal.roots);
    match seal.purpose {
        Purpose::Submit { mut job, by, worker, request } => {
            executor::end_wait(rt, by);
            // As in a `get`, the task's retry has refs that work. A key would tie that to a job with an error in it.
            let is_doomed = by != Ticket::CLIENT && seal.gathered.iter().any(|(_, it)| is_lost(it));
            if is_doomed {
                if !agent::defers_lost_submit(rt, by) {
                    executor::give_up(rt, by, Some(Verdict::LostRef));
                }
                return;
            }
            agent::submitting(rt, by, JobId(job.call.task), &seal.gathered);
            job.objects = seal.gathered;
            jobs::save_job(rt, job, worker, request);
        }
        Purpose::Finish { job, outcome } => jobs::save_result(rt, job, outcome, seal.gathered),
    }
}

/// Those that have gathered all their values, this one among them.
pub fn advance_seals_with(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let ready = rt.seals.open.iter().filter(|(_, seal)| seal.unvisited.is_empty() && seal.seen.contains(&id));
    for key in ready.map(|(key, _)| *key).collect::<Vec<_>>() {
        advance_seal(rt, key);
    }
}

/// `result_of` is `None` for a job's argument.
pub(super) fn read_for_store(rt: &mut Runtime<impl Host>, result_of: Option<JobId>, id: ObjectId) -> Outcome {
    let value = objects::hand_out(rt, id);
    result_of.into_iter().for_each(|job| agent::storing(rt, job, id, &value));
    value.outcome
}
