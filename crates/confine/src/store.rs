//! The folder in which a machine keeps its layers. An owner's layers last while any of its processes does.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;

/// In a worker's environment, as its task may have another `TMPDIR` than the node.
pub const STORE_VARIABLE: &str = "HOPSTEP_LAYERS";

/// All of a user's nodes on one machine have the same, as their tasks see the same files.
pub fn store() -> PathBuf {
    let default = || std::env::temp_dir().join(format!("hopstep-layers-{}", geteuid().as_raw()));
    std::env::var_os(STORE_VARIABLE).map_or_else(default, Into::into)
}

/// Others can write to the folder that holds it.
fn check_is_private(store: &Path) -> io::Result<()> {
    let found = fs::symlink_metadata(store)?;
    match found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0 {
        true => Ok(()),
        false => Err(io::Error::other(format!("{} is not a private folder of this user's", store.display()))),
    }
}

/// Gives an owner's folder, which stays while the file is open.
pub fn hold(owner: u64) -> io::Result<(PathBuf, File)> {
    let store = store();
    DirBuilder::new().recursive(true).mode(0o700).create(&store)?;
    check_is_private(&store)?;
    let folder = store.canonicalize()?.join(format!("{owner:016x}"));
    loop {
        fs::create_dir_all(&folder)?;
        // A sweep may come between any two of these steps.
        match File::open(&folder) {
            Ok(held) => {
                held.lock_shared()?;
                if fs::metadata(&folder)
                    .is_ok_and(|it| held.metadata().is_ok_and(|own| own.ino() == it.ino()))
                {
                    return Ok((folder, held));
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
}

/// Removes the layers that no process holds.
pub fn sweep() {
    let store = store();
    for entry in check_is_private(&store).and_then(|()| fs::read_dir(&store)).into_iter().flatten().flatten()
    {
        if let Ok(folder) = File::open(entry.path())
            && folder.try_lock().is_ok()
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}
