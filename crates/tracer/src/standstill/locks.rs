//! What this process has that others may be waiting for, as the kernel shows it: locks on files, and connections to
//! servers, where it may have a transaction.

use std::collections::BTreeSet;
use std::fs;
use std::mem::ManuallyDrop;
use std::net::TcpStream;
use std::os::fd::{FromRawFd, RawFd};
use std::os::unix::net::UnixStream;

/// Each completes "it has ...". `None` if the kernel does not say.
pub(crate) fn held() -> Option<BTreeSet<String>> {
    let open = fs::read_dir("/proc/self/fdinfo").ok()?.flatten();
    let open = open.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Some(open.filter_map(held_by).collect())
}

fn held_by(descriptor: RawFd) -> Option<String> {
    // SAFETY: the struct is valid when zeroed. On an error it stays so.
    let kind = unsafe {
        let mut found: libc::stat = std::mem::zeroed();
        libc::fstat(descriptor, &mut found);
        found.st_mode & libc::S_IFMT
    };
    match kind {
        libc::S_IFSOCK => peer(descriptor).map(|peer| format!("a connection to {peer}")),
        0 | libc::S_IFIFO => None,
        _ => lock(descriptor),
    }
}

fn lock(descriptor: RawFd) -> Option<String> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).ok()?;
    let is_exclusive =
        info.lines().filter(|it| it.starts_with("lock:")).map(|it| it.contains(" WRITE ")).max()?;
    let file = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    // A worker holds its copy of the client's files by a lock, for which nobody waits.
    let cache = std::env::var_os("HOPSTEP_FILES").and_then(|it| fs::canonicalize(it).ok());
    if cache.is_some_and(|it| file.parent() == Some(&it.join("bundles"))) {
        return None;
    }
    Some(format!("a {} lock on {}", if is_exclusive { "write" } else { "read" }, file.display()))
}

/// One end of a socket pair has no named peer.
fn peer(descriptor: RawFd) -> Option<String> {
    // SAFETY: neither closes the descriptor, and each only asks for its peer's name.
    let (network, local) = unsafe {
        (
            ManuallyDrop::new(TcpStream::from_raw_fd(descriptor)),
            ManuallyDrop::new(UnixStream::from_raw_fd(descriptor)),
        )
    };
    network.peer_addr().ok().map(|it| it.to_string()).or_else(|| {
        let name = local.peer_addr().ok().filter(|it| !it.is_unnamed())?;
        Some(name.as_pathname().map_or("a local server".into(), |path| path.display().to_string()))
    })
}
