//! Compiled modules on a node's disk, by their path and text. So a new worker compiles nothing, and a new version
//! only what has changed.
//!
//! Each goes in one of a fixed number of files, in place of any other, so nothing needs to be swept.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

use hopstep_protocol::BlobId;

const FILES: u16 = 1 << 14;
/// A write that takes longer goes on behind the task's back.
const PATIENCE: Duration = Duration::from_millis(250);

static IS_WRITING: AtomicBool = AtomicBool::new(false);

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

    /// A failure costs only time, so a disk that hangs must hold no task up.
    pub fn write(self, compiled: Vec<u8>) {
        if IS_WRITING.swap(true, Relaxed) {
            return;
        }
        let (done, is_done) = mpsc::channel();
        let writer = std::thread::Builder::new().name("hopstep-cache".into()).spawn(move || {
            self.write_now(&compiled);
            IS_WRITING.store(false, Relaxed);
            _ = done.send(());
        });
        if let Ok(writer) = writer
            && is_done.recv_timeout(PATIENCE).is_ok()
        {
            _ = writer.join();
        }
    }

    fn write_now(&self, compiled: &[u8]) {
        let partial = self.file.with_extension(std::process::id().to_string());
        let written = fs::create_dir_all(self.file.parent().unwrap_or(&self.file))
            .and_then(|()| fs::write(&partial, [compiled, &self.key].concat()))
            .and_then(|()| fs::rename(&partial, &self.file));
        if written.is_err() {
            let _ = fs::remove_file(partial);
        }
    }
}
