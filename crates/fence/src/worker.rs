//! The worker's side. A fence is one thread's.

use std::cell::RefCell;
use std::io::{self, Read, Write};
use std::mem::{replace, zeroed};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::ptr::null_mut;

use crate::{Code, Outcome, Request, Terms, WORD_SIGNAL, Word, encode, receive, registers, tripwire};

struct Fence {
    process: u32,
    state: State,
    is_paused: bool,
    /// Its reads count, and they touch no tripwire.
    is_traced_at_once: bool,
    /// What the scope under way was refused before one within it began.
    refused: Option<String>,
    /// These are made ahead, as a signal's handler cannot allocate.
    address: SocketAddr,
    request: Vec<u8>,
}

enum State {
    Untouched,
    Traced(UnixStream),
    /// The node may not trace, or another of its tracers has this thread already.
    Untraceable,
}

thread_local! {
    static FENCE: RefCell<Option<Fence>> = const { RefCell::new(None) };
}

/// A stretch of fenced code, with a verdict of its own. One within another has the outer one's terms.
pub struct Scope(Option<Outer>);

struct Outer {
    was_paused: bool,
    refused: Option<String>,
}

/// `address` is that of the node's [`crate::Tracers`].
pub fn enter(address: &str, terms: Terms) -> io::Result<Scope> {
    let was_paused = set_paused(true);
    let outer = FENCE.with_borrow_mut(|fence| -> io::Result<_> {
        if let Some(fence) = fence {
            return Ok(Some(Outer { was_paused, refused: fence.take_refusal()? }));
        }
        *fence = Some(Fence {
            process: std::process::id(),
            state: if registers::IS_KNOWN { State::Untouched } else { State::Untraceable },
            is_paused: true,
            is_traced_at_once: matches!(terms.code, Code::Handlers(_)),
            refused: None,
            address: SocketAddr::from_abstract_name(address)?,
            request: encode(&Request::Trace { thread: rustix::thread::gettid().as_raw_pid(), terms })?,
        });
        Ok(None)
    })?;
    set_paused(false);
    Ok(Scope(outer))
}

impl Scope {
    /// With the outermost, the threads and commands that the code has left running go free too.
    pub fn leave(self) -> io::Result<Outcome> {
        set_paused(true);
        let Some(mut fence) = FENCE.take() else { return Ok(Outcome::default()) };
        let Some(outer) = self.0 else {
            let mut outcome: Outcome = fence.ask(Word::Leave)?;
            outcome.refused = fence.refused.or(outcome.refused);
            return Ok(outcome);
        };
        let refused = fence.take_refusal();
        FENCE.set(Some(Fence { refused: outer.refused, ..fence }));
        set_paused(outer.was_paused);
        Ok(Outcome { refused: refused?, ..Outcome::default() })
    }
}

pub fn is_fenced() -> bool {
    FENCE.with_borrow(|fence| fence.as_ref().is_some_and(|it| !it.is_paused))
}

/// A paused thread does as it likes, at full speed. Gives what it was, and outside a fence that is paused.
pub fn set_paused(is_paused: bool) -> bool {
    let state = FENCE.with_borrow_mut(|fence| {
        let fence = fence.as_mut()?;
        Some((replace(&mut fence.is_paused, is_paused), fence.is_traced(), fence.is_traced_at_once))
    });
    let Some((was_paused, is_traced, is_traced_at_once)) = state else { return true };
    match is_traced {
        _ if was_paused == is_paused => {}
        None if is_paused => tripwire::lift(),
        None if !is_traced_at_once && tripwire::set() => {}
        None => call_tracer(),
        Some(true) => say(if is_paused { Word::Pause } else { Word::Resume }),
        Some(false) => {}
    }
    was_paused
}

/// The files that fenced exit handlers have read, other than through [`pass_next`], and that are still the same.
pub fn reads() -> io::Result<Vec<std::path::PathBuf>> {
    let paths: Vec<_> =
        FENCE.with_borrow(|it| it.as_ref().map_or(Ok(Vec::new()), |it| it.ask(Word::Reads)))?;
    Ok(paths.into_iter().map(crate::path_of).collect())
}

/// This thread's next call that names a file is not judged, and nor is what it then writes there.
pub fn pass_next() {
    if is_fenced() && FENCE.with_borrow(|it| it.as_ref().and_then(Fence::is_traced)) == Some(true) {
        say(Word::Pass);
    }
}

impl Fence {
    /// `None` until it is needed.
    fn is_traced(&self) -> Option<bool> {
        match self.state {
            State::Untouched => None,
            State::Traced(_) => Some(true),
            State::Untraceable => Some(false),
        }
    }

    fn take_refusal(&mut self) -> io::Result<Option<String>> {
        Ok(self.refused.take().or(self.ask(Word::Report)?))
    }

    fn ask<T: Default + serde::de::DeserializeOwned>(&self, word: Word) -> io::Result<T> {
        match &self.state {
            // In a child that the code has forked, the fence is still its parent's.
            State::Traced(stream) if self.process == std::process::id() => {
                say(word);
                receive(stream)
            }
            _ => Ok(T::default()),
        }
    }

    fn connect(&self) -> io::Result<UnixStream> {
        let mut stream = loop {
            match UnixStream::connect_addr(&self.address) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                connected => break connected?,
            }
        };
        stream.write_all(&self.request)?;
        stream.read_exact(&mut [0]).map(|()| stream)
    }
}

/// The tripwire's handler calls this.
pub(crate) fn call_tracer() {
    FENCE.with(|fence| {
        if let Ok(Some(fence)) = fence.try_borrow_mut().as_deref_mut() {
            fence.state = fence.connect().map_or(State::Untraceable, State::Traced);
        }
    });
}

/// The tracer has heard it by the time that this returns.
fn say(word: Word) {
    // SAFETY: each pointer is to a live set of signals, or null.
    unsafe {
        let (mut ours, mut blocked) = (zeroed(), zeroed());
        libc::sigaddset(&mut ours, WORD_SIGNAL);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &ours, &mut blocked);
        let value = libc::sigval { sival_ptr: word as usize as *mut _ };
        libc::pthread_sigqueue(libc::pthread_self(), WORD_SIGNAL, value);
        if libc::sigismember(&blocked, WORD_SIGNAL) == 1 {
            libc::pthread_sigmask(libc::SIG_BLOCK, &ours, null_mut());
        }
    }
}
