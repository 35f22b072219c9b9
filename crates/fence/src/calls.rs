//! What each system call can do, told from its number and arguments alone.
//!
//! It lists the calls that are understood, so a new or an odd one is [`Call::Unlisted`].

#![allow(non_upper_case_globals)]

use libc::c_long;

/// A path as a call is given it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    /// The descriptor from which a relative path starts, or `AT_FDCWD`.
    pub folder: i32,
    pub address: u64,
}

/// Where the bytes of a write are, in the caller's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Data {
    Buffer { address: u64, length: u64 },
    Vectors { address: u64, count: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// It only looks, sleeps, or manages the caller's memory and descriptors.
    Reads,
    /// It changes or wakes only the caller's own process, or waits for an event.
    Local,
    /// A thread, a process or a program.
    Starts,
    /// It signals another process, or shares memory or a queue with one.
    Signals,
    /// It connects, listens or sends.
    Sends,
    /// It locks a file, or changes its mode, owner, dates or attributes.
    Labels,
    /// With flags that may change the file. Any other open only [`Call::Reads`].
    Opens {
        name: Name,
        flags: i32,
    },
    /// With no offset, at the descriptor's own.
    Writes {
        descriptor: i32,
        data: Data,
        offset: Option<u64>,
    },
    /// The kernel fills it from another descriptor. Callers know to `write` if this fails.
    Copies {
        descriptor: i32,
    },
    Resizes {
        descriptor: i32,
        size: u64,
    },
    Truncates {
        name: Name,
        size: u64,
    },
    /// It may change any part, as through a shared mapping.
    Alters {
        descriptor: i32,
    },
    /// A folder, a link or a node. It fails if the name is taken.
    Makes(Name),
    Removes(Name),
    Moves {
        from: Name,
        to: Name,
        flags: u32,
    },
    Unlisted,
}

/// An open with none of these flags cannot lead to a change.
const CHANGING: i32 = libc::O_WRONLY | libc::O_RDWR | libc::O_CREAT | libc::O_TRUNC;

impl Call {
    pub fn of(number: c_long, args: [u64; 6]) -> Self {
        use libc::*;
        let name = |at: usize| Name { folder: AT_FDCWD, address: args[at] };
        let name_at = |at: usize| Name { folder: args[at] as i32, address: args[at + 1] };
        let opens =
            |name, flags: i32| if flags & CHANGING == 0 { Self::Reads } else { Self::Opens { name, flags } };
        let descriptor = args[0] as i32;
        let (buffer, vectors) = (
            Data::Buffer { address: args[1], length: args[2] },
            Data::Vectors { address: args[1], count: args[2] },
        );
        let offset = Some(args[3]).filter(|it| *it != u64::MAX);
        match number {
            SYS_openat => opens(name_at(0), args[2] as i32),
            SYS_write => Self::Writes { descriptor, data: buffer, offset: None },
            SYS_writev => Self::Writes { descriptor, data: vectors, offset: None },
            SYS_pwrite64 => Self::Writes { descriptor, data: buffer, offset },
            SYS_pwritev | SYS_pwritev2 => Self::Writes { descriptor, data: vectors, offset },
            SYS_sendfile => Self::Copies { descriptor },
            SYS_copy_file_range | SYS_splice => Self::Copies { descriptor: args[2] as i32 },
            SYS_ftruncate => Self::Resizes { descriptor, size: args[1] },
            SYS_truncate => Self::Truncates { name: name(0), size: args[1] },
            SYS_fallocate if args[1] as i32 & !FALLOC_FL_KEEP_SIZE == 0 => Self::Labels,
            SYS_fallocate => Self::Alters { descriptor },
            SYS_mmap => {
                let is_shared = args[3] as i32 & (MAP_SHARED | MAP_ANONYMOUS) == MAP_SHARED;
                let may_write = is_shared && args[2] as i32 & PROT_WRITE != 0;
                if may_write { Self::Alters { descriptor: args[4] as i32 } } else { Self::Reads }
            }
            SYS_ioctl => Self::of_ioctl(descriptor, args[1] as u32),
            SYS_fcntl => match args[1] as i32 {
                F_GETFD | F_SETFD | F_GETFL | F_DUPFD | F_DUPFD_CLOEXEC => Self::Reads,
                _ => Self::Labels,
            },
            SYS_mkdirat | SYS_mknodat => Self::Makes(name_at(0)),
            SYS_symlinkat => Self::Makes(name_at(1)),
            SYS_linkat => Self::Makes(name_at(2)),
            SYS_unlinkat => Self::Removes(name_at(0)),
            SYS_renameat2 => Self::Moves { from: name_at(0), to: name_at(2), flags: args[4] as u32 },
            #[cfg(target_arch = "x86_64")]
            SYS_renameat => Self::Moves { from: name_at(0), to: name_at(2), flags: 0 },
            #[cfg(target_arch = "x86_64")]
            SYS_rename => Self::Moves { from: name(0), to: name(1), flags: 0 },
            #[cfg(target_arch = "x86_64")]
            SYS_open => opens(name(0), args[1] as i32),
            #[cfg(target_arch = "x86_64")]
            SYS_creat => opens(name(0), O_WRONLY | O_CREAT | O_TRUNC),
            #[cfg(target_arch = "x86_64")]
            SYS_mkdir | SYS_mknod => Self::Makes(name(0)),
            #[cfg(target_arch = "x86_64")]
            SYS_symlink | SYS_link => Self::Makes(name(1)),
            #[cfg(target_arch = "x86_64")]
            SYS_unlink | SYS_rmdir => Self::Removes(name(0)),
            _ => Self::of_number(number),
        }
    }

