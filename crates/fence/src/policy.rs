//! What repeated code may do: read, connect, append and make new files. Whatever else it does to a file is left out or
//! refused.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::appends::{Appends, MOST_HELD};
use crate::calls::{Call, Data, Name};
use crate::handlers::Handlers;
use crate::tracee::{OpenFile, Tracee};
use crate::{Code, Outcome, Terms, path_of};

/// A database is changed through its log, which has its name and one of these.
const LOG_ENDINGS: [&str; 3] = ["-wal", "-journal", ".wal"];
const COMPARED_AT_ONCE: u64 = 1 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    OpenWith(i32),
    /// It does nothing, and returns this.
    LeaveOut(i64),
    /// With an error that the caller can meet anywhere.
    Fail(i32),
    Refuse(String),
}

pub struct Policy {
    began_ns: i64,
    disk: Option<u64>,
    /// Nobody else has anything in these files and folders.
    own: FxHashSet<PathBuf>,
    made: Vec<PathBuf>,
    /// The code believes that it has emptied these, and may only write what they hold.
    unemptied: FxHashSet<PathBuf>,
    /// It believes that it has removed these, which were empty. One may be a flag, or about to get another's rows.
    unremoved: FxHashSet<PathBuf>,
    /// By thread: what its call makes if it works. Only that shows who has taken a lock.
    making: FxHashMap<i32, PathBuf>,
    has_left_out: bool,
    /// Those of others' files that it has opened to write.
    opened: FxHashSet<PathBuf>,
    kind: Kind,
}

enum Kind {
    Import(Appends),
    SetUp,
    Handlers(Handlers),
}

fn refuse(verb: &str, path: &Path) -> Verdict {
    Verdict::Refuse(format!("{verb} {}", path.display()))
}

impl Policy {
    pub fn new(Terms { began_ns, disk, own, code, .. }: Terms, worker: Tracee) -> Self {
        let outputs = [1, 2].into_iter().filter_map(|it| Some(worker.file(it)?.path));
        let own =
            own.into_iter().map(path_of).chain(outputs).chain(["/proc".into(), "/sys".into()]).collect();
        let (opened, made, unemptied, unremoved, making, has_left_out) = Default::default();
        let kind = match code {
            Code::Import(keys) => Kind::Import(Appends::new(keys)),
            Code::SetUp => Kind::SetUp,
            Code::Handlers(client) => Kind::Handlers(Handlers::new(client, worker)),
        };
        Self { began_ns, disk, own, opened, made, unemptied, unremoved, making, has_left_out, kind }
    }

    pub fn judge(&mut self, caller: Tracee, call: Call) -> Verdict {
        let verdict = self.objection(caller, call).unwrap_or(Verdict::Pass);
        self.has_left_out |= matches!(verdict, Verdict::LeaveOut(_) | Verdict::OpenWith(_));
        if let (Kind::Handlers(handlers), Verdict::Refuse(_)) = (&mut self.kind, &verdict) {
            handlers.has_been_refused = true;
        }
        verdict
    }

    /// The caller is about to open it, and may read it.
    pub fn note_read(&mut self, caller: Tracee, name: Name) {
        if matches!(self.kind, Kind::Handlers(_))
            && let Some(path) = caller.target(name)
            && let Some(found) = fs::metadata(&path).ok().filter(|it| it.is_file() && !self.is_old(it))
            && let Kind::Handlers(handlers) = &mut self.kind
        {
            handlers.note_read(path, &found);
        }
    }

    /// A handler that was refused a save may go on to remove what it meant to save, even from its worker's own files.
    pub fn keeps_all(&self) -> bool {
        matches!(&self.kind, Kind::Handlers(it) if it.has_been_refused)
    }

    pub fn reads(&self) -> Vec<Vec<u8>> {
        let Kind::Handlers(handlers) = &self.kind else { return Vec::new() };
        handlers.reads().map(|it| it.as_os_str().as_bytes().to_vec()).collect()
    }

    /// As each call ends.
    pub fn note_result(&mut self, caller: Tracee, has_worked: bool) {
        if let Some(path) = self.making.remove(&caller.0).filter(|_| has_worked) {
            self.note_made(path);
        }
    }

    /// As the code leaves the fence, after which nothing would keep it from writing to such a file.
    pub fn close(self, worker: Tracee, refused: Option<String>) -> Outcome {
        let is_at_risk = |it: &OpenFile| it.may_be_written() && self.unemptied.contains(&it.path);
        let kept_open = || Some(format!("empty {}", worker.files().find(is_at_risk)?.path.display()));
        Outcome {
            refused: refused.or_else(|| (!self.unemptied.is_empty()).then(kept_open)?),
            has_left_out: self.has_left_out,
            made: self.made.into_iter().map(|it| it.into_os_string().into_vec()).collect(),
        }
    }

