//! A clock that runs while a worker gets on with its work: by computing, or by being in a sleep of known length.
//!
//! What it has not counted of a stall is what the stall cost.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Duration;

/// Times are nanoseconds of the machine's monotonic clock. Sleeps that overlap count once.
#[repr(C)]
pub struct Progress {
    cpu_clock: AtomicI32,
    /// All sleeps so far, each to its end.
    slept: AtomicU64,
    sleeps_until: AtomicU64,
}

fn read(clock: libc::clockid_t) -> Option<u64> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes `time`. An unknown clock is an error.
    let is_read = unsafe { libc::clock_gettime(clock, &mut time) } == 0;
    is_read.then(|| time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

fn now() -> u64 {
    read(libc::CLOCK_MONOTONIC).unwrap_or_default()
}

impl Progress {
    /// Called by the worker.
    pub fn start(&self) {
        let mut clock = 0;
        // SAFETY: it only writes `clock`.
        if unsafe { libc::clock_getcpuclockid(std::process::id() as libc::pid_t, &mut clock) } == 0 {
            self.cpu_clock.store(clock, SeqCst);
        }
    }

    /// Runs a sleep of this length, which may be interrupted.
    pub fn sleeping<T>(&self, length: Duration, sleep: impl FnOnce() -> T) -> T {
        let began = now();
        let until = began.saturating_add(length.as_nanos().try_into().unwrap_or(u64::MAX));
        let covered = self.sleeps_until.fetch_max(until, SeqCst).max(began);
        self.slept.fetch_add(until.saturating_sub(covered), SeqCst);
        let result = sleep();
        let ended = now().max(covered);
        if ended < until && self.sleeps_until.compare_exchange(until, ended, SeqCst, SeqCst).is_ok() {
            self.slept.fetch_sub(until - ended, SeqCst);
        }
        result
    }

    /// `None` before the worker has started, and once it has gone.
    pub fn so_far(&self) -> Option<Duration> {
        let computed = read(Some(self.cpu_clock.load(SeqCst)).filter(|clock| *clock != 0)?)?;
        let to_come = self.sleeps_until.load(SeqCst).saturating_sub(now());
        let slept = self.slept.load(SeqCst).saturating_sub(to_come);
        Some(Duration::from_nanos(computed.saturating_add(slept)))
    }
}
