//! The encoding of messages: postcard, one after another.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// A smaller value is cheaper to copy than to share.
pub const SHARED_BYTES: usize = 256 << 10;

thread_local! {
    /// The large batch that this thread is decoding, if any.
    static DECODING: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Peers refuse each other unless this is equal. The marker's field changes the encoding.
pub const VERSION: &str = if cfg!(feature = "debugger") { "hopstep/1+debugger" } else { "hopstep/1" };

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Appends `message` to a batch.
pub fn encode<T: Serialize>(message: &T, batch: &mut Vec<u8>) {
    postcard::to_io(message, batch).expect("every message has an encoding");
}

/// A message that travels alone.
pub fn encode_one<T: Serialize>(message: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(message, &mut bytes);
    bytes
}

/// The message that `encode_one` made.
pub fn decode_one<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// The messages of a batch. Nothing follows an error.
pub fn decode<T: DeserializeOwned>(mut batch: &[u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut batch);
        (!rest.is_empty()).then(|| {
            let (message, rest) = postcard::take_from_bytes(rest)?;
            batch = rest;
            Ok(message)
        })
    })
}

/// `decode`, but a large value that fills most of the batch shares its memory.
pub fn decode_shared<T: DeserializeOwned>(batch: &Bytes) -> impl Iterator<Item = Result<T, Malformed>> {
    let mut messages = decode(batch);
    std::iter::from_fn(move || {
        if batch.len() < SHARED_BYTES {
            return messages.next();
        }
        DECODING.set(Some(batch.clone()));
        let message = messages.next();
        DECODING.set(None);
        message
    })
}

/// Decodes a field that may be large. A small part is copied, or it would keep all of its batch alive.
pub(crate) fn value<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let value = <&[u8]>::deserialize(deserializer)?;
    let share = |batch: &Option<Bytes>| {
        let batch = batch.as_ref().filter(|batch| value.len() > batch.len() / 2)?;
        batch.as_ptr_range().contains(&value.as_ptr()).then(|| batch.slice_ref(value))
    };
    let shared = (value.len() >= SHARED_BYTES).then(|| DECODING.with_borrow(share));
    Ok(shared.flatten().unwrap_or_else(|| Bytes::copy_from_slice(value)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payload;

    #[test]
    fn only_a_value_that_fills_its_batch_shares_it() {
        let sizes = [10, SHARED_BYTES, 3 * SHARED_BYTES];
        let sent = sizes.map(|size| Payload { bytes: vec![size as u8; size].into(), refs: Vec::new() });
        let mut batch = Vec::new();
        sent.iter().for_each(|payload| encode(payload, &mut batch));
        let batch = Bytes::from(batch);
        let received: Vec<Payload> = decode_shared(&batch).map(Result::unwrap).collect();
        assert_eq!(received, sent);
        let shared = received.iter().map(|payload| batch.as_ptr_range().contains(&payload.bytes.as_ptr()));
        assert_eq!(shared.collect::<Vec<_>>(), [false, false, true]);
    }
}
