//! What the difference between two readings of the monotonic clock leaves out.
//!
//! A reading has its real value. It needs a tag only if a pause has come between it and one that the task may hold.

use std::collections::BTreeMap;

use hopstep_protocol::Ticket;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use super::{CLOCKS, UNNOTICED, clock_of, is_own_thread, module, real_time, threads, ticket};

/// A longer past is thinned.
const MOST_MOMENTS: usize = 1 << 16;

/// Of a task's plain readings, this many of the first are kept, and as many of the last.
const KEPT_PLAIN: usize = 32;

/// A task and what it had lost, and the same of a thread.
type Tag = (u64, f64, i32, f64);

/// How much of a clock's lag its readings leave out.
#[derive(Clone, Copy, Default)]
pub(super) struct Shown {
    /// What it had lost as `time` last gave a plain number, and whether it gives them no more.
    hidden: f64,
    pub is_shown: bool,
    /// Word of a resume can come just after the task's first reading. This much more is hidden for that.
    slack: f64,
}

impl Shown {
    fn of(&self, lost: f64) -> f64 {
        if self.is_shown && lost - self.hidden > self.slack { lost - self.hidden } else { 0.0 }
    }

    /// Until a pause, readings are plain numbers, however tracing slows the task.
    fn read(&mut self, lost: f64, is_first: bool) -> f64 {
        if is_first {
            (self.hidden, self.slack) = (lost, if self.is_shown { UNNOTICED } else { 0.0 });
        }
        // An event loop may have a tight timeout round a ref.
        if threads::has_had_future() {
            (self.is_shown, self.slack) = (true, 0.0);
        }
        let shown = self.of(lost);
        self.slack = (self.slack - (lost - self.hidden)).max(0.0);
        self.hidden = lost - shown;
        shown
    }
}

/// The function and the arguments of each marked task that has yet to read the clock.
static UNREAD: Mutex<BTreeMap<Ticket, Py<PyTuple>>> = Mutex::new(BTreeMap::new());
/// The real time of each tagged reading and each change of pace, and what had been left out by then.
static PASTS: Mutex<BTreeMap<Ticket, Vec<(f64, f64)>>> = Mutex::new(BTreeMap::new());

/// Plain readings and their threads. A deadline is nearly always a whole number of milliseconds after one.
static PLAIN: Mutex<BTreeMap<Ticket, Vec<(f64, i32)>>> = Mutex::new(BTreeMap::new());

fn note_plain(ticket: Ticket, now: f64) {
    let mut all = PLAIN.lock();
    let kept = all.entry(ticket).or_default();
    if kept.len() == 2 * KEPT_PLAIN {
        kept.remove(KEPT_PLAIN);
    }
    kept.push((now, this_thread()));
}

fn maker_of_deadline(ticket: Ticket, at: f64) -> Option<i32> {
    let is_whole = |length: f64| (length - (length * 1e3).round() / 1e3).abs() <= 2.0 * at * f64::EPSILON;
    PLAIN.lock().get(&ticket)?.iter().find(|(reading, _)| is_whole(at - reading)).map(|(_, thread)| *thread)
}

pub fn begin(ticket: Ticket, call: Bound<'_, PyTuple>) {
    UNREAD.lock().insert(ticket, call.unbind());
}

pub(super) fn forget(ticket: Ticket) {
    PASTS.lock().remove(&ticket);
    PLAIN.lock().remove(&ticket);
    // A finaliser may read the clock.
    let _call = UNREAD.lock().remove(&ticket);
}

/// Whether the task can hold no reading from before this one.
fn is_first(ticket: Ticket) -> bool {
    let Some(call) = UNREAD.lock().remove(&ticket) else { return false };
    let is_shown = clock_of(ticket).is_some_and(|clock| clock.shown.is_shown);
    let is_first = Python::attach(|py| {
        let (_unseen, call) = (hopstep_tracer::unseen(), call.into_bound(py));
        let ask =
            || module(py, "hopstep._debugged._readings")?.call_method1("may_hold_one", call)?.is_truthy();
        !is_shown || matches!(ask(), Ok(false))
    });
    if is_first {
        PASTS.lock().remove(&ticket);
    }
    is_first
}

pub(super) fn left_out(ticket: Ticket, now: f64) -> f64 {
    CLOCKS.lock().get_mut(&ticket).map_or(0.0, |clock| {
        let lost = clock.lost_at(now);
        clock.shown.of(lost)
    })
}

pub(super) fn note_moment(ticket: Ticket, now: f64, left_out: f64) {
    let mut pasts = PASTS.lock();
    let past = pasts.entry(ticket).or_default();
    if past.len() == MOST_MOMENTS {
        *past = past.iter().copied().step_by(2).collect();
    }
    if past.last().is_none_or(|(last, _)| *last < now) {
        past.push((now, left_out));
    }
}

fn this_thread() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}

/// For a reading that the calling thread takes. Any thread's notes the task's clock, as the task may compare it with its own.
pub(super) fn tag(now: impl FnOnce() -> f64) -> Option<Tag> {
    let (own, parked) = (ticket(), threads::parked());
    let is_first = own.is_some_and(is_first);
    let mut clocks = CLOCKS.lock();
    let its = own.or_else(|| clocks.keys().next_back().copied()).unwrap_or(Ticket::NONE);
    let (now, clock) = (now(), clocks.get_mut(&its));
    let tasks = clock.map_or(0.0, |clock| {
        let lost = clock.lost_at(now);
        clock.shown.read(lost, is_first)
    });
    drop(clocks);
    if tasks > 0.0 {
        note_moment(its, now, tasks);
    } else if own.is_some_and(super::is_timed) {
        note_plain(its, now);
    }
    let threads = match own {
        Some(_) if is_own_thread() => tasks,
        Some(_) => threads::lag(tasks, false),
        // A module's thread leaves out only its own stops.
        None => parked,
    };
    (tasks > 0.0 || threads > 0.0).then(|| (its.0, tasks, this_thread(), threads))
}

/// What the calling thread takes a reading to have lost.
#[pyfunction]
pub(super) fn lost_by_caller(tag: Tag) -> f64 {
    match (tag, ticket()) {
        ((.., thread, threads), _) if thread == this_thread() && ticket().is_none_or(|it| it.0 == tag.0) => {
            threads
        }
        ((task, tasks, ..), Some(own)) if task == own.0 && is_own_thread() => tasks,
        ((task, tasks, ..), Some(own)) if task == own.0 => {
            tasks.min(threads::lag(left_out(own, real_time()), false))
        }
        _ => 0.0,
    }
}

/// The tag of a reading that was taken at this real time. If it `may_be_deadline`, the task must have had that very one.
#[pyfunction]
pub(super) fn tag_at(at: f64, may_be_deadline: bool) -> Option<Tag> {
    let (own, now) = (ticket()?, real_time());
    if let Some(thread) = maker_of_deadline(own, at) {
        return Some((own.0, 0.0, thread, 0.0));
    }
    let (latest, pasts, rounding) = ((now, left_out(own, now)), PASTS.lock(), at * f64::EPSILON);
    let past = pasts.get(&own).filter(|_| at <= now)?;
    let after = past.partition_point(|(moment, _)| *moment <= at + rounding);
    let ((before, lost_before), (_, lost_after)) =
        (past[after.checked_sub(1)?], *past.get(after).unwrap_or(&latest));
    let lost = (lost_before + (at - before).max(0.0)).min(lost_after.max(lost_before));
    (!may_be_deadline || at - before <= rounding).then_some((own.0, lost, 0, 0.0))
}
