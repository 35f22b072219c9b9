//! A thread that computes for long lets others take its core the moment they wake.
//!
//! Linux, from 6.12, preempts a thread for one with a shorter time slice. A slice is no priority: the thread keeps
//! its share of the CPU, and needs no privilege to go back. See journal/232-a-long-slice.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Longer than the kernel's own, which is 3 ms at most.
const LONG_SLICE: Duration = Duration::from_millis(6);
/// A thread that has used this much CPU without a rest gets the long slice.
const LONG_STRETCH: Duration = Duration::from_millis(20);

thread_local! {
    static IS_LONG: Cell<bool> = const { Cell::new(false) };
}

/// For the calling thread. Threads and processes that it starts inherit the slice.
pub fn set_long(is_long: bool) {
    if IS_LONG.replace(is_long) == is_long || std::env::var_os("XNOSLICE").is_some() {
        return;
    }
    // SAFETY: all zeroes are a valid `sched_attr`, and the kernel reads and writes only as much of it as it is told.
    unsafe {
        let mut attr: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attr, size_of_val(&attr), 0) == 0 {
            // Zero is the kernel's default.
            attr.sched_runtime = if is_long { LONG_SLICE.as_nanos() as u64 } else { 0 };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attr, 0);
        }
    }
}

/// Judges a thread by its CPU time between two ends of tasks.
pub struct Stretch {
    began: Instant,
    cpu_before: Duration,
}

impl Stretch {
    pub fn new() -> Self {
        Self { began: Instant::now(), cpu_before: cpu_time() }
    }

    /// Call this after each task. It reads the CPU clock at most once in `LONG_STRETCH`.
    pub fn note_task_end(&mut self) {
        if self.began.elapsed() >= LONG_STRETCH {
            let last = std::mem::replace(self, Self::new());
            let (cpu, real) = (self.cpu_before - last.cpu_before, self.began - last.began);
            let xall = std::env::var_os("XALL").is_some();
            set_long(if xall { cpu * 2 >= real } else { cpu * 2 >= real && real >= LONG_STRETCH * 3 / 2 });
        }
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
