//! Counts work by the bytes that a thread allocates, as a pass through a list leaves a copy of it. A search
//! leaves none, so that is counted by the thread's time on a core.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

thread_local! {
    static ALLOCATED: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static COUNTING: Counting = Counting;

// SAFETY: it is the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size());
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: the same.
        unsafe { System.dealloc(memory, layout) }
    }
}

/// A job of 32 times the width may take eight times as long for each task, which leaves room for the caches.
///
/// A busy machine only adds to a time, so the wide job has three tries.
#[track_caller]
pub fn assert_linear_time(job: impl Fn(usize)) {
    let time_for_each = |width: usize| {
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let before = cpu_time();
        job(width);
        (cpu_time() - before) / width as u32
    };
    let mut tries = Vec::new();
    let is_linear = (0..3).any(|_| {
        let [narrow, wide] = *tries.push_mut([1024, 32 * 1024].map(time_for_each));
        wide < 8 * narrow
    });
    assert!(is_linear, "the time for each task grew: {tries:?}");
}

/// A job of four times the width may take about four times the work, and not sixteen.
#[track_caller]
pub fn assert_linear(job: impl Fn(usize)) {
    let [narrow, wide] = [500, 2000].map(|width| {
        let before = ALLOCATED.get();
        job(width);
        ALLOCATED.get() - before
    });
    assert!(wide < 6 * narrow, "the work grew from {narrow} to {wide}");
}
