//! Runs user code in a forked copy of the process that cannot write to anything outside itself.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopstep_protocol::wire;
use pyo3::exceptions::{PyKeyboardInterrupt, PyPermissionError};
use pyo3::ffi;
use pyo3::prelude::*;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::deadlock::{DEADLOCKED, Trap};
use crate::guard;

pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(3);
/// For how long a copy that meets a held lock is followed by another, and how soon.
const LOCK_PATIENCE: Duration = Duration::from_millis(800);
const LOCK_PAUSE: Duration = Duration::from_millis(5);
/// On top of what the process has already mapped.
const MEMORY_LIMIT_BYTES: u64 = 1 << 30;
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// The system calls that change nothing outside the copy. `write` and `openat` have rules of their own.
const HARMLESS_CALLS: &[libc::c_long] = &[
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_read,
    libc::SYS_pread64,
    libc::SYS_lseek,
    libc::SYS_close,
    libc::SYS_fstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_getdents64,
    libc::SYS_getcwd,
    libc::SYS_readlinkat,
    libc::SYS_faccessat,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_sched_getaffinity,
    libc::SYS_clock_gettime,
    libc::SYS_clock_nanosleep,
    libc::SYS_gettimeofday,
    libc::SYS_setitimer,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_getuid,
    libc::SYS_geteuid,
    libc::SYS_uname,
    libc::SYS_getrandom,
    libc::SYS_exit,
    libc::SYS_exit_group,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lstat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_readlink,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_access,
];

const HARMLESS_DEVICES: [&str; 3] = ["/dev/null", "/dev/zero", "/dev/urandom"];

type Answer<T> = Result<T, String>;
/// The global generator of `random`, and its state.
type Dice<'py> = (Bound<'py, PyAny>, Bound<'py, PyAny>);

/// What `work` gives in the copy, or why it gave nothing. Other threads run meanwhile.
pub(crate) fn run<T>(py: Python<'_>, work: impl Fn() -> Answer<T>) -> Answer<T>
where
    T: Serialize + DeserializeOwned,
{
    let began = Instant::now();
    let trap = Trap::new().map_err(cannot_fork)?;
    loop {
        // A lock that stays held is the task's own. The last copy waits for it, so that `within` can go on.
        let trap = (began.elapsed() < LOCK_PATIENCE).then_some(&trap);
        let bytes = run_once(py, trap, began + TIME_LIMIT, &work)?;
        if bytes != DEADLOCKED {
            let ended = || "the expression ended or crashed the copy of the task that it ran in".to_owned();
            return wire::decode_one(&bytes).unwrap_or_else(|_| Err(ended()));
        }
        py.detach(|| std::thread::sleep(LOCK_PAUSE));
    }
}

fn cannot_fork(error: impl std::fmt::Display) -> String {
    format!("cannot fork a copy to evaluate in: {error}")
}

/// All that one copy writes.
fn run_once<T: Serialize>(
    py: Python<'_>,
    trap: Option<&Trap>,
    deadline: Instant,
    work: impl FnOnce() -> Answer<T>,
) -> Answer<Vec<u8>> {
    let dice = random_state(py).ok();
    // The copy's `PyOS_AfterFork_Child` expects to hold this lock. Taking it may let other threads run,
    // so the socket comes after it: no other fork must inherit the copy's end.
    let imports = py.import("_imp").map_err(cannot_fork)?;
    imports.call_method0("acquire_lock").map_err(cannot_fork)?;
    let forked = UnixStream::pair().and_then(|(ours, theirs)| match fork()? {
        0 => serve(py, theirs, trap, dice, work),
        child => Ok((child, ours)),
    });
    imports.call_method0("release_lock").map_err(cannot_fork)?;
    let (child, socket) = forked.map_err(cannot_fork)?;
    let bytes = py.detach(|| receive(socket, deadline));
    reap(child);
    bytes
}

/// A bare `clone`. It runs no at-fork handler in the job's process (OpenBLAS's can hang it), and the copy's end
/// sends no `SIGCHLD` and is invisible to the job's `os.wait()`.
fn fork() -> io::Result<libc::pid_t> {
    // SAFETY: with no flags and no stack this is `fork`. The child never returns from `serve`, and ends
    // if it meets a lock that another thread held.
    check(unsafe { libc::syscall(libc::SYS_clone, 0usize, 0usize, 0usize, 0usize, 0usize) })
        .map(|child| child as libc::pid_t)
}

fn check<T: Into<i64>>(returned: T) -> io::Result<i64> {
    Some(returned.into()).filter(|code| *code >= 0).ok_or_else(io::Error::last_os_error)
}

fn receive(mut socket: UnixStream, deadline: Instant) -> Answer<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut chunk = vec![0; 1 << 16];
    while bytes.len() < MAX_ANSWER_BYTES {
        // A timeout of zero is refused, which ends the wait too.
        let left = deadline.saturating_duration_since(Instant::now());
        match socket.set_read_timeout(Some(left)).and_then(|()| socket.read(&mut chunk)) {
            Ok(0) => break,
            Ok(count) => bytes.extend_from_slice(&chunk[..count]),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(_) => return Err(format!("timed out after {} s", TIME_LIMIT.as_secs())),
        }
    }
    Ok(bytes)
}

