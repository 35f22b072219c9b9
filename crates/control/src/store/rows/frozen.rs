//! The rows at one moment. Unlike a snapshot this writes nothing, so a full disk can be backed up.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::{Change, Key, PIECE_BYTES, Reading, Rows, piece_key};
use crate::store::{Chunk, Fallible};

pub struct Frozen {
    buffer: BTreeMap<Key, Change>,
    written: Arc<Reading>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cursor {
    /// How many of the buffer's rows have been read. They come first.
    buffered: usize,
    /// The last of the file's keys that has.
    written: Bytes,
}

impl Rows {
    pub fn freeze(&self) -> Fallible<Frozen> {
        Ok(Frozen { buffer: self.buffer.clone(), written: self.written()?.clone() })
    }
}

impl Frozen {
    pub(in crate::store) fn with(mut self, key: Key, value: Vec<u8>) -> Self {
        self.buffer.insert(key, Some(value.into()));
        self
    }

    /// The next rows as the file would hold them, until they pass `bytes`. Empty at the end.
    pub fn read(&self, cursor: &mut Cursor, mut bytes: usize) -> Fallible<Chunk> {
        let values = self.buffer.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)));
        let pieces =
            values.flat_map(|(key, value)| value.chunks(PIECE_BYTES).enumerate().map(move |it| (key, it)));
        let mut buffered = pieces.skip(cursor.buffered);
        let mut written = self.written.range((Bound::Excluded(&cursor.written[..]), Bound::Unbounded))?;
        let mut chunk = Chunk::new();
        while bytes > 0 {
            let (key, value) = if let Some((key, (number, piece))) = buffered.next() {
                cursor.buffered += 1;
                (piece_key(key, number).into(), Bytes::copy_from_slice(piece))
            } else if let Some((key, value)) = written.next().transpose()? {
                cursor.written = Bytes::copy_from_slice(key.value());
                if cursor.written.first_chunk().is_some_and(|key: &Key| self.buffer.contains_key(key)) {
                    continue;
                }
                (cursor.written.clone(), Bytes::copy_from_slice(value.value()))
            } else {
                break;
            };
            bytes = bytes.saturating_sub(key.len() + value.len());
            chunk.push((key, value));
        }
        Ok(chunk)
    }
}
