//! `malloc` keeps freed memory that lies below a live block, so a process stays as large as its largest burst.

/// Returns this process's free pages to the kernel. Other threads cannot allocate meanwhile.
pub fn trim_heap() {
    // SAFETY: it takes no pointer, and frees only what `malloc` holds for nobody.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Has the threads that start from now on share the heaps that exist. The store's cache is filled by many threads in
/// turn, and each heap of their own would grow to hold much of it (journal/1661).
pub fn share_heaps() {
    // SAFETY: it takes no pointer, and changes only where later blocks come from.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
