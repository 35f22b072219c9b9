//! What travels on a link. Every frame is a little-endian `u32` length and that many bytes.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Guest, Identity, Member, PeerId};
use serde::{Deserialize, Serialize};

use crate::channel::Segment;

/// The largest frame on a link. Batches are cut into far smaller chunks.
pub(crate) const MAX_FRAME_BYTES: usize = 8 << 20;
const LENGTH_BYTES: usize = 4;

/// Opaque bytes may follow it in its frame: a chunk, a request or a reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    Packet(Packet),
    /// Asks for a receipt at once.
    Ping,
    Member(Member),
    Dedicated(Vec<PeerId>),
    ListGuests,
    Guests(Vec<Guest>),
    Request(u64),
    Reply(u64),
    Cancels(Vec<CancelOrder>),
}

impl Frame {
    /// A bare acknowledgement gets none, which would be one more packet for every exchange on a quiet link.
    /// If it is lost, a ping follows, and the answer to that does get one.
    pub fn needs_receipt(&self, body: &[u8]) -> bool {
        !matches!(self, Self::Packet(packet) if body.is_empty() && packet.only_acknowledges())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packet {
    pub from: Endpoint,
    pub to: Endpoint,
    /// How often a sending guest has changed its gateway, so that a late packet teaches no old route.
    pub moves: u32,
    /// A relay has it, or has had it. It takes no second detour, so nothing can loop.
    pub detoured: bool,
    /// A node has sent it on to a guest's newer gateway. That too happens only once.
    pub redirected: bool,
    /// A sending guest's, on its gateway's word, until the receiver has it.
    pub identity: Option<Identity>,
    pub signal: Signal,
}

/// A peer and the node where it is found: itself, or its gateway.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Endpoint {
    pub peer: PeerId,
    pub node: PeerId,
}

impl Endpoint {
    pub fn node(node: PeerId) -> Self {
        Self { peer: node, node }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Signal {
    Segment(Segment),
    /// The receiver's channel with this epoch has ended.
    Reset(u64),
    /// The sender is gone for good.
    Goodbye,
    /// From a node: this guest has said goodbye, or this node's address refuses or answers as another peer.
    Gone(PeerId),
    /// From a guest's gateway, for a ping: this guest's answer waits behind large values, or it is a client that may wake.
    Heard(PeerId),
    /// Between nodes: does this detour work?
    Echo,
    EchoReply,
}

impl Packet {
    pub fn new(from: Endpoint, to: Endpoint, signal: Signal) -> Self {
        Self { from, to, moves: 0, detoured: false, redirected: false, identity: None, signal }
    }

    pub fn only_acknowledges(&self) -> bool {
        matches!(self.signal, Signal::Segment(segment) if segment.only_acknowledges())
    }
}

/// Appends one frame, whose content `fill` appends.
pub(crate) fn append(buffer: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len() + LENGTH_BYTES;
    buffer.resize(start, 0);
    fill(buffer);
    let length = (buffer.len() - start) as u32;
    buffer[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

/// Takes the first frame out of `buffer`, if all of it is there. A length alone reserves no memory.
pub(crate) fn take(buffer: &mut BytesMut, limit: usize) -> io::Result<Option<Bytes>> {
    let Some(length) = buffer.first_chunk() else { return Ok(None) };
    let length = checked_length(u32::from_le_bytes(*length) as usize, limit)?;
    Ok((buffer.len() >= LENGTH_BYTES + length).then(|| {
        buffer.advance(LENGTH_BYTES);
        buffer.split_to(length).freeze()
    }))
}

pub(crate) fn checked_length(length: usize, limit: usize) -> io::Result<usize> {
    if length > limit {
        return Err(malformed(format!("a frame of {length} bytes is over the limit of {limit}")));
    }
    Ok(length)
}

/// A link's frame: a receipt, then a `Frame` and its body unless the receipt is all.
pub(crate) fn parse(mut bytes: Bytes) -> io::Result<(u32, Option<(Frame, Bytes)>)> {
    let receipt = bytes.try_get_u32_le().map_err(malformed)?;
    if bytes.is_empty() {
        return Ok((receipt, None));
    }
    let (frame, body) = postcard::take_from_bytes(&bytes).map_err(malformed)?;
    bytes.advance(bytes.len() - body.len());
    Ok((receipt, Some((frame, bytes))))
}

pub(crate) fn malformed(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}
