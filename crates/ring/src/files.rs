//! Large values in files, which every worker of a node maps. So a value is in memory once, and is read with no copy.
//!
//! A message names the file in place of the value. The node keeps the file open for as long as it has the value,
//! which is as long as any task may read it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak, mpsc};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::{ObjectId, spool, wire};
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{MemfdFlags, SealFlags, StatVfs, fcntl_add_seals, memfd_create, statvfs};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use crate::lending;
use crate::packs::Packs;
use crate::spill::{Spilled, spill};

/// No pickle begins with this.
const NAMES_FILE: u8 = 0xfe;
/// A value of this size is written and freed by a thread of its own, so that no other waits for that.
const SLOW_BYTES: usize = 32 << 20;
/// How many smaller ones may wait to be written, in memory, before `keep` waits too. Results can come faster than a
/// client's disk takes them. A node's memory is watched, and its thread should not wait.
const CLIENT_QUEUE: usize = 4;
const NODE_QUEUE: usize = 1 << 14;
/// A process may have 65,530 mappings, and each file takes one.
const MOST_FILES: u64 = 1 << 15;
/// Or a quarter of a small disk.
const SPARE_DISK_BYTES: u64 = 4 << 30;
const WRITE_POLL: Duration = Duration::from_micros(100);

/// A serial, and then a byte that is 1 once the value is complete.
const TRAILER_BYTES: usize = 9;

/// No two values of one process have the same.
static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1);

/// How another process finds a value's file.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileName {
    pid: u32,
    descriptor: i32,
    length: u64,
    serial: u64,
}

impl FileName {
    /// `None` for a value that came as itself.
    pub fn in_place_of(value: &[u8]) -> Option<Self> {
        wire::decode_one(value.strip_prefix(&[NAMES_FILE])?).ok()
    }

    /// The pages are writable, and a write is seen by this mapping alone. It waits until the file is complete.
    pub fn map(&self) -> io::Result<MmapMut> {
        let open = || File::open(format!("/proc/{}/fd/{}", self.pid, self.descriptor));
        let file = lending::borrow(self.serial).unwrap_or_else(open)?;
        while !self.is_complete_in(&file)? {
            thread::sleep(WRITE_POLL);
        }
        // The lock lasts as long as the mapping, and tells the node that the value is in use.
        let _ = file.try_lock_shared();
        // SAFETY: nothing writes to the file once it is complete.
        unsafe { MmapOptions::new().len(self.length as usize).no_reserve_swap().map_copy(&file) }
    }

    /// What ends the value's file, from before any reader has its name.
    fn trailer(&self, is_complete: bool) -> [u8; TRAILER_BYTES] {
        let mut trailer = [is_complete.into(); TRAILER_BYTES];
        trailer[..8].copy_from_slice(&self.serial.to_le_bytes());
        trailer
    }

    /// Fails for any other file. A freed value's descriptor and inode number both go to later ones.
    fn is_complete_in(&self, file: &File) -> io::Result<bool> {
        let mut found = [0; TRAILER_BYTES];
        // With the size right, these bytes are no value's own.
        let has_trailer = file.metadata()?.len() == self.length + TRAILER_BYTES as u64
            && file.read_exact_at(&mut found, self.length).is_ok();
        [false, true].into_iter().find(|it| has_trailer && found == self.trailer(*it)).ok_or_else(|| {
            io::Error::other("the node no longer has this value: it was freed, or the disk is full")
        })
    }
}

/// A value that is now mapped from its file. `to` takes the place of `from`, which frees that.
pub struct Moved {
    pub id: ObjectId,
    pub from: Bytes,
    pub to: Bytes,
}

#[derive(Default)]
pub(crate) struct Shared {
    /// By the address of each live copy of a value.
    names: Mutex<FxHashMap<usize, FileName>>,
    in_memory: AtomicU64,
    /// The part of that which has been written to memory files. The rest is on the heap.
    in_files: Arc<AtomicU64>,
    files: AtomicU64,
    written: Mutex<(Vec<Moved>, Option<Waker>)>,
    /// The values that are mapped from their files, by serial.
    mapped: Mutex<BTreeMap<u64, Weak<Copy>>>,
    /// All the bytes that have ever been given to a writer, and those that it has done with.
    to_write: AtomicU64,
    done: AtomicU64,
    spilled: Mutex<Option<Spilled>>,
}

