//! Typed parts of the state's one table. With one table, a snapshot is a plain run of rows.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::rows::{Key, Rows};
use super::{Fallible, decode, encode};

/// The rows whose key is one tag and a 128-bit number, in the order of that number.
pub struct Subtable<V>(u8, PhantomData<V>);

impl<V: Serialize + DeserializeOwned> Subtable<V> {
    pub const fn tagged(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    pub fn get(&self, rows: &Rows, key: u128) -> Fallible<Option<V>> {
        rows.read(&self.key(key), decode)
    }

    /// Returns the size of the value.
    pub fn put(&self, rows: &mut Rows, key: u128, value: &V) -> Fallible<u64> {
        let bytes = encode(value)?;
        let size = bytes.len() as u64;
        rows.put(self.key(key), bytes);
        Ok(size)
    }

    /// Returns the size of the value that was there.
    pub fn remove(&self, rows: &mut Rows, key: u128) -> Fallible<u64> {
        Ok(rows.remove(self.key(key))? as u64)
    }

    /// The first row whose key is from `start` to `end` inclusive.
    pub fn first_in(&self, rows: &Rows, start: u128, end: u128) -> Fallible<Option<(u128, V)>> {
        let Some([_, key @ ..]) = rows.first_key(&self.key(start), &self.key(end))? else { return Ok(None) };
        let key = u128::from_be_bytes(key);
        Ok(self.get(rows, key)?.map(|value| (key, value)))
    }

    /// The greatest key up to `end` inclusive.
    pub fn last_key(&self, rows: &Rows, end: u128) -> Fallible<Option<u128>> {
        Ok(rows.last_key(&self.key(0), &self.key(end))?.map(|[_, key @ ..]| u128::from_be_bytes(key)))
    }

    pub fn has_key(&self, key: &[u8]) -> bool {
        key.first() == Some(&self.0)
    }

    pub fn key(&self, key: u128) -> Key {
        let mut bytes = [self.0; 17];
        bytes[1..].copy_from_slice(&key.to_be_bytes());
        bytes
    }
}
