//! Saved jobs in the replicated state.
//!
//! Job ids are random, so only a small index is keyed by them. Bodies are keyed by serial number, which
//! keeps writes on few pages and results in the order of their expiry.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopstep_protocol::saved::{JobStatus, SavedResult};
use hopstep_protocol::{Blob, BlobId, JobId, PeerId};
use parking_lot::RwLockReadGuard;
use serde::{Deserialize, Serialize};

use super::Fallible;
use super::rows::Rows;
use super::subtable::Subtable;
use crate::command::{Effect, Packed, Request, Work};

const INDEX: Subtable<Stage> = Subtable::tagged(b'i');
/// By owner, then serial.
const PENDING: Subtable<Pending> = Subtable::tagged(b'p');
const RESULTS: Subtable<SavedResult> = Subtable::tagged(b'r');
/// Under the same serial as the result: its job, and when it was saved.
const FINISHED: Subtable<(JobId, u64)> = Subtable::tagged(b'f');
const CODE: Subtable<Blob> = Subtable::tagged(b'c');
const USES: Subtable<Uses> = Subtable::tagged(b'u');
const CLOCK: Subtable<Clock> = Subtable::tagged(b'T');

/// Code outlasts its last job by this long, so that the next need not bring it again.
const IDLE_CODE_MS: u64 = 60_000;
/// What a job's keys and index rows are taken to cost.
const ROW_BYTES: u64 = 96;
const MOST_CLOCK_LAG_MS: u64 = 60_000;
const RESULTS_PER_SWEEP: usize = 10_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Stage {
    Pending { owner: PeerId, serial: u64 },
    Done { serial: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pending {
    pub packed: Packed,
    pub takeovers: u32,
}

#[derive(Serialize, Deserialize)]
struct Uses {
    jobs: u64,
    last_ms: u64,
}

/// The group's clock, which starts at 0.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Clock {
    /// The latest time that a command has carried.
    now_ms: u64,
    /// Results up to this serial bear a wall clock's time, which may be anything. They count as saved at 0.
    started_after: u64,
}

/// Summed over a batch, as its jobs mostly share their code.
type UseChanges = BTreeMap<BlobId, i64>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    last_serial: u64,
    pub used_bytes: u64,
}

fn job_key(job: JobId) -> u128 {
    u128::from_be_bytes(job.0.to_bytes())
}

fn code_key(blob: BlobId) -> u128 {
    u128::from_be_bytes(blob.0)
}

fn pending_key(owner: PeerId, serial: u64) -> u128 {
    u128::from(owner.0) << 64 | u128::from(serial)
}

/// The owner's first job past this serial.
fn next_pending(rows: &Rows, owner: PeerId, after: u64) -> Fallible<Option<(u64, Pending)>> {
    let first =
        PENDING.first_in(rows, pending_key(owner, after.saturating_add(1)), pending_key(owner, u64::MAX))?;
    Ok(first.map(|(key, pending)| (key as u64, pending)))
}

fn first_expired(rows: &Rows, from: u128, now_ms: u64, retention_ms: u64) -> Fallible<Option<(u128, JobId)>> {
    let first = FINISHED.first_in(rows, from, u128::MAX)?;
    let started_after = CLOCK.get(rows, 0)?.unwrap_or_default().started_after;
    let expired = first.filter(|(serial, (_, stamp))| {
        let saved_ms = if *serial <= started_after.into() { 0 } else { *stamp };
        saved_ms.saturating_add(retention_ms) < now_ms
    });
    Ok(expired.map(|(key, (job, _))| (key, job)))
}

fn all_uses(rows: &Rows) -> Fallible<Vec<(u128, Uses)>> {
    let (mut all, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next
        && let Some((key, uses)) = USES.first_in(rows, from, u128::MAX)?
    {
        all.push((key, uses));
        next = key.checked_add(1);
    }
    Ok(all)
}

fn idle_code(rows: &Rows, now_ms: u64) -> Fallible<Vec<u128>> {
    let is_idle = |uses: &Uses| uses.jobs == 0 && uses.last_ms + IDLE_CODE_MS < now_ms;
    Ok(all_uses(rows)?.into_iter().filter(|(_, uses)| is_idle(uses)).map(|(key, _)| key).collect())
}

/// The jobs, while entries are applied.
pub struct Jobs<'a> {
    pub rows: &'a mut Rows,
    pub tally: &'a mut Tally,
}

