//! What the supervisor is to do about each system call, told from its number and arguments alone.
//!
//! A call passes only if the fence knows it to be harmless, so a new or an odd one fails.

#![allow(non_upper_case_globals)]

use hopstep_fence::calls::{Call, Name};
use libc::{AT_EMPTY_PATH, AT_FDCWD, AT_REMOVEDIR, AT_SYMLINK_FOLLOW, AT_SYMLINK_NOFOLLOW, c_long};
use linux_raw_sys::general::*;
use linux_raw_sys::ioctl as requests;

/// A file, as a call names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject {
    /// With no address, it is the descriptor's own file.
    pub name: Name,
    pub follows: bool,
    /// An empty path means the descriptor's own file too.
    pub may_be_empty: bool,
}

/// Each number that is not a flag or a size is an address in the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    Stat(u64),
    Statx { mask: u32, out: u64 },
    StatFs(u64),
    Access(u32),
    ReadLink { out: u64, size: u64 },
    Attribute,
    Attributes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Mode(u32),
    Size(u64),
    /// The address of two `timespec`s, or 0 for now.
    Times(u64),
    /// Its owner or its attributes. They seem to be set, and are not kept.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Whatever its arguments, so the filter lets it by.
    Harmless,
    Passes,
    Fails(i32),
    Opens {
        name: Name,
        flags: i32,
        mode: u32,
    },
    Looks(Subject, Look),
    Changes(Subject, Change),
    MakesFolder(Name, u32),
    MakesSymlink {
        target: u64,
        name: Name,
    },
    Links {
        from: Subject,
        to: Name,
    },
    Removes {
        name: Name,
        is_folder: bool,
    },
    Moves {
        from: Name,
        to: Name,
        flags: u32,
    },
    Lists {
        descriptor: i32,
        out: u64,
        size: u64,
    },
    Enters(Subject),
    AsksFolder {
        out: u64,
        size: u64,
    },
    Locks(i32),
    Resizes(i32),
    Connects {
        address: u64,
        length: u64,
    },
    Binds {
        address: u64,
        length: u64,
    },
    /// The address of the first `mmsghdr`, or of the one `msghdr`.
    Sends {
        messages: u64,
        count: u64,
    },
    Runs {
        program: Subject,
        arguments: u64,
    },
    /// It signals or adjusts a process, or with a negative number a group.
    Touches(i32),
    TouchesByDescriptor(i32),
}

/// The values of one argument with which a call needs no answer, as `(call, argument, values)`.
#[rustfmt::skip]
pub const HARMLESS_WITH: &[(u32, u32, &[u32])] = &[
    (__NR_fcntl, 1, &[
        F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_DUPFD, F_DUPFD_CLOEXEC, F_GETLK, F_OFD_GETLK, F_GETPIPE_SZ, F_SETPIPE_SZ,
        F_ADD_SEALS, F_GET_SEALS,
    ]),
    (__NR_ioctl, 1, &[
        requests::TCGETS, requests::TCGETS2, requests::TIOCGWINSZ, requests::FIOCLEX, requests::FIONCLEX, requests::FIONBIO,
        requests::FIONREAD, requests::SIOCGIFCONF, requests::SIOCGIFFLAGS, requests::SIOCGIFADDR, requests::SIOCGIFHWADDR,
        requests::SIOCGIFINDEX, requests::SIOCGIFNAME,
    ]),
    // With no address it reaches only what the socket is connected to.
    (__NR_sendto, 5, &[0]),
    (__NR_newfstatat, 3, &[AT_EMPTY_PATH as u32]),
    (__NR_statx, 2, &[AT_EMPTY_PATH as u32]),
    (__NR_sched_setaffinity, 0, &[0]),
    (__NR_prlimit64, 0, &[0]),
];

