//! Puts a fork server's heaps on huge pages. See journal/1201-where-a-sessions-cpu-goes.md.
//!
//! A fork then copies one entry of the page table for each, in place of 512, and an exit frees one.

use std::ffi::c_void;
use std::ops::Range;

const HUGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1. An older one refuses it, and nothing changes.
const MADV_COLLAPSE: i32 = 25;

pub fn collapse_heaps() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let mut resident = vec![0; HUGE_BYTES / rustix::param::page_size()];
    for heap in maps.lines().filter_map(heap_in) {
        for block in heap.start.div_ceil(HUGE_BYTES)..heap.end / HUGE_BYTES {
            let start = (block * HUGE_BYTES) as *mut c_void;
            // SAFETY: `resident` has a byte for each page, and neither call changes what the block holds.
            unsafe {
                // A block with gaps would grow.
                if libc::mincore(start, HUGE_BYTES, resident.as_mut_ptr()) == 0
                    && resident.iter().filter(|page| **page & 1 == 0).count() <= resident.len() / 8
                {
                    libc::madvise(start, HUGE_BYTES, MADV_COLLAPSE);
                }
            }
        }
    }
}

fn heap_in(line: &str) -> Option<Range<usize>> {
    let words: Vec<_> = line.split_whitespace().collect();
    let ([span, "rw-p", _, _, _] | [span, "rw-p", _, _, _, "[heap]"]) = words[..] else { return None };
    let (start, end) = span.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
