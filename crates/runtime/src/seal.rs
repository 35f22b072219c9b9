//! Gathering every value that some refs can reach, so that a saved job or its result stands alone.

use hopstep_protocol::peer::{Standing, Verdict};
use hopstep_protocol::saved::SavedJob;
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{JobId, ObjectId, Outcome, Ticket, WorkerId};
use rustc_hash::FxHashSet;

use crate::objects::{Waiter, is_lost};
use crate::{Host, Runtime};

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

impl<H: Host> Runtime<H> {
    pub(crate) fn begin_seal(&mut self, roots: Vec<ObjectId>, purpose: Purpose) {
        roots.iter().for_each(|id| self.hold(*id));
        let key = self.next_serial();
        let seal = Seal {
            purpose,
            unvisited: roots.clone(),
            roots,
            seen: FxHashSet::default(),
            gathered: Vec::new(),
        };
        self.seals.insert(key, seal);
        self.advance_seal(key);
    }

    pub(crate) fn advance_seal(&mut self, key: u64) {
        let Some(mut seal) = self.seals.remove(&key) else { return };
        while let Some(&id) = seal.unvisited.last() {
            if self.is_pending(id) {
                self.seals.insert(key, seal);
                self.wait_for(id, Waiter::Seal(key));
                return;
            }
            seal.unvisited.pop();
            if seal.seen.insert(id) {
                let outcome = self.read_for_store(seal.finishes(), id);
                seal.unvisited.extend(outcome.refs());
                seal.gathered.push((id, outcome));
            }
        }
        if self.is_claiming_for_store(&seal.seen) {
            self.seals.insert(key, seal);
            return;
        }
        self.release_all(seal.roots);
        match seal.purpose {
            Purpose::Submit { mut job, by, worker, request } => {
                self.end_wait(by);
                // As in a `get`, the task's retry has refs that work. A key would tie that to a job with an error in it.
                let is_doomed = by != Ticket::CLIENT && seal.gathered.iter().any(|(_, it)| is_lost(it));
                if is_doomed {
                    if !self.puts_off_lost_submit(by) {
                        self.give_up(by, Some(Verdict::LostRef));
                    }
                    return;
                }
                job.objects = seal.gathered;
                self.save_job(job, worker, request);
            }
            Purpose::Finish { job, outcome } => self.save_result(job, outcome, seal.gathered),
        }
    }

    /// Those that have gathered all their values, this one among them.
    #[cfg(feature = "debugger")]
    pub(crate) fn advance_seals_with(&mut self, id: ObjectId) {
        let ready =
            self.seals.iter().filter(|(_, seal)| seal.unvisited.is_empty() && seal.seen.contains(&id));
        for key in ready.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.advance_seal(key);
        }
    }

    /// `result_of` is `None` for a job's argument.
    pub(crate) fn read_for_store(&mut self, result_of: Option<JobId>, id: ObjectId) -> Outcome {
        let value = self.hand_out(id);
        result_of.into_iter().for_each(|job| self.debugger_stored(job, id, &value));
        value.outcome
    }

    /// Makes gathered values into objects again. They last the turn unless something holds them.
    pub(crate) fn unseal(&mut self, objects: Vec<(ObjectId, Outcome)>) {
        for (id, _) in &objects {
            let object = self.object_or_new(*id, self.me);
            if object.stranded || object.standing < Standing::Title {
                self.revive(*id, self.me);
            }
            // It needs no other peer now, and that peer may come to borrow it from here.
            let me = self.me;
            let object = self.object_or_new(*id, me);
            if object.task.is_none() && object.lender.is_some() {
                object.owner = me;
            }
            // A step may be armed on it for as long as the loan lasts.
            if let Some(lender) =
                object.lender.take_if(|_| object.task.is_none() && !object.debug.is_unread())
            {
                let repayment = object.debug.repayment(*id);
                self.send(lender, repayment);
            }
        }
        for (id, outcome) in objects {
            // Its owner may be back, and a loan from there must replace this.
            self.objects
                .entry(id)
                .and_modify(|object| object.stranded |= object.outcome.is_none() && is_lost(&outcome));
            self.resolve(id, outcome);
            // Anyone may have read it from the store.
            self.hand_out(id);
        }
    }
}
