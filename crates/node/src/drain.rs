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
/// A client asks at once for a value that it is lent, but keeps the loan for as long as the ref.
const CLIENTS_FETCH_WITHIN: Duration = Duration::from_secs(5);
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
/// Once the work is done: the longest wait for a successor as voter, if the others have a majority without one.
const SUCCESSOR_WITHIN: Duration = Duration::from_secs(120);
/// With no lease for this long, no leader is there to choose one.
const LEASE_BACK_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// `SIGTERM`: the node is expected back, with its disk.
    Signal,
    /// `hopstep drain`, after which the machine may go for good.
    Order,
}

pub struct Drain {
    pub cause: Cause,
    known_at: Instant,
    next_look: Instant,
    worked_at: Instant,
    served_at: Instant,
    leased_at: Instant,
    explained: Vec<&'static str>,
}

impl Drain {
    pub fn begin(runtime: &Runtime<NodeHost>, cause: Cause) -> Self {
        let (stats, now) = (runtime.stats(), Instant::now());
        info!("draining, with {} tasks here, of which {} are paused", stats.tasks_alive, stats.tasks_paused);
        let nodes = runtime.host.net.members().count() as u32;
        Self {
            cause,
            known_at: now + NEWS_WITHIN + NEWS_PER_NODE * nodes,
            next_look: now + LOOK_EVERY,
            worked_at: now,
            served_at: now,
            leased_at: now,
            explained: Vec::new(),
        }
    }

    pub fn is_over(&mut self, runtime: &mut Runtime<NodeHost>, now: Instant) -> bool {
        if now < self.next_look {
            return false;
        }
        self.next_look = now + LOOK_EVERY;
        if runtime.host.control.has_lease() {
            self.leased_at = now;
        }
        runtime.hand_on_queue();
        // A result of this very turn counts as unanswered only once it is written.
        runtime.settle();
        runtime.host.net.flush();
        if runtime.has_work() || now < self.known_at {
            self.worked_at = now;
            return false;
        }
        if runtime.is_relied_on() || runtime.host.net.is_transferring() {
            self.explain(now, "its tasks have ended, but it stays for values that others hold refs to, or that are on their way");
            self.served_at = now;
            return false;
        }
        let NodeHost { control, net, .. } = &runtime.host;
        let (is_ordered, hopes_for_lease) =
            (self.cause == Cause::Order, now - self.leased_at < LEASE_BACK_WITHIN);
        if control.must_hand_on_vote() && hopes_for_lease || is_ordered && control.is_vote_needed() {
            self.explain(
                now,
                "it stays until another node has copied the store, as the majority needs its vote",
            );
            return false;
        }
        // Only this node can tell the others that such a client is suspended, and not gone.
        if net.has_client_silent_for(now - self.known_at)
            && net.members().any(|it| it.up && it.slots > 0 && it.peer != net.me())
        {
            self.explain(now, "it stays for a suspended client, which has yet to move to another node");
            return false;
        }
        // Without a lease it could not say that it has drained.
        if is_ordered && hopes_for_lease && !control.has_lease() {
            return false;
        }
        // The news of its end must not overtake its last results.
        runtime.host.net.unanswering(Duration::ZERO).is_empty()
            && (!runtime.has_loans() || now - self.worked_at.max(self.served_at) >= CLIENTS_FETCH_WITHIN)
            && (!runtime.host.control.awaits_successor() || now - self.worked_at >= SUCCESSOR_WITHIN)
    }

    fn explain(&mut self, now: Instant, why: &'static str) {
        if now - self.worked_at >= EXPLAIN_AFTER && !self.explained.contains(&why) {
            self.explained.push(why);
            info!("{why}");
        }
    }
}
