//! Carries the idle threads of native pools into the copy.
//!
//! A fork copies one thread, and polars, Arrow and OpenBLAS would wait for ever for their others. So each of
//! those is held in a signal handler during the fork, which leaves all its registers on its stack. In the copy, a
//! new thread takes over its thread-local storage, and returns from that handler.

use std::arch::asm;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};
use std::{fs, ptr};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use super::threads::{Activity, activity, ids};
use crate::frames::instance_dict;
use crate::inspect::known::export;

const MAX_THREADS: usize = 1024;
/// A thread that is later than this is left out.
const ARRIVAL_PATIENCE: Duration = Duration::from_millis(250);
/// The frame of a thread that runs Python, which must not go on in the copy.
const NOT_COPIED: usize = 1;

struct ThreadRecord {
    thread: AtomicI32,
    storage: AtomicUsize,
    /// Where the kernel has saved its registers, or 0 until it has arrived.
    frame: AtomicUsize,
}

static RECORDS: [ThreadRecord; MAX_THREADS] = [const {
    ThreadRecord { thread: AtomicI32::new(0), storage: AtomicUsize::new(0), frame: AtomicUsize::new(0) }
}; MAX_THREADS];
/// Odd while threads are held. Python's lock keeps two forks apart.
static ROUND: AtomicU32 = AtomicU32::new(0);

/// The threads to copy: those that wait or spin, as a pool's do, and are neither Python's nor hopstep's.
pub(super) fn find(py: Python<'_>) -> Vec<libc::pid_t> {
    // SAFETY: neither call takes anything.
    let mut others = unsafe { vec![libc::getpid(), libc::gettid()] };
    let started = export(py, "threading", "_active").and_then(|all| all.cast_into::<PyDict>().ok());
    let id = |thread| instance_dict(&thread)?.get_item("_native_id").ok()??.extract::<libc::pid_t>().ok();
    others.extend(started.iter().flat_map(|all| all.values()).filter_map(id));
    let is_pools = |thread: &libc::pid_t| {
        let status = fs::read_to_string(format!("/proc/self/task/{thread}/status")).ok()?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        // A thread has its starter's name, unless it is given one.
        let is_ours =
            field("Name:").is_some_and(|name| name.starts_with("hopstep-") && name != "hopstep-task");
        let blocked = u64::from_str_radix(field("SigBlk:")?, 16).ok()?;
        let waits = activity("self", *thread)? != Activity::InOtherCall;
        Some(!is_ours && waits && blocked >> (signal()? - 1) & 1 == 0)
    };
    let candidates = ids("self").into_iter().filter(|thread| !others.contains(thread));
    candidates.filter(|thread| is_pools(thread) == Some(true)).take(MAX_THREADS).collect()
}

/// A real-time signal that the job does not use. Its handler stays, as a signal may arrive late.
fn signal() -> Option<c_int> {
    static SIGNAL: OnceLock<Option<c_int>> = OnceLock::new();
    let handler = wait_for_fork as *const () as libc::sighandler_t;
    // SAFETY: the struct is valid when zeroed, and a null action only reads.
    let handler_of = |signal| unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action.sa_sigaction
    };
    let claim = || {
        let signal = (libc::SIGRTMIN()..libc::SIGRTMAX() - 1).rfind(|it| handler_of(*it) == libc::SIG_DFL)?;
        // SAFETY: as above, and the handler makes only calls that are allowed in one.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (handler, libc::SA_SIGINFO | libc::SA_RESTART);
            (libc::sigaction(signal, &action, ptr::null_mut()) == 0).then_some(signal)
        }
    };
    SIGNAL.get_or_init(claim).filter(|signal| handler_of(*signal) == handler)
}

