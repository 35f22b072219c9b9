//! Removes what workers' exit handlers would have, once their client has ended. That is when a plain call's would run.

use std::fs::{self, Metadata};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::{Request, receive, send};

/// For one client. Past this, its workers remove their files at once.
const MOST_WAITING: usize = 100_000;

/// In a worker. False if the node has not taken it, as when the client has ended.
pub fn remove_later(address: &str, client: i32, path: Vec<u8>) -> io::Result<bool> {
    let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(address)?)?;
    send(&stream, &Request::RemoveLater { client, path })?;
    receive(&stream)
}

/// By the client's pid, in the order of the calls, so a folder comes after what it holds.
#[derive(Clone, Default)]
pub struct Removals(Arc<Mutex<FxHashMap<i32, Vec<Removal>>>>);

struct Removal {
    path: PathBuf,
    found: Metadata,
}

impl Removals {
    pub fn add(&self, client: i32, path: PathBuf) -> io::Result<()> {
        let found = fs::symlink_metadata(&path)?;
        let mut all = self.0.lock();
        if !all.contains_key(&client) {
            let process = pidfd_open(
                Pid::from_raw(client.max(0)).ok_or(io::ErrorKind::NotFound)?,
                PidfdFlags::empty(),
            )?;
            let removals = self.clone();
            thread::Builder::new().spawn(move || {
                _ = retry_on_intr(|| poll(&mut [PollFd::new(&process, PollFlags::IN)], None));
                let due = removals.0.lock().remove(&client);
                due.into_iter().flatten().for_each(Removal::make);
            })?;
        }
        let waiting = all.entry(client).or_default();
        if waiting.len() == MOST_WAITING {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        waiting.push(Removal { path, found });
        Ok(())
    }

    /// As the node stops, since nobody else would make them.
    pub fn make_all(&self) {
        let all = std::mem::take(&mut *self.0.lock());
        all.into_values().flatten().for_each(Removal::make);
    }
}

impl Removal {
    /// What has been written since is not the handler's to remove.
    fn make(self) {
        let version = |it: &Metadata| (it.ino(), it.len(), it.mtime(), it.mtime_nsec());
        match fs::symlink_metadata(&self.path) {
            Ok(found) if found.is_dir() && found.ino() == self.found.ino() => _ = fs::remove_dir(&self.path),
            Ok(found) if version(&found) == version(&self.found) => _ = fs::remove_file(&self.path),
            _ => {}
        }
    }
}
