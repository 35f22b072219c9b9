//! A task's printing, which goes to its client a line at a time.

use std::sync::Arc;

use hopstep_protocol::actors::ActorRequest;
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{Stream, Ticket};
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};

use super::{Attempt, Worker, attempts};
use crate::log_records::spool;
use crate::{imported, state};

/// The most text in one message. A longer line goes in pieces.
const PIECE_BYTES: usize = 64 << 10;

/// The unfinished line of each stream.
#[derive(Default)]
pub struct Unsent([String; 2]);

/// The attempt whose client would get what this thread prints.
pub fn live_attempt() -> Option<(&'static Worker, Arc<Attempt>)> {
    let attempt = attempts::of_this_thread().filter(|it| !it.has_ended())?;
    Some((Worker::get().filter(|worker| worker.link().is_open())?, attempt))
}

/// Takes text that this thread prints. False if the thread works for no live task, so nobody would get it.
#[pyfunction]
pub fn print_for_task(is_stderr: bool, text: &Bound<'_, PyString>, flush: bool) -> bool {
    let Some((worker, attempt)) = live_attempt() else { return false };
    let stream = if is_stderr { Stream::Stderr } else { Stream::Stdout };
    write(worker, &attempt, super::mailbox::current_call(text.py()), stream, &text.to_string_lossy(), flush);
    true
}

/// Flushes what a task has put in place of `sys.stdout` and `sys.stderr`, as a script's end would.
pub fn flush_wrappers(py: Python<'_>) {
    /// That of the module's globals, when both were last seen to be ours.
    static UNWRAPPED_VERSION: Mutex<Option<u64>> = Mutex::new(None);
    let Some(sys) = imported!(py, "sys", "__dict__").ok().and_then(|it| it.cast_exact::<PyDict>().ok())
    else {
        return;
    };
    let version = state::version(sys);
    if std::mem::replace(&mut *UNWRAPPED_VERSION.lock(), version).is_some_and(|it| Some(it) == version) {
        return;
    }
    let Ok(ours) = imported!(py, "hopstep._workers._output", "TaskStream") else { return };
    for name in [intern!(py, "stdout"), intern!(py, "stderr")] {
        if let Some(stream) = sys.get_item(name).ok().flatten().filter(|stream| !stream.get_type().is(ours)) {
            *UNWRAPPED_VERSION.lock() = None;
            // It may be closed, or `None`.
            let _ = stream.call_method0(intern!(py, "flush"));
        }
    }
}

#[inline]
pub fn flush(worker: &Worker, attempt: &Attempt) {
    flush_call(worker, attempt, None);
}

/// `call` is the one that an actor is about to answer.
pub fn flush_call(worker: &Worker, attempt: &Attempt, call: Option<Ticket>) {
    spool::end_task(worker, attempt);
    if attempt.unsent.lock().0.iter().all(String::is_empty) {
        return;
    }
    write(worker, attempt, call, Stream::Stdout, "", true);
    write(worker, attempt, call, Stream::Stderr, "", true);
}

fn write(worker: &Worker, attempt: &Attempt, call: Option<Ticket>, stream: Stream, text: &str, flush: bool) {
    let mut unsent = attempt.unsent.lock();
    let line = &mut unsent.0[stream as usize];
    let earlier = line.len();
    line.push_str(text);
    let whole_lines = text.rfind('\n').map_or(0, |end| earlier + end + 1);
    let due = if flush || line.len() >= PIECE_BYTES { line.len() } else { whole_lines };
    let mut rest = &line[..due];
    while !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
        worker.send(&message(attempt.ticket, call, stream, piece.to_owned()));
    }
    line.drain(..due);
}

pub fn message(by: Ticket, call: Option<Ticket>, stream: Stream, text: String) -> FromWorker {
    match call {
        Some(call) => FromWorker::Actors(Box::new(ActorRequest::Output { by, call, stream, text })),
        None => FromWorker::Output { by, stream, text },
    }
}
