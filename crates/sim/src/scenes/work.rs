//! Counts work by the bytes that a thread allocates, as a pass through a list leaves a copy of it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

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
