//! What silence means: when a peer is pinged, quiet, suspected and lost.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::timing::{
    BENEFIT_OF_DOUBT, CHECK_AFTER, EXPECTED_WITHIN, GRACE, KEEP_ALIVE_AFTER, PROBE_EVERY, QUIET_AFTER,
    SOONEST_QUIET, SUSPECT_AFTER,
};

use super::routes::DOUBT_ROUTE_AFTER;
use super::{Peer, Peers};
use crate::event::Event;
use crate::link::BULK_PATIENCE;

/// The same, once it has been silent for `SUSPECT_AFTER`.
const SLOW_PROBE_EVERY: Duration = Duration::from_secs(1);
/// A session that has asked every node would flood a busy cluster with probes. So the time between them grows by
/// `PROBE_EVERY` for each so many that owe an answer.
const PROBED_TOGETHER: u32 = 32;
/// Two nodes stop pinging after this long without data, so that their link can close. Eviction covers them.
const DORMANT_AFTER: Duration = Duration::from_secs(60);
const HINT_LIFE: Duration = Duration::from_secs(600);
/// While a node has been silent for this long, the fault may lie with our own gateway.
const TRY_ELSEWHERE: std::ops::Range<Duration> = Duration::from_millis(1500)..Duration::from_secs(5);
/// It is not blamed if more than this many nodes have been heard meanwhile for each that is silent.
const HEARD_PER_SILENT: usize = 8;

/// What a tick found.
#[derive(Default)]
pub(crate) struct Findings {
    /// Some timer is running, so the next tick should come soon.
    pub busy: bool,
    /// No known route to some guest answers.
    pub needs_directory: bool,
    /// Another gateway might reach a node that this one does not.
    pub try_elsewhere: bool,
}

impl Peers {
    /// `steady` says that our own way into the cluster works, and has for a while.
    pub fn on_tick(&mut self, steady: bool) -> Findings {
        let now = self.now;
        if !steady || !self.has_majority {
            self.doubted_self = now;
        }
        let ping_nodes_for = self.ping_nodes_for();
        let patience = self.patience();
        let owing = self.table.values().filter(|it| self.is_session && it.channel.waited(now).is_some());
        let probe_every = (PROBE_EVERY * (1 + owing.count() as u32 / PROBED_TOGETHER)).min(SLOW_PROBE_EVERY);
        let is_gateway_sound = now - self.gateway_stalled >= PROBE_EVERY;
        let in_touch_for = self.cut_off.map_or(Duration::MAX, |at| now - at);
        let mut findings = Findings { busy: !self.expected.is_empty(), ..Findings::default() };
        let (mut lost, mut strayed) = (Vec::new(), Vec::new());
        let (mut heard, mut silent, mut is_news) = (0, 0, false);
        for (&id, peer) in &mut self.table {
            let waited = peer.channel.waited(now).map(|waited| waited.min(now - self.congested));
            let is_unheard = now - peer.channel.heard >= GRACE;
            // A client that still speaks may be behind a slow link. It gives up by itself if it hears nothing.
            let is_slow_client =
                id.is_guest() && !peer.held_open && !self.here.peer.is_guest() && !is_unheard;
            let is_overdue =
                waited >= Some(GRACE) && !is_slow_client || id.is_guest() && !peer.idle && is_unheard;
            // A guest that we have never reached would not learn that it was given up, so be sure of it.
            let is_stranger = id.is_guest() && peer.channel.peer_epoch == 0;
            let is_overdue = is_overdue && !(is_stranger && now - self.doubted_self < GRACE);
            if is_overdue && !peer.held_open && !self.is_session && in_touch_for >= GRACE {
                lost.push(id);
                continue;
            }
            if is_overdue && id.is_guest() && !std::mem::replace(&mut peer.quiet, true) {
                self.events.push_back(Event::Quiet(id, true));
            }
            peer.channel.on_tick(now);
            // No eviction ends a session's channel to a dead client. One that was only frozen speaks first.
            let is_absent = self.is_session && id.is_guest() && now - peer.channel.heard >= DORMANT_AFTER;
            if is_absent && is_overdue && now - peer.channel.pinged < DORMANT_AFTER {
                continue;
            }
            let (is_expected, unheard) = (self.expected.binary_search(&id).is_ok(), now - peer.channel.heard);
            if peer.is_ping_due(id, ping_nodes_for, probe_every, now)
                || is_expected && waited.is_none() && unheard >= EXPECTED_WITHIN
            {
                peer.channel.ping();
                strayed.extend((id.is_guest() && waited >= Some(DOUBT_ROUTE_AFTER)).then_some(id));
            }
            if peer.channel.has_output() {
                peer.mark_dirty(id, &mut self.dirty);
            }
            let is_own_silence = steady && now - peer.answered_directly >= SUSPECT_AFTER;
            let suspect_after = if is_own_silence { SUSPECT_AFTER } else { SUSPECT_AFTER + BENEFIT_OF_DOUBT };
            // However late it was asked, it has the time to answer by another route.
            if peer.watched_since.is_some_and(|since| now - since.max(peer.channel.answered) >= suspect_after)
                && waited >= Some(suspect_after - PROBE_EVERY)
            {
                peer.suspect(id, &mut self.events);
            }
            findings.busy |= waited.is_some();
            heard += usize::from(!id.is_guest() && now - peer.channel.heard < QUIET_AFTER);
            let Some(waited) = waited else { continue };
            if id.is_guest() {
                findings.needs_directory |= peer.via.is_none() || waited >= 2 * DOUBT_ROUTE_AFTER;
                continue;
            }
            silent += usize::from(waited >= TRY_ELSEWHERE.start);
            if !peer.gone && TRY_ELSEWHERE.contains(&waited) {
                is_news = true;
                // A move costs less than a false report of this node's loss.
                findings.try_elsewhere |= peer.watched_since.is_some();
            }
            let has_unacked = peer.channel.has_unacked();
            let is_late = has_unacked && waited >= patience
                || is_expected && !has_unacked && waited + EXPECTED_WITHIN >= patience;
            let is_quiet =
                has_unacked && waited >= QUIET_AFTER || is_late && unheard >= patience && is_gateway_sound;
            if is_quiet && in_touch_for >= PROBE_EVERY && !std::mem::replace(&mut peer.quiet, true) {
                self.events.push_back(Event::Quiet(id, true));
            }
        }
        findings.try_elsewhere |= is_news && heard <= silent * HEARD_PER_SILENT;
        strayed.into_iter().for_each(|guest| self.ask_around(guest));
        for id in lost {
            tracing::info!("{id} has been silent for {GRACE:?}");
            self.reset(id);
        }
        for id in std::mem::take(&mut self.doomed) {
            self.report_lost(id, None);
        }
        self.hints.retain(|_, (_, heard)| now - *heard < HINT_LIFE);
        findings
    }