    /// What it opens, with the flags, if it only [`Call::Reads`].
    pub fn opened_by(number: c_long, args: [u64; 6]) -> Option<(Name, i32)> {
        match number {
            libc::SYS_openat => Some((Name { folder: args[0] as i32, address: args[1] }, args[2] as i32)),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => Some((Name { folder: libc::AT_FDCWD, address: args[0] }, args[1] as i32)),
            _ => None,
        }
    }

    fn of_ioctl(descriptor: i32, request: u32) -> Self {
        use linux_raw_sys::ioctl::*;
        match request {
            FICLONE | FICLONERANGE => Self::Copies { descriptor },
            TCGETS | TCGETS2 | TIOCGWINSZ | FIOCLEX | FIONCLEX | FIONBIO | FIONREAD => Self::Reads,
            _ => Self::Labels,
        }
    }

    #[rustfmt::skip]
    fn of_number(number: c_long) -> Self {
        use linux_raw_sys::general::*;
        match number as u32 {
            __NR_read | __NR_readv | __NR_pread64 | __NR_preadv | __NR_preadv2 | __NR_lseek | __NR_close | __NR_fstat
            | __NR_newfstatat | __NR_statx | __NR_statfs | __NR_fstatfs | __NR_faccessat | __NR_faccessat2
            | __NR_readlinkat | __NR_getdents64 | __NR_getcwd | __NR_chdir | __NR_fchdir | __NR_dup | __NR_dup3
            | __NR_getxattr | __NR_lgetxattr | __NR_fgetxattr | __NR_listxattr | __NR_llistxattr | __NR_flistxattr
            | __NR_fadvise64 | __NR_readahead | __NR_brk | __NR_munmap | __NR_mremap | __NR_mprotect | __NR_madvise
            | __NR_mincore | __NR_getpid | __NR_getppid | __NR_gettid | __NR_getuid | __NR_geteuid | __NR_getgid
            | __NR_getegid | __NR_getresuid | __NR_getresgid | __NR_getgroups | __NR_getpgid | __NR_getsid | __NR_uname
            | __NR_sysinfo | __NR_getrusage | __NR_times | __NR_getcpu | __NR_getpriority | __NR_sched_getaffinity
            | __NR_getrandom | __NR_clock_gettime | __NR_clock_getres | __NR_gettimeofday | __NR_nanosleep
            | __NR_clock_nanosleep | __NR_umask | __NR_pipe2 | __NR_eventfd2 | __NR_epoll_create1 => Self::Reads,

            __NR_futex | __NR_futex_waitv | __NR_set_robust_list | __NR_get_robust_list | __NR_set_tid_address | __NR_rseq
            | __NR_membarrier | __NR_rt_sigaction | __NR_rt_sigprocmask | __NR_rt_sigreturn | __NR_rt_sigpending
            | __NR_rt_sigsuspend | __NR_rt_sigtimedwait | __NR_sigaltstack | __NR_signalfd4 | __NR_restart_syscall
            | __NR_exit | __NR_exit_group | __NR_wait4 | __NR_waitid | __NR_pidfd_open | __NR_ppoll | __NR_pselect6
            | __NR_epoll_ctl | __NR_epoll_pwait | __NR_epoll_pwait2 | __NR_inotify_init1 | __NR_inotify_add_watch
            | __NR_inotify_rm_watch | __NR_timerfd_create | __NR_timerfd_settime | __NR_timerfd_gettime
            | __NR_timer_create | __NR_timer_settime | __NR_timer_gettime | __NR_timer_getoverrun | __NR_timer_delete
            | __NR_setitimer | __NR_getitimer | __NR_close_range | __NR_memfd_create | __NR_prctl | __NR_personality
            | __NR_seccomp | __NR_landlock_create_ruleset | __NR_landlock_add_rule | __NR_landlock_restrict_self
            | __NR_capget | __NR_capset | __NR_prlimit64 | __NR_getrlimit | __NR_setrlimit | __NR_setpriority
            | __NR_ioprio_get | __NR_ioprio_set | __NR_sched_yield | __NR_sched_setaffinity | __NR_sched_getparam
            | __NR_sched_setparam | __NR_sched_getscheduler | __NR_sched_setscheduler | __NR_sched_getattr
            | __NR_sched_setattr | __NR_sched_get_priority_max | __NR_sched_get_priority_min
            | __NR_sched_rr_get_interval | __NR_setsid | __NR_setpgid | __NR_setuid | __NR_setgid | __NR_setreuid
            | __NR_setregid | __NR_setresuid | __NR_setresgid | __NR_setfsuid | __NR_setfsgid | __NR_setgroups
            | __NR_mlock | __NR_mlock2 | __NR_munlock | __NR_mlockall | __NR_munlockall | __NR_msync | __NR_mbind
            | __NR_get_mempolicy | __NR_set_mempolicy | __NR_move_pages | __NR_pkey_alloc | __NR_pkey_free
            | __NR_pkey_mprotect | __NR_process_vm_readv | __NR_fsync | __NR_fdatasync | __NR_sync | __NR_syncfs
            | __NR_sync_file_range | __NR_tee | __NR_vmsplice | __NR_socket | __NR_socketpair | __NR_getsockname
            | __NR_getpeername | __NR_getsockopt | __NR_setsockopt | __NR_recvfrom | __NR_recvmsg | __NR_recvmmsg
            | __NR_keyctl | __NR_request_key => Self::Local,

            __NR_clone | __NR_clone3 | __NR_execve | __NR_execveat => Self::Starts,

            __NR_kill | __NR_tkill | __NR_tgkill | __NR_rt_sigqueueinfo | __NR_rt_tgsigqueueinfo | __NR_pidfd_send_signal
            | __NR_shmget | __NR_shmat | __NR_shmdt | __NR_shmctl | __NR_semget | __NR_semop | __NR_semtimedop
            | __NR_semctl | __NR_msgget | __NR_msgsnd | __NR_msgrcv | __NR_msgctl | __NR_mq_open | __NR_mq_timedsend
            | __NR_mq_timedreceive | __NR_mq_getsetattr | __NR_mq_notify => Self::Signals,

            __NR_connect | __NR_bind | __NR_listen | __NR_accept | __NR_accept4 | __NR_shutdown | __NR_sendto
            | __NR_sendmsg | __NR_sendmmsg => Self::Sends,

            __NR_flock | __NR_fchmod | __NR_fchmodat | __NR_fchmodat2 | __NR_fchown | __NR_fchownat | __NR_utimensat
            | __NR_setxattr | __NR_lsetxattr | __NR_fsetxattr | __NR_removexattr | __NR_lremovexattr
            | __NR_fremovexattr => Self::Labels,

            #[cfg(target_arch = "x86_64")]
            __NR_stat | __NR_lstat | __NR_access | __NR_readlink | __NR_getdents | __NR_dup2 | __NR_pipe | __NR_time
            | __NR_getpgrp | __NR_eventfd | __NR_epoll_create => Self::Reads,
            #[cfg(target_arch = "x86_64")]
            __NR_poll | __NR_select | __NR_epoll_wait | __NR_pause | __NR_alarm | __NR_arch_prctl | __NR_signalfd
            | __NR_inotify_init => Self::Local,
            #[cfg(target_arch = "x86_64")]
            __NR_fork | __NR_vfork => Self::Starts,
            #[cfg(target_arch = "x86_64")]
            __NR_chmod | __NR_chown | __NR_lchown | __NR_utime | __NR_utimes | __NR_futimesat => Self::Labels,

            _ => Self::Unlisted,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_open_that_cannot_lead_to_a_change_reads() {
        let open = |flags: i32| Call::of(libc::SYS_openat, [3, 64, flags as u64, 0, 0, 0]);
        assert_eq!(open(libc::O_RDONLY | libc::O_CLOEXEC), Call::Reads);
        for flags in [libc::O_WRONLY, libc::O_RDWR, libc::O_RDONLY | libc::O_TRUNC, libc::O_CREAT] {
            assert_eq!(open(flags), Call::Opens { name: Name { folder: 3, address: 64 }, flags });
        }
    }

    #[test]
    fn only_a_shared_mapping_that_can_be_written_alters_its_file() {
        let map =
            |access: i32, flags: i32| Call::of(libc::SYS_mmap, [0, 1, access as u64, flags as u64, 7, 0]);
        assert_eq!(map(libc::PROT_WRITE, libc::MAP_SHARED), Call::Alters { descriptor: 7 });
        assert_eq!(map(libc::PROT_WRITE, libc::MAP_SHARED_VALIDATE), Call::Alters { descriptor: 7 });
        assert_eq!(map(libc::PROT_WRITE, libc::MAP_PRIVATE), Call::Reads);
        assert_eq!(map(libc::PROT_READ, libc::MAP_SHARED), Call::Reads);
    }

    #[test]
    fn the_ways_round_the_listed_calls_are_unlisted() {
        for number in
            [libc::SYS_io_uring_setup, libc::SYS_io_submit, libc::SYS_openat2, libc::SYS_mount, 9999]
        {
            assert_eq!(Call::of(number, [0; 6]), Call::Unlisted);
        }
    }
}
