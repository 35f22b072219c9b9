//! Runs many seeds, replays one, or measures a large cluster.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use hopstep_sim::Violation;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run many seeds, on every core
    Run {
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many of the shortest failures to show for each rule
        #[arg(long, default_value_t = 4)]
        examples: usize,
    },
    /// Print the plan and every message of one seed
    Replay { seed: u64 },
    /// Measure Kestrel on this many nodes (10,000 need about 25 GiB)
    Fleet {
        #[arg(value_parser = clap::value_parser!(u16).range(2..))]
        nodes: u16,
    },
    /// Count the nodes, processes and copies that placement takes, and time the jobs
    Traffic(Box<hopstep_sim::traffic::Scenario>),
}

fn main() -> ExitCode {
    let command = Command::parse();
    let examples = if let Command::Run { examples, .. } = command { examples } else { 1 };
    let violations = match command {
        Command::Replay { seed } => hopstep_sim::run(seed, true).err().into_iter().collect(),
        Command::Fleet { nodes } => {
            let broken = hopstep_sim::fleet::run(nodes.into());
            broken.map(|(rule, detail)| Violation { seed: 0, rule, detail, events: 0 }).into_iter().collect()
        }
        Command::Traffic(scenario) => {
            print!("{}", scenario.play());
            Vec::new()
        }
        Command::Run { seeds, from, .. } => {
            let report = hopstep_sim::run_all(from..from.saturating_add(seeds));
            report.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            println!("{} of {seeds} seeds broke a promise", report.violations.len());
            report.violations
        }
    };
    show(&violations, examples);
    ExitCode::from(u8::from(!violations.is_empty()))
}

fn show(violations: &[Violation], examples: usize) {
    let mut by_rule: BTreeMap<_, Vec<_>> = BTreeMap::new();
    violations.iter().for_each(|violation| by_rule.entry(violation.rule).or_default().push(violation));
    for (rule, mut group) in by_rule {
        println!("BROKEN: {rule} ({} seeds, the first {})", group.len(), group[0].seed);
        group.sort_by_key(|violation| violation.events);
        for Violation { seed, detail, events, .. } in group.into_iter().take(examples) {
            println!("  seed {seed}, after {events} events: {detail}");
        }
    }
}
