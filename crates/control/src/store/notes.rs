//! What a voter's machine remembers of its store in memory, which no rollback of a disk takes back (journal/1000).
//!
//! A note outlives its process, and ends with the machine or the container. A lost one can only make saving wait.
//! Each is the text of a symbolic link, as that is replaced in one step and needs no page or descriptor.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{BranchId, ClusterId};
use crate::command::{LogId, RaftNodeId, Vote};

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "hopstep-note-";
/// Nobody else removes those of a node that was killed for good.
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The cluster and the branch that a log is on.
pub type Line = (ClusterId, BranchId);

pub struct Notes {
    synced: PathBuf,
    salt: PathBuf,
    known_salt: Mutex<Option<u64>>,
}

impl Notes {
    pub fn of(data_dir: &Path, voter: RaftNodeId) -> Self {
        let id = xxh3_64_with_seed(data_dir.as_os_str().as_bytes(), voter);
        let path = |kind| Path::new(MEMORY).join(format!("{PREFIX}{id:016x}-{kind}"));
        Self { synced: path("synced"), salt: path("salt"), known_salt: Mutex::default() }
    }

    /// Whether a log that ends here is known to hold all that this voter has acknowledged.
    pub fn vouch_for(&self, (cluster, branch): Line, log: Option<LogId>) -> bool {
        self.synced(cluster).is_some_and(|(noted, synced)| noted == branch && log >= Some(synced))
    }

    /// The last entry that this voter is known to have synced, and the branch that it was then on.
    pub fn synced(&self, cluster: ClusterId) -> Option<(BranchId, LogId)> {
        match read(&self.synced).as_deref() {
            // Format 9's notes name no branch.
            Some(&[noted, term, leader, index, ref branch @ ..]) if noted == cluster => {
                Some((*branch.first().unwrap_or(&0), LogId::new(Vote::new(term, leader).leader_id, index)))
            }
            _ => None,
        }
    }

    /// Comes before the entry is acknowledged. It fails only if an earlier note stays.
    pub fn note_synced(&self, (cluster, branch): Line, last: LogId) -> io::Result<()> {
        write(&self.synced, &[cluster, last.leader_id.term, last.leader_id.node_id, last.index, branch])
            .or_else(|_| remove(&self.synced))
    }

    /// A random part of each token for this store.
    pub fn salt(&self) -> u64 {
        *self.known_salt.lock().get_or_insert_with(|| {
            read(&self.salt).and_then(|it| it.first().copied()).unwrap_or_else(|| {
                let salt = rand::random();
                // The token then lasts only as long as this life.
                let _ = write(&self.salt, &[salt]);
                salt
            })
        })
    }

    /// No token that was given out so far will ever act, whatever becomes of the disk.
    pub fn spend_tokens(&self) -> io::Result<()> {
        self.known_salt.lock().take();
        remove(&self.salt)
    }

    pub fn forget(&self) -> io::Result<()> {
        self.spend_tokens().and(remove(&self.synced))
    }

    /// Removes the old notes of every folder. One of a running voter comes back with its next entry.
    pub fn sweep() -> io::Result<()> {
        for file in fs::read_dir(MEMORY)?.flatten() {
            let age = || file.metadata().ok()?.modified().ok()?.elapsed().ok();
            if file.file_name().as_bytes().starts_with(PREFIX.as_bytes()) && age() > Some(KEPT_FOR) {
                remove(&file.path())?;
            }
        }
        Ok(())
    }
}

/// Any user can put a link there.
fn is_ours(note: &Path) -> bool {
    note.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw())
}

fn read(note: &Path) -> Option<Vec<u64>> {
    let text = is_ours(note).then(|| fs::read_link(note).ok())??;
    text.to_str()?.split('-').map(|word| u64::from_str_radix(word, 16).ok()).collect()
}

fn write(note: &Path, numbers: &[u64]) -> io::Result<()> {
    let draft = note.with_extension(format!("{:016x}", rand::random::<u64>()));
    symlink(Vec::from_iter(numbers.iter().map(|it| format!("{it:x}"))).join("-"), &draft)?;
    fs::rename(&draft, note).inspect_err(|_| drop(fs::remove_file(&draft)))
}

fn remove(note: &Path) -> io::Result<()> {
    fs::remove_file(note).or_else(|why| if is_ours(note) { Err(why) } else { Ok(()) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_outlive_a_life_and_vouch_only_for_their_own_log() {
        let folder = tempfile::tempdir().unwrap();
        let (life, entry) = (|| Notes::of(folder.path(), 1), |at| LogId::new(Vote::new(3, 1).leader_id, at));
        assert!(!life().vouch_for((7, 1), Some(entry(9))));
        life().note_synced((7, 1), entry(9)).unwrap();
        let vouches = |cluster, at| life().vouch_for((cluster, 1), Some(entry(at)));
        assert_eq!([vouches(7, 8), vouches(7, 9), vouches(7, 10), vouches(8, 9)], [false, true, true, false]);
        assert!(!life().vouch_for((7, 2), Some(entry(9))));
        assert!(!Notes::of(folder.path(), 2).vouch_for((7, 1), Some(entry(9))));

        let salt = life().salt();
        assert_eq!(life().salt(), salt);
        life().spend_tokens().unwrap();
        assert_ne!(life().salt(), salt);
        life().forget().unwrap();
        assert!(!vouches(7, 9));
    }
}
