//! How much memory of its own a process has, together with all that it has started.

use std::fs;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// An exact size takes a walk of the page tables, so one look spends only this long on them.
const EXACT_FOR: Duration = Duration::from_millis(20);

/// A process's last exact size, and what `resident` said then.
#[derive(Clone, Copy)]
struct Exact {
    bytes: u64,
    resident: u64,
    at: Instant,
}

#[derive(Default)]
pub struct Sizes {
    exact: FxHashMap<i32, Exact>,
}

/// Each process with its resident size, which counts in full the pages that it shares with its parent.
pub type Residents = Vec<(i32, u64)>;

impl Sizes {
    /// Measures again the trees that have changed most, and then those that were measured longest ago.
    ///
    /// A tree is measured whole, as a fork or an exit changes every member's part of the pages that they share.
    pub fn refine(&mut self, mut trees: Vec<&Residents>) {
        let (began, old) = (Instant::now(), std::mem::take(&mut self.exact));
        let all = trees.iter().copied().flatten();
        self.exact = all.filter_map(|(pid, _)| Some((*pid, *old.get(pid)?))).collect();
        trees.sort_by_cached_key(|tree| {
            let change = |(pid, now): &(i32, u64)| old.get(pid).map_or(*now, |it| now.abs_diff(it.resident));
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

    /// What it has gained or lost since it was measured is taken to be its own.
    pub fn estimate(&self, pid: i32, resident: u64) -> u64 {
        self.exact.get(&pid).map_or(0, |exact| (exact.bytes + resident).saturating_sub(exact.resident))
    }
}

pub fn with_descendants(pid: i32) -> Residents {
    let statm = |pid| fs::read_to_string(format!("/proc/{pid}/statm")).ok();
    let (mut unvisited, mut found) = (vec![(pid, None)], Vec::new());
    while let Some((pid, parent)) = unvisited.pop() {
        // Between `vfork` and `exec` a child is in its parent's memory, and shows that as its own.
        let own = statm(pid).filter(|own| parent.and_then(statm).as_ref() != Some(own));
        found.extend(own.and_then(|own| resident(&own)).map(|bytes| (pid, bytes)));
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
    fs::read_to_string("/proc/self/statm").ok().and_then(|statm| resident(&statm)).unwrap_or(0)
}

/// Unlike any forked or spawned process, a debugger's copy of a worker sends no signal when it ends.
pub fn is_copy(pid: i32) -> bool {
    const EXIT_SIGNAL_AFTER_NAME: usize = 35;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(EXIT_SIGNAL_AFTER_NAME)) == Some("0")
}

fn resident(statm: &str) -> Option<u64> {
    let mut pages = statm.split(' ').skip(1).filter_map(|count| count.parse::<u64>().ok());
    Some(pages.next()?.saturating_sub(pages.next()?) * rustix::param::page_size() as u64)
}

fn proportional(pid: i32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kibibytes = rollup.lines().find_map(|line| line.strip_prefix("Pss_Anon:")?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}
