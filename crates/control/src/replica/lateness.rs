//! Whether a voter's machine is slow, by how late its timers fire. Its leadership would slow every saved job.
//! And whether it is swamped, so that heartbeats wait for it.

use std::time::Duration;

/// The mean lateness of a slow machine.
const SLOW: Duration = Duration::from_millis(15);
/// One stall, however long, is not slowness.
const MOST_COUNTED: Duration = Duration::from_millis(50);
/// The mean is over about this many timers.
const TIMERS: u32 = 12;
/// A voter is this many times quicker than the leader that it relieves.
const QUICKER: u32 = 5;
/// A voter that was slow relieves none for this long. So if leading is what makes it slow, the lead does not circle.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Lateness {
    mean: Duration,
    counts_as_slow_for: Duration,
}

impl Lateness {
    pub fn note(&mut self, asked: Duration, slept: Duration) {
        self.mean = (self.mean * (TIMERS - 1) + slept.saturating_sub(asked).min(MOST_COUNTED)) / TIMERS;
        self.counts_as_slow_for =
            if self.mean > SLOW { REMEMBERED_FOR } else { self.counts_as_slow_for.saturating_sub(slept) };
    }

    pub fn reported(&self) -> Duration {
        if self.counts_as_slow_for.is_zero() { self.mean } else { self.mean.max(SLOW) }
    }
}

/// The mean wait for one thread.
#[derive(Default)]
pub(super) struct Backlog(Duration);

impl Backlog {
    const SWAMPED: Duration = Duration::from_millis(150);
    /// One stall, however long, swamps nothing.
    const MOST_COUNTED: Duration = Duration::from_millis(750);
    const WAITS: u32 = 8;

    pub fn note(&mut self, waited: Duration) {
        self.0 = (self.0 * (Self::WAITS - 1) + waited.min(Self::MOST_COUNTED)) / Self::WAITS;
    }

    pub fn is_swamped(&self) -> bool {
        self.0 > Self::SWAMPED
    }
}

/// Both are as they were `reported`.
pub(super) fn can_relieve(voter: Duration, leader: Duration) -> bool {
    leader > SLOW && voter * QUICKER < leader
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After timers of 100 ms that fire this many milliseconds late, in turn.
    fn after(late_ms: impl IntoIterator<Item = u64>) -> Duration {
        let (mut lateness, asked) = (Lateness::default(), Duration::from_millis(100));
        late_ms.into_iter().for_each(|late| lateness.note(asked, asked + Duration::from_millis(late)));
        lateness.reported()
    }

    #[test]
    fn only_a_leader_that_stays_slow_is_relieved_and_only_by_a_voter_that_has_been_quick() {
        let (quick, slow) = (after([1; 30]), after([0, 20, 45, 70, 85].repeat(3)));
        assert!(can_relieve(quick, slow));
        assert!(!can_relieve(quick, after([1, 1, 60_000, 1])), "one stall");
        assert!(!can_relieve(after([10; 30]), slow), "all are starved");
        let recovered = |timers| after([50; 30].into_iter().chain(vec![1; timers]));
        assert!(!can_relieve(quick, recovered(30)));
        assert!(!can_relieve(recovered(300), after([50; 100])));
        assert!(can_relieve(recovered(700), slow));
    }
}
