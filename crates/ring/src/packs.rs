//! Small values and waiting jobs that memory has no room for. Many share one file, which goes with the last of them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use memmap2::Mmap;
use rustix::fs::{FallocateFlags, fallocate};

/// Or the size of one that is larger.
const PACK_BYTES: usize = 2 << 20;
/// Each takes one of the process's mappings.
const MOST_PACKS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Packs {
    /// The one that is being filled, its size, and its pages that are still unused.
    open: Option<(File, usize, Bytes)>,
    /// Each pack has a clone.
    count: Arc<()>,
}

struct Pack(Mmap, #[expect(dead_code)] Arc<()>);

impl AsRef<[u8]> for Pack {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Packs {
    /// Gives the same bytes, in pages that the kernel can drop.
    pub fn add(&mut self, folder: &Path, value: &[u8]) -> io::Result<Bytes> {
        let (file, size, unused) = match self.open.take().filter(|(.., unused)| value.len() <= unused.len()) {
            Some(open) => self.open.insert(open),
            None => self.open.insert(self.create(folder, value.len().max(PACK_BYTES))?),
        };
        file.write_all_at(value, (*size - unused.len()) as u64)?;
        Ok(unused.split_to(value.len()))
    }

    fn create(&self, folder: &Path, size: usize) -> io::Result<(File, usize, Bytes)> {
        if Arc::strong_count(&self.count) > MOST_PACKS {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let file = tempfile::tempfile_in(folder)?;
        fallocate(&file, FallocateFlags::empty(), 0, size as u64)?;
        // SAFETY: the file has no name, and each part is written once, before anything reads it.
        let pages = unsafe { Mmap::map(&file) }?;
        Ok((file, size, Bytes::from_owner(Pack(pages, self.count.clone()))))
    }
}
