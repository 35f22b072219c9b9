//! Handing the slot to another thread on the same core.
//!
//! The kernel would wake that thread on an idle core, with cold caches and an interrupt between cores, just as
//! this core falls idle. So the thread is tied to this core. It unties itself before it runs a task's code,
//! unless `pace` lets it stay tied. Then the worker keeps to one core, and a hand-over sets no affinity.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use hopstep_ring::change_policy;
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use super::pace;

/// A thread that wakes this late shares its core with another busy one. A node's turn is usually shorter.
const LATE: Duration = Duration::from_micros(1500);
const UNTIED: usize = usize::MAX;

/// A thread has woken late, so the kernel places the next one, and the others follow that.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);

thread_local!(static MINE: Arc<CorePin> = Arc::new(CorePin::new()));

pub struct CorePin {
    pub thread: Pid,
    /// It changes only under the lock.
    core: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_asleep: bool,
    pulled: Option<Instant>,
    /// It stays tied while it runs tasks, under `SCHED_BATCH`.
    stays: bool,
    /// Whether `pace` has it in its list.
    is_minded: bool,
    /// The cores that it may use once it is untied.
    cores: CpuSet,
}

fn only(core: usize) -> CpuSet {
    let mut cores = CpuSet::new();
    cores.set(core);
    cores
}

impl CorePin {
    fn new() -> Self {
        Self { thread: gettid(), core: AtomicUsize::new(UNTIED), state: Mutex::default() }
    }

    pub fn of_this_thread() -> Arc<Self> {
        MINE.with(Arc::clone)
    }

    /// Runs `sleep` on the pin's own thread. Call `before_task` before that runs any Python.
    pub fn while_asleep(&self, sleep: impl FnOnce()) {
        self.state.lock().is_asleep = true;
        sleep();
        let mut state = self.state.lock();
        state.is_asleep = false;
        if state.pulled.take().is_some_and(|pulled| pulled.elapsed() > LATE) {
            IS_CROWDED.store(true, Relaxed);
        }
    }

    /// For a thread that is about to wake this one and sleep.
    pub fn pull(&self) {
        let (mut state, core) = (self.state.lock(), sched_getcpu());
        if !state.is_asleep {
            return;
        }
        if IS_CROWDED.load(Relaxed) {
            IS_CROWDED.store(false, Relaxed);
            return self.loosen(&mut state);
        }
        if self.core.load(Relaxed) != core {
            self.tie(&mut state, core);
        }
        state.pulled = Some(Instant::now());
    }

    /// A task starts or resumes on the pin's own thread.
    pub fn before_task(self: &Arc<Self>, is_routine: bool) {
        if !is_routine || !pace::count_turn() {
            return self.untie();
        }
        let mut state = self.state.lock();
        if state.stays || self.core.load(Relaxed) == UNTIED {
            return;
        }
        // Or it would preempt the thread that wakes it, which must then run again only to fall asleep.
        state.stays = change_policy(self.thread.as_raw_pid(), libc::SCHED_OTHER, libc::SCHED_BATCH);
        if !state.stays {
            self.loosen(&mut state);
        } else if !std::mem::replace(&mut state.is_minded, true) {
            drop(state);
            pace::mind(self.clone());
        }
    }

    /// For a thread that the node will wake. Only a quick worker keeps its core while it is idle.
    pub fn before_watch(&self) {
        if !self.state.lock().stays {
            self.untie();
        }
    }

    pub fn untie(&self) {
        // Without the lock, which a forked process may find taken.
        if self.core.load(Relaxed) != UNTIED {
            self.loosen(&mut self.state.lock());
        }
    }

    /// For `pace`, as it takes the pin off its list.
    pub fn end_stay(&self) {
        let mut state = self.state.lock();
        state.is_minded = false;
        self.loosen(&mut state);
    }

    fn tie(&self, state: &mut State, core: usize) {
        if !self.has_its_tie(state) && self.core.load(Relaxed) != UNTIED {
            return self.loosen(state);
        }
        let is_allowed = core < CpuSet::MAX_CPU && state.cores.is_set(core) && state.cores.count() > 1;
        if is_allowed && sched_setaffinity(Some(self.thread), &only(core)).is_ok() {
            self.core.store(core, Relaxed);
        } else {
            self.loosen(state);
        }
    }

    fn loosen(&self, state: &mut State) {
        if self.core.load(Relaxed) != UNTIED && self.has_its_tie(state) {
            let _ = sched_setaffinity(Some(self.thread), &state.cores);
        }
        if std::mem::take(&mut state.stays) {
            change_policy(self.thread.as_raw_pid(), libc::SCHED_BATCH, libc::SCHED_OTHER);
        }
        self.core.store(UNTIED, Relaxed);
    }

    /// If not, it notes the thread's cores: whoever else has set them has the last word.
    fn has_its_tie(&self, state: &mut State) -> bool {
        let (cores, core) =
            (sched_getaffinity(Some(self.thread)).unwrap_or_default(), self.core.load(Relaxed));
        let has_it = core != UNTIED && cores == only(core);
        if !has_it {
            state.cores = cores;
        }
        has_it
    }
}

/// Gives the calling thread all its cores back, as it is about to look at them or to pass them on.
#[pyfunction]
pub fn untie() {
    MINE.with(|core_pin| core_pin.untie());
}
