//! The Raft log and vote. One task writes them in order, with one commit for all that has queued.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, RwLock};
use redb::{CompactionMode, Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::de::DeserializeOwned;

use super::checked::commit_twice;
use super::notes::Line;
use super::seal::FileId;
use super::{Branch, FORMAT, Fallible, Lineage, Notes, blocking, decode, encode};
use crate::command::{Entry, LogId, StoreId, Types, Vote, size_of};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
pub(super) const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");

/// One message to a follower holds about this much, or a single larger entry.
const REPLICATION_BYTES: u64 = 4 << 20;
/// This much of the synced log stays in memory, as it is about to be replicated and applied.
const RECENT_BYTES: u64 = 512 << 10;

pub(super) enum Change {
    Append(Vec<Entry>),
    Truncate {
        from: u64,
    },
    Purge(LogId),
    Vote(Vote),
    /// Sets or removes one.
    Fact(&'static str, Option<Vec<u8>>),
}

#[derive(Default)]
struct Memory {
    vote: Option<Vote>,
    /// The end of the log, with all that is readable but not yet on disk.
    tail: BTreeMap<u64, Entry>,
    /// The size of its first entries, which are on disk.
    synced_bytes: u64,
    /// Where each synced entry is noted, for which cluster and branch, and the entry that no note may be below.
    notes: Option<(Arc<Notes>, Line, Option<LogId>)>,
    queue: Vec<(Vec<Change>, IOFlushed<Types>)>,
    is_writing: bool,
    appended_bytes: u64,
    /// The last entry that was dropped since the log was opened. It may still be on disk.
    purged: Option<LogId>,
    /// Nobody waits for a purge, so its failure must fail every later write.
    failure: Option<String>,
}

impl Memory {
    /// Follows a change that has reached the disk.
    fn note_synced(&mut self, change: &Change) {
        match change {
            Change::Append(new) => self.synced_bytes += new.iter().map(size_of).sum::<u64>(),
            Change::Truncate { .. } | Change::Purge(_) => self.forget_synced(0),
            Change::Vote(_) | Change::Fact(..) => {}
        }
    }

    fn forget_synced(&mut self, kept_bytes: u64) {
        while self.synced_bytes > kept_bytes
            && let Some((_, entry)) = self.tail.pop_first()
        {
            self.synced_bytes -= size_of(&entry);
        }
    }
}

#[derive(Clone)]
pub struct Log {
    /// It is taken exclusively only to compact it.
    file: Arc<RwLock<Database>>,
    memory: Arc<Mutex<Memory>>,
}

impl Log {
    pub(super) fn create(file: Database, cluster: Lineage) -> Fallible<Self> {
        let writing = file.begin_write()?;
        writing.open_table(ENTRIES)?;
        let lineage = cluster.facts()?.into_iter().filter_map(|(name, fact)| Some((name, fact?)));
        for (name, fact) in lineage.chain([("format", encode(&FORMAT)?)]) {
            writing.open_table(FACTS)?.insert(name, &fact[..])?;
        }
        commit_twice(&file, writing)?;
        Ok(Self::open(file)?.0)
    }

    pub(super) fn is_from_before_stamps(file: &Database) -> Fallible<bool> {
        Ok(fact(file, "format")?.is_some_and(|format: u32| format < 3))
    }

    pub(super) fn open(file: Database) -> Fallible<(Self, Lineage)> {
        let format: u32 = fact(&file, "format")?.ok_or("it is not a hopstep store")?;
        if format > FORMAT {
            return Err(
                format!("it has format {format}, and this release knows {FORMAT}: upgrade hopstep").into()
            );
        }
        if format < FORMAT {
            // Every earlier record is one of this format, but an earlier release could not read what follows.
            let writing = file.begin_write()?;
            writing.open_table(FACTS)?.insert("format", &encode(&FORMAT)?[..])?;
            commit_twice(&file, writing)?;
        }
        let id = fact(&file, "cluster")?.ok_or("it names no cluster")?;
        let earlier = fact(&file, "earlier origins")?.unwrap_or_default();
        let needs_copies = fact::<()>(&file, "needs copies")?.is_some();
        let cluster = Lineage { id, origin: fact(&file, "origin")?, earlier, needs_copies };
        let memory = Memory { vote: fact(&file, "vote")?, ..Memory::default() };
        Ok((Self { file: Arc::new(file.into()), memory: Arc::new(memory.into()) }, cluster))
    }

    pub fn vote(&self) -> Option<Vote> {
        self.memory.lock().vote
    }

    /// Notes how far the log has got from now on. It must reach `owed` to hold all that its voter has acknowledged.
    pub fn note_in(&self, notes: Arc<Notes>, of: Line, owed: Option<LogId>) -> io::Result<()> {
        owed.map(|owed| notes.note_synced(of, owed)).transpose()?;
        self.memory.lock().notes = Some((notes, of, owed));
        Ok(())
    }

    /// Counts from when the log was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.memory.lock().appended_bytes
    }

    pub(super) fn sealed(&self) -> Fallible<Option<FileId>> {
        fact(&self.file.read(), "seal")
    }

    pub(super) fn store_id(&self) -> Fallible<StoreId> {
        Ok(fact(&self.file.read(), "store")?.unwrap_or_default())
    }

    pub(super) fn branch(&self) -> Fallible<Branch> {
        Ok(fact(&self.file.read(), "branch")?.unwrap_or_default())
    }

    pub(super) fn is_given_up(&self) -> Fallible<bool> {
        Ok(fact::<()>(&self.file.read(), "given up")?.is_some())
    }

    /// Shrinks the file to what it holds once every earlier change is written.
    pub async fn compact(&self) -> io::Result<()> {
        self.write_all(Vec::new()).await?;
        let file = self.file.clone();
        blocking(move || {
            let mut file = file.write();
            file.compact(CompactionMode::Balanced)?;
            commit_twice(&file, file.begin_write()?)
        })
        .await
    }

    async fn write(&self, change: Change) -> io::Result<()> {
        self.write_all(vec![change]).await
    }

    /// In one commit.
    pub(super) async fn write_all(&self, changes: Vec<Change>) -> io::Result<()> {
        let (done, synced) = Types::oneshot();
        self.enqueue(changes, IOFlushed::signal(done));
        synced.await.map_err(io::Error::other)?
    }

    fn enqueue(&self, changes: Vec<Change>, done: IOFlushed<Types>) {
        let mut memory = self.memory.lock();
        for change in &changes {
            if let Change::Append(entries) = change {
                memory.appended_bytes += size_of(entries);
                memory.tail.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
            }
        }
        memory.queue.push((changes, done));
        if !std::mem::replace(&mut memory.is_writing, true) {
            tokio::spawn(self.clone().drain());
        }
    }

    async fn drain(self) {
        loop {
            let (changes, waiting): (Vec<Vec<_>>, Vec<_>) = {
                let mut memory = self.memory.lock();
                memory.is_writing = !memory.queue.is_empty();
                memory.queue.drain(..).unzip()
            };
            if changes.is_empty() {
                return;
            }
            let (log, changes) = (self.clone(), Vec::from_iter(changes.into_iter().flatten()));
            let result = blocking(move || log.sync(&changes)).await.map_err(|why| why.to_string());
            self.memory.lock().failure = result.clone().err();
            for done in waiting {
                done.io_completed(result.clone().map_err(io::Error::other));
            }
        }
    }

    pub(super) fn sync(&self, changes: &[Change]) -> Fallible<()> {
        self.memory.lock().failure.clone().map_or(Ok(()), Err)?;
        let file = self.file.read();
        let writing = file.begin_write()?;
        let (mut entries, mut facts) = (writing.open_table(ENTRIES)?, writing.open_table(FACTS)?);
        let mut last = None;
        for change in changes {
            match change {
                Change::Append(new) => {
                    for entry in new {
                        last = Some(entry.log_id);
                        entries.insert(entry.log_id.index, &encode(entry)?[..])?;
                    }
                }
                Change::Truncate { from } => entries.retain_in(*from.., |_, _| false)?,
                Change::Purge(last) => {
                    entries.retain_in(..=last.index, |_, _| false)?;
                    facts.insert("purged", &encode(last)?[..])?;
                }
                Change::Vote(vote) => drop(facts.insert("vote", &encode(vote)?[..])?),
                Change::Fact(name, Some(fact)) => drop(facts.insert(name, &fact[..])?),
                Change::Fact(name, None) => drop(facts.remove(name)?),
            }
        }
        drop((entries, facts));
        commit_twice(&file, writing)?;
        let notes = self.memory.lock().notes.clone();
        if let (Some((notes, of, owed)), Some(last)) = (notes, last) {
            notes.note_synced(of, owed.map_or(last, |owed| owed.max(last)))?;
        }
        let mut memory = self.memory.lock();
        changes.iter().for_each(|change| memory.note_synced(change));
        memory.forget_synced(RECENT_BYTES);
        Ok(())
    }

    /// The entries from `start` up to `end`, until they pass `budget` bytes.
    async fn read(&self, start: u64, end: u64, mut budget: u64) -> io::Result<Vec<Entry>> {
        let start = start.max(self.memory.lock().purged.next_index());
        if start >= end {
            return Ok(Vec::new());
        }
        // Memory comes first: an entry leaves it only once it is on disk.
        let tail: Vec<_> = self.memory.lock().tail.range(start..end).map(|(_, e)| e.clone()).collect();
        let tail_start = tail.first().map_or(end, |entry| entry.log_id.index);
        let mut entries = Vec::new();
        if start < tail_start {
            let file = self.file.clone();
            (entries, budget) = blocking(move || {
                let file = file.read();
                let table = file.begin_read()?.open_table(ENTRIES)?;
                let mut rows = table.range(start..tail_start)?;
                while budget > 0
                    && let Some((_, bytes)) = rows.next().transpose()?
                {
                    budget = budget.saturating_sub(bytes.value().len() as u64);
                    entries.push(decode(bytes.value())?);
                }
                Ok((entries, budget))
            })
            .await?;
        }
        for entry in tail {
            if budget > 0 {
                budget = budget.saturating_sub(size_of(&entry));
                entries.push(entry);
            }
        }
        Ok(entries)
    }
}

fn fact<T: DeserializeOwned>(file: &Database, name: &str) -> Fallible<Option<T>> {
    file.begin_read()?.open_table(FACTS)?.get(name)?.map(|bytes| decode(bytes.value())).transpose()
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start, end, u64::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start, end, REPLICATION_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let in_memory = self.memory.lock().tail.last_key_value().map(|(_, entry)| entry.log_id);
        let (file, purged) = (self.file.clone(), self.memory.lock().purged);
        blocking(move || {
            let file = file.read();
            let last_purged_log_id = purged.max(fact(&file, "purged")?);
            let entries = file.begin_read()?.open_table(ENTRIES)?;
            let last = entries.last()?.map(|(_, bytes)| decode::<Entry>(bytes.value())).transpose()?;
            let last_log_id = in_memory.or(last.map(|entry| entry.log_id)).max(last_purged_log_id);
            Ok(LogState { last_purged_log_id, last_log_id })
        })
        .await
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(Change::Vote(*vote)).await?;
        self.memory.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.enqueue(vec![Change::Append(entries.into_iter().collect())], done);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Change::Truncate { from: last.next_index() }).await
    }

    /// It does not wait for the disk, as Raft sends no heartbeat until it returns (journal/802).
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.memory.lock().purged = Some(last);
        self.enqueue(vec![Change::Purge(last)], IOFlushed::noop());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use openraft::entry::RaftEntry;
    use redb::backends::InMemoryBackend;

    use super::*;

    #[tokio::test]
    async fn a_purge_waits_for_no_disk_and_is_synced_with_the_next_write() {
        let file = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        let (mut log, vote) = (Log::create(file, Lineage::first(1)).unwrap(), Vote::new(1, 1));
        let id = |index| LogId::new(vote.leader_id, index);
        log.write(Change::Append((0..3).map(|index| Entry::new_blank(id(index))).collect())).await.unwrap();
        let check = async |log: &mut Log| {
            assert_eq!(log.get_log_state().await.unwrap().last_purged_log_id, Some(id(1)));
            assert_eq!(log.try_get_log_entries(..).await.unwrap().len(), 1);
        };

        let busy = log.file.read().begin_write().unwrap();
        log.purge(id(1)).now_or_never().unwrap().unwrap();
        check(&mut log).await;
        drop(busy);
        log.save_vote(&vote).await.unwrap();
        log.memory.lock().purged = None;
        check(&mut log).await;
    }
}
