//! How an attempt spends its time, for `hopstep top` (journal/921).
//!
//! Reading CPU time takes a system call. So only a few calls are measured, and the rest are taken to be like those.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_protocol::usage::Spent;
use hopstep_ring::monotonic;
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// A call that takes this long is unlike the quick ones before it, and too rare to be left to a sample.
const LONG: Duration = Duration::from_millis(200);

thread_local! {
    /// When this thread last read its CPU time, and what that was.
    static LAST_READING: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
}

/// Of one function's quick calls in this worker, in nanoseconds. Older samples count for less in the sums.
#[derive(Default)]
pub struct Samples {
    next_at: AtomicU64,
    elapsed: AtomicU64,
    cpu: AtomicU64,
}

pub struct Stopwatch {
    began: Duration,
    pub loaded: Duration,
    clock: ClockId,
    is_sampled: bool,
}

impl Stopwatch {
    /// A task that has its process is charged for all of its threads.
    #[inline]
    pub fn after_loading(began: Duration, samples: Option<&Samples>, has_process: bool) -> Self {
        let clock = if has_process { ClockId::ProcessCPUTime } else { ClockId::ThreadCPUTime };
        let loaded = monotonic();
        let due = samples.filter(|it| nanos(loaded) >= it.next_at.load(Relaxed));
        if let Some(samples) = due {
            samples.next_at.store(nanos(loaded + SAMPLE_EVERY), Relaxed);
            LAST_READING.set((loaded, cpu_time(clock)));
        }
        Self { began, loaded, clock, is_sampled: due.is_some() }
    }

    #[inline]
    pub fn stop(self, samples: Option<&Samples>) -> Spent {
        let call = monotonic() - self.loaded;
        let cpu = match samples {
            None => 0,
            Some(samples) if self.is_sampled || call >= LONG => self.measure(samples, call),
            Some(it) => nanos(call) * it.cpu.load(Relaxed) / it.elapsed.load(Relaxed).max(1),
        };
        let loading_micros = nanos(self.loaded - self.began) / 1000;
        Spent { loading_micros, call_micros: nanos(call) / 1000, cpu_micros: cpu / 1000 }
    }

    #[cold]
    fn measure(&self, samples: &Samples, call: Duration) -> u64 {
        let cpu = cpu_time(self.clock);
        let (read_at, before) = LAST_READING.replace((self.loaded + call, cpu));
        // Some of it went to the calls that ran between that reading and this one's start.
        let gap = self.loaded.saturating_sub(read_at).min(SAMPLE_EVERY);
        let own = (nanos(call) + 1) as f64 / (nanos(call + gap) + 1) as f64;
        let used = nanos(cpu.saturating_sub(before).mul_f64(own).min(call));
        if call < LONG {
            for (sum, more) in [(&samples.elapsed, nanos(call)), (&samples.cpu, used)] {
                sum.store(sum.load(Relaxed) / 2 + more, Relaxed);
            }
        }
        used
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
