//! A node's side: it takes connections, and relays for its guests and for other nodes.

use std::collections::HashSet;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::timing::{ANSWER_FOR_CLIENT, GRACE, KEEP_ALIVE_AFTER};
use hopstep_protocol::{Guest, GuestKind, Member, PeerId, Role};
use rustc_hash::FxHashMap;

use crate::credential::Holder;
use crate::event::{Asker, Event};
use crate::frame::{Endpoint, Frame, Packet, Signal};
use crate::handshake::{Accepted, Hello, Refusal, Welcome, guest_id};
use crate::link::{Input, LinkId, Links};
use crate::listener::Listener;
use crate::members::Members;
use crate::mesh::Mesh;
use crate::shared::Shared;
use crate::shortcuts;

/// How soon the directory is asked for again, while it is needed.
pub(crate) const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
const REFUSED_LINGER: Duration = Duration::from_secs(2);

struct Visit {
    guest: Guest,
    holder: Holder,
    wants_directory: bool,
    is_shortcut: bool,
}

impl Visit {
    /// The kernel closes the connection of a client that is killed. One whose connection is open may come back.
    fn is_answered_for(&self) -> bool {
        self.guest.kind == GuestKind::Client && !self.is_shortcut
    }
}

pub(crate) struct Node {
    pub mesh: Mesh,
    pub packets_relayed: u64,
    me: PeerId,
    listener: Listener,
    visits: FxHashMap<LinkId, Visit>,
    /// The link that each guest last spoke on. A guest dials several nodes, and speaks to only one.
    guests: FxHashMap<PeerId, LinkId>,
    /// The latest shortcut of each guest that has one to this node.
    shortcuts: FxHashMap<PeerId, LinkId>,
    /// Links that stay until the given time, so that their refusal is written.
    refused: Vec<(LinkId, Duration)>,
    revoked: HashSet<String>,
    next_look_up: Duration,
    /// Packets for this node's own channels.
    arrived: Vec<(Packet, Bytes)>,
}

impl Node {
    pub fn new(me: PeerId, listener: Listener) -> Self {
        Self {
            mesh: Mesh::new(me, listener.credential.clone()),
            packets_relayed: 0,
            me,
            listener,
            visits: FxHashMap::default(),
            guests: FxHashMap::default(),
            shortcuts: FxHashMap::default(),
            refused: Vec::new(),
            revoked: HashSet::new(),
            next_look_up: Duration::ZERO,
            arrived: Vec::new(),
        }
    }

    pub fn guests(&self) -> impl Iterator<Item = &Guest> {
        self.guests.keys().filter_map(|peer| self.guest(*peer))
    }

    pub fn guest(&self, peer: PeerId) -> Option<&Guest> {
        Some(&self.visits.get(self.guests.get(&peer)?)?.guest)
    }

    pub fn has_client_silent_for(&self, time: Duration, links: &Links) -> bool {
        let clients =
            self.guests.values().filter(|link| self.visits.get(link).is_some_and(Visit::is_answered_for));
        clients.filter_map(|link| links.get(*link)).any(|link| links.now - link.heard >= time)
    }

    pub fn tell_tools(&self, member: Member, links: &mut Links) {
        let frame = Frame::Member(member);
        for (link, _) in self.visits.iter().filter(|(_, visit)| visit.guest.kind == GuestKind::Tool) {
            links.send(*link, &frame, &[]);
        }
    }

    pub fn poll_accept(&mut self, cx: &mut Context, shared: &mut Shared) {
        while let Poll::Ready(Some(accepted)) = self.listener.accepted.poll_recv(cx) {
            if let Err(error) = self.accept(accepted, shared) {
                tracing::warn!("cannot take on a connection: {error}");
            }
        }
    }

