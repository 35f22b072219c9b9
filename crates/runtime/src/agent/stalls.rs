//! A stall of a machine is taken out of a race, as a pause is.
//!
//! A pause moves work in time, into a stall that it would have missed or out of one that it would have met. So no
//! debugged attempt is charged for one, and the order is that of a run with neither. A stall costs an attempt only the
//! time for which it got no further: a sleep goes on through it, and so does a worker whose node stalls alone.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::{PeerId, TaskId, Ticket, WorkerId};

use super::Alarm;
use crate::{Host, Runtime};

/// While it has a debugged attempt, a node looks at its clock this often.
const HEARTBEAT: Duration = Duration::from_millis(50);
/// A beat that is later than this, or a message that is slower, has met a stall.
pub(super) const SHORTEST_STALL: Duration = Duration::from_millis(50);
/// A worker that gets less far in one beat is blocked in a call whose end we cannot see.
const LEAST_PROGRESS: Duration = Duration::from_millis(1);
/// What a job launches is timed for this long after its session has left it. It must not pay for ever.
const AFTERMATH: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Vigil {
    next_beat: Option<Duration>,
    attempts: BTreeSet<Ticket>,
}

/// The last look at an attempt.
#[derive(Default)]
pub struct Pulse {
    at: Duration,
    progress: Option<(WorkerId, Duration)>,
    /// It was blocked for the whole of the beat before.
    is_blocked: bool,
    /// What it has just been given for a stall. That stands only if it goes on afterwards.
    on_trust: Duration,
    /// `None` while it is marked.
    passes_on_until: Option<Duration>,
}

impl Pulse {
    /// Its lag has been set from what it waited for.
    pub fn forget_stall(&mut self) {
        self.on_trust = Duration::ZERO;
    }

    /// Until when an unmarked launch of it is timed too.
    pub fn aftermath(&self, now: Duration) -> Duration {
        self.passes_on_until.unwrap_or(now.saturating_add(AFTERMATH))
    }
}

impl<H: Host> Runtime<H> {
    /// It comes before anything that waited out a stall is read.
    #[inline]
    pub(crate) fn debugger_woke(&mut self) {
        if let Some(due) = self.agent.vigil.next_beat.filter(|due| *due <= self.now) {
            self.beat(due);
        }
    }

    /// Something has happened to the attempt, so it is not blocked.
    pub(super) fn watch_for_stalls(&mut self, ticket: Ticket) {
        let (now, progress) = (self.now, self.read_progress(ticket));
        let state = self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut());
        let Some(state) = state.filter(|state| state.ordered) else { return };
        let passes_on_until = state.marker.is_none().then(|| state.pulse.aftermath(now));
        state.pulse = Pulse { at: now, progress, is_blocked: false, passes_on_until, ..state.pulse };
        if ticket != Ticket::CLIENT {
            self.agent.vigil.attempts.insert(ticket);
            self.await_beat();
        }
    }

    /// The attempt has been launched by one that was debugged.
    pub(super) fn keep_time(&mut self, owner: PeerId, task: TaskId, behind: Duration, lasts: Duration) {
        let Some(&ticket) = self.tickets.get(&(owner, task)) else { return };
        // Our clock may not go back that far.
        let (now, behind) = (self.now, behind.min(self.attempts[&ticket].arrived));
        self.change_attempt(ticket, |state| {
            state.pulse.passes_on_until = Some(now.saturating_add(lasts.min(AFTERMATH)));
            state.lag.set(state.lag.own(now).saturating_add(behind), now);
            state.lag.inherited = behind;
        });
        self.begin_keeping_order(ticket);
    }

    fn read_progress(&self, ticket: Ticket) -> Option<(WorkerId, Duration)> {
        let worker = self.attempts.get(&ticket)?.worker()?;
        Some((worker, self.host.progress(worker)?))
    }

    fn await_beat(&mut self) {
        if self.agent.vigil.next_beat.is_none() && !self.agent.vigil.attempts.is_empty() {
            self.agent.vigil.next_beat = Some(self.now.saturating_add(HEARTBEAT));
            self.set_alarm(Alarm::Beat, HEARTBEAT);
        }
    }

    #[cold]
    fn beat(&mut self, due: Duration) {
        let mut attempts = std::mem::take(&mut self.agent.vigil).attempts;
        attempts.retain(|ticket| self.is_working(*ticket));
        attempts.iter().for_each(|ticket| self.take_pulse(*ticket, due));
        self.agent.vigil.attempts = attempts;
        self.cancel_alarm(Alarm::Beat);
        self.await_beat();
    }

    fn take_pulse(&mut self, ticket: Ticket, due: Duration) {
        let (now, progress) = (self.now, self.read_progress(ticket));
        let has_slot = progress.is_some_and(|(worker, _)| self.host.running(worker) == Some(ticket));
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let Some(state) = &mut attempt.debug.0 else { return };
        let (pulse, lag) = (&mut state.pulse, &mut state.lag);
        let made = match (pulse.progress, progress) {
            (Some((old, then)), Some((new, now))) if old == new => Some(now.saturating_sub(then)),
            _ => None,
        };
        // A pause would have lasted anyway, a wait is put right by what it waits for, and a worker's start stalls too.
        let is_waiting =
            lag.pace >= Pace::Stopped || attempt.waits > 0 && lag.pace != Pace::Sleeping || made.is_none();
        let made = made.unwrap_or_default();
        let old = lag.at(now);
        if now > due.saturating_add(SHORTEST_STALL) {
            let made = if is_waiting && !has_slot { Duration::ZERO } else { made };
            let stood_from = due.max(pulse.at.saturating_add(made));
            let cost = if pulse.is_blocked { Duration::ZERO } else { now.saturating_sub(stood_from) };
            lag.set(lag.at(due).saturating_add(cost), now);
            pulse.on_trust += if is_waiting { Duration::ZERO } else { cost };
        } else if now >= pulse.at.saturating_add(HEARTBEAT) {
            pulse.is_blocked = !is_waiting && made < LEAST_PROGRESS;
            let on_trust = std::mem::take(&mut pulse.on_trust);
            if pulse.is_blocked {
                lag.set(old.saturating_sub(on_trust), now);
            }
        } else {
            return;
        }
        (pulse.at, pulse.progress) = (now, progress);
        if lag.at(now) != old {
            self.report_hold(ticket);
        }
    }
}
