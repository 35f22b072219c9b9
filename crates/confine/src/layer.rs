//! A run's private changes to the machine's files. All of its state is on disk, so that several processes can share it.
//!
//! | folder | holds |
//! |---|---|
//! | `files` | The run's *own* version of each path that it has changed, and the folders above those |
//! | `hidden` | For each folder, by the hash of its path, the names whose *real* entries the run no longer sees |
//! | `unfilled` | By inode, the own files whose real start has yet to be copied |

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, DirEntry, File, Metadata, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, FileExt, FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};

use rustc_hash::FxHashSet;
use tempfile::NamedTempFile;

use crate::caller::Caller;
use crate::{databases, fail, store};

const MOST_LINKS: u32 = 40;
/// Or a quarter of a small disk. Production may need the same disk.
const SPARE_BYTES: u64 = 4 << 30;
/// A larger file that is only appended to, as a log is, is not copied until it is read.
const FILLED_AT_ONCE_BYTES: u64 = 1 << 20;
/// So much of such a file's end shows whether it still has the same start.
const TAIL_BYTES: u64 = 4096;

pub struct Layer {
    /// The effects that this process may have.
    pub allowed: FxHashSet<String>,
    folder: PathBuf,
    files: PathBuf,
    turn: File,
    _held: File,
}

/// While it lives, no other process changes the layer.
pub struct Turn(File);

impl Drop for Turn {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// What the run sees at a path, which may be nothing.
#[derive(Clone)]
pub struct Entry {
    /// It is absolute, and no folder on it is a link.
    pub path: PathBuf,
    pub own: Option<Metadata>,
    /// Beside an own entry, only if both are folders.
    pub real: Option<Metadata>,
    /// The kernel would find something else by the name that was given.
    pub is_diverted: bool,
    /// For a link in `/proc` to a file that has no name, what the link says.
    pub nameless: Option<PathBuf>,
}

impl Entry {
    /// A folder that has both is known by its real one, which is the one that is opened.
    pub fn found(&self) -> Option<&Metadata> {
        self.real.as_ref().or(self.own.as_ref())
    }

    pub fn existing(&self) -> io::Result<&Metadata> {
        self.found().map_or(fail(libc::ENOENT), Ok)
    }

    pub fn is_folder(&self) -> bool {
        self.found().is_some_and(Metadata::is_dir)
    }

