//! How much memory of its own a process has, together with all that it has started.

use std::fs::{self, File};
use std::io::Read;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// An exact size takes a walk of the page tables, so one look spends only this long on them.
const EXACT_FOR: Duration = Duration::from_millis(20);

/// A tree that may have changed by less than this is not measured again before its turn.
const LEAST_CHANGE_BYTES: u64 = 256 << 10;
const PAGE_BYTES: u64 = 4 << 10;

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
    /// Writing to a page that others have makes that its own, which shows only here.
    faults: u64,
    /// Of every kind.
    pages: u64,
}

/// A process's last exact size, and what `resident` said then.
#[derive(Clone, Copy)]
struct Exact {
    bytes: u64,
    resident: Resident,
    /// How many processes its tree had.
    members: usize,
    at: Instant,
}

#[derive(Default)]
pub struct Sizes {
    /// Each process that had no child at the last look, with its CPU time before that.
    childless: FxHashMap<i32, (Duration, Resident)>,
    exact: FxHashMap<i32, Exact>,
    /// The last id that the kernel had given out, at each of the last two looks. A process has its id before it is listed.
    last_pids: [Option<String>; 2],
}

pub type Residents = Vec<(i32, Resident)>;

impl Sizes {
    /// Each process with its descendants. One that has not run has neither grown nor forked, so it is not read again.
    pub fn trees(&mut self, pids: impl Iterator<Item = i32>) -> Vec<Residents> {
        let earlier = std::mem::take(&mut self.childless);
        let last_pid = fs::read_to_string("/proc/sys/kernel/ns_last_pid").ok();
        let none_has_forked = last_pid.is_some() && self.last_pids.iter().all(|it| *it == last_pid);
        self.last_pids = [self.last_pids[1].take(), last_pid];
        let tree_of = |pid| {
            let cpu = hopstep_ring::cpu_time_of(pid);
            let tree = match earlier.get(&pid) {
                Some(&(then, resident)) if Some(then) == cpu => vec![(pid, resident)],
                Some(&(_, then)) if none_has_forked => {
                    Vec::from_iter(resident_since(pid, then).map(|it| (pid, it)))
                }
                _ => with_descendants(pid),
            };
            if let (Some(cpu), &[(_, resident)]) = (cpu, &tree[..]) {
                self.childless.insert(pid, (cpu, resident));
            }
            tree
        };
        pids.map(tree_of).collect()
    }

    /// Measures again the trees that have changed most, and then those that were measured longest ago: one of
    /// them, unless memory `is_short`.
    ///
    /// A tree is measured whole, as a fork or an exit changes every member's part of the pages that they share.
    pub fn refine(&mut self, trees: Vec<&Residents>, is_short: bool) {
        let (began, old) = (Instant::now(), std::mem::take(&mut self.exact));
        let all = trees.iter().copied().flatten();
        self.exact = all.filter_map(|(pid, _)| Some((*pid, *old.get(pid)?))).collect();
        let rank = |tree: &Residents| {
            let change = |(pid, now): &(i32, Resident)| {
                let same = old.get(pid).filter(|it| it.members == tree.len());
                let then = same.map(|it| it.resident).unwrap_or_default();
                let sizes = now.private.abs_diff(then.private) + now.shared.abs_diff(then.shared);
                sizes.max(now.faults.abs_diff(then.faults) * PAGE_BYTES)
            };
            let at = tree.first().and_then(|(pid, _)| Some(old.get(pid)?.at));
            (tree.iter().map(change).sum::<u64>() / LEAST_CHANGE_BYTES, at)
        };
        let mut trees = Vec::from_iter(trees.into_iter().map(|tree| (rank(tree), tree)));
        trees.sort_by_key(|&((change, at), _)| (std::cmp::Reverse(change), at));
        let wanted = if is_short { trees.len() } else { trees.partition_point(|it| it.0.0 > 0) + 1 };
        for (index, (_, tree)) in trees.into_iter().enumerate() {
            // With no exact size, what a process shares would count against its task.
            let is_new = tree.iter().any(|(pid, _)| !old.contains_key(pid));
            if is_new || index < wanted && began.elapsed() < EXACT_FOR {
                let exact = |&(pid, resident)| {
                    Some((pid, Exact { bytes: proportional(pid)?, resident, members: tree.len(), at: began }))
                };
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
    read(pid, "stat").and_then(|stat| field(&stat, EXIT_SIGNAL_AFTER_NAME)) == Some(0)
}

fn field(stat: &str, after_name: usize) -> Option<u64> {
    stat.rsplit_once(") ")?.1.split(' ').nth(after_name)?.parse().ok()
}

/// These files have no size, so `fs::read` would take them in many small pieces.
fn read(pid: i32, file: &str) -> Option<String> {
    let mut bytes = Vec::with_capacity(PAGE_BYTES as usize);
    File::open(format!("/proc/{pid}/{file}")).ok()?.take(u64::MAX).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// The first figure of this name, in bytes.
fn figure(text: &str, name: &str) -> Option<u64> {
    let kibibytes = text.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

fn resident(pid: i32) -> Option<Resident> {
    resident_since(pid, Resident::default())
}

/// `status` takes the longer to read.
fn resident_since(pid: i32, then: Resident) -> Option<Resident> {
    const FAULTS_AFTER_NAME: usize = 7;
    const PAGES_AFTER_NAME: usize = 21;
    let stat = read(pid, "stat")?;
    let (faults, pages) = (field(&stat, FAULTS_AFTER_NAME)?, field(&stat, PAGES_AFTER_NAME)?);
    if pages > 0 && (faults, pages) == (then.faults, then.pages) {
        return Some(then);
    }
    let status = read(pid, "status")?;
    Some(Resident {
        private: figure(&status, "RssAnon:")?,
        shared: figure(&status, "RssShmem:")?,
        faults,
        pages,
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tree_that_may_have_changed_is_measured_out_of_its_turn() {
        let sleep = || std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let mut children = [sleep(), sleep()];
        let mut trees = children.each_ref().map(|it| vec![(it.id().cast_signed(), Resident::default())]);
        let mut sizes = Sizes::default();
        let mut measured = |trees: &[Residents; 2]| {
            let before = Instant::now();
            sizes.refine(trees.iter().collect(), false);
            trees.each_ref().map(|tree| sizes.exact[&tree[0].0].at >= before)
        };
        let mut found = Vec::from_iter((0..3).map(|_| measured(&trees)));
        trees[1][0].1.faults += LEAST_CHANGE_BYTES / PAGE_BYTES;
        let has_faulted = measured(&trees)[1];
        children.iter_mut().for_each(|child| drop(child.kill().and_then(|()| child.wait())));
        assert_eq!(found.remove(0), [true, true]);
        assert_eq!(found, [[true, false], [false, true]]);
        assert!(has_faulted);
    }
}
