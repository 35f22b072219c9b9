//! The encoding of messages: postcard, one after another.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use postcard::ser_flavors::{Flavor, Slice, io::WriteFlavor};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A smaller value is cheaper to copy than to share.
pub const SHARED_BYTES: usize = 256 << 10;

thread_local! {
    /// The large batch that this thread is decoding, if any.
    static DECODING: RefCell<Option<Bytes>> = const { RefCell::new(None) };
    /// The large value that this thread is encoding, if any.
    static ENCODING: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Peers refuse each other unless this is equal. Raise it in any release that changes a message. The marker's
/// field changes the encoding too.
pub const VERSION: &str = if cfg!(feature = "debugger") { "hopstep/15+debugger" } else { "hopstep/15" };

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Appends `message` to a `Vec` or a `Batch`.
pub fn encode<T: Serialize>(message: &T, batch: &mut impl io::Write) {
    let writes = ShortWrites(WriteFlavor::new(batch));
    postcard::serialize_with_flavor(message, writes).expect("every message has an encoding");
}

/// Writes `message` at the start of `room`, which is never read. Gives its length, if it fits.
#[inline]
pub fn encode_in<T: Serialize>(message: &T, room: &mut [u8]) -> Option<usize> {
    postcard::serialize_with_flavor(message, ShortWrites(Slice::new(room))).ok().map(|it| it.len())
}

/// Most numbers take one byte, which is cheaper to store than to hand to `memcpy`.
struct ShortWrites<F>(F);

impl<F: Flavor> Flavor for ShortWrites<F> {
    type Output = F::Output;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.try_push(byte),
            _ => self.0.try_extend(bytes),
        }
    }

    fn finalize(self) -> postcard::Result<F::Output> {
        self.0.finalize()
    }
}

/// Encoded messages that share their large values, so that a value with many readers is in memory once.
#[derive(Default)]
pub struct Batch {
    /// The encoding, up to the end of the last large value.
    pub pieces: Vec<Bytes>,
    pub tail: Vec<u8>,
}

impl Batch {
    #[inline(always)]
    pub fn extend_from_slice(&mut self, encoded: &[u8]) {
        self.tail.extend_from_slice(encoded);
    }

    #[cold]
    fn add_large(&mut self, bytes: &[u8]) {
        match ENCODING.take().filter(|value| std::ptr::eq(&value[..], bytes)) {
            Some(value) => self.pieces.extend([std::mem::take(&mut self.tail).into(), value]),
            None => self.extend_from_slice(bytes),
        }
    }
}

impl io::Write for Batch {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() >= SHARED_BYTES {
            self.add_large(bytes);
        } else {
            self.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
pub fn decode<'a, T: Deserialize<'a>>(mut batch: &'a [u8]) -> impl Iterator<Item = Result<T, Malformed>> {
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

/// Serde's own way to an `Arc` goes through a `Box`, and so allocates twice.
pub(crate) fn shared<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Arc<T>, D::Error> {
    T::deserialize(from).map(Arc::new)
}

/// Serde's view of a field that may be large. It tells `Batch` and `decode_shared` whose memory the bytes are.
pub(crate) mod value {
    use serde::{Deserializer, Serializer};

    use super::{Bytes, DECODING, Deserialize, ENCODING, SHARED_BYTES};

    pub fn serialize<S: Serializer>(value: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        if value.len() < SHARED_BYTES {
            return serializer.serialize_bytes(value);
        }
        ENCODING.set(Some(value.clone()));
        let written = serializer.serialize_bytes(value);
        ENCODING.set(None);
        written
    }

    /// A small part of a batch is copied, or it would keep all the rest alive.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        let value = <&[u8]>::deserialize(deserializer)?;
        let share = |batch: &Option<Bytes>| {
            let batch = batch.as_ref().filter(|batch| value.len() > batch.len() / 2)?;
            batch.as_ptr_range().contains(&value.as_ptr()).then(|| batch.slice_ref(value))
        };
        let shared = (value.len() >= SHARED_BYTES).then(|| DECODING.with_borrow(share));
        Ok(shared.flatten().unwrap_or_else(|| Bytes::copy_from_slice(value)))
    }
}

/// Serde's view of a field of the debugger's. Its code is kept out of the functions that code every message.
#[cfg(feature = "debugger")]
pub(crate) mod out_of_line {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[cold]
    #[inline(never)]
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        value.serialize(to)
    }

    #[cold]
    #[inline(never)]
    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        T::deserialize(from)
    }

    /// The same for what is in an `Option`, so that unmarked work makes no call.
    pub mod option {
        use super::{Deserialize, Deserializer, Serialize, Serializer};

        #[derive(Serialize, Deserialize)]
        #[serde(transparent, bound(serialize = "T: Serialize", deserialize = "T: Deserialize<'de>"))]
        struct Inner<T>(#[serde(with = "super")] T);

        #[inline]
        pub fn serialize<T: Serialize, S: Serializer>(value: &Option<T>, to: S) -> Result<S::Ok, S::Error> {
            value.as_ref().map(Inner).serialize(to)
        }

        #[inline]
        pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
            from: D,
        ) -> Result<Option<T>, D::Error> {
            Ok(Option::<Inner<T>>::deserialize(from)?.map(|it| it.0))
        }
    }
}

/// Serde's view of a `u64` as 8 little-endian bytes. postcard moves an array a byte at a time, but a float's
/// bits all at once.
pub(crate) mod word {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(word: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(f64::from_bits(*word))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        f64::deserialize(deserializer).map(f64::to_bits)
    }
}

/// The same for 16 bytes.
pub(crate) mod two_words {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8; 16], serializer: S) -> Result<S::Ok, S::Error> {
        let both = u128::from_le_bytes(*bytes);
        [both as u64, (both >> 64) as u64].map(f64::from_bits).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 16], D::Error> {
        let [low, high] = <[f64; 2]>::deserialize(deserializer)?.map(|word| u128::from(word.to_bits()));
        Ok((high << 64 | low).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlobId, Payload, PeerId};

    #[test]
    fn an_id_is_its_own_bytes_whatever_float_they_spell() {
        let signalling_nan = 0x7ff0_0000_0000_0001;
        for word in [0, 1, 1 << 63, signalling_nan, u64::MAX, 0x0102_0304_0506_0708] {
            let bytes = [word.to_le_bytes(), (!word).to_le_bytes()].concat();
            let ids = (PeerId(word), BlobId(bytes[..].try_into().unwrap()));
            let encoded = encode_one(&ids);
            assert_eq!(encoded, [&bytes[..8], &bytes].concat());
            assert_eq!(decode_one::<(PeerId, BlobId)>(&encoded).unwrap(), ids);
        }
    }

    #[test]
    fn a_batch_shares_large_values_and_encodes_as_usual() {
        let sent = [10, SHARED_BYTES].map(|size| Payload { bytes: vec![7; size].into(), refs: Vec::new() });
        let mut batch = Batch::default();
        encode(&sent, &mut batch);
        assert_eq!([batch.pieces.concat(), batch.tail].concat(), encode_one(&sent));
        assert_eq!(batch.pieces[1].as_ptr(), sent[1].bytes.as_ptr());
    }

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
