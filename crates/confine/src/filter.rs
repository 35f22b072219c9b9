//! The seccomp filter: harmless calls pass, and every other waits for the supervisor.

use std::io;
use std::mem::offset_of;
use std::os::fd::{FromRawFd, OwnedFd};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};

use crate::calls::{HARMLESS_WITH, Request};
use crate::check;

/// `AUDIT_ARCH_*`. Another's calls, as a 32-bit program's, have other numbers.
const ARCHITECTURE: Option<u32> = cfg_select! {
    target_arch = "x86_64" => Some(0xc000_003e),
    all(target_arch = "aarch64", target_endian = "little") => Some(0xc000_00b7),
    _ => None,
};
const MOST_CALLS: u32 = 1024;

fn load(offset: usize) -> sock_filter {
    sock_filter { code: (BPF_LD | BPF_W | BPF_ABS) as u16, jt: 0, jf: 0, k: offset as u32 }
}

/// Skips one count of steps if the loaded word is `value`, and the other if not.
fn branch(value: u32, if_equal: u8, if_not: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | BPF_JEQ) as u16, jt: if_equal, jf: if_not, k: value }
}

fn give(action: u32) -> sock_filter {
    sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: action }
}

fn program(architecture: u32) -> Vec<sock_filter> {
    let (pass, ask) = (give(libc::SECCOMP_RET_ALLOW), give(libc::SECCOMP_RET_USER_NOTIF));
    let mut steps = vec![
        load(offset_of!(seccomp_data, arch)),
        branch(architecture, 1, 0),
        give(libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32),
        load(offset_of!(seccomp_data, nr)),
    ];
    for &(call, argument, values) in HARMLESS_WITH {
        steps.push(branch(call, 0, 2 * values.len() as u8 + 2));
        steps.push(load(offset_of!(seccomp_data, args) + 8 * argument as usize));
        steps.extend(values.iter().flat_map(|value| [branch(*value, 0, 1), pass]));
        steps.push(ask);
    }
    let harmless = (0..MOST_CALLS).filter(|call| Request::of(*call, [0; 6]) == Request::Harmless);
    steps.extend(harmless.flat_map(|call| [branch(call, 0, 1), pass]));
    steps.push(ask);
    steps
}

/// On the calling thread, and so on all that it starts. Gives the descriptor at which its calls wait.
pub fn install() -> io::Result<OwnedFd> {
    let mut steps =
        program(ARCHITECTURE.ok_or(io::Error::other("its processor's system calls are not known"))?);
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let install = |flags: libc::c_ulong| {
        let flags = flags | libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        // SAFETY: the kernel only reads the program, which outlives the call.
        check(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) })
    };
    // SAFETY: it takes numbers.
    check(unsafe { libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) }.into())?;
    // Before Linux 5.19, a signal can make the caller repeat a call that the supervisor has begun.
    let listener = install(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| install(0))?;
    // SAFETY: the descriptor is new.
    Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) })
}
