//! Alarms, in the order in which they are due.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::time::Duration;

use hopstep_protocol::{BlobId, JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

/// A timeout that is later than this has met a stall of this process, and is put off once by as much again.
const STALL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Alarm<A> {
    Request(u64),
    Attempt(Ticket),
    Loading(Ticket),
    StartUp(Ticket),
    Deadline(TaskId),
    Tick,
    Outbox,
    Balance,
    Waiting,
    Moves,
    Cells,
    Keeper,
    Deadlock,
    Stuck(WorkerId),
    Parked(WorkerId),
    Admission,
    Fence,
    Actors,
    Trails,
    /// The node has lost its channel, and has not been evicted.
    Unread(PeerId),
    Strays,
    Departures,
    Survivors,
    Copies,
    Blob(BlobId),
    /// More pieces of large values may be sent.
    Pieces,
    Arguments,
    Reap,
    Exits,
    Warming,
    /// The node has had its time to get warm for the client.
    Warmed(PeerId, u64),
    /// Ends the hold on a large value or a polled result, which was kept in case it is wanted again.
    Release(ObjectId),
    /// Until then, nobody is asked again for the refs inside this value.
    Contents(ObjectId),
    Unclaimed(PeerId),
    NoRoom(ObjectId),
    Titles,
    Standbys,
    /// More unread children may be given a standby.
    Cover,
    Echo(u64),
    Unplaceable(TaskId),
    Executors,
    Room,
    Jobs,
    SlowSave(JobId),
    Survey(u64),
    Receipts,
    CancelledJob(JobId),
    /// More of what a worker or a peer held at its end may be released.
    Leftovers,
    Agent(A),
}

pub struct Timers<A> {
    in_order: BTreeSet<(Duration, Alarm<A>)>,
    due: FxHashMap<Alarm<A>, Duration>,
    /// Until when timeouts were last put off.
    put_off_until: Duration,
    /// The last turn before that stall.
    stalled_since: Duration,
}

impl<A> Default for Timers<A> {
    fn default() -> Self {
        let (in_order, due, put_off_until, stalled_since) = Default::default();
        Self { in_order, due, put_off_until, stalled_since }
    }
}

impl<A: Copy + Ord + Hash> Timers<A> {
    /// Sets an alarm unless it is set already, and says whether it did.
    pub fn set(&mut self, alarm: Alarm<A>, at: Duration) -> bool {
        let vacant = !self.due.contains_key(&alarm);
        if vacant {
            self.due.insert(alarm, at);
            self.in_order.insert((at, alarm));
        }
        vacant
    }

    pub fn is_set(&self, alarm: Alarm<A>) -> bool {
        self.due.contains_key(&alarm)
    }

    pub fn due(&self, alarm: Alarm<A>) -> Option<Duration> {
        self.due.get(&alarm).copied()
    }

    /// Gives the time at which the alarm was due.
    pub fn cancel(&mut self, alarm: Alarm<A>) -> Option<Duration> {
        let at = self.due.remove(&alarm)?;
        self.in_order.remove(&(at, alarm));
        Some(at)
    }

    pub fn next(&self) -> Option<Duration> {
        self.in_order.first().map(|&(at, _)| at)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Alarm<A>> {
        let &(_, alarm) = self.in_order.first().filter(|(at, _)| *at <= now)?;
        self.cancel(alarm);
        Some(alarm)
    }

    /// For how long what is read now may have waited for this process. No timeout counts that against it.
    pub fn unread_for(&self, now: Duration) -> Duration {
        if now <= self.put_off_until { now - self.stalled_since } else { Duration::ZERO }
    }

    /// Puts off the timeouts that have come due during a stall.
    pub fn put_off_if_stalled(&mut self, last_turn: Duration, now: Duration) {
        if self.next().is_none_or(|at| now <= at.saturating_add(STALL)) || self.put_off_until > now {
            return;
        }
        let due =
            self.in_order.iter().take_while(|(at, _)| *at <= now).filter(|(at, _)| *at > self.put_off_until);
        let timeouts = due.map(|(_, alarm)| *alarm).filter(|it| {
            matches!(it, Alarm::Request(_) | Alarm::Attempt(_) | Alarm::Loading(_) | Alarm::Deadline(_))
        });
        let timeouts: Vec<_> = timeouts.collect();
        (self.stalled_since, self.put_off_until) = (last_turn, now + STALL);
        for alarm in timeouts {
            self.cancel(alarm);
            self.set(alarm, self.put_off_until);
        }
    }
}
