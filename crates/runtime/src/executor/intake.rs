//! How many jobs a busy node has under way.
//!
//! Each parent that waits needs a process. If a backlog of jobs all started, the forks would slow their children,
//! so that more parents would wait, and more be forked. So a busy node starts a job only as another one ends.

use std::time::Duration;

use hopstep_protocol::Ticket;

use super::{running, slots};
use crate::lanes::LaneId;
use crate::{Host, Runtime};

/// So many keep a slot busy through their round trips. Clients share them evenly.
const JOBS_PER_SLOT: usize = 4;
/// An older job waits for something else than a turn, and no longer counts.
const YOUNG_FOR: Duration = Duration::from_secs(2);
/// Past the limit each slot still starts a job this often, as it may be the one that the others wait for.
const GAP_WHILE_BUSY: Duration = Duration::from_millis(250);
const GAP: Duration = Duration::from_millis(10);
/// The share of its slots that a busy node has lately used.
const BUSY: f32 = 0.7;

struct Start {
    ticket: Ticket,
    client: u64,
    at: Duration,
}

/// The top-level tasks that have lately started here and are likely to wait, oldest first. Some may have ended.
#[derive(Default)]
pub struct Intake(Vec<Start>);

/// For an attempt that is likely to wait, whether it would count as a job.
pub(super) fn begins_job(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    attempt.spec.depth == 0 && attempt.lane().is_production() && !running::is_shared(rt, attempt)
}

pub(super) fn note_job(rt: &mut Runtime<impl Host>, ticket: Ticket, lane: LaneId) {
    let LaneId::Client(client) = lane else { return };
    let mut starts = std::mem::take(&mut rt.executor.intake.0);
    starts.retain(|start| start.ticket != ticket && is_under_way(rt, start));
    starts.push(Start { ticket, client, at: rt.now });
    rt.executor.intake.0 = starts;
}

fn is_under_way(rt: &Runtime<impl Host>, start: &Start) -> bool {
    rt.now < start.at + YOUNG_FOR && rt.executor.attempts.contains_key(&start.ticket)
}

/// Whether this client's next job has to wait.
pub(super) fn has_jobs_enough(rt: &Runtime<impl Host>, client: u64) -> bool {
    let (starts, most) = (&rt.executor.intake.0, hopstep_protocol::x!("XJOBS", 4) as usize * rt.slots as usize);
    let Some(last) = starts.last().filter(|_| starts.len() >= most) else { return false };
    let in_use: f32 = rt.lanes.active().map(|(_, usage)| usage.recent).sum();
    // Tasks that ask for less than a CPU fill no slot, however many of them run.
    let is_busy = in_use >= BUSY * rt.slots as f32
        && slots::busy_in_production(rt).all(|(_, worker)| worker.milli_cpus >= 1000);
    if rt.now >= last.at + if is_busy { GAP_WHILE_BUSY } else { GAP } / rt.slots.max(1) {
        return false;
    }
    let mut clients: Vec<_> = starts.iter().filter(|it| is_under_way(rt, it)).map(|it| it.client).collect();
    let (all, own) = (clients.len(), clients.iter().filter(|other| **other == client).count());
    clients.sort_unstable();
    clients.dedup();
    all >= most && own * clients.len() >= most
}