    fn accept(
        &mut self,
        Accepted { socket, holder, hello }: Accepted,
        shared: &mut Shared,
    ) -> std::io::Result<()> {
        let (dedicated, era, lives) =
            (shared.members.dedicated.clone(), shared.members.era, shared.members.lives);
        let is_client = matches!(hello, Hello::Guest { kind: GuestKind::Client, .. });
        let cancels = if is_client { shared.members.cancels.clone() } else { Vec::new() };
        let descent = shared.members.descent.clone();
        let welcome =
            |members| Ok(Welcome { node: self.me, members, cancels, dedicated, era, descent, lives });
        match hello {
            Hello::Node(node) => {
                self.mesh.on_accepted(shared.links.accept(socket, &welcome(Vec::new()))?, node)
            }
            Hello::Guest { .. } | Hello::Shortcut { .. } if self.is_revoked(&holder) => {
                tracing::info!("turned away a revoked credential of {}", holder.identity.user);
                let link = shared.links.accept(socket, &Err(Refusal::Revoked))?;
                self.refused.push((link, shared.links.now + REFUSED_LINGER));
            }
            Hello::Guest { nonce, kind } | Hello::Shortcut { nonce, kind } => {
                let is_shortcut = matches!(hello, Hello::Shortcut { .. });
                let members = if is_shortcut { Vec::new() } else { shared.members.iter().cloned().collect() };
                let link = shared.links.accept(socket, &welcome(members))?;
                let (peer, identity) = (guest_id(&holder, nonce), holder.identity.clone());
                let guest = Guest { peer, gateway: self.me, identity, kind };
                self.visits.insert(link, Visit { guest, holder, wants_directory: false, is_shortcut });
                self.shortcuts.extend(is_shortcut.then_some((peer, link)));
            }
            Hello::Stream | Hello::PatientStream => {}
        }
        Ok(())
    }

    pub fn on_input(&mut self, link: LinkId, input: Input, shared: &mut Shared) {
        let Shared { links, members, .. } = shared;
        match input {
            Input::Opened(welcome) => self.mesh.on_opened(link, welcome.node, links, members),
            Input::Failed(error) => self.mesh.on_failed(link, &error, links, members),
            Input::Closed(error) => {
                if error.kind() == std::io::ErrorKind::InvalidData {
                    tracing::warn!("dropped a connection: {error}");
                }
                self.close(link, shared);
            }
            Input::Frame(frame, body) => match (self.mesh.far_end(link), frame) {
                (Some(_), Frame::Packet(packet)) => self.on_node_packet(link, packet, body, shared),
                (Some(_), _) => {}
                (None, frame) => self.on_guest_frame(link, frame, body, shared),
            },
        }
    }

    fn on_node_packet(&mut self, link: LinkId, packet: Packet, body: Bytes, shared: &mut Shared) {
        let from = packet.from.node;
        // An evicted node is not heard, and nor are the guests that still speak through it.
        if shared.peers.is_gone(from) {
            return;
        }
        match (packet.to.peer == self.me, packet.signal) {
            (true, Signal::Echo) => self.mesh.on_echo(from, link, &mut shared.links),
            (true, Signal::EchoReply) => self.mesh.on_echo_reply(from, link, shared.links.now),
            _ => self.pass_on(packet, body, shared),
        }
    }

    fn on_guest_frame(&mut self, link: LinkId, frame: Frame, body: Bytes, shared: &mut Shared) {
        let Some(visit) = self.visits.get_mut(&link) else { return };
        let Guest { peer, identity, .. } = &visit.guest;
        if visit.is_shortcut {
            return on_shortcut_frame(&visit.guest, frame, body, shared);
        }
        if self.guests.insert(*peer, link).is_none() {
            shared.peers.emit(Event::GuestsChanged);
        }
        match frame {
            Frame::Packet(
                packet @ Packet { signal: Signal::Segment(_) | Signal::Reset(_) | Signal::Goodbye, .. },
            ) => {
                // Nothing that a guest says of itself is passed on.
                let introduce = matches!(packet.signal, Signal::Segment(segment) if segment.introduce);
                let identity = introduce.then(|| identity.clone());
                let from = Endpoint { peer: *peer, node: self.me };
                self.pass_on(Packet { from, identity, detoured: false, ..packet }, body, shared);
            }
            Frame::Ping => {}
            Frame::ListGuests => {
                visit.wants_directory = true;
                self.next_look_up = shared.links.now + LOOK_UP_EVERY;
                shared.peers.emit(Event::NeedDirectory);
            }
            Frame::Request(request) => {
                let asker = Asker { guest: *peer, request };
                shared.peers.emit(Event::Request { asker, identity: identity.clone(), body });
            }
            _ => {
                tracing::warn!("dropped a connection of {}, which sent what only a node may", identity.user);
                self.close(link, shared);
            }
        }
    }

