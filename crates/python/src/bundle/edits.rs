//! Keeps the data of `py_modules` as the client has it at each launch. The kernel tells of each edit, whoever makes it.
//!
//! See journal/2446-edited-data-was-old-in-a-nodes-copy.md.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{Files, home, trailer};

const MARK: &[u8] = b"\0outdated\0";
/// Each costs a bundle and new workers, so a file that keeps changing is given up.
const MOST_EDITIONS: u8 = 3;
/// No launch may fail for the size of a file that its task may never read.
const MOST_GROWTH: usize = 1 << 20;
/// Beside a SQLite file, they hold a part of it.
const LOGS: [&str; 2] = ["-wal", "-journal"];

pub struct Edits {
    events: OwnedFd,
    /// A forked child would take its parent's events.
    pid: u32,
    folders: FxHashMap<i32, PathBuf>,
    /// How often each watched file has been shipped again.
    editions: FxHashMap<OsString, u8>,
    growth: usize,
    /// Their copies are old, so a task that opens one raises.
    outdated: BTreeSet<OsString>,
}

impl Edits {
    /// `None` if there is nothing to watch, or the kernel has no room for that.
    pub fn of(files: &Files, places: &[PathBuf]) -> Option<Self> {
        let watched = files.keys().filter(|it| places.iter().any(|place| Path::new(it).starts_with(place)));
        let editions: FxHashMap<_, _> = watched.map(|it| (it.clone(), 0)).collect();
        let folders: BTreeSet<_> = editions.keys().filter_map(|it| Path::new(it).parent()).collect();
        folders.first()?;
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        let changes = WatchFlags::MODIFY | WatchFlags::MOVED_TO;
        let watch = |it: &Path| Some((inotify::add_watch(&events, it, changes).ok()?, it.to_owned()));
        let folders = folders.into_iter().filter_map(watch).collect();
        Some(Self {
            events,
            pid: std::process::id(),
            folders,
            editions,
            growth: 0,
            outdated: BTreeSet::new(),
        })
    }

    /// Reads the edited files again. True if the bundle must change.
    pub fn catch_up(&mut self, files: &mut Files) -> bool {
        let mut has_changed = false;
        for path in self.touched() {
            let Some((Some(shipped), editions)) = files.get_mut(&path).zip(self.editions.get_mut(&path))
            else {
                continue;
            };
            let room = shipped.len() + MOST_GROWTH - self.growth;
            let size = |it: &OsStr| fs::metadata(it).map_or(0, |it| it.len() as usize);
            let has_log = LOGS.iter().any(|it| size(&OsString::from_iter([&*path, it.as_ref()])) > 0);
            match (!has_log && size(&path) <= room).then(|| fs::read(&path).ok()).flatten() {
                Some(now) if now == **shipped => continue,
                Some(now) if *editions < MOST_EDITIONS && now.len() <= room => {
                    self.growth += now.len().saturating_sub(shipped.len());
                    (*shipped, *editions) = (now.into(), *editions + 1);
                }
                _ => {
                    self.editions.remove(&path);
                    self.outdated.insert(path);
                }
            }
            has_changed = true;
        }
        has_changed
    }

    fn touched(&self) -> BTreeSet<OsString> {
        let (mut buffer, mut found) = ([MaybeUninit::uninit(); 4096], BTreeSet::new());
        if self.pid != std::process::id() {
            return found;
        }
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                found.extend(self.editions.keys().cloned());
            } else if let Some((folder, name)) = self.folders.get(&event.wd()).zip(event.file_name()) {
                let name = name.to_bytes();
                let name = LOGS.iter().find_map(|it| name.strip_suffix(it.as_bytes())).unwrap_or(name);
                found.insert(folder.join(OsStr::from_bytes(name)).into());
            }
        }
        found
    }

    /// It comes before the home.
    pub fn append_to(&self, bundle: &mut Vec<u8>) {
        if !self.outdated.is_empty() {
            trailer::append(bundle, &self.outdated, MARK);
        }
    }
}

/// In a worker.
pub fn outdated(bundle: &[u8]) -> BTreeSet<OsString> {
    trailer::split(home::before(bundle), MARK).1.unwrap_or_default()
}
