//! Shows a worker whether it is beside its client, and so has the very folders that `py_modules` names.
//!
//! It also makes the bundle this client's alone, so no other's tasks share a node's copy of it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};
use rustix::io::Errno;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::{trailer, versions};

const MARK: &[u8] = b"\0home\0";

/// Saved jobs store this.
#[derive(Serialize, Deserialize)]
pub struct Home {
    boot: Vec<u8>,
    pid: u32,
    places: Vec<Place>,
}

/// With its device and inode.
type Place = (std::ffi::OsString, (u64, u64));

fn is_there((path, then): &Place) -> bool {
    identity(path.as_ref()) == Some(*then)
}

impl Home {
    pub fn of(places: &[PathBuf]) -> Option<Self> {
        let places: Vec<_> = places.iter().filter_map(|it| Some((it.into(), identity(it)?))).collect();
        (!places.is_empty()).then_some(Self { boot: boot()?, pid: std::process::id(), places })
    }

    pub fn is_whole(&self) -> bool {
        self.places.iter().all(is_there)
    }

    /// Later launches then have another bundle, whose workers use the copy.
    pub fn forget_what_has_gone(&mut self) {
        self.places.retain(is_there);
    }

    pub fn append_to(&self, bundle: &mut Vec<u8>) {
        trailer::append(bundle, self, MARK);
    }
}

/// In a worker. A job that has outlived its client has only what was shipped.
pub fn places_at_hand(bundle: &[u8]) -> Vec<PathBuf> {
    let home = trailer::split::<Home>(versions::split(bundle).0, MARK).1;
    let Some(home) = home.filter(|it| boot().as_ref() == Some(&it.boot)) else { return Vec::new() };
    let Ok(client) = fs::metadata(format!("/proc/{}", home.pid)) else { return Vec::new() };
    let is_same_user = client.uid() == geteuid().as_raw();
    let places = home.places.into_iter().filter(is_there).map(|(path, _)| PathBuf::from(path));
    places.filter(|place| is_same_user || may_read_all(place)).collect()
}

/// `glob` and `os.walk` pass over what they may not read, and say nothing.
fn may_read_all(top: &Path) -> bool {
    let (mut unvisited, mut seen) = (vec![top.to_owned()], BTreeSet::new());
    while let Some(path) = unvisited.pop() {
        // The client could not follow a broken link either.
        if access(&path, Access::READ_OK).is_err_and(|error| error != Errno::NOENT) {
            return false;
        }
        if path.is_dir() && seen.insert(identity(&path)) {
            unvisited.extend(fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path()));
        }
    }
    true
}

/// All of a bundle that comes before it.
pub fn before(bundle: &[u8]) -> &[u8] {
    trailer::split::<Home>(versions::split(bundle).0, MARK).0
}

fn boot() -> Option<Vec<u8>> {
    fs::read("/proc/sys/kernel/random/boot_id").ok()
}

/// An editor replaces a single file, so that goes by its folder.
pub fn identity(place: &Path) -> Option<(u64, u64)> {
    let folder = if place.is_file() { place.parent()? } else { place };
    fs::metadata(folder).ok().map(|it| (it.dev(), it.ino()))
}
