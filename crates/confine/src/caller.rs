//! The thread whose call is held: its memory, its descriptors and its place among the confined processes.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use crate::{check, fail};

const PAGE: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Caller(pub i32);

impl Caller {
    pub fn read(self, address: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        // SAFETY: the kernel writes only to `bytes`.
        unsafe { self.transfer(libc::SYS_process_vm_readv, bytes.as_mut_ptr(), address, bytes.len()) }?;
        Ok(bytes)
    }

    /// Whether these of its descriptors share one position.
    pub fn are_duplicates(self, first: i32, second: i32) -> bool {
        const KCMP_FILE: usize = 0;
        // SAFETY: the call takes only numbers.
        unsafe {
            libc::syscall(libc::SYS_kcmp, self.0, self.0, KCMP_FILE, first as usize, second as usize) == 0
        }
    }

    pub fn word(self, address: u64) -> io::Result<u64> {
        Ok(u64::from_ne_bytes(self.read(address, 8)?.try_into().unwrap_or_default()))
    }

    /// A C string of under about `limit` bytes.
    pub fn text(self, address: u64, limit: usize) -> io::Result<OsString> {
        let mut bytes = Vec::new();
        while bytes.len() < limit {
            // The next page may not be mapped.
            let next = address.wrapping_add(bytes.len() as u64);
            let part = self.read(next, PAGE - next % PAGE)?;
            let end = part.iter().position(|it| *it == 0);
            bytes.extend(&part[..end.unwrap_or(part.len())]);
            if end.is_some() {
                return Ok(OsString::from_vec(bytes));
            }
        }
        fail(libc::ENAMETOOLONG)
    }

    pub fn path(self, address: u64) -> io::Result<PathBuf> {
        self.text(address, PAGE as usize).map(Into::into)
    }

    pub fn write(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        // SAFETY: the caller's own call has asked for that memory to be written.
        unsafe { self.transfer(libc::SYS_process_vm_writev, bytes.as_ptr().cast_mut(), address, bytes.len()) }
    }

    /// # Safety
    /// The side that the call writes must be free to be written.
    unsafe fn transfer(
        self,
        call: libc::c_long,
        ours: *mut u8,
        theirs: u64,
        length: usize,
    ) -> io::Result<()> {
        let [ours, theirs] =
            [ours.cast(), theirs as _].map(|iov_base| libc::iovec { iov_base, iov_len: length });
        // SAFETY: the caller vouches for it.
        let count = check(unsafe { libc::syscall(call, self.0, &ours, 1usize, &theirs, 1usize, 0usize) })?;
        if count as usize == length { Ok(()) } else { fail(libc::EFAULT) }
    }

    pub fn proc(self, part: &str) -> PathBuf {
        format!("/proc/{}/{part}", self.0).into()
    }

    /// What leads to an open file, whatever has become of its name.
    pub fn link(self, descriptor: i32) -> PathBuf {
        self.proc(&if descriptor == libc::AT_FDCWD { "cwd".into() } else { format!("fd/{descriptor}") })
    }

    /// A number from one of its files in `/proc`.
    pub fn field(self, file: &str, name: &str, radix: u32) -> Option<i64> {
        let text = fs::read(self.proc(file)).ok()?;
        let text = String::from_utf8_lossy(&text);
        let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
        i64::from_str_radix(rest.trim(), radix).ok()
    }

    pub fn without_umask(self, mode: u32) -> u32 {
        mode & 0o7777 & !(self.field("status", "Umask:", 8).unwrap_or(0o22) as u32)
    }

    /// Its process, and then that one's ancestors.
    pub fn lineage(self) -> impl Iterator<Item = Self> {
        let find =
            |of: Self, name| of.field("status", name, 10).filter(|it| *it > 0).map(|it| Self(it as i32));
        std::iter::successors(find(self, "Tgid:"), move |it| find(*it, "PPid:"))
    }

    pub fn process(self) -> Self {
        self.lineage().next().unwrap_or(self)
    }

    /// The confined process adopts its orphans, so none leaves its tree.
    pub fn is_confined(self) -> bool {
        self.lineage().any(|it| it == Self::root())
    }

    pub fn root() -> Self {
        Self(std::process::id() as i32)
    }

    /// Each child of its process, with the thread that started it.
    pub fn children(self) -> impl Iterator<Item = (Self, Self)> {
        let threads = fs::read_dir(self.proc("task")).into_iter().flatten();
        threads.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).flat_map(move |thread: i32| {
            let listed =
                fs::read_to_string(self.proc(&format!("task/{thread}/children"))).unwrap_or_default();
            Vec::from_iter(
                listed.split_whitespace().filter_map(|it| Some((Self(it.parse().ok()?), Self(thread)))),
            )
        })
    }

    /// The thread of the confined process that it is, or that it works for.
    pub fn thread_of_root(self) -> Self {
        let Some(eldest) = self.lineage().take_while(|it| *it != Self::root()).last() else { return self };
        Self::root().children().find(|(child, _)| *child == eldest).map_or(Self::root(), |(_, thread)| thread)
    }
}
