//! Keeps a copy or a reopened record from changing anything outside itself.
//!
//! A seccomp `filter` holds each system call that could, and asks the `supervisor`, the one thread of the process that
//! has no filter. The kernel never makes a held call that would change a file: the supervisor makes it in a private
//! `layer` instead. A call that would reach a server or run a command is an [`Effect`], and waits for an answer.
//! With no supervisor, every held call fails.
//!
//! This guards against accidents, and not against code that means to escape.
//! See journal/2660-confining-a-copy.md.

mod caller;
mod calls;
mod databases;
mod effects;
mod files;
mod filter;
mod layer;
mod listings;
pub mod readers;
mod store;
mod supervisor;

use std::fs::{self, File};
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::mpsc::Receiver;

pub use effects::{Effect, to_run};
use rustix::process::{Resource, Rlimit, setrlimit};
pub use store::{STORE_VARIABLE, hold, store, sweep};

/// In a confined process, the folder of its own files.
static OWN_FILES: OnceLock<PathBuf> = OnceLock::new();

/// Confines this process and all that it starts, for good. It must have only one thread.
///
/// The processes of a machine that give the same `owner` and `run` see each other's writes.
pub fn confine(owner: u64, run: u64) -> io::Result<Receiver<Effect>> {
    if fs::read_dir("/proc/self/task")?.count() != 1 {
        return Err(io::Error::other("its process has started a thread already"));
    }
    // What can be tried is tried first, as the filter stays even if the supervisor then fails.
    caller::Caller::root().read(&raw const owner as u64, 1)?;
    let is_shared_file = |line: &&str| {
        let mode = line.split(' ').nth(1).unwrap_or_default();
        mode.contains('w') && mode.ends_with('s') && !line.ends_with(" (deleted)")
    };
    if let Some(line) = String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines().find(is_shared_file) {
        return Err(io::Error::other(format!(
            "its process has mapped {}",
            line.rsplit("  ").next().unwrap_or(line)
        )));
    }
    cut_descriptors()?;
    let (layers, _held) = store::hold(owner)?;
    OWN_FILES.get_or_init(|| layer::files_of(&layers, run));
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    supervisor::start(owner, run)
}

/// The path by which this process knows a file that `/proc` names so.
fn known_as(on_disk: &Path) -> PathBuf {
    let own = OWN_FILES.get().and_then(|files| on_disk.strip_prefix(files).ok());
    Path::new("/").join(own.unwrap_or(on_disk))
}

/// What the node has inherited, or Python's own start has opened, may lead outside.
fn cut_descriptors() -> io::Result<()> {
    let null = File::open("/dev/null")?;
    for entry in Vec::from_iter(fs::read_dir("/proc/self/fd")?.flatten()) {
        let number = entry.file_name().to_str().and_then(|it| it.parse().ok()).unwrap_or(0);
        let Ok(found) = fs::metadata(entry.path()) else { continue };
        let is_writable = entry.metadata()?.mode() & libc::S_IWUSR != 0;
        let is_shared_file = found.is_file() && found.nlink() > 0 && is_writable;
        if number > 2 && (is_shared_file || found.file_type().is_socket() && !is_pair(number)) {
            // SAFETY: it takes numbers, and the old descriptor's users find the new one.
            check(unsafe { libc::dup3(null.as_raw_fd(), number, libc::O_CLOEXEC) }.into())?;
        }
    }
    Ok(())
}

/// As the node's doorbell is.
fn is_pair(socket: RawFd) -> bool {
    // SAFETY: the descriptor is open, and stays so.
    let socket = ManuallyDrop::new(unsafe { UnixStream::from_raw_fd(socket) });
    [socket.local_addr(), socket.peer_addr()].into_iter().all(|it| it.is_ok_and(|it| it.is_unnamed()))
}

fn check(returned: i64) -> io::Result<i64> {
    if returned < 0 { Err(io::Error::last_os_error()) } else { Ok(returned) }
}

fn fail<T>(errno: i32) -> io::Result<T> {
    Err(io::Error::from_raw_os_error(errno))
}
