//! Whether threads may stay tied to their core while they run tasks, and the thread that ends such stays.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{Pid, sched_getaffinity, sched_setaffinity};

use super::leash::{self, Leash};

/// A worker is brisk while its slot changes hands this many times in `BRISK_TIME`.
const BRISK_TURNS: u32 = 32;
const BRISK_TIME: Duration = Duration::from_millis(32);
/// A turn, or an idle time, that lasts from one tick to the next ends every stay.
const TICK: Duration = Duration::from_millis(20);
/// So does this many ticks, for the sake of threads that native code has started.
const MOST_TICKS: u32 = 25;

static TURNS: AtomicU32 = AtomicU32::new(0);
static IS_BRISK: AtomicBool = AtomicBool::new(false);
static STAYS: LazyLock<Mutex<Stays>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Stays {
    /// When `TURNS` was last a multiple of `BRISK_TURNS`.
    counted: Option<Instant>,
    leashes: Vec<Arc<Leash>>,
    minder: Option<Thread>,
}

/// A task starts or resumes. Says whether the worker is brisk.
pub fn count_turn() -> bool {
    if TURNS.fetch_add(1, Relaxed).is_multiple_of(BRISK_TURNS) {
        let now = Instant::now();
        let mut stays = STAYS.lock();
        let is_brisk = stays.counted.replace(now).is_some_and(|before| now - before < BRISK_TIME);
        if is_brisk && stays.minder.is_none() {
            stays.minder = start_minder();
        }
        IS_BRISK.store(is_brisk && stays.minder.is_some(), Relaxed);
    }
    IS_BRISK.load(Relaxed)
}

/// Sees that the leash's stay ends.
pub fn mind(leash: Arc<Leash>) {
    let mut stays = STAYS.lock();
    stays.leashes.push(leash);
    stays.minder.iter().for_each(Thread::unpark);
}

fn start_minder() -> Option<Thread> {
    leash::untie();
    let minder = thread::Builder::new().name("hopstep-pace".into()).spawn(end_stays);
    minder.ok().map(|minder| minder.thread().clone())
}

fn end_stays() {
    loop {
        while STAYS.lock().leashes.is_empty() {
            thread::park();
        }
        for _ in 0..MOST_TICKS {
            let turns = TURNS.load(Relaxed);
            thread::sleep(TICK);
            if TURNS.load(Relaxed) == turns {
                IS_BRISK.store(false, Relaxed);
                break;
            }
        }
        let leashes = std::mem::take(&mut STAYS.lock().leashes);
        leashes.iter().for_each(|leash| leash.end_stay());
        threads().for_each(free_if_heir);
    }
}

/// A thread that native code starts during a stay inherits its one core and its policy.
fn free_if_heir(thread: Pid) {
    if sched_getaffinity(Some(thread)).is_ok_and(|its| its.count() == 1)
        && !STAYS.lock().leashes.iter().any(|leash| leash.thread == thread)
        && leash::change_policy(thread, libc::SCHED_BATCH, libc::SCHED_OTHER)
    {
        let _ = sched_getaffinity(None).and_then(|all| sched_setaffinity(Some(thread), &all));
    }
}

fn threads() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}