impl Jobs<'_> {
    pub fn start_clock(&mut self) -> Fallible<()> {
        if CLOCK.get(self.rows, 0)?.is_none() {
            CLOCK.put(self.rows, 0, &Clock { now_ms: 0, started_after: self.tally.last_serial })?;
            for (key, uses) in all_uses(self.rows)? {
                USES.put(self.rows, key, &Uses { last_ms: 0, ..uses })?;
            }
        }
        Ok(())
    }

    /// Gives the time at which a command counts. That never goes back, so results expire in the order of their serials.
    fn advance_clock(&mut self, now_ms: u64) -> Fallible<u64> {
        let Some(clock) = CLOCK.get(self.rows, 0)? else { return Ok(now_ms) };
        let now_ms = now_ms.max(clock.now_ms);
        CLOCK.put(self.rows, 0, &Clock { now_ms, ..clock })?;
        Ok(now_ms)
    }

    pub fn apply(&mut self, work: Work, now_ms: u64) -> Fallible<Vec<Effect>> {
        let now_ms = self.advance_clock(now_ms)?;
        for blob in &work.blobs {
            if USES.get(self.rows, code_key(blob.id))?.is_none() {
                self.tally.used_bytes += CODE.put(self.rows, code_key(blob.id), blob)?;
                USES.put(self.rows, code_key(blob.id), &Uses { jobs: 0, last_ms: now_ms })?;
            }
        }
        let mut uses = UseChanges::new();
        let effects = work.requests.into_iter().map(|request| match request {
            Request::Save(packed) => self.save(work.asker, *packed, &mut uses),
            Request::Find(_) => Ok(Effect::Nothing),
            Request::Finish(job, result) => self.finish(job, &result, now_ms, &mut uses),
            Request::Mark(job, marker) => self.mark(job, marker),
        });
        let effects = effects.collect::<Fallible<_>>()?;
        for (blob, change) in uses {
            let jobs = USES.get(self.rows, code_key(blob))?.ok_or("a job's code is missing")?.jobs;
            USES.put(
                self.rows,
                code_key(blob),
                &Uses { jobs: jobs.saturating_add_signed(change), last_ms: now_ms },
            )?;
        }
        Ok(effects)
    }

    fn save(&mut self, owner: PeerId, packed: Packed, uses: &mut UseChanges) -> Fallible<Effect> {
        if INDEX.get(self.rows, job_key(packed.id()))?.is_some() {
            return Ok(Effect::Nothing);
        }
        for blob in &packed.blobs {
            if !uses.contains_key(blob) && USES.get(self.rows, code_key(*blob))?.is_none() {
                return Ok(Effect::NeedsCode);
            }
        }
        packed.blobs.iter().for_each(|blob| *uses.entry(*blob).or_default() += 1);
        self.tally.used_bytes += ROW_BYTES;
        self.put_pending(owner, &Pending { packed, takeovers: 0 })?;
        Ok(Effect::Stored)
    }

    fn finish(
        &mut self,
        job: JobId,
        result: &SavedResult,
        now_ms: u64,
        uses: &mut UseChanges,
    ) -> Fallible<Effect> {
        let Some((key, pending)) = find_pending(self.rows, job)? else { return Ok(Effect::Nothing) };
        self.tally.used_bytes -= PENDING.remove(self.rows, key)?;
        pending.packed.blobs.iter().for_each(|blob| *uses.entry(*blob).or_default() -= 1);
        let serial = self.next_serial();
        self.tally.used_bytes += RESULTS.put(self.rows, serial.into(), result)?;
        FINISHED.put(self.rows, serial.into(), &(job, now_ms))?;
        INDEX.put(self.rows, job_key(job), &Stage::Done { serial })?;
        Ok(Effect::Stored)
    }

    fn mark(&mut self, job: JobId, marker: Option<Bytes>) -> Fallible<Effect> {
        if let Some((key, mut pending)) = find_pending(self.rows, job)? {
            pending.packed.job.marker = marker;
            self.tally.used_bytes -= PENDING.remove(self.rows, key)?;
            self.tally.used_bytes += PENDING.put(self.rows, key, &pending)?;
        }
        Ok(Effect::Nothing)
    }

    /// Deals all of `owner`'s jobs out to `successors`, and returns those who got any.
    pub fn reassign<'h>(&mut self, owner: PeerId, successors: &'h [PeerId]) -> Fallible<&'h [PeerId]> {
        let (mut dealt, mut after) = (0, 0);
        for successor in successors.iter().cycle() {
            let Some((serial, mut pending)) = next_pending(self.rows, owner, after)? else { break };
            after = serial;
            self.tally.used_bytes -= PENDING.remove(self.rows, pending_key(owner, serial))?;
            pending.takeovers = pending.takeovers.saturating_add(1);
            self.put_pending(*successor, &pending)?;
            dealt += 1;
        }
        Ok(&successors[..dealt.min(successors.len())])
    }

    pub fn owns_any(&self, owner: PeerId) -> Fallible<bool> {
        Ok(next_pending(self.rows, owner, 0)?.is_some())
    }

    pub fn sweep(&mut self, now_ms: u64, retention_ms: u64) -> Fallible<()> {
        let (now_ms, mut from) = (self.advance_clock(now_ms)?, 0);
        for _ in 0..RESULTS_PER_SWEEP {
            let Some((key, job)) = first_expired(self.rows, from, now_ms, retention_ms)? else { break };
            from = key;
            FINISHED.remove(self.rows, key)?;
            INDEX.remove(self.rows, job_key(job))?;
            self.tally.used_bytes -= RESULTS.remove(self.rows, key)? + ROW_BYTES;
        }
        for key in idle_code(self.rows, now_ms)? {
            USES.remove(self.rows, key)?;
            self.tally.used_bytes -= CODE.remove(self.rows, key)?;
        }
        Ok(())
    }

    fn put_pending(&mut self, owner: PeerId, pending: &Pending) -> Fallible<()> {
        let serial = self.next_serial();
        self.tally.used_bytes += PENDING.put(self.rows, pending_key(owner, serial), pending)?;
        INDEX.put(self.rows, job_key(pending.packed.id()), &Stage::Pending { owner, serial })?;
        Ok(())
    }

    fn next_serial(&mut self) -> u64 {
        self.tally.last_serial += 1;
        self.tally.last_serial
    }
}

