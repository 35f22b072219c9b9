//! How many jobs a busy node has under way.
//!
//! Each parent that waits needs a process. If a backlog of jobs all started, the forks would slow their children,
//! so that more parents would wait, and more be forked. So a busy node starts a job only as another one ends, and only
//! while few of its tasks wait. No child is ever held back. See journal/2642-a-bound-on-waiting-tasks.md.

use std::time::Duration;

use hopstep_protocol::Ticket;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{running, slots};
use crate::agent::{DebugAttempt, Records};
use crate::lanes::LaneId;
use crate::{Host, Runtime, objects};

/// So many keep a slot busy through their round trips. Clients share them evenly.
const JOBS_PER_SLOT: usize = 4;
/// An older job waits for something else than a turn, and no longer counts.
const YOUNG_FOR: Duration = Duration::from_secs(2);
/// Past the limit each slot still starts a job this often, as it may be the one that the others wait for.
const GAP_WHILE_BUSY: Duration = Duration::from_millis(250);
const GAP: Duration = Duration::from_millis(10);
/// The share of its slots that a busy node has lately used.
const BUSY: f32 = 0.7;

/// With more processes than this taking turns on a core, every task slows. Clients share them evenly.
const WAITING_PER_SLOT: usize = 12;
/// That holds only on a node that has lately used this share of its slots, as more jobs would get no more done.
const FULL: f32 = 0.9;
/// A task that began to wait earlier is taken to be asleep, which slows nobody.
const WAIT_COUNTS_FOR: Duration = Duration::from_secs(10);
/// As `GAP`, past that limit. The clients take turns.
const GAP_WHILE_FULL: Duration = Duration::from_secs(1);
/// The limit also holds while one of the client's large values arrives, as its new jobs would only come to wait too.
/// A stream of values keeps no job out for longer than this.
const LONGEST_COPY: Duration = Duration::from_secs(60);

struct Start {
    ticket: Ticket,
    client: u64,
    at: Duration,
}

#[derive(Default)]
pub struct Intake {
    /// The top-level tasks that have lately started here and are likely to wait, oldest first. Some may have ended.
    starts: Vec<Start>,
    /// The attempts that have blocked in a process of their own, each with its client and when it first did.
    waiting: FxHashMap<Ticket, (u64, Duration)>,
    /// When each client last began a job while many tasks waited.
    starts_while_full: FxHashMap<u64, Duration>,
}

impl Intake {
    pub(super) fn note_blocked(&mut self, ticket: Ticket, client: u64, now: Duration) {
        self.waiting.insert(ticket, (client, now));
    }

    pub(super) fn note_left(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }
}

/// For an attempt that is likely to wait, whether it would count as a job.
pub(super) fn begins_job(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    attempt.spec.depth == 0 && attempt.lane().is_production() && !running::is_shared(rt, attempt)
}

pub(super) fn note_job(rt: &mut Runtime<impl Host>, ticket: Ticket, lane: LaneId) {
    let LaneId::Client(client) = lane else { return };
    let mut starts = std::mem::take(&mut rt.executor.intake.starts);
    starts.retain(|start| start.ticket != ticket && is_under_way(rt, start));
    starts.push(Start { ticket, client, at: rt.now });
    let intake = &mut rt.executor.intake;
    intake.starts = starts;
    if intake.waiting.len() >= WAITING_PER_SLOT * rt.slots as usize {
        intake.starts_while_full.retain(|_, at| rt.now < *at + LONGEST_COPY);
        intake.starts_while_full.insert(client, rt.now);
    }
}

fn is_under_way(rt: &Runtime<impl Host>, start: &Start) -> bool {
    rt.now < start.at + YOUNG_FOR && rt.executor.attempts.contains_key(&start.ticket)
}

/// Whether this job has to wait.
pub(super) fn holds_back(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    let client = attempt.spec.call.options.tenant.client;
    // A deadline sheds load by itself, and a wait for another job's value would use it up.
    let may_await_copy = attempt.due.is_none() && rt.now < attempt.arrived + LONGEST_COPY;
    has_jobs_enough(rt, client) || has_waiting_enough(rt, client, attempt.arrived, may_await_copy)
}

pub(super) fn is_busy(rt: &Runtime<impl Host>) -> bool {
    has_used(rt, BUSY)
}

fn has_used(rt: &Runtime<impl Host>, share: f32) -> bool {
    let in_use: f32 = rt.lanes.active().map(|(_, usage)| usage.recent).sum();
    // Tasks that ask for less than a CPU fill no slot, however many of them run.
    in_use >= share * rt.slots as f32
        && slots::busy_in_production(rt).all(|(_, worker)| worker.milli_cpus >= 1000)
}

/// How many clients share the limit, if it is reached and this one has its part.
fn sharers_if_over(most: usize, client: u64, counted: impl Iterator<Item = u64>) -> Option<u32> {
    let (mut all, mut own, mut clients) = (0, 0, SmallVec::<[u64; 16]>::new());
    for other in counted {
        (all, own) = (all + 1, own + usize::from(other == client));
        if clients.len() < most && !clients.contains(&other) {
            clients.push(other);
        }
    }
    (all >= most && own * clients.len() >= most).then_some(clients.len() as u32)
}

fn has_jobs_enough(rt: &Runtime<impl Host>, client: u64) -> bool {
    let (starts, most) = (&rt.executor.intake.starts, JOBS_PER_SLOT * rt.slots as usize);
    let Some(last) = starts.last().filter(|_| starts.len() >= most) else { return false };
    let under_way = starts.iter().filter(|it| is_under_way(rt, it)).map(|it| it.client);
    rt.now < last.at + if has_used(rt, BUSY) { GAP_WHILE_BUSY } else { GAP } / rt.slots.max(1)
        && sharers_if_over(most, client, under_way).is_some()
}

fn has_waiting_enough(rt: &Runtime<impl Host>, client: u64, arrived: Duration, may_await_copy: bool) -> bool {
    let (intake, most) = (&rt.executor.intake, WAITING_PER_SLOT * rt.slots as usize);
    if intake.waiting.len() < most {
        return false;
    }
    let is_copying = may_await_copy && objects::is_copying_for(rt, client);
    if !is_copying && !has_used(rt, FULL) {
        return false;
    }
    let is_held = |ticket| {
        let attempt = &rt.executor.attempts[ticket];
        attempt.debug.is_protected() || attempt.debug.has_awaited_pause() || !attempt.lane().is_production()
    };
    let counts_for = if is_copying { LONGEST_COPY } else { WAIT_COUNTS_FOR };
    let counted = intake.waiting.iter().filter(|(ticket, (_, since))| {
        rt.now < *since + counts_for && (rt.agent.is_dormant() || !is_held(ticket))
    });
    let Some(sharers) = sharers_if_over(most, client, counted.map(|(_, (client, _))| *client)) else {
        return false;
    };
    let last = intake.starts_while_full.get(&client).map_or(arrived, |at| arrived.max(*at));
    is_copying || rt.now < last + GAP_WHILE_FULL * sharers / rt.slots.max(1)
}
