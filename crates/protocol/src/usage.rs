//! What a peer is doing and has lately done, for `hopstep top` and the metrics.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::TaskId;

/// Finished tasks are counted for about this long.
pub const WINDOW: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub slots: u32,
    pub workers: u32,
    pub paused: u64,
    pub is_draining: bool,
    /// Tasks launched here for which no node has room.
    pub unsent: u64,
    pub memory: Option<Memory>,
    pub clients: Vec<ClientUsage>,
    pub functions: Vec<FunctionUsage>,
    /// The longest time within `WINDOW` for which the node took in no message.
    pub stall: Duration,
    pub lag: Lag,
    /// The few that have run longest, of those that wait for no other task.
    pub old_tasks: Vec<OldTask>,
    pub workers_started: u64,
    pub received: Received,
}

/// The large values that other peers have begun to send to a node, since its start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Received {
    pub copies: u64,
    /// Those of a value that had come before.
    pub repeats: u64,
}

/// How many milliseconds a node's workers have lately taken to answer it. That does not depend on their tasks.
///
/// It is 0 for a node with no worker, and otherwise at least 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lag(pub u16);

impl Lag {
    /// The median of those that are known, or of two the shorter.
    pub fn usual(lags: impl IntoIterator<Item = Self>) -> Self {
        let mut known: Vec<_> = lags.into_iter().filter(|lag| lag.0 > 0).collect();
        known.sort_unstable();
        known.get(known.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// A busy core costs a few milliseconds. Where all are slow, none is.
    pub fn is_slow_beside(self, usual: Self) -> bool {
        u32::from(self.0) >= 10 + 4 * u32::from(usual.0)
    }

    pub fn may_be_slow(self) -> bool {
        self.is_slow_beside(Self(1))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldTask {
    pub task: TaskId,
    pub user: SmolStr,
    pub function: SmolStr,
    pub running_for: Duration,
}

/// One attempt's time in its worker.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub loading_micros: u64,
    pub call_micros: u64,
    /// The part of the call in which it had a CPU. For most quick calls it is an estimate.
    pub cpu_micros: u64,
}

/// Where the time of some attempts went, from their arrival to their end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Split {
    pub attempts: u64,
    pub queue_micros: u64,
    /// For a new worker, and to load code and arguments.
    pub startup_micros: u64,
    pub cpu_micros: u64,
    pub waiting_micros: u64,
}

impl Split {
    #[inline]
    pub fn add(&mut self, other: &Self) {
        self.attempts = self.attempts.saturating_add(other.attempts);
        self.queue_micros = self.queue_micros.saturating_add(other.queue_micros);
        self.startup_micros = self.startup_micros.saturating_add(other.startup_micros);
        self.cpu_micros = self.cpu_micros.saturating_add(other.cpu_micros);
        self.waiting_micros = self.waiting_micros.saturating_add(other.waiting_micros);
    }

    pub fn phases(&self) -> [(&'static str, u64); 4] {
        let Self { queue_micros, startup_micros, cpu_micros, waiting_micros, .. } = *self;
        [
            ("queue", queue_micros),
            ("startup", startup_micros),
            ("cpu", cpu_micros),
            ("waiting", waiting_micros),
        ]
    }
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    pub used: u64,
    pub total: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientUsage {
    pub client: u64,
    pub user: SmolStr,
    /// The function that it has most of here, and how much by `Activity::weight`.
    pub busiest: (SmolStr, (u64, u64)),
    pub activity: Activity,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FunctionUsage {
    pub function: SmolStr,
    pub activity: Activity,
    pub latency: Latency,
}

/// Attempts as they stand now, and those that have ended within `WINDOW`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub running: u64,
    pub blocked: u64,
    pub queued: u64,
    /// With those that failed.
    pub finished: u64,
    pub failed: u64,
    /// Of those, the ones that only passed on another task's error.
    pub passed_on: u64,
    /// Of the others, the ones that had retries left.
    pub retried: u64,
    /// Over the last few seconds.
    pub per_second: f32,
}

impl Activity {
    pub fn add(&mut self, other: &Self) {
        self.running = self.running.saturating_add(other.running);
        self.blocked = self.blocked.saturating_add(other.blocked);
        self.queued = self.queued.saturating_add(other.queued);
        self.finished = self.finished.saturating_add(other.finished);
        self.failed = self.failed.saturating_add(other.failed);
        self.passed_on = self.passed_on.saturating_add(other.passed_on);
        self.retried = self.retried.saturating_add(other.retried);
        self.per_second += other.per_second;
    }

    /// Orders by the demand for slots, and then by the past.
    pub fn weight(&self) -> (u64, u64) {
        (self.running.saturating_add(self.queued), self.finished)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latency {
    /// From an attempt's start to its end, its waits included.
    pub run: Histogram,
    /// From its arrival on the node to its start.
    pub queue: Histogram,
    pub split: Split,
}

impl Latency {
    pub fn add(&mut self, other: &Self) {
        self.run.add(&other.run);
        self.queue.add(&other.queue);
        self.split.add(&other.split);
    }
}

/// Durations, to within 6%. Only the buckets in use are kept, as every node sends one for each function.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// Each bucket and its count, ascending.
    buckets: Vec<(u16, u64)>,
    total_micros: u64,
}

/// A bucket is the exponent and the top three bits of the mantissa of a float of microseconds.
const DROPPED_BITS: u32 = f32::MANTISSA_DIGITS - 1 - 3;

impl Histogram {
    #[inline]
    pub fn record(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        self.total_micros = self.total_micros.saturating_add(micros);
        self.count(((micros as f32).to_bits() >> DROPPED_BITS) as u16, 1);
    }

    #[inline]
    fn count(&mut self, bucket: u16, count: u64) {
        match self.buckets.binary_search_by_key(&bucket, |(bucket, _)| *bucket) {
            Ok(at) => self.buckets[at].1 = self.buckets[at].1.saturating_add(count),
            Err(at) => self.buckets.insert(at, (bucket, count)),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.total_micros = self.total_micros.saturating_add(other.total_micros);
        other.buckets.iter().for_each(|(bucket, count)| self.count(*bucket, *count));
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.total_micros)
    }

    /// The middle of each bucket in use, and its count.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> + '_ {
        let middle = |bucket| f32::from_bits(u32::from(bucket) << DROPPED_BITS | 1 << (DROPPED_BITS - 1));
        self.buckets
            .iter()
            .map(move |(bucket, count)| (Duration::from_micros(middle(*bucket) as u64), *count))
    }

    /// `None` if it is empty.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut left = (share * self.buckets().map(|(_, count)| count as f64).sum::<f64>()).ceil();
        let reached = self.buckets().find(|(_, count)| {
            left -= *count as f64;
            left <= 0.0
        });
        reached.map(|(time, _)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_are_within_a_sixteenth() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=1000).for_each(|millis| halves[millis as usize % 2].record(Duration::from_millis(millis)));
        let [mut all, odd] = halves;
        all.add(&odd);
        for share in [0.001, 0.1, 0.5, 0.99, 1.0] {
            let found = all.quantile(share).unwrap().as_secs_f64();
            assert!((found / share - 1.0).abs() <= 1.0 / 16.0, "{found} for {share}");
        }
        assert_eq!(all.total(), Duration::from_millis(500_500));
        assert_eq!(Histogram::default().quantile(0.5), None);
    }
}
