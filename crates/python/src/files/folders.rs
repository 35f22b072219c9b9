//! A file can come to a place, or leave it, with its folder.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use pyo3::prelude::*;

/// When it was last written, moved or copied. A move changes only the status of what it names.
#[pyfunction]
pub fn arrival_ns(path: PathBuf) -> io::Result<i64> {
    let changed = |it: &fs::Metadata| (it.ctime(), it.ctime_nsec());
    let folders = path.ancestors().skip(1).filter_map(|it| fs::metadata(it).ok());
    let moved = folders.filter(|it| changed(it) != (it.mtime(), it.mtime_nsec()));
    let (seconds, ns) = moved.map(|it| changed(&it)).fold(changed(&fs::metadata(&path)?), Ord::max);
    Ok(seconds * 1_000_000_000 + ns)
}

#[pyfunction]
pub fn files_below(folder: PathBuf) -> Vec<std::ffi::OsString> {
    let all = ignore::WalkBuilder::new(folder).standard_filters(false).build().flatten();
    all.filter(|it| it.file_type().is_some_and(|it| it.is_file())).map(|it| it.into_path().into()).collect()
}
