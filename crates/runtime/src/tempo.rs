//! How quickly this node has lately got through tasks. A high tempo means that tasks are short and the node
//! is busy, which is when messages cost more than the work that they carry.

use std::time::Duration;

use crate::{Host, Runtime};

const WINDOW: Duration = Duration::from_millis(100);
/// A run grows by one task for this many tasks a second in each slot.
const TEMPO_PER_TASK: u32 = 100;
const LONGEST_RUN: u32 = 8;

#[derive(Default)]
pub struct Tempo {
    began: Duration,
    finished_before: u64,
    /// Tasks a second.
    per_slot: u32,
}

impl<H: Host> Runtime<H> {
    pub(crate) fn measure_tempo(&mut self) {
        let elapsed = self.now - self.tempo.began;
        if elapsed >= WINDOW {
            let finished = (self.counters.tasks_finished - self.tempo.finished_before) as f64;
            let per_slot = (finished / elapsed.as_secs_f64()) as u32 / self.slots.max(1);
            self.tempo = Tempo { began: self.now, finished_before: self.counters.tasks_finished, per_slot };
        }
    }

    /// How many tasks that are placed together may go to one node, and so share a packet each way.
    pub(crate) fn longest_run(&self) -> u32 {
        (self.tempo.per_slot / TEMPO_PER_TASK).clamp(1, LONGEST_RUN)
    }
}
