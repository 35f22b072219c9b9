//! Runs user code in a forked copy of the process that cannot write to anything outside itself.

mod confine;
mod descriptors;
mod interpreter;
mod opening;
mod others;
mod pools;
pub(crate) mod threads;

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use hopstep_protocol::limits::MAX_PICKLE_BYTES;
use hopstep_protocol::wire;
pub(crate) use interpreter::within;
use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frames::Scope;
use crate::inspect::known::import;
use crate::{guard, interrupts};

pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(3);
/// For how long a copy that meets a held lock is followed by another.
const LOCK_PATIENCE: Duration = Duration::from_millis(800);
/// How often a copy that has yet to answer is looked at.
const WATCH_EVERY: Duration = Duration::from_millis(5);
/// On top of what the process already uses.
const MEMORY_LIMIT_BYTES: u64 = 1 << 30;
const MAX_ANSWER_BYTES: usize = MAX_PICKLE_BYTES + (1 << 20);
const MAX_SHOWN_OUTPUT_BYTES: usize = 64 << 10;

type Answer<T> = Result<T, String>;

/// What the work gave in the copy or why it gave nothing, and what it printed.
pub(crate) struct Ran<T> {
    pub answer: Answer<T>,
    pub printed: String,
}

/// Other threads run meanwhile. The job's process keeps the scope only until the fork, as its task may be running.
pub(crate) fn run<T: Serialize + DeserializeOwned>(
    py: Python<'_>,
    limit: Duration,
    scope: impl Fn() -> PyResult<Scope>,
    work: impl Fn(&Scope) -> Answer<T>,
) -> Ran<T> {
    let began = Instant::now();
    loop {
        let mut copy = match Child::fork(py, &scope, &work) {
            Ok(copy) => copy,
            Err(error) if interrupts::is_interrupt(py, &error) && began.elapsed() < limit => {
                interrupts::keep(&error);
                continue;
            }
            Err(error) => {
                interrupts::keep(&error);
                let answer = Err(format!("cannot fork a copy to evaluate in: {error}"));
                return Ran { answer, printed: String::new() };
            }
        };
        // A lock that stays held is the task's own. The last copy waits for it, so that `within` can go on.
        let may_retry = began.elapsed() < LOCK_PATIENCE;
        if let Some(bytes) = py.detach(|| copy.receive(began, limit, may_retry)).transpose() {
            let ended = |_| {
                Err("the expression ended or crashed the copy of the task that it ran in, or its node ran out of memory".to_owned())
            };
            let answer = bytes.and_then(|bytes| wire::decode_one(&bytes).unwrap_or_else(ended));
            return Ran { answer, printed: copy.printed() };
        }
    }
}

/// A copy that nobody waits for.
pub(crate) struct Aside(Child);

const MAX_ASIDE: usize = 16;
static ASIDE: AtomicUsize = AtomicUsize::new(0);

impl Aside {
    /// `None` if there are too many already, or the fork fails.
    pub fn fork<T: Serialize>(
        py: Python<'_>,
        scope: &Scope,
        work: impl FnOnce(&Scope) -> Answer<T>,
    ) -> Option<Self> {
        if ASIDE.load(Ordering::Relaxed) >= MAX_ASIDE {
            return None;
        }
        let child = Child::fork(py, || Ok(scope.clone_ref(py)), work).inspect_err(interrupts::keep).ok()?;
        ASIDE.fetch_add(1, Ordering::Relaxed);
        Some(Self(child))
    }

    /// Another thread hands `take` the answer, if one comes in time.
    pub fn then<T: DeserializeOwned>(mut self, take: impl FnOnce(Option<T>) + Send + 'static) {
        crate::alarm::after(Duration::ZERO, move || take(self.answer()));
    }

