//! Lists a folder that has both real and own entries, as `getdents64` would.

use std::fs::{DirEntry, FileType};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;

use crate::caller::Caller;
use crate::fail;
use crate::layer::{Entry, Layer};

/// The bytes of a `linux_dirent64` before its name.
const HEADER_BYTES: usize = 19;

/// What is still to come of each listing that is under way, the last first. By process, descriptor and folder.
#[derive(Default)]
pub struct Listings(FxHashMap<(Caller, i32, PathBuf), Vec<Vec<u8>>>);

fn record(entry: &DirEntry) -> Vec<u8> {
    let code = |kind: FileType| match () {
        () if kind.is_dir() => libc::DT_DIR,
        () if kind.is_file() => libc::DT_REG,
        () if kind.is_symlink() => libc::DT_LNK,
        () => libc::DT_UNKNOWN,
    };
    let (name, kind) = (entry.file_name(), entry.file_type().map_or(libc::DT_UNKNOWN, code));
    let length = (HEADER_BYTES + name.len() + 1).next_multiple_of(8);
    let (inode, size) = (entry.ino().to_ne_bytes(), (length as u16).to_ne_bytes());
    let mut bytes = [&inode[..], &[0; 8], &size, &[kind], name.as_bytes()].concat();
    bytes.resize(length, 0);
    bytes
}

impl Listings {
    /// As the folder is opened, since its descriptor may have the number of one whose listing was given up.
    pub fn forget_closed(&mut self, folder: &Path) {
        let is_open = |(process, descriptor, path): &(Caller, i32, PathBuf)| {
            process.link(*descriptor).read_link().is_ok_and(|it| it == *path)
        };
        self.0.retain(|key, _| key.2 != folder || is_open(key));
    }

    /// As many records as fit, and none at the end. `None` if the kernel has begun this listing, and so must end it.
    pub fn next(
        &mut self,
        layer: &Layer,
        (caller, descriptor): (Caller, i32),
        folder: &Entry,
        size: usize,
    ) -> io::Result<Option<Vec<u8>>> {
        let key = (caller.process(), descriptor, folder.path.clone());
        let mut left = match self.0.remove(&key) {
            Some(left) => left,
            None if caller.field(&format!("fdinfo/{descriptor}"), "pos:", 10) != Some(0) => return Ok(None),
            None => layer.list(folder)?.values().rev().map(record).collect(),
        };
        let mut bytes = Vec::new();
        while let Some(record) = left.pop_if(|it| bytes.len() + it.len() <= size) {
            bytes.extend(record);
        }
        if !bytes.is_empty() {
            self.0.insert(key, left);
        } else if !left.is_empty() {
            return fail(libc::EINVAL);
        }
        Ok(Some(bytes))
    }
}
