//! After a failed sync, Linux keeps the pages that it could not write, and takes them for clean (journal/3208).
//!
//! A later opening would find them sound, and commit on top of them. So the file is marked until all of it has been
//! written again. The mark is a bit of its mode, which needs no room, and lasts at least as long as those pages do.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};

const MARK: u32 = 0o100;
const PIECE_BYTES: u64 = 1 << 20;

pub fn mark(file: &File) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(file.metadata()?.mode() | MARK))
}

/// Nothing else may write the file meanwhile.
pub fn rewrite_if_marked(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.mode() & MARK == 0 {
        return Ok(());
    }
    let mut piece = Vec::new();
    for offset in (0..metadata.len()).step_by(PIECE_BYTES as usize) {
        piece.resize(PIECE_BYTES.min(metadata.len() - offset) as usize, 0);
        file.read_exact_at(&mut piece, offset)?;
        file.write_all_at(&piece, offset)?;
    }
    file.sync_data()?;
    // A file system with fixed modes only has the file written again at each opening.
    drop(file.set_permissions(Permissions::from_mode(metadata.mode() & !MARK)));
    Ok(())
}
