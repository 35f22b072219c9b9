//! How quickly this node has lately got through tasks. A high tempo means that tasks are short and the node
//! is busy, which is when messages cost more than the work that they carry.

use std::time::Duration;

use crate::{Host, Runtime};

const WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Tempo {
    began: Duration,
    finished_before: u64,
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

    /// Tasks a second, for each slot.
    pub fn tempo(&self) -> u32 {
        self.tempo.per_slot
    }
}
