//! Moving what a node holds from its memory to its disk, on a thread of its own.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::files::{Copy, Shared, has_disk_for};
use crate::packs::Packs;

#[derive(Default)]
pub struct Spilled {
    /// Bytes on the heap, each with the same bytes in a file. They are freed once their holders have taken those.
    pub moved: Vec<(Bytes, Bytes)>,
    /// With the values in memory files, whose holders need do nothing.
    pub bytes: u64,
}

pub(crate) fn spill(shared: Arc<Shared>, folder: PathBuf, held: Vec<Bytes>, wanted: u64) -> Spilled {
    let (mut spilled, mut packs) = (Spilled::default(), Packs::default());
    // A value that is still being written is in memory twice.
    spilled.bytes += shared.await_writes();
    let (in_files, mut seen) = (mapped_files(), FxHashSet::default());
    let is_on_heap = |at: usize| {
        in_files.get(in_files.partition_point(|it| it.end <= at)).is_none_or(|it| !it.contains(&at))
    };
    for old in held {
        let at = old.as_ptr().addr();
        if spilled.bytes >= wanted || !is_on_heap(at) || !seen.insert((at, old.len())) {
            continue;
        }
        let pack = || has_disk_for(&folder, old.len() as u64).then(|| packs.add(&folder, &old).ok())?;
        if let Some(new) = shared.as_mapped(&old).unwrap_or_else(pack) {
            spilled.bytes += old.len() as u64;
            spilled.moved.push((old, new));
        }
    }
    for value in shared.oldest_first().iter().filter_map(|it| it.upgrade()) {
        if spilled.bytes < wanted
            && let Some(file) = value.memory_file()
            && move_to_disk(&value, file, &folder).is_ok()
        {
            spilled.bytes += value.note_on_disk();
        }
    }
    spilled
}

/// The addresses at which this process has files, in order.
fn mapped_files() -> Vec<Range<usize>> {
    let range_of = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
    String::from_utf8_lossy(&maps).lines().filter(|line| line.contains(" /")).filter_map(range_of).collect()
}

/// The file on disk takes the place of the one in memory, at the same address and under the same descriptor.
fn move_to_disk(value: &Copy, in_memory: &File, folder: &Path) -> io::Result<()> {
    let pages = value.as_ref();
    // A worker that maps the file has it locked. The memory would stay in use, and nothing would count it.
    let check_unused = || in_memory.try_lock().map_err(io::Error::from).and_then(|()| in_memory.unlock());
    check_unused()?;
    if !has_disk_for(folder, pages.len() as u64) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let mut on_disk = tempfile::tempfile_in(folder)?;
    on_disk.write_all(pages)?;
    on_disk.write_all(&value.trailer())?;
    check_unused()?;
    let (start, flags) = (pages.as_ptr().cast_mut().cast(), MapFlags::PRIVATE | MapFlags::FIXED);
    // SAFETY: `value` owns this whole mapping and keeps it alive. The new pages have the same bytes, and never change.
    unsafe { mmap(start, pages.len(), ProtFlags::READ, flags, &on_disk, 0) }?;
    // SAFETY: both descriptors are open, and `in_memory` goes on owning its number.
    match unsafe { libc::dup3(on_disk.as_raw_fd(), in_memory.as_raw_fd(), libc::O_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
