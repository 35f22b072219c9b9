//! Snapshots, which travel in chunks so that no side holds one in memory.

use std::ops::Bound;
use std::path::Path;

use bytes::Bytes;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, Table};

use super::rows::{Reading, STATE};
use super::{Fallible, checked};

const CHUNK_BYTES: usize = 1 << 20;
const SPOOL_CACHE_BYTES: usize = 8 << 20;
/// In a spool, it stands for the value that its base has. No real value is empty.
const UNCHANGED: &[u8] = &[];

/// Keys and values, in order.
pub type Chunk = Vec<(Bytes, Bytes)>;

/// The whole state at one moment.
pub struct Image {
    rows: Reading,
    /// The last key that was handed out.
    cursor: Bytes,
    /// A received image's rows live in this.
    spool: Option<Spool>,
}

impl Image {
    pub(super) fn of(rows: Reading) -> Self {
        Self { rows, cursor: Bytes::new(), spool: None }
    }

    /// Empty at the end.
    pub fn next_chunk(&mut self) -> Fallible<Chunk> {
        let (mut chunk, mut bytes) = (Chunk::new(), 0);
        let mut rows = self.rows.range((Bound::Excluded(&self.cursor[..]), Bound::Unbounded))?;
        while bytes < CHUNK_BYTES
            && let Some((key, value)) = rows.next().transpose()?
        {
            bytes += key.value().len() + value.value().len();
            chunk.push((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())));
        }
        if let Some((key, _)) = chunk.last() {
            self.cursor = key.clone();
        }
        Ok(chunk)
    }

    /// Makes `rows` equal to it, and writes only those that differ.
    pub(super) fn copy_to(&self, rows: &mut Table<&[u8], &[u8]>) -> Fallible<()> {
        let mut failure = Ok(());
        rows.retain(|key, _| {
            self.rows.get(key).map_err(|why| failure = Err(why)).is_ok_and(|it| it.is_some())
        })?;
        failure?;
        for row in self.rows.iter()? {
            let (key, mut value) = row?;
            if let Some(spool) = self.spool.as_ref().filter(|_| value.value() == UNCHANGED) {
                value = spool.base.get(key.value())?.ok_or("a snapshot has an empty row")?;
            }
            if rows.get(key.value())?.is_none_or(|old| old.value() != value.value()) {
                rows.insert(key.value(), value.value())?;
            }
        }
        Ok(())
    }
}

/// An image on its way in. Its file has no name, so nothing is left after a crash.
pub struct Spool {
    file: Database,
    /// The state as the image began to arrive. Rows that it has are not spooled, as the disk may not hold them twice.
    base: Reading,
}

impl Spool {
    pub(super) fn new(folder: &Path, base: Reading) -> Fallible<Self> {
        let file = checked::create(tempfile::tempfile_in(folder)?, SPOOL_CACHE_BYTES, &Default::default())?;
        Ok(Self { file, base })
    }

    pub fn push(&self, chunk: &Chunk) -> Fallible<()> {
        let mut writing = self.file.begin_write()?;
        writing.set_durability(Durability::None)?;
        let mut rows = writing.open_table(STATE)?;
        for (key, value) in chunk {
            let is_known = self.base.get(&key[..])?.is_some_and(|old| old.value() == value);
            rows.insert(&key[..], if is_known { UNCHANGED } else { value })?;
        }
        drop(rows);
        Ok(writing.commit()?)
    }

    pub fn finish(self) -> Fallible<Image> {
        let rows = self.file.begin_read()?.open_table(STATE)?;
        Ok(Image { spool: Some(self), ..Image::of(rows) })
    }
}
