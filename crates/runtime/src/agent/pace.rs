//! Clocks that leave out the debugger's time.

use std::time::Duration;

use hopstep_protocol::debug::Pace;

use crate::timers::{Alarm, Timers};

/// More than the worst slowdown that tracing has been measured to cause.
const SLOWDOWN: u32 = 8;

/// How many things go at each pace.
#[derive(Default)]
pub struct Tally([u32; 5]);

impl Tally {
    pub fn shift(&mut self, from: Pace, to: Pace) {
        self.0[from as usize] = self.0[from as usize].saturating_sub(1);
        self.0[to as usize] += 1;
    }

    pub fn slowest(&self) -> Pace {
        let paces = [Pace::Paused, Pace::Stopped, Pace::Sleeping, Pace::Slow];
        paces.into_iter().find(|pace| self.0[*pace as usize] > 0).unwrap_or_default()
    }
}

/// The part of `real` time that counts at this pace.
fn counted(pace: Pace, real: Duration) -> Duration {
    match pace {
        Pace::Normal => real,
        Pace::Slow => real / SLOWDOWN,
        Pace::Sleeping | Pace::Stopped | Pace::Paused => Duration::ZERO,
    }
}

/// Makes an alarm run at a pace.
#[derive(Default)]
pub struct PacedTimer {
    pub pace: Pace,
    left_while_stopped: Option<Duration>,
}

impl PacedTimer {
    pub fn set_pace(&mut self, pace: Pace, alarm: Alarm, timers: &mut Timers, now: Duration) {
        let old = std::mem::replace(&mut self.pace, pace);
        if old == pace {
            return;
        }
        let running = timers.cancel(alarm).map(|due| counted(old, due.saturating_sub(now)));
        let Some(left) = running.or(self.left_while_stopped.take()) else { return };
        match pace {
            Pace::Normal => _ = timers.set(alarm, now.saturating_add(left)),
            Pace::Slow => _ = timers.set(alarm, now.saturating_add(left.saturating_mul(SLOWDOWN))),
            Pace::Sleeping | Pace::Stopped | Pace::Paused => self.left_while_stopped = Some(left),
        }
    }
}

/// How far something has fallen behind where it would be with no debugger.
#[derive(Clone, Copy, Default)]
pub struct Lag {
    pub pace: Pace,
    since: Duration,
    before: Duration,
    /// How long an adopted attempt had run before its new launch.
    pub head_start: Duration,
}

impl Lag {
    pub fn starting_from(before: Duration) -> Self {
        Self { before, ..Self::default() }
    }

    pub fn at(&self, now: Duration) -> Duration {
        let real = now.saturating_sub(self.since);
        self.before
            + if self.pace == Pace::Sleeping { Duration::ZERO } else { real - counted(self.pace, real) }
    }

    pub fn limit(&mut self, most: Duration, now: Duration) {
        (self.before, self.since) = (self.at(now).min(most), now);
    }

    pub fn set_pace(&mut self, pace: Pace, now: Duration) {
        *self = Self { pace, since: now, before: self.at(now), ..*self };
    }
}
