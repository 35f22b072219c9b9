//! A node's logs, in its data folder: `node.log`, and `audit.log` for who did what.

mod relay;

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use hopstep_protocol::AUDIT;
use tracing_subscriber::filter::{LevelFilter, Targets, filter_fn};
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

use self::relay::Relay;

const FILTER_VARIABLE: &str = "HOPSTEP_LOG";
const DEFAULT_FILTER: &str = "hopstep=info";
/// The last this much of a larger log replaces `node.log.old`.
const SET_ASIDE_BYTES: u64 = 16 << 20;
const CHECK_SIZE_EVERY: Duration = Duration::from_secs(1);

pub fn path(data_dir: &Path) -> PathBuf {
    data_dir.join("node.log")
}

/// Starts the log, with a copy on standard error if `echo`, and returns its file.
pub fn start(data_dir: &Path, echo: bool) -> Result<Arc<File>> {
    let (path, only_audit) = (path(data_dir), Targets::new().with_target(AUDIT, LevelFilter::INFO));
    let audit_path = data_dir.join("audit.log");
    let (file, audit) = (Arc::new(open(&path)?), Arc::new(Audit::new(open(&audit_path)?)));
    let (rotating, audited) = (file.clone(), audit.clone());
    let _ = rotate(&rotating, &path);
    thread::Builder::new().name("log".into()).spawn(move || {
        loop {
            thread::sleep(CHECK_SIZE_EVERY);
            let _ = follow(&rotating, &path);
            let _ = follow(&audited.file, &audit_path);
            let _ = (&*audited).flush();
            let _ = rotate(&rotating, &path);
        }
    })?;
    let more = std::env::var(FILTER_VARIABLE).map_or(Ok(Targets::new()), |filter| filter.parse());
    let more = more.with_context(|| format!("${FILTER_VARIABLE} is not a filter"))?;
    let either: [Targets; 2] = [DEFAULT_FILTER.parse()?, more];
    let filter = filter_fn(move |line| either.iter().any(|it| it.would_enable(line.target(), line.level())));
    // A full disk must not stop the node, so failed writes are no error.
    let to_file = fmt::layer().with_writer(Relay::to(file.clone())?).log_internal_errors(false);
    let to_audit = fmt::layer().with_writer(Relay::to(audit)?).with_target(false).log_internal_errors(false);
    let to_terminal = echo.then(|| Relay::to(Arc::new(io::stderr()))).transpose()?;
    let to_terminal =
        to_terminal.map(|it| fmt::layer().with_writer(it).with_target(false).log_internal_errors(false));
    tracing_subscriber::registry()
        .with(filter)
        .with(to_file)
        .with(to_terminal)
        .with(to_audit.with_filter(only_audit))
        .try_init()?;
    Ok(file)
}

/// `audit.log`. It keeps disk ahead of its end, and lines that do not fit even there wait for room.
struct Audit {
    file: File,
    unwritten: Mutex<Vec<u8>>,
}

impl Audit {
    const RESERVE_BYTES: u64 = 64 << 10;
    const MOST_UNWRITTEN_BYTES: usize = 16 << 20;

    fn new(file: File) -> Self {
        let audit = Self { file, unwritten: Mutex::default() };
        let _ = audit.reserve();
        audit
    }

    fn reserve(&self) -> io::Result<()> {
        let end = self.file.metadata()?.len();
        Ok(rustix::fs::fallocate(
            &self.file,
            rustix::fs::FallocateFlags::KEEP_SIZE,
            end,
            Self::RESERVE_BYTES,
        )?)
    }

    fn unwritten(&self) -> MutexGuard<'_, Vec<u8>> {
        self.unwritten.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Write for &Audit {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.unwritten().len() < Audit::MOST_UNWRITTEN_BYTES {
            self.unwritten().extend_from_slice(line);
        }
        let _ = self.flush();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut unwritten = self.unwritten();
        while !unwritten.is_empty() {
            let count = (&self.file).write(&unwritten)?;
            unwritten.drain(..count);
            let _ = self.reserve();
        }
        Ok(())
    }
}

/// A pipe into the log, for workers. Given the file, a `> /dev/stderr` would open it afresh and empty it.
pub fn pipe_to(mut log: Arc<File>) -> io::Result<File> {
    let (mut reader, writer) = io::pipe()?;
    thread::Builder::new().name("output".into()).spawn(move || {
        let mut buffer = vec![0; 64 << 10];
        loop {
            match reader.read(&mut buffer) {
                Ok(0) => return,
                Ok(length) => drop(log.write_all(&buffer[..length])),
                // Only a signal interrupts the read of a pipe.
                Err(_) => {}
            }
        }
    })?;
    Ok(OwnedFd::from(writer).into())
}

fn open(path: &Path) -> Result<File> {
    let file = File::options().create(true).append(true).open(path);
    file.with_context(|| format!("cannot write {}", path.display()))
}

/// Moves on to a new file that has taken the log's name, as after logrotate.
fn follow(log: &File, path: &Path) -> io::Result<()> {
    if path.metadata()?.ino() != log.metadata()?.ino() {
        let new = File::options().append(true).open(path)?;
        // A detached node's panics go there too.
        if rustix::fs::fstat(io::stderr())?.st_ino == log.metadata()?.ino() {
            rustix::stdio::dup2_stdout(&new).and(rustix::stdio::dup2_stderr(&new))?;
        }
        // SAFETY: the descriptor stays open throughout, and stays `log`'s to close.
        let mut old = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(log.as_raw_fd()) });
        rustix::io::dup3(new, &mut old, rustix::io::DupFlags::CLOEXEC)?;
    }
    Ok(())
}

/// Copies and truncates, as the file is open in several places.
fn rotate(log: &File, path: &Path) -> io::Result<()> {
    let Some(excess) = log.metadata()?.len().checked_sub(SET_ASIDE_BYTES) else { return Ok(()) };
    // One that has been renamed is no longer the node's to empty.
    if File::options().create(true).append(true).open(path)?.metadata()?.ino() != log.metadata()?.ino() {
        return follow(log, path);
    }
    let mut tail = Vec::new();
    // It may still be growing.
    let read = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(excess))?;
        file.take(2 * SET_ASIDE_BYTES).read_to_end(&mut tail)
    });
    // First, as a full disk needs the room.
    log.set_len(0).and(read)?;
    let from = tail.len().saturating_sub(SET_ASIDE_BYTES as usize);
    std::fs::write(path.with_extension("log.old"), &tail[from..])
}
