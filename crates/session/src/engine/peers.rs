//! Who is there, who is watched, and what follows when a peer is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::timing::{ACK_WITHIN, GRACE};
use hopstep_protocol::{CLIENT_NAME, Member, PeerId};

use crate::engine::Engine;
use crate::{EventKind, Output, Stop};

const ISOLATED: &str = "this debugger can reach no node";

pub(crate) struct Peers {
    pub gateway: PeerId,
    /// The agents that run the session's work, and get its edits.
    pub subscribers: BTreeSet<PeerId>,
    /// Those of them that have none left, and get no edits.
    pub resting: BTreeSet<PeerId>,
    names: BTreeMap<PeerId, String>,
    evicted: BTreeSet<PeerId>,
    draining: BTreeSet<PeerId>,
    quiet: BTreeSet<PeerId>,
    /// The gateway has said that they were released, and their own word of it has yet to come.
    released: BTreeSet<PeerId>,
    watched: BTreeSet<PeerId>,
    /// The needed peers to which a shortcut has been asked for, since the last change of gateway.
    near: BTreeSet<PeerId>,
    /// When this process last woke from a freeze that may have outlasted the grace time.
    thawed: Option<Duration>,
    /// When it last woke from a freeze of any length.
    pub woke: Duration,
    /// In words, while this process reaches no node.
    isolation: Option<String>,
}

impl Peers {
    pub fn new(gateway: PeerId) -> Self {
        Self {
            gateway,
            subscribers: BTreeSet::new(),
            resting: BTreeSet::new(),
            names: BTreeMap::new(),
            evicted: BTreeSet::new(),
            draining: BTreeSet::new(),
            quiet: BTreeSet::new(),
            released: BTreeSet::new(),
            watched: BTreeSet::new(),
            near: BTreeSet::new(),
            thawed: None,
            woke: Duration::ZERO,
            isolation: None,
        }
    }

    pub fn is_evicted(&self, peer: PeerId) -> bool {
        self.evicted.contains(&peer)
    }

    /// Evicted, or silent for now.
    pub fn is_lost(&self, peer: PeerId) -> bool {
        self.is_evicted(peer) || self.quiet.contains(&peer)
    }

    pub fn live_nodes(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.names.keys().copied().filter(|peer| !self.is_evicted(*peer))
    }

    pub fn is_known_node(&self, peer: PeerId) -> bool {
        self.names.contains_key(&peer)
    }

    pub fn name(&self, peer: PeerId) -> String {
        match self.names.get(&peer) {
            Some(name) => name.clone(),
            None if peer.is_guest() => CLIENT_NAME.into(),
            None => peer.to_string(),
        }
    }

    /// The peer as the subject of a sentence.
    pub fn title(&self, peer: PeerId) -> String {
        if peer.is_guest() { "the client".into() } else { format!("machine {}", self.name(peer)) }
    }

    /// Says that it is silent, and blames it only if other nodes answer.
    pub fn silence_of(&self, peer: PeerId) -> String {
        match &self.isolation {
            Some(isolation) => format!("{isolation}, so {} is out of reach", self.title(peer)),
            None => format!("{} has stopped answering", self.title(peer)),
        }
    }

    /// Makes an error that blames another say so, if no node at all answers.
    pub fn add_isolation(&self, why: &mut String) {
        if let Some(isolation) = self.isolation.as_ref().filter(|_| !why.contains(ISOLATED)) {
            *why = format!("{why}; {isolation}");
        }
    }
}

impl Engine {
    /// Why this process reaches no node, or `None` if it does.
    pub fn set_isolation(&mut self, why: Option<String>) {
        self.peers.isolation = why.map(|why| format!("{ISOLATED} ({why})"));
    }

    /// The session now connects through this node.
    pub fn on_gateway(&mut self, gateway: PeerId) {
        self.peers.gateway = gateway;
        self.peers.near.clear();
    }

    /// A node has joined, or its life is over.
    pub fn on_member(&mut self, member: &Member) {
        let is_new = self.peers.names.insert(member.peer, member.name.clone()).is_none();
        if member.is_draining() && self.peers.draining.insert(member.peer) {
            self.stops().iter().for_each(|stop| self.report_drains(stop, Some(member.peer)));
        }
        if member.has_drained {
            self.steps.values_mut().for_each(|step| step.do_without(member.peer));
        }
        if member.up && is_new {
            self.send_catches_to_newcomer(member.peer);
            self.send_guards_to_newcomer(member.peer);
        } else if !member.up {
            self.on_evicted(member.peer);
        }
    }

    /// Says which machines wait for this stop, or whether `only` does.
    pub(crate) fn report_drains(&mut self, stop: &Stop, only: Option<PeerId>) {
        let waits = |node: &PeerId| {
            only.is_none_or(|it| it == *node)
                && self.peers.draining.contains(node)
                && !self.peers.is_evicted(*node)
        };
        let chain = self.retries.fates.chain(stop.chain());
        let nodes: BTreeSet<_> = chain.iter().map(|who| who.at.peer).filter(waits).collect();
        for node in nodes {
            let detail =
                format!("{} is being stopped, and waits for {stop} to resume", self.peers.title(node));
            self.event(EventKind::MachineDraining, Some(stop.task), Some(self.peers.name(node)), detail);
        }
    }

