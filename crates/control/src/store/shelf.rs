//! Typed parts of the state's one table. With one table, a snapshot is a plain run of rows.

use std::marker::PhantomData;

use redb::{ReadOnlyTable, ReadableTable, Table, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Fallible, decode, encode};

type Raw = &'static [u8];
pub const STATE: TableDefinition<Raw, Raw> = TableDefinition::new("state");
pub type Writing<'t> = Table<'t, Raw, Raw>;
pub type Reading = ReadOnlyTable<Raw, Raw>;

pub trait Rows: ReadableTable<Raw, Raw> {}
impl<T: ReadableTable<Raw, Raw>> Rows for T {}

/// The rows whose key is one tag and a 128-bit number, in the order of that number.
pub struct Shelf<V>(u8, PhantomData<V>);

impl<V: Serialize + DeserializeOwned> Shelf<V> {
    pub const fn tagged(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    pub fn get(&self, rows: &impl Rows, key: u128) -> Fallible<Option<V>> {
        rows.get(&self.key(key)[..])?.map(|bytes| decode(bytes.value())).transpose()
    }

    /// Returns the size of the value.
    pub fn put(&self, rows: &mut Writing, key: u128, value: &V) -> Fallible<u64> {
        let bytes = encode(value)?;
        rows.insert(&self.key(key)[..], &bytes[..])?;
        Ok(bytes.len() as u64)
    }

    /// Returns the size of the value that was there.
    pub fn remove(&self, rows: &mut Writing, key: u128) -> Fallible<u64> {
        Ok(rows.remove(&self.key(key)[..])?.map_or(0, |bytes| bytes.value().len() as u64))
    }

    /// The first row whose key is at least `key`.
    pub fn first_from(&self, rows: &impl Rows, key: u128) -> Fallible<Option<(u128, V)>> {
        let (start, end) = (self.key(key), self.key(u128::MAX));
        let Some((key, bytes)) = rows.range(&start[..]..=&end[..])?.next().transpose()? else {
            return Ok(None);
        };
        Ok(Some((u128::from_be_bytes(key.value()[1..].try_into()?), decode(bytes.value())?)))
    }

    fn key(&self, key: u128) -> [u8; 17] {
        let mut bytes = [self.0; 17];
        bytes[1..].copy_from_slice(&key.to_be_bytes());
        bytes
    }
}
