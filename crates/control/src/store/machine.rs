//! The replicated state. Applying does not sync, as the log can replay it; a checkpoint does.

use std::fs::File;
use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use hopstep_protocol::survey::wall_clock_ms;
use hopstep_protocol::{Member, PeerId, Zone};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, SnapshotMeta};
use parking_lot::{Mutex, MutexGuard, RwLock};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::checked::commit_twice;
use super::image::Spool;
use super::jobs::{self, Digest, Jobs, Lookup, Tally};
use super::rows::{Rows, STATE};
use super::subtable::Subtable;
use super::{BackupReader, ClusterId, Fallible, Frozen, Image, blocking, encode, members};
use crate::command::{Command, Effect, Entry, LogId, RaftMembership, Request, Restores, Types, size_of};
use crate::interim::{Handover, Interim, TookOver};
use crate::roster::{Record, Roster};
use crate::witness::{History, Place, WitnessChange};

const HEAD: Subtable<Head> = Subtable::tagged(b'H');
/// Only a backup has it, from format 5, and a cluster that was restored from one.
const PREDECESSOR: Subtable<Predecessor> = Subtable::tagged(b'P');
/// From format 6.
const RESTORES: Subtable<Restores> = Subtable::tagged(b'Y');
/// From format 8.
const HISTORY: Subtable<History> = Subtable::tagged(b'W');

/// The index of the last entry with a stamp. From format 10.
const STAMPED_AT: Subtable<u64> = Subtable::tagged(b'Z');

/// A lost node's jobs go to at most this many others. Every node is told of each successor.
const MAX_SUCCESSORS: usize = 32;
/// One turn applies about this much of the log.
const APPLY_BYTES: u64 = 16 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    applied: Option<LogId>,
    tally: Tally,
    /// Lives that are over and still own jobs.
    departed: Vec<PeerId>,
    /// It has a row of its own.
    #[serde(skip)]
    digest: Option<Digest>,
}

/// The cluster that a backup was made of, and where its replicas and some other nodes were.
#[derive(Serialize, Deserialize)]
pub struct Predecessor {
    pub cluster: ClusterId,
    pub addresses: Vec<String>,
}

#[derive(Clone)]
pub struct Machine {
    rows: Arc<RwLock<Rows>>,
    /// It is taken after `rows`, and exclusively only to compact it.
    file: Arc<RwLock<Database>>,
    /// Held while the file is changed. It is taken before `rows`.
    writer: Arc<Mutex<()>>,
    head: Arc<Mutex<Head>>,
    /// It changes before `rows` is let go, so it covers all that a reader of those has seen.
    history: Arc<Mutex<History>>,
    roster: watch::Sender<Arc<Roster>>,
}

impl Machine {
    pub(super) fn open(file: Database) -> Fallible<Self> {
        let mut rows = Rows::open(&file)?;
        jobs::migrate(&mut rows)?;
        jobs::list_unfinished(&mut rows)?;
        jobs::add_up(&mut rows)?;
        members::migrate(&mut rows)?;
        let (head, roster) = summary(&rows)?;
        Ok(Self {
            history: Arc::new(history(&rows)?.into()),
            rows: Arc::new(rows.into()),
            file: Arc::new(file.into()),
            writer: Arc::default(),
            head: Arc::new(head.into()),
            roster: watch::Sender::new(roster.into()),
        })
    }

    /// One with these members and no jobs.
    pub(super) fn in_memory(roster: Arc<Roster>) -> Fallible<Self> {
        let machine = Self::open(Database::builder().create_with_backend(InMemoryBackend::new())?)?;
        machine.roster.send_replace(roster);
        Ok(machine)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn watch_roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.subscribe()
    }

    pub fn applied(&self) -> Option<LogId> {
        self.head.lock().applied
    }

    pub fn digest(&self) -> Option<Digest> {
        self.head.lock().digest
    }

    pub fn used_bytes(&self) -> u64 {
        self.head.lock().tally.used_bytes
    }

    pub fn history<T>(&self, read: impl FnOnce(&History) -> T) -> T {
        read(&self.history.lock())
    }

    pub fn has_ownerless_jobs(&self) -> bool {
        !self.head.lock().departed.is_empty()
    }

    /// What the next checkpoint has to write. Call it off the control thread.
    pub fn unwritten_bytes(&self) -> u64 {
        self.rows.read().unwritten_bytes() as u64
    }