impl Shared {
    fn name_of(&self, value: &[u8]) -> Option<FileName> {
        let name = self.names.lock().get(&value.as_ptr().addr()).copied();
        name.filter(|name| name.length == value.len() as u64)
    }

    /// `None` for bytes that have no file, and `Some(None)` if that is not mapped.
    pub fn as_mapped(&self, value: &[u8]) -> Option<Option<Bytes>> {
        let serial = self.name_of(value)?.serial;
        let mapped = self.mapped.lock().get(&serial).cloned();
        Some(mapped.and_then(|it| Some(Bytes::from_owner(Mapped(it.upgrade()?)))))
    }

    pub fn oldest_first(&self) -> Vec<Weak<Copy>> {
        self.mapped.lock().values().cloned().collect()
    }

    /// Gives how much had yet to be written.
    pub fn await_writes(&self) -> u64 {
        let (done, to_write) = (self.done.load(Relaxed), self.to_write.load(Relaxed));
        while self.done.load(Relaxed) < to_write {
            thread::sleep(10 * WRITE_POLL);
        }
        to_write.saturating_sub(done)
    }
}

/// What all copies of one value have in common.
struct Stored {
    name: Option<FileName>,
    /// Kept open for workers, which find it by its descriptor.
    file: Option<Arc<File>>,
    memory: AtomicU64,
    /// Set once `memory` is in its file.
    written: AtomicU64,
    shared: Arc<Shared>,
}

impl Stored {
    /// Gives how much memory it had.
    fn stop_counting(&self) -> u64 {
        let memory = self.memory.swap(0, Relaxed);
        self.shared.in_memory.fetch_sub(memory, Relaxed);
        self.shared.in_files.fetch_sub(self.written.swap(0, Relaxed), Relaxed);
        memory
    }
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.stop_counting();
        if let Some(name) = self.name {
            self.shared.files.fetch_sub(1, Relaxed);
            self.shared.mapped.lock().remove(&name.serial);
            lending::withdraw(name.serial);
        }
    }
}

/// The value as it came, or else as it is mapped.
pub(crate) struct Copy(Bytes, Option<Arc<Stored>>);

impl Copy {
    fn new(value: Bytes, stored: &Arc<Stored>) -> Self {
        if let Some(name) = stored.name {
            stored.shared.names.lock().insert(value.as_ptr().addr(), name);
        }
        Self(value, Some(stored.clone()))
    }

    pub fn memory_file(&self) -> Option<&File> {
        self.1.as_ref().filter(|stored| stored.written.load(Relaxed) > 0)?.file.as_deref()
    }

    pub fn trailer(&self) -> Vec<u8> {
        self.1.iter().flat_map(|stored| stored.name).flat_map(|name| name.trailer(true)).collect()
    }

    /// Gives how much memory that has freed.
    pub fn note_on_disk(&self) -> u64 {
        self.1.as_ref().map_or(0, |stored| stored.stop_counting())
    }
}

struct Mapped(Arc<Copy>);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0.0
    }
}

impl AsRef<[u8]> for Copy {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Copy {
    fn drop(&mut self) {
        let (value, stored) = (std::mem::take(&mut self.0), self.1.take());
        stored.iter().for_each(|stored| _ = stored.shared.names.lock().remove(&value.as_ptr().addr()));
        if value.len() >= SLOW_BYTES {
            // If there is no thread to be had, it is freed here.
            let _ = thread::Builder::new().spawn(move || drop((value, stored)));
        }
    }
}

/// A small value, which counts against the budget while it lives.
struct Counted(Bytes, Arc<Shared>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.in_memory.fetch_sub(self.0.len() as u64, Relaxed);
    }
}

pub struct Files {
    /// Past this many bytes in memory, values go to `folder`.
    pub budget: u64,
    pub folder: PathBuf,
    has_workers: bool,
    shared: Arc<Shared>,
    writer: Option<mpsc::SyncSender<Unwritten>>,
    packs: Packs,
}

/// With whether the value was put together in that file.
type Unwritten = (ObjectId, Bytes, Arc<File>, bool, Arc<Stored>);

