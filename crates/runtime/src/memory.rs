//! What a node does as its memory runs short: it drops idle workers, then defers tasks, and at last ends one.

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::usage::Memory;
use hopstep_protocol::{Failure, WorkerId};

use crate::worker::Life;
use crate::{Host, Runtime};

/// Ending a task that has less than this would not help.
const LEAST_VICTIM_BYTES: u64 = 64 << 20;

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

impl<H: Host> Runtime<H> {
    pub fn on_memory(&mut self, memory: MemoryUse) {
        self.admission.note_memory(&memory);
        self.tally.memory = Some(Memory { used: memory.used, total: memory.used + memory.left });
        if memory.used <= memory.left {
            return;
        }
        let mut sizes = memory.workers;
        sizes.retain(|(id, _)| self.workers.contains_key(id));
        sizes.sort_by_key(|(id, _)| self.workers[id].idle_since);
        let is_leaving = |(id, _): &&(WorkerId, u64)| self.workers[id].life >= Life::Exiting;
        let mut freed: u64 = sizes.iter().filter(is_leaving).map(|(_, bytes)| bytes).sum();
        // Under three quarters, a worker is worth its memory until it has gone unused for a while.
        let is_pressed = memory.used > 3 * memory.left;
        for &(id, bytes) in &sizes {
            let worker = &self.workers[&id];
            let is_unused = is_pressed || self.now >= worker.idle_since + crate::workers::PRESSED_IDLE_LIFE;
            if worker.alive == 0
                && worker.life == Life::Serving
                && is_unused
                && memory.used > memory.left + 2 * freed
            {
                freed += bytes;
                self.drain(id);
            }
        }
        if memory.left == 0 && freed < LEAST_VICTIM_BYTES {
            self.end_greediest(&sizes, memory.used);
        }
    }

    /// A task's share is its `memory=`, or else its part of the slots. Paused tasks and their waiters are spared.
    fn end_greediest(&mut self, sizes: &[(WorkerId, u64)], used: u64) {
        let large = sizes.iter().filter(|(_, bytes)| *bytes >= LEAST_VICTIM_BYTES);
        let excesses = large.filter_map(|&(id, bytes)| {
            let ticket = self.host.running(id).filter(|ticket| self.attempts.contains_key(ticket))?;
            if self.attempts_on(id).iter().any(|it| self.attempts[it].debug.is_protected()) {
                return None;
            }
            let options = &self.attempts[&ticket].spec.call.options;
            let share = match options.process().memory {
                0 => used / u64::from(self.slots.max(1)) / 1000 * u64::from(options.milli_cpus.min(1000)),
                reserved => reserved,
            };
            Some((bytes as i64 - share as i64, bytes, ticket, id))
        });
        let Some((_, bytes, ticket, id)) = excesses.max() else { return };
        let call = &self.attempts[&ticket].spec.call;
        let (function, task, node, size) = (self.function_name(call), call.task, &self.name, bytes >> 20);
        let why =
            format!("{node} ran short of memory, and ended {function} (task {task}), which had {size} MiB");
        self.give_up(ticket, Some(Verdict::Failed(Failure::OutOfMemory, why)));
        self.kill(id);
    }
}
