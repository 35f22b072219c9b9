use std::alloc::{GlobalAlloc, Layout};
use std::{slice, thread};

use hopstep_memory::{Allocator, LARGE_BYTES};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn a_block_keeps_its_bytes_and_alignment_between_any_two_sizes() {
    let sizes = [1, 24, 25, 1000, 1001, 32_760, 32_761, 100_000, LARGE_BYTES];
    for align in [1, 16, 64] {
        for (from, to) in sizes.into_iter().flat_map(|from| sizes.map(|to| (from, to))) {
            let [before, after] = [from, to].map(|size| Layout::from_size_align(size, align).unwrap());
            let kept = from.min(to).min(200_000);
            // SAFETY: each block is used within its size, and given back once with its layout.
            unsafe {
                let block = Allocator.alloc_zeroed(before);
                assert!(slice::from_raw_parts(block, kept).iter().all(|byte| *byte == 0));
                block.write_bytes(7, kept);
                let block = Allocator.realloc(block, before, to);
                assert!(block.addr().is_multiple_of(align));
                assert!(slice::from_raw_parts(block, kept).iter().all(|byte| *byte == 7));
                block.add(to - 1).write(9);
                Allocator.dealloc(block, after);
            }
        }
    }
}

#[test]
fn no_block_is_given_to_two_threads() {
    let churn = |mark: u8| {
        let mut held = vec![Vec::new(); 50];
        for round in 0..200_000 {
            let old = std::mem::replace(&mut held[round % 50], vec![mark; 1 + round * 7 % 90]);
            assert!(old.iter().all(|byte| *byte == mark));
        }
    };
    thread::scope(|scope| (1..=4).for_each(|mark| drop(scope.spawn(move || churn(mark)))));
}
