//! The way by which this node's orders reach the leader.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::command::RaftNodeId;
use crate::life::Life;
use crate::wire::{Backoff, Connection, Order, Receipt, Service};

const CHECK_ROUTE_EVERY: Duration = Duration::from_millis(100);
/// A firewall or a proxy may have forgotten a connection that has been idle for longer.
const REUSE_WITHIN: Duration = Duration::from_secs(5);

/// The leader, or else the other voters, which can relay if only the link to the leader is cut.
///
/// A leader that is only swamped stays the route, as each change costs it a handshake and gives up an order.
pub(super) fn routes(life: &Life) -> Vec<RaftNodeId> {
    if let Some(leader) = life.leader_id().filter(|leader| life.lease.reaches(*leader)) {
        return vec![leader];
    }
    let voters = life.roster.borrow().raft_membership.voter_ids().collect::<Vec<_>>();
    voters.into_iter().filter(|voter| *voter != life.raft_node && life.lease.reaches(*voter)).collect()
}

/// A connection for orders, and when it was last answered. It is kept for as long as its route is as good as any.
#[derive(Default)]
pub(super) struct Line(Option<(RaftNodeId, Connection, Instant)>);

impl Line {
    pub async fn send(&mut self, life: &Arc<Life>, order: Order) -> io::Result<Receipt> {
        let (choices, leader) = (routes(life), *life.leader.borrow());
        let open = self.0.take().filter(|(to, _, at)| choices.contains(to) && at.elapsed() < REUSE_WITHIN);
        // By chance, so that a relay that cannot reach the leader either is not tried for ever.
        let raft_node = open.as_ref().map(|(to, ..)| to).or_else(|| choices.choose(&mut rand::rng()));
        let raft_node = *raft_node.ok_or(io::ErrorKind::NotConnected)?;
        let sending = async {
            let mut connection = match open {
                Some((_, connection, _)) => connection,
                None => life.dial_replica(raft_node, Service::Orders { relayed: false }).await?,
            };
            let receipt = connection.call(order).await?;
            self.0 = Some((raft_node, connection, Instant::now()));
            Ok(receipt)
        };
        // A large order may take any time, so only a change of route gives it up.
        let rerouted = async {
            while routes(life).contains(&raft_node) && *life.leader.borrow() == leader {
                sleep(CHECK_ROUTE_EVERY).await;
            }
        };
        tokio::select! {
            receipt = sending => receipt,
            () = rerouted => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }
}

/// Ends once a leader has committed or refused the order.
pub async fn order(life: &Arc<Life>, order: impl Fn() -> Order) -> Receipt {
    let mut backoff = Backoff::default();
    loop {
        match Line::default().send(life, order()).await {
            Ok(receipt) => return receipt,
            Err(_) => backoff.pause().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crowd::{config_of, node_credential};

    #[tokio::test]
    async fn a_leader_that_is_swamped_stays_the_route_though_its_answers_are_late() {
        let folder = tempfile::tempdir().unwrap();
        let config = config_of(1, String::new(), folder.path(), &node_credential(), &[]);
        let events = tokio::sync::mpsc::unbounded_channel().0;
        let life = Life::new(config, events, tokio::runtime::Handle::current()).unwrap();
        life.note_leader(crate::command::Vote::new_committed(1, 7));
        assert!(routes(&life).is_empty());
        life.lease.note_swamped(7, true);
        assert_eq!(routes(&life), [7]);
    }
}