extern "C" fn wait_for_fork(_signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: these calls read the thread's own state, and wait on a static.
    unsafe {
        let (errno, me, round) = (*libc::__errno_location(), libc::gettid(), ROUND.load(SeqCst));
        if let Some(record) =
            RECORDS.iter().find(|record| record.thread.load(SeqCst) == me).filter(|_| round % 2 == 1)
        {
            let frame = if cfg!(target_arch = "x86_64") { context as usize } else { info as usize };
            let is_pythons = !ffi::PyGILState_GetThisThreadState().is_null();
            record.storage.store(thread_storage(), SeqCst);
            record.frame.store(if is_pythons { NOT_COPIED } else { frame }, SeqCst);
            while ROUND.load(SeqCst) == round {
                libc::syscall(libc::SYS_futex, ROUND.as_ptr(), libc::FUTEX_WAIT, round, 0usize);
            }
        }
        *libc::__errno_location() = errno;
    }
}

/// While this lives, nothing may allocate: a held thread could have the allocator's lock.
pub(super) struct Held(&'static [ThreadRecord]);

impl Held {
    pub fn new(threads: &[libc::pid_t]) -> Self {
        let signal = threads.first().and_then(|_| signal());
        let records = &RECORDS[..signal.map_or(0, |_| threads.len())];
        for (record, thread) in records.iter().zip(threads) {
            record.frame.store(0, SeqCst);
            record.thread.store(*thread, SeqCst);
        }
        ROUND.fetch_add(1, SeqCst);
        for ((record, thread), signal) in records.iter().zip(threads).zip(signal.into_iter().cycle()) {
            // SAFETY: it takes numbers, and fails if the thread has ended.
            if unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), *thread, signal) } != 0 {
                record.frame.store(NOT_COPIED, SeqCst);
            }
        }
        let deadline = Instant::now() + ARRIVAL_PATIENCE;
        while records.iter().any(|record| record.frame.load(SeqCst) == 0) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_micros(50));
        }
        Self(records)
    }

    /// In the copy, once it is confined.
    pub fn revive(&self) {
        const STACK_WORDS: usize = 512;
        let flags = libc::CLONE_VM
            | libc::CLONE_FS
            | libc::CLONE_FILES
            | libc::CLONE_SIGHAND
            | libc::CLONE_THREAD
            | libc::CLONE_SYSVSEM
            | libc::CLONE_SETTLS;
        let stacks = vec![0u128; STACK_WORDS * self.0.len()].leak();
        for (record, stack) in self.0.iter().zip(stacks.chunks_mut(STACK_WORDS)) {
            let (frame, storage) = (record.frame.load(SeqCst), record.storage.load(SeqCst));
            if frame > NOT_COPIED {
                let (top, none) = (stack.as_mut_ptr_range().end.cast(), ptr::null_mut::<libc::pid_t>());
                // SAFETY: the old thread does not exist here, so its stack and storage are the new one's alone.
                unsafe {
                    libc::clone(return_from_handler, top, flags, frame as *mut c_void, none, storage, none)
                };
            }
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        ROUND.fetch_add(1, SeqCst);
        self.0.iter().for_each(|record| record.thread.store(0, SeqCst));
        // SAFETY: it wakes the waiters on a static.
        unsafe { libc::syscall(libc::SYS_futex, ROUND.as_ptr(), libc::FUTEX_WAKE, c_int::MAX) };
    }
}

fn thread_storage() -> usize {
    let pointer;
    // SAFETY: it reads the thread pointer, as the platform's ABI defines it.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly));
        #[cfg(target_arch = "aarch64")]
        asm!("mrs {}, tpidr_el0", out(reg) pointer, options(nostack, nomem));
    }
    pointer
}

extern "C" fn return_from_handler(frame: *mut c_void) -> c_int {
    // SAFETY: `rt_sigreturn` finds a signal's frame at the stack pointer, and restores every register from it.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("mov rsp, {}", "syscall", in(reg) frame, in("rax") libc::SYS_rt_sigreturn, options(noreturn));
        #[cfg(target_arch = "aarch64")]
        asm!("mov sp, {}", "svc 0", in(reg) frame, in("x8") libc::SYS_rt_sigreturn, options(noreturn));
    }
}