fn find_pending(rows: &Rows, job: JobId) -> Fallible<Option<(u128, Pending)>> {
    let Some(Stage::Pending { owner, serial }) = INDEX.get(rows, job_key(job))? else { return Ok(None) };
    let key = pending_key(owner, serial);
    Ok(PENDING.get(rows, key)?.map(|pending| (key, pending)))
}

/// The jobs as they stand. Applying waits until it is dropped.
pub struct Lookup<'m>(pub(super) RwLockReadGuard<'m, Rows>);

impl Lookup<'_> {
    pub fn status(&self, job: JobId) -> Fallible<JobStatus> {
        Ok(match INDEX.get(&self.0, job_key(job))? {
            None => JobStatus::Unknown,
            Some(Stage::Pending { owner, .. }) => JobStatus::Running { owner },
            Some(Stage::Done { serial }) => {
                JobStatus::Done(RESULTS.get(&self.0, serial.into())?.ok_or("a result is missing")?)
            }
        })
    }

    pub fn pending(&self, job: JobId) -> Fallible<Option<Pending>> {
        Ok(find_pending(&self.0, job)?.map(|(_, pending)| pending))
    }

    /// The owner's first job past this serial, with its own serial.
    pub fn next_pending(&self, owner: PeerId, after: u64) -> Fallible<Option<(u64, Pending)>> {
        next_pending(&self.0, owner, after)
    }

    pub fn code(&self, blob: BlobId) -> Fallible<Blob> {
        Ok(CODE.get(&self.0, code_key(blob))?.ok_or("a job's code is missing")?)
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
            || !idle_code(&self.0, now_ms)?.is_empty())
    }
}
