//! The state's one table, behind a buffer of recent changes.
//!
//! The log can replay what the buffer loses. A short job's pending row comes and goes without reaching redb,
//! and the rest arrive in key order, many to a page. A copy of the buffer is written out while applying goes on.

mod frozen;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use redb::{
    CompactionMode, Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition,
};

pub use self::frozen::{Cursor, Frozen};
use super::Fallible;

pub type Key = [u8; 17];
pub type Reading = ReadOnlyTable<&'static [u8], &'static [u8]>;
pub const STATE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("state");

/// The buffer is written out once it has taken this much, and applying waits for that past the second limit.
const BUFFER_BYTES: usize = 2 << 20;
const MOST_BUFFER_BYTES: usize = 16 << 20;

/// A longer value goes on in rows whose keys add a number to its own. redb reads a whole leaf to find that
/// a key is absent, so one 100 MB row would slow every key that sorts beside it.
pub const PIECE_BYTES: usize = 60 << 10;

fn piece_key(key: &Key, piece: usize) -> Vec<u8> {
    let number = (piece as u32).to_be_bytes();
    [&key[..], if piece == 0 { &[] } else { &number }].concat()
}

/// `None` hides a row of the file.
type Change = Option<Arc<Vec<u8>>>;

/// A copy of the buffer, on its way to the file. There is at most one at a time.
#[derive(Default)]
pub struct Flush {
    changes: Vec<(Key, Change)>,
    bytes: usize,
}

pub struct Rows {
    buffer: BTreeMap<Key, Change>,
    /// All that has passed through the buffer since the copy that was last written.
    buffered_bytes: usize,
    /// `None` once compacting has failed.
    written: Option<Arc<Reading>>,
}

impl Rows {
    pub fn open(file: &Database) -> Fallible<Self> {
        Ok(Self {
            buffer: BTreeMap::new(),
            buffered_bytes: 0,
            written: Some(Flush::default().write(file)?.into()),
        })
    }

    /// Gives the file's free pages back to the disk. redb does that only while nothing reads it.
    pub fn compact(&mut self, file: &mut Database) -> Fallible<()> {
        self.written = None;
        let compacted = file.compact(CompactionMode::Balanced);
        self.written = Some(Flush::default().write(file)?.into());
        Ok(compacted.map(drop)?)
    }

    fn written(&self) -> Fallible<&Arc<Reading>> {
        Ok(self.written.as_ref().ok_or("the state could not be compacted")?)
    }

