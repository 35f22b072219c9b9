//! The allocator. Large blocks get huge pages, as filling fresh memory 4 KiB at a time costs more than the copy.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr;

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A block of this size or more is a mapping of its own. glibc reuses smaller ones, which is cheaper still.
pub const LARGE_BYTES: usize = 16 * HUGE_PAGE_BYTES;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

fn is_large(size: usize, layout: Layout) -> bool {
    size >= LARGE_BYTES && layout.align() <= PAGE_BYTES
}

/// The kernel aligns a mapping to huge pages only if its size is a multiple of theirs.
fn mapped(size: usize) -> usize {
    size.next_multiple_of(HUGE_PAGE_BYTES)
}

fn or_null(start: *mut libc::c_void) -> *mut u8 {
    if start == libc::MAP_FAILED { ptr::null_mut() } else { start.cast() }
}

/// Asks for huge pages under the whole pages of a block that is about to be filled.
pub fn use_huge_pages(start: *mut u8, size: usize) {
    let skipped = start.align_offset(PAGE_BYTES).min(size);
    let size = (size - skipped) / PAGE_BYTES * PAGE_BYTES;
    // SAFETY: this advice changes no byte, and it fails harmlessly where there is no mapping.
    unsafe { libc::madvise(start.wrapping_add(skipped).cast(), size, libc::MADV_HUGEPAGE) };
}

#[cold]
fn map(size: usize) -> *mut u8 {
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel picks the address, so nothing that is already mapped is replaced.
    let start = or_null(unsafe { libc::mmap(ptr::null_mut(), mapped(size), access, kind, -1, 0) });
    if !start.is_null() {
        use_huge_pages(start, mapped(size));
    }
    start
}

// SAFETY: a block's layout alone says whether it is a mapping or the system allocator's, and each is freed and
// resized by its own means. Mappings are zeroed and aligned to a page.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        if is_large(layout.size(), layout) { map(layout.size()) } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_large(layout.size(), layout) {
            map(layout.size())
        } else {
            // SAFETY: the caller's promises are passed on.
            unsafe { System.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller owns `block`, which was made with this layout.
        unsafe {
            if is_large(layout.size(), layout) {
                libc::munmap(block.cast(), mapped(layout.size()));
            } else {
                System.dealloc(block, layout);
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller owns `block`, which was made with this layout, and `size` is valid for its alignment.
        unsafe {
            match (is_large(layout.size(), layout), is_large(size, layout)) {
                (false, false) => System.realloc(block, layout, size),
                (true, true) => or_null(libc::mremap(
                    block.cast(),
                    mapped(layout.size()),
                    mapped(size),
                    libc::MREMAP_MAYMOVE,
                )),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}