    /// An owner may know of it before the gateway does.
    pub(crate) fn on_evicted(&mut self, node: PeerId) {
        if self.peers.evicted.insert(node) {
            self.on_peer_lost(node);
        }
    }

    /// Whether a watched peer has stopped answering.
    pub fn on_peer_quiet(&mut self, peer: PeerId, quiet: bool) {
        if !quiet && self.peers.quiet.remove(&peer) {
            // Whatever it queued while silent comes before the probe's answer, and may spend its stops.
            self.probe([peer], move |engine, gathered| {
                if gathered.lost.is_empty() {
                    engine.revive_stops(peer);
                }
            });
        } else if quiet && !self.peers.is_evicted(peer) && self.peers.quiet.insert(peer) {
            let why = self.peers.silence_of(peer);
            self.report_loss(peer, &why);
        }
    }

    /// This process has been frozen, for up to this long. That is no silence of its peers'.
    pub fn on_thaw(&mut self, frozen: Duration) {
        self.peers.woke = self.now;
        if frozen >= GRACE {
            self.peers.thawed = Some(self.now);
        }
        for peer_wait in &mut self.peer_waits {
            peer_wait.deadline = peer_wait.deadline.max(self.now + ACK_WITHIN);
        }
    }

    /// For a session that may have been away: its gateway says so if it has expired.
    pub fn check_lease(&mut self) {
        if self.ending.is_none() {
            self.probe([self.peers.gateway], |_, _| {});
        }
    }

    pub(crate) fn expire(&mut self) {
        let grace = GRACE.as_secs();
        let why = format!(
            "the session expired: this debugger was frozen or out of reach for over {grace} s, so its tasks ran on"
        );
        self.end(why, None);
    }

    /// The channel has ended: the peer has gone, had none of the session's work, or knows that the session has expired.
    pub fn on_peer_lost(&mut self, peer: PeerId) {
        let lives = !self.peers.is_evicted(peer);
        // A freeze alone proves nothing: a laptop's sleep stops its own cluster's clocks too.
        let has_thawed = self.peers.thawed.is_some_and(|at| self.now - at < GRACE);
        if lives && has_thawed && self.needed_peers().any(|needed| needed == peer) {
            self.expire();
        }
        let why = format!("{} is lost", self.peers.title(peer));
        self.miss_caught(peer, None, &why);
        self.report_loss(peer, &why);
        self.forget_stops(peer);
        self.peers.quiet.remove(&peer);
        // A watch ends with its channel.
        self.peers.watched.remove(&peer);
        self.peers.released.remove(&peer);
        self.peers.resting.remove(&peer);
        let had_subscribed = self.peers.subscribers.remove(&peer);
        if lives && !peer.is_guest() && self.ending.is_none() {
            self.send_catches_to_newcomer(peer);
            self.send_guards_to_newcomer(peer);
            self.ask_if_expired(had_subscribed.then_some(peer));
        }
    }

    pub(crate) fn on_released(&mut self, from: PeerId, peer: PeerId) {
        let is_news = match from == peer {
            true => !self.peers.released.remove(&peer),
            false => !from.is_guest() && self.peers.released.insert(peer),
        };
        if is_news && self.ending.is_none() {
            let title = self.peers.title(peer);
            let detail = format!("{title} lost touch with the session, so its tasks run on until it is back");
            self.event(EventKind::BreakpointsDropped, None, Some(self.peers.name(peer)), detail);
        }
        if from == peer && !peer.is_guest() {
            self.send_catches_to_newcomer(peer);
        }
    }

    /// Those that hold a stop, or that a step depends on.
    fn needed_peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.stops.peers().chain(self.steps.values().flat_map(|step| &step.depends).copied())
    }

    fn report_loss(&mut self, peer: PeerId, why: &str) {
        let had_stops = self.silence_stops(peer, why);
        self.fail_steps_needing(peer, why, !had_stops);
        self.stop_waiting_for(peer);
    }

    pub(crate) fn refresh_watches(&mut self) {
        let needed: BTreeSet<_> = self.needed_peers().collect();
        let mut wanted = &self.peers.quiet | &needed;
        wanted.extend(self.peer_waits.iter().flat_map(|peer_wait| &peer_wait.waiting));
        wanted.retain(|peer| *peer != self.me && !self.peers.is_evicted(*peer));
        let changed = wanted.symmetric_difference(&self.peers.watched);
        self.outputs.extend(changed.map(|peer| Output::Watch(*peer, wanted.contains(peer))));
        self.peers.watched = wanted;
        (&needed - &self.peers.near).into_iter().for_each(|peer| self.ask_shortcut(peer));
        self.peers.near = needed;
    }

    pub(crate) fn ask_shortcut(&mut self, peer: PeerId) {
        self.outputs.extend((!peer.is_guest()).then_some(Output::Shortcut(peer)));
    }
}
