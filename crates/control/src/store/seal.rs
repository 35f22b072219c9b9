//! What a store says of itself: which cluster it belongs to, and whether it can speak for its voter.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use openraft::entry::RaftEntry;
use openraft::{LogIdOptionExt, Membership};
use serde::{Deserialize, Serialize};

use super::backup::RESTORED;
use super::log::Change;
use super::{Branch, Fallible, LOG_FILE, Log, Store, blocking, encode, write_whole};
use crate::command::{Command, Entry, LogId, RaftNode, StoreId, Vote};

/// An empty file that is never written. A copy over the store keeps the log's inode, but changes this one's ctime.
const STAMP_FILE: &str = "stamp";
/// The ctime that the stamp had when the store was sealed. 0.4.0 wrote neither.
const STAMP_TIME_FILE: &str = "stamp-time";
/// Begins the name of an empty file that is new for each run and set of voters. A copy over the store adds a second.
const MARK_PREFIX: &str = "mark-";

/// By name. `None` removes it.
type Fact = (&'static str, Option<Vec<u8>>);

/// An inode, and its birth time where the file system keeps one.
pub(super) type FileId = (u64, Option<SystemTime>);

/// Tells clusters apart, so that the logs of two are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub id: ClusterId,
    /// The cluster that this one was restarted from.
    pub origin: Option<Origin>,
    /// Those before that, newest first. Some may be left out before the last, which is the first of all.
    pub earlier: [Option<Origin>; 7],
    /// It started again from one voter among enough nodes for three, so one disk never confirms a result.
    pub needs_copies: bool,
}

pub type ClusterId = u64;
/// A cluster, and the last of its entries that was taken over.
pub type Origin = (ClusterId, LogId);

impl Lineage {
    pub const fn first(id: ClusterId) -> Self {
        Self { id, origin: None, earlier: [None; 7], needs_copies: false }
    }

    /// That of a new cluster which starts from this one's log up to `last`.
    pub fn restarted_at(&self, last: LogId) -> Self {
        let mut origins = Vec::from_iter(self.origins().map(|(id, taken)| (id, taken.min(last))));
        origins.retain(|(id, _)| *id != RESTORED.id);
        // The first stays for ever. Every backup names it, so a restore knows the old nodes after any number of tokens.
        if origins.len() > self.earlier.len() {
            origins.remove(origins.len() - 2);
        }
        let earlier = std::array::from_fn(|at| origins.get(at).copied());
        Self { id: rand::random(), origin: Some((self.id, last)), earlier, needs_copies: false }
    }

    pub fn origins(&self) -> impl Iterator<Item = Origin> + use<> {
        self.origin.into_iter().chain(self.earlier.into_iter().flatten())
    }

    /// Whether this cluster began with all that such a log holds of `cluster`'s committed entries.
    pub fn succeeds(&self, cluster: ClusterId, log: Option<LogId>) -> bool {
        self.origins().any(|(id, last)| id == cluster && log <= Some(last))
    }

    pub(super) fn facts(&self) -> Fallible<[Fact; 4]> {
        Ok([
            ("cluster", Some(encode(&self.id)?)),
            ("origin", self.origin.as_ref().map(encode).transpose()?),
            ("earlier origins", self.earlier[0].map(|_| encode(&self.earlier)).transpose()?),
            ("needs copies", self.needs_copies.then(Vec::new)),
        ])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    /// It has yet to catch up.
    Missing,
    /// These very files have caught up, so they hold all that their node has acknowledged.
    Whole,
    /// It was copied from a sealed store, and may be of any age.
    Copied,
    /// Its node has met a cluster that went on without it.
    GivenUp,
    /// Its name has had another store since. Only other nodes' logs can show that.
    Replaced,
    /// Its log has parted from that of the node which asked.
    Forked,
}

impl Store {
    pub fn seal_state(&self) -> Seal {
        self.seal.lock().0
    }

    pub fn id(&self) -> StoreId {
        self.seal.lock().1
    }

    pub async fn seal(&self, id: StoreId) -> io::Result<()> {
        if self.is_in_memory {
            *self.seal.lock() = (Seal::Whole, id);
            return Ok(());
        }
        self.seal_with(id, Vec::new()).await
    }

