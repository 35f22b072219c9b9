//! Ownership, placement, retries, timers and the debug agent, as a state machine.
//!
//! A driver calls `set_time`, then any number of `on_*` methods, then `settle`. It then flushes what the
//! host has queued, and sleeps until more input comes or `next_wake` is due.

mod host;

use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{Assigned, JobStatus};
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{JobId, Member, PeerId, WorkerId};
pub use host::Host;

pub struct Settings {
    pub me: PeerId,
    /// A node's name, or "client".
    pub name: String,
    /// 0 for a client, whose own process is `WorkerId::CLIENT` from the start.
    pub slots: u32,
    /// Whose jobs a client launches.
    pub user: String,
    pub seed: u64,
}

/// Gauges, and counters since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub tasks_finished: u64,
    pub tasks_retried: u64,
    pub tasks_owned: u64,
    pub tasks_queued: u64,
    pub tasks_alive: u64,
    pub tasks_paused: u64,
    pub objects: u64,
    pub workers: u64,
    pub sessions: u64,
}

pub struct Runtime<H> {
    pub host: H,
}

#[allow(unused_variables)]
impl<H: Host> Runtime<H> {
    pub fn new(settings: Settings, host: H) -> Self {
        Self { host }
    }
    /// Time since any fixed moment. It never goes back.
    pub fn set_time(&mut self, now: Duration) {}
    pub fn on_message(&mut self, from: PeerId, message: Message) {}
    pub fn on_worker(&mut self, worker: WorkerId, message: FromWorker) {}
    /// After the last of its messages.
    pub fn on_worker_exit(&mut self, worker: WorkerId, how: &str) {}
    /// A node has joined (this one too), or its life is over. The latter implies `on_peer_lost`.
    pub fn on_member(&mut self, member: &Member) {}
    /// The channel has ended, and all that was shared over it is void. A new one may follow.
    pub fn on_peer_lost(&mut self, peer: PeerId) {}
    /// Whether a peer has stopped answering. Such a node gets no new work.
    pub fn on_peer_quiet(&mut self, peer: PeerId, quiet: bool) {}
    pub fn on_job_assigned(&mut self, assigned: Assigned) {}
    pub fn on_job_status(&mut self, job: JobId, status: JobStatus) {}
    /// Fires due timers, places ready tasks and fills workers.
    pub fn settle(&mut self) {}
    pub fn next_wake(&self) -> Option<Duration> {
        None
    }
    /// Whether so many launched tasks wait for room that a client's `.remote()` should block.
    pub fn is_overloaded(&self) -> bool {
        false
    }
    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}
