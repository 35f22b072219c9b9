//! Tells, with no look in a table, that an attempt or a task has no record of the agent's.
//!
//! So one paused task does not send all the others on its node through the slow side of each hook.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::{TaskId, Ticket};

const BUCKETS: usize = 1024;

/// Counts the live records, by a hash of their keys.
#[derive(Default)]
pub(crate) struct Census {
    /// As `Records::is_awake`. It is the one byte of the agent that a runtime with no session reads in a hook.
    pub is_awake: Cell<bool>,
    #[cfg(debug_assertions)]
    pub hooks_called: Cell<u64>,
    counts: Arc<Counts>,
}

struct Counts {
    all: AtomicU32,
    buckets: [AtomicU32; BUCKETS],
}

impl Default for Counts {
    fn default() -> Self {
        Self { all: AtomicU32::new(0), buckets: [const { AtomicU32::new(0) }; BUCKETS] }
    }
}

pub(crate) trait Key: Copy {
    fn bucket(self) -> usize;
}

impl Key for Ticket {
    #[inline]
    fn bucket(self) -> usize {
        self.0 as usize % BUCKETS
    }
}

impl Key for TaskId {
    /// The low bits of a serial are its place among its siblings, so they alone would crowd a few buckets.
    #[inline]
    fn bucket(self) -> usize {
        ((self.origin ^ self.serial).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - BUCKETS.ilog2())) as usize
    }
}

impl Census {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.counts.all.load(Relaxed) == 0
    }

    pub fn has_only_one(&self) -> bool {
        self.counts.all.load(Relaxed) == 1
    }

    /// False only if it has no record.
    #[inline]
    pub fn may_have(&self, key: impl Key) -> bool {
        self.counts.buckets[key.bucket()].load(Relaxed) > 0
    }

    pub fn count(&self, key: impl Key) -> Counted {
        self.counts.all.fetch_add(1, Relaxed);
        self.counts.buckets[key.bucket()].fetch_add(1, Relaxed);
        Counted(Some((self.counts.clone(), key.bucket())))
    }
}

/// A record holds this, so it is counted until the runtime drops it.
#[derive(Default)]
pub(crate) struct Counted(Option<(Arc<Counts>, usize)>);

impl Drop for Counted {
    fn drop(&mut self) {
        if let Some((counts, bucket)) = &self.0 {
            counts.all.fetch_sub(1, Relaxed);
            counts.buckets[*bucket].fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sixty_records_slow_under_a_tenth_of_the_other_work_and_none_once_they_are_gone() {
        fn check<K: Key>(key: impl Fn(u64) -> K) {
            let census = Census::default();
            let counted: Vec<_> = (0..60).map(|it| census.count(key(it))).collect();
            assert!((0..60).all(|it| census.may_have(key(it))));
            assert!((60..10_060).filter(|it| census.may_have(key(*it))).count() < 1000);
            drop(counted);
            assert!(census.is_empty() && census.counts.buckets.iter().all(|it| it.load(Relaxed) == 0));
        }
        check(Ticket);
        check(|serial| TaskId { origin: 7, serial });
        // The first child of each attempt.
        check(|parent| TaskId { origin: 7, serial: parent << 40 | 1 });
        check(|origin| TaskId { origin, serial: 1 });
    }
}