    /// A copy ends with the thread that has forked it, so one that is about to end must wait here.
    pub fn answer<T: DeserializeOwned>(&mut self) -> Option<T> {
        wire::decode_one::<Answer<T>>(&self.0.receive(Instant::now(), TIME_LIMIT, false).ok()??).ok()?.ok()
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        ASIDE.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The copy, from outside. It ends when this is dropped.
struct Child {
    id: libc::pid_t,
    answer: UnixStream,
    output: File,
    memory_limit: u64,
}

impl Child {
    fn fork<T: Serialize>(
        py: Python<'_>,
        scope: impl FnOnce() -> PyResult<Scope>,
        work: impl FnOnce(&Scope) -> Answer<T>,
    ) -> PyResult<Self> {
        // The copy's `PyOS_AfterFork_Child` expects to hold this lock. Taking it may let other threads run,
        // so the socket comes after it: no other fork must inherit the copy's end.
        let imports = import(py, "_imp")?;
        imports.call_method0("acquire_lock")?;
        let forked = scope().and_then(|scope| {
            let (dice, pools) =
                (interpreter::random_state(py).inspect_err(interrupts::keep).ok(), pools::find(py));
            let (_context, take_locals) = (scope.home.enter(py)?, scope.home.locals(py)?);
            let memory_limit =
                threads::memory("self").map_or(u64::MAX, |(used, _)| used + MEMORY_LIMIT_BYTES);
            let ((answer, theirs), output) = (UnixStream::pair()?, memory_file()?);
            let ids = [std::process::id(), std::os::unix::process::parent_id()];
            let held = pools::Held::new(&pools);
            // A bare `clone` runs no at-fork handler in the job's process (OpenBLAS's can hang it). The copy's
            // end sends no `SIGCHLD`, and is invisible to the job's `os.wait()`.
            // What is typed in a fenced import is not that import's doing, so its tracer must not see it.
            let flags = libc::CLONE_UNTRACED as usize;
            // SAFETY: with no other flag and no stack this is `fork`. The child never returns from `serve`.
            match check(unsafe { libc::syscall(libc::SYS_clone, flags, 0usize, 0usize, 0usize, 0usize) })? {
                0 => {
                    let revive = || take_locals(py).and_then(|()| interpreter::revive(py, dice, ids));
                    serve(theirs, &output, &held, revive, || work(&scope))
                }
                id => Ok(Self { id: id as libc::pid_t, answer, output, memory_limit }),
            }
        });
        imports.call_method0("release_lock")?;
        forked
    }

    /// All that the copy writes. `None` if it waits for a lock that another thread held at the fork. That can be
    /// any lock: the allocator's, the interpreter's, a library's or the user's.
    fn receive(&mut self, began: Instant, limit: Duration, may_retry: bool) -> Answer<Option<Vec<u8>>> {
        let (mut bytes, mut chunk, mut waiting) = (Vec::new(), vec![0; 1 << 16], None);
        self.answer.set_read_timeout(Some(WATCH_EVERY)).map_err(|error| error.to_string())?;
        while began.elapsed() < limit {
            match self.answer.read(&mut chunk) {
                Ok(0) => return Ok(Some(bytes)),
                Ok(_) if bytes.len() > MAX_ANSWER_BYTES => {
                    return Err(format!("the answer is over the limit of {} MiB", MAX_PICKLE_BYTES >> 20));
                }
                Ok(count) => bytes.extend_from_slice(&chunk[..count]),
                Err(error) if matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock) => {
                    if threads::memory(&self.id.to_string()).is_some_and(|(used, _)| used > self.memory_limit)
                    {
                        return Err(format!("MemoryError: it needs over {} GiB", MEMORY_LIMIT_BYTES >> 30));
                    }
                    let before = std::mem::replace(
                        &mut waiting,
                        may_retry.then(|| threads::if_all_wait(self.id)).flatten(),
                    );
                    if before.is_some() && before == waiting {
                        return Ok(None);
                    }
                }
                Err(error) => return Err(error.to_string()),
            }
        }
        Err(format!("timed out after {} s", limit.as_secs()))
    }

    fn printed(&self) -> String {
        let length = self.output.metadata().map_or(0, |file| file.len()) as usize;
        let mut bytes = vec![0; length.min(MAX_SHOWN_OUTPUT_BYTES)];
        let _ = self.output.read_exact_at(&mut bytes, 0);
        let rest =
            if length > bytes.len() { format!("... ({length} bytes in all)\n") } else { String::new() };
        String::from_utf8_lossy(&bytes).into_owned() + &rest
    }
}

impl Drop for Child {
    /// Freeing a large copy takes milliseconds, which the answer need not wait for.
    fn drop(&mut self) {
        let child = self.id;
        // SAFETY: nobody else waits for this child, so the id is still its own.
        unsafe { libc::kill(child, libc::SIGKILL) };
        crate::alarm::after(Duration::ZERO, move || {
            // SAFETY: a null status is allowed.
            let wait = || check(unsafe { libc::waitpid(child, std::ptr::null_mut(), libc::__WALL) });
            while wait().is_err_and(|error| error.kind() == ErrorKind::Interrupted) {}
        });
    }
}

fn check<T: Into<i64>>(returned: T) -> io::Result<i64> {
    Some(returned.into()).filter(|code| *code >= 0).ok_or_else(io::Error::last_os_error)
}

fn memory_file() -> io::Result<File> {
    // SAFETY: the name is a C string, and the descriptor is new.
    unsafe { Ok(File::from_raw_fd(check(libc::memfd_create(c"printed".as_ptr(), libc::MFD_CLOEXEC))? as _)) }
}

/// The whole life of the copy.
fn serve<T: Serialize>(
    socket: UnixStream,
    output: &File,
    pools: &pools::Held,
    revive: impl FnOnce() -> PyResult<()>,
    work: impl FnOnce() -> Answer<T>,
) -> ! {
    guard::become_sandbox();
    let mut socket = File::from(OwnedFd::from(socket));
    let _ = catch_unwind(AssertUnwindSafe(|| {
        let ready = confine::confine(socket.as_raw_fd(), output.as_raw_fd()).and_then(|()| {
            pools.revive();
            Ok(revive()?)
        });
        let answer =
            ready.map_err(|error| format!("cannot evaluate safely here: {error}")).and_then(|()| work());
        socket.write_all(&wire::encode_one(&answer))
    }));
    drop(socket);
    // SAFETY: it runs no exit handler, and does not return.
    unsafe { libc::_exit(0) }
}
