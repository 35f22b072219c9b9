//! Which attempt each of a worker's threads runs, and since when. The node reads this only when somebody looks.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use hopstep_protocol::Ticket;
use rustix::time::{ClockId, clock_gettime};

use crate::segment::Segment;

/// A thread past these runs its tasks unseen.
const MAX_SEATS: usize = 16_384;

#[repr(C)]
pub(crate) struct Table {
    /// No later seat has ever been taken, so its page need not be touched.
    used: AtomicUsize,
    seats: [Words; MAX_SEATS],
}

#[repr(C)]
struct Words {
    thread: AtomicU64,
    ticket: AtomicU64,
    since_micros: AtomicU64,
}

/// A thread's entry, until it is dropped.
pub struct Seat<'a>(Option<&'a Words>);

/// The node's view of a worker's seats, for any thread.
pub struct Seats(pub(crate) Arc<Segment>);

pub struct Seated {
    pub ticket: Ticket,
    /// As `pthread_self` gives it.
    pub thread: u64,
    pub running_for: Duration,
}

/// A clock that all processes share. Reading it takes no system call.
pub fn monotonic() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

impl Table {
    pub(crate) fn take(&self, thread: u64) -> Seat<'_> {
        let is_won = |it: &Words| {
            it.thread.load(Relaxed) == 0 && it.thread.compare_exchange(0, thread, SeqCst, Relaxed).is_ok()
        };
        let place = self.seats.iter().position(is_won);
        Seat(place.inspect(|place| _ = self.used.fetch_max(place + 1, SeqCst)).map(|it| &self.seats[it]))
    }
}

impl Seat<'_> {
    /// `now` is from `monotonic`.
    #[inline]
    pub fn begin(&self, ticket: Ticket, now: Duration) {
        if let Some(words) = self.0 {
            words.since_micros.store(now.as_micros() as u64, Relaxed);
            words.ticket.store(ticket.0, Release);
        }
    }

    #[inline]
    pub fn end(&self) {
        self.0.inspect(|words| words.ticket.store(0, Release));
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.inspect(|words| words.thread.store(0, Release));
    }
}

impl Seats {
    pub fn running(&self) -> Vec<Seated> {
        let (table, now) = (&self.0.header().seats, monotonic());
        let all = table.seats.iter().take(table.used.load(SeqCst)).map(|words| Seated {
            ticket: Ticket(words.ticket.load(Acquire)),
            thread: words.thread.load(Acquire),
            running_for: now.saturating_sub(Duration::from_micros(words.since_micros.load(Relaxed))),
        });
        all.filter(|it| it.ticket.0 != 0).collect()
    }
}
