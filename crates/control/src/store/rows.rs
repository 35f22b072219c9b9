//! The state's one table, behind a buffer of recent changes.
//!
//! The log can replay what the buffer loses. A short job's pending row comes and goes without reaching redb,
//! and the rest arrive in key order, many to a page.

use std::collections::BTreeMap;

use redb::{Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

use super::Fallible;

pub type Key = [u8; 17];
pub type Reading = ReadOnlyTable<&'static [u8], &'static [u8]>;
pub const STATE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("state");

/// Applying stops while the buffer is written out, so more would show in job latency.
const BUFFER_BYTES: usize = 2 << 20;

pub struct Rows {
    /// `None` hides a row of `written`.
    buffer: BTreeMap<Key, Option<Vec<u8>>>,
    /// All that has passed through the buffer since it was last empty.
    buffered_bytes: usize,
    written: Reading,
}

impl Rows {
    pub fn open(file: &Database) -> Fallible<Self> {
        Self::write(file, &BTreeMap::new())
    }

    pub fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> Fallible<T>) -> Fallible<Option<T>> {
        match self.buffer.get(key) {
            Some(value) => value.as_deref().map(read).transpose(),
            None => self.written.get(&key[..])?.map(|value| read(value.value())).transpose(),
        }
    }

    /// The least key from `start` to `end` inclusive.
    pub fn first_key(&self, start: &Key, end: &Key) -> Fallible<Option<Key>> {
        let buffered =
            self.buffer.range(*start..=*end).find(|(_, value)| value.is_some()).map(|(key, _)| key);
        for row in self.written.range(&start[..]..=&buffered.unwrap_or(end)[..])? {
            let key: Key = row?.0.value().try_into()?;
            if !self.buffer.contains_key(&key) {
                return Ok(Some(key));
            }
        }
        Ok(buffered.copied())
    }

    pub fn put(&mut self, key: Key, value: Vec<u8>) {
        self.buffered_bytes += key.len() + value.len();
        self.buffer.insert(key, Some(value));
    }

    /// Returns the size of the value that was there.
    pub fn remove(&mut self, key: Key) -> Fallible<usize> {
        let written = self.written.get(&key[..])?.map(|value| value.value().len());
        self.buffered_bytes += key.len() + written.unwrap_or(0);
        let buffered = match written {
            Some(_) => self.buffer.insert(key, None),
            None => self.buffer.remove(&key),
        };
        Ok(buffered.map_or(written, |value| value.map(|value| value.len())).unwrap_or(0))
    }

    pub fn is_full(&self) -> bool {
        self.buffered_bytes > BUFFER_BYTES
    }

    /// Moves the buffer into the file, without a sync. If that fails, the buffer is kept.
    pub fn flush(&mut self, file: &Database) -> Fallible<()> {
        *self = Self::write(file, &self.buffer)?;
        Ok(())
    }

    fn write(file: &Database, changes: &BTreeMap<Key, Option<Vec<u8>>>) -> Fallible<Self> {
        let mut writing = file.begin_write()?;
        writing.set_durability(Durability::None)?;
        let mut table = writing.open_table(STATE)?;
        for (key, value) in changes {
            match value {
                Some(value) => table.insert(&key[..], &value[..])?,
                None => table.remove(&key[..])?,
            };
        }
        drop(table);
        writing.commit()?;
        Ok(Self {
            buffer: BTreeMap::new(),
            buffered_bytes: 0,
            written: file.begin_read()?.open_table(STATE)?,
        })
    }
}
