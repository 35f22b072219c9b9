//! A replica's two redb files: the Raft log, synced with every write, and the state, synced at checkpoints.

mod backup;
mod branch;
mod checked;
mod image;
mod jobs;
mod log;
mod machine;
mod members;
mod notes;
mod rows;
mod seal;
mod subtable;
#[cfg(test)]
mod tests;
mod unsynced;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

pub use backup::{BackupReader, BackupWriter, Contents};
pub use branch::{Branch, BranchId};
use checked::{Alarm, Damaged};
pub use image::{Chunk, Image};
pub use jobs::{Digest, Lookup, Pending, error_of};
pub use log::Log;
pub use machine::{Machine, Predecessor};
pub use notes::Notes;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use parking_lot::Mutex;
pub use rows::{Cursor, Frozen};
use rustix::fs::{FallocateFlags, MemfdFlags};
pub use seal::{ClusterId, Lineage, Seal};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::command::{Request, StoreId};
use crate::roster::Roster;

/// The version of the stored format. A release opens every earlier one.
pub const FORMAT: u32 = 10;

/// The disk that one stored byte can take: the log and the state, each rounded up to a power of two.
pub const DISK_PER_BYTE: u64 = 4;
/// The free disk that a new job must leave, for the results of the jobs before it.
pub const JOB_RESERVE_BYTES: u64 = 16 << 20;

const LOG_FILE: &str = "log.redb";
const STATE_FILE: &str = "state.redb";
/// Holds room for the next opening. Another program may fill the disk, and even a store that only reads must vote first.
const RESERVE_FILE: &str = "reserve";
const RESERVE_BYTES: u64 = 256 << 10;
const LOG_CACHE_BYTES: usize = 8 << 20;
const STATE_CACHE_BYTES: usize = 64 << 20;

/// Any failure of redb, of a file or of decoding.
pub type Fallible<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone)]
pub struct Store {
    pub cluster: Lineage,
    pub branch: Branch,
    pub log: Log,
    pub machine: Machine,
    pub folder: PathBuf,
    /// With the id that it was last sealed under.
    seal: Arc<Mutex<(Seal, StoreId)>>,
    alarm: Alarm,
    /// The two that are open, whatever their paths now lead to.
    files: Arc<[File; 2]>,
    /// It has no folder.
    pub is_in_memory: bool,
}

impl Store {
    /// `None` if this node holds no store.
    pub fn open(folder: &Path) -> io::Result<Option<Self>> {
        let open = || -> Fallible<Self> {
            seal::if_there(fs::remove_file(folder.join(RESERVE_FILE)))?;
            let alarm = Alarm::default();
            let file = |name, cache| checked::open(&folder.join(name), cache, &alarm);
            let (log, state) = (file(LOG_FILE, LOG_CACHE_BYTES)?, file(STATE_FILE, STATE_CACHE_BYTES)?);
            if Log::is_from_before_stamps(&log)? {
                seal::unstamp(folder)?;
            }
            let ((log, cluster), machine) = (Log::open(log)?, Machine::open(state)?);
            let seal = Arc::new((seal::check(folder, &log)?, log.store_id()?).into());
            Ok(Self {
                cluster,
                branch: log.branch()?,
                log,
                machine,
                folder: folder.to_owned(),
                seal,
                alarm,
                files: files_in(folder)?,
                is_in_memory: false,
            })
        };
        folder.try_exists()?.then(open).transpose().map_err(io::Error::other)
    }

    /// As `open`, but if others hold the group's data too, a damaged store is set aside and counts as none.
    pub fn open_sound(folder: &Path, has_peers: bool) -> io::Result<Option<Self>> {
        match Self::open(folder) {
            Err(why) if has_peers && why.get_ref().is_some_and(|why| why.is::<Damaged>()) => {
                let aside = Self::set_aside(folder, "damaged")?;
                tracing::error!(
                    "the store is now in {}, and will be fetched anew from the other voters, as {why}",
                    aside.display()
                );
                Ok(None)
            }
            opened => opened,
        }
    }

    /// Gives the folder a name under which nothing uses or deletes it.
    pub fn set_aside(folder: &Path, kind: &str) -> io::Result<PathBuf> {
        let aside =
            folder.with_extension(format!("{kind}-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()));
        fs::rename(folder, &aside)?;
        sync_holders(folder)?;
        Ok(aside)
    }

    /// Ends once a file has failed, or is not as it was written.
    pub async fn damage(&self) -> io::Error {
        drop(self.alarm.subscribe().wait_for(Option::is_some).await);
        self.alarm.borrow().clone().map_or(io::ErrorKind::InvalidData.into(), io::Error::other)
    }

    /// The folder gets its name last, so a crash never leaves half a store.
    pub fn create(folder: &Path, cluster: Lineage) -> Fallible<Self> {
        Self::remove(folder)?;
        let draft = draft_of(folder);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&draft)?;
        let files = [File::create_new(draft.join(LOG_FILE))?, File::create_new(draft.join(STATE_FILE))?];
        let store = Self::create_in(files, cluster)?;
        // Opened anew, so that they do not share redb's locks.
        let files = files_in(&draft)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, folder)?;
        sync_holders(folder)?;
        Ok(Self { folder: folder.to_owned(), files, is_in_memory: false, ..store })
    }

