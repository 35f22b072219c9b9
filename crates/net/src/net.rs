//! The driver's face of the network, and its clock.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::timing::{CALM_NET_TICK, IDLE_NET_TICK, NET_TICK};
use hopstep_protocol::{GuestKind, Identity, Member, PeerId, wire};
use serde::Serialize;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::cluster::Cluster;
use crate::credential::Credential;
use crate::error::Error;
use crate::event::{Asker, Counters, Event};
use crate::guest::Guest;
use crate::link::{Input, LinkId, Links};
use crate::listener::Listener;
use crate::members::Members;
use crate::node::Node;
use crate::peers::Peers;
use crate::shared::Shared;

/// A tick that is later than this shows that we were frozen. That time is not held against any peer.
const MAX_LATENESS: Duration = Duration::from_millis(250);
const CONNECT_WITHIN: Duration = Duration::from_secs(15);
/// How long a new guest waits to be off a dedicated node. The search goes on after that, while it works.
const MOVE_ON_WITHIN: Duration = Duration::from_millis(200);
/// How long `close` waits for a silent peer, and then for a silent link.
const CLOSE_PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(300)];

enum Side {
    Node(Node),
    Guest(Guest),
}

/// One peer's channels to all the others. It is `Send`, but must stay on the runtime that made it.
///
/// The calls marked "for a node" do nothing on a guest, and the other way round.
pub struct Net {
    shared: Shared,
    side: Side,
    inputs: VecDeque<(LinkId, Input)>,
    timer: Pin<Box<Sleep>>,
    tick: Duration,
    clock_read: Instant,
    /// The bytes moved up to the last tick.
    traffic: u64,
    messages_sent: u64,
    /// The driver has queued something, so its `flush` is on the way.
    flush_due: bool,
}

impl Net {
    /// Call it inside the runtime that will drive it.
    pub fn node(me: PeerId, listener: Listener) -> Self {
        Self::new(me, Side::Node(Node::new(me, listener)))
    }

    /// Connects to the `preferred` node or else to any, and learns the membership. It fails if no node answers.
    pub async fn guest(
        cluster: &Cluster,
        credential: &Credential,
        kind: GuestKind,
        preferred: Option<&str>,
    ) -> Result<Self, Error> {
        let guest = Guest::new(cluster.clone(), preferred, credential.clone(), kind);
        let mut net = Self::new(guest.me, Side::Guest(guest));
        net.shared.peers.is_session = kind == GuestKind::Session;
        let listed = cluster.nodes.iter().find(|node| Some(node.name.as_str()) == preferred);
        net.connect(listed.map(|node| node.address.as_str()), CONNECT_WITHIN).await?;
        if let Some(name) = preferred.filter(|_| listed.is_none()) {
            let member =
                net.shared.members.named(name).ok_or_else(|| Error::UnknownNode(name.into()))?.clone();
            if member.up && member.peer != net.gateway() {
                net.connect(Some(&member.address), CLOSE_PATIENCE[0]).await?;
            }
        }
        if net.as_guest(Guest::leave_dedicated_gateway) == Some(true) {
            net.wait_for_search(MOVE_ON_WITHIN).await;
        }
        Ok(net)
    }

    fn new(me: PeerId, side: Side) -> Self {
        Self {
            shared: Shared { links: Links::default(), peers: Peers::new(me), members: Members::default() },
            side,
            inputs: VecDeque::new(),
            timer: Box::pin(sleep(NET_TICK)),
            tick: NET_TICK,
            clock_read: Instant::now(),
            traffic: 0,
            messages_sent: 0,
            flush_due: false,
        }
    }

    async fn connect(&mut self, preferred: Option<&str>, within: Duration) -> Result<(), Error> {
        self.as_guest(|guest, shared| guest.connect(preferred, shared));
        self.wait_for_search(within).await;
        self.as_guest(|guest, _| guest.outcome()).unwrap_or(Ok(()))
    }

    async fn wait_for_search(&mut self, within: Duration) {
        let over = |net: &mut Self| net.as_guest(|guest, _| !guest.is_searching()).filter(|over| *over);
        let _ = timeout(within, self.run_until(over)).await;
    }

    pub fn me(&self) -> PeerId {
        self.shared.peers.here.peer
    }

