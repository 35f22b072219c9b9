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

/// `USER_HZ` is 100 on Linux.
const TICK: Duration = Duration::from_millis(10);

type Version = (u64, i64, i64);

pub struct Handlers {
    /// If it is on this machine.
    client: Option<Tracee>,
    worker: Tracee,
    /// By the clock that dates files. The guards in Python make files unseen.
    began: SystemTime,
    read: FxHashMap<PathBuf, Version>,
    /// What has been read may not have been saved.
    pub has_been_refused: bool,
}

fn version(found: &Metadata) -> Version {
    (found.len(), found.mtime(), found.mtime_nsec())
}

/// Whether it or a folder above it has the process's id in its name. One that is older than the process has it by chance.
fn is_named_for(process: Tracee, path: &Path) -> bool {
    let pid = process.0.to_string();
    let has_pid = |it: &&Path| {
        let name = it.file_name().unwrap_or_default().as_bytes();
        name.split(|it| !it.is_ascii_digit()).any(|it| it == pid.as_bytes())
    };
    let is_older = |it: &Path| Some(fs::symlink_metadata(it).ok()?.created().ok()? < start_of(process)?);
    path.ancestors().filter(has_pid).any(|it| is_older(it) != Some(true))
}

/// A little early, as it and the dates of files are rounded.
fn start_of(process: Tracee) -> Option<SystemTime> {
    let status = fs::read_to_string(format!("/proc/{}/stat", process.0)).ok()?;
    let ticks: u64 = status.rsplit_once(')')?.1.split_whitespace().nth(19)?.parse().ok()?;
    let up = clock_gettime(ClockId::Boottime);
    let age = Duration::new(up.tv_sec as u64, up.tv_nsec as u32)
        .checked_sub(Duration::from_millis(ticks * TICK.as_millis() as u64))?;
    SystemTime::now().checked_sub(age + 2 * TICK)
}

impl Handlers {
    pub fn new(client: Option<i32>, worker: Tracee) -> Self {
        let client = client.map(Tracee);
        let now = clock_gettime(ClockId::RealtimeCoarse);
        let began = UNIX_EPOCH + Duration::new(now.tv_sec as u64, now.tv_nsec as u32);
        Self { client, worker, began, read: FxHashMap::default(), has_been_refused: false }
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
        !self.has_been_refused
            && (self.read.get(path) == Some(&version(found)) || is_named_for(self.worker, path))
    }

    /// Those that nobody has changed since.
    pub fn reads(&self) -> impl Iterator<Item = &PathBuf> {
        self.read.keys().filter(|path| fs::metadata(path).is_ok_and(|it| self.may_destroy(path, &it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_folder_from_its_own_life_is_named_for_a_process() {
        let top = std::env::temp_dir().join(format!("hopstep-named-{:x}", rand::random::<u64>()));
        fs::create_dir_all(top.join("old")).unwrap();
        std::thread::sleep(6 * TICK);
        let mut child =
            std::process::Command::new("cat").stdin(std::process::Stdio::piped()).spawn().unwrap();
        let (old, new) = (top.join(child.id().to_string()), top.join(format!("part-{}", child.id())));
        fs::rename(top.join("old"), &old).and_then(|()| fs::create_dir(&new)).unwrap();
        let has_dates = fs::metadata(&old).unwrap().created().is_ok();
        let named = [old, new].map(|it| is_named_for(Tracee(child.id() as i32), &it.join("rows")));
        child.wait().and_then(|_| fs::remove_dir_all(top)).unwrap();
        assert_eq!(named, [!has_dates, true]);
    }
}
