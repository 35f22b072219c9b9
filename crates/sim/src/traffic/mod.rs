//! Placement under load: real runtimes on hundreds of machines, where forks, imports and large values take time.
//!
//! It has no debugger and checks no promise. It counts nodes, processes and copies, and times each job.

mod cluster;
mod machine;
mod program;
mod record;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::record::Record;

/// What is played. Times are in seconds from the start, unless they say otherwise.
#[derive(Clone, Debug, clap::Parser)]
pub struct Scenario {
    #[arg(long, default_value_t = 120)]
    pub nodes: usize,
    #[arg(long, default_value_t = 1)]
    pub slots: u32,
    #[arg(long, default_value_t = 16)]
    pub clients: usize,
    /// The clients take turns at being of each
    #[arg(long, default_value_t = 1)]
    pub services: usize,
    /// The share of the slots that the clients' jobs fill
    #[arg(long, default_value_t = 0.6)]
    pub load: f64,
    /// The load rises to that over so long
    #[arg(long, default_value_t = 0.0)]
    pub ramp_s: f64,
    /// How long each of a job's twelve leaves takes
    #[arg(long, default_value_t = 40.0)]
    pub leaf_ms: f64,
    /// Kestrel's jobs in place of those, whose fan-out and task times have heavy tails
    #[arg(long)]
    pub kestrel: bool,
    /// Its short tasks. `--load` does not count their packets
    #[arg(long, requires = "kestrel")]
    pub short: bool,
    /// What a packet costs a node's core, at each end
    #[arg(long, default_value_t = 0.0)]
    pub packet_us: f64,
    /// Each client's leaves read a value of this size
    #[arg(long, default_value_t = 0)]
    pub table_mb: usize,
    #[arg(long, default_value_t = 400.0)]
    pub mbit: f64,
    /// A node's link carries that both ways together, and costs a core while it does
    #[arg(long)]
    pub tunnel: bool,
    /// What a service's first process on a node takes to import its libraries
    #[arg(long, default_value_t = 0.0)]
    pub import_ms: f64,
    #[arg(long, default_value_t = 15.0)]
    pub fork_ms: f64,
    /// What a process's first task takes to load the client's own code
    #[arg(long, default_value_t = 0.0)]
    pub load_ms: f64,
    /// Every fourth machine takes this many times as long for everything
    #[arg(long, default_value_t = 1.0)]
    pub slowdown: f64,
    #[arg(long, default_value_t = 30)]
    pub seconds: u64,
    /// When one of the three zones is lost
    #[arg(long)]
    pub cut: Option<u64>,
    /// When its nodes start again
    #[arg(long)]
    pub back: Option<u64>,
    /// When a tenth of the nodes are lost, and cold ones take their places
    #[arg(long)]
    pub spot: Option<u64>,
    /// When every client is replaced by one with new code
    #[arg(long)]
    pub deploy: Option<u64>,
    /// How long that takes, as they take turns
    #[arg(long, default_value_t = 0.0)]
    pub deploy_s: f64,
    /// When one more client launches a batch, of another service
    #[arg(long)]
    pub batch: Option<u64>,
    /// So many others, each of a user of its own, have launched one at the start
    #[arg(long, default_value_t = 0)]
    pub rivals: usize,
    /// How many seconds of the whole cluster that is
    #[arg(long, default_value_t = 8.0)]
    pub batch_s: f64,
    #[arg(long, default_value_t = 500.0)]
    pub batch_task_ms: f64,
    /// Its tasks sleep, as those of Kestrel's batch do
    #[arg(long, conflicts_with = "nested")]
    pub batch_sleeps: bool,
    /// A task launches it
    #[arg(long)]
    pub nested: bool,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The seconds in each row that is printed
    #[arg(long, default_value = "5")]
    pub row_s: std::num::NonZeroUsize,
}

impl Scenario {
    pub fn play(&self) -> Record {
        cluster::Cluster::new(self.clone()).run()
    }

    fn on_link(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit)
    }
}

fn millis(count: f64) -> Duration {
    Duration::from_secs_f64(count / 1000.0)
}
