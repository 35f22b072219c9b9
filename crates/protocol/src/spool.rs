//! Bytes that arrive in parts. What may outgrow a node's memory is put together in a file.
//!
//! A large value that does fit is put together in the memory file that workers will map. Fresh pages cost more than any
//! copy, and it would otherwise need twice as many.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;

/// Up to this much stays in memory while the size of the whole is not known.
const MEMORY_BYTES: usize = 256 << 20;
/// A whole that is known to be no larger always stays in memory.
const SMALL_BYTES: usize = 4 << 20;
/// Values of this size are few, so each can have a descriptor.
const MEMORY_FILE_BYTES: usize = 32 << 20;

/// What all the larger spools in memory will come to. Many that each fit must not fill it together.
static RESERVED: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
struct Reservation(usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        RESERVED.fetch_sub(self.0, Relaxed);
    }
}

/// The reservation lasts for as long as the bytes do.
struct Reserved(Vec<u8>, #[expect(dead_code)] Reservation);

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Where files go, and the most that may stay in memory. Only a node sets it.
static ROOM: Mutex<Option<(PathBuf, u64)>> = Mutex::new(None);

pub fn set_room(folder: &Path, memory_bytes: u64) {
    *ROOM.lock().expect("nothing panics under this lock") = Some((folder.into(), memory_bytes));
}

/// How a node makes a memory file, and its count of the bytes in those.
static MEMORY_FILES: OnceLock<(MakeFile, Arc<AtomicU64>)> = OnceLock::new();
type MakeFile = fn() -> io::Result<File>;
/// The memory files of whole values, each with the address of its bytes, until the node takes it or the value is dropped.
static WHOLE: Mutex<Vec<(usize, File)>> = Mutex::new(Vec::new());

pub fn use_memory_files(make: MakeFile, bytes_in_files: Arc<AtomicU64>) {
    _ = MEMORY_FILES.set((make, bytes_in_files));
}

/// The memory file that has exactly these bytes, if they were put together in one. It is given once.
pub fn take_memory_file(value: &[u8]) -> Option<File> {
    let is_it = |(at, file): &mut (usize, File)| {
        *at == value.as_ptr().addr() && file.metadata().is_ok_and(|it| it.len() == value.len() as u64)
    };
    WHOLE.lock().expect("nothing panics under this lock").extract_if(.., is_it).next().map(|(_, file)| file)
}

/// Bytes in a memory file, which no process's size shows.
struct Counted(u64, &'static AtomicU64);

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0, Relaxed);
    }
}

struct InMemoryFile(memmap2::Mmap, #[expect(dead_code)] (Counted, Reservation));

impl AsRef<[u8]> for InMemoryFile {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for InMemoryFile {
    fn drop(&mut self) {
        take_memory_file(&self.0);
    }
}

#[derive(Default)]
pub struct Spool {
    is_value: bool,
    /// Once `file` is in memory.
    counted: Option<Counted>,
    /// Empty once there is a file.
    memory: Vec<u8>,
    file: Option<File>,
    length: usize,
    reservation: Reservation,
}

impl Spool {
    /// For bytes that are a whole value, and nothing else.
    pub fn for_value() -> Self {
        Self { is_value: true, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// The whole will have a size within `expected`. After an error the spool is of no use.
    pub fn append(&mut self, part: &[u8], expected: Range<usize>) -> io::Result<()> {
        let least = expected.start.max(self.length + part.len());
        // It is decided once, so that little has to be moved.
        let is_large = least > MEMORY_BYTES || expected.start > SMALL_BYTES;
        if is_large && self.reservation.0 == 0 && self.file.is_none() {
            let room = ROOM.lock().expect("nothing panics under this lock").clone();
            let wanted = RESERVED.load(Relaxed).saturating_add(expected.end) as u64;
            if let Some((folder, _)) = room.filter(|(_, memory_bytes)| wanted > *memory_bytes) {
                self.file
                    .insert(tempfile::tempfile_in(folder)?)
                    .write_all(&std::mem::take(&mut self.memory))?;
            } else {
                RESERVED.fetch_add(least, Relaxed);
                self.reservation = Reservation(least);
                let wants_file = self.is_value && self.length == 0 && least >= MEMORY_FILE_BYTES;
                let files = MEMORY_FILES.get().filter(|_| wants_file);
                let made = files.and_then(|(make, count)| Some((make().ok()?, Counted(0, count))));
                (self.file, self.counted) = made.unzip();
            }
        }
        match &mut self.file {
            Some(file) => file.write_all(part)?,
            None => {
                self.memory.try_reserve(least - self.length)?;
                self.memory.extend_from_slice(part);
            }
        }
        self.length += part.len();
        if let Some(Counted(own, all)) = &mut self.counted {
            *own += part.len() as u64;
            all.fetch_add(part.len() as u64, Relaxed);
        }
        Ok(())
    }

    pub fn copy(&self, range: Range<usize>) -> io::Result<Bytes> {
        let Some(file) = &self.file else { return Ok(Bytes::copy_from_slice(&self.memory[range])) };
        let mut part = vec![0; range.len()];
        file.read_exact_at(&mut part, range.start as u64)?;
        Ok(part.into())
    }

    pub fn into_bytes(self) -> io::Result<Bytes> {
        match self.file {
            Some(file) if let Some(counted) = self.counted => {
                // SAFETY: as below. A shared mapping would keep the node from sealing the file.
                let pages = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&file) }?;
                WHOLE.lock().expect("nothing panics under this lock").push((pages.as_ptr().addr(), file));
                Ok(Bytes::from_owner(InMemoryFile(pages, (counted, self.reservation))))
            }
            // SAFETY: the file has no name, and nothing writes to it any more.
            Some(file) => Ok(Bytes::from_owner(unsafe { memmap2::Mmap::map(&file) }?)),
            None if self.reservation.0 == 0 => Ok(self.memory.into()),
            None => Ok(Bytes::from_owner(Reserved(self.memory, self.reservation))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_outgrow_memory_goes_to_a_file() {
        set_room(&std::env::temp_dir(), 1 << 30);
        for (total, has_file) in [(5, false), (1 << 29, false), (1 << 31, true)] {
            let mut spool = Spool::default();
            [&b"ab"[..], b"cde"].iter().for_each(|part| spool.append(part, total..total + 1).unwrap());
            assert_eq!(spool.file.is_some(), has_file);
            assert_eq!(spool.copy(1..4).unwrap(), "bcd");
            assert_eq!(spool.into_bytes().unwrap(), "abcde");
        }

        let begin = || {
            let mut spool = Spool::default();
            spool.append(b"a", 100 << 20..(100 << 20) + 1).unwrap();
            spool
        };
        let many: Vec<_> = (0..24).map(|_| begin()).collect();
        assert_eq!(many.iter().filter(|it| it.file.is_none()).count(), 10, "they share the room");
        drop(many);
        assert!(begin().file.is_none());
    }
}
