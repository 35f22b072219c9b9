//! Ends a forked copy at the moment that it would wait for ever.
//!
//! A copy has one thread, so a lock that another thread held at the fork is never released there. That can be any
//! lock: the allocator's, the interpreter's, a library's or the user's. Each ends in a futex wait with no timeout.

use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// What such a copy writes in place of its answer. No answer is encoded as this.
pub(super) const DEADLOCKED: &[u8] = &[u8::MAX];

static ANSWER: AtomicI32 = AtomicI32::new(-1);

/// Made before the fork, as the copy cannot safely allocate until it is set.
pub(super) struct Trap(BpfProgram);

impl Trap {
    pub fn new() -> Result<Self, BackendError> {
        let endless = |operation: libc::c_int| {
            let is_operation = SeccompCmpOp::MaskedEq(libc::FUTEX_CMD_MASK as u32 as u64);
            SeccompRule::new(vec![
                SeccompCondition::new(1, SeccompCmpArgLen::Dword, is_operation, operation as u64)?,
                SeccompCondition::new(3, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, 0)?,
            ])
        };
        let waits = vec![endless(libc::FUTEX_WAIT)?, endless(libc::FUTEX_WAIT_BITSET)?];
        let (rules, arch) = (BTreeMap::from([(libc::SYS_futex, waits)]), std::env::consts::ARCH.try_into()?);
        SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Trap, arch)?.try_into().map(Self)
    }

    /// In the copy.
    pub fn set(&self, answer: RawFd) -> seccompiler::Result<()> {
        extern "C" fn give_up(_signal: libc::c_int) {
            // SAFETY: the bytes are static, and both calls are allowed in a signal handler.
            unsafe {
                libc::write(ANSWER.load(Relaxed), DEADLOCKED.as_ptr().cast(), DEADLOCKED.len());
                libc::_exit(0)
            }
        }
        ANSWER.store(answer, Relaxed);
        // SAFETY: the set is initialised before it is used, and the handler never returns.
        unsafe {
            let mut trapped = std::mem::zeroed();
            libc::sigemptyset(&mut trapped);
            libc::sigaddset(&mut trapped, libc::SIGSYS);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &trapped, std::ptr::null_mut());
            libc::signal(libc::SIGSYS, give_up as *const () as libc::sighandler_t);
        }
        seccompiler::apply_filter(&self.0)
    }
}
