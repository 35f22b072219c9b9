//! A node's proof that it has not been evicted.
//!
//! A voter condemns only a node that it has not heard for `SUSPECT_AFTER`, and eviction takes a majority.
//! So a node that a majority has answered is safe for a shorter time, counted from when it asked.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use hopstep_protocol::timing::LEASE;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;

use crate::command::{RaftMembership, RaftNodeId, is_majority};

/// An idle node turns every second.
const STUCK_AFTER: Duration = Duration::from_secs(10);

/// Unlike `Instant`, it counts the time that the machine was suspended.
pub fn boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or(Duration::MAX)
}

#[derive(Default)]
pub struct Lease {
    until_ms: AtomicU64,
    has_ended: AtomicBool,
    /// When the last beat that each voter vouched for was sent.
    vouched: Mutex<HashMap<RaftNodeId, Duration>>,
    /// The voters that said so as they last vouched, on a connection that is still open.
    swamped: Mutex<HashSet<RaftNodeId>>,
    renewed: Notify,
    /// When the node's own loop last began a turn, or 0 before its first.
    turned_ms: AtomicU64,
}

impl Lease {
    pub fn note_turn(&self) {
        self.turned_ms.store(boot_time().as_millis() as u64, Ordering::Relaxed);
    }

    /// Heartbeats have a thread of their own, and must not vouch for a node that serves nobody.
    pub fn is_node_stuck(&self) -> bool {
        let turned = Duration::from_millis(self.turned_ms.load(Ordering::Relaxed));
        !turned.is_zero() && boot_time() > turned + STUCK_AFTER
    }

    pub fn is_held(&self) -> bool {
        !self.has_ended() && boot_time() < Duration::from_millis(self.until_ms.load(Ordering::Acquire))
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Acquire)
    }

    /// Ends it for good. True the first time.
    pub fn end(&self) -> bool {
        !self.has_ended.swap(true, Ordering::AcqRel)
    }

    /// Whether this voter has answered lately.
    pub fn hears(&self, raft_node: RaftNodeId) -> bool {
        self.vouched.lock().get(&raft_node).is_some_and(|sent| boot_time() < *sent + LEASE)
    }

    /// `None` withdraws a voter's word: it takes a closed connection as a sign of death.
    pub fn record(&self, raft_membership: &RaftMembership, raft_node: RaftNodeId, sent: Option<Duration>) {
        let mut vouched = self.vouched.lock();
        match sent {
            Some(sent) => vouched.insert(raft_node, sent),
            None => vouched.remove(&raft_node),
        };
        let holds = |since: &&Duration| {
            is_majority(raft_membership, |raft_node| vouched.get(&raft_node) >= Some(since))
        };
        let until = vouched.values().filter(holds).max().map_or(Duration::ZERO, |since| *since + LEASE);
        self.until_ms.store(until.as_millis() as u64, Ordering::Release);
        self.renewed.notify_one();
    }

    pub fn note_swamped(&self, raft_node: RaftNodeId, is_swamped: bool) {
        let mut swamped = self.swamped.lock();
        if is_swamped {
            swamped.insert(raft_node)
        } else {
            swamped.remove(&raft_node)
        };
    }

    pub fn are_most_swamped(&self, raft_membership: &RaftMembership) -> bool {
        is_majority(raft_membership, |voter| self.swamped.lock().contains(&voter))
    }

    /// Whether this voter is in touch, though its answers may be too late for a lease.
    pub fn reaches(&self, voter: RaftNodeId) -> bool {
        self.hears(voter) || self.swamped.lock().contains(&voter)
    }

    pub fn is_in_touch(&self, raft_membership: &RaftMembership) -> bool {
        is_majority(raft_membership, |voter| self.reaches(voter))
    }

    pub async fn granted(&self) {
        while !self.is_held() {
            self.renewed.notified().await;
        }
    }
}