    /// It may wait for the disk, so call it off the control thread.
    pub fn lookup(&self) -> Lookup<'_> {
        Lookup(self.rows.read())
    }

    pub(super) fn apply_all(&self, entries: Vec<Entry>) -> Fallible<Vec<Vec<Effect>>> {
        let mut rows = self.rows.write();
        let (mut head, mut roster) = (self.head.lock().clone(), self.roster());
        let mut effects = Vec::with_capacity(entries.len());
        let mut history = None;
        for entry in entries {
            head.applied = Some(entry.log_id);
            match &entry.payload {
                EntryPayload::Normal(Command::Stamped { stamp, noted, .. }) => {
                    history.get_or_insert_with(|| self.history(Clone::clone)).add_stamp(*stamp, *noted);
                    STAMPED_AT.put(&mut rows, 0, &entry.log_id.index)?;
                }
                EntryPayload::Normal(Command::Witness(change)) => {
                    let history = history.get_or_insert_with(|| self.history(Clone::clone));
                    history.apply(change);
                    if roster.witness != history.place {
                        let roster = Arc::make_mut(&mut roster);
                        (roster.witness, roster.version) = (history.place.clone(), entry.log_id.index);
                    }
                }
                EntryPayload::Normal(Command::StartClock | Command::Ready(_)) => {
                    Digest::take(&mut rows, entry.log_id)?;
                    head.digest = Digest::read(&rows)?;
                }
                _ => {}
            }
            let jobs = Jobs { rows: &mut rows, tally: &mut head.tally };
            let step = Step { jobs, roster: &mut roster, departed: &mut head.departed, id: entry.log_id };
            effects.push(step.apply(entry)?);
        }
        HEAD.put(&mut rows, 0, &head)?;
        if let Some(history) = history {
            HISTORY.put(&mut rows, 0, &history)?;
            *self.history.lock() = history;
        }
        let roster_changed = !Arc::ptr_eq(&roster, &self.roster());
        if roster_changed {
            members::write(&mut rows, &self.roster(), &roster)?;
        }
        *self.head.lock() = head;
        if roster_changed {
            self.roster.send_replace(roster);
        }
        drop(rows);
        self.make_room()?;
        Ok(effects)
    }

    fn make_room(&self) -> Fallible<()> {
        if self.rows.read().is_overfull() {
            self.flush(&self.writer.lock())?;
        } else if self.rows.read().is_full() && !self.writer.is_locked() {
            let machine = self.clone();
            // If it fails, the buffer is kept, and fills until applying meets the failure itself.
            tokio::task::spawn_blocking(move || {
                machine.writer.try_lock().map(|writer| machine.flush(&writer))
            });
        }
        Ok(())
    }

    /// Writes out the buffer, and says what the file then holds.
    fn flush(&self, _writer: &MutexGuard<'_, ()>) -> Fallible<(Head, RaftMembership)> {
        let rows = self.rows.read();
        let summary = (HEAD.get(&rows, 0)?.unwrap_or_default(), members::read_raft_membership(&rows)?);
        let flush = rows.begin_flush();
        drop(rows);
        let written = flush.write(&self.file.read())?;
        self.rows.write().end_flush(&flush, written);
        Ok(summary)
    }

    /// Shrinks the file to what it holds. It fails while a snapshot or a backup is being sent.
    pub fn compact(&self) -> Fallible<()> {
        let writer = self.writer.lock();
        self.flush(&writer)?;
        self.rows.write().compact(&mut self.file.write())
    }

    /// Call it off the control thread. A token changes a cluster's id, so two backups may share only `origins`.
    pub fn freeze(&self, source: &Predecessor, origins: Vec<ClusterId>) -> Fallible<Frozen> {
        let rows = self.rows.read();
        let mut restores = RESTORES.get(&rows, 0)?.unwrap_or_default();
        restores.of.extend(origins);
        Ok(rows.freeze()?.with(PREDECESSOR.key(0), encode(source)?).with(RESTORES.key(0), encode(&restores)?))
    }

    /// Call it off the control thread.
    pub fn predecessor(&self) -> Fallible<Option<Predecessor>> {
        PREDECESSOR.get(&self.rows.read(), 0)
    }

    /// Call it off the control thread.
    pub fn stamped_at(&self) -> Fallible<Option<u64>> {
        STAMPED_AT.get(&self.rows.read(), 0)
    }

    /// For a snapshot that is to replace this state. Call it off the control thread.
    pub fn spool(&self, file: File) -> Fallible<Spool> {
        Ok(Spool::new(file, self.file.read().begin_read()?.open_table(STATE)?))
    }

    /// Fills a new file with a backup's jobs, names and revocations, as of the entry `applied`. Open it again to use it.
    /// Gives the backup's witness.
    pub(super) fn restore(
        &self,
        backup: &mut BackupReader<impl io::Read>,
        applied: LogId,
    ) -> Fallible<Option<Place>> {
        let file = self.file.read();
        let writing = file.begin_write()?;
        let mut table = writing.open_table(STATE)?;
        while let chunk = backup.next_chunk()?
            && !chunk.is_empty()
        {
            chunk.iter().try_for_each(|(key, value)| table.insert(&key[..], &value[..]).map(drop))?;
        }
        drop(table);
        writing.commit()?;

        let mut rows = Rows::open(&file)?;
        let (Head { mut tally, .. }, old) = summary(&rows)?;
        let departed = Jobs { rows: &mut rows, tally: &mut tally }.leave_cluster()?;
        HEAD.put(&mut rows, 0, &Head { applied: Some(applied), tally, departed, digest: None })?;
        Digest::forget(&mut rows)?;
        let restores =
            Restores { last_ms: wall_clock_ms().max(old.restores.last_ms + 1), ..old.restores.clone() };
        RESTORES.put(&mut rows, 0, &restores)?;
        let history = history(&rows)?.restored();
        HISTORY.put(&mut rows, 0, &history)?;
        let mut roster = Roster::default();
        roster.revoked = old.revoked.clone();
        roster.add_cancels(old.cancels.iter().map(|(_, order)| (1, order.clone())));
        // The jobs start with the first node, and must know that larger ones may follow.
        roster.lives = old.lives + 1;
        for old in old.records.values().map(|it| &it.member) {
            let Member { name, slots, slots_before_drain, memory, resources, former_size, .. } = old.clone();
            let (peer, retired_at) = (PeerId::node(rand::random()), old.retired_at.or(Some(roster.lives)));
            let member = Member {
                name,
                peer,
                slots,
                slots_before_drain,
                memory,
                resources,
                former_size,
                left: true,
                retired_at,
                ..Member::default()
            };
            roster.insert(
                Record { member, joined_at: 0, changed_at: 1, inherited_at: 0, is_restart: false }.into(),
            );
        }
        members::write(&mut rows, &Roster::default(), &roster)?;
        members::forget_witness_wait(&mut rows)?;
        rows.begin_flush().write(&file)?;
        commit_twice(&file, file.begin_write()?).map(|()| history.place)
    }

    /// A snapshot is only a read transaction, so it costs nothing until it is sent.
    fn snapshot(&self) -> Fallible<SnapshotOf<Types, Image>> {
        let writer = self.writer.lock();
        let (head, last_membership) = self.flush(&writer)?;
        let meta = SnapshotMeta { last_log_id: head.applied, last_membership };
        Ok(Snapshot { meta, snapshot: Image::of(self.file.read().begin_read()?.open_table(STATE)?) })
    }
}