    /// The kernel makes such files up, and a write to one is an order.
    pub fn is_kernels(&self) -> bool {
        self.path.starts_with("/proc") || self.path.starts_with("/sys")
    }
}

fn look(path: &Path) -> io::Result<Option<Metadata>> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// The last first.
fn parts(path: &Path) -> impl Iterator<Item = OsString> {
    let is_step = |part: &Component| matches!(part, Component::Normal(_) | Component::ParentDir);
    path.components().rev().filter(is_step).map(|part| part.as_os_str().to_owned())
}

pub fn name_of(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

fn folder_of(layers: &Path, run: u64) -> PathBuf {
    layers.join(format!("{run:016x}"))
}

/// `layers` is the owner's folder.
pub fn files_of(layers: &Path, run: u64) -> PathBuf {
    folder_of(layers, run).join("files")
}

impl Layer {
    pub fn open(owner: u64, run: u64) -> io::Result<Self> {
        let (owners, held) = store::hold(owner)?;
        let folder = folder_of(&owners, run);
        ["files", "hidden", "unfilled"].iter().try_for_each(|it| fs::create_dir_all(folder.join(it)))?;
        let (files, turn) = (files_of(&owners, run), File::open(&folder)?);
        Ok(Self { allowed: FxHashSet::default(), files, turn, folder, _held: held })
    }

    /// Take it before finding what is to be changed.
    pub fn take_turn(&self) -> io::Result<Turn> {
        self.turn.lock()?;
        self.turn.try_clone().map(Turn)
    }

    pub fn own_path(&self, path: &Path) -> PathBuf {
        self.files.join(path.strip_prefix("/").unwrap_or(path))
    }

    /// The path by which the run knows a file, if it is one of its own.
    pub fn known_as(&self, on_disk: &Path) -> Option<PathBuf> {
        Some(Path::new("/").join(on_disk.strip_prefix(&self.files).ok()?))
    }

    /// Where the entry's contents are.
    pub fn on_disk(&self, entry: &Entry) -> PathBuf {
        if entry.real.is_some() { entry.path.clone() } else { self.own_path(&entry.path) }
    }

    /// Follows an absolute path as the kernel would for this caller, if the layer were real.
    pub fn find(&self, caller: Caller, path: &Path, follows: bool) -> io::Result<Entry> {
        let (own, real) = (look(&self.files)?, look(Path::new("/"))?);
        let mut chain = vec![Entry { path: "/".into(), own, real, is_diverted: false, nameless: None }];
        let (mut left, mut links, mut is_diverted) = (Vec::from_iter(parts(path)), 0, false);
        while let Some(mut name) = left.pop() {
            let folder = &chain[chain.len() - 1];
            if !folder.existing()?.is_dir() {
                return fail(libc::ENOTDIR);
            } else if name == ".." {
                chain.truncate((chain.len() - 1).max(1));
                continue;
            }
            let is_followed = follows || !left.is_empty();
            if is_followed && folder.path == Path::new("/proc") && (name == "self" || name == "thread-self") {
                name = caller.0.to_string().into();
            }
            let mut entry = self.child(folder, &name)?;
            is_diverted |= entry.is_diverted;
            if is_followed && entry.found().is_some_and(Metadata::is_symlink) {
                links += 1;
                let target = fs::read_link(self.on_disk(&entry))?;
                let text = target.as_os_str().as_bytes();
                let is_nameless =
                    text.ends_with(b" (deleted)") || target.is_relative() && text.contains(&b':');
                if links > MOST_LINKS {
                    return fail(libc::ELOOP);
                } else if entry.path.starts_with("/proc") && is_nameless {
                    (entry.real, entry.nameless) = (Some(fs::metadata(&entry.path)?), Some(target));
                } else {
                    chain.truncate(if target.is_absolute() { 1 } else { chain.len() });
                    left.extend(parts(&self.known_as(&target).unwrap_or(target)));
                    continue;
                }
            }
            chain.push(entry);
        }
        Ok(Entry { is_diverted, ..chain.swap_remove(chain.len() - 1) })
    }

    pub fn child(&self, folder: &Entry, name: &OsStr) -> io::Result<Entry> {
        let (path, is_changed) = (folder.path.join(name), folder.own.is_some());
        let own = if is_changed { look(&self.own_path(&path))? } else { None };
        let is_hidden = folder.real.is_none()
            || own.as_ref().is_some_and(|it| !it.is_dir())
            || is_changed && look(&self.hidden_in(&folder.path).join(name))?.is_some();
        let real = if is_hidden { None } else { look(&path)?.filter(|it| own.is_none() || it.is_dir()) };
        Ok(Entry {
            is_diverted: is_hidden || own.is_some() && real.is_none(),
            path,
            own,
            real,
            nameless: None,
        })
    }

    fn hidden_in(&self, folder: &Path) -> PathBuf {
        self.folder.join("hidden").join(&blake3::hash(folder.as_os_str().as_bytes()).to_hex()[..32])
    }

    /// By name.
    pub fn list(&self, folder: &Entry) -> io::Result<BTreeMap<OsString, DirEntry>> {
        let read = |path: &Path| -> io::Result<BTreeMap<_, _>> {
            fs::read_dir(path)?.map(|it| it.map(|it| (it.file_name(), it))).collect()
        };
        let mut all = if folder.real.is_some() { read(&folder.path)? } else { BTreeMap::new() };
        if folder.own.is_some() {
            read(&self.hidden_in(&folder.path)).iter().flatten().for_each(|(name, _)| _ = all.remove(name));
            all.extend(read(&self.own_path(&folder.path))?);
        }
        Ok(all)
    }

    /// Gives the path for an own entry, with the folders above it made.
    pub fn make_way(&self, path: &Path) -> io::Result<PathBuf> {
        let own = self.own_path(path);
        fs::create_dir_all(own.parent().unwrap_or(&self.files)).map(|()| own)
    }

    /// Whatever is really at the path, now or later.
    pub fn hide(&self, path: &Path) -> io::Result<()> {
        self.make_way(path)?;
        let names = self.hidden_in(path.parent().unwrap_or(path));
        fs::create_dir_all(&names)?;
        File::create(names.join(name_of(path))).map(drop)
    }

    /// A file in which to build an own one of about this size.
    pub fn draft(&self, bytes: u64) -> io::Result<NamedTempFile> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let spare = SPARE_BYTES.min(disk.f_blocks * disk.f_frsize / 4);
        if bytes > FILLED_AT_ONCE_BYTES && disk.f_bavail * disk.f_frsize < bytes + spare {
            return fail(libc::ENOSPC);
        }
        NamedTempFile::new_in(&self.folder)
    }

    /// Makes a draft the own version of a real file.
    pub fn publish(&self, draft: NamedTempFile, path: &Path, real: &Metadata) -> io::Result<()> {
        let mode = real.mode() & 0o777;
        // Its owner is another now, so it takes this user's rights with it.
        let may_write = rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok();
        draft
            .as_file()
            .set_permissions(Permissions::from_mode(mode | if may_write { 0o600 } else { 0o400 }))?;
        draft.as_file().set_modified(real.modified()?)?;
        draft.persist(self.make_way(path)?).map(drop).map_err(|it| it.error)
    }

    /// Gives the run its own version of an entry, and of all below it. `flags` are those of the open that needs it.
    pub fn copy_up(&self, entry: &Entry, flags: i32) -> io::Result<PathBuf> {
        let (path, own) = (&entry.path, self.make_way(&entry.path)?);
        let Some(real) = &entry.real else { return Ok(own) };
        let kind = real.file_type();
        if entry.is_kernels() || kind.is_fifo() || kind.is_socket() {
            return fail(libc::EACCES);
        } else if kind.is_dir() {
            fs::create_dir_all(&own)?;
            let folder = Entry { own: look(&own)?, ..entry.clone() };
            for name in self.list(&folder)?.keys() {
                self.copy_up(&self.child(&folder, name)?, 0)?;
            }
        } else if kind.is_symlink() {
            symlink(fs::read_link(path)?, &own)?;
        } else if !kind.is_file() {
            return fail(libc::EACCES);
        } else if flags & libc::O_TRUNC != 0 {
            self.publish(self.draft(0)?, path, real)?;
        } else if databases::is_database(path, real) {
            databases::copy_up(self, path, real)?;
        } else if only_appends(flags) && real.len() > FILLED_AT_ONCE_BYTES {
            let draft = self.draft(0)?;
            draft.as_file().set_len(real.len())?;
            let note = self.unfilled(&draft.as_file().metadata()?);
            // So that no other file gets its inode.
            fs::hard_link(draft.path(), note.with_extension("kept"))?;
            let words =
                [real.len(), real.ino(), tail_of(&File::open(path)?, real.len())?].map(u64::to_ne_bytes);
            fs::write(note, [words.as_flattened(), path.as_os_str().as_bytes()].concat())?;
            self.publish(draft, path, real)?;
        } else if look(&own)?.is_none() {
            let mut draft = self.draft(real.len())?;
            io::copy(&mut File::open(path)?, draft.as_file_mut())?;
            self.publish(draft, path, real)?;
        }
        Ok(own)
    }

    fn unfilled(&self, own: &Metadata) -> PathBuf {
        self.folder.join(format!("unfilled/{}", own.ino()))
    }

    /// Before an own file is used for more than appends.
    pub fn fill(&self, own: &Metadata) -> io::Result<()> {
        let note = self.unfilled(own);
        let Ok(text) = fs::read(&note) else { return Ok(()) };
        let Some((words, path)) = text.split_first_chunk::<24>() else { return fail(libc::EIO) };
        let [length, inode, tail] = std::array::from_fn(|at| u64::from_ne_bytes(words.as_chunks().0[at]));
        // A rotation gives it another name in its folder.
        let path = Path::new(OsStr::from_bytes(path));
        let neighbours = fs::read_dir(path.parent().unwrap_or(path)).into_iter().flatten().flatten();
        let renamed = neighbours.filter(|it| it.ino() == inode).map(|it| it.path());
        let mut real = std::iter::once(path.into()).chain(renamed).filter_map(|it| File::open(it).ok());
        let is_same = |it: &File| {
            it.metadata().is_ok_and(|it| it.ino() == inode) && tail_of(it, length).is_ok_and(|it| it == tail)
        };
        let Some(real) = real.find(is_same) else { return fail(libc::ESTALE) };
        self.draft(length)?;
        let mut file = File::options().write(true).open(note.with_extension("kept"))?;
        if io::copy(&mut (&real).take(length), &mut file)? < length || !is_same(&real) {
            return fail(libc::ESTALE);
        }
        fs::remove_file(note)
    }
}

/// A digest of the bytes just before `length`.
fn tail_of(file: &File, length: u64) -> io::Result<u64> {
    let mut tail = [0; TAIL_BYTES as usize];
    file.read_exact_at(&mut tail, length - TAIL_BYTES)?;
    Ok(u64::from_ne_bytes(blake3::hash(&tail).as_bytes().as_chunks().0[0]))
}

pub fn only_appends(flags: i32) -> bool {
    flags & (libc::O_ACCMODE | libc::O_APPEND | libc::O_TRUNC) == libc::O_WRONLY | libc::O_APPEND
}
