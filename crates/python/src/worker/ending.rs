//! Interrupting the main thread's task, and ending the process.

use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use std::{fs, io};

use hopstep_protocol::worker::FromWorker;
use parking_lot::Mutex;
use pyo3::exceptions::{PyKeyboardInterrupt, PyOSError};
use pyo3::prelude::*;
use rustix::process::{WaitId, WaitIdOptions, waitid};

use super::{Worker, attempts};
use crate::imported;

/// A thread that its task has just told to stop gets this long.
const LAST_MOMENT: Duration = Duration::from_millis(4);

const COUNT_ZOMBIES_EVERY: Duration = Duration::from_millis(500);
const MOST_ZOMBIES: usize = 8;

/// Not `SIGINT`, which a task or its library may handle or ignore.
fn interrupt_signal() -> i32 {
    libc::SIGRTMAX() - 4
}

/// Call this on the main thread.
pub fn catch_interrupts(py: Python<'_>) -> PyResult<()> {
    let handler = wrap_pyfunction!(on_interrupt, py)?;
    imported!(py, "_signal", "signal")?.call1((interrupt_signal(), handler)).map(drop)
}

/// Wakes the thread from a sleep or a lock, and has it run `on_interrupt`.
pub fn interrupt(main: libc::pthread_t) {
    // SAFETY: the main thread lives as long as the process.
    unsafe { libc::pthread_kill(main, interrupt_signal()) };
}

/// Has the main thread run `on_interrupt` when it next looks for signals. None is sent, so no system call is cut short.
#[cfg(feature = "debugger")]
pub fn have_handler_run() {
    // SAFETY: any thread may call it, with or without Python's lock.
    unsafe { pyo3::ffi::PyErr_SetInterruptEx(interrupt_signal()) };
}

#[pyfunction]
fn on_interrupt(py: Python<'_>, _signal: i32, _frame: &Bound<'_, PyAny>) -> PyResult<()> {
    #[cfg(feature = "debugger")]
    crate::debug::slow::yield_lock(py);
    let Some(attempt) = attempts::of_this_thread().filter(|attempt| attempt.awaits_interrupt()) else {
        return Ok(());
    };
    let error = attempt.why_over(py);
    // The tracer has raised it already in a task that was paused. A second would cut the clean-up short.
    let is_unwinding = imported!(py, "sys", "exception")?.call0()?.is_instance_of::<PyKeyboardInterrupt>();
    if is_unwinding { Ok(()) } else { Err(error) }
}

/// Ends what keeps a task from its interrupt: `os.system` returns for no signal but its command's end.
pub fn end_subprocesses() {
    let mut parents = vec![std::process::id() as i32];
    let mut found = Vec::new();
    while let Some(parent) = parents.pop() {
        let listed = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap_or_default();
        let children = listed.split_whitespace().filter_map(|pid| pid.parse::<i32>().ok());
        parents.extend(children.inspect(|pid| found.push(*pid)));
    }
    // SAFETY: it takes no pointer.
    found.into_iter().for_each(|pid| _ = unsafe { libc::kill(pid, libc::SIGTERM) });
}

/// Whether one has ended unreaped. It fails if there is no child at all.
fn has_zombie() -> rustix::io::Result<bool> {
    let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(WaitId::All, only_look).map(|it| it.is_some())
}

/// This process's children that have ended unreaped, and the rest.
fn children() -> (Vec<u32>, Vec<u32>) {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    let is_zombie = |pid: &u32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('Z'))
    };
    lists.split_whitespace().filter_map(|pid| pid.parse::<u32>().ok()).partition(is_zombie)
}

/// Why the node's copy of the client's code could not be written: the error's number and text.
static UNWRITTEN_CODE: OnceLock<(Option<i32>, String)> = OnceLock::new();

pub fn note_unwritten_code(error: &io::Error) {
    UNWRITTEN_CODE.get_or_init(|| (error.raw_os_error(), error.to_string()));
}