    /// `chmod` and `chown` change the stamp too, and a store that is open has lost nothing by that.
    pub async fn renew_seal(&self) -> io::Result<()> {
        let store = self.clone();
        blocking(move || {
            let is_same_file = store.log.sealed()? == Some(file_id(&store.folder)?);
            // A store that 0.4.0 sealed has none yet.
            let has_stamp = store.folder.join(STAMP_TIME_FILE).try_exists()?;
            if is_same_file && (!has_stamp || check(&store.folder, &store.log)? == Seal::Copied) {
                stamp(&store.folder)?;
            }
            Ok(())
        })
        .await
    }

    /// An open store goes on working when its files are deleted, but would be gone at the next start.
    pub async fn is_deleted(&self) -> bool {
        let (files, folder) = (self.files.clone(), self.folder.clone());
        let is_gone = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        // A whole data folder that is away may come back, and no new store has a place meanwhile.
        let is_moved_out = move || {
            let is_at_home = || folder.parent().is_some_and(Path::exists);
            is_at_home() && matches!(folder.join(LOG_FILE).try_exists(), Ok(false)) && is_at_home()
        };
        blocking(move || Ok(files.iter().any(is_gone) || is_moved_out())).await.unwrap_or(false)
    }

    /// Leaves this mark as the only one.
    pub async fn mark(&self, name: &str) -> io::Result<()> {
        let (folder, mark) = (self.folder.clone(), self.folder.join(format!("{MARK_PREFIX}{name}")));
        blocking(move || {
            let earlier = marks(&folder)?;
            if !earlier.contains(&mark) {
                match earlier.first() {
                    // This needs no free inode.
                    Some(first) => fs::rename(first, mark)?,
                    None => drop(File::create(mark)?),
                }
                earlier.iter().skip(1).try_for_each(fs::remove_file)?;
                File::open(folder)?.sync_all()?;
            }
            Ok(())
        })
        .await
    }

    /// False if only its stamp has changed, as by `chown`, and for a store that was last sealed by 0.4.0 or earlier.
    pub async fn may_be_restored(&self) -> io::Result<bool> {
        let store = self.clone();
        blocking(move || {
            let file = file_id(&store.folder)?;
            // An inode's number is used again, so it proves nothing without a birth time.
            let is_same_file = file.1.is_some() && store.log.sealed()? == Some(file);
            let is_original = is_same_file && marks(&store.folder)?.len() == 1;
            Ok(!is_original && store.folder.join(STAMP_TIME_FILE).exists())
        })
        .await
    }

    /// It has no say from now on, until a leader has brought it up to date.
    pub async fn give_up(&self) -> io::Result<()> {
        self.count_as_given_up();
        self.log.write_all(vec![Change::Fact("given up", Some(Vec::new()))]).await
    }

    /// The same, until it is opened again.
    pub fn count_as_given_up(&self) {
        self.seal.lock().0 = Seal::GivenUp;
    }

    /// The branch must admit its log.
    pub async fn move_to(&mut self, branch: &Branch) -> io::Result<()> {
        if self.branch.id != branch.id {
            let fact = encode(branch).map_err(io::Error::other)?;
            self.log.write_all(vec![Change::Fact("branch", Some(fact))]).await?;
            self.branch = branch.clone();
        }
        Ok(())
    }

    /// Moves the store into the cluster that succeeded its own, where it has to catch up before it counts.
    pub async fn follow(&mut self, cluster: Lineage) -> io::Result<()> {
        let mut changes = facts_of(cluster)?;
        changes.push(Change::Fact("seal", None));
        self.log.write_all(changes).await?;
        (self.cluster, self.seal.lock().0) = (cluster, Seal::Missing);
        Ok(())
    }

