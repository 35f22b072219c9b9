//! Lets a thread run untraced until its first call that does more than read.
//!
//! Syscall User Dispatch turns each call of the thread into a `SIGSYS`, and can be lifted again, as seccomp cannot. It
//! sees no other thread and no command, but to start or to wake one touches the wire.

use std::cell::Cell;
use std::mem::zeroed;
use std::ptr::{null, null_mut};

use libc::{c_int, c_void};

use crate::calls::Call;
use crate::registers;

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;
/// The `si_code` of its signal.
const SYS_USER_DISPATCH: c_int = 2;

thread_local! {
    /// The kernel reads it at each call.
    static IS_SET: Cell<bool> = const { Cell::new(false) };
}

/// False if this kernel or this thread cannot have one.
pub fn set() -> bool {
    // SAFETY: each pointer is to a live value of the right type, or null. The flag lives as long as the thread.
    let is_ready = unsafe {
        let (mut blocked, mut action) = (zeroed(), zeroed::<libc::sigaction>());
        libc::pthread_sigmask(libc::SIG_BLOCK, null(), &mut blocked);
        libc::sigaction(libc::SIGSYS, null(), &mut action);
        // A seccomp filter's traps need their handler, as in the copy that evaluates an expression.
        if ![libc::SIG_DFL, on_call as *const () as usize].contains(&action.sa_sigaction) {
            return false;
        }
        action.sa_sigaction = on_call as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER;
        libc::sigaction(libc::SIGSYS, &action, null_mut());
        libc::sigaction(libc::SIGSYS, null(), &mut action);
        // A handler's return is a call too, and the only one that is exempt.
        let restorer = action.sa_restorer.map_or(0, |it| it as usize);
        let flag = IS_SET.with(Cell::as_ptr);
        libc::sigismember(&blocked, libc::SIGSYS) == 0
            && libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 1usize, restorer, registers::RESTORER_BYTES, flag)
                == 0
    };
    IS_SET.set(is_ready);
    is_ready
}

pub fn lift() {
    IS_SET.set(false);
    // SAFETY: it takes no pointer.
    unsafe { libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 0usize, 0usize, 0usize, 0usize) };
}

extern "C" fn on_call(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel gives a handler these two, and the call that is made is the thread's own.
    unsafe {
        let (context, errno) = (&mut *context.cast::<libc::ucontext_t>(), libc::__errno_location());
        if (*info).si_code != SYS_USER_DISPATCH {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
            return;
        }
        let (before, (number, args)) = (*errno, registers::trapped(context));
        IS_SET.set(false);
        if Call::of(number, args) == Call::Reads {
            let result = libc::syscall(number, args[0], args[1], args[2], args[3], args[4], args[5]);
            registers::set_result(context, if result == -1 { -i64::from(*errno) } else { result });
            IS_SET.set(true);
        } else {
            lift();
            crate::worker::call_tracer();
            registers::call_again(context);
        }
        *errno = before;
    }
}