impl Worker {
    /// The node's fault takes the place of a task's outcome, as the task or one of its modules may have caught it.
    #[inline]
    pub(super) fn judge_disk(&self) -> Option<PyErr> {
        UNWRITTEN_CODE.get().map(|(number, why)| self.leave_for_disk(*number, why))
    }

    #[cold]
    fn leave_for_disk(&self, number: Option<i32>, why: &str) -> PyErr {
        self.schedule.lock().close();
        self.post(&FromWorker::Leaving);
        PyOSError::new_err((number, format!("node {} could not write the client's code: {why}", self.node)))
    }

    /// A worker adopts its tasks' orphans. Reaping them could take a status that some `Popen` has yet to ask for.
    pub(super) fn leave_if_many_zombies(&self) {
        static LOOKED_AT: Mutex<Option<Instant>> = Mutex::new(None);
        let mut looked_at = LOOKED_AT.lock();
        if looked_at.get_or_insert_with(Instant::now).elapsed() >= COUNT_ZOMBIES_EVERY {
            *looked_at = None;
            if has_zombie() == Ok(true) && children().0.len() > MOST_ZOMBIES {
                self.schedule.lock().close();
                self.post(&FromWorker::Leaving);
            }
        }
    }

    /// A saved job's retry must not run beside what its task has left.
    pub(super) fn report_new_subprocesses(&self) {
        static REPORTED: Mutex<Vec<u32>> = Mutex::new(Vec::new());
        let mut reported = REPORTED.lock();
        let running = has_zombie().map(|_| children().1).unwrap_or_default();
        let known = running.iter().filter(|pid| reported.contains(pid)).count();
        if known < running.len() {
            self.post(&FromWorker::LeftSubprocess { is_only: known == 0 });
        }
        *reported = running;
    }

    /// A thread that a task leaves running could change the next task's state, so there is no next task.
    pub(super) fn leave_unless(&self, is_clean: impl Fn() -> bool + Sync) {
        if self.main.is_none() || is_clean() {
            return;
        }
        let began = Instant::now();
        let settle = || {
            while !is_clean() && began.elapsed() < LAST_MOMENT {
                std::thread::sleep(LAST_MOMENT / 20);
            }
        };
        Python::attach(|py| py.detach(settle));
        if !is_clean() {
            self.schedule.lock().close();
            self.post(&FromWorker::Leaving);
        }
    }
}

/// Signals for the process must reach the main thread, as only that runs Python's handlers.
pub fn spawn_without_signals(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` and the first `pthread_sigmask` each fill the set that is read afterwards.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let spawned = std::thread::Builder::new()
            .name("hopstep-control".into())
            .stack_size(super::STACK_BYTES)
            .spawn(run);
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), null_mut());
        spawned.map(drop)
    }
}

/// Does what a script's end does for its files and `atexit`, without touching the pages shared with the fork server.
pub fn exit(py: Python<'_>, worker: &Worker) -> ! {
    worker.announce();
    let call = |step: PyResult<&Bound<'_, PyAny>>| {
        if let Err(error) = step.and_then(|step| step.call0()) {
            error.write_unraisable(py, None);
        }
    };
    call(imported!(py, "hopstep._workers._exit", "await_threads"));
    worker.post(&FromWorker::CleaningUp);
    worker.announce();
    call(imported!(py, "hopstep._workers._exit", "clean_up"));
    // SAFETY: a null stream means every one, and the other call takes no pointer.
    unsafe {
        libc::fflush(null_mut());
        // Freeing a process's memory takes a millisecond or more, and many may end at once.
        libc::nice(19);
    }
    exit_now(0)
}

pub fn exit_now(code: i32) -> ! {
    // SAFETY: `_exit` takes no pointer and runs no handler.
    unsafe { libc::_exit(code) }
}

/// The running task has left something that a later one must not find.
#[pyfunction]
pub fn leave_after_task() {
    Worker::get().inspect(|it| it.leave_unless(|| false));
}
