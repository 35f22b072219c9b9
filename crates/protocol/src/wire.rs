//! The encoding of messages: postcard, one after another.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Peers refuse each other unless this is equal. The marker's field changes the encoding.
pub const VERSION: &str = if cfg!(feature = "debugger") { "hopstep/1+debugger" } else { "hopstep/1" };

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Appends `message` to a batch.
pub fn encode<T: Serialize>(message: &T, batch: &mut Vec<u8>) {
    postcard::to_io(message, batch).expect("every message has an encoding");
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
