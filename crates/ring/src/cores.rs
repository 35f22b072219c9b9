//! Keeping a node's processes on the cores that run its tasks.
//!
//! On a machine with no idle core, the kernel wakes a process where it last ran. Left there, it queues behind
//! another node's work while its own node's core runs dry. So a worker that has tasks queued marks its core, and the
//! node and its other workers move to a marked one before they sleep. Nothing stays tied, so no task can tell.

use std::fs;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopstep_protocol::x;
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
    home_count: AtomicU32,
    homes: [std::sync::atomic::AtomicU8; CORES],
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
        if x!("XHOME", 0) != 0 || x!("XNOJOIN", 0) != 0 || self.is_crowded.load(Relaxed) == 0 || self.is_marked(sched_getcpu()) {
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

fn only(core: usize) -> CpuSet {
    let mut only = CpuSet::new();
    only.set(core);
    only
}

fn set_batch(is_batch: bool) {
    let policy = if is_batch { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
    // SAFETY: the pointer is to a live value.
    unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
}

#[derive(Default)]
pub struct Homes {
    claims: Vec<std::os::unix::net::UnixDatagram>,
    allowed: CpuSet,
    is_busy: bool,
    next: Duration,
}

impl Homes {
    pub fn update(&mut self, cores: &Cores, now: Duration, is_busy: bool, slots: u32) {
        use std::os::linux::net::SocketAddrExt;
        if is_busy {
            self.next = now + Duration::from_millis(200);
        }
        let is_busy = now < self.next;
        if std::mem::replace(&mut self.is_busy, is_busy) == is_busy {
            return;
        }
        if x!("XNODEBATCH", 0) != 0 {
            set_batch(is_busy);
        }
        if !is_busy {
            cores.home_count.store(0, Relaxed);
            self.claims.clear();
            let _ = sched_setaffinity(None, &self.allowed);
            return;
        }
        self.allowed = sched_getaffinity(None).unwrap();
        for core in (0..CORES).filter(|core| self.allowed.is_set(*core)) {
            let name = std::os::unix::net::SocketAddr::from_abstract_name(format!("hopstep-core-{core}")).unwrap();
            if self.claims.len() < slots as usize && let Ok(claim) = std::os::unix::net::UnixDatagram::bind_addr(&name) {
                cores.homes[self.claims.len()].store(core as u8, Relaxed);
                self.claims.push(claim);
            }
        }
        cores.home_count.store(self.claims.len() as u32, Relaxed);
        if x!("XNODETIE", 0) != 0 && self.claims.len() == 1 {
            let _ = sched_setaffinity(None, &only(cores.homes[0].load(Relaxed).into()));
        }
    }
}

thread_local! {
    static STATE: std::cell::Cell<(bool, Option<usize>)> = const { std::cell::Cell::new((false, None)) };
    static ALLOWED: CpuSet = sched_getaffinity(None).unwrap();
}

impl Cores {
    pub fn before_sleep(&self, place: usize, is_parent: bool) {
        let (count, (was_batch, tie)) = (self.home_count.load(Relaxed) as usize, STATE.get());
        let allowed = ALLOWED.with(|it| *it);
        let is_batch = count > 0 && (x!("XBATCH", 0) == 1 || x!("XBATCH", 0) == 2 && is_parent);
        if is_batch != was_batch {
            set_batch(is_batch);
        }
        let ties = count > 0 && (x!("XHOME", 0) == 1 && (count == 1 || is_parent) || x!("XHOME", 0) == 2 && is_parent || x!("XHOME", 0) == 3);
        let home = ties.then(|| usize::from(self.homes[place % count].load(Relaxed)));
        if home != tie {
            let _ = sched_setaffinity(None, &home.map_or(allowed, only));
        }
        STATE.set((is_batch, home));
    }

    pub fn after_sleep(&self) {
        if let (is_batch, Some(_)) = STATE.get() && x!("XSTAY", 0) == 0 {
            let _ = ALLOWED.with(|it| sched_setaffinity(None, it));
            STATE.set((is_batch, None));
        }
    }
}