    fn objection(&mut self, caller: Tracee, call: Call) -> Option<Verdict> {
        match call {
            Call::Reads | Call::Local | Call::Starts | Call::Signals | Call::Sends | Call::Labels => None,
            Call::Opens { name, flags } if flags & libc::O_CREAT != 0 && flags & libc::O_EXCL != 0 => self
                .making(
                    caller,
                    caller.entry(name)?,
                    Verdict::OpenWith(flags & !(libc::O_EXCL | libc::O_TRUNC)),
                ),
            Call::Opens { name, flags } => {
                if flags & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDWR {
                    self.note_read(caller, name);
                }
                self.opening(caller.target(name)?, flags)
            }
            Call::Writes { descriptor, data, offset } => self.writing(caller, descriptor, data, offset),
            Call::Copies { descriptor } => {
                self.guarded(caller, descriptor).map(|_| Verdict::Fail(libc::EINVAL))
            }
            Call::Resizes { descriptor, size } => {
                let OpenFile { path, found, .. } = self.guarded(caller, descriptor)?;
                let is_upkeep = self.applies_log(&path) || is_own_log(caller, &path);
                (size < found.len() && !is_upkeep).then(|| refuse("shorten", &path))
            }
            Call::Truncates { name, size } => {
                let path = caller.target(name)?;
                let found = fs::metadata(&path).ok()?;
                (size < found.len() && !self.is_own(&path, &found)).then(|| refuse("shorten", &path))
            }
            Call::Alters { descriptor } => Some(refuse("change", &self.guarded(caller, descriptor)?.path)),
            Call::Makes(name) => self.making(caller, caller.entry(name)?, Verdict::LeaveOut(0)),
            Call::Removes(name) => self.removing(caller, caller.entry(name)?),
            Call::Moves { from, to, flags } => self.moving(caller, from, to, flags),
            // As on a kernel that lacks it, for which programs have other ways.
            Call::Unlisted => Some(Verdict::Fail(libc::ENOSYS)),
        }
    }

    fn is_own(&self, path: &Path, found: &Metadata) -> bool {
        // Whoever has made a log, what is added to it can delete rows.
        if let Some((database, found)) = database_of(path) {
            return self.is_own(&database, &found);
        }
        found.nlink() == 0
            || matches!(&self.kind, Kind::Handlers(it) if self.is_old(found) || it.is_new(found) || it.may_destroy(path, found))
            || self.disk.is_some_and(|it| it != found.dev())
            || without(path, "-shm").is_some_and(|it| it.exists())
            || path.ancestors().any(|it| self.own.contains(it) || it.ends_with("__pycache__"))
    }

    /// The client's run of this code has left it alone, so it holds nothing of the program's.
    fn is_old(&self, found: &Metadata) -> bool {
        found.ctime() * 1_000_000_000 + found.ctime_nsec() < self.began_ns
    }

    fn guarded(&self, caller: Tracee, descriptor: i32) -> Option<OpenFile> {
        let is_opened = |path: &Path| self.opened.contains(&database_of(path).map_or(path.into(), |it| it.0));
        let is_judged = |it: &OpenFile| !matches!(self.kind, Kind::Handlers(_)) || is_opened(&it.path);
        caller.file(descriptor).filter(|it| is_judged(it) && !self.is_own(&it.path, &it.found))
    }

    fn note_made(&mut self, path: PathBuf) {
        if !path.ancestors().any(|it| self.own.contains(it)) {
            self.own.insert(path.clone());
            self.made.push(path);
        }
    }

    fn making(&mut self, caller: Tracee, path: PathBuf, if_still_there: Verdict) -> Option<Verdict> {
        if self.unremoved.remove(&path) && path.exists() {
            return Some(if_still_there);
        }
        self.making.insert(caller.0, path);
        None
    }

    fn opening(&mut self, path: PathBuf, flags: i32) -> Option<Verdict> {
        let (makes, empties) = (flags & libc::O_CREAT != 0, flags & libc::O_TRUNC != 0);
        let Ok(found) = fs::metadata(&path) else {
            makes.then(|| self.note_made(path));
            return None;
        };
        if !found.is_file() || self.is_own(&path, &found) {
            return None;
        }
        // The code would have made such a file if it were not there, as it does a lock.
        if makes && found.len() == 0 || empties && self.is_old(&found) {
            self.own.insert(path);
            return None;
        }
        // What a handler writes next may be all that is left of its rows.
        if empties && matches!(self.kind, Kind::Handlers(_)) {
            return Some(refuse("empty", &path));
        }
        self.opened.insert(path.clone());
        empties.then(|| {
            self.unemptied.insert(path);
            Verdict::OpenWith(flags & !libc::O_TRUNC)
        })
    }

