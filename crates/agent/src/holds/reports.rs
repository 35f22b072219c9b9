//! What an attempt's owner is told of its hold, and whether that has passed every ancestor's machine.
//!
//! A step usually lands within milliseconds. If the hold were dropped for that long, the landing would have to wait
//! for it to climb the tree again. So the owner hears of it before a landing that is likely, and hears of no gap that
//! is short. The attempt's own timeout and lag go by its real hold, and the next report corrects the owner's count.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Elapsed, Hold, Pace, Paced, Trail};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;

use crate::holds::pace::{ZERO, stands_still};
use crate::holds::showing::PROBE_PATIENCE;
use crate::holds::{deadlines, showing};
use crate::race::Reading;
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm, tell_agent};
use crate::state::{AttemptRecord, attempt_state, change_attempt, route_of};
use crate::{Alarm, actors, race};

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
    /// The owner has acted on the first report ahead of it.
    is_first_confirmed: bool,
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

    /// As `confirm`, for the first report, which may have yet to be made.
    pub fn confirm_first(&mut self) -> bool {
        self.is_first_confirmed = true;
        self.confirm(1)
    }

    fn note(&mut self, hold: Hold, to: Option<(PeerId, (TaskId, u32))>, now: Duration) {
        let stops = |old, new| stands_still(new) && !stands_still(old);
        if to != self.to || stops(self.hold.below, hold.below) || stops(self.hold.result, hold.result) {
            self.rises += 1;
            (self.is_probed, self.confirmed_at) = (false, now.saturating_add(PROBE_PATIENCE));
            if self.is_first_confirmed && stands_still(hold.below) {
                self.confirm(1);
            }
        }
        (self.hold, self.to) = (hold, to);
    }
}

impl AttemptRecord {
    fn is_to_land_at_entry(&self) -> bool {
        matches!(self.entry, Some((Some(_), _)))
    }

    fn hold_to_report(&self, at: AttemptAt) -> Hold {
        let floor = self.report.floor.unwrap_or_default();
        let least = if self.is_to_land_at_entry() { Pace::Stopped } else { Pace::Normal };
        let own = Paced::new(floor.result.max(least), Trail::default().through(at));
        Hold::new(self.hold.below.max(floor.below).max(least), self.hold.of_result().max(own))
    }
}

/// A step is about to let go of this attempt, or of the child that holds it.
pub(crate) fn linger(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let reported = attempt_state(rt, ticket).map(|state| state.report.hold);
    if let Some(hold) = reported.filter(|hold| stands_still(hold.below)) {
        set_floor(rt, ticket, hold);
    }
}

/// The probe can make its round while the attempt claims its arguments.
pub(crate) fn expect_landing(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId) {
    let ticket = rt.executor.ticket_of(owner, task);
    if let Some(ticket) = ticket.filter(|ticket| route_of(rt, *ticket).is_some()) {
        set_floor(rt, ticket, Hold::new(Pace::Stopped, Pace::Stopped));
        showing::probe_above(rt, ticket);
    }
}

fn set_floor(rt: &mut Runtime<impl Host>, ticket: Ticket, floor: Hold) {
    change_attempt(rt, ticket, |state| state.report.floor = Some(floor));
    cancel_alarm(rt, Alarm::Linger(ticket));
    set_alarm(rt, Alarm::Linger(ticket), LINGER);
}

pub(crate) fn linger_if_landing(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(AttemptRecord::is_to_land_at_entry) {
        linger(rt, ticket);
    }
}

pub(crate) fn end_lingering(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.report.floor.is_some()) {
        cancel_alarm(rt, Alarm::Linger(ticket));
        change_attempt(rt, ticket, |state| (state.report.floor, state.unreported) = (None, true));
    }
}

/// An attempt's last word outlasts it, so that must be its real hold.
pub(crate) fn end_floors(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    end_lingering(rt, ticket);
    actors::pollers::note_polled(rt, ticket, &[]);
    if attempt_state(rt, ticket).is_some_and(AttemptRecord::is_to_land_at_entry) {
        change_attempt(rt, ticket, |state| (state.entry, state.unreported) = (None, true));
    }
}

pub(crate) fn report_if_news(rt: &mut Runtime<impl Host>, ticket: Ticket, is_owed: bool) {
    let Some(state) = attempt_state(rt, ticket) else { return };
    if is_owed || state.hold_to_report(AttemptAt { peer: rt.me, ticket }) != state.report.hold {
        let is_to_land = state.is_to_land_at_entry();
        report_hold(rt, ticket, Reading::SoFar);
        // The probe can make its round while the worker gets ready.
        if is_to_land {
            showing::probe_above(rt, ticket);
        }
    }
}

pub(crate) fn report_hold(rt: &mut Runtime<impl Host>, ticket: Ticket, reading: Reading) {
    let is_undisturbed = reading == Reading::Last && race::is_undisturbed(rt, ticket);
    let put_off = if reading == Reading::SoFar { deadlines::put_off_by(rt, ticket) } else { ZERO };
    let Some(attempt) = rt.executor.debug_mut(ticket).filter(|_| ticket != Ticket::CLIENT) else {
        return;
    };
    let Some(state) = &mut attempt.debug.record else { return };
    let (hold, lag) = (
        state.hold_to_report(AttemptAt { peer: rt.me, ticket }),
        Elapsed { is_undisturbed, ..state.time.elapsed(reading, attempt.arrived, rt.now) },
    );
    let lag = Elapsed { lag: lag.lag + put_off, age: lag.age - put_off, ..lag };
    let owner = (!state.orphan).then_some((attempt.owner, attempt.known_as));
    state.report.note(hold, owner, rt.now);
    if let Some((owner, (task, attempt))) = owner {
        tell_agent(rt, owner, AgentMessage::Hold { task, attempt, hold, lag });
    }
}
