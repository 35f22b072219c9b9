//! Answers each call on files as the kernel would have, if the layer were real.
//!
//! Only a call that cannot change a real file is ever passed on. Every change is made here, at a path in the layer.

use std::ffi::CString;
use std::fs::{self, File, Permissions};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use hopstep_fence::calls::Name;
use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_TRUNC};
use rustc_hash::FxHashMap;
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags, Timespec, Timestamps, access};

use crate::caller::Caller;
use crate::calls::{Change, Look, Subject};
use crate::layer::{Entry, Layer, only_appends};
use crate::listings::Listings;
use crate::supervisor::Answer;
use crate::{check, databases, fail};

/// `/dev/null`, `zero`, `full`, `random` and `urandom`.
const HARMLESS_DEVICES: [(u32, u32); 5] = [(1, 3), (1, 5), (1, 7), (1, 8), (1, 9)];
const DONE: io::Result<Answer> = Ok(Answer::Returns(0));

pub struct Files {
    pub layer: Layer,
    listings: Listings,
    /// The kernel cannot put a process in a folder that is only in the layer, so its working folder is kept here.
    /// `None` says that the kernel's is right. One that is not listed has its parent's.
    working_folders: FxHashMap<Caller, Option<PathBuf>>,
}

fn entry_at(name: Name) -> Subject {
    Subject { name, follows: false, may_be_empty: false }
}

impl Files {
    pub fn new(layer: Layer) -> Self {
        Self { layer, listings: Listings::default(), working_folders: FxHashMap::default() }
    }

    fn working_folder(&self, caller: Caller) -> Option<PathBuf> {
        let lineage = (!self.working_folders.is_empty()).then(|| caller.lineage());
        lineage?.find_map(|it| self.working_folders.get(&it))?.clone()
    }

    pub fn find(
        &self,
        caller: Caller,
        Subject { name, follows, may_be_empty }: Subject,
    ) -> io::Result<Entry> {
        let path =
            if name.address == 0 && may_be_empty { PathBuf::new() } else { caller.path(name.address)? };
        if path.as_os_str().is_empty() && !may_be_empty {
            return fail(libc::ENOENT);
        }
        self.find_path(caller, name.folder, &path, follows)
    }

    pub fn find_path(&self, caller: Caller, folder: i32, path: &Path, follows: bool) -> io::Result<Entry> {
        let text = path.as_os_str().as_bytes();
        let wants_folder = text.ends_with(b"/") || text.ends_with(b"/.");
        let kept =
            (path.is_relative() && folder == libc::AT_FDCWD).then(|| self.working_folder(caller)).flatten();
        let start = kept.clone().unwrap_or_else(|| caller.link(folder));
        let mut entry =
            self.layer.find(caller, &start.join(path), follows || wants_folder || text.is_empty())?;
        entry.is_diverted |= kept.is_some();
        if wants_folder && entry.found().is_some_and(|it| !it.is_dir()) {
            fail(libc::ENOTDIR)
        } else {
            Ok(entry)
        }
    }

    /// It may not add or remove a name where the original could not.
    fn check_folder(&self, caller: Caller, entry: &Entry) -> io::Result<()> {
        let Some(path) = entry.path.parent().filter(|_| !entry.is_kernels()) else {
            return fail(libc::EACCES);
        };
        Ok(access(self.layer.on_disk(&self.layer.find(caller, path, false)?), Access::WRITE_OK)?)
    }

    /// Gives the path in the layer at which to make it.
    fn make_new(&self, caller: Caller, entry: &Entry) -> io::Result<PathBuf> {
        if entry.found().is_some() {
            return fail(libc::EEXIST);
        }
        self.check_folder(caller, entry)?;
        self.layer.make_way(&entry.path)
    }

