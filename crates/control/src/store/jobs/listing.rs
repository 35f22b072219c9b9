//! A small row for each saved job, in the order in which they were saved (journal/2740).
//!
//! Every unfinished job has one, whichever format saved it. A job that formats 1 to 8 finished has only its result.

use std::time::Duration;

use hopstep_protocol::saved::{JobRow, JobState, Page, Search, clipped};
use hopstep_protocol::{Failure, Labels, Outcome};

use super::*;
use crate::store::decode;

/// By the serial that each job was saved under. From format 9, as are the next two.
pub(super) const LISTED: Subtable<Listed> = Subtable::tagged(b'l');
/// Under the same serial as the result.
pub(super) const ENDED: Subtable<Ended> = Subtable::tagged(b'e');
/// It is there once every unfinished job is in `LISTED`.
const ALL_LISTED: Subtable<bool> = Subtable::tagged(b'9');

#[derive(Serialize, Deserialize)]
pub(super) struct Listed {
    job: JobId,
    pub user: Option<String>,
    key: Option<String>,
    function: Option<String>,
    labels: BTreeMap<String, String>,
    pub retry: Option<Retry>,
    /// With its time by the group's clock.
    end: Option<(u64, Ending)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Retry {
    pub of: JobId,
    /// The job whose id was made from the key.
    pub first: JobId,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Ending {
    Succeeded,
    Failed(Option<String>),
    Cancelled(Option<String>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ended {
    /// Its key in `LISTED`.
    pub place: u64,
    pub kept: Option<Kept>,
}

/// A failed job's call: its key in `BODIES`, and its code.
pub(super) type Kept = (u128, Vec<BlobId>);

/// As in "KeyError: 'NOK'".
pub fn error_of(outcome: &Outcome) -> Option<String> {
    let (kind, message) = match outcome {
        Outcome::Value(_) => return None,
        Outcome::Raised(error) => hopstep_pickled::raised(&error.bytes).map(|it| (it.kind, it.message))?,
        Outcome::Failed(failure, why) => (failure.exception_name().into(), why.clone()),
    };
    Some(clipped(&if message.is_empty() { kind } else { format!("{kind}: {message}") }))
}

pub(super) fn ending_of(outcome: &Outcome, error: Option<String>) -> Ending {
    match outcome {
        Outcome::Value(_) => Ending::Succeeded,
        Outcome::Failed(Failure::Cancelled, _) => Ending::Cancelled(error),
        _ => Ending::Failed(error),
    }
}

/// A job's key in `LISTED`, from its key in `BODIES`.
pub(super) fn place_of(body: u128) -> u128 {
    (body as u64).into()
}

/// The row counts against the store's limit only once its job has ended. So it makes no difference which
/// release has applied an earlier format's entry.
pub(super) fn list(
    rows: &mut Rows,
    body: u128,
    packed: &Packed,
    key: Option<&str>,
    retry: Option<Retry>,
) -> Fallible<()> {
    let call = &packed.job.call;
    // A stored blob begins with its id and its functions' names.
    let names = rows.read_start(&CODE.key(code_key(call.function.group)), decode::<(BlobId, Vec<String>)>)?;
    let name = names.and_then(|names| names.ok()?.1.into_iter().nth(call.function.index as usize));
    let listed = Listed {
        job: packed.id(),
        user: packed.job.known_user().map(Into::into),
        key: key.map(clipped),
        function: call.options.name.as_deref().or(name.as_deref()).map(clipped),
        labels: call.options.labels().to_map(),
        retry,
        end: None,
    };
    LISTED.put(rows, place_of(body), &listed).map(drop)
}

/// For a store or a backup of formats 1 to 8.
pub fn list_unfinished(rows: &mut Rows) -> Fallible<()> {
    let mut next = ALL_LISTED.get(rows, 0)?.is_none().then_some(0);
    while let Some(from) = next
        && let Some((key, owned)) = OWNED.first_in(rows, from, u128::MAX)?
    {
        list(rows, owned.body, &body_of(rows, &owned)?.packed, None, None)?;
        next = key.checked_add(1);
    }
    ALL_LISTED.put(rows, 0, &true).map(drop)
}

impl Jobs<'_> {
    pub(super) fn list_end(
        &mut self,
        serial: u64,
        body: u128,
        kept: Option<Kept>,
        end: (u64, Ending),
    ) -> Fallible<()> {
        let listed = Listed { end: Some(end), ..listed_at(self.rows, place_of(body))? };
        self.tally.used_bytes += LISTED.put(self.rows, place_of(body), &listed)?;
        self.tally.used_bytes += ENDED.put(self.rows, serial.into(), &Ended { place: body as u64, kept })?;
        Ok(())
    }
}

pub(super) fn listed_at(rows: &Rows, place: u128) -> Fallible<Listed> {
    Ok(LISTED.get(rows, place)?.ok_or("a job's listing is missing")?)
}

/// What is known of the job whose result an earlier format stored under this serial. It reads no large result whole.
fn listed_by_result(rows: &Rows, serial: u128) -> Fallible<Listed> {
    let ending = rows.read_start(&RESULTS.key(serial), |start| match start {
        // The first variant of a stored outcome is a value.
        [0, ..] => Ending::Succeeded,
        _ => {
            decode(start).map(Outcome::load).map_or(Ending::Failed(None), |it| ending_of(&it, error_of(&it)))
        }
    })?;
    let (ending, (job, stamp)) = ending.zip(FINISHED.get(rows, serial)?).ok_or("a result is missing")?;
    let (user, end) = (USERS.get(rows, serial)?, Some((saved_ms(rows, serial, stamp)?, ending)));
    Ok(Listed { job, user, key: None, function: None, labels: BTreeMap::new(), retry: None, end })
}

pub(super) fn find(rows: &Rows, job: JobId) -> Fallible<Option<(Listed, Option<Kept>)>> {
    Ok(Some(match INDEX.get(rows, job_key(job))? {
        None => return Ok(None),
        Some(Stage::Pending { .. }) => {
            let (_, owned) = find_owned(rows, job)?.ok_or("a job is missing")?;
            (listed_at(rows, place_of(owned.body))?, None)
        }
        Some(Stage::Done { serial }) => match ENDED.get(rows, serial.into())? {
            Some(Ended { place, kept }) => (listed_at(rows, place.into())?, kept),
            None => (listed_by_result(rows, serial.into())?, None),
        },
    }))
}

impl Listed {
    pub(super) fn state(&self) -> JobState {
        match self.end {
            None => JobState::Running,
            Some((_, Ending::Succeeded)) => JobState::Succeeded,
            Some((_, Ending::Failed(_))) => JobState::Failed,
            Some((_, Ending::Cancelled(_))) => JobState::Cancelled,
        }
    }

    pub(super) fn into_row(self, rows: &Rows, now_ms: u64) -> Fallible<JobRow> {
        let (state, Self { job, user, key, function, labels, retry, end }) = (self.state(), self);
        let labels =
            Labels::new(labels.iter().map(|(key, value)| (&key[..], &value[..]))).unwrap_or_default();
        let age = end.as_ref().map(|(at_ms, _)| Duration::from_millis(now_ms.saturating_sub(*at_ms)));
        let (error, retried_as) = match end {
            Some((_, Ending::Failed(error) | Ending::Cancelled(error))) => {
                (error, INDEX.get(rows, job_key(job.retried()))?.map(|_| job.retried()))
            }
            _ => (None, None),
        };
        let retry_of = retry.map(|it| it.of);
        Ok(JobRow { job, user, key, function, labels, state, error, age, retry_of, retried_as })
    }
}

impl Lookup<'_> {
    /// Goes through this many more jobs from the page's `next`, and adds those that the search keeps.
    pub fn add_to_page(&self, page: &mut Page, search: &Search, jobs: usize, now_ms: u64) -> Fallible<()> {
        let (rows, Some(from)) = (&self.0, page.next.map(u128::from)) else { return Ok(()) };
        // Results expire in order, so those of earlier formats all come before the first in `ENDED`.
        let last_old = ENDED.first_in(rows, 0, u128::MAX)?.map_or(u128::MAX, |(first, _)| first - 1);
        let (mut new, mut old) = (LISTED.last_key(rows, from)?, FINISHED.last_key(rows, from.min(last_old))?);
        for _ in 0..jobs {
            // Serials start at 1.
            let Some(serial) = new.max(old) else { break };
            let listed = if new > old {
                new = LISTED.last_key(rows, serial - 1)?;
                listed_at(rows, serial)?
            } else {
                old = FINISHED.last_key(rows, serial - 1)?;
                listed_by_result(rows, serial)?
            };
            page.rows.extend(Some(listed.into_row(rows, now_ms)?).filter(|row| search.keeps(row)));
        }
        page.next = new.max(old).map(|serial| serial as u64);
        Ok(())
    }
}