    /// In one commit, makes this the store of a new cluster with the same log, whose only voter is `me`.
    /// `first` is its first command.
    pub async fn restart_alone(
        &mut self,
        cluster: Lineage,
        vote: Vote,
        me: RaftNode,
        first: Option<Command>,
    ) -> io::Result<()> {
        let (last, raft_node) = (cluster.origin.map(|(_, last)| last), vote.leader_id.node_id);
        let store = me.store;
        let voters = Membership::new(vec![[raft_node].into()], BTreeMap::from([(raft_node, me)]));
        let id = LogId::new(vote.leader_id, last.next_index());
        let mut changes = facts_of(cluster)?;
        // A copy of a running store can hold a state that is ahead of its log.
        changes.extend(last.filter(|last| self.machine.applied() == Some(*last)).map(Change::Purge));
        let mut entries = vec![Entry::new_membership(id, voters.map_err(io::Error::other)?)];
        entries
            .extend(first.map(|command| Entry::new_normal(LogId::new(id.leader_id, id.index + 1), command)));
        changes.push(Change::Append(entries));
        self.seal_with(store, changes).await?;
        self.cluster = cluster;
        Ok(())
    }

    async fn seal_with(&self, id: StoreId, mut changes: Vec<Change>) -> io::Result<()> {
        let folder = self.folder.clone();
        let (file, fact) = blocking(move || Ok((encode(&file_id(&folder)?)?, encode(&id)?))).await?;
        changes.push(Change::Fact("store", Some(fact)));
        changes.extend([Change::Fact("seal", Some(file)), Change::Fact("given up", None)]);
        self.log.write_all(changes).await?;
        let folder = self.folder.clone();
        blocking(move || {
            marks(&folder)?.iter().skip(1).try_for_each(fs::remove_file)?;
            File::open(&folder)?.sync_all()?;
            Ok(stamp(&folder)?)
        })
        .await?;
        *self.seal.lock() = (Seal::Whole, id);
        Ok(())
    }
}

pub(super) fn check(folder: &Path, log: &Log) -> Fallible<Seal> {
    let Some(sealed) = log.sealed()? else { return Ok(Seal::Missing) };
    if log.is_given_up()? {
        return Ok(Seal::GivenUp);
    }
    let is_untouched = match if_there(fs::read(folder.join(STAMP_TIME_FILE)))? {
        Some(recorded) => if_there(stamp_time(folder))?.is_some_and(|time| time.as_bytes() == recorded),
        None => true,
    };
    // `rsync --inplace` leaves the stamp and the inode as they are.
    let is_original = is_untouched && marks(folder)?.len() <= 1 && sealed == file_id(folder)?;
    Ok(if is_original { Seal::Whole } else { Seal::Copied })
}

pub(super) fn if_there<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

fn stamp(folder: &Path) -> io::Result<()> {
    File::create(folder.join(STAMP_FILE))?.sync_all()?;
    let (path, time) = (folder.join(STAMP_TIME_FILE), stamp_time(folder)?);
    // In place, as a full disk has no room for a new file. A torn write only makes the store count as a copy.
    let Some(mut file) = if_there(File::options().write(true).open(&path))? else {
        return write_whole(&path, &time);
    };
    file.write_all(time.as_bytes())?;
    file.set_len(time.len() as u64)?;
    file.sync_all()
}

/// A log of an earlier format has no stamp of its own. Beside one, it has been copied over a later store.
pub(super) fn unstamp(folder: &Path) -> io::Result<()> {
    if folder.join(STAMP_TIME_FILE).try_exists()? {
        if_there(fs::remove_file(folder.join(STAMP_FILE)))?;
        marks(folder)?.iter().try_for_each(fs::remove_file)?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn facts_of(cluster: Lineage) -> io::Result<Vec<Change>> {
    Ok(cluster.facts().map_err(io::Error::other)?.map(|(name, fact)| Change::Fact(name, fact)).into())
}

fn file_id(folder: &Path) -> io::Result<FileId> {
    let metadata = fs::metadata(folder.join(LOG_FILE))?;
    Ok((metadata.ino(), metadata.created().ok()))
}

fn marks(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let marks = files.iter().filter(|file| file.file_name().to_string_lossy().starts_with(MARK_PREFIX));
    Ok(marks.map(fs::DirEntry::path).collect())
}

fn stamp_time(folder: &Path) -> io::Result<String> {
    let metadata = fs::metadata(folder.join(STAMP_FILE))?;
    Ok(format!("{}.{:09}\n", metadata.ctime(), metadata.ctime_nsec()))
}
