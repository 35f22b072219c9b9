//! A paused child stops its parent's timeout even while the parent waits for another, which the pause does not delay.
//!
//! That time is charged when the wait ends, and the timeout fires after the resume or as the parent ends. Time in the parent's own code is
//! not charged, as that may be polling the paused child, unless its worker knows better.

use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::Pace;
use hopstep_runtime::Runtime;

use super::spend_timeout;
use crate::holds::pace::{Clock, LONG_AGO, Time, ZERO, stands_still};
use crate::runtime::Host;

/// How much further an attempt's clock has run than its timeout.
#[derive(Default)]
pub struct Uncharged {
    clock: Clock,
    timeout: Clock,
    /// No wait is charged for what came before this reading.
    settled: Time,
    /// What its waits have been charged.
    charged: Time,
}

impl Uncharged {
    pub fn set_pace(&mut self, clock: Pace, timeout: Pace, now: Duration) {
        self.timeout.set_pace(if stands_still(timeout) { Pace::Stopped } else { timeout }, now);
        self.clock.set_pace(clock, now);
    }

    /// Gives the reading at the last call.
    pub fn settle(&mut self, now: Duration) -> Time {
        let reading = self.read(now);
        std::mem::replace(&mut self.settled, reading)
    }

    pub fn unspent(&self, now: Duration) -> Time {
        self.read(now) - self.charged
    }

    pub fn read(&self, now: Duration) -> Time {
        self.clock.read(now) - self.timeout.read(now)
    }
}

pub(crate) fn charge_work(rt: &mut Runtime<impl Host>, ticket: Ticket, has_ended: bool) {
    charge_wait(rt, ticket, LONG_AGO, (!has_ended).then_some(ZERO));
}

/// For a wait that began at this reading, and would have taken no longer than `most`.
pub(super) fn charge_wait(rt: &mut Runtime<impl Host>, ticket: Ticket, began: Time, most: Option<Time>) {
    let Some(state) = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()) else {
        return;
    };
    let uncharged = &mut state.time.uncharged;
    let owed = uncharged.read(rt.now) - began.max(uncharged.settle(rt.now));
    let owed = most.into_iter().fold(owed, Ord::min).max(ZERO);
    uncharged.charged += owed;
    spend_timeout(rt, ticket, owed);
}
