//! A task that is given a deadline's error takes its process with it.
//!
//! So a job that is late for a slow import would end at least as many warm processes as it makes. While that goes on,
//! a warm process is kept from tasks above the one that it last ran, and the service warms up from its leaves.
//! See journal/3803-a-service-that-never-warmed-up.md.

use std::cmp::Reverse;
use std::time::Duration;

use hopstep_protocol::{Failure, Outcome, Ticket, WorkerId};

use super::Attempt;
use super::deadlines::time_left;
use crate::agent::Records;
use crate::lanes::LaneId;
use crate::workers::Worker;
use crate::{Host, Runtime, workers};

const LATELY: Duration = Duration::from_secs(60);

/// The lanes whose tasks have lately been late beside a slow import, and until when that counts.
#[derive(Default)]
pub(super) struct LateReaders(Vec<(LaneId, Duration)>);

/// Call this before the attempt is given an error. A deadline's comes out of any wait, as an interrupt does, so no later
/// task may find what it leaves half done.
pub fn retire_late_reader(rt: &mut Runtime<impl Host>, ticket: Ticket, error: &Outcome) {
    let Some(left) = time_left(rt, ticket) else { return };
    let attempt = &rt.executor[&ticket];
    let is_late = left.is_zero() || matches!(error, Outcome::Failed(Failure::Late, _));
    let Some(id) = attempt.worker().filter(|_| is_late) else { return };
    let (lane, waited) = (attempt.lane(), rt.now - attempt.arrived);
    let was_slow = |it: &Worker| {
        let import = &it.slow_import;
        it.lane == lane && rt.now < import.end + LATELY && import.end - import.start > waited / 2
    };
    if rt.workers.values().any(was_slow) {
        let lanes = &mut rt.executor.late_readers.0;
        lanes.retain(|(other, until)| *other != lane && rt.now < *until);
        lanes.push((lane, rt.now + LATELY));
    }
    workers::drain(rt, id);
}

impl LateReaders {
    #[inline]
    pub fn concern(&self, attempt: &Attempt<impl Records>, now: Duration) -> bool {
        attempt.due.is_some() && self.0.iter().any(|(lane, until)| *lane == attempt.lane() && now < *until)
    }
}

/// The idle worker for a task of this depth in such a lane.
pub(super) fn choose<'w>(
    idle: impl Iterator<Item = (WorkerId, &'w Worker)>,
    depth: u32,
) -> Option<(WorkerId, &'w Worker)> {
    let warm_for = |it: &Worker| (!it.slow_import.is_empty()).then_some(it.depth);
    idle.filter(|(_, it)| warm_for(it) <= Some(depth)).min_by_key(|(_, it)| Reverse(warm_for(it)))
}
