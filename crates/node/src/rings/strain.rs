//! When the loop needs ring threads. They cost CPU and a little latency, so a node has them only while it must.

use std::time::Duration;

/// Fewer slots cannot keep a loop busy and still leave a core free.
const FEWEST_SLOTS: u32 = 8;
const SLOTS_PER_THREAD: u32 = 16;
/// The loop cannot keep more than this busy.
const MOST_THREADS: u32 = 4;
const WINDOW: Duration = Duration::from_millis(50);
/// The share of a core at which the loop begins to keep workers waiting.
const BUSY: f32 = 0.8;
/// Threads spare it at most half of its work, so below this it could do without them.
const CALM: f32 = BUSY / 2.0;
/// With fewer of the workers' messages in a second, it is busy with something else.
const FEWEST_MESSAGES: f32 = 10_000.0;
/// The threads end once the loop has been calm for this many windows.
const CALM_WINDOWS: u32 = 4;

/// What a test can ask for with `HOPSTEP_TEST_RING_THREADS`, at any load.
#[derive(Clone, Copy)]
enum Forced {
    Always,
    InTurns,
}

#[derive(Default)]
pub struct Strain {
    /// How many threads this node has, when it has any.
    threads: usize,
    forced: Option<Forced>,
    window_began: Duration,
    pub messages: usize,
    calm_windows: u32,
}

impl Strain {
    pub fn new(slots: u32) -> Self {
        let forced = match std::env::var("HOPSTEP_TEST_RING_THREADS").as_deref() {
            Ok("always") => Forced::Always,
            Ok("in-turns") => Forced::InTurns,
            _ => return Self::for_slots(slots),
        };
        Self { threads: 2, forced: Some(forced), ..Self::default() }
    }

    fn for_slots(slots: u32) -> Self {
        let threads =
            if slots < FEWEST_SLOTS { 0 } else { slots.div_ceil(SLOTS_PER_THREAD).min(MOST_THREADS) };
        Self { threads: threads as usize, ..Self::default() }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.threads > 0 && now >= self.window_began + WINDOW
    }

    /// Ends a window, and says how many threads the next is to have. `work` is the loop's CPU time in it, less its spinning.
    pub fn judge(&mut self, now: Duration, work: Duration, has_threads: bool) -> usize {
        let began = std::mem::replace(&mut self.window_began, now);
        let rate = std::mem::take(&mut self.messages) as f32 / (now - began).as_secs_f32();
        let share = work.div_duration_f32(now - began);
        let wants_threads = match self.forced {
            Some(Forced::Always) => true,
            Some(Forced::InTurns) => !has_threads,
            None if has_threads => {
                let windows = (now - began).div_duration_f32(WINDOW) as u32;
                self.calm_windows = if share < CALM || rate < FEWEST_MESSAGES / 2.0 {
                    self.calm_windows + windows
                } else {
                    0
                };
                self.calm_windows < CALM_WINDOWS
            }
            None => {
                self.calm_windows = 0;
                share >= BUSY && rate >= FEWEST_MESSAGES
            }
        };
        if wants_threads { self.threads } else { 0 }
    }

    /// A node that has threads must wake by then, or they would outlast its work.
    pub fn due(&self) -> Duration {
        self.window_began + WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each window has the loop's milliseconds of CPU, and its messages.
    fn threads(slots: u32, windows: &[(u64, usize)]) -> Vec<usize> {
        let (mut strain, mut threads) = (Strain::for_slots(slots), 0);
        let judge = |&(millis, messages): &(u64, usize)| {
            strain.messages = messages;
            threads = strain.judge(strain.due(), Duration::from_millis(millis), threads > 0);
            threads
        };
        windows.iter().map(judge).collect()
    }

    #[test]
    fn threads_outlast_the_relief_that_they_bring_and_a_lull_but_not_the_load() {
        let (relieved, calm) = ((28, 5000), (15, 4000));
        let windows = [(20, 2000), (50, 5000), relieved, calm, relieved, calm, calm, calm, calm, calm];
        assert_eq!(threads(8, &windows), [0, 1, 1, 1, 1, 1, 1, 1, 0, 0]);
    }

    #[test]
    fn a_small_node_has_none_and_nor_has_one_that_is_busy_with_something_else() {
        assert_eq!(threads(4, &[(50, 5000)]), [0]);
        assert_eq!(threads(32, &[(50, 20)]), [0]);
    }
}
