//! Alarms, in the order in which they are due.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Alarm {
    Request(u64),
    Attempt(Ticket),
    Tick,
    Outbox,
    Balance,
    Deadlock,
    Stuck(WorkerId),
    Admission,
    Copies,
    Reap,
    /// Ends the hold on a large value or a polled result, which was kept in case it is wanted again.
    Release(ObjectId),
    Unclaimed(PeerId),
    Unplaceable(TaskId),
    Executors,
    Room,
    Jobs,
    Survey(u64),
    CancelledJob(JobId),
    #[cfg(feature = "debugger")]
    Agent(crate::agent::Alarm),
}

#[derive(Default)]
pub struct Timers {
    in_order: BTreeSet<(Duration, Alarm)>,
    due: FxHashMap<Alarm, Duration>,
}

impl Timers {
    /// Sets an alarm unless it is set already, and says whether it did.
    pub fn set(&mut self, alarm: Alarm, at: Duration) -> bool {
        let vacant = !self.due.contains_key(&alarm);
        if vacant {
            self.due.insert(alarm, at);
            self.in_order.insert((at, alarm));
        }
        vacant
    }

    pub fn is_set(&self, alarm: Alarm) -> bool {
        self.due.contains_key(&alarm)
    }

    #[cfg(feature = "debugger")]
    pub fn due(&self, alarm: Alarm) -> Option<Duration> {
        self.due.get(&alarm).copied()
    }

    /// Gives the time at which the alarm was due.
    pub fn cancel(&mut self, alarm: Alarm) -> Option<Duration> {
        let at = self.due.remove(&alarm)?;
        self.in_order.remove(&(at, alarm));
        Some(at)
    }

    pub fn next(&self) -> Option<Duration> {
        self.in_order.first().map(|&(at, _)| at)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Alarm> {
        let &(_, alarm) = self.in_order.first().filter(|(at, _)| *at <= now)?;
        self.cancel(alarm);
        Some(alarm)
    }
}
