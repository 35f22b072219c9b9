//! Whether threads may stay tied to their core while they run tasks, and the thread that ends such stays.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{Pid, sched_getaffinity, sched_setaffinity};

use super::core_pin::{self, CorePin};

/// A worker is quick while its slot changes hands this many times in `QUICK_TIME`.
const QUICK_TURNS: u32 = 32;
const QUICK_TIME: Duration = Duration::from_millis(32);
/// A turn, or an idle time, that lasts from one tick to the next ends every stay.
const TICK: Duration = Duration::from_millis(20);
/// So does this many ticks, for the sake of threads that native code has started.
const MOST_TICKS: u32 = 25;

static TURNS: AtomicU32 = AtomicU32::new(0);
static IS_QUICK: AtomicBool = AtomicBool::new(false);
static STAYS: LazyLock<Mutex<Stays>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Stays {
    /// When `TURNS` was last a multiple of `QUICK_TURNS`.
    counted: Option<Instant>,
    core_pins: Vec<Arc<CorePin>>,
    minder: Option<Thread>,
}

/// A task starts or resumes. Says whether the worker is quick.
pub fn count_turn() -> bool {
    if TURNS.fetch_add(1, Relaxed).is_multiple_of(QUICK_TURNS) {
        let now = Instant::now();
        let mut stays = STAYS.lock();
        let is_quick = stays.counted.replace(now).is_some_and(|before| now - before < QUICK_TIME);
        if is_quick && stays.minder.is_none() {
            stays.minder = start_minder();
        }
        IS_QUICK.store(is_quick && stays.minder.is_some(), Relaxed);
    }
    IS_QUICK.load(Relaxed)
}

/// Sees that the pin's stay ends.
pub fn mind(core_pin: Arc<CorePin>) {
    let mut stays = STAYS.lock();
    stays.core_pins.push(core_pin);
    stays.minder.iter().for_each(Thread::unpark);
}

fn start_minder() -> Option<Thread> {
    core_pin::untie();
    let minder = thread::Builder::new().name("hopstep-pace".into()).spawn(end_stays);
    minder.ok().map(|minder| minder.thread().clone())
}

fn end_stays() {
    loop {
        while STAYS.lock().core_pins.is_empty() {
            thread::park();
        }
        for _ in 0..MOST_TICKS {
            let turns = TURNS.load(Relaxed);
            thread::sleep(TICK);
            if TURNS.load(Relaxed) == turns {
                IS_QUICK.store(false, Relaxed);
                break;
            }
        }
        let core_pins = std::mem::take(&mut STAYS.lock().core_pins);
        core_pins.iter().for_each(|core_pin| core_pin.end_stay());
        threads().for_each(free_if_later_owner);
    }
}

/// A thread that native code starts during a stay inherits its one core and its policy.
fn free_if_later_owner(thread: Pid) {
    if sched_getaffinity(Some(thread)).is_ok_and(|its| its.count() == 1)
        && !STAYS.lock().core_pins.iter().any(|core_pin| core_pin.thread == thread)
        && hopstep_ring::change_policy(thread.as_raw_pid(), libc::SCHED_BATCH, libc::SCHED_OTHER)
    {
        let _ = sched_getaffinity(None).and_then(|all| sched_setaffinity(Some(thread), &all));
    }
}

fn threads() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}
