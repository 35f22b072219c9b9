//! A sum over the jobs and their results, by which replicas see that their states have parted (journal/3201).

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::*;
use crate::command::LogId;

/// From format 10, as is the next.
const SUM: Subtable<u64> = Subtable::tagged(b'D');
const DIGEST: Subtable<Digest> = Subtable::tagged(b'G');

/// The sum as of the last entry with which a leader began to serve, or a voter had caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub at: LogId,
    sum: u64,
}

impl Digest {
    pub fn read(rows: &Rows) -> Fallible<Option<Self>> {
        DIGEST.get(rows, 0)
    }

    pub fn take(rows: &mut Rows, at: LogId) -> Fallible<()> {
        DIGEST.put(rows, 0, &Self { at, sum: SUM.get(rows, 0)?.unwrap_or(0) }).map(drop)
    }

    pub fn forget(rows: &mut Rows) -> Fallible<()> {
        DIGEST.remove(rows, 0).map(drop)
    }
}

pub(super) fn of_job(job: JobId) -> u64 {
    xxh3_64(&job.0.to_bytes())
}

/// Two runs of a job end at different times, so a long result need not be read to its end.
pub(super) fn of_result(rows: &Rows, serial: u128) -> Fallible<u64> {
    let (job, stamp) = FINISHED.get(rows, serial)?.ok_or("a result is missing")?;
    let hash = |start: &[u8]| xxh3_64_with_seed(start, of_job(job) ^ stamp);
    Ok(rows.read_start(&RESULTS.key(serial), hash)?.ok_or("a result is missing")?)
}

/// Puts a part in the sum, or takes it out again.
pub(super) fn toggle(rows: &mut Rows, part: u64) -> Fallible<()> {
    SUM.put(rows, 0, &(SUM.get(rows, 0)?.unwrap_or(0) ^ part)).map(drop)
}

/// Formats 1 to 9 kept no sum.
pub fn add_up(rows: &mut Rows) -> Fallible<()> {
    if SUM.get(rows, 0)?.is_none() {
        SUM.put(rows, 0, &sum_of(rows)?)?;
    }
    Ok(())
}

fn sum_of(rows: &Rows) -> Fallible<u64> {
    let (mut sum, mut from) = (0, 0);
    while let Some((key, owned)) = OWNED.first_in(rows, from, u128::MAX)? {
        (sum, from) = (sum ^ of_job(owned.job), key + 1);
    }
    from = 0;
    while let Some((serial, (job, _))) = FINISHED.first_in(rows, from, u128::MAX)? {
        (sum, from) = (sum ^ of_job(job) ^ of_result(rows, serial)?, serial + 1);
    }
    Ok(sum)
}

#[cfg(test)]
impl Lookup<'_> {
    /// As it is kept, and as a store of an earlier format would get it.
    pub fn sums(&self) -> [u64; 2] {
        [SUM.get(&self.0, 0).unwrap().unwrap(), sum_of(&self.0).unwrap()]
    }
}
