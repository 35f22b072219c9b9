//! Follows a fenced thread, and all that it starts, with ptrace. It knows no rule: it carries out the policy's verdicts.

use std::io;
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;

use libc::{c_int, c_long, c_uint};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::calls::Call;
use crate::policy::{Policy, Verdict};
use crate::registers::{self, Change};
use crate::tracee::Tracee;
use crate::{Outcome, Terms, WORD_SIGNAL, Word, send};

/// If the tracer fails, the code must not run on unfenced.
const PAUSED: c_int = libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL;
const FOLLOWING: c_int =
    PAUSED | libc::PTRACE_O_TRACECLONE | libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEVFORK;
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
/// Code that is refused the same thing this often in a row is waiting for it to work, so its worker is ended.
const MOST_REPEATS: u32 = 1000;

/// It belongs to the thread that attached it. The end of that thread kills whatever is still traced.
pub struct Tracer {
    first: Tracee,
    has_all_threads: bool,
    policy: Policy,
    traced: FxHashSet<i32>,
    paused: FxHashSet<i32>,
    /// Their next calls that name a file are not judged.
    passed: FxHashSet<i32>,
    /// By thread: what is to be done to its registers as its call ends.
    due: FxHashMap<i32, Vec<Change>>,
    first_refusal: Option<String>,
    last_refusal: (String, u32),
}

enum Stop {
    Ended,
    AtCall,
    /// It is about to be given this signal.
    Signal(c_int),
    /// Its process has been stopped, as by `SIGSTOP`.
    Group,
    Started(i32),
    Other,
}

fn ptrace(request: c_uint, thread: i32, address: usize, data: usize) -> io::Result<()> {
    // SAFETY: `fetch` alone makes requests that write to our memory, and gives them room.
    let result = unsafe { libc::syscall(libc::SYS_ptrace, request, thread, address, data) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// # Safety
/// The request must write at most a `T`, and any bytes must be a valid one.
unsafe fn fetch<T>(request: c_uint, thread: i32) -> io::Result<T> {
    let mut value = MaybeUninit::<T>::zeroed();
    ptrace(request, thread, size_of::<T>(), value.as_mut_ptr() as usize)?;
    // SAFETY: the caller vouches for it.
    Ok(unsafe { value.assume_init() })
}

pub fn seize(thread: i32) -> io::Result<()> {
    ptrace(libc::PTRACE_SEIZE, thread, 0, FOLLOWING as usize)?;
    ptrace(libc::PTRACE_INTERRUPT, thread, 0, 0)
}

/// `None` once nothing is traced.
fn next_stop() -> Option<(i32, Stop)> {
    let mut status = 0;
    let thread = loop {
        // SAFETY: it writes one integer.
        match unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD) } {
            -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            -1 => return None,
            thread => break thread,
        }
    };
    let stop = match (libc::WIFSTOPPED(status).then(|| libc::WSTOPSIG(status)), status >> 16) {
        (None, _) => Stop::Ended,
        (Some(AT_CALL), _) => Stop::AtCall,
        (Some(signal), 0) => Stop::Signal(signal),
        (Some(libc::SIGTRAP), libc::PTRACE_EVENT_STOP) => Stop::Other,
        (_, libc::PTRACE_EVENT_STOP) => Stop::Group,
        // SAFETY: it writes one long.
        _ => unsafe { fetch::<c_long>(libc::PTRACE_GETEVENTMSG, thread) }
            .map_or(Stop::Other, |child| Stop::Started(child as i32)),
    };
    Some((thread, stop))
}

fn word_of(thread: i32) -> Option<Word> {
    // SAFETY: it writes one `siginfo_t`, in which a queued signal has a value.
    let (code, value) = unsafe {
        let info = fetch::<libc::siginfo_t>(libc::PTRACE_GETSIGINFO, thread).ok()?;
        (info.si_code, info.si_value().sival_ptr as usize)
    };
    [Word::Pause, Word::Resume, Word::Report, Word::Reads, Word::Pass, Word::Leave]
        .into_iter()
        .find(|it| code == libc::SI_QUEUE && *it as usize == value)
}

fn change(thread: i32, changes: Vec<Change>) {
    for (register, value) in changes {
        // It fails only if the thread has been killed.
        _ = ptrace(libc::PTRACE_POKEUSER, thread, register, value as usize);
    }
}

impl Tracer {
    /// The thread makes no further call unseen.
    pub fn attach(thread: i32, terms: Terms) -> io::Result<Self> {
        seize(thread)?;
        let mut tracer = Self {
            first: Tracee(thread),
            has_all_threads: terms.has_all_threads,
            policy: Policy::new(terms, Tracee(thread)),
            traced: FxHashSet::from_iter([thread]),
            paused: FxHashSet::default(),
            passed: FxHashSet::default(),
            due: FxHashMap::default(),
            first_refusal: None,
            last_refusal: Default::default(),
        };
        tracer.seize_other_threads();
        Ok(tracer)
    }

    /// A library's pool, which its import has started, may do the fenced code's work.
    fn seize_other_threads(&mut self) {
        for thread in self.has_all_threads.then(|| self.first.threads()).into_iter().flatten() {
            if !self.traced.contains(&thread) && seize(thread).is_ok() {
                self.traced.insert(thread);
            }
        }
    }

