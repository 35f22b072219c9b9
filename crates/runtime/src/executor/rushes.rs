//! In a rush, a node starts a job only if it can expect to end that in time.
//!
//! Jobs under way share the slots, so each takes as long as the node needs to end that many. If that is near their
//! deadline all are late, and each late parent costs a fork. See journal/2880-jobs-that-can-end-in-time.md.

use std::time::Duration;

use hopstep_protocol::Ticket;
use rustc_hash::FxHashMap;

use super::deadlines;
use super::shares::Share;
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A job needs this many times the mean, as jobs differ in size.
const MARGIN: f32 = 3.0;
/// About how far back the jobs that have ended count.
const MEMORY: Duration = Duration::from_secs(1);
/// An idle slot starts a job regardless, but first gives the last one's children this long to come.
const GAP: Duration = Duration::from_millis(10);

/// Each client's jobs that joined a rush and are likely to wait.
#[derive(Default)]
pub struct Rushes(FxHashMap<LaneId, Jobs>);

#[derive(Default)]
struct Jobs {
    under_way: Vec<Ticket>,
    last_start: Duration,
    /// How many a second have lately ended in time, as of `last_end`.
    rate: f32,
    last_end: Duration,
}

impl Jobs {
    fn rate_at(&self, now: Duration) -> f32 {
        self.rate * (-(now - self.last_end).div_duration_f32(MEMORY)).exp()
    }
}

/// Whether the lane's first attempt has to stay in the queue. It is a rushed job, and likely to wait.
#[cold]
pub(super) fn holds_back(rt: &mut Runtime<impl Host>, ticket: Ticket, share: &Share, has_slot: bool) -> bool {
    // Not the time that is left, or an old job that has its turn would keep the new ones behind it.
    let Some(deadline) = rt.executor[&ticket].spec.call.options.deadline else { return false };
    let (none, now) = (Jobs::default(), rt.now);
    let jobs = rt.executor.rushes.0.get(&share.lane).unwrap_or(&none);
    // Until some have ended, each slot is taken to end one a second.
    let takes = (jobs.under_way.len() + 1) as f32 / (jobs.rate_at(now) + rt.slots as f32);
    // The jobs of a client that is below its share do not wait for each other.
    let is_held = MARGIN * takes > deadline.as_secs_f32() && (!share.is_light() || share.has_all(rt.slots));
    let due = jobs.last_start + GAP / rt.slots.max(1);
    if is_held && has_slot && now < due {
        rt.timers.set(Alarm::Balance, due);
    }
    is_held && (!has_slot || now < due)
}

/// For such an attempt, as it is offered to a worker.
#[cold]
pub(super) fn note_start(rt: &mut Runtime<impl Host>, ticket: Ticket, lane: LaneId) {
    let (rushes, now) = (&mut rt.executor.rushes.0, rt.now);
    if !rushes.contains_key(&lane) {
        rushes.retain(|_, jobs| !jobs.under_way.is_empty() || now < jobs.last_start + 10 * MEMORY);
    }
    let jobs = rushes.entry(lane).or_default();
    jobs.under_way.push(ticket);
    jobs.last_start = now;
}

/// For a rushed attempt that is leaving its worker.
#[cold]
pub(super) fn note_left(rt: &mut Runtime<impl Host>, ticket: Ticket, has_blocked: bool) {
    let has_ended_in_time = has_blocked && !deadlines::is_late(rt, ticket);
    let Some(jobs) = rt.executor.rushes.0.values_mut().find(|it| it.under_way.contains(&ticket)) else {
        return;
    };
    jobs.under_way.retain(|other| *other != ticket);
    if has_ended_in_time {
        (jobs.rate, jobs.last_end) = (jobs.rate_at(rt.now) + 1.0 / MEMORY.as_secs_f32(), rt.now);
    }
}
