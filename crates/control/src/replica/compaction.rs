//! Keeps the log and the state bounded.

use std::collections::VecDeque;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::Replica;
use crate::command::{Command, LogId};
use crate::store::{DISK_PER_BYTE, Fallible, JOB_RESERVE_BYTES, blocking};

const CHECK_EVERY: Duration = Duration::from_millis(250);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// The state is synced after this much log, or after a sixteenth of the free disk if that is less.
const CHECKPOINT_BYTES: u64 = 32 << 20;
const CHECKPOINT_ENTRIES: u64 = 20_000;
/// What a checkpoint writes besides rows: branch pages, and redb's map of free pages.
const CHECKPOINT_SLACK_BYTES: u64 = 1 << 20;
const LEAST_SHRUNK_BYTES: u64 = 4 << 20;
const EMPTY_LOG_WITHIN: Duration = Duration::from_secs(5);
/// The leader keeps the log of this many checkpoints for a replica that is catching up.
const MOST_CHECKPOINTS_KEPT: usize = 32;

impl Replica {
    /// Drops the log up to the checkpoint before the last, so a follower that lags a little needs no snapshot.
    pub(super) async fn compact(&self) {
        let (mut checkpoints, mut bytes_at_last) = (VecDeque::new(), 0);
        let mut held_bytes = self.store.file_bytes()[1] / 2;
        let (mut has_reserve, mut shrunk_to) = (self.store.is_in_memory, [0; 2]);
        loop {
            has_reserve = has_reserve || self.store.reserve_disk().await.is_ok();
            let bytes_before = self.store.log.appended_bytes();
            sleep(CHECK_EVERY).await;
            self.backups.drop_abandoned();
            self.free_disk(&mut held_bytes).await;
            // A busy log uses its free pages again.
            if self.store.log.appended_bytes() - bytes_before < CHECKPOINT_SLACK_BYTES {
                self.shrink_files(&mut shrunk_to).await;
            }
            let (snapshot, applied) = self.metrics(|metrics| (metrics.snapshot, metrics.last_applied));
            let bytes = self.store.log.appended_bytes();
            let is_due = bytes - bytes_at_last > CHECKPOINT_BYTES.min(self.store.free_bytes() / 16)
                || applied.next_index() > snapshot.next_index() + CHECKPOINT_ENTRIES;
            // An error from Raft means that it has stopped, which ends this task too.
            if is_due
                && applied > snapshot
                && self.has_room_for_checkpoint().await
                && self.raft.trigger().snapshot().await.is_ok()
            {
                bytes_at_last = bytes;
            }
            checkpoints.extend(snapshot.index().filter(|index| checkpoints.back() < Some(index)));
            while checkpoints.len() > 1
                && (checkpoints.len() > MOST_CHECKPOINTS_KEPT || !self.is_still_needed(checkpoints[0]))
                && let Some(index) = checkpoints.pop_front()
            {
                let _ = self.raft.trigger().purge_log(index).await;
            }
        }
    }

    /// redb keeps the pages of expired results, and a disk that they filled would stay too full for any new job.
    async fn free_disk(&self, held_bytes: &mut u64) {
        let (machine, used) = (self.store.machine.clone(), self.store.machine.used_bytes());
        *held_bytes = used.max(*held_bytes);
        let dropped = *held_bytes - used;
        if dropped > (*held_bytes / 8).max(CHECKPOINT_SLACK_BYTES)
            && self.store.free_bytes() < dropped.max(2 * JOB_RESERVE_BYTES)
            && self.has_room_for_checkpoint().await
            && blocking(move || machine.compact()).await.is_ok()
        {
            *held_bytes = used;
        }
    }

    /// Free pages in a file are no room for a new job, so on a small disk they are given back.
    async fn shrink_files(&self, shrunk_to: &mut [u64; 2]) {
        let worthwhile = (self.store.free_bytes() / 8).max(LEAST_SHRUNK_BYTES);
        let ([log, _], applied) = (self.store.file_bytes(), self.store.machine.applied());
        if let Some(last) = applied
            .filter(|it| log.saturating_sub(shrunk_to[0]) > worthwhile && !self.is_still_needed(it.index))
            && self.has_room_for_checkpoint().await
            && self.empty_log(last).await.is_ok()
        {
            // A large entry that came meanwhile goes next time.
            shrunk_to[0] = self.store.file_bytes()[0].min(LEAST_SHRUNK_BYTES);
        }
        let (machine, needed) = (self.store.machine.clone(), self.store.machine.used_bytes() * DISK_PER_BYTE);
        if self.store.file_bytes()[1].saturating_sub(needed + shrunk_to[1]) > worthwhile
            && self.has_room_for_checkpoint().await
            && blocking(move || machine.compact()).await.is_ok()
        {
            shrunk_to[1] = self.store.file_bytes()[1].saturating_sub(needed);
        }
    }

    async fn empty_log(&self, last: LogId) -> Fallible<()> {
        let waiting = self.raft.wait(Some(EMPTY_LOG_WITHIN));
        self.raft.trigger().snapshot().await?;
        waiting.metrics(|it| it.snapshot >= Some(last), "a checkpoint").await?;
        self.raft.trigger().purge_log(last.index).await?;
        waiting.metrics(|it| it.purged >= Some(last), "a purge").await?;
        Ok(self.store.log.compact().await?)
    }

    /// A write that fails stops the replica, and a checkpoint can wait.
    async fn has_room_for_checkpoint(&self) -> bool {
        let machine = self.store.machine.clone();
        let unwritten = blocking(move || Ok(machine.unwritten_bytes())).await;
        unwritten.is_ok_and(|bytes| bytes * DISK_PER_BYTE + CHECKPOINT_SLACK_BYTES <= self.store.free_bytes())
    }

    fn is_still_needed(&self, index: u64) -> bool {
        let matched = self.metrics(|metrics| metrics.replication.clone()).unwrap_or_default();
        self.free_bytes
            .lock()
            .keys()
            .any(|raft_node| matched.get(raft_node).is_some_and(|id| id.index() < Some(index)))
    }

    /// The leader decides what has expired, and the log carries that to the others.
    pub(super) async fn sweep(&self) {
        let retention_ms = self.life.config.retention.as_millis().try_into().unwrap_or(u64::MAX);
        loop {
            sleep(SWEEP_EVERY).await;
            // Nobody can read a result meanwhile, so that time does not count against it.
            if self.store.machine.roster().witness_wait.is_some() {
                continue;
            }
            let Ok(now_ms) = self.wind_clock().await else { continue };
            let mut is_due = self.store.machine.has_ownerless_jobs();
            loop {
                let machine = self.store.machine.clone();
                let has_expired = blocking(move || machine.lookup().needs_sweep(now_ms, retention_ms)).await;
                is_due |= has_expired.unwrap_or(false);
                if !std::mem::take(&mut is_due)
                    || self.commit(Command::Sweep { now_ms, retention_ms }).await.is_err()
                {
                    break;
                }
            }
        }
    }
}
