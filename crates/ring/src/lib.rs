//! Shared memory between a node and one worker, and the fork server that makes workers.
//!
//! Each direction is one ordered stream of messages. What a worker has fully written is still read after it
//! is killed, and a half-written message is ignored. A doorbell costs a system call only when the other
//! side is asleep.
//!
//! A node holds a [`ForkServer`], a [`Doorbell`] and a [`NodeEnd`] for each worker. The fork server's process
//! calls [`serve`], which returns a [`WorkerEnd`] in each forked worker.

mod cores;
mod cpu_time;
mod discard;
mod doorbell;
mod files;
mod fork_server;
mod forking;
mod frames;
mod given;
mod heap;
mod hiding;
mod lending;
mod lifeline;
mod mapping;
mod node_end;
mod own_output;
mod packs;
mod seats;
mod segment;
mod spill;
mod stream;
mod worker_end;

pub use cores::{CoreClaim, HomeCore, change_policy};
pub use cpu_time::cpu_time_of;
pub use discard::discard;
pub use doorbell::{Doorbell, MAX_WORKERS, Urgency};
pub use files::{FileName, Files, Moved};
pub use fork_server::{Bequest, ForkServer, Report};
pub use forking::{Interpreter, serve};
pub use frames::RingError;
pub use given::{GIVEN_VARIABLE, decode_given, encode_given};
pub use heap::{share_heaps, trim_heap};
pub use hiding::{hide_from, is_hiding_refused};
pub use lending::{is_written_by, lend_values};
pub use node_end::{NodeEnd, WorkerView};
pub use seats::{Seat, Seated, Seats, monotonic};
pub use spill::Spilled;
pub use worker_end::{Descriptors, Receiver, Sender, Signals, WorkerEnd};

/// Names the folder where a node's workers put their clients' files.
pub const FILES_VARIABLE: &str = "HOPSTEP_FILES";