    pub fn open(&mut self, caller: Caller, name: Name, flags: i32, mode: u32) -> io::Result<Answer> {
        let only_names = flags & libc::O_PATH != 0;
        let flags = if only_names { flags & !(O_ACCMODE | O_CREAT | O_TRUNC) } else { flags };
        let (changes, writes) =
            (flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0, flags & (O_ACCMODE | O_TRUNC) != 0);
        let must_be_new = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        if flags & libc::O_TMPFILE == libc::O_TMPFILE {
            return fail(libc::EOPNOTSUPP);
        }
        let subject = Subject { follows: flags & libc::O_NOFOLLOW == 0 && !must_be_new, ..entry_at(name) };
        let is_database = |it: &Entry| {
            let real = it.real.as_ref().filter(|real| real.is_file() && !it.is_kernels() && !only_names);
            real.is_some_and(|real| databases::is_database(&it.path, real))
        };
        let mut entry = self.find(caller, subject)?;
        let needs_own = changes || entry.own.is_some() && !entry.is_folder() || is_database(&entry);
        let _turn = needs_own.then(|| self.layer.take_turn()).transpose()?;
        if needs_own {
            entry = self.find(caller, subject)?;
        }
        let Some(found) = entry.found() else {
            if flags & O_CREAT == 0 {
                return fail(libc::ENOENT);
            }
            let file = open(&self.make_new(caller, &entry)?, flags | O_EXCL)?;
            file.set_permissions(Permissions::from_mode(caller.without_umask(mode) & 0o777))?;
            return Ok(Answer::Opens(file, flags));
        };
        let kind = found.file_type();
        let is_callers = |target: &PathBuf| {
            let holder = entry.path.iter().nth(2).and_then(|it| it.to_str()?.parse().ok()).map(Caller);
            (kind.is_fifo() || self.is_private(target)) && holder.is_some_and(Caller::is_confined)
        };
        let path = match () {
            () if must_be_new => return fail(libc::EEXIST),
            () if kind.is_dir() && changes => return fail(libc::EISDIR),
            () if kind.is_dir() => {
                self.listings.forget_closed(&entry.path);
                self.layer.on_disk(&entry)
            }
            () if only_names => self.layer.on_disk(&entry),
            () if kind.is_symlink() => return fail(libc::ELOOP),
            () if entry.nameless.as_ref().is_some_and(is_callers) => {
                // A pipe with no other end must not hold the supervisor up.
                let reopened = OFlags::from_bits_retain((flags & !O_CREAT) as u32) | OFlags::NONBLOCK;
                let file = File::from(rustix::fs::open(&entry.path, reopened, Mode::empty())?);
                rustix::fs::fcntl_setfl(&file, OFlags::from_bits_retain(flags as u32))?;
                return Ok(Answer::Opens(file, flags));
            }
            () if kind.is_char_device() => {
                let device = (libc::major(found.rdev()), libc::minor(found.rdev()));
                if !HARMLESS_DEVICES.contains(&device) {
                    return fail(libc::EACCES);
                }
                entry.path.clone()
            }
            // Even a read of a pipe or a device takes something from others.
            () if !kind.is_file() => return fail(libc::EACCES),
            () if !needs_own => entry.path.clone(),
            () => {
                if writes && entry.real.is_some() {
                    access(&entry.path, Access::WRITE_OK)?;
                }
                let own = self.layer.copy_up(&entry, flags)?;
                let readers = entry.real.as_ref().map(|real| readers_of(caller, real)).unwrap_or_default();
                if !only_appends(flags) || !readers.is_empty() {
                    self.layer.fill(&fs::symlink_metadata(&own)?)?;
                }
                let mut reopened = Vec::<(i32, File, i32)>::new();
                for (descriptor, place, flags) in readers {
                    let twin = reopened.iter().find(|it| caller.are_duplicates(it.0, descriptor));
                    let mut reader =
                        twin.map_or_else(|| open(&own, libc::O_RDONLY), |it| it.1.try_clone())?;
                    reader.seek(SeekFrom::Start(place))?;
                    reopened.push((descriptor, reader, flags));
                }
                return Ok(Answer::Replaces(open(&own, flags & !(O_CREAT | libc::O_PATH))?, flags, reopened));
            }
        };
        if !needs_own && !entry.is_diverted {
            return Ok(Answer::Passes);
        }
        // The kernel hands over no descriptor that only names a file.
        Ok(Answer::Opens(open(&path, flags & !(O_CREAT | libc::O_PATH))?, flags))
    }

    pub fn look(&self, caller: Caller, subject: Subject, look: Look) -> io::Result<Answer> {
        let entry = self.find(caller, subject)?;
        if !entry.is_diverted {
            return Ok(Answer::Passes);
        }
        entry.existing()?;
        let on_disk = self.layer.on_disk(&entry);
        let (path, unfollowed) = (CString::new(on_disk.as_os_str().as_bytes())?, libc::AT_SYMLINK_NOFOLLOW);
        let mut buffer = [0u8; 256];
        let (path, room) = (path.as_ptr(), buffer.as_mut_ptr());
        // SAFETY: the path is a C string, and none of these structs is larger than the buffer.
        let (returned, out, size) = unsafe {
            match look {
                Look::Stat(out) => {
                    let returned =
                        libc::syscall(libc::SYS_newfstatat, libc::AT_FDCWD, path, room, unfollowed);
                    (returned, out, size_of::<libc::stat>())
                }
                Look::Statx { mask, out } => {
                    (libc::syscall(libc::SYS_statx, libc::AT_FDCWD, path, unfollowed, mask, room), out, 256)
                }
                Look::StatFs(out) => {
                    (libc::syscall(libc::SYS_statfs, path, room), out, size_of::<libc::statfs>())
                }
                Look::Access(_) if entry.existing()?.is_symlink() => return DONE,
                Look::Access(mode) => return check(libc::access(path, mode as i32).into()).and(DONE),
                Look::ReadLink { out, size } => {
                    let target = fs::read_link(on_disk)?;
                    let text = &target.as_os_str().as_bytes()[..target.as_os_str().len().min(size as usize)];
                    return caller.write(out, text).map(|()| Answer::Returns(text.len() as i64));
                }
                Look::Attribute => return fail(libc::ENODATA),
                Look::Attributes => return DONE,
            }
        };
        check(returned).and_then(|_| caller.write(out, &buffer[..size])).and(DONE)
    }

