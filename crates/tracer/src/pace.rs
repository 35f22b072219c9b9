//! Tells the agent when the debugger costs a task time, so that its timeouts are not charged for it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use hopstep_protocol::debug::{FromTracer, Pace};
use pyo3::prelude::*;

use crate::host::send;
use crate::inspect::sandbox::threads::{Activity, activity};
use crate::state::{self, State, Thread};
use crate::{ThreadHandle, alarm};

/// A thread is slowed while it has at least this many events in each window.
const BUSY_EVENTS: u64 = 8192;
pub(crate) const WINDOW: Duration = Duration::from_millis(40);
/// What an event that needs a closer look costs, in events that do not.
const ATTENDED_COST: u64 = 32;
/// A condition in a tight loop slows it some 40 times, far more than `Pace::Slow` makes up for.
/// So while such events are most of the cost, timers only run in one window out of this many.
const ATTENDED_DUTY: u32 = 8;

/// Of each `BUSY_EVENTS`, this many are timed.
const TIMED_EVENTS: usize = 32;
/// No event is quicker, so a shorter time shows a coarse clock.
const LEAST_GAP: Duration = Duration::from_nanos(50);

/// How far the time that timers have left out may be from what `metered` work took, in seconds.
const TOLERANCE: f64 = WINDOW.as_secs_f64() / 2.0;

