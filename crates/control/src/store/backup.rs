//! Backups: the state's rows at one moment, and the store of a new cluster that is made from them (journal/811).

mod file;

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

pub use self::file::{BackupReader, BackupWriter, Contents};
use super::log::Change;
use super::{ClusterId, Fallible, Lineage, Store, sync_holders};
use crate::command::{LogId, Vote};

/// A restored store is in no cluster. Its node draws an id as it first starts, so two copies of the folder get two.
pub(super) const RESTORED: Lineage = Lineage::first(0);

impl Store {
    /// Makes the folder `control`, with a store of this `name` in it. A failure leaves neither.
    pub fn restore(backup: impl Read, control: &Path, name: &str) -> Fallible<(Contents, Option<PathBuf>)> {
        let mut backup = BackupReader::new(backup)?;
        let draft =
            tempfile::Builder::new().prefix("unfinished-restore").tempdir_in(control.with_file_name(""))?;
        let store = Self::create(&draft.path().join(name), RESTORED)?;
        // The rows stand for an entry that the log has dropped, so every other voter is sent them as a snapshot.
        let vote = Vote::new(1, 0);
        let entry = LogId::new(vote.leader_id, 0);
        let witness = store.machine.restore(&mut backup, entry)?;
        store.log.sync(&[Change::Vote(vote), Change::Purge(entry)])?;
        drop(store);
        fs::rename(draft.path(), control)?;
        sync_holders(control)?;
        Ok((backup.contents, witness.map(|it| it.folder)))
    }

    /// Those that its cluster had before tokens.
    pub fn earlier_ids(&self) -> Vec<ClusterId> {
        self.cluster.origins().map(|(id, _)| id).filter(|id| *id != RESTORED.id).collect()
    }

    /// Whether it came from a backup, and has yet to start its cluster.
    pub fn is_restored(&self) -> bool {
        self.cluster == RESTORED
    }
}
