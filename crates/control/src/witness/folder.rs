//! The witness's folder. Any call may hang for good, as on NFS, so each needs a thread that nobody joins.
//!
//! The mark is the name of the one file in `mark/`. To rename it is a compare-and-set that takes no lock, so a leader
//! that freezes holds nobody up. No name comes twice, so a rename that was long on its way fails.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use super::{Era, Place, Stamp};
use crate::store::{ClusterId, sync_holders, write_whole};

const MARK: &str = "mark";
/// A file for each restore that has come here, with the era that it found.
const RESTORES: &str = "restores";
/// A folder for each authority, with a file for each name.
const REVOKED: &str = "revoked";
/// An empty file for each cluster id and each authority that has had the mark.
const SERVED: &str = "served";
/// An empty file for each restore whose cluster has answered a client, named for when it was made.
const RESTORES_IN_USE: &str = "restores-in-use";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub era: Era,
    pub stamp: Stamp,
    /// New for each answer, even to a read: a file system may answer from a cache anything but a change.
    nonce: u64,
}

impl Mark {
    pub fn new(era: Era, stamp: Stamp) -> Self {
        Self { era, stamp, nonce: rand::random() }
    }

    fn name(&self) -> String {
        format!("{:016x}-{:016x}-{:016x}", self.era.0, self.stamp.0, self.nonce)
    }

    fn named(name: &str) -> Option<Self> {
        let mut numbers = name.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let mark =
            Self { era: Era(numbers.next()??), stamp: Stamp(numbers.next()??), nonce: numbers.next()?? };
        (mark.name() == name).then_some(mark)
    }
}

/// An operator's word that this folder is a new witness, and not one that is away: an empty `mark/`, which the first
/// mark replaces. The folder must exist.
pub fn prepare_witness(folder: &Path) -> io::Result<()> {
    match fs::create_dir(folder.join(MARK)) {
        Err(why) if why.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        made => made.and_then(|()| sync_holders(&folder.join(MARK))),
    }
}

pub struct Folder(pub Place);

impl Folder {
    fn path(&self, name: &str) -> PathBuf {
        self.0.folder.join(name)
    }

    /// `None` if there is no mark, as in a mount point with nothing on it.
    pub fn read(&self) -> io::Result<Option<Mark>> {
        let list = || -> io::Result<Vec<Mark>> {
            let files = files_in(&self.path(MARK))?;
            Ok(files.iter().filter_map(|it| Mark::named(it.file_name()?.to_str()?)).collect())
        };
        // A listing may miss a file that is being renamed, or have both its names.
        let marks = match list()? {
            marks if marks.len() == 1 => marks,
            _ => list()?,
        };
        match marks[..] {
            [] => Ok(None),
            [mark] => Ok(Some(mark)),
            _ => Err(io::Error::other(format!(
                "{MARK}/ has {} marks, as after a copy over it. Remove that folder",
                marks.len()
            ))),
        }
    }

    /// False if the mark is no longer `old`.
    pub fn swap(&self, old: Mark, new: Mark) -> io::Result<bool> {
        let swapping = File::open(self.path(MARK)).and_then(|folder| {
            rustix::fs::renameat(&folder, old.name(), &folder, new.name())?;
            folder.sync_all()
        });
        match swapping {
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(false),
            swapped => swapped.map(|()| true),
        }
    }

    /// Whether it has a mark, which this machine could move.
    pub fn is_usable(&self) -> io::Result<bool> {
        Ok(self.read()?.is_some() && tempfile::tempfile_in(self.path(MARK)).is_ok())
    }

    fn add_name(&self, list: &str, name: &str) -> io::Result<()> {
        let path = self.path(list).join(name);
        if !path.try_exists()? {
            // Never the folder itself, which may be away.
            drop(fs::create_dir(self.path(list)));
            File::create(&path)?;
        }
        sync_holders(&path)
    }

    pub fn note_served(&self, cluster: ClusterId) -> io::Result<()> {
        self.add_name(SERVED, &format!("{cluster:016x}")).and(self.add_name(SERVED, &self.0.authority))
    }

    /// This cluster, or any with these credentials.
    pub fn has_served(&self, cluster: ClusterId) -> io::Result<bool> {
        let has = |name: &str| self.path(SERVED).join(name).try_exists();
        Ok(has(&format!("{cluster:016x}"))? || has(&self.0.authority)?)
    }

    pub fn note_restore_in_use(&self, made_ms: u64) -> io::Result<()> {
        self.add_name(RESTORES_IN_USE, &made_ms.to_string())
    }

    pub fn has_restore_in_use_after(&self, made_ms: u64) -> io::Result<bool> {
        let files = files_in(&self.path(RESTORES_IN_USE))?;
        Ok(files.iter().filter_map(|it| it.file_name()?.to_str()?.parse().ok()).any(|ms: u64| ms > made_ms))
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.0.folder.try_exists()
    }

    /// Whether `prepare_witness` was here, and no cluster since.
    pub fn is_blank(&self) -> io::Result<bool> {
        Ok(self.path(MARK).try_exists()? && files_in(&self.path(MARK))?.is_empty())
    }

    /// False if there is a mark already.
    pub fn create(&self, mark: Mark) -> io::Result<bool> {
        let draft = tempfile::tempdir_in(&self.0.folder)?;
        File::create(draft.path().join(mark.name()))?.sync_all()?;
        File::open(draft.path())?.sync_all()?;
        match fs::rename(draft.path(), self.path(MARK)) {
            Err(_) if self.read()?.is_some() => Ok(false),
            renamed => renamed.and_then(|()| sync_holders(&self.path(MARK))).map(|()| true),
        }
    }

    /// The only era that this restore may ever end: the one that the first copy of its folder `found`.
    pub fn bind_restore(&self, restore: Era, found: Era) -> io::Result<Era> {
        let path = self.path(RESTORES).join(format!("{:016x}", restore.0));
        if !path.try_exists()? {
            fs::create_dir_all(self.path(RESTORES))?;
            let mut draft = tempfile::NamedTempFile::new_in(self.path(RESTORES))?;
            write!(draft, "{:016x}", found.0)?;
            draft.as_file().sync_all()?;
            match draft.persist_noclobber(&path) {
                Err(it) if it.error.kind() != io::ErrorKind::AlreadyExists => return Err(it.error),
                _ => {}
            }
        }
        sync_holders(&path)?;
        u64::from_str_radix(&fs::read_to_string(path)?, 16).map(Era).map_err(io::Error::other)
    }

    /// Adds these revocations, and gives all that it has.
    pub fn share_revoked(&self, names: &BTreeSet<String>) -> io::Result<BTreeSet<String>> {
        let folder = self.path(REVOKED).join(&self.0.authority);
        let path_of = |name: &str| folder.join(format!("{:032x}", xxh3_128(name.as_bytes())));
        let mut all = BTreeSet::new();
        // The others are drafts.
        for file in files_in(&folder)?.iter().filter(|it| it.file_name().is_some_and(|it| it.len() == 32)) {
            all.extend(Some(fs::read_to_string(file)?).filter(|name| path_of(name) == *file));
        }
        for name in names.iter().filter(|name| all.insert((*name).clone())) {
            fs::create_dir_all(&folder)?;
            write_whole(&path_of(name), name)?;
        }
        Ok(all)
    }
}

fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        files => files?.map(|file| Ok(file?.path())).collect(),
    }
}
