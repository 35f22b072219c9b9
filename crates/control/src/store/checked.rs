//! A redb file of which every byte that is read has been checked.
//!
//! redb keeps a checksum of each page, but reads them only when asked to check the whole file. So that is done at each
//! opening. From then on a hash of each block is kept in memory, and each read is compared with it.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, Database, DatabaseError, StorageBackend, StorageError, WriteTransaction};
use rustix::io::Errno;
use tokio::sync::watch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{Fallible, unsynced};

/// redb's page, so that only its header is ever read or written in part.
const BLOCK_BYTES: usize = 4096;
/// The hash of a block that has not been seen whole.
const UNSEEN: u32 = 0;

#[derive(Clone, Debug, thiserror::Error)]
#[error("it is damaged: {0}")]
pub struct Damaged(String);

/// Set by the first call that fails or finds damage. redb is of no use after that, whoever has dropped the error.
pub type Alarm = watch::Sender<Option<String>>;

pub fn create(file: File, cache_bytes: usize, alarm: &Alarm) -> Result<Database, DatabaseError> {
    let (handle, has_written) = (file.try_clone()?, AtomicBool::default());
    let file = Checked {
        file: FileBackend::new(file),
        handle,
        has_written,
        hashes: Mutex::default(),
        alarm: alarm.clone(),
    };
    Database::builder().set_cache_size(cache_bytes).create_with_backend(file)
}

pub fn open(path: &Path, cache_bytes: usize, alarm: &Alarm) -> Fallible<Database> {
    let damaged = |why: &dyn std::fmt::Display| Damaged(format!("{}: {why}", path.display())).into();
    let file = match File::options().read(true).write(true).open(path) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => return Err(damaged(&"the file is missing")),
        opened => opened?,
    };
    if file.metadata()?.len() == 0 {
        return Err(damaged(&"the file is empty"));
    }
    // redb reads some pages before it can check them, and panics on nonsense.
    let checking = AssertUnwindSafe(|| {
        let mut database = create(file, cache_bytes, alarm)?;
        database.check_integrity().map(|_| database)
    });
    let is_bad_data =
        |why: &io::Error| matches!(why.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof);
    match catch_unwind(checking) {
        Err(_) => Err(damaged(&"its pages make no sense")),
        Ok(Err(DatabaseError::Storage(StorageError::Corrupted(why)))) => Err(damaged(&why)),
        Ok(Err(DatabaseError::Storage(StorageError::Io(why)))) if is_bad_data(&why) => Err(damaged(&why)),
        // No release wrote an earlier version of redb's format.
        Ok(Err(why @ DatabaseError::UpgradeRequired(_))) => Err(damaged(&why)),
        Ok(opened) => Ok(opened?),
    }
}

/// redb keeps its last two commits, and goes back to the older with no word if the newer is damaged, or if one bit of
/// its header is. So both must hold all that was synced (journal/801).
pub fn commit_twice(file: &Database, writing: WriteTransaction) -> Fallible<()> {
    writing.commit()?;
    Ok(file.begin_write()?.commit()?)
}

/// After a commit of two phases, as 0.5.0 made, redb trusts the one bit that says which commit counts. If that names the
/// older, this has redb check the newer, and take it if it is whole. The layout is that of redb's file format 3.
fn doubt_an_older_commit(header: &mut [u8; 320]) {
    const FLAGS: usize = 9;
    const SECOND_COUNTS: u8 = 1;
    const NEEDS_RECOVERY: u8 = 2;
    const TWO_PHASES: u8 = 4;
    let slot = |is_second| &header[if is_second { 192 } else { 64 }..][..128];
    let commit_number = |is_second| slot(is_second)[104..112].iter().rev();
    let counts = header[FLAGS] & SECOND_COUNTS != 0;
    let (fields, checksum) = slot(counts).split_at(112);
    if commit_number(counts).lt(commit_number(!counts)) && xxh3_128(fields).to_le_bytes() == checksum {
        header[FLAGS] = header[FLAGS] & !TWO_PHASES | NEEDS_RECOVERY;
    }
}

#[derive(Debug)]
struct Checked {
    file: FileBackend,
    /// Of the same file.
    handle: File,
    has_written: AtomicBool,
    hashes: Mutex<Vec<u32>>,
    alarm: Alarm,
}

impl Checked {
    fn watch(&self, outcome: Result<(), BackendError>) -> Result<(), BackendError> {
        outcome.inspect_err(|why| {
            self.alarm.send_if_modified(|first| first.is_none() && first.replace(why.to_string()).is_none());
        })
    }

    /// Gives `visit` the kept hash of each block that the bytes touch, and the hash of their part if it is whole.
    fn each_block(&self, offset: u64, bytes: &[u8], mut visit: impl FnMut(&mut u32, Option<u32>)) {
        let (first, skipped) = (offset as usize / BLOCK_BYTES, offset as usize % BLOCK_BYTES);
        let (head, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - skipped));
        let hash =
            |block: &[u8]| (block.len() == BLOCK_BYTES).then(|| (xxh3_64(block) as u32).max(UNSEEN + 1));
        let found: Vec<_> = [head].into_iter().chain(rest.chunks(BLOCK_BYTES)).map(hash).collect();
        let mut hashes = self.hashes.lock();
        let length = hashes.len().max(first + found.len());
        hashes.resize(length, UNSEEN);
        hashes[first..].iter_mut().zip(found).for_each(|(kept, found)| visit(kept, found));
    }
}

impl StorageBackend for Checked {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let read = self.handle.read_exact_at(out, offset).map_err(|why| match Errno::from_io_error(&why) {
            // A bad sector.
            Some(Errno::IO) => io::Error::new(io::ErrorKind::InvalidData, why),
            _ => why,
        });
        self.watch(read.map_err(Into::into))?;
        let mut is_sound = true;
        self.each_block(offset, out, |kept, found| match found {
            Some(found) if *kept == UNSEEN => *kept = found,
            found => is_sound &= found.is_none_or(|found| found == *kept),
        });
        if is_sound {
            if let (0, Some(header)) = (offset, out.first_chunk_mut()) {
                doubt_an_older_commit(header);
            }
            return Ok(());
        }
        let damage = Damaged(format!("a file's bytes from {offset} are not those that were written"));
        self.watch(Err(io::Error::new(io::ErrorKind::InvalidData, damage).into()))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        // By now redb has locked the file.
        if !self.has_written.swap(true, Ordering::Relaxed) {
            self.watch(unsynced::rewrite_if_marked(&self.handle).map_err(Into::into))?;
        }
        let written = self.watch(self.file.write(offset, data));
        self.each_block(offset, data, |kept, new| *kept = new.filter(|_| written.is_ok()).unwrap_or(UNSEEN));
        written
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.hashes.lock().truncate(length as usize / BLOCK_BYTES);
        self.watch(self.file.set_len(length))
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.watch(self.file.sync_data().inspect_err(|_| {
            if let Err(why) = unsynced::mark(&self.handle) {
                tracing::error!("a sync has failed, and that cannot be noted ({why}): reboot this machine");
            }
        }))
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}
