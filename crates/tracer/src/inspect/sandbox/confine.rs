//! Cuts a fresh copy off from everything outside itself.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::{fs, io};

use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::{check, descriptors, opening, threads};

/// Allocators reserve a gigabyte at a time and use little of it. What the copy really uses is watched from outside.
const RESERVE_LIMIT_BYTES: u64 = 6 << 30;
const CHANGES_FILE: u64 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u64;

/// The system calls that change nothing outside the copy, which has no descriptor of the job's.
const HARMLESS_CALLS: &[libc::c_long] = &[
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_pread64,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_ftruncate,
    libc::SYS_memfd_create,
    libc::SYS_lseek,
    libc::SYS_fadvise64,
    libc::SYS_close,
    libc::SYS_dup,
    libc::SYS_dup3,
    libc::SYS_fstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_getdents64,
    libc::SYS_getcwd,
    libc::SYS_readlinkat,
    libc::SYS_faccessat,
    libc::SYS_futex,
    libc::SYS_set_robust_list,
    libc::SYS_rseq,
    libc::SYS_sigaltstack,
    libc::SYS_membarrier,
    libc::SYS_eventfd2,
    libc::SYS_pipe2,
    libc::SYS_socketpair,
    libc::SYS_epoll_create1,
    libc::SYS_epoll_ctl,
    libc::SYS_epoll_pwait,
    libc::SYS_ppoll,
    libc::SYS_sched_yield,
    libc::SYS_sched_getaffinity,
    libc::SYS_getcpu,
    libc::SYS_clock_gettime,
    libc::SYS_clock_nanosleep,
    libc::SYS_nanosleep,
    libc::SYS_restart_syscall,
    libc::SYS_gettimeofday,
    libc::SYS_setitimer,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_getuid,
    libc::SYS_geteuid,
    libc::SYS_getgid,
    libc::SYS_getegid,
    libc::SYS_getresuid,
    libc::SYS_getresgid,
    libc::SYS_getgroups,
    libc::SYS_getppid,
    libc::SYS_getpgid,
    libc::SYS_getsid,
    libc::SYS_getpriority,
    libc::SYS_times,
    libc::SYS_umask,
    libc::SYS_getrusage,
    libc::SYS_sysinfo,
    libc::SYS_uname,
    libc::SYS_getrandom,
    libc::SYS_exit,
    libc::SYS_exit_group,
    // The other filter answers for it.
    libc::SYS_clone3,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lstat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_readlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_access,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_getpgrp,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_alarm,
];

/// `printed` becomes the copy's standard output and error.
pub(super) fn confine(answer: RawFd, printed: RawFd) -> Result<(), Box<dyn std::error::Error>> {
    // SAFETY: it takes numbers.
    check(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) })?;
    protect_shared_memory()?;
    descriptors::replace(answer, printed)?;
    let (_, reserved) = threads::memory("self").ok_or("/proc/self/statm cannot be read")?;
    let limits = [
        (libc::RLIMIT_DATA, reserved + RESERVE_LIMIT_BYTES),
        // That bounds what it prints too.
        (libc::RLIMIT_FSIZE, hopstep_confine::readers::MAX_VERSION_BYTES),
        (libc::RLIMIT_CORE, 0),
    ];
    for (resource, limit) in limits {
        // SAFETY: it takes a number and a valid struct. It only fails if the limit is lower already.
        unsafe { libc::setrlimit(resource, &libc::rlimit { rlim_cur: limit, rlim_max: limit }) };
    }
    opening::handle_traps()?;
    Ok(filters()?.iter().try_for_each(|filter| seccompiler::apply_filter(filter))?)
}

/// Makes shared mappings, such as the node's rings, read-only.
fn protect_shared_memory() -> io::Result<()> {
    for line in String::from_utf8_lossy(&fs::read("/proc/self/maps")?).lines() {
        let mut fields = line.split(['-', ' ']).map(|field| usize::from_str_radix(field, 16));
        let (Some(Ok(start)), Some(Ok(end))) = (fields.next(), fields.next()) else { continue };
        if line.split(' ').nth(1).is_some_and(|mode| mode.contains('w') && mode.ends_with('s')) {
            // SAFETY: the range is one whole mapping. A later write to it ends only the copy.
            check(unsafe { libc::mprotect(start as *mut _, end - start, libc::PROT_READ) })?;
        }
    }
    Ok(())
}

