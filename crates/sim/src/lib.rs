//! The real runtime, agent and session engine under seeded faults, in simulated time.
//!
//! Everything around them is a small model: channels (`net`), the control group (`control`), Python
//! processes and their tracers (`worker`), and the people who debug (`engineer`). A seed makes a `plan` of
//! jobs whose every value can be checked, and the `oracle` holds what happens against the promises.

/// Prints a line of the trace, if one was asked for.
macro_rules! trace {
    ($cx:expr, $($format:tt)+) => {
        if $cx.tracing {
            $crate::trace::print($cx.now, &format!($($format)+));
        }
    };
}

#[cfg(test)]
mod actors;
mod context;
mod control;
mod engineer;
mod faults;
pub mod fleet;
mod generate;
mod host;
mod net;
mod oracle;
mod plan;
#[cfg(test)]
mod scenes;
mod trace;
pub mod traffic;
mod value;
mod worker;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

/// Seeds from here on are storms: deep jobs, in which the tasks above a stop fail again and again.
pub const FIRST_STORM: u64 = 1_000_000_000;
/// Seeds from here on have three zones, and most of their faults strike a whole one.
pub const FIRST_ZONED: u64 = 4_000_000_000;
/// Seeds from here on have no faults, but close races and deadlines, and rings of waits.
pub const FIRST_TIMED: u64 = 5_000_000_000;
/// Seeds from here on are of each of those kinds in turn, and their tasks have the option `deadline`.
pub const FIRST_DUE: u64 = 10_000_000_000;

/// How often each thing of note happened, which shows that the checks had something to check.
pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Debug)]
pub struct Violation {
    pub seed: u64,
    /// The promise that was broken. It is the same text for every seed.
    pub rule: &'static str,
    pub detail: String,
    /// How many events led to it: the fewer, the shorter its trace.
    pub events: u64,
}

#[derive(Default)]
pub struct Report {
    pub counts: Counts,
    /// In the order of their seeds.
    pub violations: Vec<Violation>,
}

/// Runs one seed. With `tracing`, it prints the plan and every message.
pub fn run(seed: u64, tracing: bool) -> Result<Counts, Violation> {
    let mut world = world::World::new(seed, tracing);
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.run())) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        world.cx.oracle.broken("nothing panics", text.into());
    }
    match world.cx.oracle.violation {
        Some((rule, detail)) => Err(Violation { seed, rule, detail, events: world.events }),
        None => Ok(world.cx.oracle.counts),
    }
}

/// Runs these seeds on every core.
pub fn run_all(seeds: Range<u64>) -> Report {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(Report::default()));
    let next = || seeds.lock().expect("no seed runs under the lock").next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(outcome) = next().map(|seed| run(seed, false)) {
                    report.lock().expect("no seed runs under the lock").add(outcome);
                }
            });
        }
    });
    let mut report = report.into_inner().expect("no seed runs under the lock");
    report.violations.sort_by_key(|violation| violation.seed);
    report
}

impl Report {
    fn add(&mut self, outcome: Result<Counts, Violation>) {
        match outcome {
            Ok(counts) => counts.into_iter().for_each(|(what, n)| *self.counts.entry(what).or_default() += n),
            Err(violation) => self.violations.push(violation),
        }
    }
}
