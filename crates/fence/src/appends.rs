//! An import's appends are left out for as long as they repeat what the client's import has appended.
//!
//! See journal/2562-an-import-appends-once.md.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;

/// Of a file's end.
const MOST_SEARCHED: u64 = 16 << 20;
pub const MOST_HELD: u64 = 1 << 20;

pub struct Appends {
    /// Of the files that the client's imports have opened to write.
    keys: Vec<u64>,
    /// `None` once they have differed.
    by_path: FxHashMap<PathBuf, Option<Held>>,
}

#[derive(Default)]
struct Held {
    bytes: Vec<u8>,
    /// The file's last lines, and where the same bytes begin in them.
    theirs: Vec<u8>,
    at: usize,
}

/// As `hopstep._files.writers.key`.
fn key(path: &Path) -> u64 {
    let bytes = path.as_os_str().as_bytes();
    let reversed = Vec::from_iter(bytes.iter().rev().copied());
    u64::from(crc32fast::hash(bytes)) << 32 | u64::from(crc32fast::hash(&reversed))
}

impl Appends {
    pub fn new(keys: Vec<u64>) -> Self {
        Self { keys, by_path: FxHashMap::default() }
    }

    /// False if the write is to be made. All that was left out before it has then been written, so no line is torn.
    pub fn leaves_out(&mut self, path: &Path, read: impl FnOnce() -> Option<Vec<u8>>) -> bool {
        if !self.keys.contains(&key(path)) {
            return false;
        }
        let first = || Some(Held { theirs: last_lines(path).ok()?, ..Held::default() });
        let entry = self.by_path.entry(path.to_owned()).or_insert_with(first);
        let Some(held) = entry else { return false };
        if read().is_some_and(|more| held.goes_on_with(&more)) {
            return true;
        }
        // If this fails, so will the code's own write.
        _ = File::options().append(true).open(path).and_then(|mut it| it.write_all(&held.bytes));
        *entry = None;
        false
    }
}

impl Held {
    fn goes_on_with(&mut self, more: &[u8]) -> bool {
        if !self.theirs[self.at + self.bytes.len()..].starts_with(more) {
            let line = [b"\n", &self.bytes[..], more].concat();
            let Some(before) = memchr::memmem::find(&self.theirs[self.at..], &line) else { return false };
            self.at += before + 1;
        }
        self.bytes.extend(more);
        true
    }
}

fn last_lines(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    let mut bytes = vec![0; length.min(MOST_SEARCHED) as usize];
    file.read_exact_at(&mut bytes, length.saturating_sub(MOST_SEARCHED))?;
    if length > MOST_SEARCHED {
        bytes.drain(..memchr::memchr(b'\n', &bytes).map_or(bytes.len(), |it| it + 1));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_matched_together_and_from_the_start_of_a_line() {
        let matches = |writes: &[&str]| {
            let mut held = Held { theirs: b"a,1\na,21\nb\n".to_vec(), ..Held::default() };
            writes.iter().all(|it| held.goes_on_with(it.as_bytes()))
        };
        assert!(matches(&["a,", "2", "1\n", "b\n"]) && matches(&["b\n"]));
        assert!(!matches(&["1\n"]) && !matches(&["a,1\n", "b\n"]) && !matches(&["b\n", "b\n"]));
    }
}
