//! The session's word, on which a node with no lease moves its paused threads. No retry starts while it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::Command;
use hopstep_protocol::timing::{ASSURANCE, VOUCHES_AFTER_END};

use crate::engine::Engine;

#[derive(Default)]
pub(crate) struct Vouching {
    /// Until when each peer may move threads.
    assured_until: BTreeMap<PeerId, Duration>,
    /// After that, owners hold back retries only for a time.
    ended_at: Option<Duration>,
    /// How many nodes have ended their channels, and have yet to say whether the session has expired.
    doubts: usize,
}

impl Vouching {
    pub fn note_end(&mut self, now: Duration) {
        self.ended_at = Some(now);
    }
}

impl Engine {
    /// When nothing can move any more on an evicted node, nor on `lost_on`.
    pub(crate) fn word_runs_out(&self, lost_on: Option<PeerId>) -> Duration {
        // A node behind a firewall that resets its connections is evicted at once, and obeys orders for the rest of its lease.
        let assured = self.vouching.assured_until.iter().chain(self.permits.ends());
        let lost = assured.filter(|(it, _)| self.peers.is_evicted(**it) || Some(**it) == lost_on);
        lost.map(|(_, until)| *until).max().unwrap_or_default()
    }

    /// An expired session holds back no retry, so it gives no word until it knows.
    pub(crate) fn ask_if_expired(&mut self, node: Option<PeerId>) {
        self.vouching.doubts += 1;
        self.probe(node, |engine, _| engine.vouching.doubts -= 1);
    }

    pub(crate) fn on_unsure(&mut self, peer: PeerId, serial: u64) {
        // After a freeze, news of an eviction may be further down the same backlog.
        self.after(Duration::ZERO, move |engine| engine.vouch(peer, serial));
    }

    /// This session may have expired unawares, and the node's paused tasks been retried. Only those who would retry
    /// them can say otherwise. For a saved job that is the voters, and the node has not heard from them.
    pub(crate) fn on_adrift(&mut self, peer: PeerId, serial: u64) {
        let mut owners = BTreeSet::new();
        for stop in self.stops.held().filter(|stop| stop.at().peer == peer) {
            let Some(client) = stop.job.client() else { return };
            owners.extend(self.retries.fates.ancestry(stop.chain()).map(|who| who.at.peer).chain([client]));
        }
        owners.retain(|owner| *owner != peer && !self.peers.is_evicted(*owner));
        let asked = owners.len();
        self.probe(owners, move |engine, gathered| {
            if gathered.answers.len() == asked {
                engine.on_unsure(peer, serial);
            }
        });
    }

    /// Any attempt of this peer's that was replaced has been discarded, earlier on the same channel.
    fn vouch(&mut self, peer: PeerId, serial: u64) {
        let Vouching { assured_until, ended_at, doubts } = &mut self.vouching;
        let is_too_late = ended_at.is_some_and(|at| self.now >= at + VOUCHES_AFTER_END);
        if !is_too_late && *doubts == 0 && !self.peers.is_evicted(peer) {
            assured_until.insert(peer, self.now + ASSURANCE);
            self.command(peer, Command::Sure(serial));
        }
    }
}
