//! The command line.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use hopstep_net::NodeAddress;
use hopstep_protocol::Member;

use crate::cancel::CancelArgs;
use crate::drain::DrainArgs;
use crate::failures::FailuresArgs;
use crate::stack::StackArgs;
use crate::top::TopArgs;

const MAX_LOCAL_NODES: i64 = 10_000;
const MAX_SLOTS: i64 = Member::MAX_SLOTS as i64;
const MAX_NAME_BYTES: usize = 64;

/// A debugger that steps across machines, and the task runtime under it
#[derive(Parser)]
#[command(name = "hopstep", version)]
pub struct Cli {
    /// The cluster's cluster.json [default: $HOPSTEP_CLUSTER]
    #[arg(long, global = true, value_name = "FILE", display_order = 100)]
    pub cluster: Option<PathBuf>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or restart those of its nodes that are down
    Up(UpArgs),
    /// Stop a cluster that `up` started. Its saved jobs stay on disk
    Down(DownArgs),
    /// Show each node, and whether it is up or lost
    Status(StatusArgs),
    /// Show what the cluster is doing, and for whom
    Top(TopArgs),
    /// List the live actors
    Actors(crate::actors::ActorsArgs),
    /// Show where a running task is, or each task of a job, without stopping it
    Stack(StackArgs),
    /// Show what a task or a job has lately printed and logged
    Logs(crate::logs::LogsArgs),
    /// Serve a web view of the cluster, its jobs and its failures, on this machine
    #[cfg(feature = "debugger")]
    Web(crate::web::WebArgs),
    /// List recent failed tasks, where each error began
    Failures(FailuresArgs),
    /// End jobs and all their tasks, for good
    Cancel(CancelArgs),
    /// Run failed or cancelled saved jobs again, each as a new job, and print the new ids
    Retry(crate::retry::RetryArgs),
    /// Run one node, on a real machine
    Node(Box<NodeArgs>),
    /// Let a node finish its work and leave, and wait for that
    Drain(DrainArgs),
    /// Go on saving without the voters that did not come back after a stop
    Recover(crate::recover::RecoverArgs),
    /// Copy the saved jobs of a running cluster to a file
    Backup(crate::backup::BackupArgs),
    /// Make the data folder of a new cluster's first node from a backup
    Restore(crate::backup::RestoreArgs),
    /// Create a cluster's credentials, and issue or revoke an engineer's
    #[command(subcommand)]
    Credentials(CredentialsAction),
    #[cfg(feature = "debugger")]
    Debug(hopstep_terminal::DebugArgs),
    #[cfg(feature = "debugger")]
    Dap(hopstep_dap::DapArgs),
    #[cfg(feature = "debugger")]
    Jobs(hopstep_terminal::JobsArgs),
    /// List the saved jobs that are still kept
    #[cfg(not(feature = "debugger"))]
    Jobs(crate::saved::SavedArgs),
    #[cfg(feature = "debugger")]
    Tasks(hopstep_terminal::TasksArgs),
    #[cfg(feature = "debugger")]
    Sessions(hopstep_terminal::SessionsArgs),
    #[cfg(not(feature = "debugger"))]
    #[command(hide = true, aliases = ["dap", "tasks", "sessions", "web"])]
    Debug(Rest),
    /// Play the Kestrel Freight story on a local cluster
    Demo(Rest),
    /// Run the Kestrel Freight workload as a benchmark
    Bench(Rest),
}

#[derive(Args)]
#[command(disable_help_flag = true)]
pub struct Rest {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pub args: Vec<OsString>,
}

#[derive(Args)]
pub struct UpArgs {
    /// How many nodes. They are named n0, n1 and so on
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=MAX_LOCAL_NODES))]
    pub nodes: u32,
    /// Task slots on each node [default: as last time, or else this machine's cores shared out]
    #[arg(long, value_name = "W", value_parser = value_parser!(u32).range(1..=MAX_SLOTS))]
    pub workers: Option<u32>,
    /// The memory that each node, its values and its tasks may use [default: as last time, or else what the machine has free]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// Put the first N/K nodes in zone z0, the next in z1, and so on [default: as last time, or else no zones]
    #[arg(long, value_name = "K", value_parser = value_parser!(u32).range(1..=MAX_LOCAL_NODES))]
    pub zones: Option<u32>,
    #[command(flatten)]
    pub equipment: crate::equipment::Equipment,
    /// The folder for cluster.json, the credentials and each node's data [default: the cluster file's]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// A folder outside --dir, by which the cluster notices a rollback or a restore [default: as last time, or else none]
    #[arg(long, value_name = "DIR", value_parser = witness)]
    pub witness: Option<PathBuf>,
    /// Go on from the newest store, without the missing voters. The last `up` printed the token
    #[arg(long, value_name = "TOKEN", value_parser = token)]
    pub accept_data_loss: Option<u32>,
}

