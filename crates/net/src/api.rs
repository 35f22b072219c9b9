//! The public calls.
#![allow(unused_variables, dead_code)]

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use bytes::Bytes;
use hopstep_protocol::{Guest, GuestKind, Identity, Member, PeerId};
use serde::Serialize;

use crate::{Asker, Cluster, Counters, Credential, Error, Event};

/// A node's one port. It accepts and shakes hands on a thread of its own, so it needs no runtime.
pub struct Listener;

impl Listener {
    /// `Incoming` works at once; links and guests wait until the listener is given to `Net::node`.
    pub fn bind(address: &str, credential: &Credential) -> Result<(Self, Incoming), Error> {
        todo!()
    }
    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }
}

/// The raw streams that other nodes open with `dial`. Only a node's credential may open one.
pub struct Incoming;

impl Incoming {
    /// The stream belongs to the caller's runtime. Cancel-safe. `None` once the listener is gone.
    pub async fn accept(&mut self) -> Option<Stream> {
        todo!()
    }
}

/// Opens a raw stream to a node. It gives up after 10 s.
pub async fn dial(address: &str, credential: &Credential) -> Result<Stream, Error> {
    todo!()
}

/// Frames of up to `limits::MAX_MESSAGE_BYTES` each way, between two nodes.
pub struct Stream {
    pub reader: StreamReader,
    pub writer: StreamWriter,
}

pub struct StreamReader;
pub struct StreamWriter;

impl StreamReader {
    /// Cancel-safe. The end of the stream is an error.
    pub async fn recv(&mut self) -> io::Result<Bytes> {
        todo!()
    }
}

impl StreamWriter {
    /// Not cancel-safe: drop the stream if this is cut short.
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        todo!()
    }
}

/// One peer's channels to all the others. It is `Send`, but must stay on the runtime that made it.
pub struct Net;

impl Net {
    /// Call it inside the runtime that will drive it.
    pub fn node(me: PeerId, listener: Listener) -> Self {
        todo!()
    }
    /// Connects to the `preferred` node or else to any, and learns the membership. It fails if no node answers.
    pub async fn guest(
        cluster: &Cluster,
        credential: &Credential,
        kind: GuestKind,
        preferred: Option<&str>,
    ) -> Result<Self, Error> {
        todo!()
    }

    pub fn me(&self) -> PeerId {
        todo!()
    }
    /// The node through which a guest is, or last was, connected. For a node, itself.
    pub fn gateway(&self) -> PeerId {
        todo!()
    }
    /// The latest life of every name, up or not.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        std::iter::empty()
    }
    /// Whose credential a guest holds, if it has sent us something or is connected here.
    pub fn identity(&self, guest: PeerId) -> Option<Identity> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }

    /// Appends a message to the peer's open batch. Nothing is written before `flush`.
    pub fn queue(&mut self, to: PeerId, message: &impl Serialize) {
        todo!()
    }
    /// Appends messages that are already encoded.
    pub fn send(&mut self, to: PeerId, batch: &[u8]) {
        todo!()
    }
    /// Writes all that is queued, without blocking. `next` writes whatever a socket could not take.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Does all the IO until there is an event. Cancel-safe.
    pub async fn next(&mut self) -> Event {
        todo!()
    }
    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Event> {
        todo!()
    }
    /// An event that has already been read. It does no IO.
    pub fn try_next(&mut self) -> Option<Event> {
        todo!()
    }
    /// Delivers what is queued and says goodbye, so that peers report `Lost` at once. Silent peers get a second.
    pub async fn close(&mut self) {
        todo!()
    }

    /// Ends a channel, as after a malformed message. Both sides get `Lost`.
    pub fn reset(&mut self, peer: PeerId) {
        todo!()
    }
    /// A node through which `guest` could lately be reached.
    pub fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        todo!()
    }
    /// Starts or stops probing a peer, for `Suspected` and `Recovered`.
    pub fn watch(&mut self, peer: PeerId, on: bool) {
        todo!()
    }

    /// For a node: a change of membership, its own included. Its guests are told.
    pub fn set_member(&mut self, member: &Member) {
        todo!()
    }
    /// For a node: whether the control group can evict. While it cannot, channels that have long been idle are probed too.
    pub fn set_has_majority(&mut self, has_majority: bool) {
        todo!()
    }
    /// For a node: the whole revoked set, of user names and `Credential::fingerprint`s. It binds guests only.
    pub fn set_revoked(&mut self, revoked: impl IntoIterator<Item = String>) {
        todo!()
    }
    /// For a node: the guests that are connected to it.
    pub fn guests(&self) -> Vec<Guest> {
        todo!()
    }
    /// For a node: answers `NeedDirectory`.
    pub fn set_directory(&mut self, guests: Vec<Guest>) {
        todo!()
    }
    /// For a node: answers a `Request`, in at most 4 MiB.
    pub fn reply(&mut self, asker: Asker, body: Bytes) {
        todo!()
    }

    /// For a guest: asks for the guests of the whole cluster. `Guests` follows.
    pub fn ask_guests(&mut self) {
        todo!()
    }
    /// For a guest: asks its gateway's driver, and the next gateway's if it moves. `Reply` follows.
    pub fn request(&mut self, body: Bytes) -> u64 {
        todo!()
    }
    /// `ask_guests`, and its answer. Other events stay queued. Put a timeout on it.
    pub async fn list_guests(&mut self) -> Vec<Guest> {
        todo!()
    }
    /// `request`, and its answer. Other events stay queued. Put a timeout on it.
    pub async fn ask(&mut self, body: Bytes) -> Bytes {
        todo!()
    }
}
