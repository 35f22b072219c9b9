//! Measures the workers' memory and what the machine has left, on a thread of its own.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use hopstep_protocol::WorkerId;
use hopstep_runtime::MemoryUse;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sysinfo::System;
use tokio::sync::mpsc;

/// About as fast as tasks can fill memory. The next look comes before that could use up what is left.
const FILL_BYTES_PER_SECOND: f64 = 8e9;
const SHORTEST_GAP: Duration = Duration::from_millis(30);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// The gap is at least this many times as long as a look takes.
const IDLE_TO_BUSY: u32 = 20;
/// One part in this many of the machine is left to everything else.
const KEPT_FREE: u64 = 20;

pub type Pids = Arc<Mutex<FxHashMap<WorkerId, i32>>>;

/// The thread ends when the receiver is dropped.
pub fn watch(pids: Pids, limit: Option<u64>) -> io::Result<mpsc::Receiver<MemoryUse>> {
    let (sender, receiver) = mpsc::channel(1);
    let mut system = System::new();
    // The first report is there before any task, which may ask for more than the limit.
    let _ = sender.try_send(measure(&mut system, &[], limit));
    thread::Builder::new().name("hopstep-memory".into()).spawn(move || {
        loop {
            let (began, workers) = (Instant::now(), Vec::from_iter(pids.lock().clone()));
            let found = measure(&mut system, &workers, limit);
            let gap = Duration::from_secs_f64(found.left as f64 / FILL_BYTES_PER_SECOND);
            let gap = gap.clamp(SHORTEST_GAP, LONGEST_GAP).max(began.elapsed() * IDLE_TO_BUSY);
            if sender.blocking_send(found).is_err() {
                return;
            }
            thread::sleep(gap);
        }
    })?;
    Ok(receiver)
}

fn measure(system: &mut System, pids: &[(WorkerId, i32)], limit: Option<u64>) -> MemoryUse {
    system.refresh_memory();
    let (mut total, mut available) = (system.total_memory(), system.available_memory());
    if let Some(container) = system.cgroup_limits().filter(|it| it.total_memory < total) {
        total = container.total_memory;
        available = available.min(total.saturating_sub(container.rss));
    }
    let limit = limit.unwrap_or(total - total / KEPT_FREE);
    let with = |size: fn(i32) -> Option<u64>| {
        let workers: Vec<_> = pids.iter().filter_map(|&(id, pid)| Some((id, size(pid)?))).collect();
        let used = workers.iter().map(|(_, bytes)| bytes).sum();
        let left = limit.saturating_sub(used).min(available.saturating_sub(total / KEPT_FREE));
        MemoryUse { limit, used, left, workers }
    };
    let rough = with(resident);
    if rough.used < rough.left { rough } else { with(proportional) }
}

/// Quick, but it counts the pages that a worker shares with its fork server in full.
fn resident(pid: i32) -> Option<u64> {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = statm.split(' ').skip(1).filter_map(|count| count.parse::<u64>().ok());
    Some(pages.next()?.saturating_sub(pages.next()?) * rustix::param::page_size() as u64)
}

fn proportional(pid: i32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kibibytes = rollup.lines().find_map(|line| line.strip_prefix("Pss_Anon:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}
