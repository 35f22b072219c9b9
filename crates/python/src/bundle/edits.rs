//! Keeps the data of `py_modules` as the client has it at each launch. The kernel tells of each edit, whoever makes it.
//! Each launch looks at the files for which it cannot.
//!
//! See journal/2446-edited-data-was-old-in-a-nodes-copy.md.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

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

/// Only this machine writes to these: ext4, XFS, Btrfs, tmpfs, overlayfs, ZFS and F2FS.
const LOCAL: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x0102_1994, 0x794c_7630, 0x2fc1_2fc1, 0xf2f5_2010];
/// A disk may give two edits one date if they are this close.
const DATE_SECONDS: i64 = 2;
/// So often a launch looks at every file, for what no event tells of: a map that is still open, or a link that is swapped.
const SWEEP: Duration = Duration::from_secs(1);

/// Of a file and its logs: each one's inode, size and time of change.
type Stamp = Vec<Option<(u64, u64, i64, i64)>>;

/// `None` while another edit might leave it the same.
fn stamp(path: &OsStr) -> Option<Stamp> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let find = |ending: &str| fs::metadata(OsString::from_iter([path, ending.as_ref()]));
    let all = [""].into_iter().chain(LOGS).map(|it| find(it).ok());
    let all = Stamp::from_iter(all.map(|it| it.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))));
    all.iter().flatten().all(|it| (now - it.2).abs() > DATE_SECONDS).then_some(all)
}

pub struct Edits {
    events: Option<OwnedFd>,
    places: Vec<PathBuf>,
    /// Each file as it was when it was last looked at.
    stamps: FxHashMap<OsString, Option<Stamp>>,
    /// The files of whose edits no event would tell.
    unwatched: Vec<OsString>,
    swept: Instant,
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
    /// `None` if there is nothing to watch.
    pub fn of(files: &Files, places: &[PathBuf]) -> Option<Self> {
        let watched = files.keys().filter(|it| places.iter().any(|place| Path::new(it).starts_with(place)));
        let editions: FxHashMap<_, _> = watched.map(|it| (it.clone(), 0)).collect();
        let mut edits = Self {
            events: None,
            places: places.to_vec(),
            stamps: editions.keys().map(|it| (it.clone(), stamp(it))).collect(),
            unwatched: Vec::new(),
            swept: Instant::now(),
            pid: std::process::id(),
            folders: FxHashMap::default(),
            editions,
            growth: 0,
            outdated: BTreeSet::new(),
        };
        (!edits.editions.is_empty()).then(|| edits.watch()).map(|()| edits)
    }

    /// A watch follows its folder's inode, so this is done again once a folder has been moved or removed.
    fn watch(&mut self) {
        let is_shipped = |it: &&Path| self.places.iter().any(|place| it.starts_with(place));
        let parents = self.editions.keys().filter_map(|it| Path::new(it).parent());
        let folders = parents.flat_map(|it| it.ancestors().take_while(is_shipped).chain([it]));
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        // A write through a map shows only as that is closed.
        let edits = WatchFlags::MODIFY | WatchFlags::MOVED_TO | WatchFlags::CLOSE_WRITE;
        let changes = edits | WatchFlags::MOVE_SELF | WatchFlags::DELETE_SELF;
        let is_local =
            |it: &&Path| rustix::fs::statfs(*it).is_ok_and(|it| LOCAL.contains(&(it.f_type as u32)));
        let watch =
            |it: &Path| Some((inotify::add_watch(events.as_ref()?, it, changes).ok()?, it.to_owned()));
        self.folders = BTreeSet::from_iter(folders).into_iter().filter(is_local).filter_map(watch).collect();
        let watched = BTreeSet::from_iter(self.folders.values().map(PathBuf::as_path));
        // What a link leads to is edited in another folder.
        let is_watched = |it: &Path| it.parent().is_some_and(|it| watched.contains(it)) && !it.is_symlink();
        self.unwatched = self.editions.keys().filter(|it| !is_watched(it.as_ref())).cloned().collect();
        self.events = events;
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

    fn touched(&mut self) -> BTreeSet<OsString> {
        let (mut found, is_whole) = self.announced();
        if !is_whole {
            self.watch();
        }
        let sweeps = !is_whole || self.swept.elapsed() > SWEEP;
        if sweeps {
            self.swept = Instant::now();
        }
        let due = if sweeps { Vec::from_iter(self.editions.keys()) } else { Vec::from_iter(&self.unwatched) };
        for path in due.into_iter().filter(|it| self.editions.contains_key(*it)) {
            let now = stamp(path);
            let before = self.stamps.insert(path.clone(), now.clone()).flatten();
            // One that has gone stays as it was shipped.
            let is_edited = (before.is_none() || before != now) && Path::new(path).exists();
            found.extend(is_edited.then(|| path.clone()));
        }
        found
    }

    /// The files of which events have told, and whether there can be no others.
    fn announced(&self) -> (BTreeSet<OsString>, bool) {
        let (mut buffer, mut found, mut is_whole) = ([MaybeUninit::uninit(); 4096], BTreeSet::new(), true);
        let Some(events) = self.events.as_ref().filter(|_| self.pid == std::process::id()) else {
            return (found, true);
        };
        let gaps = ReadFlags::QUEUE_OVERFLOW | ReadFlags::MOVE_SELF | ReadFlags::IGNORED;
        let mut events = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = events.next() {
            is_whole &= !event.events().intersects(gaps);
            if let Some((folder, name)) = self.folders.get(&event.wd()).zip(event.file_name()) {
                let name = name.to_bytes();
                let name = LOGS.iter().find_map(|it| name.strip_suffix(it.as_bytes())).unwrap_or(name);
                let path = folder.join(OsStr::from_bytes(name));
                found.extend(path.exists().then(|| path.into()));
            }
        }
        (found, is_whole)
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
