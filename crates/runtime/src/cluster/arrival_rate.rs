//! Whether this node has lately been busy with short tasks, which is when packets cost more than the work in them.

use std::time::Duration;

use hopstep_protocol::JobId;

const WINDOW: Duration = Duration::from_millis(100);
/// A run grows by one task for this many tasks a second in each slot.
const RATE_PER_TASK: f64 = 100.0;
const LONGEST_RUN: u32 = 8;
/// Jobs that come one at a time are a light load, however fast they come. More overlap than this is not.
const ARRIVALS_PER_OVERLAP: u64 = 16;

#[derive(Default)]
pub struct ArrivalRate {
    began: Duration,
    arrivals: u64,
    /// Arrivals that found another job's work here.
    overlaps: u64,
    last_job: Option<JobId>,
    run: u32,
    rate: u32,
    /// The cluster is all on this host, where a packet costs less than the wait for it (journal 170).
    pub is_on_one_host: bool,
}

impl ArrivalRate {
    pub fn note_arrival(&mut self, job: JobId, finds_work: bool) {
        let is_another = self.last_job.replace(job) != Some(job);
        self.arrivals += 1;
        self.overlaps += u64::from(is_another && finds_work);
    }

    #[inline]
    pub fn advance(&mut self, now: Duration, slots: u32) {
        if now >= self.began + WINDOW {
            let rate = self.arrivals as f64 / (now - self.began).as_secs_f64() / f64::from(slots.max(1));
            let is_light = self.overlaps <= self.arrivals / ARRIVALS_PER_OVERLAP;
            let run = if is_light { 1 } else { (rate / RATE_PER_TASK) as u32 };
            (self.began, self.arrivals, self.overlaps) = (now, 0, 0);
            (self.run, self.rate) = (run, rate as u32);
        }
    }

    /// Tasks a second for each slot.
    pub fn rate(&self) -> u32 {
        self.rate
    }

    /// How many tasks that are placed together may go to one node, and so share a packet each way.
    pub fn longest_run(&self) -> u32 {
        self.run.clamp(1, LONGEST_RUN)
    }

    /// Whether a packet saved is worth a short wait.
    pub fn is_batching(&self) -> bool {
        self.run > 1 && (!self.is_on_one_host || hopstep_protocol::x!("XLOCAL", 0) != 0)
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::TaskId;

    use super::*;

    fn run_after(arrivals: u64, overlapping: bool, elapsed: Duration) -> u32 {
        let mut arrival_rate = ArrivalRate::default();
        for task in 0..arrivals {
            arrival_rate
                .note_arrival(JobId(TaskId { origin: 1, serial: task / 4 }), overlapping || task % 4 > 0);
        }
        arrival_rate.advance(elapsed, 1);
        arrival_rate.longest_run()
    }

    #[test]
    fn only_overlapping_short_work_goes_in_runs() {
        assert_eq!(run_after(45, true, WINDOW), 4);
        assert_eq!(run_after(1000, true, WINDOW), LONGEST_RUN);
        assert_eq!(run_after(1000, false, WINDOW), 1, "one job at a time");
        assert_eq!(run_after(10, true, WINDOW), 1, "long tasks");
        assert_eq!(run_after(1000, true, 100 * WINDOW), 1, "a burst that is long over");
    }
}
