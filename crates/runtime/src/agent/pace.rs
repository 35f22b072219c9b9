//! Clocks that leave out the debugger's time.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{LagReport, Pace};

use crate::timers::{Alarm, Timers};

/// More than the worst slowdown that tracing has been measured to cause.
const SLOWDOWN: u32 = 8;
/// A task takes no longer than this to reach a healthy executor.
const USUAL_DELAY: Duration = Duration::from_millis(100);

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

/// The peer that reports on a result, and the attempt that it reports on. That is 0 if it only passes the result on.
pub type Source = (PeerId, u32);

/// A result's exact lag at its source's last word, and the source's own figure.
#[derive(Clone, Copy)]
struct Anchor {
    source: Source,
    ours: Duration,
    /// An adopted attempt's is not known before its first word.
    theirs: Option<Duration>,
    has_spoken: bool,
    /// When the word that came soonest was sent, by the source's clock, and when it came, by ours.
    promptest: Option<(Duration, Duration)>,
    /// When that word would have come with no debugger.
    clock: Duration,
}

/// How far something has fallen behind where it would be with no debugger.
#[derive(Clone, Copy, Default)]
pub struct Lag {
    pub pace: Pace,
    since: Duration,
    before: Duration,
    /// The part that has turned out not to be the debugger's doing.
    excess: Duration,
    anchor: Option<Anchor>,
    /// What it began with, from its launcher.
    pub inherited: Duration,
    /// How long an adopted attempt had run before its new launch.
    pub head_start: Duration,
    /// When its lender had the value that is on its way.
    pub came_at: Option<Duration>,
}

impl Lag {
    pub fn starting_from(inherited: Duration) -> Self {
        Self { before: inherited, inherited, ..Self::default() }
    }

    /// All the time for which its timers were held. Timeouts go by this, as one must never fire because of a pause.
    pub fn at(&self, now: Duration) -> Duration {
        let real = now.saturating_sub(self.since);
        let gained =
            if self.pace == Pace::Sleeping { Duration::ZERO } else { real - counted(self.pace, real) };
        self.before.saturating_add(gained)
    }

    /// What the debugger really cost it. Races go by this.
    pub fn exact(&self, now: Duration) -> Duration {
        self.at(now).saturating_sub(self.excess)
    }

    /// What it has lost since it began.
    pub fn own(&self, now: Duration) -> Duration {
        self.at(now).saturating_sub(self.inherited)
    }

    pub fn set(&mut self, lag: Duration, now: Duration) {
        (self.before, self.since) = (lag, now);
    }

    pub fn set_exact(&mut self, lag: Duration, now: Duration) {
        self.set(self.at(now).max(lag), now);
        self.excess = self.before - lag;
    }

    pub fn set_pace(&mut self, pace: Pace, now: Duration) {
        *self = Self { pace, since: now, before: self.at(now), ..*self };
    }

    pub fn is_of_note(&self, now: Duration) -> bool {
        self.pace != Pace::Normal || !self.at(now).is_zero()
    }

    pub fn source(&self) -> Option<Source> {
        self.anchor.map(|anchor| anchor.source)
    }

    /// It is sent to an executor, whose count starts now.
    pub fn begin_at(&mut self, source: Source, now: Duration) {
        let (ours, theirs) = (self.exact(now), Some(Duration::ZERO));
        let (clock, promptest) = (now.saturating_sub(ours), Some((Duration::ZERO, now)));
        self.anchor = Some(Anchor { source, ours, theirs, has_spoken: false, promptest, clock });
    }

    /// It has gained what its source has since that last spoke, however long either word took to come.
    ///
    /// A word that was held up tells of an earlier moment, so until the next, that delay counts too. The value
    /// comes with the last word, and may have met a fault on its way only because a pause made it late.
    pub fn hear(&mut self, source: Source, LagReport { lost, taken_at }: LagReport, now: Duration) {
        let last = self.anchor.filter(|last| last.source == source);
        let ours = last.map_or(self.exact(now), |last| {
            last.ours.saturating_add(lost).saturating_sub(last.theirs.unwrap_or(lost))
        });
        let (sent, came) = last.and_then(|last| last.promptest).unwrap_or((taken_at, now));
        let delay = now.saturating_sub(came).saturating_sub(taken_at.saturating_sub(sent));
        // The first word also tells how long the task took to get there, which is its own cost unless it met a stall.
        let is_usual = last.is_some_and(|last| !last.has_spoken) && delay < USUAL_DELAY;
        let delay = if is_usual { Duration::ZERO } else { delay };
        let promptest = Some(if delay.is_zero() { (taken_at, now) } else { (sent, came) });
        self.set_exact(ours.saturating_add(delay), now);
        let (clock, theirs) = (now.saturating_sub(self.exact(now)), Some(lost));
        self.anchor = Some(Anchor { source, ours, theirs, has_spoken: true, promptest, clock });
    }

    /// A lender's first figure is all that the result has lost so far.
    pub fn hear_lender(&mut self, lender: PeerId, report: LagReport, now: Duration) {
        if self.source() != Some((lender, 0)) {
            self.set_exact(self.exact(now).max(report.lost), now);
        }
        self.hear((lender, 0), report, now);
    }

    pub fn adopt(&mut self, head_start: Duration) {
        self.head_start = head_start;
        self.anchor.iter_mut().for_each(|anchor| (anchor.theirs, anchor.promptest) = (None, None));
    }

    /// The time since the source's last word has gone on a pause or a fault. An attempt that fails by itself says so.
    pub fn lose_source(&mut self, is_evicted: bool, now: Duration) {
        if let Some(last) = self.anchor.take().filter(|last| last.has_spoken || is_evicted) {
            self.set_exact(now.saturating_sub(last.clock), now);
        }
    }
}
