//! Notices that a node's work has stopped, which is when freed memory is worth giving back.

use std::time::Duration;

use tokio::time::Instant;

const IDLE_AFTER: Duration = Duration::from_secs(1);

pub struct IdleWatch {
    next_look: Instant,
    /// The tasks that had finished, and the values that were held, at the last look.
    seen: (u64, u64),
    has_worked: bool,
}

impl IdleWatch {
    pub fn new(now: Instant) -> Self {
        Self { next_look: now + IDLE_AFTER, seen: (0, 0), has_worked: true }
    }

    /// True once for each lull.
    pub fn begins(&mut self, now: Instant, progress: (u64, u64)) -> bool {
        if now < self.next_look {
            return false;
        }
        self.next_look = now + IDLE_AFTER;
        let works = std::mem::replace(&mut self.seen, progress) != self.seen;
        std::mem::replace(&mut self.has_worked, works) && !works
    }
}
