//! Every channel of one peer: how each begins and ends, and where its far side is. No sockets or clocks.

mod routes;
#[cfg(test)]
mod tests;
mod timers;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::timing::QUIET_AFTER;
use hopstep_protocol::wire::Batch;
use hopstep_protocol::{Identity, PeerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::channel::{Channel, Segment};
use crate::event::Event;
use crate::frame::{Endpoint, Packet, Signal};

/// How many peers' ended lives are remembered, so that a late packet cannot deliver a batch twice.
const MAX_ENDED: usize = 1 << 16;
const FOR_GOOD: u64 = u64::MAX;

#[derive(Default)]
struct Peer {
    channel: Channel,
    /// A guest's gateway, and the `Packet::moves` that came with it.
    via: Option<PeerId>,
    moves: u32,
    /// A node that may know a better route, and gets a copy of the next ping.
    scout: Option<PeerId>,
    identity: Option<Identity>,
    /// Whether it is listed in `Peers::dirty`.
    dirty: bool,
    quiet: bool,
    /// Nothing here depends on it.
    idle: bool,
    /// Silence does not end its channel.
    held_open: bool,
    watched_since: Option<Duration>,
    suspected: bool,
    /// When its shortcut last gave a receipt, which shows that it lives whatever the gateway does.
    answered_directly: Duration,
    /// Nothing listens at its address.
    gone: bool,
}

/// A peer whose `Lost` the driver has yet to take.
#[derive(Default)]
struct Ending {
    events: u32,
    /// For the batches that are still ahead of that event.
    identity: Option<Identity>,
}

pub(crate) struct Peers {
    pub now: Duration,
    /// This peer, and where it is found.
    pub here: Endpoint,
    pub moves: u32,
    pub has_majority: bool,
    /// A session watches the nodes that it depends on, and leaves the hundreds of others alone. No silence ends
    /// its channels.
    pub is_session: bool,
    /// The nodes that run this peer's tasks, in order.
    pub expected: Vec<PeerId>,
    /// A moving average of how long nodes take to answer.
    usual_wait: Duration,
    /// When a guest's gateway was last slow or missing, which makes every node seem silent.
    pub gateway_stalled: Duration,
    /// When a client's link was last too full for any node's silence to mean something.
    pub congested: Duration,
    /// When a client's link was last open but silent, with no other gateway found. No node is to blame for that.
    pub cut_off: Option<Duration>,
    /// When this peer last had reason to think that it is itself cut off.
    doubted_self: Duration,
    pub batches_sent: u64,
    pub batches_received: u64,
    table: FxHashMap<PeerId, Peer>,
    last_epoch: u64,
    dirty: Vec<PeerId>,
    signals: Vec<(Endpoint, Signal)>,
    events: VecDeque<Event>,
    endings: FxHashMap<PeerId, Ending>,
    /// Each peer's highest epoch that has ended here, and the order to forget them in.
    ended: FxHashMap<PeerId, u64>,
    ended_order: VecDeque<PeerId>,
    /// Gone for good, yet sent to. Their `Lost` waits for a tick, so a driver that tries again cannot spin.
    doomed: FxHashSet<PeerId>,
    /// Gateways of guests that have no channel yet, and when each was heard of.
    hints: FxHashMap<PeerId, (PeerId, Duration)>,
}

impl Peers {
    pub fn new(me: PeerId) -> Self {
        Self {
            now: Duration::ZERO,
            here: Endpoint::node(me),
            moves: 0,
            has_majority: true,
            is_session: false,
            expected: Vec::new(),
            usual_wait: Duration::ZERO,
            gateway_stalled: Duration::ZERO,
            congested: Duration::ZERO,
            cut_off: None,
            doubted_self: Duration::ZERO,
            batches_sent: 0,
            batches_received: 0,
            table: FxHashMap::default(),
            last_epoch: 0,
            dirty: Vec::new(),
            signals: Vec::new(),
            events: VecDeque::new(),
            endings: FxHashMap::default(),
            ended: FxHashMap::default(),
            ended_order: VecDeque::new(),
            doomed: FxHashSet::default(),
            hints: FxHashMap::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn next_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front()?;
        if let Event::Lost(peer) = event
            && let Some(ending) = self.endings.get_mut(&peer)
        {
            ending.events -= 1;
            if ending.events == 0 {
                self.endings.remove(&peer);
            }
        }
        Some(event)
    }

    /// Takes an event, other than `Lost`, out of its turn.
    pub fn take_event(&mut self, wanted: impl Fn(&Event) -> bool) -> Option<Event> {
        self.events.remove(self.events.iter().position(wanted)?)
    }

    pub fn identity(&self, guest: PeerId) -> Option<&Identity> {
        let current = self.table.get(&guest).and_then(|peer| peer.identity.as_ref());
        current.or_else(|| self.endings.get(&guest)?.identity.as_ref())
    }

    pub fn backlog(&self, to: PeerId) -> usize {
        self.table.get(&to).map_or(0, |peer| peer.channel.backlog())
    }

    pub fn is_watched(&self, peer: PeerId) -> bool {
        self.table.get(&peer).is_some_and(|it| it.watched_since.is_some())
    }

    pub fn is_gone(&self, peer: PeerId) -> bool {
        self.ended.get(&peer) == Some(&FOR_GOOD)
    }

    /// The batch to append to. `None` if the driver has yet to learn that the channel it means has ended.
    pub fn open_batch(&mut self, to: PeerId) -> Option<&mut Batch> {
        if self.endings.contains_key(&to) {
            return None;
        }
        if !self.table.contains_key(&to) && !self.begin(to) {
            self.doomed.insert(to);
            return None;
        }
        self.touch(to).map(|peer| peer.channel.open_batch())
    }

    /// Hands over every packet that is ready.
    pub fn transmit(&mut self, mut send: impl FnMut(Packet, &[u8])) {
        let (here, moves) = (self.here, self.moves);
        let packet = |to, signal| Packet { moves, ..Packet::new(here, to, signal) };
        for (to, signal) in self.signals.drain(..) {
            send(packet(to, signal), &[]);
        }
        for id in self.dirty.drain(..) {
            let Some(peer) = self.table.get_mut(&id) else { continue };
            peer.dirty = false;
            self.batches_sent += u64::from(peer.channel.seal());
            let to = peer.place(id, here);
            while let Some((segment, chunk)) = peer.channel.poll_segment(self.now) {
                send(packet(to, Signal::Segment(segment)), chunk);
                if let Some(node) = peer.scout.take() {
                    send(packet(Endpoint { peer: id, node }, Signal::Segment(segment)), chunk);
                }
            }
        }
    }

    pub fn on_packet(&mut self, packet: Packet, body: Bytes) {
        let from = packet.from.peer;
        match packet.signal {
            Signal::Segment(segment) => self.on_segment(packet, &segment, body),
            Signal::Reset(epoch) if self.table.get(&from).is_some_and(|it| it.channel.epoch == epoch) => {
                self.end(from);
            }
            Signal::Goodbye => self.end_for_good(from),
            Signal::Gone(guest) if guest.is_guest() => self.end_for_good(guest),
            Signal::Gone(node) => {
                if let Some(peer) = self.table.get_mut(&node) {
                    peer.gone = true;
                    peer.suspect(node, &mut self.events);
                }
            }
            Signal::Heard(guest) => {
                if let Some(peer) = self.table.get_mut(&guest).filter(|_| guest.is_guest()) {
                    peer.channel.heard = self.now;
                }
            }
            Signal::Reset(_) | Signal::Echo | Signal::EchoReply => {}
        }
    }

    fn on_segment(&mut self, packet: Packet, segment: &Segment, chunk: Bytes) {
        let id = packet.from.peer;
        if !self.is_current(packet.from, segment) {
            return;
        }
        if !self.table.contains_key(&id) {
            self.begin(id);
        }
        let now = self.now;
        let Some(peer) = self.table.get_mut(&id) else { return };
        if id.is_guest() {
            peer.identity = peer.identity.take().or(packet.identity);
            if peer.identity.is_none() {
                return;
            }
            if packet.moves >= peer.moves {
                (peer.via, peer.moves) = (Some(packet.from.node), packet.moves);
            }
        }
        let (answered, waited) = (peer.channel.answered, peer.channel.waited(now));
        let Ok(batch) = peer.channel.on_segment(segment, chunk, now) else {
            tracing::warn!("ending the channel to {id}, which broke its rules");
            return self.reset(id);
        };
        if peer.channel.answered > answered {
            if let Some(waited) = waited.filter(|_| !id.is_guest()) {
                self.usual_wait = self.usual_wait - self.usual_wait / 8 + waited.min(QUIET_AFTER) / 8;
            }
            peer.recover(id, &mut self.events);
        }
        if let Some(bytes) = batch {
            self.batches_received += 1;
            self.events.push_back(Event::Batch { from: id, bytes });
        }
        if peer.channel.has_output() {
            self.touch(id);
        }
    }

    /// Ends our channel if the segment shows that the peer's has ended, and the peer's if ours has.
    fn is_current(&mut self, from: Endpoint, segment: &Segment) -> bool {
        let epochs = |peers: &Self| {
            peers.table.get(&from.peer).map_or((0, 0), |it| (it.channel.epoch, it.channel.peer_epoch))
        };
        let (mut ours, mut theirs) = epochs(self);
        if ours != 0 && (segment.ended >= ours || theirs != 0 && segment.epoch > theirs) {
            self.end(from.peer);
            (ours, theirs) = epochs(self);
        }
        let is_over =
            segment.epoch != theirs && (segment.epoch < theirs || segment.epoch <= self.ended(from.peer));
        if segment.epoch == 0 || is_over || segment.peer_epoch != 0 && segment.peer_epoch != ours {
            self.signals.push((from, Signal::Reset(segment.epoch)));
            return false;
        }
        true
    }

    /// Ends a channel and tells its peer.
    pub fn reset(&mut self, id: PeerId) {
        if let Some(peer) = self.table.get(&id) {
            self.signals.push((peer.place(id, self.here), Signal::Reset(peer.channel.peer_epoch)));
            self.end(id);
        }
    }

    pub fn end_for_good(&mut self, id: PeerId) {
        self.remember_ended(id, FOR_GOOD);
        if let Some(peer) = self.table.get_mut(&id) {
            peer.suspect(id, &mut self.events);
            self.end(id);
        }
    }

    fn end(&mut self, id: PeerId) {
        let Some(old) = self.table.remove(&id) else { return };
        self.remember_ended(id, old.channel.peer_epoch);
        self.report_lost(id, old.identity);
        if let Some(via) = old.via.filter(|_| !self.is_gone(id)) {
            self.hints.insert(id, (via, self.now));
        }
        // Go on probing, or the driver would never hear that it answers again.
        if (old.quiet || old.watched_since.is_some())
            && self.begin(id)
            && let Some(new) = self.touch(id)
        {
            (new.quiet, new.watched_since, new.suspected) = (old.quiet, old.watched_since, old.suspected);
            new.channel.ping();
        }
    }

    fn report_lost(&mut self, id: PeerId, identity: Option<Identity>) {
        let ending = self.endings.entry(id).or_default();
        ending.events += 1;
        ending.identity = ending.identity.take().or(identity);
        self.events.push_back(Event::Lost(id));
    }

    /// False if the peer is gone for good.
    fn begin(&mut self, id: PeerId) -> bool {
        let ended = self.ended(id);
        if ended != FOR_GOOD {
            self.last_epoch += 1;
            let channel = Channel::new(self.last_epoch, ended, self.now);
            let via = self.hints.remove(&id).map(|(via, _)| via);
            self.table.insert(id, Peer { channel, via, ..Peer::default() });
        }
        ended != FOR_GOOD
    }

    fn ended(&self, id: PeerId) -> u64 {
        self.ended.get(&id).copied().unwrap_or(0)
    }

    fn remember_ended(&mut self, id: PeerId, epoch: u64) {
        if self.ended.insert(id, epoch.max(self.ended(id))).is_none() {
            self.ended_order.push_back(id);
            if self.ended_order.len() > MAX_ENDED
                && let Some(oldest) = self.ended_order.pop_front()
            {
                self.ended.remove(&oldest);
            }
        }
    }

    /// The peer, which the next `transmit` will look at.
    fn touch(&mut self, id: PeerId) -> Option<&mut Peer> {
        let peer = self.table.get_mut(&id)?;
        peer.mark_dirty(id, &mut self.dirty);
        Some(peer)
    }

    pub fn watch(&mut self, id: PeerId, on: bool) {
        if on && !self.table.contains_key(&id) && !self.begin(id) {
            self.emit(Event::Suspected(id));
        }
        if let Some(peer) = self.table.get_mut(&id) {
            peer.watched_since = on.then(|| peer.watched_since.unwrap_or(self.now));
            peer.suspected &= on;
        }
    }

    pub fn set_idle(&mut self, id: PeerId, idle: bool) {
        if let Some(peer) = self.table.get_mut(&id) {
            // Its silence counts from now.
            (peer.idle, peer.channel.heard) = (idle, self.now);
        }
    }

    pub fn hold_open(&mut self, id: PeerId, on: bool) {
        if on && !self.table.contains_key(&id) {
            self.begin(id);
        }
        if let Some(peer) = self.table.get_mut(&id) {
            peer.held_open = on;
            peer.quiet &= on;
        }
    }

    /// Finds out at once what a change of route has lost.
    pub fn ping(&mut self, id: PeerId) {
        if let Some(peer) = self.touch(id) {
            peer.channel.ping();
        }
    }

    /// Also teaches every peer our route.
    pub fn ping_all(&mut self, only_unacked: bool) {
        for (id, peer) in self.table.iter_mut().filter(|(_, it)| !only_unacked || it.channel.has_unacked()) {
            peer.channel.ping();
            peer.mark_dirty(*id, &mut self.dirty);
        }
    }

    /// Whether all data is acknowledged, except by peers that are gone or have been silent for `patience`.
    pub fn is_drained(&self, patience: Duration) -> bool {
        self.table
            .values()
            .all(|it| !it.channel.has_unacked() || it.gone || it.channel.waited(self.now) >= Some(patience))
    }

    /// The gateway hears it too, and tells whoever writes to us later.
    pub fn say_goodbye(&mut self) {
        self.signals.push((Endpoint::node(self.here.node), Signal::Goodbye));
        for (id, peer) in std::mem::take(&mut self.table) {
            self.signals.push((peer.place(id, self.here), Signal::Goodbye));
            self.remember_ended(id, FOR_GOOD);
        }
    }
}

impl Peer {
    /// With no route to a guest, the best guess is that it shares our node.
    fn place(&self, id: PeerId, here: Endpoint) -> Endpoint {
        Endpoint { peer: id, node: if id.is_guest() { self.via.unwrap_or(here.node) } else { id } }
    }

    fn mark_dirty(&mut self, id: PeerId, dirty: &mut Vec<PeerId>) {
        if !std::mem::replace(&mut self.dirty, true) {
            dirty.push(id);
        }
    }

    fn suspect(&mut self, id: PeerId, events: &mut VecDeque<Event>) {
        if self.watched_since.is_some() && !std::mem::replace(&mut self.suspected, true) {
            events.push_back(Event::Suspected(id));
        }
    }

    fn recover(&mut self, id: PeerId, events: &mut VecDeque<Event>) {
        self.gone = false;
        if std::mem::take(&mut self.quiet) {
            events.push_back(Event::Quiet(id, false));
        }
        if std::mem::take(&mut self.suspected) {
            events.push_back(Event::Recovered(id));
        }
    }
}