/// Freeing a large copy takes milliseconds, which the answer need not wait for.
fn reap(child: libc::pid_t) {
    // SAFETY: nobody else waits for this child, so the id is still its own.
    unsafe { libc::kill(child, libc::SIGKILL) };
    crate::alarm::after(Duration::ZERO, move || {
        // SAFETY: a null status is allowed.
        let wait = || check(unsafe { libc::waitpid(child, std::ptr::null_mut(), libc::__WALL) });
        while wait().is_err_and(|error| error.kind() == ErrorKind::Interrupted) {}
    });
}

/// The whole life of the copy.
fn serve<T: Serialize>(
    py: Python<'_>,
    socket: UnixStream,
    trap: Option<&Trap>,
    dice: Option<Dice<'_>>,
    work: impl FnOnce() -> Answer<T>,
) -> ! {
    guard::become_sandbox();
    let mut socket = std::fs::File::from(std::os::fd::OwnedFd::from(socket));
    let _ = catch_unwind(AssertUnwindSafe(|| {
        let ready = confine(socket.as_raw_fd(), trap).and_then(|()| Ok(revive_python(py, dice)?));
        let answer =
            ready.map_err(|error| format!("cannot evaluate safely here: {error}")).and_then(|()| work());
        socket.write_all(&wire::encode_one(&answer))
    }));
    drop(socket);
    // SAFETY: it runs no exit handler, and does not return.
    unsafe { libc::_exit(0) }
}

