//! Keeping a node's processes on the cores that run its tasks.
//!
//! On a machine with no idle core, the kernel wakes a process where it last ran. Left there, it queues behind
//! another node's work while its own node's core runs dry. So a worker that has tasks queued marks its core, and the
//! node and its other workers move to a marked one before they sleep. Nothing stays tied, so no task can tell.

use std::fs;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A mark lasts for this epoch and the next.
const EPOCH: Duration = Duration::from_millis(10);
/// Work on any later core is left to the kernel.
const CORES: usize = 256;

/// It lives in memory that the node shares with all its workers.
#[repr(C)]
pub struct Cores {
    epoch: AtomicU32,
    is_crowded: AtomicU32,
    /// For each core, the first epoch in which it is no longer marked.
    marked_until: [AtomicU32; CORES],
}

impl Cores {
    /// For the node, in every turn.
    pub fn keep_time(&self, now: Duration) {
        let epoch = (now.as_millis() / EPOCH.as_millis()) as u32;
        if self.epoch.load(Relaxed) != epoch {
            self.epoch.store(epoch, Relaxed);
            self.is_crowded.store((self.marked().next().is_some() && lacks_idle_core()).into(), Relaxed);
        }
    }

    pub fn mark_this_one(&self) {
        let until = self.epoch.load(Relaxed).wrapping_add(2);
        if let Some(mark) = self.marked_until.get(sched_getcpu()).filter(|mark| mark.load(Relaxed) != until) {
            mark.store(until, Relaxed);
        }
    }

    fn is_marked(&self, core: usize) -> bool {
        let left = |mark: &AtomicU32| mark.load(Relaxed).wrapping_sub(self.epoch.load(Relaxed));
        self.marked_until.get(core).is_some_and(|mark| matches!(left(mark), 1 | 2))
    }

    fn marked(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        (0..CORES).filter(|core| self.is_marked(*core))
    }

    /// Moves the calling thread to a marked core, unless it is on one. `choice` spreads the callers over them.
    pub fn join(&self, choice: usize) {
        if self.is_crowded.load(Relaxed) == 0 || self.is_marked(sched_getcpu()) {
            return;
        }
        let Ok(allowed) = sched_getaffinity(None) else { return };
        let mut open = self.marked().filter(|core| allowed.is_set(*core));
        let Some(core) = choice.checked_rem(open.clone().count()).and_then(|nth| open.nth(nth)) else {
            return;
        };
        let mut only = CpuSet::new();
        only.set(core);
        let _ = sched_setaffinity(None, &only);
        let _ = sched_setaffinity(None, &allowed);
    }
}

/// Whether the machine has more runnable threads than this process has cores.
fn lacks_idle_core() -> bool {
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let runnable = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<u32>().ok());
    runnable.zip(sched_getaffinity(None).ok()).is_some_and(|(runnable, cores)| runnable > cores.count())
}
