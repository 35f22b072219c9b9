//! Measures the memory of the node and its workers, and what the machine has left, on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use hopstep_protocol::WorkerId;
use hopstep_runtime::MemoryUse;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::mpsc;

use crate::process_sizes::{Resident, Residents, Sizes, is_copy, own_resident, with_descendants};

/// About as fast as tasks can fill memory. The next look comes before that could use up what is left.
const FILL_BYTES_PER_SECOND: f64 = 8e9;
const SHORTEST_GAP: Duration = Duration::from_millis(30);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Up to the longest, the gap is at least this many times as long as a look takes.
const IDLE_TO_BUSY: u32 = 5;
/// One part in this many of the machine is left to everything else.
const KEPT_FREE: u64 = 20;
/// With less than one part in this many of the limit left, every size must be fresh.
const SHORT_BELOW: u64 = 8;

const COPY_ENDS_WITHIN: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub type Pids = Arc<Mutex<FxHashMap<WorkerId, i32>>>;

pub type Measurements = mpsc::Receiver<Look>;

pub struct Look {
    pub memory: MemoryUse,
    /// Half of what is left to everything else has gone too.
    pub is_machine_full: bool,
}

/// The bytes that tasks may use, unless the operator has `given` another number.
pub fn limit(given: Option<u64>) -> io::Result<u64> {
    Ok(Gauge::new(Arc::default(), given)?.measure(&[]).memory.limit)
}

/// The thread ends when the receiver is dropped.
pub fn watch(pids: Pids, in_files: Arc<AtomicU64>, limit: Option<u64>) -> io::Result<Measurements> {
    let (sender, receiver) = mpsc::channel(1);
    let mut gauge = Gauge::new(in_files, limit)?;
    // The first report is there before any task, which may ask for more than the limit.
    let _ = sender.try_send(gauge.measure(&[]));
    thread::Builder::new().name("hopstep-memory".into()).spawn(move || {
        loop {
            let (began, workers) = (Instant::now(), Vec::from_iter(pids.lock().clone()));
            let mut found = gauge.measure(&workers);
            // Processes that start or end during a look can be counted twice, and this one may end a task.
            if found.memory.left == 0 {
                hopstep_ring::trim_heap();
                end_copies(&workers);
                found = gauge.measure(&workers);
            }
            let gap = Duration::from_secs_f64(found.memory.left as f64 / FILL_BYTES_PER_SECOND);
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

struct Gauge {
    system: System,
    me: sysinfo::Pid,
    sizes: Sizes,
    /// The node's values in memory files.
    in_files: Arc<AtomicU64>,
    limit: Option<u64>,
}

impl Gauge {
    fn new(in_files: Arc<AtomicU64>, limit: Option<u64>) -> io::Result<Self> {
        let (mut system, me) =
            (System::new().map_err(io::Error::other)?, sysinfo::Pid::from_u32(std::process::id()));
        system.refresh_processes_specifics(
            ProcessesToUpdate::Some(&[me]),
            false,
            ProcessRefreshKind::nothing().without_tasks(),
        );
        Ok(Self { system, me, sizes: Sizes::default(), in_files, limit })
    }

    fn measure(&mut self, pids: &[(WorkerId, i32)]) -> Look {
        let Self { system, sizes, .. } = self;
        system.refresh_memory();
        let (mut total, mut available) = (system.total_memory(), system.available_memory());
        let in_files = self.in_files.load(Relaxed);
        // The least limit of this process's group and those above it, such as systemd's `MemoryMax=`.
        let group = system.process(self.me).and_then(sysinfo::Process::cgroup_limits);
        if let Some(group) = group.filter(|it| it.total_memory < total) {
            total = group.total_memory;
            available = available.min(total.saturating_sub(group.rss + in_files));
        }
        let (limit, own) = (self.limit.unwrap_or(total - total / KEPT_FREE), own_resident() + in_files);
        let trees: Vec<_> = pids.iter().map(|it| it.0).zip(sizes.trees(pids.iter().map(|it| it.1))).collect();
        let with = |size: &dyn Fn(i32, Resident) -> u64| {
            let sum = |tree: &Residents| tree.iter().map(|&(pid, resident)| size(pid, resident)).sum::<u64>();
            let workers: Vec<_> = trees.iter().map(|(id, tree)| (*id, sum(tree))).collect();
            let used = workers.iter().map(|(_, bytes)| bytes).sum();
            let left = limit.saturating_sub(used + own).min(available.saturating_sub(total / KEPT_FREE));
            let is_machine_full = available < total / KEPT_FREE / 2;
            Look { memory: MemoryUse { limit, used, left, workers }, is_machine_full }
        };
        let most = with(&|_, resident| resident.private + resident.shared).memory;
        if most.used < most.left {
            return with(&|_, resident| resident.private);
        }
        let is_short = with(&|pid, resident| sizes.estimate(pid, resident)).memory.left < limit / SHORT_BELOW;
        sizes.refine(trees.iter().map(|(_, tree)| tree).collect(), is_short);
        with(&|pid, resident| sizes.estimate(pid, resident))
    }
}
