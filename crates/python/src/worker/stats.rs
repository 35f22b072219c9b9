//! What a worker has learnt of one function.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use hopstep_protocol::Options;

use super::stopwatch::Samples;

/// This many calls see all the cores, as they may import libraries and size their pools.
const FIRST_CALLS: u8 = 16;
/// A reply may wait this long for a task that is about to block.
const SOON: Duration = Duration::from_micros(200);

/// But for `samples`, it changes only under the schedule's lock.
#[derive(Default)]
pub struct FunctionStats {
    calls: AtomicU8,
    blocks_soon: AtomicBool,
    pub samples: Samples,
}

impl FunctionStats {
    /// Says whether the call is routine: it is not among the first, and needs one core at most.
    pub fn count_call(&self, options: &Options) -> bool {
        let earlier = self.calls.load(Relaxed);
        self.calls.store(FIRST_CALLS.min(earlier + 1), Relaxed);
        earlier == FIRST_CALLS && options.milli_cpus <= Options::default().milli_cpus
    }

    /// Whether a call before this one has loaded the function.
    pub fn is_warm(&self) -> bool {
        self.calls.load(Relaxed) > 1
    }

    /// A call has first blocked after this long, or has ended without.
    pub fn note_block(&self, after: Option<Duration>) {
        self.blocks_soon.store(after.is_some_and(|after| after < SOON), Relaxed);
    }

    pub fn blocks_soon(&self) -> bool {
        self.blocks_soon.load(Relaxed)
    }
}