impl Files {
    /// Without workers, a value within the budget stays where it is.
    pub fn new(folder: PathBuf, budget: u64, has_workers: bool) -> Self {
        let (shared, writer, packs): (Arc<Shared>, _, _) = Default::default();
        if has_workers {
            spool::use_memory_files(memory_file, shared.in_files.clone());
        }
        Self { budget, folder, has_workers, shared, writer, packs }
    }

    pub fn in_memory(&self) -> u64 {
        self.shared.in_memory.load(Relaxed)
    }

    /// The bytes in memory files, which no process's size shows. Any thread may read it.
    pub fn in_files(&self) -> Arc<AtomicU64> {
        self.shared.in_files.clone()
    }

    /// Whether a value of this size would leave room to spare, in memory or on the disk.
    pub fn has_room_for(&self, length: u64) -> bool {
        self.has_file_for(0) && (self.in_memory() + length <= self.budget || self.has_disk_for(length))
    }

    pub fn has_disk_for(&self, length: u64) -> bool {
        has_disk_for(&self.folder, length)
    }

    /// Has about `wanted` bytes moved to disk: first of `held`, and then of the values in memory files.
    /// `spilled` gives the result. False if there is no thread to be had.
    pub fn spill(&self, held: Vec<Bytes>, wanted: u64) -> bool {
        let (shared, folder) = (self.shared.clone(), self.folder.clone());
        let work = move || {
            let spilled = spill(shared.clone(), folder, held, wanted);
            *shared.spilled.lock() = Some(spilled);
            shared.written.lock().1.iter().for_each(Waker::wake_by_ref);
        };
        thread::Builder::new().name("hopstep-spill".into()).spawn(work).is_ok()
    }

    /// It wakes the waker of `written`.
    pub fn spilled(&self) -> Option<Spilled> {
        self.shared.spilled.lock().take()
    }

    /// Workers and links need descriptors too. The last few are for the largest values, which gain the most.
    fn has_file_for(&self, length: usize) -> bool {
        let descriptors = getrlimit(Resource::Nofile).current.filter(|_| self.has_workers);
        let most = descriptors.map_or(MOST_FILES, |limit| MOST_FILES.min(limit / 2));
        self.shared.files.load(Relaxed) < if length >= SLOW_BYTES { most } else { most / 8 * 7 }
    }

    /// Gives the same value. `name_for` now knows a large one: another thread writes it, and then it comes from `written`.
    pub fn keep(&mut self, id: ObjectId, value: Bytes) -> Bytes {
        if value.len() < wire::SHARED_BYTES {
            return self.keep_unnamed(value);
        }
        if self.shared.name_of(&value).is_some() {
            return value;
        }
        let length = value.len() as u64;
        let fits = self.in_memory() + length <= self.budget;
        // With no file, the value is only copied to each reader.
        let wants_file = (self.has_workers || !fits) && self.has_file_for(value.len());
        let whole = (wants_file && fits).then(|| spool::take_memory_file(&value)).flatten();
        let is_written = whole.is_some();
        let (file, name) = wants_file.then(|| self.create(fits, whole, length).ok()).flatten().unzip();
        let memory = if fits || file.is_none() { length } else { 0 };
        self.shared.in_memory.fetch_add(memory, Relaxed);
        self.shared.files.fetch_add(file.is_some().into(), Relaxed);
        self.shared.to_write.fetch_add(if file.is_some() { length } else { 0 }, Relaxed);
        let stored = Arc::new(Stored {
            name,
            file: file.clone().filter(|_| self.has_workers),
            memory: memory.into(),
            written: 0.into(),
            shared: self.shared.clone(),
        });
        let value = Bytes::from_owner(Copy::new(value, &stored));
        let has_own_thread =
            |job| value.len() >= SLOW_BYTES && thread::Builder::new().spawn(|| write(job)).is_ok();
        if let Some(job) = file.map(|file| (id, value.clone(), file, is_written, stored))
            && !has_own_thread(job.clone())
        {
            match self.writer() {
                Some(writer) => writer.send(job).expect("the thread outlives its sender"),
                None => write(job),
            }
        }
        value
    }

