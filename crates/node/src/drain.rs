//! When a node that is draining can leave.

use std::time::Duration;

use hopstep_runtime::Runtime;
use tokio::time::Instant;
use tracing::info;

use crate::host::NodeHost;

pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// By then every owner has the news, and every client and session has found another gateway.
const NEWS_WITHIN: Duration = Duration::from_secs(1);
/// The leader tells about a thousand nodes a second.
const NEWS_PER_NODE: Duration = Duration::from_millis(2);
/// Once the work is done: the longest wait for peers to take their values, and for a successor as voter.
const LOOSE_ENDS_WITHIN: Duration = Duration::from_secs(5);
const SUCCESSOR_WITHIN: Duration = Duration::from_secs(120);

pub struct Drain {
    known_at: Instant,
    next_look: Instant,
    worked_at: Instant,
}

impl Drain {
    pub fn begin(runtime: &Runtime<NodeHost>) -> Self {
        let (stats, now) = (runtime.stats(), Instant::now());
        info!("draining, with {} tasks here, of which {} are paused", stats.tasks_alive, stats.tasks_paused);
        let nodes = runtime.host.net.members().count() as u32;
        Self {
            known_at: now + NEWS_WITHIN + NEWS_PER_NODE * nodes,
            next_look: now + LOOK_EVERY,
            worked_at: now,
        }
    }

    pub fn is_over(&mut self, runtime: &mut Runtime<NodeHost>, now: Instant) -> bool {
        if now < self.next_look {
            return false;
        }
        self.next_look = now + LOOK_EVERY;
        runtime.hand_on_queue();
        if runtime.has_work() || now < self.known_at {
            self.worked_at = now;
            return false;
        }
        // The news of its end must not overtake its last results.
        let has_loose_ends = runtime.has_loans() || !runtime.host.net.unanswering(Duration::ZERO).is_empty();
        let idle_for = now - self.worked_at;
        (!has_loose_ends || idle_for >= LOOSE_ENDS_WITHIN)
            && (!runtime.host.control.awaits_successor() || idle_for >= SUCCESSOR_WITHIN)
    }
}
