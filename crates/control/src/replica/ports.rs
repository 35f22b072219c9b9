//! Heartbeats go only outwards, so they never show that a node's port has been closed, and it can be given no work.
//!
//! The leader tries each port in turn. The other voters try only those that it found shut.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hopstep_protocol::PeerId;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::sleep;

use super::Replica;
use crate::wire::within;

const KNOCK_WITHIN: Duration = Duration::from_secs(2);
const ROUND: Duration = Duration::from_secs(1);
/// A round takes this share of the nodes, up to this many.
const TRIED_IN_A_ROUND: (usize, usize) = (4, 32);

/// `None` if the name cannot be looked up, which says nothing of the port.
pub(super) async fn knock(address: &str) -> Option<io::Result<()>> {
    let addresses: Vec<_> = within(KNOCK_WITHIN, lookup_host(address)).await.ok()?.collect();
    Some(within(KNOCK_WITHIN, TcpStream::connect(&addresses[..])).await.map(drop))
}

impl Replica {
    pub(super) async fn find_shut_ports(&self) {
        let mut turn = 0;
        loop {
            self.shut_ports.lock().clear();
            let mut shut: Vec<PeerId> = Vec::new();
            loop {
                sleep(ROUND).await;
                let roster = self.store.machine.roster();
                let (mut tried, others): (Vec<_>, Vec<_>) =
                    roster.live().map(|it| &it.member).partition(|it| shut.contains(&it.peer));
                let count = others.len().div_ceil(TRIED_IN_A_ROUND.0).min(TRIED_IN_A_ROUND.1);
                tried.extend((turn..turn + count).map(|place| others[place % others.len()]));
                turn += count;
                let knocks = join_all(tried.iter().map(|member| knock(&member.address))).await;
                let was_doubtful = !shut.is_empty();
                let failed = tried.iter().zip(&knocks).filter(|(_, it)| matches!(it, Some(Err(_))));
                shut = failed.map(|(it, _)| it.peer).collect();
                match knocks.iter().flatten().any(Result::is_ok) {
                    true => self.shut_ports.lock().clone_from(&shut),
                    // No port opens. Evicting every node would mend nothing.
                    false if was_doubtful => break,
                    false => {}
                }
            }
        }
    }
}
