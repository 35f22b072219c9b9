//! Writes a log on a thread of its own, so that a disk that stalls holds up none of the node's work.

use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

/// A line is waited for, so that it is in the file before what it tells of is confirmed, and outlives a kill.
const PATIENCE: Duration = Duration::from_millis(200);
/// Further lines are dropped.
const MOST_WAITING_BYTES: usize = 16 << 20;

pub struct Relay {
    lines: mpsc::Sender<(Vec<u8>, mpsc::Sender<()>)>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    /// No line is waited for until all have been written.
    has_stalled: AtomicBool,
}

impl Relay {
    pub fn to<W: Send + Sync + 'static>(log: Arc<W>) -> io::Result<Arc<Self>>
    where
        for<'a> &'a W: Write,
    {
        let (lines, waiting) = mpsc::channel();
        let relay = Self { lines, backlog: Arc::default() };
        let backlog = relay.backlog.clone();
        thread::Builder::new().name("log lines".into()).spawn(move || {
            for (line, written) in waiting {
                let _ = (&*log).write_all(&line);
                backlog.bytes.fetch_sub(line.len(), Relaxed);
                let _ = written.send(());
            }
        })?;
        Ok(Arc::new(relay))
    }
}

impl Write for &Relay {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Backlog { bytes, has_stalled } = &*self.backlog;
        match bytes.load(Relaxed) {
            0 => has_stalled.store(false, Relaxed),
            MOST_WAITING_BYTES.. => return Ok(line.len()),
            _ => {}
        }
        bytes.fetch_add(line.len(), Relaxed);
        let (written, wait) = mpsc::channel();
        let _ = self.lines.send((line.to_vec(), written));
        if !has_stalled.load(Relaxed) && wait.recv_timeout(PATIENCE).is_err() {
            has_stalled.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