#[derive(Args)]
pub struct DownArgs {
    /// The folder that was given to `up` [default: the cluster file's]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

#[derive(Args)]
pub struct StatusArgs {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct NodeArgs {
    /// This node's name, unique in its cluster [default: the host name]
    #[arg(long, value_parser = node_name)]
    pub name: Option<String>,
    /// The machines that can fail together with this one. Voters and retries are spread over zones
    #[arg(long, value_name = "NAME", value_parser = zone_name)]
    pub zone: Option<String>,
    #[command(flatten)]
    pub equipment: crate::equipment::Equipment,
    /// The folder for this node's log and its share of the saved jobs
    #[arg(long, visible_alias = "dir", value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Where to listen [default: this node's address in the cluster file, or else 127.0.0.1:7411]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub listen: Option<String>,
    /// Where others reach this node [default: its address in the cluster file, or else where it listens]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    pub advertise: Option<String>,
    /// Nodes to join through [default: those in the cluster file]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = address)]
    pub join: Vec<String>,
    /// Start a new cluster. Give it to one node, on its first start only
    #[arg(long)]
    pub found: bool,
    /// Never give this node a vote. It is for spot machines
    #[arg(long, conflicts_with = "found")]
    pub no_vote: bool,
    /// Go on from the newest store, without the missing voters. A waiting node's log has the token
    #[arg(long, value_name = "TOKEN", value_parser = token)]
    pub accept_data_loss: Option<u32>,
    /// Task slots [default: one for each core]
    #[arg(long, value_name = "W", value_parser = value_parser!(u32).range(1..=MAX_SLOTS))]
    pub workers: Option<u32>,
    /// The nodes' credential [default: node.pem, beside the cluster file]
    #[arg(long, value_name = "FILE")]
    pub credential: Option<PathBuf>,
    /// Serve Prometheus metrics at http://ADDRESS/metrics
    #[arg(long, value_name = "ADDRESS")]
    pub metrics: Option<SocketAddr>,
    /// How long SIGTERM lets this node's tasks finish
    #[arg(long, value_name = "TIME", default_value = "60s")]
    pub drain_for: humantime::Duration,
    /// How long a saved job's result is kept
    #[arg(long, value_name = "TIME", default_value_t = hopstep_node::DEFAULT_RETENTION.into())]
    pub retention: humantime::Duration,
    /// The memory that the node, its values and its tasks may use [default: what the machine or the cgroup has free, less a twentieth of it all]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// Refuse new saved jobs once jobs and results take this much
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(hopstep_node::DEFAULT_STORE_LIMIT_BYTES))]
    pub store_limit: ByteSize,
    /// For `hopstep.init()`: be a whole cluster in DIR, and remove it when standard input ends
    #[arg(long, hide = true, conflicts_with_all = ["name", "listen", "advertise", "join", "credential"])]
    pub embedded: bool,
    /// For a debugger: be an embedded cluster with no slots, which the script's own node joins
    #[arg(long, hide = true, requires = "embedded")]
    pub for_debugger: bool,
    /// For a debugged script: join the debugger's embedded cluster, which has this file
    #[arg(long, hide = true, requires = "embedded")]
    pub beside: Option<PathBuf>,
    /// For `hopstep up`: once listening, say so and send all further output to the log
    #[arg(long, hide = true)]
    pub detached: bool,
}

#[derive(Subcommand)]
pub enum CredentialsAction {
    /// Make the authority, the nodes' and the operator's credentials, and cluster.json for real machines
    Create {
        /// The folder to write them in
        #[arg(long)]
        dir: PathBuf,
        /// A node that clients and other nodes can reach. A few are enough: the rest are learned from them
        #[arg(long = "node", required = true, value_name = "NAME=HOST:PORT", value_parser = named_address)]
        nodes: Vec<NodeAddress>,
        /// A shared folder, at this path on every node, by which the cluster notices a rollback or a restore. It should outlast any zone
        #[arg(long, value_name = "DIR", value_parser = witness)]
        witness: Option<PathBuf>,
        /// Go without a witness. A rollback or a restore can then give a saved job's key a second result
        #[arg(long, conflicts_with = "witness")]
        no_witness: bool,
    },
    /// Make a folder for one engineer, with their credential and a cluster.json that uses it
    Issue {
        user: String,
        #[arg(long, value_enum, default_value_t = UserRole::Engineer)]
        role: UserRole,
        /// The folder to make [default: ./USER]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Disconnect a user, or one credential, and refuse it from now on
    Revoke {
        /// A user's name, or the fingerprint that `issue` printed
        #[arg(value_name = "USER_OR_FINGERPRINT")]
        name: String,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum UserRole {
    /// Runs jobs, and debugs their own
    Engineer,
    /// Also attaches to others' jobs and catches live traffic
    Oncall,
    /// Also drains nodes, takes backups, runs `recover`, revokes credentials and releases sessions
    Operator,
}

pub fn token(text: &str) -> Result<u32, String> {
    let token = u32::from_str_radix(text, 16).ok().filter(|_| text.len() == 8);
    token.ok_or_else(|| "give the eight hex digits that the waiting node printed".into())
}

/// Links are not followed, as the folder may be on other machines, or hang.
fn witness(text: &str) -> std::io::Result<PathBuf> {
    Ok(std::path::absolute(text)?.components().collect())
}

pub fn node_name(text: &str) -> Result<String, String> {
    let allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-".contains(letter);
    if (1..=MAX_NAME_BYTES).contains(&text.len()) && text.chars().all(allowed) {
        Ok(text.to_owned())
    } else {
        Err(format!("a node's name is 1 to {MAX_NAME_BYTES} letters, digits and . _ -"))
    }
}

fn zone_name(text: &str) -> Result<String, String> {
    node_name(text).map_err(|why| why.replace("node", "zone"))
}

fn address(text: &str) -> Result<String, String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ => Err("an address looks like 10.0.0.5:7411".to_owned()),
    }
}

fn named_address(text: &str) -> Result<NodeAddress, String> {
    let (name, rest) = text.split_once('=').ok_or("write it like n0=10.0.0.5:7411")?;
    Ok(NodeAddress { name: node_name(name)?, address: address(rest)? })
}