impl Request {
    pub fn of(number: u32, args: [u64; 6]) -> Self {
        let plain = |at: usize| Name { folder: AT_FDCWD, address: args[at] };
        let name = |at: usize| Name { folder: args[at] as i32, address: args[at + 1] };
        let flagged = |name, flags: u64| Subject {
            name,
            follows: flags as i32 & AT_SYMLINK_NOFOLLOW == 0,
            may_be_empty: flags as i32 & AT_EMPTY_PATH != 0,
        };
        let (descriptor, unfollowed) = (args[0] as i32, AT_SYMLINK_NOFOLLOW as u64);
        let (target, link) = (flagged(plain(0), 0), flagged(plain(0), unfollowed));
        let open_file = flagged(Name { folder: descriptor, address: 0 }, AT_EMPTY_PATH as u64);
        let touches_if = |is_process: bool, id: u64| match is_process {
            true => Self::Touches(id as i32),
            false => Self::Fails(libc::EPERM),
        };
        match number {
            __NR_openat => Self::Opens { name: name(0), flags: args[2] as i32, mode: args[3] as u32 },
            __NR_newfstatat => Self::Looks(flagged(name(0), args[3]), Look::Stat(args[2])),
            __NR_statx => {
                Self::Looks(flagged(name(0), args[2]), Look::Statx { mask: args[3] as u32, out: args[4] })
            }
            __NR_statfs => Self::Looks(target, Look::StatFs(args[1])),
            __NR_faccessat => Self::Looks(flagged(name(0), 0), Look::Access(args[2] as u32)),
            __NR_faccessat2 => Self::Looks(flagged(name(0), args[3]), Look::Access(args[2] as u32)),
            __NR_readlinkat => Self::Looks(
                flagged(name(0), unfollowed | AT_EMPTY_PATH as u64),
                Look::ReadLink { out: args[2], size: args[3] },
            ),
            __NR_getxattr => Self::Looks(target, Look::Attribute),
            __NR_lgetxattr => Self::Looks(link, Look::Attribute),
            __NR_listxattr => Self::Looks(target, Look::Attributes),
            __NR_llistxattr => Self::Looks(link, Look::Attributes),
            __NR_getdents64 => Self::Lists { descriptor, out: args[1], size: args[2] & 0xffff_ffff },
            __NR_chdir => Self::Enters(target),
            __NR_fchdir => Self::Enters(open_file),
            __NR_getcwd => Self::AsksFolder { out: args[0], size: args[1] },

            __NR_truncate => Self::Changes(target, Change::Size(args[1])),
            __NR_ftruncate | __NR_fallocate => Self::Resizes(descriptor),
            __NR_fchmod => Self::Changes(open_file, Change::Mode(args[1] as u32)),
            __NR_fchmodat => Self::Changes(flagged(name(0), 0), Change::Mode(args[2] as u32)),
            __NR_fchmodat2 => Self::Changes(flagged(name(0), args[3]), Change::Mode(args[2] as u32)),
            __NR_utimensat if args[1] == 0 => Self::Changes(open_file, Change::Times(args[2])),
            __NR_utimensat => Self::Changes(flagged(name(0), args[3]), Change::Times(args[2])),
            __NR_fchownat => Self::Changes(flagged(name(0), args[4]), Change::Other),
            __NR_fchown | __NR_fsetxattr | __NR_fremovexattr => Self::Changes(open_file, Change::Other),
            __NR_setxattr | __NR_removexattr => Self::Changes(target, Change::Other),
            __NR_lsetxattr | __NR_lremovexattr => Self::Changes(link, Change::Other),
            __NR_mkdirat => Self::MakesFolder(name(0), args[2] as u32),
            __NR_symlinkat => Self::MakesSymlink { target: args[0], name: name(1) },
            __NR_linkat => {
                let follows = args[4] as i32 & AT_SYMLINK_FOLLOW != 0;
                Self::Links { from: Subject { follows, ..flagged(name(0), 0) }, to: name(2) }
            }
            __NR_unlinkat => Self::Removes { name: name(0), is_folder: args[2] as i32 & AT_REMOVEDIR != 0 },
            __NR_renameat => Self::Moves { from: name(0), to: name(2), flags: 0 },
            __NR_renameat2 => Self::Moves { from: name(0), to: name(2), flags: args[4] as u32 },
            __NR_flock => Self::Locks(descriptor),
            __NR_fcntl => match args[1] as u32 {
                F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW => Self::Locks(descriptor),
                _ => Self::Fails(libc::EINVAL),
            },
            __NR_ioctl => Self::Fails(libc::ENOTTY),

            __NR_socket => match (args[0] as i32, args[1] as i32 & 0xf, args[2] as i32) {
                (libc::AF_UNIX, ..)
                | (libc::AF_INET | libc::AF_INET6, libc::SOCK_STREAM, 0 | libc::IPPROTO_TCP)
                | (libc::AF_INET | libc::AF_INET6, libc::SOCK_DGRAM, 0 | libc::IPPROTO_UDP) => Self::Passes,
                _ => Self::Fails(libc::EAFNOSUPPORT),
            },
            __NR_connect => Self::Connects { address: args[1], length: args[2] & 0xffff_ffff },
            __NR_sendto => Self::Connects { address: args[4], length: args[5] & 0xffff_ffff },
            __NR_bind => Self::Binds { address: args[1], length: args[2] & 0xffff_ffff },
            __NR_sendmsg => Self::Sends { messages: args[1], count: 1 },
            __NR_sendmmsg => Self::Sends { messages: args[1], count: args[2] & 0xffff_ffff },
            __NR_listen | __NR_accept | __NR_accept4 | __NR_shutdown => Self::Harmless,
            __NR_execve => Self::Runs { program: target, arguments: args[1] },
            __NR_execveat => Self::Runs { program: flagged(name(0), args[4]), arguments: args[2] },

            __NR_kill if args[1] == 0 => Self::Touches(std::process::id() as i32),
            __NR_kill
            | __NR_tkill
            | __NR_tgkill
            | __NR_rt_sigqueueinfo
            | __NR_rt_tgsigqueueinfo
            | __NR_prlimit64
            | __NR_move_pages
            | __NR_sched_setaffinity
            | __NR_sched_setparam
            | __NR_sched_setscheduler
            | __NR_sched_setattr => Self::Touches(descriptor),
            __NR_pidfd_send_signal => Self::TouchesByDescriptor(descriptor),
            __NR_setpriority => touches_if(args[0] as u32 == PRIO_PROCESS, args[1]),
            __NR_ioprio_set => touches_if(args[0] as u32 == 1, args[1]),
            __NR_keyctl | __NR_request_key => Self::Fails(libc::EPERM),

            #[cfg(target_arch = "x86_64")]
            __NR_open => Self::Opens { name: plain(0), flags: args[1] as i32, mode: args[2] as u32 },
            #[cfg(target_arch = "x86_64")]
            __NR_creat => {
                let flags = libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC;
                Self::Opens { name: plain(0), flags, mode: args[1] as u32 }
            }
            #[cfg(target_arch = "x86_64")]
            __NR_stat => Self::Looks(target, Look::Stat(args[1])),
            #[cfg(target_arch = "x86_64")]
            __NR_lstat => Self::Looks(link, Look::Stat(args[1])),
            #[cfg(target_arch = "x86_64")]
            __NR_access => Self::Looks(target, Look::Access(args[1] as u32)),
            #[cfg(target_arch = "x86_64")]
            __NR_readlink => Self::Looks(link, Look::ReadLink { out: args[1], size: args[2] }),
            #[cfg(target_arch = "x86_64")]
            __NR_chmod => Self::Changes(target, Change::Mode(args[1] as u32)),
            #[cfg(target_arch = "x86_64")]
            __NR_chown | __NR_utime | __NR_utimes => Self::Changes(target, Change::Other),
            #[cfg(target_arch = "x86_64")]
            __NR_lchown => Self::Changes(link, Change::Other),
            #[cfg(target_arch = "x86_64")]
            __NR_mkdir => Self::MakesFolder(plain(0), args[1] as u32),
            #[cfg(target_arch = "x86_64")]
            __NR_symlink => Self::MakesSymlink { target: args[0], name: plain(1) },
            #[cfg(target_arch = "x86_64")]
            __NR_link => Self::Links { from: link, to: plain(1) },
            #[cfg(target_arch = "x86_64")]
            __NR_unlink | __NR_rmdir => Self::Removes { name: plain(0), is_folder: number == __NR_rmdir },
            #[cfg(target_arch = "x86_64")]
            __NR_rename => Self::Moves { from: plain(0), to: plain(1), flags: 0 },

            _ => match Call::of(c_long::from(number), args) {
                Call::Reads | Call::Local | Call::Starts => Self::Harmless,
                // No descriptor that can be written leads outside.
                Call::Writes { .. } | Call::Copies { .. } | Call::Alters { .. } => Self::Harmless,
                Call::Unlisted => Self::Fails(libc::ENOSYS),
                _ => Self::Fails(libc::EPERM),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The filter is made from each call with no arguments.
    #[test]
    fn a_harmless_call_is_so_whatever_its_arguments() {
        for number in 0..1024 {
            for word in [1, 2, 3, 64, u64::MAX] {
                let is_harmless = |args| Request::of(number, args) == Request::Harmless;
                assert_eq!(is_harmless([0; 6]), is_harmless([word; 6]), "call {number}");
            }
        }
    }

    #[test]
    fn the_ways_round_the_supervisor_fail() {
        let ways = [__NR_io_uring_setup, __NR_openat2, __NR_mount, __NR_ptrace, __NR_process_vm_writev];
        let shared = [__NR_shmat, __NR_msgsnd, __NR_mknodat, __NR_pidfd_getfd, __NR_open_by_handle_at];
        for number in ways.into_iter().chain(shared) {
            assert!(matches!(Request::of(number, [0; 6]), Request::Fails(_)), "call {number}");
        }
    }
}