    /// `None` while tasks have taken every thread that the system allows.
    fn writer(&mut self) -> Option<&mpsc::SyncSender<Unwritten>> {
        if self.writer.is_none() {
            let (writer, values) =
                mpsc::sync_channel(if self.has_workers { NODE_QUEUE } else { CLIENT_QUEUE });
            thread::Builder::new().spawn(move || values.into_iter().for_each(write)).ok()?;
            self.writer = Some(writer);
        }
        self.writer.as_ref()
    }

    /// Gives the same bytes, which workers cannot map.
    pub fn keep_unnamed(&mut self, value: Bytes) -> Bytes {
        if self.in_memory() + value.len() as u64 > self.budget
            && self.has_disk_for(value.len() as u64)
            && let Ok(packed) = self.packs.add(&self.folder, &value)
        {
            return packed;
        }
        self.shared.in_memory.fetch_add(value.len() as u64, Relaxed);
        Bytes::from_owner(Counted(value, self.shared.clone()))
    }

    fn create(
        &self,
        is_in_memory: bool,
        whole: Option<File>,
        length: u64,
    ) -> io::Result<(Arc<File>, FileName)> {
        let file = if is_in_memory {
            whole.map_or_else(memory_file, Ok)?
        } else if !self.has_disk_for(length) {
            return Err(io::ErrorKind::StorageFull.into());
        } else {
            let (file, size) = (tempfile::tempfile_in(&self.folder)?, length + TRAILER_BYTES as u64);
            // A full disk shows here, before any reader has the name.
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, size)?;
            file
        };
        let serial = NEXT_SERIAL.fetch_add(1, Relaxed);
        let name = FileName { pid: std::process::id(), descriptor: file.as_raw_fd(), length, serial };
        file.write_all_at(&name.trailer(false), length)?;
        let file = Arc::new(file);
        lending::offer(serial, &file);
        Ok((file, name))
    }

    /// What to send a worker in place of this value.
    pub fn name_for(&self, value: &[u8]) -> Option<Bytes> {
        let mut message = vec![NAMES_FILE];
        wire::encode(&self.shared.name_of(value)?, &mut message);
        Some(message.into())
    }

    /// The waker is woken when there are more.
    pub fn written(&mut self, waker: &Waker) -> Vec<Moved> {
        let (values, waiting) = &mut *self.shared.written.lock();
        waiting.get_or_insert_with(|| waker.clone());
        std::mem::take(values)
    }
}

fn memory_file() -> io::Result<File> {
    Ok(memfd_create("hopstep-value", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?.into())
}

/// With room to spare, as a node's store is on the same disk.
pub(crate) fn has_disk_for(folder: &Path, length: u64) -> bool {
    let is_roomy = |disk: StatVfs| {
        disk.f_bavail * disk.f_frsize > length + SPARE_DISK_BYTES.min(disk.f_blocks * disk.f_frsize / 4)
    };
    statvfs(folder).is_ok_and(is_roomy)
}

fn write((id, value, file, is_written, stored): Unwritten) {
    let (file, Some(name)) = (&*file, stored.name) else { return };
    let mapped = file.write_all_at(if is_written { &[] } else { &value }, 0).and_then(|()| {
        file.write_all_at(&name.trailer(true), name.length)?;
        // A file on disk takes no seals.
        let _ = fcntl_add_seals(file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW);
        // SAFETY: nothing writes to the file any more.
        unsafe { MmapOptions::new().len(value.len()).map_copy_read_only(file) }
    });
    match mapped {
        Ok(pages) => {
            let memory = stored.memory.load(Relaxed);
            stored.written.store(memory, Relaxed);
            stored.shared.in_files.fetch_add(memory, Relaxed);
            let mapped = Arc::new(Copy::new(Bytes::from_owner(pages), &stored));
            stored.shared.mapped.lock().insert(name.serial, Arc::downgrade(&mapped));
            let (values, waiting) = &mut *stored.shared.written.lock();
            values.push(Moved { id, from: value, to: Bytes::from_owner(Mapped(mapped)) });
            waiting.iter().for_each(Waker::wake_by_ref);
        }
        Err(_) if name.is_complete_in(file).unwrap_or(false) => {}
        Err(_) => {
            // This fails those that wait for the file. Later readers get the value itself.
            stored.shared.names.lock().remove(&value.as_ptr().addr());
            let _ = file.set_len(name.length);
        }
    }
    stored.shared.done.fetch_add(name.length, Relaxed);
}
