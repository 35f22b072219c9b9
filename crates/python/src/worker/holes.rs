//! Fills the holes in a fork server's heaps, for good. See journal/1132-fewer-cold-objects.md.
//!
//! A worker would put its objects in them, a few to a page. It would copy each of those pages, and look each up
//! again after every switch of process.

use std::ffi::c_void;
use std::hint::black_box;

use pyo3::ffi;
use pyo3::prelude::*;

/// Python's allocator has a list for each multiple of the step, and leaves larger blocks to `malloc`.
const STEP_BYTES: usize = 16;
const LARGEST_BYTES: usize = 512;
/// Blocks that follow each other for this long are in no small hole.
const RUN_BYTES: usize = 8 << 10;
/// For an allocator that never gives such a run.
const MOST_BYTES: usize = 512 << 10;

pub fn fill(_: Python<'_>) {
    for size in (STEP_BYTES..=LARGEST_BYTES).step_by(STEP_BYTES) {
        // SAFETY: Python's lock is held, and the block is never used.
        take_scattered(size, || unsafe { ffi::PyObject_Malloc(size) });
    }
    // SAFETY: the block is never used. `malloc` takes it from its smallest hole, and gives it a header.
    take_scattered(2 * STEP_BYTES, || unsafe { libc::malloc(STEP_BYTES) });
}

fn take_scattered(stride: usize, take: impl Fn() -> *mut c_void) {
    let (mut last, mut run) = (0, 0);
    for _ in 0..MOST_BYTES / stride {
        let block = black_box(take()).addr();
        (last, run) = (block, if block.abs_diff(last) == stride { run + stride } else { 0 });
        if run >= RUN_BYTES {
            return;
        }
    }
}
