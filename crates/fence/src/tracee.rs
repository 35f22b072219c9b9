//! Looks into a thread of another process: its memory, its paths and its descriptors.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::calls::{Data, Name};
use crate::path_of;

const PAGE: u64 = 4096;
/// `IOV_MAX`.
const MOST_VECTORS: u64 = 1024;

#[derive(Clone, Copy)]
pub struct Tracee(pub i32);

/// A regular file that it has open.
pub struct OpenFile {
    pub path: PathBuf,
    pub found: Metadata,
    /// It leads to the file, whatever has become of its name.
    pub link: PathBuf,
}

impl OpenFile {
    pub fn may_be_written(&self) -> bool {
        fs::symlink_metadata(&self.link).is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
    }
}

impl Tracee {
    /// It may give less.
    pub fn read(self, address: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0u8; length as usize];
        let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let theirs = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: the kernel writes only to our vector, which is `bytes`.
        let count = unsafe { libc::process_vm_readv(self.0, &ours, 1, &theirs, 1, 0) };
        bytes.truncate(count.try_into().map_err(|_| io::Error::last_os_error())?);
        Ok(bytes)
    }

    /// The address and length of each part.
    pub fn parts(self, data: Data) -> io::Result<Vec<(u64, u64)>> {
        Ok(match data {
            Data::Buffer { address, length } => vec![(address, length)],
            Data::Vectors { address, count } => {
                let bytes = self.read(address, 16 * count.min(MOST_VECTORS))?;
                let words = bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter();
                words
                    .map(|[address, length]| (u64::from_ne_bytes(*address), u64::from_ne_bytes(*length)))
                    .collect()
            }
        })
    }

    /// The real path of the entry that it names, which need not exist. `None` if the call is bound to fail.
    pub fn entry(self, name: Name) -> Option<PathBuf> {
        let path = self.path(name)?;
        match path.file_name() {
            Some(last) => Some(path.parent()?.canonicalize().ok()?.join(last)),
            None => path.canonicalize().ok(),
        }
    }

    /// The same, or what it leads to if it is a link.
    pub fn target(self, name: Name) -> Option<PathBuf> {
        self.entry(name).map(|it| it.canonicalize().unwrap_or(it))
    }

    fn path(self, Name { folder, address }: Name) -> Option<PathBuf> {
        // The next page may not be mapped.
        let mut bytes = self.read(address, PAGE - address % PAGE).ok()?;
        if !bytes.contains(&0) {
            bytes.extend(self.read(address + bytes.len() as u64, PAGE).ok()?);
        }
        bytes.truncate(bytes.iter().position(|it| *it == 0)?);
        let path = path_of(bytes);
        let of_caller = [
            ("/proc/self", ""),
            ("/proc/thread-self", ""),
            ("/dev/fd", "fd"),
            ("/dev/stdout", "fd/1"),
            ("/dev/stderr", "fd/2"),
        ];
        if let Some((part, rest)) =
            of_caller.iter().find_map(|(it, part)| Some((part, path.strip_prefix(it).ok()?)))
        {
            return Some(self.proc(part).components().chain(rest.components()).collect());
        }
        let start = if folder == libc::AT_FDCWD { "cwd".to_owned() } else { format!("fd/{folder}") };
        Some(self.proc(start).join(path))
    }

    fn proc(self, part: impl AsRef<Path>) -> PathBuf {
        Path::new("/proc").join(self.0.to_string()).join(part)
    }

    pub fn file(self, descriptor: i32) -> Option<OpenFile> {
        let link = self.proc(format!("fd/{descriptor}"));
        let found = fs::metadata(&link).ok().filter(Metadata::is_file)?;
        Some(OpenFile { path: fs::read_link(&link).ok()?, found, link })
    }

    pub fn files(self) -> impl Iterator<Item = OpenFile> {
        numbers_in(&self.proc("fd")).filter_map(move |it| self.file(it))
    }

    pub fn threads(self) -> impl Iterator<Item = i32> {
        numbers_in(&self.proc("task"))
    }

    /// The descriptor's offset, and its flags.
    pub fn place(self, descriptor: i32) -> Option<(u64, i32)> {
        let text = fs::read_to_string(self.proc(format!("fdinfo/{descriptor}"))).ok()?;
        Some((field(&text, "pos:")?.parse().ok()?, i32::from_str_radix(field(&text, "flags:")?, 8).ok()?))
    }

    pub fn parent(self) -> Option<Self> {
        self.status("PPid:")?.parse().ok().map(Self)
    }

    pub fn has_ended(self) -> bool {
        self.status("State:").is_none_or(|it| it.starts_with(['Z', 'X']))
    }

    fn status(self, name: &str) -> Option<String> {
        let text = fs::read(self.proc("status")).ok()?;
        field(&String::from_utf8_lossy(&text), name).map(str::to_owned)
    }
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

fn numbers_in(folder: &Path) -> impl Iterator<Item = i32> + use<> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
}
