//! Compiled modules on a node's disk, by their path and text. So a new worker compiles nothing, and a new version
//! only what has changed.
//!
//! Each goes in one of a fixed number of files, in place of any other, so nothing needs to be swept.

use std::fs;
use std::path::{Path, PathBuf};

use hopstep_protocol::BlobId;

const FILES: u16 = 1 << 14;

pub struct Entry {
    key: [u8; 16],
    file: PathBuf,
}

impl Entry {
    /// `compiler` is whatever else the result depends on.
    pub fn new(folder: &Path, compiler: &[u8], path: &Path, text: &[u8]) -> Self {
        let key = BlobId::of(&[compiler, path.as_os_str().as_encoded_bytes(), text].join(&0)).0;
        Self { key, file: folder.join((u16::from_le_bytes([key[0], key[1]]) % FILES).to_string()) }
    }

    pub fn read(&self) -> Option<Vec<u8>> {
        let mut stored = fs::read(&self.file).ok().filter(|stored| stored.ends_with(&self.key))?;
        stored.truncate(stored.len() - self.key.len());
        Some(stored)
    }

    /// A failure costs only time.
    pub fn write(&self, compiled: &[u8]) {
        let partial = self.file.with_extension(std::process::id().to_string());
        let written = fs::create_dir_all(self.file.parent().unwrap_or(&self.file))
            .and_then(|()| fs::write(&partial, [compiled, &self.key].concat()))
            .and_then(|()| fs::rename(&partial, &self.file));
        if written.is_err() {
            let _ = fs::remove_file(partial);
        }
    }
}
