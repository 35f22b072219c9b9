//! Times how long the workers take to answer, which shows a machine that is alive but throttled or starved.
//!
//! A worker's control thread answers without Python's lock, so a long task costs nothing. The time counts from when
//! the question was due, so the node's own stalls count too (journal 1061).

use std::time::Duration;

use hopstep_protocol::WorkerId;
use hopstep_protocol::usage::Lag;
use hopstep_protocol::worker::ToWorker;
use hopstep_runtime::Runtime;
use rand::RngExt;

use crate::host::NodeHost;

/// The gap is drawn, or it would fall into step with a throttle's period.
const GAP_MS: std::ops::Range<u64> = 100..200;
/// While no task ends and nothing is amiss.
const IDLE_GAP: Duration = Duration::from_secs(1);
const SAMPLES: usize = 9;

#[derive(Default)]
pub struct Pulse {
    /// `None` while there is no worker.
    due: Option<Duration>,
    /// The worker that was asked last, and since when it owes an answer.
    asked: Option<(WorkerId, Option<Duration>)>,
    tasks_finished: u64,
    delays: Delays,
}

#[derive(Default)]
struct Delays {
    /// In milliseconds, the newest first.
    latest: [u16; SAMPLES],
    lag: Lag,
}

impl Delays {
    /// The lag rises with the median, and falls only once all but one are lower. So a slow node does not flicker.
    fn add(&mut self, delay: Duration) {
        self.latest.rotate_right(1);
        self.latest[0] = delay.as_millis().try_into().unwrap_or(u16::MAX);
        let mut sorted = self.latest;
        sorted.sort_unstable();
        self.lag = Lag(self.lag.0.clamp(sorted[SAMPLES / 2], sorted[SAMPLES - 2]).max(1));
    }

    fn is_calm(&self) -> bool {
        self.latest.iter().all(|millis| !Lag(*millis).may_be_slow())
    }
}

impl Pulse {
    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    pub fn note_answer(&mut self, worker: WorkerId, now: Duration) {
        if let Some(since) = self.asked.as_mut().filter(|it| it.0 == worker).and_then(|it| it.1.take()) {
            self.delays.add(now - since);
        }
    }

    #[inline]
    pub fn take_if_due(&mut self, runtime: &mut Runtime<NodeHost>) {
        if self.due.map_or(!runtime.workers.is_empty(), |due| runtime.now >= due) {
            self.take(runtime);
        }
    }

    fn take(&mut self, runtime: &mut Runtime<NodeHost>) {
        let (now, (last, owed)) = (runtime.now, self.asked.unwrap_or((WorkerId::CLIENT, None)));
        let owed = owed.filter(|_| runtime.workers.contains_key(&last));
        owed.into_iter().for_each(|since| self.delays.add(now - since));
        self.asked = runtime.worker_to_time(last).map(|next| {
            let since = owed.filter(|_| next == last).unwrap_or_else(|| {
                runtime.host.workers.tell(next, ToWorker::Pulse);
                self.due.unwrap_or(now)
            });
            (next, Some(since))
        });
        // With nothing to time, it must be given work to show that it has recovered.
        if self.asked.is_none() && runtime.workers.values().all(|worker| worker.alive == 0) {
            self.delays = Delays::default();
        }
        runtime.on_lag(self.delays.lag);
        let finished = runtime.progress().0;
        let is_idle =
            std::mem::replace(&mut self.tasks_finished, finished) == finished && self.delays.is_calm();
        let gap = Duration::from_millis(runtime.random.random_range(GAP_MS));
        let gap = if is_idle { IDLE_GAP + gap } else { gap };
        self.due = (!runtime.workers.is_empty()).then_some(now + gap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts(millis: &[u64]) -> Vec<bool> {
        let mut delays = Delays::default();
        let verdict = |millis: &u64| {
            delays.add(Duration::from_millis(*millis));
            delays.lag.may_be_slow()
        };
        millis.iter().map(verdict).collect()
    }

    #[test]
    fn a_few_long_stalls_do_not_make_a_node_slow() {
        assert!(!verdicts(&[0, 900, 0, 5000, 300, 1, 0, 80, 2, 0, 0, 700]).contains(&true));
    }

    #[test]
    fn a_throttled_node_stays_slow_through_lucky_answers_and_then_recovers() {
        let verdicts = verdicts(&[40, 80, 20, 60, 30, 0, 2, 0, 70, 1, 0, 50, 0, 0, 0, 0, 0, 0]);
        let slow: Vec<_> = (0..verdicts.len()).filter(|index| verdicts[*index]).collect();
        assert_eq!(slow, Vec::from_iter(4..17));
    }
}
