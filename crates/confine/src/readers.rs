//! Lets a process that can neither write nor lock, as an expression's, query a SQLite database.
//!
//! SQLite asks for a lock before it trusts what it reads. At that moment the process gets a whole version of the database
//! in memory, in place of every descriptor and mapping that it has of the real files. Locks on that need not be taken.
//! See journal/2901-a-select-at-a-stop.md.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::databases::{self, beside};
use crate::{check, fail};

/// Of a database, or of its log.
pub const MAX_VERSION_BYTES: u64 = 256 << 20;
/// An expression has 3 s.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);
const NAME: &str = "hopstep-database";
/// With this start of a log's index cleared, SQLite builds the index anew from the log.
const INDEX_HEADER_BYTES: usize = 96;
/// More than the index of the largest log.
const INDEX_BYTES: u64 = 8 << 20;

struct Version {
    /// The real database's device and inode.
    real: (u64, u64),
    database: File,
    log: File,
}

static VERSIONS: Mutex<Vec<Arc<Version>>> = Mutex::new(Vec::new());
/// Apart from that, as each file that is opened meanwhile is looked for there.
static TAKING: Mutex<()> = Mutex::new(());

fn version_of(database: &Path) -> Option<Arc<Version>> {
    let all = VERSIONS.lock().unwrap_or_else(PoisonError::into_inner);
    let found = all.first().and_then(|_| fs::metadata(database).ok())?;
    all.iter().find(|it| it.real == (found.dev(), found.ino())).cloned()
}

/// The database that a file belongs to, and the file's suffix.
fn split(path: &Path) -> (&Path, &'static str) {
    let without = |suffix: &'static str| {
        Some((
            Path::new(OsStr::from_bytes(path.as_os_str().as_bytes().strip_suffix(suffix.as_bytes())?)),
            suffix,
        ))
    };
    ["-wal", "-shm", "-journal"].into_iter().find_map(without).unwrap_or((path, ""))
}

fn in_memory(bytes: u64) -> io::Result<File> {
    if bytes > MAX_VERSION_BYTES {
        return Err(io::Error::other(format!("it is over {} MiB", MAX_VERSION_BYTES >> 20)));
    }
    Ok(memfd_create(NAME, MemfdFlags::CLOEXEC)?.into())
}

fn link_of(descriptor: RawFd) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

/// What is opened in place of a file of a database that the process has a version of.
pub fn open_instead(path: &Path) -> Option<io::Result<File>> {
    let (database, suffix) = split(path);
    let version = version_of(database)?;
    Some(match suffix {
        "" => File::open(link_of(version.database.as_raw_fd())),
        "-wal" => File::open(link_of(version.log.as_raw_fd())),
        _ => in_memory(0),
    })
}

/// Succeeds if a lock on this descriptor concerns nobody else, from now on.
pub fn make_private(descriptor: RawFd) -> io::Result<()> {
    let _taking = TAKING.lock().unwrap_or_else(PoisonError::into_inner);
    let target = fs::read_link(link_of(descriptor))?;
    if target == Path::new(&format!("/memfd:{NAME} (deleted)")) {
        return Ok(());
    }
    let on_disk = split(&target).0;
    let path = crate::known_as(on_disk);
    let Some(real) = fs::metadata(&path).ok().filter(|it| it.is_file() && databases::is_database(&path, it))
    else {
        return fail(libc::EPERM);
    };
    // SQLite's own error would name no cause.
    let (database, log) = take(&path).or_else(|why| {
        _ = writeln!(io::stderr(), "hopstep: an expression cannot read {}: {why}", path.display());
        fail(libc::EIO)
    })?;
    let index = index_like(&beside(&path, "-shm"))?;
    for (suffix, file) in [("", &database), ("-wal", &log), ("-shm", &index)] {
        replace(&beside(on_disk, suffix), file)?;
    }
    let version = Version { real: (real.dev(), real.ino()), database, log };
    VERSIONS.lock().unwrap_or_else(PoisonError::into_inner).push(version.into());
    Ok(())
}

/// The database and its log. It takes no lock, as even a reader's can fail a writer.
fn take(path: &Path) -> io::Result<(File, File)> {
    let began = Instant::now();
    // Such a journal may have to be rolled back, which only a writer can do.
    let is_in_use = |journal: &File| {
        let mut first = [0];
        journal.read_at(&mut first, 0).is_err() || first != [0]
    };
    let mut has_seen_writer = false;
    while began.elapsed() < GIVE_UP_AFTER {
        match databases::try_copy(path, false, in_memory)? {
            Some((database, Some(("-wal", log)))) => return Ok((database, log)),
            Some((database, journal)) if !journal.as_ref().is_some_and(|it| is_in_use(&it.1)) => {
                return Ok((database, in_memory(0)?));
            }
            Some(_) => has_seen_writer |= databases::has_writer(path)?,
            None => has_seen_writer = true,
        }
        std::thread::sleep(databases::TRY_AGAIN_AFTER);
    }
    Err(io::Error::other(if has_seen_writer {
        "it was being written for a whole second"
    } else {
        "a writer ended in the middle of a transaction, which a query from outside the debugger will roll back"
    }))
}

/// A connection that is inside a transaction goes on using the entries that it has.
fn index_like(real: &Path) -> io::Result<File> {
    let index = in_memory(INDEX_BYTES)?;
    index.write_all_at(&fs::read(real).unwrap_or_default(), 0)?;
    index.write_all_at(&[0; INDEX_HEADER_BYTES], 0)?;
    index.set_len(INDEX_BYTES).map(|()| index)
}

fn replace(real: &Path, own: &File) -> io::Result<()> {
    for entry in Vec::from_iter(fs::read_dir("/proc/self/fd")?.flatten()) {
        let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
        if let Some(number) = number.filter(|_| fs::read_link(entry.path()).is_ok_and(|it| it == real)) {
            // SAFETY: both take numbers, and the old descriptor's users find the new one.
            unsafe {
                // SQLite keeps no position, so one that has moved is a plain reader's.
                if libc::lseek(number, 0, libc::SEEK_CUR) <= 0 {
                    check(libc::dup3(own.as_raw_fd(), number, libc::O_CLOEXEC).into())?;
                }
            }
        }
    }
    let maps = fs::read("/proc/self/maps")?;
    let name = [b" ", real.as_os_str().as_bytes()].concat();
    for line in maps.split(|it| *it == b'\n').filter_map(|it| it.strip_suffix(&name[..])) {
        let line = String::from_utf8_lossy(line);
        let fields =
            Vec::from_iter(line.split(['-', ' ']).filter_map(|it| usize::from_str_radix(it, 16).ok()));
        let [start, end, offset, ..] = fields[..] else { return fail(libc::EIO) };
        let (access, how) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: the range is one whole mapping of the real file, whose users find the same part of the version.
        let mapped =
            unsafe { libc::mmap(start as _, end - start, access, how, own.as_raw_fd(), offset as _) };
        check(mapped as i64)?;
    }
    Ok(())
}
