//! What follows a bundle: a value, its length and a mark. An earlier release's bundle lacks some.

use hopstep_protocol::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn append(bundle: &mut Vec<u8>, value: &impl Serialize, mark: &[u8]) {
    let encoded = wire::encode_one(value);
    bundle.extend([&encoded, &(encoded.len() as u32).to_le_bytes()[..], mark].concat());
}

/// What comes before it, and its value.
pub fn split<'a, T: DeserializeOwned>(bundle: &'a [u8], mark: &[u8]) -> (&'a [u8], Option<T>) {
    let find = || {
        let (rest, length) = bundle.strip_suffix(mark)?.split_last_chunk()?;
        rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
    };
    find().map_or((bundle, None), |(rest, encoded)| (rest, wire::decode_one(encoded).ok()))
}
