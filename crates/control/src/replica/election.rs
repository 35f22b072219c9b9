//! When a replica may stand for election.

use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep_until};

use super::Replica;

/// A term takes several syncs in a row to begin, which on slow disks outlast the election timeout. So each term that
/// commits nothing gives the next longer: from the first of these, doubling up to the second, times one to two.
const HOLDS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));

impl Replica {
    /// Ends only when Raft has stopped.
    pub(super) async fn stand_when_eligible(&self) -> io::Result<()> {
        let (mut openings, mut changes) = (self.supervisor.watch_opening(), self.raft.metrics());
        let (mut term, mut hold, mut held_until) = (self.metrics(|it| it.current_term), Duration::ZERO, None);
        let mut said = None;
        loop {
            let (now_term, applied) = self.metrics(|it| (it.current_term, it.last_applied));
            if std::mem::replace(&mut term, now_term) != now_term {
                held_until = Some(Instant::now() + hold.mul_f64(1.0 + rand::random::<f64>()));
                hold = (hold * 2).clamp(HOLDS.0, HOLDS.1);
            }
            if applied.is_some_and(|id| id.leader_id.term == term) {
                (hold, held_until) = (Duration::ZERO, None);
            }
            // An old disk may name this node as the only voter, and then no other's refusal would stop it.
            let is_eligible = self.supervisor.is_eligible(self.last_log());
            let may_stand = is_eligible && held_until.is_none();
            // Saying it wakes Raft, which publishes its metrics, which wake this loop.
            if said.replace(may_stand) != Some(may_stand) {
                self.raft.runtime_config().elect(may_stand);
            }
            tokio::select! {
                _ = openings.changed() => {}
                () = sleep_until(held_until.unwrap_or_else(Instant::now)), if held_until.is_some() => held_until = None,
                changed = changes.changed() => changed.map_err(io::Error::other)?,
            }
        }
    }
}