    /// For an interim group, whose stores are never opened again. So tasks run even beside a full or slow disk.
    pub fn in_memory(cluster: Lineage) -> Fallible<Self> {
        Self::create_in([memory_file()?, memory_file()?], cluster)
    }

    fn create_in(files: [File; 2], cluster: Lineage) -> Fallible<Self> {
        let alarm = Alarm::default();
        Ok(Self {
            cluster,
            branch: Branch::default(),
            log: Log::create(checked::create(files[0].try_clone()?, LOG_CACHE_BYTES, &alarm)?, cluster)?,
            machine: Machine::open(checked::create(files[1].try_clone()?, STATE_CACHE_BYTES, &alarm)?)?,
            folder: "memory".into(),
            seal: Arc::new((Seal::Missing, StoreId::default()).into()),
            alarm,
            files: files.into(),
            is_in_memory: true,
        })
    }

    /// It has no name, so nothing is left after a crash.
    pub fn scratch_file(&self) -> io::Result<File> {
        if self.is_in_memory { memory_file() } else { tempfile::tempfile_in(&self.folder) }
    }

    pub fn remove(folder: &Path) -> io::Result<()> {
        let draft = draft_of(folder);
        if draft.try_exists()? {
            fs::remove_dir_all(&draft)?;
        }
        if folder.try_exists()? {
            fs::rename(folder, &draft)?;
            sync_holders(folder)?;
            fs::remove_dir_all(&draft)?;
        }
        Ok(())
    }

    /// The roster as the end of the log has it, committed or not. The store stays as it is.
    pub async fn latest_roster(&self) -> io::Result<Arc<Roster>> {
        let (mut log, mut last, roster) = (self.log.clone(), self.machine.applied(), self.machine.roster());
        let mut scratch = blocking(move || Machine::in_memory(roster)).await?;
        loop {
            let mut entries = log.limited_get_log_entries(last.next_index(), u64::MAX).await?;
            let Some(end) = entries.last() else { return Ok(scratch.roster()) };
            last = Some(end.log_id);
            entries.retain_mut(|it| match &mut it.payload {
                EntryPayload::Normal(command) => command.work_mut().is_none_or(|work| {
                    work.blobs.clear();
                    work.requests.retain(|request| matches!(request, Request::Cancel(..)));
                    !work.requests.is_empty()
                }),
                _ => true,
            });
            scratch = blocking(move || scratch.apply_all(entries).map(|_| scratch)).await?;
        }
    }

    pub async fn reserve_disk(&self) -> io::Result<()> {
        let store = self.clone();
        blocking(move || {
            if store.free_bytes() < JOB_RESERVE_BYTES {
                return Err(full_disk(store.free_bytes()).into());
            }
            let file = File::create(store.folder.join(RESERVE_FILE))?;
            Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, RESERVE_BYTES)?)
        })
        .await
    }

    /// The disk that the log and the state take, with the pages that redb keeps for later.
    pub fn file_bytes(&self) -> [u64; 2] {
        self.files.each_ref().map(|file| file.metadata().map_or(0, |file| file.blocks() * 512))
    }

    pub fn free_bytes(&self) -> u64 {
        if self.is_in_memory {
            return u64::MAX;
        }
        // Not by the folder's name, which may lead nowhere just now.
        rustix::fs::fstatvfs(&self.files[0]).map_or(0, free_bytes_of)
    }
}

pub fn free_bytes_in(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(free_bytes_of)
}

fn free_bytes_of(disk: rustix::fs::StatVfs) -> u64 {
    disk.f_bavail.saturating_mul(disk.f_frsize)
}

pub fn full_disk(free: u64) -> String {
    format!("the disk of saved jobs is full: {free} bytes are free")
}

/// Replaces a small file, so that a power cut leaves the old text or the new.
pub fn write_whole(path: &Path, text: &str) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_holders(path)
}

/// Any folder above may be new too. One that cannot be read is not ours, so it is not new.
pub fn sync_holders(folder: &Path) -> io::Result<()> {
    for holder in std::path::absolute(folder)?.ancestors().skip(1) {
        match File::open(holder).and_then(|holder| holder.sync_all()) {
            // A file system such as squashfs has nothing to sync.
            Err(why)
                if matches!(why.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput) => {}
            synced => synced?,
        }
    }
    Ok(())
}

fn memory_file() -> io::Result<File> {
    Ok(rustix::fs::memfd_create("hopstep-store", MemfdFlags::CLOEXEC)?.into())
}

fn files_in(folder: &Path) -> io::Result<Arc<[File; 2]>> {
    Ok(Arc::new([File::open(folder.join(LOG_FILE))?, File::open(folder.join(STATE_FILE))?]))
}

fn draft_of(folder: &Path) -> PathBuf {
    folder.with_extension("draft")
}

/// Runs disk work off the control thread.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Fallible<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?.map_err(io::Error::other)
}

fn encode<T: Serialize>(value: &T) -> Fallible<Vec<u8>> {
    Ok(postcard::to_stdvec(value)?)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Fallible<T> {
    Ok(postcard::from_bytes(bytes)?)
}