fn restores(rows: &Rows) -> Fallible<Restores> {
    let mut restores = RESTORES.get(rows, 0)?.unwrap_or_default();
    let latest = PREDECESSOR.get(rows, 0)?.map(|it| it.cluster).filter(|id| !restores.of.contains(id));
    restores.of.extend(latest);
    Ok(restores)
}

fn history(rows: &Rows) -> Fallible<History> {
    Ok(HISTORY.get(rows, 0)?.unwrap_or_default())
}

fn summary(rows: &Rows) -> Fallible<(Head, Roster)> {
    let mut roster = members::read(rows)?;
    (roster.restores, roster.witness) = (restores(rows)?, history(rows)?.place);
    Ok((Head { digest: Digest::read(rows)?, ..HEAD.get(rows, 0)?.unwrap_or_default() }, roster))
}

/// The applying of one entry.
struct Step<'a> {
    jobs: Jobs<'a>,
    roster: &'a mut Arc<Roster>,
    departed: &'a mut Vec<PeerId>,
    id: LogId,
}

impl Step<'_> {
    fn apply(mut self, entry: Entry) -> Fallible<Vec<Effect>> {
        match entry.payload {
            _ if self.roster.is_closed() => {}
            EntryPayload::Blank => {}
            EntryPayload::Membership(raft_nodes) => {
                self.edit().set_replicas(RaftMembership::new(Some(entry.log_id), raft_nodes))
            }
            EntryPayload::Normal(command) => return self.obey(command),
        }
        Ok(Vec::new())
    }

    fn obey(mut self, command: Command) -> Fallible<Vec<Effect>> {
        match command {
            Command::PlainJoin(member) => self.join(member.into())?,
            Command::Join(member) => self.join(member)?,
            Command::Forget(up_to) => drop(self.edit().forget(up_to)),
            Command::Evict(peers) => {
                self.end(&peers, false)?;
                self.find_owners()?;
            }
            Command::EvictSilent { peers, silent } => {
                Arc::make_mut(self.roster).change(&silent, self.id.index, |it| it.member.may_run_on = true);
                return self.obey(Command::Evict(peers));
            }
            Command::EvictAndCount { peers, silent, brief } => {
                Arc::make_mut(self.roster).change(&silent, self.id.index, |Record { member, .. }| {
                    member.flaps = if brief.contains(&member.peer) { member.flaps + 1 } else { 1 };
                });
                return self.obey(Command::EvictSilent { peers, silent });
            }
            Command::Drain(peer) => {
                Arc::make_mut(self.roster).change(&[peer], self.id.index, |record| record.member.slots = 0)
            }
            Command::BeginDrain(peer) => {
                let roster = Arc::make_mut(self.roster);
                roster.change(&[peer], self.id.index, |it| {
                    (it.member.slots_before_drain, it.member.slots) = (it.member.size(), 0);
                });
                // It may leave only once the others' stores have shown that they still work.
                self.edit().ready.clear();
            }
            Command::Drained(peer) => {
                Arc::make_mut(self.roster).change(&[peer], self.id.index, |it| it.member.has_drained = true);
                self.end(&[peer], true)?;
            }
            Command::Retired(peer) => {
                let roster = Arc::make_mut(self.roster);
                if roster.is_member(peer) {
                    roster.lives += 1;
                    let number = Some(roster.lives);
                    roster.change(&[peer], self.id.index, |it| it.member.retired_at = number);
                }
                roster.retire_stopped(peer, self.id.index);
                return self.obey(Command::Drained(peer));
            }
            Command::Leave(peer) => self.end(&[peer], true)?,
            Command::Ready(peers) => self.edit().ready = peers,
            Command::Lapse(lapses) => {
                let index = self.id.index;
                self.edit().add_lapses(lapses.into_iter().map(|lapse| (index, lapse)));
            }
            Command::Revoke(name) => drop(self.edit().revoked.insert(name)),
            Command::TakeOver(handover, interim) => self.take_over(*handover, interim)?,
            Command::Interim(change) => {
                if let Some(interim) = &mut self.edit().interim {
                    interim.apply(change);
                }
            }
            Command::Stamped { command: Some(command), .. } => return self.obey(*command),
            Command::Witness(WitnessChange::Wait(wait)) => self.edit().witness_wait = wait,
            // These change only the history.
            Command::Stamped { .. } | Command::Witness(_) => {}
            Command::StartClock => self.jobs.start_clock()?,
            Command::Sweep { now_ms, retention_ms } => {
                self.jobs.sweep(now_ms, retention_ms)?;
                self.find_owners()?;
            }
            Command::UncheckedWork { now_ms, work } => {
                let asker = work.asker;
                self.jobs.apply(work, now_ms, false)?;
                if !self.roster.is_member(asker) {
                    self.note_departed(asker)?;
                }
            }
            // A batch can wait in a connection for longer than the retention, and a key then names another job.
            Command::Work { now_ms, batch, work } => {
                if self.roster.is_member(work.asker) && self.jobs.note_batch(work.asker, batch)? {
                    for request in &work.requests {
                        if let Request::Cancel(_, order) = request {
                            let index = self.id.index;
                            self.edit().add_cancels([(index, order.clone())]);
                        }
                    }
                    return self.jobs.apply(work, now_ms, true);
                }
            }
        }
        Ok(Vec::new())
    }

    fn take_over(&mut self, handover: Handover, interim: Option<Box<Interim>>) -> Fallible<()> {
        let (Handover { from, version, members, revoked, after, lives }, at) = (handover, self.id.index);
        if self.roster.follows(from) || self.roster.records.values().any(|it| it.changed_at > after) {
            return Ok(());
        }
        let roster = self.edit();
        (roster.took_over, roster.interim) = (Some(TookOver { from, version, at }), interim.map(|it| *it));
        roster.revoked.extend(revoked);
        let cancels = roster.interim.as_mut().map(|it| std::mem::take(&mut it.cancels));
        roster.add_cancels(cancels.into_iter().flatten().map(|order| (at, order)));
        roster.ready.clear();
        roster.lives = roster.lives.max(lives);
        for member in members {
            if let Some(ended) = self.edit().take_over(member, at) {
                self.jobs.forget_batches(ended)?;
                self.note_departed(ended)?;
            }
        }
        self.edit().promote(at);
        self.find_owners()
    }

    fn join(&mut self, member: Member) -> Fallible<()> {
        let peer = member.peer;
        if let Some(before) = Arc::make_mut(self.roster).join(member, self.id.index) {
            self.jobs.forget_batches(before)?;
            self.reassign(before, &[peer])?;
        }
        Arc::make_mut(self.roster).promote(self.id.index);
        Ok(())
    }

    fn edit(&mut self) -> &mut Roster {
        let roster = Arc::make_mut(self.roster);
        roster.version = self.id.index;
        roster
    }

    fn end(&mut self, peers: &[PeerId], left: bool) -> Fallible<()> {
        Arc::make_mut(self.roster)
            .change(peers, self.id.index, |it| (it.member.up, it.member.left) = (false, left));
        Arc::make_mut(self.roster).promote(self.id.index);
        peers
            .iter()
            .try_for_each(|peer| self.jobs.forget_batches(*peer).and_then(|()| self.note_departed(*peer)))
    }

    fn note_departed(&mut self, peer: PeerId) -> Fallible<()> {
        if !self.departed.contains(&peer) && self.jobs.owns_any(peer)? {
            self.departed.push(peer);
        }
        Ok(())
    }

    fn find_owners(&mut self) -> Fallible<()> {
        let all_drain = self.roster.live().all(|record| record.member.is_draining());
        let successors = self.roster.live().filter(|record| all_drain || !record.member.is_draining());
        let traits = |it: &Record| (it.member.zone.clone(), it.member.never_votes);
        let mut live: Vec<_> = successors.map(|it| (it.member.peer, traits(it))).collect();
        while !live.is_empty()
            && let Some(owner) = self.departed.pop()
        {
            // The rest of its zone may be lost too, and not yet evicted. So may other spot machines.
            let lost = self.roster.records.values().find(|it| it.member.peer == owner);
            let (lost_zone, was_spot) = lost.map(|it| traits(it)).unwrap_or_default();
            let risk = |(zone, is_spot): &(Zone, bool)| {
                (!zone.is_empty() && *zone == lost_zone, *is_spot && was_spot)
            };
            // Peer ids are random, so this picks other successors for each owner, the same on every replica.
            live.sort_by_key(|(successor, its)| (risk(its), successor.0 ^ owner.0));
            let best = live.iter().take_while(|(_, its)| risk(its) == risk(&live[0].1));
            self.reassign(
                owner,
                &Vec::from_iter(best.take(MAX_SUCCESSORS).map(|(successor, _)| *successor)),
            )?;
        }
        Ok(())
    }

    fn reassign(&mut self, owner: PeerId, successors: &[PeerId]) -> Fallible<()> {
        let index = self.id.index;
        let successors = self.jobs.reassign(owner, successors)?;
        Arc::make_mut(self.roster).change(successors, index, |record| record.inherited_at = index);
        self.departed.retain(|departed| *departed != owner);
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Image>> {
        let machine = self.clone();
        blocking(move || {
            // In this order, all that the snapshot covers is on disk before the log may drop it.
            let snapshot = machine.snapshot()?;
            let file = machine.file.read();
            commit_twice(&file, file.begin_write()?)?;
            Ok(snapshot)
        })
        .await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, RaftMembership)> {
        Ok((self.applied(), self.roster().raft_membership.clone()))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut has_more = true;
        while has_more {
            let (mut entries, mut responders, mut bytes) = (Vec::new(), Vec::new(), 0);
            while bytes < APPLY_BYTES
                && let Some((entry, responder)) = stream.try_next().await?
            {
                bytes += size_of(&entry);
                entries.push(entry);
                responders.push(responder);
            }
            has_more = bytes >= APPLY_BYTES;
            let machine = self.clone();
            let effects = blocking(move || machine.apply_all(entries)).await?;
            for (responder, effects) in responders.into_iter().zip(effects) {
                if let Some(responder) = responder {
                    responder.send(effects);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _meta: &SnapshotMetaOf<Types>, image: Image) -> io::Result<()> {
        let machine = self.clone();
        blocking(move || {
            let (_writer, mut rows) = (machine.writer.lock(), machine.rows.write());
            let file = machine.file.read();
            let writing = file.begin_write()?;
            image.move_to(&mut writing.open_table(STATE)?)?;
            commit_twice(&file, writing)?;
            *rows = Rows::open(&file)?;
            let (head, roster) = summary(&rows)?;
            *machine.head.lock() = head;
            *machine.history.lock() = history(&rows)?;
            machine.roster.send_replace(roster.into());
            Ok(())
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Image>>> {
        let machine = self.clone();
        blocking(move || machine.applied().map(|_| machine.snapshot()).transpose()).await
    }
}