thread_local! {
    /// How long this thread has spent in `stopped`.
    static STOPPED_FOR: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[derive(Default)]
pub(crate) struct Meter {
    /// The seconds of `metered` work that timers have yet to leave out. They stop for a window at a time.
    owed: f64,
    /// The cost of the events since the count was last looked at, and how much of it was for attended ones.
    cost: u64,
    attended_cost: u64,
    /// When the last `BUSY_EVENTS` had been counted, the thread's CPU time then, and the cost since.
    looked_at: Option<(Instant, f64)>,
    unlooked_cost: u64,
    timed: Vec<Instant>,
    /// The seconds that events may have taken, and that timers have yet to leave out.
    credit: f64,
    /// It is a module's thread, which may or may not be working for the task.
    stands_by: bool,
    /// Unless it is `Normal`, a timer is waiting for the thread to calm down.
    tracing: Pace,
    is_in_sandbox: bool,
}

impl Meter {
    pub fn pace(&self) -> Pace {
        self.tracing
    }

    pub fn stand_by(&mut self) {
        self.stands_by = true;
    }

    /// Counts an event of the calling thread. True if that has just become slowed. `main_id` is its task's own.
    pub fn count(&mut self, attended: bool, main_id: impl FnOnce() -> Option<libc::pid_t>) -> bool {
        let cost = if attended { ATTENDED_COST } else { 1 };
        self.attended_cost += if attended { cost } else { 0 };
        (self.cost, self.unlooked_cost) = (self.cost + cost, self.unlooked_cost + cost);
        if self.timed.len() < TIMED_EVENTS {
            self.timed.push(Instant::now());
        }
        if self.unlooked_cost < BUSY_EVENTS {
            return false;
        }
        let is_busy = self.earn(main_id);
        if self.tracing != Pace::Normal {
            return false;
        }
        (self.cost, self.attended_cost) = (0, 0);
        if is_busy && self.credit > 0.0 {
            self.tracing = Pace::Slow;
        }
        self.tracing == Pace::Slow
    }

    /// Credits the events' share of the thread's CPU time, so that a crowded machine changes nothing. True if they came fast.
    fn earn(&mut self, main_id: impl FnOnce() -> Option<libc::pid_t>) -> bool {
        let (cost, now, cpu) = (std::mem::take(&mut self.unlooked_cost), Instant::now(), cpu_time());
        let each = tracing_per_event(&std::mem::take(&mut self.timed)).as_secs_f64();
        let Some((then, cpu_then)) = self.looked_at.replace((now, cpu)) else { return false };
        // A task that sleeps or reads is not waiting for such a thread.
        let is_elsewhere = |id| activity("self", id) == Some(Activity::InOtherCall);
        if now - then >= WINDOW || self.stands_by && main_id().is_some_and(is_elsewhere) {
            return false;
        }
        let is_attended = self.attended_cost > self.cost / 2;
        let share = if is_attended { 1.0 } else { (cost as f64 * each / (cpu - cpu_then)).min(1.0) };
        self.credit = (self.credit + share * (now - then).as_secs_f64()).min(2.0 * WINDOW.as_secs_f64());
        true
    }

    /// True if the thread has just become slowed.
    pub fn charge(&mut self, took: Duration) -> bool {
        self.owed += took.as_secs_f64();
        let is_slowed = self.tracing == Pace::Normal && self.owed > TOLERANCE;
        if is_slowed {
            self.tracing = Pace::Stopped;
        }
        is_slowed
    }

    /// False once the thread is no longer slowed.
    pub fn end_window(&mut self, number: u32, lasted: Duration) -> bool {
        self.owed = (self.owed - lasted.as_secs_f64() * (1.0 - self.tracing.rate())).max(-TOLERANCE);
        if self.tracing == Pace::Slow {
            self.credit -= lasted.as_secs_f64() * (1.0 - self.tracing.rate());
        }
        self.tracing = if self.owed > TOLERANCE {
            Pace::Stopped
        } else if self.cost < BUSY_EVENTS || self.credit <= 0.0 && self.attended_cost <= self.cost / 2 {
            Pace::Normal
        } else if self.attended_cost > self.cost / 2 && !number.is_multiple_of(ATTENDED_DUTY) {
            Pace::Stopped
        } else {
            Pace::Slow
        };
        (self.cost, self.attended_cost) = (0, 0);
        self.tracing != Pace::Normal
    }
}

/// The shortest gap between events is all tracing, on any machine. What a gap has beyond a few times that is work.
fn tracing_per_event(times: &[Instant]) -> Duration {
    let gaps = || times.windows(2).map(|pair| pair[1] - pair[0]);
    let most = gaps().min().unwrap_or_default().max(LEAST_GAP) * Pace::SLOWDOWN;
    gaps().map(|gap| gap.min(most)).sum::<Duration>() / gaps().count().max(1) as u32
}

/// The calling thread's, in seconds.
pub(crate) fn cpu_time() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it takes a constant and a valid struct.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Thread {
    fn pace(&self) -> Pace {
        match self.meter {
            Meter { is_in_sandbox: true, .. } => Pace::Stopped,
            _ if self.is_unparked() => Pace::Sleeping,
            Meter { tracing, .. } => tracing,
        }
    }
}

impl State {
    /// Changes a thread's meter, and reports its attempt's pace if that changes too.
    pub fn with_meter<T>(&mut self, handle: ThreadHandle, change: impl FnOnce(&mut Meter) -> T) -> Option<T> {
        let thread = self.threads.get_mut(&handle)?;
        let (ticket, result) = (thread.ticket, change(&mut thread.meter));
        let threads = self.threads.values().filter(|thread| thread.ticket == ticket);
        let pace = threads.map(Thread::pace).max().unwrap_or_default();
        if let Some(attempt) = self.attempts.get_mut(&ticket).filter(|attempt| attempt.pace != pace) {
            attempt.pace = pace;
            send(FromTracer::Pace { ticket, pace });
        }
        Some(result)
    }

    pub fn review_pace(&mut self, handle: ThreadHandle) {
        self.with_meter(handle, |_| ());
    }

    /// Reports a thread that has become slowed, and goes on until a window passes with few events.
    pub fn slow_down(&mut self, handle: ThreadHandle) {
        self.review_pace(handle);
        let mut began = Instant::now();
        alarm::after(WINDOW, move || {
            for window in 1.. {
                let lasted = std::mem::replace(&mut began, Instant::now()).elapsed();
                if state::with(|state| state.with_meter(handle, |meter| meter.end_window(window, lasted)))
                    != Some(true)
                {
                    break;
                }
                std::thread::sleep(WINDOW);
            }
        });
    }
}

/// Stops the timers that depend on this thread while it waits for `work` in the sandbox.
pub(crate) fn stopped<T>(py: Python<'_>, work: impl FnOnce() -> T) -> T {
    let me = ThreadHandle::current(py);
    let set = |is_in| state::with(|state| state.with_meter(me, |meter| meter.is_in_sandbox = is_in));
    set(true);
    let began = Instant::now();
    let result = work();
    STOPPED_FOR.set(STOPPED_FOR.get() + began.elapsed());
    set(false);
    result
}

/// For the tracer's work on a task's thread, which is mostly too brief to be worth stopping timers for at once.
pub(crate) fn metered<T>(py: Python<'_>, work: impl FnOnce() -> T) -> T {
    let (me, began, stopped_before) = (ThreadHandle::current(py), Instant::now(), STOPPED_FOR.get());
    let result = work();
    let took = began.elapsed().saturating_sub(STOPPED_FOR.get() - stopped_before);
    state::with(|state| {
        if state.threads.get_mut(&me).is_some_and(|thread| thread.meter.charge(took)) {
            state.slow_down(me);
        }
    });
    result
}
