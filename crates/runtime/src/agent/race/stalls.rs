//! A fault is not taken out of time, even while the debugger is at work on an attempt.
//!
//! Set-up, conditions and slow tracing stop or slow an attempt's clock. A machine that stalls does none of that work,
//! so they earn credit only while its loop runs. Otherwise a stall would cost a racer nothing, and its rival all of it.
//!
//! What a runtime reads just after a stall of its own may have waited for all of that, which is then a fault's time.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::Ticket;

use crate::agent::Alarm;
use crate::agent::pace::{TOLERANCE, Time, ZERO, time};
use crate::{Host, Runtime};

/// The start of a stall is known to within this, while the debugger is at work here.
const BEAT: Duration = Duration::from_millis(20);
/// The same at other times.
const SLOW_BEAT: Duration = Duration::from_secs(1);

/// The heartbeat runs only while a session is known here, or the debugger is at work.
#[derive(Default)]
pub struct Stalls {
    /// The attempts whose clocks only that work holds back.
    worked_on: BTreeSet<Ticket>,
    next_beat: Option<Duration>,
    /// When the last stall ended, and how long it was.
    last: (Duration, Time),
}

impl<H: Host> Runtime<H> {
    pub(in crate::agent) fn note_work_on(&mut self, ticket: Ticket, is_worked_on: bool) {
        let stalls = &mut self.agent.stalls;
        if !is_worked_on {
            stalls.worked_on.remove(&ticket);
        } else if stalls.worked_on.insert(ticket) && stalls.worked_on.len() == 1 {
            self.beat();
        }
    }

    /// Before any clock changes its pace, as what came in during a stall may be read before the alarm rings.
    pub(in crate::agent) fn beat_if_due(&mut self) {
        if self.agent.stalls.next_beat.map_or(!self.agent.sessions.is_empty(), |due| due <= self.now) {
            self.beat();
        }
    }

    /// The length of a stall that may have kept a message waiting until now.
    pub(in crate::agent) fn stall_just_ended(&mut self) -> Time {
        self.beat_if_due();
        let (ended, length) = self.agent.stalls.last;
        if time(self.now - ended) <= TOLERANCE { length } else { ZERO }
    }

    fn beat(&mut self) {
        self.cancel_alarm(Alarm::Beat);
        let (now, stalls) = (self.now, &mut self.agent.stalls);
        stalls.worked_on.retain(|ticket| self.attempts.get(ticket).is_some_and(|it| !it.given_up));
        let missed = stalls.next_beat.take().filter(|due| time(now) - time(*due) > TOLERANCE);
        if !stalls.worked_on.is_empty() || !self.agent.sessions.is_empty() {
            let period = if stalls.worked_on.is_empty() { SLOW_BEAT } else { BEAT };
            stalls.next_beat = Some(now + period);
            self.set_alarm(Alarm::Beat, period);
        }
        let Some(due) = missed else { return };
        self.agent.stalls.last = (now, time(now - due));
        for ticket in self.agent.stalls.worked_on.clone() {
            if let Some(clock) = self.clock_of(ticket) {
                let to = time(now) - clock.lag(due);
                self.change_attempt(ticket, |state| state.time.timeline.lost += time(now - due));
                self.set_clock(ticket, to);
            }
        }
    }
}
