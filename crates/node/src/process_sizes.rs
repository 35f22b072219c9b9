//! How much memory of its own a process has, together with all that it has started.

use std::fs;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// An exact size takes a walk of the page tables, so one look spends only this long on them.
const EXACT_FOR: Duration = Duration::from_millis(20);

/// Shared memory under this size is not looked into. A worker's rings are such.
const LEAST_SHARED_BYTES: u64 = 4 << 20;
/// What `smaps` calls the memory that a program can share.
const SHARED_NAMES: [&str; 5] = [" /dev/zero", " /dev/shm/", " /SYSV", " /memfd:", " [anon_shmem:"];

/// What is quick to learn of a process. It counts in full the pages that others have too.
#[derive(Clone, Copy, Default)]
pub struct Resident {
    pub private: u64,
    /// With the node's values that it has read.
    pub shared: u64,
}

/// A process's last exact size, and what `resident` said then.
#[derive(Clone, Copy)]
struct Exact {
    bytes: u64,
    resident: Resident,
    at: Instant,
}

#[derive(Default)]
pub struct Sizes {
    /// Each process that had no child at the last look, with its CPU time before that.
    childless: FxHashMap<i32, (Duration, Resident)>,
    exact: FxHashMap<i32, Exact>,
}

pub type Residents = Vec<(i32, Resident)>;

impl Sizes {
    /// Each process with its descendants. One that has not run has neither grown nor forked, so it is not read again.
    pub fn trees(&mut self, pids: impl Iterator<Item = i32>) -> Vec<Residents> {
        let earlier = std::mem::take(&mut self.childless);
        let tree_of = |pid| {
            let cpu = hopstep_ring::cpu_time_of(pid);
            let same = earlier.get(&pid).filter(|(then, _)| Some(*then) == cpu);
            let tree = same.map_or_else(|| with_descendants(pid), |(_, resident)| vec![(pid, *resident)]);
            if let (Some(cpu), &[(_, resident)]) = (cpu, &tree[..]) {
                self.childless.insert(pid, (cpu, resident));
            }
            tree
        };
        pids.map(tree_of).collect()
    }

    /// Measures again the trees that have changed most, and then those that were measured longest ago.
    ///
    /// A tree is measured whole, as a fork or an exit changes every member's part of the pages that they share.
    pub fn refine(&mut self, mut trees: Vec<&Residents>) {
        let (began, old) = (Instant::now(), std::mem::take(&mut self.exact));
        let all = trees.iter().copied().flatten();
        self.exact = all.filter_map(|(pid, _)| Some((*pid, *old.get(pid)?))).collect();
        trees.sort_by_cached_key(|tree| {
            let change = |(pid, now): &(i32, Resident)| {
                let then = old.get(pid).map(|it| it.resident).unwrap_or_default();
                now.private.abs_diff(then.private) + now.shared.abs_diff(then.shared)
            };
            let at = tree.first().and_then(|(pid, _)| Some(old.get(pid)?.at));
            (std::cmp::Reverse(tree.iter().map(change).sum::<u64>() >> 20), at)
        });
        for tree in trees {
            // With no exact size, what a process shares would count against its task.
            if tree.iter().any(|(pid, _)| !old.contains_key(pid)) || began.elapsed() < EXACT_FOR {
                let exact =
                    |&(pid, resident)| Some((pid, Exact { bytes: proportional(pid)?, resident, at: began }));
                self.exact.extend(tree.iter().filter_map(exact));
            }
        }
    }

    /// The private pages that it has gained or lost since it was measured are taken to be its own.
    pub fn estimate(&self, pid: i32, now: Resident) -> u64 {
        self.exact.get(&pid).map_or(0, |it| (it.bytes + now.private).saturating_sub(it.resident.private))
    }
}

pub fn with_descendants(pid: i32) -> Residents {
    let statm = |pid| fs::read_to_string(format!("/proc/{pid}/statm")).ok();
    let (mut unvisited, mut found) = (vec![(pid, None)], Vec::new());
    while let Some((pid, parent)) = unvisited.pop() {
        // Between `vfork` and `exec` a child is in its parent's memory, and shows that as its own.
        let is_apart = parent.and_then(statm).is_none_or(|its| statm(pid) != Some(its));
        found.extend(resident(pid).filter(|_| is_apart).map(|resident| (pid, resident)));
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            unvisited
                .extend(children.split_whitespace().filter_map(|it| Some((it.parse().ok()?, Some(pid)))));
        }
    }
    found
}

/// This process's heap and stacks.
pub fn own_resident() -> u64 {
    resident(std::process::id().cast_signed()).map_or(0, |it| it.private)
}

/// Unlike any forked or spawned process, a debugger's copy of a worker sends no signal when it ends.
pub fn is_copy(pid: i32) -> bool {
    const EXIT_SIGNAL_AFTER_NAME: usize = 35;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(EXIT_SIGNAL_AFTER_NAME)) == Some("0")
}

fn read(pid: i32, file: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).ok()?).into_owned())
}

/// The first figure of this name, in bytes.
fn figure(text: &str, name: &str) -> Option<u64> {
    let kibibytes = text.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

fn resident(pid: i32) -> Option<Resident> {
    let status = read(pid, "status")?;
    Some(Resident { private: figure(&status, "RssAnon:")?, shared: figure(&status, "RssShmem:")? })
}

fn proportional(pid: i32) -> Option<u64> {
    let rollup = read(pid, "smaps_rollup")?;
    let shares_much = figure(&rollup, "Pss_Shmem:")? >= LEAST_SHARED_BYTES;
    Some(figure(&rollup, "Pss_Anon:")? + if shares_much { own_shared(&read(pid, "smaps")?) } else { 0 })
}

/// The node's values are left out, as the node counts those. Workers map them privately.
/// So is what a process can only read, as ending it would not free that.
fn own_shared(smaps: &str) -> u64 {
    let mut counts = false;
    let of_line = |line: &str| {
        let mut words = line.split(' ');
        if !words.next()?.ends_with(':') {
            counts = matches!(words.next()?.as_bytes(), [_, b'w', _, b's'])
                && SHARED_NAMES.iter().any(|name| line.contains(name));
        }
        figure(line, "Pss:").filter(|_| counts)
    };
    smaps.lines().filter_map(of_line).sum()
}
