//! Handing the slot to another thread on the same core.
//!
//! The kernel would wake that thread on an idle core, with cold caches and an interrupt between cores, just as
//! this core falls idle. So the thread is tied to this core until it has woken.

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

thread_local!(static THREAD: Pid = gettid());

#[derive(Default)]
pub struct Leash(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Awake,
    Asleep(Pid),
    /// With the cores that it may use again.
    Tied(CpuSet),
}

impl Leash {
    /// Runs `sleep` on the leash's own thread. User code never sees the tie.
    pub fn while_asleep(&self, sleep: impl FnOnce()) {
        *self.0.lock() = State::Asleep(THREAD.with(|thread| *thread));
        sleep();
        let state = std::mem::take(&mut *self.0.lock());
        if let State::Tied(cores) = state {
            let _ = sched_setaffinity(None, &cores);
        }
    }

    /// For a thread that is about to wake this one and sleep.
    pub fn pull(&self) {
        let mut state = self.0.lock();
        let State::Asleep(thread) = *state else { return };
        let (Ok(cores), core) = (sched_getaffinity(Some(thread)), sched_getcpu()) else { return };
        if core < CpuSet::MAX_CPU && cores.is_set(core) && cores.count() > 1 {
            let mut here = CpuSet::new();
            here.set(core);
            if sched_setaffinity(Some(thread), &here).is_ok() {
                *state = State::Tied(cores);
            }
        }
    }
}
