//! A bundle's files on a node's disk, for code that needs real files. The workers of one bundle share them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Component, Path, PathBuf};

use super::Bundle;

/// Where `path`, on the client, is below `folder`. It never leads outside.
pub fn locate(folder: &Path, path: &Path) -> PathBuf {
    let mut inside = PathBuf::new();
    for part in path.components() {
        match part {
            Component::Normal(name) => inside.push(name),
            Component::ParentDir => _ = inside.pop(),
            _ => {}
        }
    }
    folder.join(inside)
}

/// Writes `folder` unless it is there, and keeps it for as long as the result is open.
pub fn write(folder: &Path, bundle: &Bundle) -> io::Result<File> {
    try_to_write(folder, bundle).inspect_err(crate::worker::ending::note_unwritten_code)
}

fn try_to_write(folder: &Path, bundle: &Bundle) -> io::Result<File> {
    let all = folder.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(all)?;
    let turn = File::open(all)?;
    turn.lock()?;
    if !folder.exists() {
        remove_unused(all)?;
        let partial = folder.with_extension("partial");
        write_files(&partial, bundle)?;
        fs::rename(partial, folder)?;
    }
    let in_use = File::open(folder)?;
    in_use.lock_shared()?;
    // A process that another thread has forked meanwhile would keep the lock.
    turn.unlock()?;
    Ok(in_use)
}

fn write_files(folder: &Path, bundle: &Bundle) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let packages = bundle.modules.values().filter_map(|source| source.package());
    for empty in packages.chain(bundle.extras.working_dir.iter().map(|(path, _)| Path::new(path))) {
        fs::create_dir_all(locate(folder, empty))?;
    }
    let mut links = Vec::new();
    for (path, data) in bundle.files() {
        let here = locate(folder, path);
        fs::create_dir_all(here.parent().unwrap_or(folder))?;
        match data {
            // The mode of each is not known, and some are programs.
            Some(data) => {
                File::options()
                    .write(true)
                    .create(true)
                    .truncate(true)
                    .mode(0o700)
                    .open(here)?
                    .write_all(data)?;
            }
            None => links.push((path.to_owned(), here)),
        }
    }
    // 0.3.0 read a package's data at the client's path on the node.
    let unlisted = bundle.modules.values().filter(|_| bundle.extras.are_absent);
    for entry in unlisted.filter_map(|source| fs::read_dir(source.package()?).ok()).flatten().flatten() {
        links.push((entry.path(), locate(folder, &entry.path())));
    }
    // Last, so that nothing is written through one. A file that stayed at home is still listed, and can be
    // read if this machine has it too.
    let mut missing = links.into_iter().filter(|(_, here)| here.symlink_metadata().is_err());
    missing.try_for_each(|(path, here)| symlink(path, here))
}

fn remove_unused(all: &Path) -> io::Result<()> {
    for folder in Vec::from_iter(fs::read_dir(all)?.flatten().map(|entry| entry.path())) {
        if File::open(&folder).is_ok_and(|folder| folder.try_lock().is_ok()) {
            hopstep_ring::discard(&folder);
        }
    }
    Ok(())
}
