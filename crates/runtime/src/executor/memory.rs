//! What a node does as its memory runs short: it spills, drops idle workers, then defers tasks, and at last ends one.

use std::time::Duration;

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::usage::Memory;
use hopstep_protocol::{Failure, Ticket, WorkerId};

use super::{admission, attempts, confined, relief, running};
use crate::agent::DebugAttempt;
use crate::workers::{Life, Worker};
use crate::{Host, Runtime, workers};

/// Idle workers are kept while all workers use at most so many times the memory that is left.
const BUDGET: u64 = 2;
/// A worker that has been idle for less is in use, and one that has been for more is not likely to be again.
const IN_USE_FOR: Duration = Duration::from_secs(2);
const STALE_AFTER: Duration = Duration::from_secs(30);
/// How long a process may wait for its threads, once no memory is left.
const PRESSED_EXIT_TIME: Duration = Duration::from_secs(1);
/// Ending a task that has less than this would not help.
const LEAST_VICTIM_BYTES: u64 = 64 << 20;
/// The same once workers alone are over the limit. A process that has less has hardly more than Python needs.
const LEAST_OF_MANY_BYTES: u64 = 16 << 20;

/// One measurement, in bytes.
pub struct MemoryUse {
    /// What tasks may reserve with `memory=`.
    pub limit: u64,
    /// By workers.
    pub used: u64,
    /// How much more they may use, under the limit and on the machine.
    pub left: u64,
    pub workers: Vec<(WorkerId, u64)>,
}

pub fn on_memory(rt: &mut Runtime<impl Host>, memory: MemoryUse) {
    admission::note_memory(rt, &memory);
    relief::spill_if_short(rt, &memory);
    rt.executor.admission.cleaning_up.clear();
    rt.tally.memory = Some(Memory { used: memory.used, total: memory.used + memory.left });
    if memory.used <= BUDGET * memory.left {
        return;
    }
    let mut sizes = memory.workers;
    sizes.retain(|(id, _)| rt.workers.contains_key(id));
    sizes.sort_by_key(|(id, _)| rt.workers[id].idle_since);
    let is_leaving = |(id, _): &&(WorkerId, u64)| rt.workers[id].life >= Life::Exiting;
    let mut freed: u64 = sizes.iter().filter(is_leaving).map(|(_, bytes)| bytes).sum();
    // Under three quarters, no worker that is in use goes.
    let is_pressed = memory.used > 3 * memory.left;
    // Of clients that come in turn, the last to have come is needed last. Ending the oldest would leave none warm.
    let mut in_order = sizes.clone();
    in_order.sort_by_key(|(id, _)| match rt.now.saturating_sub(rt.workers[id].idle_since) {
        idle if idle >= STALE_AFTER => (0, Duration::ZERO),
        idle if idle >= IN_USE_FOR => (1, idle),
        _ => (2, Duration::ZERO),
    });
    for (id, bytes) in in_order {
        let worker = &rt.workers[&id];
        let is_unused = is_pressed || rt.now >= worker.idle_since + IN_USE_FOR;
        if worker.alive == 0
            && (worker.life == Life::Serving || worker.life == Life::Draining && worker.is_set_aside)
            && is_unused
            && memory.used > BUDGET * (memory.left + freed) + freed
        {
            freed += bytes;
            workers::drain(rt, id);
        }
    }
    if memory.left > 0 {
        return;
    }
    let cleaning_up = sizes.iter().filter(|(id, _)| rt.workers.get(id).is_some_and(|it| it.is_cleaning_up));
    let kept: u64 = cleaning_up.clone().map(|(_, bytes)| bytes).sum();
    if kept >= LEAST_VICTIM_BYTES {
        let large = cleaning_up.filter(|(_, bytes)| *bytes >= LEAST_OF_MANY_BYTES);
        rt.executor.admission.cleaning_up = large.map(|(id, _)| rt.workers[id].profile.client).collect();
    }
    if freed >= LEAST_VICTIM_BYTES {
        end_lingering(rt, &sizes, memory.used.saturating_sub(memory.limit));
    }
    // Exit handlers may take a minute. The node passes its limit by what they keep, unless the machine is full.
    let is_over = memory.used.saturating_sub(freed) > memory.limit;
    let is_slow = |id| rt.workers.get(id).is_some_and(|it| it.is_cleaning_up && is_lingering(rt, it));
    let slow: u64 = sizes.iter().filter(|(id, _)| is_slow(id)).map(|(_, bytes)| bytes).sum();
    let coming = if is_over || rt.host.is_machine_full() { freed.saturating_sub(slow) } else { freed };
    if coming < LEAST_VICTIM_BYTES
        && !confined::ends_for_memory(rt, &sizes, LEAST_VICTIM_BYTES)
        && let Some(victim) = greediest(rt, &sizes, memory.used, is_over)
        // The node's own memory may be another user's large result on its way to the store.
        && (is_over || !relief::may_yet_help(rt) && (victim.is_unreserved || victim.has_intruded) || rt.host.is_machine_full())
    {
        end_for_memory(rt, victim);
    }
}

