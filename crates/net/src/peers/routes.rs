//! Finding a guest whose own packets have not shown the way: by hints, by other nodes, and by the directory.

use std::time::Duration;

use hopstep_protocol::{Guest, PeerId};
use rand::seq::IteratorRandom;

use super::Peers;

/// Other routes are tried only once the known one has been silent for this long.
pub(super) const DOUBT_ROUTE_AFTER: Duration = Duration::from_millis(500);

impl Peers {
    pub fn via(&self, guest: PeerId) -> Option<PeerId> {
        self.table.get(&guest)?.via
    }

    pub fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        if via.is_guest() {
            return;
        }
        if self.table.contains_key(&guest) {
            self.repair_route(guest, via);
        } else {
            self.hints.insert(guest, (via, self.now));
        }
    }

    /// Tries `via` if the channel has no route that answers.
    fn repair_route(&mut self, guest: PeerId, via: PeerId) {
        let Some(peer) = self.table.get_mut(&guest).filter(|_| guest.is_guest()) else { return };
        if peer.via.is_none_or(|old| old != via && peer.channel.waited(self.now) >= Some(DOUBT_ROUTE_AFTER)) {
            peer.via = Some(via);
            self.ping(guest);
        }
    }

    /// Two guests that move at the same time each tell the other's old gateway. But a node that both
    /// speak to has heard from both, and needs no control group to pass a ping on.
    pub(super) fn ask_around(&mut self, guest: PeerId) {
        let nodes = self
            .table
            .iter()
            .filter(|(id, peer)| !id.is_guest() && peer.channel.waited(self.now) < Some(DOUBT_ROUTE_AFTER));
        let scout = nodes.map(|(id, _)| *id).chain([self.here.node]).choose(&mut rand::rng());
        self.table.entry(guest).and_modify(|peer| peer.scout = scout);
    }

    /// Tries the routes of the whole cluster's guests. A guest that is not listed may still live: the voter
    /// that made the list can be cut off from its gateway. One that is listed twice has left a gateway that
    /// has not yet noticed, so the one to try is whichever we are not trying now.
    pub fn on_directory(&mut self, guests: &[Guest]) {
        let untried: Vec<_> = guests.iter().filter(|it| self.via(it.peer) != Some(it.gateway)).collect();
        for guest in untried {
            self.repair_route(guest.peer, guest.gateway);
        }
    }
}
