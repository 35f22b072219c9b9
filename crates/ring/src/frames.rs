//! Messages in a stream of bytes: each is its length, then its encoding.

use bytes::Bytes;
use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::segment::RING_BYTES;

const PREFIX_BYTES: usize = size_of::<u64>();
/// A buffer that a large message has grown past this is given back.
const KEPT_BYTES: usize = 2 * RING_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum RingError {
    #[error("a message of {0} bytes is over the limit of {MAX_MESSAGE_BYTES}")]
    TooLarge(u64),
    #[error(transparent)]
    Malformed(#[from] wire::Malformed),
    #[error("the memory shared between node and worker is corrupt")]
    Corrupt,
}

/// Framed messages that wait to go into a ring, or that have come out of one.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Frames {
    /// Appends a message, unless its encoding is longer than `limit`.
    pub fn push(&mut self, message: &impl Serialize, limit: usize) -> Result<(), RingError> {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; PREFIX_BYTES]);
        wire::encode(message, &mut self.bytes);
        let length = self.bytes.len() - start - PREFIX_BYTES;
        if length > limit {
            self.bytes.truncate(start);
            self.bytes.shrink_to(KEPT_BYTES);
            return Err(RingError::TooLarge(length as u64));
        }
        self.bytes[start..][..PREFIX_BYTES].copy_from_slice(&(length as u64).to_le_bytes());
        Ok(())
    }

    /// The next message, if all of it is here.
    pub fn pop<T: DeserializeOwned>(&mut self, limit: usize) -> Result<Option<T>, RingError> {
        let Some((prefix, rest)) = self.unread().split_first_chunk() else { return Ok(None) };
        let length = u64::from_le_bytes(*prefix);
        if length > limit as u64 {
            return Err(RingError::TooLarge(length));
        }
        let Some(body) = rest.get(..length as usize) else { return Ok(None) };
        if body.len() > KEPT_BYTES {
            return self.pop_large(body.len()).map(Some);
        }
        let message = wire::decode(body).next().ok_or(RingError::Corrupt)??;
        self.consume(PREFIX_BYTES + body.len());
        Ok(Some(message))
    }

    /// Gives the buffer itself to the message, so that its value is not copied.
    fn pop_large<T: DeserializeOwned>(&mut self, length: usize) -> Result<T, RingError> {
        let start = std::mem::take(&mut self.consumed) + PREFIX_BYTES;
        let rest = self.bytes.split_off(start + length);
        let body = Bytes::from(std::mem::replace(&mut self.bytes, rest)).slice(start..);
        Ok(wire::decode_shared(&body).next().ok_or(RingError::Corrupt)??)
    }

    pub fn unread(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    pub fn consume(&mut self, count: usize) {
        self.consumed += count;
        // Moving the rest only once it is the smaller half keeps the cost for each byte constant.
        if self.consumed >= self.unread().len() {
            self.bytes.drain(..self.consumed);
            self.bytes.shrink_to(KEPT_BYTES);
            self.consumed = 0;
        }
    }

    /// Where arriving bytes are appended.
    pub fn tail(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::worker::FromWorker;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn messages_survive_any_split(sent in vec(vec(any::<u8>(), 0..200), 0..20), step in 1..300usize) {
            let (mut outgoing, mut incoming) = (Frames::default(), Frames::default());
            for message in &sent {
                outgoing.push(message, usize::MAX).unwrap();
            }
            let mut received = Vec::<Vec<u8>>::new();
            for piece in outgoing.unread().chunks(step) {
                incoming.tail().extend(piece);
                received.extend(std::iter::from_fn(|| incoming.pop(usize::MAX).unwrap()));
            }
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn a_whole_frame_of_noise_is_a_message_or_an_error(noise in vec(any::<u8>(), 0..200)) {
            let mut frames = Frames::default();
            frames.tail().extend((noise.len() as u64).to_le_bytes().iter().chain(&noise));
            prop_assert!(!matches!(frames.pop::<FromWorker>(MAX_MESSAGE_BYTES), Ok(None)));
        }
    }

    #[test]
    fn an_oversized_message_is_refused_by_both_sides() {
        let mut frames = Frames::default();
        assert!(matches!(frames.push(&[7u8; 20], 10), Err(RingError::TooLarge(20))));
        assert!(frames.unread().is_empty());
        frames.tail().extend(11u64.to_le_bytes());
        assert!(matches!(frames.pop::<u8>(10), Err(RingError::TooLarge(11))));
    }
}
