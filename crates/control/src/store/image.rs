//! Snapshots, which travel in chunks so that no side holds one in memory.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Seek, Write};
use std::ops::Bound;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use redb::{ReadableTable, Table};
use rustix::fs::FallocateFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::rows::Reading;
use super::{Fallible, decode, encode};

const CHUNK_BYTES: usize = 1 << 20;
/// In a spool, it stands for the value that its base has. No real value is empty.
const UNCHANGED: &[u8] = &[];

/// Keys and values, in order.
pub type Chunk = Vec<(Bytes, Bytes)>;

/// The whole state at one moment.
pub enum Image {
    /// With the last key that was handed out.
    Own(Reading, Bytes),
    Received(Spool),
}

impl Image {
    pub(super) fn of(rows: Reading) -> Self {
        Self::Own(rows, Bytes::new())
    }

    /// Empty at the end.
    pub fn next_chunk(&mut self) -> Fallible<Chunk> {
        let (rows, cursor) = match self {
            Self::Own(rows, cursor) => (rows, cursor),
            Self::Received(spool) => return spool.pop(),
        };
        let (mut chunk, mut bytes) = (Chunk::new(), 0);
        let mut rows = rows.range((Bound::Excluded(&cursor[..]), Bound::Unbounded))?;
        while bytes < CHUNK_BYTES
            && let Some((key, value)) = rows.next().transpose()?
        {
            bytes += key.value().len() + value.value().len();
            chunk.push((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())));
        }
        if let Some((key, _)) = chunk.last() {
            *cursor = key.clone();
        }
        Ok(chunk)
    }

    /// Makes `rows` equal to it, and writes only those that differ.
    pub(super) fn move_to(mut self, rows: &mut Table<&[u8], &[u8]>) -> Fallible<()> {
        let mut done = Bytes::new();
        loop {
            let chunk = self.next_chunk()?;
            let end = chunk.last().map_or(Bound::Unbounded, |(key, _)| Bound::Included(&key[..]));
            let has = |key: &[u8]| chunk.binary_search_by(|(other, _)| other[..].cmp(key)).is_ok();
            rows.retain_in((Bound::Excluded(&done[..]), end), |key, _| has(key))?;
            if chunk.is_empty() {
                return Ok(());
            }
            for (key, value) in chunk {
                if rows.get(&key[..])?.is_none_or(|old| old.value() != value) {
                    rows.insert(&key[..], &value[..])?;
                }
                done = key;
            }
        }
    }
}

/// An image on its way in.
///
/// The disk may not hold a row twice. So those that the state has are not spooled, and each chunk that is read gives its room back.
pub struct Spool {
    file: File,
    /// The offset, length and hash of each unread chunk.
    chunks: VecDeque<(u64, usize, u64)>,
    /// The state as the image began to arrive.
    base: Reading,
}

impl Spool {
    pub(super) fn new(file: File, base: Reading) -> Self {
        Self { file, chunks: VecDeque::new(), base }
    }

    pub fn push(&mut self, chunk: &Chunk) -> Fallible<()> {
        let mut chunk = chunk.clone();
        for (key, value) in &mut chunk {
            if self.base.get(&key[..])?.is_some_and(|old| old.value() == *value) {
                *value = Bytes::from_static(UNCHANGED);
            }
        }
        let bytes = encode(&chunk)?;
        self.chunks.push_back((self.file.stream_position()?, bytes.len(), xxh3_64(&bytes)));
        Ok(self.file.write_all(&bytes)?)
    }

    fn pop(&mut self) -> Fallible<Chunk> {
        let Some((offset, length, hash)) = self.chunks.pop_front() else { return Ok(Chunk::new()) };
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        if xxh3_64(&bytes) != hash {
            return Err("a snapshot's bytes are not those that were written".into());
        }
        // Where that is not supported, the room comes back only at the end.
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, hole, offset, length as u64);
        let mut chunk: Chunk = decode(&bytes)?;
        for (key, value) in chunk.iter_mut().filter(|(_, value)| *value == UNCHANGED) {
            *value = Bytes::copy_from_slice(
                self.base.get(&key[..])?.ok_or("a snapshot has an empty row")?.value(),
            );
        }
        Ok(chunk)
    }

    pub fn finish(self) -> Image {
        Image::Received(self)
    }
}
