//! Takes a whole version of a SQLite database that others are writing, with its log or its journal.
//!
//! It first takes no lock: it copies, and then checks that no writer has spoilt the copy. Only if writers spoil every
//! try does it take a reader's locks, and then briefly. With no log those hold writers up, which is an effect. See journal/2661-a-whole-version-of-a-database.md.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::effects::Unallowed;
use crate::layer::Layer;
use crate::{check, fail};

const MAGIC: &[u8; 16] = b"SQLite format 3\0";
const SMALLEST_PAGE: u64 = 512;
/// In the database's header. It is 2 if writers use a log, whether or not one is there now.
const WRITE_VERSION_AT: u64 = 18;
const LOG_HEADER_BYTES: usize = 32;
/// The bytes that SQLite's readers share, and that a writer locks before it changes the file.
const SHARED_BYTES: (i64, i64) = (0x4000_0002, 510);
/// A writer has this locked for as long as its journal is in use.
const RESERVED_BYTE: (i64, i64) = (0x4000_0001, 1);
/// In a log's index. While it is locked no page moves from the log to the database, and writers go on.
const FIRST_READ_MARK: (i64, i64) = (123, 1);

const UNLOCKED_FOR: Duration = Duration::from_millis(500);
/// Before an effect is asked for.
const UNLOCKED_WITH_NO_LOG_FOR: Duration = Duration::from_secs(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
/// Writers of a database that has no log wait meanwhile, by default for up to 5 s.
const LONGEST_LOCK: Duration = Duration::from_millis(250);
pub const TRY_AGAIN_AFTER: Duration = Duration::from_micros(200);
const CHUNK_BYTES: usize = 1 << 18;

pub fn is_database(path: &Path, found: &Metadata) -> bool {
    let mut start = [0; MAGIC.len()];
    found.len() >= SMALLEST_PAGE
        && File::open(path).and_then(|mut it| it.read_exact(&mut start)).is_ok()
        && start == *MAGIC
}

pub fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

/// Gives the kind of lock that the kernel answers with.
fn lock(file: &File, command: i32, (start, length): (i64, i64)) -> io::Result<i32> {
    // SAFETY: any bytes are a valid `flock`, which is all that the call reads and writes.
    unsafe {
        let mut range: libc::flock = std::mem::zeroed();
        (range.l_type, range.l_start, range.l_len) = (libc::F_RDLCK as _, start, length);
        check(libc::fcntl(file.as_raw_fd(), command, &mut range).into()).map(|_| range.l_type.into())
    }
}

pub fn has_writer(path: &Path) -> io::Result<bool> {
    Ok(lock(&File::open(path)?, libc::F_OFD_GETLK, RESERVED_BYTE)? != libc::F_UNLCK)
}

fn uses_log(database: &File) -> io::Result<bool> {
    let mut version = [0];
    database.read_exact_at(&mut version, WRITE_VERSION_AT).map(|()| version == [2])
}

/// It changes whenever the log starts again.
fn log_header(path: &Path) -> Option<[u8; LOG_HEADER_BYTES]> {
    let mut header = [0; LOG_HEADER_BYTES];
    File::open(beside(path, "-wal")).and_then(|mut it| it.read_exact(&mut header)).ok().map(|()| header)
}

/// Gives each chunk with its offset. False if `take` says so, or the time runs out.
fn read_all(
    file: &File,
    until: Option<Instant>,
    mut take: impl FnMut(&[u8], u64) -> io::Result<bool>,
) -> io::Result<bool> {
    let (mut chunk, mut offset) = (vec![0; CHUNK_BYTES], 0);
    loop {
        let count = file.read_at(&mut chunk, offset)?;
        if count == 0 || until.is_some_and(|it| Instant::now() > it) || !take(&chunk[..count], offset)? {
            return Ok(count == 0);
        }
        offset += count as u64;
    }
}

fn is_same(real: &File, copy: &File) -> io::Result<bool> {
    let mut ours = vec![0; CHUNK_BYTES];
    let has = |chunk: &[u8], offset| {
        Ok(copy.read_exact_at(&mut ours[..chunk.len()], offset).is_ok() && ours[..chunk.len()] == *chunk)
    };
    Ok(read_all(real, None, has)? && real.metadata()?.len() == copy.metadata()?.len())
}

/// The database, and then the suffix of its log or journal with that file.
type Version<F> = (F, Option<(&'static str, F)>);

/// `None` if a writer may have spoilt it. The locks go as the files are closed. `new_file` is told about how large each will be.
pub fn try_copy<F: AsFd>(
    path: &Path,
    locks: bool,
    new_file: impl Fn(u64) -> io::Result<F>,
) -> io::Result<Option<Version<F>>> {
    let as_file = |it: &F| it.as_fd().try_clone_to_owned().map(File::from);
    let database = File::open(path)?;
    let draft = new_file(database.metadata()?.len())?;
    let copy = as_file(&draft)?;
    let is_being_written = || lock(&database, libc::F_OFD_GETLK, SHARED_BYTES).map(|it| it != libc::F_UNLCK);
    if locks && lock(&database, libc::F_OFD_SETLK, SHARED_BYTES).is_err() {
        return Ok(None);
    }
    // Only now, as the last writer to close removes it. With none, the next writer's checkpoints cannot be held back.
    let index = locks.then(|| File::open(beside(path, "-shm")).ok()).flatten();
    if index.as_ref().is_some_and(|it| lock(it, libc::F_OFD_SETLK, FIRST_READ_MARK).is_err()) {
        return Ok(None);
    }
    let before = log_header(path);
    let holds_writers_up = locks && !uses_log(&database)?;
    let until = holds_writers_up.then(|| Instant::now() + LONGEST_LOCK);
    if before.is_none() && is_being_written()? {
        return Ok(None);
    } else if !read_all(&database, until, |chunk, at| copy.write_all_at(chunk, at).map(|()| true))? {
        // Each further try would hold production up for as long, and fail too.
        return fail(libc::EBUSY);
    }
    // With the database still, only the log has to be of one piece.
    let before = if index.is_some() { log_header(path) } else { before };
    let suffix = if before.is_some() { "-wal" } else { "-journal" };
    let side = match File::open(beside(path, suffix)) {
        Ok(file) => {
            let length = file.metadata()?.len();
            let side = new_file(length)?;
            io::copy(&mut file.take(length), &mut as_file(&side)?)?;
            Some((suffix, side))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(error),
    };
    // Each page that has changed meanwhile came from the log, which was copied afterwards. With no log, the file must
    // be the same before and after a moment at which nobody was writing it.
    let is_whole = log_header(path) == before
        && (before.is_some() || !is_being_written()? && (holds_writers_up || is_same(&database, &copy)?));
    Ok(is_whole.then_some((draft, side)))
}

/// A database that is only read is copied too, as its reader would lock it, and write to its log's index.
pub fn copy_up(layer: &Layer, path: &Path, real: &Metadata) -> io::Result<()> {
    let began = Instant::now();
    let (draft, side) = loop {
        let is_harmless = uses_log(&File::open(path)?)?;
        let what = format!("lock {} for up to 0.25 s, which holds up or fails its writers", path.display());
        let may_lock = is_harmless || layer.allowed.contains(&what);
        if !may_lock && began.elapsed() > UNLOCKED_WITH_NO_LOG_FOR {
            return Err(io::Error::other(Unallowed(what)));
        }
        match try_copy(path, may_lock && began.elapsed() > UNLOCKED_FOR, |bytes| layer.draft(bytes))? {
            Some(version) => break version,
            None if began.elapsed() > GIVE_UP_AFTER => return fail(libc::EBUSY),
            None => std::thread::sleep(TRY_AGAIN_AFTER),
        }
    };
    for suffix in ["-wal", "-shm", "-journal"] {
        layer.hide(&beside(path, suffix))?;
        _ = fs::remove_file(layer.own_path(&beside(path, suffix)));
    }
    if let Some((suffix, side)) = side {
        side.persist(layer.own_path(&beside(path, suffix))).map_err(|it| it.error)?;
    }
    layer.publish(draft, path, real)
}
