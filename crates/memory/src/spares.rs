//! Small blocks that were freed lately, for any thread to use again.
//!
//! A worker's many threads take turns on one core, so the block that the last one freed is the one in the cache.
//! `malloc` keeps it for that thread. It also reads and writes a block's cold neighbours, where this touches no block.

use std::cell::UnsafeCell;
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

/// What `malloc` adds to a block. With it, the sizes of classes are round.
const HEADER_BYTES: usize = 8;
const LARGEST_BYTES: usize = (32 << 10) - HEADER_BYTES;
/// The alignment that `malloc` promises for a block of this size or more.
const ALIGN: usize = 16;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).index + 1;
/// A class keeps no more than either of these, which comes to under 4 MiB in all.
const MOST_BLOCKS: usize = 126;
const MOST_BYTES: usize = 64 << 10;

/// Blocks whose sizes differ by at most 16 bytes or an eighth. All are made with the largest.
#[derive(Clone, Copy, PartialEq)]
pub struct Class {
    index: usize,
    pub bytes: usize,
}

impl Class {
    #[inline(always)]
    pub fn of(size: usize, align: usize) -> Option<Self> {
        (size <= LARGEST_BYTES && align <= ALIGN).then(|| Self::of_size(size.max(ALIGN)))
    }

    #[inline(always)]
    const fn of_size(size: usize) -> Self {
        let last = size + HEADER_BYTES - 1;
        let shift = (last | 128).ilog2() as usize - 3;
        let steps = last >> shift;
        Self { index: steps + 8 * (shift - 4), bytes: ((steps + 1) << shift) - HEADER_BYTES }
    }
}

pub struct Spares([Stack; CLASSES]);

#[repr(C, align(64))]
struct Stack {
    is_busy: AtomicBool,
    blocks: UnsafeCell<Blocks>,
}

#[repr(C)]
struct Blocks {
    count: usize,
    starts: [*mut u8; MOST_BLOCKS],
}

// SAFETY: only the thread that has set `is_busy` reaches `blocks`, and a spare block belongs to no thread.
unsafe impl Sync for Stack {}

impl Spares {
    pub const fn new() -> Self {
        const NONE: Blocks = Blocks { count: 0, starts: [ptr::null_mut(); MOST_BLOCKS] };
        Self([const { Stack { is_busy: AtomicBool::new(false), blocks: UnsafeCell::new(NONE) } }; CLASSES])
    }

    #[inline(always)]
    pub fn take(&self, class: Class) -> Option<*mut u8> {
        self.with(class, |blocks| {
            blocks.count = blocks.count.checked_sub(1)?;
            blocks.starts.get(blocks.count).copied()
        })
    }

    /// False if the caller must free the block.
    #[inline(always)]
    pub fn keep(&self, class: Class, start: *mut u8) -> bool {
        let push = |blocks: &mut Blocks| {
            *blocks.starts.get_mut(blocks.count).filter(|_| blocks.count * class.bytes < MOST_BYTES)? = start;
            blocks.count += 1;
            Some(())
        };
        self.with(class, push).is_some()
    }

    /// It never waits. So a process that was forked while a stack was busy only does without that one.
    #[inline(always)]
    fn with<T>(&self, class: Class, change: impl FnOnce(&mut Blocks) -> Option<T>) -> Option<T> {
        let stack = self.0.get(class.index).filter(|stack| !stack.is_busy.swap(true, Acquire))?;
        // SAFETY: this thread has just set `is_busy`.
        let result = change(unsafe { &mut *stack.blocks.get() });
        stack.is_busy.store(false, Release);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classes() -> Vec<Class> {
        let mut classes: Vec<_> = (1..=LARGEST_BYTES).filter_map(|size| Class::of(size, 1)).collect();
        classes.dedup();
        classes
    }

    #[test]
    fn a_class_has_one_size_which_fits_and_wastes_little() {
        for size in 1..=LARGEST_BYTES {
            let spare = Class::of(size, ALIGN).unwrap().bytes.checked_sub(size).unwrap();
            assert!(spare < 24.max(size / 8 + 2), "{size}");
        }
        assert!(classes().windows(2).all(|pair| pair[0].index < pair[1].index));
        assert!(Class::of(LARGEST_BYTES + 1, 1).is_none() && Class::of(64, 2 * ALIGN).is_none());
    }

    #[test]
    fn the_last_block_kept_is_taken_first_and_few_are_kept() {
        let (spares, mut bytes) = (Spares::new(), 0);
        for class in classes() {
            let kept: Vec<_> = (1..)
                .map(ptr::without_provenance_mut)
                .take_while(|start| spares.keep(class, *start))
                .collect();
            bytes += kept.len() * class.bytes;
            assert!(!kept.is_empty() && std::iter::from_fn(|| spares.take(class)).eq(kept.into_iter().rev()));
        }
        assert!(bytes < 4 << 20, "{bytes}");
    }

    #[test]
    fn a_stack_that_stays_busy_is_done_without() {
        let (spares, class) = (Spares::new(), Class::of(100, 1).unwrap());
        assert!(spares.keep(class, ptr::dangling_mut()));
        spares.0[class.index].is_busy.store(true, Release);
        assert!(spares.take(class).is_none() && !spares.keep(class, ptr::dangling_mut()));
    }
}