    /// Until the first thread leaves the fence. An error says why its worker is ended instead.
    pub fn run(mut self, worker: &UnixStream) -> io::Result<()> {
        while let Some((thread, stop)) = next_stop() {
            self.traced.insert(thread);
            let mut signal = 0;
            match stop {
                Stop::Ended if thread == self.first.0 => break,
                Stop::Ended => {
                    self.traced.remove(&thread);
                    continue;
                }
                Stop::Group => {
                    _ = ptrace(libc::PTRACE_LISTEN, thread, 0, 0);
                    continue;
                }
                Stop::AtCall => self.judge(thread)?,
                Stop::Signal(WORD_SIGNAL) => match word_of(thread) {
                    Some(Word::Leave) => return send(worker, &self.release()),
                    Some(Word::Report) => send(worker, &self.first_refusal.take())?,
                    Some(Word::Reads) => send(worker, &self.policy.reads())?,
                    Some(Word::Pass) => _ = self.passed.insert(thread),
                    Some(word) => self.set_paused(thread, word == Word::Pause),
                    None => signal = WORD_SIGNAL,
                },
                Stop::Signal(other) => signal = other,
                Stop::Started(child) => _ = self.traced.insert(child),
                Stop::Other => {}
            }
            let request =
                if self.paused.contains(&thread) { libc::PTRACE_CONT } else { libc::PTRACE_SYSCALL };
            _ = ptrace(request, thread, 0, signal as usize);
        }
        Ok(())
    }

    /// What a paused thread starts is not followed.
    fn set_paused(&mut self, thread: i32, is_paused: bool) {
        _ = ptrace(libc::PTRACE_SETOPTIONS, thread, 0, if is_paused { PAUSED } else { FOLLOWING } as usize);
        if is_paused {
            self.paused.insert(thread);
        } else {
            self.paused.remove(&thread);
            self.seize_other_threads();
        }
    }

    fn judge(&mut self, thread: i32) -> io::Result<()> {
        // SAFETY: it writes no more than the size that it is told.
        let info = unsafe { fetch::<libc::ptrace_syscall_info>(libc::PTRACE_GET_SYSCALL_INFO, thread) };
        let Ok(info) = info else { return Ok(()) };
        if info.op == libc::PTRACE_SYSCALL_INFO_EXIT {
            change(thread, self.due.remove(&thread).unwrap_or_default());
            // SAFETY: `op` says which of the union's fields is filled.
            self.policy.note_result(Tracee(thread), unsafe { info.u.exit.is_error } == 0);
            return Ok(());
        }
        // SAFETY: the other stop at a call is its entry.
        let (number, args) = unsafe { (info.u.entry.nr as c_long, info.u.entry.args) };
        let call = if info.arch == registers::ARCHITECTURE { Call::of(number, args) } else { Call::Unlisted };
        let read = Call::opened_by(number, args).filter(|_| call == Call::Reads);
        let changes = matches!(
            call,
            Call::Opens { .. } | Call::Truncates { .. } | Call::Removes(_) | Call::Moves { .. }
        );
        let is_passed = (read.is_some() || changes) && self.passed.remove(&thread);
        if is_passed && !(matches!(call, Call::Removes(_)) && self.policy.keeps_all()) {
            return Ok(());
        }
        // So `mv` asks whether its target is a folder.
        if let Some((name, _)) = read.filter(|it| it.1 & (libc::O_PATH | libc::O_DIRECTORY) == 0) {
            self.policy.note_read(Tracee(thread), name);
        }
        match self.policy.judge(Tracee(thread), call) {
            Verdict::Pass => {}
            Verdict::OpenWith(flags) => {
                change(thread, registers::to_open_with(number, args, flags));
                self.due.insert(thread, registers::to_restore(args));
            }
            Verdict::LeaveOut(result) => change(thread, registers::to_skip(result)),
            Verdict::Fail(error) => change(thread, registers::to_skip(-i64::from(error))),
            Verdict::Refuse(what) => {
                change(thread, registers::to_skip(-i64::from(libc::EPERM)));
                let repeats = if self.last_refusal.0 == what { self.last_refusal.1 + 1 } else { 0 };
                if repeats == MOST_REPEATS {
                    return Err(io::Error::other(format!("code that it runs again keeps trying to {what}")));
                }
                self.first_refusal.get_or_insert_with(|| what.clone());
                self.last_refusal = (what, repeats);
            }
        }
        Ok(())
    }

    /// Only a thread that stands still can be let go, and the first one does.
    fn release(mut self) -> Outcome {
        let outcome = self.policy.close(self.first, self.first_refusal);
        // A process's first thread that has ended is not reported while others live.
        let will_stop =
            |it: &i32| ptrace(libc::PTRACE_INTERRUPT, *it, 0, 0).is_ok() && !Tracee(*it).has_ended();
        _ = ptrace(libc::PTRACE_DETACH, self.first.0, 0, 0);
        self.traced.retain(will_stop);
        while !self.traced.is_empty()
            && let Some((thread, stop)) = next_stop()
        {
            self.traced.remove(&thread);
            self.traced.extend(if let Stop::Started(child) = stop {
                Some(child).filter(will_stop)
            } else {
                None
            });
            change(thread, self.due.remove(&thread).unwrap_or_default());
            let signal = if let Stop::Signal(signal) = stop { signal } else { 0 };
            _ = ptrace(libc::PTRACE_DETACH, thread, 0, signal as usize);
        }
        outcome
    }
}