fn confine(answer: RawFd, trap: Option<&Trap>) -> Result<(), Box<dyn std::error::Error>> {
    // First, as all else allocates.
    trap.map(|trap| trap.set(answer)).transpose()?;
    let mapped = protect_shared_memory()?;
    let limits = [
        (libc::RLIMIT_AS, mapped + MEMORY_LIMIT_BYTES),
        (libc::RLIMIT_CPU, TIME_LIMIT.as_secs() + 1),
        (libc::RLIMIT_CORE, 0),
    ];
    // SAFETY: these take numbers and one valid struct. Nothing in the copy uses the closed descriptors again,
    // other than Python's file objects, which then fail.
    unsafe {
        check(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
        for (resource, limit) in limits {
            // This only fails if the limit is lower already.
            libc::setrlimit(resource, &libc::rlimit { rlim_cur: limit, rlim_max: limit });
        }
        if answer > 0 {
            check(libc::syscall(libc::SYS_close_range, 0, answer - 1, 0))?;
        }
        check(libc::syscall(libc::SYS_close_range, answer + 1, u32::MAX, 0))?;
    }
    Ok(seccompiler::apply_filter(&filter(answer)?)?)
}

/// Makes shared mappings, such as the node's rings, read-only. Returns how many bytes are mapped in all.
fn protect_shared_memory() -> io::Result<u64> {
    let mut mapped = 0;
    for line in String::from_utf8_lossy(&std::fs::read("/proc/self/maps")?).lines() {
        let mut fields = line.split(['-', ' ']).map(|field| usize::from_str_radix(field, 16));
        let (Some(Ok(start)), Some(Ok(end))) = (fields.next(), fields.next()) else { continue };
        mapped += (end - start) as u64;
        if line.split(' ').nth(1).is_some_and(|mode| mode.contains('w') && mode.ends_with('s')) {
            // SAFETY: the range is one whole mapping. A later write to it ends only the copy.
            check(unsafe { libc::mprotect(start as *mut _, end - start, libc::PROT_READ) })?;
        }
    }
    Ok(mapped)
}

fn filter(answer: RawFd) -> Result<BpfProgram, seccompiler::BackendError> {
    let only_if = |argument, test, value| {
        SeccompRule::new(vec![SeccompCondition::new(argument, SeccompCmpArgLen::Dword, test, value)?])
    };
    let changes_file = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u64;
    let mut allowed: BTreeMap<_, _> = HARMLESS_CALLS.iter().map(|call| (*call, Vec::new())).collect();
    allowed.insert(libc::SYS_write, vec![only_if(0, SeccompCmpOp::Eq, answer as u64)?]);
    allowed.insert(libc::SYS_openat, vec![only_if(2, SeccompCmpOp::MaskedEq(changes_file), 0)?]);
    let refused = SeccompAction::Errno(libc::EPERM as u32);
    SeccompFilter::new(allowed, refused, SeccompAction::Allow, std::env::consts::ARCH.try_into()?)?.try_into()
}

/// Makes this the interpreter's only thread. At-fork hooks run here, already confined.
fn revive_python(py: Python<'_>, dice: Option<Dice<'_>>) -> PyResult<()> {
    // SAFETY: this is a fresh child whose forking thread held Python's lock and the import lock.
    unsafe { ffi::PyOS_AfterFork_Child() };
    // `random` has just reseeded itself, but an expression should draw what the task would.
    if let Some((generator, state)) = dice {
        py.import("_random")?.getattr("Random")?.call_method1("setstate", (generator, state))?;
    }
    let (sys, signal) = (py.import("sys")?, py.import("_signal")?);
    sys.call_method1("addaudithook", (wrap_pyfunction!(refuse_streams, py)?,))?;
    let discarded = py.import("_io")?.call_method0("StringIO")?;
    for stream in ["stdin", "stdout", "stderr"] {
        // Dropping the old stream would flush or close it.
        std::mem::forget(sys.getattr(stream));
        sys.setattr(stream, &discarded)?;
    }
    signal.call_method1("signal", (libc::SIGALRM, signal.getattr("default_int_handler")?))?;
    signal.call_method1("pthread_sigmask", (libc::SIG_UNBLOCK, (libc::SIGALRM,)))?;
    Ok(())
}

/// An audit hook. Reading a pipe or a terminal takes data from the job, and seccomp cannot tell one from a file.
#[pyfunction]
fn refuse_streams(event: &str, arguments: &Bound<'_, PyAny>) -> PyResult<()> {
    if event != "open" {
        return Ok(());
    }
    let path = arguments.py().import("os")?.call_method1("fsdecode", (arguments.get_item(0)?,));
    let Ok(path) = path.and_then(|path| path.extract::<PathBuf>()) else { return Ok(()) };
    let is_stream = path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir());
    if is_stream && !HARMLESS_DEVICES.map(Path::new).contains(&path.as_path()) {
        return Err(PyPermissionError::new_err(format!("{} is a pipe or a device", path.display())));
    }
    Ok(())
}

/// An error if the job has not imported `random`.
fn random_state(py: Python<'_>) -> PyResult<Dice<'_>> {
    let generator = py.import("sys")?.getattr("modules")?.get_item("random")?.getattr("_inst")?;
    let state = py.import("_random")?.getattr("Random")?.call_method1("getstate", (&generator,))?;
    Ok((generator, state))
}

/// In the copy: interrupts `work` after `limit`, and then gives `None`, so that one value cannot hide the rest.
pub(crate) fn within<T>(
    py: Python<'_>,
    limit: Duration,
    work: impl FnOnce() -> PyResult<T>,
) -> Option<PyResult<T>> {
    let set_timer = |time: Duration| py.import("_signal")?.call_method1("setitimer", (0, time.as_secs_f64()));
    let result = set_timer(limit).and_then(|_| work());
    let late = set_timer(Duration::ZERO).and_then(|_| py.check_signals());
    let is_interrupt = |error: &PyErr| error.is_instance_of::<PyKeyboardInterrupt>(py);
    (late.is_ok() && !result.as_ref().is_err_and(is_interrupt)).then_some(result)
}
