//! A fault is not taken out of time, even while the debugger is at work on an attempt.
//!
//! Set-up, conditions and slow tracing stop or slow an attempt's clock. A machine that stalls does none of that work,
//! so they earn credit only while its loop runs. Otherwise a stall would cost a racer nothing, and its rival all of it.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::Ticket;

use crate::agent::Alarm;
use crate::agent::pace::{TOLERANCE, time};
use crate::{Host, Runtime};

/// The start of a stall is known to within this.
const BEAT: Duration = Duration::from_millis(20);

/// The heartbeat runs only while the debugger is at work here.
#[derive(Default)]
pub struct Stalls {
    /// The attempts whose clocks only that work holds back.
    worked_on: BTreeSet<Ticket>,
    next_beat: Option<Duration>,
}

impl<H: Host> Runtime<H> {
    pub(in crate::agent) fn note_work_on(&mut self, ticket: Ticket, is_worked_on: bool) {
        let stalls = &mut self.agent.stalls;
        if !is_worked_on {
            stalls.worked_on.remove(&ticket);
        } else if stalls.worked_on.insert(ticket) && stalls.next_beat.is_none() {
            self.beat();
        }
    }

    /// Before any clock changes its pace, as what came in during a stall may be read before the alarm rings.
    pub(in crate::agent) fn beat_if_due(&mut self) {
        if self.agent.stalls.next_beat.is_some_and(|due| due <= self.now) {
            self.beat();
        }
    }

    fn beat(&mut self) {
        self.cancel_alarm(Alarm::Beat);
        let (now, stalls) = (self.now, &mut self.agent.stalls);
        stalls.worked_on.retain(|ticket| self.attempts.get(ticket).is_some_and(|it| !it.given_up));
        let missed = stalls.next_beat.take().filter(|due| time(now - *due) > TOLERANCE);
        if stalls.worked_on.is_empty() {
            return;
        }
        stalls.next_beat = Some(now + BEAT);
        self.set_alarm(Alarm::Beat, BEAT);
        let Some(due) = missed else { return };
        for ticket in self.agent.stalls.worked_on.clone() {
            if let Some(clock) = self.clock_of(ticket) {
                let to = time(now) - clock.lag(due);
                self.change_attempt(ticket, |state| state.time.timeline.lost += time(now - due));
                self.set_clock(ticket, to);
            }
        }
    }
}