    pub fn read<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> Fallible<T>) -> Fallible<Option<T>> {
        match self.buffer.get(key) {
            Some(value) => value.as_ref().map(|value| read(value)).transpose(),
            None => {
                let mut value = Vec::new();
                self.read_pieces(key, |piece| value.extend_from_slice(piece))?
                    .map(|_| read(&value))
                    .transpose()
            }
        }
    }

    /// As `read`, but of a long value only the first `PIECE_BYTES`.
    pub fn read_start<T>(&self, key: &Key, read: impl FnOnce(&[u8]) -> T) -> Fallible<Option<T>> {
        Ok(match self.buffer.get(key) {
            Some(value) => value.as_ref().map(|value| read(&value[..value.len().min(PIECE_BYTES)])),
            None => self.written()?.get(&key[..])?.map(|piece| read(piece.value())),
        })
    }

    /// Returns the size of the written value.
    fn read_pieces(&self, key: &Key, mut take: impl FnMut(&[u8])) -> Fallible<Option<usize>> {
        let mut size = None;
        while size.unwrap_or(0) % PIECE_BYTES == 0
            && let Some(piece) = self.written()?.get(&piece_key(key, size.unwrap_or(0) / PIECE_BYTES)[..])?
        {
            take(piece.value());
            *size.get_or_insert(0) += piece.value().len();
        }
        Ok(size)
    }

    /// The least key from `start` to `end` inclusive.
    pub fn first_key(&self, start: &Key, end: &Key) -> Fallible<Option<Key>> {
        let buffered =
            self.buffer.range(*start..=*end).find(|(_, value)| value.is_some()).map(|(key, _)| key);
        for row in self.written()?.range(&start[..]..=&buffered.unwrap_or(end)[..])? {
            if let Ok(key) = Key::try_from(row?.0.value())
                && !self.buffer.contains_key(&key)
            {
                return Ok(Some(key));
            }
        }
        Ok(buffered.copied())
    }

    /// The greatest key from `start` to `end` inclusive.
    pub fn last_key(&self, start: &Key, end: &Key) -> Fallible<Option<Key>> {
        let buffered =
            self.buffer.range(*start..=*end).rfind(|(_, value)| value.is_some()).map(|(key, _)| key);
        for row in self.written()?.range(&buffered.unwrap_or(start)[..]..=&end[..])?.rev() {
            if let Ok(key) = Key::try_from(row?.0.value())
                && !self.buffer.contains_key(&key)
            {
                return Ok(Some(key));
            }
        }
        Ok(buffered.copied())
    }

    /// No value is empty, as every encoding has a byte.
    pub fn put(&mut self, key: Key, value: Vec<u8>) {
        self.buffered_bytes += key.len() + value.len();
        self.buffer.insert(key, Some(value.into()));
    }

    /// Returns the size of the value that was there.
    pub fn remove(&mut self, key: Key) -> Fallible<usize> {
        let written = self.read_pieces(&key, |_| {})?;
        self.buffered_bytes += key.len() + written.unwrap_or(0);
        let buffered = match written {
            Some(_) => self.buffer.insert(key, None),
            None => self.buffer.remove(&key),
        };
        Ok(buffered.map_or(written, |value| value.map(|value| value.len())).unwrap_or(0))
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.buffer.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, |value| value.len())).sum()
    }

    pub fn is_full(&self) -> bool {
        self.buffered_bytes > BUFFER_BYTES
    }

    pub fn is_overfull(&self) -> bool {
        self.buffered_bytes > MOST_BUFFER_BYTES
    }

    pub fn begin_flush(&self) -> Flush {
        let changes = self.buffer.iter().map(|(key, change)| (*key, change.clone())).collect();
        Flush { changes, bytes: self.buffered_bytes }
    }

    /// Keeps only what has changed since the copy was made.
    pub fn end_flush(&mut self, flush: &Flush, written: Reading) {
        (self.written, self.buffered_bytes) = (Some(written.into()), self.buffered_bytes - flush.bytes);
        let address = |change: &Change| change.as_ref().map(Arc::as_ptr);
        for (key, flushed) in &flush.changes {
            match self.buffer.entry(*key) {
                Entry::Occupied(now) if address(now.get()) == address(flushed) => drop(now.remove()),
                Entry::Occupied(_) => {}
                // It was removed meanwhile, when the file did not seem to have it.
                Entry::Vacant(gone) => drop(gone.insert(None)),
            }
        }
    }
}

impl Flush {
    /// It does not sync.
    pub fn write(&self, file: &Database) -> Fallible<Reading> {
        let mut writing = file.begin_write()?;
        writing.set_durability(Durability::None)?;
        let mut table = writing.open_table(STATE)?;
        for (key, value) in &self.changes {
            let mut pieces = value.iter().flat_map(|value| value.chunks(PIECE_BYTES));
            // It goes on past the new value's end for as long as the old value did.
            for number in 0.. {
                let (key, piece) = (piece_key(key, number), pieces.next());
                let old = match piece {
                    Some(piece) => table.insert(&key[..], piece)?,
                    None => table.remove(&key[..])?,
                };
                let is_whole = |piece: &[u8]| piece.len() == PIECE_BYTES;
                if !piece.is_some_and(is_whole) && !old.is_some_and(|old| is_whole(old.value())) {
                    break;
                }
            }
        }
        drop(table);
        writing.commit()?;
        Ok(file.begin_read()?.open_table(STATE)?)
    }
}
