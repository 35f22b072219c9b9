//! Removing a folder of shipped files, so that nobody can take what is left of it for the whole.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::monotonic;

/// It gets another name first, as the removal may fail or be cut short. Discard such a one again to finish that.
pub fn discard(folder: &Path) {
    let aside = folder.with_file_name(format!("discarded-{}", monotonic().as_nanos()));
    let folder = if fs::rename(folder, &aside).is_ok() { &aside } else { folder };
    if fs::remove_dir_all(folder).is_err() {
        make_writable(folder);
        // What a task has made undeletable is in nobody's way.
        let _ = fs::remove_dir_all(folder);
    }
}

/// A task may have unpacked an archive that has read-only folders.
fn make_writable(top: &Path) {
    let mut unvisited = vec![top.to_owned()];
    while let Some(path) = unvisited.pop() {
        if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            let _ = fs::set_permissions(&path, Permissions::from_mode(0o700));
            unvisited.extend(fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path()));
        }
    }
}
