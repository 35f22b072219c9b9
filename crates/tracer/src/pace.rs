//! Tells the agent when the debugger costs a task time, so that its timeouts are not charged for it.

use std::time::{Duration, Instant};

use hopstep_protocol::debug::{FromTracer, Pace};
use pyo3::prelude::*;

use crate::host::send;
use crate::state::{self, State};
use crate::{ThreadHandle, alarm};

/// A thread is slowed while it has at least this many events in each window.
const BUSY_EVENTS: u64 = 8192;
const WINDOW: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Meter {
    pace: Pace,
    events: u64,
    /// When the count was last looked at, and what it was.
    mark: Option<Instant>,
    marked_events: u64,
    /// A timer is waiting for the thread to calm down.
    is_slowed: bool,
}

impl Meter {
    /// Counts work worth this many plain events. True if the thread has just become slowed.
    pub fn count(&mut self, events: u64) -> bool {
        self.events += events;
        if self.is_slowed || self.events - self.marked_events < BUSY_EVENTS {
            return false;
        }
        self.marked_events = self.events;
        self.is_slowed = self.mark.replace(Instant::now()).is_some_and(|mark| mark.elapsed() < WINDOW);
        self.is_slowed
    }
}

impl State {
    pub fn set_pace(&mut self, handle: ThreadHandle, pace: Pace) {
        let Some(thread) = self.threads.get_mut(&handle).filter(|thread| thread.meter.pace != pace) else {
            return;
        };
        thread.meter.pace = pace;
        let ticket = thread.ticket;
        let paces =
            self.threads.values().filter(|thread| thread.ticket == ticket).map(|thread| thread.meter.pace);
        let pace = paces.max().unwrap_or_default();
        if let Some(attempt) = self.attempts.get_mut(&ticket).filter(|attempt| attempt.pace != pace) {
            attempt.pace = pace;
            send(FromTracer::Pace { ticket, pace });
        }
    }

    /// Reports the thread as slowed, until a window passes with few events.
    pub fn slow_down(&mut self, handle: ThreadHandle) {
        self.set_pace(handle, Pace::Slow);
        alarm::after(WINDOW, move || {
            while state::with(|state| state.is_still_slowed(handle)) {
                std::thread::sleep(WINDOW);
            }
        });
    }

    fn is_still_slowed(&mut self, handle: ThreadHandle) -> bool {
        let Some(meter) = self.threads.get_mut(&handle).map(|thread| &mut thread.meter) else { return false };
        meter.is_slowed &= meter.events - meter.marked_events >= BUSY_EVENTS;
        meter.marked_events = meter.events;
        let is_slowed = meter.is_slowed;
        if !is_slowed && meter.pace == Pace::Slow {
            self.set_pace(handle, Pace::Normal);
        }
        is_slowed
    }
}

/// Stops the timers that depend on this thread while the debugger does `work` on it.
pub(crate) fn stopped<T>(py: Python<'_>, work: impl FnOnce() -> T) -> T {
    let me = ThreadHandle::current(py);
    state::with(|state| state.set_pace(me, Pace::Stopped));
    let result = work();
    state::with(|state| {
        let is_slowed = state.threads.get(&me).is_some_and(|thread| thread.meter.is_slowed);
        state.set_pace(me, if is_slowed { Pace::Slow } else { Pace::Normal });
    });
    result
}
