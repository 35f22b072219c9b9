//! Packets that wait for a full link. Channels take turns, so none is silenced by the others' large values.

use std::collections::VecDeque;

use hopstep_protocol::{PeerId, wire};
use rustc_hash::FxHashMap;

use super::MAX_BACKLOG_BYTES;
use crate::channel::CHUNK_BYTES;
use crate::frame::{Frame, Packet};

/// A channel's sender and receiver.
type Ends = (PeerId, PeerId);

pub(super) struct Encoded {
    /// A frame and its body.
    pub bytes: Vec<u8>,
    pub needs_receipt: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    waiting: FxHashMap<Ends, VecDeque<Encoded>>,
    turns: VecDeque<Ends>,
    /// What the first in `turns` has had of its turn.
    served_bytes: usize,
    bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns the packet's size, or 0 if it is dropped. Its channel then sends it again.
    pub fn push(&mut self, packet: &Packet, body: &[u8]) -> usize {
        let ends = (packet.from.peer, packet.to.peer);
        // Half of the room is kept for channels that have nothing waiting.
        let limit = if self.waiting.contains_key(&ends) { MAX_BACKLOG_BYTES } else { 2 * MAX_BACKLOG_BYTES };
        if self.bytes > limit {
            return 0;
        }
        let (frame, mut bytes) = (Frame::Packet(packet.clone()), Vec::new());
        wire::encode(&frame, &mut bytes);
        bytes.extend_from_slice(body);
        let size = bytes.len();
        self.bytes += size;
        let packets = self.waiting.entry(ends).or_default();
        if packets.is_empty() {
            self.turns.push_back(ends);
        }
        packets.push_back(Encoded { bytes, needs_receipt: frame.needs_receipt(body) });
        size
    }

    pub fn pop(&mut self) -> Option<Encoded> {
        let ends = *self.turns.front()?;
        let packets = self.waiting.get_mut(&ends)?;
        let packet = packets.pop_front()?;
        self.bytes -= packet.bytes.len();
        self.served_bytes += packet.bytes.len();
        if packets.is_empty() {
            self.waiting.remove(&ends);
            self.turns.pop_front();
            self.served_bytes = 0;
        } else if self.served_bytes >= CHUNK_BYTES {
            self.turns.rotate_left(1);
            self.served_bytes = 0;
        }
        Some(packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Endpoint, Signal};

    /// The body is `size` times the receiver's id.
    fn push(queue: &mut Queue, to: u8, size: usize) -> bool {
        let packet = Packet::new(Endpoint::node(PeerId(0)), Endpoint::node(PeerId(to.into())), Signal::Echo);
        queue.push(&packet, &vec![to; size]) > 0
    }

    #[test]
    fn channels_take_turns_of_a_chunk() {
        let mut queue = Queue::default();
        for (to, size) in [(1, CHUNK_BYTES), (2, CHUNK_BYTES / 2), (3, 1)] {
            assert!((0..3).all(|_| push(&mut queue, to, size)));
        }
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()?.bytes.pop()).collect();
        assert_eq!(order, [1, 2, 2, 3, 3, 3, 1, 2, 1]);
        assert!(queue.is_empty() && queue.bytes == 0);
    }

    #[test]
    fn a_full_queue_takes_a_new_channels_packet_within_a_bound() {
        let mut queue = Queue::default();
        while push(&mut queue, 1, 1 << 20) {}
        let newcomers = (2..=255).take_while(|to| push(&mut queue, *to, 1 << 20)).count();
        assert_eq!(newcomers, MAX_BACKLOG_BYTES >> 20);
    }
}