fn is_lingering(rt: &Runtime<impl Host>, worker: &Worker) -> bool {
    worker.life == Life::Exiting && rt.now >= worker.idle_since + PRESSED_EXIT_TIME
}

/// A process that waits for its last task's threads frees nothing meanwhile. The oldest go, until `excess` is freed.
fn end_lingering(rt: &mut Runtime<impl Host>, sizes: &[(WorkerId, u64)], excess: u64) {
    let mut freed = 0;
    for &(id, bytes) in sizes {
        let Some(worker) = rt.workers.get(&id) else { continue };
        if is_lingering(rt, worker) && !worker.is_cleaning_up && freed <= excess {
            tracing::warn!(
                "memory is short, so a process with {} MiB whose tasks have ended is killed",
                bytes >> 20
            );
            freed += bytes;
            workers::kill(rt, id);
        }
    }
}

/// The greatest is the first to be ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Victim {
    /// It has no `memory=`, or is over that.
    is_unreserved: bool,
    /// It is within its `memory=`, but started in memory that others had reserved.
    has_intruded: bool,
    excess: i64,
    bytes: u64,
    ticket: Ticket,
    worker: WorkerId,
}

/// A task's share is its `memory=`, or else its part of the slots. Paused tasks and their waiters are spared.
fn greediest(rt: &Runtime<impl Host>, sizes: &[(WorkerId, u64)], used: u64, is_over: bool) -> Option<Victim> {
    let all = sizes.iter().filter_map(|&(id, bytes)| {
        let ticket = rt.host.running(id).filter(|ticket| rt.executor.attempts.contains_key(ticket))?;
        if running::attempts_on(rt, id).iter().any(|it| rt.executor.attempts[it].debug.is_protected()) {
            return None;
        }
        let options = &rt.executor.attempts[&ticket].spec.call.options;
        let share = match options.process().memory {
            0 => used / u64::from(rt.slots.max(1)) / 1000 * u64::from(options.milli_cpus.min(1000)),
            reserved => reserved,
        };
        let (excess, is_unreserved) = (bytes as i64 - share as i64, bytes > options.process().memory);
        let has_intruded = !is_unreserved && rt.executor.attempts[&ticket].need == admission::Need::Overdue;
        Some(Victim { is_unreserved, has_intruded, excess, bytes, ticket, worker: id })
    });
    // A job whose waiting tasks fill the node is refused, which says more.
    let runs = |it: &Victim| rt.executor.attempts[&it.ticket].is_runnable();
    let are_many = is_over && all.clone().filter(runs).map(|it| it.bytes).sum::<u64>() > used / 2;
    let least = |it: &Victim| if are_many && runs(it) { LEAST_OF_MANY_BYTES } else { LEAST_VICTIM_BYTES };
    let large = all.clone().filter(|it| it.bytes >= least(it)).max()?;
    // A task within its share is spared while another is over, however small.
    let goes_first = |it: &Victim| {
        it.excess > 0 && large.excess <= 0
            || it.is_unreserved && !large.is_unreserved && it.bytes >= LEAST_OF_MANY_BYTES
    };
    Some(all.filter(goes_first).max().unwrap_or(large))
}

fn end_for_memory(rt: &mut Runtime<impl Host>, Victim { bytes, ticket, worker, .. }: Victim) {
    let call = &rt.executor.attempts[&ticket].spec.call;
    let (function, task, node, size) = (rt.blobs.function_name(call), call.task, &rt.name, bytes >> 20);
    let why = format!("{node} ran short of memory, and ended {function} (task {task}), which had {size} MiB");
    let why = attempts::say_where(rt, ticket, why);
    attempts::give_up(rt, ticket, Some(Verdict::Failed(Failure::OutOfMemory, why)));
    workers::kill(rt, worker);
}
