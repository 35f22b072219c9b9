//! Whether a breakpoint's file exists here, so that a typing mistake is noticed before any task runs.

use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

/// A search that looks at more entries than this is given up, and claims nothing.
const MAX_ENTRIES: usize = 20_000;

/// True only if `file`, a path or its last components, is surely not among `sources`.
pub(crate) fn is_missing(sources: &[PathBuf], file: &str) -> bool {
    let file = Path::new(file);
    if sources.is_empty() || file.is_file() || sources.iter().any(|source| source.ends_with(file)) {
        return false;
    }
    let folders = sources.iter().filter(|source| file.is_relative() && source.is_dir());
    let mut entries =
        folders.flat_map(|folder| WalkDir::new(folder).into_iter().filter_entry(is_source)).flatten();
    !entries.by_ref().take(MAX_ENTRIES).any(|entry| entry.path().ends_with(file)) && entries.next().is_none()
}

fn is_source(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    entry.depth() == 0
        || !(name.starts_with('.') || ["__pycache__", "node_modules", "target"].contains(&&*name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_found_by_whole_trailing_components() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("freight")).unwrap();
        std::fs::write(folder.path().join("freight/pricing.py"), "").unwrap();
        let sources = [folder.path().to_owned()];

        assert!(!is_missing(&sources, "pricing.py"));
        assert!(!is_missing(&sources, "freight/pricing.py"));
        assert!(is_missing(&sources, "icing.py"));
        assert!(is_missing(&sources, "air/pricing.py"));
        assert!(!is_missing(&[], "icing.py"), "with no sources to search, nothing is claimed");
    }
}
