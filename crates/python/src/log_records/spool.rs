//! A task's forked children have no link to the node, so they leave their records for the worker to send.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::OnceLock;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags, fallocate, fcntl_setfl, memfd_create};

static SPOOL: OnceLock<Spool> = OnceLock::new();

struct Spool {
    file: File,
    inode: u64,
    worker: u32,
    taken_bytes: Mutex<u64>,
}

/// In a worker.
#[pyfunction]
pub fn expect_forked_records() -> io::Result<()> {
    let file = File::from(memfd_create("hopstep-records", MemfdFlags::CLOEXEC)?);
    fcntl_setfl(&file, OFlags::APPEND)?;
    let inode = file.metadata()?.ino();
    _ = SPOOL.set(Spool { file, inode, worker: std::process::id(), taken_bytes: Mutex::new(0) });
    Ok(())
}

/// In a worker's child, unless that has closed its descriptors.
pub fn of_parent() -> Option<&'static File> {
    let spool = SPOOL.get().filter(|it| it.worker != std::process::id())?;
    (spool.file.metadata().ok()?.ino() == spool.inode).then_some(&spool.file)
}

pub fn add(mut file: &File, record: String) -> io::Result<()> {
    file.write_all((record + "\n").as_bytes())
}

/// A record on each line.
pub fn take() -> Option<String> {
    let spool = SPOOL.get()?;
    let mut taken = spool.taken_bytes.lock();
    let found = spool.file.metadata().ok().filter(|it| it.ino() == spool.inode)?;
    let mut bytes = vec![0; found.len().checked_sub(*taken)? as usize];
    spool.file.read_exact_at(&mut bytes, *taken).ok()?;
    bytes.truncate(memchr::memrchr(b'\n', &bytes)? + 1);
    *taken += bytes.len() as u64;
    _ = fallocate(&spool.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, *taken);
    String::from_utf8(bytes).ok()
}