    fn writing(
        &mut self,
        caller: Tracee,
        descriptor: i32,
        data: Data,
        offset: Option<u64>,
    ) -> Option<Verdict> {
        let OpenFile { path, found, link } = self.guarded(caller, descriptor)?;
        if let Some((database, _)) = database_of(&path) {
            return Some(refuse("change", &database));
        }
        let (position, flags) = caller.place(descriptor)?;
        let start = if flags & libc::O_APPEND != 0 { found.len() } else { offset.unwrap_or(position) };
        if flags & libc::O_APPEND != 0 && self.opened.contains(&path) {
            let (parts, is_old) = (caller.parts(data).ok()?, self.is_old(&found));
            let length: u64 = parts.iter().map(|it| it.1).sum();
            let read = || {
                let each =
                    parts.iter().map(|it| (length <= MOST_HELD).then(|| caller.read(it.0, it.1).ok())?);
                Some(each.collect::<Option<Vec<_>>>()?.concat()).filter(|it| it.len() as u64 == length)
            };
            match &mut self.kind {
                Kind::SetUp => return Some(refuse("append to", &path)),
                Kind::Import(appends) if !is_old => {
                    if appends.leaves_out(&path, read) {
                        return Some(Verdict::LeaveOut(length as i64));
                    }
                }
                Kind::Import(_) | Kind::Handlers(_) => {}
            }
        }
        let is_harmless = start >= found.len() && !self.unemptied.contains(&path)
            || offset.is_some() && self.applies_log(&path)
            || holds(&link, start, caller, data).unwrap_or(false);
        (!is_harmless).then(|| refuse("change", &path))
    }

    /// Any connection to a database may have to move what others have logged into it, or undo what one has left half done.
    fn applies_log(&self, path: &Path) -> bool {
        let is_filled = |ending| {
            let log = path_of([path.as_os_str().as_bytes(), str::as_bytes(ending)].concat());
            fs::metadata(log).is_ok_and(|it| it.len() > 0)
        };
        !self.unemptied.contains(path) && LOG_ENDINGS.into_iter().any(is_filled)
    }

    fn removing(&mut self, caller: Tracee, path: PathBuf) -> Option<Verdict> {
        let found = fs::symlink_metadata(&path).ok()?;
        let is_data = found.is_file() || found.is_dir() || found.is_symlink();
        if self.keeps_all() && found.is_file() && found.len() > 0 && database_of(&path).is_none() {
            return Some(refuse("remove", &path));
        }
        if !is_data || self.is_own(&path, &found) || is_own_log(caller, &path) {
            return None;
        }
        if !found.is_dir() && found.len() > 0 {
            return Some(refuse("remove", &path));
        }
        if fs::read_dir(&path).into_iter().flatten().flatten().any(|it| !self.unremoved.contains(&it.path()))
        {
            return Some(Verdict::Fail(libc::ENOTEMPTY));
        }
        self.unremoved.insert(path);
        Some(Verdict::LeaveOut(0))
    }

    fn moving(&mut self, caller: Tracee, from: Name, to: Name, flags: u32) -> Option<Verdict> {
        let (from, to) = (caller.entry(from)?, caller.entry(to)?);
        let new = fs::symlink_metadata(&from).ok()?;
        if !self.is_own(&from, &new) {
            return Some(refuse("move", &from));
        }
        let Ok(old) = fs::symlink_metadata(&to) else {
            self.note_made(to);
            return None;
        };
        // A folder takes the place only of an empty one.
        let takes_nothing = flags & libc::RENAME_NOREPLACE != 0 || old.is_dir() && flags == 0;
        let is_harmless = takes_nothing
            || self.is_own(&to, &old)
            || !old.is_dir() && self.is_old(&old)
            || old.is_symlink() && fs::read_link(&from).ok() == fs::read_link(&to).ok()
            || old.is_file()
                && new.is_file()
                && old.len() == new.len()
                && is_same(&from, &to).unwrap_or(false);
        (!is_harmless).then(|| refuse("replace", &to))
    }
}

fn without(path: &Path, ending: &str) -> Option<PathBuf> {
    Some(path_of(path.as_os_str().as_bytes().strip_suffix(ending.as_bytes())?.to_vec()))
}

/// If this is its log.
fn database_of(path: &Path) -> Option<(PathBuf, Metadata)> {
    let database = LOG_ENDINGS.into_iter().find_map(|it| without(path, it))?;
    let found = fs::metadata(&database).ok().filter(Metadata::is_file)?;
    Some((database, found))
}

/// Whether this is the log of a database that the caller has open, and whose engine knows when it is spent.
fn is_own_log(caller: Tracee, path: &Path) -> bool {
    database_of(path).is_some_and(|(database, _)| caller.files().any(|it| it.path == database))
}

/// Whether the file has these very bytes there already.
fn holds(file: &Path, mut offset: u64, caller: Tracee, data: Data) -> io::Result<bool> {
    let file = File::open(file)?;
    for (address, length) in caller.parts(data)? {
        for done in (0..length).step_by(COMPARED_AT_ONCE as usize) {
            let count = COMPARED_AT_ONCE.min(length - done);
            if read_at(&file, offset + done, count)? != caller.read(address + done, count)? {
                return Ok(false);
            }
        }
        offset += length;
    }
    Ok(true)
}

fn is_same(one: &Path, other: &Path) -> io::Result<bool> {
    let (one, other) = (File::open(one)?, File::open(other)?);
    let length = one.metadata()?.len();
    for offset in (0..length).step_by(COMPARED_AT_ONCE as usize) {
        let count = COMPARED_AT_ONCE.min(length - offset);
        if read_at(&one, offset, count)? != read_at(&other, offset, count)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_at(file: &File, offset: u64, count: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}
