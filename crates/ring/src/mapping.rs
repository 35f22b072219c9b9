//! Memory that a node shares with its workers.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{self, NonNull};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// One process's mapping of `BYTES` of shared memory.
pub struct Mapping<const BYTES: usize>(NonNull<u8>);

// SAFETY: it gives out only a raw pointer, and whoever uses that must allow for other processes anyway.
unsafe impl<const BYTES: usize> Send for Mapping<BYTES> {}
// SAFETY: as above.
unsafe impl<const BYTES: usize> Sync for Mapping<BYTES> {}

impl<const BYTES: usize> Mapping<BYTES> {
    /// Makes zeroed memory. Its size is sealed, so a worker cannot shrink it under the node.
    pub fn create(name: &str) -> io::Result<(Self, OwnedFd)> {
        let memory = memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&memory, BYTES as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::open(&memory)?, memory))
    }

    pub fn open(memory: impl AsFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so nothing that is already mapped is replaced.
        let start = unsafe { mmap(ptr::null_mut(), BYTES, access, MapFlags::SHARED, memory, 0)? };
        Ok(Self(NonNull::new(start.cast()).expect("mmap never picks address 0")))
    }

    /// It is page-aligned.
    pub fn start(&self) -> NonNull<u8> {
        self.0
    }
}

impl<const BYTES: usize> Drop for Mapping<BYTES> {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and every reference into it borrows `self`.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), BYTES) };
    }
}
