//! Messages in a stream of bytes: each is its length, then its encoding.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::wire::{self, Batch};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::segment::RING_BYTES;
use crate::stream::Writer;

const PREFIX_BYTES: usize = size_of::<u64>();
/// A buffer that a large message has grown past this is given back.
const KEPT_BYTES: usize = 2 * RING_BYTES;

thread_local! {
    /// A node's thread reads all its rings into one buffer, which so stays in the cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Debug, thiserror::Error)]
pub enum RingError {
    #[error("a message of {0} bytes is over the limit of {MAX_MESSAGE_BYTES}")]
    TooLarge(u64),
    #[error(transparent)]
    Malformed(#[from] wire::Malformed),
    #[error("the memory shared between node and worker is corrupt")]
    Corrupt,
}

/// Framed messages that wait to go into a ring. Large values are shared, not copied.
#[derive(Default)]
pub struct Outgoing {
    /// What comes before the batch's tail.
    pieces: VecDeque<Bytes>,
    batch: Batch,
    /// How much of the tail has gone.
    sent: usize,
}

impl Outgoing {
    /// Encodes a message straight into the ring, unpublished. False if it does not fit, or would overtake another.
    #[inline]
    pub fn bypass(&self, message: &impl Serialize, writer: &mut Writer) -> bool {
        self.is_empty()
            && writer.write_in_place(|room| {
                let (prefix, body) = room.split_first_chunk_mut()?;
                let length = wire::encode_in(message, body)?;
                *prefix = (length as u64).to_le_bytes();
                Some(PREFIX_BYTES + length)
            })
    }

    /// Appends a message, unless its encoding is longer than `limit`.
    #[cold]
    pub fn push(&mut self, message: &impl Serialize, limit: usize) -> Result<(), RingError> {
        let start = self.batch.tail.len();
        self.batch.extend_from_slice(&[0; PREFIX_BYTES]);
        wire::encode(message, &mut self.batch);
        let Batch { pieces, tail } = &mut self.batch;
        let length = pieces.iter().map(Bytes::len).sum::<usize>() + tail.len() - start - PREFIX_BYTES;
        // A large value has made the old tail the first piece.
        let mut pieces = pieces.drain(..);
        let mut old_tail = pieces.next().map(Vec::from);
        if length > limit {
            *tail = old_tail.unwrap_or_else(|| std::mem::take(tail));
            tail.truncate(start);
            tail.shrink_to(KEPT_BYTES);
            return Err(RingError::TooLarge(length as u64));
        }
        let prefix = &mut old_tail.as_mut().unwrap_or(tail)[start..][..PREFIX_BYTES];
        prefix.copy_from_slice(&(length as u64).to_le_bytes());
        if let Some(old_tail) = old_tail {
            self.pieces.push_back(Bytes::from(old_tail).slice(std::mem::take(&mut self.sent)..));
            self.pieces.extend(pieces);
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.batch.tail.is_empty()
    }

    /// Gives `write` as much as it takes, and says how much that was.
    pub fn drain(
        &mut self,
        mut write: impl FnMut(&[u8]) -> Result<usize, RingError>,
    ) -> Result<usize, RingError> {
        let mut total = 0;
        while let Some(piece) = self.pieces.front_mut() {
            let written = write(piece)?;
            total += written;
            piece.advance(written);
            if !piece.is_empty() {
                return Ok(total);
            }
            self.pieces.pop_front();
        }
        let written = write(&self.batch.tail[self.sent..])?;
        consume(&mut self.batch.tail, &mut self.sent, written);
        Ok(total + written)
    }
}

fn consume(bytes: &mut Vec<u8>, consumed: &mut usize, count: usize) {
    *consumed += count;
    // Moving the rest only once it is the smaller half keeps the cost for each byte constant.
    if *consumed > 0 && *consumed >= bytes.len() - *consumed {
        bytes.drain(..std::mem::take(consumed));
        bytes.shrink_to(KEPT_BYTES);
    }
}

/// The body of the first frame, if all of it is there.
#[inline]
fn first_body(bytes: &[u8], limit: usize) -> Result<Option<&[u8]>, RingError> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u64::from_le_bytes(*prefix);
    if length > limit as u64 { Err(RingError::TooLarge(length)) } else { Ok(rest.get(..length as usize)) }
}

/// Gives `take` the first message, and says how many bytes it had. That is 0 unless all of it is there.
///
/// A message takes some hundred bytes of memory, and each `Result` or `Option` on its way would copy it.
#[inline]
pub fn take_first<T: DeserializeOwned>(bytes: &[u8], take: impl FnOnce(T)) -> Result<usize, RingError> {
    let Some(body) = first_body(bytes, usize::MAX)? else { return Ok(0) };
    wire::decode_one(body).map(take)?;
    Ok(PREFIX_BYTES + body.len())
}

/// Framed messages that have come out of a ring.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Frames {
    /// Gives `take` the next message. False unless all of it is here.
    #[inline]
    pub fn pop<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        take: impl FnOnce(T),
    ) -> Result<bool, RingError> {
        let unread = &self.bytes[self.consumed..];
        match first_body(unread, limit)? {
            Some(body) if body.len() > KEPT_BYTES => self.pop_large(body.len()).map(take)?,
            Some(_) => self.consumed += take_first(unread, take)?,
            None => return Ok(false),
        }
        Ok(true)
    }

    pub fn is_empty(&self) -> bool {
        self.consumed == self.bytes.len()
    }

    /// Takes this thread's buffer, unless it has one.
    pub fn borrow_buffer(&mut self) {
        if self.bytes.capacity() == 0 {
            self.bytes = SPARE.take();
        }
    }

    /// Only while it is empty.
    pub fn return_buffer(&mut self) {
        if self.tail().capacity() > 0 {
            SPARE.set(std::mem::take(&mut self.bytes));
        }
    }

    /// Gives the buffer itself to the message, so that its value is not copied.
    #[cold]
    fn pop_large<T: DeserializeOwned>(&mut self, length: usize) -> Result<T, RingError> {
        let start = std::mem::take(&mut self.consumed) + PREFIX_BYTES;
        let rest = self.bytes.split_off(start + length);
        let body = Bytes::from(std::mem::replace(&mut self.bytes, rest)).slice(start..);
        Ok(wire::decode_shared(&body).next().ok_or(RingError::Corrupt)??)
    }

    /// Where arriving bytes are appended.
    pub fn tail(&mut self) -> &mut Vec<u8> {
        consume(&mut self.bytes, &mut self.consumed, 0);
        &mut self.bytes
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::Payload;
    use hopstep_protocol::worker::FromWorker;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn size() -> impl Strategy<Value = usize> {
        prop_oneof![3 => 0..200usize, 1 => wire::SHARED_BYTES - 1..wire::SHARED_BYTES + 2]
    }

    fn value(size: usize) -> Payload {
        Payload { bytes: vec![size as u8; size].into(), refs: Vec::new() }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn messages_survive_any_split(sizes in vec(vec(size(), 0..3), 0..12), step in 1..300_000usize) {
            let (mut outgoing, mut incoming) = (Outgoing::default(), Frames::default());
            let sent: Vec<Vec<_>> = sizes.into_iter().map(|sizes| sizes.into_iter().map(value).collect()).collect();
            let (mut unsent, mut received) = (sent.iter(), Vec::<Vec<Payload>>::new());
            while received.len() < sent.len() {
                unsent.next().inspect(|message| outgoing.push(message, usize::MAX).unwrap());
                prop_assert!(outgoing.push(&[value(step), value(step)], step).is_err());
                // Small at first, so that messages are pushed behind one that has partly gone.
                let mut room = if unsent.len() > 0 { step % 50 } else { step.max(5000) };
                let write = |bytes: &[u8]| {
                    let count = bytes.len().min(room);
                    room -= count;
                    incoming.tail().extend(&bytes[..count]);
                    Ok(count)
                };
                outgoing.drain(write).unwrap();
                while incoming.pop(usize::MAX, |message| received.push(message)).unwrap() {}
            }
            prop_assert!(outgoing.is_empty());
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn a_whole_frame_of_noise_is_a_message_or_an_error(noise in vec(any::<u8>(), 0..200)) {
            let mut frames = Frames::default();
            frames.tail().extend((noise.len() as u64).to_le_bytes().iter().chain(&noise));
            prop_assert!(!matches!(frames.pop::<FromWorker>(MAX_MESSAGE_BYTES, drop), Ok(false)));
        }
    }

    #[test]
    fn an_oversized_message_is_refused_by_both_sides() {
        let (mut outgoing, mut frames) = (Outgoing::default(), Frames::default());
        assert!(matches!(outgoing.push(&[7u8; 20], 10), Err(RingError::TooLarge(20))));
        assert!(outgoing.is_empty());
        frames.tail().extend(11u64.to_le_bytes());
        assert!(matches!(frames.pop::<u8>(10, drop), Err(RingError::TooLarge(11))));
    }
}
