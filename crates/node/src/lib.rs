//! The node process: drives the runtime with sockets, clocks and workers.
//!
//! [`Node::open`] takes the data folder and the ports. [`Node::run`] then lives one life, on a current-thread
//! tokio runtime and on the process's main thread.

pub mod admin;
mod drain;
mod driver;
mod fork_servers;
mod host;
mod idle_watch;
mod life;
mod memory;
mod metrics;
mod process_sizes;
mod pulse;
mod revoked;
mod rings;
mod stacks;
mod workers;
mod yielding;

pub use hopstep_control::{DEFAULT_RETENTION, DEFAULT_STORE_LIMIT_BYTES, NEEDS_OPERATOR, NEEDS_VOTERS};
pub use hopstep_ring::share_heaps;
pub use life::{Config, Ending, Node, raise_file_limit};
pub use revoked::RevokedList;
pub use stacks::BUNDLE_READER;
