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
/// Since Linux 6.12, a thread that wakes with a shorter slice than the running one's goes first.
const ALERT_SLICE: Duration = Duration::from_micros(300);

thread_local! {
    /// Whether `set_batch` has changed this thread's policy.
    static IS_BATCH: Cell<bool> = const { Cell::new(false) };
    /// Whether `set_alert` has suspended that.
    static IS_ALERT: Cell<bool> = const { Cell::new(false) };
    /// The cores that this thread may use, while it is pinned to one.
    static ALLOWED: Cell<Option<CpuSet>> = const { Cell::new(None) };
}

/// It lives in memory that the node shares with its workers.
#[repr(C)]
#[derive(Default)]
pub struct HomeCore {
    /// The node's home core plus one, or zero for none.
    core: AtomicU32,
    /// How many workers have yet to fall asleep before the node is called.
    awake: AtomicU32,
}

impl HomeCore {
    /// The node wants a call from the last of so many workers to fall asleep. It could not run before then anyway.
    pub fn await_sleepers(&self, count: u32) {
        // A write would take the line from every worker's cache.
        if self.awake.load(Relaxed) != count {
            self.awake.store(count, Relaxed);
        }
    }

    pub fn awaits_sleepers(&self) -> bool {
        self.awake.load(Relaxed) > 0
    }

    /// For a worker that is about to sleep. True if it must call the node.
    pub fn is_last_to_sleep(&self) -> bool {
        self.awake.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)) == Ok(1)
    }

    /// Runs `sleep` with the calling thread on the home core, if there is one.
    pub fn sleep_at_home<T>(&self, sleep: impl FnOnce() -> T) -> T {
        let home = (self.core.load(Relaxed) as usize).checked_sub(1);
        set_batch(home.is_some());
        // One that is there already is likely to be woken there, and pinning costs 2% of a short task.
        home.filter(|home| *home < CpuSet::MAX_CPU && *home != sched_getcpu()).into_iter().for_each(pin);
        let woken = sleep();
        unpin();
        woken
    }

    /// For a large node, which has no home. While this is on, a worker that wakes preempts none of the node's threads.
    pub fn set_anywhere(&self, is_on: bool) {
        let (from, to) = if is_on { (0, u32::MAX) } else { (u32::MAX, 0) };
        let _ = self.core.compare_exchange(from, to, Relaxed, Relaxed);
    }
}

/// The node's side, for its own thread.
#[derive(Default)]
pub struct CoreClaim {
    /// Set while the node counts as busy.
    until: Option<Duration>,
    /// No two nodes of a network namespace can bind one core's name, and the kernel frees it when the node ends.
    name: Option<UnixDatagram>,
}

impl CoreClaim {
    /// Call this in every turn.
    pub fn update(&mut self, home: &HomeCore, now: Duration, is_busy: bool) {
        if is_busy && self.until.replace(now + LINGER).is_none() {
            set_batch(true);
            if let Some((core, name)) = claim_a_core() {
                home.core.store(core as u32 + 1, Relaxed);
                self.name = Some(name);
                pin(core);
            }
        } else if self.until.is_some_and(|until| now >= until) {
            home.core.store(0, Relaxed);
            *self = Self::default();
        }
    }

    /// Call this in every turn. While it is on, a busy node takes its core from its worker as soon as it wakes.
    #[inline]
    pub fn set_alert(&mut self, is_alert: bool) {
        if IS_ALERT.get() != is_alert && IS_BATCH.get() {
            change_alert(is_alert);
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
            if IS_ALERT.get() {
                change_alert(false);
            }
            change_policy(0, libc::SCHED_BATCH, libc::SCHED_OTHER);
            IS_BATCH.set(false);
        }
        _ => {}
    }
}

/// For a thread that `set_batch` has changed. A slice of zero is the default.
#[cold]
fn change_alert(is_alert: bool) {
    IS_ALERT.set(is_alert);
    let (policy, slice) =
        if is_alert { (libc::SCHED_OTHER, ALERT_SLICE) } else { (libc::SCHED_BATCH, Duration::ZERO) };
    // SAFETY: zeroes are a valid `sched_attr`, and the call only reads it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        (attributes.sched_policy, attributes.sched_runtime) = (policy as u32, slice.as_nanos() as u64);
        attributes.sched_nice = libc::getpriority(libc::PRIO_PROCESS, 0);
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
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
    // Containers cannot see each other's names, and would all take the first core. The kernel has spread them.
    let here = sched_getcpu().min(CpuSet::MAX_CPU);
    (here..CpuSet::MAX_CPU).chain(0..here).filter(|core| allowed.is_set(*core)).find_map(|core| {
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
    fn only_the_last_worker_to_sleep_calls_the_node() {
        let home = HomeCore::default();
        home.await_sleepers(2);
        assert_eq!([(); 3].map(|()| home.is_last_to_sleep()), [false, true, false]);
        assert!(!home.awaits_sleepers());
    }

    #[test]
    fn a_thread_is_pinned_only_for_a_while() {
        let allowed = sched_getaffinity(None).unwrap();
        let first = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
        let home = HomeCore { core: AtomicU32::new(first as u32 + 1), ..HomeCore::default() };
        pin(first);
        assert_eq!(sched_getcpu(), first);
        unpin();
        home.sleep_at_home(|| ());
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }

    #[test]
    fn an_alert_node_passes_its_slice_on_to_no_process_and_no_later_life() {
        let state = || {
            // SAFETY: zeroes are a valid `sched_attr`, and the call writes no more than its size.
            unsafe {
                let mut it: libc::sched_attr = std::mem::zeroed();
                libc::syscall(libc::SYS_sched_getattr, 0, &raw mut it, size_of_val(&it), 0);
                (policy(), it.sched_runtime)
            }
        };
        let (mut claim, before) = (CoreClaim::default(), state());
        claim.set_alert(true);
        assert_eq!(state(), before, "it is not busy");
        set_batch(true);
        let busy = state();
        claim.set_alert(true);
        assert_eq!(policy(), before.0);
        claim.set_alert(false);
        assert_eq!(state(), busy);
        claim.set_alert(true);
        assert_eq!(unconfined(state), before);
        claim.set_alert(true);
        drop(claim);
        assert_eq!(state(), before);
    }

    #[test]
    fn a_node_that_is_no_longer_busy_or_ends_gives_everything_back() {
        let freedom = || (policy(), sched_getaffinity(None).unwrap());
        let (home, mut claim, before) = (HomeCore::default(), CoreClaim::default(), freedom());
        claim.update(&home, Duration::ZERO, true);
        assert_ne!(policy(), libc::SCHED_OTHER);
        assert_eq!(unconfined(freedom), before);
        claim.update(&home, LINGER, false);
        assert_eq!((freedom(), home.core.load(Relaxed)), (before, 0));
        claim.update(&home, LINGER, true);
        drop(claim);
        assert_eq!(freedom(), before);
    }
}
