//! The C library's functions by which a process reaches outside itself, and what each call amounts to.
//!
//! Python and native libraries all come through these. Each call goes on unchanged.

use std::ffi::{CStr, c_char, c_int};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::debug::{Deed, FileName};
use hopstep_tracer::Flag;
use rustix::fs::{AtFlags, FileType, OFlags};

use super::linking::{Detour, Library};

/// The numbers are places among the arguments.
#[derive(Clone, Copy)]
enum Kind {
    /// To a descriptor, in a way that the kernel counts.
    Writes(usize),
    /// To a descriptor, in another way.
    Alters(usize),
    /// From the first, which may have been opened before the task began.
    Reads,
    /// It gives a descriptor for a path, with these flags.
    Opens(usize, usize),
    /// The same for a stream.
    OpensStream,
    /// Paths, each of which is relative to the argument before it if the flag is set.
    Replaces(&'static [usize], bool),
    /// A path at which nothing is lost, and which is untouched if the call fails.
    Makes(usize),
    Signals,
    Unknown,
    /// The interpreter is about to enter an extension that it has just loaded.
    LooksUp,
}

use Kind::{Alters, LooksUp, Makes, Opens, OpensStream, Reads, Replaces, Signals, Unknown, Writes};

type Function = unsafe extern "C-unwind" fn(usize, usize, usize, usize, usize, usize) -> usize;

/// `for_own` is for this extension, whose writes are only counted.
struct Entry {
    kind: Kind,
    hook: Function,
    for_own: Function,
    real: &'static AtomicUsize,
}

macro_rules! entries {
    ($($kind:expr => $($name:literal)+,)+) => {
        fn entry(name: &[u8]) -> Option<Entry> {
            Some(match name {
                $($($name => {
                    static REAL: AtomicUsize = AtomicUsize::new(0);
                    unsafe extern "C-unwind" fn hook<const IS_OWN: bool>(
                        a: usize, b: usize, c: usize, d: usize, e: usize, f: usize,
                    ) -> usize {
                        // SAFETY: it is called in place of that function.
                        unsafe { pass_on($kind, IS_OWN, &REAL, [a, b, c, d, e, f]) }
                    }
                    Entry { kind: $kind, hook: hook::<false>, for_own: hook::<true>, real: &REAL }
                })+)+
                _ => return None,
            })
        }
    };
}

entries! {
    Writes(0) => b"write" b"writev" b"pwrite" b"pwrite64" b"pwritev" b"pwritev64" b"pwritev2" b"pwritev64v2",
    Writes(0) => b"sendfile" b"sendfile64" b"eventfd_write",
    Writes(2) => b"copy_file_range",
    Alters(0) => b"send" b"sendto" b"sendmsg" b"sendmmsg" b"connect" b"ftruncate" b"ftruncate64",
    Alters(0) => b"fallocate" b"fallocate64",
    Reads => b"read" b"readv" b"pread" b"pread64",
    Alters(2) => b"splice",
    Opens(0, 1) => b"open" b"open64" b"__open_2" b"__open64_2",
    Opens(1, 2) => b"openat" b"openat64" b"__openat_2" b"__openat64_2",
    OpensStream => b"fopen" b"fopen64" b"freopen" b"freopen64",
    Replaces(&[0], false) => b"unlink" b"remove" b"truncate" b"truncate64" b"creat" b"creat64",
    Replaces(&[1], true) => b"unlinkat",
    Replaces(&[0, 1], false) => b"rename",
    Replaces(&[1, 3], true) => b"renameat" b"renameat2",
    Makes(0) => b"mkdir" b"rmdir" b"chmod" b"shm_open" b"shm_unlink",
    Makes(1) => b"mkdirat" b"link" b"symlink",
    Makes(2) => b"symlinkat",
    Makes(3) => b"linkat",
    Signals => b"kill" b"killpg",
    Unknown => b"fork" b"forkpty" b"posix_spawn" b"posix_spawnp" b"system" b"popen" b"execv" b"execve" b"execvp",
    // `ctypes` reaches the C library with no import.
    Unknown => b"ffi_call",
    LooksUp => b"dlsym",
}

/// Says whether the library can call any of them.
pub fn intercept(library: &Library) -> bool {
    let is_own = library.contains(intercept as *const () as usize);
    // `dlsym` goes by its caller unless it is given a library, as it always is by the interpreter.
    let is_interpreter = library.contains(pyo3::ffi::PyImport_ImportModule as *const () as usize);
    library.redirect(|name| {
        let Entry { kind, hook, for_own, real } = entry(name)?;
        let to = match kind {
            Writes(_) if is_own => for_own,
            _ if is_own => return None,
            LooksUp if !is_interpreter => return None,
            _ => hook,
        };
        Some(Detour { to: to as usize, real })
    })
}

/// Each of these functions takes at most six integers or pointers, which are passed in registers.
unsafe fn pass_on(kind: Kind, is_own: bool, real: &AtomicUsize, args: [usize; 6]) -> usize {
    if let Writes(_) = kind {
        super::count_write();
    }
    let is_watched = !is_own && Flag::Deeds.is_set();
    if is_watched {
        // SAFETY: the arguments are the function's own.
        super::observe(|note| unsafe { before(kind, args, note) });
    }
    let [a, b, c, d, e, f] = args;
    // SAFETY: `real` is set before any import leads here.
    let result = unsafe { std::mem::transmute::<usize, Function>(real.load(Relaxed))(a, b, c, d, e, f) };
    if is_watched && matches!(kind, Opens(..) | OpensStream | Makes(_)) {
        // SAFETY: as above.
        super::observe(|note| unsafe { after(kind, args, result, note) });
    }
    result
}

unsafe fn before(kind: Kind, args: [usize; 6], note: &mut dyn FnMut(Deed)) {
    match kind {
        Writes(at) => used(args[at] as c_int, false).into_iter().for_each(note),
        Alters(at) => used(args[at] as c_int, true).into_iter().for_each(note),
        Reads => read(args[0] as c_int).into_iter().for_each(note),
        Replaces(places, is_relative) => {
            for (&at, is_first) in places.iter().zip([true, false]) {
                // SAFETY: it is a path.
                let Some(path) = (unsafe { path_at(args[at]) }) else { continue };
                let folder = if is_relative { args[at - 1] as c_int } else { libc::AT_FDCWD };
                let Some(folder) = descriptor(folder) else { continue };
                match rustix::fs::statat(folder, path, AtFlags::SYMLINK_NOFOLLOW) {
                    Ok(it) if FileType::from_raw_mode(it.st_mode) != FileType::RegularFile => {
                        note(Deed::ChangedAny)
                    }
                    Err(_) if is_first => return,
                    _ => note(Deed::Changed(name_of(path.to_bytes()))),
                }
            }
        }
        Signals if args[1] as c_int == 0 => {}
        Signals | Unknown => note(Deed::Unknown),
        LooksUp => _ = super::intercept_new(),
        Opens(..) | OpensStream | Makes(_) => {}
    }
}

unsafe fn after(kind: Kind, args: [usize; 6], result: usize, note: &mut dyn FnMut(Deed)) {
    // SAFETY: each is a path, or a stream that has just been opened.
    let deed = unsafe {
        match kind {
            OpensStream if result != 0 => {
                path_at(args[0]).and_then(|_| used(libc::fileno(result as *mut libc::FILE), false))
            }
            Opens(path, flags) if result as c_int >= 0 => path_at(args[path])
                .and_then(|_| used(result as c_int, args[flags] as c_int & libc::O_TRUNC != 0)),
            Makes(path) if result as c_int >= 0 => {
                path_at(args[path]).map(|it| Deed::Changed(name_of(it.to_bytes())))
            }
            _ => None,
        }
    };
    deed.into_iter().for_each(note);
}

/// `None` for one that imports use.
unsafe fn path_at<'a>(address: usize) -> Option<&'a CStr> {
    // SAFETY: the caller's path is a C string.
    (address != 0)
        .then(|| unsafe { CStr::from_ptr(address as *const c_char) })
        .filter(|it| !is_bytecode(it.to_bytes()))
}

fn is_bytecode(path: &[u8]) -> bool {
    path.split(|it| *it == b'/').any(|part| part == b"__pycache__")
}

fn is_installed(path: &[u8]) -> bool {
    [&b"/usr/lib"[..], b"/usr/local/lib", b"/usr/share/", b"/proc/", b"/sys/"]
        .iter()
        .any(|it| path.starts_with(it))
        || path.split(|it| *it == b'/').any(|part| part == b"site-packages")
}

pub fn name_of(path: &[u8]) -> FileName {
    FileName::new(path.rsplit(|it| *it == b'/').next().unwrap_or(path))
}

fn descriptor<'a>(number: c_int) -> Option<BorrowedFd<'a>> {
    // SAFETY: it is only asked about, and a closed one gives an error.
    (number >= 0 || number == libc::AT_FDCWD).then(|| unsafe { BorrowedFd::borrow_raw(number) })
}

const PATH_BYTES: usize = libc::PATH_MAX as usize;

fn path_of(number: c_int, room: &mut [MaybeUninit<u8>; PATH_BYTES]) -> Option<&[u8]> {
    let mut link = [0; 32];
    std::io::Write::write_fmt(&mut &mut link[..], format_args!("/proc/self/fd/{number}")).ok()?;
    let link = CStr::from_bytes_until_nul(&link).ok()?;
    Some(rustix::fs::readlinkat_raw(rustix::fs::CWD, link, room).ok()?.0)
}

fn read(number: c_int) -> Option<Deed> {
    let status = rustix::fs::fstat(descriptor(number)?).ok()?;
    let is_file = FileType::from_raw_mode(status.st_mode) == FileType::RegularFile && status.st_nlink > 0;
    is_file.then(|| read_by_name(path_of(number, &mut [MaybeUninit::uninit(); PATH_BYTES])?))?
}

/// Imports and tracebacks read source, so that counts only as a log does.
fn read_by_name(path: &[u8]) -> Option<Deed> {
    let deed = if path.ends_with(b".py") { Deed::Logged } else { Deed::Used };
    (!is_installed(path) && !is_bytecode(path)).then(|| deed(name_of(path)))
}

/// For a descriptor that has been opened, or is about to be written to. It allocates nothing.
fn used(number: c_int, is_cut: bool) -> Option<Deed> {
    let file = descriptor(number).filter(|_| !matches!(number, libc::STDOUT_FILENO | libc::STDERR_FILENO))?;
    let status = rustix::fs::fstat(file).ok()?;
    match FileType::from_raw_mode(status.st_mode) {
        FileType::RegularFile if status.st_nlink > 0 => {}
        FileType::Socket if leads_home(number) => return None,
        FileType::Socket | FileType::BlockDevice => return Some(Deed::Unknown),
        // A signal's handler writes to one, and must take no lock.
        FileType::Fifo => return super::note_later(),
        _ => return None,
    }
    let mut room = [MaybeUninit::uninit(); PATH_BYTES];
    let (Some(path), Ok(flags)) = (path_of(number, &mut room), rustix::fs::fcntl_getfl(file)) else {
        return Some(Deed::Unknown);
    };
    match flags & OFlags::ACCMODE == OFlags::RDONLY {
        _ if is_bytecode(path) => None,
        true => read_by_name(path),
        _ if !is_cut && flags.contains(OFlags::APPEND) => Some(Deed::Used(name_of(path))),
        _ => Some(Deed::Changed(name_of(path))),
    }
}

/// Whether this process made the socket's other end, as an event loop does to wake itself.
fn leads_home(socket: c_int) -> bool {
    let (mut peer, mut size) = (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as u32);
    // SAFETY: it writes no more than `size` bytes.
    unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut size)
    };
    peer.pid as u32 == std::process::id()
}
