//! `malloc` keeps freed memory that lies below a live block, so a process stays as large as its largest burst.

/// Returns this process's free pages to the kernel. Other threads cannot allocate meanwhile.
pub fn trim_heap() {
    // SAFETY: it takes no pointer, and frees only what `malloc` holds for nobody.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
