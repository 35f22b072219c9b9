//! Saved jobs in the replicated state.
//!
//! Job ids are random, so only a small index is keyed by them. Bodies are keyed by serial number, which
//! keeps writes on few pages and results in the order of their expiry.

mod digest;
mod listing;
mod lookup;
mod retrying;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hopstep_protocol::saved::{Naming, Retries, SavedResult};
use hopstep_protocol::stored::{self, Stored};
use hopstep_protocol::{Blob, BlobId, JobId, PeerId};
use serde::{Deserialize, Serialize};

pub use self::digest::{Digest, add_up};
use self::listing::{ENDED, LISTED};
pub use self::listing::{error_of, list_unfinished};
pub use self::lookup::Lookup;
use self::retrying::{HELD, job_of_key};
use super::Fallible;
use super::rows::Rows;
use super::subtable::Subtable;
use crate::command::{Effect, Packed, Request, Work};

const INDEX: Subtable<Stage> = Subtable::tagged(b'i');
/// Unfinished jobs, by owner and then serial.
const OWNED: Subtable<Owned> = Subtable::tagged(b'o');
/// Under the key that each had in `OWNED` at first. They stay put, so a takeover needs no room on the disk.
/// From format 9, a failed job's stays until its result expires.
const BODIES: Subtable<Body> = Subtable::tagged(b'p');
const RESULTS: Subtable<stored::SavedResult> = Subtable::tagged(b'r');
/// Under the same serial as the result: its job, and when it was saved.
const FINISHED: Subtable<(JobId, u64)> = Subtable::tagged(b'f');
/// Under that serial too. Results of formats 1 and 2 have none.
const USERS: Subtable<String> = Subtable::tagged(b'w');
/// When each unfinished job with a deadline was saved. One that has been debugged has none, as pauses do not count.
const BEGAN: Subtable<u64> = Subtable::tagged(b'd');
/// The `Retries` of each unfinished job that has had any. From format 9.
const RETRIES: Subtable<(u32, u32)> = Subtable::tagged(b'a');
/// The number of each member's last batch.
const BATCHES: Subtable<u64> = Subtable::tagged(b'b');
/// It is there once the rows are those of format 3.
const MIGRATED: Subtable<bool> = Subtable::tagged(b'3');
const CODE: Subtable<stored::Blob> = Subtable::tagged(b'c');
const USES: Subtable<Uses> = Subtable::tagged(b'u');
const CLOCK: Subtable<Clock> = Subtable::tagged(b'T');

/// Code outlasts its last job by this long, so that the next need not bring it again.
const IDLE_CODE_MS: u64 = 60_000;
/// What a job's keys and index rows are taken to cost.
const ROW_BYTES: u64 = 96;
const MOST_CLOCK_LAG_MS: u64 = 60_000;
/// While a deadline runs.
const MOST_DEADLINE_LAG_MS: u64 = 500;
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
    pub retries: Retries,
}

#[derive(Serialize, Deserialize)]
struct Body {
    packed: Packed,
    takeovers: u32,
}