    fn pass_on(&mut self, mut packet: Packet, body: Bytes, shared: &mut Shared) {
        if packet.to.peer == self.me {
            shared.peers.on_packet(packet, body);
        } else if matches!(packet.signal, Signal::Segment(_)) && shared.peers.is_gone(packet.to.peer) {
            let gone = Packet::new(Endpoint::node(self.me), packet.from, Signal::Gone(packet.to.peer));
            self.route(gone, &[], &mut shared.links, &shared.members);
        } else {
            if packet.to.node == self.me
                && !packet.redirected
                && !self.guests.contains_key(&packet.to.peer)
                && let Some(gateway) = shared.peers.via(packet.to.peer)
            {
                (packet.to.node, packet.redirected, packet.detoured) = (gateway, true, false);
            }
            self.packets_relayed += 1;
            self.route(packet, &body, &mut shared.links, &shared.members);
        }
    }

    fn route(&mut self, packet: Packet, body: &[u8], links: &mut Links, members: &Members) {
        let (from, to) = (packet.from, packet.to);
        let is_ping = matches!(packet.signal, Signal::Segment(segment) if segment.ping);
        if to.peer == self.me {
            self.arrived.push((packet, Bytes::copy_from_slice(body)));
        } else if let Some(link) = self.shortcut_for(&packet, body, links) {
            links.send(link, &Frame::Packet(packet), body);
        } else if to.node == self.me {
            let Some(&link) = self.guests.get(&to.peer) else { return };
            links.send(link, &Frame::Packet(packet), body);
            if is_ping && !from.peer.is_guest() && self.answers_for(link, links) {
                let heard = Packet::new(Endpoint::node(self.me), from, Signal::Heard(to.peer));
                self.route(heard, &[], links, members);
            }
        } else if !self.mesh.send(links, members, packet, body) && is_ping && to.peer == to.node {
            self.route(
                Packet::new(Endpoint::node(self.me), from, Signal::Gone(to.node)),
                &[],
                links,
                members,
            );
        }
    }

    /// Whether the guest on this link cannot answer a ping just now, and is not to be given up for that.
    fn answers_for(&self, id: LinkId, links: &Links) -> bool {
        links.get(id).zip(self.visits.get(&id)).is_some_and(|(link, visit)| {
            link.is_congested(links.now)
                || visit.is_answered_for() && links.now - link.heard >= KEEP_ALIVE_AFTER
        })
    }

    fn shortcut_for(&self, packet: &Packet, body: &[u8], links: &mut Links) -> Option<LinkId> {
        let link = *self.shortcuts.get(&packet.to.peer)?;
        (packet.from.peer == self.me && shortcuts::takes(links, link, packet, body)).then_some(link)
    }

    pub fn transmit(&mut self, Shared { links, peers, members }: &mut Shared) {
        loop {
            peers.transmit(|packet, body| self.route(packet, body, links, members));
            if self.arrived.is_empty() {
                return;
            }
            for (packet, body) in self.arrived.drain(..) {
                peers.on_packet(packet, body);
            }
        }
    }

    fn close(&mut self, link: LinkId, shared: &mut Shared) {
        self.mesh.close(link, &mut shared.links);
        self.shortcuts.retain(|_, shortcut| *shortcut != link);
        if let Some(visit) = self.visits.remove(&link)
            && self.guests.get(&visit.guest.peer) == Some(&link)
        {
            self.guests.remove(&visit.guest.peer);
            shared.peers.emit(Event::GuestsChanged);
        }
    }

    fn close_visits(
        &mut self,
        shared: &mut Shared,
        must_close: impl Fn(&Self, &Links, LinkId, &Visit) -> bool,
    ) {
        let visits =
            self.visits.iter().filter(|(link, visit)| must_close(self, &shared.links, **link, visit));
        for link in visits.map(|(link, _)| *link).collect::<Vec<_>>() {
            self.close(link, shared);
        }
    }

