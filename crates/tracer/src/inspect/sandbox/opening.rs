//! Keeps a copy from opening a pipe or a device, as reading one takes data from the job, and from locking a real file.
//!
//! A filter cannot see a path, so it traps each `openat` and each lock. The handler looks, and answers the call itself.

use std::ffi::{CStr, OsStr, c_int, c_long, c_void};
use std::io;
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStrExt;

use hopstep_confine::readers;

use super::check;

/// As the mode of an `openat`, which a call that creates nothing ignores, this gets past the trap.
pub(super) const CHECKED: c_int = 0x686f_7073;

/// `/dev/null`, `/dev/zero` and `/dev/urandom`.
const HARMLESS_DEVICES: [libc::dev_t; 3] = [libc::makedev(1, 3), libc::makedev(1, 5), libc::makedev(1, 9)];

pub(super) fn handle_traps() -> io::Result<()> {
    // SAFETY: the structs are valid when zeroed, and the handler runs only in place of those calls, which no allocator makes with its lock held.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            (on_trap as *const () as _, libc::SA_SIGINFO | libc::SA_NODEFER);
        check(libc::sigaction(libc::SIGSYS, &action, std::ptr::null_mut()))?;
        libc::sigaddset(&mut action.sa_mask, libc::SIGSYS);
        check(libc::sigprocmask(libc::SIG_UNBLOCK, &action.sa_mask, std::ptr::null_mut())).map(drop)
    }
}

/// The start of the `siginfo_t` of a trap.
#[repr(C)]
struct Trap {
    _numbers: [c_int; 3],
    _address: *const c_void,
    call: c_int,
}

extern "C" fn on_trap(_signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes the registers of the call, and restores them from there.
    unsafe {
        let (errno, machine) =
            (*libc::__errno_location(), &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext);
        let (registers, arguments, result) = cfg_select! {
            target_arch = "x86_64" => (&mut machine.gregs, [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX], libc::REG_RAX),
            _ => (&mut machine.regs, [0, 1, 2], 0),
        };
        let [first, second, third] = arguments.map(|it| registers[it as usize] as c_long);
        registers[result as usize] = match c_long::from((*info.cast::<Trap>()).call) {
            libc::SYS_fcntl => lock(first as c_int, second as c_int, third as *mut _),
            _ => open(first as c_int, second as *const _, third as c_int),
        } as _;
        *libc::__errno_location() = errno;
    }
}

fn negated(error: io::Error) -> c_long {
    -c_long::from(error.raw_os_error().unwrap_or(libc::EIO))
}

/// Only a database can be locked, and nobody else has a lock on the copy's version of it.
fn lock(descriptor: c_int, command: c_int, range: *mut libc::flock) -> c_long {
    readers::make_private(descriptor).map_or_else(negated, |()| {
        if command == libc::F_GETLK {
            // SAFETY: the caller gave it for the answer.
            unsafe { (*range).l_type = libc::F_UNLCK as _ };
        }
        0
    })
}

/// Gives what the kernel would: a descriptor, or an error's number negated.
fn open(folder: c_int, path: *const libc::c_char, flags: c_int) -> c_long {
    // SAFETY: the struct is valid when zeroed, and a path that is no C string ends only the copy.
    unsafe {
        let mut found: libc::stat = std::mem::zeroed();
        let is_stream = libc::fstatat(folder, path, &mut found, 0) == 0
            && match found.st_mode & libc::S_IFMT {
                libc::S_IFREG | libc::S_IFDIR => false,
                libc::S_IFCHR => !HARMLESS_DEVICES.contains(&found.st_rdev),
                _ => true,
            };
        if is_stream {
            return -c_long::from(libc::EPERM);
        }
        let name = OsStr::from_bytes(CStr::from_ptr(path).to_bytes());
        if let Some(own) = (folder == libc::AT_FDCWD).then(|| readers::open_instead(name.as_ref())).flatten()
        {
            return own.map_or_else(negated, |it| it.into_raw_fd().into());
        }
        match libc::syscall(libc::SYS_openat, folder, path, flags, CHECKED) {
            -1 => -c_long::from(*libc::__errno_location()),
            descriptor => descriptor,
        }
    }
}