    /// How long a silence must last to mean something. It is longer on slow links and on busy machines.
    pub fn patience(&self) -> Duration {
        (PROBE_EVERY + 2 * self.usual_wait).clamp(SOONEST_QUIET, QUIET_AFTER)
    }

    /// Notes when a node's shortcut last answered. True if that should be asked again, as the gateway brings no word.
    pub fn note_direct_answer(&mut self, node: PeerId, at: Duration) -> bool {
        let Some(peer) = self.table.get_mut(&node) else { return false };
        peer.answered_directly = at;
        peer.watched_since.is_some() && !peer.suspected && peer.channel.waited(self.now) >= Some(QUIET_AFTER)
    }

    pub fn unanswering(&self, at_least: Duration) -> Vec<PeerId> {
        let is_late = |it: &Peer| it.channel.has_unacked() && it.channel.waited(self.now) >= Some(at_least);
        self.table.iter().filter(|(_, peer)| is_late(peer)).map(|(id, _)| *id).collect()
    }

    pub fn is_transferring(&self) -> bool {
        self.table.values().any(|peer| peer.channel.is_transferring())
    }

    /// Whether a large batch has partly come, and is still coming.
    pub fn is_downloading(&self) -> bool {
        self.table.values().any(|it| it.channel.has_partial() && self.now - it.channel.heard < BULK_PATIENCE)
    }

    /// How long after its last data the channel to a node is kept alive.
    fn ping_nodes_for(&self) -> Duration {
        if self.is_session {
            Duration::ZERO
        } else if self.here.peer.is_guest() || !self.has_majority {
            Duration::MAX
        } else {
            DORMANT_AFTER
        }
    }
}

impl Peer {
    fn is_ping_due(
        &self,
        id: PeerId,
        ping_nodes_for: Duration,
        probe_every: Duration,
        now: Duration,
    ) -> bool {
        let channel = &self.channel;
        let since_ping = now - channel.pinged;
        match channel.waited(now) {
            Some(waited) if waited >= SUSPECT_AFTER => since_ping >= SLOW_PROBE_EVERY,
            Some(waited) => waited.min(since_ping) >= probe_every,
            None if self.watched_since.is_some() => now - channel.answered >= CHECK_AFTER,
            None if self.idle => now - channel.heard >= DORMANT_AFTER,
            None => {
                let awake = id.is_guest() || now - channel.used < ping_nodes_for;
                awake && now - channel.heard >= KEEP_ALIVE_AFTER
            }
        }
    }
}
