//! Measures the workers' memory and what the machine has left, on a thread of its own.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use hopstep_protocol::WorkerId;
use hopstep_runtime::MemoryUse;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use sysinfo::System;
use tokio::sync::mpsc;

use crate::process_sizes::{Residents, Sizes, is_copy, with_descendants};

/// About as fast as tasks can fill memory. The next look comes before that could use up what is left.
const FILL_BYTES_PER_SECOND: f64 = 8e9;
const SHORTEST_GAP: Duration = Duration::from_millis(30);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Up to the longest, the gap is at least this many times as long as a look takes.
const IDLE_TO_BUSY: u32 = 5;
/// One part in this many of the machine is left to everything else.
const KEPT_FREE: u64 = 20;

const COPY_ENDS_WITHIN: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub type Pids = Arc<Mutex<FxHashMap<WorkerId, i32>>>;

pub type Measurements = mpsc::Receiver<MemoryUse>;

/// The thread ends when the receiver is dropped.
pub fn watch(pids: Pids, limit: Option<u64>) -> io::Result<Measurements> {
    let (sender, receiver) = mpsc::channel(1);
    let (mut system, mut sizes) = (System::new(), Sizes::default());
    // The first report is there before any task, which may ask for more than the limit.
    let _ = sender.try_send(measure(&mut system, &mut sizes, &[], limit));
    thread::Builder::new().name("hopstep-memory".into()).spawn(move || {
        loop {
            let (began, workers) = (Instant::now(), Vec::from_iter(pids.lock().clone()));
            let mut found = measure(&mut system, &mut sizes, &workers, limit);
            // Processes that start or end during a look can be counted twice, and this one may end a task.
            if found.left == 0 {
                end_copies(&workers);
                found = measure(&mut system, &mut sizes, &workers, limit);
            }
            let gap = Duration::from_secs_f64(found.left as f64 / FILL_BYTES_PER_SECOND);
            let gap = gap.max(began.elapsed() * IDLE_TO_BUSY).clamp(SHORTEST_GAP, LONGEST_GAP);
            if sender.blocking_send(found).is_err() {
                return;
            }
            thread::sleep(gap);
        }
    })?;
    Ok(receiver)
}

/// The copies in which a debugger evaluates go before any task does.
fn end_copies(workers: &[(WorkerId, i32)]) {
    let all = workers.iter().flat_map(|(_, pid)| with_descendants(*pid)).map(|(pid, _)| pid);
    for copy in all.filter(|pid| is_copy(*pid)).filter_map(Pid::from_raw) {
        let Ok(process) = pidfd_open(copy, PidfdFlags::empty()) else { continue };
        let _ = pidfd_send_signal(&process, Signal::KILL);
        let _ = poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&COPY_ENDS_WITHIN));
    }
}

fn measure(
    system: &mut System,
    sizes: &mut Sizes,
    pids: &[(WorkerId, i32)],
    limit: Option<u64>,
) -> MemoryUse {
    system.refresh_memory();
    let (mut total, mut available) = (system.total_memory(), system.available_memory());
    if let Some(container) = system.cgroup_limits().filter(|it| it.total_memory < total) {
        total = container.total_memory;
        available = available.min(total.saturating_sub(container.rss));
    }
    let limit = limit.unwrap_or(total - total / KEPT_FREE);
    let trees: Vec<_> = pids.iter().map(|&(id, pid)| (id, with_descendants(pid))).collect();
    let with = |size: &dyn Fn(i32, u64) -> u64| {
        let sum = |tree: &Residents| tree.iter().map(|&(pid, resident)| size(pid, resident)).sum::<u64>();
        let workers: Vec<_> = trees.iter().map(|(id, tree)| (*id, sum(tree))).collect();
        let used = workers.iter().map(|(_, bytes)| bytes).sum();
        let left = limit.saturating_sub(used).min(available.saturating_sub(total / KEPT_FREE));
        MemoryUse { limit, used, left, workers }
    };
    let rough = with(&|_, resident| resident);
    if rough.used < rough.left {
        return rough;
    }
    sizes.refine(trees.iter().map(|(_, tree)| tree).collect());
    with(&|pid, resident| sizes.estimate(pid, resident))
}
