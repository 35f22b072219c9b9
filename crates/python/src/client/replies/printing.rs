//! Shows tasks' printing, on a thread of its own, as `sys.stdout` may block for any length of time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopstep_protocol::{PrintGate, Printed, Stream};
use parking_lot::{Condvar, Mutex};
use pyo3::prelude::*;

use crate::callback_thread::CallbackThread;
use crate::{imported, log_records};

/// Replies wait this long for a stream that takes no text. Their reader may hold a lock that it needs.
const PATIENCE: Duration = Duration::from_secs(10);
/// While some wait has a timeout, they pass a stream that has taken none for this long.
const STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Printer {
    thread: CallbackThread,
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Default)]
struct Backlog {
    gate: PrintGate,
    /// Of all that has been admitted, and is yet to be shown.
    bytes: usize,
    /// Of those, what the thread has been given.
    writes: usize,
    last_progress: Option<Instant>,
    is_overtaken: bool,
    timed_waits: usize,
}

/// Lives while a wait with a timeout does.
pub struct Hurry<'a>(&'a Printer);

impl Drop for Hurry<'_> {
    fn drop(&mut self) {
        self.0.backlog.lock().timed_waits -= 1;
    }
}

impl Printer {
    /// False if there is no room for it. Otherwise it must be given to `show`.
    pub fn admit(&self, printed: &mut Printed) -> bool {
        let mut backlog = self.backlog.lock();
        let behind = backlog.bytes;
        let is_admitted = backlog.gate.admit(printed, behind);
        backlog.bytes += if is_admitted { printed.size() } else { 0 };
        is_admitted
    }

    /// Returns at once. They are of one stream.
    pub fn show(self: &Arc<Self>, stream: Stream, lines: Vec<Printed>, drops_printing: bool) {
        let mut backlog = self.backlog.lock();
        backlog.writes += 1;
        backlog.last_progress.get_or_insert_with(Instant::now);
        let this = self.clone();
        self.thread.run(move |py| {
            let bytes: usize = lines.iter().map(Printed::size).sum();
            // A closed or broken stream loses the text, and nothing else.
            drop(write(py, stream, lines, drops_printing));
            let mut backlog = this.backlog.lock();
            (backlog.bytes, backlog.writes) = (backlog.bytes - bytes, backlog.writes - 1);
            backlog.last_progress = (backlog.writes > 0).then(Instant::now);
            backlog.is_overtaken &= backlog.writes > 0;
            this.changed.notify_all();
            Ok(())
        });
    }

    pub fn is_behind(&self) -> bool {
        self.backlog.lock().writes > 0
    }

    /// Whether a result has been read before what its task printed was shown.
    pub fn is_overtaken(&self) -> bool {
        self.backlog.lock().is_overtaken
    }

    pub fn hurry(&self) -> Hurry<'_> {
        self.backlog.lock().timed_waits += 1;
        self.changed.notify_all();
        Hurry(self)
    }

    /// Returns once all is shown, or the stream is stuck.
    pub fn catch_up(&self) {
        let (began, mut backlog) = (Instant::now(), self.backlog.lock());
        while let Some(at) = backlog.last_progress {
            let is_hurried = backlog.timed_waits > 0 || backlog.is_overtaken;
            let stuck_at = if is_hurried { at + STUCK_AFTER } else { at.max(began) + PATIENCE };
            if stuck_at <= Instant::now() {
                backlog.is_overtaken = true;
                return;
            }
            self.changed.wait_until(&mut backlog, stuck_at);
        }
    }
}

fn write(py: Python<'_>, stream: Stream, lines: Vec<Printed>, drops_printing: bool) -> PyResult<()> {
    let name = if stream == Stream::Stdout { "stdout" } else { "stderr" };
    let text: String = match stream {
        Stream::Record => lines.iter().map(|it| log_records::take(py, it, drops_printing)).collect(),
        _ => lines.into_iter().map(|line| line.text).collect(),
    };
    if text.is_empty() {
        return Ok(());
    }
    imported!(py, "hopstep._workers._output", "show")?.call1((name, text)).map(drop)
}