#[derive(Serialize, Deserialize)]
struct Owned {
    job: JobId,
    body: u128,
    /// The body's own count is not kept up.
    takeovers: u32,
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

pub fn is_key_of_finished(key: &[u8]) -> bool {
    FINISHED.has_key(key)
}

pub fn is_key_of_unfinished(key: &[u8]) -> bool {
    OWNED.has_key(key)
}

/// The owner's first job past this serial.
fn next_owned(rows: &Rows, owner: PeerId, after: u64) -> Fallible<Option<(u64, Owned)>> {
    let first =
        OWNED.first_in(rows, pending_key(owner, after.saturating_add(1)), pending_key(owner, u64::MAX))?;
    Ok(first.map(|(key, owned)| (key as u64, owned)))
}

fn body_of(rows: &Rows, owned: &Owned) -> Fallible<Pending> {
    let Body { packed, .. } = BODIES.get(rows, owned.body)?.ok_or("a job is missing")?;
    let (attempts, used) = RETRIES.get(rows, job_key(owned.job))?.unwrap_or_default();
    Ok(Pending { packed, takeovers: owned.takeovers, retries: Retries { attempts, used } })
}

/// Formats 1 and 2 kept each body under its present owner, and had no `OWNED`.
pub fn migrate(rows: &mut Rows) -> Fallible<()> {
    let mut next = MIGRATED.get(rows, 0)?.is_none().then_some(0);
    while let Some(from) = next
        && let Some((body, Body { packed, takeovers })) = BODIES.first_in(rows, from, u128::MAX)?
    {
        OWNED.put(rows, body, &Owned { job: packed.id(), body, takeovers })?;
        next = body.checked_add(1);
    }
    MIGRATED.put(rows, 0, &true).map(drop)
}

/// When the result with this serial and stamp was saved, by the group's clock.
fn saved_ms(rows: &Rows, serial: u128, stamp: u64) -> Fallible<u64> {
    Ok(if serial <= CLOCK.get(rows, 0)?.unwrap_or_default().started_after.into() { 0 } else { stamp })
}

/// Whether an earlier release has stored a job with this one's key, which is or may be this user's.
fn is_stored_as_shared(rows: &Rows, job: JobId, user: &str) -> Fallible<bool> {
    let shared = job.for_user(user);
    Ok(match INDEX.get(rows, job_key(shared))? {
        Some(Stage::Done { serial }) => USERS.get(rows, serial.into())?.is_none_or(|theirs| theirs == user),
        _ => find_pending(rows, shared)?
            .is_some_and(|(_, pending)| pending.packed.job.known_user().is_none_or(|theirs| theirs == user)),
    })
}

fn first_expired(rows: &Rows, from: u128, now_ms: u64, retention_ms: u64) -> Fallible<Option<(u128, JobId)>> {
    let Some((serial, (job, stamp))) = FINISHED.first_in(rows, from, u128::MAX)? else { return Ok(None) };
    Ok((saved_ms(rows, serial, stamp)?.saturating_add(retention_ms) < now_ms).then_some((serial, job)))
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

    /// False if this or a later batch of the asker's has been applied.
    pub fn note_batch(&mut self, asker: PeerId, batch: u64) -> Fallible<bool> {
        let is_new = BATCHES.get(self.rows, asker.0.into())? < Some(batch);
        is_new.then(|| BATCHES.put(self.rows, asker.0.into(), &batch)).transpose()?;
        Ok(is_new)
    }

    pub fn forget_batches(&mut self, asker: PeerId) -> Fallible<()> {
        BATCHES.remove(self.rows, asker.0.into()).map(drop)
    }

    /// Entries of formats 1 and 2 are not `checked`. Another replica may have applied them as that release did.
    pub fn apply(&mut self, work: Work, now_ms: u64, checked: bool) -> Fallible<Vec<Effect>> {
        let now_ms = self.advance_clock(now_ms)?;
        for blob in &work.blobs {
            if USES.get(self.rows, code_key(blob.id))?.is_none() {
                if HELD.get(self.rows, code_key(blob.id))?.is_none() {
                    self.tally.used_bytes += CODE.put(self.rows, code_key(blob.id), &blob.store())?;
                }
                USES.put(self.rows, code_key(blob.id), &Uses { jobs: 0, last_ms: now_ms })?;
            }
        }
        let mut uses = UseChanges::new();
        let effects = work.requests.into_iter().map(|request| match request {
            Request::Save(packed)
                if checked && is_stored_as_shared(self.rows, packed.id(), &packed.job.user)? =>
            {
                Ok(Effect::Nothing)
            }
            Request::Save(packed) if INDEX.get(self.rows, job_key(packed.id()))?.is_some() => {
                Ok(Effect::Nothing)
            }
            Request::Submit(packed, naming)
                if job_of_key(self.rows, packed.id(), &packed.job.user)?.is_some()
                    || retrying::refusal(self.rows, packed.id(), &packed.job.user, naming.retry_of)?
                        .is_some() =>
            {
                Ok(Effect::Nothing)
            }
            Request::Save(packed) => self.save(work.asker, *packed, Naming::default(), now_ms, &mut uses),
            Request::Submit(packed, naming) => self.save(work.asker, *packed, naming, now_ms, &mut uses),
            Request::Find(_) | Request::Claim(_) | Request::Cancel(..) | Request::Describe(..) => {
                Ok(Effect::Nothing)
            }
            Request::Finish(job, _)
            | Request::End(job, ..)
            | Request::Mark(job, _)
            | Request::Retry { job, .. }
                if checked && owner_of(self.rows, job)? != Some(work.asker) =>
            {
                Ok(Effect::Nothing)
            }
            Request::Finish(job, result) => {
                let Some((_, body, _)) = self.finish(job, &result, now_ms, checked, &mut uses)? else {
                    return Ok(Effect::Nothing);
                };
                self.tally.used_bytes -= BODIES.remove(self.rows, body)?;
                LISTED.remove(self.rows, listing::place_of(body)).map(|_| Effect::Stored)
            }
            Request::End(job, result, error) => {
                let Some((serial, body, packed)) = self.finish(job, &result, now_ms, checked, &mut uses)?
                else {
                    return Ok(Effect::Nothing);
                };
                let kept = self.keep_if_failed(body, packed, &result.outcome)?;
                self.list_end(serial, body, kept, (now_ms, listing::ending_of(&result.outcome, error)))?;
                Ok(Effect::Stored)
            }
            Request::Mark(job, marker) => self.mark(job, marker),
            Request::Retry { job, attempt, retries_used, .. } => self.count_retry(job, attempt, retries_used),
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

    fn save(
        &mut self,
        owner: PeerId,
        packed: Packed,
        naming: Naming,
        now_ms: u64,
        uses: &mut UseChanges,
    ) -> Fallible<Effect> {
        for blob in &packed.blobs {
            if !uses.contains_key(blob) && USES.get(self.rows, code_key(*blob))?.is_none() {
                return Ok(Effect::NeedsCode);
            }
        }
        packed.blobs.iter().for_each(|blob| *uses.entry(*blob).or_default() += 1);
        self.tally.used_bytes += ROW_BYTES;
        let (job, serial) = (packed.id(), self.next_serial());
        let body = pending_key(owner, serial);
        let options = &packed.job.call.options;
        // Another replica may have applied an earlier format's entry as that release did.
        if options.deadline.is_some() && options.tenant.joins && packed.job.marker.is_none() {
            BEGAN.put(self.rows, job_key(job), &now_ms)?;
        }
        let retry = naming.retry_of.map(|old| self.take_over_key(old, &packed)).transpose()?;
        listing::list(self.rows, body, &packed, naming.key.as_deref(), retry)?;
        self.tally.used_bytes += BODIES.put(self.rows, body, &Body { packed, takeovers: 0 })?;
        self.put_owned(owner, serial, &Owned { job, body, takeovers: 0 })?;
        digest::toggle(self.rows, digest::of_job(job))?;
        Ok(Effect::Stored)
    }

    /// Gives the result's serial, and the body with its key, which is still there. `None` if the job is not running.
    fn finish(
        &mut self,
        job: JobId,
        result: &SavedResult,
        now_ms: u64,
        records_user: bool,
        uses: &mut UseChanges,
    ) -> Fallible<Option<(u64, u128, Packed)>> {
        let Some((key, owned)) = find_owned(self.rows, job)? else { return Ok(None) };
        let pending = body_of(self.rows, &owned)?;
        OWNED.remove(self.rows, key)?;
        if pending.packed.job.call.options.deadline.is_some() {
            BEGAN.remove(self.rows, job_key(job))?;
        }
        if pending.retries != Retries::default() {
            RETRIES.remove(self.rows, job_key(job))?;
        }
        pending.packed.blobs.iter().for_each(|blob| *uses.entry(*blob).or_default() -= 1);
        let serial = self.next_serial();
        self.tally.used_bytes += RESULTS.put(self.rows, serial.into(), &result.store())?;
        FINISHED.put(self.rows, serial.into(), &(job, now_ms))?;
        digest::toggle(self.rows, digest::of_result(self.rows, serial.into())?)?;
        if let Some(user) = pending.packed.job.known_user().filter(|_| records_user) {
            USERS.put(self.rows, serial.into(), &user.to_owned())?;
        }
        INDEX.put(self.rows, job_key(job), &Stage::Done { serial })?;
        Ok(Some((serial, owned.body, pending.packed)))
    }

    fn mark(&mut self, job: JobId, marker: Option<Bytes>) -> Fallible<Effect> {
        if let Some((key, Pending { mut packed, takeovers, .. })) = find_pending(self.rows, job)? {
            BEGAN.remove(self.rows, job_key(job))?;
            // A join only drops the start, for which a full disk has room.
            if std::mem::replace(&mut packed.job.marker, marker) != packed.job.marker {
                self.tally.used_bytes -= BODIES.remove(self.rows, key)?;
                self.tally.used_bytes += BODIES.put(self.rows, key, &Body { packed, takeovers })?;
            }
        }
        Ok(Effect::Nothing)
    }

    fn count_retry(&mut self, job: JobId, attempt: u32, retries_used: u32) -> Fallible<Effect> {
        if let Some((_, owned)) = find_owned(self.rows, job)? {
            let old = RETRIES.get(self.rows, job_key(job))?.unwrap_or_default();
            let attempts = attempt.saturating_sub(owned.takeovers).saturating_sub(1);
            let new = (attempts.max(old.0), retries_used.max(old.1));
            (new != old).then(|| RETRIES.put(self.rows, job_key(job), &new)).transpose()?;
        }
        Ok(Effect::Nothing)
    }

    /// Deals all of `owner`'s jobs out to `successors`, and returns those who got any.
    pub fn reassign<'h>(&mut self, owner: PeerId, successors: &'h [PeerId]) -> Fallible<&'h [PeerId]> {
        let (mut dealt, mut after) = (0, 0);
        for successor in successors.iter().cycle() {
            let Some((serial, owned)) = next_owned(self.rows, owner, after)? else { break };
            after = serial;
            OWNED.remove(self.rows, pending_key(owner, serial))?;
            let serial = self.next_serial();
            self.put_owned(
                *successor,
                serial,
                &Owned { takeovers: owned.takeovers.saturating_add(1), ..owned },
            )?;
            dealt += 1;
        }
        Ok(&successors[..dealt.min(successors.len())])
    }

    /// Drops what is known of the nodes and sessions of a backup's cluster, and returns the lives that own jobs.
    pub fn leave_cluster(&mut self) -> Fallible<Vec<PeerId>> {
        while let Some((asker, _)) = BATCHES.first_in(self.rows, 0, u128::MAX)? {
            BATCHES.remove(self.rows, asker)?;
        }
        let (mut owners, mut from) = (BTreeSet::new(), 0);
        while let Some((key, owned)) = OWNED.first_in(self.rows, from, u128::MAX)? {
            owners.extend(owner_of(self.rows, owned.job)?);
            if body_of(self.rows, &owned)?.packed.job.marker.is_some() {
                self.mark(owned.job, None)?;
            }
            from = key + 1;
        }
        Ok(owners.into_iter().collect())
    }

    pub fn owns_any(&self, owner: PeerId) -> Fallible<bool> {
        Ok(next_owned(self.rows, owner, 0)?.is_some())
    }

    pub fn sweep(&mut self, now_ms: u64, retention_ms: u64) -> Fallible<()> {
        let (now_ms, mut from) = (self.advance_clock(now_ms)?, 0);
        for _ in 0..RESULTS_PER_SWEEP {
            let Some((key, job)) = first_expired(self.rows, from, now_ms, retention_ms)? else { break };
            from = key;
            digest::toggle(self.rows, digest::of_job(job) ^ digest::of_result(self.rows, key)?)?;
            FINISHED.remove(self.rows, key)?;
            USERS.remove(self.rows, key)?;
            INDEX.remove(self.rows, job_key(job))?;
            self.tally.used_bytes -= RESULTS.remove(self.rows, key)? + ROW_BYTES;
            if let Some(ended) = ENDED.get(self.rows, key)? {
                self.let_go(job, &ended)?;
                self.tally.used_bytes -= ENDED.remove(self.rows, key)?;
                self.tally.used_bytes -= LISTED.remove(self.rows, ended.place.into())?;
            }
        }
        for key in idle_code(self.rows, now_ms)? {
            USES.remove(self.rows, key)?;
            if HELD.get(self.rows, key)?.is_none() {
                self.tally.used_bytes -= CODE.remove(self.rows, key)?;
            }
        }
        Ok(())
    }

    fn put_owned(&mut self, owner: PeerId, serial: u64, owned: &Owned) -> Fallible<()> {
        OWNED.put(self.rows, pending_key(owner, serial), owned)?;
        INDEX.put(self.rows, job_key(owned.job), &Stage::Pending { owner, serial })?;
        Ok(())
    }

    fn next_serial(&mut self) -> u64 {
        self.tally.last_serial += 1;
        self.tally.last_serial
    }
}

fn owner_of(rows: &Rows, job: JobId) -> Fallible<Option<PeerId>> {
    let Some(Stage::Pending { owner, .. }) = INDEX.get(rows, job_key(job))? else { return Ok(None) };
    Ok(Some(owner))
}

/// With its key in `BODIES`.
fn find_pending(rows: &Rows, job: JobId) -> Fallible<Option<(u128, Pending)>> {
    find_owned(rows, job)?.map(|(_, owned)| Ok((owned.body, body_of(rows, &owned)?))).transpose()
}

fn find_owned(rows: &Rows, job: JobId) -> Fallible<Option<(u128, Owned)>> {
    let Some(Stage::Pending { owner, serial }) = INDEX.get(rows, job_key(job))? else { return Ok(None) };
    let key = pending_key(owner, serial);
    Ok(OWNED.get(rows, key)?.map(|owned| (key, owned)))
}
