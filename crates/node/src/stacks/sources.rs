//! The text of each frame's line.

use std::fs;
use std::path::PathBuf;
use std::sync::OnceLock;

use bytes::Bytes;
use hopstep_protocol::stacks::Stack;
use hopstep_protocol::{Blob, BlobId};
use rustc_hash::FxHashMap;

const MAX_FILE_BYTES: u64 = 4 << 20;
const MAX_LINE_CHARACTERS: usize = 200;

/// Gives the modules in a code bundle, each with the path that its frames name.
pub type BundleReader = fn(&Bytes) -> Vec<(PathBuf, Bytes)>;
/// The program that runs the node sets it, as only that knows a bundle's form.
pub static BUNDLE_READER: OnceLock<BundleReader> = OnceLock::new();

/// The files that one order has needed, for each bundle.
#[derive(Default)]
pub struct Sources(FxHashMap<BlobId, FxHashMap<PathBuf, Bytes>>);

impl Sources {
    /// A module that was shipped is never read from this machine, whose file may be another version.
    pub fn fill(&mut self, stack: &mut Stack, code: &Blob) {
        let Some(read_bundle) = BUNDLE_READER.get() else { return };
        let files = self.0.entry(code.id).or_insert_with(|| read_bundle(&code.bytes).into_iter().collect());
        for frame in stack.frames.iter_mut().chain(stack.threads.iter_mut().flatten()) {
            let text = files.entry(frame.file.clone().into()).or_insert_with_key(|path| {
                let is_source = path.is_absolute()
                    && path.extension().is_some_and(|it| it == "py")
                    && fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() <= MAX_FILE_BYTES);
                is_source.then(|| fs::read(path).ok()).flatten().unwrap_or_default().into()
            });
            let line =
                frame.line.checked_sub(1).and_then(|at| text.split(|it| *it == b'\n').nth(at as usize));
            let line = String::from_utf8_lossy(line.unwrap_or_default());
            frame.source = line.trim().chars().take(MAX_LINE_CHARACTERS).collect();
        }
    }
}
