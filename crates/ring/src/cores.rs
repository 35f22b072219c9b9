//! Keeping a busy node that has one slot on one core. See journal/270-a-home-core.md.
//!
//! Its workers take turns, so one core serves them all, with warm caches and no interrupt between cores. The kernel
//! would wake each wherever it last ran, behind another node's work. So the node claims a home core and runs there, and
//! a worker that has strayed is pinned there while it sleeps. No code of a task ever runs pinned.

use std::cell::Cell;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A claim is kept for this long after the node was last busy.
const LINGER: Duration = Duration::from_millis(200);

thread_local! {
    /// Whether `set_batch` has changed this thread's policy.
    static IS_BATCH: Cell<bool> = const { Cell::new(false) };
    /// The cores that this thread may use, while it is pinned to one.
    static ALLOWED: Cell<Option<CpuSet>> = const { Cell::new(None) };
}

/// The node's home core plus one, or zero for none. It lives in memory that the node shares with its workers.
#[repr(C)]
pub struct HomeCore(AtomicU32);

impl HomeCore {
    /// Runs `sleep` with the calling thread on the home core, if there is one.
    pub fn sleep_at_home<T>(&self, sleep: impl FnOnce() -> T) -> T {
        let home = (self.0.load(Relaxed) as usize).checked_sub(1);
        set_batch(home.is_some());
        // One that is there already is likely to be woken there, and pinning costs 2% of a short task.
        home.filter(|home| *home != sched_getcpu()).into_iter().for_each(pin);
        let woken = sleep();
        unpin();
        woken
    }
}

/// The node's side, for its own thread.
#[derive(Default)]
pub struct CoreClaim {
    /// Set while the node counts as busy.
    until: Option<Duration>,
    /// No two nodes of a host can bind one core's name, and the kernel frees it when the node ends.
    name: Option<UnixDatagram>,
}

impl CoreClaim {
    /// Call this in every turn.
    pub fn update(&mut self, home: &HomeCore, now: Duration, is_busy: bool) {
        if is_busy && self.until.replace(now + LINGER).is_none() {
            set_batch(true);
            if let Some((core, name)) = claim_a_core() {
                home.0.store(core as u32 + 1, Relaxed);
                self.name = Some(name);
                pin(core);
            }
        } else if self.until.is_some_and(|until| now >= until) {
            home.0.store(0, Relaxed);
            *self = Self::default();
        }
    }

    pub fn has_core(&self) -> bool {
        self.name.is_some()
    }
}

/// An evicted node starts its next life from this thread.
impl Drop for CoreClaim {
    fn drop(&mut self) {
        set_batch(false);
        unpin();
    }
}

/// For starting a process, which would inherit a busy node's policy and its one core.
pub(crate) fn unconfined<T>(start: impl FnOnce() -> T) -> T {
    let (was_batch, home) = (IS_BATCH.get(), ALLOWED.get().map(|_| sched_getcpu()));
    set_batch(false);
    unpin();
    let started = start();
    set_batch(was_batch);
    home.into_iter().for_each(pin);
    started
}

/// Under `SCHED_BATCH` a thread that wakes preempts nobody, so each of the turns on a core gets more done.
fn set_batch(is_batch: bool) {
    match (IS_BATCH.get(), is_batch) {
        (false, true) => IS_BATCH.set(change_policy(0, libc::SCHED_OTHER, libc::SCHED_BATCH)),
        (true, false) => {
            change_policy(0, libc::SCHED_BATCH, libc::SCHED_OTHER);
            IS_BATCH.set(false);
        }
        _ => {}
    }
}

/// It does nothing unless the thread may use that core.
fn pin(core: usize) {
    let allowed = sched_getaffinity(None).ok().filter(|cores| core < CpuSet::MAX_CPU && cores.is_set(core));
    ALLOWED.set(allowed.filter(|_| {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).is_ok()
    }));
}

fn unpin() {
    if let Some(allowed) = ALLOWED.take() {
        let _ = sched_setaffinity(None, &allowed);
    }
}

fn claim_a_core() -> Option<(usize, UnixDatagram)> {
    let allowed = sched_getaffinity(None).ok().filter(|cores| cores.count() > 1)?;
    (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).find_map(|core| {
        let name = SocketAddr::from_abstract_name(format!("hopstep-core-{core}")).ok()?;
        Some((core, UnixDatagram::bind_addr(&name).ok()?))
    })
}

/// False, and no change, unless the thread's policy was `from`. Thread 0 is the caller.
pub fn change_policy(thread: libc::pid_t, from: i32, to: i32) -> bool {
    let priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the one pointer is to a live value, which is only read.
    unsafe {
        libc::sched_getscheduler(thread) == from && libc::sched_setscheduler(thread, to, &priority) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy() -> i32 {
        // SAFETY: it takes no pointer.
        unsafe { libc::sched_getscheduler(0) }
    }

    #[test]
    fn a_thread_is_pinned_only_for_a_while() {
        let allowed = sched_getaffinity(None).unwrap();
        let first = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
        let home = HomeCore(AtomicU32::new(first as u32 + 1));
        pin(first);
        assert_eq!(sched_getcpu(), first);
        unpin();
        home.sleep_at_home(|| ());
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }

    #[test]
    fn a_node_that_is_no_longer_busy_or_ends_gives_everything_back() {
        let freedom = || (policy(), sched_getaffinity(None).unwrap());
        let (home, mut claim, before) = (HomeCore(AtomicU32::new(0)), CoreClaim::default(), freedom());
        claim.update(&home, Duration::ZERO, true);
        assert_ne!(policy(), libc::SCHED_OTHER);
        assert_eq!(unconfined(freedom), before);
        claim.update(&home, LINGER, false);
        assert_eq!((freedom(), home.0.load(Relaxed)), (before, 0));
        claim.update(&home, LINGER, true);
        drop(claim);
        assert_eq!(freedom(), before);
    }
}
