//! The session's word, on which a node with no lease moves its paused threads. No retry starts while it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::Command;
use hopstep_protocol::limits::{ASSURANCE, VOUCHES_AFTER_END};

use super::Engine;

/// How long news of an eviction is given to catch up, when no owner may be going to tell it.
const NEWS_WITHIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Vouching {
    /// Until when each peer may move threads.
    assured_until: BTreeMap<PeerId, Duration>,
    /// Nodes that an owner knows to be evicted, whether or not the session does.
    condemned: BTreeSet<PeerId>,
    /// After that, owners hold back retries only for a time.
    ended_at: Option<Duration>,
    /// A live peer has lost its channel to the session, and retries without asking.
    is_bypassed: bool,
}

impl Vouching {
    pub fn note_end(&mut self, now: Duration) {
        self.ended_at = Some(now);
    }

    pub fn note_evicted(&mut self, nodes: Vec<PeerId>) {
        self.condemned.extend(nodes);
    }

    pub fn note_bypass(&mut self) {
        self.is_bypassed = true;
    }

    /// When nothing can move any more on an evicted node, nor on `lost_on`.
    pub fn runs_out(&self, lost_on: Option<PeerId>) -> Duration {
        let lost =
            self.assured_until.iter().filter(|(it, _)| self.condemned.contains(it) || Some(**it) == lost_on);
        lost.map(|(_, until)| *until).max().unwrap_or_default()
    }
}

impl Engine {
    pub(super) fn on_unsure(&mut self, peer: PeerId, serial: u64) {
        if self.vouching.is_bypassed {
            self.after(NEWS_WITHIN, move |engine| engine.vouch(peer, serial));
        } else {
            self.vouch(peer, serial);
        }
    }

    /// Any attempt of this peer's that was replaced has been discarded, earlier on the same channel.
    fn vouch(&mut self, peer: PeerId, serial: u64) {
        let Vouching { assured_until, condemned, ended_at, .. } = &mut self.vouching;
        let is_too_late = ended_at.is_some_and(|at| self.now >= at + VOUCHES_AFTER_END);
        if !is_too_late && !condemned.contains(&peer) && !self.peers.is_evicted(peer) {
            assured_until.insert(peer, self.now + ASSURANCE);
            self.command(peer, Command::Sure(serial));
        }
    }
}