    /// The node through which a guest is, or last was, connected. For a node, itself.
    pub fn gateway(&self) -> PeerId {
        self.shared.peers.here.node
    }

    /// False while a guest has lost its gateway, and has no other yet.
    pub fn has_gateway(&self) -> bool {
        !matches!(&self.side, Side::Guest(guest) if !guest.has_gateway())
    }

    /// For a guest that reaches no node just now, why. Another node's silence then says nothing of that node.
    pub fn isolation(&self) -> Option<String> {
        let Side::Guest(guest) = &self.side else { return None };
        guest.isolation()
    }

    /// The latest life of every name, up or not.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.shared.members.iter()
    }

    /// Whose credential a guest holds, if it has sent us something or is connected here.
    pub fn identity(&self, guest: PeerId) -> Option<Identity> {
        self.shared.peers.identity(guest).or_else(|| Some(&self.node_side()?.guest(guest)?.identity)).cloned()
    }

    /// The node through which a guest was last heard, or is said to be.
    pub fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.shared.peers.via(guest).or_else(|| Some(self.node_side()?.guest(guest)?.gateway))
    }

    pub fn counters(&self) -> Counters {
        let Shared { links, peers, .. } = &self.shared;
        let node = self.node_side();
        Counters {
            links: links.len() as u64,
            guests: node.map_or(0, |node| node.guests().count() as u64),
            channels: peers.len() as u64,
            messages_sent: self.messages_sent,
            batches_sent: peers.batches_sent,
            batches_received: peers.batches_received,
            bytes_sent: links.bytes_sent,
            bytes_received: links.bytes_received,
            packets_relayed: node.map_or(0, |node| node.packets_relayed),
            detours: node.map_or(0, |node| node.mesh.detours),
        }
    }

    /// Appends a message to the peer's open batch. `flush` must follow.
    pub fn queue(&mut self, to: PeerId, message: &impl Serialize) {
        if let Some(batch) = self.shared.peers.open_batch(to) {
            self.messages_sent += 1;
            self.flush_due = true;
            wire::encode(message, batch);
        }
    }

    /// The bytes that have been queued for a peer, and that it has not acknowledged.
    pub fn backlog(&self, to: PeerId) -> usize {
        self.shared.peers.backlog(to)
    }

    /// The peers that have left data unanswered for this long, whatever routes were tried.
    pub fn unanswering(&self, at_least: Duration) -> Vec<PeerId> {
        self.shared.peers.unanswering(at_least)
    }

    /// Whether something large is on its way to or from any peer.
    pub fn is_transferring(&self) -> bool {
        self.shared.peers.is_transferring()
    }

    /// Appends messages that are already encoded.
    pub fn send(&mut self, to: PeerId, batch: &[u8]) {
        if let Some(open) = self.shared.peers.open_batch(to) {
            self.flush_due = true;
            open.extend_from_slice(batch);
        }
    }

    /// Writes all that is queued, without blocking. `next` writes whatever a socket could not take.
    pub fn flush(&mut self) {
        self.flush_due = false;
        self.read_clock();
        self.write();
    }

    /// Does all the IO until there is an event. Cancel-safe.
    pub async fn next(&mut self) -> Event {
        poll_fn(|cx| self.poll_next(cx)).await
    }

    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Event> {
        let event = self.try_next().or_else(|| {
            self.turn(cx);
            self.try_next()
        });
        event.map_or(Poll::Pending, Poll::Ready)
    }

    /// An event that has already been read. It does no IO.
    pub fn try_next(&mut self) -> Option<Event> {
        self.shared.peers.next_event()
    }

    /// Delivers what is queued and says goodbye, so that peers report `Lost` at once. Silent peers get 2 s.
    pub async fn close(&mut self) {
        self.flush();
        self.shared.peers.ping_all(true);
        self.run_until(|net| net.shared.peers.is_drained(CLOSE_PATIENCE[0]).then_some(())).await;
        self.shared.peers.say_goodbye();
        self.flush();
        self.shared.links.hurry();
        let drained = self.run_until(|net| net.shared.links.is_drained(CLOSE_PATIENCE[1]).then_some(()));
        let _ = timeout(CLOSE_PATIENCE[0], drained).await;
        self.shared.links.close_all();
        self.as_guest(|guest, _| guest.stop());
    }

    /// Ends the channel of a peer that has sent a malformed message. Both sides get `Lost`.
    pub fn reject(&mut self, peer: PeerId, error: wire::Malformed) {
        tracing::warn!("ending the channel to {peer}: {error}");
        self.shared.peers.reset(peer);
    }

    /// A node through which `guest` could lately be reached. One that is not up would only put off the search.
    pub fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        if self.shared.members.address(via).is_some() {
            self.shared.peers.route_hint(guest, via);
        }
    }

    /// Starts or stops probing a peer, for `Suspected` and `Recovered`.
    pub fn watch(&mut self, peer: PeerId, on: bool) {
        self.shared.peers.watch(peer, on);
    }

    /// While nothing depends on a guest, it is pinged only once a minute. This ends with its channel.
    pub fn set_idle(&mut self, guest: PeerId, idle: bool) {
        self.shared.peers.set_idle(guest, idle);
    }

    /// Replaces the sorted set of nodes that are pinged often, so that `Quiet` comes though they owe no answer.
    pub fn expect_answers(&mut self, nodes: Vec<PeerId>) {
        if !nodes.is_empty() && self.tick > NET_TICK {
            self.set_tick(NET_TICK);
        }
        self.shared.peers.expected = nodes;
    }

    /// While this is on, silence does not end the channel to this guest, and `Quiet` comes in place of `Lost`.
    ///
    /// A session holds all of its own channels open.
    pub fn hold_open(&mut self, guest: PeerId, on: bool) {
        self.shared.peers.hold_open(guest, on);
    }

    /// For a node: an id by which a guest knows that the cluster has begun to count lives anew, and those by which it
    /// knows a cluster that has been replaced.
    pub fn set_era(&mut self, era: u64, descent: crate::Descent) {
        (self.shared.members.era, self.shared.members.descent) = (era, descent);
    }

    /// For a node: a change of membership, its own included. Its guests are told.
    pub fn set_member(&mut self, member: &Member) {
        self.as_node(|node, shared| node.set_member(member, shared));
    }

    /// For a node: drops names that are down. It has heard of every life up to the `number` `lives`.
    pub fn forget(&mut self, names: &[impl AsRef<str>], lives: u64) {
        names.iter().for_each(|name| self.shared.members.forget(name.as_ref()));
        self.shared.members.lives = lives;
    }

    /// For a node: the whole set of nodes that are to be no relay or gateway if another can. Its guests are told.
    pub fn set_dedicated(&mut self, nodes: &[PeerId]) {
        self.as_node(|node, shared| node.set_dedicated(nodes, shared));
    }

    /// For a node: its guests are told, and so is each that connects later.
    pub fn add_cancels(&mut self, orders: Vec<CancelOrder>) {
        self.as_node(|node, shared| node.add_cancels(orders, shared));
    }

    /// For a node: whether the control group can evict. While it cannot, long idle channels are probed too.
    pub fn set_has_majority(&mut self, has_majority: bool) {
        self.shared.peers.has_majority = has_majority;
    }

    /// For a node: the whole revoked set, of user names and `Credential::fingerprint`s. It binds guests only.
    pub fn set_revoked(&mut self, revoked: impl IntoIterator<Item = String>) {
        self.as_node(|node, shared| node.set_revoked(revoked.into_iter().collect(), shared));
    }

    /// For a node: the guests that are connected to it.
    pub fn guests(&self) -> Vec<hopstep_protocol::Guest> {
        self.node_side().into_iter().flat_map(Node::guests).cloned().collect()
    }

    /// For a node: whether a client that is connected through it has said nothing for this long.
    pub fn has_client_silent_for(&self, time: Duration) -> bool {
        self.node_side().is_some_and(|node| node.has_client_silent_for(time, &self.shared.links))
    }

    /// For a node: tells the commands that are connected to it how its life has ended. No other node may be left to.
    pub fn say_last_word(&mut self, me: Member) {
        self.as_node(|node, shared| node.tell_tools(me, &mut shared.links));
        self.flush();
    }

    /// For a node: answers `NeedDirectory`.
    pub fn set_directory(&mut self, directory: Vec<hopstep_protocol::Guest>) {
        self.as_node(|node, shared| node.set_directory(directory, shared));
    }

    /// For a node: answers a `Request`, in at most 4 MiB.
    pub fn reply(&mut self, asker: Asker, body: Bytes) {
        self.as_node(|node, shared| node.reply(asker, &body, &mut shared.links));
    }

    /// For a guest: asks for the guests of the whole cluster. `Guests` follows.
    pub fn ask_guests(&mut self) {
        self.as_guest(Guest::ask_guests);
    }

    /// For a guest: tries for a link of its own to this node, which lasts while that is watched, and a while more.
    pub fn open_shortcut(&mut self, node: PeerId) {
        self.as_guest(|guest, shared| guest.open_shortcut(node, shared));
    }

    /// For a guest: asks its gateway's driver, and the next gateway's if it moves. `Reply` follows.
    pub fn request(&mut self, body: Bytes) -> u64 {
        self.as_guest(|guest, shared| guest.request(body, shared)).unwrap_or_default()
    }

    /// `request`, and its answer. Other events stay queued. Put a timeout on it.
    pub async fn ask(&mut self, body: Bytes) -> Bytes {
        let ours = self.request(body);
        let is_ours = |event: &Event| matches!(event, Event::Reply { request, .. } if *request == ours);
        self.run_until(|net| match net.shared.peers.take_event(is_ours)? {
            Event::Reply { body, .. } => Some(body),
            _ => None,
        })
        .await
    }

    async fn run_until<T>(&mut self, mut done: impl FnMut(&mut Self) -> Option<T>) -> T {
        poll_fn(|cx| {
            self.turn(cx);
            done(self).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Reads, then runs the timers, so that no peer is judged on news that has merely not been read.
    fn turn(&mut self, cx: &mut Context) {
        self.read_clock();
        self.as_node(|node, shared| node.poll_accept(cx, shared));
        self.shared.links.poll(cx, &mut self.inputs);
        while let Some((link, input)) = self.inputs.pop_front() {
            match &mut self.side {
                Side::Node(node) => node.on_input(link, input, &mut self.shared),
                Side::Guest(guest) => guest.on_input(link, input, &mut self.shared),
            }
        }
        while self.timer.as_mut().poll(cx).is_ready() {
            self.on_tick();
            self.flush_due = false;
        }
        // A driver that polls between two events must not pay for a second write in its turn.
        if !self.flush_due {
            self.write();
        }
    }

    fn on_tick(&mut self) {
        let (busy, rest) = match &mut self.side {
            Side::Node(node) => (node.on_tick(&mut self.shared), IDLE_NET_TICK),
            Side::Guest(guest) => (guest.on_tick(&mut self.shared), CALM_NET_TICK),
        };
        // Packets first, so that receipts ride on them.
        self.transmit();
        let busy = self.shared.links.on_tick() || busy;
        self.traffic = self.shared.links.bytes_sent + self.shared.links.bytes_received;
        self.set_tick(if busy { NET_TICK } else { rest });
    }

    fn transmit(&mut self) {
        match &mut self.side {
            Side::Node(node) => node.transmit(&mut self.shared),
            Side::Guest(guest) => guest.transmit(&mut self.shared),
        }
    }

    fn write(&mut self) {
        self.transmit();
        self.shared.links.flush();
        let has_traffic = self.shared.links.bytes_sent + self.shared.links.bytes_received != self.traffic;
        if self.tick > NET_TICK && (has_traffic || matches!(&self.side, Side::Guest(it) if it.is_searching()))
        {
            self.set_tick(NET_TICK);
        }
    }

    fn set_tick(&mut self, tick: Duration) {
        self.tick = tick;
        self.timer.as_mut().reset(Instant::now() + tick);
    }

    fn read_clock(&mut self) {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.clock_read, now);
        self.shared.links.now += passed.min(self.tick + MAX_LATENESS);
        self.shared.peers.now = self.shared.links.now;
    }

    fn node_side(&self) -> Option<&Node> {
        if let Side::Node(node) = &self.side { Some(node) } else { None }
    }

    fn as_node(&mut self, act: impl FnOnce(&mut Node, &mut Shared)) {
        if let Side::Node(node) = &mut self.side {
            act(node, &mut self.shared);
        }
    }

    fn as_guest<T>(&mut self, act: impl FnOnce(&mut Guest, &mut Shared) -> T) -> Option<T> {
        if let Side::Guest(guest) = &mut self.side { Some(act(guest, &mut self.shared)) } else { None }
    }
}
