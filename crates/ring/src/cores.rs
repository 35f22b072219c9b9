//! Keeping a busy node that has one slot on one core. See journal/270-a-home-core.md.
//!
//! Its workers take turns, so one core serves them all, with warm caches and no interrupt between cores. The kernel
//! would wake each wherever it last ran, behind another node's work. So the node claims a home core, and a worker is
//! pinned there while it sleeps. No code of a task ever runs pinned.

use std::cell::Cell;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A claim is kept for this long after the node was last busy.
const LINGER: Duration = Duration::from_millis(200);

thread_local! {
    /// Whether a `CoreClaim` has changed this thread's policy.
    static ALLOWED: Cell<Option<CpuSet>> = const { Cell::new(None) };
    static IS_BATCH: Cell<bool> = const { Cell::new(false) };
}

/// The node's home core plus one, or zero for none. It lives in memory that the node shares with its workers.
#[repr(C)]
pub struct HomeCore(AtomicU32);

impl HomeCore {
    /// Runs `sleep` with the calling thread pinned to the home core, if there is one and it may use that.
    pub fn sleep_at_home<T>(&self, sleep: impl FnOnce() -> T) -> T {
        thread_local!(static ONCE: Cell<(bool, u32)> = const { Cell::new((false, 0)) });
        let now = self.0.load(Relaxed);
        if hopstep_protocol::x!("XWB", 0) == 1 && now > 0 && !ONCE.get().0 {
            change_policy(0, libc::SCHED_OTHER, libc::SCHED_BATCH);
            ONCE.set((true, ONCE.get().1));
        }
        if hopstep_protocol::x!("XSTAY", 0) == 1 && now > 0 {
            if ONCE.get().1 != now {
                let mut only = CpuSet::new();
                only.set(now as usize - 1);
                let _ = sched_setaffinity(None, &only);
                ONCE.set((ONCE.get().0, now));
            }
            return sleep();
        }
        let home = (self.0.load(Relaxed) as usize).checked_sub(1).filter(|core| *core < CpuSet::MAX_CPU);
        let Some((home, allowed)) = home.and_then(|home| Some((home, sched_getaffinity(None).ok()?))) else {
            return sleep();
        };
        let mut only = CpuSet::new();
        only.set(home);
        let is_pinned = allowed.is_set(home) && sched_setaffinity(None, &only).is_ok();
        let woken = sleep();
        if is_pinned {
            let _ = sched_setaffinity(None, &allowed);
        }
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
    /// Call this in every turn. A busy node also stops preempting its workers, so that each of its turns takes more.
    pub fn update(&mut self, home: &HomeCore, now: Duration, is_busy: bool) {
        if is_busy && self.until.replace(now + LINGER).is_none() {
            let claimed = claim_a_core();
            home.0.store(claimed.as_ref().map_or(0, |(core, _)| *core as u32 + 1), Relaxed);
            if let Some((core, _)) = claimed.as_ref().filter(|_| hopstep_protocol::x!("XNT", 0) == 1) {
                let mut only = CpuSet::new();
                only.set(*core);
                ALLOWED.set(sched_getaffinity(None).ok());
                let _ = sched_setaffinity(None, &only);
            }
            self.name = claimed.map(|(_, name)| name);
            IS_BATCH.set(change_policy(0, libc::SCHED_OTHER, libc::SCHED_BATCH));
        } else if self.until.is_some_and(|until| now >= until) {
            home.0.store(0, Relaxed);
            *self = Self::default();
            ALLOWED.take().iter().for_each(|it| _ = sched_setaffinity(None, it));
            if IS_BATCH.take() {
                change_policy(0, libc::SCHED_BATCH, libc::SCHED_OTHER);
            }
        }
    }
}

/// For starting a process, which would inherit a busy node's policy.
pub(crate) fn with_own_policy<T>(start: impl FnOnce() -> T) -> T {
    let was_batch = IS_BATCH.get() && change_policy(0, libc::SCHED_BATCH, libc::SCHED_OTHER);
    ALLOWED.take().iter().for_each(|it| _ = sched_setaffinity(None, it));
    let started = start();
    if was_batch {
        change_policy(0, libc::SCHED_OTHER, libc::SCHED_BATCH);
    }
    started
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
    fn a_thread_is_pinned_only_while_it_sleeps() {
        let allowed = sched_getaffinity(None).unwrap();
        let first = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
        let home = HomeCore(AtomicU32::new(first as u32 + 1));
        assert_eq!(home.sleep_at_home(|| sched_getaffinity(None).unwrap().count()), 1);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }

    #[test]
    fn a_node_that_is_no_longer_busy_gives_everything_back() {
        let (home, mut claim, before) = (HomeCore(AtomicU32::new(0)), CoreClaim::default(), policy());
        claim.update(&home, Duration::ZERO, true);
        assert_ne!(policy(), libc::SCHED_OTHER);
        assert_eq!(with_own_policy(policy), before);
        claim.update(&home, LINGER, false);
        assert_eq!((policy(), home.0.load(Relaxed)), (before, 0));
    }
}
