//! Confines a whole worker, for good, before it runs a task from its tape. It can still speak to its node, and fork
//! copies for expressions. This guards against accidents, and not against code that means to escape.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;

use seccompiler::{SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};

use super::{check, confine};

/// What a worker needs, and a copy does not. A process that it forks is confined too.
const WORKERS_CALLS: &[libc::c_long] = &[
    libc::SYS_clone,
    libc::SYS_wait4,
    libc::SYS_waitid,
    libc::SYS_kill,
    libc::SYS_tgkill,
    libc::SYS_memfd_create,
    libc::SYS_dup3,
    libc::SYS_prctl,
    libc::SYS_seccomp,
    libc::SYS_prlimit64,
    libc::SYS_sched_setaffinity,
    libc::SYS_setpriority,
    libc::SYS_socket,
    libc::SYS_setsockopt,
    libc::SYS_getsockopt,
    libc::SYS_getsockname,
    libc::SYS_getpeername,
    libc::SYS_recvfrom,
    libc::SYS_recvmsg,
    libc::SYS_pselect6,
    libc::SYS_faccessat2,
    libc::SYS_statfs,
    libc::SYS_fstatfs,
    libc::SYS_chdir,
    libc::SYS_fchdir,
    libc::SYS_clock_getres,
    libc::SYS_mbind,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_dup2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_select,
];

pub fn confine_worker() -> Result<(), Box<dyn std::error::Error>> {
    unshare_mapped_files()?;
    cut_descriptors()?;
    let mut allowed = confine::allowed()?;
    allowed.extend(WORKERS_CALLS.iter().map(|call| (*call, Vec::new())));
    // With no address it reaches only the other end of a pair, as an event loop has.
    let has_no_address = SeccompCondition::new(4, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, 0)?;
    allowed.insert(libc::SYS_sendto, vec![SeccompRule::new(vec![has_no_address])?]);
    Ok(confine::allow_only(allowed)?.iter().try_for_each(|it| seccompiler::apply_filter_all_threads(it))?)
}

/// Whether another program could see what is written to it. The node's rings are memory files.
fn is_outside(path: &str) -> bool {
    path.starts_with('/') && !path.ends_with(" (deleted)") && path != "/dev/null"
}

/// What an import has mapped is still there to read, and a write stays in this process.
fn unshare_mapped_files() -> io::Result<()> {
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines() {
        let fields: Vec<_> = line.splitn(6, ' ').collect();
        let [range, mode, offset, _, _, path] = fields[..] else { continue };
        let (start, end) = range.split_once('-').unwrap_or_default();
        if mode.contains('w') && mode.ends_with('s') && is_outside(path.trim_start()) {
            let [start, end, offset] =
                [start, end, offset].map(|it| usize::from_str_radix(it, 16).unwrap_or(0));
            let (file, access) = (File::open(path.trim_start())?, libc::PROT_READ | libc::PROT_WRITE);
            let flags = libc::MAP_PRIVATE | libc::MAP_FIXED;
            // SAFETY: the range is one whole mapping, and gets the same contents.
            unsafe {
                check(
                    libc::mmap(start as _, end - start, access, flags, file.as_raw_fd(), offset as _) as i64
                )?
            };
        }
    }
    Ok(())
}

/// A file that an import has opened can now only be read, and its connections fail.
fn cut_descriptors() -> io::Result<()> {
    let entries = fs::read_dir("/proc/self/fd")?.flatten();
    let open: Vec<RawFd> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    for number in open.into_iter().filter(|number| *number > 2) {
        let path = format!("/proc/self/fd/{number}");
        let Ok(target) = fs::read_link(&path).map(|it| it.display().to_string()) else { continue };
        // SAFETY: the descriptor is open, and stays so. The calls take numbers.
        let (socket, flags, position) = unsafe {
            let socket = ManuallyDrop::new(UnixStream::from_raw_fd(number));
            (socket, libc::fcntl(number, libc::F_GETFL), libc::lseek(number, 0, libc::SEEK_CUR))
        };
        let is_pair = || {
            [socket.local_addr(), socket.peer_addr()].into_iter().all(|it| it.is_ok_and(|it| it.is_unnamed()))
        };
        let leads_out = match target.starts_with("socket:") {
            true => !is_pair(),
            false => is_outside(&target) && flags & libc::O_ACCMODE != libc::O_RDONLY,
        };
        if leads_out {
            let mut new = match fs::metadata(&path)?.is_file().then(|| File::open(&path)) {
                Some(Ok(file)) => file,
                _ => File::options().read(true).custom_flags(libc::O_PATH).open("/dev/null")?,
            };
            let _ = new.seek(SeekFrom::Start(position.max(0) as u64));
            // SAFETY: it takes numbers, and the old descriptor's users find the new one.
            check(unsafe { libc::dup2(new.as_raw_fd(), number) })?;
        }
    }
    Ok(())
}
