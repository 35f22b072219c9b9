//! Keeping a copy of a paused task from running on. Its own thread parks as at a stop, but nobody is shown one.
//!
//! Nobody has chosen that place. So a copy that has begun goes on for as long as it may hold what others need.
//! It is then *restless*, as it is while other threads or subprocesses may be doing its work, and the session shows no stop beside it.

mod locks;

use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Remark, StopId};
use pyo3::prelude::*;

use crate::host::send;
use crate::mode::Mode;
use crate::state::{self, State};
use crate::{ThreadHandle, alarm, backend, check_python, control, strays};

const LOOK_AGAIN: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standstill {
    BeforeFirstLine,
    Midway,
}

pub(crate) fn begin(py: Python<'_>, ticket: Ticket) {
    if check_python(py).is_err() {
        return;
    }
    control::trace(py, ticket, None);
    state::with(|state| {
        let Some(attempt) = state.attempts.get_mut(&ticket) else { return };
        // An order that came while it loaded is delivered by its own thread.
        attempt.standstill = if attempt.main == ThreadHandle::current(py) {
            Some(Standstill::BeforeFirstLine)
        } else {
            // Nothing shows which of a shared process's locks it has.
            strays::runs_one_task().then_some(Standstill::Midway)
        };
        state.set_still(ticket, true);
    });
    let has_other_threads =
        state::with(|state| state.threads.values().filter(|it| it.ticket == ticket).count() > 1);
    let is_restless = match state::with(|state| state.attempts.get(&ticket).map(|attempt| attempt.standstill))
    {
        Some(Some(Standstill::Midway)) => has_other_threads || has_subprocess() || may_hold_others_up(),
        Some(None) => true,
        Some(Some(Standstill::BeforeFirstLine)) | None => false,
    };
    send(FromTracer::Restless { ticket, is_restless });
}

/// An attempt that was traced only for this is traced no more.
pub(crate) fn end(ticket: Ticket) {
    state::with(|state| {
        state.end_standstill(ticket);
        let mut threads = state.threads.values().filter(|it| it.ticket == ticket);
        if state.attempts.get(&ticket).is_some_and(|it| it.session.is_none())
            && threads.all(|it| it.stop.is_none() && matches!(it.mode, Mode::Run))
        {
            state.remove_attempt(ticket);
        }
    });
}

/// For a thread that is about to park.
pub(crate) fn put_off_if_in_the_way(me: ThreadHandle) {
    let midway = |state: &mut State| {
        let ticket = state.threads.get(&me).filter(|it| it.is_still && it.stop.is_none())?.ticket;
        (state.attempts.get(&ticket)?.standstill == Some(Standstill::Midway)).then_some(ticket)
    };
    let Some(ticket) = state::with(midway) else { return };
    let is_restless = has_subprocess() || may_hold_others_up();
    send(FromTracer::Restless { ticket, is_restless });
    if is_restless {
        state::with(|state| state.set_still(ticket, false));
        alarm::after(LOOK_AGAIN, move || {
            alarm::attached(|py| {
                state::with(|state| state.set_still(ticket, true));
                backend::sync(py)
            })
        });
    }
}

fn has_subprocess() -> bool {
    let mut info = std::mem::MaybeUninit::<libc::siginfo_t>::uninit();
    // SAFETY: the buffer is not read. With these flags the call neither blocks nor reaps, and fails only with no child.
    unsafe {
        libc::waitid(libc::P_ALL, 0, info.as_mut_ptr(), libc::WEXITED | libc::WNOHANG | libc::WNOWAIT) == 0
    }
}

fn may_hold_others_up() -> bool {
    locks::held().is_none_or(|held| !held.is_empty())
}

/// An engineer has chosen this place, and is only told. A script's connections include those to its cluster.
pub(crate) fn report_locks(stop: StopId) {
    let held = (stop.ticket != Ticket::CLIENT).then(locks::held).flatten();
    if let Some(held) = held.filter(|it| !it.is_empty()) {
        send(FromTracer::Remark { ticket: stop.ticket, remark: Remark::Holds(stop, Vec::from_iter(held)) });
    }
}

impl State {
    pub fn end_standstill(&mut self, ticket: Ticket) {
        self.attempts.entry(ticket).and_modify(|attempt| attempt.standstill = None);
        self.set_still(ticket, false);
    }

    fn set_still(&mut self, ticket: Ticket, is_due: bool) {
        let Some(attempt) = self.attempts.get(&ticket) else { return };
        let (main, is_still) = (attempt.main, is_due && attempt.standstill.is_some());
        let Some(thread) = self.threads.get_mut(&main).filter(|it| it.is_still != is_still) else { return };
        thread.is_still = is_still;
        if !thread.must_park() {
            thread.callbacks = None;
        }
        self.wants_more |= is_still;
        send(FromTracer::Still { ticket, is_still });
        self.review_pace(main);
    }
}
