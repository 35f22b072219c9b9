//! The session's word, on which a node with no lease moves its paused threads. No retry starts while it holds.
//!
//! An owner that has lost the session retries without asking it. From then on the session gives its word only if its
//! gateway has no lease either, and every such owner that it can reach agrees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{Command, Notice};
use hopstep_protocol::limits::{ASSURANCE, VOUCHES_AFTER_END};

use super::Engine;
use super::errands::{Expect, Heard};
use crate::limits::ACK_WITHIN;

#[derive(Default)]
pub(super) struct Vouching {
    /// Until when each peer may move threads.
    assured_until: BTreeMap<PeerId, Duration>,
    /// After that, owners hold back retries only for a time.
    ended_at: Option<Duration>,
    /// A peer has lost its channel to the session, and if it lives it retries without asking.
    is_bypassed: bool,
    /// Those that have been heard since. One that may be dead would hold up every word.
    pub bypassers: BTreeSet<PeerId>,
}

impl Vouching {
    pub fn note_end(&mut self, now: Duration) {
        self.ended_at = Some(now);
    }

    pub fn note_bypass(&mut self) {
        self.is_bypassed = true;
    }
}

impl Engine {
    /// When nothing can move any more on an evicted node, nor on `lost_on`.
    pub(super) fn word_runs_out(&self, lost_on: Option<PeerId>) -> Duration {
        let assured = self.vouching.assured_until.iter();
        let lost = assured.filter(|(it, _)| self.peers.is_evicted(**it) || Some(**it) == lost_on);
        lost.map(|(_, until)| *until).max().unwrap_or_default()
    }

    pub(super) fn on_unsure(&mut self, peer: PeerId, serial: u64) {
        // After a freeze, news of an eviction or a lost channel may be further down the same backlog.
        self.after(Duration::ZERO, move |engine| engine.consult(peer, serial));
    }

    fn consult(&mut self, peer: PeerId, serial: u64) {
        if !self.vouching.is_bypassed {
            return self.vouch(peer, serial);
        }
        let (id, gateway) = (self.next_serial(), self.peers.gateway);
        let consulted = &self.vouching.bypassers | &[gateway].into();
        consulted.iter().for_each(|&it| self.command(it, Command::Consult { id, node: peer }));
        // A word that had to wait for this deadline has run out already.
        self.gather(consulted, Expect::Opinion(id), ACK_WITHIN, move |engine, gathered| {
            let agrees = |(_, it): &(_, _)| matches!(it, Heard::Notice(Notice::Opinion { agrees: true, .. }));
            if !gathered.answers.iter().all(agrees) {
                engine.fail_steps_stuck_on(peer);
            } else if gathered.answers.iter().any(|(from, _)| *from == gateway) {
                engine.vouch(peer, serial);
            }
        });
    }

    /// Any attempt of this peer's that was replaced has been discarded, earlier on the same channel.
    fn vouch(&mut self, peer: PeerId, serial: u64) {
        let Vouching { assured_until, ended_at, .. } = &mut self.vouching;
        let is_too_late = ended_at.is_some_and(|at| self.now >= at + VOUCHES_AFTER_END);
        if !is_too_late && !self.peers.is_evicted(peer) {
            assured_until.insert(peer, self.now + ASSURANCE);
            self.command(peer, Command::Sure(serial));
        }
    }
}
