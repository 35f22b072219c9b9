//! Tells a process what it has itself written below some folders, by any code and on any thread, at no cost to the write.
//!
//! Unlike inotify, fanotify says whether an event is the listener's own, and that needs no privilege.
//! See journal/2561-native-writes-to-the-nodes-copy.md.

use std::ffi::{CStr, CString, OsStr};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use libc::{FAN_ACCESS, FAN_CLOSE_NOWRITE, FAN_CREATE, FAN_MODIFY, FAN_MOVED_TO, FAN_ONDIR};
use rustc_hash::FxHashMap;

const WRITES: u64 = FAN_MODIFY | FAN_CREATE | FAN_MOVED_TO;
/// A mapping is never read, but its descriptor is closed.
const READS: u64 = FAN_ACCESS | FAN_CLOSE_NOWRITE;
const EVENT_BYTES: usize = size_of::<libc::fanotify_event_metadata>();
/// In an event's record, a header and the file system's id come before the folder's handle.
const HANDLE_AT: usize = EVENT_BYTES + 12;
/// Its length and its type.
const HANDLE_HEADER: usize = 8;
/// By this much, the clock that dates files may be behind.
const DATE_LAG: Duration = Duration::from_millis(10);

pub struct OwnUses {
    events: File,
    /// A forked child would take its parent's events.
    pid: u32,
    /// By handle.
    folders: FxHashMap<Vec<u8>, PathBuf>,
    skipped: Option<PathBuf>,
    /// When its events were last read.
    taken: SystemTime,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Uses {
    pub written: Vec<PathBuf>,
    pub read: Vec<PathBuf>,
}

fn checked(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn handle_of(path: &CStr) -> io::Result<Vec<u8>> {
    let (mut words, mut mount) = ([0u32; (HANDLE_HEADER + libc::MAX_HANDLE_SZ as usize) / 4], 0i32);
    let mut ask = |flags: i32| {
        words[0] = libc::MAX_HANDLE_SZ as u32;
        let (call, handle) = (libc::SYS_name_to_handle_at, words.as_mut_ptr());
        // SAFETY: the handle has as much room as its first word says.
        checked(
            unsafe { libc::syscall(call, libc::AT_FDCWD, path.as_ptr(), handle, &mut mount, flags) } as i32
        )
    };
    // Before Linux 6.5, fanotify's handles are the plain ones.
    ask(linux_raw_sys::general::AT_HANDLE_FID as i32).or_else(|_| ask(0))?;
    Ok(words.iter().flat_map(|it| it.to_ne_bytes()).take(HANDLE_HEADER + words[0] as usize).collect())
}

impl OwnUses {
    /// It watches for writes in `top` and all below it, less `skipped`.
    pub fn below(top: &Path, skipped: Option<PathBuf>) -> io::Result<Self> {
        let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_REPORT_DFID_NAME;
        // SAFETY: it takes no pointer, and gives a new descriptor.
        let events = unsafe { File::from_raw_fd(checked(libc::fanotify_init(flags, 0))?) };
        let (pid, taken) = (std::process::id(), SystemTime::now());
        let mut this = Self { events, pid, folders: FxHashMap::default(), skipped, taken };
        this.add_tree(top, &mut Vec::new()).map(|()| this)
    }

    /// It is in one of the watched folders.
    pub fn watch_reads(&self, file: &Path) -> io::Result<()> {
        self.mark(&CString::new(file.as_os_str().as_bytes())?, READS)
    }

    fn mark(&self, path: &CStr, mask: u64) -> io::Result<()> {
        let (events, flags) = (self.events.as_raw_fd(), libc::FAN_MARK_ADD | libc::FAN_MARK_DONT_FOLLOW);
        // SAFETY: the path is a C string.
        checked(unsafe { libc::fanotify_mark(events, flags, mask, libc::AT_FDCWD, path.as_ptr()) }).map(drop)
    }

    fn add_tree(&mut self, folder: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
        if self.skipped.as_deref() == Some(folder) || folder.ends_with("__pycache__") {
            return Ok(());
        }
        let path = CString::new(folder.as_os_str().as_bytes())?;
        self.mark(&path, WRITES | FAN_ONDIR | libc::FAN_EVENT_ON_CHILD)?;
        self.folders.insert(handle_of(&path)?, folder.to_owned());
        for entry in fs::read_dir(folder)?.flatten() {
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                // It may be another's scratch folder, and gone.
                _ = self.add_tree(&entry.path(), files);
            } else {
                files.push(entry.path());
            }
        }
        Ok(())
    }

    /// Since the last call. All that is in a folder which this process has made counts as written.
    pub fn take(&mut self) -> Uses {
        let (mut uses, mut buffer) = (Uses::default(), [0; 4096]);
        let now = SystemTime::now();
        while let Ok(count @ 1..) = (&self.events).read(if self.is_own() { &mut buffer } else { &mut [] }) {
            let mut rest = &buffer[..count];
            while let Some((event, after)) = word(rest, 0).and_then(|it| rest.split_at_checked(it as usize)) {
                self.note(event, &mut uses);
                rest = after;
            }
        }
        self.taken = now;
        uses
    }

    /// Others' events have filled the queue, so each file that has changed may be this process's work.
    fn note_overflow(&mut self, uses: &mut Uses) {
        let (top, mut files) = (self.folders.values().min().cloned().unwrap_or_default(), Vec::new());
        _ = self.add_tree(&top, &mut files);
        let since = self.taken - DATE_LAG;
        let is_new = |it: &PathBuf| fs::metadata(it).and_then(|it| it.modified()).is_ok_and(|it| it >= since);
        uses.written.extend(files.into_iter().filter(is_new));
    }

    fn is_own(&self) -> bool {
        self.pid == std::process::id()
    }

    fn note(&mut self, event: &[u8], uses: &mut Uses) -> Option<()> {
        let mask = u64::from_ne_bytes(*event.get(8..)?.first_chunk()?);
        if mask & libc::FAN_Q_OVERFLOW != 0 {
            self.note_overflow(uses);
        }
        let is_own = word(event, EVENT_BYTES - 4)? == self.pid;
        let length = HANDLE_HEADER + word(event, HANDLE_AT)? as usize;
        let (handle, name) = event.get(HANDLE_AT..)?.split_at_checked(length)?;
        let name = OsStr::from_bytes(CStr::from_bytes_until_nul(name).ok()?.to_bytes());
        let (path, mut files) = (self.folders.get(handle)?.join(name), Vec::new());
        if mask & FAN_ONDIR != 0 && mask & (FAN_CREATE | FAN_MOVED_TO) != 0 {
            _ = self.add_tree(&path, &mut files);
        } else if mask & WRITES != 0 {
            files.push(path.clone());
        }
        uses.written.extend(files.into_iter().filter(|_| is_own));
        uses.read.extend((is_own && mask & READS != 0).then_some(path));
        Some(())
    }
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_after_a_full_queue_is_not_missed() {
        let top = std::env::temp_dir().join(format!("hopstep-uses-{:x}", rand::random::<u64>()));
        fs::create_dir(&top).unwrap();
        let most = fs::read_to_string("/proc/sys/fs/fanotify/max_queued_events").unwrap_or_default();
        // The kernel may refuse fanotify.
        if let (Ok(mut uses), Ok(most @ ..100_000)) = (OwnUses::below(&top, None), most.trim().parse::<u32>())
        {
            (0..=most).for_each(|it| drop(File::create(top.join(it.to_string()))));
            fs::write(top.join("rows"), "row").unwrap();
            assert!(uses.take().written.contains(&top.join("rows")));
        }
        fs::remove_dir_all(top).unwrap();
    }
}
