//! What an attempt's owner is told of its hold, and whether that has passed every ancestor's machine.
//!
//! A step usually lands within milliseconds. If the hold were dropped for that long, the landing would have to wait
//! for it to climb the tree again. So the owner hears of it before a landing that is likely, and hears of no gap that
//! is short. The attempt's own timeout and lag go by its real hold, and the next report corrects the owner's count.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Hold, Pace};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::Alarm;
use super::pace::stands_still;
use super::showing::PROBE_PATIENCE;
use super::state::AttemptRecord;
use crate::{Host, Runtime};

/// The longest gap that is kept from the owner. It is also the most that a step can add to a timeout above it.
const LINGER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Report {
    hold: Hold,
    to: Option<(PeerId, (TaskId, u32))>,
    /// While a step is young, the owner is told of no faster pace than this.
    floor: Option<Hold>,
    /// How many reports have stopped timers that were running.
    pub rises: u64,
    /// A probe has set out behind the last of those.
    pub is_probed: bool,
    /// When that probe was answered, or else when no stop would wait for it any longer.
    confirmed_at: Duration,
}

impl Report {
    pub fn is_confirmed(&self, now: Duration) -> bool {
        stands_still(self.hold.below) && self.confirmed_at <= now
    }

    /// False if timers have run again since the probe set out.
    pub fn confirm(&mut self, rises: u64) -> bool {
        if rises == self.rises {
            self.confirmed_at = Duration::ZERO;
        }
        rises == self.rises
    }

    fn note(&mut self, hold: Hold, to: Option<(PeerId, (TaskId, u32))>, now: Duration) {
        let stops = |old, new| stands_still(new) && !stands_still(old);
        if to != self.to || stops(self.hold.below, hold.below) || stops(self.hold.result, hold.result) {
            self.rises += 1;
            (self.is_probed, self.confirmed_at) = (false, now.saturating_add(PROBE_PATIENCE));
        }
        (self.hold, self.to) = (hold, to);
    }
}

impl AttemptRecord {
    fn is_to_land_at_entry(&self) -> bool {
        matches!(self.entry, Some((Some(_), _)))
    }

    fn hold_to_report(&self) -> Hold {
        let floor = self.report.floor.unwrap_or_default();
        let least = if self.is_to_land_at_entry() { Pace::Stopped } else { Pace::Normal };
        Hold {
            below: self.hold.below.max(floor.below).max(least),
            result: self.hold.result.max(floor.result).max(least),
        }
    }
}

impl<H: Host> Runtime<H> {
    /// A step is about to let go of this attempt, or of the child that holds it.
    pub(super) fn linger(&mut self, ticket: Ticket) {
        let reported = self.attempt_state(ticket).map(|state| state.report.hold);
        if let Some(hold) = reported.filter(|hold| stands_still(hold.below)) {
            self.set_floor(ticket, hold);
        }
    }

    /// The probe can make its round while the attempt claims its arguments.
    pub(super) fn expect_landing(&mut self, owner: PeerId, task: TaskId) {
        let ticket = self.attempts.ticket_of(owner, task);
        if let Some(ticket) = ticket.filter(|ticket| self.route_of(*ticket).is_some()) {
            self.set_floor(ticket, Hold { below: Pace::Stopped, result: Pace::Stopped });
            self.probe_above(ticket);
        }
    }

    fn set_floor(&mut self, ticket: Ticket, floor: Hold) {
        self.change_attempt(ticket, |state| state.report.floor = Some(floor));
        self.cancel_alarm(Alarm::Linger(ticket));
        self.set_alarm(Alarm::Linger(ticket), LINGER);
    }

    pub(super) fn linger_if_landing(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(AttemptRecord::is_to_land_at_entry) {
            self.linger(ticket);
        }
    }

    pub(super) fn end_lingering(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(|state| state.report.floor.is_some()) {
            self.cancel_alarm(Alarm::Linger(ticket));
            self.change_attempt(ticket, |state| (state.report.floor, state.unreported) = (None, true));
        }
    }

    /// An attempt's last word outlasts it, so that must be its real hold.
    pub(super) fn end_floors(&mut self, ticket: Ticket) {
        self.end_lingering(ticket);
        if self.attempt_state(ticket).is_some_and(AttemptRecord::is_to_land_at_entry) {
            self.change_attempt(ticket, |state| (state.entry, state.unreported) = (None, true));
        }
    }

    pub(super) fn report_if_news(&mut self, ticket: Ticket, is_owed: bool) {
        let Some(state) = self.attempt_state(ticket) else { return };
        if is_owed || state.hold_to_report() != state.report.hold {
            let is_to_land = state.is_to_land_at_entry();
            self.report_hold(ticket);
            // The probe can make its round while the worker gets ready.
            if is_to_land {
                self.probe_above(ticket);
            }
        }
    }

    pub(super) fn report_hold(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get_mut(&ticket).filter(|_| ticket != Ticket::CLIENT) else {
            return;
        };
        let Some(state) = &mut attempt.debug.0 else { return };
        let (hold, lag) = (state.hold_to_report(), state.time.elapsed(attempt.arrived, self.now));
        let owner = (!state.orphan).then_some((attempt.owner, attempt.known_as));
        state.report.note(hold, owner, self.now);
        if let Some((owner, (task, attempt))) = owner {
            self.tell_agent(owner, AgentMessage::Hold { task, attempt, hold, lag });
        }
    }
}