    pub fn change(&self, caller: Caller, subject: Subject, change: Change) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        let entry = self.find(caller, subject)?;
        let found = entry.existing()?;
        if let Change::Size(size) = change {
            if !found.is_file() {
                return fail(if found.is_dir() { libc::EISDIR } else { libc::EINVAL });
            }
            access(self.layer.on_disk(&entry), Access::WRITE_OK)?;
            let file =
                open(&self.layer.copy_up(&entry, if size == 0 { O_TRUNC } else { 0 })?, libc::O_WRONLY)?;
            return self.layer.fill(&file.metadata()?).and_then(|()| file.set_len(size)).and(DONE);
        }
        let is_kept = !entry.is_kernels() && (found.is_file() || found.is_dir() && entry.real.is_none());
        match change {
            Change::Mode(mode) if is_kept => {
                // A folder in the layer must stay removable.
                let mode = mode & 0o1777 | if found.is_dir() { 0o700 } else { 0 };
                fs::set_permissions(self.layer.copy_up(&entry, 0)?, Permissions::from_mode(mode))?;
            }
            Change::Times(address) if is_kept => {
                let time = |offset: u64| -> io::Result<Timespec> {
                    Ok(match address {
                        0 => Timespec { tv_sec: 0, tv_nsec: libc::UTIME_NOW },
                        _ => Timespec {
                            tv_sec: caller.word(address + offset)? as i64,
                            tv_nsec: caller.word(address + offset + 8)? as i64,
                        },
                    })
                };
                let times = Timestamps { last_access: time(0)?, last_modification: time(16)? };
                rustix::fs::utimensat(
                    CWD,
                    self.layer.copy_up(&entry, 0)?,
                    &times,
                    AtFlags::SYMLINK_NOFOLLOW,
                )?;
            }
            _ => {}
        }
        DONE
    }

    pub fn make_folder(&self, caller: Caller, name: Name, mode: u32) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        let entry = self.find(caller, entry_at(name))?;
        let own = self.make_new(caller, &entry)?;
        fs::create_dir(&own)?;
        fs::set_permissions(own, Permissions::from_mode(caller.without_umask(mode) | 0o700))?;
        self.layer.hide(&entry.path).and(DONE)
    }

    pub fn make_symlink(&self, caller: Caller, target: u64, name: Name) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        symlink(caller.path(target)?, self.make_new(caller, &self.find(caller, entry_at(name))?)?).and(DONE)
    }

    pub fn link(&self, caller: Caller, from: Subject, to: Name) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        let from = self.find(caller, from)?;
        if from.existing()?.is_dir() {
            return fail(libc::EPERM);
        }
        let to = self.make_new(caller, &self.find(caller, entry_at(to))?)?;
        fs::hard_link(self.layer.copy_up(&from, 0)?, to).and(DONE)
    }

    pub fn remove(&self, caller: Caller, name: Name, is_folder: bool) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        let entry = self.find(caller, entry_at(name))?;
        self.check_removal(caller, &entry, is_folder)?;
        self.layer.hide(&entry.path)?;
        match (&entry.own, self.layer.own_path(&entry.path)) {
            (None, _) => DONE,
            (Some(_), own) if is_folder => fs::remove_dir(own).and(DONE),
            (Some(_), own) => fs::remove_file(own).and(DONE),
        }
    }

    fn check_removal(&self, caller: Caller, entry: &Entry, is_folder: bool) -> io::Result<()> {
        match (entry.existing()?.is_dir(), is_folder) {
            (true, false) => fail(libc::EISDIR),
            (false, true) => fail(libc::ENOTDIR),
            (true, true) if !self.layer.list(entry)?.is_empty() => fail(libc::ENOTEMPTY),
            _ => self.check_folder(caller, entry),
        }
    }

    pub fn rename(&self, caller: Caller, from: Name, to: Name, flags: u32) -> io::Result<Answer> {
        let _turn = self.layer.take_turn()?;
        let (from, to) = (self.find(caller, entry_at(from))?, self.find(caller, entry_at(to))?);
        let is_folder = from.existing()?.is_dir();
        match to.found() {
            _ if flags & !libc::RENAME_NOREPLACE != 0 => return fail(libc::EINVAL),
            Some(_) if flags != 0 => return fail(libc::EEXIST),
            _ if from.path == to.path => return DONE,
            _ if to.path.starts_with(&from.path) => return fail(libc::EINVAL),
            Some(_) => self.check_removal(caller, &to, is_folder)?,
            None => self.check_folder(caller, &to)?,
        }
        self.check_folder(caller, &from)?;
        // As a log that is rotated is not read, it is not copied.
        let own = self.layer.copy_up(&from, libc::O_WRONLY | libc::O_APPEND)?;
        fs::rename(own, self.layer.make_way(&to.path)?)?;
        self.layer.hide(&from.path).and_then(|()| self.layer.hide(&to.path)).and(DONE)
    }

    pub fn list(&mut self, caller: Caller, descriptor: i32, out: u64, size: u64) -> io::Result<Answer> {
        let found = self.layer.find(caller, &caller.link(descriptor), true).ok();
        let Some(folder) = found.filter(|it| it.is_folder() && it.own.is_some() && it.real.is_some()) else {
            return Ok(Answer::Passes);
        };
        match self.listings.next(&self.layer, (caller, descriptor), &folder, size as usize)? {
            Some(bytes) => caller.write(out, &bytes).map(|()| Answer::Returns(bytes.len() as i64)),
            None => Ok(Answer::Passes),
        }
    }

    pub fn enter(&mut self, caller: Caller, subject: Subject) -> io::Result<Answer> {
        let entry = self.find(caller, subject)?;
        if !entry.existing()?.is_dir() {
            return fail(libc::ENOTDIR);
        }
        let kept = (entry.is_diverted && subject.name.address != 0).then_some(entry.path);
        let (old, answer) =
            (self.working_folder(caller), if kept.is_some() { DONE } else { Ok(Answer::Passes) });
        if old != kept {
            self.working_folders.retain(|process, _| process.proc("").exists());
            caller
                .children()
                .for_each(|(child, _)| _ = self.working_folders.entry(child).or_insert(old.clone()));
            self.working_folders.insert(caller.process(), kept);
        }
        answer
    }

    pub fn tell_folder(&self, caller: Caller, out: u64, size: u64) -> io::Result<Answer> {
        let in_layer = || self.layer.known_as(&caller.link(libc::AT_FDCWD).read_link().ok()?);
        let Some(path) = self.working_folder(caller).or_else(in_layer) else { return Ok(Answer::Passes) };
        let text = CString::new(path.as_os_str().as_bytes())?.into_bytes_with_nul();
        if text.len() as u64 > size {
            return fail(libc::ERANGE);
        }
        caller.write(out, &text).map(|()| Answer::Returns(text.len() as i64))
    }

    /// Whether only the run, or its node, can have the file that a link in `/proc` names so.
    fn is_private(&self, target: &Path) -> bool {
        self.layer.known_as(target).is_some() || target.as_os_str().as_bytes().starts_with(b"/memfd:")
    }

    fn has_private(&self, caller: Caller, descriptor: i32) -> io::Result<bool> {
        Ok(self.is_private(&caller.link(descriptor).read_link().or(fail(libc::EBADF))?))
    }

    /// A lock on a real file seems to be taken, and is not.
    pub fn lock(&self, caller: Caller, descriptor: i32) -> io::Result<Answer> {
        if self.has_private(caller, descriptor)? { Ok(Answer::Passes) } else { DONE }
    }

    /// Standard output may be the node's log.
    pub fn resize(&self, caller: Caller, descriptor: i32) -> io::Result<Answer> {
        if !self.has_private(caller, descriptor)? {
            return fail(libc::EINVAL);
        }
        let _turn = self.layer.take_turn()?;
        self.layer.fill(&fs::metadata(caller.link(descriptor))?).map(|()| Answer::Passes)
    }
}

/// The caller's descriptors of a real file, each with its position and its flags. They must see its own writes too.
fn readers_of(caller: Caller, real: &fs::Metadata) -> Vec<(i32, u64, i32)> {
    let reader = |entry: fs::DirEntry| {
        fs::metadata(entry.path()).ok().filter(|it| (it.dev(), it.ino()) == (real.dev(), real.ino()))?;
        let descriptor: i32 = entry.file_name().to_str()?.parse().ok()?;
        let field = |name, radix| caller.field(&format!("fdinfo/{descriptor}"), name, radix);
        let flags = field("flags:", 8).filter(|it| *it as i32 & O_ACCMODE == libc::O_RDONLY)?;
        Some((descriptor, field("pos:", 10)? as u64, flags as i32))
    };
    fs::read_dir(caller.proc("fd")).into_iter().flatten().flatten().filter_map(reader).collect()
}

/// No folder on the path is a link, and nor is its end.
fn open(path: &Path, flags: i32) -> io::Result<File> {
    let flags = OFlags::from_bits_retain(flags as u32) | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?.into())
}
