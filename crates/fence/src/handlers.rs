//! What an exit handler may destroy: what nobody else has written, and what it has read, as those rows have gone elsewhere.
//!
//! See journal/2563-exit-handlers-behind-the-fence.md.

use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};

use crate::tracee::Tracee;

type Version = (u64, i64, i64);

pub struct Handlers {
    /// If it is on this machine.
    client: Option<Tracee>,
    pid: String,
    /// By the clock that dates files. The guards in Python make files unseen.
    began: SystemTime,
    read: FxHashMap<PathBuf, Version>,
    /// What has been read may not have been saved.
    pub has_been_refused: bool,
}

fn version(found: &Metadata) -> Version {
    (found.len(), found.mtime(), found.mtime_nsec())
}

impl Handlers {
    pub fn new(client: Option<i32>, worker: Tracee) -> Self {
        let (client, pid) = (client.map(Tracee), worker.0.to_string());
        let now = clock_gettime(ClockId::RealtimeCoarse);
        let began = UNIX_EPOCH + Duration::new(now.tv_sec as u64, now.tv_nsec as u32);
        Self { client, pid, began, read: FxHashMap::default(), has_been_refused: false }
    }

    /// The client's later rows would go with a file that it is still writing.
    pub fn note_read(&mut self, path: PathBuf, found: &Metadata) {
        let is_in_use = |client: Tracee| client.files().any(|it| it.path == path && it.may_be_written());
        if !self.client.is_some_and(is_in_use) {
            self.read.insert(path, version(found));
        }
    }

    pub fn is_new(&self, found: &Metadata) -> bool {
        found.created().is_ok_and(|it| it >= self.began)
    }

    pub fn may_destroy(&self, path: &Path, found: &Metadata) -> bool {
        let mut numbers = path.as_os_str().as_bytes().split(|it| !it.is_ascii_digit());
        !self.has_been_refused
            && (self.read.get(path) == Some(&version(found)) || numbers.any(|it| it == self.pid.as_bytes()))
    }

    /// Those that nobody has changed since.
    pub fn reads(&self) -> impl Iterator<Item = &PathBuf> {
        self.read.keys().filter(|path| fs::metadata(path).is_ok_and(|it| self.may_destroy(path, &it)))
    }
}
