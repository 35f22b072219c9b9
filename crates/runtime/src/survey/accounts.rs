//! Which failed saved jobs are known to have nothing on a lost node, so that a retry need not fear one.
//!
//! The job's owner knows that it had one attempt, and where. That node knows that the attempt's trail is unbroken.
//! If either has forgotten or is lost, `unheard` decides. See journal/2902-a-retry-beside-an-evicted-node.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopstep_protocol::survey::Answer;
use hopstep_protocol::{JobId, PeerId, Ticket};

use crate::{Host, Runtime};

const MAX_JOBS: usize = 50_000;

/// The oldest go first.
struct Latest<T> {
    by_job: BTreeMap<JobId, T>,
    order: VecDeque<JobId>,
}

impl<T> Default for Latest<T> {
    fn default() -> Self {
        Self { by_job: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<T> Latest<T> {
    fn insert(&mut self, job: JobId, value: T) {
        if self.order.len() == MAX_JOBS {
            self.order.pop_front().and_then(|oldest| self.by_job.remove(&oldest));
        }
        self.order.push_back(job);
        self.by_job.insert(job, value);
    }
}

#[derive(Default)]
pub struct Accounts {
    /// Each with the time from which its id may be another job's.
    only_attempts: Latest<(PeerId, Duration)>,
    unbroken: Latest<Ticket>,
}

/// In the job's owner. The store keeps its error for as long as `lasts`.
pub fn note_only_attempt(rt: &mut Runtime<impl Host>, job: JobId, node: PeerId, lasts: Duration) {
    rt.surveys.accounts.only_attempts.insert(job, (node, rt.now.saturating_add(lasts)));
}

/// A top-level attempt here has raised, and its trail leads to all that is left of it.
pub fn note_unbroken(rt: &mut Runtime<impl Host>, job: JobId, ticket: Ticket) {
    rt.surveys.accounts.unbroken.insert(job, ticket);
}

pub fn note_unaccounted(rt: &mut Runtime<impl Host>, job: JobId) {
    rt.surveys.accounts.unbroken.by_job.remove(&job);
}

/// For a node that has no task of the job.
pub(super) fn account_for(rt: &Runtime<impl Host>, job: JobId) -> Answer {
    let Accounts { only_attempts, unbroken } = &rt.surveys.accounts;
    let top = unbroken.by_job.get(&job);
    let is_being_saved = rt.saved.running(job).is_some_and(|it| it.only_attempt_on.is_some());
    if is_being_saved || top.is_some_and(|ticket| rt.executor.has_trail(*ticket)) {
        return Answer::Count(1);
    }
    let only_attempt_on = only_attempts.by_job.get(&job).filter(|it| rt.now < it.1).map(|it| it.0);
    Answer::NoneLeft { only_attempt_on, is_unbroken: top.is_some() }
}