type Rules = BTreeMap<libc::c_long, Vec<SeccompRule>>;

fn allowed() -> Result<Rules, BackendError> {
    use SeccompCmpOp::{Eq, MaskedEq, Ne};
    let only_if = |argument, test: SeccompCmpOp, values: &[libc::c_int]| -> Result<Vec<_>, BackendError> {
        let condition = |value| SeccompCondition::new(argument, SeccompCmpArgLen::Dword, test.clone(), value);
        values.iter().map(|value| SeccompRule::new(vec![condition(*value as u64)?])).collect()
    };

    let own_flags = [libc::F_GETFD, libc::F_SETFD, libc::F_GETFL, libc::F_SETFL, libc::F_DUPFD_CLOEXEC];
    let asks_of_locks = [libc::F_OFD_GETLK];
    let only_reads = SeccompCondition::new(2, SeccompCmpArgLen::Qword, Eq, 0)?;
    let mut allowed: BTreeMap<_, _> = HARMLESS_CALLS.iter().map(|call| (*call, Vec::new())).collect();
    allowed.extend([
        (libc::SYS_openat, only_if(2, MaskedEq(CHANGES_FILE), &[0])?),
        (libc::SYS_clone, only_if(0, MaskedEq(libc::CLONE_THREAD as u64), &[libc::CLONE_THREAD])?),
        // That one advice frees pages of shared memory.
        (libc::SYS_madvise, only_if(2, Ne, &[libc::MADV_REMOVE])?),
        (libc::SYS_prctl, only_if(0, Eq, &[libc::PR_SET_NAME, libc::PR_GET_NAME])?),
        (libc::SYS_fcntl, only_if(1, Eq, &[&own_flags[..], &asks_of_locks].concat())?),
        (libc::SYS_ioctl, only_if(1, Eq, &[libc::FIONBIO as _, libc::FIOCLEX as _])?),
        (libc::SYS_prlimit64, vec![SeccompRule::new(vec![only_reads])?]),
    ]);
    Ok(allowed)
}

fn allow_only(allowed: Rules) -> Result<[BpfProgram; 2], BackendError> {
    let arch = std::env::consts::ARCH.try_into()?;
    let fails = |error: libc::c_int| SeccompAction::Errno(error as u32);
    // A filter cannot see the flags of `clone3`. On this error, the C library falls back on `clone`.
    let missing = BTreeMap::from([(libc::SYS_clone3, Vec::new())]);
    Ok([
        SeccompFilter::new(missing, SeccompAction::Allow, fails(libc::ENOSYS), arch)?.try_into()?,
        SeccompFilter::new(allowed, fails(libc::EPERM), SeccompAction::Allow, arch)?.try_into()?,
    ])
}

fn filters() -> Result<[BpfProgram; 3], BackendError> {
    use SeccompCmpOp::{Eq, MaskedEq, Ne};
    let is_command = |command: libc::c_int| {
        SeccompRule::new(vec![SeccompCondition::new(1, SeccompCmpArgLen::Dword, Eq, command as u64)?])
    };
    let locks = vec![is_command(libc::F_SETLK)?, is_command(libc::F_GETLK)?];
    let unchecked = SeccompRule::new(vec![
        SeccompCondition::new(2, SeccompCmpArgLen::Dword, MaskedEq(CHANGES_FILE), 0)?,
        SeccompCondition::new(3, SeccompCmpArgLen::Dword, Ne, opening::CHECKED as u64)?,
    ])?;
    let trapped = BTreeMap::from([(libc::SYS_openat, vec![unchecked]), (libc::SYS_fcntl, locks)]);
    let ([missing, allowed], arch) = (allow_only(allowed()?)?, std::env::consts::ARCH.try_into()?);
    Ok([
        SeccompFilter::new(trapped, SeccompAction::Allow, SeccompAction::Trap, arch)?.try_into()?,
        missing,
        allowed,
    ])
}
