//! Clocks and timers that leave out the debugger's time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::Saturating;
use std::time::Duration;

pub use hopstep_protocol::debug::Time;
use hopstep_protocol::debug::{AttemptAt, Pace, Paced};

use crate::runtime::{Alarm, Timers};

pub const ZERO: Time = Saturating(0);
pub const LONG_AGO: Time = Saturating(i64::MIN);
/// A smaller correction is not worth a message or a wait.
pub const NEGLIGIBLE: Time = Saturating(10_000_000);
/// Marked work is a little slower in ways that are not measured, which must neither cause a timeout nor pass for a fault.
pub const TOLERANCE: Time = Saturating(100_000_000);

pub fn time(duration: Duration) -> Time {
    Saturating(duration.as_nanos().try_into().unwrap_or(i64::MAX))
}

/// Zero for a negative time.
pub fn duration(time: Time) -> Duration {
    Duration::from_nanos(time.0.try_into().unwrap_or_default())
}

pub fn stands_still(pace: Pace) -> bool {
    pace > Pace::Slow
}

/// How many things go at each pace but the normal one.
#[derive(Default)]
pub struct Tally(BTreeMap<Paced, u32>);

impl Tally {
    pub fn shift(&mut self, from: impl Into<Paced>, to: impl Into<Paced>) {
        if let Entry::Occupied(mut count) = self.0.entry(from.into()) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if let Some(to) = Some(to.into()).filter(|to| to.pace != Pace::Normal) {
            *self.0.entry(to).or_default() += 1;
        }
    }

    pub fn slowest(&self) -> Paced {
        self.0.keys().next_back().copied().unwrap_or_default()
    }

    /// Leaves out what the attempt has itself passed on, and has come back to it round a ring of waits.
    pub fn slowest_for(&self, attempt: AttemptAt) -> Paced {
        self.0.keys().rfind(|it| !it.trail.has_come_back_to(attempt)).copied().unwrap_or_default()
    }
}

/// The time at which something would have got this far with no debugger. By default it is the real time.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    pub pace: Pace,
    set_at: Duration,
    set_to: Time,
}

impl Clock {
    pub fn from_zero(pace: Pace, now: Duration) -> Self {
        Self { pace, set_at: now, set_to: ZERO }
    }

    pub fn read(&self, now: Duration) -> Time {
        let real = now.saturating_sub(self.set_at);
        self.set_to
            + match self.pace {
                Pace::Normal | Pace::Sleeping => time(real),
                Pace::Slow => time(real / Pace::SLOWDOWN),
                Pace::Stopped | Pace::Paused => ZERO,
            }
    }

    /// How far it is behind the real time.
    pub fn lag(&self, now: Duration) -> Time {
        time(now) - self.read(now)
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.pace != Pace::Normal || self.lag(now) > NEGLIGIBLE
    }

    pub fn set(&mut self, to: Time, now: Duration) {
        (self.set_to, self.set_at) = (to, now);
    }

    pub fn set_pace(&mut self, pace: Pace, now: Duration) {
        self.set(self.read(now), now);
        self.pace = pace;
    }
}

/// Makes an alarm run at a pace.
#[derive(Default)]
pub struct PacedTimer {
    pub pace: Pace,
    /// Negative once it is overspent.
    left_while_stopped: Option<Time>,
}

impl PacedTimer {
    pub fn set_pace(&mut self, pace: Pace, alarm: Alarm, timers: &mut Timers, now: Duration) {
        if pace != self.pace {
            let left = self.take_left(alarm, timers, now);
            self.pace = pace;
            left.into_iter().for_each(|left| self.set_left(left, alarm, timers, now));
        }
    }

    /// Takes `spent` off what is left, which may be negative. True if that uses it up.
    pub fn spend(&mut self, spent: Time, alarm: Alarm, timers: &mut Timers, now: Duration) -> bool {
        let Some(left) = self.take_left(alarm, timers, now) else { return false };
        self.set_left(left - spent, alarm, timers, now);
        spent > left
    }

    pub fn left(&self, alarm: Alarm, timers: &Timers, now: Duration) -> Option<Duration> {
        timers.due(alarm).map(|due| due.saturating_sub(now)).or(self.left_while_stopped.map(duration))
    }

    fn take_left(&mut self, alarm: Alarm, timers: &mut Timers, now: Duration) -> Option<Time> {
        let slowdown = if self.pace == Pace::Slow { Pace::SLOWDOWN } else { 1 };
        let running = timers.cancel(alarm).map(|due| time(due.saturating_sub(now) / slowdown));
        running.or(self.left_while_stopped.take())
    }

    pub fn set_left(&mut self, left: Time, alarm: Alarm, timers: &mut Timers, now: Duration) {
        match self.pace {
            Pace::Normal => _ = timers.set(alarm, now.saturating_add(duration(left))),
            Pace::Slow => {
                _ = timers.set(alarm, now.saturating_add(duration(left).saturating_mul(Pace::SLOWDOWN)))
            }
            Pace::Sleeping | Pace::Stopped | Pace::Paused => self.left_while_stopped = Some(left),
        }
    }
}