    /// Returns whether a timer is running.
    pub fn on_tick(&mut self, shared: &mut Shared) -> bool {
        let now = shared.links.now;
        let findings = shared.peers.on_tick(true);
        self.mesh.on_tick(&mut shared.links, &shared.members);
        self.close_visits(shared, |_, links, link, visit| {
            let patience = if visit.is_answered_for() { ANSWER_FOR_CLIENT } else { GRACE };
            links.get(link).is_none_or(|it| now - it.heard >= patience)
        });
        for (link, _) in self.refused.extract_if(.., |(_, until)| now >= *until) {
            shared.links.close(link);
        }
        if now >= self.next_look_up
            && (findings.needs_directory || self.visits.values().any(|it| it.wants_directory))
        {
            self.next_look_up = now + LOOK_UP_EVERY;
            shared.peers.emit(Event::NeedDirectory);
        }
        findings.busy
    }

    pub fn set_member(&mut self, member: &Member, shared: &mut Shared) {
        shared.update_member(member, |shared, news| {
            self.tell_guests(&Frame::Member(news.clone()), &mut shared.links);
            self.mesh.on_member(news, &mut shared.links);
        });
    }

    pub fn set_dedicated(&mut self, nodes: &[PeerId], shared: &mut Shared) {
        shared.members.dedicated = nodes.into();
        self.tell_guests(&Frame::Dedicated(nodes.into()), &mut shared.links);
        self.mesh.plan_rebuild(shared.links.now);
    }

    pub fn add_cancels(&mut self, orders: Vec<CancelOrder>, shared: &mut Shared) {
        let kept = &mut shared.members.cancels;
        kept.extend_from_slice(&orders);
        kept.drain(..kept.len().saturating_sub(CancelOrder::MOST_KEPT));
        self.tell_guests(&Frame::Cancels(orders), &mut shared.links);
    }

    fn tell_guests(&self, frame: &Frame, links: &mut Links) {
        for (link, _) in self.visits.iter().filter(|(_, visit)| !visit.is_shortcut) {
            links.send(*link, frame, &[]);
        }
    }

    /// A dropped guest learns why when it dials again.
    pub fn set_revoked(&mut self, revoked: HashSet<String>, shared: &mut Shared) {
        self.revoked = revoked;
        self.close_visits(shared, |node, _, _, visit| node.is_revoked(&visit.holder));
    }

    fn is_revoked(&self, holder: &Holder) -> bool {
        holder.identity.role != Role::Node && self.revoked.contains(&holder.identity.user)
            || self.revoked.contains(&holder.fingerprint)
    }

    pub fn set_directory(&mut self, mut directory: Vec<Guest>, shared: &mut Shared) {
        // Our own guests are known here before any heartbeat has told of them.
        directory.retain(|guest| guest.gateway != self.me);
        directory.extend(self.guests().cloned());
        shared.peers.on_directory(&directory);
        let frame = Frame::Guests(directory);
        for (link, visit) in &mut self.visits {
            if std::mem::take(&mut visit.wants_directory) {
                shared.links.send(*link, &frame, &[]);
            }
        }
    }

    pub fn reply(&self, asker: Asker, body: &[u8], links: &mut Links) {
        if let Some(link) = self.guests.get(&asker.guest) {
            links.send(*link, &Frame::Reply(asker.request), body);
        }
    }
}

/// Nothing is relayed from a shortcut. The guest is believed on where its gateway is, as only it could lose by a lie.
fn on_shortcut_frame(guest: &Guest, frame: Frame, body: Bytes, shared: &mut Shared) {
    if let Frame::Packet(packet @ Packet { signal: Signal::Segment(segment), .. }) = frame
        && packet.to.peer == shared.peers.here.peer
        && !packet.from.node.is_guest()
    {
        let from = Endpoint { peer: guest.peer, node: packet.from.node };
        let identity = segment.introduce.then(|| guest.identity.clone());
        shared.peers.on_packet(Packet { from, identity, ..packet }, body);
    }
}
