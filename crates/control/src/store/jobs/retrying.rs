//! What a failed job keeps so that it can be retried, and which job a key names after that (journal/2741).
//!
//! A retry is saved after the old job has ended, so it expires after it too.

use hopstep_protocol::Outcome;
use hopstep_protocol::saved::{Description, SavedJob, Subject, not_retriable};

use super::listing::{self, Ended, Kept, Retry};
use super::*;

/// For each key whose first job has been retried, by that job's id: the latest job, and its user. From format 9.
const KEYS: Subtable<(JobId, String)> = Subtable::tagged(b'k');
/// How many failed jobs keep each piece of code. It is apart from `USES`, which every sweep reads whole. From format 9.
pub(super) const HELD: Subtable<u64> = Subtable::tagged(b'h');

/// The job that is now named by the key from which this user's id `first` was made.
pub(super) fn job_of_key(rows: &Rows, first: JobId, user: &str) -> Fallible<Option<JobId>> {
    if let Some((latest, _)) = KEYS.get(rows, job_key(first))? {
        return Ok(Some(latest));
    }
    if INDEX.get(rows, job_key(first))?.is_some() {
        return Ok(Some(first));
    }
    let shared = first.for_user(user);
    Ok(match KEYS.get(rows, job_key(shared))? {
        Some((latest, theirs)) => (theirs == user).then_some(latest),
        None => is_stored_as_shared(rows, first, user)?.then_some(shared),
    })
}

/// Why this user's new job cannot be a retry of `old`.
pub(super) fn refusal(rows: &Rows, job: JobId, user: &str, old: Option<JobId>) -> Fallible<Option<String>> {
    let Some(old) = old else { return Ok(None) };
    let found = listing::find(rows, old)?.map(|(listed, _)| listed);
    Ok(match found {
        Some(listed) if job != old.retried() || listed.user.as_deref() != Some(user) => {
            Some(format!("job {old} cannot be retried, as it is not known to be {user}'s"))
        }
        found => not_retriable(old, found.map(|listed| listed.state())),
    })
}

impl Jobs<'_> {
    pub(super) fn take_over_key(&mut self, old: JobId, new: &Packed) -> Fallible<Retry> {
        let (listed, _) = listing::find(self.rows, old)?.ok_or("a job is missing")?;
        let first = listed.retry.map_or(old, |retry| retry.first);
        KEYS.put(self.rows, job_key(first), &(new.id(), new.job.user.clone()))?;
        Ok(Retry { of: old, first })
    }

    /// For a job that has just ended. Its body and its code go on counting against the store's limit.
    pub(super) fn keep_if_failed(
        &mut self,
        body: u128,
        packed: Packed,
        outcome: &Outcome,
    ) -> Fallible<Option<Kept>> {
        if outcome.is_value() || packed.job.known_user().is_none() {
            self.tally.used_bytes -= BODIES.remove(self.rows, body)?;
            return Ok(None);
        }
        for key in packed.blobs.iter().copied().map(code_key) {
            let jobs = HELD.get(self.rows, key)?.unwrap_or(0);
            HELD.put(self.rows, key, &(jobs + 1))?;
        }
        Ok(Some((body, packed.blobs)))
    }

    /// For a job that expires.
    pub(super) fn let_go(&mut self, job: JobId, Ended { place, kept }: &Ended) -> Fallible<()> {
        if let Some(Retry { first, .. }) = listing::listed_at(self.rows, (*place).into())?.retry
            && KEYS.get(self.rows, job_key(first))?.is_some_and(|(latest, _)| latest == job)
        {
            KEYS.remove(self.rows, job_key(first))?;
        }
        let Some((body, blobs)) = kept else { return Ok(()) };
        self.tally.used_bytes -= BODIES.remove(self.rows, *body)?;
        for key in blobs.iter().copied().map(code_key) {
            if let Some(jobs @ 2..) = HELD.get(self.rows, key)? {
                HELD.put(self.rows, key, &(jobs - 1))?;
                continue;
            }
            HELD.remove(self.rows, key)?;
            if USES.get(self.rows, key)?.is_none() {
                self.tally.used_bytes -= CODE.remove(self.rows, key)?;
            }
        }
        Ok(())
    }
}

impl Lookup<'_> {
    pub fn job_of_key(&self, first: JobId, user: &str) -> Fallible<Option<JobId>> {
        job_of_key(&self.0, first, user)
    }

    pub fn refusal_of_retry(&self, job: JobId, user: &str, old: Option<JobId>) -> Fallible<Option<String>> {
        refusal(&self.0, job, user, old)
    }

    pub fn describe(&self, subject: &Subject, now_ms: u64) -> Fallible<Option<Description>> {
        let job = match subject {
            Subject::Job(job) | Subject::Call(job) => Some(*job),
            Subject::Key(first, user) => self.job_of_key(*first, user)?,
        };
        let found = job.map(|job| listing::find(&self.0, job)).transpose()?.flatten();
        let Some((listed, kept)) = found else { return Ok(None) };
        let (row, is_kept) = (listed.into_row(&self.0, now_ms)?, kept.is_some());
        let wanted = kept.filter(|_| matches!(subject, Subject::Call(_)) && row.retried_as.is_none());
        let call = wanted.map(|kept| self.call(kept)).transpose()?;
        Ok(Some(Description { row, is_kept, call }))
    }

    fn call(&self, (body, blobs): Kept) -> Fallible<SavedJob> {
        let Body { packed, .. } = BODIES.get(&self.0, body)?.ok_or("a job is missing")?;
        let blobs = blobs.into_iter().map(|blob| self.code(blob)).collect::<Fallible<_>>()?;
        Ok(SavedJob { blobs, ..packed.job })
    }
}
