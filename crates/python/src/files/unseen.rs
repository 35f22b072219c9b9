//! Native code and subprocesses cannot be stopped from emptying a file, so a worker puts its rows back.
//!
//! See journal/1563-rows-that-native-code-empties-are-put-back.md.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use pyo3::prelude::*;

use crate::errors::StateError;

const LARGEST_KEPT: u64 = 16 << 20;

/// Files as they were before an import.
#[pyclass(frozen, module = "hopstep._core")]
pub struct BeforeImport(Vec<Kept>);

struct Kept {
    path: PathBuf,
    found: fs::Metadata,
    contents: Option<Vec<u8>>,
}

#[pymethods]
impl BeforeImport {
    #[new]
    fn new(paths: Vec<PathBuf>) -> Self {
        let kept = |path: PathBuf| {
            let found = fs::metadata(&path).ok().filter(|it| it.is_file())?;
            // To close one that is open would release the process's locks on it.
            let mut open =
                fs::read_dir("/proc/self/fd").ok()?.filter_map(|it| fs::metadata(it.ok()?.path()).ok());
            let is_read = found.len() <= LARGEST_KEPT
                && !open.any(|it| (it.dev(), it.ino()) == (found.dev(), found.ino()));
            Some(Kept { contents: is_read.then(|| fs::read(&path).ok()).flatten(), path, found })
        };
        Self(paths.into_iter().filter_map(kept).collect())
    }

    fn check(&self, module: &str) -> PyResult<()> {
        let has_shrunk = |kept: &&Kept| {
            fs::metadata(&kept.path)
                .is_ok_and(|it| it.ino() == kept.found.ino() && it.len() < kept.found.len())
        };
        let errors = self.0.iter().filter(has_shrunk).map(|kept| {
            let aside = kept.put_back().map(|it| format!(". What it held is in {}", it.display()));
            StateError::new_err(format!(
                "{} has lost rows of the client's while a worker imported {module}, as each worker does. Make \
                 that file in a function which only the client calls{}",
                kept.path.display(),
                aside.unwrap_or_default()
            ))
        });
        Vec::from_iter(errors).pop().map_or(Ok(()), Err)
    }
}

impl Kept {
    /// Beside the file too, as another worker may be about to empty it again.
    fn put_back(&self) -> io::Result<PathBuf> {
        let contents = self.contents.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let name = self.path.file_name().unwrap_or_default().display();
        let aside = self.path.with_file_name(format!(".{name}.{}.unsaved", std::process::id()));
        File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&aside)?
            .write_all(contents)?;
        // Otherwise it holds something new.
        if contents.starts_with(&fs::read(&self.path)?) {
            File::options().write(true).open(&self.path)?.write_all(contents)?;
        }
        Ok(aside)
    }
}
