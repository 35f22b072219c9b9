//! Reading saved jobs.

use std::time::Duration;

use hopstep_protocol::saved::{JobStatus, Keeping};
use parking_lot::RwLockReadGuard;

use super::*;

/// The jobs as they stand. Applying waits until it is dropped.
pub struct Lookup<'m>(pub(in crate::store) RwLockReadGuard<'m, Rows>);

impl Lookup<'_> {
    pub fn status(&self, job: JobId, now_ms: u64, retention: Duration) -> Fallible<JobStatus> {
        Ok(match INDEX.get(&self.0, job_key(job))? {
            None => JobStatus::Unknown,
            Some(Stage::Pending { owner, .. }) => JobStatus::Running { owner },
            Some(Stage::Done { serial }) => {
                let (rows, serial) = (&self.0, serial.into());
                let (result, (_, stamp)) = RESULTS
                    .get(rows, serial)?
                    .zip(FINISHED.get(rows, serial)?)
                    .ok_or("a result is missing")?;
                let age = Duration::from_millis(now_ms.saturating_sub(saved_ms(rows, serial, stamp)?));
                JobStatus::Done(
                    SavedResult::load(result),
                    Keeping { user: USERS.get(rows, serial)?, lasts: retention.saturating_sub(age) },
                )
            }
        })
    }

    pub fn pending(&self, job: JobId) -> Fallible<Option<Pending>> {
        Ok(find_pending(&self.0, job)?.map(|(_, pending)| pending))
    }

    /// Leaves a job that has had another owner only what is left of its deadline.
    pub fn count_deadline(&self, pending: &mut Pending, now_ms: u64) -> Fallible<()> {
        let began_ms = BEGAN.get(&self.0, job_key(pending.packed.id()))?.filter(|_| pending.takeovers > 0);
        if let Some((deadline, began_ms)) = pending.packed.job.call.options.deadline.as_mut().zip(began_ms) {
            *deadline = deadline.saturating_sub(Duration::from_millis(now_ms.saturating_sub(began_ms)));
        }
        Ok(())
    }

    /// The serial of the owner's first job past this one, and that job if it has had another owner.
    pub fn next_inherited(&self, owner: PeerId, after: u64) -> Fallible<Option<(u64, Option<Pending>)>> {
        let Some((serial, owned)) = next_owned(&self.0, owner, after)? else { return Ok(None) };
        Ok(Some((serial, (owned.takeovers > 0).then(|| body_of(&self.0, &owned)).transpose()?)))
    }

    pub fn owns_any(&self, owner: PeerId) -> Fallible<bool> {
        Ok(next_owned(&self.0, owner, 0)?.is_some())
    }

    pub fn code(&self, blob: BlobId) -> Fallible<Blob> {
        Ok(CODE.get(&self.0, code_key(blob))?.map(Blob::load).ok_or("a job's code is missing")?)
    }

    /// The latest time in the log.
    pub fn clock_ms(&self) -> Fallible<u64> {
        Ok(CLOCK.get(&self.0, 0)?.unwrap_or_default().now_ms)
    }

    pub fn needs_sweep(&self, now_ms: u64, retention_ms: u64) -> Fallible<bool> {
        // A new leader's clock goes on from the log's, so that must not be far behind while anything ages.
        let is_behind = now_ms > self.clock_ms()? + (retention_ms / 16).min(MOST_CLOCK_LAG_MS);
        Ok(first_expired(&self.0, 0, now_ms, retention_ms)?.is_some()
            || is_behind && FINISHED.first_in(&self.0, 0, u128::MAX)?.is_some()
            || now_ms > self.clock_ms()? + MOST_DEADLINE_LAG_MS
                && BEGAN.first_in(&self.0, 0, u128::MAX)?.is_some()
            || !idle_code(&self.0, now_ms)?.is_empty())
    }
}
